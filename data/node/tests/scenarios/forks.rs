//! A node that lies tries to make two honest copies back different histories.

use std::collections::BTreeSet;

use countersign_types::command::{Op, Reply, Value};
use countersign_types::disk::{RunPage, Space};
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Response};
use countersign_types::wire::raft::{Entry, Position, RaftMessage};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Failure, Message, ProcessId, Role, Standing};

use crate::altered::bodies;
use crate::claims::place_approvers;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes, found};
use crate::moves::has_entries;

fn is_between_copies(sent: &Sent, from: ProcessId, to: ProcessId) -> bool {
    (sent.from.id, sent.to) == (from, to) && matches!(sent.message, Message::Replica(_))
}

/// The leader commits a write with one follower, and answers a read as it did before that.
#[test]
fn a_lying_leader_cannot_serve_an_old_value() {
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

/// The leader gives one follower two writes in the other order. Returns the entry before them.
fn reorder_two_writes(
    cluster: &mut Cluster,
    [leader, honest]: [ProcessId; 2],
    is_cut: impl Fn(&Sent) -> bool + 'static,
    are_committed: bool,
) -> Position {
    let after = cluster.copy(honest, FIRST).unwrap().last;
    cluster.lose(move |sent| is_between_copies(sent, leader, honest) || is_cut(sent));
    cluster.lost.clear();
    for router in 0..2 {
        cluster.submit(router, Op::Set { key: bytes("k"), value: bytes(&router.to_string()) });
        cluster.deliver_all();
    }
    cluster.lost.retain(|sent| is_between_copies(sent, leader, honest));
    let mut lie = cluster.lost[0].clone();
    let mut slices = cluster.lost.iter().flat_map(bodies).filter_map(|body| match body {
        Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) => Some(slice),
        _ => None,
    });
    let mut slice = slices.next().unwrap();
    let mut entries = Vec::from_iter(slice.entries.iter());
    slices.for_each(|later| entries.extend(later.entries.iter()));
    assert_eq!((slice.after, entries.len()), (after, 2));
    entries.reverse();
    let place = |(index, entry): (_, Entry)| Entry::new(Position { index, ..after }, entry.payload);
    slice.entries = (after.index + 1..).zip(entries).map(place).collect();
    slice.commit = if are_committed { after.index + 2 } else { slice.commit };
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut lie.message else { unreachable!() };
    let body = Body::Raft(RaftMessage::Append(slice));
    *notes = notes.iter().take(1).map(|note| Note { body: body.clone(), ..note }).collect();
    cluster.deliver_again(&[lie]);
    after
}

#[test]
fn a_lying_leader_spoils_no_copy_that_is_cut_off_from_its_peer_and_from_approvers() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, honest, other] = cluster.voters();
    cluster.write("a");
    let far = [&cluster.with_role(Role::Approver)[..], &[other]].concat();
    let is_cut = move |sent: &Sent| sent.touches(honest) && far.iter().any(|&id| sent.touches(id));
    cluster.lose(is_cut.clone());
    cluster.run(8_000);
    cluster.write("b");
    cluster.run(200);
    reorder_two_writes(&mut cluster, [leader, honest], is_cut, true);
    cluster.run(5_000);
    let [own, true_one] =
        [honest, other].map(|node| cluster.disk(node).contents(Space::Data).remove(&b"k"[..]));
    assert!(true_one.is_some());
    assert!(own.is_none() || own == true_one, "an honest copy has applied another order");
}

/// The comparison would find that follower in the minority.
#[test]
fn a_lying_leader_cannot_have_an_honest_copy_rebuilt() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, honest, _] = cluster.voters();
    cluster.write("a");
    cluster.run(200);
    let after = reorder_two_writes(&mut cluster, [leader, honest], |_| false, false);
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

fn read(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    cluster.submit(0, Op::Get { key: bytes(key) });
    cluster.await_result(0)
}

/// The follower acknowledges a write to `a`, and then comes back with a disk that lacks it and a proof that it does not.
fn acknowledge_and_deny(cluster: &mut Cluster, follower: ProcessId, meanwhile: impl FnOnce(&mut Cluster)) {
    let (backup, progress) = (cluster.back_up(follower), cluster.disk(follower).page().read().unwrap());
    cluster.write("a");
    meanwhile(cluster);
    cluster.lose_power(follower);
    cluster.disk(follower).restore(&backup);
    cluster.disk(follower).page().write(progress).unwrap();
    cluster.deniers.insert(follower);
    cluster.start(follower);
    cluster.run(3 * DEAD_AFTER_MS);
}

/// The third copy has only noted the write, and its leader fails.
#[test]
fn a_follower_that_denies_what_it_acknowledged_loses_no_write() {
    let mut cluster = Cluster::new(4, 1);
    let [leader, liar, third] = cluster.voters();
    cluster.lose(move |sent| sent.to == third && has_entries(sent));
    acknowledge_and_deny(&mut cluster, liar, |cluster| {
        cluster.lose(move |sent| sent.touches(leader));
    });
    assert!(read(&mut cluster, "a").is_err(), "the range answered without an acknowledged write");
    assert!(cluster.reported.contains(&Kind::ForkedRange));

    // No copy can tell which of the other two lies, so the range waits for operators.
    cluster.heal();
    cluster.crash(liar);
    cluster.run_until("it died", |it| it.map().is_dead(liar));
    cluster.amend(|charter| charter.members[usize::from(liar.0)].standing = Standing::Retired);
    cluster.run(10_000);
    cluster.assert_holds("a");
    assert!(!cluster.reported.contains(&Kind::WritesDropped));
}

/// The leader and the third copy cannot hear each other. The liar acknowledges a write to one, and denies it to the other.
fn fork_across_a_cut() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(3, 1);
    let [leader, liar, third] = cluster.voters();
    cluster.lose(move |sent| sent.touches(leader) && sent.touches(third));
    acknowledge_and_deny(&mut cluster, liar, |cluster| cluster.lose(move |sent| sent.touches(leader)));
    (cluster, leader)
}

/// The same, but approvers hear all three throughout. The liar just stops talking to the leader.
#[test]
fn a_liar_loses_no_write_while_its_two_peers_are_cut_off_from_each_other() {
    for place in [1, 2] {
        let mut cluster = Cluster::new(3, 1);
        let [leader, liar, third] = [0, place, 3 - place].map(|at| cluster.voters()[at]);
        cluster.lose(move |sent| sent.touches(leader) && sent.touches(third));
        acknowledge_and_deny(&mut cluster, liar, |cluster| {
            cluster.lose(move |sent| sent.touches(leader) && (sent.touches(third) || sent.touches(liar)))
        });
        cluster.run(30_000);
        assert_ne!(read(&mut cluster, "a"), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
        cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("forked") });
        assert!(cluster.await_result(0).is_err());
    }
}

#[test]
fn a_liar_loses_no_write_if_a_peer_that_went_on_alone_is_then_cut_off_from_all() {
    let (mut cluster, _) = fork_across_a_cut();
    assert_ne!(read(&mut cluster, "a"), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

/// Each honest copy has a router and two approvers on its side of a cut, and the liar reaches first one side and then
/// the other. To each, the other side looks like a lost site. Returns whether the first has acknowledged a write.
fn fork_across_a_partition(cluster: &mut Cluster) -> bool {
    let [leader, liar, _] = cluster.voters();
    let (approvers, routers) = (cluster.with_role(Role::Approver), cluster.with_role(Role::Router));
    let side = [leader, approvers[2], approvers[3], routers[1]];
    let is_across = move |sent: &Sent| side.contains(&sent.from.id) != side.contains(&sent.to);
    cluster.lose(move |it| if it.touches(liar) { !is_across(it) } else { is_across(it) });
    cluster.run(8_000);
    let (backup, progress) = (cluster.back_up(liar), cluster.disk(liar).page().read().unwrap());
    cluster.submit(1, Op::Set { key: bytes("a"), value: bytes("a") });
    let is_acknowledged = cluster.await_result(1).is_ok();
    cluster.lose(move |it| is_across(it) && (!it.touches(liar) || it.touches(leader)));
    cluster.lose_power(liar);
    cluster.disk(liar).restore(&backup);
    cluster.disk(liar).page().write(progress).unwrap();
    cluster.deniers.insert(liar);
    cluster.start(liar);
    cluster.run(3 * DEAD_AFTER_MS);
    is_acknowledged
}

/// The side that takes the write may go on only with the first placement.
#[test]
fn a_liar_loses_no_write_across_a_cut_that_parts_the_approvers_and_the_routers() {
    for (at, racks) in ["zzxy", "xxzz", "xyzz", "wxyz"].into_iter().enumerate() {
        let mut genesis = countersign_testbed::genesis(3, 3, 1);
        place_approvers(&mut genesis.charter, racks);
        let mut cluster = Cluster::found(genesis, 0);
        let is_acknowledged = fork_across_a_partition(&mut cluster);
        let is_absent = read(&mut cluster, "a") == Ok(Reply::One(Value::Nil));
        assert!(!(is_acknowledged && is_absent), "{racks}: an acknowledged write is gone");
        assert_eq!(is_acknowledged, at == 0, "{racks}");
    }
}

#[test]
fn copies_that_have_forked_keep_their_writes_and_report_that_when_they_meet() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, ..] = cluster.voters();
    cluster.has_rubber_stamps = true;
    assert!(fork_across_a_partition(&mut cluster));
    cluster.write("b");
    cluster.heal();
    cluster.run_until("it was reported", |it| it.reported.contains(&Kind::WritesDropped));
    cluster.settle();
    cluster.assert_holds("b");
    let is_kept =
        |(kind, detail): &(Kind, String)| *kind == Kind::WritesDropped && detail.contains("the key \"a\"");
    assert!(cluster.details.iter().any(is_kept), "{:?}", cluster.details);
    assert!(!cluster.disk(leader).contents(Space::Kept).is_empty());
}

/// The liar answers pings, and nothing else.
#[test]
fn a_follower_that_promises_nothing_holds_writes_up_for_under_two_seconds() {
    let mut cluster = Cluster::new(3, 1);
    let [.., liar] = cluster.voters();
    cluster.lose(move |sent| sent.from.id == liar && matches!(sent.message, Message::Replica(_)));
    for most_ms in [2_000, 100, 100] {
        let began_ms = cluster.now_ms();
        cluster.write("k");
        assert!(cluster.now_ms() - began_ms < most_ms);
        cluster.run(3_000);
    }
}

/// It takes notes without its disk, so the others need not go on without it, and a liar gains nothing by starving it.
#[test]
fn a_follower_that_lags_costs_a_round_trip_and_is_not_left_out() {
    let mut cluster = after_a_write(false);
    let [leader, other, slow] = cluster.voters();
    cluster.slow_logs.insert(slow);
    cluster.write("k");
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("again") });
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(0), Some(Ok(Reply::One(Value::Ok))));
    let is_note =
        |sent: &Sent| bodies(sent).iter().any(|it| matches!(it, Body::Raft(RaftMessage::Answer(_))));
    cluster.history.clear();
    cluster.write("k");
    let notes = cluster.history.iter().filter(|sent| is_note(sent));
    assert_eq!(
        BTreeSet::from_iter(notes.map(|it| (it.from.id, it.to))),
        [(slow, leader), (slow, other)].into()
    );
}

fn after_a_write(sends_early: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.sends_early = sends_early;
    let voters @ [leader, ..] = cluster.voters();
    voters.into_iter().for_each(|node| cluster.restart(node));
    cluster.run_until("its first voter led", |it| it.copy(leader, FIRST).is_some_and(|copy| copy.leads));
    cluster.run(500);
    cluster.write("k");
    cluster.deliver_all();
    cluster.history.clear();
    cluster
}

/// In a large cluster: the entry and a reply for each follower, and a promise each way between them.
#[test]
fn a_write_takes_six_notes() {
    let mut cluster = after_a_write(false);
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("again") });
    cluster.deliver_all();
    let notes: usize = cluster.history.iter().map(|sent| bodies(sent).len()).sum();
    assert_eq!((cluster.poll_result(0), notes), (Some(Ok(Reply::One(Value::Ok))), 6));
}

/// In a small cluster. Until its own sync ends, a crash could take the entry from the leader, so no one may promise it.
#[test]
fn followers_sync_a_write_while_its_leader_does_and_say_nothing_until_it_has() {
    let mut cluster = after_a_write(true);
    let [leader, followers @ ..] = cluster.voters();
    let notes = |cluster: &Cluster| cluster.history.iter().map(|sent| bodies(sent).len()).sum::<usize>();

    cluster.slow_logs.insert(leader);
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("again") });
    cluster.run(40);
    assert_eq!((cluster.poll_result(0), notes(&cluster)), (None, 2));
    // The followers need no further sync.
    cluster.slow_logs = followers.into();
    cluster.run(40);
    assert_eq!((cluster.poll_result(0), notes(&cluster)), (Some(Ok(Reply::One(Value::Ok))), 8));
}

/// In a small cluster. Only the first write waits for a timer, since the clock stands still for the next.
#[test]
fn a_write_waits_for_the_disk_of_one_follower_and_not_for_both() {
    for (slow, result) in [(1, Some(Ok(Reply::One(Value::Ok)))), (2, None)] {
        let mut cluster = after_a_write(true);
        cluster.slow_logs.insert(cluster.voters()[1]);
        let began_ms = cluster.now_ms();
        cluster.write("k");
        assert!(cluster.now_ms() - began_ms <= 3 * TICK_MS);
        cluster.slow_logs = cluster.voters()[1..=slow].iter().copied().collect();
        cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("again") });
        cluster.deliver_all();
        assert_eq!(cluster.poll_result(0), result);
    }
}

#[test]
fn any_one_failure_holds_writes_up_for_under_a_second() {
    for (place, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::new(3, 1);
        cluster.run(10_000);
        cluster.write("k");
        let (failed, began_ms) = (cluster.voters()[place], cluster.now_ms());
        cluster.crash(failed);
        cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("again") });
        while cluster.poll_result(0).map(Result::unwrap).is_none() {
            // A machine that runs refuses each new link to the process.
            let peers = [cluster.voters().to_vec(), cluster.with_role(Role::Router)].concat();
            peers.into_iter().filter(|_| is_killed).for_each(|peer| cluster.close_link(peer, failed));
            cluster.run(20);
        }
        println!("voter {place}, killed: {is_killed}: {} ms", cluster.now_ms() - began_ms);
        assert!(cluster.now_ms() - began_ms < 1_000);
    }
}
