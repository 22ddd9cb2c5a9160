//! A key and its value, as the cache holds them.

use byteview::ByteView;
use countersign_types::Bytes;
use countersign_types::disk::Space;
use smallvec::SmallVec;

use super::key::Key;

const KEY_AT: usize = 4;

/// One allocation: the key's length (2 bytes), the space (1), whether there is a value (1), the key and the value. It
/// is a copy, because a caller's bytes may be part of a much larger message that they would keep alive.
pub struct Row(ByteView);

fn header(key: Key<'_>, has_value: bool) -> [u8; KEY_AT] {
    (key.bytes.len() as u32 | (key.space as u32) << 16 | u32::from(has_value) << 24).to_le_bytes()
}

impl Row {
    /// The key must not be longer than [`KEY_MAX_BYTES`](super::key::KEY_MAX_BYTES).
    pub fn new(key: Key<'_>, value: Option<&[u8]>) -> Self {
        let mut head = SmallVec::<[u8; 128]>::from_slice(&header(key, value.is_some()));
        head.extend_from_slice(key.bytes);
        Self(ByteView::fused(&head, value.unwrap_or_default()))
    }

    /// Becomes this row. It keeps its memory if that has the right length, and no reply holds on to it.
    pub fn set(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        if self.0.len() == Self::length(key, value)
            && let Some(mut bytes) = self.0.get_mut()
        {
            let (head, rest) = bytes.split_at_mut(KEY_AT);
            let (old_key, old_value) = rest.split_at_mut(key.bytes.len());
            head.copy_from_slice(&header(key, value.is_some()));
            old_key.copy_from_slice(key.bytes);
            return old_value.copy_from_slice(value.unwrap_or_default());
        }
        *self = Self::new(key, value);
    }

    pub fn length(key: Key<'_>, value: Option<&[u8]>) -> usize {
        KEY_AT + key.bytes.len() + value.map_or(0, <[u8]>::len)
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn key(&self) -> Key<'_> {
        let length = usize::from(u16::from_le_bytes([self.0[0], self.0[1]]));
        Key::new(Space::ALL[usize::from(self.0[2])], &self.0[KEY_AT..][..length])
    }

    #[inline]
    pub fn is_for(&self, key: Key<'_>) -> bool {
        let bytes = self.bytes();
        bytes[..3] == header(key, false)[..3] && bytes[KEY_AT..].get(..key.bytes.len()) == Some(key.bytes)
    }

    /// It must [be for](Self::is_for) this key.
    #[inline(always)]
    pub fn value(&self, key: Key<'_>) -> Option<Bytes> {
        (self.0[3] != 0).then(|| Bytes::part_of(&self.0, KEY_AT + key.bytes.len()..self.0.len()))
    }
}
