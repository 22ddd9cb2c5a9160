//! A range's clock is its leader's word, and `ONCE` ids and snapshots expire by it. So a follower reports an entry whose
//! clock has run much faster than its own.

use countersign_raft::Environment;
use countersign_types::Millis;

use crate::env::Env;
use crate::limits::*;

#[derive(Clone, Copy, Default)]
pub struct ClockBound {
    /// The latest time that the range could have had at some moment of this node's own. `None` until the first entry
    /// since the node started.
    anchor: Option<(Millis, Millis)>,
}

/// How far a leader's clock may be from what a follower expects, since entries take time to arrive.
pub fn slack_ms(env: &Env) -> Millis {
    (env.limits().once_ms / CLOCK_SLACK_SHARE).max(LEAST_CLOCK_SLACK_MS)
}

impl ClockBound {
    fn latest(&self, now: Millis) -> Millis {
        self.anchor.map_or(Millis::MAX, |(latest, at)| {
            latest.saturating_add(now - at + (now - at) / CLOCK_DRIFT_SHARE)
        })
    }

    /// Whether an entry's time is plausible. Either way the range goes on from it.
    pub fn admit(&mut self, clock_ms: Millis, env: &Env) -> bool {
        let (latest, claimed) = (self.latest(env.now()), clock_ms.saturating_add(slack_ms(env)));
        // Time that a leader has not used is not saved up for a jump.
        self.anchor = Some((if clock_ms > latest { claimed } else { latest.min(claimed) }, env.now()));
        clock_ms <= latest
    }

    /// The range's clock is this copy's own, since it leads.
    pub fn set(&mut self, clock_ms: Millis, env: &Env) {
        self.anchor = Some((clock_ms.saturating_add(slack_ms(env)), env.now()));
    }
}
