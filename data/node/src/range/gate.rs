//! Whether a copy may serve. Every path that answers a router or logs an entry asks here, so a new reason to wait or
//! to refuse is added once.
//!
//! [`State::may_serve`] judges the copy as a whole. [`refusal`] then judges the keys of one command.

use countersign_kv::restore;
use countersign_raft::Environment;
use countersign_types::Millis;
use countersign_types::command::Command;
use countersign_types::wire::client::Outcome;

use super::state::State;
use crate::env::Env;
use crate::scrub::disputes::Disputes;

/// What a copy is asked to do.
#[derive(Clone, Copy)]
pub enum Service {
    /// As a follower, answer a read, so that the router can check the leader's answer.
    Opinion,
    /// As the leader, answer a read without the log.
    Claim,
    /// Log a request that leaves the data as it is.
    Entry,
    /// Log a request that changes the data, at the pace that a copy which is catching up can follow.
    Change,
    /// Log an entry of the leader's own, such as a tick of the range's clock.
    Upkeep,
}

impl State {
    #[inline(always)]
    pub fn may_serve(&self, service: Service, env: &Env) -> bool {
        // A step that changes the range's keys may give some of them another leader, and writes that this log lacks.
        let keeps_keys = || self.latest().span == self.shape().span && !self.latest().is_frozen;
        let may_claim = || self.serves() && !self.shape().is_frozen && (self.is_settled() || keeps_keys());
        // A tick, a dispute, or the closing or opening of keys has its effect only once it is applied.
        let is_worked_out = || !self.has_unchecked() && self.applied() >= self.ahead.barrier;
        let may_log = || may_claim() && !self.raft.is_transferring() && is_worked_out();
        let may_log_request = || may_log() && !self.ahead.may_shed(&self.summary.sessions);
        let may_answer = || {
            self.raft.may_answer() && self.knows_snapshots(env) && env.has_recent_map(&self.shape().voters)
        };
        match service {
            // Only an entry of the leader's term shows that the follower's log so far is the leader's.
            Service::Opinion => {
                self.raft.witnessed_term() == Some(self.ahead.through.term)
                    && !self.latest().is_frozen
                    && (self.is_settled() || keeps_keys())
                    && may_answer()
            }
            Service::Claim => may_claim() && may_answer(),
            Service::Entry => may_log_request(),
            Service::Change => may_log_request() && !holds_changes(self, env),
            Service::Upkeep => may_log() && self.is_settled() && self.raft.hears_majority(env),
        }
    }

    /// A write may wait this long twice: for its entry on the slowest voter's disk, and for the leader's own or a deposit.
    pub fn disk_lag_ms(&self, env: &Env) -> Millis {
        self.latest().voters.iter().map(|seat| env.lag_ms(seat.node)).max().unwrap_or(0)
    }

    /// Whether each entry waits for a slow node.
    pub fn is_crawling(&self, env: &Env) -> bool {
        env.lag_ms(env.me) > 0
            || !self.latest().is_quorum(|node| env.hears(node) && !env.is_out(node) && env.lag_ms(node) == 0)
    }

    pub fn may_log_upkeep(&self, env: &Env) -> bool {
        self.may_serve(Service::Upkeep, env)
    }
}

/// Whether changes to the data wait a moment, for a snapshot's cut or for a copy that is catching up. No message need
/// end such a wait, so the leader must look again at its next tick.
pub fn holds_changes(copy: &State, env: &Env) -> bool {
    env.local.cuts.is_pausing(env.now())
        || copy.pace.as_ref().is_some_and(|pace| pace.holds_writes(copy, env))
}

/// Whether [`refusal`] is `None` for every command. Only a leader has `disputes`.
#[inline]
pub fn refuses_nothing(copy: &State, disputes: Option<&Disputes>) -> bool {
    copy.summary.closed.is_empty() && !disputes.is_some_and(|it| it.is_any(copy))
}

/// The answer to a command that touches a disputed row, or keys that a restore has closed.
#[inline]
pub fn refusal(copy: &State, disputes: Option<&Disputes>, command: &Command) -> Option<Outcome> {
    let is_closed = || restore::refuses(&copy.summary.closed, command);
    disputes.and_then(|it| it.refusal(copy, command)).or_else(|| is_closed().then_some(Outcome::Restoring))
}
