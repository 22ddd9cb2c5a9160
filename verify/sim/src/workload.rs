//! Clients, and the check of every answer that they get.
//!
//! | Keys | Operations | What must hold |
//! |---|---|---|
//! | Registers | `SET` of unique values, `GET`, pages | Each is linearizable |
//! | Counters | `INCR`, `MGET` | Each increment applies once, none is lost, and no count goes back |
//! | Banks | Transfers by `MULTI`, or by `WATCH` and two writes | A bank's accounts sum to zero |
//! | Ledgers | `ONCE ADJUST`, repeated through any router, then and later | Each id applies once, and repeats get its first result |
//! | Batches | `MSET`, `DEL`, `DELRANGE` and listings, in bulk | A listing has each batch whole or not at all, whatever it crosses |
//! | The relay | `ONCE ATOMIC` round a ring of counters, and snapshots | See [`moments`](crate::moments) |
//! | Accounts | `ONCE ATOMIC` and `MGET` across tags, and snapshots | See [`payers`](crate::payers) |
//! | Scratch | `SET`, `DEL` and `DELRANGE` | Nothing here: they grow ranges, and give snapshots deletions to carry |

use std::collections::BTreeSet;

use countersign_history::{ABSENT, Outcome, Read, Register, Write as OpenWrite};
use countersign_types::command::{Command, Mark, Op, Reply, Route, Value, Write};
use countersign_types::{Bytes, Failure, Feature, ProcessId, RangeId, Span};
use rand::RngExt;

use crate::faults::is_marked;
use crate::moments::{self, Moments};
use crate::payers::{self, Payers};
use crate::process::{Input, Program};
use crate::purges::{self, Purges};
use crate::scenario::pick;
use crate::world::{Event, World};
use crate::{MS, Micros, Random, SECOND, Verdict, steady};

/// Six draw their tasks at random, and then come the two that check snapshots.
const CLIENTS: usize = 8;
const RELAY: usize = 6;
const AUDITOR: usize = 7;
/// Then come those that only [probe](World::probe): a `GET`, a `SET` and a payment for each letter.
const PROBES: usize = 3 * LETTERS;
/// The last are those that pay across tags.
const FIRST_PAYER: usize = CLIENTS + PROBES;
/// Key `n` of each kind begins with letter `n`, so every range has some of each.
pub const LETTERS: usize = 8;
const BANKS: usize = 2;
const ACCOUNTS: usize = 3;

pub fn key(letter: usize, kind: &str) -> Bytes {
    format!("{}-{kind}", char::from(b'a' + letter as u8)).into()
}

fn account(bank: usize, number: usize) -> Bytes {
    format!("{{bank{bank}}}{number}").into()
}

fn accounts(bank: usize) -> Op {
    Op::GetMany { keys: (0..ACCOUNTS).map(|number| account(bank, number)).collect() }
}

fn adjust(key: Bytes, delta: i64) -> Write {
    Write::Adjust { key, delta, floor: None, records: Vec::new() }
}

/// A key at which a range may begin.
pub fn any_boundary(random: &mut Random) -> Bytes {
    match random.random_range(0..LETTERS + BANKS) {
        letter @ ..LETTERS => key(letter, pick(random, &["", "register", "scratch3"])),
        bank => format!("{{bank{}}}", bank - LETTERS).into(),
    }
}

/// The number that a value begins with, or 0 for no value.
pub fn number(value: Option<&Bytes>) -> Verdict<i64> {
    let Some(value) = value else { return Ok(0) };
    let parsed = std::str::from_utf8(value).ok().and_then(|text| text.trim_end().parse().ok());
    parsed.ok_or_else(|| format!("a read returned {value:?}, which no client wrote"))
}

enum Task {
    Set(usize, OpenWrite),
    Get(usize, Read),
    Page {
        span: Span,
        reads: Vec<Read>,
    },
    /// With the least result that it may have.
    Increment(usize, i64),
    Count(usize, i64),
    Watch(usize),
    Look(usize, Mark),
    Audit(usize),
    Pay(Payment),
    /// Reads a ledger that no payment is under way for.
    Reconcile(usize),
    Purges(purges::Task),
    Moments(moments::Task),
    Payers(payers::Task),
    Unchecked,
}

#[derive(Clone, Copy)]
struct Payment {
    ledger: usize,
    id: u64,
    amount: i64,
    first_result: Option<i64>,
}

#[derive(Default)]
struct Counter {
    /// Increments that were sent and not refused, and the results of those that were acknowledged.
    possible: i64,
    results: BTreeSet<i64>,
    /// The highest that any client has been told.
    seen: i64,
}

struct Client {
    router: ProcessId,
    task: Option<Task>,
    next: Option<(Task, Command)>,
    /// It probes this range, and has had no reply yet.
    probes: Option<(RangeId, Option<Failure>)>,
}

pub struct Workload {
    clients: Vec<Client>,
    registers: [Register; LETTERS],
    counters: [Counter; LETTERS],
    ledgers: [i64; LETTERS],
    /// Those that have been acknowledged.
    payments: Vec<Payment>,
    purges: Purges,
    moments: Moments,
    payers: Payers,
    pub pipelines: Vec<crate::pipelines::Client>,
    pub pays: bool,
    unique: u64,
    /// Clients finish what they have begun, and begin nothing.
    pub closing: bool,
    /// Some keys stay down, so they repeat no command that fails.
    pub gives_up: bool,
    pub last_failure: Option<Failure>,
}

impl Workload {
    pub fn new(routers: &[ProcessId]) -> Self {
        let client = |&router| Client { router, task: None, next: None, probes: None };
        Self {
            clients: routers.iter().cycle().take(FIRST_PAYER + payers::CLIENTS).map(client).collect(),
            registers: Default::default(),
            counters: Default::default(),
            ledgers: [0; LETTERS],
            payments: Vec::new(),
            purges: Purges::default(),
            moments: Moments::default(),
            payers: Payers::default(),
            pipelines: Vec::new(),
            pays: true,
            unique: ABSENT,
            closing: false,
            gives_up: false,
            last_failure: None,
        }
    }

    /// Those that draw their own tasks.
    pub fn busy_clients(&self) -> impl Iterator<Item = usize> + use<> {
        (0..CLIENTS).chain(FIRST_PAYER..if self.pays { self.clients.len() } else { 0 })
    }

    pub fn is_idle(&self) -> bool {
        self.clients.iter().all(|client| client.task.is_none() && client.next.is_none())
            && self.pipelines.iter().all(|client| client.is_idle())
    }

    fn draw(&mut self, client: usize, random: &mut Random) -> (Task, Command) {
        if client >= FIRST_PAYER {
            let (task, command) = self.payers.draw(client - FIRST_PAYER, random);
            return (Task::Payers(task), command);
        }
        if let RELAY | AUDITOR = client {
            let (task, command) = if client == RELAY { self.moments.step() } else { self.moments.create() };
            return (Task::Moments(task), command);
        }
        // Half of the load is on one letter, where operations overlap.
        let letter = if random.random() { 0 } else { random.random_range(0..LETTERS) };
        let (bank, amount) = (random.random_range(0..BANKS), random.random_range(1..100));
        let scratch = key(random.random_range(0..LETTERS), &format!("scratch{}", amount % 6));
        match random.random_range(0..26) {
            0..5 => self.set(letter, amount as usize),
            5..10 => self.get(letter),
            10 => self.page(random),
            11..13 => self.increment(letter),
            13 => {
                let ops = [adjust(account(bank, 0), amount), adjust(account(bank, 2), -amount)];
                (Task::Unchecked, Command::Atomic { watches: Vec::new(), ops: ops.map(Op::from).into() })
            }
            14 => (Task::Watch(bank), Command::Watch { keys: vec![account(bank, 0)] }),
            15 => (Task::Audit(bank), Command::One(accounts(bank))),
            16 => self.begin_payment(letter, amount),
            17 => (Task::Unchecked, Command::One(Write::Delete { keys: vec![scratch] }.into())),
            18 if amount < 30 => {
                (Task::Unchecked, Command::Purge { span: Span::prefixed(&key(letter, "scratch")) })
            }
            20..22 => {
                let (task, command) = if amount < 5 { self.purges.age() } else { self.purges.begin_batch() };
                (Task::Purges(task), command)
            }
            22 => self.list(random.random()),
            23 if !self.payments.is_empty() => pay(pick(random, &self.payments)),
            24..26 => self.count(letter),
            _ => {
                let value = vec![b'x'; 3 * amount as usize].into();
                (Task::Unchecked, Command::One(Op::Set { key: scratch, value }))
            }
        }
    }

    fn set(&mut self, letter: usize, width: usize) -> (Task, Command) {
        self.unique += 1;
        let op = Op::Set { key: key(letter, "register"), value: format!("{:<width$}", self.unique).into() };
        (Task::Set(letter, self.registers[letter].begin_write(self.unique)), Command::One(op))
    }

    fn begin_payment(&mut self, ledger: usize, amount: i64) -> (Task, Command) {
        self.unique += 1;
        self.ledgers[ledger] += amount;
        pay(Payment { ledger, id: self.unique, amount, first_result: None })
    }

    fn get(&mut self, letter: usize) -> (Task, Command) {
        let op = Op::Get { key: key(letter, "register") };
        (Task::Get(letter, self.registers[letter].begin_read()), Command::One(op))
    }

    fn page(&mut self, random: &mut Random) -> (Task, Command) {
        let first = random.random_range(0..LETTERS);
        let span =
            Span { start: key(first, ""), end: Some(key(random.random_range(first..LETTERS) + 1, "")) };
        let reads = self.registers.iter_mut().map(Register::begin_read).collect();
        let (reverse, limit) = (random.random(), random.random_range(1..30));
        (Task::Page { span: span.clone(), reads }, Command::Page { span, reverse, limit, values: true })
    }

    fn list(&self, reverse: bool) -> (Task, Command) {
        let (task, command) = self.purges.list(reverse);
        (Task::Purges(task), command)
    }

    fn increment(&mut self, letter: usize) -> (Task, Command) {
        let counter = &mut self.counters[letter];
        counter.possible += 1;
        let least = counter.seen.saturating_add(1);
        (Task::Increment(letter, least), Command::One(adjust(key(letter, "counter"), 1).into()))
    }

    fn count(&self, letter: usize) -> (Task, Command) {
        let least = self.counters[letter].seen;
        (Task::Count(letter, least), Command::One(Op::GetMany { keys: vec![key(letter, "counter")] }))
    }

    /// Checks a result, and returns what the client must do next, if anything.
    fn finish(&mut self, task: Task, result: Result<Reply, Failure>) -> Verdict<Option<(Task, Command)>> {
        let reply = match result {
            Ok(reply) => reply,
            Err(failure) => return self.fail(task, failure),
        };
        match (task, reply) {
            (Task::Set(letter, write), Reply::One(Value::Ok)) => {
                self.end_write(letter, write, Outcome::Applied)?
            }
            (Task::Get(letter, read), Reply::One(Value::Nil)) => self.end_read(letter, read, None)?,
            (Task::Get(letter, read), Reply::One(Value::Bytes(value))) => {
                self.end_read(letter, read, Some(&value))?
            }
            (Task::Page { span, reads }, Reply::Page { pairs, rest }) => {
                for (letter, read) in reads.into_iter().enumerate() {
                    let key = key(letter, "register");
                    let value = pairs.iter().find(|(listed, _)| *listed == key).map(|(_, value)| value);
                    if span.contains(&key) && !rest.as_ref().is_some_and(|rest| rest.contains(&key)) {
                        self.end_read(letter, read, value)?;
                    } else {
                        ensure!(value.is_none(), "a page of {span:?} with {rest:?} left lists {key:?}");
                        self.registers[letter].abandon_read(read);
                    }
                }
            }
            (Task::Increment(letter, least), Reply::One(Value::Integer(result))) => {
                let Counter { possible, results, seen } = &mut self.counters[letter];
                *seen = result.max(*seen);
                ensure!(
                    result >= least && results.insert(result),
                    "counter {letter} lost an increment: {result}"
                );
                ensure!(result <= *possible, "counter {letter} reached {result} after {possible} increments");
            }
            (Task::Count(letter, least), Reply::One(Value::List(values))) => {
                let (Counter { possible, seen, .. }, held) =
                    (&mut self.counters[letter], number(values.first().and_then(Option::as_ref))?);
                ensure!(
                    (least..=*possible).contains(&held),
                    "counter {letter} holds {held}, not {least} to {possible}"
                );
                *seen = held.max(*seen);
            }
            (Task::Watch(bank), Reply::Mark(mark)) => {
                return Ok(Some((Task::Look(bank, mark), Command::One(accounts(bank)))));
            }
            (Task::Look(bank, mark), Reply::One(Value::List(values))) => {
                // Every transfer writes account 0, so a conflict that goes unnoticed unbalances the bank.
                let balances = balanced(bank, &values)?;
                let set = |at, delta: i64| Op::Set {
                    key: account(bank, at),
                    value: balances[at].saturating_add(delta).to_string().into(),
                };
                let (watches, ops) = (vec![(account(bank, 0), mark)], vec![set(0, -1), set(1, 1)]);
                return Ok(Some((Task::Unchecked, Command::Atomic { watches, ops })));
            }
            (Task::Audit(bank), Reply::One(Value::List(values))) => drop(balanced(bank, &values)?),
            (Task::Pay(payment), Reply::One(Value::Integer(result))) => match payment.first_result {
                Some(first) => ensure!(first == result, "payment {} gave {first}, then {result}", payment.id),
                None => {
                    let payment = Payment { first_result: Some(result), ..payment };
                    self.payments.push(payment);
                    return Ok(Some(pay(payment)));
                }
            },
            (Task::Reconcile(ledger), Reply::One(Value::List(values))) => {
                let (held, paid) = (number(values.first().and_then(Option::as_ref))?, self.ledgers[ledger]);
                ensure!(held == paid, "ledger {ledger} holds {held}, but was paid {paid}");
            }
            (Task::Purges(task), reply) => {
                return Ok(self
                    .purges
                    .finish(task, reply)?
                    .map(|(task, command)| (Task::Purges(task), command)));
            }
            (Task::Unchecked, _) => {}
            (_, reply) => return Err(format!("a command got the wrong kind of reply: {reply:?}")),
        }
        Ok(None)
    }

    fn fail(&mut self, task: Task, failure: Failure) -> Verdict<Option<(Task, Command)>> {
        ensure!(!matches!(failure, Failure::Invalid(_)), "a sound command was refused: {failure}");
        let outcome = if failure == Failure::Unknown { Outcome::Unknown } else { Outcome::Refused };
        self.last_failure = Some(failure);
        match task {
            Task::Set(letter, write) => self.end_write(letter, write, outcome)?,
            Task::Get(letter, read) => self.registers[letter].abandon_read(read),
            Task::Page { reads, .. } => {
                self.registers.iter_mut().zip(reads).for_each(|(r, read)| r.abandon_read(read))
            }
            Task::Increment(letter, _) => {
                self.counters[letter].possible -= i64::from(outcome == Outcome::Refused)
            }
            Task::Pay(payment) => return Ok(Some(pay(payment))),
            Task::Count(..)
            | Task::Watch(_)
            | Task::Look(..)
            | Task::Audit(_)
            | Task::Reconcile(_)
            | Task::Unchecked => {}
            Task::Purges(_) | Task::Moments(_) | Task::Payers(_) => {}
        }
        Ok(None)
    }

    fn end_write(&mut self, letter: usize, write: OpenWrite, outcome: Outcome) -> Verdict {
        self.registers[letter].end_write(write, outcome).map_err(|why| format!("register {letter}: {why}"))
    }

    fn end_read(&mut self, letter: usize, read: Read, value: Option<&Bytes>) -> Verdict {
        let value = number(value)? as u64;
        self.registers[letter].end_read(read, value).map_err(|why| format!("register {letter}: {why}"))
    }
}

fn pay(payment: Payment) -> (Task, Command) {
    let write = Box::new(adjust(key(payment.ledger, "ledger"), payment.amount));
    (Task::Pay(payment), Command::One(Op::Once { id: payment.id.to_string().into(), write }))
}

fn balanced(bank: usize, values: &[Option<Bytes>]) -> Verdict<Vec<i64>> {
    let balances = values.iter().map(|value| number(value.as_ref())).collect::<Verdict<Vec<_>>>()?;
    ensure!(
        balances.len() == ACCOUNTS && balances.iter().map(|&balance| i128::from(balance)).sum::<i128>() == 0,
        "bank {bank} holds {balances:?}"
    );
    Ok(balances)
}

impl World<'_> {
    pub fn act_as_client(&mut self, index: usize) -> Verdict {
        let workload = &mut self.workload;
        let client = &mut workload.clients[index];
        if client.task.is_some() {
            return Ok(());
        }
        if (workload.closing || (CLIENTS..FIRST_PAYER).contains(&index)) && client.next.is_none() {
            return Ok(());
        }
        if matches!(client.next, Some((Task::Pay(_), _))) || matches!(index, RELAY | AUDITOR | FIRST_PAYER..)
        {
            client.router = pick(&mut self.random, &self.scenario.with_role(countersign_types::Role::Router));
        }
        let id = client.router;
        let process = &mut self.processes[usize::from(id.0)];
        let (now, peer) = (process.now(self.time), process.peer());
        let (Some(Program::Router(router)), None) = (&mut process.program, &process.backlog) else {
            self.schedule(100 * MS, Event::Client(index));
            return Ok(());
        };
        let (task, command) = client.next.take().unwrap_or_else(|| workload.draw(index, &mut self.random));
        workload.clients[index].task = Some(task);
        let command = match self.scenario.genesis.charter.feeders.is_empty() {
            true => command,
            false => self.archive.checks.note_sent(index, peer, command, self.time),
        };
        router.submit_across(now, index as u64, command.clone());
        self.trace(format_args!("client {index} sends {command:?}"));
        self.feed(id, Input::Wake)
    }

    pub fn collect_results(&mut self, id: ProcessId) -> Verdict {
        let now = self.process(id).now(self.time);
        while let Some(Program::Router(router)) = &mut self.processes[usize::from(id.0)].program
            && let Some((tag, result)) = router.poll_encoded(now)
        {
            match u32::try_from(tag) {
                Ok(tag @ steady::FIRST_TAG..) => {
                    self.trace(format_args!("steady {tag} gets {:?}", result.as_ref().err()));
                    self.steady.note_result(tag, result.err(), self.time)
                }
                Ok(index) => self.answer(index as usize, countersign_router::decode(result))?,
                Err(_) => self.answer_pipeline(tag, result),
            }
        }
        Ok(())
    }

    /// Clients of a router that stops cannot know what became of their commands.
    pub fn abandon_clients_of(&mut self, router: ProcessId) -> Verdict {
        self.disconnect_pipelines(router);
        for index in 0..self.workload.clients.len() {
            if self.workload.clients[index].router == router && self.workload.clients[index].task.is_some() {
                self.answer(index, Err(Failure::Unknown))?;
            }
        }
        Ok(())
    }

    fn answer(&mut self, index: usize, result: Result<Reply, Failure>) -> Verdict {
        self.trace(format_args!("client {index} gets {result:?}"));
        self.archive.checks.note_result(index, &result, self.time);
        self.tally.add(if result.is_ok() { "operations answered" } else { "operations failed" }, 1);
        if let Ok(Reply::Purged { rest }) = &result {
            self.tally.add(if rest.is_some() { "purges continued" } else { "purges finished" }, 1);
        }
        let task = self.workload.clients[index].task.take().ok_or("a command got two results")?;
        let probes = &mut self.workload.clients[index].probes;
        probes.take_if(|(_, failure)| failure.is_none() && result.is_ok());
        probes.iter_mut().for_each(|(_, failure)| *failure = failure.take().or(result.clone().err()));
        if let Ok(Reply::Page { pairs, .. }) = &result
            && let Some(row) = pairs.iter().find(|(key, value)| is_marked(key) || is_marked(value))
        {
            self.judge::<()>(format!("a page lists {row:?}, which no client wrote"))?;
        }
        let goes_on = result.is_ok() || !self.workload.gives_up;
        let next = match task {
            Task::Moments(task) => {
                let next = self.workload.moments.finish(task, result, &mut self.random);
                self.tally
                    .add("cluster snapshots read", std::mem::take(&mut self.workload.moments.snapshots_read));
                next.map(|next| next.map(|(task, command)| (Task::Moments(task), command)))
            }
            Task::Payers(task) => {
                let may_reorder = self.scenario.genesis.charter.has(Feature::IdsInAllTags);
                let next = self.workload.payers.finish(task, result, may_reorder, &mut self.tally);
                next.map(|next| next.map(|(task, command)| (Task::Payers(task), command)))
            }
            task => self.workload.finish(task, result),
        };
        self.workload.clients[index].next = next.or_else(|why| self.judge(why))?.filter(|_| goes_on);
        let rest = self.random.random_range(0..self.scenario.think_time);
        self.schedule(rest, Event::Client(index));
        Ok(())
    }

    /// Sends `GET`, `SET` and `ONCE … ADJUST` to the ranges that are `wanted`. Unless each has a reply within
    /// `patience`, at its first try, returns what is lacking.
    pub fn probe(&mut self, wanted: impl Fn(RangeId) -> bool, patience: Micros) -> Verdict<Option<String>> {
        for (index, letter, kind) in (0..PROBES).map(|at| (CLIENTS + at, at / 3, at % 3)) {
            let key = key(letter, if kind == 2 { "ledger" } else { "register" });
            let (range, workload) = (self.log.map.route(Route::At(&key)), &mut self.workload);
            let client = &mut workload.clients[index];
            // One that is still repeating a payment waits for that, and is judged by its next reply.
            client.probes = wanted(range).then_some((range, None));
            if wanted(range) && client.task.is_none() && client.next.is_none() {
                workload.clients[index].next = Some(match kind {
                    0 => workload.get(letter),
                    1 => workload.set(letter, 1),
                    _ => workload.begin_payment(letter, 1),
                });
            }
            self.schedule(0, Event::Client(index));
        }
        self.run_until(patience, |world| {
            world.workload.clients.iter().all(|client| client.probes.is_none())
        })?;
        let lacks = self.workload.clients.iter_mut().filter_map(|client| client.probes.take());
        Ok(lacks.last().map(|(range, failure)| match failure {
            Some(failure) => format!("range {range} has failed a command: {failure}"),
            None => format!("range {range} has not answered"),
        }))
    }

    /// Reads every checked key and writes every range. The cluster is whole, so nothing may fail.
    pub fn read_back(&mut self, waiting: &[Span]) -> Verdict {
        self.workload
            .payments
            .clone()
            .into_iter()
            .try_for_each(|payment| self.demand(waiting, |_| pay(payment)))?;
        for letter in 0..LETTERS {
            self.demand(waiting, |workload| workload.get(letter))?;
            self.demand(waiting, |workload| workload.increment(letter))?;
            let ledger = Op::GetMany { keys: vec![key(letter, "ledger")] };
            self.demand(waiting, |_| (Task::Reconcile(letter), Command::One(ledger)))?;
        }
        self.demand(waiting, |workload| workload.list(false))?;
        if self.workload.pays && waiting.is_empty() {
            let (audited, (task, command)) =
                (self.tally.count("audits across tags"), self.workload.payers.audit());
            self.demand(waiting, |_| (Task::Payers(task), command))?;
            ensure!(self.tally.count("audits across tags") > audited, "the accounts cannot be read back");
            self.read_back_pipelines()?;
        }
        self.workload.payers.check_order()?;
        (0..BANKS)
            .try_for_each(|bank| self.demand(waiting, |_| (Task::Audit(bank), Command::One(accounts(bank)))))
    }

    /// It may fail only if it needs some of the `waiting` keys, as a listing does.
    fn demand(&mut self, waiting: &[Span], begin: impl FnOnce(&mut Workload) -> (Task, Command)) -> Verdict {
        self.workload.last_failure = None;
        let (task, command) = begin(&mut self.workload);
        let may_fail =
            waiting.iter().any(|span| matches!(task, Task::Purges(_)) || command.route().lies_in(span));
        self.workload.clients[0].next = Some((task, command));
        self.schedule(0, Event::Client(0));
        ensure!(self.run_until(5 * SECOND, |world| world.workload.is_idle())?, "a command got no result");
        self.workload
            .last_failure
            .take()
            .filter(|_| !may_fail)
            .map_or(Ok(()), |why| Err(format!("the read-back failed: {why}")))
    }
}
