//! Reads the buffer, the frozen buffer and the runs as one store.

use std::cmp::Ordering;
use std::{io, iter};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::{Space, Visit};

use super::buffer::Buffer;
use super::deferred::Beneath;
use super::key::{Key, compare};
use super::merge::{Line, Peeked, Sorted, Source, around, between, merged};
use super::run::RunReader;
use super::shared::View;
use super::table::{Probe, Tables};

#[derive(Clone, Copy)]
pub struct Layers<'a> {
    pub buffer: &'a Buffer,
    pub view: &'a View,
    pub tables: &'a Tables,
}

impl<'a> Layers<'a> {
    /// The value may keep a whole chunk or block alive.
    pub fn get(self, key: Key<'_>) -> io::Result<Option<ByteView>> {
        self.get_over(key, |key| self.in_runs(key))
    }

    pub fn get_over(self, key: Key<'_>, in_runs: impl Beneath + Copy) -> io::Result<Option<ByteView>> {
        get_through(self.buffer, key, |key| self.saved(key, in_runs))
    }

    /// A row as it was at the last call for a checkpoint, unless it has been linked since.
    fn saved(self, key: Key<'_>, in_runs: impl Beneath + Copy) -> io::Result<Option<ByteView>> {
        self.buffer.linked.get(self.tables, key, |key| match &self.view.frozen {
            Some(frozen) => get_through(&frozen.buffer, key, |key: Key<'_>| {
                frozen.buffer.linked.get(self.tables, key, in_runs)
            }),
            None => in_runs(key),
        })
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

    /// Nearly all rows come from the runs, so those are lent straight from their blocks. The buffers' rows are copied,
    /// and take their turns among them.
    pub fn scan(self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> io::Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        let frozen = self.view.frozen.as_ref().map(|frozen| &frozen.buffer);
        let unerased = |buffer: Option<&Buffer>, span: &Span| {
            between(span, buffer.map_or(Vec::new(), |it| it.erased.within(space, span)), reverse)
        };
        let mut buffered = Peeked::new(self.buffered(space, span, reverse))?;
        let later = if reverse { Ordering::Less } else { Ordering::Greater };
        for part in unerased(Some(self.buffer), span).iter().flat_map(|part| unerased(frozen, part)) {
            let runs = self.view.version.runs_with(space, &part);
            let mut line =
                Line::new(runs.map(|run| RunReader::new(self.tables, run, &part, reverse)), reverse)?;
            while let Some((_, reader)) = line.first() {
                let ((key, mut value), mut is_replaced) = (reader.row().0, false);
                while let Some(newer) = &buffered.1
                    && let order = compare(newer.key(), key)
                    && order != later
                {
                    if !visit(newer.key(), newer.value.as_deref()) {
                        return Ok(());
                    }
                    is_replaced = order.is_eq();
                    buffered.advance()?;
                }
                if space == Space::Once {
                    value = frozen
                        .into_iter()
                        .chain([self.buffer])
                        .fold(value, |value, it| it.cutoffs.spare(key, 0, value));
                }
                if !is_replaced && !visit(key, value) {
                    return Ok(());
                }
                line.pass(RunReader::advance)?;
            }
        }
        while buffered.1.as_ref().is_some_and(|newer| visit(newer.key(), newer.value.as_deref())) {
            buffered.advance()?;
        }
        Ok(())
    }

    /// The rows of both buffers, with their linked tables and the old values that they owe.
    fn buffered(self, space: Space, span: &Span, reverse: bool) -> Source<'a> {
        let (tables, in_runs) = (self.tables, move |key: Key<'_>| self.in_runs(key));
        let nothing = |_| -> Source<'a> { Box::new(iter::empty()) };
        let frozen = move |part: Span| match &self.view.frozen {
            Some(frozen) => {
                let get = move |key: Key<'_>| frozen.buffer.linked.get(tables, key, in_runs);
                over(&frozen.buffer, (space, &part, reverse), tables, nothing, get)
            }
            None => nothing(part),
        };
        over(self.buffer, (space, span, reverse), tables, frozen, move |key| self.saved(key, in_runs))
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
    tables: &'a Tables,
    mut beneath: impl FnMut(Span) -> Source<'a> + 'a,
    get: impl Beneath + Copy + 'a,
) -> Source<'a> {
    let may_wait = tables.may_wait;
    let mut beneath =
        move |part: Span| buffer.linked.scan(tables, (space, &part, reverse), beneath(part.clone()));
    let beneath = move |part: Span| match buffer.deferred.scan((space, &part, reverse), may_wait, get) {
        Some(owed) => merged([beneath(part), owed], reverse),
        None if space == Space::Once => buffer.cutoffs.sift(beneath(part), 0),
        None => beneath(part),
    };
    let beneath = around(span, buffer.erased.within(space, span), reverse, beneath);
    merged([beneath, buffer.scan((space, span, reverse), may_wait)], reverse)
}
