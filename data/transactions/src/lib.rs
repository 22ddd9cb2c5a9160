//! Runs a command whose keys have several tags as one atomic step, as a client of a router. It does no I/O.
//!
//! The [`Driver`] locks the cold keys, and then has the range of the hottest key run the whole command as one ordinary
//! write. That write is the commit. So a busy account is never locked, and the client waits for two rounds:
//!
//! ```text
//! other tags:   Lock ──┐                 ┌──> Finish ──┐
//! the home:            └──> Decide ──> reply           └──> Forget
//! ```
//!
//! Ranges never talk to each other. Each step is a sealed write, and the driver takes the next only on a reply that two
//! copies have confirmed. The driver keeps nothing on disk. If it dies, the leaders name what it has left to another
//! driver, which asks the home to `Resolve` it.
//!
//! - `plan` divides a command into steps, and `heat` chooses its home.
//! - `attempt` takes the steps.
//! - The `locks` module of the `kv` crate says what each step does in its range.

mod attempt;
mod heat;
mod limits;
mod plan;

use std::collections::{BTreeMap, VecDeque};

use countersign_types::command::{Command, Reply};
use countersign_types::transaction::{Ask, Name, Since};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Bytes, Failure, Millis, Now};
use slab::Slab;

use attempt::{Agenda, Attempt, Call, Next, Purpose};
use heat::Heat;
use limits::*;
use plan::Plan;
pub use plan::is_across;

/// What a driver needs of its router.
pub trait Ranges {
    /// The command runs once at most. One result must follow under `request`, within about `patience_ms`.
    fn submit(&mut self, now: Now, request: u32, command: Command, patience_ms: Millis);

    /// Whether the range that holds this key seems to have no leader.
    fn is_doubted(&self, key: &[u8]) -> bool;
}

/// Totals since the driver began.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub commands: u64,
    /// Attempts beyond the first of each command.
    pub retries: u64,
    /// The times that it has resolved a transaction on a leader's hint.
    pub recoveries: u64,
}

#[derive(Default)]
pub struct Driver {
    id: u64,
    last_number: u64,
    last_since: Since,
    heat: Heat,
    attempts: Slab<Attempt>,
    /// Its own attempts, and those that it is clearing away. A hint may name a false home, so those go by both.
    driven: BTreeMap<Name, usize>,
    recovering: BTreeMap<(Name, Bytes), usize>,
    /// Each with its attempt. A `Forget` has none.
    requests: Slab<Option<(usize, Purpose)>>,
    /// The outcomes that each home is to forget, and since when the first has waited.
    finished: (BTreeMap<Bytes, Vec<Name>>, Millis),
    next: Vec<Next>,
    done: VecDeque<(u64, Result<Reply, Failure>)>,
    counters: Counters,
}

impl Driver {
    /// `id` must differ from that of every other driver that the cluster has had, since it names transactions.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// Takes on a [`Command::One`] or a [`Command::Atomic`]. One result follows under `tag`, within about `patience_ms`.
    pub fn submit(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        (tag, patience_ms): (u64, Millis),
        command: Command,
    ) {
        self.counters.commands += 1;
        if self.driven.len() >= MAX_TRANSACTIONS {
            return self.done.push_back((tag, Err(Failure::Overloaded)));
        }
        // A range's word can push numbers far ahead. An age that followed would lose every conflict.
        self.last_since = (self.last_since + 1).max(now.unix_ms.saturating_mul(1_000));
        match Plan::new(command, self.last_since, &mut self.heat) {
            Ok(plan) => {
                let call =
                    Call { tag, plan, deadline_ms: now.steady_ms.saturating_add(patience_ms), patience_ms };
                self.begin(ranges, now, call.into(), 0);
            }
            Err(reason) => self.done.push_back((tag, Err(Failure::Invalid(reason)))),
        }
    }

    /// Takes the result of one of its requests.
    pub fn absorb(
        &mut self,
        ranges: &mut impl Ranges,
        now: Now,
        request: u32,
        result: Result<Reply, Failure>,
    ) {
        // An outcome that is not forgotten grows old, and its leader names it again.
        let Some((place, purpose)) = self.requests.remove(request as usize) else { return };
        self.attempts[place].absorb(
            purpose,
            result,
            &mut Agenda { next: &mut self.next, now_ms: now.steady_ms },
        );
        self.carry_out(ranges, now, place);
    }

    /// For a transaction that a leader has had for long.
    pub fn handle_old(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        if self.driven.get(&hint.name).is_none_or(|&place| self.attempts[place].has_failed) {
            self.recover(ranges, now, hint);
        }
    }

    /// For one that keeps an older transaction waiting.
    pub fn handle_in_the_way(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        let Some(&place) = self.driven.get(&hint.name) else { return self.recover(ranges, now, hint) };
        if self.attempts[place].give_way(&mut Agenda { next: &mut self.next, now_ms: now.steady_ms }) {
            self.carry_out(ranges, now, place);
        } else {
            self.recover(ranges, now, hint);
        }
    }

    /// Sends what is due. Call it at least once a tick.
    pub fn advance(&mut self, ranges: &mut impl Ranges, now: Now) {
        if now.steady_ms < self.finished.1 + FORGET_AFTER_MS {
            return;
        }
        for (home, names) in std::mem::take(&mut self.finished.0) {
            for names in names.chunks(FORGOTTEN_AT_ONCE) {
                let (request, forget) =
                    (self.requests.insert(None), plan::step(&home, Ask::Forget(names.to_vec())));
                ranges.submit(now, request as u32, forget, CLEARING_PATIENCE_MS);
            }
        }
    }

    /// The next command's result, and its tag.
    pub fn poll_done(&mut self) -> Option<(u64, Result<Reply, Failure>)> {
        self.done.pop_front()
    }

    /// Whether it has nothing to wait for, to send or to hand out.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.finished.0.is_empty() && self.done.is_empty()
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    fn begin(&mut self, ranges: &mut impl Ranges, now: Now, call: Box<Call>, floor: u64) {
        self.last_number =
            self.last_number.saturating_add(1).max(now.unix_ms.saturating_mul(1_000)).max(floor);
        let (name, is_doubted) =
            (Name { number: self.last_number, driver: self.id }, ranges.is_doubted(&call.plan.home));
        let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
        let place = self.attempts.insert(Attempt::begin(name, call, is_doubted, agenda));
        self.driven.insert(name, place);
        self.carry_out(ranges, now, place);
    }

    fn recover(&mut self, ranges: &mut impl Ranges, now: Now, hint: Hint) {
        let key = (hint.name, hint.home.clone());
        if let Some(&place) = self.recovering.get(&key) {
            hint.tag.into_iter().for_each(|tag| self.attempts[place].note_locked(tag));
        } else if self.recovering.len() < MAX_RECOVERIES {
            self.counters.recoveries += 1;
            let agenda = &mut Agenda { next: &mut self.next, now_ms: now.steady_ms };
            let place = self.attempts.insert(Attempt::recover(hint, agenda));
            self.recovering.insert(key, place);
            self.carry_out(ranges, now, place);
        }
    }

    /// Does what an attempt has just asked for, and drops the attempt if it has ended.
    fn carry_out(&mut self, ranges: &mut impl Ranges, now: Now, place: usize) {
        let mut retry = None;
        for next in self.next.drain(..) {
            match next {
                Next::Send(purpose, command, deadline_ms) => {
                    let request = self.requests.insert(Some((place, purpose))) as u32;
                    ranges.submit(now, request, command, deadline_ms.saturating_sub(now.steady_ms));
                }
                Next::Answer(tag, result) => self.done.push_back((tag, result)),
                Next::Retry(call, floor) => retry = Some((call, floor)),
            }
        }
        if let Some(may_forget) = self.attempts[place].ending() {
            let Attempt { name, home, .. } = self.attempts.remove(place);
            if self.driven.get(&name) == Some(&place) {
                self.driven.remove(&name);
            } else {
                self.recovering.remove(&(name, home.clone()));
            }
            if may_forget {
                let (names, since_ms) = &mut self.finished;
                *since_ms = if names.is_empty() { now.steady_ms } else { *since_ms };
                names.entry(home).or_default().push(name);
            }
        }
        if let Some((call, floor)) = retry {
            self.counters.retries += 1;
            self.begin(ranges, now, call, floor);
        }
    }
}
