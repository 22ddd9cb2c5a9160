//! Which tag each unapplied entry writes, so that a listing of one tag need not look at every row of a busy range's entries.
//!
//! A copy that is never asked for a listing does none of this.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use countersign_kv::locks::tag_of;
use countersign_raft::Index;
use countersign_types::command::Effect;
use countersign_types::disk::Space;
use foldhash::fast::RandomState;

#[derive(Default)]
pub struct WrittenTags {
    /// The entry of the first hash.
    first: Index,
    /// `None` for an entry that has several tags, or none.
    hashes: VecDeque<Option<u32>>,
    hasher: RandomState,
}

impl WrittenTags {
    /// Forgets the entries before `first`, and gives the hash of the tag to search for.
    pub fn search(&mut self, tag: &[u8], first: Index) -> (&mut Self, u32) {
        let applied = (first - std::mem::replace(&mut self.first, first)) as usize;
        self.hashes.drain(..applied.min(self.hashes.len()));
        let wanted = self.hash(tag);
        (self, wanted)
    }

    /// Whether the entry is known to write and to lock no key of that tag.
    #[inline]
    pub fn rule_out(&self, index: Index, wanted: u32) -> bool {
        matches!(self.hashes.get((index - self.first) as usize), Some(&Some(hash)) if hash != wanted)
    }

    /// A search notes, in order, every entry that it cannot rule out.
    pub fn note(&mut self, index: Index, effects: &[Effect]) {
        if index == self.first + self.hashes.len() as Index {
            let listed = effects.iter().filter(|it| matches!(it.space, Space::Data | Space::Locks));
            let mut tags = listed.map(|it| tag_of(it.space, &it.key));
            let only = tags.next().filter(|first| tags.all(|other| other == *first));
            self.hashes.push_back(only.map(|tag| self.hash(&tag)));
        }
    }

    fn hash(&self, tag: &[u8]) -> u32 {
        self.hasher.hash_one(tag) as u32
    }
}

#[test]
fn only_an_entry_of_one_other_tag_is_ruled_out() {
    let mut tags = WrittenTags::default();
    tags.search(b"{z}", 7);
    for (index, keys) in (7..).zip([&["{a}1"][..], &["{b}1", "{b}2"], &["{a}2"], &["{b}1", "{a}3"]]) {
        let effect = |&key: &&str| Effect { space: Space::Data, key: key.into(), value: None };
        tags.note(index, &Vec::from_iter(keys.iter().map(effect)));
    }
    let (tags, wanted) = tags.search(b"{a}", 8);
    assert_eq!([8, 9, 10, 11].map(|index| tags.rule_out(index, wanted)), [true, false, false, false]);
}
