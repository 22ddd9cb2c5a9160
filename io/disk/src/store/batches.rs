//! Rows that came sorted and in bulk, and stay so until their checkpoint writes them straight into tables.
//!
//! In the [`Log`](super::log::Log) each would be hashed, copied twice and sorted again. No two batches overlap, and a batch
//! has no key that the log had before it. So the log's row is always the newer.

use std::ops::Bound;
use std::sync::Arc;

use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};
use imbl::OrdMap;

use super::erased::Stamp;
use super::key::compare;

/// Less is as cheap row by row.
const LEAST_BYTES: usize = if cfg!(test) { 4 << 10 } else { 64 << 10 };

pub struct Batch {
    /// Each key and then its value.
    bytes: Box<[u8]>,
    /// Where each key begins, where its value does, and where that ends.
    places: Box<[[u32; 3]]>,
    pub stamp: Stamp,
}

impl Batch {
    /// The keys must ascend. `None` if the rows are too few, or too many.
    pub fn new(rows: &[(&[u8], &[u8])], stamp: Stamp) -> Option<Self> {
        let length = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let mut bytes =
            (LEAST_BYTES..=u32::MAX as usize).contains(&length).then(|| Vec::with_capacity(length))?;
        let add = |&(key, value): &(&[u8], &[u8])| {
            [&[], key, value].map(|part| {
                bytes.extend_from_slice(part);
                bytes.len() as u32
            })
        };
        let places = rows.iter().map(add).collect();
        Some(Self { bytes: bytes.into(), places, stamp })
    }

    #[inline]
    fn row(&self, &[key, value, end]: &[u32; 3]) -> (&[u8], &[u8]) {
        self.bytes[key as usize..end as usize].split_at((value - key) as usize)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.places.iter().map(|place| self.row(place))
    }

    fn count_before(&self, key: &[u8]) -> usize {
        self.places.partition_point(|place| compare(self.row(place).0, key).is_lt())
    }

    pub fn first_key(&self) -> &[u8] {
        self.row(&self.places[0]).0
    }

    fn last_key(&self) -> &[u8] {
        self.row(&self.places[self.places.len() - 1]).0
    }

    pub fn span(&self) -> Span {
        Span { start: self.first_key().into(), end: Some(successor(self.last_key())) }
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.places)
    }
}

/// A clone takes constant time.
#[derive(Clone, Default)]
pub struct Batches(Option<Arc<Filed>>);

#[derive(Clone, Default)]
struct Filed {
    /// By their last keys.
    spaces: [OrdMap<Bytes, Arc<Batch>>; Space::COUNT],
    bytes: usize,
    keys: u64,
}

impl Batches {
    /// The memory that they take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.bytes)
    }

    /// Those of [`Space::Data`].
    pub fn keys(&self) -> u64 {
        self.0.as_ref().map_or(0, |it| it.keys)
    }

    /// It must overlap no other.
    pub fn add(&mut self, space: Space, batch: Arc<Batch>) {
        let filed = Arc::make_mut(self.0.get_or_insert_default());
        filed.bytes += batch.weight();
        filed.keys += if space == Space::Data { batch.places.len() as u64 } else { 0 };
        filed.spaces[space as usize].insert(batch.last_key().into(), batch);
    }

    /// Those that have this key or a later one, in order.
    fn from<'a>(&'a self, space: Space, key: &[u8]) -> impl Iterator<Item = &'a Arc<Batch>> + use<'a> {
        let later = |it: &'a Arc<Filed>| {
            it.spaces[space as usize].range((Bound::Included(Bytes::from(key)), Bound::Unbounded))
        };
        self.0.as_ref().map(later).into_iter().flatten().map(|(_, batch)| batch)
    }

    /// In order.
    pub fn overlapping(&self, space: Space, span: &Span) -> Vec<&Arc<Batch>> {
        self.from(space, &span.start).take_while(|batch| span.ends_after(batch.first_key())).collect()
    }

    pub fn within(&self, spans: &[(Space, Span)]) -> Self {
        let mut some = Self::default();
        for (space, span) in spans {
            self.overlapping(*space, span).into_iter().for_each(|batch| some.add(*space, batch.clone()));
        }
        some
    }

    #[inline]
    pub fn get(&self, space: Space, key: &[u8]) -> Option<(&[u8], Stamp)> {
        self.0.as_ref()?;
        let batch = self.from(space, key).next()?;
        let (found, value) = batch.row(&batch.places[batch.count_before(key)]);
        (found == key).then_some((value, batch.stamp))
    }

    /// `None` if none overlaps the span, which must not be empty.
    pub fn scan<'a>(
        &'a self,
        (space, span, reverse): (Space, &Span, bool),
    ) -> Option<impl Iterator<Item = (&'a [u8], &'a [u8], Stamp)> + use<'a>> {
        self.0.as_ref()?;
        let (batches, span) =
            (Some(self.overlapping(space, span)).filter(|it| !it.is_empty())?, span.clone());
        let mut rows = batches.into_iter().flat_map(move |batch| {
            let end = span.end.as_ref().map_or(batch.places.len(), |end| batch.count_before(end));
            let places = batch.places[batch.count_before(&span.start)..end].iter();
            places.map(|place| batch.row(place)).map(|(key, value)| (key, value, batch.stamp))
        });
        Some(std::iter::from_fn(move || if reverse { rows.next_back() } else { rows.next() }))
    }
}
