//! Reads the buffer, the frozen buffer and the runs as one store.

use std::{io, iter};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::{Space, Visit};

use super::buffer::Buffer;
use super::deferred::Beneath;
use super::manifest::Version;
use super::merge::{Source, around, merged};
use super::row::Row;
use super::shared::View;
use super::table::Tables;

#[derive(Clone, Copy)]
pub struct Layers<'a> {
    pub buffer: &'a Buffer,
    pub view: &'a View,
    pub tables: &'a Tables,
}

impl Layers<'_> {
    /// The key must fit in a [`Row`].
    pub fn get(self, space: Space, key: &[u8]) -> io::Result<Row> {
        let frozen = || self.view.frozen.as_ref().filter(|_| space != Space::Past)?.buffer.get(space, key);
        if let Some(row) = self.buffer.get(space, key).or_else(frozen) {
            return Ok(row);
        }
        let value = match space {
            Space::Past => self.buffer.deferred.get(space, key, |space, key| self.saved(space, key)),
            _ => self.in_runs(space, key),
        };
        Ok(Row::new(space, key, value?.as_deref()))
    }

    /// A row as it was at the last call for a checkpoint.
    fn saved(self, space: Space, key: &[u8]) -> io::Result<Option<ByteView>> {
        let Some(frozen) = &self.view.frozen else { return self.in_runs(space, key) };
        match frozen.buffer.get(space, key) {
            Some(row) => Ok(row.entry().value),
            None => frozen.buffer.deferred.get(space, key, |space, key| self.in_runs(space, key)),
        }
    }

    fn in_runs(self, space: Space, key: &[u8]) -> io::Result<Option<ByteView>> {
        self.view.version.get(self.tables, space, key)
    }

    pub fn scan(self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> io::Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        let Version { spaces, gaps, .. } = &*self.view.version;
        let runs = move |part: Span| {
            gaps[space as usize].scan(&part, reverse, move |part| {
                merged(
                    spaces[space as usize].iter().map(|run| run.scan(self.tables, part.clone(), reverse)),
                    reverse,
                )
            })
        };
        let saved = move |part: Span| match &self.view.frozen {
            Some(frozen) => {
                over(&frozen.buffer, space, part, reverse, runs, move |space, key| self.in_runs(space, key))
            }
            None => runs(part),
        };
        for entry in
            over(self.buffer, space, span.clone(), reverse, saved, |space, key| self.saved(space, key))
        {
            let entry = entry?;
            if !visit(entry.key(), entry.value.as_deref()) {
                break;
            }
        }
        Ok(())
    }
}

/// Reads a buffer together with what it does not hide of all that lies `beneath`.
fn over<'a>(
    buffer: &'a Buffer,
    space: Space,
    span: Span,
    reverse: bool,
    mut beneath: impl FnMut(Span) -> Source<'a> + 'a,
    get: impl Beneath + Copy + 'a,
) -> Source<'a> {
    let beneath = move |part: Span| match buffer.deferred.scan((space, &part, reverse), get) {
        Some(owed) => merged([beneath(part), owed], reverse),
        None => beneath(part),
    };
    let beneath = around(&span, buffer.erased.within(space, &span), reverse, beneath);
    merged(iter::once(beneath).chain(buffer.scan(space, span, reverse)), reverse)
}
