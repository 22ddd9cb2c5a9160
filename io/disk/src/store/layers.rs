//! Reads the buffer, the frozen buffer and the runs as one store.

use std::io;

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::{Space, Visit};

use super::buffer::Buffer;
use super::deferred::Beneath;
use super::key::Key;
use super::merge::{Source, around, merged};
use super::shared::View;
use super::table::{Probe, Tables};

#[derive(Clone, Copy)]
pub struct Layers<'a> {
    pub buffer: &'a Buffer,
    pub view: &'a View,
    pub tables: &'a Tables,
}

impl Layers<'_> {
    /// The value may keep a whole chunk or block alive.
    pub fn get(self, key: Key<'_>) -> io::Result<Option<ByteView>> {
        self.get_over(key, |key| self.in_runs(key))
    }

    pub fn get_over(self, key: Key<'_>, in_runs: impl Beneath + Copy) -> io::Result<Option<ByteView>> {
        get_through(self.buffer, key, |key| self.saved(key, in_runs))
    }

    /// A row as it was at the last call for a checkpoint.
    fn saved(self, key: Key<'_>, in_runs: impl Beneath + Copy) -> io::Result<Option<ByteView>> {
        self.view
            .frozen
            .as_ref()
            .map_or_else(|| in_runs(key), |frozen| get_through(&frozen.buffer, key, in_runs))
    }

    /// About what that row takes.
    pub fn about_saved_bytes(self, key: Key<'_>) -> usize {
        if let Some(value) = self.view.frozen.as_ref().and_then(|frozen| frozen.buffer.get(key)) {
            return value.map_or(0, |value| value.len());
        }
        let (probe, runs) = (Probe::new(key.bytes), &self.view.version.spaces[key.space as usize]);
        let mut pieces = runs.iter().rev().filter_map(|run| run.piece_around(key.bytes));
        pieces.find_map(|piece| self.tables.about_row_bytes(&piece.table, &probe)).unwrap_or(0)
    }

    pub fn in_runs(self, key: Key<'_>) -> io::Result<Option<ByteView>> {
        self.view.version.get(self.tables, key.space, key.bytes)
    }

    pub fn scan(self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> io::Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        let (runs, may_wait) = (&self.view.version.spaces[space as usize], self.tables.may_wait);
        let runs = move |part: Span| {
            let places = match Probe::of_tag(&part).filter(|_| space == Space::Data) {
                Some(tag) => self.view.version.screens[space as usize].pass(runs, &tag, part.end.as_deref()),
                None => (0..runs.len()).collect(),
            };
            merged(places.iter().map(|&at| runs[at].scan(self.tables, part.clone(), reverse)), reverse)
        };
        let saved = move |part: Span| match &self.view.frozen {
            Some(frozen) => {
                over(&frozen.buffer, (space, &part, reverse), may_wait, runs, move |key| self.in_runs(key))
            }
            None => runs(part),
        };
        for entry in over(self.buffer, (space, span, reverse), may_wait, saved, |key| {
            self.saved(key, |key| self.in_runs(key))
        }) {
            let entry = entry?;
            if !visit(entry.key(), entry.value.as_deref()) {
                break;
            }
        }
        Ok(())
    }
}

#[inline]
fn get_through(buffer: &Buffer, key: Key<'_>, beneath: impl Beneath) -> io::Result<Option<ByteView>> {
    match buffer.get(key) {
        Some(value) => Ok(value),
        None if key.space == Space::Once => Ok(buffer.cutoffs.spare(key.bytes, 0, beneath(key)?)),
        None => buffer.deferred.get(key, beneath),
    }
}

/// Reads a buffer together with what it does not hide of all that lies `beneath`.
fn over<'a>(
    buffer: &'a Buffer,
    (space, span, reverse): (Space, &Span, bool),
    may_wait: bool,
    mut beneath: impl FnMut(Span) -> Source<'a> + 'a,
    get: impl Beneath + Copy + 'a,
) -> Source<'a> {
    let beneath = move |part: Span| match buffer.deferred.scan((space, &part, reverse), may_wait, get) {
        Some(owed) => merged([beneath(part), owed], reverse),
        None if space == Space::Once => buffer.cutoffs.sift(beneath(part), 0),
        None => beneath(part),
    };
    let beneath = around(span, buffer.erased.within(space, span), reverse, beneath);
    merged([beneath, buffer.scan((space, span, reverse), may_wait)], reverse)
}
