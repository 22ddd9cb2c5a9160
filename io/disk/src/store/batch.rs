//! Many rows in one allocation, for data that is copied in bulk.

use std::ops::Range;

use byteview::ByteView;
use countersign_types::{Bytes, Span};

use super::erased::Stamp;
use super::table::Entry;

/// Its place in a tree, the bounds of its span, and its allocations' headers.
const OVERHEAD_BYTES: usize = 256;

/// Where a row lies in the batch's bytes: its key, then its value.
struct Place {
    key_at: u32,
    value_at: u32,
    end: u32,
}

impl Place {
    fn key(&self) -> Range<usize> {
        self.key_at as usize..self.value_at as usize
    }

    fn value(&self) -> Range<usize> {
        self.value_at as usize..self.end as usize
    }
}

/// Rows within one span, in order.
pub struct Batch {
    pub span: Span,
    pub stamp: Stamp,
    bytes: ByteView,
    places: Vec<Place>,
}

impl Batch {
    /// Keys must ascend within the span.
    pub fn new(span: Span, rows: &[(Bytes, Bytes)], stamp: Stamp) -> Self {
        let length: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        assert!(u32::try_from(length).is_ok(), "a batch is at most a few megabytes");
        let (mut bytes, mut at) = (ByteView::builder(length), 0);
        let target: &mut [u8] = &mut bytes;
        let mut append = |part: &[u8]| {
            target[at..at + part.len()].copy_from_slice(part);
            at += part.len();
            at as u32
        };
        let place = |(key, value): &(Bytes, Bytes)| Place {
            key_at: append(&[]),
            value_at: append(key),
            end: append(value),
        };
        let places = rows.iter().map(place).collect();
        Self { span, stamp, bytes: bytes.freeze(), places }
    }

    fn key(&self, place: &Place) -> &[u8] {
        &self.bytes[place.key()]
    }

    pub fn rows(&self) -> usize {
        self.places.len()
    }

    fn count_before(&self, key: &[u8]) -> usize {
        self.places.partition_point(|place| self.key(place) < key)
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let place = self.places.get(self.count_before(key)).filter(|place| self.key(place) == key)?;
        Some(&self.bytes[place.value()])
    }

    /// The span must not be empty.
    pub fn scan<'a>(&'a self, span: &Span) -> impl DoubleEndedIterator<Item = Entry> + use<'a> {
        let end = span.end.as_ref().map_or(self.places.len(), |end| self.count_before(end));
        self.places[self.count_before(&span.start)..end].iter().map(|place| Entry {
            key: self.bytes.slice(place.key()),
            value: Some(self.bytes.slice(place.value())),
        })
    }

    /// The memory that keeping this batch takes. An eighth is added for the allocator's size classes.
    pub fn weight(&self) -> usize {
        let bytes = self.bytes.len() + size_of_val(&*self.places);
        bytes + bytes / 8 + OVERHEAD_BYTES
    }
}
