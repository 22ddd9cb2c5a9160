//! Gathers one turn's output into one message per peer.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::image::Piece;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::wire::{MAX_BATCH_ITEMS, Packed};
use countersign_types::{Outbox, Peer, ProcessId, codec};

use crate::limits::*;

/// The batches that are forming, by receiver.
struct Batches<To, T> {
    /// Each with its count of items.
    open: BTreeMap<To, (Packed<T>, usize)>,
    /// The size of the largest recent batch. The next begins with that much room, so that it is seldom copied to grow.
    usual_bytes: usize,
}

impl<To, T> Default for Batches<To, T> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), usual_bytes: 0 }
    }
}

impl<To: Ord, T> Batches<To, T> {
    /// Returns the batch if it is now full.
    fn add(&mut self, to: To, add: impl FnOnce(&mut Packed<T>)) -> Option<Packed<T>> {
        let room = LEAST_ROOM_BYTES + self.usual_bytes.min(MOST_ROOM_BYTES);
        let batch = self.open.entry(to).or_insert_with(|| (Packed::with_capacity(room), 0));
        add(&mut batch.0);
        batch.1 += 1;
        (batch.0.bytes().len() >= BATCH_BYTES || batch.1 >= MAX_BATCH_ITEMS).then(|| std::mem::take(batch).0)
    }

    fn pop(&mut self) -> Option<(To, Packed<T>)> {
        let (to, (batch, _)) = self.open.pop_first()?;
        self.usual_bytes = batch.bytes().len().max(self.usual_bytes - self.usual_bytes / 16);
        Some((to, batch))
    }
}

#[derive(Default)]
pub struct Outgoing {
    notes: Batches<ProcessId, Note>,
    responses: Batches<Peer, Response>,
    /// The bytes of this turn's pieces of images and closed batches of notes, by receiver.
    bulk_bytes: BTreeMap<ProcessId, usize>,
    /// Messages that are complete.
    pub out: Outbox,
    pub head: Head,
}

impl Outgoing {
    pub fn note(&mut self, to: ProcessId, note: &Note) {
        if let Some(notes) = self.notes.add(to, |notes| notes.push(note)) {
            *self.bulk_bytes.entry(to).or_default() += notes.bytes().len();
            self.out.send(to, ReplicaMessage::Notes { head: self.head, notes });
        }
    }

    pub fn piece(&mut self, to: ProcessId, piece: Box<Piece>) {
        *self.bulk_bytes.entry(to).or_default() += codec::size(&piece);
        self.out.send(to, ReplicaMessage::Piece(piece));
    }

    /// A note of a few bytes can ask for megabytes, so a node's notes are ignored while this is false.
    pub fn has_room_for(&self, node: ProcessId, note: &Note) -> bool {
        let most = if matches!(note.body, Body::Raft(RaftMessage::Fetch { .. })) {
            TURN_FETCHED_BYTES
        } else {
            TURN_BYTES
        };
        self.bulk_bytes.get(&node).is_none_or(|&bytes| bytes < most)
    }

    pub fn respond(&mut self, to: Peer, number: u64, outcome: Outcome) {
        self.add_response(to, |responses| responses.push(&Response { number, outcome }));
    }

    pub fn respond_encoded(&mut self, to: Peer, response: &[u8]) {
        self.add_response(to, |responses| responses.extend_encoded(response));
    }

    fn add_response(&mut self, to: Peer, add: impl FnOnce(&mut Packed<Response>)) {
        if let Some(responses) = self.responses.add(to, add) {
            self.out.send(to, ClientMessage::Responses { head: self.head, responses });
        }
    }

    pub fn drain_into(&mut self, out: &mut Outbox) {
        self.bulk_bytes.clear();
        out.messages.append(&mut self.out.messages);
        while let Some((to, notes)) = self.notes.pop() {
            out.send(to, ReplicaMessage::Notes { head: self.head, notes });
        }
        while let Some((to, responses)) = self.responses.pop() {
            out.send(to, ClientMessage::Responses { head: self.head, responses });
        }
    }
}
