//! Reads a range for a backup as it was at one moment, while writes go on.
//!
//! No view of the store is kept for so long. Instead each piece holds the next stretch of keys, and whatever the
//! log has done since the last piece to the keys before that stretch. So after every piece, all that has been
//! read is up to date as of one log index. The node keeps nothing between pieces, and any later leader can
//! give the next.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::command::{Effect, Export, Mark, Piece, Reply};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::sabotage::planted;
use countersign_types::wire::Packed;
use countersign_types::wire::replica::{Action, Cursor, Entry, Index};
use countersign_types::{Bytes, Span, codec};

use super::Replica;
use crate::walk::{self, Size};

/// One piece reads about this much from the store, tombstones included.
const STRETCH_BYTES: usize = 512 << 10;
/// And it looks through about this much of the log. It is the larger, so that a backup gains on the writers.
const CATCH_UP_BYTES: usize = 4 << 20;
/// What an entry or an effect counts for beyond its bytes, which bounds the number of items in a piece.
const OVERHEAD_BYTES: usize = 128;

type Found = BTreeMap<(Space, Bytes), Option<Bytes>>;

/// All that a job needs for one piece, besides the store as it is at `applied`.
pub struct Stretch {
    span: Span,
    from: Option<Cursor>,
    applied: Mark,
    /// The last piece's index, and entries that follow it.
    since: Option<(Index, Packed<Entry>)>,
    is_aborted: bool,
}

impl Replica {
    pub fn export(&self, export: &Export) -> Stretch {
        let span = export.span.intersection(&self.shape().span);
        let applied = Mark { range: self.range(), index: self.applied() };
        let since = export.since.filter(|_| export.from.is_some());
        let is_aborted = since.is_some_and(|since| {
            let is_logged = (self.log.base().index..=applied.index).contains(&since.index);
            since.range != applied.range || span != export.span || !is_logged
        });
        let since = since
            .filter(|_| !is_aborted && !planted("skip-backup-catch-up"))
            .map(|since| (since.index, self.log.slice(since.index, Index::MAX, CATCH_UP_BYTES, 0).0.entries));
        Stretch { span, from: export.from.clone(), applied, since, is_aborted }
    }
}

impl Stretch {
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
                next = walk::piece(rows, &self.span, from, Size::Stored(STRETCH_BYTES), note)?.next;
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
        let was_read = |effect: &&Effect| {
            read.iter().any(|(space, span)| *space == effect.space && span.contains(&effect.key))
        };
        let (mut index, mut bytes) = (*since, 0);
        for entry in entries.iter() {
            if index == self.applied.index || bytes >= CATCH_UP_BYTES {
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
