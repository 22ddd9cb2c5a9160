//! A follower decodes each entry to judge it before it is logged, and usually works it out a moment later. Between
//! the two, within one call of the copy, it is kept here.

use std::collections::VecDeque;

use countersign_raft::Index;
use countersign_types::command::Op;
use countersign_types::wire::replica::{Action, Job, Run, Written};

use crate::limits::*;

#[derive(Default)]
pub struct Decoded {
    /// The index of the first.
    next: Index,
    actions: VecDeque<Action<Written>>,
    /// Entries that came after those.
    passed_over: Index,
}

impl Decoded {
    /// Takes each entry that a message adds to the log, in order. `None` stands for one that it need not keep.
    pub fn push(&mut self, action: Option<Action<Written>>) {
        match action.filter(|_| self.passed_over == 0 && self.actions.len() < DECODED_ENTRIES) {
            Some(action) => self.actions.push_back(action),
            None => self.passed_over += 1,
        }
    }

    /// Says where the log ends, once they are all in it.
    pub fn end_at(&mut self, last: Index) {
        self.next = last + 1 - self.passed_over - self.actions.len() as Index;
    }

    pub fn take(&mut self, index: Index) -> Option<Action<Written>> {
        let action = self.actions.pop_front_if(|_| self.next == index)?;
        self.next += 1;
        Some(action)
    }

    /// The keys that their commands read.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let ops = self.actions.iter().flat_map(|action| match action {
            Action::Run(_, Run { job: Job::Write(command) | Job::Read(command, ..), .. }) => command.ops(),
            _ => &[],
        });
        ops.flat_map(Op::keys).map(|key| &key[..])
    }

    pub fn clear(&mut self) {
        self.actions.clear();
        (self.next, self.passed_over) = (0, 0);
    }
}
