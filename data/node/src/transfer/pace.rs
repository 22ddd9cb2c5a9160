//! A leader slows its writers while they outrun a copy that takes an image, or that replays the log after one.
//!
//! Every voter follows the copy's pace, since the leader often hands over before the move's last step.

use std::collections::BTreeMap;

use countersign_raft::{Environment, Index};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::image::Hold;
use countersign_types::{Millis, ProcessId};

use super::catch_up;
use super::laps::{Lap, Pace};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::range::call::Call;
use crate::range::state::State;

/// A copy that takes longer than this for half a slice is too slow to wait for, and writers keep their unpaced time.
const STRIDE_MS: Millis = 1000;
/// Such a copy is looked at this often, to see whether that time lets them outrun it.
pub const LAP_MS: Millis = 5000;

/// How many entries of the log's mean size make up these bytes, unless it is empty.
fn entries(copy: &State, bytes: u64) -> Option<u64> {
    let log = copy.raft.log();
    Some(bytes / (log.weight() as u64).checked_div(log.last().index - log.base().index)?.max(1))
}

fn half_a_slice(copy: &State, env: &Env) -> u64 {
    entries(copy, catch_up::slice_bytes(true, env) as u64 / 2).unwrap_or(0)
}

/// Refuses the writes that have waited until their routers gave up. They are the oldest, and would take all of a ration.
pub fn refuse_abandoned(waiting: &mut Vec<Call>, out: &mut Actions) {
    let floors = BTreeMap::from_iter(waiting.iter().map(|call| (call.ticket.session, call.ticket.floor)));
    for call in waiting.extract_if(.., |call| call.ticket.number < floors[&call.ticket.session]) {
        out.push(Action::Respond(call.from, call.ticket.number, Outcome::Overloaded));
    }
}

impl Pace {
    /// The copy on `node` still waits for an image, which this voter may be hashing.
    ///
    /// It will have to replay all that is written meanwhile. So writers get as many bytes as a range would keep for an
    /// absent voter, and the time and the space that a repair takes depend on the range's size and not on their rate.
    pub fn note_image(copy: &mut State, (node, hold): (ProcessId, Hold), is_hashing: bool, env: &Env) {
        let (now, pulled_bytes, Some(at)) = (env.now(), Some(hold.pulled_bytes), hold.at) else { return };
        let new = || Box::new(Self { pulled_bytes, ..Self::new(node, at, Index::MAX, now) });
        let mut pace = copy.pace.take().filter(|it| !it.has_lapsed(now)).unwrap_or_else(new);
        if pace.node == node && pace.lap.half_rate.is_some() && !pace.lap.kept_up {
            // It skips the rest of a long replay. Unless they are rationed meanwhile, writers leave it as much again.
            if !pace.lap.is_rationed {
                let last = copy.raft.log().last().index;
                pace.lap = Lap { began_at: now, last, is_rationed: true, ..pace.lap };
            }
            (pace.replayed, pace.lap.replayed, pace.moved_at) = (at, at, now);
        }
        if pace.node == node && pace.pulled_bytes.is_some_and(|it| is_hashing || it < hold.pulled_bytes) {
            let bytes = MISSED_RANGE_SIZES.saturating_mul(env.limits().range_bytes).max(MISSED_LEAST_BYTES);
            (pace.pulled_bytes, pace.moved_at) = (pulled_bytes, now);
            pace.allowed_through =
                entries(copy, bytes).map_or(pace.allowed_through, |it| at.saturating_add(it));
        }
        copy.pace = Some(pace);
    }

    fn new(node: ProcessId, replayed: Index, allowed_through: Index, now: Millis) -> Self {
        Self {
            node,
            began_at: now,
            replayed,
            moved_at: now,
            allowed_through,
            stride: (replayed, 0),
            lap: Lap { began_at: now, replayed, last: allowed_through, ..Lap::default() },
            ..Self::default()
        }
    }

    /// The copy on `node` has replayed the log through `replayed`, or with `None` has caught up. Returns whether it
    /// has come further.
    pub fn note(copy: &mut State, node: ProcessId, replayed: Option<Index>, env: &Env) -> bool {
        let earlier = copy.pace.take();
        let (now, last) = (env.now(), copy.raft.log().last().index);
        // One that has long been behind may only be turning to another image.
        let has_ended =
            |it: &Self| replayed.is_none() && (it.lap.half_rate.is_none() || it.keeps_up(copy, env));
        copy.pace = earlier.filter(|it| {
            if it.node == node { !has_ended(it) } else { replayed.is_none() || !it.has_lapsed(now) }
        });
        let Some(replayed) = replayed.map(|index| index.min(last)) else { return false };
        let new = || Box::new(Self::new(node, replayed, last, now));
        let mut pace = copy.pace.take().filter(|it| it.pulled_bytes.is_none()).unwrap_or_else(new);
        let has_moved = pace.node == node && replayed > pace.replayed;
        if has_moved {
            pace.allowed_through = pace.allowed_through.max(last) + (replayed - pace.replayed) / 2;
            (pace.replayed, pace.moved_at) = (replayed, now);
            // A new image can put it behind its last stride.
            if replayed.checked_sub(pace.stride.0).is_none_or(|it| it > half_a_slice(copy, env)) {
                pace.stride = (replayed, now + STRIDE_MS);
            }
            if now - pace.lap.began_at >= LAP_MS {
                pace.lap = pace.lap.next(replayed, last, pace.keeps_up(copy, env), now);
            }
        }
        copy.pace = Some(pace);
        has_moved
    }

    /// Whether the copy has stood still for too long to be waited for.
    fn has_lapsed(&self, now: Millis) -> bool {
        now - self.moved_at >= self.lap.half_rate.map_or(PACE_MS, |_| 3 * LAP_MS)
    }

    fn keeps_up(&self, copy: &State, env: &Env) -> bool {
        let near = copy.applied().saturating_sub(half_a_slice(copy, env));
        match copy.raft.leads() {
            true => copy.raft.follower_keeps_up(self.node) && copy.raft.follower_holds(self.node, near),
            false => self.replayed >= near,
        }
    }

    /// Whether a write must wait for now.
    pub fn holds_writes(&self, copy: &State, env: &Env) -> bool {
        let (now, last, lap) = (env.now(), copy.raft.log().last().index, self.lap);
        if let Some((entries, time_ms)) = lap.ration() {
            return last > lap.last + entries * (now - lap.began_at) / time_ms
                && !self.has_lapsed(now)
                && env.silent_for(self.node) < PACE_MS;
        }
        last >= self.allowed_through
            && (self.began_at + PACE_AFTER_MS..self.moved_at + PACE_MS).contains(&now)
            && (now < self.stride.1 || now % PACE_PERIOD_MS >= UNPACED_MS)
            && !self.keeps_up(copy, env)
    }
}
