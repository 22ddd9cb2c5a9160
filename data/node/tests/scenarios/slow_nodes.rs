//! A node that runs, but seldom.

use countersign_types::command::Op;
use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Bytes, Message, ProcessId, Role};

use crate::cluster::{Cluster, FIRST, Sent};
use crate::congestion::Queues;

const NODE: ProcessId = ProcessId(0);

fn led(cluster: &Cluster) -> usize {
    cluster.node(NODE).unwrap().copies().filter(|copy| copy.leads).count()
}

#[test]
fn a_node_that_stutters_hands_over_five_thousand_ranges_within_five_seconds() {
    let mut cluster = Cluster::new(3, 15_000);
    assert_eq!(led(&cluster), 5_000);
    let copies = cluster.node(NODE).unwrap().copies().filter(|copy| copy.leads && copy.shape.range.0 > 0);
    let mut keys: Vec<_> = copies.map(|copy| copy.shape.span.start.clone()).collect();
    let mut write = |cluster: &mut Cluster| {
        let key = keys.pop().unwrap();
        cluster.submit(0, Op::Set { value: key.clone(), key });
    };

    let began_ms = cluster.now_ms();
    while led(&cluster) > 0 {
        write(&mut cluster);
        cluster.stall(&[NODE], 200, |_| {});
        assert!(cluster.now_ms() - began_ms <= 5_000, "it still leads {} ranges", led(&cluster));
    }

    // The others wait for its promises until they have listed it to routers as sitting out. The router has yet to learn who
    // leads these ranges now, and must not wait for the node to tell it.
    (0..2).for_each(|_| cluster.stall(&[NODE], 200, |_| {}));
    assert!(cluster.now_ms() - began_ms <= 5_000);
    std::iter::from_fn(|| cluster.poll_result(0)).for_each(|result| assert!(result.is_ok(), "{result:?}"));
    for _ in 0..5 {
        write(&mut cluster);
        cluster.stall(&[NODE], 200, |cluster| assert!(cluster.poll_result(0).is_some_and(|it| it.is_ok())));
        assert_eq!(led(&cluster), 0);
    }
}

#[test]
fn one_pause_moves_no_leader_for_long_but_a_pause_in_every_few_seconds_does() {
    let mut cluster = Cluster::new(3, 6);
    let usual = led(&cluster);
    let mut led_after_a_pause = || {
        cluster.stall(&[NODE], 1_000, |_| {});
        cluster.run(3_000);
        led(&cluster)
    };
    assert_eq!([(); 4].map(|()| led_after_a_pause()), [usual, 0, 0, 0]);
    cluster.run_until("it leads again", |cluster| led(cluster) == usual);
}

#[test]
fn requests_wait_for_a_voter_that_keeps_pausing_when_the_third_is_lost() {
    for (pause_ms, awake_ms) in [(500, 40), (900, 40), (500, 0)] {
        let mut cluster = Cluster::new(3, 6);
        let copies = cluster.node(NODE).unwrap().copies();
        let keys: Vec<_> =
            copies.map(|copy| Bytes::from([&copy.shape.span.start[..], b"k"].concat())).collect();
        let mut sent = 0;
        cluster.crash(ProcessId(2));
        for _ in 0..12 {
            cluster.stall(&[NODE], 0, |cluster| {
                for key in keys.iter().cycle().take(pause_ms / 20).cloned() {
                    cluster.submit(0, Op::Get { key: key.clone() });
                    cluster.submit(0, Op::Set { value: key.clone(), key });
                    cluster.run(20);
                    sent += 2;
                }
            });
            cluster.run(awake_ms);
        }
        cluster.run(4_000);
        let results = Vec::from_iter(std::iter::from_fn(|| cluster.poll_result(0)));
        let failed = results.iter().filter(|result| result.is_err()).count();
        assert_eq!((results.len(), failed), (sent, 0), "pauses of {pause_ms} ms");
    }
}

#[test]
fn a_path_that_fails_once_a_minute_stops_moving_leaders() {
    let mut cluster = Cluster::new(3, 1);
    let ([node, other, _], router) = (cluster.voters(), cluster.with_role(Role::Router)[0]);
    let mut term_after_a_minute = || {
        let began_ms = cluster.now_ms();
        cluster.lose(move |sent| sent.touches(node) && sent.touches(router));
        cluster.write("a");
        cluster.heal();
        cluster.run(began_ms + 60_000 - cluster.now_ms());
        cluster.copy(other, FIRST).unwrap().term
    };
    let terms = [(); 10].map(|()| term_after_a_minute());
    assert_eq!(terms[9], terms[8], "leaders still move: {terms:?}");
}

/// Either would be held up by the other, and hand the range back.
#[test]
fn a_slow_leader_keeps_the_lead_for_as_long_as_the_other_voters_miss_each_other() {
    let mut cluster = Cluster::new(3, 1);
    let [slow, b, c] = cluster.voters();
    let stutter = |cluster: &mut Cluster, is_cut: bool| {
        let is_lost = move |sent: &Sent| is_cut && sent.touches(b) && sent.touches(c);
        for _ in 0..40 {
            cluster.lose(is_lost);
            cluster.write("k");
            cluster.run(200);
            cluster.lose(move |sent| is_lost(sent) || sent.to == slow);
            cluster.paused.insert(slow);
            cluster.run(60);
            cluster.paused.clear();
            let waiting = Vec::from_iter(cluster.lost.drain(..).filter(|sent| !is_lost(sent)));
            cluster.lose(is_lost);
            cluster.deliver_again(&waiting);
        }
    };
    cluster.lose(move |sent| sent.touches(b) && sent.touches(c));
    cluster.run(3_000);
    let term = cluster.copy(slow, FIRST).unwrap().term;
    stutter(&mut cluster, true);
    assert!(cluster.node(slow).unwrap().isolation().on_probation);
    let copy = cluster.copy(slow, FIRST).unwrap();
    assert_eq!((copy.leads, copy.term), (true, term));

    stutter(&mut cluster, false);
    assert!(!cluster.copy(slow, FIRST).unwrap().leads);
}

#[test]
fn a_repair_ends_although_both_surviving_voters_sit_out() {
    let mut cluster = Cluster::new(8, 280);
    let (slow, lost) = ([NODE, ProcessId(1)], ProcessId(2));
    let copies = cluster.node(lost).unwrap().copies().map(|copy| copy.shape);
    let shared = copies.filter(|shape| slow.iter().all(|&node| shape.has_voter(node)));
    let keys = Vec::from_iter(shared.map(|shape| Bytes::from([&shape.span.start[..], b"k"].concat())));
    assert!(!keys.is_empty());
    let stutter =
        |cluster: &mut Cluster, seconds| (0..10 * seconds).for_each(|_| cluster.stall(&slow, 80, |_| {}));
    stutter(&mut cluster, 6);
    assert_eq!(led(&cluster), 0);

    cluster.crash(lost);
    stutter(&mut cluster, 12);
    assert!(cluster.map().is_dead(lost) && cluster.map().degraded().len() == 0, "a repair is stuck");
    keys.iter().for_each(|key| cluster.submit(0, Op::Set { key: key.clone(), value: key.clone() }));
    stutter(&mut cluster, 2);
    let written = std::iter::from_fn(|| cluster.poll_result(0)).filter(Result::is_ok);
    assert_eq!(written.count(), keys.len());
}

fn empty_a_node_beside_two_approvers() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let [_, emptied, _] = cluster.voters();
    cluster.write("a");
    cluster.with_role(Role::Approver)[..2].iter().for_each(|&id| cluster.crash(id));
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.run(3_000);
    cluster.start(emptied);
    cluster.run(10_000);
    cluster
}

#[test]
#[should_panic(expected = "b cannot be written")]
fn known_issue_an_emptied_node_needs_no_third_approver() {
    empty_a_node_beside_two_approvers().write("b");
}

#[test]
fn an_emptied_node_goes_on_once_a_third_approver_is_back() {
    let mut cluster = empty_a_node_beside_two_approvers();
    cluster.start(cluster.with_role(Role::Approver)[0]);
    cluster.run(5_000);
    cluster.write("b");
    cluster.assert_holds("a");
}

/// Only the slow voter can tell the emptied one what it has promised, so it must be asked though it sits out.
#[test]
fn an_emptied_node_recovers_beside_a_voter_that_sits_out() {
    let mut cluster = Cluster::new(3, 6);
    let (emptied, mut queues) = (ProcessId(1), Queues::around(NODE));
    let mut run = |cluster: &mut Cluster, length_ms| {
        cluster.lose(|sent| sent.to == NODE && sent.from.id.0 < 3);
        for _ in 0..length_ms / TICK_MS {
            cluster.submit(0, Op::Set { key: "k".into(), value: "v".into() });
            cluster.run(TICK_MS);
            queues.pass_on(cluster, |_, _, _| 150);
        }
    };
    run(&mut cluster, 5_000);
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    run(&mut cluster, 1_000);
    cluster.start(emptied);
    cluster.stall(&[NODE], 3_000, |_| {});
    run(&mut cluster, 15_000);
    assert_eq!(cluster.node(emptied).unwrap().copies().filter(|copy| copy.ready).count(), 6);
}

/// Checking their signatures would take all its time, and the grant that it needs would wait behind them.
#[test]
fn a_starved_node_collects_only_the_deposits_of_a_peer_that_it_must_go_on_without() {
    let mut cluster = Cluster::new(3, 6);
    let lost = ProcessId(2);
    let submit = |cluster: &mut Cluster| cluster.submit(0, Op::Set { key: "k".into(), value: "v".into() });
    let starve = |cluster: &mut Cluster, seconds| {
        for _ in 0..5 * seconds {
            submit(cluster);
            cluster.stall(&[NODE], 180, |_| {});
        }
    };
    starve(&mut cluster, 5);
    cluster.lose(|sent| matches!(sent.message, Message::Health(HealthMessage::Parcels(_))));
    for _ in 0..1_000 / TICK_MS {
        submit(&mut cluster);
        cluster.run(TICK_MS);
    }
    assert!(cluster.node(lost).unwrap().is_without(NODE));
    assert_eq!(cluster.lost.len(), 0, "it is sent parcels");
    cluster.crash(lost);
    starve(&mut cluster, 3);
    assert!(cluster.node(NODE).unwrap().is_without(lost));
}
