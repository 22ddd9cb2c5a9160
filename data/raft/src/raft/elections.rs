//! Standing, voting and stepping down. `election` has the rules.

use super::*;

impl<C: Change> Raft<C> {
    pub(super) fn become_follower(&mut self, env: &dyn Environment) {
        self.role = Role::Follower { leader: None };
        self.state.members.set_changed(true);
        self.campaign_at = Some(env.after_about(env.timeout(Timer::Election)));
    }

    /// Steps down, and tells the followers, who would otherwise go on trusting a node that they can hear.
    pub fn resign(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.leads() {
            self.state.other_voters().for_each(|seat| self.state.send(seat, RaftMessage::Resign, out));
            self.become_follower(env);
        }
    }

    /// For a copy that is about to lack its data. Votes that are on their way must not make it leader.
    pub(super) fn stand_down(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.resign(env, out);
        if matches!(self.role, Role::Candidate(_)) {
            self.become_follower(env);
        }
    }

    pub(super) fn forget_leader(&mut self, node: ProcessId) {
        if let Role::Follower { leader } = &mut self.role {
            leader.take_if(|seat| seat.node == node);
        }
    }

    /// A copy that campaigns or recovers does not lead, and does not know who does.
    pub(super) fn handle_leaderless(&mut self, from: Seat, env: &dyn Environment, out: &mut Vec<Output>) {
        self.forget_leader(from.node);
        if let Role::Leader(leader) = &mut self.role {
            leader.reintroduce(&self.state, from, env.now(), out);
        }
    }

    /// Makes sure now and then that the leader still takes itself for one, since its word that it had stepped
    /// down may have been lost. To be called while someone is waiting for the leader.
    pub fn check_leader(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if env.now() >= self.check_leader_at && self.is_ready() && !self.state.awaits_image {
            self.check_leader_at = env.deadline(Timer::CheckLeader);
            self.greet_leader(env, out);
        }
    }

    /// A voter that keeps pausing answers when it wakes, so it is asked. If that one leads, it is waited for.
    pub(super) fn may_find_votes(&self, env: &dyn Environment) -> bool {
        let awaits_leader = matches!(self.role, Role::Follower { leader: Some(it) } if env.expects(it.node));
        self.hears_majority(env) || (self.expects_majority(env) && !awaits_leader)
    }

    pub(super) fn may_stand(&self, env: &dyn Environment) -> bool {
        let is_fit = self.is_ready() && !self.state.awaits_save && env.hears(self.state.me.node);
        let is_fit = is_fit && !self.is_contradicted() && !self.is_yielding();
        is_fit && !self.is_retiring && election::is_eligible(&self.state)
    }

    pub(super) fn campaign(&mut self, pre_vote: bool, env: &dyn Environment, out: &mut Vec<Output>) {
        let state = &mut self.state;
        if !pre_vote {
            (state.term, state.must_write) = (state.term.saturating_add(1), true);
            self.voted_for = Some(state.me.node);
            state.accounts.enter_term();
        }
        self.role = Role::Candidate(Ballot::new(state.me.node, pre_vote));
        let ends_at = env.after_about(env.timeout(Timer::Election) * if pre_vote { 1 } else { 2 });
        // A late pre-vote counts in the next round, but a late vote is lost.
        self.campaign_at = Some(ends_at + if pre_vote { 0 } else { state.slowest_voter_ms(env) });
        for seat in state.other_voters() {
            state.promise(seat, RaftMessage::RequestVote { last: state.log.last(), pre_vote }, out);
        }
    }

    pub(super) fn handle_request_vote(
        &mut self,
        (from, term): (Seat, Term),
        last: Position,
        pre_vote: bool,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        self.handle_leaderless(from, env, out);
        if self.leads() {
            return;
        }
        if term < self.state.term {
            return self.state.send(from, RaftMessage::StaleTerm, out);
        }
        let may_vote = self.recovery.is_done() && self.state.data != Data::Absent;
        if !may_vote || !election::is_up_to_date(&self.state, last) {
            return;
        }
        if !pre_vote {
            if *self.voted_for.get_or_insert(from.node) == from.node {
                self.campaign_at = Some(
                    env.after_about(2 * env.timeout(Timer::Election))
                        + env.slowness_ms(from.node)
                        + env.lag_ms(from.node),
                );
                if let Some(affidavit) = self.swear(env) {
                    self.state.promise(from, RaftMessage::Affidavit(affidavit.into()), out);
                }
                self.state.promise(from, RaftMessage::Vote { pre_vote }, out);
            }
        } else if let Some(leader) = self.following(env) {
            out.push(Output::Suspect(leader.node));
        } else {
            // Were both to go on from requests that have crossed, each would vote for itself.
            if matches!(self.role, Role::Candidate(Ballot { pre_vote: true, .. }))
                && election::yields_to(&self.state, from.node, last)
            {
                self.role = Role::Follower { leader: None };
            }
            self.campaign_at =
                self.campaign_at.max(Some(env.deadline(Timer::Stagger) + 2 * env.slowness_ms(from.node)));
            // It carries the candidate's term, so that it answers this round and no later one.
            out.push(Output::Send {
                to: from,
                term,
                message: RaftMessage::Vote { pre_vote },
                after_sync: false,
            });
        }
    }

    pub(super) fn handle_vote(
        &mut self,
        from: Seat,
        pre_vote: bool,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        if let Role::Candidate(ballot) = &mut self.role
            && ballot.pre_vote == pre_vote
            && ballot.add(from.node, self.state.members.latest())
        {
            if pre_vote {
                return self.campaign(false, env, out);
            }
            let mut affidavits = std::mem::take(&mut ballot.affidavits);
            affidavits.extend(self.swear(env));
            (self.role, self.campaign_at) = (Role::Leader(Leader::new(&self.state, env.now()).into()), None);
            self.state.accounts.leader = Some(self.state.me);
            self.state.members.set_changed(true);
            self.state.propose(&opening_with(&self.state.log.last_link().hash, &affidavits), None);
        }
    }
}
