//! Which writes a copy has run, among those whose replies its range has had to drop.
//!
//! A router gives such a write a new number only if the followers *disclaim* the old one: it has not run, and now never
//! will. This memory is the copy's own and is not stored. A disclaimer says how far back it reaches.

use std::collections::BTreeSet;

use countersign_types::Millis;
use countersign_types::sessions::{Shed, Ticket};
use countersign_types::wire::replica::Summary;

/// Past this many, the half with the lower numbers goes.
const MOST_WRITES: usize = 8192;

#[derive(Clone)]
pub struct ShedWrites {
    /// Of the writes with lower numbers, it knows nothing.
    known_from: u64,
    /// But it has listed any that it has run since this time, by the node's steady clock.
    known_since_ms: Millis,
    /// Those that their routers may still ask about: each a session, and a last and a first number.
    writes: BTreeSet<(u64, u64, u64)>,
}

impl ShedWrites {
    /// For a state that the copy has come by in any other way than by applying writes.
    pub fn unknown(summary: &Summary, now_ms: Millis) -> Self {
        Self {
            known_from: summary.sessions.floor().max(summary.history.forgot_below),
            known_since_ms: now_ms,
            writes: BTreeSet::new(),
        }
    }

    /// Recording the ticket's reply has cost the range these.
    #[inline]
    pub fn note(&mut self, ticket: Ticket, shed: Shed, now_ms: Millis) {
        if !shed.is_empty() {
            self.add(ticket, shed, now_ms);
        }
    }

    #[cold]
    fn add(&mut self, Ticket { session, floor, .. }: Ticket, shed: Shed, now_ms: Millis) {
        self.writes.extract_if((session, 0, 0)..(session, floor, 0), |_| true).for_each(drop);
        self.writes.extend(shed.into_iter().map(|(session, (first, last))| (session, last, first)));
        if self.writes.len() > MOST_WRITES {
            let mut numbers = Vec::from_iter(self.writes.iter().map(|&(_, last, _)| last));
            let (_, &mut highest_lost, _) = numbers.select_nth_unstable(self.writes.len() - MOST_WRITES / 2);
            self.known_from = self.known_from.max(highest_lost.saturating_add(1));
            self.known_since_ms = now_ms;
            self.writes.retain(|&(_, last, _)| last > highest_lost);
        }
    }

    /// For how long past the copy is sure not to have run a write whose number the range has forgotten.
    pub fn absent_within(&self, ticket: Ticket, now_ms: Millis) -> Option<Millis> {
        let within_ms =
            if ticket.number < self.known_from { now_ms - self.known_since_ms } else { Millis::MAX };
        (!self.lists(ticket)).then_some(within_ms)
    }

    fn lists(&self, Ticket { session, number, .. }: Ticket) -> bool {
        let mut later = self.writes.range((session, number, 0)..=(session, u64::MAX, u64::MAX));
        later.any(|&(.., first)| first <= number)
    }
}

#[test]
fn a_write_that_it_has_no_room_to_list_may_still_have_run() {
    let (mut shed, ticket) =
        (ShedWrites::unknown(&Summary::default(), 0), |number| Ticket { session: 1, number, floor: 0 });
    let ran = (0..3 * MOST_WRITES as u64).map(|count| 2 * count);
    for number in ran.clone() {
        shed.note(ticket(number), vec![(1, (number, number))], 5);
    }
    let may_include = |number| shed.absent_within(ticket(number), 5) != Some(Millis::MAX);
    assert!(shed.writes.len() <= MOST_WRITES && ran.clone().all(may_include));
    assert!(ran.rev().take(MOST_WRITES / 4).all(|number| !may_include(number + 1)));
    assert_eq!(shed.absent_within(ticket(0), 7), Some(2));
}
