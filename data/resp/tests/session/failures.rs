//! A reply is final: what ran is not sent again, and nothing overtakes a write that failed.

use countersign_resp::{ANSWER_WITHIN_MS, Admission};
use countersign_types::Failure;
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
    world.send("DEL a b; SET a x; INCR c");
    let mut commands = world.take_commands();
    let b = commands.remove(commands.iter().position(|(_, it)| it.ops()[0].key() == b"b").unwrap());
    commands.into_iter().for_each(|command| world.complete(command));
    world.run_commands();
    world.fail(b, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER -TRYAGAINLATER :1");
    world.script("GET a; DEL a b; SET a x => $-1 :0 +OK");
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

fn fail_watch(world: &mut World, key: &str, is_late: bool) {
    world.send(&format!("WATCH {key}"));
    let watch = world.take_only_command();
    if is_late {
        world.wait_until(world.now_ms + ANSWER_WITHIN_MS);
    }
    world.fail(watch, Failure::Unavailable);
    assert_replies(world, "-TRYAGAINLATER");
}

#[test]
fn no_later_watch_hides_one_that_failed() {
    for (later, is_late) in [("{a}2", false), ("{a}2", true), ("{a}1", false)] {
        let mut world = World::new();
        fail_watch(&mut world, "{a}1", is_late);
        world.script(&format!("WATCH {later}; MULTI; SET {{a}}1 x; EXEC => +OK +OK +QUEUED *-1"));
        world.script("WATCH {a}1; MULTI; SET {a}1 x; EXEC => +OK +OK +QUEUED *1 +OK");
    }
    let mut world = World::new();
    ["{a}1", "{b}1"].into_iter().for_each(|key| fail_watch(&mut world, key, false));
    world.script("MULTI; SET {a}1 x; EXEC => +OK +QUEUED -EXECABORT...");
}

#[test]
fn a_failed_watch_spoils_no_transaction_on_another_tag() {
    for (later, replies) in [("WATCH c; MULTI", "+OK +OK"), ("MULTI", "+OK")] {
        let mut world = World::new();
        ["{a}1", "{b}1"].into_iter().for_each(|key| fail_watch(&mut world, key, false));
        world.script(&format!("{later}; INCR c; EXEC => {replies} +QUEUED *1 :1"));
    }
}

#[test]
fn a_transaction_that_was_sent_with_a_failed_watch_aborts_whatever_its_tag() {
    let mut world = World::new();
    world.send("WATCH a; MULTI; INCR c; EXEC");
    let watch = world.take_only_command();
    world.fail(watch, Failure::Unavailable);
    assert_replies(&mut world, "-TRYAGAINLATER +OK +QUEUED -EXECABORT");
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

#[test]
fn a_watched_transaction_that_failed_aborts_if_it_is_sent_again_without_its_watch() {
    for failure in [Failure::Unavailable, Failure::Unknown, Failure::DiskFull] {
        for (again, replies) in [
            ("MULTI; SET a 1; EXEC", "+OK +QUEUED -EXECABORT"),
            ("MULTI; SET a 2; EXEC; MULTI; SET a 1; EXEC", "+OK +QUEUED -EXECABORT +OK +QUEUED -EXECABORT"),
            ("MULTI; SET a 1; EXEC; MULTI; SET a 1; EXEC", "+OK +QUEUED -EXECABORT +OK +QUEUED -EXECABORT"),
            ("WATCH a; MULTI; SET a 1; EXEC", "+OK +OK +QUEUED *1 +OK"),
            (
                "UNWATCH; MULTI; SET a 1; EXEC; MULTI; SET a 1; EXEC",
                "+OK +OK +QUEUED -EXECABORT +OK +QUEUED *1 +OK",
            ),
        ] {
            let mut world = World::new();
            world.script("WATCH a; MULTI; SET a 1 => +OK +OK +QUEUED");
            world.send("EXEC");
            let exec = world.take_only_command();
            world.fail(exec, failure.clone());
            assert!(world.take_output().starts_with('-'));
            world.send(again);
            assert_replies(&mut world, replies);
        }
    }
    let twice = "WATCH a; MULTI; SET a 1; EXEC; MULTI; SET a 1; EXEC";
    World::new().script(&format!("{twice} => +OK +OK +QUEUED *1 +OK +OK +QUEUED *1 +OK"));
}

/// Has the first `EXEC` of these requests fail, and runs the rest.
fn fail_exec(requests: &str, failure: Failure) -> World {
    let mut world = World::new();
    world.script("WATCH a; MULTI; SET a 1 => +OK +OK +QUEUED");
    world.send(requests);
    let exec = world.take_only_command();
    world.fail(exec, failure);
    world.run_commands();
    assert!(world.take_output().starts_with('-'));
    world
}

#[test]
fn nothing_that_was_sent_behind_a_failed_exec_lets_its_repeat_run_unguarded() {
    for failure in [Failure::Unavailable, Failure::Unknown, Failure::DiskFull] {
        for behind in [
            "PING",
            "UNWATCH",
            "RESET; AUTH secret",
            "WATCH a",
            "WATCH b; UNWATCH",
            "WATCH b; MULTI; SET b 1; EXEC",
            "WATCH a; MULTI; GET a; EXEC",
            "WATCH b; UNWATCH; MULTI; SET a 1; EXEC",
        ] {
            for value in [1, 2] {
                let mut world = fail_exec(&format!("EXEC; {behind}"), failure.clone());
                let replies = world.call(&format!("MULTI; SET a {value}; EXEC"));
                // Behind a write that found no room, a `WATCH` succeeds.
                let is_watching = failure == Failure::DiskFull && behind == "WATCH a";
                let abort = if is_watching { "+OK +QUEUED *-1" } else { "+OK +QUEUED -EXECABORT" };
                assert!(replies.starts_with(abort), "{failure:?}, {behind}, {value}: {replies}");
                world.script("WATCH a; MULTI; SET a 1; EXEC => +OK +OK +QUEUED *1 +OK");
            }
        }
    }
}

#[test]
fn each_failed_transaction_of_a_pipeline_aborts_if_it_is_sent_again_without_its_watch() {
    let mut world = World::new();
    world.send("WATCH a; MULTI; SET a 1; EXEC; WATCH b; MULTI; SET b 1; EXEC");
    for _ in ["a", "b"] {
        let watch = world.take_only_command();
        world.complete(watch);
        let exec = world.take_only_command();
        world.fail(exec, Failure::Unavailable);
    }
    world.take_output();
    world.send("MULTI; SET a 1; EXEC; MULTI; SET b 2; EXEC");
    assert_replies(&mut world, "+OK +QUEUED -EXECABORT +OK +QUEUED -EXECABORT");
}

#[test]
fn a_failed_exec_spoils_no_transaction_that_cannot_be_its_repeat() {
    for between in ["UNWATCH", "WATCH a", "MULTI; SET a 1; EXEC", "MULTI; SET a 3; EXEC"] {
        let mut world = fail_exec("EXEC", Failure::Unavailable);
        world.script("MULTI; SET c 1; EXEC => +OK +QUEUED *1 +OK");
        world.call(between);
        world.script("MULTI; SET a 2; EXEC => +OK +QUEUED *1 +OK");
    }
}

#[test]
fn a_repeat_aborts_whatever_the_client_has_done_since_it_could_hear_of_the_failure() {
    for (between, value) in
        [("WATCH a; MULTI; GET a; EXEC", 1), ("UNWATCH", 1), ("WATCH b; MULTI; SET b 1; EXEC", 2)]
    {
        let mut world = fail_exec("EXEC", Failure::Unavailable);
        world.call(between);
        world.script(&format!("MULTI; SET a {value}; EXEC => +OK +QUEUED -EXECABORT..."));
    }
}

#[test]
fn a_failed_transaction_that_writes_nothing_aborts_if_it_is_sent_again_without_its_watch() {
    for (queued, again) in [("", ""), ("PING;", "PING;"), ("GET a;", "GET a;"), ("GET a;", "DEL a;")] {
        for behind in ["PING", "WATCH a; MULTI; EXEC", "WATCH b; MULTI; EXEC"] {
            let mut world = World::new();
            world.script("WATCH a => +OK");
            world.send(&format!("MULTI; {queued} EXEC; {behind}"));
            let exec = world.take_only_command();
            world.fail(exec, Failure::Unavailable);
            world.run_commands();
            assert!(world.take_output().contains("-TRYAGAINLATER"));
            let replies = world.call(&format!("MULTI; {again} EXEC"));
            assert!(replies.contains("-EXECABORT"), "{queued} {behind}; {again}: {replies}");
            world.script("WATCH a; MULTI; EXEC => +OK +OK *0");
        }
    }
}

#[test]
fn a_stray_exec_ahead_of_a_watched_one_does_not_hide_its_failure() {
    let mut world = World::new();
    world.script("WATCH a => +OK");
    world.send("GET other; EXEC; MULTI; SET a 1; EXEC");
    world.take_commands().into_iter().for_each(|command| world.fail(command, Failure::Unavailable));
    assert_replies(&mut world, "-TRYAGAINLATER -ERR +OK +QUEUED -TRYAGAINLATER");
    world.script("MULTI; SET a 1; EXEC => +OK +QUEUED -EXECABORT...");
}

/// The client sent the `WATCH` behind its `EXEC`, but the error leaves before it arrives.
#[test]
#[should_panic(expected = "the repeat ran unguarded")]
fn known_issue_a_watch_that_crosses_the_error_of_an_exec_does_not_let_a_changed_repeat_run() {
    let mut world = fail_exec("EXEC", Failure::Unavailable);
    world.call("WATCH a; MULTI; GET a; EXEC");
    assert!(world.call("MULTI; SET a 2; EXEC").contains("-EXECABORT"), "the repeat ran unguarded");
}

/// It cannot be told from a new transaction, and to refuse all of those would spoil a pooled connection for good.
#[test]
#[should_panic(expected = "the repeat ran unguarded")]
fn known_issue_a_changed_repeat_of_an_exec_aborts_more_than_once() {
    let mut world = fail_exec("EXEC", Failure::Unavailable);
    world.script("MULTI; SET a 2; EXEC => +OK +QUEUED -EXECABORT...");
    assert!(world.call("MULTI; SET a 3; EXEC").contains("-EXECABORT"), "the repeat ran unguarded");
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
