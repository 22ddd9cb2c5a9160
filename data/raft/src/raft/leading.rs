//! What a copy does while it leads: it takes proposals, counts acknowledgments and commits.

use super::*;

impl<C: Change> Raft<C> {
    /// Appends an entry, and returns its index. It is written at the next [`Raft::flush`], and sent once it is on disk.
    pub fn propose(&mut self, payload: &[u8]) -> Index {
        assert!(self.serves() && !self.is_transferring(), "only a leader that serves takes proposals");
        self.state.propose(payload, None);
        self.state.log.last().index
    }

    /// The same, for a membership entry. It takes effect at once.
    pub fn propose_change(&mut self, payload: &[u8], change: C, env: &dyn Environment) {
        assert!(self.is_steady(), "one change at a time, and none before the term is open");
        self.state.propose(payload, Some(change));
        if let Role::Leader(leader) = &mut self.role {
            leader.track_members(&self.state, env.now());
        }
    }

    pub fn needs_flush(&self) -> bool {
        self.flushed() < self.state.log.last().index
    }

    /// Releases the entries that have been proposed, so that a turn's entries share a message and a record.
    pub fn flush(&mut self, out: &mut impl Outputs) {
        if let Role::Leader(leader) = &mut self.role {
            leader.flush(&self.state, out);
        }
    }

    /// To be called after a [flush](Self::flush).
    #[inline]
    pub fn send_early(&mut self, env: &dyn Environment, out: &mut impl Outputs) {
        if env.sends_early()
            && self.has_three_voters()
            && self.is_steady()
            && let Role::Leader(leader) = &mut self.role
        {
            leader.send_early(&self.state, env, out);
        }
    }

    /// Tells the followers the commit index now, for whoever is waiting on what they apply.
    pub fn announce_commit(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.announce_commit(&self.state, env, out);
        }
    }

    /// Takes no more proposals, and has `to` stand as soon as it holds the whole log.
    pub fn transfer_leadership(&mut self, to: Seat, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.begin_transfer(to, env);
            leader.continue_transfer(&self.state, env, out);
        }
    }

    /// The same, but `to` stands at once. Entries that are still in doubt are left to the next leader.
    pub fn urge_to_stand(&mut self, to: Seat, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.end_transfer(&self.state, to, env, out);
        }
    }

    /// Handles a [`RaftMessage::Appended`].
    #[inline]
    pub fn appended(
        &mut self,
        (from, term): (Seat, Term),
        appended @ Appended { index, hash, .. }: Appended,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        if !self.observe_term(term, env) {
            return self.state.send(from, RaftMessage::StaleTerm, out);
        }
        let Role::Leader(leader) = &mut self.role else {
            return self.state.send(from, RaftMessage::Resign, out);
        };
        match self.state.log.link_at(index) {
            Some(link) if link.hash != hash && index > 0 => {
                self.state.send(from, RaftMessage::Differs(link), out);
                self.note_odds(from, env)
            }
            link => {
                leader.handle_appended(&self.state, from, appended, env, out);
                link.into_iter().for_each(|link| self.take_promise(from, Promise { link }));
            }
        }
        self.review(env, out);
    }

    pub(super) fn commit_through(&mut self, index: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        let served = self.serves();
        let has_changed = self.state.commit_through(index);
        let is_news = has_changed || served != self.serves();
        let Role::Leader(leader) = &mut self.role else { return };
        self.state.held.raise(leader.held_by_all(&self.state));
        leader.continue_transfer(&self.state, env, out);
        if has_changed {
            leader.changed = self.state.commit.index;
        }
        if is_news {
            leader.announce_commit(&self.state, env, out);
            out.push(Output::Progress);
        }
        if has_changed && !self.state.members.latest().has_voter(self.state.me.node) {
            self.resign(env, out);
        }
    }
}
