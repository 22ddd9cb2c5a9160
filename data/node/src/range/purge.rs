//! What a [purge](kv::purge) needs of a copy beyond what other writes do: while a snapshot is open, the copy must
//! first list some of its own keys, in the background.
//!
//! The leader lists whatever it has applied, and the listing holds until the next snapshot opens. A follower lists
//! the piece that the leader chose, once it has applied all that comes before the purge.

use countersign_kv as kv;
use countersign_kv::purge::Piece;
use countersign_types::command::Reply;
use countersign_types::disk::{DiskError, Rows};
use countersign_types::wire::replica::{Job, Purge};
use countersign_types::{RangeId, Span};

use super::ahead::Ahead;

/// The keys of a piece, as one range had them.
pub struct Listed {
    range: RangeId,
    /// What was asked for.
    span: Span,
    piece: Option<Piece>,
}

impl Listed {
    /// For a leader.
    pub fn next(
        (range, bounds): (RangeId, &Span),
        span: &Span,
        rows_max: usize,
        rows: &mut dyn Rows,
    ) -> Result<Box<Self>, DiskError> {
        let piece = kv::purge::next_piece(span, bounds, rows_max, rows)?;
        let span = piece.as_ref().map(|piece| piece.span.clone()).unwrap_or_default();
        Ok(Box::new(Self { range, span, piece }))
    }

    /// For a follower.
    pub fn of(
        (range, bounds): (RangeId, &Span),
        span: &Span,
        rows: &mut dyn Rows,
    ) -> Result<Box<Self>, DiskError> {
        Ok(Box::new(Self { range, span: span.clone(), piece: kv::purge::list_piece(span, bounds, rows)? }))
    }

    pub fn is_of(&self, span: &Span) -> bool {
        self.span == *span
    }

    /// `None` unless it is this range's, since another numbers its snapshots differently.
    pub fn piece(&self, range: RangeId) -> Option<&Piece> {
        self.piece.as_ref().filter(|_| self.range == range)
    }

    /// For a leader, whose store does not show the old values that its unapplied entries will keep.
    pub fn unchanged(&self, range: RangeId, ahead: &Ahead) -> Option<Piece> {
        Some(self.piece(range)?.without(|key| ahead.writes(key)))
    }
}

/// What a follower must list for a job, if anything.
pub fn piece_of(job: &Job) -> Option<&Span> {
    if let Job::Purge(purge) = job { purge.piece.as_ref() } else { None }
}

/// What a job that gave this reply deletes, in a range with these bounds.
pub fn deleted(job: &Job, bounds: &Span, reply: Option<&Reply>) -> Option<Span> {
    let Job::Purge(purge) = job else { return None };
    let Purge { span, .. } = &**purge;
    kv::purge::deleted(span, bounds, reply?)
}
