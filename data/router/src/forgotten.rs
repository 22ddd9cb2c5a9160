//! A write whose number its range has forgotten starts again under a higher one, if the followers disclaim it.
//!
//! The leader's word is not enough, since it may have run the write and waited for the range to forget. A quorum must
//! disclaim it through the range's log. The router asks each other voter that is up to *renounce* the write, which a node
//! can do however far behind its copy is.

use countersign_types::command::Route;
use countersign_types::seal::{Confirmations, Key, disclaimed_spans};
use countersign_types::sessions::NUMBER_LEAD_US;
use countersign_types::wire::client::{ClientMessage, Outcome};
use countersign_types::{Bytes, Failure, Millis, Now, Outbox, ProcessId};

use crate::Router;
use crate::limits::{MAX_HOPS, REST_MS};
use crate::table::{Forgotten, Stage};
use crate::tally::least_followers;

/// How far two steady clocks may differ about one short span of time.
const CLOCK_STEP_MS: Millis = 20;

/// What a range's followers have said of a write through its leader.
struct Followers {
    disclaiming: usize,
    /// The others, unless they are known to be down.
    lacking: Vec<ProcessId>,
    /// How many make a quorum with the leader.
    needed: usize,
}

impl Router {
    /// The range has lost track of numbers up to `through`.
    pub(crate) fn handle_forgotten(
        &mut self,
        now: Now,
        leader: ProcessId,
        number: u64,
        through: u64,
        disclaimers: Option<&Confirmations>,
    ) {
        if through < number || through > now.unix_ms.saturating_mul(1_000).saturating_add(NUMBER_LEAD_US) {
            return self.handle_refusal(now, leader, number, Outcome::Interrupted);
        }
        self.skip_past(now, through);
        let Some(pending) = self.table.get_mut(number) else { return };
        let was_in_doubt =
            pending.trouble().forgotten.as_ref().map_or(pending.in_doubt(), |it| it.was_in_doubt);
        pending.doubt(leader);
        // No clock decides whether an honest range runs a write twice.
        let age_ms = now.steady_ms - pending.submitted_ms;
        let sure_for_ms = if was_in_doubt { Millis::MAX } else { age_ms + CLOCK_STEP_MS + 1 };
        let followers = disclaimers.and_then(|tags| self.followers(leader, (number, sure_for_ms), tags));
        let Some(Followers { lacking, .. }) = followers.filter(|it| it.disclaiming >= it.needed) else {
            return self.give_up(now, number, Failure::Unknown);
        };
        if lacking.is_empty() {
            return self.handle_disclaimed(now, number, leader);
        }
        for &node in &lacking {
            // It may be down, which this router learns only by asking.
            self.links[node].is_doubted = true;
            self.renouncers.push((node, number));
        }
        let Some(pending) = self.table.get_mut(number) else { return };
        pending.trouble_mut().forgotten = Some(Forgotten { was_in_doubt, awaited: lacking });
        self.table.enter(number, Stage::Resting(leader), now.steady_ms, REST_MS);
    }

    /// A disclaimer counts if its copy has known for so long which writes it has run.
    fn followers(
        &mut self,
        leader: ProcessId,
        (number, sure_for_ms): (u64, Millis),
        tags: &Confirmations,
    ) -> Option<Followers> {
        let Route::At(at) = self.table.get(number)?.command.route() else { return None };
        let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
        let voters = map.voters(map.route(Route::At(at)));
        let followers = voters.iter().map(|seat| seat.node).filter(|&node| node != leader);
        let (given, mut lacking): (Vec<_>, Vec<_>) = followers.partition(|&node| {
            let key = self.keys.with(node, identity, charter);
            let is_given = |key: Key, span_ms| {
                tags.contains(&(node, key.disclaimer((self.session, number), at, span_ms)))
            };
            let mut spans = disclaimed_spans().take_while(|&span_ms| span_ms >= sure_for_ms);
            key.is_some_and(|key| spans.any(|span_ms| is_given(key, span_ms)))
        });
        lacking.retain(|&node| !self.links[node].down);
        Some(Followers { disclaiming: given.len(), lacking, needed: least_followers(voters.len()) })
    }

    pub(crate) fn ask_to_renounce(&mut self, out: &mut Outbox) {
        for (node, number) in self.renouncers.drain(..) {
            if let Some(Route::At(key)) = self.table.get(number).map(|pending| pending.command.route()) {
                let key = Bytes::copy_from_slice(key);
                out.send(node, ClientMessage::Renounce { session: self.session, number, key });
            }
        }
    }

    pub(crate) fn handle_renounced(
        &mut self,
        now: Now,
        from: ProcessId,
        number: u64,
        within_ms: Option<Millis>,
    ) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let age_ms = now.steady_ms - pending.submitted_ms;
        let forgotten = pending.trouble_mut().forgotten.as_mut();
        let Some(Forgotten { awaited, .. }) = forgotten.filter(|it| it.awaited.contains(&from)) else {
            return;
        };
        awaited.retain(|&node| node != from);
        if within_ms.is_none_or(|within_ms| within_ms <= age_ms + CLOCK_STEP_MS) {
            self.give_up(now, number, Failure::Unknown);
        } else if awaited.is_empty() {
            self.handle_disclaimed(now, number, from);
        }
    }

    fn handle_disclaimed(&mut self, now: Now, number: u64, by: ProcessId) {
        let Some(pending) = self.table.get_mut(number) else { return };
        if pending.is_cancelling() {
            return self.handle_cancelled(now, number, by);
        }
        let former = &mut pending.trouble_mut().former;
        *former = Some((former.map_or(number, |(first, _)| first), number));
        self.renumber(now, number);
    }

    /// For a write that will never run under its present number.
    pub(crate) fn renumber(&mut self, now: Now, number: u64) {
        self.withdraw(number);
        let Some(mut pending) = self.table.remove(number).and_then(Option::take) else { return };
        pending.is_sealed = false;
        let (hops, trouble) = (pending.hops, pending.trouble_mut());
        (trouble.forgotten, trouble.is_wanted_sealed) = (None, false);
        trouble.unanswered.clear();
        self.floor.renumbered.remove(&number);
        let number = self.table.next_number();
        self.floor.renumbered.extend(trouble.former.map(|(first, _)| (number, first)));
        self.table.insert(|| pending);
        if hops < MAX_HOPS { self.dispatch(now, number, hops + 1) } else { self.place(now, number, None) }
    }
}
