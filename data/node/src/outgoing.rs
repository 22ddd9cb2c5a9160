//! Gathers one turn's output into one message per peer.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::spent::AtNode;
use countersign_types::starts::Between;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::feed::BeatNews;
use countersign_types::wire::image::Piece;
use countersign_types::wire::replica::{Note, ReplicaMessage};
use countersign_types::wire::usual::Usual;
use countersign_types::wire::{MAX_BATCH_ITEMS, Packed};
use countersign_types::{Feature, Outbox, Peer, ProcessId, codec};

use crate::env::Env;
use crate::limits::*;

/// The batches that are forming, by receiver, each with its count of items.
struct Batches<To, T>(BTreeMap<To, (Packed<T>, usize)>);

impl<To, T> Default for Batches<To, T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<To: Ord, T> Batches<To, T> {
    /// Returns the batch if it is now full.
    #[inline]
    fn add(&mut self, to: To, add: impl FnOnce(&mut Vec<u8>)) -> Option<Packed<T>> {
        let (batch, items) = match self.0.get_mut(&to) {
            Some(open) => open,
            None => self.0.entry(to).or_insert((Packed::reused(), 0)),
        };
        add(batch.bytes_mut());
        *items += 1;
        (batch.bytes().len() >= BATCH_BYTES || *items >= MAX_BATCH_ITEMS).then(|| {
            *items = 0;
            std::mem::take(batch)
        })
    }

    fn pop(&mut self) -> Option<(To, Packed<T>)> {
        self.0.pop_first().map(|(to, (batch, _))| (to, batch))
    }
}

#[derive(Default)]
pub struct Outgoing {
    notes: Batches<ProcessId, Note>,
    full: Vec<(ProcessId, Packed<Note>)>,
    responses: Batches<Peer, Response>,
    /// The bytes of this turn's pieces of images and closed batches of notes, by receiver.
    bulk_bytes: BTreeMap<ProcessId, usize>,
    /// Messages that are complete.
    pub out: Outbox,
    pub head: Head,
}

impl Outgoing {
    #[inline]
    pub fn usual(&mut self, to: ProcessId, note: &Note<Usual>) {
        self.add_note(to, |notes| note.push_to(notes));
    }

    pub fn note(&mut self, to: ProcessId, note: &Note) {
        self.add_note(to, |notes| codec::encode_into(note, notes));
    }

    #[inline]
    pub fn add_note(&mut self, to: ProcessId, add: impl FnOnce(&mut Vec<u8>)) {
        if let Some(notes) = self.notes.add(to, add) {
            *self.bulk_bytes.entry(to).or_default() += notes.bytes().len();
            self.full.push((to, notes));
        }
    }

    pub fn piece(&mut self, to: ProcessId, piece: Box<Piece>) {
        *self.bulk_bytes.entry(to).or_default() += codec::size(&piece);
        self.out.send(to, ReplicaMessage::Piece(piece));
    }

    /// A note of a few bytes can ask for megabytes, so a node's notes are ignored while this is false.
    #[inline]
    pub fn has_room_for(&self, node: ProcessId, most_bytes: usize) -> bool {
        self.bulk_bytes.get(&node).is_none_or(|&bytes| bytes < most_bytes)
    }

    pub fn respond(&mut self, to: Peer, number: u64, outcome: Outcome) {
        self.add_response(to, |responses| codec::encode_into(&Response { number, outcome }, responses));
    }

    /// For just before the response.
    #[inline]
    pub fn tell_spent(&mut self, to: Peer, number: u64, spent: AtNode, env: &Env) {
        if spent != AtNode::default() && env.chain.charter().has(Feature::Timing) {
            self.respond(to, number, Outcome::Spent(spent));
        }
    }

    pub fn respond_encoded(&mut self, to: Peer, response: &[u8]) {
        self.add_response(to, |responses| responses.extend_from_slice(response));
    }

    #[inline]
    pub fn add_response(&mut self, to: Peer, add: impl FnOnce(&mut Vec<u8>)) {
        if let Some(responses) = self.responses.add(to, add) {
            self.out.send(to, ClientMessage::Responses { head: self.head, responses });
        }
    }

    pub fn drain_into(&mut self, between: impl Fn(ProcessId) -> (Between, BeatNews), out: &mut Outbox) {
        self.bulk_bytes.clear();
        out.messages.append(&mut self.out.messages);
        for (to, notes) in self.full.drain(..).chain(std::iter::from_fn(|| self.notes.pop())) {
            let (starts, beat) = between(to);
            out.send(to, ReplicaMessage::Notes { head: self.head, starts, beat, notes });
        }
        while let Some((to, responses)) = self.responses.pop() {
            out.send(to, ClientMessage::Responses { head: self.head, responses });
        }
    }
}
