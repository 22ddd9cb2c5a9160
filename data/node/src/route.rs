//! Hands each message from another node to the copy that it is for, if the sender has any business there.

use countersign_types::order::{Seat, Task};
use countersign_types::report::Kind;
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Account, Body, Note, ReplicaMessage};
use countersign_types::{CopyId, Height, Peer, ProcessId, RangeId};

use crate::Node;
use crate::copies::PREFETCHED_ITEMS;
use crate::host::Host;

impl Host {
    /// Whether the certified map gives the range this seat, as a voter or as an open move's destination.
    pub fn map_seats(&self, range: RangeId, seat: Seat) -> bool {
        let map = self.chain.map();
        let arriving = |task: &Task| matches!(task, Task::Move { add, .. } if *add == Some(seat));
        map.order(range).is_some_and(|order| arriving(&order.task))
            || (map.version(range).is_some() && map.voters(range).contains(&seat))
    }
}

impl Node {
    pub(crate) fn handle_replica(&mut self, from: Peer, message: ReplicaMessage) {
        match message {
            ReplicaMessage::Notes { head, notes } => {
                self.note_head(from, head);
                let (mut notes, mut chunk) = (notes.iter().peekable(), Vec::with_capacity(PREFETCHED_ITEMS));
                while notes.peek().is_some() {
                    chunk.extend(notes.by_ref().take(PREFETCHED_ITEMS));
                    self.copies.prefetch(chunk.iter().map(|note| (note.range, true)));
                    chunk.drain(..).for_each(|note| self.handle_note(from.id, head.height, note));
                }
            }
            ReplicaMessage::Confirm { nonce, claims } => self.witness(from, nonce, &claims),
            ReplicaMessage::Confirmed { nonce, refused } => self.handle_confirmed(from.id, nonce, &refused),
            ReplicaMessage::Piece(piece) => self.handle_piece(from.id, *piece),
        }
    }

    fn handle_note(&mut self, node: ProcessId, height: Height, note: Note) {
        if !self.host.post.has_room_for(node) {
            return;
        }
        let (range, sender) = (note.range, Seat { node, copy: note.from });
        if self.copies.get(range).is_none() {
            self.create_if_seated(range, note.to);
        }
        let Some(replica) = self.copies.get_mut(range).filter(|replica| replica.copy == note.to) else {
            return self.answer_for_the_gone(sender, &note);
        };
        let host = &mut self.host;
        // Questions and answers pass between copies that may no longer know each other.
        let open_to_all = matches!(note.body, Body::Ask { .. } | Body::Answer { .. } | Body::Resign);
        if open_to_all || replica.knows(sender) || host.map_seats(range, sender) || planted("skip-trespass") {
            replica.handle(host, sender, note.term, note.body);
            if replica.is_dismissed() {
                self.retire(range);
            }
            return self.settle(range);
        }

        // A stranger is usually a copy that was removed, or one added while this node was not listening. It
        // is neither if it claims to lead a new term, and this copy knows all that the sender's log does.
        let claims_new_term = matches!(note.body, Body::Append(_)) && note.term > replica.term;
        let up_to_date = replica.is_ready()
            && height <= host.chain.head().height
            && host.chain.is_fresh(host.now)
            && host.chain.map().version(range).is_some_and(|version| version <= replica.shape().version);
        if claims_new_term && up_to_date {
            host.report(
                Kind::Trespass,
                node,
                Some(range),
                "it wrote to a range that it does not hold".into(),
            );
        }
    }

    fn answer_for_the_gone(&mut self, asker: Seat, note: &Note) {
        let range = note.range;
        let (copy, shape): (CopyId, _) = match (self.copies.gone.get(&range), self.copies.get(range)) {
            (Some(tombstone), _) => (tombstone.copy, &tombstone.shape),
            (_, Some(successor)) => (successor.copy, successor.shape()),
            _ => return,
        };
        let body = match note.body {
            Body::Ask { nonce } => Body::Answer { nonce, account: Box::new(Account::of_gone(shape)) },
            Body::Appended { .. } => Body::Resign,
            _ => return,
        };
        // A seat that waits for an earlier copy here to be dismissed answers too, as the blank copy that it
        // will be. The voter that must confirm the dismissal may itself be waiting for this answer.
        if note.to <= copy || self.host.map_seats(range, Seat { node: self.host.me, copy: note.to }) {
            self.host.post.note(asker.node, &Note { range, from: note.to, to: asker.copy, term: 0, body });
        }
    }
}
