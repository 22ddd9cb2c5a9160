//! A copy's jobs, its life, and its state as its node sees it.

use countersign_raft::{Appended, Index, Term};
use countersign_types::disk::Lsn;
use countersign_types::dispute::GivenUp;
use countersign_types::order::{Seat, Shape, Statement};
use countersign_types::{ProcessId, Version};

use super::backlog::Backlog;
use super::images::Images;
use super::leader::Leader;
use super::readers::Readers;
use super::rest::Rest;
use super::turn::Turn;
use crate::burden::Hoard;
use crate::env::Env;
use crate::membership::consent::Consents;
use crate::membership::removal::Removal;
use crate::memory::Footprint;
use crate::merge::candidate::Candidate;
use crate::merge::steps::Poster;
use crate::range::call::Call;
use crate::range::check::Checker;
use crate::range::state::State;
use crate::range::tail::Tail;
use crate::scrub::comparison::Comparison;
use crate::scrub::versions::Exchange;
use crate::transfer::single_source::Wait;
use crate::trust::seconds::Seconds;
use crate::work::scheduler::{Duties, Duty};

/// The larger jobs that no write needs are boxed, so that the others share fewer cache lines.
pub struct Replica {
    pub state: State,
    pub books: Books,
    pub(super) leader: Option<Box<Leader>>,
    /// Requests that arrived between leaders.
    pub(super) waiting: Vec<Call>,
    pub(super) waiting_bytes: usize,
    pub(super) readers: Option<Box<Readers>>,
    pub checker: Checker,
    pub(super) consents: Consents,
    pub(super) removal: Box<Removal>,
    pub(super) candidate: Box<Candidate>,
    pub(super) poster: Poster,
    pub(super) images: Images,
    pub(super) tail: Tail,
    pub(super) hoard: Hoard,
    pub(super) backlog: Backlog,
    pub(super) rest: Option<Box<Rest>>,
    pub(super) seconds: Seconds,
    pub(super) comparison: Comparison,
    pub(super) exchange: Exchange,
}

/// What the node notes about a copy, and keeps here to save a search.
#[derive(Default)]
pub struct Books {
    /// The scheduler's queues that it is in.
    pub queued: Duties,
    /// The end of its latest record in the write-ahead log.
    pub logged_at: Lsn,
    /// Its commit index at that time.
    pub logged_commit: Index,
    /// Where that log ended when it last asked to be told of a sync, and the entry that it named.
    pub awaits_sync: (Lsn, Index),
    /// The checkpoint that it waits for.
    pub saved_by: u64,
    /// Its part of the node's totals.
    pub counted: Footprint,
    /// Its log is in line to be trimmed.
    pub is_retained: bool,
    /// Some request or job waits for it to change, so every call of it must settle it.
    pub is_awaited: bool,
    /// The membership whose nodes the node pings.
    pub pinged: Option<Version>,
    /// Its part of the node's list of those that have yet to be told what passed without them.
    pub untold: Vec<ProcessId>,
    /// An acknowledgment that waits for the confirmations, so that the two share a note.
    pub unsent: Option<(Seat, Term, Appended)>,
}

impl Replica {
    pub fn new(state: State) -> Self {
        Self {
            state,
            books: Books::default(),
            leader: None,
            waiting: Vec::new(),
            waiting_bytes: 0,
            readers: None,
            checker: Checker::default(),
            consents: Consents::default(),
            removal: Box::default(),
            candidate: Box::default(),
            poster: Poster::default(),
            images: Images::default(),
            tail: Tail::default(),
            hoard: Hoard::default(),
            backlog: Backlog::default(),
            rest: None,
            seconds: Seconds::default(),
            comparison: Comparison::default(),
            exchange: Exchange::default(),
        }
    }

    /// Takes note of what the map now says about the range.
    pub fn follow_map(&mut self, turn: &mut Turn) {
        let is_removed = self.removal.follow_map(&self.state, turn.env);
        self.state.raft.set_retiring(is_removed);
        if turn.env.chain.map().is_replaced(self.state.range()) {
            turn.env.local.partners.replaced.borrow_mut().insert(self.state.range());
        }
        // A map that did not know the range could not show whether its receipt is still owed.
        [Duty::Tick, Duty::Tell].into_iter().for_each(|duty| turn.out.need(duty));
    }

    /// Answers whoever waits for the copy, which is about to be dropped.
    pub fn close(&mut self, turn: &mut Turn) {
        self.leader.take().into_iter().for_each(|leader| leader.interrupt(turn));
        self.release_waiting(turn);
        self.readers.take().into_iter().for_each(|mut readers| readers.give_up(turn));
        self.state.raft.resign(turn.env, &mut turn.out.raft);
    }

    #[inline]
    pub fn footprint(&self) -> Footprint {
        let answers = self.leader.as_ref().map_or(0, |it| it.writes.answers.bytes + it.results.bytes());
        Footprint {
            log: self.state.raft.log().weight(),
            replies: self.state.summary.sessions.bytes_in_memory(),
            marks: 2 * self.state.ahead.marks.bytes(),
            held: self.waiting_bytes + answers + self.readers.as_ref().map_or(0, |it| it.bytes),
            taken: self.hoard.taken(),
            is_overdrawn: self.hoard.is_overdrawn(),
        }
    }

    pub fn unlogged_doubt(&self) -> Option<Term> {
        self.tail.doubts_since
    }

    pub fn recall_doubt(&mut self, since: Option<Term>) {
        self.tail.doubts_since = since;
    }

    pub fn is_dismissed(&self) -> bool {
        self.removal.is_confirmed()
    }

    pub fn is_pulling(&self) -> bool {
        self.images.is_pulling()
    }

    /// Its latest wait for a second source, of an image or of entries, for which operators have not signed.
    pub fn unsigned_wait(&self, env: &Env) -> Option<&Wait> {
        let waits = [self.images.unsigned_wait(&self.state, env), self.seconds.unsigned_wait(env)];
        waits.into_iter().flatten().max_by_key(|wait| wait.since_ms)
    }

    pub fn recall(&mut self, what: &GivenUp) {
        self.tail.recall(&self.state, what);
    }

    pub fn lacks_a_source(&self, env: &Env) -> bool {
        self.images.lacks_a_source(&self.state, env)
    }

    /// Whether it may be about to apply a split, which would bring the child its data.
    pub fn is_catching_up(&self) -> bool {
        let copy = &self.state;
        !copy.raft.is_ready() || self.is_pulling() || copy.applied() < copy.raft.commit().index
    }

    pub fn needs_intake(&self) -> bool {
        self.images.needs_intake()
    }

    pub fn has_successor(&self, env: &Env) -> bool {
        let better = self.leader.as_ref().and_then(|leader| leader.better_leader(&self.state, env));
        better.is_some() && self.state.raft.hears_majority(env)
    }

    /// The range's open snapshots, if it leads.
    pub fn open_snapshots(&self) -> &[countersign_types::snapshot::Listed] {
        let leader = self.leader.as_ref().filter(|_| self.state.summary.keeping.is_some());
        leader.map_or(&[], |leader| &leader.sweeper.open)
    }

    pub fn bytes_to_copy(&self, env: &Env) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.driver.bytes_to_copy(&self.state, env))
    }

    /// What this copy has to tell the command log, if the map does not show it yet.
    pub fn statement(&self, env: &Env) -> Option<Statement> {
        let (summary, map) = (&self.state.summary, env.chain.map());
        let Shape { range, version, ref voters, .. } = summary.shape;
        if map.version(range)? >= version {
            let wish = self.leader.as_ref().and_then(|leader| leader.splits.wish(&summary.shape, env));
            let offer = || self.candidate.statement(&self.state, self.consents.busy_until, env);
            return wish.filter(|_| map.order(range).is_none()).or_else(offer);
        }
        let ending = summary.ending.clone().filter(|_| summary.shape.has_voter(env.me))?;
        let ordered = summary.steps.last()?.warrant.order.version;
        Some(Statement::Finished { range, ordered, version, voters: voters.clone(), ending })
    }

    /// A copy that takes an image from this one needs the entries after this index.
    pub fn pin(&self) -> Option<Index> {
        self.images.source.pin()
    }

    /// The last index that neither a voter nor the receiver of an image may ask for.
    pub fn unwanted_through(&self) -> Index {
        self.state.raft.held_by_all().min(self.pin().unwrap_or(Index::MAX))
    }

    /// The end of the entries to drop next: half of its log, or only a little if a voter may still ask for them.
    pub fn older_entries(&self) -> Index {
        let (base, last) = (self.state.raft.log().base().index, self.state.raft.log().last().index);
        self.unwanted_through().clamp(base + (last - base).div_ceil(16), base + (last - base).div_ceil(2))
    }

    /// Drops the applied entries through `index`. Returns false if some are not applied yet.
    pub fn trim(&mut self, index: Index) -> bool {
        let applied = self.state.applied();
        self.state.raft.trim(index.min(applied));
        index <= applied || index > self.state.raft.log().last().index
    }
}
