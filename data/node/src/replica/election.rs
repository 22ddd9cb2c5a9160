//! Choosing a leader, and handing leadership to the voter whose turn it is.

use countersign_types::order::Seat;
use countersign_types::rate::Backoff;
use countersign_types::sabotage::planted;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Body, Position, Term};
use countersign_types::{Millis, ProcessId};
use smallvec::SmallVec;

use super::{Replica, Role};
use crate::host::Host;
use crate::record::Data;

/// Voters stand one after another in the range's order of succession, so that votes rarely split.
const STAGGER_MS: Millis = 60;
/// An election that has not succeeded is tried again after one to two times this.
const RETRY_MS: Millis = 150;
/// Writes wait for at most this long while a successor catches up.
const HANDOVER_MS: Millis = 200;
/// A node must have been healthy for this long to be handed leadership, and a failed attempt rests as long.
const STEADY_MS: Millis = 1000;
/// Each attempt pauses writes, so one that only evens out the load rests longer after each failure.
const BALANCE_RETRY: Backoff = Backoff { first_ms: STEADY_MS, most_ms: 64 * STEADY_MS };

const CHECK_LEADER_MS: Millis = 300;

pub struct Ballot {
    pub trial: bool,
    votes: SmallVec<[ProcessId; 4]>,
}

pub struct Handover {
    to: Seat,
    until: Millis,
    sent: bool,
}

/// What counts against a voter as leader, gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Handicap {
    disk_full: bool,
    routers_cut_off: u16,
    on_probation: bool,
    voters_cut_off: usize,
}

/// Why a leader hands over.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// It is stopping, its disk has stalled, or a move is about to remove it.
    Leaving,
    /// The other voter has a smaller [`Handicap`].
    Handicapped,
    /// The other voter is its equal, and comes first in the order of succession.
    Balance,
}

impl Replica {
    /// `hint` is the node most likely to lead the new term.
    pub(super) fn enter_term(&mut self, host: &mut Host, term: Term, hint: Option<ProcessId>) {
        self.term = term;
        self.voted_for = None;
        self.become_follower(host, hint);
        self.campaign_at = Some(host.after_about(RETRY_MS));
        self.record(host);
    }

    pub(super) fn become_follower(&mut self, host: &mut Host, hint: Option<ProcessId>) {
        if let Role::Leader(leader) = std::mem::replace(&mut self.role, Role::Follower { leader: None }) {
            leader.writes.interrupt(host);
            // Entries are logged at the end of a turn, and this turn's must not stay only in memory.
            self.truncate(host, leader.recorded.max(self.applied()));
        }
        for (call, bytes) in self.waiting.drain(..) {
            host.held_bytes -= bytes;
            host.post.respond(call.from, call.ticket.number, Outcome::NotLeader(hint));
        }
        self.wake(host);
    }

    /// Steps down, and tells the followers, who would otherwise go on trusting a node that they can hear.
    pub(super) fn resign(&mut self, host: &mut Host) {
        if self.leader().is_some() {
            self.other_voters().for_each(|seat| self.send(host, seat, Body::Resign));
        }
        self.become_follower(host, None);
        self.campaign_at = Some(host.after_about(RETRY_MS));
    }

    pub(super) fn forget_leader(&mut self, host: &mut Host, node: ProcessId) {
        if matches!(self.role, Role::Follower { leader } if leader == Some(node)) {
            self.role = Role::Follower { leader: None };
            self.wake(host);
        }
    }

    /// Makes sure now and then, while someone is waiting for the leader, that it still takes itself for one.
    /// Its word that it had stepped down may have been lost.
    pub(super) fn check_leader(&mut self, host: &mut Host) {
        if host.time() >= self.check_leader_at
            && let Some(node) = self.live_leader(host)
        {
            self.check_leader_at = host.time() + CHECK_LEADER_MS;
            match self.seat_for(host, node) {
                Some(_) if !self.is_ready() || self.transfer.is_some() => {}
                Some(leader) => self.acknowledge(host, leader, self.applied()),
                None => self.forget_leader(host, node),
            }
        }
    }

    /// A copy that an uncommitted entry removes may hold the best log, and then only it can be elected.
    fn may_stand(&self, host: &Host) -> bool {
        let seated = self.latest().has_voter(host.me) || self.shape().has_voter(host.me);
        seated && self.is_ready() && self.is_saved(host) && self.leaving.is_none() && host.is_healthy()
    }

    pub(super) fn poll_election(&mut self, host: &mut Host) -> bool {
        if self.leader().is_some() || self.live_leader(host).is_some() {
            self.campaign_at = None;
            let awaits_leader = self.leader().is_none() && self.open_order(host).is_some();
            if awaits_leader {
                self.check_leader(host);
            }
            return awaits_leader;
        }
        if !self.hears_majority(host) {
            // A change in anyone's health wakes the copy again.
            if matches!(self.role, Role::Candidate(_)) {
                self.role = Role::Follower { leader: None };
            }
            self.campaign_at = None;
            return false;
        }
        if self.may_stand(host) {
            let ahead = self.latest().succession().take_while(|&node| node != host.me);
            let rank = ahead.filter(|&node| host.hears(node)).count() as Millis;
            if host.time() >= *self.campaign_at.get_or_insert(host.time() + rank * STAGGER_MS) {
                self.campaign(host, true);
            }
        }
        self.leaving.is_none()
    }

    fn campaign(&mut self, host: &mut Host, trial: bool) {
        if !trial {
            self.term = self.term.saturating_add(1);
            self.voted_for = Some(host.me);
            self.record(host);
            host.stats.elections += 1;
        }
        self.role = Role::Candidate(Ballot { trial, votes: SmallVec::from_slice(&[host.me]) });
        // The requests wait for a sync, and a slow disk must not make every attempt expire.
        let backlog = host.waiting_since.map_or(0, |since| host.time() - since);
        self.campaign_at = Some(host.retry_at(if trial { RETRY_MS } else { 2 * RETRY_MS + backlog }));
        self.wake(host);
        for seat in self.other_voters() {
            self.send_durably(host, seat, Body::Campaign { last: self.log.last(), trial });
        }
    }

    pub(super) fn handle_campaign(
        &mut self,
        host: &mut Host,
        from: Seat,
        term: Term,
        last: Position,
        trial: bool,
    ) {
        self.forget_leader(host, from.node);
        if self.leader().is_some() {
            return self.reintroduce(host, from);
        }
        if term < self.term {
            return self.send(host, from, Body::Outdated);
        }
        let may_vote = self.recovery.is_done() && self.data != Data::Absent;
        // A learner cannot stand, so holding its log against every candidate could leave none. It need not:
        // what was committed before its promotion is on a majority of the others, one of whom must vote too.
        let is_learner = self.shape().learner.is_some_and(|seat| seat.node == host.me)
            && !self.latest().has_voter(host.me);
        if !may_vote || (last < self.log.last() && !is_learner && !planted("skip-log-check")) {
            return;
        }
        if trial {
            match self.live_leader(host) {
                Some(leader) => host.peers.suspect(leader),
                None => {
                    // The vote carries the candidate's term, so that it answers this trial and no later one.
                    let mut vote = self.note(from, Body::Vote { trial });
                    vote.term = term;
                    host.post.note(from.node, &vote);
                    self.campaign_at = self.campaign_at.max(Some(host.time() + STAGGER_MS));
                }
            }
        } else if self.voted_for.is_none_or(|node| node == from.node) {
            self.voted_for = Some(from.node);
            self.campaign_at = Some(host.retry_at(2 * RETRY_MS));
            self.send_durably(host, from, Body::Vote { trial });
        }
    }

    pub(super) fn handle_vote(&mut self, host: &mut Host, from: Seat, term: Term, trial: bool) {
        let shape = self.proposed.last().map_or(&self.summary.shape, |(_, step)| &step.next().shape);
        let Role::Candidate(ballot) = &mut self.role else { return };
        if term != self.term || trial != ballot.trial || ballot.votes.contains(&from.node) {
            return;
        }
        ballot.votes.push(from.node);
        if shape.is_quorum(|node| ballot.votes.contains(&node)) {
            if trial { self.campaign(host, false) } else { self.become_leader(host) }
        }
    }

    /// Whether this copy can assure a leader of `term` that it has seen no later one.
    pub fn witnesses(&mut self, host: &mut Host, leader: ProcessId, term: Term) -> bool {
        self.seen.note_request(host);
        if term < self.term
            && let Some(seat) = self.latest().seat_of(leader)
        {
            self.send(host, seat, Body::Outdated);
        }
        self.recovery.is_done() && term >= self.term
    }

    pub(super) fn handle_take_over(&mut self, host: &mut Host, from: Seat) {
        let is_from_leader = matches!(self.role, Role::Follower { leader } if leader == Some(from.node));
        if is_from_leader && self.may_stand(host) && self.hears_majority(host) {
            self.campaign(host, false);
        }
    }

    /// A leader without a majority steps down. A voter that still hears it would refuse every other candidate.
    pub(super) fn poll_quorum(&mut self, host: &mut Host) -> bool {
        let is_followed = || self.other_voters().any(|seat| host.hears(seat.node));
        if self.leader().is_none() || self.hears_majority(host) || !is_followed() {
            return false;
        }
        if !self
            .latest()
            .is_quorum(|node| node == host.me || host.peers.silent_for(node, host.time()) < STEADY_MS)
        {
            self.resign(host);
        }
        true
    }

    fn handicap(&self, host: &Host, node: ProcessId) -> Handicap {
        let isolation = host.isolation_of(node);
        let is_voter = |node: &&ProcessId| self.latest().has_voter(**node);
        Handicap {
            disk_full: host.is_full(node),
            routers_cut_off: isolation.map_or(0, |isolation| isolation.routers),
            on_probation: isolation.is_some_and(|isolation| isolation.on_probation),
            voters_cut_off: isolation.map_or(0, |isolation| isolation.nodes.iter().filter(is_voter).count()),
        }
    }

    /// The voter that should lead instead of this copy, if there is one that could.
    fn better_leader(&self, host: &Host) -> Option<(Seat, Reason)> {
        let (shape, leader) = (self.latest(), self.leader()?);
        let unwanted = |node| !host.hears(node) || self.should_not_lead(host, node);
        let mut fit: SmallVec<[_; 6]> = shape.succession().filter(|&node| !unwanted(node)).collect();
        fit.sort_by_key(|&node| self.handicap(host, node));
        let best = *fit.first().filter(|&&node| node != host.me)?;
        // A voter that is cut off from all the others is missed by one of them first, so only a lasting cut counts.
        let cut_off = self.other_voters().filter(|seat| host.peers.is_long_cut_off(seat.node, host.time()));
        let own = Handicap { voters_cut_off: cut_off.count(), ..self.handicap(host, host.me) };
        let reason = if unwanted(host.me) {
            Reason::Leaving
        } else if self.handicap(host, best) < own {
            fit.retain(|node| self.handicap(host, *node) < own);
            Reason::Handicapped
        } else {
            let comes_first = shape.succession().take_while(|&node| node != host.me).any(|node| node == best);
            return Some((shape.seat_of(best).filter(|_| comes_first)?, Reason::Balance));
        };
        // Anyone who is ready will do, and one that has failed to take over makes way for the next.
        fit.retain(|node| leader.is_ready(*node));
        let failures = leader.failed_handovers.map_or(0, |(_, count)| count as usize);
        let node = failures.checked_rem(fit.len()).map_or(best, |turn| fit[turn]);
        Some((shape.seat_of(node)?, reason))
    }

    pub fn has_successor(&self, host: &Host) -> bool {
        self.hears_majority(host) && self.better_leader(host).is_some()
    }

    pub(super) fn poll_handover(&mut self, host: &mut Host, handovers_left: &mut u32) -> bool {
        let now = host.time();
        let Some(leader) = self.leader_mut() else { return false };
        if leader.handover.take_if(|handover| now >= handover.until).is_some() {
            leader.failed_handovers = Some((now, leader.failed_handovers.map_or(1, |(_, count)| count + 1)));
        }
        let Some((to, reason)) = self.better_leader(host) else {
            // Nothing else wakes the copy when a cut has lasted long enough.
            let is_new =
                |&node: &ProcessId| self.latest().has_voter(node) && !host.peers.is_long_cut_off(node, now);
            return self.is_handing_over() || host.isolation.nodes.iter().any(is_new);
        };
        if self.may_hand_over(host, to.node, reason)
            && (reason == Reason::Leaving || *handovers_left > 0)
            && let Some(leader) = self.leader_mut()
        {
            *handovers_left = handovers_left.saturating_sub(1);
            leader.handover = Some(Handover { to, until: now + HANDOVER_MS, sent: false });
            self.continue_handover(host);
        }
        true
    }

    fn may_hand_over(&self, host: &mut Host, to: ProcessId, reason: Reason) -> bool {
        let (Some(leader), now) = (self.leader(), host.time()) else { return false };
        let rest_ms =
            |count| if reason == Reason::Balance { BALANCE_RETRY.wait_ms(count - 1) } else { STEADY_MS };
        let rested = leader.failed_handovers.is_none_or(|(at, count)| now >= at + rest_ms(count));
        let settled = self.serves() && self.proposed.is_empty() && leader.handover.is_none();
        // A move would have to start its step again under the new leader.
        let calm = self.open_order(host).is_none() && host.peers.steady_for(to, now) >= STEADY_MS;
        if !(rested && settled && leader.keeps_up(to, self.applied()) && (calm || reason != Reason::Balance))
        {
            return false;
        }
        // Routine pings may be a minute apart. On older word, a range would go back to the node that gave it up.
        let word_ms = host.peers.patience(STEADY_MS).min(now - leader.elected_at);
        let is_informed = reason == Reason::Leaving || host.peers.answered_within(to, word_ms, now);
        if !is_informed {
            host.peers.probe(to);
        }
        is_informed
    }

    pub(super) fn is_handing_over(&self) -> bool {
        self.leader().is_some_and(|leader| leader.handover.is_some())
    }

    /// Lets the successor stand once it holds the whole log, and no write is in doubt.
    pub(super) fn continue_handover(&mut self, host: &mut Host) {
        let (last, applied) = (self.log.last().index, self.applied());
        let Some(leader) = self.leader_mut() else { return };
        let Some(to) = leader.handover.as_ref().filter(|handover| !handover.sent).map(|h| h.to) else {
            return;
        };
        if applied == last && leader.matched(to.node) == last {
            leader.handover = Some(Handover { to, until: host.time() + HANDOVER_MS, sent: true });
            self.send(host, to, Body::TakeOver);
        }
    }
}
