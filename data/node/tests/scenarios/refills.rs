//! Copies that get their data again, and what must not hold them up.

use std::collections::BTreeSet;

use countersign_types::disk::{Space, Store};
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, LOG_BYTES, Sent};
use crate::rebuilds::rebuild;

fn empty(cluster: &mut Cluster, node: ProcessId) {
    cluster.crash(node);
    cluster.disk(node).wipe();
    cluster.start(node);
}

#[test]
fn an_emptied_disk_asks_no_voter_that_has_left() {
    let mut cluster = Cluster::new(4, 1);
    let [_, left, emptied] = cluster.voters();
    cluster.move_off(left);
    cluster.settle();
    cluster.outrun_the_logs("a");
    cluster.history.clear();
    empty(&mut cluster, emptied);
    cluster.settle();
    let asks = |sent: &&Sent| bodies(sent).iter().any(|it| matches!(it, Body::AskMissed { .. }));
    let asked = Vec::from_iter(cluster.history.iter().filter(asks).map(|sent| sent.to));
    assert!(!asked.is_empty() && !asked.contains(&left), "{asked:?}");
}

#[test]
fn a_first_copy_that_waits_holds_up_no_range_that_has_split_from_it() {
    refill_beside_a_waiting_parent(false);
}

#[test]
#[should_panic(expected = "the child was refilled")]
fn known_issue_an_old_copy_that_waits_holds_up_no_range_that_has_split_from_it() {
    refill_beside_a_waiting_parent(true);
}

/// A disk is emptied, or put back to before a split. The first range's notes are lost, so its copy cannot recover.
fn refill_beside_a_waiting_parent(is_old: bool) {
    let mut cluster = Cluster::new(3, 1);
    let [.., emptied] = cluster.voters();
    let backup = cluster.back_up(emptied);
    let child = cluster.split("m");
    cluster.write("z");
    cluster.settle();
    cluster.lose(move |sent| match &sent.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
            sent.touches(emptied) && notes.iter().all(|note| note.range == FIRST)
        }
        _ => false,
    });
    cluster.lose_power(emptied);
    if is_old {
        cluster.disk(emptied).restore(&backup)
    } else {
        cluster.disk(emptied).wipe()
    }
    cluster.start(emptied);
    cluster.run_until("the child was refilled", |it| it.copy(emptied, child).is_some_and(|it| it.ready));
    assert!(!cluster.copy(emptied, FIRST).unwrap().ready);
    cluster.heal();
    cluster.settle();
}

/// The link passes on one piece every 1.5 s, in the order in which they were sent.
#[test]
fn a_slow_link_carries_few_pieces_twice() {
    const PIECES: usize = 12;
    let mut cluster = Cluster::new(3, 1);
    let [holders @ .., slow] = cluster.voters();
    cluster.lose(move |sent| sent.touches(slow));
    cluster.outrun_the_logs("a");
    for (node, key) in holders.into_iter().flat_map(|node| (0..PIECES as u8).map(move |key| (node, key))) {
        cluster.disk(node).store().put(Space::Data, vec![key].into(), Some(vec![0; 1 << 20].into()));
    }
    cluster.lost.clear();
    cluster.lose(|sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_))));
    for _ in 0..PIECES * 3 / 2 {
        cluster.run(1_500);
        let next = Vec::from_iter((!cluster.lost.is_empty()).then(|| cluster.lost.remove(0)));
        cluster.deliver_again(&next);
    }
    assert!(cluster.copy(slow, FIRST).is_some_and(|it| it.ready && it.imaged_at > 0), "it has no image yet");
}

#[test]
fn a_rebuilt_range_serves_with_no_signature_beside_a_new_voter_that_is_down() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::new(5, 1);
        let [survivor, lost @ ..] = cluster.voters();
        let down =
            cluster.with_role(Role::Node).into_iter().find(|it| !cluster.voters().contains(it)).unwrap();
        cluster.write("k");
        lost.into_iter().for_each(|node| cluster.crash(node));
        if is_empty {
            empty(&mut cluster, survivor);
        }
        rebuild(&mut cluster, &lost, survivor);
        cluster.crash(down);
        cluster.run(10_000);
        cluster.write("later");
    }
}

#[test]
fn a_transfer_goes_on_from_a_holder_whose_manifest_came_late() {
    let mut cluster = Cluster::new(4, 1);
    let ([first, second, late], new) = (cluster.voters(), cluster.spare());
    cluster.write("k");
    for (node, key) in [first, second, late].into_iter().flat_map(|node| (0..3).map(move |key| (node, key))) {
        cluster.disk(node).store().put(Space::Data, vec![key].into(), Some(vec![0; 1 << 20].into()));
    }
    let is_later_piece =
        |sent: &Sent| matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(it)) if it.number > 0);
    let is_offer =
        |sent: &Sent| bodies(sent).iter().any(|it| matches!(it, Body::Image(ImageNote::Offer { .. })));
    cluster.lose(move |sent| is_later_piece(sent) || (sent.from.id == late && is_offer(sent)));
    cluster.drain(second);
    cluster.run_until("the image began", |it| it.lost.iter().any(is_later_piece));
    let begun_at = cluster.copy(new, FIRST).unwrap().imaged_at;
    cluster.lose(move |sent| is_later_piece(sent) && sent.from.id != late);
    cluster.write("k");
    cluster.run_until("it had its image", |it| it.copy(new, FIRST).is_some_and(|it| it.ready));
    assert_eq!(cluster.copy(new, FIRST).unwrap().imaged_at, begun_at);
}

fn is_piece(sent: &Sent) -> bool {
    matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)))
}

/// The last voter has agreed on an image with the others, and its first piece has been lost.
fn with_an_image_on_its_way() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [.., laggard] = cluster.voters();
    cluster.lose(move |sent| sent.touches(laggard));
    cluster.outrun_the_logs("a");
    cluster.lost.clear();
    cluster.lose(is_piece);
    cluster.run_until("a piece was sent", |it| it.lost.iter().any(is_piece));
    (cluster, voters)
}

/// The rounds in which the node has asked for an image.
fn rounds(cluster: &Cluster, node: ProcessId) -> BTreeSet<u64> {
    let nonce = |body| match body {
        Body::Image(ImageNote::Hold(hold)) if !hold.is_check => Some(hold.nonce),
        _ => None,
    };
    cluster.history.iter().filter(|sent| sent.from.id == node).flat_map(bodies).filter_map(nonce).collect()
}

#[test]
fn a_copy_with_an_image_waits_for_a_holder_to_learn_of_an_entry_that_the_leader_has_dropped() {
    let (mut cluster, [leader, holder, laggard]) = with_an_image_on_its_way();
    let is_cut = move |sent: &Sent| {
        sent.touches(leader) && sent.touches(laggard) && matches!(sent.message, Message::Replica(_))
    };
    cluster.lose(is_cut);
    cluster.run(7_000);
    let imaged_at = cluster.copy(laggard, FIRST).unwrap().imaged_at;
    assert!(imaged_at > 0);

    cluster.write("k");
    let last = cluster.copy(leader, FIRST).unwrap().last.index;
    let is_notice = move |sent: &Sent| {
        let is_news = |body: &Body| matches!(body, Body::Raft(RaftMessage::Append(it) | RaftMessage::Early(it)) if it.commit > last);
        sent.to == holder && bodies(sent).iter().any(is_news)
    };
    cluster.lose(move |sent| is_cut(sent) || is_notice(sent));
    cluster.set("large", &"x".repeat(2 * LOG_BYTES));
    cluster.history.clear();
    cluster.lose(is_notice);
    let is_answer = |sent: &Sent| {
        sent.from.id == holder && bodies(sent).iter().any(|it| matches!(it, Body::Missed { .. }))
    };
    cluster.run_until("the holder was asked", |it| it.history.iter().any(is_answer));
    cluster.run(1_000);
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.copy(laggard, FIRST).unwrap().imaged_at, imaged_at, "it took a second image");
}

#[test]
fn late_messages_of_an_earlier_round_end_no_transfer() {
    let (mut cluster, [.., laggard]) = with_an_image_on_its_way();
    let is_question = |sent: &&Sent| {
        sent.from.id == laggard && bodies(sent).iter().any(|it| matches!(it, Body::Image(ImageNote::Hold(_))))
    };
    let late = Vec::from_iter(cluster.history.iter().filter(is_question).cloned());
    cluster.lose(move |sent| sent.touches(laggard) && matches!(sent.message, Message::Replica(_)));
    cluster.write("k");
    cluster.run(7_000);
    cluster.lose(is_piece);
    cluster.run_until("a second round began", |it| rounds(it, laggard).len() == 2);
    cluster.run(500);
    cluster.write("k");

    cluster.deliver_again(&late);
    cluster.heal();
    cluster.settle();
    assert_eq!(rounds(&cluster, laggard).len(), 2, "it began again");
}

/// The link passes on one slice every few seconds, in the order in which they were sent.
#[test]
fn a_voter_catches_up_over_a_slow_link_while_another_is_down() {
    const SLICES: usize = 8;
    let is_slice = |sent: &Sent| bodies(sent).iter().any(|it| matches!(it, Body::Missed { .. }));
    for slice_ms in [1_500, 4_000] {
        let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
        let [leader, lost, slow] = cluster.voters();
        cluster.stop(slow);
        (0..SLICES).for_each(|_| cluster.set("large", &"x".repeat(300 << 10)));
        cluster.run(1_000);
        let last = cluster.copy(leader, FIRST).unwrap().last.index;
        cluster.crash(lost);
        cluster.lose(is_slice);
        cluster.start(slow);
        for _ in 0..2 * SLICES {
            cluster.run(slice_ms);
            let next = Vec::from_iter((!cluster.lost.is_empty()).then(|| cluster.lost.remove(0)));
            cluster.deliver_again(&next);
        }
        assert!(cluster.copy(slow, FIRST).unwrap().applied.index >= last, "it has not caught up");
        cluster.write("k");
    }
}
