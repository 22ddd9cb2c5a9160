//! A key and its value in memory.

use std::hint::black_box;

use byteview::ByteView;
use countersign_types::Bytes;
use countersign_types::disk::Space;
use smallvec::SmallVec;

use super::table::Entry;

/// A key has 16 bits of length, and tables of earlier formats add a byte to it.
pub const KEY_MAX_BYTES: usize = u16::MAX as usize - 1;

const SPACE_AT: usize = 3;
const KEY_AT: usize = 4;

const CACHE_LINE_BYTES: usize = 64;

/// Besides its own bytes, a row costs a reference count, an allocator's rounding, and its place in the buffer.
const OVERHEAD_BYTES: usize = 128;

/// One allocation, shared by the buffer, the cache and readers: the key's length (2 bytes), whether there is
/// a value (1), the space (1), the key and the value. It is a copy, because a caller's bytes may be part of
/// a much larger message that they would keep alive.
#[derive(Clone)]
pub struct Row(ByteView);

impl Row {
    /// The key must not be longer than [`KEY_MAX_BYTES`].
    pub fn new(space: Space, key: &[u8], value: Option<&[u8]>) -> Self {
        let mut head = SmallVec::<[u8; 128]>::new();
        head.extend_from_slice(&(key.len() as u16).to_le_bytes());
        head.extend_from_slice(&[u8::from(value.is_some()), space as u8]);
        head.extend_from_slice(key);
        Self(ByteView::fused(&head, value.unwrap_or_default()))
    }

    #[inline]
    fn value_at(&self) -> usize {
        KEY_AT + usize::from(u16::from_le_bytes([self.0[0], self.0[1]]))
    }

    #[inline]
    pub fn has_value(&self) -> bool {
        self.0[2] != 0
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.0[KEY_AT..self.value_at()]
    }

    #[inline]
    pub fn is_for(&self, space: Space, key: &[u8]) -> bool {
        self.0[SPACE_AT] == space as u8 && self.key() == key
    }

    /// Loads the row's first bytes into the processor's cache.
    pub fn touch(&self, lines: usize) {
        let lines = self.0.iter().step_by(CACHE_LINE_BYTES).take(lines);
        black_box(lines.fold(0, |all, byte| all | byte));
    }

    #[inline]
    pub fn value(&self) -> Option<Bytes> {
        self.has_value().then(|| Bytes::part_of(&self.0, self.value_at()..self.0.len()))
    }

    pub fn entry(&self) -> Entry {
        let value = self.has_value().then(|| self.0.slice(self.value_at()..));
        Entry { key: self.0.slice(KEY_AT..self.value_at()), value }
    }

    /// An eighth is added for the allocator's size classes.
    pub fn allocated_bytes(&self) -> usize {
        self.0.len() + self.0.len() / 8
    }

    /// The memory that keeping this row in a buffer takes.
    pub fn weight(&self) -> usize {
        self.allocated_bytes() + OVERHEAD_BYTES
    }
}
