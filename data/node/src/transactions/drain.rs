//! UNTIL-SIGNED: before a snapshot's moment, lets the transactions that have committed finish, and has no others commit.
//!
//! No range opens a snapshot while it has an outcome, and under load a busy home always has one. So a snapshot's driver
//! first has every node pause `Decide`, and waits until none has an outcome. All other steps go on meanwhile, since
//! those are what the outcomes wait for. A pause that ends too soon only makes that attempt at the snapshot fail.
//!
//! Between distant sites the usual pause is too short, so a node whose usual round trip is long advises a longer one. It does
//! not know how far routers are, so it also does after two slow drains in a row. But their outcomes must have ended since: a
//! longer pause is of no use beside one that is stuck.

use countersign_kv::locks::first_outcome;
use countersign_types::command::Command;
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::snapshot::{
    CutReply, CutRequest, MAX_OPEN, SnapshotId, long_drain_factor, slow_pause_factor,
};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Bytes, Millis, Peer, RangeId};

use crate::cuts::Pause;
use crate::executor::Executor;
use crate::limits::*;
use crate::range::ahead::Newest;
use crate::range::call::Call;

/// A drain that takes longer may miss its driver's usual limit.
const SLOW_DRAIN_MS: Millis = MAX_PAUSE_MS / 3;
/// A drain spans about six round trips, and the usual limit has no room for six of these.
const DISTANT_MS: Millis = 25;

#[derive(Default)]
pub struct Drain {
    pause: Pause,
    /// The attempts that have asked for it, each with its driver until that has been answered.
    attempts: Vec<(SnapshotId, Option<Peer>)>,
    paused: Vec<(RangeId, Call)>,
    decided_ms: Option<Millis>,
    checked_ms: Option<Millis>,
    began_ms: Millis,
    /// The outcome that the last drain waited for in the end, if that drain was slow.
    laggard: Option<(RangeId, Bytes)>,
    /// Whether the drain before that one had a laggard too, which has ended.
    was_slow: bool,
}

impl Drain {
    /// Takes note of a request, and adds what it has to say to the node's `reply`.
    pub fn handle(
        &mut self,
        executor: &mut Executor,
        (driver, id, request): (Peer, SnapshotId, &CutRequest),
        reply: Option<CutReply>,
    ) -> Option<CutReply> {
        let now_ms = executor.env.clock.steady_ms;
        let has_laggard_ended = self.laggard.as_ref().is_some_and(|outcome| has_ended(outcome, executor));
        if self.attempts.is_empty() && matches!(request, CutRequest::Drain { .. }) {
            (self.began_ms, self.was_slow) = (now_ms, has_laggard_ended);
        }
        self.attempts.retain(|(attempt, _)| *attempt != id);
        if let CutRequest::Drain { is_long } = *request {
            self.attempts.drain(..self.attempts.len().saturating_sub(MAX_OPEN - 1));
            self.attempts.push((id, Some(driver)));
            self.checked_ms = None;
            if self.pause.rest_ms(now_ms) == 0 {
                let factor = if is_long { long_drain_factor } else { slow_pause_factor };
                self.pause.begin(factor(executor.env.local.cuts.members), now_ms);
            }
        }
        // From its hold on, a snapshot pauses all writes itself.
        if self.attempts.is_empty() {
            self.pause.end(now_ms);
        }
        let Some(CutReply::Prepared { rest_ms, .. }) = reply else { return reply };
        let has_transactions = executor.services.store.may_have_locks()
            || self.decided_ms.is_some_and(|decided_ms| now_ms < decided_ms + DECIDED_LATELY_MS);
        let drains_slowly =
            executor.env.peers.round_trip_ms >= DISTANT_MS || (self.was_slow && has_laggard_ended);
        Some(CutReply::Prepared {
            rest_ms: rest_ms.max(self.pause.rest_ms(now_ms)),
            has_transactions,
            drains_slowly,
        })
    }

    /// Whether the call must be [kept](Self::keep) for now.
    #[inline]
    pub fn pauses(&mut self, call: &Call, now_ms: Millis) -> bool {
        matches!(&call.command, Command::Across(step) if !step.decisions().is_empty()) && {
            self.decided_ms = Some(now_ms);
            self.pause.is_on(now_ms)
        }
    }

    pub fn keep(&mut self, range: RangeId, call: Call) {
        self.paused.push((range, call.kept()));
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty() && self.paused.is_empty()
    }

    /// Answers the drivers once no outcome is left. Returns the calls that it has kept, once the pause has ended.
    pub fn review(&mut self, executor: &mut Executor) -> Result<Vec<(RangeId, Call)>, DiskError> {
        let now_ms = executor.env.clock.steady_ms;
        let is_awaited = self.attempts.iter().any(|(_, driver)| driver.is_some());
        if is_awaited && self.checked_ms.replace(now_ms) != Some(now_ms) {
            let outcome = led_outcome(executor)?;
            let is_drained = outcome.is_none();
            self.laggard =
                outcome.or(self.laggard.take()).filter(|_| now_ms >= self.began_ms + SLOW_DRAIN_MS);
            for (id, driver) in self.attempts.iter_mut().filter(|_| is_drained) {
                let reply = ClientMessage::CutReply(*id, CutReply::Drained);
                driver
                    .take()
                    .into_iter()
                    .for_each(|to| executor.services.outgoing.out.send(to, reply.clone()));
            }
        }
        if self.pause.is_on(now_ms) {
            return Ok(Vec::new());
        }
        self.attempts.clear();
        Ok(std::mem::take(&mut self.paused))
    }
}

fn led_outcome(
    Executor { replicas, services, .. }: &mut Executor,
) -> Result<Option<(RangeId, Bytes)>, DiskError> {
    for copy in replicas.all().map(|replica| &replica.state).filter(|copy| copy.raft.leads()) {
        if let Some(row) =
            first_outcome(&copy.shape().span, &mut Newest(&copy.ahead, &mut *services.store, None))?
        {
            return Ok(Some((copy.range(), row)));
        }
    }
    Ok(None)
}

fn has_ended((range, row): &(RangeId, Bytes), Executor { replicas, services, .. }: &mut Executor) -> bool {
    replicas.state(*range).is_some_and(|copy| {
        matches!(Newest(&copy.ahead, &mut *services.store, None).get(Space::Locks, row), Ok(None))
    })
}
