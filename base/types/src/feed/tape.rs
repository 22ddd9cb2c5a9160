//! The records of one entry, as its copies write them down, keep them and send them.

use super::{Change, Record, Stamp};
use crate::wire::MAX_ENTRY_MEMORY_BYTES;
use crate::wire::write::InPlace;
use crate::{Bytes, codec};

/// A run of optional [`Change`]s, in which a `None` ends each record.
#[derive(Debug, Default)]
pub struct Tape {
    bytes: Vec<u8>,
    /// Where the last whole record ends.
    ended: usize,
}

impl Tape {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ended: 0 }
    }

    #[inline]
    pub fn push(&mut self, change: Change<InPlace<'_>>) {
        codec::encode_into(&Some(change), &mut self.bytes);
    }

    /// A command that has changed nothing leaves no record.
    #[inline]
    pub fn end_record(&mut self) {
        if self.bytes.len() > self.ended {
            codec::encode_into(&None::<()>, &mut self.bytes);
            self.ended = self.bytes.len();
        }
    }

    /// Its whole records.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.ended]
    }

    /// Takes back all that was written since its [`Self::bytes`] had this length.
    pub fn rewind(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.ended = length;
    }

    /// `None` if no tape has these bytes.
    pub fn read(mut bytes: &[u8], stamp: Stamp, home: &Bytes, records: &mut Vec<Record>) -> Option<()> {
        let (mut part, mut changes) = (0, Vec::new());
        while !bytes.is_empty() {
            match codec::take_within(&mut bytes, &mut { MAX_ENTRY_MEMORY_BYTES }, usize::MAX)? {
                Some(change) => changes.push(change),
                None => {
                    records.push(Record {
                        stamp,
                        home: home.clone(),
                        part,
                        changes: std::mem::take(&mut changes),
                    });
                    part += 1;
                }
            }
        }
        changes.is_empty().then_some(())
    }
}
