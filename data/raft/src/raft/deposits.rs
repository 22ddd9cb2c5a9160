//! What binds two copies while they cannot ask each other: the deposits that one leaves with the approvers, and what the
//! owner has kept through a restart.

use countersign_types::wire::history::{Bond, Deposit};

use super::*;
use crate::accounts::{Account, Debt};

impl<C: Change> Raft<C> {
    /// Takes on whatever the owner keeps for this copy.
    #[cold]
    pub(super) fn take_kept(&mut self, env: &dyn Environment) {
        let State { accounts, log, members, me, .. } = &self.state;
        let word = env.kept(members.latest().range, me.node, Bond::Claim).filter(|it| it.to == me.copy);
        if let Some(Deposit { term, passed, link, .. }) = word {
            let relied_on = log.last_within(passed.at).max(accounts.relied_on);
            let is_lost = link.at.index > 0 && !log.includes(&link);
            let may_deposit = accounts.voters().any(|it| env.deposits_for(it.seat.node));
            self.observe_term(term.saturating_add((is_lost && may_deposit).into()), env);
            self.state.accounts.relied_on = relied_on;
        }
        let State { accounts, log, members, me, .. } = &mut self.state;
        for account in &mut accounts.others {
            let (Seat { node, copy }, range) = (account.seat, members.latest().range);
            let kept = |bond| env.kept(range, node, bond).filter(|it| (it.from, it.to) == (copy, me.copy));
            let (debt, is_awaited) = (kept(Bond::Debt), env.deposits_for(node));
            let claim = (!account.is_met).then(|| kept(Bond::Claim)).flatten().map(|it| it.link);
            if debt.is_none() && claim.is_none() && !is_awaited && account.apart.is_none() {
                continue;
            }
            // Any later claim may be of this start's making.
            let is_first = account.apart.is_none();
            let apart = account.apart.get_or_insert_default();
            // If it has dropped that entry since, it may still have passed those before it.
            let held = |link: Link| {
                if log.includes(&link) { Some(link) } else { log.link_at(log.last_within(link.at)) }
            };
            (apart.is_awaited, apart.claim) = (is_awaited, claim.and_then(held));
            if is_first {
                account.deposited_before = apart.claim.map_or(0, |it| it.at.index);
            }
            let new = debt.filter(|it| apart.taken.is_none_or(|taken| taken.rank() < it.rank()));
            apart.taken = new.or(apart.taken);
            if !is_awaited {
                account.void_deposits();
            }
            let Some(kept @ Deposit { passed, .. }) = new else { continue };
            account.take_kept(kept, log);
            // What the other has passed in a later term leads on from all that either has passed before. Of what it has
            // only asked for, it may yet drop some.
            for bound in [&mut account.doubt, &mut account.promised] {
                if log.term_at(*bound).is_some_and(|term| term < passed.at.term) {
                    *bound = 0;
                }
            }
        }
    }

    /// As much of `wanted` as approvers hold for each voter that is out. It asks them to hold the rest.
    #[cold]
    pub(super) fn deposit(&mut self, wanted: Index, env: &dyn Environment, out: &mut Vec<Output>) -> Index {
        let State { accounts, log, members, me, term, .. } = &mut self.state;
        let (passed, range, mut through) = (accounts.passed, members.latest().range, wanted);
        let wanted = log.link_at(wanted).filter(|it| it.at.index > passed.at.index);
        let is_absent = |it: &&mut Account| it.is_voter && env.deposits_for(it.seat.node);
        for account in accounts.others.iter_mut().filter(is_absent) {
            let apart = account.apart.get_or_insert_default();
            let new = wanted.filter(|it| it.at.index > apart.depositing.max(account.credit));
            // Only that lets the other drop the tail of an earlier term, should this node fail before they meet.
            let opened = apart.opening.take_if(|it| passed.at.term >= it.at.term);
            let opened = opened.map(|it| if it.at > passed.at && log.holds_link(&it) { it } else { passed });
            if let Some(link) = new.or(opened).filter(|_| !self.is_retiring) {
                apart.opening = (link.at.term > passed.at.term).then_some(link);
                if new.is_some() {
                    // If the two meet before it passes that, its claim must not lower the debt.
                    (apart.depositing, accounts.asked) = (link.at.index, accounts.asked.max(link.at.index));
                }
                let deposit =
                    Deposit { range, from: me.copy, to: account.seat.copy, term: *term, passed, link };
                out.push(Output::Deposit(account.seat.node, deposit.into()));
            }
            through = through.min(apart.deposited.max(account.credit));
        }
        through
    }

    /// Tells a voter that is out of the present term, by a deposit of what it has passed, unless another is on its way.
    pub(super) fn deposit_term(&mut self, seat: Seat, env: &dyn Environment, out: &mut Vec<Output>) {
        let State { accounts, members, me, term, .. } = &mut self.state;
        let (range, passed) = (members.latest().range, accounts.passed);
        let apart = accounts
            .of(seat)
            .filter(|_| env.deposits_for(seat.node))
            .map(|it| it.apart.get_or_insert_default());
        if apart.is_some_and(|it| it.depositing == 0) {
            let deposit = Deposit { range, from: me.copy, to: seat.copy, term: *term, passed, link: passed };
            out.push(Output::Deposit(seat.node, deposit.into()));
        }
    }

    /// Approvers hold this [`Output::Deposit`].
    pub fn deposited(
        &mut self,
        node: ProcessId,
        deposit: &Deposit,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let State { accounts, log, me, term, .. } = &mut self.state;
        let is_current = (deposit.from, deposit.term) == (me.copy, *term);
        let account = accounts.of(Seat { node, copy: deposit.to }).filter(|_| is_current);
        let Some(Account { apart: Some(apart), best_credit, .. }) = account else { return };
        apart.held_in = *term;
        if log.holds_link(&deposit.link) {
            apart.deposited = apart.deposited.max(deposit.link.at.index.min(apart.depositing));
            // It may apply that far without passing, and must then claim it as it would a note.
            *best_credit = apart.deposited.max(*best_credit);
            self.review(env, out);
        }
    }

    /// Whether its disk has the deposit's entries and term. If not, the deposit must not leave before the next sync: after a
    /// crash it would outrank the next start's deposits of other entries.
    pub fn has_saved_all_of(&self, deposit: &Deposit) -> bool {
        deposit.link.at.term == deposit.term && self.has_saved(&deposit.link)
    }

    /// Whether a restart would find the entries through this one in the log.
    #[inline]
    fn has_saved(&self, link: &Link) -> bool {
        let State { accounts, log, awaits_save, .. } = &self.state;
        link.at.index <= accounts.synced.max(log.base().index) && log.includes(link) && !awaits_save
    }

    /// Whether a restart would find this entry in the log, or one of a later term. With no index, any of its term will do.
    fn has_outgrown(&self, link: &Link) -> bool {
        let State { accounts, log, awaits_save, .. } = &self.state;
        let term = log.term_at(accounts.synced.max(log.base().index)).filter(|_| !awaits_save).unwrap_or(0);
        term > link.at.term || (term == link.at.term && (link.at.index == 0 || self.has_saved(link)))
    }

    /// Whether the deposit is of an earlier term's entry, and a restart would find none of its own term in the log.
    fn is_behind_term_of(&self, &Deposit { term, link, .. }: &Deposit) -> bool {
        link.at.term < term && !self.has_outgrown(&Link { at: Position { term, index: 0 }, ..link })
    }

    /// What other copies rely on, and a restart would forget unless the owner keeps it.
    ///
    /// That includes a line for its own node, with how far ahead of its disk it has *spoken*. A peer that has heard it in a
    /// term takes no deposit of an earlier one, and a peer that has noted an entry takes none of a lesser position. So the next
    /// start enters that term. If it has lost that entry, it enters the one after before it makes any deposit.
    /// The line also says how far its log was relied on, which no affidavit may take back.
    #[inline]
    pub fn unsaved(&self, mut keep: impl FnMut(ProcessId, Bond, Deposit)) {
        let State { accounts, members, log, me, term, .. } = &self.state;
        let entered = Link { at: Position { term: *term, index: 0 }, ..Link::default() };
        let link = log.link_at(accounts.asked).filter(|it| it.at > entered.at).unwrap_or(entered);
        if !self.has_outgrown(&link) && !self.is_retiring {
            let (range, passed) = (members.latest().range, log.link_at(self.relied_on()).unwrap_or_default());
            keep(
                me.node,
                Bond::Claim,
                Deposit { range, from: me.copy, to: me.copy, term: *term, passed, link },
            );
        }
        for Account { seat, debt, .. } in &accounts.others {
            if let Some(&Debt { passed, link, .. }) = debt.as_deref().filter(|it| !self.has_saved(&it.link)) {
                let range = members.latest().range;
                keep(
                    seat.node,
                    Bond::Debt,
                    Deposit { range, from: seat.copy, to: me.copy, term: *term, passed, link },
                );
            }
        }
    }

    /// Whether the owner need no longer keep this, or `None` if it is from or for a copy that this one does not know.
    pub fn is_done_with(&self, node: ProcessId, bond: Bond, kept: &Deposit) -> Option<bool> {
        if (node, kept.to) == (self.me().node, self.me().copy) {
            return Some(self.has_outgrown(&kept.link));
        }
        let is_its = |it: &&Account| it.seat == Seat { node, copy: kept.from } && kept.to == self.me().copy;
        let account = self.state.accounts.others.iter().find(is_its)?;
        let is_released = match bond {
            // It tells a copy that has left nothing, though that may have asked it something since.
            Bond::Claim if !self.state.members.includes(account.seat) => return None,
            Bond::Claim => {
                let accounts = &self.state.accounts;
                let (is_told, passed) = (account.is_met && account.untold == 0, accounts.passed.at);
                let is_doubted = account.deposited_before.min(account.doubt) > passed.index;
                let is_void = !is_doubted && account.apart.as_ref().is_none_or(|it| it.depositing == 0);
                // Until the other holds those entries, it may claim another history, which would end a later start's doubt.
                let sent = if accounts.leader == Some(account.seat) { accounts.matched } else { 0 };
                let is_held = account.synced.max(sent) >= kept.link.at.index;
                return Some(is_told && if passed >= kept.link.at { is_held } else { is_void });
            }
            // An affidavit from before that term must not take the entry back.
            Bond::Debt if self.state.log.holds_link(&kept.link) && self.is_behind_term_of(kept) => {
                return Some(false);
            }
            Bond::Debt => {
                account.apart.as_ref().is_some_and(|it| it.taken.is_some_and(|it| it.rank() >= kept.rank()))
                    && account.debt.is_none()
            }
        };
        Some(is_released || self.has_saved(&kept.link))
    }
}
