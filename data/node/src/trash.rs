//! Deletes the data of copies that are gone, late and a little at a time.

use std::collections::VecDeque;

use countersign_types::disk::{Pressure, Queue, Rows, Space, Use};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis, Span};

use crate::Node;
use crate::walk::{self, Size};
use crate::work::{Class, WRITE_WORK};

const PIECE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Trash {
    /// Each span with the time at which it was thrown away, oldest first. A restart renews the grace time.
    spans: VecDeque<(Span, Millis)>,
    /// The part of the first span that is being swept, and how far that has come.
    sweep: Option<(Span, Cursor)>,
    pace: walk::Pace,
}

impl Trash {
    pub fn add(&mut self, span: Span, now: Millis) {
        // The new data gets its whole grace time, even where an older entry covers it.
        if self.spans.iter().any(|(old, _)| old.overlaps(&span)) {
            self.spans =
                self.spans.iter().flat_map(|(old, at)| minus(old, &span).map(|s| (s, *at))).collect();
            self.sweep = None;
        }
        self.spans.push_back((span, now));
    }

    pub fn spans(&self) -> Vec<Span> {
        self.spans.iter().map(|(span, _)| span.clone()).collect()
    }
}

/// The parts of `span` below and above `hole`.
fn minus(span: &Span, hole: &Span) -> impl Iterator<Item = Span> + use<> {
    let below = span.intersection(&Span { start: Bytes::new(), end: Some(hole.start.clone()) });
    let above = hole.end.clone().map(|start| span.intersection(&Span { start, end: None }));
    [Some(below), above].into_iter().flatten().filter(|part| !part.is_empty())
}

impl Node {
    pub(crate) fn sweep_trash(&mut self) {
        let host = &mut self.host;
        let Some(&(ref span, at)) = host.trash.spans.front() else { return };
        if host.time() - at < host.limits().delete_after_ms
            || host.store.pressure() > Pressure::Low
            || !host.trash.pace.allows(host.time())
        {
            return;
        }
        let span = span.clone();
        // A copy that has since come here owns its keys, and has replaced whatever lay there.
        if let Some(owner) = self.copies.overlapping(&span).next() {
            host.trash.spans.pop_front();
            minus(&span, &owner.shape().span).for_each(|part| host.trash.spans.push_front((part, at)));
            return;
        }
        let resumed = host.trash.sweep.take().filter(|(swept, _)| *swept == span);
        let from = resumed.map_or(Cursor::START, |(_, cursor)| cursor);
        host.trash.sweep = Some((span.clone(), from.clone()));
        host.trash.pace.begin();
        let rows_max = host.budgets.step_rows();
        let list = move |rows: &mut dyn Rows| {
            let mut keys = Vec::new();
            let walked = walk::piece(rows, &span, &from, Size::Stored(PIECE_BYTES), |space, key, _| {
                keys.push((space, Bytes::copy_from_slice(key)));
                keys.len() < rows_max
            })?;
            Ok((keys, walked))
        };
        host.read_in_background(Queue::Walk, list, |node, (keys, walked)| {
            node.host.trash.pace.end(node.host.time(), walked.bytes);
            node.delete_trash(&keys, walked.next);
        });
    }

    /// While the keys were listed, a copy may have come to own them. If it has left again, it ended the sweep.
    fn delete_trash(&mut self, keys: &[(Space, Bytes)], next: Option<Cursor>) {
        let host = &mut self.host;
        let is_unowned = |(span, _): &(Span, Cursor)| self.copies.overlapping(span).next().is_none();
        let Some((span, _)) = host.trash.sweep.take().filter(is_unowned) else { return };
        host.budgets.charge(Class::Upkeep, keys.len() * WRITE_WORK);
        keys.iter().for_each(|(space, key)| host.store.write(*space, key, None, Use::Later));
        match next {
            Some(next) => host.trash.sweep = Some((span, next)),
            None => _ = host.trash.spans.pop_front(),
        }
    }
}
