//! The calls that have no result yet.
//!
//! The router refuses what a crowded node cannot soon take, and counts on its caller to slow down. No one slows those
//! who call this client. So a call that was refused for overload, and so had no effect, rests and is tried again for as
//! long as its patience lasts.

use std::collections::BTreeSet;

use countersign_types::command::Command;
use countersign_types::rate::Backoff;
use countersign_types::{Failure, Millis};
use slab::Slab;

use crate::call::Outcome;
use crate::worker::answer;

const REST: Backoff = Backoff { first_ms: 20, most_ms: 500 };
/// With less time than this, a write that leaves would too often end as unknown.
const LEAST_TRY_MS: Millis = 1_000;
/// What all calls may hold, and what each counts for beyond its keys and values.
const MAX_BYTES: usize = 1 << 30;
const CALL_BYTES: usize = 256;

struct Waiting {
    command: Command,
    reply_to: oneshot::Sender<Outcome>,
    bytes: usize,
    deadline_ms: Millis,
    refusals: u32,
}

pub struct Calls {
    pub patience_ms: Millis,
    /// By their tags.
    waiting: Slab<Waiting>,
    /// Those that the router does not have, and when each is to be tried.
    due: BTreeSet<(Millis, usize)>,
    bytes: usize,
}

impl Calls {
    pub fn new(patience_ms: Millis) -> Self {
        Self { patience_ms, waiting: Slab::new(), due: BTreeSet::new(), bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn add(&mut self, now_ms: Millis, command: Command, reply_to: oneshot::Sender<Outcome>) {
        let bytes = CALL_BYTES + countersign_kv::command_bytes(&command);
        if self.bytes + bytes > MAX_BYTES {
            return answer(reply_to, Err(Failure::Overloaded));
        }
        self.bytes += bytes;
        let deadline_ms = now_ms.saturating_add(self.patience_ms);
        let tag = self.waiting.insert(Waiting { command, reply_to, bytes, deadline_ms, refusals: 0 });
        self.due.insert((now_ms, tag));
    }

    pub fn has_due(&self, now_ms: Millis) -> bool {
        self.due.first().is_some_and(|&(due_ms, _)| due_ms <= now_ms)
    }

    /// The next to give to the router: its tag, its command and the time that it has left.
    pub fn poll_due(&mut self, now_ms: Millis) -> Option<(u64, Command, Millis)> {
        let (_, tag) = self.has_due(now_ms).then(|| self.due.pop_first())??;
        let Waiting { command, deadline_ms, .. } = &self.waiting[tag];
        let left_ms = deadline_ms.saturating_sub(now_ms).max(LEAST_TRY_MS.min(self.patience_ms));
        Some((tag as u64, command.clone(), left_ms))
    }

    pub fn settle(&mut self, now_ms: Millis, tag: u64, outcome: Outcome) {
        let call = &mut self.waiting[tag as usize];
        let due_ms = now_ms + REST.wait_ms(call.refusals);
        if outcome.as_ref().is_err_and(Failure::is_transient) && due_ms + LEAST_TRY_MS <= call.deadline_ms {
            call.refusals += 1;
            self.due.insert((due_ms, tag as usize));
            return;
        }
        self.bytes -= call.bytes;
        answer(self.waiting.remove(tag as usize).reply_to, outcome);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails every try at once, and says when the caller heard.
    fn heard_ms(failure: Failure) -> Millis {
        let (mut calls, (reply_to, receiver)) = (Calls::new(10_000), oneshot::channel());
        calls.add(0, Command::Watch { keys: vec!["a".into()] }, reply_to);
        let has_ended = |&now_ms: &Millis| {
            if let Some((tag, _, left_ms)) = calls.poll_due(now_ms) {
                assert_eq!(now_ms + left_ms, 10_000);
                calls.settle(now_ms, tag, Err(failure.clone()));
            }
            calls.is_empty()
        };
        let heard_ms = (0..).find(has_ended).unwrap();
        assert_eq!((receiver.try_recv(), calls.bytes), (Ok(Err(failure)), 0));
        heard_ms
    }

    #[test]
    fn only_a_call_that_had_no_effect_and_may_soon_succeed_is_tried_again() {
        assert!((8_000..10_000).contains(&heard_ms(Failure::Overloaded)));
        assert_eq!([Failure::Unknown, Failure::DiskFull].map(heard_ms), [0, 0]);
    }
}
