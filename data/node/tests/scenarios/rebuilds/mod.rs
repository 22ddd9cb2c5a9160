//! Operators rebuild a range from its one surviving copy.

mod churned;
mod cut_off;
mod liars;

use countersign_node::Options;
use countersign_router::Failure;
use countersign_rules::{Entry, Waiver};
use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::{GivenUp, Inquiry, Kept, Settlement};
use countersign_types::machine::TICK_MS;
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::snapshot::{At, Manage, Managed, Read, SnapshotId};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Bytes, Message, ProcessId, RangeId, Role, Standing, codec};

use crate::altered::bodies;
use crate::cluster::{Cluster, DELETE_AFTER_MS, FIRST, Sent, bytes, found};
use crate::disputes;

const NIL: Result<Reply, Failure> = Ok(Reply::One(Value::Nil));

const WRITES: usize = 4000;

fn retire(cluster: &mut Cluster, lost: &[ProcessId]) {
    cluster.amend(|charter| {
        lost.iter().for_each(|node| charter.members[usize::from(node.0)].standing = Standing::Retired)
    });
}

/// The nodes die and are retired, and every range that they stop is rebuilt from the survivor.
pub fn rebuild(cluster: &mut Cluster, lost: &[ProcessId], survivor: ProcessId) {
    lost.iter().for_each(|&node| cluster.crash(node));
    cluster.lose(|_| false);
    rebuild_without(cluster, lost, survivor);
}

/// The same for nodes that are silent already.
fn rebuild_without(cluster: &mut Cluster, lost: &[ProcessId], survivor: ProcessId) {
    let dead = lost.iter().map(|&node| cluster.map().incarnation(node)).collect();
    cluster.decide(&Entry::Waiver(cluster.keys.decision(cluster.map().charter(), Waiver { nodes: dead })));
    cluster.run_until("they died", |it| lost.iter().all(|&node| it.map().is_dead(node)));
    retire(cluster, lost);
    let is_stopped = |&range: &RangeId| {
        let voters = cluster.map().voters(range);
        2 * voters.iter().filter(|seat| lost.contains(&seat.node)).count() >= voters.len()
    };
    // A range that a split has drawn elsewhere may have another survivor.
    let source = |range| {
        let left = cluster.map().voters(range).into_iter().map(|seat| seat.node);
        left.filter(|node| !lost.contains(node)).max_by_key(|&node| node == survivor).unwrap_or(survivor)
    };
    let mut ranges: Vec<_> =
        cluster.map().ranges().filter(is_stopped).map(|range| (range, source(range))).collect();
    ranges.sort_unstable();
    cluster.order_rebuild(ranges);
    cluster.run_until("the rebuild was logged", |it| it.map().is_replaced(FIRST));
}

fn is_between(sent: &Sent, from: ProcessId, to: ProcessId) -> bool {
    (sent.from.id, sent.to) == (from, to) && matches!(sent.message, Message::Replica(_))
}

/// The new range, its survivor and its two other voters.
fn rebuilt(cluster: &mut Cluster) -> (RangeId, [ProcessId; 3]) {
    let [survivor, lost @ ..] = cluster.voters();
    rebuild(cluster, &lost, survivor);
    let range = cluster.map().ranges().next().unwrap();
    let mut voters = Vec::from_iter(cluster.map().voters(range).iter().map(|seat| seat.node));
    voters.sort_by_key(|&node| node != survivor);
    (range, voters.try_into().unwrap())
}

fn get(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    cluster.ask(0, Command::One(Op::Get { key: bytes(key) }))
}

/// What the node has kept of the key's values.
fn kept(cluster: &Cluster, node: ProcessId, key: &str) -> Vec<Bytes> {
    let rows = cluster.disk(node).contents(Space::Kept).into_values();
    let value = |kept: Kept| match kept.what {
        GivenUp::Row(row, value) if row.key == bytes(key) => Some(value),
        _ => None,
    };
    rows.filter_map(|row| value(codec::decode(&row).ok()?)).collect()
}

fn open_snapshot(cluster: &mut Cluster) -> SnapshotId {
    let create = Command::Snapshots(Manage::Create { life_ms: 600_000, owner: Default::default() }.into());
    let Ok(Reply::Snapshots(created)) = cluster.ask(0, create) else { panic!("no snapshot") };
    let Managed::Created(snapshot, _) = *created else { panic!("{created:?}") };
    snapshot
}

#[track_caller]
fn assert_a_new_snapshot_is_exact(cluster: &mut Cluster) {
    cluster.settle();
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "third"));
    let snapshot = open_snapshot(cluster);
    for key in ["a", "z"] {
        let at = Command::At(At { snapshot, read: Read::One(Op::Get { key: bytes(key) }) }.into());
        assert_eq!(cluster.ask(0, at), found("third"), "{key}");
    }
}

/// The first range has five voters, and there are spare nodes.
fn five_copies() -> (Cluster, [ProcessId; 5]) {
    let mut cluster = Cluster::new(8, 1);
    cluster.amend(|charter| charter.limits.copies = 5);
    cluster.run_until("it had five voters", |it| it.map().voters(FIRST).len() == 5);
    cluster.settle();
    let voters: Vec<_> = cluster.map().shape(FIRST).unwrap().succession().collect();
    (cluster, voters.try_into().unwrap())
}

#[test]
fn a_survivors_uncommitted_writes_are_spread_over_turns_and_outlast_a_crash_among_them() {
    for crashes in [false, true] {
        let mut cluster = Cluster::new(5, 1);
        let [survivor, lost @ ..] = cluster.voters();
        cluster.write("committed");
        cluster.lose(move |sent| lost.iter().any(|&node| sent.touches(node)));
        let keys: Vec<_> = (0..WRITES).map(|number| format!("key{number}")).collect();
        keys.iter().for_each(|key| cluster.submit(1, Op::Set { key: bytes(key), value: bytes(key) }));
        cluster.run(100);
        let copy = cluster.copy(survivor, FIRST).unwrap();
        assert!(copy.last.index - copy.applied.index >= WRITES as u64);
        lost.into_iter().for_each(|node| cluster.crash(node));
        // By now the router has given up, and sends none of them again.
        cluster.run(20_000);
        retire(&mut cluster, &lost);

        cluster.disk(survivor).take_work();
        cluster.order_rebuild(vec![(FIRST, survivor)]);
        let mut written = 0;
        while written < WRITES / 2 {
            cluster.run(TICK_MS);
            written += cluster.disk(survivor).take_work().rows;
        }
        assert!(written < WRITES && cluster.copy(survivor, FIRST).is_some(), "{written} rows at once");
        if crashes {
            cluster.restart(survivor);
        }
        cluster.write("later");
        for key in keys.iter().step_by(97).chain(keys.last()).map(String::as_str).chain(["committed"]) {
            cluster.assert_holds(key);
        }
    }
}

#[test]
fn a_dispute_outlasts_a_rebuild_and_can_then_be_settled() {
    let mut cluster = Cluster::new(5, 1);
    let [survivor, lost @ ..] = cluster.voters();
    cluster.write("k");
    let dispute = disputes::dispute(&mut cluster, Space::Data, b"k");
    rebuild(&mut cluster, &lost, survivor);
    cluster.write("other");
    assert_eq!(get(&mut cluster, "k"), Err(Failure::Disputed("the key \"k\"".into())));

    let settlement =
        Settlement { charter: cluster.map().charter().number, rulings: vec![(dispute, Some(bytes("k")))] };
    cluster.inquire(&Inquiry::Settle(cluster.keys.endorse(settlement)));
    cluster.run(100);
    cluster.assert_holds("k");
}

#[test]
fn half_an_image_is_kept_and_reported_and_never_served() {
    let mut cluster = Cluster::new(5, 1);
    let [lost @ .., survivor] = cluster.voters();
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "old"));
    cluster.run_until("it had both", |it| it.disk(survivor).contents(Space::Data).len() == 2);
    cluster.lose(move |sent| sent.touches(survivor));
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "new"));
    cluster.outrun_the_logs("b");
    for node in lost {
        cluster.disk(node).store().put(
            Space::Data,
            bytes("c"),
            Some(vec![0; Options::default().piece_bytes].into()),
        );
    }
    cluster.lose(|sent: &Sent| matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(it)) if it.summary.is_none()));
    let has_first_piece =
        |it: &Cluster| it.disk(survivor).contents(Space::Data).get(&bytes("a")) == Some(&bytes("new"));
    cluster.run_until("it had half an image", has_first_piece);

    rebuild(&mut cluster, &lost, survivor);
    cluster.write("later");
    assert_eq!(["a", "z"].map(|key| get(&mut cluster, key)), [NIL, NIL]);
    cluster.run(3 * DELETE_AFTER_MS);
    assert!(kept(&cluster, survivor, "a").contains(&bytes("new")));
    assert_eq!(kept(&cluster, survivor, "z"), [bytes("old")]);
    assert!(cluster.reported.contains(&Kind::WritesDropped));
}

#[test]
fn a_range_whose_survivor_has_nothing_serves_again_empty() {
    let mut cluster = Cluster::new(5, 1);
    let [survivor, lost @ ..] = cluster.voters();
    cluster.write("k");
    cluster.voters().into_iter().for_each(|node| cluster.crash(node));
    cluster.disk(survivor).wipe();
    cluster.start(survivor);
    rebuild(&mut cluster, &lost, survivor);
    cluster.write("later");
    assert_eq!(get(&mut cluster, "k"), NIL);
}

#[test]
fn a_survivor_that_loses_its_disk_afterwards_does_not_begin_the_range_again() {
    let mut cluster = Cluster::new(5, 1);
    let [survivor, lost @ ..] = cluster.voters();
    cluster.write("k");
    rebuild(&mut cluster, &lost, survivor);
    cluster.write("later");
    cluster.settle();
    cluster.crash(survivor);
    cluster.disk(survivor).wipe();
    cluster.start(survivor);
    cluster.settle();
    ["k", "later"].into_iter().for_each(|key| cluster.assert_holds(key));
}

/// UNTIL-SIGNED: the older rules. Only a range's own count of epochs begins again, and could meet its old values.
#[test]
fn new_snapshots_are_exact_if_the_survivor_had_missed_a_split() {
    rebuild_after_a_missed_split(Cluster::under(countersign_types::RulesVersion::SHARED, 5, 1));
    rebuild_after_a_missed_split(Cluster::new(5, 1));
}

fn rebuild_after_a_missed_split(mut cluster: Cluster) {
    let [lost @ .., survivor] = cluster.voters();
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "first"));
    open_snapshot(&mut cluster);
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "second"));
    cluster.run(500);
    cluster.lose(move |sent| sent.touches(survivor) && matches!(sent.message, Message::Replica(_)));
    let child = cluster.split("m");
    cluster.run_until("the map had the child", |it| it.map().version(child).is_some());
    rebuild(&mut cluster, &lost, survivor);
    assert_a_new_snapshot_is_exact(&mut cluster);
}

#[test]
fn new_snapshots_are_exact_if_the_map_had_missed_a_merge() {
    let mut cluster = Cluster::new(5, 2);
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "first"));
    open_snapshot(&mut cluster);
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "second"));
    cluster.order_merge();
    cluster.lost_receipts = Some(FIRST);
    let [survivor, lost @ ..] = cluster.voters();
    cluster.run_until("it absorbed", |it| it.copy(survivor, FIRST).unwrap().shape.span.end.is_none());
    assert!(!cluster.map().is_merged(RangeId(1)));
    rebuild(&mut cluster, &lost, survivor);
    assert_a_new_snapshot_is_exact(&mut cluster);
}

#[test]
fn a_survivor_that_had_missed_a_merge_has_the_keys_of_both_ranges() {
    let mut cluster = Cluster::new(5, 2);
    ["a", "z"].into_iter().for_each(|key| cluster.write(key));
    cluster.order_merge();
    let [lost @ .., survivor] = cluster.voters();
    let has_consented = move |sent: &Sent| {
        sent.from.id == survivor
            && bodies(sent).iter().any(|it| matches!(it, Body::Consent { step: Step::Absorb, .. }))
    };
    cluster.run_until("it consented", |it| it.history.iter().any(has_consented));
    cluster.lose(move |sent| sent.to == survivor && matches!(sent.message, Message::Replica(_)));
    cluster.run_until("the map had the merge", |it| it.map().is_merged(RangeId(1)));
    assert!(cluster.copy(survivor, RangeId(1)).is_some());
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
    assert_a_new_snapshot_is_exact(&mut cluster);
}

#[test]
fn a_merge_at_the_end_of_the_survivors_log_loses_neither_range() {
    let mut cluster = Cluster::new(5, 2);
    ["a", "z"].into_iter().for_each(|key| cluster.write(key));
    cluster.order_merge();
    let [survivor, lost @ ..] = cluster.voters();
    let last = cluster.copy(survivor, FIRST).unwrap().last;
    cluster.run_until("it logged the merge", |it| it.copy(survivor, FIRST).unwrap().last > last);
    assert!(cluster.copy(survivor, RangeId(1)).unwrap().shape.is_frozen);
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
}

#[test]
fn a_write_that_is_retried_across_a_rebuild_runs_once() {
    let mut cluster = Cluster::new(5, 1);
    let [survivor, lost @ ..] = cluster.voters();
    let router = cluster.with_role(Role::Router)[0];
    cluster.set("k", "taken");
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    cluster.submit(0, Write::Take { key: bytes("k") }.into());
    cluster.run(100);
    // Every other clock goes on, and the router's stands still, so it has not given the write up when it wakes.
    let paused_at = cluster.now_ms();
    cluster.paused.insert(router);
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    cluster.behind_ms.insert(router, cluster.now_ms() - paused_at);
    cluster.paused.clear();
    assert_eq!(cluster.await_result(0), found("taken"));
}

#[test]
fn a_copy_that_is_ahead_of_the_survivor_is_kept_and_reported_and_no_other_is() {
    for is_ahead in [false, true] {
        let (mut cluster, [other, lost @ .., survivor]) = five_copies();
        cluster.set("k", "old");
        cluster.run(500);
        if is_ahead {
            cluster.crash(survivor);
            cluster.set("k", "new");
            cluster.run(500);
        }
        cluster.crash(other);
        lost.into_iter().for_each(|node| cluster.crash(node));
        [other, survivor].into_iter().for_each(|node| cluster.restart(node));
        rebuild(&mut cluster, &lost, survivor);
        cluster.settle();
        assert_eq!(get(&mut cluster, "k"), found("old"));
        cluster.run(3 * DELETE_AFTER_MS);
        assert!(cluster.copy(other, FIRST).is_none());
        assert_eq!(kept(&cluster, other, "k").contains(&bytes("new")), is_ahead);
        assert_eq!(cluster.reported.contains(&Kind::WritesDropped), is_ahead);
    }
}

#[test]
fn the_child_of_a_split_without_a_receipt_does_not_keep_the_new_range_off_its_node() {
    let (mut cluster, [other, lost @ .., survivor]) = five_copies();
    cluster.write("z");
    cluster.lost_receipts = Some(FIRST);
    let child = cluster.split("m");
    cluster.run(1_000);
    assert!(cluster.copy(other, child).is_some() && cluster.map().version(child).is_none());
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    cluster.assert_holds("z");
    assert!(cluster.copy(other, child).is_none() && !cluster.reported.contains(&Kind::WritesDropped));
}

#[test]
fn a_survivor_with_a_new_disk_has_no_whole_copy_until_it_has_an_image() {
    let mut cluster = Cluster::new(5, 1);
    let [survivor, lost @ ..] = cluster.voters();
    cluster.write("k");
    rebuild(&mut cluster, &lost, survivor);
    cluster.settle();
    let range = cluster.map().ranges().next().unwrap();
    let voters = Vec::from_iter(cluster.map().voters(range).iter().map(|seat| seat.node));
    voters.iter().for_each(|&node| cluster.crash(node));
    cluster.disk(survivor).wipe();
    cluster.start(survivor);
    cluster.run(20_000);
    assert!(cluster.copy(survivor, range).is_none_or(|copy| !copy.consistent));

    voters.into_iter().filter(|&node| node != survivor).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_holds("k");
}

#[test]
fn a_node_saves_its_map_as_soon_as_it_is_drained() {
    let mut cluster = Cluster::new(4, 1);
    let [drained, ..] = cluster.voters();
    cluster.drain(drained);
    let held = |cluster: &Cluster| cluster.node(drained).unwrap().chain().map().load(drained).held;
    cluster.run_until("it saw the end of its drain", |it| held(it) == 0);
    cluster.restart(drained);
    assert_eq!(held(&cluster), 0);
}

#[test]
fn a_rebuilt_range_begins_beside_a_new_voter_whose_disk_is_full() {
    let mut cluster = Cluster::new(5, 1);
    cluster.write("k");
    let ([survivor, lost @ ..], full) = (cluster.voters(), cluster.spare());
    cluster.disk(full).set_full(true);
    cluster.run(2 * crate::cluster::DEAD_AFTER_MS);
    rebuild(&mut cluster, &lost, survivor);
    cluster.run(10_000);
    cluster.assert_holds("k");
}

#[test]
fn a_repairs_learner_that_asks_first_does_not_keep_a_rebuilt_range_from_beginning() {
    let mut cluster = Cluster::new(6, 1);
    cluster.write("k");
    let (range, [survivor, second, down]) = rebuilt(&mut cluster);
    cluster.crash(down);
    cluster.lose(move |sent| {
        is_between(sent, survivor, second) && bodies(sent).iter().any(|it| matches!(it, Body::Image(_)))
    });
    cluster.run_until("the learner had asked", |it| it.tickets().iter().any(|(node, _)| *node != second));
    cluster.heal();
    cluster.run_until("it served", |it| it.copy(second, range).is_some_and(|it| it.applied.term > 1));
    cluster.assert_holds("k");
}
