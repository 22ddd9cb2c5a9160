//! One effect that stands for all the rows of a restore's batch.
//!
//! A copy hashes, indexes and frees each effect of an entry, which for these rows would cost more than storing them. It need
//! not: clients are refused the keys, and nothing more is worked out until the entry is applied.
//!
//! The effect is of [`Space::Meta`], which no range owns. So no entry can state one, and only a batch's own items make it.

use std::borrow::Cow;

use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::items::ItemView;
use countersign_types::{Bytes, Span, codec};

use crate::once;

pub struct Bulk<'a> {
    /// It has the keys of all its items.
    pub span: Span,
    pub count: usize,
    items: &'a [u8],
}

/// Each of the encoded items must lie in `span`, and have a value.
pub(crate) fn effect(span: &Span, count: usize, items: Bytes) -> Effect {
    let key = codec::with_encoding(&(span, count), Bytes::copy_from_slice);
    Effect { space: Space::Meta, key, value: Some(items) }
}

impl<'a> Bulk<'a> {
    /// It is always its entry's only effect.
    #[inline]
    pub fn among(effects: &'a [Effect<impl AsRef<[u8]>>]) -> Option<Self> {
        let [Effect { space: Space::Meta, key, value: Some(items) }] = effects else { return None };
        Self::decode(key.as_ref(), items.as_ref())
    }

    #[cold]
    fn decode(key: &[u8], items: &'a [u8]) -> Option<Self> {
        codec::decode(key).ok().map(|(span, count)| Self { span, count, items })
    }

    /// Lends `take` the rows as they are stored, in stretches that ascend within one space.
    pub(crate) fn each_stretch(&self, mut take: impl FnMut(Space, &[(&[u8], &[u8])])) {
        let (mut id_keys, mut items) = (Vec::new(), Vec::with_capacity(self.count));
        for (ItemView { key, id, value }, _) in ItemView::each(self.items) {
            let start = id_keys.len();
            id.into_iter().for_each(|id| once::push_key(key, id, &mut id_keys));
            items.push((key, id.map(|_| start..id_keys.len()), value.unwrap_or_default()));
        }
        for items in items.chunk_by(|(_, one, _), (_, other, _)| one.is_some() == other.is_some()) {
            let space = if items[0].1.is_some() { Space::Once } else { Space::Data };
            let rows =
                items.iter().map(|(key, id, value)| (id.clone().map_or(*key, |id| &id_keys[id]), *value));
            Vec::from_iter(rows)
                .chunk_by(|lower, upper| lower.0 < upper.0)
                .for_each(|rows| take(space, rows));
        }
    }
}

pub(crate) fn effect_of(space: Space, &(key, value): &(&[u8], &[u8])) -> Effect {
    Effect { space, key: key.into(), value: Some(value.into()) }
}

/// How many rows an entry with these effects changes.
#[inline]
pub fn row_count(effects: &[Effect]) -> usize {
    Bulk::among(effects).map_or(effects.len(), |bulk| bulk.count)
}

/// The same effects, with one for each row.
pub fn spelled_out(effects: &[Effect]) -> Cow<'_, [Effect]> {
    let Some(bulk) = Bulk::among(effects) else { return effects.into() };
    let mut each = Vec::with_capacity(bulk.count);
    bulk.each_stretch(|space, rows| each.extend(rows.iter().map(|row| effect_of(space, row))));
    each.into()
}
