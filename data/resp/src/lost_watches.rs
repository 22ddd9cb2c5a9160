//! The transactions whose `EXEC` failed with an error that asks for a repeat, and so used up their watches.
//!
//! A repeat that does not begin again at `WATCH` must abort. It is known by its operations, or if those have changed, by
//! being the next on its tag. What the client sent before it could have heard of the failure is no answer to it.

use std::collections::VecDeque;

use crate::frame::Frame;
use crate::limits::MAX_REQUESTS;

/// Hashes of a transaction's tag and operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Print {
    pub(crate) tag: u64,
    pub(crate) ops: u64,
}

#[derive(Debug)]
struct Lost {
    print: Print,
    /// Until the client has gone on to something else, any transaction on its tag is taken for its repeat.
    is_current: bool,
}

#[derive(Debug, Default)]
pub(crate) struct LostWatches {
    /// The last transaction that had watches. `WATCH` runs alone, so no `EXEC` before it is unanswered.
    unanswered: Option<Print>,
    /// Oldest first.
    failed: VecDeque<Lost>,
}

impl LostWatches {
    pub(crate) fn bytes(&self) -> usize {
        self.failed.len() * size_of::<Lost>()
    }

    pub(crate) fn await_reply(&mut self, print: Print) {
        self.unanswered = Some(print);
    }

    pub(crate) fn awaits_reply(&self) -> bool {
        self.unanswered.is_some()
    }

    /// For the reply to each `EXEC`, as it is given.
    pub(crate) fn note_reply(&mut self, frame: &Frame) {
        if let Some(print) = self.unanswered.take()
            && (frame.asks_for_repeat() || frame.asks_for_room())
        {
            if self.failed.len() == MAX_REQUESTS {
                self.failed.pop_front();
            }
            self.failed.push_back(Lost { print, is_current: true });
        }
    }

    /// The client has heard of this tag's failures, and watches it anew.
    pub(crate) fn begin_again(&mut self, tag: u64) {
        self.failed.retain(|it| it.print.tag != tag);
    }

    /// It has heard of all failures, and watches something.
    pub(crate) fn go_on(&mut self) {
        self.failed.iter_mut().for_each(|it| it.is_current = false);
    }

    /// It has heard of all failures, and wants no watches.
    pub(crate) fn forget(&mut self) {
        self.failed = VecDeque::new();
    }

    /// Whether this transaction must abort as the repeat of one. That is so once, if its client `has_heard` of the failure.
    pub(crate) fn is_repeat(&mut self, tag: u64, ops: impl FnOnce() -> u64, has_heard: bool) -> bool {
        if self.failed.iter().all(|it| it.print.tag != tag) {
            return false;
        }
        let print = Print { tag, ops: ops() };
        if let Some(same) = self.failed.iter().position(|it| it.print == print) {
            if has_heard {
                self.failed.remove(same);
            }
            return true;
        }
        let changed = self.failed.iter_mut().find(|it| has_heard && it.is_current && it.print.tag == tag);
        changed.map(|it| it.is_current = false).is_some()
    }
}
