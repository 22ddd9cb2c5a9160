//! A long run of a log, made small for a copy that is catching up.
//!
//! Small writes are mostly tickets, times and seals. The first two repeat from entry to entry, and compress away.
//! Seals do not, so they are left out: the receiver makes them again, and checks them all against one hash.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::raft::{Entry, Position, Slice, Term};
use super::{MAX_MESSAGE_BYTES, Packed};
use crate::codec;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompressedSlice {
    /// It has no entries.
    outline: Box<Slice>,
    /// Each entry's term and payload, in LZ4.
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
    plain_bytes: usize,
    seals: u64,
}

impl From<Slice> for CompressedSlice {
    fn from(mut slice: Slice) -> Self {
        let entries = std::mem::take(&mut slice.entries);
        let (mut plain, mut seals) = (Vec::with_capacity(entries.bytes().len()), Xxh3::new());
        for (Entry { term, payload, seal }, _) in entries.views::<Entry<&[u8]>>() {
            codec::encode_into(&(term, serde_bytes::Bytes::new(payload)), &mut plain);
            seals.update(&seal);
        }
        let entries = lz4_flex::block::compress(&plain);
        Self { outline: Box::new(slice), entries, plain_bytes: plain.len(), seals: seals.digest() }
    }
}

impl CompressedSlice {
    /// `None` if it is malformed, or if any entry is not what was sealed.
    pub fn expand(self) -> Option<Slice> {
        let plain_bytes = Some(self.plain_bytes).filter(|&bytes| bytes <= MAX_MESSAGE_BYTES / 2)?;
        let plain = lz4_flex::block::decompress(&self.entries, plain_bytes).ok()?;
        let (mut entries, mut seals) = (Packed::with_capacity(plain.len()), Xxh3::new());
        let mut index = self.outline.after.index;
        let each = codec::take_each::<(Term, &serde_bytes::Bytes)>(&plain, usize::MAX, usize::MAX);
        for ((term, payload), _) in each.take(super::MAX_BATCH_ITEMS) {
            index = index.checked_add(1)?;
            let entry = Entry::new(Position { term, index }, payload);
            seals.update(&entry.seal);
            entries.push(&entry);
        }
        (seals.digest() == self.seals).then_some(Slice { entries, ..*self.outline })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice() -> Slice {
        let entry = |index| Entry::new(Position { term: 3, index }, format!("SET counter:{index} 1").into());
        let entries = (11..1000).map(entry).collect();
        Slice { after: Position { term: 2, index: 10 }, entries, commit: 999, held: 4, oldest: false }
    }

    #[test]
    fn small_entries_come_back_whole_from_under_a_quarter_of_their_bytes() {
        let compressed = CompressedSlice::from(slice());
        assert!(codec::size(&compressed) < codec::size(&slice()) / 4);
        assert_eq!(compressed.expand(), Some(slice()));
    }

    #[test]
    fn no_altered_entry_is_frozen_anew() {
        let compressed = CompressedSlice::from(slice());
        for at in (0..compressed.entries.len()).step_by(7) {
            let mut altered = compressed.clone();
            altered.entries[at] ^= 1;
            assert!(altered.expand().is_none_or(|expanded| expanded == slice()));
        }
        assert_eq!(CompressedSlice { plain_bytes: usize::MAX, ..compressed }.expand(), None);
    }
}
