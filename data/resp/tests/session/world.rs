//! A router's sessions and the cluster behind them, in memory.

use std::collections::VecDeque;
use std::iter;
use std::sync::{Arc, Mutex};

use countersign_kv::Clock;
use countersign_kv::locks::{MAX_TAGS, tag_of};
use countersign_kv::snapshot::List;
use countersign_memory::{MemoryDisk, MemoryStore};
use countersign_resp::access::{AccessLog, Position, Record, Sink};
use countersign_resp::{Admission, Service, Session, Ticket, User};
use countersign_transactions::is_across;
use countersign_types::command::{Command, Mark, Reply, Route};
use countersign_types::disk::{DiskError, Rows, Space, Store, Visit};
use countersign_types::encoded::Form;
use countersign_types::marks::Marks;
use countersign_types::snapshot::{Managed, SnapshotId};
use countersign_types::{Bytes, Failure, Hash, Millis, Span};

/// Where the imitation's ranges begin. Each is its own group, as in a real cluster.
const RANGE_STARTS: [&str; 6] = ["", "b", "k3", "k30", "{a}", "{b}"];

/// Reads the first snapshot that is created.
pub const AT: &str = "AT 00000000000000000000000000000001";

pub struct Cluster {
    store: MemoryStore,
    marks: Marks,
    pub commands_run: usize,
}

impl Rows for Cluster {
    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.store.get(space, key)
    }

    fn may_have_locks(&self) -> bool {
        false
    }
}

impl Cluster {
    pub fn run(&mut self, command: &Command) -> Reply {
        if let Command::Snapshots(_) = command {
            return self.create_snapshot();
        }
        if !is_across(command) {
            assert_eq!(countersign_kv::check(command), Ok(()), "a node would refuse this command");
        }
        self.commands_run += 1;
        let clock = Clock { now_ms: 0, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false };
        let mut effects = Vec::new();
        let changed = |(key, mark): &(Bytes, Mark)| !self.marks.holds(key, *mark);
        let reply = match command {
            Command::Atomic { watches, .. } if watches.iter().any(changed) => Ok(Reply::Aborted),
            Command::Watch { keys } => {
                let mark = self.marks.next(keys);
                self.marks.watch(keys);
                Ok(Reply::Mark(mark))
            }
            write if write.writes() => {
                countersign_kv::write(write, &bounds(write), clock, self, &mut effects)
            }
            read => countersign_kv::read(read, &bounds(read), 2, &mut self.store),
        };
        if let (Command::Purge { span }, Ok(reply)) = (command, &reply) {
            let deleted = countersign_kv::purge::deleted(span, &bounds(command), reply);
            deleted.iter().for_each(|span| self.store.delete_span(Space::Data, span));
        }
        self.marks.note_effects(&effects);
        // A transaction across tags is one step here. Each of its changes goes to its own range.
        for effects in effects.chunks(if is_across(command) { 1 } else { usize::MAX }) {
            let own = Command::Cancel { key: tag_of(effects[0].space, &effects[0].key)[..].into() };
            let bounds = bounds(if is_across(command) { &own } else { command });
            let mut keeping = List::load(&bounds, self).unwrap().keeping();
            countersign_kv::store(effects, (&bounds, &mut keeping), &mut self.store);
        }
        reply.unwrap()
    }

    fn create_snapshot(&mut self) -> Reply {
        let snapshot = SnapshotId(1);
        for key in RANGE_STARTS {
            let (bounds, clock) = (
                bounds(&Command::Watch { keys: vec![key.into()] }),
                Clock { now_ms: 0, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false },
            );
            let opened = countersign_kv::snapshot::open(snapshot, &bounds, clock, &mut self.store);
            opened
                .unwrap()
                .into_iter()
                .for_each(|effect| self.store.put(effect.space, effect.key, effect.value));
        }
        Reply::Snapshots(Box::new(Managed::Created(snapshot, Vec::new())))
    }
}

fn bounds(command: &Command) -> Span {
    let ends = RANGE_STARTS[1..].iter().map(|&end| Some(end.into())).chain([None]);
    let ranges = RANGE_STARTS.into_iter().zip(ends).map(|(start, end)| Span { start: start.into(), end });
    let has_begun = |range: &Span| match command.route() {
        Route::At(key) => *range.start <= *key,
        Route::Below(key) => key.is_none_or(|key| *range.start < *key),
    };
    ranges.filter(has_begun).last().unwrap()
}

/// As many keys as a transaction may have tags, each after a space.
pub fn most_tags() -> String {
    (0..MAX_TAGS).map(|at| format!(" t{at}")).collect()
}

pub fn encode(words: &[&str]) -> Vec<u8> {
    let strings = String::from_iter(words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
    format!("*{}\r\n{strings}", words.len()).into()
}

pub fn user(name: &str) -> User {
    User::new(name, b"secret", Hash::default())
}

/// An access log in memory.
#[derive(Debug, Default)]
pub struct Records(pub Mutex<Vec<Record>>);

impl Sink for Records {
    fn write(&self, record: Record) {
        self.0.lock().unwrap().push(record);
    }

    fn flush(&self) -> Result<Option<Position>, String> {
        Ok(None)
    }
}

/// Calls act on `session`. To use another connection, swap it in.
pub struct World {
    pub service: Service,
    pub session: Session,
    pub cluster: Cluster,
    pub now_ms: Millis,
    pub admission: Admission,
    pub records: Arc<Records>,
    /// What the session has left for later.
    pub unread: Vec<u8>,
    /// Whether the writes across tags that got an unknown outcome may yet take effect.
    pub is_in_doubt: bool,
}

impl World {
    pub fn unauthenticated(seed: u64) -> Self {
        let reader = User { read_only: true, ..user("reader") };
        let tenant = User { prefixes: ["{a}", "k3", "k31"].map(String::from).into(), ..user("tenant") };
        let adder = User { add_only: true, prefixes: vec!["{a}".into()], ..user("adder") };
        let teller = User { write_once: vec!["{*}r".into(), "log".into()], ..user("teller") };
        let purger = User { delete_spans: true, ..user("purger") };
        // Only a file that was edited by hand could give the first three this right.
        let others = [reader, adder, teller, tenant].map(|user| User { delete_spans: true, ..user });
        let mut service = Service::new([user("default"), purger].into_iter().chain(others).collect(), seed);
        let store = MemoryDisk::new(usize::MAX).store();
        let cluster = Cluster { store, marks: Marks::default(), commands_run: 0 };
        let records = Arc::<Records>::default();
        service.access = AccessLog::new(records.clone(), false);
        let session = Session::new(&mut service);
        Self {
            session,
            service,
            cluster,
            now_ms: 0,
            admission: Admission::Admit,
            records,
            unread: Vec::new(),
            is_in_doubt: false,
        }
    }

    pub fn new() -> Self {
        let mut world = Self::unauthenticated(1);
        world.script("AUTH secret => +OK");
        world
    }

    /// Runs one request on a connection of its own.
    pub fn call_elsewhere(&mut self, request: &str) -> String {
        let mine = std::mem::replace(&mut self.session, Session::new(&mut self.service));
        self.script("AUTH secret => +OK");
        let reply = self.call(request);
        self.session = mine;
        reply
    }

    /// Sends requests, which semicolons separate, without running their commands.
    pub fn send(&mut self, requests: &str) {
        let encode = |request: &str| {
            encode(&Vec::from_iter(request.split_whitespace().map(|word| word.trim_matches('"'))))
        };
        self.send_bytes(&Vec::from_iter(requests.split(';').flat_map(encode)));
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        let input = [&self.unread, bytes].concat();
        self.unread =
            self.session.handle_bytes(&mut self.service, self.admission, self.now_ms, &input).to_vec();
    }

    pub fn take_commands(&mut self) -> Vec<(Ticket, Command)> {
        iter::from_fn(|| self.poll_command()).collect()
    }

    pub fn poll_command(&mut self) -> Option<(Ticket, Command)> {
        if !self.unread.is_empty() && self.session.wanted_bytes() > 0 {
            self.send_bytes(&[]);
        }
        // A stopped command fails in its turn to leave, and that may let others go.
        while self.session.has_command() {
            match self.session.poll_command(0) {
                Some((ticket, command)) => {
                    assert_eq!(
                        matches!(command.form, Form::Across | Form::Batch),
                        is_across(&command.decode()),
                        "{command:?}"
                    );
                    return Some((ticket, command.decode()));
                }
                None => self.session.advance(&mut self.service),
            }
        }
        None
    }

    pub fn answer(&mut self, ticket: Ticket, result: Result<Reply, Failure>) {
        self.session.handle_result(&mut self.service, ticket, result.map(Reply::into));
        self.session.advance(&mut self.service);
    }

    #[track_caller]
    pub fn take_only_command(&mut self) -> (Ticket, Command) {
        let [command] = self.take_commands().try_into().unwrap();
        command
    }

    pub fn complete(&mut self, (ticket, command): (Ticket, Command)) {
        let reply = self.cluster.run(&command);
        self.answer(ticket, Ok(reply));
    }

    /// Answers commands one at a time, each `each_ms` after the last, until there is a reply.
    pub fn call_slowly(&mut self, request: &str, each_ms: Millis) -> String {
        self.send(request);
        let mut commands = VecDeque::new();
        while self.session.output().is_empty() {
            commands.extend(self.take_commands());
            self.service.now_ms = self.now_ms + each_ms;
            self.wait_until(self.service.now_ms);
            self.complete(commands.pop_front().unwrap());
        }
        commands.into_iter().for_each(|command| self.complete(command));
        self.take_output()
    }

    pub fn fail(&mut self, (ticket, _): (Ticket, Command), failure: Failure) {
        self.answer(ticket, Err(failure));
    }

    pub fn wait_until(&mut self, now_ms: Millis) {
        self.now_ms = now_ms;
        self.session.handle_tick(&mut self.service, now_ms);
    }

    /// The output so far, with a space for each line break.
    pub fn take_output(&mut self) -> String {
        self.take_lines().replace("\r\n", " ").trim_end().into()
    }

    pub fn take_lines(&mut self) -> String {
        let mut bytes = Vec::new();
        while let piece @ [_, ..] = self.session.output() {
            bytes.extend_from_slice(piece);
            self.session.advance_output(&mut self.service, piece.len());
        }
        self.session.review_doubts(|_| self.is_in_doubt);
        if let Some(replied) = self.session.replied() {
            self.session.forget_failures(&mut self.service, replied);
        }
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// The first word of each reply so far. None may span lines.
    pub fn take_first_words(&mut self) -> Vec<String> {
        self.take_lines().lines().map(|line| line.split(' ').next().unwrap().into()).collect()
    }

    /// Runs all that can run but the command that begins with this key, which it returns.
    pub fn run_all_but(&mut self, key: &str) -> (Ticket, Command) {
        let mut kept = None;
        while let Some(command) = self.poll_command() {
            match command.1.route() == Route::At(key.as_bytes()) {
                true => kept = Some(command),
                false => self.complete(command),
            }
        }
        kept.expect("it has not left")
    }

    pub fn run_commands(&mut self) {
        while let Some(command) = self.poll_command() {
            self.complete(command);
        }
        self.session.advance(&mut self.service);
    }

    pub fn call(&mut self, requests: &str) -> String {
        self.send(requests);
        self.run_commands();
        self.take_output()
    }

    /// Each line is `requests => replies`, where a final `...` stands for any ending.
    #[track_caller]
    pub fn script(&mut self, script: &str) {
        for line in script.trim().lines() {
            let (requests, expected) = line.split_once(" => ").unwrap();
            let actual = self.call(requests);
            let agrees =
                expected.strip_suffix("...").map_or(actual == expected, |start| actual.starts_with(start));
            assert!(agrees, "{line:.200}\n    but got {actual:.200}");
        }
    }
}
