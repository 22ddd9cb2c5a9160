//! One effect that stands for all the rows of a restore's batch.
//!
//! A copy hashes, indexes and frees each effect of an entry, which for these rows would cost more than storing them. It need
//! not: clients are refused the keys, and nothing more is worked out until the entry is applied.
//!
//! The effect is of [`Space::Meta`], which no range owns. So no entry can state one, and only a batch's own items make it.

use std::borrow::Cow;

use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::items::{ItemView, Items};
use countersign_types::{Bytes, Span, codec};

use crate::backup;

pub struct Bulk<'a> {
    /// It has the keys of all its items.
    pub span: Span,
    pub count: usize,
    items: &'a [u8],
}

/// Each of the items must lie in `span`, and have a value.
pub(crate) fn effect(span: &Span, items: &Items) -> Effect {
    let key = codec::with_encoding(&(span, items.len()), Bytes::copy_from_slice);
    Effect { space: Space::Meta, key, value: Some(items.bytes().into()) }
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

    /// The rows as they are stored.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (Space, Bytes, &'a [u8])> + use<'a> {
        ItemView::each(self.items).filter_map(|(item, _)| {
            let (space, key) = backup::place_of(item);
            Some((space, key, item.value?))
        })
    }
}

/// How many rows an entry with these effects changes.
#[inline]
pub fn row_count(effects: &[Effect]) -> usize {
    Bulk::among(effects).map_or(effects.len(), |bulk| bulk.count)
}

/// The same effects, with one for each row.
pub fn spelled_out(effects: &[Effect]) -> Cow<'_, [Effect]> {
    let effect = |(space, key, value): (_, _, &[u8])| Effect { space, key, value: Some(value.into()) };
    Bulk::among(effects).map_or(effects.into(), |bulk| bulk.rows().map(effect).collect())
}
