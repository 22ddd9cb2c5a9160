//! Lists that travel encoded.
//!
//! A turn's batch can have thousands of items. As a `Vec` they would all be allocated, left to fall out of the
//! processor's cache, and then fetched again to be used and freed. A [`Packed`] list encodes each item as it
//! is added and decodes each as it is wanted, so only the bytes are ever cold, and those lie in a row.

use std::fmt;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{MAX_BATCH_ITEMS, MAX_BATCH_MEMORY_BYTES, MAX_PACKED_ITEMS};
use crate::codec;

/// The encodings of `T`s, one after another. Those from another process may be anything.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packed<T> {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    #[serde(skip)]
    item: PhantomData<T>,
}

impl<T> Packed<T> {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), item: PhantomData }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Adds a `T`, or a view that is encoded as one.
    pub fn push(&mut self, item: &impl Serialize) {
        codec::encode_into(item, &mut self.bytes);
    }

    /// Adds whole items that are already encoded.
    pub fn extend_encoded(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// The items as `V`s, each with its encoding. They end at one that is malformed, or that passes a
    /// batch's bounds, just as if the rest had been lost on the way.
    pub fn views<'a, V: Deserialize<'a>>(&'a self) -> impl Iterator<Item = (V, &'a [u8])> {
        codec::take_each(&self.bytes, MAX_BATCH_MEMORY_BYTES, usize::MAX).take(MAX_PACKED_ITEMS)
    }
}

impl<T: DeserializeOwned> Packed<T> {
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.views().map(|(item, _)| item)
    }

    /// The same for items that are each work to do, and that may each take this much memory.
    pub fn batch(&self, item_bytes: usize) -> impl Iterator<Item = T> {
        codec::take_each(&self.bytes, MAX_BATCH_MEMORY_BYTES, item_bytes)
            .take(MAX_BATCH_ITEMS)
            .map(|(item, _)| item)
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
    use crate::Bytes;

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
