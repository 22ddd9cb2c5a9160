//! Where requests go, and whose word is taken.

use countersign_types::wire::client::Outcome;
use countersign_types::{Machine, Outbox, ProcessId};

use crate::rig::{NODES, OK, Rig, done, get, set};

#[test]
fn each_first_voter_gets_its_requests_in_one_message() {
    let mut rig = Rig::new();
    for key in ('a'..='z').map(String::from) {
        rig.submit(get(&key));
    }
    let sent = rig.sent();
    for batch in &sent {
        let keys = rig.keys_led_by(|node| node == batch.to);
        let commands: Vec<_> = batch.requests.iter().map(|request| request.command.clone()).collect();
        assert_eq!(commands, keys.iter().map(|key| get(key)).collect::<Vec<_>>());
        rig.answer(batch, &done(OK));
    }
    assert_eq!(rig.results().len(), 26);
    assert_eq!(rig.router.unsettled(), 0);
}

#[test]
fn a_redirect_is_followed_at_once_and_remembered() {
    let mut rig = Rig::new();
    let [first, _, third] = rig.voters("k");
    let tag = rig.submit(set("k"));
    let (_, number) = rig.only_request();
    rig.respond(first, number, Outcome::NotLeader(Some(third)));
    assert_eq!(rig.only_request(), (third, number));
    rig.respond(third, number, done(OK));
    assert_eq!(rig.results(), [(tag, Ok(OK))]);

    rig.submit(set("k2"));
    assert_eq!(rig.only_request().0, third);
}

#[test]
fn one_threads_redirect_spares_another_its_own() {
    let mut rig = Rig::new();
    let ([first, _, third], mut sibling) = (rig.voters("k"), rig.router.sibling(2, 2, rig.now));
    rig.submit(set("k"));
    let (_, number) = rig.only_request();
    rig.respond(first, number, Outcome::NotLeader(Some(third)));
    let mut out = Outbox::default();
    sibling.submit(rig.now, 0, set("k"));
    sibling.flush(rig.now, &mut out).unwrap();
    assert_eq!(Vec::from_iter(out.messages.iter().map(|(to, _)| to.id)), [third]);
}

#[test]
fn a_redirect_that_the_map_does_not_allow_is_not_followed() {
    let voters = Rig::new().voters("k");
    let outsider = (0..NODES).map(ProcessId).find(|node| !voters.contains(node)).unwrap();
    for target in [outsider, ProcessId(NODES), ProcessId(u16::MAX)] {
        let mut rig = Rig::new();
        rig.submit(set("k"));
        let (_, number) = rig.only_request();
        rig.respond(voters[0], number, Outcome::NotLeader(Some(target)));
        rig.wait(20);
        assert_eq!(rig.only_request(), (voters[1], number));
        assert_eq!(rig.router.counters().redirects_refused, 1);
    }
}

#[test]
fn only_the_node_that_was_asked_may_answer() {
    let mut rig = Rig::new();
    let tag = rig.submit(get("k"));
    let (asked, number) = rig.only_request();
    for other in (0..NODES + 7).map(ProcessId).filter(|&other| other != asked) {
        rig.respond(other, number, done(OK));
        rig.respond(other, number, Outcome::DiskFull);
    }
    for unknown in [0, number + 1, u64::MAX] {
        rig.respond(asked, unknown, done(OK));
    }
    assert_eq!(rig.results(), []);
    rig.respond(asked, number, done(OK));
    assert_eq!(rig.results(), [(tag, Ok(OK))]);
}

#[test]
fn nodes_that_point_at_each_other_cannot_make_a_request_spin() {
    let mut rig = Rig::new();
    let [first, second, _] = rig.voters("k");
    rig.submit(get("k"));
    let mut attempts = 0;
    while let Some(batch) = rig.sent().pop() {
        attempts += 1;
        rig.answer(&batch, &Outcome::NotLeader(Some(if batch.to == first { second } else { first })));
    }
    assert_eq!(attempts, 4);
}

#[test]
fn a_leaderless_range_is_searched_by_one_request_at_a_time() {
    let mut rig = Rig::new();
    let [first, second, third] = rig.voters("k");
    rig.submit(set("k"));
    let (_, number) = rig.only_request();
    rig.respond(first, number, Outcome::NotLeader(None));
    for _ in 0..999 {
        rig.submit(set("k"));
    }
    for expected in [second, third, first] {
        rig.wait(20);
        let (node, number) = rig.only_request();
        assert_eq!(node, expected);
        rig.respond(node, number, Outcome::NotLeader(None));
    }

    rig.wait(20);
    let (leader, number) = rig.only_request();
    rig.respond(leader, number, done(OK));
    let rest = rig.sent().pop().unwrap();
    assert_eq!((rest.to, rest.requests.len()), (leader, 999));
}
