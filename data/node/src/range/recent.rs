//! The keys that a copy's latest applied entries have written, as hashes.
//!
//! A read across tags asks whether its keys have changed in the last few milliseconds. The log can tell too, but decoding
//! a busy range's entries takes a hundred times as long. A copy begins this list at the first such read.

use std::collections::VecDeque;

use countersign_raft::Index;

use crate::limits::RECENT_WRITES;

pub struct Recent {
    /// It lists every write after this entry.
    after: Index,
    writes: VecDeque<(Index, u64)>,
}

impl Recent {
    pub fn after(index: Index) -> Self {
        Self { after: index, writes: VecDeque::new() }
    }

    #[inline]
    pub fn note(&mut self, index: Index, hash: u64) {
        if self.writes.len() == RECENT_WRITES
            && let Some((dropped, _)) = self.writes.pop_front()
        {
            self.after = dropped;
        }
        self.writes.push_back((index, hash));
    }

    /// `None` if it does not reach back so far. `hashes` must ascend.
    pub fn has_any_since(&self, since: Index, hashes: &[u64]) -> Option<bool> {
        let mut later = self.writes.iter().rev().take_while(|(index, _)| *index > since);
        (since >= self.after).then(|| later.any(|(_, hash)| hashes.binary_search(hash).is_ok()))
    }
}

#[test]
fn it_says_nothing_of_an_entry_of_which_it_has_dropped_a_part() {
    let mut recent = Recent::after(5);
    (0..=RECENT_WRITES as u64).for_each(|hash| recent.note(6 + hash / 2, hash));
    assert_eq!([5, 6, 7].map(|since| recent.has_any_since(since, &[0, 3])), [None, Some(true), Some(false)]);
}
