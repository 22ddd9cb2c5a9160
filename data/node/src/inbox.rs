//! Hands each message from another node to the copy that it is for, if the sender has any business there.

use countersign_raft::{RaftMessage, Status};
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::Packed;
use countersign_types::wire::replica::{Body, Note, Piece};
use countersign_types::{Height, ProcessId};

use crate::executor::Executor;
use crate::limits::*;
use crate::replica::copy::Replica;
use crate::{merged, placement};

/// `height` is how far the sender has replayed the command log.
pub fn handle_notes(executor: &mut Executor, from: ProcessId, height: Height, notes: &Packed<Note>) {
    let (mut notes, mut chunk) = (notes.batch(usize::MAX).peekable(), Vec::with_capacity(PREFETCHED_ITEMS));
    while notes.peek().is_some() {
        chunk.extend(notes.by_ref().take(PREFETCHED_ITEMS));
        executor.replicas.prefetch(chunk.iter().map(|note| (note.range, true)));
        chunk.drain(..).for_each(|note| handle_note(executor, from, height, note));
    }
}

fn handle_note(executor: &mut Executor, node: ProcessId, height: Height, note: Note) {
    if node == executor.env.me || !executor.services.outgoing.has_room_for(node) {
        return;
    }
    let (range, sender) = (note.range, Seat { node, copy: note.from });
    if executor.replicas.get(range).is_none() {
        placement::create_if_seated(executor, range, note.to);
    }
    let Some(copy) = executor.replicas.state(range).filter(|copy| copy.raft.me().copy == note.to) else {
        return answer_for_the_gone(executor, sender, &note);
    };
    let env = &mut executor.env;
    // Questions and answers pass between copies that may no longer know each other.
    let is_status = matches!(note.body, Body::Raft(RaftMessage::Status { .. }));
    let is_open =
        is_status || matches!(note.body, Body::Raft(RaftMessage::AskStatus { .. } | RaftMessage::Resign));
    if is_open || copy.raft.members().includes(sender) || env.map_seats(range, sender) {
        executor.deliver(sender, note);
        if is_status && executor.replicas.get(range).is_some_and(Replica::is_dismissed) {
            placement::retire(executor, range);
        }
        return;
    }

    // A stranger is usually a copy that was removed, or one added while this node was not listening. It
    // is neither if it claims to lead a new term, and this copy knows all that the sender's log does.
    let claims_new_term =
        matches!(note.body, Body::Raft(RaftMessage::Append(_))) && note.term > copy.raft.term();
    let is_up_to_date = copy.raft.is_ready()
        && height <= env.chain.head().height
        && env.chain.is_fresh(env.clock)
        && env.chain.map().version(range).is_some_and(|version| version <= copy.shape().version);
    if claims_new_term && is_up_to_date {
        env.chain.report(
            env.clock,
            copy.report(Kind::Trespass, node, "it wrote to a range that it does not hold".into()),
        );
    }
}

fn answer_for_the_gone(Executor { env, replicas, services, .. }: &mut Executor, asker: Seat, note: &Note) {
    let range = note.range;
    let (copy, shape) = match (replicas.gone.get(&range), replicas.state(range)) {
        // An answer would let a copy that has forgotten the merge take itself for recovered.
        (Some(tombstone), _) if tombstone.shape.is_sealed => return,
        (Some(tombstone), _) => (tombstone.copy, &tombstone.shape),
        (_, Some(successor)) => (successor.raft.me().copy, successor.shape()),
        _ => return,
    };
    let message = match note.body {
        Body::Raft(RaftMessage::AskStatus { nonce }) => RaftMessage::Status {
            nonce,
            status: Box::new(Status::of_members(shape.version, shape.voters.clone())),
        },
        Body::Raft(RaftMessage::Appended { .. }) => RaftMessage::Resign,
        _ => return,
    };
    // A seat that waits for an earlier copy here to be dismissed answers too, as the empty copy that it
    // will be. The voter that must confirm the dismissal may itself be waiting for this answer.
    if note.to <= copy || env.map_seats(range, Seat { node: env.me, copy: note.to }) {
        let answer = Note { range, from: note.to, to: asker.copy, term: 0, body: Body::Raft(message) };
        services.outgoing.note(asker.node, &answer);
    }
}

pub fn handle_piece(executor: &mut Executor, source: ProcessId, piece: Piece) {
    let range = piece.range;
    if let Some(summary) = piece.summary.as_ref().filter(|summary| summary.shape.range == range)
        && executor.replicas.get(range).is_some_and(Replica::is_pulling)
    {
        merged::make_way(executor, source, summary);
    }
    // Until a neighbour here has caught up with a split, it still owns some of the snapshot's keys.
    let is_blocked = piece.summary.as_ref().is_some_and(|summary| {
        executor.replicas.overlapping(&summary.shape.span).any(|other| other.range() != range)
    });
    let bytes = executor.call(range, |replica, turn| replica.handle_piece(source, piece, is_blocked, turn));
    executor.services.intake.note_piece(range, bytes.unwrap_or(0));
    executor.stats().copied_bytes += bytes.unwrap_or(0) as u64;
    executor.replicas.index(range);
}
