//! The keys that a copy's latest applied entries have written, as hashes.
//!
//! A read across tags asks whether its keys have changed in the last few milliseconds. The log could tell too, but the longer
//! that requests queue, the more of it each would have to decode. A copy begins this table at the first such read.

use countersign_raft::Index;
use hashbrown::HashTable;

use crate::limits::{RECENT_KEYS, UNASKED_GENERATIONS};

/// The last entry that has written each key, among some that follow the entry `after`.
#[derive(Default)]
struct Generation {
    after: Index,
    writes: HashTable<(u64, Index)>,
}

pub struct Recent {
    newer: Generation,
    older: Generation,
    /// The keys that fill a generation. It grows whenever a reader's point is older than both.
    room: usize,
    /// How many have filled since the last read.
    unasked: u32,
}

impl Recent {
    pub fn after(after: Index) -> Self {
        let [newer, older] = [(); 2].map(|()| Generation { after, ..Generation::default() });
        Self { newer, older, room: *RECENT_KEYS.start(), unasked: 0 }
    }

    /// Returns whether the table is still worth keeping.
    #[inline]
    pub fn note(&mut self, index: Index, hash: u64) -> bool {
        self.newer.writes.entry(hash, |it| it.0 == hash, |it| it.0).insert((hash, index));
        if self.newer.writes.len() >= self.room {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.writes.clear();
            (self.newer.after, self.unasked) = (index, self.unasked + 1);
        }
        self.unasked < UNASKED_GENERATIONS
    }

    /// Whether it is sure that no entry after `since` has written any of these.
    pub fn has_none_since(&mut self, since: Index, mut hashes: impl Iterator<Item = u64>) -> bool {
        self.unasked = 0;
        if since < self.older.after {
            self.room = (2 * self.older.writes.len()).clamp(self.room, *RECENT_KEYS.end());
            return false;
        }
        let last = |of: &Generation, hash| of.writes.find(hash, |it| it.0 == hash).map(|it| it.1);
        hashes.all(|hash| last(&self.newer, hash).or_else(|| last(&self.older, hash)) <= Some(since))
    }
}

#[test]
fn it_is_not_sure_of_an_entry_of_which_it_has_dropped_a_part_and_then_keeps_more() {
    let (mut recent, room) = (Recent::after(5), *RECENT_KEYS.start() as u64);
    let write = |recent: &mut Recent, index: Index, keys| {
        (0..keys).for_each(|key| _ = recent.note(index, index << 32 | key))
    };
    write(&mut recent, 6, 2 * room + 1);
    write(&mut recent, 7, 1);
    assert_eq!([5, 6].map(|since| recent.has_none_since(since, [6 << 32].into_iter())), [false, true]);
    write(&mut recent, 8, 2 * room + 1);
    assert_eq!([6, 7].map(|since| recent.has_none_since(since, [7 << 32].into_iter())), [false, true]);
}
