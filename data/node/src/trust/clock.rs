//! A range's clock is its leader's word, and `ONCE` ids and snapshots expire by it. So a follower takes no entry whose
//! clock has run much faster than its own, unless another follower has seen that time pass.

use countersign_raft::Environment;
use countersign_types::{Millis, ProcessId};

use crate::env::Env;
use crate::limits::*;

#[derive(Clone, Copy, Default)]
pub struct ClockBound {
    /// The latest time that the range could have had at some moment of this node's own. `None` until the first entry
    /// since the node started.
    anchor: Option<(Millis, Millis)>,
    highest: Millis,
    granted: Option<(ProcessId, Millis)>,
    /// The time in the last entry that it refused.
    pub refused: Option<Millis>,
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

    /// Whether it takes an entry of this time from `sender`.
    pub fn admit(&mut self, clock_ms: Millis, sender: ProcessId, env: &Env) -> bool {
        let granted = self.granted.filter(|(by, _)| *by != sender).map_or(0, |(_, granted)| granted);
        let latest = self.latest(env.now()).max(granted);
        if clock_ms > latest {
            self.refused = Some(clock_ms);
            return false;
        }
        // Time that a leader has not used is not saved up for a jump.
        self.anchor = Some((latest.min(clock_ms.saturating_add(slack_ms(env))), env.now()));
        self.highest = self.highest.max(clock_ms);
        true
    }

    /// How far another follower may go on the word of this one, whose applied entries reach `applied_ms`.
    pub fn vouch(&self, applied_ms: Millis, env: &Env) -> Millis {
        let own = self.anchor.map(|_| self.latest(env.now()).max(self.highest));
        own.unwrap_or(applied_ms.saturating_add(slack_ms(env)))
    }

    /// The range's clock is this copy's own, since it leads.
    pub fn set(&mut self, clock_ms: Millis, env: &Env) {
        self.anchor = Some((clock_ms.saturating_add(slack_ms(env)), env.now()));
        self.highest = self.highest.max(clock_ms);
    }

    /// A snapshot says that this is the time. A new copy must not take that for its start.
    pub fn doubt(&mut self, clock_ms: Millis, env: &Env) {
        self.anchor.get_or_insert((slack_ms(env), env.now()));
        self.refused =
            Some(clock_ms).filter(|&it| it.saturating_add(slack_ms(env) / 2) > self.latest(env.now()));
    }

    pub fn grant(&mut self, by: ProcessId, latest: Millis) {
        self.granted = Some((by, latest));
    }
}
