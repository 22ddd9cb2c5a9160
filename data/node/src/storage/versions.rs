//! Which rows of the store are this node's versions of disputed rows.
//!
//! A copy that applies the opening of a dispute has a version, even if that is that there is no such row. A copy that
//! learns of the dispute from an image has none. The marks are the node's, since a version must outlast its copy: no
//! image and no emptying of the trash touches a marked row.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::dispute::Dispute;
use countersign_types::{Hash, Span, codec};

/// Sets these rows apart from the other series of [`Space::Kept`].
const SERIES: u8 = 0xfc;

/// Each with the bounds of the copy that held it first.
#[derive(Default)]
pub struct Versions(BTreeMap<Dispute, Span>);

fn key(dispute: &Dispute) -> Vec<u8> {
    [&[SERIES][..], &Hash::of("dispute", dispute).0].concat()
}

impl Versions {
    /// A row that lay in a damaged part of the store is no longer a version.
    pub fn open(store: &mut dyn Store, damage: &[(Space, Span)]) -> Result<Self, DiskError> {
        let mut versions = Self::default();
        store.scan(Space::Kept, &Span::prefixed(&[SERIES]), false, &mut |_, mark| {
            versions.0.extend(mark.and_then(|mark| codec::decode::<(Dispute, Span)>(mark).ok()));
            true
        })?;
        let is_hit = |it: &&Dispute| {
            damage.iter().any(|(space, span)| *space == it.row.space && span.contains(&it.row.key))
        };
        let lost = Vec::from_iter(versions.all().filter(is_hit).cloned());
        lost.iter().for_each(|dispute| _ = versions.unmark(dispute, store));
        Ok(versions)
    }

    pub fn all(&self) -> impl Iterator<Item = &Dispute> {
        self.0.keys()
    }

    pub fn with_bounds(&self) -> impl Iterator<Item = (&Dispute, &Span)> {
        self.0.iter()
    }

    pub fn bounds(&self, dispute: &Dispute) -> Option<&Span> {
        self.0.get(dispute)
    }

    pub fn has(&self, dispute: &Dispute) -> bool {
        self.0.contains_key(dispute)
    }

    pub fn within(&self, bounds: &Span) -> impl Iterator<Item = &Dispute> {
        self.all().filter(|it| kv::span_in(it.row.space, bounds).contains(&it.row.key))
    }

    pub fn mark(&mut self, dispute: Dispute, bounds: &Span, store: &mut dyn Store) {
        store.write(Space::Kept, &key(&dispute), Some(&codec::encode(&(&dispute, bounds))));
        self.0.insert(dispute, bounds.clone());
    }

    /// Returns bounds that hold the row, if it was marked.
    pub fn unmark(&mut self, dispute: &Dispute, store: &mut dyn Store) -> Option<Span> {
        self.0.remove(dispute).inspect(|_| store.write(Space::Kept, &key(dispute), None))
    }

    /// Earlier formats had no marks. A whole copy that has the row has a version, since an image would have deleted
    /// any other.
    pub fn mark_unmarked(
        &mut self,
        (disputes, bounds): (&[Dispute], &Span),
        store: &mut dyn Store,
    ) -> Result<(), DiskError> {
        for dispute in disputes {
            if !self.has(dispute) && store.get(dispute.row.space, &dispute.row.key)?.is_some() {
                self.mark(dispute.clone(), bounds, store);
            }
        }
        Ok(())
    }
}
