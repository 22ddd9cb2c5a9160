//! How a range that operators have vouched for opens a term, so that either all its working copies pass the opening or none does.
//!
//! A voter may return there at any moment, and claim entries that the others lack. A copy that has passed the opening disregards
//! that claim, and one that has not is bound by it. With one of each, neither history could ever get two voters.
//!
//! So the leader decides for all. A follower that could pass the opening is only *prepared*, and acknowledges it no sooner.
//! The leader passes it on those acknowledgments alone. Once it has, a prepared follower does too, whatever has been claimed
//! meanwhile: it could have done so before, and has been bound as if it had.

use super::*;

impl<C: Change> Raft<C> {
    /// Whether it takes part in such an opening, and has yet to learn the outcome.
    #[inline]
    pub(super) fn is_opening(&self, env: &dyn Environment) -> bool {
        let State { accounts, log, members, term, data, .. } = &self.state;
        accounts.passed.at.term < *term
            && accounts.is_voter
            && *data == Data::Whole
            && log.term_at(accounts.leader_commit.min(log.last().index)) < Some(*term)
            && members.latest().voters.iter().any(|seat| env.is_vouched(seat.node))
            // A leader that is joining commits only what others have passed.
            && !members.is_changing()
            && members.latest().joint.is_none()
    }

    #[inline]
    pub(super) fn may_acknowledge(&self, link: Link, env: &dyn Environment) -> bool {
        !(self.is_opening(env) && self.state.accounts.prepared == 0 && link.at.term == self.state.term)
    }

    /// The copy has accounted for every voter through `index`. Returns how far it passes now.
    #[inline]
    pub(super) fn prepare(&mut self, index: Index, env: &dyn Environment, out: &mut Vec<Output>) -> Index {
        if !self.is_opening(env) || self.leads() || self.state.log.term_at(index) < Some(self.state.term) {
            return index;
        }
        let accounts = &mut self.state.accounts;
        if let Some(leader) = accounts.leader.filter(|_| accounts.prepared == 0) {
            (accounts.prepared, accounts.asked) = (index, accounts.asked.max(index));
            self.note_untold(index, env);
            self.acknowledge(leader, self.matched(), env, out);
        }
        0
    }

    /// Passes what it has prepared, if its leader has.
    #[inline]
    pub(super) fn follow_opening(&mut self, env: &dyn Environment) {
        let Accounts { prepared, leader_commit, passed, .. } = self.state.accounts;
        // Witnesses may have let it apply and trim that entry. It then passes all that it has committed, once it is sure.
        let is_held = prepared >= self.state.log.base().index;
        if prepared > passed.at.index && leader_commit >= prepared && is_held {
            self.pass(prepared, env);
        }
    }
}
