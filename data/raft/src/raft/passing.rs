//! How far a copy may back answers, and how far it may apply. `accounts` has the rules.

use super::*;
use crate::accounts::{Account, Accounts, second_highest};

/// What the owner may look at.
impl<C: Change> Raft<C> {
    /// How far it may confirm entries or offer their results to a reader. That is nowhere until it has passed an entry
    /// of the present term, since it passes an entry only for the leader that it then follows.
    #[inline]
    pub fn passed(&self) -> Index {
        let Accounts { passed, synced, leader, is_voter, .. } = &self.state.accounts;
        let is_current = passed.at.term == self.state.term && *is_voter && *leader == self.known_leader();
        if is_current { passed.at.index.min(*synced) } else { 0 }
    }

    /// How far it or another voter may have backed answers.
    #[inline]
    pub fn owed(&self) -> Index {
        let accounts = &self.state.accounts;
        let owed = |it: &Account| {
            it.promised
                .max(it.doubt)
                .max(it.forgotten().map(|link| link.at.index).max().unwrap_or(0))
                .max(it.debt.as_ref().map_or(0, |debt| debt.link.at.index))
        };
        accounts
            .others
            .iter()
            .filter(|it| it.is_voter || it.debt.is_some())
            .map(owed)
            .fold(accounts.passed.at.index, Index::max)
    }

    /// Whether its log holds all that another voter may have backed. If not, its data may be old.
    #[inline]
    pub fn may_answer(&self) -> bool {
        self.state.accounts.is_sure(&self.state.log)
    }

    /// Whether it owes entries that catching up has not brought. A node lies, or two copies have lost them.
    pub fn is_yielding(&self) -> bool {
        self.state.accounts.is_yielding
    }

    /// Whether it cannot recover, because the best log lacks entries that it may have passed before it restarted.
    pub fn cannot_take_best_log(&self) -> bool {
        !self.recovery.is_done() && self.state.accounts.may_not_drop(&self.state.log)
    }

    /// It drops no entry through this one for a slice of that term, which may end what it has asked for.
    pub fn locked_in(&self, term: Term) -> Index {
        let State { accounts, commit, .. } = &self.state;
        if term > self.state.term && accounts.asked > 0 { commit.index } else { self.state.lock() }
    }

    /// Whether its log has other entries in the place of some that it owes.
    pub fn is_contradicted(&self) -> bool {
        let State { accounts, log, .. } = &self.state;
        accounts.contradicted_by(log).is_some()
    }

    /// The nodes whose copies have yet to learn of entries that this one has passed without them.
    #[inline]
    pub fn untold(&self) -> impl Iterator<Item = ProcessId> {
        self.state
            .accounts
            .voters()
            .filter(|it| (it.untold > 0 || it.earlier_claim().is_some()) && !self.is_retiring)
            .map(|it| it.seat.node)
    }

    /// The voters that may have backed entries which its log lacks.
    pub fn creditors(&self) -> impl Iterator<Item = ProcessId> {
        self.lacked().map(|(seat, _)| seat.node)
    }

    /// Each of those, with the nearest such entry that it has named.
    pub fn lacked(&self) -> impl Iterator<Item = (Seat, Link)> {
        self.state.accounts.lacked(&self.state.log)
    }

    /// Whether it holds entries that are said to be committed, and that a creditor has yet to show.
    pub fn awaits_witness(&self) -> bool {
        self.state.heard_commit > self.state.commit.index && self.lacked().next().is_some()
    }

    /// When it needs [`Raft::review`] or a tick, on account of the other copies.
    #[inline]
    pub fn review_at(&self) -> Option<Millis> {
        self.state.accounts.due_at
    }
}

impl<C: Change> Raft<C> {
    /// Passes and commits what it now can, and asks the other copies for what it still lacks.
    #[inline]
    pub fn review(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        let is_apart = env.is_apart();
        let wanted = loop {
            self.review_members(env);
            if is_apart {
                self.take_kept(env);
            }
            self.follow_opening(env);
            let is_plain = self.state.accounts.others.iter().all(Account::is_square);
            if !is_plain {
                self.catch_up_accounts(env);
            }
            let (committed, wanted) = self.quorum_has(env);
            let is_sure = is_plain || self.may_answer();
            let passable = self.state.accounts.passable(wanted);
            let mut accounted = self.state.accounts.passed.at.index;
            let may_pass = is_sure && passable > accounted;
            if may_pass {
                accounted = self.accounted_through(passable, env);
            }
            if is_apart {
                accounted = self.deposit(accounted, env, out);
            }
            if may_pass {
                let index = self.prepare(accounted, env, out);
                self.pass(index.max(self.state.commit.index), env);
            }
            let mut through = committed.min(self.state.accounts.passed.at.index);
            // A learner may be barred from passing by a voter that is out and not lost.
            let will_pass = is_sure && passable == wanted && self.state.accounts.is_voter;
            if through < committed && (!will_pass || self.is_cut_off_in_a_move(env)) {
                through = through.max(self.witnessed_through(committed, env, out));
                // It will take these entries for passed as soon as it is sure.
                if through > self.state.commit.index {
                    self.note_untold(through, env);
                }
            }
            self.commit_through(through, env, out);
            if is_sure {
                self.pass(self.state.commit.index, env);
            }
            if !self.state.members.has_changed() {
                break wanted;
            }
        };
        if is_apart {
            self.deposit(0, env, out);
        }
        self.ask(wanted, env, out);
    }

    /// Whether a voter that has gone on without this copy is silent while the members change. It may be the one that
    /// leaves, and then it will never give its word.
    #[inline]
    fn is_cut_off_in_a_move(&self, env: &dyn Environment) -> bool {
        let State { accounts, members, .. } = &self.state;
        members.current().any(|shape| shape.joint.is_some())
            && accounts.voters().any(|it| !env.hears(it.seat.node) && !self.does_without(it, env))
    }

    /// Compares what the other copies have said with a log that may have grown since.
    #[inline(never)]
    fn catch_up_accounts(&mut self, env: &dyn Environment) {
        let is_lost = self.state.is_lost(env) && !self.recovery.is_done();
        let State { accounts, log, commit, heard_commit, term, .. } = &mut self.state;
        // A crash would take back what it has passed beyond its disk, and must not take a debt with that.
        let passed = log.link_at(accounts.synced.max(log.base().index)).map(|link| link.at);
        let passed = passed.filter(|it| it.index < accounts.passed.at.index).unwrap_or(accounts.passed.at);
        for account in &mut accounts.others {
            account.catch_up(passed, commit.index, log);
            // Only the other can tell it what it has lost.
            account.is_excused = !account.is_met
                && env.is_out(account.seat.node)
                && !(is_lost && env.deposits_for(account.seat.node));
            account.apart.iter_mut().for_each(|it| it.is_awaited &= env.deposits_for(account.seat.node));
            // A node that said so by mistake and then failed could never take it back.
            account.is_gone = account.is_gone && !env.is_out(account.seat.node);
            // A copy passes, or asks for a note of, only what a quorum has synced. Two copies must not keep each other
            // asking for what a liar told them in an earlier term.
            let links = account.debt.iter().filter(|_| account.is_voter).flat_map(|debt| {
                [Some(&debt.passed), Some(&debt.link).filter(|it| it.at.term == *term)].into_iter().flatten()
            });
            *heard_commit = links
                .filter(|link| log.holds_link(link))
                .fold(*heard_commit, |most, link| most.max(link.at.index));
        }
    }

    /// How far the log is committed by Raft's own rules, and how far a quorum has it on disk. Both are on others' word.
    #[inline]
    fn quorum_has(&self, env: &dyn Environment) -> (Index, Index) {
        let State { accounts, members, heard_commit, me, .. } = &self.state;
        let heard = self.state.commit.index.max(*heard_commit);
        if let Some(leader) = self.leader() {
            // A follower asks for a note of the opening before it is prepared.
            let is_early = self.is_opening(env) && self.state.log.term_at(heard) == Some(self.state.term);
            let heard = if is_early { self.state.commit.index } else { heard };
            let committed = leader.committable(&self.state).unwrap_or(0).max(heard);
            return (committed, committed);
        }
        let own = accounts.synced.min(accounts.matched);
        if own <= heard.max(accounts.passed.at.index) {
            return (heard, heard);
        }
        let synced = |node| match accounts.leader {
            Some(leader) if node == me.node || node == leader.node => own,
            _ => accounts.voters().find(|it| it.seat.node == node).map_or(0, |it| it.synced.min(own)),
        };
        let (shape, mut best) = (members.latest(), heard);
        for index in shape.voters.iter().map(|seat| synced(seat.node)) {
            if index > best && shape.is_quorum(|node| synced(node) >= index) {
                best = index;
            }
        }
        (heard, best)
    }

    /// How far the other copy has promised or noted the log. Its leader need only have sent it.
    #[inline]
    pub(super) fn credit(&self, account: &Account) -> Index {
        let Accounts { leader, matched, foreign, .. } = self.state.accounts;
        // A term's opening names the hash of all before it, but nothing shows that later entries are the leader's.
        let is_all_its = || {
            foreign == 0
                || account.credit >= foreign
                || self.state.log.term_at(foreign) < Some(self.state.term)
        };
        if leader == Some(account.seat) && is_all_its() {
            matched.max(account.credit)
        } else {
            account.credit
        }
    }

    /// A voter that is out leaves deposits for the other voters, but none for a learner. A liar could give that another
    /// history, and with it outvote the voter for an image. So a learner then applies only what two voters have passed.
    #[inline]
    pub(super) fn does_without(&self, account: &Account, env: &dyn Environment) -> bool {
        let (State { members, me, .. }, node) = (&self.state, account.seat.node);
        account.is_gone
            || (env.is_out(node) && (members.committed().voters.contains(me) || !env.deposits_for(node)))
    }

    #[inline]
    fn accounted_through(&self, wanted: Index, env: &dyn Environment) -> Index {
        self.state.accounts.voters().fold(wanted, |through, account| {
            let credit = self.credit(account);
            if credit >= through || self.does_without(account, env) { through } else { credit }
        })
    }

    #[inline]
    pub(super) fn pass(&mut self, index: Index, env: &dyn Environment) {
        let State { accounts, log, .. } = &mut self.state;
        if index > accounts.passed.at.index {
            accounts.passed = log.link_at(index).expect("it lies between the commit index and the last");
            self.note_untold(index, env);
        }
    }

    #[inline]
    pub(super) fn note_untold(&mut self, index: Index, env: &dyn Environment) {
        let accounts = &mut self.state.accounts;
        for account in accounts.others.iter_mut().filter(|it| it.is_voter && it.credit < index) {
            if accounts.is_voter && env.is_out(account.seat.node) {
                account.untold = account.untold.max(index);
            }
        }
    }

    /// How far a copy that cannot pass, because it is behind or is joining or leaving, may apply all the same. Either two
    /// other voters have passed those very entries, or each creditor has, and each voter that is not out has at least noted them.
    #[cold]
    fn witnessed_through(&mut self, committed: Index, env: &dyn Environment, out: &mut Vec<Output>) -> Index {
        let State { accounts, log, .. } = &self.state;
        if self.is_contradicted() {
            return 0;
        }
        let passed = |account: &Account| self.passed_by(account);
        let allows = |account: &Account| match account {
            _ if account.lacked(log).is_some() => Some(passed(account)),
            _ if !account.is_voter || account.is_gone => None,
            _ if self.does_without(account, env) => {
                // Its disk is lost. A deposit of any entry that it has taken since would hide what the other has noted.
                let own = if env.resumes_recovery() { 0 } else { accounts.inherited };
                (!account.is_met && !account.is_excused).then(|| own.max(passed(account)))
            }
            // It may yet tell this copy of entries that its disk has lost.
            Account { is_met: false, .. } => Some(passed(account)),
            // The only voter that is left may also take it past its turning point.
            _ => Some(accounts.passable(account.credit).max(passed(account))),
        };
        let by_all = accounts.others.iter().filter_map(allows).min().unwrap_or(0);
        let by_two = second_highest(accounts.voters().map(passed)).min(committed);
        by_two.max(self.deposit(by_all.min(committed), env, out))
    }

    /// How far the other copy is known to have passed this one's entries.
    pub(super) fn passed_by(&self, account: &Account) -> Index {
        let State { accounts, log, .. } = &self.state;
        let committed = if accounts.leader == Some(account.seat) { accounts.leader_commit } else { 0 };
        account.witnessed(log).max(self.credit(account).min(committed))
    }

    /// The copy at this seat has passed the entries that lead to the link, or has claimed others that follow from them.
    pub fn witness(&mut self, seat: Seat, link: Link, env: &dyn Environment, out: &mut Vec<Output>) {
        let State { accounts, log, .. } = &mut self.state;
        accounts.of(seat).into_iter().for_each(|account| account.take_witness(link, log));
        self.review(env, out);
    }

    #[inline]
    pub(super) fn review_members(&mut self, env: &dyn Environment) {
        if self.state.members.has_changed() {
            self.state.members.set_changed(false);
            self.track_members(env);
        }
    }

    /// Opens an account for each member, and closes those of copies that have left.
    #[cold]
    fn track_members(&mut self, env: &dyn Environment) {
        let leads = self.leads();
        let State { accounts, members, me, .. } = &mut self.state;
        let range = members.latest().range;
        accounts
            .others
            .retain(|it| members.includes(it.seat) || (!it.is_voter && env.is_seated(range, it.seat)));
        for seat in members.current().flat_map(Shape::members).filter(|seat| seat.node != me.node) {
            if accounts.of(seat).is_none() {
                accounts.others.push(Account::new(seat, accounts.inherited));
            }
        }
        for account in &mut accounts.others {
            account.is_voter = members.current().any(|shape| shape.voters.contains(&account.seat));
            // One that is being removed gets no more entries, so it can only note them.
            account.is_leaving = account.is_voter && !members.latest().voters.contains(&account.seat);
            account.is_late |= account.is_leaving;
        }
        accounts.others.shrink_to_fit();
        // A copy that joins may have been kept from entries that the old voters passed without asking it. Routers with
        // an old map would believe one that has left, but a leader's answers need followers anyway.
        let was_voter = members.committed().voters.contains(me);
        accounts.turning_point = if was_voter { members.removal_of(*me).filter(|_| !leads) } else { Some(1) };
        accounts.is_voter = accounts.turning_point.is_none();
    }

    /// Promises the other followers its log through this entry of the present term. Its disk must have that, or a crash
    /// would take the promise back.
    #[inline]
    pub(super) fn promise_followers(&self, link: Link, env: &dyn Environment, out: &mut Vec<Output>) {
        let State { accounts, .. } = &self.state;
        for account in accounts.voters().filter(|account| accounts.leader != Some(account.seat)) {
            let node = account.seat.node;
            if (env.hears(node) || !env.is_out(node)) && !self.state.spares(node, |_| true, env) {
                self.state.send(account.seat, RaftMessage::Promise(Promise { link }), out);
            }
        }
    }

    /// Its leader's disk and its own are then a quorum.
    #[inline]
    pub(super) fn has_three_voters(&self) -> bool {
        self.state.members.latest().voters.len() == 3
    }

    /// Handles a [`RaftMessage::Promise`].
    #[inline]
    pub fn promised(
        &mut self,
        (from, term): (Seat, Term),
        promise: Promise,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        // Most promises come before the sync or the acknowledgment for which the copy waits as well.
        let State { accounts, heard_commit, commit, .. } = &self.state;
        let is_ahead = term == self.state.term
            && self.passed() > 0
            && accounts.awaited.is_none()
            && accounts.due_at.is_none()
            && *heard_commit <= commit.index;
        if self.observe_term(term, env) {
            self.take_promise(from, promise);
            if !is_ahead {
                self.review(env, out);
            }
        }
    }

    #[inline]
    pub(super) fn take_promise(&mut self, from: Seat, Promise { link }: Promise) {
        let State { accounts, log, term, .. } = &mut self.state;
        let is_in_time = link.at.index > accounts.passed.at.index;
        if let Some(account) = accounts.of(from).filter(|_| link.at.term == *term) {
            account.take_promise(link, log);
            account.is_late &= !is_in_time;
        }
    }
}
