//! Keys and values in memory.
//!
//! A request's key is decoded, compared and dropped on several machines, and allocating for it cost more than all
//! of those. So a usual key lies inside its [`Bytes`], and only longer strings are shared.

use std::borrow::{Borrow, Cow};
use std::cell::RefCell;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};

use byteview::ByteView;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A UUID as text with a short prefix fits, and the whole takes 48 bytes.
const INLINE_BYTES: usize = 46;

/// A decoded string of up to this many lines of the processor's cache has a buffer that can be used again.
const REUSED_LINES: usize = 20;
const LINE_BYTES: usize = 64;
/// What a buffer's count of references takes of its first line.
const COUNT_BYTES: usize = 8;
/// A thread keeps this much in such buffers of each size.
const SPARE_BYTES: usize = 128 << 10;

thread_local! {
    static SPARE: RefCell<[Vec<ByteView>; REUSED_LINES]> = const { RefCell::new([const { Vec::new() }; _]) };
}

/// A string of bytes that does not change, and is cheap to clone.
#[derive(Clone)]
pub struct Bytes(Held);

#[derive(Clone)]
enum Held {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Shared(ByteView),
    Reusable { length: u32, buffer: ByteView },
}

impl Bytes {
    pub const fn new() -> Self {
        Self(Held::Inline { length: 0, bytes: [0; INLINE_BYTES] })
    }

    #[inline]
    pub fn copy_from_slice(slice: &[u8]) -> Self {
        if slice.len() > INLINE_BYTES {
            return Self(Held::Shared(ByteView::new(slice)));
        }
        let mut bytes = [0; INLINE_BYTES];
        bytes[..slice.len()].copy_from_slice(slice);
        Self(Held::Inline { length: slice.len() as u8, bytes })
    }

    /// The allocator hands out memory that was freed long ago, and filling that waits for main memory. The buffer that was
    /// last [given back](Self::give_back) is still cached.
    #[inline]
    fn decoded(slice: &[u8]) -> Self {
        let size = (slice.len() + COUNT_BYTES - 1) / LINE_BYTES;
        if slice.len() <= INLINE_BYTES || size >= REUSED_LINES {
            return Self::copy_from_slice(slice);
        }
        let new = || ByteView::with_size((size + 1) * LINE_BYTES - COUNT_BYTES);
        let mut buffer = SPARE.with_borrow_mut(|spare| spare[size].pop()).unwrap_or_else(new);
        buffer.get_mut().expect("no one else has it")[..slice.len()].copy_from_slice(slice);
        Self(Held::Reusable { length: slice.len() as u32, buffer })
    }

    /// Drops a string that has just been read, and keeps its buffer for the next that this thread decodes.
    #[inline]
    pub fn give_back(self) {
        if let Held::Reusable { buffer, .. } = self.0
            && buffer.ref_count() == 1
        {
            SPARE.with_borrow_mut(|spare| {
                let same = &mut spare[buffer.len() / LINE_BYTES];
                if same.len() * buffer.len() < SPARE_BYTES {
                    same.push(buffer);
                }
            });
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self[..].len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A copy that keeps no larger buffer alive.
    #[inline]
    pub fn kept(&self) -> Self {
        Self::copy_from_slice(self)
    }

    /// A long part keeps the whole alive.
    #[inline]
    pub fn slice(&self, range: Range<usize>) -> Self {
        match &self.0 {
            Held::Shared(view) if range.len() > INLINE_BYTES => Self(Held::Shared(view.slice(range))),
            _ => Self::copy_from_slice(&self[range]),
        }
    }

    /// The same for a `part` that was borrowed from this. Any other is copied.
    #[inline]
    pub fn slice_ref(&self, part: &[u8]) -> Self {
        match part.first().and_then(|first| self.element_offset(first)) {
            Some(start) => self.slice(start..start + part.len()),
            None => Self::copy_from_slice(part),
        }
    }

    /// Takes off the first `length` bytes.
    pub fn split_to(&mut self, length: usize) -> Self {
        let front = self.slice(0..length);
        *self = self.slice(length..self.len());
        front
    }
}

impl Default for Bytes {
    fn default() -> Self {
        Self::new()
    }
}

impl Deref for Bytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Held::Inline { length, bytes } => &bytes[..usize::from(*length).min(INLINE_BYTES)],
            Held::Shared(view) => view,
            Held::Reusable { length, buffer } => &buffer[..*length as usize],
        }
    }
}

impl AsRef<[u8]> for Bytes {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Borrow<[u8]> for Bytes {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Hash for Bytes {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl<T: AsRef<[u8]> + ?Sized> PartialEq<T> for Bytes {
    #[inline]
    fn eq(&self, other: &T) -> bool {
        self[..] == *other.as_ref()
    }
}

impl PartialEq<Bytes> for [u8] {
    fn eq(&self, other: &Bytes) -> bool {
        *self == other[..]
    }
}

impl Eq for Bytes {}

impl<T: AsRef<[u8]> + ?Sized> PartialOrd<T> for Bytes {
    #[inline]
    fn partial_cmp(&self, other: &T) -> Option<Ordering> {
        Some(self[..].cmp(other.as_ref()))
    }
}

impl Ord for Bytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl fmt::Debug for Bytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "b\"{}\"", self.escape_ascii())
    }
}

macro_rules! copy_from {
    ($($source:ty),*) => {$(
        impl From<$source> for Bytes {
            #[inline]
            fn from(source: $source) -> Self {
                Self::copy_from_slice(source.as_ref())
            }
        }
    )*};
}

copy_from!(&[u8], &str, Vec<u8>, String);

impl From<ByteView> for Bytes {
    #[inline]
    fn from(view: ByteView) -> Self {
        Self(Held::Shared(view))
    }
}

impl From<Bytes> for Vec<u8> {
    fn from(bytes: Bytes) -> Self {
        bytes.to_vec()
    }
}

impl FromIterator<u8> for Bytes {
    fn from_iter<I: IntoIterator<Item = u8>>(bytes: I) -> Self {
        Vec::from_iter(bytes).into()
    }
}

impl Serialize for Bytes {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Bytes {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return serde_bytes::deserialize(from).map(|bytes: Cow<'de, [u8]>| Self::copy_from_slice(&bytes));
        }
        <&[u8]>::deserialize(from).map(Self::decoded)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::codec;

    #[test]
    fn a_buffer_is_used_again_only_once_its_last_clone_is_given_back() {
        let decoded =
            |byte, length| codec::decode::<Bytes>(&codec::encode(&Bytes::from(vec![byte; length]))).unwrap();
        let first = decoded(1, 110);
        let (kept, place) = (first.clone(), first.as_ptr());
        first.give_back();
        let second = decoded(2, 100);
        assert_eq!((&kept[..], &second[..]), (&[1; 110][..], &[2; 100][..]));
        kept.give_back();
        let third = decoded(3, 90);
        assert_eq!((third.as_ptr(), &third[..]), (place, &[3; 90][..]));
    }

    #[test]
    fn short_and_long_strings_behave_as_their_slices_do() {
        let text: Vec<u8> = (1..=2 * INLINE_BYTES as u8 + 2).collect();
        for length in 0..text.len() {
            let mut rest = Bytes::from(&text[..]);
            let front = rest.split_to(length);
            assert_eq!((&front[..], &rest[..]), text.split_at(length));
            assert!(front < text[..=length]);
            assert!(HashSet::from([front.clone()]).contains(&text[..length]));
            assert_eq!(codec::encode(&front), codec::encode(&text[..length]));
            assert_eq!(codec::decode(&codec::encode(&front)), Ok(front));
        }
    }
}
