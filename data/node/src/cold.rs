//! Requests that wait while the store fetches their row from the disk, so that others need not.
//!
//! A request is set aside before anything has looked at it, so all that its sender can see is a slow network.

use std::collections::BTreeMap;

use countersign_types::command::{Command, Op};
use countersign_types::{Millis, RangeId, codec};

use crate::Node;
use crate::replica::Call;

const MAX_WAITING_BYTES: usize = 4 << 20;
/// Then the loop reads for itself. If the disk hangs the node falls silent, and others take over its ranges.
const MAX_WAIT_MS: Millis = 200;

struct Waiting {
    hint: RangeId,
    call: Call,
    bytes: usize,
    since: Millis,
}

#[derive(Default)]
pub struct Cold {
    /// By the numbers of their fetches, which ascend.
    waiting: BTreeMap<u64, Waiting>,
    bytes: usize,
}

impl Cold {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Node {
    /// Serves a request now, or once the row of its first key is in memory.
    pub(crate) fn dispatch_when_warm(&mut self, hint: RangeId, call: Call) {
        let fetch = match &call.command {
            Command::One(Op::Set { .. }) => None,
            Command::One(op) if self.cold.bytes < MAX_WAITING_BYTES => self.host.store.fetch(op.key()),
            _ => None,
        };
        let Some(number) = fetch else { return self.dispatch(hint, call) };
        let bytes = size_of::<Waiting>() + codec::size(&call.command);
        self.cold.bytes += bytes;
        self.cold.waiting.insert(number, Waiting { hint, call, bytes, since: self.host.time() });
    }

    pub(crate) fn dispatch_warmed(&mut self) {
        let (mut numbers, now) = (self.host.store.take_fetched(), self.host.time());
        let overdue = self.cold.waiting.iter().take_while(|(_, waiting)| now - waiting.since >= MAX_WAIT_MS);
        numbers.extend(overdue.map(|(number, _)| *number));
        for number in numbers {
            if let Some(Waiting { hint, call, bytes, .. }) = self.cold.waiting.remove(&number) {
                self.cold.bytes -= bytes;
                self.dispatch(hint, call);
            }
        }
    }
}
