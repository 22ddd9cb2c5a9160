//! More work than nodes can do.

use std::collections::VecDeque;

use countersign_router::DEADLINE_MS;
use countersign_types::command::{Command, Op};
use countersign_types::wire::client::{Outcome, Response};
use countersign_types::{Bytes, Failure, Millis};

use crate::rig::{OK, Rig, done, get, set};

#[test]
fn a_burst_larger_than_the_window_is_served_in_full() {
    let mut rig = Rig::new();
    (0..50_000).for_each(|_| _ = rig.submit(get("k")));
    let mut batches = 0;
    while let Some(batch) = rig.sent().pop() {
        batches += 1;
        rig.answer(&batch, &done(OK));
    }
    assert!(batches > 1);
    assert_eq!(rig.results().iter().filter(|(_, result)| result.is_ok()).count(), 50_000);
}

#[test]
fn at_ten_times_the_load_goodput_holds_and_recovery_is_prompt() {
    const SERVED_PER_TICK: usize = 500;
    let mut rig = Rig::new();
    let [node, ..] = rig.voters("k");
    let mut at_node = VecDeque::new();
    // Returns the results of `ticks` ticks, as counts of replies and refusals.
    let mut run = |rig: &mut Rig, ticks: usize, offered: usize| {
        for _ in 0..ticks {
            (0..offered).for_each(|_| _ = rig.submit(set("k")));
            at_node.extend(rig.sent().into_iter().flat_map(|batch| batch.requests));
            let served = at_node.drain(..SERVED_PER_TICK.min(at_node.len()));
            rig.respond_all(node, served.map(|r| Response { number: r.number, outcome: done(OK) }).collect());
            rig.wait(20);
        }
        let (good, refused): (Vec<_>, Vec<_>) = rig.results().into_iter().partition(|(_, r)| r.is_ok());
        assert!(refused.iter().all(|(_, result)| *result == Err(Failure::Overloaded)));
        (good.len(), refused.len())
    };
    for _ in 0..10 {
        assert_eq!(run(&mut rig, 25, 10 * SERVED_PER_TICK).0, 25 * SERVED_PER_TICK);
        assert!(rig.router.unsettled() < 100_000);
    }
    run(&mut rig, 50, SERVED_PER_TICK / 10);
    assert_eq!(run(&mut rig, 25, SERVED_PER_TICK / 10), (25 * SERVED_PER_TICK / 10, 0));
    assert_eq!(rig.router.counters().timeouts, 0);
}

#[test]
fn a_step_that_frees_locks_passes_a_queue_that_refuses_new_work() {
    let mut rig = Rig::new();
    (0..20_000).for_each(|_| _ = rig.submit(set("k")));
    let window = rig.sent().remove(0);
    rig.wait(260);
    let new = rig.submit(set("k"));
    assert_eq!(rig.results(), [(new, Err(Failure::Overloaded))]);

    rig.router.submit_within(rig.now, u64::MAX, set("k"), DEADLINE_MS, true);
    rig.respond(window.to, window.requests[0].number, done(OK));
    let (node, number) = rig.only_request();
    rig.respond(node, number, done(OK));
    assert_eq!(rig.results(), [(0, Ok(OK)), (u64::MAX, Ok(OK))]);
}

#[test]
fn a_stuck_node_leaves_room_for_the_others() {
    let mut rig = Rig::new();
    let [stuck, ..] = rig.voters("k");
    let value = Bytes::from(vec![0; 1 << 20]);
    let large = |key: &str| Command::One(Op::Set { key: key.to_owned().into(), value: value.clone() });
    (0..1_000).for_each(|_| _ = rig.submit(large("k")));
    assert!(rig.results().len() >= 1_000 - 128, "it may hold at most half of 256 MiB");
    assert!(rig.sent()[0].requests.len() <= 6);

    let other = &rig.keys_led_by(|node| node != stuck)[0];
    let tag = rig.submit(large(other));
    let (node, number) = rig.only_request();
    rig.respond(node, number, done(OK));
    assert_eq!(rig.results(), [(tag, Ok(OK))]);
}

/// Submits `count` writes to a node that refuses them all for `duration`.
fn refused_for(count: usize, duration: Millis) -> Rig {
    let mut rig = Rig::new();
    (0..count).for_each(|_| _ = rig.submit(set("k")));
    while rig.now.steady_ms < duration {
        rig.sent().iter().for_each(|batch| rig.refuse(batch, &Outcome::Overloaded));
        rig.wait(20);
    }
    rig
}

#[test]
fn a_brief_refusal_by_a_node_is_hidden_and_a_lasting_one_passed_on() {
    assert_eq!(refused_for(1_000, 600).results(), []);
    let results = refused_for(1_000, 800).results();
    assert!(results.len() >= 1_000 - 256);
    assert!(results.iter().all(|(_, result)| *result == Err(Failure::Overloaded)));
}

#[test]
fn a_refused_request_rests_and_returns_to_its_node_with_its_number() {
    let mut rig = Rig::new();
    rig.submit(set("k"));
    let (node, number) = rig.only_request();
    rig.respond(node, number, Outcome::Overloaded);
    rig.wait(40);
    assert_eq!(rig.only_request(), (node, number));
}

#[test]
fn a_few_requests_wait_for_a_slow_node_until_their_deadline() {
    assert_eq!(refused_for(1, DEADLINE_MS - 20).results(), []);
    assert_eq!(refused_for(1, DEADLINE_MS).results(), [(0, Err(Failure::Overloaded))]);

    let mut rig = Rig::new();
    let value = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..50 {
        rig.submit(Command::One(Op::Set { key: "k".into(), value: value.clone() }));
        rig.wait(20);
    }
    assert_eq!(rig.results(), []);
}

#[test]
fn a_full_node_saturates_the_router_unless_only_others_are_answering() {
    let mut rig = Rig::new();
    let [full, ..] = rig.voters("k");
    (0..20_000).for_each(|_| _ = rig.submit(get("k")));
    let batch = rig.sent().remove(0);
    assert!(rig.router.is_saturated());

    rig.submit(get(&rig.keys_led_by(|node| node != full)[0]));
    let (other, number) = rig.only_request();
    rig.respond(other, number, done(OK));
    assert!(!rig.router.is_saturated(), "a stuck node must not hold up commands for another");

    rig.answer(&batch, &done(OK));
    assert!(rig.router.is_saturated());
    while let Some(batch) = rig.sent().pop() {
        rig.answer(&batch, &done(OK));
    }
    assert!(!rig.router.is_saturated());
}

/// Has the node answer one write after `delay_ms`.
fn answer_after(rig: &mut Rig, delay_ms: Millis) {
    rig.submit(set("k"));
    let (node, number) = rig.only_request();
    rig.wait(delay_ms);
    rig.respond(node, number, done(OK));
}

#[test]
fn a_node_that_grows_slow_is_not_sent_its_requests_again_until_it_has_been_quick() {
    let mut rig = Rig::new();
    [300, 600, 1_000, 1_200].into_iter().for_each(|delay_ms| answer_after(&mut rig, delay_ms));
    assert_eq!((rig.router.counters().timeouts, rig.router.counters().attempts), (0, 4));
    rig.wait(5_000);
    answer_after(&mut rig, 600);
    assert_eq!(rig.router.counters().timeouts, 1);
}

#[test]
fn silence_is_borne_for_longer_while_it_is_usual() {
    let mut rig = Rig::new();
    rig.silent.push(rig.voters("k")[0]);
    [200, 200, 200, 400].into_iter().for_each(|delay_ms| answer_after(&mut rig, delay_ms));
    assert_eq!(rig.router.counters().nodes_lost, 0);
    [20, 20, 20, 20, 300].into_iter().for_each(|delay_ms| answer_after(&mut rig, delay_ms));
    assert_eq!(rig.router.counters().nodes_lost, 1);
}

#[test]
fn a_range_that_is_down_is_never_called_overloaded() {
    let mut rig = Rig::new();
    rig.silent = rig.voters("k").into();
    rig.voters("k").into_iter().for_each(|node| rig.disconnect(node));
    let value = Bytes::from(vec![0; 1 << 20]);
    (0..1_000).for_each(|_| _ = rig.submit(Command::One(Op::Set { key: "k".into(), value: value.clone() })));
    rig.wait(DEADLINE_MS + 100);
    let results = rig.results();
    assert!(results.len() == 1_000 && results.iter().all(|(_, result)| *result == Err(Failure::Unavailable)));
}

#[test]
fn nor_is_one_whose_nodes_answer_pings_and_nothing_else() {
    let mut rig = Rig::new();
    (0..20_000).for_each(|key| _ = rig.submit(get(&format!("k{key}"))));
    rig.wait(DEADLINE_MS + 100);
    let results = rig.results();
    let others: Vec<_> = results.iter().filter(|(_, result)| *result != Err(Failure::Unavailable)).collect();
    assert_eq!((results.len(), others.len()), (20_000, 0), "{:?}", others[0]);
}
