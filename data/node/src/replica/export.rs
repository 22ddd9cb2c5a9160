//! Reads a range for a backup as it was at one moment, while writes go on.
//!
//! The store has no point-in-time views. Instead each piece holds the next stretch of keys, and whatever the
//! log has done since the last piece to the keys before that stretch. So after every piece, all that has been
//! read is up to date as of one log index. The node keeps nothing between pieces, and any later leader can
//! give the next.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::command::{Effect, Export, Mark, Piece, Reply};
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Action, Cursor, Index};
use countersign_types::{Bytes, Span, codec};

use super::Replica;
use crate::walk;

/// One piece reads about this much from the store, which keeps the node's turn short.
const STRETCH_BYTES: usize = 512 << 10;
/// And it looks through about this much of the log. It is the larger, so that a backup gains on the writers.
const CATCH_UP_BYTES: usize = 4 << 20;
/// What an entry or an effect counts for beyond its bytes, which bounds the number of items in a piece.
const OVERHEAD_BYTES: usize = 128;

type Found = BTreeMap<(Space, Bytes), Option<Bytes>>;

impl Replica {
    pub fn export(&self, store: &mut dyn Store, export: &Export) -> Result<Reply, DiskError> {
        let span = export.span.intersection(&self.shape().span);
        let (mut found, mut index, mut next) = (Found::new(), self.applied(), export.from.clone());
        if let Some(from) = &export.from {
            if let Some(since) = export.since {
                let is_logged = (self.log.base().index..=self.applied()).contains(&since.index);
                if since.range != self.range() || span != export.span || !is_logged {
                    return Ok(Reply::Aborted);
                }
                if !planted("skip-backup-catch-up") {
                    index = self.note_changes(since.index, &span, from, &mut found);
                }
            }
            if index == self.applied() {
                next = walk::piece(store, &span, from, STRETCH_BYTES, |space, key, value| {
                    found.insert((space, Bytes::copy_from_slice(key)), Some(Bytes::copy_from_slice(value)));
                })?;
            }
        }
        let items = found.into_iter().filter_map(|((space, key), value)| kv::backup::item(space, key, value));
        let mut items: Vec<_> = items.collect();
        items.sort_unstable();
        Ok(Reply::Piece(Box::new(Piece { span, items, mark: Mark { range: self.range(), index }, next })))
    }

    /// Notes what the log did after `index` to the keys before `until`, and returns how far it looked.
    fn note_changes(&self, mut index: Index, span: &Span, until: &Cursor, found: &mut Found) -> Index {
        let read: Vec<_> = walk::spans(span, &Cursor::START, Some(until)).collect();
        let was_read = |effect: &&Effect| {
            read.iter().any(|(space, span)| *space == effect.space && span.contains(&effect.key))
        };
        let mut bytes = 0;
        for entry in self.log.entries_after(index) {
            if index == self.applied() || bytes >= CATCH_UP_BYTES {
                break;
            }
            (index, bytes) = (index + 1, bytes + codec::size(&entry) + OVERHEAD_BYTES);
            if let Action::Write(written) = &entry.action {
                bytes += written.effects.len() * OVERHEAD_BYTES;
                for Effect { space, key, value } in written.effects.iter().filter(was_read) {
                    found.insert((*space, key.clone()), value.clone());
                }
            }
        }
        index
    }
}
