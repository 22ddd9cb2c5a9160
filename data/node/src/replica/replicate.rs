//! The leader's side of replication.

use countersign_types::order::{Seat, half_votes};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Action, Body, Entry, Index, Term, Written};
use countersign_types::{Millis, ProcessId, Version};
use smallvec::SmallVec;

use super::election::Handover;
use super::expire::Expiry;
use super::growth::Growth;
use super::inspect::Comparisons;
use super::log::SLICE_BYTES;
use super::moves::Errand;
use super::write::Writes;
use super::{Replica, Role};
use crate::host::{Gated, Host};

/// A follower that has made no progress for this long is asked where it stands.
const RESEND_MS: Millis = 200;
/// Followers learn of commits with the next write. An idle range tells them at a multiple of this time, so
/// that many ranges share a message.
const COMMIT_NOTICE_MS: Millis = 1000;
/// A successor may lag by this many entries when a handover begins.
const HANDOVER_LAG_ENTRIES: Index = 1000;

struct Progress {
    seat: Seat,
    matched: Index,
    /// The last index sent.
    sent: Index,
    commit: Index,
    ready: bool,
    /// While set, one slice at a time is sent, and this is the index that it follows.
    probing: Option<Index>,
    /// When it was last sent something while idle, or last made progress.
    active_at: Millis,
    /// What it has pulled of its latest snapshot.
    pulled_bytes: u64,
}

pub struct Leader {
    followers: SmallVec<[Progress; 3]>,
    /// The last index given to the write-ahead log, and the last that is durable there.
    pub recorded: Index,
    durable: Index,
    /// Added to the steady clock, this gives the range's clock.
    pub clock_offset: Millis,
    pub writes: Writes,
    pub handover: Option<Handover>,
    pub elected_at: Millis,
    /// When the latest handover that came to nothing ended, and how many have.
    pub failed_handovers: Option<(Millis, u32)>,
    pub errand: Option<Box<Errand>>,
    pub growth: Growth,
    pub comparisons: Comparisons,
    pub expiry: Expiry,
}

impl Leader {
    fn follower(&self, node: ProcessId) -> Option<&Progress> {
        self.followers.iter().find(|progress| progress.seat.node == node)
    }

    pub fn matched(&self, node: ProcessId) -> Index {
        self.follower(node).map_or(0, |progress| progress.matched)
    }

    pub fn is_ready(&self, node: ProcessId) -> bool {
        self.follower(node).is_some_and(|progress| progress.ready)
    }

    pub fn pulled_bytes(&self, node: ProcessId) -> u64 {
        self.follower(node).map_or(0, |progress| progress.pulled_bytes)
    }

    pub fn keeps_up(&self, node: ProcessId, commit: Index) -> bool {
        self.is_ready(node) && self.matched(node) + HANDOVER_LAG_ENTRIES >= commit
    }
}

impl Replica {
    pub(super) fn become_leader(&mut self, host: &mut Host) {
        self.role = Role::Leader(Box::new(Leader {
            followers: SmallVec::new(),
            recorded: self.log.last().index,
            durable: 0,
            clock_offset: self.latest_clock().wrapping_sub(host.time()),
            writes: Writes::default(),
            handover: None,
            elected_at: host.time(),
            failed_handovers: None,
            errand: None,
            growth: Growth::default(),
            comparisons: Comparisons::default(),
            expiry: Expiry::default(),
        }));
        self.track_members(host);
        self.propose(host, Action::Open);
        self.mark_busy(host);
        self.wake(host);
    }

    fn latest_clock(&self) -> Millis {
        let clocks = self.log.views_after(self.applied()).map(|entry| match &entry.action {
            Action::Write(written) => written.clock_ms,
            Action::Inspect(inspection) => inspection.clock_ms,
            Action::Open | Action::Change(_) => 0,
        });
        clocks.fold(self.summary.clock_ms, Millis::max)
    }

    /// Makes the followers those of the latest shape.
    pub(super) fn track_members(&mut self, host: &Host) {
        let members: SmallVec<[Seat; 6]> = self.latest().members().filter(|s| s.node != host.me).collect();
        let Some(leader) = self.leader_mut() else { return };
        leader.followers.retain(|progress| members.contains(&progress.seat));
        for seat in members {
            if leader.follower(seat.node).is_none() {
                let (sent, active_at) = (leader.recorded, host.time());
                let progress = Progress {
                    seat,
                    matched: 0,
                    sent,
                    commit: 0,
                    ready: false,
                    probing: None,
                    active_at,
                    pulled_bytes: 0,
                };
                leader.followers.push(progress);
            }
        }
    }

    /// Appends an entry, which is logged and sent at the end of the turn.
    pub(super) fn propose(&mut self, host: &mut Host, action: Action<&Written>) {
        self.append(host, Entry { term: self.term, action });
        self.doze(host);
        if !std::mem::replace(&mut self.listed.unsent, true) {
            host.lists.unsent.push(self.range());
        }
    }

    pub fn send_new(&mut self, host: &mut Host) {
        self.listed.unsent = false;
        let (range, term, last) = (self.range(), self.term, self.log.last().index);
        let Some(leader) = self.leader_mut() else { return };
        let recorded = std::mem::replace(&mut leader.recorded, last);
        let followers = leader.followers.len();
        self.record_entries(host, recorded);
        let gate = if planted("ack-before-sync") { 0 } else { host.wal.end() };
        host.gated.push_back((gate, Gated::Logged { range, term, index: last }));
        (0..followers).for_each(|at| self.stream(host, at));
    }

    /// Sends a follower what it lacks, unless it has yet to answer a probe.
    fn stream(&mut self, host: &mut Host, at: usize) {
        let Some(leader) = self.leader() else { return };
        let progress = &leader.followers[at];
        if progress.probing.is_none() && progress.sent < leader.recorded && host.hears(progress.seat.node) {
            self.send_slice(host, at, SLICE_BYTES);
        }
    }

    fn send_slice(&mut self, host: &mut Host, at: usize, max_bytes: usize) {
        let commit = self.applied();
        let Role::Leader(leader) = &mut self.role else { return };
        let progress = &mut leader.followers[at];
        let (slice, last) = self.log.slice(progress.sent, leader.recorded, max_bytes, commit);
        if progress.matched >= progress.sent || progress.probing.is_some() || max_bytes == 0 {
            progress.active_at = host.time();
        }
        progress.sent = last;
        if progress.probing.is_some() || progress.sent < leader.recorded {
            progress.probing = Some(slice.after.index);
        }
        let seat = progress.seat;
        self.send(host, seat, Body::Append(slice));
    }

    fn progress_of(&mut self, seat: Seat) -> Option<(usize, &mut Progress)> {
        self.leader_mut()?.followers.iter_mut().enumerate().find(|(_, progress)| progress.seat == seat)
    }

    pub(super) fn note_pulled(&mut self, puller: Seat, bytes: usize, is_first: bool) {
        if let Some((_, progress)) = self.progress_of(puller) {
            progress.pulled_bytes = bytes as u64 + if is_first { 0 } else { progress.pulled_bytes };
        }
    }

    pub fn handle_logged(&mut self, host: &mut Host, term: Term, index: Index) {
        if self.term == term
            && let Some(leader) = self.leader_mut()
        {
            leader.durable = leader.durable.max(index);
            self.commit_by_majority(host);
        }
    }

    pub(super) fn handle_appended(
        &mut self,
        host: &mut Host,
        from: Seat,
        index: Index,
        commit: Index,
        ready: bool,
    ) {
        let Some(recorded) = self.leader().map(|leader| leader.recorded) else {
            return self.send(host, from, Body::Resign);
        };
        let Some((at, progress)) = self.progress_of(from).filter(|_| index <= recorded) else { return };
        if index > progress.matched {
            progress.matched = index;
            progress.active_at = host.time();
        }
        if index >= progress.sent {
            (progress.sent, progress.probing) = (index, None);
        }
        progress.commit = commit;
        let became_ready = !std::mem::replace(&mut progress.ready, ready) && ready;
        self.stream(host, at);
        self.commit_by_majority(host);
        if became_ready {
            self.poll_order(host);
        }
    }

    pub(super) fn handle_rejected(&mut self, host: &mut Host, from: Seat, after: Index, hint: Index) {
        let Some((at, progress)) = self.progress_of(from) else { return };
        // One gap makes the follower reject every slice behind it, and only the first needs an answer.
        if progress.probing.is_none_or(|probed| probed == after) {
            progress.sent = hint.min(after.saturating_sub(1));
            // Its disk may have been rolled back.
            progress.matched = progress.matched.min(progress.sent);
            progress.probing = Some(progress.sent);
            self.send_slice(host, at, SLICE_BYTES);
            self.wake(host);
        }
    }

    pub(super) fn handle_waiting(&mut self, host: &mut Host, from: Seat) {
        if let Some((_, progress)) = self.progress_of(from) {
            progress.probing = Some(progress.sent);
            progress.ready = false;
            self.wake(host);
        }
    }

    /// Tells a copy that has restarted, or lost track, who leads. What it acknowledged before is void.
    pub(super) fn reintroduce(&mut self, host: &mut Host, seat: Seat) {
        if let Some((at, progress)) = self.progress_of(seat) {
            (progress.matched, progress.commit, progress.ready) = (0, 0, false);
            self.send_slice(host, at, 0);
            self.wake(host);
        }
    }

    fn commit_by_majority(&mut self, host: &mut Host) {
        let (Some(leader), shape) = (self.leader(), self.latest()) else { return };
        let held =
            |seat: &Seat| if seat.node == host.me { leader.durable } else { leader.matched(seat.node) };
        let mut votes: SmallVec<[(Index, usize); 6]> =
            shape.voters.iter().map(|seat| (held(seat), half_votes(shape.joint, seat.node))).collect();
        votes.sort_unstable_by(|a, b| b.cmp(a));
        let mut missing = if planted("commit-alone") { 1 } else { shape.quorum() };
        let completes_quorum = |&(_, weight): &(Index, usize)| {
            missing = missing.saturating_sub(weight);
            missing == 0
        };
        let Some((index, _)) = votes.into_iter().find(completes_quorum) else { return };
        let before = (self.serves(), self.shape().version);
        // An earlier term's entry may be on a majority and still be replaced, until one of this term is.
        if index > self.applied() && self.log.term_at(index) == Some(self.term) {
            self.commit(host, index);
        }
        self.lead_applied(host, before);
    }

    /// Goes on with what waited for entries to be applied. `before` is whether it served, and its version.
    pub(super) fn lead_applied(&mut self, host: &mut Host, before: (bool, Version)) {
        if self.leader().is_some() && (self.serves(), self.shape().version) != before {
            self.spread_commit(host);
            self.poll_order(host);
        }
        self.continue_handover(host);
    }

    /// Tells every follower the commit index now.
    pub(super) fn spread_commit(&mut self, host: &mut Host) {
        for at in 0..self.leader().map_or(0, |leader| leader.followers.len()) {
            self.send_slice(host, at, 0);
        }
    }

    pub(super) fn tell_commit(&mut self, host: &mut Host, seat: Seat) {
        let commit = self.applied();
        if let Some((at, _)) = self.progress_of(seat).filter(|(_, progress)| progress.commit < commit) {
            self.send_slice(host, at, 0);
        }
    }

    /// Follows a committed change of membership.
    pub(super) fn lead_new_shape(&mut self, host: &mut Host) {
        if self.leader().is_some() && !self.latest().has_voter(host.me) {
            self.spread_commit(host);
            self.resign(host);
        }
    }

    /// Prompts the followers that lag. Those that cannot be heard are left until they can.
    pub(super) fn poll_followers(&mut self, host: &mut Host) -> bool {
        let (now, commit, mut unfinished) = (host.time(), self.applied(), false);
        for at in 0..self.leader().map_or(0, |leader| leader.followers.len()) {
            let Some(leader) = self.leader() else { break };
            let progress = &leader.followers[at];
            let behind = progress.matched < leader.recorded || !progress.ready;
            if !host.hears(progress.seat.node) || !(behind || progress.commit < commit) {
                continue;
            }
            unfinished = true;
            if behind && now - progress.active_at >= host.peers.patience(RESEND_MS) {
                host.peers.probe(progress.seat.node);
                self.send_slice(host, at, 0);
            } else if now / COMMIT_NOTICE_MS > progress.active_at / COMMIT_NOTICE_MS + 1 {
                self.send_slice(host, at, 0);
            }
        }
        unfinished
    }
}
