//! A reply is final: what ran is not sent again, and nothing overtakes a write that failed.

use countersign_resp::{ANSWER_WITHIN_MS, Admission};
use countersign_types::Failure;
use countersign_types::command::{Fault, Lack, Reply, Value};
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::World;

fn purger() -> World {
    let mut world = World::new();
    world.script("AUTH purger secret => +OK");
    world
}

#[track_caller]
fn assert_replies(world: &mut World, expected: &str) {
    world.run_commands();
    assert_eq!(world.take_first_words().join(" "), expected);
}

#[test]
fn a_batch_of_writes_runs_once_however_large_its_replies_are() {
    let mut world = World::new();
    for at in 0..8 {
        world.call(&format!("SET {{a}}{at} {}", "v".repeat(MAX_VALUE_BYTES - 70)));
    }
    let takes: String = (0..8).map(|at| format!("GETDEL {{a}}{at};")).collect();
    let replies = world.call(&format!("INCR {{a}}n; {takes} SET {{a}}s 1{}", "; GET {a}s".repeat(900)));
    assert_eq!((&replies[..2], replies.matches(" v").count()), (":1", 8));
    world.script("GET {a}n => $1 1");
}

#[test]
fn no_write_leaves_while_a_purge_that_was_answered_may_still_run() {
    let mut world = purger();
    world.send("DELRANGE c d");
    let purge = world.take_only_command();
    world.wait_until(ANSWER_WITHIN_MS);
    assert_replies(&mut world, "-UNKNOWN");

    world.send("SET c1 kept");
    assert_eq!(world.take_commands(), []);
    world.complete(purge);
    world.script("GET c1 => +OK $4 kept");
}

#[test]
fn no_purge_leaves_while_a_write_that_was_answered_may_still_run() {
    let mut world = purger();
    world.send("SET c1 purged");
    let write = world.take_only_command();
    world.wait_until(ANSWER_WITHIN_MS);
    assert_replies(&mut world, "-UNKNOWN");

    world.send("DELRANGE c d");
    assert_eq!(world.take_commands(), []);
    world.wait_until(2 * ANSWER_WITHIN_MS);
    assert_replies(&mut world, "-TRYAGAINLATER");
    world.send("DELRANGE c d");
    world.complete(write);
    world.script("GET c1 => +OK $-1");
}

#[test]
fn a_write_that_runs_out_of_time_takes_its_tags_younger_ones_with_it() {
    let mut world = World::new();
    world.send("GET {a}1; SET {a}1 older");
    let read = world.take_only_command();
    world.wait_until(2_000);
    world.send("SET {a}1 newer; INCR b");
    world.wait_until(ANSWER_WITHIN_MS);
    world.complete(read);
    assert_replies(&mut world, "-TRYAGAINLATER -TRYAGAINLATER -TRYAGAINLATER :1");
    world.script("GET {a}1; SET {a}1 older => $-1 +OK");
}

#[test]
fn a_failed_write_fails_those_of_its_tag_that_have_not_started() {
    for failure in [Failure::Unavailable, Failure::Unknown, Failure::Overloaded] {
        for later in [
            "SET {a}1 x",
            "INCR {a}1",
            "ONCE id INCR {a}1",
            "MULTI; INCR {a}1; EXEC",
            "WATCH {a}1; MULTI; INCR {a}1; EXEC",
            "DEL kept {a}kept",
            "DELRANGE k l",
        ] {
            let mut world = purger();
            world.call("SET kept 1; SET {a}kept 1");
            world.send(&format!("SET {{a}}0 x; DBSIZE; INCR b; {later}"));
            let first = world.take_only_command();
            world.fail(first, failure.clone());
            world.run_commands();
            assert_eq!(world.take_first_words()[1..3], [":2", ":1"]);
            world.script("EXISTS {a}0 {a}1; EXISTS kept {a}kept => :0 :2");
            assert!(!world.call(later).contains('-'), "{later} fails when it is sent again");
        }
    }
}

#[test]
fn a_write_that_comes_while_the_failures_reply_waits_fails_too() {
    let mut world = World::new();
    world.send("INCR b; INCR {a}1");
    let [slow, failing] = world.take_commands().try_into().unwrap();
    world.fail(failing, Failure::Unavailable);
    world.send("SET {a}1 x; INCR c");
    world.run_commands();
    world.complete(slow);
    world.send("SET {a}1 x");
    assert_replies(&mut world, ":1 -TRYAGAINLATER -TRYAGAINLATER :1 -TRYAGAINLATER");
    world.script("INCR {a}1 => :1");
}

#[test]
fn a_write_that_had_begun_to_come_fails_too() {
    let mut world = World::new();
    world.send("INCR a");
    let first = world.take_only_command();
    world.send_bytes(b"INCR");
    world.fail(first, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER");
    world.send_bytes(b" a\r\n");
    assert_replies(&mut world, "-TRYAGAINLATER");
    world.script("INCR a => :1");
}

#[test]
fn writes_that_follow_one_refused_for_overload_fail_too() {
    for refused in ["SET a 1", "MULTI; SET a 1; EXEC", "DEL a b", "DELRANGE a b"] {
        let mut world = purger();
        world.admission = Admission::Refuse;
        world.send(refused);
        world.admission = Admission::Admit;
        assert!(world.call("SET a 2").ends_with("nothing was written"), "{refused}");
        world.script("GET a; SET a 1 => $-1 +OK");
    }
}

#[test]
fn writes_behind_an_unfinished_purge_fail() {
    for (ranges_done, expected) in [(0, "-TRYAGAINLATER -TRYAGAINLATER"), (1, "-PARTIAL -TRYAGAINLATER")] {
        let mut world = purger();
        world.send("DELRANGE a z; SET k4 x");
        for _ in 0..ranges_done {
            let command = world.take_only_command();
            world.complete(command);
        }
        let command = world.take_only_command();
        world.fail(command, Failure::Unavailable);
        assert_replies(&mut world, expected);
        world.script("DELRANGE a z; SET k4 x => +OK +OK");
    }
}

#[test]
fn a_delete_across_tags_that_fails_in_one_is_overtaken_in_none() {
    let mut world = World::new();
    world.send("DEL b a; SET a x; INCR c");
    let b = world.run_all_but("b");
    world.fail(b, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER -TRYAGAINLATER :1");
    world.script("GET a; DEL a b; SET a x => $-1 :0 +OK");
}

/// A delete's later keys get their entries only as its first ones are answered.
#[test]
fn a_long_delete_fails_with_a_write_that_fails_before_it_has_reached_that_tag() {
    let mut world = World::new();
    let keys: String = (0..999).map(|at| format!(" k{at}")).collect();
    world.send(&format!("SET last 1; DEL{keys} last; SET k0 1"));
    let first = world.poll_command().unwrap();
    world.fail(first, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER -TRYAGAINLATER -TRYAGAINLATER");
}

#[test]
fn a_tag_is_served_again_though_its_connection_never_pauses() {
    let mut world = World::new();
    world.send("INCR hot");
    let mut in_flight = world.take_commands();
    world.send("INCR other; INCR hot");
    world.fail(in_flight.remove(0), Failure::Unavailable);
    for step in 1..=30 {
        world.service.now_ms = 100 * step;
        world.wait_until(100 * step);
        world.send(&format!("INCR other{step}; INCR hot"));
        let earlier = std::mem::replace(&mut in_flight, world.take_commands());
        earlier.into_iter().for_each(|command| world.complete(command));
        world.take_output();
    }
    assert_eq!(world.call_elsewhere("EXISTS hot"), ":1");
}

#[test]
fn a_client_that_reads_only_after_a_long_pipeline_is_not_stopped_by_its_refusals() {
    for (requests, replies) in [("SET a 1\r\n", 1), ("MULTI\r\nSET a 1\r\nEXEC\r\n", 3)] {
        let mut world = World::new();
        world.send("SET a 1");
        let first = world.take_only_command();
        world.fail(first, Failure::Unavailable);
        let lot = requests.repeat(1_000) + "SET b 1\r\n";
        for _ in 0..1_000 {
            assert!(world.session.wanted_bytes() > 0, "it has stopped reading");
            world.send_bytes(lot.as_bytes());
            world.run_commands();
        }
        assert_eq!(world.take_first_words().len(), 1 + 1_000 * (1_000 * replies + 1));
        world.script("SET a 2; SET b 2 => +OK +OK");
    }
}

/// The client sent both writes together, but the first one's error leaves before the second arrives.
#[test]
#[should_panic(expected = "a write overtook one that had failed")]
fn known_issue_a_write_that_crosses_the_error_of_an_earlier_one_fails_too() {
    let mut world = World::new();
    world.send("SET a 1");
    let first = world.take_only_command();
    world.fail(first, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER");
    assert_ne!(world.call("SET a 2"), "+OK", "a write overtook one that had failed");
}

#[test]
fn what_is_left_out_beside_a_repeat_stops_later_writes_but_fails_no_neighbour_in_its_batch() {
    let in_part = || vec![Value::Integer(1), Value::Fault(Fault::LeftOut(Lack::Disk))];
    let mut world = World::new();
    world.script("ONCE 1 INCR {a}n; SET {a}x 1 => :1 +OK");
    world.send("MULTI; ONCE 1 INCR {a}n; SET {a}x 2; EXEC");
    let (ticket, _) = world.take_only_command();
    world.send("DEL {a}x");
    let reply = Reply::Each([in_part(), vec![Value::Ok]].concat());
    world.session.handle_result(&mut world.service, ticket, Ok(reply.into()));
    assert_replies(&mut world, "+OK +QUEUED +QUEUED *2 :1 -DISKFULL -DISKFULL");

    world.send("ONCE 1 INCR {a}n; DEL {a}x");
    let (ticket, _) = world.take_only_command();
    world.answer(ticket, Ok(Reply::Each(in_part())));
    assert_replies(&mut world, ":1 :1");
}
