//! A copy whose writes a vouch has given up stops no range, whenever it returns.

use countersign_types::command::Op;
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::Body;
use countersign_types::{Message, ProcessId, Role};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::altered::bodies;
use crate::cluster::{Cluster, Sent, bytes, found};
use crate::moves::has_entries;

/// Approvers keep nothing of some writes, so one vouch drops them. Their keeper is down, and the restored node has yet to start.
fn lose_writes(places: [usize; 3]) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let cast @ [restored, keeper, down] = places.map(|at| cluster.voters()[at]);
    cluster.set("k", "before");
    let others = [&cluster.with_role(Role::Approver)[..], &[down]].concat();
    others.iter().for_each(|&id| cluster.crash(id));
    cluster.has_rubber_stamps = true;
    let backup = cluster.back_up(restored);
    ["lost", "lost too", "lost as well"].into_iter().for_each(|value| cluster.set("k", value));
    cluster.run(1_500);
    [keeper, restored].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(restored).restore(&backup);
    cluster.heal();
    others.iter().for_each(|&id| cluster.start(id));
    (cluster, cast)
}

fn is_receipt(sent: &Sent) -> bool {
    matches!(sent.message, Message::Health(HealthMessage::Deposited(_)))
}

fn is_pong(sent: &Sent) -> bool {
    matches!(sent.message, Message::Health(HealthMessage::Pong { .. }))
}

/// The range either has the writes again, or says that it has dropped them.
#[track_caller]
fn assert_goes_on(cluster: &mut Cluster) {
    cluster.heal();
    cluster.settle();
    cluster.write("after");
    cluster.run(3_000);
    cluster.submit(0, Op::Get { key: bytes("k") });
    let value = cluster.await_result(0);
    let is_dropped = cluster.reported.contains(&Kind::WritesDropped);
    assert_eq!(value, found(if is_dropped { "before" } else { "lost as well" }), "{:?}", cluster.details);
}

/// The keeper returns when only one of the others has its deposit held. The last one's receipts come before it lets the
/// keeper back, or after that.
fn return_between_two_deposits(are_receipts_first: bool) {
    let (mut cluster, [restored, keeper, down]) = lose_writes([0, 1, 2]);
    let is_receipt = move |it: &Sent| it.to == down && is_receipt(it);
    let is_pong = move |it: &Sent| (it.from.id, it.to) == (keeper, down) && is_pong(it);
    cluster.lose(move |it| is_receipt(it) || is_pong(it));
    cluster.start_on_operators_word(restored);
    cluster.run(4_000);
    cluster.start(keeper);
    cluster.run(100);
    cluster.lose(move |it| if are_receipts_first { is_pong(it) } else { is_receipt(it) });
    cluster.run(400);
    assert_goes_on(&mut cluster);
}

#[test]
fn a_copy_with_dropped_writes_that_returns_while_a_deposit_is_on_its_way_is_refilled() {
    return_between_two_deposits(true);
}

#[test]
fn so_is_one_that_is_let_back_before_the_deposit_is_held() {
    return_between_two_deposits(false);
}

/// The other gets the opening only after the keeper's claim, and the leader has yet to hear the keeper.
#[test]
fn so_is_one_that_returns_when_the_opening_has_reached_only_the_leader() {
    let (mut cluster, [restored, keeper, down]) = lose_writes([0, 1, 2]);
    cluster.lose(has_entries);
    cluster.start_on_operators_word(restored);
    cluster.run(4_000);
    let leads = |node| cluster.node(node).unwrap().copies().any(|it| it.leads);
    let leader = [restored, down].into_iter().find(|&node| leads(node)).unwrap();
    let is_cut = move |it: &Sent| it.touches(leader) && it.touches(keeper);
    cluster.lose(move |it| is_cut(it) || has_entries(it));
    cluster.start(keeper);
    cluster.run(200);
    cluster.lose(is_cut);
    cluster.run(400);
    assert_goes_on(&mut cluster);
}

/// Around its return, each kind of message to each node is held up now and then. A read that has been answered meanwhile stands.
#[test]
fn so_is_one_that_returns_at_any_moment() {
    let kinds: [fn(&Sent) -> bool; 4] =
        [is_receipt, is_pong, has_entries, |it| matches!(it.message, Message::Replica(_))];
    for seed in 0..60 {
        println!("seed {seed}");
        let (mut random, mut places) = (Random::seed_from_u64(seed), [0, 1, 2]);
        places.shuffle(&mut random);
        let (mut cluster, cast @ [restored, keeper, down]) = lose_writes(places);
        cluster.start(restored);
        cluster.run(3_000);
        cluster.vouch_for(restored);
        let leads = |it: &Cluster, node| it.node(node).unwrap().copies().any(|it| it.leads);
        cluster.run_until("one led", |it| leads(it, restored) || leads(it, down));
        let returns_at = random.random_range(0..3);
        cluster.submit(1, Op::Get { key: bytes("k") });
        for step in 0..8 {
            (step == returns_at).then(|| cluster.start(keeper));
            let held =
                [(); 4].map(|()| (*kinds.choose(&mut random).unwrap(), *cast.choose(&mut random).unwrap()));
            let is_held = move |it: &Sent| held.iter().any(|(is_kind, to)| it.to == *to && is_kind(it));
            cluster.lose(is_held);
            let due = Vec::from_iter(cluster.lost.extract_if(.., |it| !is_held(it)));
            cluster.deliver_again(&due);
            cluster.run(TICK_MS * random.random_range(1..8));
        }
        assert_goes_on(&mut cluster);
        assert!(
            cluster.await_result(1) != found("before") || cluster.reported.contains(&Kind::WritesDropped)
        );
    }
}

/// The follower does not learn of that before the keeper's claim has made it begin a new term.
fn return_as_the_leader_alone_has_passed() -> Cluster {
    let (mut cluster, [restored, keeper, down]) = lose_writes([0, 1, 2]);
    let has_commit = |it: &Body| matches!(it, Body::Raft(RaftMessage::Append(slice)) if slice.commit >= slice.after.index && slice.after.term > 100);
    cluster.lose(move |sent| bodies(sent).iter().any(has_commit));
    cluster.lost.clear();
    cluster.start_on_operators_word(restored);
    cluster.run_until("a leader passed", |it| !it.lost.is_empty());
    cluster.lose(move |it| {
        it.touches(restored) && it.touches(down) && matches!(it.message, Message::Replica(_))
    });
    cluster.start(keeper);
    cluster.run(2_000);
    cluster.heal();
    cluster
}

#[test]
#[should_panic(expected = "it never happened that every range settled")]
fn known_issue_so_is_one_that_returns_as_the_leader_alone_has_passed_the_opening() {
    assert_goes_on(&mut return_as_the_leader_alone_has_passed());
}

#[test]
fn stopping_it_for_a_second_vouch_ends_that() {
    let mut cluster = return_as_the_leader_alone_has_passed();
    let keeper = cluster.voters()[1];
    cluster.stop(keeper);
    cluster.run(10_000);
    cluster.sign_for_missing_writes();
    cluster.write("c");
    cluster.start(keeper);
    assert_goes_on(&mut cluster);
}
