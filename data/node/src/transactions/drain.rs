//! Before a snapshot's moment, lets the transactions that have committed finish, and has no others commit.
//!
//! No range opens a snapshot while it has an outcome, and under load a busy home always has one. So a snapshot's driver
//! first has every node pause `Decide`, and waits until none has an outcome. All other steps go on meanwhile, since
//! those are what the outcomes wait for. A pause that ends too soon only makes that attempt at the snapshot fail.

use countersign_kv::locks::has_outcome;
use countersign_types::command::Command;
use countersign_types::disk::DiskError;
use countersign_types::snapshot::{CutReply, CutRequest, MAX_OPEN, SnapshotId, slow_pause_factor};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Millis, Peer, RangeId};

use crate::cuts::Pause;
use crate::executor::Executor;
use crate::limits::*;
use crate::range::ahead::Newest;
use crate::range::call::Call;

#[derive(Default)]
pub struct Drain {
    pause: Pause,
    /// The attempts that have asked for it, each with its driver until that has been answered.
    attempts: Vec<(SnapshotId, Option<Peer>)>,
    paused: Vec<(RangeId, Call)>,
    decided_ms: Option<Millis>,
    checked_ms: Option<Millis>,
}

impl Drain {
    /// Takes note of a request, and adds what it has to say to the node's `reply`.
    pub fn handle(
        &mut self,
        executor: &Executor,
        (driver, id, request): (Peer, SnapshotId, &CutRequest),
        reply: Option<CutReply>,
    ) -> Option<CutReply> {
        let now_ms = executor.env.clock.steady_ms;
        self.attempts.retain(|(attempt, _)| *attempt != id);
        if *request == CutRequest::Drain {
            self.attempts.drain(..self.attempts.len().saturating_sub(MAX_OPEN - 1));
            self.attempts.push((id, Some(driver)));
            self.checked_ms = None;
            if self.pause.rest_ms(now_ms) == 0 {
                self.pause.begin(slow_pause_factor(executor.env.local.cuts.members), now_ms);
            }
        }
        // From its hold on, a snapshot pauses all writes itself.
        if self.attempts.is_empty() {
            self.pause.end(now_ms);
        }
        let Some(CutReply::Prepared { rest_ms, .. }) = reply else { return reply };
        let has_transactions = executor.services.store.may_have_locks()
            || self.decided_ms.is_some_and(|decided_ms| now_ms < decided_ms + DECIDED_LATELY_MS);
        Some(CutReply::Prepared { rest_ms: rest_ms.max(self.pause.rest_ms(now_ms)), has_transactions })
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
        if is_awaited && self.checked_ms.replace(now_ms) != Some(now_ms) && !leads_an_outcome(executor)? {
            for (id, driver) in &mut self.attempts {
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

fn leads_an_outcome(Executor { replicas, services, .. }: &mut Executor) -> Result<bool, DiskError> {
    for copy in replicas.all().map(|replica| &replica.state).filter(|copy| copy.raft.leads()) {
        if has_outcome(&copy.shape().span, &mut Newest(&copy.ahead, &mut *services.store, None))? {
            return Ok(true);
        }
    }
    Ok(false)
}
