//! The writes that this node has promised their routers never to run, since they may take new numbers.
//!
//! No honest leader logs one. A promise is kept until the range has forgotten the number here, which does as well.

use std::collections::BTreeMap;
use std::ops::Bound;

use countersign_types::sessions::Ticket;
use countersign_types::{Bytes, ProcessId};

/// Past this, the node promises nothing more. Keys that may only read get no further than half of it.
const MOST_BYTES: usize = 8 << 20;
const WRITE_BYTES: usize = 96;
/// How many promises one review looks at.
const REVIEWED: usize = 64;

/// A write's sender, session and number.
type Id = (ProcessId, u64, u64);

#[derive(Default)]
pub struct Renounced {
    /// With each one's key.
    writes: BTreeMap<Id, Bytes>,
    bytes: usize,
    reviewed_through: Option<Id>,
}

impl Renounced {
    #[inline]
    pub fn includes(&self, sender: ProcessId, ticket: Ticket) -> bool {
        self.writes.contains_key(&(sender, ticket.session, ticket.number))
    }

    /// Returns whether there was room.
    pub fn add(&mut self, (sender, is_router): (ProcessId, bool), ticket: Ticket, key: &[u8]) -> bool {
        let most_bytes = if is_router { MOST_BYTES } else { MOST_BYTES / 2 };
        if !self.includes(sender, ticket) && self.bytes < most_bytes {
            self.bytes += WRITE_BYTES + key.len();
            self.writes.insert((sender, ticket.session, ticket.number), Bytes::copy_from_slice(key));
        }
        self.includes(sender, ticket)
    }

    /// Looks at the next few, and drops those that cannot run here in any case.
    pub fn review(&mut self, cannot_run: impl Fn(Ticket, &[u8]) -> bool) {
        let after = self.reviewed_through.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.writes.range((after, Bound::Unbounded)).map(|(&id, _)| id);
        let next = Vec::from_iter(next.take(REVIEWED));
        self.reviewed_through = next.get(REVIEWED - 1).copied();
        for id @ (_, session, number) in next {
            if cannot_run(Ticket { session, number, floor: 0 }, &self.writes[&id]) {
                self.bytes -= self.writes.remove(&id).map_or(0, |key| WRITE_BYTES + key.len());
            }
        }
    }
}

#[test]
fn no_promise_is_dropped_to_make_room_for_another() {
    let (mut renounced, ticket) = (Renounced::default(), |number| Ticket { session: 1, number, floor: 0 });
    let router = (ProcessId(0), true);
    let count = (0..).take_while(|&number| renounced.add(router, ticket(number), &[0; 1000])).count() as u64;
    (0..count).step_by(REVIEWED).for_each(|_| renounced.review(|it, _| it.number == count - 1));
    assert!((0..count - 1).all(|number| renounced.includes(router.0, ticket(number))));
    assert!(renounced.add(router, ticket(count), b"k"));
}
