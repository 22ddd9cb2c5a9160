//! A copy that has been away takes the entries that it missed, and no snapshot.

use countersign_node::Options;
use countersign_types::command::Op;
use countersign_types::disk::{Space, Store};
use countersign_types::wire::replica::{Note, ReplicaMessage};
use countersign_types::{Message, ProcessId, Span, codec};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, LOG_BYTES, Sent, bytes};
use crate::moves::has_entries;

const VALUE_BYTES: usize = LOG_BYTES / 2;

/// Returns the bytes written, which are many times what the logs hold in memory. They do not compress.
fn fill(cluster: &mut Cluster, prefix: &str) -> usize {
    for number in 0..40 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(cluster.history.len() as u64);
        let noise: String = (0..VALUE_BYTES).map(|_| random.random_range('!'..='~')).collect();
        cluster.set(&format!("{prefix}{number}"), &noise);
    }
    40 * VALUE_BYTES
}

fn is_piece(sent: &Sent) -> bool {
    matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)))
}

/// Brings the node back, and returns the bytes that other nodes sent it, and whether a snapshot was among them.
fn bring_back(cluster: &mut Cluster, node: ProcessId) -> (usize, bool) {
    cluster.history.clear();
    cluster.start(node);
    cluster.settle();
    let received = || cluster.history.iter().filter(|sent| sent.to == node);
    (received().map(|sent| codec::size(&sent.message)).sum(), received().any(is_piece))
}

fn kept_bytes(cluster: &Cluster, node: ProcessId) -> usize {
    let rows = cluster.disk(node).contents(Space::Kept).into_iter();
    rows.filter(|(key, _)| key[0] == 0xff).map(|(_, row)| row.len()).sum()
}

#[test]
fn an_outage_costs_what_was_missed_through_splits_restarts_and_changes_of_leader() {
    for away in 0..3 {
        let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
        let (mut others, mut missed) = (cluster.voters().to_vec(), 0);
        ["a", "n", "y"].into_iter().for_each(|prefix| _ = fill(&mut cluster, prefix));
        let away = others.remove(away);
        cluster.crash(away);
        for (round, at) in ["m", "x"].into_iter().enumerate() {
            missed += fill(&mut cluster, "b") + fill(&mut cluster, "z");
            let child = cluster.split(at);
            cluster.run_until("the map has the child", |cluster| cluster.map().version(child).is_some());
            cluster.restart(others[round]);
            cluster.run(5_000);
            missed += fill(&mut cluster, "o");
        }

        let (received, has_copied) = bring_back(&mut cluster, away);
        assert!(!has_copied && (missed..missed * 5 / 4).contains(&received), "{received} for {missed}");
        assert!(cluster.node(away).unwrap().copies().all(|copy| copy.imaged_at == 0));
        cluster.run(5_000);
        assert_eq!(cluster.voters().map(|node| kept_bytes(&cluster, node)), [0; 3]);
    }
}

#[test]
fn what_the_leader_has_lost_comes_from_a_follower_and_what_both_have_from_a_snapshot() {
    for losers in [1, 2] {
        let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
        let voters @ [.., away] = cluster.voters();
        cluster.crash(away);
        fill(&mut cluster, "a");
        for node in voters.into_iter().take(losers) {
            assert!(kept_bytes(&cluster, node) > 0);
            cluster.disk(node).damage_span(Space::Kept, Span { start: bytes(""), end: None });
            cluster.restart(node);
            cluster.run(5_000);
        }
        assert_eq!(bring_back(&mut cluster, away).1, losers == 2);
    }
}

#[test]
fn a_leader_that_was_cut_off_with_entries_of_its_own_catches_up_too() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [leader, ..] = cluster.voters();
    cluster.write("a");
    cluster.lose(move |sent| sent.from.id == leader);
    cluster.write("b");
    assert!(cluster.copy(leader, FIRST).is_some_and(|copy| copy.last > copy.applied));
    cluster.crash(leader);
    cluster.heal();
    fill(&mut cluster, "c");
    assert!(!bring_back(&mut cluster, leader).1);
}

#[test]
fn a_new_leader_takes_no_write_until_it_has_applied_an_entry_of_its_own() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, heir, third] = cluster.voters();
    cluster.write("a");
    let before = cluster.copy(heir, FIRST).unwrap().last;
    let is_ack = |note: Note| note.body.appended().is_some();
    cluster.lose(move |sent| match &sent.message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
            sent.from.id == third && notes.iter().any(is_ack)
        }
        _ => false,
    });
    cluster.crash(leader);
    cluster.run_until("the heir opened its term", |it| it.copy(heir, FIRST).unwrap().last.term > before.term);
    let opening = cluster.copy(heir, FIRST).unwrap().last;
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.run(1_000);
    assert_eq!(cluster.copy(heir, FIRST).unwrap().last, opening);
    cluster.heal();
    assert!(cluster.await_result(0).is_ok());
    cluster.assert_holds("b");
}

#[test]
fn entries_that_far_outweigh_the_nodes_rows_are_given_up() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let ([leader, _, away], value) = (cluster.voters(), "v".repeat(1 << 20));
    cluster.crash(away);
    for is_given_up in [false, true] {
        for _ in 0..40 {
            cluster.set("k", &value);
            cluster.run(300);
        }
        assert_eq!(kept_bytes(&cluster, leader) == 0, is_given_up);
    }
    assert!(bring_back(&mut cluster, away).1);
}

#[test]
fn past_its_bound_a_range_stores_nothing_until_the_voter_is_back() {
    let mut cluster = Cluster::storing_missed(3, 1, 60 * VALUE_BYTES as u64);
    let [leader, _, away] = cluster.voters();
    for fills in [2, 1] {
        cluster.crash(away);
        (0..fills).for_each(|_| _ = fill(&mut cluster, "a"));
        assert_eq!(kept_bytes(&cluster, leader) == 0, fills == 2);
        assert_eq!(bring_back(&mut cluster, away).1, fills == 2);
        cluster.run(5_000);
    }
}

#[test]
fn one_snapshot_is_enough_however_much_is_written_while_it_travels() {
    let mut cluster = Cluster::storing_missed(3, 1, 20 * VALUE_BYTES as u64);
    let [leader, _, away] = cluster.voters();
    cluster.crash(away);
    fill(&mut cluster, "a");
    cluster.lose(is_piece);
    cluster.start(away);
    cluster.run_until("a snapshot is sent", |cluster| !cluster.lost.is_empty());
    let snapshot = cluster.lost.clone();
    fill(&mut cluster, "b");

    // No second one would arrive.
    cluster.deliver_again(&snapshot);
    cluster.settle();
    cluster.run(10_000);
    assert_eq!(kept_bytes(&cluster, leader), 0);
}

#[test]
fn a_copy_that_recovered_from_one_voter_turns_to_the_other_when_that_one_is_lost() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, third, behind] = cluster.voters();
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.write("k");
    // It loses its data to a snapshot that never ends, and restarts while the third voter is away.
    let filler = vec![0; Options::default().piece_bytes];
    for node in [leader, third] {
        cluster.disk(node).store().put(Space::Data, bytes("b"), Some(filler.clone().into()));
    }
    let is_later_piece = |sent: &Sent| matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(piece)) if piece.summary.is_none());
    cluster.lose(is_later_piece);
    cluster.run_until("the snapshot began", |cluster| cluster.lost.iter().any(is_later_piece));
    cluster.lose(move |sent| is_later_piece(sent) || (sent.touches(third) && sent.touches(behind)));
    cluster.restart(behind);
    cluster.run(3 * DEAD_AFTER_MS);
    assert!(!cluster.copy(behind, FIRST).unwrap().consistent);

    cluster.crash(leader);
    cluster.heal();
    cluster.run(2 * DEAD_AFTER_MS);
    cluster.sign_for_single_sources(&[behind]);
    cluster.run_until("it had its data", |cluster| cluster.copy(behind, FIRST).unwrap().ready);
}

/// It falls behind again before its leader's regular look at what it keeps.
#[test]
fn entries_that_a_trailing_voter_has_just_taken_no_longer_count_against_the_bound() {
    let mut cluster = Cluster::storing_missed(3, 1, 60 * VALUE_BYTES as u64);
    let [leader, _, laggard] = cluster.voters();
    for prefix in ["a", "b", "c", "d", "e"] {
        cluster.lose(move |sent| sent.to == laggard && has_entries(sent));
        fill(&mut cluster, prefix);
        cluster.heal();
        let last = cluster.copy(leader, FIRST).unwrap().last;
        cluster.run_until("it caught up", |it| it.copy(laggard, FIRST).unwrap().last >= last);
        cluster.write("k");
    }
    assert!(!cluster.history.iter().any(is_piece));
}

#[test]
fn entries_that_the_voter_has_taken_no_longer_count_against_the_bound() {
    let mut cluster = Cluster::storing_missed(3, 1, 60 * VALUE_BYTES as u64);
    let [_, _, away] = cluster.voters();
    for prefix in ["a", "b", "c"] {
        cluster.crash(away);
        fill(&mut cluster, prefix);
        assert!(!bring_back(&mut cluster, away).1);
        cluster.deliver_all();
        cluster.write("k");
    }
}
