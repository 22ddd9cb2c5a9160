//! A new copy takes each piece from one voter, and its hash from another.

use countersign_types::disk::{Space, Store};
use countersign_types::wire::image::ImageNote;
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
