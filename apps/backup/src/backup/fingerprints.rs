//! What lets a backup leave out whatever an earlier one holds.
//!
//! Every item has a fingerprint, which covers its key and its value. A part records how the set of its fingerprints
//! differs from its base's, and holds only the items that are new. A restore takes from the whole chain exactly the
//! items in the newest set, in any order, so nothing is ever overwritten or deleted.
//!
//! Fingerprints are not encrypted, so that a backup can build on one that its taker cannot read. They are keyed,
//! or anyone could find a balance by guessing. Under another key than its base's, every item counts as new.

use std::collections::{HashSet, VecDeque};

use anyhow::Result;
use countersign_types::items::{ItemView, Items};
use countersign_types::{Bytes, Hash, SecretKey, Span, codec};
use serde::{Deserialize, Serialize};

pub type Fingerprint = [u8; 16];
pub type Fingerprints = HashSet<Fingerprint, foldhash::fast::RandomState>;

/// One frame of a part's fingerprints.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Added(Vec<Fingerprint>),
    Removed(Vec<Fingerprint>),
}

impl Change {
    pub fn apply(self, set: &mut Fingerprints) {
        match self {
            Change::Added(added) => set.extend(added),
            Change::Removed(removed) => removed.iter().for_each(|gone| _ = set.remove(gone)),
        }
    }
}

/// The sets of some neighbouring parts of one backup, in order.
#[derive(Default)]
pub struct Sets(VecDeque<(Span, Fingerprints)>);

impl Sets {
    pub fn push(&mut self, span: Span, set: Fingerprints) {
        self.0.push_back((span, set));
    }

    /// What a part of the next backup begins from: the sets of all the parts that it overlaps, however the ranges have
    /// split or merged between the two. Ask for spans in order.
    pub fn under(&mut self, span: &Span) -> Fingerprints {
        let mut union = Fingerprints::default();
        let ends_within =
            |(own, _): &mut (Span, _)| Span { start: Bytes::new(), end: span.end.clone() }.covers(own);
        while let Some((own, set)) = self.0.pop_front_if(ends_within) {
            match own.overlaps(span) {
                true if union.is_empty() => union = set,
                true => union.extend(set),
                false => {}
            }
        }
        union.extend(
            self.0.front().filter(|(own, _)| own.overlaps(span)).into_iter().flat_map(|(_, set)| set),
        );
        union
    }
}

#[derive(Clone, Copy, Default)]
pub struct FingerprintKey(Hash);

impl FingerprintKey {
    /// A backup gives this key to its recipients, or to anyone if it has none. So only backups that the same people can
    /// open share one.
    pub fn derive(taker: &SecretKey, recipients: &[String]) -> Self {
        Self(match recipients {
            [] => Hash::of("backup fingerprints", &(taker.seed(), false)),
            _ => Hash::of("backup fingerprints for", &(taker.seed(), recipients)),
        })
    }

    pub fn encode(self) -> Vec<u8> {
        codec::encode(&self.0)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(Self(codec::decode(bytes)?))
    }

    /// Tells keys apart without giving them away.
    pub fn name(self) -> Hash {
        Hash::of("backup fingerprint key", &self.0)
    }

    pub fn of(self, encoded_item: &[u8]) -> Fingerprint {
        let hash = blake3::keyed_hash(&self.0.0, encoded_item);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Leaves only the items that the base lacks, and returns their fingerprints. It takes the others' out of `unseen`.
    pub fn keep_new(self, items: &mut Items, unseen: &mut Fingerprints) -> Vec<Fingerprint> {
        self.sift(items, |fingerprint| !unseen.remove(fingerprint))
    }

    /// Leaves only the items that are wanted, and takes their fingerprints out.
    pub fn keep_wanted(self, items: &mut Items, wanted: &mut Fingerprints) {
        self.sift(items, |fingerprint| wanted.remove(fingerprint));
    }

    /// A set is far larger than the processor's cache. In a loop of their own, many searches wait for memory at once.
    fn sift(self, items: &mut Items, is_kept: impl FnMut(&Fingerprint) -> bool) -> Vec<Fingerprint> {
        let all = Vec::from_iter(ItemView::each(items.bytes()).map(|(_, encoded)| self.of(encoded)));
        let verdicts = Vec::from_iter(all.iter().map(is_kept));
        let mut each = verdicts.iter();
        items.retain(|_| each.next() == Some(&true));
        all.into_iter()
            .zip(verdicts)
            .filter_map(|(fingerprint, is_kept)| is_kept.then_some(fingerprint))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_begins_from_the_parts_that_it_overlaps_and_no_others() {
        let span = |start: &'static str, end: Option<&'static str>| Span {
            start: start.into(),
            end: end.map(Bytes::from),
        };
        let mut sets = Sets::default();
        for (number, bounds) in
            (1..).zip([span("", Some("b")), span("b", Some("d")), span("d", Some("f")), span("f", None)])
        {
            sets.push(bounds, [[number; 16]].into_iter().collect());
        }
        let mut under =
            |span| sets.under(&span).iter().map(|it| it[0]).collect::<std::collections::BTreeSet<_>>();
        assert_eq!(under(span("b", Some("c"))), [2].into());
        assert_eq!(under(span("c", Some("f"))), [2, 3].into());
        assert_eq!(under(span("f", None)), [4].into());
    }
}
