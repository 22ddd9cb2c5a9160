//! One attempt at a transaction, from its first lock until nothing is left of it. A driver that clears away another's
//! transaction begins at [`Stage::Finding`].
//!
//! ```text
//! Probing ──> Queuing ──> Locking ──> Deciding ──> Resolving <── Finding
//!                │           │            │            │
//!                └───────────┴────────────┴────────────┴──> Finishing
//! ```
//!
//! One rule keeps transactions whole: once `Decide` may have been sent, locks go only on the home's confirmed word.
//! That is its reply to `Decide` or to `Resolve`, or its cancellation of the `Decide`.

use std::iter;

use countersign_kv::MAX_COMMAND_BYTES;
use countersign_kv::locks::{self, MAX_TAGS, rows_bytes};
use countersign_types::command::{Command, Effect, Fault, Op, Reply, Value};
use countersign_types::transaction::{Ask, Finish, Name, Share, Told};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Bytes, Failure, Millis, keys};

use crate::call::{Call, Client, send_apart};
use crate::fates::{self, Fate};
use crate::jams;
use crate::limits::{
    CLEARING_PATIENCE_MS, SLOW_BATCH_MS, SLOW_FIRST_LOCK_MS, SLOWEST_LOCKING_MS, TURN_PATIENCE_MS,
};
use crate::plan::step;

/// What a request is for.
pub enum Purpose {
    Probe(Bytes),
    /// With the step that gives it up.
    Turn(Box<Finish>),
    Lock(Bytes),
    Decide {
        may_share: bool,
    },
    Find,
    Resolve,
    Finish,
}

/// What an attempt leaves for its driver to do.
pub enum Next {
    /// With the time by which it must have a result.
    Send(Purpose, Command, Millis),
    Answer(u64, Result<Reply, Failure>),
    /// The command has had no effect. Its next attempt needs a number of at least this.
    Retry(Box<Call>, u64),
    /// Its ranges are back. All that have waited for them must not begin at once, so it goes to the gate.
    Probed(Box<Call>),
    /// The same as a retry, for commands that ran together, each with its fate.
    Divide(Box<Call>, Vec<Fate>),
    /// It has had no effect, and would have none if it were tried again at once.
    Pause(Box<Call>),
    /// The home has said that it has committed, or never will.
    Resolved,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// One of its ranges seems to be down. Keys that it locked elsewhere would stay so until that is back.
    Probing,
    /// For its home's [turn](crate::turns).
    Queuing,
    /// In its plan's rounds, up to but not including this one.
    Locking(usize),
    Deciding,
    /// It has only one node's word that there is such a transaction.
    Finding,
    Resolving,
    Finishing,
}

pub struct Attempt {
    pub name: Name,
    pub home: Bytes,
    /// Until it has answered, or handed the command on to another attempt.
    call: Option<Box<Call>>,
    stage: Stage,
    /// The tags that may hold its locks, and have not been sent `Finish`.
    locked: Vec<Bytes>,
    /// The tags of its round of locks, in order, each with whether it has answered.
    asked: Vec<(Bytes, bool)>,
    unanswered: usize,
    /// While it has its home's turn, the step that gives that up.
    turn: Option<Box<Finish>>,
    /// When it last sent a step.
    pub round_ms: Millis,
    /// The line at whose head it is.
    pub line: Option<u64>,
    given: Vec<Effect>,
    given_bytes: usize,
    awaited: usize,
    /// The home has its outcome, and every `Finish` so far has been confirmed.
    may_forget: bool,
    /// A step has failed, so it may leave locks behind. Its other steps may be waiting for those very locks.
    pub has_failed: bool,
}

/// Where an attempt puts what is to be done, and the time.
pub struct Agenda<'a> {
    pub next: &'a mut Vec<Next>,
    pub now_ms: Millis,
}

impl Attempt {
    fn new(name: Name, home: Bytes, call: Option<Box<Call>>, stage: Stage) -> Self {
        Self {
            name,
            home,
            call,
            stage,
            locked: Vec::new(),
            asked: Vec::new(),
            unanswered: 0,
            turn: None,
            round_ms: 0,
            line: None,
            given: Vec::new(),
            given_bytes: 0,
            awaited: 0,
            may_forget: false,
            has_failed: false,
        }
    }

    pub fn begin(
        name: Name,
        mut call: Box<Call>,
        is_doubted: impl Fn(&[u8]) -> bool,
        agenda: &mut Agenda,
    ) -> Self {
        let has_probed = std::mem::take(&mut call.has_probed);
        let doubted = Vec::from_iter(call.plan.tags().filter(|tag| !has_probed && is_doubted(tag)).cloned());
        let mut attempt = Self::new(name, call.plan.home.clone(), Some(call), Stage::Probing);
        if doubted.is_empty() {
            attempt.queue(agenda);
        }
        doubted.into_iter().for_each(|key| {
            attempt.send(Purpose::Probe(key.clone()), Command::One(Op::Type { key }), agenda)
        });
        attempt
    }

    /// For a transaction that a leader has named.
    pub fn recover(Hint { name, home, tag }: Hint, agenda: &mut Agenda) -> Self {
        let find = step(tag.as_ref().unwrap_or(&home), Ask::Find { name, home: home.clone() });
        let mut attempt = Self { locked: Vec::from_iter(tag), ..Self::new(name, home, None, Stage::Finding) };
        attempt.send(Purpose::Find, find, agenda);
        attempt
    }

    /// For one of the driver's own, whose home has yet to give its word.
    pub fn resolve_again(name: Name, home: Bytes, agenda: &mut Agenda) -> Self {
        let mut attempt = Self::new(name, home, None, Stage::Resolving);
        attempt.resolve(agenda);
        attempt
    }

    /// It is too late once the home has answered, but the leader names the tag again.
    pub fn note_locked(&mut self, tag: Bytes) {
        let is_in_time = matches!(self.stage, Stage::Finding | Stage::Resolving);
        if is_in_time && self.locked.len() < MAX_TAGS && !self.locked.contains(&tag) {
            self.locked.push(tag);
        }
    }

    /// Makes way for an older transaction. Returns false if that needs the home's word.
    pub fn give_way(&mut self, agenda: &mut Agenda) -> bool {
        if let Stage::Locking(_) = self.stage {
            self.retry(0, agenda);
            return true;
        }
        self.stage != Stage::Deciding && !self.has_failed
    }

    /// Its home and all that it locks, unless it only probes.
    pub fn planned_tags(&self) -> impl Iterator<Item = &Bytes> {
        self.call.iter().filter(|_| self.stage != Stage::Probing).flat_map(|call| call.plan.tags())
    }

    /// Its call and when its round began, while it may hold locks.
    pub fn round(&self) -> Option<(&Call, Millis)> {
        let call = self.call.as_deref().filter(|_| self.stage != Stage::Probing)?;
        Some((call, self.round_ms))
    }

    /// Those that have yet to answer in its round.
    pub fn awaited_tags(&self) -> impl Iterator<Item = &Bytes> {
        let locking = self.asked.iter().filter(|(_, has_answered)| !has_answered).map(|(tag, _)| tag);
        locking.chain((self.stage == Stage::Deciding).then_some(&self.home))
    }

    /// Its call, if the result that has just come ends its round.
    pub fn call_after_round(&self, is_answer: bool) -> Option<&Call> {
        let is_last = match self.stage {
            Stage::Locking(_) => self.unanswered == 1,
            Stage::Probing => self.awaited == 1,
            _ => true,
        };
        self.call.as_deref().filter(|_| is_last || !is_answer)
    }

    pub fn is_locking(&self) -> bool {
        matches!(self.stage, Stage::Locking(_))
    }

    /// It waits only for other tags than its home.
    pub fn is_finishing(&self) -> bool {
        self.stage == Stage::Finishing
    }

    pub fn has_call(&self) -> bool {
        self.call.is_some()
    }

    /// Whether it has lately got the turn of another transaction's home, and so expects to wait for that one.
    pub fn follows(&self, other: &Hint, now_ms: Millis) -> bool {
        self.turn.is_some()
            && self.home == other.home
            && self.name != other.name
            && now_ms < self.round_ms + TURN_PATIENCE_MS
    }

    pub fn is_slow(&self, now_ms: Millis) -> bool {
        // The next head of such a line would only join the crowd that this one waits for.
        let is_in_jam = self.line.is_some_and(jams::is_shared);
        let slow_ms = |call: &Call| if is_in_jam { SLOWEST_LOCKING_MS } else { call.slow_ms() };
        let Some(call) = self.call.as_ref().filter(|call| now_ms >= self.round_ms + slow_ms(call)) else {
            return false;
        };
        // Commands join a line for any key that its head had before it was divided, so some may not need the one that is stuck.
        if now_ms >= self.round_ms + SLOW_FIRST_LOCK_MS {
            return true;
        }
        if self.stage == Stage::Queuing {
            return false;
        }
        // Those in its line need the key that it waits for, and would only lose their chance to share the lock.
        let is_for_all =
            |tag: &Bytes| self.line.is_some() && call.plan.contended.as_deref().map(keys::group) == Some(tag);
        !matches!((self.stage, &self.asked[..]), (Stage::Locking(_), [(tag, _)]) if self.locked.is_empty() && is_for_all(tag))
    }

    /// Keeps a lock that is slow to come from holding up keys and commands that do not need it.
    pub fn review(&mut self, is_doubted: impl Fn(&[u8]) -> bool, agenda: &mut Agenda) {
        self.end_turn(agenda);
        if self.stage == Stage::Queuing {
            let needs_probe = is_doubted(&self.home) && self.has_time(agenda);
            return if needs_probe { self.retry(0, agenda) } else { self.lock(0, agenda) };
        }
        let Some(call) = &self.call else {
            return;
        };
        let slow: Vec<_> = match self.stage {
            Stage::Probing => call.plan.tags().filter(|tag| is_doubted(tag)).cloned().collect(),
            Stage::Locking(_) => self.awaited_tags().cloned().collect(),
            _ => return,
        };
        let (laggards, is_down) = (call.needs_alone(&slow), slow.iter().any(|tag| is_doubted(tag)));
        let is_stuck =
            is_down || (2 * slow.len() <= self.asked.len() && agenda.now_ms >= self.round_ms + SLOW_BATCH_MS);
        if laggards.contains(&true) && laggards.contains(&false) {
            self.divide(
                laggards.iter().map(|&it| if it { Fate::Leaves } else { Fate::Stays }).collect(),
                agenda,
            );
        } else if is_stuck && call.clients.iter().any(|it| it.is_batch) && self.has_time(agenda) {
            self.fail(send_apart(), None, agenda);
        } else if is_down && !self.locked.is_empty() {
            self.retry(0, agenda);
        }
    }

    /// `Some` once it has nothing more to do, with whether its home is to forget its outcome.
    pub fn ending(&self) -> Option<bool> {
        (self.awaited == 0).then_some(self.may_forget)
    }

    pub fn absorb(&mut self, purpose: Purpose, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        self.awaited -= 1;
        self.has_failed |= result.is_err();
        match (purpose, result) {
            (Purpose::Probe(_), Ok(_)) if self.stage == Stage::Probing && self.awaited == 0 => {
                agenda.next.extend(self.call.take().map(Next::Probed))
            }
            (Purpose::Probe(_), Ok(_)) => {}
            (Purpose::Probe(tag), Err(failure)) => self.fail(failure, Some(tag), agenda),
            (Purpose::Turn(release), result) => self.absorb_turn(release, result, agenda),
            (Purpose::Lock(tag), result) => self.absorb_lock(tag, result, agenda),
            (Purpose::Decide { .. }, result) => self.absorb_decision(result, agenda),
            (Purpose::Find, Ok(Reply::Across(told))) if *told == Told::Found(true) => self.resolve(agenda),
            (Purpose::Resolve, Ok(Reply::Across(told))) => {
                if let Told::Resolved { shares, .. } = *told {
                    agenda.next.push(Next::Resolved);
                    self.finish(shares, agenda);
                }
            }
            // Its locks stay, and their leaders name them again.
            (Purpose::Find | Purpose::Resolve, _) => {}
            (Purpose::Finish, result) => self.may_forget &= result == Ok(Reply::Across(Told::Done.into())),
        }
    }

    fn send(&mut self, purpose: Purpose, command: Command, agenda: &mut Agenda) {
        let deadline_ms = match (&purpose, &self.call) {
            (
                Purpose::Probe(_) | Purpose::Turn(_) | Purpose::Lock(_) | Purpose::Decide { .. },
                Some(call),
            ) => call.most_urgent().deadline_ms,
            _ => agenda.now_ms + CLEARING_PATIENCE_MS,
        };
        (self.awaited, self.round_ms) = (self.awaited + 1, agenda.now_ms);
        agenda.next.push(Next::Send(purpose, command, deadline_ms));
    }

    fn queue(&mut self, agenda: &mut Agenda) {
        let turn = self.call.as_ref().and_then(|call| call.plan.turn(self.name));
        let Some(lock) = turn.filter(|_| self.has_time(agenda)) else { return self.lock(0, agenda) };
        let release = Finish { name: lock.name, home: lock.home.clone(), changes: Vec::new() };
        self.stage = Stage::Queuing;
        self.send(Purpose::Turn(release.into()), step(&self.home, Ask::Lock(lock)), agenda);
    }

    fn absorb_turn(&mut self, release: Box<Finish>, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        let failure = result.err().filter(|it| *it != Failure::Unknown);
        self.turn = failure.is_none().then_some(release);
        match failure {
            _ if self.stage != Stage::Queuing => self.end_turn(agenda),
            Some(failure) => self.fail(failure, Some(self.home.clone()), agenda),
            None => self.lock(0, agenda),
        }
    }

    /// A turn guards no data, so this needs no word from the home.
    fn end_turn(&mut self, agenda: &mut Agenda) {
        if let Some(release) = self.turn.take() {
            let round_ms = self.round_ms;
            self.send(Purpose::Finish, step(&self.home, Ask::Finish(*release)), agenda);
            self.round_ms = round_ms;
        }
    }

    /// Goes on to the first round from this one that has any locks, or else to the home. With the turn, all rounds go at once.
    fn lock(&mut self, from: usize, agenda: &mut Agenda) {
        let call = self.call.as_deref().expect("only its owner takes its locks");
        if !self.has_time(agenda) {
            return self.fail(Failure::Overloaded, None, agenda);
        }
        if let Some(round) = (from..call.plan.rounds.len()).find(|&it| !call.plan.rounds[it].is_empty()) {
            let end = if self.turn.is_some() { call.plan.rounds.len() } else { round + 1 };
            let locks =
                Vec::from_iter(call.plan.locks(self.name, round..end).map(|(tag, it)| (tag.clone(), it)));
            (self.stage, self.unanswered) = (Stage::Locking(end), locks.len());
            self.asked = locks.iter().map(|(tag, _)| (tag.clone(), false)).collect();
            self.asked.sort();
            return locks.into_iter().for_each(|(tag, lock)| self.send(Purpose::Lock(tag), lock, agenda));
        }
        self.end_turn(agenda);
        self.decide(true, agenda);
    }

    fn decide(&mut self, may_share: bool, agenda: &mut Agenda) {
        let call = self.call.as_deref().expect("only its owner decides it");
        match call.plan.decide(self.name, self.given.clone()) {
            Ok(decide) => {
                self.stage = Stage::Deciding;
                self.send(Purpose::Decide { may_share }, decide, agenda);
            }
            Err(reason) => self.fail(Failure::Invalid(reason), None, agenda),
        }
    }

    /// A `Finish` that overtook its `Lock` would leave the lock behind. So each tag's is sent only now.
    fn absorb_lock(&mut self, tag: Bytes, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        let told = match result {
            Ok(Reply::Across(told)) => Ok(*told),
            other => Err(other),
        };
        if let Ok(at) = self.asked.binary_search_by(|(asked, _)| asked.cmp(&tag)) {
            self.asked[at].1 = true;
        }
        self.unanswered -= 1;
        if matches!(told, Ok(Told::Granted(_)) | Err(Err(Failure::Unknown))) {
            self.locked.push(tag.clone());
        }
        let Stage::Locking(next) = self.stage else { return self.finish(Vec::new(), agenda) };
        match told {
            Ok(Told::Granted(given)) => {
                self.given_bytes += rows_bytes(&given);
                self.given.extend(given);
                if self.given_bytes > MAX_COMMAND_BYTES {
                    self.refuse(Fault::ReadsTooMuch, agenda);
                } else if self.unanswered == 0 {
                    self.lock(next, agenda);
                }
            }
            Ok(Told::Refused(fault)) => self.refuse(fault, agenda),
            Err(Ok(Reply::Aborted)) => self.give_up(Ok(Reply::Aborted), agenda),
            // Only the lock is in doubt. The command has certainly had no effect.
            Err(Err(Failure::Unknown)) | Err(Ok(_)) | Ok(_) if self.has_time(agenda) => self.retry(0, agenda),
            Err(Err(Failure::Unknown)) | Err(Ok(_)) | Ok(_) => {
                self.fail(Failure::Unavailable, Some(tag), agenda)
            }
            Err(Err(failure)) => self.fail(failure, Some(tag), agenda),
        }
    }

    fn has_time(&self, agenda: &Agenda) -> bool {
        self.call.as_ref().is_some_and(|it| it.most_urgent().has_time(agenda.now_ms))
    }

    fn absorb_decision(&mut self, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        match result {
            // UNTIL-SIGNED: the home has learnt of the signing first, and its reply brings the router the log's head.
            Ok(Reply::Aborted) if self.call.as_ref().is_some_and(|it| !it.plan.has_watches_at_home()) => {
                self.finish(Vec::new(), agenda);
                return agenda.next.extend(self.call.take().map(Next::Pause));
            }
            Ok(Reply::Aborted) => return self.give_up(Ok(Reply::Aborted), agenda),
            Ok(Reply::Across(told)) => match *told {
                Told::TooLate { floor } => return self.retry(floor, agenda),
                Told::Apart => return self.decide(false, agenda),
                Told::NoRepeat => return self.fail(Failure::TagFull, None, agenda),
                Told::Refused(_) => {
                    let reason = format!(
                        "the transaction would write more than {MAX_COMMAND_BYTES} bytes, so nothing was done; send several smaller ones"
                    );
                    return self.fail(Failure::Invalid(reason), None, agenda);
                }
                // Such a fault has undone all its operations.
                Told::Decided { values, .. }
                    if let Some(fault) = values.first().and_then(Value::aborts_command) =>
                {
                    return self.refuse(fault, agenda);
                }
                Told::Decided { values, read } => {
                    let shares = read.zip(self.call.as_ref()).map(|(mut rows, call)| {
                        rows.append(&mut self.given);
                        locks::shares(&self.home, call.plan.ops(), rows)
                    });
                    let mut values = values.into_iter();
                    self.answer(|client| client.reply(&mut values), agenda);
                    if let Some(shares) = shares {
                        return self.finish(shares, agenda);
                    }
                }
                _ => self.answer(|_| Err(Failure::Unknown), agenda),
            },
            Ok(_) | Err(Failure::Unknown) => self.answer(|_| Err(Failure::Unknown), agenda),
            // A router says so only of a write that it never sealed, or that the range has cancelled.
            Err(failure) => return self.fail(failure, Some(self.home.clone()), agenda),
        }
        self.resolve(agenda);
    }

    fn answer(&mut self, mut result: impl FnMut(&Client) -> Result<Reply, Failure>, agenda: &mut Agenda) {
        if let Some(call) = self.call.take() {
            agenda.next.extend(call.clients.iter().map(|client| Next::Answer(client.tag, result(client))));
        }
    }

    /// For an attempt that has not committed, and never will. So are the next three.
    fn give_up(&mut self, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        self.answer(|_| result.clone(), agenda);
        self.finish(Vec::new(), agenda);
    }

    /// `tag` is the one that gave the failure, if any did.
    fn fail(&mut self, failure: Failure, tag: Option<Bytes>, agenda: &mut Agenda) {
        if let Some(call) = self.call.as_mut().filter(|call| call.clients.len() > 1) {
            let fates = fates::after(call, (&failure, tag.as_deref()), agenda.now_ms);
            return self.divide(fates, agenda);
        }
        if failure == Failure::TagFull && self.call.as_mut().is_some_and(|call| call.plan.only_repeat()) {
            return self.retry(0, agenda);
        }
        self.give_up(Err(failure), agenda);
    }

    fn refuse(&mut self, fault: Fault, agenda: &mut Agenda) {
        let count = self.call.as_ref().map_or(0, |call| call.clients.len());
        if count > 1 {
            return self.divide(fates::halves(count), agenda);
        }
        self.answer(|client| client.reply(&mut iter::repeat(Value::Fault(fault))), agenda);
        self.finish(Vec::new(), agenda);
    }

    fn divide(&mut self, fates: Vec<Fate>, agenda: &mut Agenda) {
        self.finish(Vec::new(), agenda);
        agenda.next.extend(self.call.take().map(|call| Next::Divide(call, fates)));
    }

    /// The attempt has not committed and never will, and its command starts again.
    fn retry(&mut self, floor: u64, agenda: &mut Agenda) {
        self.finish(Vec::new(), agenda);
        agenda.next.extend(self.call.take().map(|call| Next::Retry(call, floor)));
    }

    fn resolve(&mut self, agenda: &mut Agenda) {
        self.stage = Stage::Resolving;
        self.send(Purpose::Resolve, step(&self.home, Ask::Resolve(self.name)), agenda);
    }

    /// Takes these shares to their tags, and frees the locks in the others.
    fn finish(&mut self, mut shares: Vec<Share>, agenda: &mut Agenda) {
        self.end_turn(agenda);
        (self.stage, self.may_forget) = (Stage::Finishing, !shares.is_empty());
        self.locked.retain(|tag| shares.binary_search_by(|share| share.tag.cmp(tag)).is_err());
        shares.extend(self.locked.drain(..).map(|tag| Share { tag, changes: Vec::new() }));
        for Share { tag, changes } in shares {
            let finish = Finish { name: self.name, home: self.home.clone(), changes };
            self.send(Purpose::Finish, step(&tag, Ask::Finish(finish)), agenda);
        }
    }
}
