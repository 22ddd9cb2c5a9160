//! One copy of one range: a member of a Raft group.
//!
//! It differs from textbook Raft in four ways.
//! - The log holds effects that the leader worked out, so applying an entry twice does no harm.
//! - There are no heartbeats. A follower trusts its leader for as long as it hears the leader's node.
//! - A membership entry takes effect when it is appended, and each copy checks it before appending it.
//! - No disk is believed. After every start a copy recovers from the other voters before it votes.
//!
//! Each submodule adds one part of the protocol to [`Replica`].

mod apply;
mod consent;
mod election;
mod expire;
mod export;
mod follow;
mod growth;
mod inspect;
mod install;
mod leave;
mod life;
mod log;
mod moves;
mod recover;
mod replicate;
mod snapshot;
mod verdict;
mod vet;
mod watch;
mod write;

use std::hint::black_box;

use countersign_chain::VerifiedStep;
use countersign_types::disk::Lsn;
use countersign_types::order::{Seat, Shape};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Body, Cursor, Index, Note, Summary, Term};
use countersign_types::{CopyId, Millis, ProcessId, RangeId};

use self::consent::Seen;
use self::election::Ballot;
use self::leave::Leaving;
use self::log::Log;
use self::recover::Recovery;
use self::replicate::Leader;
use self::snapshot::Transfer;
use self::vet::Vetting;
pub use self::write::{Admission, Attempt, Call, Committed, needs_room};
use crate::CopyView;
use crate::host::{Gated, Host};
use crate::record::Data;

const DOZE_MS: Millis = 250;

enum Role {
    Follower { leader: Option<ProcessId> },
    Candidate(Ballot),
    Leader(Box<Leader>),
}

/// Which of the host's lists name this copy.
#[derive(Default)]
struct Listed {
    awake: bool,
    dozing: bool,
    unsent: bool,
    unapplied: bool,
    unsaved: bool,
    busy: bool,
}

pub struct Replica {
    pub copy: CopyId,
    pub term: Term,
    pub data: Data,
    /// Its place in the open round of reads.
    pub read_group: u32,

    /// The applied state. A copy applies entries as soon as it knows that they are committed and a turn has room.
    summary: Summary,
    /// The log is known to be committed through this index.
    committed: Index,
    log: Log,
    /// The membership entries that are appended but not committed.
    proposed: Vec<(Index, VerifiedStep)>,
    /// After a snapshot, some keys are newer than the applied index until it reaches this one.
    consistent_at: Index,

    role: Role,
    /// Whom it voted for in this term. Its own node stands for any vote that it may have forgotten.
    voted_for: Option<ProcessId>,
    campaign_at: Option<Millis>,
    check_leader_at: Millis,
    /// Requests that arrived between leaders.
    waiting: Vec<(Call, usize)>,

    recovery: Recovery,
    /// Its disk may be old, so it must hear from every voter to recover.
    doubted: bool,
    /// Where its log stood when it recovered from an old disk. The child of a split up to here may have had a
    /// life that the disk has forgotten.
    doubted_through: Index,
    transfer: Option<Box<Transfer>>,
    /// The nodes for which jobs are reading a piece of a snapshot.
    pullers: Vec<ProcessId>,
    vetting: Option<Box<Vetting>>,
    /// Its next digest lists the rows, to show which of them is in dispute.
    lists_rows: bool,
    /// Where the pieces begin that jobs are hashing.
    hashing: Vec<Cursor>,
    leaving: Option<Box<Leaving>>,
    /// What its consents rest on.
    seen: Seen,
    /// Entries after this index are kept until this time, for a snapshot that another copy is pulling.
    pinned: Option<(Index, Millis)>,

    /// The end of its latest record in the write-ahead log.
    logged_at: Lsn,
    /// The checkpoint that must be durable before it writes records, which could not be replayed otherwise.
    saved_by: u64,
    listed: Listed,
}

impl Replica {
    pub fn range(&self) -> RangeId {
        self.summary.shape.range
    }

    /// The committed shape.
    pub fn shape(&self) -> &Shape {
        &self.summary.shape
    }

    /// The shape that decides quorums.
    pub fn latest(&self) -> &Shape {
        self.proposed.last().map_or(&self.summary.shape, |(_, step)| &step.next().shape)
    }

    pub fn applied(&self) -> Index {
        self.summary.applied.index
    }

    pub fn knows(&self, seat: Seat) -> bool {
        let mut shapes =
            [self.shape()].into_iter().chain(self.proposed.iter().map(|(_, step)| &step.next().shape));
        shapes.any(|shape| shape.members().any(|member| member == seat))
    }

    pub fn is_ready(&self) -> bool {
        self.recovery.is_done() && self.data == Data::Whole
    }

    pub fn leads_in(&self, term: Term) -> bool {
        self.term == term && self.leader().is_some()
    }

    /// Whether it leads, and has applied an entry of its own term, and so everything committed before.
    pub fn serves(&self) -> bool {
        self.leader().is_some() && (self.summary.applied.term == self.term || planted("serve-before-open"))
    }

    /// Loads what a request or a note is about to need into the processor's cache.
    pub fn touch(&self) {
        let span = &self.shape().span;
        black_box((span.start.first().copied(), span.end.as_ref().and_then(|end| end.first().copied())));
        black_box((self.term, self.serves(), self.latest().voters.len(), self.listed.busy));
        black_box(self.leader().map(|leader| (leader.recorded, leader.growth.requests)));
    }

    /// The same, for what a write needs besides.
    pub fn touch_for_writing(&self) {
        self.log.touch();
        self.summary.sessions.touch();
    }

    pub fn view(&self) -> CopyView<'_> {
        CopyView {
            copy: self.copy,
            shape: self.shape(),
            term: self.term,
            applied: self.summary.applied,
            last: self.log.last(),
            leads: self.leader().is_some(),
            ready: self.is_ready(),
            consistent: self.data == Data::Whole && self.applied() >= self.consistent_at,
            vetted: self.vetting.is_none(),
        }
    }

    fn leader(&self) -> Option<&Leader> {
        if let Role::Leader(leader) = &self.role { Some(leader) } else { None }
    }

    fn leader_mut(&mut self) -> Option<&mut Leader> {
        if let Role::Leader(leader) = &mut self.role { Some(leader) } else { None }
    }

    /// The node that this copy follows, if it can be heard.
    fn live_leader(&self, host: &Host) -> Option<ProcessId> {
        match self.role {
            Role::Follower { leader } => leader.filter(|&node| host.hears(node)),
            _ => None,
        }
    }

    fn leader_seat(&self, host: &Host) -> Option<Seat> {
        self.live_leader(host).and_then(|node| self.seat_for(host, node))
    }

    pub fn handle(&mut self, host: &mut Host, from: Seat, term: Term, body: Body) {
        // Trials, questions and snapshots say nothing about who leads.
        let termless = matches!(
            body,
            Body::Campaign { trial: true, .. }
                | Body::Vote { trial: true }
                | Body::Resign
                | Body::Ask { .. }
                | Body::Answer { .. }
                | Body::Fetch { .. }
                | Body::Pull { .. }
        );
        if term > self.term && !termless {
            let hint = matches!(body, Body::Campaign { .. } | Body::Append(_)).then_some(from.node);
            self.enter_term(host, term, hint);
        }
        match body {
            Body::Campaign { last, trial } => self.handle_campaign(host, from, term, last, trial),
            Body::Vote { trial } => self.handle_vote(host, from, term, trial),
            Body::Ask { nonce } => self.handle_ask(host, from, nonce),
            Body::Answer { nonce, account } => {
                self.hear_verdict(from, nonce, &account);
                self.handle_answer(host, from, term, nonce, *account);
            }
            Body::Fetch { after } => self.handle_fetch(host, from, after),
            Body::Fetched { slice, last } => self.handle_fetched(host, from, slice, last),
            Body::Pull { nonce, applied, from: cursor } => {
                self.handle_pull(host, from, nonce, applied, &cursor)
            }
            Body::Resign => self.forget_leader(host, from.node),
            Body::Append(_) | Body::Appended { .. } | Body::AskConsent { .. } if term < self.term => {
                self.send(host, from, Body::Outdated)
            }
            _ if term < self.term => {}

            Body::Append(slice) => self.handle_append(host, from, slice),
            Body::Appended { index, commit, ready } => self.handle_appended(host, from, index, commit, ready),
            Body::Rejected { after, hint } => self.handle_rejected(host, from, after, hint),
            Body::Waiting => self.handle_waiting(host, from),
            Body::Outdated => {}
            Body::TakeOver => self.handle_take_over(host, from),
            Body::AskConsent { version, step, through } => {
                self.handle_ask_consent(host, from, version, step, through)
            }
            Body::Consent { version, step, signature } => {
                self.handle_consent(host, from, version, step, signature)
            }
            Body::Compare { from: cursor } => self.compare(host, cursor),
            Body::Digest(digest) => self.handle_digest(host, from, *digest),
            Body::Agreed { .. } | Body::Disputed | Body::Diverged
                if self.live_leader(host) != Some(from.node) => {}
            Body::Agreed { index } => self.handle_agreed(host, index),
            Body::Disputed => self.handle_disputed(host),
            Body::Diverged => self.handle_diverged(host, from),
        }
    }

    /// Does whatever is due, and stays awake if anything is unfinished.
    pub fn poll(&mut self, host: &mut Host, handovers_left: &mut u32) {
        self.listed.awake = false;
        let unfinished = self.poll_leaving(host)
            | self.poll_transfer(host)
            | self.poll_recovery(host)
            | self.poll_quorum(host)
            | self.poll_election(host)
            | self.poll_order(host)
            | self.poll_handover(host, handovers_left);
        if unfinished {
            self.wake(host);
        }
        if self.poll_followers(host) {
            self.doze(host);
        }
    }

    /// Asks to be polled in a while. Every range that takes writes does, so this must be far rarer than ticks.
    fn doze(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.listed.dozing, true) {
            host.lists.dozing.push_back((host.time() + DOZE_MS, self.range()));
        }
    }

    pub fn end_doze(&mut self, host: &mut Host) {
        self.listed.dozing = false;
        self.wake(host);
    }

    pub fn wake(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.listed.awake, true) {
            host.lists.awake.push(self.range());
        }
    }

    fn mark_unsaved(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.listed.unsaved, true) {
            host.lists.unsaved.push(self.range());
        }
    }

    fn note(&self, to: Seat, body: Body) -> Note {
        Note { range: self.range(), from: self.copy, to: to.copy, term: self.term, body }
    }

    fn send(&self, host: &mut Host, to: Seat, body: Body) {
        host.post.note(to.node, &self.note(to, body));
    }

    /// Sends a promise, which must not leave before this copy's records are on disk.
    fn send_durably(&self, host: &mut Host, to: Seat, body: Body) {
        if self.logged_at <= host.synced || planted("ack-before-sync") {
            self.send(host, to, body);
        } else {
            host.gated.push_back((host.wal.end(), Gated::Send(to.node, self.note(to, body))));
        }
    }

    /// The latest shape's voters, apart from this copy.
    fn other_voters(&self) -> impl Iterator<Item = Seat> + use<> {
        let copy = self.copy;
        self.latest().voters.clone().into_iter().filter(move |seat| seat.copy != copy)
    }

    fn hears_majority(&self, host: &Host) -> bool {
        self.latest().is_quorum(|node| node == host.me || host.hears(node))
    }
}
