//! One attempt at a transaction, from its first lock until nothing is left of it. A driver that clears away another's
//! transaction begins at [`Stage::Finding`].
//!
//! ```text
//! Probing ──> Locking ──> Deciding ──> Resolving <── Finding
//!                │            │            │
//!                └────────────┴────────────┴──> Finishing
//! ```
//!
//! One rule keeps transactions whole: once `Decide` may have been sent, locks go only on the home's confirmed word.

use std::iter;

use countersign_kv::locks::MAX_TAGS;
use countersign_types::command::{Command, Effect, Op, Reply, Value};
use countersign_types::transaction::{Ask, Finish, Name, Share, Told};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Bytes, Failure, Millis};

use crate::limits::{CLEARING_PATIENCE_MS, LAST_PARTS};
use crate::plan::{Plan, step};

/// A client's command, which outlasts its attempts.
pub struct Call {
    pub tag: u64,
    pub plan: Plan,
    pub deadline_ms: Millis,
    pub patience_ms: Millis,
}

/// What a request is for.
pub enum Purpose {
    Probe,
    Lock(Bytes),
    Decide,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The home seems to be down. Keys that were locked for it would stay so until it is back.
    Probing,
    /// In this one of its plan's rounds.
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
    given: Vec<Effect>,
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
            given: Vec::new(),
            awaited: 0,
            may_forget: false,
            has_failed: false,
        }
    }

    pub fn begin(name: Name, call: Box<Call>, is_home_doubted: bool, agenda: &mut Agenda) -> Self {
        let mut attempt = Self::new(name, call.plan.home.clone(), Some(call), Stage::Probing);
        if is_home_doubted {
            attempt.send(Purpose::Probe, Command::One(Op::Type { key: attempt.home.clone() }), agenda);
        } else {
            attempt.lock(0, agenda);
        }
        attempt
    }

    /// For a transaction that a leader has named.
    pub fn recover(Hint { name, home, tag }: Hint, agenda: &mut Agenda) -> Self {
        let find = step(tag.as_ref().unwrap_or(&home), Ask::Find { name, home: home.clone() });
        let mut attempt = Self { locked: Vec::from_iter(tag), ..Self::new(name, home, None, Stage::Finding) };
        attempt.send(Purpose::Find, find, agenda);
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

    /// `Some` once it has nothing more to do, with whether its home is to forget its outcome.
    pub fn ending(&self) -> Option<bool> {
        (self.awaited == 0).then_some(self.may_forget)
    }

    pub fn absorb(&mut self, purpose: Purpose, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        self.awaited -= 1;
        self.has_failed |= result.is_err();
        match (purpose, result) {
            (Purpose::Probe, Ok(_)) => self.lock(0, agenda),
            (Purpose::Probe, Err(failure)) => self.give_up(Err(failure), agenda),
            (Purpose::Lock(tag), result) => self.absorb_lock(tag, result, agenda),
            (Purpose::Decide, result) => self.absorb_decision(result, agenda),
            (Purpose::Find, Ok(Reply::Across(told))) if *told == Told::Found(true) => self.resolve(agenda),
            (Purpose::Resolve, Ok(Reply::Across(told))) => {
                if let Told::Resolved { shares, .. } = *told {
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
            (Purpose::Probe | Purpose::Lock(_) | Purpose::Decide, Some(call)) => call.deadline_ms,
            _ => agenda.now_ms + CLEARING_PATIENCE_MS,
        };
        self.awaited += 1;
        agenda.next.push(Next::Send(purpose, command, deadline_ms));
    }

    /// Goes on to the first round from this one that has any locks, or else to the home.
    fn lock(&mut self, from: usize, agenda: &mut Agenda) {
        let call = self.call.as_deref().expect("only its owner takes its locks");
        if call.deadline_ms.saturating_sub(agenda.now_ms) <= call.patience_ms / LAST_PARTS {
            return self.give_up(Err(Failure::Overloaded), agenda);
        }
        if let Some(round) = (from..call.plan.rounds.len()).find(|&it| !call.plan.rounds[it].is_empty()) {
            self.stage = Stage::Locking(round);
            let locks = Vec::from_iter(call.plan.locks(self.name, round).map(|(tag, it)| (tag.clone(), it)));
            return locks.into_iter().for_each(|(tag, lock)| self.send(Purpose::Lock(tag), lock, agenda));
        }
        match call.plan.decide(self.name, std::mem::take(&mut self.given)) {
            Ok(decide) => {
                self.stage = Stage::Deciding;
                self.send(Purpose::Decide, decide, agenda);
            }
            Err(reason) => self.give_up(Err(Failure::Invalid(reason)), agenda),
        }
    }

    /// A `Finish` that overtook its `Lock` would leave the lock behind. So each tag's is sent only now.
    fn absorb_lock(&mut self, tag: Bytes, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        let told = match result {
            Ok(Reply::Across(told)) => Ok(*told),
            other => Err(other),
        };
        if matches!(told, Ok(Told::Granted(_)) | Err(Err(Failure::Unknown))) {
            self.locked.push(tag);
        }
        let Stage::Locking(round) = self.stage else { return self.finish(Vec::new(), agenda) };
        match told {
            Ok(Told::Granted(given)) => {
                self.given.extend(given);
                if self.awaited == 0 {
                    self.lock(round + 1, agenda);
                }
            }
            Ok(Told::Refused(fault)) => self.give_up(self.reply(iter::repeat(Value::Fault(fault))), agenda),
            Err(Ok(Reply::Aborted)) => self.give_up(Ok(Reply::Aborted), agenda),
            // Only the lock is in doubt. The command has certainly had no effect.
            Err(Err(Failure::Unknown)) | Err(Ok(_)) | Ok(_) if self.has_time(agenda) => self.retry(0, agenda),
            Err(Err(Failure::Unknown)) | Err(Ok(_)) | Ok(_) => {
                self.give_up(Err(Failure::Unavailable), agenda)
            }
            Err(Err(failure)) => self.give_up(Err(failure), agenda),
        }
    }

    fn has_time(&self, agenda: &Agenda) -> bool {
        self.call.as_ref().is_some_and(|it| agenda.now_ms + it.patience_ms / LAST_PARTS < it.deadline_ms)
    }

    fn absorb_decision(&mut self, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        let answer = match result {
            Ok(Reply::Aborted) => return self.give_up(Ok(Reply::Aborted), agenda),
            Ok(Reply::Across(told)) => match *told {
                Told::TooLate { floor } => return self.retry(floor, agenda),
                Told::Refused(fault) => {
                    return self.give_up(self.reply(iter::repeat(Value::Fault(fault))), agenda);
                }
                Told::Decided { values, shares: Some(shares) } => {
                    self.answer(self.reply(values.into_iter()), agenda);
                    return self.finish(shares, agenda);
                }
                Told::Decided { values, shares: None } => self.reply(values.into_iter()),
                _ => Err(Failure::Unknown),
            },
            Ok(_) => Err(Failure::Unknown),
            Err(failure) => Err(failure),
        };
        self.answer(answer, agenda);
        self.resolve(agenda);
    }

    fn reply(&self, values: impl Iterator<Item = Value>) -> Result<Reply, Failure> {
        self.call.as_ref().and_then(|call| call.plan.reply(values)).ok_or(Failure::Unknown)
    }

    fn answer(&mut self, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        agenda.next.extend(self.call.take().map(|call| Next::Answer(call.tag, result)));
    }

    /// For an attempt that has not committed, and never will.
    fn give_up(&mut self, result: Result<Reply, Failure>, agenda: &mut Agenda) {
        self.answer(result, agenda);
        self.finish(Vec::new(), agenda);
    }

    /// The same, but the command starts again.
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
        (self.stage, self.may_forget) = (Stage::Finishing, !shares.is_empty());
        self.locked.retain(|tag| shares.binary_search_by(|share| share.tag.cmp(tag)).is_err());
        shares.extend(self.locked.drain(..).map(|tag| Share { tag, changes: Vec::new() }));
        for Share { tag, changes } in shares {
            let finish = Finish { name: self.name, home: self.home.clone(), changes };
            self.send(Purpose::Finish, step(&tag, Ask::Finish(finish)), agenda);
        }
    }
}
