//! One range's recent entries, in memory.
//!
//! They are kept encoded, end to end in bundles. A long log makes its bundles with room for the entries to come, so that
//! most need no allocation. Applied entries stay until the owner trims them, for copies that fall behind.
//!
//! Each entry has a hash of the whole log through it, which its copy works out for itself.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::hash::Hasher;
use std::ops::Range;

use countersign_types::wire::raft::{Entry, Index, Link, Position, Slice, Term, chain, entries_in};
use countersign_types::wire::write::InPlace;
use countersign_types::{Hash, codec, prefetch};

use crate::limits::{BUNDLE_BYTES, BUNDLE_OVERHEAD_BYTES, BUNDLE_SHARE, USUAL_ENTRY_BYTES};

/// Consecutive entries of one term. Each is well formed.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Bundle {
    /// The index just before its first entry that has not been trimmed.
    after: Index,
    last: Position,
    bytes: Vec<u8>,
    most_bytes: usize,
}

impl Bundle {
    fn weight(&self) -> usize {
        BUNDLE_OVERHEAD_BYTES + self.most_bytes
    }
}

/// What is kept for each entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Mark {
    /// Of the log before it.
    hash: Hash,
    /// Where it begins in its bundle.
    offset: u32,
}

#[derive(Clone, Debug, Default, Eq)]
pub struct Log {
    /// The position just before the first entry. It is applied, and so committed.
    base: Position,
    last: Position,
    marks: VecDeque<Mark>,
    last_hash: Hash,
    /// The entries from this one on are known to be of the last one's term.
    term_began: Index,
    bundles: VecDeque<Bundle>,
    weight: usize,
    cuts: u32,
}

/// Logs with the same entries are equal, however those were bundled.
impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        self.base == other.base && self.entries_after(0).eq(other.entries_after(0))
    }
}

impl std::hash::Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.entries_after(0).for_each(|entry| entry.hash(hasher));
    }
}

impl Log {
    pub(crate) fn after(Link { at, hash }: Link) -> Self {
        Self { base: at, last: at, last_hash: hash, ..Self::default() }
    }

    /// Changes whenever entries are dropped from the end. A leader that lies can replace them with others of the same
    /// terms, so positions alone do not show that.
    #[inline]
    pub fn cuts(&self) -> u32 {
        self.cuts
    }

    pub fn base(&self) -> Position {
        self.base
    }

    /// About the memory that it takes, in bytes.
    pub fn weight(&self) -> usize {
        self.weight + self.marks.len() * size_of::<Mark>()
    }

    /// Asks for what the next entry needs: first the ends of its lists, and then, `is_deep`, the place of its bytes.
    #[inline]
    pub fn prefetch(&self, is_deep: bool) {
        match self.bundles.back() {
            Some(bundle) if is_deep => prefetch::spare(&bundle.bytes, USUAL_ENTRY_BYTES),
            bundle => {
                bundle.into_iter().for_each(prefetch::value);
                prefetch::back(&self.marks);
            }
        }
    }

    /// Asks for what a [trim](Self::trim) begins with.
    #[inline]
    pub fn prefetch_oldest(&self) {
        self.bundles.front().into_iter().for_each(prefetch::value);
    }

    pub fn last(&self) -> Position {
        self.last
    }

    /// The number of bundles that have no entry after `index`. It is sought from the end, where nearly every
    /// answer lies and the memory is still cached.
    #[inline]
    fn bundles_through(&self, index: Index) -> usize {
        const NEAR_BUNDLES: usize = 8;
        if self.bundles.back().is_some_and(|last| (last.after..last.last.index).contains(&index)) {
            return self.bundles.len() - 1;
        }
        let is_through = |bundle: &Bundle| bundle.last.index <= index;
        let near = self.bundles.iter().rev().take(NEAR_BUNDLES).position(is_through);
        near.map_or_else(|| self.bundles.partition_point(is_through), |later| self.bundles.len() - later)
    }

    #[inline]
    pub fn term_at(&self, index: Index) -> Option<Term> {
        if index >= self.last.index {
            (index == self.last.index).then_some(self.last.term)
        } else if index <= self.base.index {
            (index == self.base.index).then_some(self.base.term)
        } else if index >= self.term_began {
            Some(self.last.term)
        } else {
            Some(self.bundles[self.bundles_through(index - 1)].last.term)
        }
    }

    pub fn holds(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    #[inline]
    pub fn last_link(&self) -> Link {
        Link { at: self.last, hash: self.last_hash }
    }

    /// The hash of the log through this entry. The base has one too.
    #[inline]
    pub fn hash_at(&self, index: Index) -> Option<Hash> {
        if index == self.last.index {
            return Some(self.last_hash);
        }
        Some(self.marks.get(index.checked_sub(self.base.index)? as usize)?.hash)
    }

    #[inline]
    pub fn link_at(&self, index: Index) -> Option<Link> {
        Some(Link { at: Position { term: self.term_at(index)?, index }, hash: self.hash_at(index)? })
    }

    /// Whether it has the very entries that lead to the link, and not just others of the same terms.
    #[inline]
    pub fn holds_link(&self, link: &Link) -> bool {
        // A copy with no data does not know the hash that its range began with.
        self.link_at(link.at.index)
            .is_some_and(|own| own == *link || (own.at == link.at && own.at.index == 0))
    }

    /// The same, or the link lies among the entries that it has trimmed, as far as their terms show.
    #[inline]
    pub(crate) fn includes(&self, link: &Link) -> bool {
        if link.at.index < self.base.index { link.at.term <= self.base.term } else { self.holds_link(link) }
    }

    /// Whether it lacks the link although it is as good a log. If the link is committed, Raft alone never lets that be.
    pub(crate) fn contradicts(&self, link: &Link) -> bool {
        self.last >= link.at && !self.includes(link)
    }

    /// The last entry that a log which ends at `end` could share with this one. It is at least the base.
    pub(crate) fn last_within(&self, end: Position) -> Index {
        let of_earlier_terms = self.bundles.partition_point(|bundle| bundle.last.term <= end.term);
        let index = self.bundles.get(of_earlier_terms).map_or(self.last.index, |later| later.after);
        index.min(end.index).max(self.base.index)
    }

    /// Where the bundle has its entries after `index`, as far as `through`.
    #[inline]
    fn part(&self, bundle: &Bundle, index: Index, through: Index) -> Range<usize> {
        let offset_after = |index: Index| match index < bundle.last.index {
            true => self.marks[(index.max(bundle.after) - self.base.index) as usize].offset as usize,
            false => bundle.bytes.len(),
        };
        offset_after(index)..offset_after(through)
    }

    #[inline]
    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = Entry<&[u8]>> {
        self.encoded(index, self.last.index).flat_map(entries_in).map(|(entry, _)| entry)
    }

    /// The encodings of the entries after `index`, in parts, as far as `through`.
    #[inline]
    pub fn encoded(&self, index: Index, through: Index) -> impl Iterator<Item = &[u8]> {
        let bundles = (self.bundles_through(index)..).map_while(|at| self.bundles.get(at));
        bundles
            .take_while(move |bundle| bundle.after.max(index) < through)
            .map(move |bundle| &bundle.bytes[self.part(bundle, index, through)])
    }

    /// Whether those are at least so long. It reads none of them.
    pub(crate) fn has_bytes(&self, index: Index, through: Index, bytes: usize) -> bool {
        let mut sum = 0;
        self.encoded(index, through).any(|part| {
            sum += part.len();
            sum >= bytes
        })
    }

    #[cfg(feature = "alterations")]
    pub(crate) fn encoded_mut(&mut self, index: Index) -> Option<&mut [u8]> {
        let at = self.bundles_through(index.checked_sub(1)?);
        let bundle = self.bundles.get(at).filter(|bundle| bundle.after < index)?;
        let part = self.part(bundle, index - 1, index);
        Some(&mut self.bundles[at].bytes[part])
    }

    /// The entries after `index`, or after the base if that is later, and the index of the last of them. They end at
    /// `through`, or with the bundle that takes them past `max_bytes`. Those of one bundle are not copied.
    #[inline]
    pub(crate) fn run(
        &self,
        index: Index,
        through: Index,
        max_bytes: usize,
    ) -> (Slice<Cow<'_, [u8]>>, Index) {
        let index = index.clamp(self.base.index, self.last.index);
        let after = Position { index, term: self.term_at(index).unwrap_or(self.base.term) };
        let (mut at, mut entries, mut last) = (self.bundles_through(index), Cow::Borrowed(&[][..]), index);
        while let Some(bundle) = self.bundles.get(at).filter(|_| last < through && entries.len() < max_bytes)
        {
            let part = &bundle.bytes[self.part(bundle, index, through)];
            if entries.is_empty() {
                entries = part.into()
            } else {
                entries.to_mut().extend_from_slice(part)
            }
            (at, last) = (at + 1, bundle.last.index.min(through));
        }
        (Slice { after, entries, commit: 0, held: 0, oldest: index == self.base.index }, last)
    }

    /// The same as a copy, which says that the log is committed through `commit`.
    pub fn slice(&self, index: Index, through: Index, max_bytes: usize, commit: Index) -> (Slice, Index) {
        let (run, last) = self.run(index, through, max_bytes);
        (Slice { commit, ..run.with::<InPlace>(run.entries[..].into()).to_slice() }, last)
    }

    /// `following_bytes` of encoded entries are likely to come next, so a new bundle has room for them.
    pub(crate) fn push(&mut self, Entry { term, payload, seal }: Entry<&[u8]>, following_bytes: usize) {
        assert!(term >= self.last.term, "terms never fall within a log");
        let after = self.last.index;
        if term > self.last.term {
            self.term_began = after + 1;
        }
        self.last = Position { term, index: after + 1 };
        let head = (term, InPlace::from(payload));
        let bytes = codec::size(&head) + seal.len();
        let has_room = |it: &Bundle| it.last.term == term && it.bytes.len() + bytes <= it.most_bytes;
        if !self.bundles.back().is_some_and(has_room) {
            // Entries of one range are often of one size.
            let to_come = (self.weight / BUNDLE_SHARE).min(BUNDLE_BYTES) / bytes * bytes;
            let most_bytes =
                bytes + if following_bytes <= BUNDLE_BYTES { to_come.max(following_bytes) } else { to_come };
            let bytes = Vec::with_capacity(most_bytes);
            self.weight +=
                self.bundles.push_back_mut(Bundle { after, last: self.last, bytes, most_bytes }).weight();
        }
        let bundle = self.bundles.back_mut().expect("there is one");
        bundle.last = self.last;
        let start = bundle.bytes.len();
        codec::encode_into(&head, &mut bundle.bytes);
        bundle.bytes.extend_from_slice(&seal);
        prefetch::spare(&bundle.bytes, USUAL_ENTRY_BYTES);
        self.marks.push_back(Mark { hash: self.last_hash, offset: start as u32 });
        self.last_hash = chain(&self.last_hash, payload, &bundle.bytes[start..]);
    }

    /// Drops the entries after `index`.
    pub(crate) fn truncate(&mut self, index: Index) {
        assert!(index >= self.base.index, "trimmed entries are committed");
        if index >= self.last.index {
            return;
        }
        while let Some(bundle) = self.bundles.pop_back_if(|bundle| bundle.after >= index) {
            self.weight -= bundle.weight();
        }
        let Mark { hash, offset } = self.marks[(index - self.base.index) as usize];
        if let Some(bundle) = self.bundles.back_mut().filter(|bundle| bundle.last.index > index) {
            bundle.bytes.truncate(offset as usize);
            bundle.last.index = index;
        }
        (self.cuts, self.last_hash) = (self.cuts.wrapping_add(1), hash);
        self.marks.truncate((index - self.base.index) as usize);
        self.last = self.bundles.back().map_or(self.base, |bundle| bundle.last);
        self.term_began = self.last.index;
    }

    /// Drops the entries up to and including `index`. A bundle is freed with its last entry.
    pub(crate) fn trim(&mut self, index: Index) {
        self.marks.drain(..index.min(self.last.index).saturating_sub(self.base.index) as usize);
        if self.marks.capacity() > 4 * self.marks.len() + 8 {
            self.marks.shrink_to(2 * self.marks.len());
        }
        while let Some(bundle) = self.bundles.pop_front_if(|bundle| bundle.last.index <= index) {
            self.base = bundle.last;
            self.weight -= bundle.weight();
        }
        if let Some(bundle) = self.bundles.front_mut().filter(|bundle| bundle.after < index) {
            (bundle.after, self.base) = (index, Position { term: bundle.last.term, index });
        }
        if self.bundles.capacity() > 4 * self.bundles.len() + 32 {
            self.bundles.shrink_to(2 * self.bundles.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::wire::raft::{CHAIN_START, UNCHAINED, opening};

    use super::*;

    fn log_after(from: Link, payloads: &[&[u8]]) -> Log {
        let mut log = Log::after(from);
        for (index, &payload) in (from.at.index + 1..).zip(payloads) {
            log.push(Entry::new(Position { term: 1, index }, payload), 0);
        }
        log
    }

    #[test]
    fn a_hash_stands_for_every_entry_so_far_wherever_the_log_was_trimmed_or_cut() {
        let start = Link { hash: CHAIN_START, ..Link::default() };
        let whole = log_after(start, &[b"a", b"b", b"c"]);
        assert_ne!(whole.hash_at(3), log_after(start, &[b"b", b"a", b"c"]).hash_at(3));
        let mut cut = log_after(start, &[b"a", b"b", b"x", b"y"]);
        cut.trim(1);
        cut.truncate(2);
        cut.push(Entry::new(Position { term: 1, index: 3 }, b"c"), 0);
        assert!((1..=4).all(|index| cut.link_at(index) == whole.link_at(index)) && cut.hash_at(0).is_none());
    }

    #[test]
    fn copies_of_an_earlier_release_begin_the_same_chain_however_much_each_has_kept() {
        let base = |index| Link { at: Position { term: 1, index }, hash: UNCHAINED };
        let longer = log_after(base(5), &[b"a", b"", &opening(&UNCHAINED), b"b"]);
        assert_eq!(longer.link_at(9), log_after(base(7), &[&opening(&UNCHAINED), b"b"]).link_at(9));
        assert_ne!(longer.link_at(9), log_after(base(7), &[&opening(&UNCHAINED), b"c"]).link_at(9));
    }

    fn entry(index: Index) -> Entry {
        Entry::new(Position { term: 1 + index / 70 + index / 71, index }, index.to_string().into())
    }

    #[test]
    fn where_bundles_end_changes_no_answer_and_loses_no_weight() {
        for (following_bytes, base, last) in [(0, 50, 297), (90, 50, 297), (90, 70, 210), (9000, 141, 142)] {
            let mut log = Log::after(Link { at: Position { term: 1, index: 10 }, hash: CHAIN_START });
            for index in 11..=300 {
                let Entry { term, payload, seal } = entry(index);
                log.push(Entry { term, payload: &payload, seal }, following_bytes);
            }
            log.truncate(last);
            log.trim(base);

            let position = |index| Position { term: entry(index).term, index };
            assert_eq!((log.base(), log.last()), (position(base), position(last)));
            for index in (0..=300).chain([Index::MAX]) {
                assert_eq!(log.term_at(index), (base..=last).contains(&index).then(|| entry(index).term));
                let following: Vec<_> = (index.clamp(base, last) + 1..=last).map(entry).collect();
                assert!(log.entries_after(index).map(|e| e.payload).eq(following.iter().map(|e| &e.payload)));
                let (slice, end) = log.slice(index, Index::MAX, usize::MAX, 0);
                assert_eq!((slice.after, end), (position(index.clamp(base, last)), last));
                assert_eq!(slice.entries, following.clone().into());
                let through = (base + last) / 2;
                let encoded = log.encoded(index, through).collect::<Vec<_>>().concat();
                let (committed, end) = log.slice(index, through, usize::MAX, through);
                assert_eq!(encoded, committed.entries.bytes());
                assert_eq!(end, through.max(slice.after.index));
                assert_eq!(
                    committed.entries,
                    following[..(end - slice.after.index) as usize].to_vec().into()
                );
            }
            log.trim(last);
            assert_eq!(log.weight(), 0);
        }
    }
}
