//! Gathers one turn's output into one message per peer.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::wire::Packed;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::replica::{Note, Piece, ReplicaMessage};
use countersign_types::{Message, Outbox, Peer, ProcessId, codec};

/// A batch is closed at this size, so that with its largest last item it still fits in a message.
const BATCH_BYTES: usize = 1 << 20;
/// A link would drop anything that one turn made for a node beyond this.
const TURN_BYTES: usize = 48 << 20;
/// Room for a lone item of the usual size. A new batch has at least this.
const LEAST_ROOM_BYTES: usize = 512;
/// A turn may write to hundreds of peers, and most of them may get little.
const MOST_ROOM_BYTES: usize = 64 << 10;

/// The batches that are forming, by receiver.
struct Batches<To, T> {
    open: BTreeMap<To, Packed<T>>,
    /// The size of the latest batch. The next begins with that much room, so that it is seldom copied to grow.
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
        let batch = self.open.entry(to).or_insert_with(|| Packed::with_capacity(room));
        add(batch);
        (batch.bytes().len() >= BATCH_BYTES).then(|| std::mem::take(batch))
    }

    fn pop(&mut self) -> Option<(To, Packed<T>)> {
        self.open.pop_first().inspect(|(_, batch)| self.usual_bytes = batch.bytes().len())
    }
}

#[derive(Default)]
pub struct Post {
    notes: Batches<ProcessId, Note>,
    responses: Batches<Peer, Response>,
    /// The bytes of this turn's snapshot pieces and closed batches of notes, by receiver.
    bulk_bytes: BTreeMap<ProcessId, usize>,
    /// Messages that are complete.
    pub out: Outbox,
    pub head: Head,
}

impl Post {
    pub fn note(&mut self, to: ProcessId, note: &Note) {
        if let Some(notes) = self.notes.add(to, |notes| notes.push(note)) {
            *self.bulk_bytes.entry(to).or_default() += notes.bytes().len();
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

    /// Whether a message to `node` leaves in this turn anyway.
    pub fn is_writing_to(&self, node: ProcessId) -> bool {
        self.notes.open.contains_key(&node)
    }

    pub fn send(&mut self, to: impl Into<Peer>, message: impl Into<Message>) {
        self.out.send(to, message);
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
