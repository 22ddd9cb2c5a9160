//! A write whose number its range has forgotten starts again under a higher one, if the followers disclaim it.
//!
//! The leader's word is not enough, since it may have run the write and waited for the range to forget. Nor is a
//! quorum's, since it may have run the write with the very follower that it leaves out. So every voter that is up must speak.
//!
//! A quorum does so through the range's log. The router asks each of the others itself to *renounce* the write, which a
//! node can do however far behind its copy is.

use countersign_types::command::Route;
use countersign_types::seal::Confirmations;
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
        let followers = disclaimers.and_then(|tags| self.followers(leader, number, tags));
        let Some(pending) = self.table.get_mut(number) else { return };
        let was_in_doubt =
            pending.trouble().forgotten.as_ref().map_or(pending.in_doubt(), |it| it.was_in_doubt);
        pending.doubt(leader);
        // A follower that is behind knows nothing of what the others have run.
        let suffice =
            |it: &Followers| it.disclaiming + if was_in_doubt { 0 } else { it.lacking.len() } >= it.needed;
        let Some(Followers { lacking, .. }) = followers.filter(suffice) else {
            return self.give_up(now, number, Failure::Unknown);
        };
        if lacking.is_empty() {
            return self.renumber(now, number);
        }
        for &node in &lacking {
            // It may be down, which this router learns only by asking.
            self.links[node].is_doubted = true;
            self.renouncers.push((node, number));
        }
        pending.trouble_mut().forgotten = Some(Forgotten { was_in_doubt, awaited: lacking });
        self.table.enter(number, Stage::Resting(leader), now.steady_ms, REST_MS);
    }

    fn followers(&mut self, leader: ProcessId, number: u64, tags: &Confirmations) -> Option<Followers> {
        let Route::At(at) = self.table.get(number)?.command.route() else { return None };
        let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
        let voters = map.voters(map.route(Route::At(at)));
        let followers = voters.iter().map(|seat| seat.node).filter(|&node| node != leader);
        let (given, mut lacking): (Vec<_>, Vec<_>) = followers.partition(|&node| {
            let key = self.keys.with(node, identity, charter);
            key.is_some_and(|key| tags.contains(&(node, key.disclaimer(self.session, number, at))))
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
            self.renumber(now, number);
        }
    }

    fn renumber(&mut self, now: Now, number: u64) {
        self.withdraw(number);
        let Some(mut pending) = self.table.remove(number).and_then(Option::take) else { return };
        let (hops, trouble) = (pending.hops, pending.trouble_mut());
        let first = trouble.former.map_or(number, |(first, _)| first);
        (trouble.former, trouble.forgotten) = (Some((first, number)), None);
        trouble.unanswered.clear();
        self.floor.renumbered.remove(&number);
        let number = self.table.next_number();
        self.floor.renumbered.insert(number, first);
        self.table.insert(|| pending);
        if hops < MAX_HOPS { self.dispatch(now, number, hops + 1) } else { self.place(now, number, None) }
    }
}
