//! One copy's roles, and what takes it from one to another.

use countersign_types::order::{Seat, Shape};
use countersign_types::wire::raft::{
    CHAIN_OPENING, Entry, Index, Link, Position, RaftMessage, Slice, SliceView, Term, UNCHAINED,
};
use countersign_types::{Millis, ProcessId, prefetch};

use crate::election::{self, Ballot};
use crate::environment::{Environment, NextTick, Output, Outputs};
use crate::leader::Leader;
use crate::limits::{BUNDLE_BYTES, KEEPS_UP_ENTRIES, SLICE_BYTES, Timer};
use crate::log::Log;
use crate::members::{Change, Members, Verdict};
use crate::recovery::{Adopted, Recovery};
use crate::state::{Data, Fit, State, Unwritten};

/// What a copy starts from. Its entries after `commit` are given to [`Raft::replay`].
pub struct Saved {
    pub me: Seat,
    pub commit: Link,
    pub shape: Shape,
    pub data: Data,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower { leader: Option<Seat> },
    Candidate(Ballot),
    Leader(Box<Leader>),
}

/// One copy of a range, as a member of its Raft group. `C` is the owner's proof of a checked membership entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Raft<C> {
    state: State<C>,
    role: Role,
    recovery: Recovery,
    /// Whom it voted for in this term. Its own node stands for any vote that it may have forgotten.
    voted_for: Option<ProcessId>,
    campaign_at: Option<Millis>,
    check_leader_at: Millis,
    /// The owner believes that the copy has been removed, so it neither stands nor recovers.
    is_retiring: bool,
}

/// Starting, and what the owner may look at.
impl<C: Change> Raft<C> {
    pub fn new(Saved { me, commit, shape, data }: Saved) -> Self {
        Self {
            state: State::new(me, commit, shape, data),
            role: Role::Follower { leader: None },
            recovery: Recovery::default(),
            voted_for: Some(me.node),
            campaign_at: None,
            check_leader_at: 0,
            is_retiring: false,
        }
    }

    /// Repeats an [`Unwritten`] from the write-ahead log. `change` recognises its membership entries.
    pub fn replay<'a>(
        &mut self,
        Unwritten { term, commit, after, through }: Unwritten,
        entries: impl Iterator<Item = Entry<&'a [u8]>>,
        mut change: impl FnMut(&Shape, &[u8]) -> Option<C>,
    ) {
        let fits = self.can_replay_after(after);
        let state = &mut self.state;
        state.term = state.term.max(term);
        if after < through && fits {
            state.truncate(after);
            for entry in entries {
                let change = change(state.members.latest(), entry.payload);
                state.append(entry, change, 0);
            }
            state.log.close();
        }
        state.commit_through(commit);
        (state.written, state.must_write) = (state.log.last().index, false);
    }

    /// If not, a replay leaves out the entries that follow this index.
    pub fn can_replay_after(&self, index: Index) -> bool {
        let State { commit, log, data, .. } = &self.state;
        (commit.index..=log.last().index).contains(&index) && *data != Data::Absent
    }

    /// The group that the committed split at `at` creates, with this copy's seat in it.
    ///
    /// The leader that logged the split goes on to lead both halves in the same term, so clients wait for no
    /// election. No one else can lead the child in that term, since every copy of it is born having voted.
    pub fn split_off(&self, link @ Link { at, .. }: Link, shape: Shape, env: &dyn Environment) -> Self {
        let mut child = Self::new(Saved { me: self.me(), commit: link, shape, data: Data::Whole });
        child.recovery = self.recovery.for_child(at.index);
        if self.term() == at.term && child.recovery.is_done() && !self.awaits_save() {
            child.role = match &self.role {
                Role::Leader(parent) => Role::Leader(parent.for_child(&child.state, env.now()).into()),
                _ => Role::Follower { leader: self.known_leader() },
            };
        } else if self.leads() {
            child.campaign_at = Some(0);
        }
        child
    }

    /// Takes the place of an empty copy of the same seat, which may have learned of later terms.
    pub fn replace(&mut self, empty: &Self) {
        if empty.term() > self.term() {
            (self.state.term, self.role) = (empty.term(), Role::Follower { leader: None });
            self.recovery.restart();
        }
    }

    pub fn me(&self) -> Seat {
        self.state.me
    }

    pub fn term(&self) -> Term {
        self.state.term
    }

    pub fn log(&self) -> &Log {
        &self.state.log
    }

    /// The encoding of the entry at `index`, where it lies in memory.
    #[cfg(feature = "alterations")]
    pub fn entry_mut(&mut self, index: Index) -> Option<&mut [u8]> {
        self.state.log.encoded_mut(index)
    }

    /// Asks for the memory outside itself that an append or an acknowledgment needs.
    #[inline]
    pub fn prefetch(&self) {
        self.state.log.prefetch();
        self.leader().into_iter().for_each(prefetch::value);
    }

    pub fn commit(&self) -> Position {
        self.state.commit
    }

    /// How far others may take its log for committed.
    pub fn known_commit(&self) -> Index {
        self.state.commit.index.max(self.state.heard_commit.min(self.state.log.last().index))
    }

    /// An index through which every voter has held the log. Nothing but what is kept for them depends on it.
    pub fn held_by_all(&self) -> Index {
        self.state.held.0
    }

    pub fn members(&self) -> &Members<C> {
        &self.state.members
    }

    pub fn data(&self) -> Data {
        self.state.data
    }

    /// Whether it has recovered, and holds all its data.
    pub fn is_ready(&self) -> bool {
        self.recovery.is_done() && self.state.data == Data::Whole
    }

    pub fn has_recovered(&self) -> bool {
        self.recovery.is_done()
    }

    /// Whether it is at the first step of its recovery.
    pub fn is_asking(&self) -> bool {
        self.recovery.is_asking()
    }

    /// Whether it waits for a silent voter, and would go on if operators vouched for its node's start.
    pub fn is_unproved(&self) -> bool {
        self.recovery.is_unproved
    }

    /// The same, unless the voter that it [does without](Self::do_without) runs, and so only counts as silent.
    pub fn awaits_silent_voter(&self, env: &dyn Environment) -> bool {
        self.is_unproved() && !self.recovery.spurned.is_some_and(|node| env.hears(node))
    }

    /// The term in which it can assure a reader that it has seen no later one. Until it has recovered, it may have
    /// forgotten such a term.
    pub fn witnessed_term(&self) -> Option<Term> {
        self.is_ready().then_some(self.state.term)
    }

    pub fn leads(&self) -> bool {
        self.leader().is_some()
    }

    /// Whether it leads and has committed an entry of its own term, and so knows all that was ever committed.
    pub fn serves(&self) -> bool {
        self.leads() && self.state.commit.term == self.state.term
    }

    /// Whether it has started a term, and is waiting for the votes.
    pub fn is_candidate(&self) -> bool {
        matches!(self.role, Role::Candidate(Ballot { pre_vote: false, .. }))
    }

    /// The copy that this one follows, if it can be heard.
    pub fn following(&self, env: &dyn Environment) -> Option<Seat> {
        let Role::Follower { leader } = self.role else { return None };
        leader.filter(|seat| env.hears(seat.node))
    }

    /// The copy that leads this term, as far as this one knows. It may be this one.
    pub fn known_leader(&self) -> Option<Seat> {
        match self.role {
            Role::Follower { leader } => leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.state.me),
        }
    }

    /// Another node that leads, or is likely to soon.
    pub fn likely_leader(&self, env: &dyn Environment) -> Option<ProcessId> {
        let candidate = self.voted_for.filter(|_| self.state.log.last().term < self.state.term);
        let candidate = candidate.filter(|&node| node != self.state.me.node && env.hears(node));
        self.following(env).map(|seat| seat.node).or(candidate)
    }

    pub fn hears_majority(&self, env: &dyn Environment) -> bool {
        self.state.hears_majority(env)
    }

    /// Whether this copy leads, and the one on `node` has recovered.
    pub fn is_follower_ready(&self, node: ProcessId) -> bool {
        self.leader().is_some_and(|leader| leader.is_ready(node))
    }

    /// Whether that one is also close enough behind to be promoted, or to take over.
    pub fn follower_keeps_up(&self, node: ProcessId) -> bool {
        self.follower_holds(node, self.state.commit.index.saturating_sub(KEEPS_UP_ENTRIES))
    }

    pub fn follower_holds(&self, node: ProcessId, index: Index) -> bool {
        self.leader().is_some_and(|leader| leader.holds(node, index))
    }

    pub fn is_transferring(&self) -> bool {
        self.leader().is_some_and(Leader::is_transferring)
    }

    /// Whether it serves, with no change of members or of leader under way.
    pub fn is_steady(&self) -> bool {
        self.serves() && !self.state.members.is_changing() && !self.is_transferring()
    }

    pub fn next_tick(&self, env: &dyn Environment) -> NextTick {
        let commit = self.state.commit.index;
        match self.leader() {
            Some(leader) => leader.next_tick(commit, env),
            None if !self.recovery.is_done() => NextTick::Soon,
            None if self.following(env).is_none() && self.hears_majority(env) => NextTick::Soon,
            None => NextTick::Never,
        }
    }

    fn leader(&self) -> Option<&Leader> {
        if let Role::Leader(leader) = &self.role { Some(leader) } else { None }
    }
}

/// Messages and ticks.
impl<C: Change> Raft<C> {
    /// Handles a message. `check` judges each new entry, given the membership before it.
    pub fn step(
        &mut self,
        (from, term): (Seat, Term),
        message: RaftMessage,
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        use RaftMessage::*;
        if self.spurns(from) && matches!(message, RequestVote { .. } | Status { .. } | Fetched { .. }) {
            return;
        }
        // Pre-votes and questions say nothing about who leads.
        let is_termless = matches!(
            message,
            RequestVote { pre_vote: true, .. }
                | Vote { pre_vote: true }
                | Resign
                | AskStatus { .. }
                | Status { .. }
                | Fetch { .. }
        );
        if !is_termless {
            self.observe_term(term, env);
        }
        match message {
            RequestVote { last, pre_vote } => {
                self.handle_request_vote((from, term), last, pre_vote, env, out)
            }
            Vote { pre_vote } if term == self.state.term => self.handle_vote(from, pre_vote, env, out),
            Resign => self.forget_leader(from.node),
            AskStatus { nonce } => {
                let status = Box::new(self.state.status(self.leads()));
                self.state.send(from, Status { nonce, status }, out);
                self.handle_leaderless(from, env, out);
            }
            Status { nonce, status } if self.recovery.is_asking() => {
                self.recovery.handle_status(&self.state, (from, term), (nonce, *status), env);
                self.recover(env, out);
            }
            Fetch { after } => {
                let State { log, commit, .. } = &self.state;
                // Nothing paces this question, so a copy that is far behind is answered as if the log were trimmed.
                // It then gets what is committed through its owner, a few ranges at a time.
                let is_far = log.run(after, commit.index, BUNDLE_BYTES).0.entries.len() >= BUNDLE_BYTES;
                let after = if is_far { commit.index } else { after };
                let (mut slice, _) = log.slice(after, self.flushed(), SLICE_BYTES, commit.index);
                slice.oldest |= is_far;
                if self.state.check_own(&slice.view(), out) {
                    self.state.send(from, Fetched { slice, last: log.last() }, out);
                }
            }
            Fetched { slice, last } => self.handle_fetched(from, (&slice, last), check, env, out),

            Append(slice) => _ = self.append((from, term), &slice.view(), check, env, out),
            Appended { index, commit, ready } => {
                self.appended((from, term), (index, commit, ready), env, out)
            }
            _ if term < self.state.term => {}
            TimeoutNow if self.role == (Role::Follower { leader: Some(from) }) && self.may_stand(env) => {
                self.campaign(false, env, out)
            }
            Rejected { after, hint } if let Role::Leader(leader) = &mut self.role => {
                leader.handle_rejected(&self.state, from, (after, hint), env.now(), out)
            }
            Busy if let Role::Leader(leader) = &mut self.role => leader.handle_busy(from),
            Rejected { .. } | Busy | StaleTerm | TimeoutNow | Vote { .. } | Status { .. } => {}
        }
    }

    /// Does whatever is due.
    pub fn tick(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.recover(env, out);
        if let Role::Leader(leader) = &mut self.role {
            leader.tick(&self.state, env, out);
        } else if self.following(env).is_some() {
            self.campaign_at = None;
        } else if !self.hears_majority(env) {
            if matches!(self.role, Role::Candidate(_)) {
                self.role = Role::Follower { leader: None };
            }
            self.campaign_at = None;
        } else if self.may_stand(env) {
            let due = *self.campaign_at.get_or_insert(env.now() + election::delay_ms(&self.state, env));
            if env.now() >= due {
                self.campaign(true, env, out);
            }
        } else if self.state.data != Data::Whole && self.recovery.is_done() {
            self.rebuild_without_leader(env, out);
        }
    }

    /// Takes note of the term of any message from a member. Returns whether that is the current one.
    #[inline]
    pub fn observe_term(&mut self, term: Term, env: &dyn Environment) -> bool {
        if term > self.state.term {
            (self.state.term, self.state.must_write, self.voted_for) = (term, true, None);
            self.become_follower(env);
        }
        term == self.state.term
    }

    /// What to write before the latest outputs are carried out.
    #[inline]
    pub fn take_unwritten(&mut self) -> Option<Unwritten> {
        if !self.leads() {
            self.state.log.close();
        }
        self.state.take_unwritten(self.flushed())
    }

    /// Takes the oldest committed membership entry, with its index, when the owner comes to apply it.
    pub fn pop_change(&mut self) -> Option<(Index, C)> {
        let popped = self.state.members.pop_committed();
        // A split's child writes records of its own, so a replay must have reached the split before them.
        self.state.must_write |= popped.is_some();
        popped
    }

    /// Drops the committed entries through `index`.
    pub fn trim(&mut self, index: Index) {
        self.state.log.trim(index.min(self.state.commit.index));
    }

    pub fn set_retiring(&mut self, is_retiring: bool) {
        self.is_retiring = is_retiring;
    }

    fn flushed(&self) -> Index {
        self.leader().map_or(self.state.log.last().index, |leader| leader.flushed)
    }

    /// A deposed leader's acknowledgement of its own entries needs no reply.
    fn reply(&self, to: Seat, message: RaftMessage, out: &mut Vec<Output>) {
        if to != self.state.me {
            self.state.send(to, message, out);
        }
    }
}

/// Elections.
impl<C: Change> Raft<C> {
    fn become_follower(&mut self, env: &dyn Environment) {
        self.role = Role::Follower { leader: None };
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
    fn stand_down(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.resign(env, out);
        if matches!(self.role, Role::Candidate(_)) {
            self.become_follower(env);
        }
    }

    fn forget_leader(&mut self, node: ProcessId) {
        if let Role::Follower { leader } = &mut self.role {
            leader.take_if(|seat| seat.node == node);
        }
    }

    /// A copy that campaigns or recovers does not lead, and does not know who does.
    fn handle_leaderless(&mut self, from: Seat, env: &dyn Environment, out: &mut Vec<Output>) {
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

    fn may_stand(&self, env: &dyn Environment) -> bool {
        let is_fit = self.is_ready() && !self.state.awaits_save && env.hears(self.state.me.node);
        is_fit && !self.is_retiring && election::is_eligible(&self.state)
    }

    fn campaign(&mut self, pre_vote: bool, env: &dyn Environment, out: &mut Vec<Output>) {
        let state = &mut self.state;
        if !pre_vote {
            (state.term, state.must_write) = (state.term.saturating_add(1), true);
            self.voted_for = Some(state.me.node);
        }
        self.role = Role::Candidate(Ballot::new(state.me.node, pre_vote));
        self.campaign_at = Some(env.after_about(env.timeout(Timer::Election) * if pre_vote { 1 } else { 2 }));
        for seat in state.other_voters() {
            state.promise(seat, RaftMessage::RequestVote { last: state.log.last(), pre_vote }, out);
        }
    }

    fn handle_request_vote(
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
                self.campaign_at = Some(env.after_about(2 * env.timeout(Timer::Election)));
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
            self.campaign_at = self.campaign_at.max(Some(env.deadline(Timer::Stagger)));
            // It carries the candidate's term, so that it answers this round and no later one.
            out.push(Output::Send {
                to: from,
                term,
                message: RaftMessage::Vote { pre_vote },
                after_sync: false,
            });
        }
    }

    fn handle_vote(&mut self, from: Seat, pre_vote: bool, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Role::Candidate(ballot) = &mut self.role
            && ballot.pre_vote == pre_vote
            && ballot.add(from.node, self.state.members.latest())
        {
            if pre_vote {
                return self.campaign(false, env, out);
            }
            (self.role, self.campaign_at) = (Role::Leader(Leader::new(&self.state, env.now()).into()), None);
            let log = &self.state.log;
            let is_unchained = log.hash_at(log.last().index) == Some(UNCHAINED);
            self.state.propose(if is_unchained { CHAIN_OPENING } else { &[] }, None);
        }
    }
}

/// Leading.
impl<C: Change> Raft<C> {
    /// Appends an entry, and returns its index. It is written and sent at the next [`Raft::flush`].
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
    pub fn flush(&mut self, env: &dyn Environment, out: &mut impl Outputs) {
        if let Role::Leader(leader) = &mut self.role {
            self.state.log.close();
            leader.flush(&self.state, env, out);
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

    /// Handles a [`RaftMessage::Appended`].
    #[inline]
    pub fn appended(
        &mut self,
        (from, term): (Seat, Term),
        (index, commit, ready): (Index, Index, bool),
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        if !self.observe_term(term, env) {
            return self.reply(from, RaftMessage::StaleTerm, out);
        }
        let Role::Leader(leader) = &mut self.role else { return self.reply(from, RaftMessage::Resign, out) };
        leader.handle_appended(&self.state, from, (index, commit, ready), env, out);
        let index = leader.committable(&self.state);
        self.commit_through(index.unwrap_or(0), env, out);
    }

    fn commit_through(&mut self, index: Index, env: &dyn Environment, out: &mut Vec<Output>) {
        let served = self.serves();
        let has_changed = self.state.commit_through(index);
        let is_news = has_changed || served != self.serves();
        let Role::Leader(leader) = &mut self.role else { return };
        self.state.held.raise(leader.held_by_all(&self.state));
        leader.continue_transfer(&self.state, env, out);
        if is_news {
            leader.announce_commit(&self.state, env, out);
            out.push(Output::Progress);
        }
        if has_changed && !self.state.members.latest().has_voter(self.state.me.node) {
            self.resign(env, out);
        }
    }
}

/// Following, and recovering.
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
            self.reply(from, RaftMessage::StaleTerm, out);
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
        // A leader whose node is unhealthy, or cannot be reached, may go on sending. That puts off no election.
        let is_heard = env.hears(from.node);
        if is_heard || !matches!(self.role, Role::Candidate(Ballot { pre_vote: true, .. })) {
            self.role = Role::Follower { leader: Some(from) };
        }
        self.campaign_at.take_if(|_| is_heard);
        if self.is_busy() {
            self.state.send(from, RaftMessage::Busy, out);
            return None;
        }
        match self.state.accept(from, slice, check, out) {
            Fit::Through(index) => {
                self.recovery.check_caught_up(&self.state);
                self.acknowledge(from, index, out);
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
                self.state.send(from, RaftMessage::Busy, out);
            }
        }
        None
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

    fn is_busy(&self) -> bool {
        self.recovery.is_asking() || self.state.is_stuck() || self.state.awaits_save
    }

    fn acknowledge(&self, leader: Seat, index: Index, out: &mut Vec<Output>) {
        let (commit, ready) = (self.state.commit.index, self.is_ready());
        self.state.promise(leader, RaftMessage::Appended { index, commit, ready }, out);
    }

    /// Tells the leader where this copy stands. It replies with what comes next, or that it no longer leads.
    fn greet_leader(&self, env: &dyn Environment, out: &mut Vec<Output>) {
        if let Some(leader) = self.following(env).filter(|_| !self.is_busy()) {
            self.acknowledge(leader, self.state.commit.index, out);
        }
    }

    fn recover(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.recovery.is_done() || self.is_retiring || self.state.awaits_save {
            return;
        }
        if let Some(Adopted { term, leader }) = self.recovery.ask(&self.state, env, out) {
            self.observe_term(term, env);
            (self.voted_for, self.campaign_at) = (Some(self.state.me.node), None);
            if leader.is_some() {
                self.role = Role::Follower { leader };
            }
        }
        self.recovery.check_caught_up(&self.state);
        let leader = self.following(env);
        match self.recovery.next_source(&self.state, leader, env) {
            Some(source) if !self.state.has_log() => self.state.request_image(source, out),
            Some(source) if leader.is_none() => {
                self.state.send(source, RaftMessage::Fetch { after: self.state.commit.index }, out)
            }
            Some(_) => self.greet_leader(env, out),
            None if self.recovery.is_done() => self.greet_leader(env, out),
            None => {}
        }
    }

    /// Taking entries from a better log is as safe as a late message from the leader that made them.
    fn handle_fetched(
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
        match self.state.accept(from, &slice.view(), check, out) {
            Fit::Through(index) if index > slice.after.index && index < last.index => {
                self.recovery.note_progress(env);
                self.state.send(from, RaftMessage::Fetch { after: index }, out);
            }
            Fit::TooFar => self.state.request_image(from, out),
            Fit::Through(_) | Fit::Gap(_) => self.recovery.check_caught_up(&self.state),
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
    fn spurns(&self, seat: Seat) -> bool {
        self.recovery.spurned == Some(seat.node)
    }

    /// Another process may have made promises in this copy's name, so it begins again as after a start.
    pub fn recover_anew(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.stand_down(env, out);
        self.recovery.restart();
    }
}

/// Images and saving.
impl<C: Change> Raft<C> {
    /// Another copy asks for an image, and has committed through `position`. This copy may not have heard
    /// that, even if it has just been elected, and it may need the asker before it can commit anything. But only
    /// a leader's own count commits an entry of its own term.
    pub fn learn_commit(&mut self, position: Position, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.state.log.holds(position) && !(self.leads() && position.term == self.state.term) {
            self.commit_through(position.index, env, out);
        }
    }

    /// The owner's data is not to be believed. The copy keeps its log and promises, and takes an image.
    pub fn discard_data(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        if self.state.data == Data::Whole {
            self.stand_down(env, out);
            self.state.data = Data::Partial;
            self.state.request_save(out);
        }
        if let Some(leader) = self.following(env) {
            self.state.request_image(leader, out);
        }
    }

    /// The owner cannot take an entry that `source` has sent, so the copy must get past it in another way.
    pub fn fall_behind(&mut self, source: Seat, out: &mut Vec<Output>) {
        self.state.request_image(source, out);
    }

    /// Its log may be the best, and then no one can be elected without its standing.
    fn rebuild_without_leader(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        let due = *self.campaign_at.get_or_insert(env.deadline(Timer::Election));
        let heard: Vec<_> = self.state.other_voters().filter(|seat| env.hears(seat.node)).collect();
        if env.now() >= due + env.timeout(Timer::CatchUp) && !heard.is_empty() {
            self.campaign_at = None;
            self.state.request_image(heard[env.random() as usize % heard.len()], out);
        }
    }

    /// Takes committed entries from any copy, in place of the image that it has asked for. They are in every later
    /// leader's log, so whatever they replace was never going to be committed.
    pub fn take_committed(
        &mut self,
        (from, term): (Seat, Term),
        slice: &Slice,
        check: impl FnMut(&Shape, &[u8]) -> Verdict<C>,
        env: &dyn Environment,
        out: &mut Vec<Output>,
    ) {
        self.observe_term(term, env);
        if self.state.awaits_image && !self.state.awaits_save && !self.leads() {
            self.state.accept(from, &slice.view(), check, out);
        }
    }

    /// Those entries have brought it up to date, or it can get no more for now.
    pub fn end_catch_up(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.abandon_image();
        self.recovery.check_caught_up(&self.state);
        self.greet_leader(env, out);
    }

    /// The first part of an image has come. It is of the state at `at`.
    pub fn begin_image(&mut self, link: Link, shape: Shape, env: &dyn Environment, out: &mut Vec<Output>) {
        self.stand_down(env, out);
        self.observe_term(link.at.term, env);
        self.state.install(link, shape);
    }

    /// Goes on from the image that it has begun, but without its rows. The copy votes and takes entries, and applies
    /// none. That lets a range whose only holders differ commit their dispute, after which they can agree on an image.
    pub fn keep_only_log(&mut self, out: &mut Vec<Output>) {
        self.state.data = Data::OnlyLog;
        self.state.request_save(out);
    }

    pub fn finish_image(&mut self, out: &mut Vec<Output>) {
        (self.state.data, self.state.awaits_image) = (Data::Whole, false);
        self.state.request_save(out);
    }

    /// The copy asks for another in due course.
    pub fn abandon_image(&mut self) {
        self.state.awaits_image = false;
    }

    /// For a copy whose state the write-ahead log cannot explain.
    pub fn request_save(&mut self, out: &mut Vec<Output>) {
        self.state.request_save(out);
    }

    pub fn awaits_save(&self) -> bool {
        self.state.awaits_save
    }

    /// The state as of the latest [`Output::Save`] is durable.
    pub fn handle_saved(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.state.awaits_save = false;
        self.recovery.check_caught_up(&self.state);
        if self.state.has_log() {
            self.greet_leader(env, out);
        }
    }
}
