//! A follower decodes each entry to judge it before it is logged, and usually works it out a moment later. Between
//! the two, within one call of the copy, it is kept here.

use std::collections::VecDeque;

use countersign_raft::Index;
use countersign_types::command::Op;
use countersign_types::disk::Store;

use super::payload::Payload;
use crate::limits::*;

#[derive(Default)]
pub struct Decoded {
    /// The index of the first.
    next: Index,
    actions: VecDeque<Payload>,
    /// Entries that came after those.
    passed_over: Index,
}

impl Decoded {
    /// Takes each entry that a message adds to the log, in order.
    #[inline]
    pub fn push(&mut self, entry: Payload) {
        if self.actions.len() < DECODED_ENTRIES {
            self.actions.push_back(entry);
        } else {
            self.passed_over += 1;
        }
    }

    /// Says where the log ends, once they are all in it.
    pub fn end_at(&mut self, last: Index) {
        self.next = last + 1 - self.passed_over - self.actions.len() as Index;
    }

    #[inline]
    pub fn take(&mut self, index: Index) -> Option<Payload> {
        let action = self.actions.pop_front_if(|_| self.next == index)?;
        self.next += 1;
        Some(action)
    }

    /// Loads the rows that their commands read into the processor's cache. A plain `SET` reads none.
    #[inline]
    pub fn prefetch(&self, store: &mut dyn Store) {
        let ops = self.actions.iter().flat_map(|action| match action {
            Payload::Work(work) if let Some(command) = work.job.command() => command.ops(),
            _ => &[],
        });
        let mut reading = ops.filter(|op| !matches!(op, Op::Set { .. })).peekable();
        if reading.peek().is_some() {
            store.prefetch(&mut reading.flat_map(Op::keys).map(|key| &key[..]).take(PREFETCHED_KEYS));
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        self.actions.clear();
        (self.next, self.passed_over) = (0, 0);
    }
}
