//! What a voter remembers of a copy that is catching up, for [`pace`](super::pace) to act on.

use countersign_raft::Index;
use countersign_types::{Millis, ProcessId};

#[derive(Default)]
pub struct Pace {
    pub(super) node: ProcessId,
    pub(super) began_at: Millis,
    /// How much of its image the copy has pulled, until it begins to replay.
    pub(super) pulled_bytes: Option<u64>,
    pub(super) replayed: Index,
    pub(super) moved_at: Millis,
    /// Writers get one entry for every two that the copy replays, so the gap closes however fast they are.
    pub(super) allowed_through: Index,
    /// Where its replay last came half a slice further, and until when writers therefore get nothing besides.
    pub(super) stride: (Index, Millis),
    pub(super) lap: Lap,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Lap {
    pub(super) began_at: Millis,
    /// How far the copy had replayed then, and the writers had written.
    pub(super) replayed: Index,
    pub(super) last: Index,
    pub(super) kept_up: bool,
    /// Whether the copy gained too little in the lap before. Once may be a passing stall, or the writers' free first second.
    pub(super) was_outrun: bool,
    /// Half of what the copy replayed in the last lap in which it was behind, and how long that lasted.
    pub(super) half_rate: Option<(u64, Millis)>,
    pub(super) is_rationed: bool,
}

impl Lap {
    pub(super) fn next(self, replayed: Index, last: Index, keeps_up: bool, now: Millis) -> Self {
        let (gained, written) = (replayed.saturating_sub(self.replayed), last.saturating_sub(self.last));
        let was_outrun = !keeps_up && 4 * written > 3 * gained;
        let half_rate = if keeps_up { self.half_rate } else { Some((gained / 2, now - self.began_at)) };
        // One that has just caught up needs a moment more to be promoted, and would fall behind again at once.
        let is_rationed =
            (self.is_rationed && !(keeps_up && self.kept_up)) || (was_outrun && self.was_outrun);
        Self { began_at: now, replayed, last, kept_up: keeps_up, was_outrun, half_rate, is_rationed }
    }

    /// Once they have outrun the copy, writers get only so many entries in so much time, evenly spread.
    pub(super) fn ration(&self) -> Option<(u64, Millis)> {
        self.half_rate.filter(|_| self.is_rationed)
    }
}
