//! What the copies hold in memory, and who may take more.
//!
//! Nothing adds to the node's totals or takes from them. After each call the executor asks the copy what it holds now,
//! and that replaces what it said before. So the totals cannot drift.

use countersign_types::ProcessId;

use crate::limits::*;

/// One copy's part, in bytes.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Footprint {
    pub log: usize,
    /// Remembered for retries.
    pub replies: usize,
    /// Of watched keys. Every copy must keep the same ones, so the store gives way to them.
    pub marks: usize,
    /// Requests, and entries of its own that it has yet to answer for.
    pub held: usize,
    /// Entries that it has from this node, and has yet to apply.
    pub taken: (ProcessId, usize),
    /// It has taken those past its room, since it can commit none before it has all.
    pub is_overdrawn: bool,
}

#[derive(Default)]
pub struct Memory {
    pub log: usize,
    pub replies: usize,
    pub marks: usize,
    /// All that is held or taken, and the same by the node that leads it.
    pending: usize,
    by_leader: Vec<usize>,
    /// The leader of each copy that is overdrawn.
    overdrawn: Vec<ProcessId>,
    /// The least that another node has for such entries.
    least_pending: Option<usize>,
}

/// What a node with the least `--memory` has for unapplied entries. No peer is believed to have less.
const LEAST_PENDING_BYTES: usize = 48 << 20;

impl Memory {
    /// `counted` is what the copy said before.
    #[inline]
    pub fn recount(&mut self, me: ProcessId, counted: &mut Footprint, now: Footprint) {
        let before = std::mem::replace(counted, now);
        (self.log, self.replies) =
            (self.log + now.log - before.log, self.replies + now.replies - before.replies);
        self.marks = self.marks + now.marks - before.marks;
        if before.held != now.held {
            self.count(me, now.held, before.held);
        }
        if before.taken != now.taken {
            self.count(now.taken.0, now.taken.1, 0);
            self.count(before.taken.0, 0, before.taken.1);
        }
        if before.is_overdrawn
            && let Some(at) = self.overdrawn.iter().position(|&it| it == before.taken.0)
        {
            self.overdrawn.swap_remove(at);
        }
        if now.is_overdrawn {
            self.overdrawn.push(now.taken.0);
        }
    }

    pub fn is_overdrawn_by(&self, leader: ProcessId) -> bool {
        self.overdrawn.contains(&leader)
    }

    #[inline]
    fn count(&mut self, leader: ProcessId, more: usize, less: usize) {
        let at = usize::from(leader.0);
        if at >= self.by_leader.len() {
            self.by_leader.resize(at + 1, 0);
        }
        (self.pending, self.by_leader[at]) = (self.pending + more - less, self.by_leader[at] + more - less);
    }

    pub fn note_least(&mut self, pending_bytes: u64) {
        self.least_pending = usize::try_from(pending_bytes).ok().map(|bytes| bytes.max(LEAST_PENDING_BYTES));
    }

    /// What one of `leader`'s ranges may hold. It is a part of what is still free, and a leader's own count twice against
    /// it. So however many ranges cannot commit, each of the others gets as much as they did, and so do other leaders.
    ///
    /// Another leader that has little here may always send one more entry. Otherwise nodes that each held a large one of
    /// their own would refuse each other's for ever.
    ///
    /// A node logs no more than its smallest peer could hold. After a restart that peer votes only once it has all of it.
    pub fn room(&self, leader: ProcessId, me: ProcessId, options: &Options) -> Room {
        let led = self.by_leader.get(usize::from(leader.0)).copied().unwrap_or(0);
        let free = options.pending_bytes.saturating_sub(self.pending + led);
        let has_little = leader != me && led < options.pending_bytes / 8;
        let least = self.least_pending.filter(|_| leader == me).unwrap_or(usize::MAX);
        let peers_free = least.saturating_sub(2 * led);
        let has_half = free >= options.pending_bytes / 2 && peers_free >= least / 2;
        Room {
            bytes: MOST_RANGE_BYTES.min(free.min(peers_free) / RANGE_SHARE),
            takes_any: has_little || has_half,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Room {
    bytes: usize,
    /// The last entry may go past `bytes`, as one that is larger than that has to.
    takes_any: bool,
}

impl Room {
    /// Whether a range that holds `own` may take `more`.
    pub fn fits(self, own: usize, more: usize) -> bool {
        own + if self.takes_any { 0 } else { more } <= self.bytes
    }
}

/// What an entry takes until it is applied, by the size of its encoding and its number of effects.
pub fn entry_weight(bytes: usize, rows: usize) -> usize {
    PENDING_COPIES * bytes + (2 + rows) * PENDING_ROW_BYTES
}
