//! Hands each message from another node to the copy that it is for, if the sender has any business there.

use countersign_raft::{RaftMessage, Status};
use countersign_types::order::Seat;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::image::Piece;
use countersign_types::wire::replica::{Body, Note};
use countersign_types::wire::{MAX_BATCH_ITEMS, Packed};
use countersign_types::{Height, ProcessId};

use crate::executor::Executor;
use crate::limits::*;
use crate::replica::copy::Replica;
use crate::{merged, placement, unread};

/// `height` is how far the sender has replayed the command log. Returns the notes for which there was no `room`.
pub fn handle_notes(
    executor: &mut Executor,
    (from, height): (ProcessId, Height),
    batch: &Packed<Note>,
    room: &mut usize,
) -> Packed<Note> {
    let (mut notes, mut chunk) =
        (batch.views::<Note>().take(MAX_BATCH_ITEMS).peekable(), Vec::with_capacity(PREFETCHED_ITEMS));
    let (mut read_bytes, mut rest) = (0, Packed::default());
    executor.take_work();
    while notes.peek().is_some() {
        chunk.extend(notes.by_ref().take(PREFETCHED_ITEMS));
        executor.replicas.prefetch(chunk.iter().map(|(note, _)| (note.range, true)));
        for (note, encoded) in chunk.drain(..) {
            if *room == 0 {
                rest.extend_encoded(&batch.bytes()[read_bytes..]);
                return rest;
            }
            let work = unread::work(&note, encoded.len());
            if unread::is_oversized(&note, encoded.len()) {
                let detail = "it sent a longer list than any copy has".into();
                executor.env.chain.report(
                    executor.env.clock,
                    Report::observed(Kind::Malformed, from, Some(note.range), detail),
                );
            } else {
                handle_note(executor, from, height, note);
            }
            read_bytes += encoded.len();
            *room = room.saturating_sub(work + executor.take_work());
        }
    }
    rest
}

fn handle_note(executor: &mut Executor, node: ProcessId, height: Height, note: Note) {
    if node == executor.env.me || !executor.services.outgoing.has_room_for(node, &note) {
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
    if let Some(rank) = env.starts.rank_to_admit(node, env.chain.charter()) {
        let voters = copy.latest().voters.iter().map(|seat| seat.node).chain([node]);
        let unaware: Vec<_> =
            voters.filter(|&voter| voter != env.me && !env.starts.is_known_to(voter, rank)).collect();
        if !unaware.is_empty() {
            return unaware.into_iter().for_each(|voter| env.starts.ask(voter));
        }
    }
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
    // Until a neighbour here has caught up with a split, it still owns some of the image's keys.
    let is_blocked = piece.summary.as_ref().is_some_and(|summary| {
        executor.replicas.overlapping(&summary.shape.span).any(|other| other.range() != range)
    });
    let bytes = executor.call(range, |replica, turn| replica.handle_piece(source, piece, is_blocked, turn));
    executor.services.intake.note_piece(range, bytes.unwrap_or(0));
    executor.stats().copied_bytes += bytes.unwrap_or(0) as u64;
    executor.replicas.index(range);
}
