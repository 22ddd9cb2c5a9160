//! A write whose number its range has forgotten starts again under a higher one, if the followers disclaim it.
//!
//! The leader's word is not enough, since it may have run the write and waited for the range to forget. Nor is a
//! quorum's, since it may have run the write with the very follower that it leaves out. So every voter that is up must speak.

use countersign_types::command::Route;
use countersign_types::seal::Confirmations;
use countersign_types::sessions::NUMBER_LEAD_US;
use countersign_types::wire::client::Outcome;
use countersign_types::{Failure, Now, ProcessId};

use crate::Router;
use crate::limits::{MAX_HOPS, REST_MS};
use crate::table::Stage;
use crate::tally::least_followers;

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
        let lacking = disclaimers.and_then(|tags| self.lacking(leader, number, tags));
        let Some(pending) = self.table.get_mut(number) else { return };
        pending.doubt(leader);
        let is_first = !std::mem::replace(&mut pending.trouble_mut().has_lacked_disclaimers, true);
        match lacking.as_deref() {
            Some([]) => self.renumber(now, number),
            // They may be down, which this router learns only by asking them.
            Some(lacking) if is_first || lacking.iter().all(|&node| self.links[node].is_doubted) => {
                lacking.iter().for_each(|&node| self.links[node].is_doubted = true);
                self.table.enter(number, Stage::Resting(leader), now.steady_ms, REST_MS);
            }
            _ => self.give_up(now, number, Failure::Unknown),
        }
    }

    /// The followers that have not disclaimed the write, and are not known to be down. `None` if too few have.
    fn lacking(&mut self, leader: ProcessId, number: u64, tags: &Confirmations) -> Option<Vec<ProcessId>> {
        let Route::At(at) = self.table.get(number)?.command.route() else { return None };
        let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
        let voters = map.voters(map.route(Route::At(at)));
        let followers = voters.iter().map(|seat| seat.node).filter(|&node| node != leader);
        let (given, mut lacking): (Vec<_>, Vec<_>) = followers.partition(|&node| {
            let key = self.keys.with(node, identity, charter);
            key.is_some_and(|key| tags.contains(&(node, key.disclaimer(self.session, number, at))))
        });
        lacking.retain(|&node| !self.links[node].down);
        (given.len() >= least_followers(voters.len())).then_some(lacking)
    }

    fn renumber(&mut self, now: Now, number: u64) {
        self.withdraw(number);
        let Some(mut pending) = self.table.remove(number).and_then(Option::take) else { return };
        let (hops, trouble) = (pending.hops, pending.trouble_mut());
        let first = trouble.former.map_or(number, |(first, _)| first);
        (trouble.former, trouble.has_lacked_disclaimers) = (Some((first, number)), false);
        trouble.unanswered.clear();
        self.floor.renumbered.remove(&number);
        let number = self.table.next_number();
        self.floor.renumbered.insert(number, first);
        self.table.insert(|| pending);
        if hops < MAX_HOPS { self.dispatch(now, number, hops + 1) } else { self.place(now, number, None) }
    }
}
