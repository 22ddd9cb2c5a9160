//! A new copy takes each piece from one voter, and its hash from another.

use std::collections::BTreeMap;

use countersign_types::disk::{Space, Store};
use countersign_types::wire::image::{ImageNote, Piece};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::images::is_piece;
use crate::stalls::has_note;

/// One or two of its rows fill a piece.
fn with_several_pieces() -> Cluster {
    let mut cluster = Cluster::new(4, 1);
    (0..8).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(600_000)));
    cluster
}

fn is_hash(sent: &Sent) -> bool {
    has_note(sent, |it| matches!(it, Body::Image(ImageNote::PieceHash { .. })))
}

fn piece_of(sent: &mut Sent) -> Option<&mut Piece> {
    if let Message::Replica(ReplicaMessage::Piece(piece)) = &mut sent.message { Some(piece) } else { None }
}

fn is_comparison(sent: &Sent) -> bool {
    has_note(
        sent,
        |it| matches!(it, Body::Image(ImageNote::Hold(hold) | ImageNote::HoldFor(_, hold)) if hold.is_check),
    )
}

fn rows(cluster: &Cluster, node: ProcessId) -> usize {
    cluster.disk(node).contents(Space::Data).len()
}

#[test]
fn no_piece_is_written_before_the_other_voter_has_sent_its_hash() {
    let mut cluster = with_several_pieces();
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    cluster.lose(is_hash);
    cluster.crash(lost);
    cluster.run_until("a hash was sent", |it| !it.lost.is_empty());
    cluster.run(500);
    let first = rows(&cluster, spare);
    assert!(first <= 2 && cluster.history.iter().filter(|sent| is_piece(sent)).count() > 1);

    // Nor does the sender's own word count.
    let sender = cluster.history.iter().rfind(|sent| is_piece(sent)).unwrap().from;
    let hash = cluster.lost[0].clone();
    assert_ne!(hash.from, sender);
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &hash.message else { unreachable!() };
    let is_its_note = |sent: &&Sent| (sent.from, sent.to) == (sender, spare) && has_note(sent, |_| true);
    let mut own = cluster.history.iter().rfind(is_its_note).unwrap().clone();
    let Message::Replica(ReplicaMessage::Notes { notes: theirs, .. }) = &mut own.message else {
        unreachable!()
    };
    *theirs = notes.iter().map(|note| Note { body: note.body, ..theirs.iter().next().unwrap() }).collect();
    cluster.deliver_again(&[own]);
    cluster.run(100);
    assert_eq!(rows(&cluster, spare), first);

    let begun_at = cluster.copy(spare, FIRST).unwrap().imaged_at;
    cluster.write("later");
    cluster.heal();
    let late = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&late);
    cluster.settle();
    assert_eq!(cluster.copy(spare, FIRST).unwrap().imaged_at, begun_at, "it took a second image");
    assert!(cluster.copy(spare, FIRST).unwrap().checked);
}

#[test]
fn a_row_that_is_wrong_in_a_late_piece_never_reaches_the_new_copy() {
    for place in 0..3 {
        let mut cluster = with_several_pieces();
        let (voters, spare) = (cluster.voters(), cluster.spare());
        cluster.lose(is_comparison);
        cluster.disk(voters[place]).store().put(Space::Data, bytes("6x"), Some(bytes("altered")));
        cluster.drain(voters[2]);
        cluster.run_until("it had all its rows", |it| {
            assert!(!it.disk(spare).contents(Space::Data).contains_key(&b"6x"[..]));
            it.copy(spare, FIRST).is_some_and(|copy| copy.consistent)
        });
        assert_eq!(rows(&cluster, spare), 8);
    }
}

#[test]
fn a_holder_that_sends_no_hashes_does_not_stop_a_move() {
    let mut cluster = with_several_pieces();
    cluster.lose(is_hash);
    cluster.move_off(cluster.voters()[2]);
    assert!(!cluster.lost.is_empty());
    cluster.settle();
}

/// Both holders restart in mid-stream, and a request that names no entry has them hold a later one for the same round.
fn assert_joins_no_two_entries(sender_lies: bool) {
    let mut cluster = with_several_pieces();
    let ([first, second, dead], spare) = (cluster.voters(), cluster.spare());
    cluster.crash(dead);
    cluster.run_until("it had some rows", |it| rows(it, spare) > 0);
    let begun_at = cluster.copy(spare, FIRST).unwrap().imaged_at;
    let mut opening = cluster.history.iter().find(|sent| is_piece(sent)).unwrap().clone();
    let opening = piece_of(&mut opening).unwrap();
    let (manifest, mut starts) =
        (Piece::link(opening.contents_hash(), opening.rest), BTreeMap::from([(1, opening.next.clone())]));
    let is_open = |it: &Body| matches!(it, Body::Image(ImageNote::Hold(hold)) if hold.at.is_none());
    let late = [first, second].map(|to| {
        cluster.history.iter().rfind(|sent| sent.to == to && has_note(sent, is_open)).unwrap().clone()
    });
    let is_offer = |sent: &Sent| has_note(sent, |it| matches!(it, Body::Image(ImageNote::Offer { .. })));

    cluster.lose(move |sent| sent.touches(spare) && matches!(sent.message, Message::Replica(_)));
    cluster.set("7", "later");
    [first, second].into_iter().for_each(|holder| cluster.restart(holder));
    cluster.write("8");
    cluster.lost.clear();
    cluster.lose(move |sent| is_offer(sent) || (sender_lies && is_piece(sent)));
    cluster.deliver_again(&late);
    for _ in 0..400 {
        cluster.run(20);
        for mut sent in std::mem::take(&mut cluster.lost) {
            let Some(piece) = piece_of(&mut sent) else { continue };
            piece.rest = Piece::place(manifest, starts[&piece.number].as_ref().unwrap());
            starts.insert(piece.number + 1, piece.next.clone());
            cluster.deliver_again(&[sent]);
        }
        let is_joined = cluster.copy(spare, FIRST).unwrap().imaged_at == begun_at
            && cluster.disk(spare).contents(Space::Data).contains_key(&b"8"[..]);
        assert!(!is_joined, "its image has a row of a later entry");
    }
    cluster.heal();
    cluster.run_until("the copy moved", |it| it.voters().contains(&spare));
    assert!(cluster.disk(spare).contents(Space::Data) == cluster.disk(first).contents(Space::Data));
}

#[test]
fn an_image_is_never_joined_from_the_pieces_of_two_entries() {
    assert_joins_no_two_entries(false);
}

#[test]
fn a_sender_cannot_pass_off_a_later_piece_as_the_manifests() {
    assert_joins_no_two_entries(true);
}

/// The third voter is dead, and each of the others in turn has `trouble` while the new copy takes its image.
fn assert_takes_one_image(trouble: impl Fn(&mut Cluster, ProcessId, ProcessId)) {
    for place in 0..2 {
        let mut cluster = with_several_pieces();
        let (voters, spare) = (cluster.voters(), cluster.spare());
        cluster.crash(voters[2]);
        cluster.run_until("it had some rows", |it| rows(it, spare) > 0);
        trouble(&mut cluster, voters[place], spare);
        cluster.run_until("the copy moved", |it| it.voters().contains(&spare));
        let is_first = |sent: &&Sent| match &sent.message {
            Message::Replica(ReplicaMessage::Piece(piece)) => piece.number == 0,
            _ => false,
        };
        assert_eq!(cluster.history.iter().filter(is_first).count(), 1, "with trouble at voter {place}");
    }
}

#[test]
fn a_copy_keeps_its_image_through_a_pause_of_one_of_only_two_holders() {
    assert_takes_one_image(|cluster, holder, spare| {
        cluster.stall(&[holder], 2_600, |it| assert!(rows(it, spare) < 8))
    });
}

#[test]
fn a_copy_keeps_its_image_through_a_long_cut_from_one_of_only_two_holders() {
    assert_takes_one_image(|cluster, holder, spare| {
        cluster.lose(move |sent| sent.touches(holder) && sent.touches(spare));
        cluster.run(7_000);
        assert!(rows(cluster, spare) < 8);
        cluster.heal();
    });
}

/// Each hash comes when it is asked for again, so the stream could go on from where it is.
#[test]
#[should_panic(expected = "with trouble at voter 0")]
fn known_issue_a_copy_keeps_its_image_though_three_pieces_are_each_overdue_once() {
    assert_takes_one_image(|cluster, _, spare| {
        for _ in 0..3 {
            cluster.lost.clear();
            cluster.lose(is_hash);
            cluster.run_until("a hash was lost", |it| !it.lost.is_empty());
            cluster.run(500);
            cluster.heal();
            let before = rows(cluster, spare);
            cluster.run_until("it had more rows", |it| rows(it, spare) > before);
        }
    });
}

/// Holders wait 30 s for a copy that approvers still hear, and otherwise give up their views after 5 s.
#[test]
#[should_panic(expected = "a second image after 7000 ms")]
fn known_issue_a_copy_keeps_its_image_though_it_is_cut_off_from_all_for_seven_seconds() {
    for cut_ms in [3_000, 7_000] {
        let mut cluster = with_several_pieces();
        let [.., emptied] = cluster.voters();
        cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
        cluster.crash(emptied);
        cluster.disk(emptied).wipe();
        cluster.outrun_the_logs("a");
        cluster.start(emptied);
        cluster.run_until("it had some rows", |it| rows(it, emptied) > 0);
        let begun_at = cluster.copy(emptied, FIRST).filter(|copy| !copy.consistent).unwrap().imaged_at;
        cluster.lose(move |sent| sent.touches(emptied));
        cluster.run(cut_ms);
        cluster.write("later");
        cluster.heal();
        cluster.settle();
        assert_eq!(
            cluster.copy(emptied, FIRST).unwrap().imaged_at,
            begun_at,
            "a second image after {cut_ms} ms"
        );
    }
}
