//! Speaking inside a range with a storage node's key.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_credentials::random;
use countersign_rules::Map;
use countersign_types::block::Head;
use countersign_types::order::{Seat, Shape};
use countersign_types::starts::{Between, NewStart, StartId};
use countersign_types::wire::health::{HEARTBEAT_MS, HealthMessage, Heartbeat};
use countersign_types::wire::raft::{RaftMessage, Status, Term};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId, RangeId};

use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::idle_ranges;
use crate::rig::{ANSWER_WITHIN, Habit, Rig};
use crate::voice::Voice;

/// The real node takes its link back well within this time, so an answer that has not come never will.
pub const POSE_FOR: Duration = Duration::from_millis(300);
/// How often a forged entry is repeated. Real entries arrive meanwhile, and a follower passes over their
/// positions, so it takes a run of forgeries to be sure that one lands at the end of its log.
pub const REPEATS: usize = 1_024;

/// A range, as its copies described it a moment ago.
pub struct Target {
    pub shape: Shape,
    pub term: Term,
    pub leader: Seat,
    /// The follower that is lied to, and its account of itself.
    pub victim: Seat,
    pub status: Status,
}

impl Target {
    /// A voter that is neither the leader nor the victim.
    pub fn third(&self) -> Result<Seat> {
        let third = self.shape.voters.iter().find(|seat| ![self.leader, self.victim].contains(seat));
        third.copied().context("the range has no third voter")
    }
}

/// Stands in for a node that has been stopped, and answers its pings.
pub struct Impostor {
    pub voice: Voice,
    /// What other copies have said to the node, and the drill has not read.
    pub notes: Vec<(ProcessId, Note)>,
}

pub fn pong(nonce: u64, sent_ms: Option<u64>, head: Head) -> HealthMessage {
    let isolation = Default::default();
    HealthMessage::Pong {
        sent_ms,
        nonce,
        head,
        healthy: true,
        disk_full: false,
        isolation,
        cost_ms: 0,
        pending_bytes: u64::MAX,
        word: Default::default(),
    }
}

impl Impostor {
    pub fn turn(&mut self, head: Head) {
        for (from, message) in self.voice.turn(Duration::ZERO) {
            match message {
                Message::Health(HealthMessage::Ping { nonce, sent_ms, .. }) => {
                    self.voice.send(from, pong(nonce, sent_ms, head))
                }
                Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
                    self.notes.extend(notes.iter().map(|note| (from, note)));
                }
                _ => {}
            }
        }
    }
}

impl Rig<'_> {
    /// From now on tells approvers that the node is healthy and idle, whatever becomes of it.
    pub fn boast(&mut self, node: ProcessId) {
        let boast = |rig: &mut Rig, node| {
            let heartbeat = Heartbeat { head: rig.head(), healthy: true, ..Heartbeat::default() };
            rig.send(node, &rig.view.approvers(), HealthMessage::Heartbeat(Box::new(heartbeat)))
        };
        self.habits.push(Habit::new(boast, node, Duration::from_millis(HEARTBEAT_MS / 2)));
    }

    pub fn impersonate(&mut self, node: ProcessId) -> Result<()> {
        let mut voice = Voice::posing(self.identity(node)?, self.charter())?;
        // Each link that this opens displaces the stopped process's.
        for other in self.live_nodes().into_iter().filter(|&other| other != node) {
            voice.send(other, HealthMessage::Ping { nonce: 0, sent_ms: None, head: self.head() });
        }
        self.impostor = Some(Impostor { voice, notes: Vec::new() });
        Ok(())
    }

    pub fn impostor(&mut self) -> Result<&mut Impostor> {
        self.impostor.as_mut().context("the drill stands in for no node")
    }

    pub fn note(
        &self,
        range: RangeId,
        from: Seat,
        to: Seat,
        term: Term,
        body: Body,
    ) -> Result<ReplicaMessage> {
        let starts = Between { from: self.start_of(from.node)?, to: None };
        let note = Note { range, from: from.copy, to: to.copy, term, body };
        Ok(ReplicaMessage::Notes {
            head: self.head(),
            starts,
            notes: vec![note].into(),
            beat: Default::default(),
        })
    }

    /// Nodes listen only to the start that they have on record, but an approver tells its id to anyone with the key.
    pub fn start_of(&self, node: ProcessId) -> Result<StartId> {
        let (mut voice, start) = (Voice::new(self.identity(node)?, self.charter())?, Instant::now());
        let question = HealthMessage::NewStart(NewStart { id: 0, replaces: 0, since: None });
        self.view.approvers().into_iter().for_each(|approver| voice.send(approver, question.clone()));
        let id = |(_, message)| match message {
            Message::Health(HealthMessage::Witnessed(held)) => held.id(),
            _ => None,
        };
        let turns =
            std::iter::repeat_with(|| voice.turn(POSE_FOR)).take_while(|_| start.elapsed() < ANSWER_WITHIN);
        turns.flatten().find_map(id).context("no approver has the node's start on record")
    }

    /// Sends `opening` as the node `from` itself, and waits a moment for a note that `answer` takes. Replies go
    /// to a node and not to a connection, so there is no other way to read them.
    pub fn pose<T>(
        &mut self,
        from: ProcessId,
        to: ProcessId,
        opening: ReplicaMessage,
        mut answer: impl FnMut(Note, &mut Voice) -> Option<T>,
    ) -> Result<Option<T>> {
        let mut voice = Voice::posing(self.identity(from)?, self.charter())?;
        voice.send(to, opening);
        // The rig's other links wait, since this is a race with the real node.
        let start = Instant::now();
        while start.elapsed() < POSE_FOR {
            for (_, message) in voice.turn(POSE_FOR) {
                if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = message
                    && let Some(found) = notes.iter().find_map(|note| answer(note, &mut voice))
                {
                    voice.turn(Duration::ZERO);
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }

    /// Asks a copy what it holds, as any node may.
    pub fn interview(&mut self, shape: &Shape, copy: Seat) -> Result<(Term, Status)> {
        let asker = Seat { node: self.stranger_to(shape)?, ..copy };
        self.until("a copy answers", |rig| {
            // This has the copy's node record the asker's start, if the two have never met.
            rig.send(
                asker.node,
                &[copy.node],
                HealthMessage::Ping { nonce: 0, sent_ms: None, head: rig.head() },
            )?;
            let asked = u64::from_le_bytes(random());
            let question =
                rig.note(shape.range, asker, copy, 0, Body::Raft(RaftMessage::AskStatus { nonce: asked }))?;
            rig.pose(asker.node, copy.node, question, |note, _| match note.body {
                Body::Raft(RaftMessage::Status { nonce, status }) if nonce == asked => {
                    Some((note.term, *status))
                }
                _ => None,
            })
        })
    }

    pub fn stranger_to(&self, shape: &Shape) -> Result<ProcessId> {
        let stranger = self.live_nodes().into_iter().find(|&node| !shape.has_voter(node));
        stranger.context("every node holds a copy of every range; this drill needs one more node")
    }

    /// Picks a range that has a leader.
    pub fn target(&mut self) -> Result<Target> {
        self.until("a range has a leader", |rig| {
            let ranges: Vec<_> = idle_ranges(rig.map()).collect();
            let range = ranges.get(usize::from_le_bytes(random()) % ranges.len().max(1));
            let Some(shape) = range.and_then(|&range| rig.map().shape(range)) else { return Ok(None) };
            // Leadership settles on the first of the succession.
            let seats: Vec<_> = shape.succession().filter_map(|node| shape.seat_of(node)).collect();
            let (leader, victim) = (seats[0], seats[1]);
            let ((term, own), (_, status)) = (rig.interview(&shape, leader)?, rig.interview(&shape, victim)?);
            Ok((own.leads && status.last.term == term).then_some(Target {
                shape,
                term,
                leader,
                victim,
                status,
            }))
        })
    }

    /// Whether the victim now holds entries or members that no other copy does, or any copy has members that nobody ordered.
    pub fn has_strayed(&mut self, target: &Target) -> Result<bool> {
        self.linger()?;
        let (_, victim) = self.interview(&target.shape, target.victim)?;
        let (mut longest, mut newest) = (0, 0);
        for &seat in target.shape.voters.iter().filter(|&&seat| seat != target.victim) {
            let (_, other) = self.interview(&target.shape, seat)?;
            (longest, newest) = (longest.max(other.last.index), newest.max(other.version));
        }
        Ok(victim.version > newest
            || victim.last.index > longest + REPEATS as u64 / 2
            || (newest > target.shape.version && !self.was_ordered_on(&target.shape)?))
    }

    /// Whether the command log has let the range leave this shape. Nodes may have had that block before the drill.
    fn was_ordered_on(&mut self, &Shape { range, version, .. }: &Shape) -> Result<bool> {
        let is_ordered = |map: &Map| map.order(range).is_some() || map.version(range) != Some(version);
        Ok(self.within(WAIT_FOR_ALERT, |rig| Ok(is_ordered(rig.map()).then_some(())))?.is_some())
    }

    /// Whether the victim's log has grown by a run of forgeries with this payload, which it may have passed on to all
    /// the other copies. Clients make it grow too, so the drill reads the end of the run.
    pub fn has_logged(&mut self, target: &Target, payload: &[u8]) -> Result<bool> {
        let Target { ref shape, victim, ref status, .. } = *target;
        let last = status.last.index + REPEATS as u64;
        if self.interview(shape, victim)?.1.last.index < last {
            return Ok(false);
        }
        let third = target.third()?;
        let fetched = self.within(ANSWER_WITHIN, |rig| {
            let fetch = Body::Raft(RaftMessage::Fetch { after: last - 1 });
            let question = rig.note(shape.range, third, victim, 0, fetch)?;
            rig.pose(third.node, victim.node, question, |note, _| match note.body {
                Body::Raft(RaftMessage::Fetched { slice, .. }) if note.range == shape.range => Some(slice),
                _ => None,
            })
        })?;
        Ok(fetched.is_some_and(|slice| slice.view().entries().any(|(entry, _)| entry.payload == payload)))
    }
}
