//! `DELRANGE`.

use std::sync::Arc;

use countersign_resp::Purgers;
use countersign_types::{Failure, Span};

use crate::world::World;

/// The keys lie in four ranges.
fn world() -> World {
    let mut world = World::new();
    world.call("AUTH purger secret; SET a 1; SET b 2; SET k3 3; SET k30 4; SET k4 5");
    world
}

#[test]
fn it_deletes_from_start_up_to_end_with_one_command_for_each_range() {
    let mut world = world();
    world.script("ONCE id INCR c => :1");
    let before = world.cluster.commands_run;
    world.script("DELRANGE a k4 => +OK");
    assert_eq!(world.cluster.commands_run - before, 4);
    world.script("RANGE a z => *2 $2 k4 $1 5\nONCE id INCR c; GET c => :1 $-1");
}

#[test]
fn it_keeps_its_place_in_a_pipeline() {
    world().script("SET k31 x; DELRANGE a z; GET k31; SET k32 y; GET k32 => +OK +OK $-1 +OK $1 y");
}

#[test]
fn a_span_that_is_probably_a_mistake_deletes_nothing() {
    world().script(
        r#"DELRANGE a "" => -ERR DELRANGE needs an end...
           DELRANGE z a => -ERR DELRANGE needs an end...
           DELRANGE a => -ERR wrong number...
           DELRANGE a a => +OK
           ONCE id DELRANGE a z => -ERR...
           AT 00000000000000000000000000000001 DELRANGE a z => -ERR...
           MULTI; DELRANGE a z => +OK -ERR Command not allowed...
           EXEC => -EXECABORT...
           EXISTS a b k3 k30 k4 => :5"#,
    );
}

#[test]
fn it_needs_the_right_and_no_protected_key() {
    let mut world = world();
    for user in ["default", "reader", "adder", "teller"] {
        world.script(&format!("AUTH {user} secret; DELRANGE {{a}}1 {{a}}2 => +OK -NOPERM..."));
    }
    world.script(
        "AUTH tenant secret; DELRANGE b k4 => +OK -NOPERM...
         DELRANGE k3 k4 => +OK
         AUTH secret; EXISTS a b k3 k30 k4 => +OK :3",
    );
}

#[test]
fn it_says_how_far_it_got() {
    let cases = [
        (0, Some(Failure::Unavailable), "-TRYAGAINLATER", "nothing was written"),
        (2, Some(Failure::Unavailable), "-PARTIAL", "go on from \"k3\""),
        (2, Some(Failure::Unknown), "-UNKNOWN", "go on from \"k3\""),
        (3, None, "-UNKNOWN", "go on from \"k30\""),
    ];
    for (ranges_done, failure, start, end) in cases {
        let mut world = world();
        world.send("DELRANGE a z");
        for _ in 0..ranges_done {
            let command = world.take_only_command();
            world.complete(command);
        }
        let command = world.take_only_command();
        match failure {
            Some(failure) => world.fail(command, failure),
            None => world.wait_until(4_000),
        }
        let reply = world.take_output();
        assert!(reply.starts_with(start) && reply.ends_with(end), "{reply}");
        assert_eq!(world.call_elsewhere("EXISTS a b k3 k30"), format!(":{}", 4 - ranges_done));
    }
}

#[test]
fn a_long_one_stops_between_two_ranges_and_blames_neither() {
    let mut world = world();
    let reply = world.call_slowly("DELRANGE a z", 1_000);
    assert_eq!(reply, "-PARTIAL DELRANGE ran out of time; go on from \"k30\"");
    world.script("EXISTS a b k3; EXISTS k30 k4 => :0 :2");
}

#[test]
fn a_purge_waits_until_the_router_has_saved_its_user() {
    let (mut world, purgers) = (world(), Arc::new(Purgers::new(|| {})));
    world.service.purgers = Some(purgers.clone());
    world.send("DELRANGE a c; GET a");
    assert!(world.take_commands().is_empty());
    purgers.save_with(|saved| {
        assert_eq!(saved, [("purger".into(), Span { start: "a".into(), end: Some("c".into()) })])
    });
    assert_eq!(world.session.awaited_lines_are_written(&world.service), Some(false));
    purgers.save_with(|_| panic!("it is saved twice"));
    assert_eq!(world.session.awaited_lines_are_written(&world.service), Some(true));
    assert_eq!(world.call("PING"), "+OK $-1 +PONG");
}

#[test]
#[should_panic(expected = "the purge runs")]
fn known_issue_a_router_whose_disk_hangs_still_purges() {
    let mut world = world();
    world.service.purgers = Some(Arc::new(Purgers::new(|| {})));
    world.send("DELRANGE a c");
    world.run_commands();
    world.wait_until(countersign_resp::ANSWER_WITHIN_MS);
    assert_eq!(world.take_output(), "+OK", "the purge runs");
}
