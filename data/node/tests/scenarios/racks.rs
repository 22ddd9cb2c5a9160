//! How soon a cell of a large cluster repairs the node that it has lost with a rack.

use std::cell::Cell;
use std::collections::BTreeSet;

use countersign_types::machine::TICK_MS;
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, Millis, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST};
use crate::congestion::Queues;
use crate::streams::piece;

const LOST: ProcessId = ProcessId(0);
const STARVED: ProcessId = ProcessId(1);

/// Most nodes share no range with the lost one, and so probe it only when approvers ask.
#[test]
fn a_death_comes_within_a_heartbeat_of_its_time_and_never_before() {
    for phase_ms in (0..HEARTBEAT_MS).step_by(120) {
        let mut cluster = Cluster::new(12, 1);
        let lost = cluster.voters()[0];
        cluster.run(DEAD_AFTER_MS + phase_ms);
        cluster.lose_power(lost);
        let lost_ms = cluster.now_ms();
        cluster.run_until("it was dead", |it| it.map().is_dead(lost));
        let took_ms = cluster.now_ms() - lost_ms;
        assert!((DEAD_AFTER_MS..DEAD_AFTER_MS + HEARTBEAT_MS + 200).contains(&took_ms), "{took_ms}");
    }
}

/// Each survivor takes about 75, as in a cell of 15 nodes with 1,200 copies each.
#[test]
fn small_repairs_take_a_few_dozen_round_trips_in_all_and_few_notes_each() {
    const ROUND_TRIP_MS: Millis = 120;
    let mut cluster = Cluster::new(5, 500);
    cluster.least_nodes = 450;
    let nodes = cluster.with_role(Role::Node);
    nodes.iter().for_each(|&node| cluster.restart(node));
    cluster.run(8_000);
    cluster.lose_power(LOST);
    cluster.run(DEAD_AFTER_MS);
    let (mut queues, repairs) = (Queues::around_all(&nodes), cluster.map().copies_on(LOST) as usize);
    cluster.lose(move |sent| sent.from.id.0 < 5 && sent.to.0 < 5);
    cluster.run_until("the repairs were ordered", |it| it.map().orders().len() > 0);
    let ordered_ms = cluster.now_ms();
    cluster.history.clear();
    while cluster.map().copies_on(LOST) > 0 {
        assert!(cluster.now_ms() - ordered_ms < 60_000);
        cluster.run(TICK_MS);
        queues.pass_on(&mut cluster, |_, _, _| ROUND_TRIP_MS / 2 - TICK_MS);
    }
    let round_trips = (cluster.now_ms() - ordered_ms) / ROUND_TRIP_MS;
    let notes = cluster.history.iter().flat_map(bodies).filter(|it| matches!(it, Body::Image(_))).count();
    println!("{round_trips} round trips, and {} notes about each image", notes / repairs);
    assert!(round_trips <= 30 && notes <= 40 * repairs);
}

#[test]
fn large_images_that_begin_among_small_ones_queue_again_and_are_still_streamed() {
    let mut cluster = Cluster::new(4, 400);
    let (ranges, value) = (cluster.map().ranges_on(LOST), "x".repeat(270_000));
    for &range in &ranges[ranges.len() - 30..] {
        let start = String::from_utf8_lossy(&cluster.map().shape(range).unwrap().span.start).into_owned();
        (0..4).for_each(|piece| cluster.set(&format!("{start}:{piece}"), &value));
    }
    cluster.lose_power(LOST);
    cluster.history.clear();
    // The first pieces are late, so that all the other copies queue behind them.
    cluster.lose(|sent| piece(sent).is_some());
    cluster.run_until("an image began", |it| !it.lost.is_empty());
    cluster.run(600);
    cluster.heal();
    let late = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&late);
    cluster.run(5_400);
    cluster.settle();
    let begun = cluster.history.iter().filter_map(piece).filter(|it| it.number == 0).count();
    assert!((ranges.len() + 1..=ranges.len() + 30).contains(&begun), "{begun} for {}", ranges.len());
    // The last piece of each has only remembered replies, which no stream brings.
    assert!(cluster.history.iter().filter_map(piece).all(|it| it.is_unlinked() || it.next.is_none()));
    assert_eq!(cluster.map().copies_on(LOST), 0);
}

/// The ranges that might go to the starved node take ten pieces each. Returns how long their repairs took.
fn repair_beside_a_starved_node(cluster: &mut Cluster) -> Millis {
    let (map, value) = (cluster.map(), "x".repeat(270_000));
    let shapes = map.ranges_on(LOST).into_iter().filter_map(|range| map.shape(range));
    for shape in Vec::from_iter(shapes.filter(|it| !it.has_voter(STARVED))) {
        let start = String::from_utf8_lossy(&shape.span.start).into_owned();
        (0..10).for_each(|piece| cluster.set(&format!("{start}:{piece}"), &value));
        cluster.history.clear();
    }
    let starve = |cluster: &mut Cluster| {
        cluster.stall(&[STARVED], 300, |_| {});
        cluster.history.clear();
    };
    (0..20).for_each(|_| starve(cluster));
    cluster.lose_power(LOST);
    let lost_ms = cluster.now_ms();
    while cluster.map().copies_on(LOST) > 0 {
        assert!(cluster.now_ms() - lost_ms < 60_000, "{}", cluster.describe());
        starve(cluster);
    }
    cluster.now_ms() - lost_ms - DEAD_AFTER_MS
}

#[test]
fn repairs_that_queue_at_a_starved_destination_go_elsewhere() {
    let mut cluster = Cluster::new(5, 150);
    let took_ms = repair_beside_a_starved_node(&mut cluster);
    println!("they took {took_ms} ms");
    assert!(took_ms < 8_000 && cluster.reported.contains(&Kind::LearnerStalled));
    assert!(!cluster.reported.contains(&Kind::StallDisputed));
}

/// It runs once in 80 ms, and is half of the only majority of about 90 ranges.
#[test]
fn a_starved_voter_takes_a_few_steps_of_repairs_in_each_turn_and_is_seldom_asked_again() {
    let mut cluster = Cluster::new(5, 300);
    (0..25).for_each(|_| cluster.stall(&[STARVED], 60, |_| {}));
    cluster.lose_power(LOST);
    let (lost_ms, mut consents, mut requests, mut most) = (cluster.now_ms(), BTreeSet::new(), 0, 0);
    while cluster.map().copies_on(LOST) > 0 {
        assert!(cluster.now_ms() - lost_ms < 30_000, "{}", cluster.describe());
        cluster.history.clear();
        cluster.stall(&[STARVED], 60, |_| {});
        let before = consents.len();
        for sent in &cluster.history {
            let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { continue };
            for Note { range, body, .. } in notes.iter() {
                match body {
                    Body::Consent { step: Step::Abandon { .. }, .. } => {}
                    Body::Consent { version, .. } if sent.from.id == STARVED => {
                        consents.insert((range, version));
                    }
                    Body::AskConsent { .. } if sent.to == STARVED => requests += 1,
                    _ => {}
                }
            }
        }
        most = most.max(consents.len() - before);
    }
    let took_ms = cluster.now_ms() - lost_ms - DEAD_AFTER_MS;
    println!("{} consents in {took_ms} ms, {most} at once, for {requests} requests", consents.len());
    assert!(consents.len() > 200 && most <= 8 && requests < 8 * consents.len());
}

/// An idle range of so large a cluster tells of a commit only after a minute or two.
#[test]
fn a_voter_that_misses_the_news_of_a_moves_end_is_soon_told_again() {
    // With few ranges, the next comparison of copies would bring the news.
    let mut cluster = Cluster::new(4, 120);
    cluster.least_nodes = 1_000;
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
    cluster.run(8_000);
    let [_, voter, source] = cluster.voters();
    let has_consented = Cell::new(false);
    cluster.lose(move |sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        notes.iter().filter(|note| note.range == FIRST).any(|note| match note.body {
            Body::Consent { step: Step::Remove { .. }, .. } if sent.from.id == voter => {
                has_consented.set(true);
                false
            }
            Body::Raft(RaftMessage::Append(it)) if has_consented.get() && sent.to == voter => {
                it.entries.is_empty() && it.commit == it.after.index
            }
            _ => false,
        })
    });
    cluster.drain(source);
    cluster.run_until("it had moved", |it| it.map().version(FIRST) > Some(0));
    let knows = |it: &Cluster| Some(it.copy(voter, FIRST).unwrap().shape.version) == it.map().version(FIRST);
    assert!(!knows(&cluster));
    cluster.heal();
    cluster.run(1_000);
    assert!(knows(&cluster));
}

/// Nodes of a large cluster gather their receipts for seconds while any of their moves is under way.
#[test]
fn a_repair_that_stalls_is_ordered_again_without_waiting_for_other_moves() {
    let mut cluster = Cluster::new(6, 60);
    cluster.least_nodes = 2_000;
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
    cluster.run(8_000);
    // Its peers cannot reach the first destination, and no image arrives anywhere else either.
    let is_node = |id: ProcessId| id.0 < 6;
    cluster.lose(|sent| piece(sent).is_some());
    cluster.lose_power(LOST);
    cluster.run_until("the repairs were ordered", |it| it.map().orders().len() > 0);
    let order = cluster.map().orders().next().unwrap().clone();
    let destination = order.task.arriving()[0].node;
    cluster.run(1_000);
    cluster.lose(move |sent| {
        piece(sent).is_some() || (sent.touches(destination) && is_node(sent.from.id) && is_node(sent.to))
    });
    let voter = cluster.map().voters(order.range).iter().map(|it| it.node).find(|&it| it != LOST).unwrap();
    let version = |it: &Cluster| it.copy(voter, order.range).unwrap().shape.version;
    cluster.run_until("it was given up", |it| version(it) > order.version + 1);
    let given_up_ms = cluster.now_ms();
    cluster
        .run_until("it was ordered again", |it| it.map().order(order.range).is_some_and(|it| *it != order));
    println!("{} ms", cluster.now_ms() - given_up_ms);
    assert!(cluster.now_ms() - given_up_ms < 6_500);
}

#[test]
fn they_wait_if_no_other_node_may_take_them() {
    let mut cluster = Cluster::new(4, 48);
    repair_beside_a_starved_node(&mut cluster);
    assert!(!cluster.reported.contains(&Kind::LearnerStalled));
}
