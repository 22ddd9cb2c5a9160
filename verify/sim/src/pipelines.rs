//! In [`Mode::Resp`](crate::Mode::Resp), clients also send pipelines of RESP to the routers' real sessions.
//!
//! Each client alone writes its keys, and every write adds one. It waits for a pipeline's replies, and begins the next
//! with the payments that failed, in order. So a payment must show its own place among those of each account, however
//! it was batched, refused or repeated. Increments are never repeated, and show whether their errors were true.

use countersign_resp::{Admission, DEFAULT_USER, Outcome, Service, Session, Ticket, User};
use countersign_types::{Hash, ProcessId, Role};
use rand::RngExt;
use redis::{Value, cmd};

use crate::process::{Input, Program};
use crate::scenario::pick;
use crate::workload::{LETTERS, key};
use crate::world::{Event, World};
use crate::{MS, Micros, Random, SECOND, Tally, Verdict};

const CLIENTS: usize = 3;
const PASSWORD: &str = "password";

enum Request {
    LogIn,
    /// The balance that it must leave in each of its accounts. It is one `ATOMIC`, or else goes by `MULTI`.
    Pay {
        id: u64,
        balances: Vec<(usize, i64)>,
        is_queued: bool,
    },
    /// The most that each account may hold.
    Read(Vec<(usize, i64)>),
    Increment(usize),
}

#[derive(Clone, Copy, Default)]
struct Counter {
    seen: i64,
    /// Increments that got `UNKNOWN`, and cannot come after the next that succeeds.
    unknown: i64,
    /// Those of connections that were lost, which may come at any time.
    stray: i64,
}

struct Connection {
    router: ProcessId,
    service: Service,
    session: Session,
    unread: Vec<u8>,
    replies: Vec<u8>,
}

#[derive(Default)]
pub struct Client {
    number: usize,
    connection: Option<Connection>,
    under_way: Vec<Request>,
    next: Vec<Request>,
    /// Of each account's postings.
    sent: [i64; LETTERS],
    seen: [i64; LETTERS],
    counters: [Counter; LETTERS],
}

impl Client {
    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty() && self.next.is_empty()
    }

    fn draw(&mut self, among: usize, random: &mut Random) -> Request {
        let count = pick(random, &[1, 1, 2, 2, 4]);
        let accounts = Vec::from_iter((0..count).map(|_| random.random_range(0..among) * 3 % LETTERS));
        match random.random_range(0..8) {
            0..2 => Request::Read(accounts.into_iter().map(|it| (it, self.sent[it])).collect()),
            2..4 => Request::Increment(accounts[0]),
            kind => {
                let balances = accounts.into_iter().map(|account| {
                    self.sent[account] += 1;
                    (account, self.sent[account])
                });
                Request::Pay { id: random.random(), balances: balances.collect(), is_queued: kind == 4 }
            }
        }
    }

    fn commands(&self, request: &Request) -> Vec<redis::Cmd> {
        let name = |letter, kind| {
            String::from_utf8_lossy(&key(letter, kind)).into_owned() + &self.number.to_string()
        };
        let each = |accounts: &[(usize, i64)], form: &dyn Fn(usize, String) -> String| {
            Vec::from_iter(accounts.iter().enumerate().map(|(at, it)| form(at, name(it.0, "piped"))))
        };
        let lines = match request {
            Request::LogIn => format!("AUTH {PASSWORD}"),
            Request::Pay { id, balances, is_queued: true } => {
                format!(
                    "MULTI\n{}EXEC",
                    each(balances, &|at, key| format!("ONCE {id}-{at} ADJUST {key} 1\n")).concat()
                )
            }
            Request::Pay { id, balances, .. } => {
                format!("ONCE {id} ATOMIC {}", each(balances, &|_, key| format!("ADJUST {key} 1")).join(" "))
            }
            Request::Read(most) => {
                let verb = if most.len() == 1 { "GET" } else { "MGET" };
                format!("{verb} {}", each(most, &|_, key| key).join(" "))
            }
            Request::Increment(letter) => format!("INCR {}", name(*letter, "tally")),
        };
        let command = |line: &str| {
            let words = Vec::from_iter(line.split(' '));
            cmd(words[0]).arg(&words[1..]).clone()
        };
        lines.lines().map(command).collect()
    }

    fn check_replies(&mut self, mut bytes: &[u8], tally: &mut Tally) -> Verdict {
        let mut parser = redis::Parser::new();
        for request in std::mem::take(&mut self.under_way) {
            let replies = self.commands(&request).into_iter().map(|_| parser.parse_value(&mut bytes));
            match replies
                .collect::<Result<Vec<_>, _>>()
                .map_err(|why| format!("a reply is missing: {why}"))?
                .pop()
            {
                Some(Value::ServerError(error)) => {
                    let is_unknown = error.code() == "UNKNOWN";
                    let is_refusal =
                        ["TRYAGAINLATER", "DISKFULL", "TAGFULL", "DISPUTED"].contains(&error.code());
                    ensure!(is_unknown || is_refusal, "a sound request got {error}");
                    tally.add(if is_unknown { "resp: unknown" } else { "resp: refused" }, 1);
                    self.fail(request, is_unknown);
                }
                reply => {
                    tally.add("resp: answered", 1);
                    self.check(request, reply.unwrap_or(Value::Nil))?
                }
            }
        }
        ensure!(parser.parse_value(bytes).is_err(), "a pipeline got a reply too many");
        Ok(())
    }

    fn fail(&mut self, request: Request, is_unknown: bool) {
        match request {
            Request::Pay { .. } => self.next.push(request),
            Request::Increment(letter) => self.counters[letter].unknown += i64::from(is_unknown),
            Request::LogIn | Request::Read(_) => {}
        }
    }

    fn check(&mut self, request: Request, reply: Value) -> Verdict {
        let values = reply.as_sequence().filter(|it| !it.is_empty()).unwrap_or(std::slice::from_ref(&reply));
        let number = |value| redis::from_redis_value_ref::<Option<i64>>(value).ok().map(|it| it.unwrap_or(0));
        let numbers: Vec<i64> = values.iter().map(number).collect::<Option<_>>().unwrap_or_default();
        match request {
            Request::LogIn => ensure!(reply == Value::Okay, "AUTH got {reply:?}"),
            Request::Pay { id, balances, .. } => {
                let is_in_place = balances.iter().map(|it| it.1).eq(numbers);
                ensure!(is_in_place, "pipelined payment {id} left {reply:?}, not {balances:?}");
                balances
                    .into_iter()
                    .for_each(|(account, it)| self.seen[account] = self.seen[account].max(it));
            }
            Request::Read(most) => {
                ensure!(numbers.len() == most.len(), "a read of {most:?} got {reply:?}");
                for ((account, most), held) in most.into_iter().zip(numbers) {
                    let least = std::mem::replace(&mut self.seen[account], held);
                    ensure!((least..=most).contains(&held), "a pipeline read {held}, not {least} to {most}");
                }
            }
            Request::Increment(letter) => {
                let Counter { seen, unknown, stray } = self.counters[letter];
                let possible = seen + 1..=seen + 1 + unknown + stray;
                let seen = numbers.first().copied().filter(|it| possible.contains(it));
                let seen = seen.ok_or_else(|| format!("a pipelined INCR got {reply:?}, not {possible:?}"))?;
                self.counters[letter] = Counter { seen, unknown: 0, stray };
            }
        }
        Ok(())
    }
}

impl World<'_> {
    pub fn begin_pipelines(&mut self) {
        for number in 0..CLIENTS {
            self.workload.pipelines.push(Client { number, ..Client::default() });
            self.schedule(0, Event::Pipeline(number));
        }
    }

    pub fn act_as_pipeline(&mut self, index: usize) -> Verdict {
        let longest = self.visit(index)?;
        let rest = self.random.random_range(0..longest);
        self.schedule(rest, Event::Pipeline(index));
        Ok(())
    }

    /// One turn of a client and its session. Returns the longest that the next may wait.
    fn visit(&mut self, index: usize) -> Verdict<Micros> {
        let (client, random) = (&mut self.workload.pipelines[index], &mut self.random);
        if self.workload.gives_up {
            client.next.clear();
        }
        let router = client.connection.as_ref().map(|it| it.router);
        let router = router.unwrap_or_else(|| pick(random, &self.scenario.with_role(Role::Router)));
        let process = &mut self.processes[usize::from(router.0)];
        let now = process.now(self.time);
        let (Some(Program::Router(dispatcher)), None) = (&mut process.program, &process.backlog) else {
            return Ok(100 * MS);
        };

        let mut input = Vec::new();
        if client.under_way.is_empty() {
            client.under_way.extend(client.connection.is_none().then_some(Request::LogIn));
            let is_behind = self.workload.closing || client.next.len() > 20;
            client.under_way.append(&mut client.next);
            let among = pick(random, &[1, 2, LETTERS]);
            for _ in 0..if is_behind { 0 } else { pick(random, &[1, 2, 6, 20]) } {
                let request = client.draw(among, random);
                client.under_way.push(request);
            }
            let commands = client.under_way.iter().flat_map(|request| client.commands(request));
            input.extend(commands.flat_map(|command| command.get_packed_command()));
        }
        let Connection { service, session, unread, replies, .. } =
            client.connection.get_or_insert_with(|| {
                let user = User::new(DEFAULT_USER, PASSWORD.as_bytes(), Hash(random.random()));
                let mut service = Service::new(vec![user], random.random());
                let session = Session::new(&mut service);
                Connection { router, service, session, unread: Vec::new(), replies: Vec::new() }
            });
        unread.extend(&input);

        // All of a pipeline is in the socket at once, but it is read and answered in pieces of any size.
        service.now_ms = now.steady_ms;
        let tag_of = |ticket: Ticket| (index as u64 + 1) << u32::BITS | u64::from(ticket.0);
        session.review_doubts(|ticket| dispatcher.is_in_doubt(now, tag_of(ticket)));
        session.handle_tick(service, now.steady_ms);
        let piece = unread.len().min(session.wanted_bytes()).min(pick(random, &[7, 300, usize::MAX]));
        if piece > 0 {
            let left = session.handle_bytes(service, Admission::Admit, now.steady_ms, &unread[..piece]).len();
            unread.drain(..piece - left);
        }
        session.advance(service);
        let mut has_sent = false;
        while let Some((ticket, command)) = session.poll_command(0) {
            dispatcher.submit(now, tag_of(ticket), command);
            has_sent = true;
        }
        let piece = session.output().len().min(pick(random, &[5, usize::MAX]));
        replies.extend(&session.output()[..piece]);
        session.advance_output(service, piece);
        if let Some(replied) = session.replied().filter(|_| unread.is_empty() && session.output().is_empty())
        {
            session.forget_failures(service, replied);
        }

        let is_over = unread.is_empty() && session.is_idle();
        let output = if is_over { std::mem::take(replies) } else { Vec::new() };
        for (verb, bytes) in [("sends", &input), ("gets", &output)].into_iter().filter(|it| !it.1.is_empty())
        {
            self.trace(format_args!("pipeline {index} {verb} {}", bytes.escape_ascii()));
        }
        if is_over {
            self.workload.pipelines[index].check_replies(&output, &mut self.tally)?;
        }
        if has_sent {
            self.feed(router, Input::Wake)?;
        }
        Ok(if is_over { 4 * self.scenario.think_time } else { 10 * MS })
    }

    /// The tag is one more than the client's number, and then its ticket.
    pub fn answer_pipeline(&mut self, tag: u64, result: Outcome) {
        let connection = &mut self.workload.pipelines[(tag >> u32::BITS) as usize - 1].connection;
        let Connection { router, service, session, .. } =
            connection.as_mut().expect("it ends with its router");
        service.now_ms = self.processes[usize::from(router.0)].now(self.time).steady_ms;
        session.handle_result(service, Ticket(tag as u32), result);
        session.advance(service);
    }

    pub fn disconnect_pipelines(&mut self, router: ProcessId) {
        for client in &mut self.workload.pipelines {
            if client.connection.take_if(|it| it.router == router).is_some() {
                std::mem::take(&mut client.under_way).into_iter().for_each(|it| client.fail(it, true));
                client.counters.iter_mut().for_each(|it| it.stray += std::mem::take(&mut it.unknown));
                self.tally.add("resp: connections lost", 1);
            }
        }
    }

    pub fn read_back_pipelines(&mut self) -> Verdict {
        let mut wanted = self.tally.count("resp: answered");
        for client in &mut self.workload.pipelines {
            client.next.push(Request::Read(client.sent.into_iter().enumerate().collect()));
            client.next.extend((0..LETTERS).map(Request::Increment));
            wanted += client.next.len() as u64;
        }
        if !self.workload.is_idle() {
            self.run_until(10 * SECOND, |world| world.workload.is_idle())?;
        }
        ensure!(self.tally.count("resp: answered") >= wanted, "pipelined writes cannot be read back");
        Ok(())
    }
}
