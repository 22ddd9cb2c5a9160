//! Gathers one turn's output into one message per peer.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::replica::{Note, Piece, ReplicaMessage};
use countersign_types::{Message, Outbox, Peer, ProcessId, codec};

/// A batch is closed at this size, so that with its largest last item it still fits in a message.
const BATCH_BYTES: usize = 1 << 20;
/// A link would drop anything that one turn made for a node beyond this.
const TURN_BYTES: usize = 48 << 20;

struct Batch<T> {
    items: Vec<T>,
    bytes: usize,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: 0 }
    }
}

impl<T> Batch<T> {
    /// Returns the items if the batch is now full.
    fn push(&mut self, item: T, bytes: usize) -> Option<Vec<T>> {
        self.items.push(item);
        self.bytes += bytes;
        (self.bytes >= BATCH_BYTES).then(|| std::mem::take(self).items)
    }
}

#[derive(Default)]
pub struct Post {
    notes: BTreeMap<ProcessId, Batch<Note>>,
    responses: BTreeMap<Peer, Batch<Response>>,
    /// The bytes of this turn's snapshot pieces and closed batches of notes, by receiver.
    bulk_bytes: BTreeMap<ProcessId, usize>,
    /// Messages that are complete.
    pub out: Outbox,
    pub head: Head,
}

impl Post {
    /// `bytes` is roughly the size of the entries that the note carries.
    pub fn note(&mut self, to: ProcessId, note: Note, bytes: usize) {
        if let Some(notes) = self.notes.entry(to).or_default().push(note, bytes + size_of::<Note>()) {
            *self.bulk_bytes.entry(to).or_default() += bytes.max(BATCH_BYTES);
            self.out.send(to, ReplicaMessage::Notes { head: self.head, notes });
        }
    }

    pub fn piece(&mut self, to: ProcessId, piece: Piece) {
        *self.bulk_bytes.entry(to).or_default() += codec::size(&piece);
        self.out.send(to, ReplicaMessage::Piece(Box::new(piece)));
    }

    /// A note of a few bytes can ask for megabytes, so a node's notes are ignored while this is false.
    pub fn has_room_for(&self, node: ProcessId) -> bool {
        self.bulk_bytes.get(&node).is_none_or(|&bytes| bytes < TURN_BYTES)
    }

    pub fn respond(&mut self, to: Peer, number: u64, outcome: Outcome) {
        let bytes = codec::size(&outcome);
        if let Some(responses) =
            self.responses.entry(to).or_default().push(Response { number, outcome }, bytes)
        {
            self.out.send(to, ClientMessage::Responses { head: self.head, responses });
        }
    }

    /// Whether a message to `node` leaves in this turn anyway.
    pub fn is_writing_to(&self, node: ProcessId) -> bool {
        self.notes.contains_key(&node)
    }

    pub fn send(&mut self, to: impl Into<Peer>, message: impl Into<Message>) {
        self.out.send(to, message);
    }

    pub fn drain_into(&mut self, out: &mut Outbox) {
        self.bulk_bytes.clear();
        out.messages.append(&mut self.out.messages);
        while let Some((to, batch)) = self.notes.pop_first() {
            out.send(to, ReplicaMessage::Notes { head: self.head, notes: batch.items });
        }
        while let Some((to, batch)) = self.responses.pop_first() {
            out.send(to, ClientMessage::Responses { head: self.head, responses: batch.items });
        }
    }
}
