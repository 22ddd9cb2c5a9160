//! A write whose number its range has forgotten starts again under a higher one, if the followers disclaim it.
//!
//! The leader's word is not enough, since it may have run the write and waited for the range to forget. A quorum's is.
//! A follower disclaims a write at an entry of the range's one history, and so knows of all that has run before.

use countersign_types::command::Route;
use countersign_types::seal::{Confirmations, Key, disclaimed_spans};
use countersign_types::sessions::{last_floor, last_number};
use countersign_types::wire::client::Outcome;
use countersign_types::{Failure, Millis, Now, ProcessId};

use crate::Router;
use crate::limits::MAX_HOPS;
use crate::reads::tally::least_followers;

/// How far two steady clocks may differ about one short span of time.
const CLOCK_STEP_MS: Millis = 20;

impl Router {
    /// The range has lost track of numbers up to `through`.
    pub(crate) fn handle_forgotten(
        &mut self,
        now: Now,
        leader: ProcessId,
        number: u64,
        through: u64,
        disclaimers: &Confirmations,
    ) {
        if through < number || through >= last_number(self.chain.charter().number) {
            return self.handle_refusal(now, leader, number, Outcome::Interrupted);
        }
        let is_disclaimed = self.is_disclaimed(now, leader, (number, through), disclaimers);
        // Only a stolen key leaves a higher floor. On its own word, a leader could use up all the numbers.
        if is_disclaimed || through < last_floor(self.chain.charter().number) {
            self.table.skip_past(through);
        }
        let Some(pending) = self.table.get_mut(number) else { return };
        if !is_disclaimed {
            pending.doubt(leader);
            return self.give_up(now, number, Failure::Unknown);
        }
        if pending.is_cancelling() {
            return self.handle_cancelled(now, number, leader);
        }
        let former = &mut pending.trouble_mut().former;
        *former = Some((former.map_or(number, |(first, _)| first), number));
        self.renumber(now, number);
    }

    /// A disclaimer counts if its copy has known which writes it has run since before this one was made.
    fn is_disclaimed(
        &mut self,
        now: Now,
        leader: ProcessId,
        (number, through): (u64, u64),
        tags: &Confirmations,
    ) -> bool {
        let Some(pending) = self.table.get(number) else { return false };
        // No clock decides whether an honest range runs a write twice.
        let (at, age_ms) = (pending.command.key(), now.steady_ms - pending.submitted_ms);
        let sure_for_ms = if pending.in_doubt() { Millis::MAX } else { age_ms + CLOCK_STEP_MS + 1 };
        let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
        let range = map.route(Route::At(at));
        let (voters, lasting) = (map.voters(range), map.lasting_voters(range).len());
        let has_disclaimed = |&node: &ProcessId| {
            let is_given = |key: Key, span_ms| {
                tags.contains(&(node, key.disclaimer((self.session, number), through, at, span_ms)))
            };
            let mut spans = disclaimed_spans().take_while(|&span_ms| span_ms >= sure_for_ms);
            self.keys
                .with(node, identity, charter)
                .is_some_and(|key| spans.any(|span_ms| is_given(key, span_ms)))
        };
        let followers = voters.iter().map(|seat| seat.node).filter(|&node| node != leader);
        followers.filter(has_disclaimed).count() >= least_followers(lasting)
    }

    /// For a write that will never run under its present number.
    pub(crate) fn renumber(&mut self, now: Now, number: u64) {
        self.withdraw(number);
        let Some(mut pending) = self.table.remove(number).and_then(Option::take) else { return };
        pending.is_sealed = false;
        let (hops, trouble) = (pending.hops, pending.trouble_mut());
        trouble.is_wanted_sealed = false;
        trouble.unanswered.clear();
        self.floor.renumbered.remove(&number);
        let number = self.table.next_number();
        self.floor.renumbered.extend(trouble.former.map(|(first, _)| (number, first)));
        self.table.insert(|| pending);
        if hops < MAX_HOPS { self.dispatch(now, number, hops + 1) } else { self.place(now, number, None) }
    }
}
