//! How items are put together: in a part's frames, and in a restore's batches.

use anyhow::{Context, Result};
use countersign_kv::MAX_COMMAND_KEYS;
use countersign_types::codec;
use countersign_types::items::{CompressedItems, ItemView, Items};
use countersign_types::wire::MAX_MESSAGE_BYTES;

use super::limits::BATCH_BYTES;

/// What a frame of a part holds, under any encryption.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Packing {
    /// The releases before 0.4.0 read no other.
    Plain,
    Compressed,
}

impl Packing {
    pub fn pack(self, items: &Items) -> Vec<u8> {
        match self {
            Self::Plain => codec::encode(items),
            Self::Compressed => codec::encode(&items.compress()),
        }
    }

    pub fn unpack(self, frame: &[u8]) -> Result<Items> {
        match self {
            Self::Plain => Ok(codec::decode(frame)?),
            Self::Compressed => codec::decode::<CompressedItems>(frame)?
                .expand(MAX_MESSAGE_BYTES)
                .context("a piece cannot be expanded"),
        }
    }
}

/// Gathers items into batches that one command may hold, however small the frames that they came in.
#[derive(Default)]
pub struct Batches {
    pub full: Vec<Items>,
    pub open: Items,
}

impl Batches {
    #[inline]
    pub fn push(&mut self, item: ItemView) {
        self.open.push(item);
        if self.open.bytes().len() >= BATCH_BYTES || self.open.len() == MAX_COMMAND_KEYS {
            let next = Items::with_capacity(self.open.bytes().len() * 9 / 8);
            self.full.push(std::mem::replace(&mut self.open, next));
        }
    }
}

#[test]
fn a_batch_ends_at_either_bound_of_a_command() {
    let lengths = |count: usize, value: &[u8]| {
        let mut batches = Batches::default();
        (0..count).for_each(|_| batches.push(ItemView { key: b"k", id: None, value: Some(value) }));
        Vec::from_iter(batches.full.iter().chain([&batches.open]).map(Items::len))
    };
    assert_eq!(lengths(MAX_COMMAND_KEYS + 7, b""), [MAX_COMMAND_KEYS, 7]);
    assert_eq!(lengths(5, &vec![0; BATCH_BYTES / 2]), [2, 2, 1]);
}
