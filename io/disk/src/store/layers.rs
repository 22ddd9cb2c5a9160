//! Reads the buffer, the frozen buffer and the runs as one store.

use std::{io, iter};

use countersign_types::Span;
use countersign_types::disk::{Space, Visit};

use super::buffer::Buffer;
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
        let frozen = || self.view.frozen.as_ref()?.buffer.get(space, key);
        if let Some(row) = self.buffer.get(space, key).or_else(frozen) {
            return Ok(row);
        }
        Ok(Row::new(space, key, self.view.version.get(self.tables, space, key)?.as_deref()))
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
            Some(frozen) => over(&frozen.buffer, space, part, reverse, runs),
            None => runs(part),
        };
        for entry in over(self.buffer, space, span.clone(), reverse, saved) {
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
    beneath: impl FnMut(Span) -> Source<'a> + 'a,
) -> Source<'a> {
    let beneath = around(&span, buffer.erased.within(space, &span), reverse, beneath);
    merged(iter::once(beneath).chain(buffer.scan(space, span, reverse)), reverse)
}
