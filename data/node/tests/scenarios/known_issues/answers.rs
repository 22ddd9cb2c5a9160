//! Lost writes and wrong answers.

use countersign_router::Failure;
use countersign_types::command::{Op, Reply, Value};
use countersign_types::disk::{RunPage, Space, Store};
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Response};
use countersign_types::wire::raft::{Entry, Position, RaftMessage};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};
use crate::rebuilds::rebuild;

fn read(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    cluster.submit(0, Op::Get { key: bytes(key) });
    cluster.await_result(0)
}

/// The range may refuse to answer.
#[track_caller]
fn assert_not_lost(cluster: &mut Cluster, key: &str) {
    cluster.run(3 * DEAD_AFTER_MS);
    assert_ne!(read(cluster, key), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

fn alter(cluster: &Cluster, node: ProcessId) {
    cluster.disk(node).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
}

fn is_between_copies(sent: &Sent, from: ProcessId, to: ProcessId) -> bool {
    (sent.from.id, sent.to) == (from, to) && matches!(sent.message, Message::Replica(_))
}

/// The leader commits a write with one follower, and answers a read as it did before that.
#[test]
#[should_panic(expected = "a read missed an acknowledged write")]
fn known_issue_a_lying_leader_cannot_serve_an_old_value() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, ..] = cluster.voters();
    cluster.set("k", "old");
    cluster.run(200);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    cluster.submit(0, Op::Get { key: bytes("k") });
    cluster.deliver_all();
    let answers = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&answers);
    assert_eq!(cluster.await_result(0), found("old"));
    let mut claim = answers.iter().find(|sent| sent.from.id == leader).unwrap().clone();
    let second = answers.iter().find(|sent| sent.from.id != leader).unwrap().from.id;

    cluster.lose(move |sent| is_between_copies(sent, leader, second));
    cluster.set("k", "new");
    cluster.lose(move |sent| is_between_copies(sent, leader, second) || sent.to == leader);
    cluster.submit(0, Op::Get { key: bytes("k") });
    let number = |sent: &Sent| match &sent.message {
        Message::Client(ClientMessage::Requests { requests, .. }) => Some(requests.iter().next()?.number),
        _ => None,
    };
    let number = cluster.lost.iter().find_map(number).unwrap();
    let Message::Client(ClientMessage::Responses { responses, .. }) = &mut claim.message else {
        unreachable!("only responses were lost")
    };
    *responses = responses.iter().map(|it| Response { number, ..it }).collect();
    cluster.deliver_again(&[claim]);
    assert_ne!(cluster.await_result(0), found("old"), "a read missed an acknowledged write");
}

/// The leader gives one follower two writes in the other order, so the comparison finds that one in the minority.
#[test]
#[should_panic(expected = "an honest copy gave up its data")]
fn known_issue_a_lying_leader_cannot_have_an_honest_copy_rebuilt() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, honest, _] = cluster.voters();
    cluster.write("a");
    cluster.run(200);
    let after = cluster.copy(honest, FIRST).unwrap().last;
    cluster.lose(move |sent| is_between_copies(sent, leader, honest));
    for router in 0..2 {
        cluster.submit(router, Op::Set { key: bytes("k"), value: bytes(&router.to_string()) });
        cluster.deliver_all();
    }
    let mut lie = cluster.lost[0].clone();
    let mut slices = cluster.lost.iter().flat_map(bodies).filter_map(|body| match body {
        Body::Raft(RaftMessage::Append(slice)) => Some(slice),
        _ => None,
    });
    let mut slice = slices.next().unwrap();
    let mut entries = Vec::from_iter(slice.entries.iter());
    slices.for_each(|later| entries.extend(later.entries.iter()));
    assert_eq!((slice.after, entries.len()), (after, 2));
    entries.reverse();
    let place = |(index, entry): (_, Entry)| Entry::new(Position { index, ..after }, entry.payload);
    slice.entries = (after.index + 1..).zip(entries).map(place).collect();
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut lie.message else { unreachable!() };
    let body = Body::Raft(RaftMessage::Append(slice));
    *notes = notes.iter().take(1).map(|note| Note { body: body.clone(), ..note }).collect();
    cluster.deliver_again(&[lie]);
    cluster.heal();

    let value = |cluster: &Cluster| cluster.disk(honest).contents(Space::Data).remove(&b"k"[..]);
    cluster.run_until("it ran both writes", |it| {
        it.copy(honest, FIRST).unwrap().applied.index >= after.index + 2
    });
    let own = value(&cluster).unwrap();
    cluster.run(60_000);
    let is_blamed = cluster.reported.contains(&Kind::CopyDiverged);
    assert!(!is_blamed || value(&cluster) == Some(own), "an honest copy gave up its data");
}

#[test]
#[should_panic(expected = "a client got a value that no one wrote")]
fn known_issue_two_nodes_cannot_alter_a_range_that_they_share() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    cluster.run(3_000);
    cluster.voters()[..2].iter().for_each(|&node| alter(&cluster, node));
    cluster.run(3 * DEAD_AFTER_MS);
    assert_ne!(read(&mut cluster, "k"), found("altered"), "a client got a value that no one wrote");
}

/// The leader and one follower acknowledge a write to `a`, and lose power at once. The disks of `old` lose the write.
fn lose_a_write_from(cluster: &mut Cluster, old: &[ProcessId]) {
    let [leader, follower, behind] = cluster.voters();
    let backups: Vec<_> = old.iter().map(|&node| cluster.disk(node).image()).collect();
    cluster.lose(move |sent| sent.touches(behind));
    cluster.write("a");
    [leader, follower].into_iter().for_each(|node| cluster.lose_power(node));
    old.iter().zip(&backups).for_each(|(&node, backup)| cluster.disk(node).restore(backup));
    cluster.heal();
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_a_machine_that_is_put_back_with_its_memory_is_not_believed() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, _] = cluster.voters();
    let progress = cluster.disk(node).page().read().unwrap();
    lose_a_write_from(&mut cluster, &[node]);
    cluster.disk(node).page().write(progress).unwrap();
    cluster.start(node);
    assert_not_lost(&mut cluster, "a");
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_vouching_for_a_disk_that_ignored_flushes_loses_no_write() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, _] = cluster.voters();
    lose_a_write_from(&mut cluster, &[node]);
    cluster.start_on_operators_word(node);
    assert_not_lost(&mut cluster, "a");
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_two_old_disks_in_one_range_are_not_believed() {
    let mut cluster = Cluster::new(3, 1);
    let [old @ .., _] = cluster.voters();
    lose_a_write_from(&mut cluster, &old);
    old.into_iter().for_each(|node| cluster.start(node));
    assert_not_lost(&mut cluster, "a");
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_a_rebuild_from_the_last_copy_loses_no_write() {
    let mut cluster = Cluster::new(5, 1);
    let [lost @ .., survivor] = cluster.voters();
    lose_a_write_from(&mut cluster, &[]);
    rebuild(&mut cluster, &lost, survivor);
    assert_not_lost(&mut cluster, "a");
}
