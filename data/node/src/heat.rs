//! What a range's requests cost its leader. Only the few ranges that cost much are ever [weighed](crate::balance).

use countersign_raft::Environment;
use countersign_types::Millis;

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::work::scheduler::Duty;

/// Units of work in a second, or so far in a period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The followers that routers ask spend as much again on these.
    pub reads: u64,
    /// What only the leader spends. Every copy checks and applies a write, whoever leads.
    pub writes: u64,
}

impl Cost {
    pub fn total(self) -> u64 {
        self.reads + self.writes
    }
}

pub struct Heat {
    spent: Cost,
    /// The period that it was spent in.
    since: Millis,
    /// Until then its load says who should lead it, and the order of succession does not.
    pub heavy_until: Millis,
}

/// The least work in a second that is worth a change of leader.
pub fn least_work(env: &Env) -> u64 {
    env.limits().range_ops_per_s.saturating_mul(ORDINARY_WORK) / HOT_ONE_IN
}

impl Heat {
    /// A new leader may have been given the range for its load, which it has yet to see.
    pub fn new(now: Millis) -> Self {
        Self { spent: Cost::default(), since: now, heavy_until: now + 2 * WEIGH_MS }
    }

    pub fn count(&mut self, work: u64, writes: bool, env: &Env, out: &mut Actions) {
        if std::mem::replace(&mut self.since, env.local.weighed_at) != env.local.weighed_at {
            self.spent = Cost::default();
        }
        *(if writes { &mut self.spent.writes } else { &mut self.spent.reads }) += REQUEST_WORK + work;
        if self.spent.total() * (1000 / WEIGH_MS) >= least_work(env) {
            out.need(Duty::Weigh);
        }
    }

    /// Its cost in the period that is ending, if that is a fair part of its node's.
    pub fn weigh(&mut self, elapsed_ms: Millis, env: &Env) -> Option<Cost> {
        let Cost { reads, writes } = std::mem::take(&mut self.spent);
        let cost = Cost { reads: reads * 1000 / elapsed_ms, writes: writes * 1000 / elapsed_ms };
        let is_heavy = cost.total() >= env.local.work_per_s / HEAVY_ONE_IN;
        is_heavy.then(|| self.heavy_until = env.now() + HEAVY_FOR_MS).map(|()| cost)
    }
}
