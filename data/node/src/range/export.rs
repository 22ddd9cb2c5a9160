//! Reads a range for a backup as it was at one moment, while writes go on.
//!
//! No view of the store is kept for so long. Instead each piece holds the next stretch of keys, and whatever the
//! log has done since the last piece to the keys before that stretch. So after every piece, all that has been
//! read is up to date as of one log index. The node keeps nothing between pieces, and any later leader can
//! give the next.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_raft::{Entry, Index};
use countersign_types::command::{Effect, Export, Mark, Piece, Reply};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::wire::Packed;
use countersign_types::wire::replica::{Action, Cursor, WrittenView};
use countersign_types::{Bytes, Span};

use super::state::State;
use crate::limits::*;
use crate::storage::walk::{self, Size};

type Found = BTreeMap<(Space, Bytes), Option<Bytes>>;

/// All that a task needs for one piece, besides the store as it is at `applied`.
pub struct Stretch {
    span: Span,
    from: Option<Cursor>,
    applied: Mark,
    /// The last piece's index, and entries that follow it.
    since: Option<(Index, Packed<Entry>)>,
    is_aborted: bool,
}

impl Stretch {
    pub fn new(copy: &State, export: &Export) -> Self {
        let (span, log) = (export.span.intersection(&copy.shape().span), copy.raft.log());
        let applied = Mark { range: copy.range(), index: copy.applied() };
        let since = export.since.filter(|_| export.from.is_some());
        let is_aborted = since.is_some_and(|since| {
            let is_logged = (log.base().index..=applied.index).contains(&since.index);
            since.range != applied.range || span != export.span || !is_logged
        });
        let since = since
            .filter(|_| !is_aborted)
            .map(|Mark { index, .. }| (index, log.copy_after(index, EXPORT_LOG_BYTES)));
        Self { span, from: export.from.clone(), applied, since, is_aborted }
    }

    pub fn read(self, rows: &mut dyn Rows) -> Result<Reply, DiskError> {
        if self.is_aborted {
            return Ok(Reply::Aborted);
        }
        let (mut found, mut mark, mut next) = (Found::new(), self.applied, self.from.clone());
        if let Some(from) = &self.from {
            mark.index = self.note_changes(from, &mut found);
            if mark == self.applied {
                let note = |space, key: &[u8], value: &[u8]| {
                    found.insert((space, Bytes::copy_from_slice(key)), Some(Bytes::copy_from_slice(value)));
                    true
                };
                next = walk::piece(rows, &self.span, from, Size::Stored(EXPORT_BYTES), note)?.next;
            }
        }
        let items = found.into_iter().filter_map(|((space, key), value)| kv::backup::item(space, key, value));
        let mut items: Vec<_> = items.collect();
        items.sort_unstable();
        Ok(Reply::Piece(Box::new(Piece { span: self.span, items, mark, next })))
    }

    /// Notes what the log did since the last piece to the keys before `until`, and returns how far it looked.
    fn note_changes(&self, until: &Cursor, found: &mut Found) -> Index {
        let Some((since, entries)) = &self.since else { return self.applied.index };
        let read: Vec<_> = walk::spans(&self.span, &Cursor::START, Some(until)).collect();
        let was_read = |effect: &&Effect<&[u8]>| {
            read.iter().any(|(space, span)| *space == effect.space && span.contains(effect.key))
        };
        let (mut index, mut bytes) = (*since, 0);
        for (entry, encoded) in entries.views::<Entry<&[u8]>>() {
            if index == self.applied.index || bytes >= EXPORT_LOG_BYTES {
                break;
            }
            (index, bytes) = (index + 1, bytes + encoded.len() + HELD_OVERHEAD_BYTES);
            if let Ok(Action::<WrittenView<'_>>::Write(written)) = Action::from_payload(entry.payload) {
                bytes += written.effects.len() * HELD_OVERHEAD_BYTES;
                for &Effect { space, key, value } in written.effects.iter().filter(was_read) {
                    found.insert((space, Bytes::copy_from_slice(key)), value.map(Bytes::copy_from_slice));
                }
            }
        }
        index
    }
}
