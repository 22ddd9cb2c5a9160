//! A range's clock is its leader's word, and `ONCE` ids and snapshots expire by it. So a follower reports an entry whose
//! clock has run much faster than its own. It refuses none: an entry may be hours late, so the next can look like a jump.

use countersign_raft::Environment;
use countersign_types::Millis;

use crate::env::Env;
use crate::limits::*;

#[derive(Clone, Copy, Default)]
pub struct ClockBound {
    /// For the last two stretches of entries: the latest time that the range could have had when this one began.
    /// Going by the later of the two, late entries tighten nothing, and a clock that stands still saves up little.
    latest: [Millis; 2],
    began_at: Option<Millis>,
}

/// How far a leader's clock may be from what a follower expects, since entries take time to arrive.
pub fn slack_ms(env: &Env) -> Millis {
    (env.limits().once_ms / CLOCK_SLACK_SHARE).max(LEAST_CLOCK_SLACK_MS)
}

impl ClockBound {
    /// Goes on from a time that the range has had already.
    pub fn follow(&mut self, clock_ms: Millis, env: &Env) {
        if self.began_at.is_some() && clock_ms > self.latest[0].max(self.latest[1]) {
            self.admit(clock_ms, env);
        }
    }

    /// Whether the time in an entry that was made since this node started is plausible.
    pub fn admit(&mut self, clock_ms: Millis, env: &Env) -> bool {
        let (now, claimed) = (env.now(), clock_ms.saturating_add(slack_ms(env)));
        let since = |at: Millis| (now - at) + (now - at) / CLOCK_DRIFT_SHARE;
        let began_at = *self.began_at.get_or_insert_with(|| {
            self.latest[1] = claimed.saturating_add(since(env.local.started_at));
            now
        });
        let [current, earlier] = self.latest.map(|latest| latest.saturating_add(since(began_at)));
        let is_plausible = clock_ms <= current.max(earlier);
        let seen = if is_plausible { claimed.min(current.max(earlier)) } else { claimed };
        if now - began_at >= CLOCK_STRETCH_SLACKS * slack_ms(env) {
            (self.latest, self.began_at) = ([seen, current], Some(now));
        } else {
            self.latest[0] = self.latest[0].max(seen.saturating_sub(since(began_at)));
        }
        is_plausible
    }
}
