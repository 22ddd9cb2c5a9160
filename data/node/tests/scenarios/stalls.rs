//! States from which a range once could not go on, or went on late. The simulator found each.

use std::cell::RefCell;
use std::rc::Rc;

use countersign_types::command::Write;
use countersign_types::order::Step;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, RulesVersion};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes};

pub fn has_note(sent: &Sent, is_it: impl Fn(&Body) -> bool) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes.iter().any(|note| is_it(&note.body))
}

fn pulls(cluster: &Cluster) -> usize {
    cluster
        .history
        .iter()
        .filter(|it| {
            has_note(it, |it| matches!(it, Body::Image(ImageNote::Pull { .. } | ImageNote::Stream { .. })))
        })
        .count()
}

#[test]
fn a_learner_that_falls_behind_again_before_it_votes_needs_no_second_image() {
    let mut cluster = Cluster::storing_missed(4, 1, 1);
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    let is_consent =
        move |sent: &Sent| sent.from.id == spare && has_note(sent, |it| matches!(it, Body::Consent { .. }));
    cluster.lose(is_consent);
    cluster.crash(lost);
    cluster.outrun_the_logs("a");
    cluster.run_until("it had its image", |it| it.copy(spare, FIRST).is_some_and(|copy| copy.ready));
    cluster.run(1_000);
    cluster.lose(move |sent| {
        is_consent(sent) || (sent.to == spare && matches!(sent.message, Message::Replica(_)))
    });
    cluster.outrun_the_logs("a");
    cluster.history.clear();
    cluster.heal();
    cluster.run_until("it was a voter", |cluster| cluster.voters().contains(&spare));
    assert_eq!(pulls(&cluster), 0);
}

#[test]
fn a_learner_fetches_more_pieces_while_it_installs_one() {
    let mut cluster = Cluster::new(4, 1);
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    (0..16).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(100_000)));
    cluster.slow_reads.insert(spare);
    cluster.crash(lost);
    cluster.run_until("the transfer began", |cluster| {
        cluster.history.last().is_some_and(|it| {
            it.to == spare && matches!(it.message, Message::Replica(ReplicaMessage::Piece(_)))
        })
    });
    cluster.run(300);
    let notes =
        cluster.history.iter().filter(|it| matches!(it.message, Message::Replica(ReplicaMessage::Piece(_))));
    assert!((3..=4).contains(&notes.count()));
    cluster.slow_reads.clear();
    cluster.run_until("it was a voter", |cluster| cluster.voters().contains(&spare));
    cluster.settle();
}

/// The laggard takes the removed copy for a voter, and so waits for its manifest.
#[test]
fn a_copy_that_has_missed_its_own_removal_holds_up_no_image() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, laggard, leaving], spare) = (cluster.voters(), cluster.spare());
    cluster.write("k");
    cluster.lost_receipts = Some(FIRST);
    cluster.drain(leaving);
    cluster.run_until("the removal was logged", |it| {
        it.history.last().is_some_and(|sent| {
            sent.from.id == laggard
                && has_note(sent, |it| matches!(it, Body::Consent { step: Step::Remove { .. }, .. }))
        })
    });
    cluster.lose(move |sent| {
        sent.from.id == leader
            && [laggard, leaving].contains(&sent.to)
            && matches!(sent.message, Message::Replica(_))
    });
    // So no replay brings the entries back.
    cluster.disk(leader).set_checkpoint_bytes(1);
    cluster.outrun_the_logs("a");
    [spare, laggard, leader].into_iter().for_each(|node| cluster.crash(node));
    cluster.heal();
    [laggard, leader].into_iter().for_each(|node| cluster.start(node));
    cluster.run(2 * DEAD_AFTER_MS);
    cluster.sign_for_single_sources(&[laggard, leaving]);
    cluster.run_until("the laggard recovered", |it| it.copy(laggard, FIRST).unwrap().ready);
    cluster.assert_holds("k");
}

/// Only one voter has the data, so no second can tell the old copy that it was removed.
#[test]
fn a_removed_copy_on_an_old_disk_gives_way_to_its_nodes_new_seat_while_another_voter_needs_an_image() {
    let mut cluster = Cluster::new(4, 1);
    let ([holder, emptied, node], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    let (backup, removed) = (cluster.back_up(node), cluster.copy(node, FIRST).unwrap().copy);
    for source in [node, spare] {
        cluster.move_off(source);
        cluster.settle();
    }
    cluster.write("b");
    [emptied, node].into_iter().for_each(|id| cluster.crash(id));
    cluster.disk(emptied).wipe();
    cluster.disk(node).restore(&backup);
    let is_back = |it: &Cluster| it.copy(node, FIRST).is_some_and(|copy| copy.copy == removed);

    cluster.lose(move |sent| sent.touches(holder) && matches!(sent.message, Message::Replica(_)));
    [emptied, node].into_iter().for_each(|id| cluster.start(id));
    cluster.run(1_500);
    assert!(is_back(&cluster), "it went on the word of no voter that has the data");

    cluster.heal();
    cluster.run_until("the removed copy gave way", |it| !is_back(it));
    cluster.sign_for_single_sources(&[emptied, node]);
    cluster.settle();
    ["a", "b"].into_iter().for_each(|key| cluster.assert_holds(key));
}

#[test]
fn a_copy_that_has_just_recovered_says_that_it_is_behind_until_it_has_applied_all() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let (slow, was_fit) = (cluster.voters()[2], Rc::new(RefCell::new(false)));
    cluster.run(2_000);
    cluster.crash(slow);
    cluster.submit(0, Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into());
    cluster.await_result(0).unwrap();
    let seen = was_fit.clone();
    cluster.lose(move |sent| {
        if let Message::Health(HealthMessage::Heartbeat(beat)) = &sent.message {
            *seen.borrow_mut() |=
                sent.from.id == slow && beat.stats.behind.is_empty() && beat.stats.unready.is_empty();
        }
        false
    });
    cluster.start(slow);
    cluster.disk(slow).set_cold(true);
    cluster.slow_reads.insert(slow);
    cluster.run(1_200);
    assert!(cluster.copy(slow, FIRST).unwrap().ready && !*was_fit.borrow());
}

#[test]
fn missed_entries_wait_for_no_image_and_a_small_range_keeps_them() {
    let mut cluster = Cluster::storing_missed(3, 2, u64::MAX);
    let away = cluster.voters()[2];
    cluster
        .amend(|charter| (charter.limits.repair_bytes_per_s, charter.limits.range_bytes) = (10_000, 4 << 10));
    cluster.crash(away);
    // The second range gives up its missed entries, and its image then uses up the rate of repair.
    (0..120).for_each(|_| cluster.set("z", &"x".repeat(10_000)));
    cluster.start(away);
    cluster.run_until("it had a piece", |cluster| pulls(cluster) > 0);
    cluster.run(40);
    cluster.lose(move |sent| sent.to == away && matches!(sent.message, Message::Replica(_)));
    (0..16).for_each(|_| cluster.set("a", &"x".repeat(1_000)));
    cluster.heal();
    cluster.history.clear();
    let last = cluster.copy(cluster.voters()[0], FIRST).unwrap().last;
    cluster.run(500);
    assert!(cluster.copy(away, FIRST).is_some_and(|copy| copy.last >= last && copy.imaged_at == 0));
}

#[test]
fn a_voter_that_lacks_one_entry_needs_no_image_although_nothing_is_stored() {
    let mut cluster = Cluster::new(3, 2);
    let behind = cluster.voters()[2];
    cluster.lose(move |sent| sent.to == behind && matches!(sent.message, Message::Replica(_)));
    cluster.write("a");
    cluster.run(2_500);
    (0..4).for_each(|_| cluster.set("z", &"x".repeat(1_500)));
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.copy(behind, FIRST).unwrap().imaged_at, 0);
}

#[test]
fn a_learner_keeps_two_slow_pieces_on_their_way_and_takes_them_in_any_order() {
    let mut cluster = Cluster::new(4, 1);
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    (0..16).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(100_000)));
    cluster.lose(|sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_))));
    cluster.crash(lost);
    cluster.run_until("a piece was sent", |cluster| !cluster.lost.is_empty());
    for expected in [1, 2, 2] {
        cluster.run(100);
        let pieces: Vec<_> = cluster.lost.drain(..).rev().collect();
        assert_eq!(pieces.len(), expected);
        cluster.deliver_again(&pieces);
    }
    cluster.heal();
    cluster.run_until("it was a voter", |cluster| cluster.voters().contains(&spare));
    cluster.settle();
}

// UNTIL-SIGNED: the whole test.
#[test]
fn a_silence_counts_from_before_the_first_probe_only_once_the_upgrade_is_signed() {
    let [unsigned_ms, signed_ms] = [RulesVersion::V6, RulesVersion::NEWEST].map(|rules| {
        let mut cluster = Cluster::under(rules, 3, 1);
        cluster.run(5_000);
        let (lost, longest_ms) = (cluster.voters()[2], Rc::new(RefCell::new(0)));
        cluster.crash(lost);
        let seen = longest_ms.clone();
        cluster.lose(move |sent| {
            if let Message::Health(HealthMessage::Heartbeat(beat)) = &sent.message {
                for &(_, silence_ms) in &beat.silences {
                    seen.replace_with(|it| silence_ms.max(*it));
                }
            }
            false
        });
        cluster.run(DEAD_AFTER_MS);
        longest_ms.take()
    });
    assert!(0 < unsigned_ms && unsigned_ms < signed_ms, "{unsigned_ms} ms unsigned, {signed_ms} ms signed");
}
