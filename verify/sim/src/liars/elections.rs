//! A lying node's part in elections and recoveries, beyond what its program would ever say.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::starts::Between;
use countersign_types::wire::raft::{Position, RaftMessage};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::node::Lie;
use crate::world::World;

/// How the liar's program last addressed each node, which the attacker copies for notes of its own.
#[derive(Default)]
pub struct Envelopes(BTreeMap<ProcessId, (Head, Between)>);

impl World<'_> {
    pub(super) fn keep_envelope(&mut self, to: ProcessId, head: Head, starts: Between) {
        self.lies.envelopes.0.insert(to, (head, starts));
    }

    pub(super) fn forge_note(&mut self, liar: ProcessId, to: ProcessId, note: Note) {
        let Some(&(head, starts)) = self.lies.envelopes.0.get(&to) else { return };
        let message =
            ReplicaMessage::Notes { head, starts, notes: vec![note].into(), beat: Default::default() };
        self.send(liar.into(), to.into(), message.into());
    }

    /// The liar votes for anyone who asks, whatever their log, and however often in a term.
    pub(super) fn overhear_notes(&mut self, from: ProcessId, liar: ProcessId, message: &Message) {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = message else { return };
        for note in notes.iter() {
            self.overhear_links(&note);
            if let Body::Raft(RaftMessage::RequestVote { pre_vote, .. }) = note.body
                && self.tells(Lie::FalseVote, "lie: false vote")
            {
                let body = Body::Raft(RaftMessage::Vote { pre_vote });
                self.forge_note(liar, from, Note { from: note.to, to: note.from, body, ..note });
            }
        }
    }

    /// Has a copy stand at once, in the hope that it lacks the latest write.
    pub(super) fn incite_an_election(&mut self, liar: ProcessId) {
        let copies = self.processes[usize::from(liar.0)].node().into_iter().flat_map(|node| node.copies());
        let seats = copies.flat_map(|copy| {
            let others = copy.shape.voters.iter().filter(|seat| seat.node != liar);
            others.map(move |&seat| (copy.shape.range, copy.copy, copy.term, seat))
        });
        let Some((range, from, term, seat)) = seats.choose(&mut self.random) else { return };
        self.note("lie: incitement", format_args!("range {range} at {}", seat.node.0));
        let (term, message) = match self.random.random() {
            true => (term, RaftMessage::TimeoutNow),
            false => (term + 1, RaftMessage::StaleTerm),
        };
        self.forge_note(
            liar,
            seat.node,
            Note { range, from, to: seat.copy, term, body: Body::Raft(message) },
        );
    }

    pub(super) fn twist_raft(&mut self, note: &Note, message: RaftMessage) -> RaftMessage {
        use RaftMessage::*;
        match message {
            RequestVote { pre_vote, .. } if self.tells(Lie::FalseVote, "lie: false candidacy") => {
                RequestVote { last: Position { term: note.term, index: 1 << 40 }, pre_vote }
            }
            // A copy that has restarted counts on this for the writes that it may have forgotten.
            Status { nonce, mut status } if self.tells(Lie::Denial, "lie: denial") => {
                status.last = Position::default();
                Status { nonce, status }
            }
            honest => honest,
        }
    }
}
