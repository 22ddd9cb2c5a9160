//! Whether an approver's own log may be older than the cluster's.
//!
//! Three approvers that are put back from backups confirm each other's heads, and would certify another block for a height
//! that is decided. Only the fourth, and the nodes, can tell them.

use std::collections::BTreeSet;

use countersign_types::block::CertifiedHeader;
use countersign_types::{Height, Millis, ProcessId, Role};

use super::store::Store;
use crate::confirmation::is_signed_by_approvers_of;
use crate::limits::LISTEN_MS;

#[derive(Default)]
pub(super) struct Standing {
    /// Those who last named no block beyond the head, for as long as it listens.
    level: BTreeSet<ProcessId>,
    fresh_since_ms: Option<Millis>,
    pub has_listened: bool,
    /// The highest block that it has been shown and could not reach.
    later: Option<CertifiedHeader>,
}

fn counts(certified: &CertifiedHeader, store: &Store) -> bool {
    !store.lineage().is_superseded(certified.header.charter)
        && is_signed_by_approvers_of(&store.charter, certified)
}

impl Standing {
    pub fn note_height(&mut self, from: ProcessId, height: Height, store: &Store) {
        match height <= store.head().height {
            true => self.level.insert(from),
            false => self.level.remove(&from),
        };
    }

    /// The listening ends once all other approvers, or most nodes, are no further on. The log must be able to go on
    /// without them, so it also ends when they have had time to show more.
    pub fn listen(&mut self, now_ms: Millis, store: &Store) {
        let (nodes, is_level) =
            (|| store.charter.with_role(Role::Node), |id: &ProcessId| self.level.contains(id));
        self.has_listened = store.approvers.iter().all(is_level)
            || 2 * nodes().filter(is_level).count() > nodes().count()
            || now_ms >= *self.fresh_since_ms.get_or_insert(now_ms) + LISTEN_MS;
    }

    pub fn note_header(&mut self, certified: &CertifiedHeader, store: &Store) {
        let known = self.later.as_ref().map_or(0, |later| later.header.height).max(store.head().height);
        if certified.header.height > known && counts(certified, store) {
            self.later = Some(certified.clone());
        }
    }

    /// Forgets a block that an epoch has discarded, or whose keys have been replaced.
    pub fn follow_lineage(&mut self, store: &Store) {
        self.later.take_if(|later| !counts(later, store));
    }

    /// A liar can show the next block's certificate and keep the block back, so that one must not stop the voting. But
    /// honest approvers have the parent of any certified block.
    pub fn is_behind(&self, store: &Store) -> bool {
        self.later.as_ref().is_some_and(|later| later.header.height > store.head().height + 1)
    }
}
