//! The drivers, the ranges, and all that can go wrong between them.

use std::collections::BTreeMap;

use countersign_kv::locks::rows::{Subject, holder_in, subject};
use countersign_kv::{self as kv, locks};
use countersign_transactions::{Driver, Ranges, is_across};
use countersign_types::command::{Command, Glimpse, Mark, Op, Reply, Route, Value, Write};
use countersign_types::disk::Space;
use countersign_types::snapshot::SnapshotId;
use countersign_types::transaction::{Ask, Mode, Name, Resolved, Since, Told};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Bytes, Failure, Feature, Millis, Now, ProcessId, RangeId, Span, keys};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::judge::{self, Call, Ending, Kind};
use crate::table::{CLOCK, Table};
use crate::workload::{self, TAGS, Workload};

const COMMANDS: usize = 10;
const PATIENCE_MS: Millis = 100_000;
/// The rounds of the calm. Ten commands that each wait for all the others need far fewer.
const CALM_ROUNDS: usize = 600;

/// How often the runs had each thing that they are meant to try.
pub type Seen = BTreeMap<&'static str, u64>;

/// Who waits for a request's result.
#[derive(Clone, Copy)]
enum Asker {
    Driver(usize, u32),
    Client(usize),
    /// Its router has died, or has said that the outcome is unknown.
    Nobody,
}

/// Stands for a driver's router.
struct Mail<'a> {
    driver: usize,
    is_doubting: bool,
    requests: &'a mut Vec<(Asker, Command)>,
}

impl Ranges for Mail<'_> {
    fn submit(&mut self, _: Now, request: u32, command: Command, _: Millis) {
        assert_eq!(kv::check(&command), Ok(()), "{command:?}");
        self.requests.push((Asker::Driver(self.driver, request), command));
    }

    fn is_doubted(&self, _: &[u8]) -> bool {
        self.is_doubting
    }

    fn leader_of(&self, _: &[u8]) -> Option<ProcessId> {
        Some(ProcessId(0))
    }

    /// Some drivers' maps have one range, and others several. All may be wrong.
    fn range_of(&self, key: &[u8]) -> RangeId {
        RangeId(u32::from(*key.get(1).unwrap_or(&0)) % (1 + self.driver as u32))
    }

    fn may_lock(&self) -> bool {
        self.driver != 1
    }

    fn has(&self, _: Feature) -> bool {
        true
    }
}

fn is_turn_row(space: Space, key: &[u8]) -> bool {
    space == Space::Once && kv::once::parts(key).is_some_and(|(_, id)| id.is_empty())
}

pub struct World<'a> {
    random: Random,
    seen: &'a mut Seen,
    time: u64,
    is_calm: bool,
    is_wide: bool,
    table: Table,
    /// When each key was last written, which is what a range's marks tell.
    written: BTreeMap<Bytes, u64>,
    range_of: [usize; TAGS.len()],
    resolved: Vec<Resolved>,
    /// `None` once it has died.
    drivers: Vec<Option<Driver>>,
    requests: Vec<(Asker, Command)>,
    results: Vec<(Asker, Result<Reply, Failure>)>,
    calls: Vec<Call>,
    /// The attempts that have failed to unlock a tag.
    unfinished: Vec<Name>,
}

impl<'a> World<'a> {
    pub fn new(seed: u64, is_wide: bool, seen: &'a mut Seen) -> Self {
        let mut random = Random::seed_from_u64(seed);
        Self {
            table: workload::first_rows(&mut random),
            random,
            seen,
            time: 0,
            is_calm: false,
            is_wide,
            written: BTreeMap::new(),
            range_of: [0, 1, 2, 3],
            resolved: vec![Resolved::default(); TAGS.len()],
            drivers: (0..3).map(|id| Some(Driver::new(id))).collect(),
            requests: Vec::new(),
            results: Vec::new(),
            calls: Vec::new(),
            unfinished: Vec::new(),
        }
    }

    pub fn run(mut self) -> Result<(), String> {
        let first = self.table.clone();
        self.storm();
        self.calm()?;
        self.check_repeats()?;
        let is_explained = judge::explains(&self.calls, first, &self.table);
        if is_explained { Ok(()) } else { Err(format!("no order explains {:#?}", (self.calls, self.table))) }
    }

    /// The judge goes by the `kv` code, so this says apart from it that the same steps never run twice under one id.
    fn check_repeats(&mut self) -> Result<(), String> {
        let ran = Vec::from_iter(self.calls.iter().filter_map(|call| match (&call.kind, &call.ending) {
            (Kind::Run(Command::One(op)), Ending::Replied(Reply::One(value), _))
                if let (Some(id), Some(Write::Steps { steps })) = (op.once_id(), op.write()) =>
            {
                Some((id.clone(), steps.clone(), matches!(value, Value::Balances(_))))
            }
            _ => None,
        }));
        for (id, steps, _) in ran.iter().filter(|it| it.2) {
            let reversed = Vec::from_iter(steps.iter().rev().cloned());
            for (.., has_run) in ran.iter().filter(|it| it.0 == *id && it.1 == reversed && it.1 != *steps) {
                self.note("a repeat in another order", true);
                if *has_run {
                    return Err(format!("{steps:?} ran in two orders"));
                }
            }
        }
        Ok(())
    }

    fn storm(&mut self) {
        let (tags, adds) = (self.random.random_range(2..=TAGS.len()), self.random.random_range(0..=4));
        let mut commands =
            Workload { random: &mut self.random, tags, adds, is_wide: self.is_wide }.commands(COMMANDS);
        // A wide command has about so many times the steps.
        let length = if self.is_wide { 5 } else { 1 };
        let pace = length * self.random.random_range(2..30);
        let [hints, faults, deaths, shapes] =
            [20, 30, 150, 40].map(|odds| (length * odds) << self.random.random_range(0..4) >> 1);
        let mut snapshots = 3;
        for _ in 0..COMMANDS as u32 * pace + 120 * length {
            self.time += 1;
            if let Some(command) = commands.pop_if(|_| self.random.random_ratio(1, pace)) {
                self.submit(command);
            }
            if self.random.random_ratio(1, shapes) {
                self.reshape();
            }
            if snapshots > 0 && self.random.random_ratio(1, 40) {
                snapshots -= usize::from(self.take_snapshot());
            }
            if self.random.random_ratio(1, deaths) {
                let dying = self.any_driver();
                self.drivers[dying] = None;
                self.drivers.push(Some(Driver::new(self.drivers.len() as u64)));
            }
            if self.random.random_ratio(1, hints) {
                self.give_any_hint();
            }
            if self.random.random_ratio(1, 6) {
                let driver = self.any_driver();
                self.drive(driver, |_, _, _| {});
            }
            if self.random.random() {
                self.move_any_request(faults);
            } else if let Some(at) = (0..self.results.len()).choose(&mut self.random) {
                let (asker, result) = self.results.swap_remove(at);
                self.answer(asker, result);
            }
        }
    }

    /// Only a leader's own reasons now bring hints: an older waiter, and a row that has grown old.
    fn calm(&mut self) -> Result<(), String> {
        for _ in 0..CALM_ROUNDS {
            (self.time, self.is_calm) = (self.time + 20, true);
            for (asker, result) in std::mem::take(&mut self.results) {
                self.answer(asker, result);
            }
            (0..self.drivers.len()).for_each(|driver| self.drive(driver, |_, _, _| {}));
            let mut waiting = std::mem::take(&mut self.requests);
            waiting.sort_by_key(|(_, command)| command.seniority());
            // No new lock passes an older transaction that waits for the same row.
            let mut awaited = Vec::new();
            waiting.retain(|(asker, command)| {
                let rows = Vec::from_iter(locks::wanted_by(command).iter().map(|it| it.key.clone()));
                let is_lock = matches!(command, Command::Across(step) if matches!(step.ask, Ask::Lock(_)));
                let is_behind = is_lock && rows.iter().any(|row| awaited.contains(row));
                let reply = if is_behind { None } else { self.serve(command) };
                awaited.extend(rows.into_iter().filter(|_| reply.is_none() && command.seniority().is_some()));
                reply.map(|reply| self.results.push((*asker, Ok(reply)))).is_none()
            });
            let oldest = waiting.iter().filter_map(|(_, command)| command.seniority()).min();
            self.requests = waiting;
            if !self.results.is_empty() {
                continue;
            }
            if self.table.lock_rows().count() == 0 && self.drivers.iter().flatten().all(Driver::is_idle) {
                return Ok(());
            }
            for (hint, since) in self.hints() {
                let is_younger =
                    oldest.is_some_and(|oldest| since.map(|it| (it, hint.name.driver)) > Some(oldest));
                let owner =
                    Some(hint.name.driver as usize).filter(|&it| self.drivers[it].is_some() && !is_younger);
                self.note("a deadlock to break", is_younger);
                let driver = owner.unwrap_or_else(|| self.any_driver());
                self.give_hint(driver, hint, is_younger);
            }
        }
        Err(format!(
            "it never ends: {:#?}",
            (&self.table, Vec::from_iter(self.requests.iter().map(|it| &it.1)))
        ))
    }

    fn note(&mut self, what: &'static str, is_so: bool) {
        if is_so {
            *self.seen.entry(what).or_default() += 1;
        }
    }

    fn any_driver(&mut self) -> usize {
        (0..self.drivers.len()).filter(|&it| self.drivers[it].is_some()).choose(&mut self.random).unwrap()
    }

    /// Drivers' dates differ.
    fn drive(&mut self, driver: usize, input: impl FnOnce(&mut Driver, &mut Mail, Now)) {
        let Some(living) = &mut self.drivers[driver] else { return };
        let now = Now { steady_ms: self.time, unix_ms: self.time + 30 * driver as u64 };
        // A doubt makes an attempt let go of its locks, which in the calm would hide a deadlock.
        let is_doubting = self.random.random_ratio(1, 10) && !self.is_calm;
        let mut mail = Mail { driver, is_doubting, requests: &mut self.requests };
        input(living, &mut mail, now);
        // A turn may bring several results.
        if self.is_calm || self.random.random_ratio(1, 3) {
            living.advance(&mut mail, now);
        }
        for (call, result) in Vec::from_iter(std::iter::from_fn(|| living.poll_done())) {
            self.answer(Asker::Client(call as usize), result.map(|reply| reply.decode().unwrap()));
        }
    }

    fn submit(&mut self, mut command: Command) {
        if let Command::Atomic { watches, .. } = &mut command
            && let [(key, mark)] = &mut watches[..]
        {
            mark.index = self.time;
            let kind = Kind::Watch(key.clone(), self.calls.len() + 1);
            self.calls.push(Call {
                kind,
                began: self.time,
                ending: Ending::Replied(Reply::Aborted, self.time),
            });
            self.time += 1;
        }
        let (call, driver) = (self.calls.len(), self.any_driver());
        self.calls.push(Call { kind: Kind::Run(command.clone()), began: self.time, ending: Ending::Unknown });
        if is_across(&command) {
            self.drive(driver, |it, mail, now| it.submit(mail, now, (call as u64, PATIENCE_MS), command));
        } else {
            self.requests.push((Asker::Client(call), command));
        }
    }

    fn answer(&mut self, asker: Asker, result: Result<Reply, Failure>) {
        match (asker, result) {
            (Asker::Driver(driver, request), result) => {
                self.drive(driver, |it, mail, now| it.absorb(mail, now, request, result.map(Into::into)))
            }
            (Asker::Client(call), Ok(mut reply)) => {
                // A page that ends early has read only so much.
                if let (Kind::Run(Command::Page { span, reverse, .. }), Reply::Page { rest, .. }) =
                    (&mut self.calls[call].kind, &mut reply)
                    && let Some(rest) = rest.take()
                {
                    if *reverse {
                        span.start = rest.end.unwrap()
                    } else {
                        span.end = Some(rest.start)
                    }
                    self.note("a page that ends before a lock", true);
                }
                self.calls[call].ending = Ending::Replied(reply, self.time);
            }
            (Asker::Client(_), Err(Failure::Unknown)) => self.note("an unknown outcome", true),
            (Asker::Client(call), Err(_)) => self.calls[call].ending = Ending::Refused,
            (Asker::Nobody, _) => {}
        }
    }

    /// A router's failures are true, but for an unknown outcome, after which the command may run at any time.
    fn move_any_request(&mut self, faults: u32) {
        let Some(at) = (0..self.requests.len()).choose(&mut self.random) else { return };
        let (asker, command) = self.requests.swap_remove(at);
        // Locks that an attempt leaves behind are seldom in the way, so a `Finish` fails more often.
        let is_finish = matches!(&command, Command::Across(step) if matches!(step.ask, Ask::Finish(_)));
        if self.random.random_ratio(if is_finish { 3 } else { 1 }, faults) {
            let is_known = self.random.random();
            if let Command::Across(step) = &command
                && let Ask::Finish(finish) = &step.ask
            {
                self.unfinished.push(finish.name);
            }
            self.results.push((asker, Err(if is_known { Failure::Unavailable } else { Failure::Unknown })));
            self.requests
                .extend((!is_known && self.random.random_ratio(3, 4)).then_some((Asker::Nobody, command)));
        } else if let Some(reply) = self.serve(&command) {
            self.results.push((asker, Ok(reply)));
        } else {
            self.requests.push((asker, command));
        }
    }

    /// `None` if it has to wait.
    fn serve(&mut self, command: &Command) -> Option<Reply> {
        self.time += 1;
        if command.watches().iter().any(|(key, mark)| self.written.get(key) > Some(&mark.index)) {
            return Some(Reply::Aborted);
        }
        match command {
            Command::Point { .. } => {
                let is_free = locks::conflict(command, &Span::default(), &mut self.table).unwrap().is_none();
                // A point may be an old one, and then the read seems to miss.
                let index = if self.random.random_ratio(1, 4) { 0 } else { self.time };
                return is_free.then_some(Reply::Mark(Mark { range: RangeId(0), index }));
            }
            Command::Look(read) => {
                let keys = || read.ops.iter().flat_map(Op::keys);
                let range = |key: &Bytes| {
                    TAGS.iter().position(|it| it.as_bytes() == keys::group(key)).map(|at| self.range_of[at])
                };
                let is_old = |since: Mark| {
                    since.index == 0 || keys().any(|key| self.written.get(key) > Some(&since.index))
                };
                let (has_changed, is_one_range) =
                    (read.since.is_none_or(is_old), keys().map(range).min() == keys().map(range).max());
                let (reply, _) =
                    self.table.run(&Command::Atomic { watches: Vec::new(), ops: read.ops.clone() });
                self.note("a key that changed under a read", has_changed && read.since.is_some());
                let point = Mark { range: RangeId(0), index: self.time };
                return Some(match reply {
                    Reply::Each(values) if is_one_range => {
                        Reply::Glimpse(Glimpse { values, point, has_changed }.into())
                    }
                    _ => Reply::Aborted,
                });
            }
            _ => {}
        }
        let tag = if let Route::At(key) = command.route() { keys::group(key) } else { &[] };
        let range = TAGS.iter().position(|it| it.as_bytes() == tag).map_or(0, |tag| self.range_of[tag]);
        let ask = if let Command::Across(step) = command { Some(&step.ask) } else { None };
        if let Some(Ask::Decide(decide)) = ask
            && let Some(told) = self.resolved[range].refusal(decide.name)
        {
            self.note("a Decide that came too late", true);
            return Some(Reply::Across(told.into()));
        }
        if let Some(Ask::DecideEach(each)) = ask {
            self.note("transactions that share an entry", true);
            if each.iter().any(|it| self.resolved[range].refusal(it.name).is_some()) {
                return Some(Reply::Across(Told::Apart.into()));
            }
        }
        let is_shared = |want: &_| matches!(want, Mode::Add { .. });
        let is_held = |key| {
            self.table.0.contains_key(&(Space::Locks, locks::rows::lock_key(Space::Data, key)[..].into()))
        };
        let joins = locks::wanted_by(command).iter().any(|it| is_shared(&it.mode) && is_held(&it.key));
        let lock = if let Some(Ask::Lock(lock)) = ask { Some(lock) } else { None };
        let is_turn = lock.is_some_and(|it| is_turn_row(it.wants[0].space, &it.wants[0].key));
        let is_lock_in_turn = lock
            .is_some_and(|it| self.turns().any(|turn| Name { number: turn.number + 1, ..turn } == it.name));
        let awaits_turn = |(_, other): &(Asker, Command)| {
            matches!((other, lock), (Command::Across(step), Some(it)) if matches!(&step.ask, Ask::Lock(turn)
                if is_turn_row(turn.wants[0].space, &turn.wants[0].key) && Name { number: turn.name.number + 1, ..turn.name } == it.name))
        };
        self.note("an attempt that goes on without its turn", self.requests.iter().any(awaits_turn));
        let ends_turn = matches!(ask, Some(Ask::Finish(it)) if self.turns().any(|turn| turn == it.name));
        let (reply, written) = self.table.run_packing(command, self.random.random_ratio(3, 4));
        if let Reply::Locked(_) = reply {
            self.note("a command that waits", true);
            self.note("a wait for a turn", is_turn);
            self.note("a holder of the turn that waits", is_lock_in_turn);
            return None;
        }
        locks::resolved_by(&reply).into_iter().for_each(|name| self.resolved[range].insert(name));
        let is_orphan =
            matches!(ask, Some(Ask::Finish(it)) if self.drivers[it.name.driver as usize].is_none());
        self.note("a share of a dead driver", is_orphan && !written.is_empty());
        self.note("a turn of a dead driver", is_orphan && ends_turn);
        self.note("an ADD beside another", joins);
        let told = if let Reply::Across(told) = &reply { Some(&**told) } else { None };
        self.note("a commit", matches!(told, Some(Told::Decided { .. })));
        self.note("rows too large to remember", matches!(told, Some(Told::Decided { read: None, .. })));
        self.note(
            "commands that run together",
            matches!(ask, Some(Ask::Decide(it)) if it.ops.iter().filter(|op| op.key_count() > 0).count() > 2),
        );
        self.note(
            "a read that takes locks",
            matches!(ask, Some(Ask::Decide(it)) if matches!(it.ops[..], [Op::GetMany { .. }])),
        );
        self.note("a false hint", told == Some(&Told::Found(false)));
        self.written.extend(written.into_iter().map(|key| (key, self.time)));
        Some(reply)
    }

    /// The names under which turns are held.
    fn turns(&self) -> impl Iterator<Item = Name> {
        let holders =
            self.table.lock_rows().filter(|_| self.is_wide).filter_map(|(key, value)| holder_in(key, value));
        holders.filter(|(.., it)| is_turn_row(it.locks[0].0, &it.locks[0].1)).map(|(_, name, _)| name)
    }

    /// Every holder, with its age, and every outcome.
    fn hints(&self) -> Vec<(Hint, Option<Since>)> {
        let hint = |(key, value): (&Bytes, &Bytes)| match subject(key)? {
            Subject::Outcome(home, name) => Some((Hint { name, home, tag: None }, None)),
            _ => holder_in(key, value)
                .map(|(tag, name, it)| (Hint { name, home: it.home, tag: Some(tag) }, Some(it.since))),
        };
        self.table.lock_rows().filter_map(hint).collect()
    }

    /// A liar may name another home, or another tag.
    fn give_any_hint(&mut self) {
        let Some((mut hint, _)) = self.hints().choose(&mut self.random).cloned() else { return };
        let other = Bytes::from(*TAGS.choose(&mut self.random).unwrap());
        match self.random.random_range(0..6) {
            0 => hint.home = other,
            1 => hint.tag = Some(other),
            // The home that it names then has locks of that name too, if only for another home.
            2 => (hint.home, hint.tag) = (hint.tag.unwrap_or(other.clone()), Some(other)),
            _ => {}
        }
        let (driver, is_in_the_way) = (self.any_driver(), self.random.random());
        self.give_hint(driver, hint, is_in_the_way);
    }

    fn give_hint(&mut self, driver: usize, hint: Hint, is_in_the_way: bool) {
        let awaits_lock = self.requests.iter().any(|request| {
            matches!(request, (Asker::Driver(asker, _), Command::Across(step))
                if *asker == driver && matches!(&step.ask, Ask::Lock(lock) if lock.name == hint.name))
        });
        self.note(
            "a hint of what a driver's own attempt has left",
            awaits_lock && self.unfinished.contains(&hint.name),
        );
        self.drive(driver, |it, mail, now| match is_in_the_way {
            true => it.handle_in_the_way(mail, now, hint),
            false => it.handle_old(mail, now, hint),
        });
    }

    fn reshape(&mut self) {
        let edge = self.random.random_range(1..TAGS.len());
        let (lower, upper) = (self.range_of[edge - 1], self.range_of[edge]);
        let theirs = self.resolved[upper].clone();
        let to = if lower == upper {
            self.resolved.push(theirs);
            self.resolved.len() - 1
        } else {
            self.resolved[lower].absorb(&theirs);
            lower
        };
        self.range_of[edge..].iter_mut().filter(|range| **range == upper).for_each(|range| *range = to);
    }

    /// A snapshot is an instant copy of all rows, if every range is willing to open it.
    fn take_snapshot(&mut self) -> bool {
        let opens =
            !kv::snapshot::open(SnapshotId(1), &Span::default(), CLOCK, &mut self.table).unwrap().is_empty();
        if opens {
            self.note("a snapshot beside locks", self.table.lock_rows().count() > 0);
            let (kind, ending) =
                (Kind::Snapshot(self.table.without_locks()), Ending::Replied(Reply::Aborted, self.time));
            self.calls.push(Call { kind, began: self.time, ending });
        }
        opens
    }
}
