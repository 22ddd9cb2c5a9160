//! Which rows of the store are this node's versions of disputed rows.
//!
//! A copy that applies the opening of a dispute has a version, even if that is that there is no such row. A copy that
//! learns of the dispute from an image has none. The marks are the node's, since a version must outlast its copy: no
//! image and no emptying of the trash touches a marked row.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::dispute::Dispute;
use countersign_types::{Span, codec};

/// Apart from the other series of [`Space::Kept`]. One row holds all the marks, since one entry can make hundreds.
const KEY: &[u8] = &[0xfc];

#[derive(Default)]
pub struct Versions {
    /// Each with the bounds of the copy that held it first.
    marks: BTreeMap<Dispute, Span>,
    is_changed: bool,
}

impl Versions {
    /// A row that lay in a damaged part of the store is no longer a version.
    pub fn open(store: &mut dyn Store, damage: &[(Space, Span)]) -> Result<Self, DiskError> {
        let saved = store.get(Space::Kept, KEY)?.and_then(|row| codec::decode(&row).ok());
        let mut marks: BTreeMap<Dispute, Span> = saved.unwrap_or_default();
        marks.retain(|it, _| {
            damage.iter().all(|(space, span)| *space != it.row.space || !span.contains(&it.row.key))
        });
        Ok(Self { marks, is_changed: !damage.is_empty() })
    }

    /// Into the checkpoint that holds the copies' states.
    pub fn save(&mut self, store: &mut dyn Store) {
        if std::mem::take(&mut self.is_changed) {
            store.write(
                Space::Kept,
                KEY,
                (!self.marks.is_empty()).then(|| codec::encode(&self.marks)).as_deref(),
            );
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Dispute> {
        self.marks.keys()
    }

    pub fn with_bounds(&self) -> impl Iterator<Item = (&Dispute, &Span)> {
        self.marks.iter()
    }

    pub fn bounds(&self, dispute: &Dispute) -> Option<&Span> {
        self.marks.get(dispute)
    }

    pub fn has(&self, dispute: &Dispute) -> bool {
        self.marks.contains_key(dispute)
    }

    pub fn within(&self, bounds: &Span) -> impl Iterator<Item = &Dispute> {
        self.all().filter(|it| kv::span_in(it.row.space, bounds).contains(&it.row.key))
    }

    pub fn mark(&mut self, dispute: Dispute, bounds: &Span) {
        self.is_changed = true;
        self.marks.insert(dispute, bounds.clone());
    }

    /// Returns bounds that hold the row, if it was marked.
    pub fn unmark(&mut self, dispute: &Dispute) -> Option<Span> {
        self.marks.remove(dispute).inspect(|_| self.is_changed = true)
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
                self.mark(dispute.clone(), bounds);
            }
        }
        Ok(())
    }
}
