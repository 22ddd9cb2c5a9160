//! Bugs that are still open. Each test states what should hold, and fails.

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_resp::access::AccessLog;

use crate::world::World;

/// Ranges are deleted in turn, with a sync for each.
#[test]
#[should_panic(expected = "one call deletes every range")]
fn known_issue_a_purge_of_many_ranges_needs_many_calls() {
    let mut world = World::new();
    world.call("AUTH purger secret");
    let reply = world.call_slowly("DELRANGE a z", ANSWER_WITHIN_MS / 3);
    assert_eq!(reply, "+OK", "one call deletes every range");
}

/// A range answers a repeat with the first reply, and with nothing else.
#[test]
#[should_panic(expected = "the log tells a repeat from a first attempt")]
fn known_issue_the_access_log_shows_a_repeat_under_once_like_a_first_attempt() {
    let mut world = World::new();
    world.service.access = AccessLog::new(world.records.clone(), true);
    world.script("ONCE p INCR a => :1\nONCE p INCR a => :1");
    let records = world.records.0.lock().unwrap();
    let [.., first, _, second] = &records[..] else { panic!("too few lines") };
    assert_eq!((first.write, second.write), (Some(1), Some(2)));
    assert_ne!(first.event, second.event, "the log tells a repeat from a first attempt");
}

/// Its client has given up waiting for a router that was paused or has died, and sends the same bytes again.
#[test]
#[should_panic(expected = "a resent write applies once")]
fn known_issue_a_write_that_a_stock_client_resends_applies_once() {
    let mut world = World::new();
    world.send("CLIENT SETINFO LIB-NAME redis-py; DECRBY a 30");
    world.run_commands();
    assert_eq!(world.call_elsewhere("DECRBY a 30"), ":-30", "a resent write applies once");
}

/// A flooded router's ticks come late, and it allows for only half a second of that.
#[test]
#[should_panic(expected = "every command is answered within 4 s")]
fn known_issue_a_router_whose_ticks_are_a_second_late_answers_in_time() {
    let mut world = World::new();
    world.service.lag_ms = 1_000;
    world.send("GET a");
    let answered_ms = (0..).map(|tick| 1_000 + 1_100 * tick).find(|&now_ms| {
        world.wait_until(now_ms);
        !world.take_output().is_empty()
    });
    assert!(answered_ms < Some(4_000), "every command is answered within 4 s");
}

/// The limit on floods is a rate, so one that goes on fills any disk in the end.
#[test]
#[should_panic(expected = "a lasting flood is only counted")]
fn known_issue_a_flood_of_refusals_stops_adding_to_the_log() {
    let mut world = World::new();
    world.call("AUTH tenant secret");
    let refused = format!("GET {}", "k".repeat(4_000));
    for second in 0..600 {
        world.service.now_ms = 1_000 * second;
        world.records.0.lock().unwrap().clear();
        (0..4).for_each(|_| world.script(&format!("{refused} => -NOPERM...")));
    }
    assert_eq!(world.records.0.lock().unwrap().len(), 0, "a lasting flood is only counted");
}
