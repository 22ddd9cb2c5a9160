//! Lists of a backup's [`Item`]s, which stay in their encoding from a node's scan to the backup's file and back.
//!
//! A ledger has five thousand in each MB. Allocating and freeing them at every stop cost more than reading them did.

use std::fmt;

use byteview::ByteView;
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::command::Item;
use crate::{Bytes, codec};

/// An [`Item`] where it lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemView<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    #[serde(borrow, with = "serde_bytes")]
    pub id: Option<&'a [u8]>,
    #[serde(borrow, with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
}

impl<'a> ItemView<'a> {
    /// The items that are encoded one after another, each with its encoding, up to the first that is malformed.
    #[inline]
    pub fn each(mut rest: &'a [u8]) -> impl Iterator<Item = (Self, &'a [u8])> {
        std::iter::from_fn(move || {
            let (start, item) = (rest, Self::take(&mut rest)?);
            Some((item, &start[..start.len() - rest.len()]))
        })
    }

    #[inline(always)]
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        #[inline(always)]
        fn string<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
            let length = codec::take_number::<u32>(rest)?;
            rest.split_off(..length as usize)
        }
        #[inline(always)]
        fn optional<'a>(rest: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
            match rest.split_off_first()? {
                0 => Some(None),
                1 => string(rest).map(Some),
                _ => None,
            }
        }
        Some(Self { key: string(rest)?, id: optional(rest)?, value: optional(rest)? })
    }
}

impl Item {
    #[inline]
    pub fn view(&self) -> ItemView<'_> {
        ItemView { key: &self.key, id: self.id.as_deref(), value: self.value.as_deref() }
    }
}

impl From<ItemView<'_>> for Item {
    fn from(ItemView { key, id, value }: ItemView) -> Self {
        Self { key: key.into(), id: id.map(Into::into), value: value.map(Into::into) }
    }
}

/// It is encoded as a `Vec<Item>` is.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Items {
    count: usize,
    bytes: Vec<u8>,
}

impl Items {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { count: 0, bytes: Vec::with_capacity(bytes) }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Their encodings, one after another.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    #[inline]
    pub fn push(&mut self, item: ItemView) {
        self.count += 1;
        codec::encode_into(&item, &mut self.bytes);
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = ItemView<'_>> {
        ItemView::each(&self.bytes).map(|(item, _)| item)
    }

    /// Those that stay are moved only if an earlier one goes.
    #[inline]
    pub fn retain(&mut self, mut is_kept: impl FnMut(ItemView) -> bool) {
        let (mut read, mut written) = (0, 0);
        while let Some((item, encoding)) = { ItemView::each(&self.bytes[read..]).next() } {
            let (length, is_kept) = (encoding.len(), is_kept(item));
            if is_kept && written < read {
                self.bytes.copy_within(read..read + length, written);
            }
            (read, written) = (read + length, written + usize::from(is_kept) * length);
            self.count -= usize::from(!is_kept);
        }
        self.bytes.truncate(written);
    }

    pub fn to_vec(&self) -> Vec<Item> {
        self.iter().map(Item::from).collect()
    }

    pub fn compress(&self) -> CompressedItems {
        let packed = lz4_flex::block::compress(&self.bytes).into();
        CompressedItems { count: self.count, plain_bytes: self.bytes.len(), packed }
    }
}

impl<'a> FromIterator<ItemView<'a>> for Items {
    fn from_iter<I: IntoIterator<Item = ItemView<'a>>>(all: I) -> Self {
        let mut items = Self::default();
        all.into_iter().for_each(|item| items.push(item));
        items
    }
}

impl fmt::Debug for Items {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_vec().fmt(formatter)
    }
}

impl Serialize for Items {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.count))?;
        self.iter().try_for_each(|item| list.serialize_element(&item))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Items {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Items {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of items")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(item) = list.next_element()? {
            self.push(item);
        }
        Ok(self)
    }
}

/// [`Items`] in LZ4, as backups store them and restores log them. Those from another process may be anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompressedItems {
    pub count: usize,
    pub plain_bytes: usize,
    packed: Bytes,
}

impl CompressedItems {
    /// `None` unless they are just as many and as long as they claim, and no longer than `most_bytes`.
    pub fn expand(&self, most_bytes: usize) -> Option<Items> {
        let mut bytes = (self.plain_bytes <= most_bytes).then(|| vec![0; self.plain_bytes])?;
        self.expand_into(&mut bytes, |_| {}).then_some(Items { count: self.count, bytes })
    }

    /// The same for their encodings, one after another. It shows each to `look`.
    #[inline]
    pub fn encodings(&self, most_bytes: usize, look: impl FnMut(ItemView)) -> Option<Bytes> {
        let mut bytes = (self.plain_bytes <= most_bytes).then(|| ByteView::builder(self.plain_bytes))?;
        self.expand_into(&mut bytes, look).then(|| bytes.freeze().into())
    }

    #[inline]
    fn expand_into(&self, bytes: &mut [u8], mut look: impl FnMut(ItemView)) -> bool {
        let is_whole =
            lz4_flex::block::decompress_into(&self.packed, bytes).is_ok_and(|it| it == bytes.len());
        let add = |(count, sum), (item, encoding): (ItemView, &[u8])| {
            look(item);
            (count + 1, sum + encoding.len())
        };
        is_whole && ItemView::each(bytes).fold((0, 0), add) == (self.count, bytes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list() -> Vec<Item> {
        let item = |number: usize| Item {
            key: format!("key:{number}").into(),
            id: number.is_multiple_of(3).then(|| "id".into()),
            value: (number != 4).then(|| vec![7; number * number * 9].into()),
        };
        (0..50).map(item).collect()
    }

    #[test]
    fn they_are_encoded_as_a_list_of_items_is() {
        let (list, items) = (list(), Items::from_iter(list().iter().map(Item::view)));
        assert_eq!(codec::encode(&items), codec::encode(&list));
        assert_eq!(codec::decode::<Items>(&codec::encode(&list)).unwrap().to_vec(), list);
        assert!(ItemView::each(items.bytes()).map(|(_, it)| it.to_vec()).eq(list.iter().map(codec::encode)));
    }

    #[test]
    fn any_of_them_can_be_left_out() {
        let (mut list, mut items) = (list(), Items::from_iter(list().iter().map(Item::view)));
        list.retain(|it| it.key[4] != b'2');
        items.retain(|it| it.key[4] != b'2');
        assert_eq!((items.len(), items.to_vec()), (39, list));
    }

    #[test]
    fn compressed_ones_expand_only_to_what_they_claim() {
        let items = Items::from_iter(list().iter().map(Item::view));
        let (sound, bytes) = (items.compress(), items.bytes().len());
        assert_eq!([sound.expand(bytes), sound.expand(bytes - 1)], [Some(items.clone()), None]);
        let with_tail = Items { bytes: [items.bytes(), &[9]].concat(), ..items }.compress();
        for false_one in [
            CompressedItems { count: 49, ..sound.clone() },
            CompressedItems { plain_bytes: bytes + 1, ..sound.clone() },
            CompressedItems { plain_bytes: bytes - 1, ..sound },
            with_tail,
        ] {
            assert_eq!(false_one.expand(usize::MAX), None);
        }
    }
}
