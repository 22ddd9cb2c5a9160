//! Copies the rows that a rebuild is about to give up into what the node keeps, one span at a time.
//!
//! Nothing here is saved. The rows stay where they are until their span is done, so a restart only begins it again.

use std::collections::BTreeMap;

use countersign_types::disk::{Queue, Space};
use countersign_types::dispute::GivenUp;
use countersign_types::holding::Holding;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis, ProcessId, RangeId, Span};

use super::walk::{self, Size};
use crate::limits::*;
use crate::work::background::Task;

/// When to ask it again, and its answer.
type Question = (Millis, Option<Vec<Holding>>);

#[derive(Default)]
pub struct Aside {
    /// What it has asked other nodes about new ranges.
    pub origins: BTreeMap<(RangeId, ProcessId), Question>,
    /// The span that is under way, and where it goes on. That is `None` while a piece is being read.
    walking: Option<(Span, Option<Cursor>)>,
    done: Vec<Span>,
}

pub struct Piece {
    pub range: RangeId,
    pub rows: Vec<GivenUp>,
    next: Option<Cursor>,
}

impl Aside {
    pub fn has_kept(&self, span: &Span) -> bool {
        self.done.contains(span)
    }

    /// Reads the next piece, if it is this span's turn.
    pub fn read(&mut self, range: RangeId, span: &Span, rows_max: usize) -> Option<Task<Piece>> {
        let (walking, next) = self.walking.get_or_insert_with(|| (span.clone(), Some(Cursor::START)));
        let (from, span) = (next.take_if(|_| walking == span)?, span.clone());
        Some(Task::new(Queue::Walk, move |source| {
            let mut rows = Vec::new();
            let walked = walk::piece(source, &span, &from, Size::Stored(WALK_BYTES), |space, key, value| {
                let (key, value) = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                rows.extend((space != Space::Past).then_some(GivenUp::Row(Cursor { space, key }, value)));
                rows.len() < rows_max
            })?;
            Ok(Piece { range, rows, next: walked.next })
        }))
    }

    /// The piece's rows are kept.
    pub fn note_kept(&mut self, piece: Piece) {
        match (self.walking.take(), piece.next) {
            (Some((span, _)), None) => self.done.push(span),
            (walking, next) => self.walking = walking.map(|(span, _)| (span, next)),
        }
    }

    /// Forgets every span but those that are still `wanted`.
    pub fn retain(&mut self, wanted: &[Span]) {
        self.done.retain(|span| wanted.contains(span));
        self.walking.take_if(|(span, next)| next.is_some() && !wanted.contains(span));
    }
}
