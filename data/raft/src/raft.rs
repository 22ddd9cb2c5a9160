//! One copy's roles, and what takes it from one to another.

mod affidavits;
mod deposits;
mod elections;
mod following;
mod images;
mod leading;
mod meetings;
mod openings;
mod passing;

use countersign_types::order::{Seat, Shape};
use countersign_types::wire::history::Promise;
use countersign_types::wire::raft::{
    Appended, Entry, Index, Link, Position, RaftMessage, Slice, SliceView, Term, affidavits_in, opening_with,
};
use countersign_types::{Millis, ProcessId, prefetch};

use crate::accounts::Accounts;
use crate::election::{self, Ballot};
use crate::environment::{Environment, NextTick, Output, Outputs};
use crate::leader::Leader;
use crate::limits::{BUNDLE_BYTES, KEEPS_UP_ENTRIES, SLICE_BYTES, Timer};
use crate::log::Log;
use crate::members::{Change, Members, Verdict};
use crate::recovery::{Adopted, Recovery};
use crate::state::{Data, Fit, State, Unwritten};

/// Whether the slice must wait for a sync, if its sender's disk may lack some of it.
pub fn has_affidavits(slice: &SliceView) -> bool {
    slice.entries().any(|(entry, _)| affidavits_in(entry.payload).next().is_some())
}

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
        }
        state.commit_through(commit);
        let last = state.log.last().index;
        (state.written, state.must_write) = (last, false);
        state.accounts.restore(state.log.link_at(state.commit.index).expect("it lies in the log"), last);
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
        child.inherit_accounts(self, env);
        child
    }

    /// Takes the place of an empty copy of the same seat, which may have learned of later terms, and noted entries.
    pub fn replace(&mut self, empty: &Self) {
        if empty.term() > self.term() {
            (self.state.term, self.role) = (empty.term(), Role::Follower { leader: None });
            self.recovery.restart();
            self.state.accounts.enter_term();
        }
        self.inherit_debts(empty);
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

    /// Forgets all that guards against a liar. A model of honest copies would otherwise have far too many states.
    #[doc(hidden)]
    pub fn forget_accounts(&mut self) {
        let State { accounts, log, commit, heard_commit, members, .. } = &mut self.state;
        (*accounts, *heard_commit) =
            (Accounts::after(log.link_at(commit.index).expect("it lies in the log")), 0);
        members.set_changed(true);
    }

    /// Asks for the memory outside itself that any message needs.
    #[inline]
    pub fn prefetch(&self) {
        self.leader().into_iter().for_each(prefetch::value);
    }

    pub fn commit(&self) -> Position {
        self.state.commit
    }

    /// How far it has been told that its log is committed. It commits that too once it has accounted for the other voters.
    pub fn heard_commit(&self) -> Index {
        self.state.commit.index.max(self.state.heard_commit)
    }

    /// How far others may take its log for committed.
    pub fn known_commit(&self) -> Index {
        self.state.commit.index.max(if self.state.data == Data::OnlyLog {
            self.state.heard_commit
        } else {
            0
        })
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

    /// The best copy that is left, if this one waits because a quorum of the range's disks have been lost.
    pub fn last_source(&self) -> Option<Seat> {
        self.recovery.last_source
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

    /// Whether a leader's entries are worth making. It may have to wait for a voter that keeps pausing.
    pub fn expects_majority(&self, env: &dyn Environment) -> bool {
        self.state.expects_majority(env)
    }

    /// Whether this copy leads, and the one on `node` has recovered.
    pub fn is_follower_ready(&self, node: ProcessId) -> bool {
        self.leader().is_some_and(|leader| leader.is_ready(node))
    }

    /// Whether that one is also close enough behind to be promoted, or to take over.
    pub fn follower_keeps_up(&self, node: ProcessId) -> bool {
        self.follower_holds(node, self.state.commit.index.saturating_sub(KEEPS_UP_ENTRIES))
    }

    /// The last entry that a ready follower is known to hold.
    pub fn follower_end(&self, node: ProcessId) -> Option<Index> {
        self.leader().filter(|leader| leader.holds(node, 0)).map(|leader| leader.matched(node))
    }

    pub fn follower_holds(&self, node: ProcessId, index: Index) -> bool {
        self.leader().is_some_and(|leader| leader.holds(node, index))
    }

    /// Whether no other voter is known to have committed an entry that some voter lacks.
    pub fn commits_alone(&self) -> bool {
        self.leader().map_or(self.state.accounts.leader_commit, Leader::followers_commit)
            <= self.held_by_all()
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
            None if self.following(env).is_none() && self.may_find_votes(env) => NextTick::Soon,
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
                | Gone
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
                let mut status = Box::new(self.state.status(self.leads()));
                status.memory = self.recovery.memory(&self.state, env);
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
                let is_far = log.has_bytes(after, commit.index, BUNDLE_BYTES);
                let after = if is_far { commit.index } else { after };
                let (mut slice, _) = log.slice(after, self.flushed(), SLICE_BYTES, commit.index);
                slice.oldest |= is_far;
                if self.state.check_own(&slice.view(), out) {
                    let after_sync = has_affidavits(&slice.view());
                    let message = Fetched { slice, last: log.last() };
                    out.push(Output::Send { to: from, term: self.state.term, message, after_sync });
                }
            }
            Fetched { slice, last } => self.handle_fetched(from, (&slice, last), check, env, out),

            Append(slice) => _ = self.append((from, term), &slice.view(), check, env, out),
            Early(slice) => self.append_early((from, term), &slice.view(), check, env, out),
            Appended(appended) => return self.appended((from, term), appended, env, out),
            Promise(promise) => return self.promised((from, term), promise, env, out),
            Ask(ask) => self.handle_ask((from, term), &ask, env, out),
            Answer(answer) => self.handle_answer((from, term), &answer, env),
            Gone => self.handle_gone(from),
            _ if term < self.state.term => {}
            TimeoutNow if self.role == (Role::Follower { leader: Some(from) }) && self.may_stand(env) => {
                self.campaign(false, env, out)
            }
            Rejected { after, hint } if let Role::Leader(leader) = &mut self.role => {
                leader.handle_rejected(&self.state, from, (after, hint), env.now(), out)
            }
            Affidavit(it) if let Role::Candidate(ballot) = &mut self.role => {
                ballot.note(from, *it, self.state.members.latest())
            }
            Busy if let Role::Leader(leader) = &mut self.role => leader.handle_busy(from),
            Differs(link) if self.state.accounts.leader == Some(from) => self.handle_differs(from, link, out),
            Differs(_) | Affidavit(_) | Rejected { .. } | Busy | StaleTerm | TimeoutNow => {}
            Vote { .. } | Status { .. } => {}
        }
        self.review(env, out);
    }

    /// Does whatever is due.
    pub fn tick(&mut self, env: &dyn Environment, out: &mut Vec<Output>) {
        self.recover(env, out);
        if let Role::Leader(leader) = &mut self.role {
            leader.tick(&self.state, env, out);
        } else if self.following(env).is_some() {
            self.campaign_at = None;
        } else if !self.may_find_votes(env) {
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
        self.review(env, out);
    }

    /// Takes note of the term of any message from a member. Returns whether that is the current one.
    #[inline]
    pub fn observe_term(&mut self, term: Term, env: &dyn Environment) -> bool {
        if term > self.state.term {
            (self.state.term, self.state.must_write, self.voted_for) = (term, true, None);
            self.state.accounts.enter_term();
            self.become_follower(env);
        }
        term == self.state.term
    }

    /// What to write before the latest outputs are carried out.
    #[inline]
    pub fn take_unwritten(&mut self) -> Option<Unwritten> {
        self.state.take_unwritten(self.flushed())
    }

    /// Has the next [`Unwritten`] note the commit index, even with no new entry.
    pub fn write_commit(&mut self) {
        self.state.must_write = true;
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

    /// Handles an [`Output::Sync`].
    #[inline]
    pub fn synced(&mut self, term: Term, link: Link, env: &dyn Environment, out: &mut impl Outputs) {
        let state = &mut self.state;
        if !state.log.includes(&link) {
            return;
        }
        let Accounts { synced: before, matched, .. } = state.accounts;
        state.accounts.synced = before.max(link.at.index);
        match &mut self.role {
            _ if term < state.term => {}
            // No follower has the new entries yet, so nothing can be committed.
            Role::Leader(leader) => return leader.handle_synced(state, link.at.index, env, out),
            &mut Role::Follower { leader }
                if (matched + 1..=state.accounts.early).contains(&link.at.index) =>
            {
                if let Some(link) = state.log.link_at(matched).filter(|_| matched > before) {
                    return self.follower_synced(leader, link, env, out.list());
                } else if state.accounts.due_at.is_none() {
                    // Nothing follows from entries that its leader has yet to sync.
                    return;
                }
            }
            &mut Role::Follower { leader } => return self.follower_synced(leader, link, env, out.list()),
            Role::Candidate(_) => {}
        }
        self.review(env, out.list());
    }
}
