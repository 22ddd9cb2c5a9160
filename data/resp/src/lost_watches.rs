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

/// Where a request stands to the failures on its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hearing {
    /// It came after their replies had left.
    Heard,
    /// It may have been sent before them, or in answer to them.
    Unsure,
    /// The same, but a [bar](crate::bars) will refuse it anyway.
    Barred,
}

/// Which transactions are taken for the repeat of one that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Suspects {
    /// The next on its tag, and after that the `Same`.
    Any,
    /// Those with its operations, however often they come.
    Same,
    /// The next with its operations and no watches. The client seems to have begun again, but may have sent that earlier.
    SameUnwatched,
}

#[derive(Debug)]
struct Lost {
    print: Print,
    suspects: Suspects,
}

#[derive(Debug, Default)]
pub(crate) struct LostWatches {
    /// The last transaction that had watches, with its entry's number. `WATCH` runs alone, so no earlier one is unanswered.
    unanswered: Option<(u32, Print)>,
    /// Oldest first.
    failed: VecDeque<Lost>,
}

impl LostWatches {
    pub(crate) fn bytes(&self) -> usize {
        self.failed.len() * size_of::<Lost>()
    }

    pub(crate) fn await_reply(&mut self, number: u32, print: Print) {
        self.unanswered = Some((number, print));
    }

    /// For each reply, as it is given. Returns the tag whose watches are lost with it, if any are.
    #[inline]
    pub(crate) fn note_reply(&mut self, number: u32, frame: &Frame) -> Option<u64> {
        let (_, print) = self.unanswered.take_if(|(own, _)| *own == number)?;
        if !frame.asks_for_repeat() && !frame.asks_for_room() {
            return None;
        }
        self.failed.retain(|it| it.print != print);
        if self.failed.len() == MAX_REQUESTS {
            self.failed.pop_front();
        }
        self.failed.push_back(Lost { print, suspects: Suspects::Any });
        Some(print.tag)
    }

    /// The client could have heard of the failures on this tag, or on all, and has sent `WATCH` or `UNWATCH`.
    pub(crate) fn begin_again(&mut self, tag: Option<u64>) {
        let own = self.failed.iter_mut().filter(|it| tag.is_none_or(|tag| it.print.tag == tag));
        own.for_each(|it| it.suspects = Suspects::SameUnwatched);
    }

    /// Whether a transaction must abort as the repeat of one. If it `is_keyless`, its operations belong to any tag.
    pub(crate) fn is_repeat(
        &mut self,
        (tag, is_keyless): (Option<u64>, bool),
        ops: impl FnOnce() -> u64,
        is_watching: bool,
        hearing: Hearing,
    ) -> bool {
        let is_on_tag = |it: &Lost| Some(it.print.tag) == tag;
        if !self.failed.iter().any(|it| is_keyless || is_on_tag(it)) {
            return false;
        }
        let (ops, mut is_repeat) = (ops(), false);
        self.failed.retain_mut(|it| {
            if it.print.ops != ops {
                return true;
            }
            let has_begun_again = it.suspects == Suspects::SameUnwatched;
            is_repeat |= !(has_begun_again && is_watching);
            if hearing != Hearing::Heard {
                return true;
            }
            if has_begun_again {
                return is_watching && !is_on_tag(it);
            }
            // A client that is told nil begins again, and must then get through whichever tag it watches.
            it.suspects = if is_watching { Suspects::SameUnwatched } else { Suspects::Same };
            true
        });
        if is_repeat || hearing == Hearing::Barred {
            return is_repeat;
        }
        let Some(changed) = self.failed.iter_mut().find(|it| is_on_tag(it) && it.suspects == Suspects::Any)
        else {
            return false;
        };
        if hearing == Hearing::Heard {
            changed.suspects = Suspects::Same;
        }
        true
    }
}
