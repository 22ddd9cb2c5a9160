//! Giving a snapshot, a piece at a time.

use countersign_raft::{Environment, Index};
use countersign_types::disk::Queue;
use countersign_types::wire::replica::{Cursor, Item, Piece};
use countersign_types::{CopyId, Millis, ProcessId, codec};

use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;

#[derive(Default)]
pub struct Source {
    /// Entries after this index are kept until this time, for a receiver to replay.
    pinned: Option<(Index, Millis)>,
    /// The nodes that it is for.
    receivers: Vec<ProcessId>,
    /// The nodes for which a piece is being read.
    pullers: Vec<ProcessId>,
}

pub struct Pull {
    pub by: ProcessId,
    pub nonce: u64,
    /// The snapshot must be no older than this.
    pub committed: Index,
    pub from: Cursor,
}

impl Source {
    /// The last index that may be trimmed from the log, if a receiver still needs what follows.
    pub fn pin(&self, now: Millis) -> Option<Index> {
        self.pinned.filter(|&(_, until)| now < until).map(|(index, _)| index)
    }

    /// `ancestors` are the copies whose faults this one's data may share.
    pub fn read(&mut self, copy: &State, pull: Pull, ancestors: &[CopyId], env: &Env) -> Option<Task<Piece>> {
        let Pull { by, nonce, committed, from } = pull;
        let is_able = copy.is_whole() && copy.applied() >= committed && env.has_room_to_read(Queue::Walk);
        if !is_able || self.pullers.contains(&by) {
            return None;
        }
        self.pullers.push(by);
        let is_pinned = self.pin(env.now()).is_some();
        self.receivers.retain(|node| is_pinned && *node != by);
        self.receivers.push(by);
        let (is_first, bounds, bytes) =
            (from == Cursor::START, copy.shape().span.clone(), env.local.piece_bytes);
        let needed = if is_first { copy.applied() } else { committed };
        self.pinned =
            Some((self.pin(env.now()).map_or(needed, |index| index.min(needed)), env.now() + PIN_MS));
        let mut piece = Piece {
            range: copy.range(),
            nonce,
            summary: is_first.then(|| copy.summary.clone()),
            applied: copy.applied(),
            newest: copy.applied().max(copy.consistent_at),
            end: bounds.end.clone(),
            ancestors: ancestors.to_vec(),
            items: Vec::new(),
            next: None,
        };
        Some(Task::new(Queue::Walk, move |rows| {
            if let Some(summary) = &mut piece.summary {
                summary.sessions = summary.sessions.whole(rows)?;
            }
            // A copy that has needed a second piece is large, and growing its buffer would copy it twice over.
            piece.items.reserve(if is_first { 0 } else { bytes });
            let walked = walk::piece(rows, &bounds, &from, Size::Stored(bytes), |space, key, value| {
                codec::encode_into(&Item { space, key, value }, &mut piece.items);
                true
            })?;
            Ok(Piece { next: walked.next, ..piece })
        }))
    }

    /// The node holds every entry that is applied here.
    pub fn note_caught_up(&mut self, node: ProcessId) {
        self.receivers.retain(|receiver| *receiver != node);
        self.pinned.take_if(|_| self.receivers.is_empty());
    }

    pub fn finish_reading(&mut self, by: ProcessId) {
        self.pullers.retain(|node| *node != by);
    }
}
