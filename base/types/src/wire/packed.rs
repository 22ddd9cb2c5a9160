//! Lists that travel encoded.
//!
//! A turn's batch can have thousands of items. As a `Vec` they would all be allocated, left to fall out of the
//! processor's cache, and then fetched again to be used and freed. A [`Packed`] list encodes each item as it
//! is added and decodes each as it is wanted, so only the bytes are ever cold, and those lie in a row.

use std::cell::RefCell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{MAX_BATCH_MEMORY_BYTES, MAX_PACKED_ITEMS};
use crate::{Bytes, codec};

/// A thread keeps this many buffers for [`Packed::reused`], each of at most this size.
const SPARE_BUFFERS: usize = 16;
const SPARE_BUFFER_BYTES: usize = 128 << 10;

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
    /// The message that is being decoded. Serde gives a decoder no way to hand it to the value that is being made.
    static MESSAGE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// The lists that `decode` finds in `message` are slices of it, and keep all of it alive.
#[inline]
pub(super) fn in_place<R>(message: &Bytes, decode: impl FnOnce(&[u8]) -> R) -> R {
    MESSAGE.set(message.clone());
    let decoded = decode(message);
    MESSAGE.take();
    decoded
}

/// The encodings of `T`s, one after another. Those from another process may be anything.
#[derive(Clone)]
pub struct Packed<T>(Held, PhantomData<T>);

#[derive(Clone)]
enum Held {
    Growing { bytes: Vec<u8>, is_reused: bool },
    Received(Bytes),
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Self::Growing { bytes, is_reused: true } = self
            && bytes.capacity() <= SPARE_BUFFER_BYTES
        {
            bytes.clear();
            // A thread that is ending has no use for it.
            let _ = SPARE.try_with(|spare| {
                if spare.borrow().len() < SPARE_BUFFERS {
                    spare.borrow_mut().push(std::mem::take(bytes));
                }
            });
        }
    }
}

impl<T> Packed<T> {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Held::Growing { bytes: Vec::with_capacity(bytes), is_reused: false }, PhantomData)
    }

    /// For a batch that is sent in this turn. It has the buffer of an earlier one, and so seldom needs to grow.
    pub fn reused() -> Self {
        let bytes = SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(1 << 10));
        Self(Held::Growing { bytes, is_reused: true }, PhantomData)
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Held::Growing { bytes, .. } => bytes,
            Held::Received(view) => view,
        }
    }

    /// For adding whole items in their encoded form.
    #[inline]
    pub fn bytes_mut(&mut self) -> &mut Vec<u8> {
        if let Held::Received(view) = &self.0 {
            self.0 = Held::Growing { bytes: view.to_vec(), is_reused: false };
        }
        let Held::Growing { bytes, .. } = &mut self.0 else { unreachable!("it has just been made so") };
        bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    /// Adds a `T`, or a view that is encoded as one.
    #[inline]
    pub fn push(&mut self, item: &impl Serialize) {
        codec::encode_into(item, self.bytes_mut());
    }

    /// Adds whole items that are already encoded.
    #[inline]
    pub fn extend_encoded(&mut self, bytes: &[u8]) {
        self.bytes_mut().extend_from_slice(bytes);
    }

    /// A `part` that a view has borrowed from this. A long one keeps the whole message alive.
    #[inline]
    pub fn share(&self, part: &[u8]) -> Bytes {
        if let Held::Received(whole) = &self.0 { whole.slice_ref(part) } else { part.into() }
    }

    /// The items as `V`s, each with its encoding. They end at one that is malformed, or that passes a
    /// batch's bounds, just as if the rest had been lost on the way.
    #[inline]
    pub fn views<'a, V: Deserialize<'a>>(&'a self) -> impl Iterator<Item = (V, &'a [u8])> {
        codec::take_each(self.bytes(), MAX_BATCH_MEMORY_BYTES, usize::MAX).take(MAX_PACKED_ITEMS)
    }
}

impl<T: DeserializeOwned> Packed<T> {
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.views().map(|(item, _)| item)
    }
}

impl<T> PartialEq for Packed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl<T> Eq for Packed<T> {}

impl<T> Hash for Packed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.bytes().hash(hasher);
    }
}

impl<T> Serialize for Packed<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes())
    }
}

impl<'de, T> Deserialize<'de> for Packed<T> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let part = <&[u8]>::deserialize(from)?;
        Ok(Self(Held::Received(MESSAGE.with_borrow(|message| message.slice_ref(part))), PhantomData))
    }
}

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<T: Serialize> FromIterator<T> for Packed<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut packed = Self::default();
        items.into_iter().for_each(|item| packed.push(&item));
        packed
    }
}

impl<T: Serialize> From<Vec<T>> for Packed<T> {
    fn from(items: Vec<T>) -> Self {
        items.into_iter().collect()
    }
}

impl<T: DeserializeOwned + fmt::Debug> fmt::Debug for Packed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_shares_its_message_and_its_items_do_not() {
        let frame = Bytes::from(codec::encode(&Packed::from(vec![Bytes::from(vec![7; 99])])));
        let is_shared = |value: &[u8]| frame.element_offset(&value[0]).is_some();
        let packed: Packed<Bytes> = in_place(&frame, |bytes| codec::decode(bytes)).unwrap();
        assert!(is_shared(packed.bytes()));
        assert_eq!(packed.iter().filter(|item| *item == [7; 99] && !is_shared(item)).count(), 1);
    }

    #[test]
    fn the_items_end_at_a_malformed_one() {
        let mut packed = Packed::from(vec![Some(1_u8), None]);
        packed.extend_encoded(&[2]);
        packed.push(&Some(3_u8));
        assert_eq!(packed.iter().collect::<Vec<_>>(), [Some(1), None]);
    }

    /// Each empty string takes one byte on the wire and dozens in memory.
    #[test]
    fn the_items_together_cannot_swell_in_memory_beyond_what_a_message_may() {
        let packed =
            Packed::from(vec![vec![Bytes::new(); MAX_BATCH_MEMORY_BYTES / size_of::<Bytes>() * 2 / 5]; 3]);
        assert_eq!(packed.iter().count(), 2);
    }
}
