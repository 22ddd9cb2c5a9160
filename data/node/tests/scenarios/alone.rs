//! When a node goes on without a peer, and when it must not.

use countersign_types::command::{Command, Op};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::health::{HealthMessage, LEASE_MS};
use countersign_types::{Message, Millis, Peer, ProcessId, Role};

use crate::claims::is_claim;
use crate::cluster::{Cluster, Sent, bytes, found};

fn three() -> (Cluster, [ProcessId; 3]) {
    let cluster = Cluster::new(3, 1);
    let voters = cluster.voters();
    (cluster, voters)
}

fn is_without(cluster: &Cluster, node: ProcessId, peer: ProcessId) -> bool {
    cluster.node(node).unwrap().is_without(peer)
}

/// How long it is until `node` goes on without `peer`.
#[track_caller]
fn time_to_leave(cluster: &mut Cluster, node: ProcessId, peer: ProcessId) -> Millis {
    let began_ms = cluster.now_ms();
    cluster.run_until("it went on alone", |it| is_without(it, node, peer));
    cluster.now_ms() - began_ms
}

#[track_caller]
fn assert_stays_with(cluster: &mut Cluster, node: ProcessId, peer: ProcessId, span_ms: Millis) {
    for _ in 0..span_ms / TICK_MS {
        cluster.run(TICK_MS);
        assert!(!is_without(cluster, node, peer));
    }
}

#[test]
fn a_node_goes_on_without_a_silent_peer_until_that_is_back() {
    let (mut cluster, [a, b, c]) = three();
    cluster.crash(c);
    assert!((400..=520).contains(&time_to_leave(&mut cluster, b, c)));
    assert!(!is_without(&cluster, b, a));
    cluster.start(c);
    cluster.run(300);
    assert!(!is_without(&cluster, a, c) && !is_without(&cluster, b, c));
}

#[test]
fn a_refused_link_spares_the_wait_for_silence_and_a_closed_one_does_not() {
    for (closings, expected_ms) in [(1, 400..=520), (2, 200..=240)] {
        let (mut cluster, [_, b, c]) = three();
        cluster.crash(c);
        (0..closings).for_each(|_| cluster.close_link(b, c));
        let took_ms = time_to_leave(&mut cluster, b, c);
        assert!(expected_ms.contains(&took_ms), "{took_ms} ms after {closings}");
    }
}

/// Both routers hold leases as the node is killed. Its peers and the first so many routers see their links close.
fn kill(cluster: &mut Cluster, victim: ProcessId, routers: usize) {
    cluster.write("k");
    for router in 0..2 {
        assert_eq!(cluster.ask(router, Command::One(Op::Get { key: bytes("k") })), found("k"));
    }
    cluster.crash(victim);
    let peers = cluster.with_role(Role::Node).repeat(2);
    let told = peers.into_iter().chain(cluster.with_role(Role::Router).into_iter().take(routers));
    told.for_each(|process| cluster.close_link(process, victim));
    cluster.deliver_all();
}

#[test]
fn a_range_goes_on_without_a_killed_node_before_the_next_tick() {
    for at in 0..3 {
        let (mut cluster, voters) = three();
        kill(&mut cluster, voters[at], 2);
        cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("later") });
        cluster.deliver_all();
        assert!(matches!(cluster.poll_result(0), Some(Ok(_))), "voter {at}");
        cluster.submit(1, Op::Get { key: bytes("k") });
        cluster.deliver_all();
        assert_eq!(cluster.poll_result(1), Some(found("later")));
    }
}

#[test]
fn but_it_waits_out_the_lease_of_a_router_that_may_still_hear_that_node() {
    let (mut cluster, [_, b, c]) = three();
    kill(&mut cluster, c, 1);
    assert!(time_to_leave(&mut cluster, b, c) >= LEASE_MS);
}

#[test]
fn no_one_elses_word_puts_out_a_peer_that_is_only_late() {
    let (mut cluster, [a, b, c]) = three();
    let router = Peer { id: cluster.with_role(Role::Router)[0], guest: 1 };
    let unreached = HealthMessage::Unreached { router: router.id, node: c };
    cluster.deliver_again(&[Sent { from: a.into(), to: c, message: unreached.into() }]);
    cluster.deliver_again(&[Sent { from: router, to: b, message: ClientMessage::Unreachable(c).into() }]);
    cluster.stall(&[c], 380, |it| assert!(!is_without(it, b, c)));
    assert!(cluster.node(c).unwrap().isolation().on_probation);
    assert_stays_with(&mut cluster, b, c, 2_000);
}

#[test]
fn a_node_that_was_cut_off_from_all_waits_for_its_peer_though_its_leader_reaches_it_first() {
    // After the longer cut it is out of touch as well.
    for cut_ms in [1_500, 8_000] {
        let (mut cluster, [a, b, c]) = three();
        cluster.lose(move |sent| sent.touches(b));
        assert_stays_with(&mut cluster, b, c, cut_ms);
        assert!(is_without(&cluster, c, b));
        cluster.lose(move |sent| sent.touches(b) && !sent.touches(a));
        assert_stays_with(&mut cluster, b, c, 3_000);
    }
}

#[test]
fn a_node_that_has_failed_itself_waits_for_as_long_as_approvers_hear_the_peer_that_left_it_out() {
    for is_peer_down in [true, false] {
        for fail in [|it: &mut Cluster, node| it.restart(node), |it: &mut Cluster, _| it.paused.clear()] {
            let (mut cluster, [_, b, c]) = three();
            cluster.paused.insert(b);
            cluster.write("k");
            cluster.lose(move |sent| sent.touches(c) && (is_peer_down || sent.touches(b)));
            fail(&mut cluster, b);
            cluster.paused.clear();
            if is_peer_down {
                let took_ms = time_to_leave(&mut cluster, b, c);
                assert!((1_000..2_000).contains(&took_ms), "{took_ms} ms");
            } else {
                assert_stays_with(&mut cluster, b, c, 30_000);
            }
        }
    }
}

#[test]
fn a_failure_is_forgotten_once_the_two_have_met() {
    let (mut cluster, [_, b, c]) = three();
    cluster.stall(&[b], 1_000, |_| {});
    cluster.run(300);
    cluster.crash(c);
    assert!(time_to_leave(&mut cluster, b, c) <= 520);
}

#[test]
fn a_node_stops_only_once_its_peers_no_longer_wait_for_it() {
    let (mut cluster, [a, b, c]) = three();
    cluster.begin_shutdown(c);
    cluster.run_until("it could stop", |it| it.node(c).unwrap().can_stop());
    assert!(is_without(&cluster, a, c) && is_without(&cluster, b, c));
}

#[test]
fn a_slow_node_sits_out_but_two_slow_nodes_never_go_on_without_each_other() {
    let (mut cluster, [a, b, c]) = three();
    (0..30).for_each(|_| cluster.stall(&[c], 100, |_| {}));
    assert!(is_without(&cluster, a, c) && is_without(&cluster, b, c));

    // Slowness is judged against the usual peer, so most must be quick.
    let mut cluster = Cluster::new(8, 64);
    let [a, b, c] = cluster.voters();
    for _ in 0..100 {
        cluster.stall(&[b, c], 100, |_| {});
        assert!(!(is_without(&cluster, b, c) && is_without(&cluster, c, b)));
    }
    assert!(!is_without(&cluster, b, c) && !is_without(&cluster, c, b) && !is_without(&cluster, b, a));
    assert!(is_without(&cluster, a, b) && is_without(&cluster, a, c));
}

/// A lying leader can stall a follower's disk with its entries.
#[test]
fn a_node_whose_disk_has_stalled_is_not_left_out_and_holds_up_no_request() {
    let (mut cluster, [a, b, c]) = three();
    cluster.slow_logs.insert(c);
    for round in 0..20 {
        let began_ms = cluster.now_ms();
        cluster.write("k");
        cluster.assert_holds("k");
        assert!(cluster.now_ms() - began_ms <= if round < 10 { 100 } else { 40 });
        assert_stays_with(&mut cluster, b, c, 100);
        assert!(!is_without(&cluster, a, c));
    }
    assert!(cluster.router(0).counters().reads_through_log <= 1);
}

#[test]
fn a_node_whose_disk_has_stalled_leaves_no_one_out() {
    let (mut cluster, [_, b, c]) = three();
    cluster.slow_logs.insert(b);
    cluster.write("k");
    cluster.run(1_000);
    // Its claim would keep the other from going on without it.
    cluster.lose(move |it| match &it.message {
        Message::Health(HealthMessage::Claims(claims)) => it.from.id == b && claims.peers.contains_key(&c),
        _ => false,
    });
    cluster.restart(c);
    assert_stays_with(&mut cluster, b, c, 8_000);
    assert!(cluster.lost.is_empty(), "it claimed a sound peer");
}

/// The peer's claim would outrank its own, so approvers get none.
#[test]
fn nor_does_it_claim_a_peer_that_has_yet_to_claim_it() {
    let (mut cluster, [_, b, c]) = three();
    cluster.run(5_000);
    cluster.slow_logs.insert(b);
    cluster.write("k");
    cluster.run(1_000);
    cluster.lose(move |it| match &it.message {
        Message::Health(HealthMessage::Claims(claims)) => it.from.id == c || claims.peers.contains_key(&c),
        _ => false,
    });
    cluster.restart(c);
    assert_stays_with(&mut cluster, b, c, 12_000);
    assert!(cluster.lost.iter().all(|it| it.from.id != b), "it claimed a sound peer");
}

#[test]
fn a_node_that_has_failed_itself_waits_five_seconds_for_a_peer_that_approvers_hear_and_that_makes_no_claim() {
    let (mut cluster, [_, b, c]) = three();
    cluster.run(5_000);
    cluster.lose(move |it| it.touches(c) && (it.touches(b) || is_claim(it)));
    cluster.restart(b);
    let waited_ms = time_to_leave(&mut cluster, b, c);
    assert!((4_000..5_600).contains(&waited_ms), "{waited_ms} ms");
}

/// A claim by the peer would hold it back too, so approvers get none.
#[test]
fn so_does_one_that_was_cut_off_from_all() {
    let (mut cluster, [_, b, c]) = three();
    cluster.run(5_000);
    cluster.lose(move |it| it.touches(b) || (it.touches(c) && is_claim(it)));
    cluster.run(1_000);
    cluster.lose(move |it| it.touches(c) && (it.touches(b) || is_claim(it)));
    let waited_ms = time_to_leave(&mut cluster, b, c);
    assert!((4_000..5_600).contains(&waited_ms), "{waited_ms} ms");
}

#[test]
fn a_peer_that_cannot_record_a_start_is_not_waited_for() {
    let (mut cluster, [_, b, c]) = three();
    cluster.lose(move |sent| {
        sent.touches(c) && matches!(sent.message, Message::Health(HealthMessage::NewStart(_)))
    });
    cluster.restart(c);
    time_to_leave(&mut cluster, b, c);
    cluster.heal();
    cluster.run_until("it was back", |it| !is_without(it, b, c));
}
