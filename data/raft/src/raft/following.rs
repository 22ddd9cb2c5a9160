//! What a copy does while it follows or recovers: it takes entries, and acknowledges them.

use super::*;

impl<C: Change> Raft<C> {
    /// Handles a [`RaftMessage::Append`]. If that joins its log, returns the index through which the two now match.
    pub fn append(
        &mut self,
        (from, term): (Seat, Term),
        slice: &SliceView,
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) -> Option<Index> {
        if !self.observe_term(term, env) {
            self.state.send(from, RaftMessage::StaleTerm, out);
            return None;
        }
        if self.spurns(from) {
            return None;
        }
        // Either the sender lies, or a voter has voted for both.
        if self.leads() {
            self.resign(env, out);
            return None;
        }
        // It has passed entries without its leader's promise, so no other copy may get its confirmations in this term.
        if *self.state.accounts.leader.get_or_insert(from) != from {
            self.note_odds(from, env);
            self.review(env, out);
            return None;
        }
        // A leader whose node is unhealthy, or cannot be reached, may go on sending. That puts off no election.
        let is_heard = env.hears(from.node);
        if is_heard || !matches!(self.role, Role::Candidate(Ballot { pre_vote: true, .. })) {
            self.role = Role::Follower { leader: Some(from) };
        }
        self.campaign_at.take_if(|_| is_heard);
        if self.is_busy() {
            self.say_busy(from, slice.commit, env, out);
            return None;
        }
        self.state.accounts.leader_commit = self.state.accounts.leader_commit.max(slice.commit);
        self.heed_affidavits(slice, env);
        match self.state.accept(from, slice, check, out) {
            Fit::Through(index) => {
                self.recovery.check_caught_up(&self.state, env);
                self.promise_through(index, env, out);
                self.review(env, out);
                // A copy that is at odds with another may just have begun a new term, or dropped entries.
                if self.state.term > term || index > self.state.log.last().index {
                    return None;
                }
                self.acknowledge(from, index, env, out);
                if self.state.data == Data::OnlyLog {
                    self.state.request_image(from, out);
                }
                return Some(index);
            }
            Fit::Gap(hint) => {
                self.state.send(from, RaftMessage::Rejected { after: slice.after.index, hint }, out)
            }
            Fit::TooFar => {
                self.state.request_image(from, out);
                self.say_busy(from, slice.commit, env, out);
            }
        }
        self.review(env, out);
        None
    }

    /// It still acknowledges what it has promised. Others may have applied that, and they can agree on an image for this copy
    /// only once the leader has too. A leader answers each acknowledgment with entries, so it repeats none at once.
    #[cold]
    fn say_busy(&mut self, leader: Seat, committed: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        let (matched, last) = (self.matched(), self.state.accounts.repeated);
        let is_due = last.is_none_or(|(index, due_at)| index != matched || env.now() >= due_at);
        if is_due && matched > committed && self.recovery.is_done() && !self.state.awaits_save {
            self.state.accounts.repeated = Some((matched, env.deadline(Timer::Late)));
            self.acknowledge(leader, matched, env, out);
        }
        self.state.send(leader, RaftMessage::Busy, out);
    }

    /// The term's opening would show the same. But an entry before that may be impossible after this copy's own.
    pub(super) fn handle_differs(&mut self, leader: Seat, link: Link, out: &mut Vec<Output>) {
        let log = &self.state.log;
        if self.is_busy() || !self.state.has_log() || !log.holds(link.at) || log.holds_link(&link) {
            return;
        }
        if let Fit::TooFar = self.state.part_from_leader(link.at.index, out) {
            self.state.request_image(leader, out);
        }
    }

    /// Handles a [`RaftMessage::Early`]. A crash may yet take these entries from the leader, so the copy neither promises nor
    /// acknowledges them. If it ignores them, it will reject the `Append` that follows, and get them then.
    #[inline]
    pub fn append_early(
        &mut self,
        (from, term): (Seat, Term),
        slice: &SliceView,
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let last = self.state.log.last().index;
        if self.is_in_step((from, term), slice) && self.has_three_voters() {
            self.state.accounts.leader_commit = self.state.accounts.leader_commit.max(slice.commit);
            self.state.accept(from, slice, check, out);
            if self.state.log.last().index > last {
                self.state.accounts.early = self.state.log.last().index;
                out.push(Output::Sync(term, self.state.log.last_link()));
            }
            if self.state.heard_commit > self.state.commit.index {
                self.review(env, out);
            }
        }
    }

    /// Whether an `Append` of this slice only says that the leader has synced entries that came early.
    #[inline]
    pub fn is_word_of_sync(&self, sender: (Seat, Term), slice: &SliceView) -> bool {
        slice.entries.is_empty() && slice.after.index > self.matched() && self.is_in_step(sender, slice)
    }

    /// Whether it is ready, follows the sender already, and has the entry of this term that the slice follows.
    #[inline]
    fn is_in_step(&self, (from, term): (Seat, Term), slice: &SliceView) -> bool {
        let State { accounts, log, .. } = &self.state;
        [term, slice.after.term] == [self.state.term; 2]
            && matches!(self.role, Role::Follower { leader } if leader == Some(from))
            && accounts.leader == Some(from)
            && accounts.matched > 0
            && log.holds(slice.after)
            && self.is_ready()
            && !self.is_busy()
    }

    /// The last entry of the present term that its leader has sent as synced.
    #[inline]
    pub fn matched(&self) -> Index {
        self.state.accounts.matched
    }

    /// Its log is the leader's through `index`. If that entry is of the present term, it is bound to it from now on.
    #[inline]
    fn promise_through(&mut self, index: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        self.review_members(env);
        let State { accounts, log, term, .. } = &mut self.state;
        if let Some(link) =
            log.link_at(index).filter(|link| link.at.term == *term && index > accounts.matched)
        {
            accounts.matched = index;
            accounts
                .others
                .iter_mut()
                .for_each(|it| (it.promised, it.overruled) = (it.promised.max(index), 0));
            if index <= accounts.synced {
                self.promise_followers(link, env, out);
            }
        }
    }

    /// Its disk has the log through `link`, which was its leader's when it asked for that.
    #[inline]
    pub(super) fn follower_synced(
        &mut self,
        leader: Option<Seat>,
        link: Link,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        if link.at.term == self.state.term && link.at.index <= self.state.accounts.matched {
            self.promise_followers(link, env, out);
        }
        self.review(env, out);
        if let Some(leader) = leader.filter(|_| !self.is_busy() && self.may_acknowledge(link, env)) {
            self.state.send(leader, self.acknowledgment(link), out);
        }
    }

    /// Whether it is about to pass this entry, since the other follower's promise should come at any moment. The leader
    /// can answer nothing before that, so the owner may keep the acknowledgment to send it with its confirmations.
    #[inline]
    pub fn expects_promise(&self, index: Index, env: &dyn Environment) -> bool {
        let State { accounts, heard_commit, .. } = &self.state;
        index > accounts.passed.at.index.max(*heard_commit)
            && accounts.awaited.is_some_and(|(_, until)| env.now() < until)
            && accounts.is_voter
            && self.has_three_voters()
            && accounts.voters().all(|account| !account.is_late && account.is_met && account.debt.is_none())
    }

    /// Its owner had room for the slice after `after` only through `through`, and has more now. The leader cannot tell
    /// that from an acknowledgement of a part, and would wait for its timer.
    pub fn ask_for_rest(&self, leader: Seat, (after, through): (Index, Index), out: &mut Vec<Output>) {
        let message = RaftMessage::Rejected { after, hint: through };
        // It makes room by applying entries. So the answer should say what its acknowledgement has committed.
        if self.state.commit.index < through {
            self.state.promise(leader, message, out)
        } else {
            self.state.send(leader, message, out)
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.recovery.is_asking() || self.state.is_stuck() || self.state.awaits_save
    }

    /// New entries are acknowledged once they are on disk. By then it has usually passed them too, so that the owner can
    /// send its confirmations in the same message.
    #[inline]
    pub(super) fn acknowledge(
        &self,
        leader: Seat,
        index: Index,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let log = &self.state.log;
        let link = log.link_at(index.max(log.base().index)).expect("it lies in the log");
        if link.at.index > self.state.accounts.synced {
            if link.at.index > self.state.accounts.early {
                out.push(Output::Sync(self.state.term, link));
            }
        } else if !self.may_acknowledge(link, env) {
            // It does so once it is prepared.
        } else if link.at.index <= self.state.accounts.early && link.at.term == self.state.term {
            // Its disk has this entry, and so its term. It must not wait for the entries that have come early since.
            self.state.send(leader, self.acknowledgment(link), out);
        } else {
            self.state.promise(leader, self.acknowledgment(link), out);
        }
    }

    #[inline]
    fn acknowledgment(&self, Link { at, hash }: Link) -> RaftMessage {
        RaftMessage::Appended(Appended {
            index: at.index,
            hash,
            commit: self.state.commit.index,
            ready: self.is_ready(),
        })
    }

    /// Tells the leader where this copy stands. It replies with what comes next, or that it no longer leads.
    pub(super) fn greet_leader(&self, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Some(leader) = self.following(env).filter(|_| !self.is_busy()) {
            self.acknowledge(leader, self.state.commit.index, env, out);
        }
    }

    pub(super) fn recover(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.recovery.is_done() || self.is_retiring || self.state.awaits_save {
            return;
        }
        if let Some(Adopted { term, leader, is_written_off }) = self.recovery.ask(&self.state, env, out) {
            self.observe_term(term, env);
            if is_written_off {
                self.pardon();
            }
            (self.voted_for, self.campaign_at) = (Some(self.state.me.node), None);
            if leader.is_some() {
                self.role = Role::Follower { leader };
            }
        }
        self.recovery.check_caught_up(&self.state, env);
        let leader = self.following(env);
        match self.recovery.next_source(&self.state, leader, env) {
            Some(source) if !self.state.has_log() => self.state.request_image(source, out),
            // A node whose disk has hung would ask for ever, and so never stay shut out.
            Some(_) if !env.hears(self.state.me.node) => {}
            Some(source) if leader.is_none() => {
                self.state.send(source, RaftMessage::Fetch { after: self.state.commit.index }, out)
            }
            Some(_) => self.greet_leader(env, out),
            None if self.recovery.is_done() => self.greet_leader(env, out),
            None => {}
        }
    }

    /// Taking entries from a better log is as safe as a late message from the leader that made them.
    pub(super) fn handle_fetched(
        &mut self,
        from: Seat,
        (slice, last): (&Slice, Position),
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        let is_wanted = !self.recovery.is_done() && last > self.state.log.last();
        if !is_wanted || self.is_busy() || self.following(env).is_some() {
            return;
        }
        self.heed_affidavits(&slice.view(), env);
        let cuts = self.state.log.cuts();
        match self.state.accept(from, &slice.view(), check, out) {
            // It has dropped a fork, which the next source would only give it again.
            Fit::Gap(after) if self.state.log.cuts() != cuts => {
                self.state.send(from, RaftMessage::Fetch { after }, out)
            }
            Fit::Through(index) if index > slice.after.index && index < last.index => {
                self.recovery.note_progress(env);
                self.state.send(from, RaftMessage::Fetch { after: index }, out);
            }
            Fit::TooFar => self.state.request_image(from, out),
            Fit::Through(_) | Fit::Gap(_) => self.recovery.check_caught_up(&self.state, env),
        }
    }

    /// A copy that has not recovered yet gives up the answers that it has had, and asks again.
    pub fn ask_anew(&mut self) {
        if !self.recovery.is_done() {
            self.recovery.restart();
        }
    }

    /// The owner cannot take an entry that only the copy on `node` holds. So until this is called with `None`, it does not
    /// follow that copy, vote for it or wait for its log, as if its messages were lost.
    pub fn do_without(&mut self, node: Option<ProcessId>) {
        if let Some(node) = node.filter(|&node| self.recovery.spurned != Some(node)) {
            self.forget_leader(node);
            self.ask_anew();
        }
        self.recovery.spurned = node;
    }

    #[inline]
    pub(super) fn spurns(&self, seat: Seat) -> bool {
        self.recovery.spurned == Some(seat.node)
    }

    /// Another process may have made promises in this copy's name, so it begins again as after a start.
    pub fn recover_anew(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.stand_down(env, out);
        self.recovery.restart();
        self.state
            .accounts
            .others
            .iter_mut()
            .for_each(|account| (account.is_met, account.question) = (false, None));
    }
}
