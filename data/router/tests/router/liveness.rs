//! Learning that a node is down, and that it is back.

use countersign_router::DEADLINE_MS;
use countersign_types::wire::client::Outcome;
use countersign_types::{Failure, Machine, Outbox, Role};

use crate::rig::{OK, Rig, done, set};

#[test]
fn a_silent_node_is_given_up_once_for_all_its_ranges() {
    let mut rig = Rig::new();
    let [dead, next, _] = rig.voters("k");
    rig.silent.push(dead);
    rig.submit(set("k"));
    let (_, number) = rig.only_request();
    rig.wait(280);
    assert_eq!(rig.only_request(), (next, number));
    assert_eq!(rig.hints, [(next, dead)]);

    let keys = rig.keys_led_by(|node| node == dead);
    assert!(keys.len() > 1);
    keys.iter().for_each(|key| _ = rig.submit(set(key)));
    let sent = rig.sent();
    assert!(!sent.is_empty() && sent.iter().all(|batch| batch.to != dead));
}

#[test]
fn a_redirect_to_a_down_node_is_answered_with_a_hint() {
    let mut rig = Rig::new();
    let [first, _, dead] = rig.voters("k");
    rig.submit(set("k"));
    let (_, number) = rig.only_request();
    rig.disconnect(dead);
    rig.respond(first, number, Outcome::NotLeader(Some(dead)));
    assert!(rig.sent().is_empty());
    assert_eq!(rig.hints, [(first, dead)]);
}

#[test]
fn only_a_healthy_pong_brings_a_node_back() {
    let mut rig = Rig::new();
    let [node, ..] = rig.voters("k");
    rig.silent.push(node);
    rig.pong(node, false);
    rig.respond(node, 0, done(OK));
    rig.wait(10_000);
    assert_eq!(rig.router.nodes_down().collect::<Vec<_>>(), [node]);

    rig.silent.clear();
    rig.wait(500);
    assert_eq!(rig.router.nodes_down().count(), 0);
}

#[test]
fn a_write_is_not_sent_to_nodes_known_to_be_down() {
    let mut rig = Rig::new();
    rig.silent = rig.voters("k").into();
    rig.voters("k").into_iter().for_each(|node| rig.disconnect(node));
    let tag = rig.submit(set("k"));
    rig.wait(DEADLINE_MS);
    assert!(rig.sent().is_empty());
    assert_eq!(rig.results(), [(tag, Err(Failure::Unavailable))]);
}

#[test]
fn idle_and_busy_links_cost_no_pings() {
    let mut rig = Rig::new();
    for _ in 0..100 {
        rig.submit(set("k"));
        let (node, number) = rig.only_request();
        rig.wait(20);
        rig.respond(node, number, done(OK));
    }
    rig.wait(10_000);
    assert_eq!(rig.pings, []);
}

#[test]
fn an_idle_router_finds_out_by_itself_that_it_reaches_no_node() {
    let mut rig = Rig::new();
    let is_ready = |rig: &mut Rig| {
        (0..10).fold(false, |was_ready, _| {
            rig.wait(500);
            rig.router.scout(rig.now, was_ready)
        })
    };
    assert!(is_ready(&mut rig));
    rig.silent = rig.router.chain().charter().with_role(Role::Node).collect();
    assert!(!is_ready(&mut rig));
    rig.silent.clear();
    assert!(is_ready(&mut rig));
}

#[test]
fn a_router_that_was_paused_blames_no_node() {
    let mut rig = Rig::new();
    rig.submit(set("k"));
    rig.only_request();
    rig.now.steady_ms += 2_000;
    rig.router.handle_tick(rig.now, &mut Outbox::default());
    assert_eq!(rig.router.nodes_down().count(), 0);
}
