//! How a copy that has restarted drops an entry without meeting the voter that has gone on without it.
//!
//! Its disk does not say how far it had passed, so only that voter can end its doubt. The third copy's word will not do:
//! a liar could say the same of an answered write. But a voter that helped to elect a later leader has said all that is
//! needed. So one that stands or votes beside a silent voter signs where its log ends, and the term's opening carries that.
//!
//! Anyone can show such an *affidavit* again, after its signer and the copy have come to rely on the entry in a later term.
//! So it ends no doubt
//!
//! - of a log that has an entry of its term or a later one;
//! - of entries that the copy has passed, deposited or noted while its log had none, which the owner keeps through a restart;
//! - once the copy has taken a message from another start of the signer, whose disk may have forgotten the term.
//!
//! That start could pass the entry on a deposit alone. So no affidavit leaves before its signer's disk has the term.

use countersign_types::Signed;
use countersign_types::wire::history::Affidavit;

use super::*;

impl<C: Change> Raft<C> {
    /// For a copy that stands or votes. A voter that is heard can ask for itself.
    pub(super) fn swear(&self, env: &dyn Environment) -> Option<Signed<Affidavit>> {
        let State { accounts, log, members, me, term, .. } = &self.state;
        let is_needed = self.state.other_voters().any(|seat| !env.hears(seat.node));
        let is_true = accounts.is_voter && self.may_answer() && !self.state.is_lost(env);
        (is_needed && is_true).then(|| env.swear((members.latest().range, me.copy), *term, log.last()))?
    }

    /// Looks in a slice that it could not take for the word of voters that it has yet to meet.
    #[inline]
    pub(super) fn heed_affidavits(&mut self, slice: &SliceView, env: &dyn Environment) {
        if self.state.accounts.would_drop.is_some() && !self.state.is_lost(env) {
            self.lower_doubts(slice, env);
        }
    }

    #[cold]
    fn lower_doubts(&mut self, slice: &SliceView, env: &dyn Environment) {
        if env.is_apart() {
            self.take_kept(env);
        }
        let relied_on = self.relied_on();
        let State { accounts, log, members, .. } = &mut self.state;
        for account in accounts.others.iter_mut().filter(|it| !it.is_met) {
            let doubt =
                |it: &Affidavit| log.last_within(it.last).max(relied_on).max(account.deposited_before);
            let is_news = |Signed { signer, value, .. }: &Signed<Affidavit>| {
                (Seat { node: *signer, copy: value.copy }, value.range)
                    == (account.seat, members.latest().range)
                    && value.term > log.last().term
                    && doubt(value) < account.doubt
            };
            // A slice costs one check of a signature for each voter, whatever a liar has put in it.
            let found = slice.entries().flat_map(|(entry, _)| affidavits_in(entry.payload)).find(is_news);
            if let Some(affidavit) = found.filter(|it| env.is_standing(it)) {
                account.doubt = doubt(&affidavit.value);
            }
        }
    }

    /// How far it or another copy may have relied on its log, other than through its promises.
    pub(super) fn relied_on(&self) -> Index {
        let State { accounts, log, .. } = &self.state;
        let debts = accounts.others.iter().flat_map(|it| it.claimed()).filter(|link| log.holds_link(link));
        let own = accounts.passed.at.index.max(accounts.asked).max(accounts.relied_on);
        debts.fold(own, |most, link| most.max(link.at.index))
    }
}
