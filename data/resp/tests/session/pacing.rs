//! Pipelines and counts that take longer than one request may, and what a connection is owed at its end.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_resp::Session;
use countersign_resp::access::{AccessLog, Event, Position, Record, Sink};
use countersign_types::command::Reply;
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::{Failure, Millis, Span};

use crate::world::{World, user};

/// Each round trip takes 10 ms.
fn run_slowly(world: &mut World) {
    run_at_pace(world, 10);
}

fn run_at_pace(world: &mut World, trip_ms: Millis) {
    while let commands @ [_, ..] = &world.take_commands()[..] {
        world.service.now_ms += trip_ms;
        world.wait_until(world.service.now_ms);
        commands.iter().for_each(|command| world.complete(command.clone()));
    }
}

#[test]
fn a_pipeline_of_many_round_trips_is_slowed_and_not_refused() {
    for requests in [
        "INCR {a}1; RANGE {a} {a}z",
        "WATCH a; MULTI; INCR a; EXEC",
        "DEL a b; SET a 1; EXISTS b",
        "DEL a b; EXISTS b c; SET c 1; DEL c a",
        "WATCH a b; MULTI; INCR c; EXEC",
        "RANGE {a} {a}z",
    ] {
        let mut world = World::new();
        world.send(&vec![requests; 1_000].join(";"));
        run_slowly(&mut world);
        assert!(world.unread.is_empty() && world.now_ms > 2 * ANSWER_WITHIN_MS, "{requests}");
        assert!(!world.take_output().contains('-'), "{requests}");
    }
}

#[test]
fn a_cycle_of_deletes_across_tags_is_not_refused() {
    let mut world = World::new();
    world.send(&["DEL a b; DEL b c; DEL c a"; 1_000].join(";"));
    run_slowly(&mut world);
    assert_eq!(world.take_first_words(), [":0"; 3_000]);
}

#[test]
fn a_pipeline_that_reads_each_key_before_and_after_writing_it_is_slowed_too() {
    let mut world = World::new();
    let steps = |key| format!("GET {{a}}{key}; SET {{a}}{key} 1; GET {{a}}{key}");
    world.send(&(0..1_000).map(steps).collect::<Vec<_>>().join(";"));
    run_slowly(&mut world);
    let replies = world.take_first_words();
    assert_eq!(replies.iter().filter(|word| word.starts_with('-')).count(), 0);
    assert_eq!(replies.iter().filter(|word| *word == "+OK").count(), 1_000);
}

#[test]
fn such_a_pipeline_is_read_on_once_the_cluster_stalls() {
    let mut world = World::new();
    world.send(&["WATCH a; MULTI; INCR a; EXEC"; 500].join(";"));
    for now_ms in (0..=1_000 + ANSWER_WITHIN_MS).step_by(50) {
        world.wait_until(now_ms);
        world.take_commands();
    }
    assert_eq!(world.take_first_words().len(), 2_000);
}

#[test]
fn a_pipeline_that_is_deeper_than_the_session_is_answered_in_time_in_an_outage() {
    let large = format!("SET kN {}", "v".repeat(100_000));
    for (request, count) in
        [("SET kN 1", 100_000), ("GET kN", 100_000), ("MULTI; INCR kN; EXEC", 10_000), (&large, 200)]
    {
        let (mut world, mut sent) = (World::new(), 0);
        let mut in_flight = std::collections::VecDeque::new();
        for now_ms in (0..=4_000).step_by(50) {
            while let Some((_, command)) = in_flight.pop_front_if(|(left_ms, _)| *left_ms + 3_500 <= now_ms) {
                world.fail(command, Failure::Unavailable);
            }
            world.wait_until(now_ms);
            while sent < count && world.session.wanted_bytes() > 0 {
                world.send(&request.replace("kN", &format!("k{sent}")));
                sent += 1;
            }
            in_flight.extend(world.take_commands().into_iter().map(|command| (now_ms, command)));
        }
        assert_eq!(world.take_first_words().len(), count * request.split(';').count(), "{request:.20}");
        world.script("SET a 1 => +OK");
    }
}

#[test]
fn one_command_that_is_stuck_has_no_others_refused() {
    for first in ["GET down", "WATCH down"] {
        let (mut world, mut sent) = (World::new(), 0);
        world.send(first);
        let mut stuck = Some(world.take_only_command());
        for now_ms in (0..5_000).step_by(50) {
            world.wait_until(now_ms);
            stuck
                .take_if(|_| now_ms >= 3_500)
                .into_iter()
                .for_each(|it| world.fail(it, Failure::Unavailable));
            while sent < 10_000 && world.session.wanted_bytes() > 0 {
                world.send(&format!("SET k{sent} 1"));
                sent += 1;
            }
            world.run_commands();
        }
        assert!(world.take_first_words()[1..] == ["+OK"; 10_000], "{first}");
    }
}

#[test]
fn a_client_that_stops_reading_for_a_while_loses_no_large_read() {
    let mut world = World::new();
    world.call(&format!("SET a {}", "v".repeat(50_000)));
    world.send(&["GET a"; 8_000].join(";"));
    let mut values = 0;
    for now_ms in (0..8_000).step_by(500) {
        world.wait_until(now_ms);
        world.run_commands();
        if now_ms == 2_000 || now_ms >= 4_500 {
            values += world.take_first_words().iter().filter(|word| *word == "$50000").count();
        }
    }
    assert_eq!(values, 8_000);
}

#[test]
fn a_deep_pipeline_outlasts_a_failover() {
    let (mut world, mut sent) = (World::new(), 0);
    for now_ms in (0..5_000).step_by(50) {
        world.wait_until(now_ms);
        while sent < 10_000 && world.session.wanted_bytes() > 0 {
            world.send(&format!("SET k{sent} 1"));
            sent += 1;
        }
        if now_ms >= 3_000 {
            world.run_commands();
        }
    }
    assert_eq!(world.take_first_words(), ["+OK"; 10_000]);
}

/// The routing gives each read 3.5 s, and this cluster serves 20 of them a second.
#[test]
fn large_reads_that_left_together_all_succeed_on_a_slow_cluster() {
    let mut world = World::new();
    let reads = |name: &str| (0..256).map(|at| format!("GET {name}{at}")).collect::<Vec<_>>().join(";");
    (0..256).for_each(|at| drop(world.call_elsewhere(&format!("SET k{at} {}", "v".repeat(MAX_VALUE_BYTES)))));
    world.call(&reads("small"));
    world.send(&reads("k"));
    let (mut in_flight, mut replies) = (std::collections::VecDeque::new(), Vec::new());
    for now_ms in (0..15_000).step_by(50) {
        world.service.now_ms = now_ms;
        world.wait_until(now_ms);
        while let Some((_, command)) = in_flight.pop_front_if(|(left_ms, _)| *left_ms + 3_500 <= now_ms) {
            world.fail(command, Failure::Unknown);
        }
        in_flight.extend(world.take_commands().into_iter().map(|command| (now_ms, command)));
        in_flight.pop_front().into_iter().for_each(|(_, command)| world.complete(command));
        replies.extend(world.take_first_words().into_iter().filter(|word| !word.starts_with('v')));
    }
    assert_eq!(replies, ["$1048576"; 256]);
}

#[test]
fn the_time_for_which_a_stalled_pipeline_lay_unread_counts() {
    let mut world = World::new();
    world.send(&["RANGE a b; INCR c"; 1_000].join(";"));
    for now_ms in (0..4_000).step_by(100) {
        world.wait_until(now_ms);
        world.take_commands();
    }
    assert_eq!(world.take_first_words().len(), 2_000);
}

#[test]
fn records_that_exist_already_fail_no_others_of_a_pipeline() {
    for every in [1, 2, 1_000] {
        let (mut world, sets) = (World::new(), (0..2_000).map(|at| format!("SET {{a}}{at} 1")));
        world.call(&sets.clone().step_by(every).collect::<Vec<_>>().join(";"));
        world.call("AUTH adder secret");
        world.send(&sets.collect::<Vec<_>>().join(";"));
        run_slowly(&mut world);
        let expected: Vec<_> = (0..2_000).map(|at| if at % every == 0 { "-NOPERM" } else { "+OK" }).collect();
        assert!(world.take_first_words() == expected, "with one in {every}");
    }
}

#[test]
fn writes_that_are_declined_behind_such_a_record_still_share_round_trips() {
    let mut world = World::new();
    world.call("SET {a}r 1; AUTH teller secret");
    world.send(&format!("SET {{a}}r 2{}", "; ADJUST {a}balance -1 MIN 0".repeat(2_000)));
    run_slowly(&mut world);
    let replies = world.take_first_words();
    assert!(replies[0] == "-NOPERM" && replies[1..] == ["-BELOWFLOOR"; 2_000]);
}

#[test]
fn a_pipeline_of_commands_that_cross_ranges_is_slowed_however_long_each_takes() {
    for request in ["DELRANGE a z; SET a 1", "DBSIZE", "SCAN 0 COUNT 10000", "RANGE a z"] {
        for trip_ms in [10, 300] {
            let mut world = World::new();
            world.call("AUTH purger secret");
            let expected = world.call(&[request; 300].join(";"));
            world.send(&[request; 300].join(";"));
            run_at_pace(&mut world, trip_ms);
            let replies = world.take_output();
            assert!(!replies.contains('-'), "{request} at {trip_ms} ms");
            assert_eq!(replies.len(), expected.len(), "{request} at {trip_ms} ms");
        }
    }
}

#[test]
fn a_short_pipeline_of_them_is_answered_in_time_even_after_a_deep_one() {
    let mut world = World::new();
    world.call(&["DBSIZE"; 300].join(";"));
    world.send("DBSIZE; DBSIZE; DBSIZE; SET a 1");
    while world.now_ms < 4_000 {
        let commands = world.take_commands();
        world.service.now_ms += 400;
        world.wait_until(world.service.now_ms);
        commands.into_iter().for_each(|command| world.complete(command));
    }
    let replies = world.take_first_words();
    assert!(replies.len() == 4 && replies[0] == ":0", "{replies:?}");
}

#[test]
fn such_commands_run_out_of_time_together_once_the_cluster_stops() {
    for (request, count, trips) in [("RANGE a z", 1_000, 100), ("RANGE a z", 3, 5), ("GET a", 1, 3)] {
        let mut world = World::new();
        world.send(&format!("RANGE a z{}", format!("; {request}").repeat(count)));
        // A short pipeline has only its own time, as does one with a single long command.
        let (trip_ms, deadline_ms) = match count {
            1 => (700, 4_000),
            3 => (100, 4_000),
            _ => (100, 100 * trips + 4_000),
        };
        for trip in 1..=trips {
            let command = world.take_only_command();
            world.complete(command);
            world.wait_until(trip * trip_ms);
        }
        for now_ms in (trips * trip_ms..=deadline_ms).step_by(50) {
            world.wait_until(now_ms);
            world.take_commands();
        }
        assert_eq!(world.take_first_words().len(), 1 + count, "{count} times {request}");
    }
}

#[test]
fn a_lane_goes_back_to_full_batches_after_one_was_divided() {
    let mut world = World::new();
    world.send(&(0..=1_000).map(|at| format!("DEL {{a}}{at}")).collect::<Vec<_>>().join(";"));
    let batch = world.take_only_command();
    world.fail(batch, Failure::DiskFull);
    world.run_commands();
    assert!(world.cluster.commands_run <= 12 && world.take_first_words() == [":0"; 1_001]);
}

#[test]
fn a_count_ends_in_time_however_large_its_pages_are_and_holds_none_of_them() {
    let mut world = World::new();
    world.send("DBSIZE");
    while world.session.output().is_empty() {
        assert!(world.now_ms <= ANSWER_WITHIN_MS && world.session.buffered_bytes() < 1 << 20);
        let (ticket, _) = world.take_only_command();
        let pairs = vec![(vec![b'k'; 1_000].into(), Default::default()); 1_000];
        world.service.now_ms += 250;
        world.answer(ticket, Ok(Reply::Page { pairs, rest: Some(Span::default().into()) }));
        world.wait_until(world.service.now_ms);
    }
    assert_eq!(world.take_first_words(), ["-ERR"]);
}

#[test]
fn a_pipeline_is_read_to_its_end_though_its_login_lapses() {
    let mut world = World::new();
    world.send(&format!("ECHO {}", "v".repeat(100_000)));
    world.service.set_users(vec![user("another")]);
    world.wait_until(0);
    assert!(!world.session.is_authenticated() && world.session.wanted_bytes() > 0);
}

#[test]
fn a_refusal_is_logged_though_its_client_has_gone() {
    for (requests, key) in [("SET {a}1 new", Some("{a}1".into())), ("SET {a}2 new; SET {a}1 new", None)] {
        let mut world = World::new();
        world.call("SET {a}1 old; AUTH adder secret");
        world.send(requests);
        let (ticket, command) = world.take_only_command();
        let mut denials = std::mem::replace(&mut world.session, Session::new(&mut world.service)).close();
        denials.handle_result(&mut world.service, ticket, Ok(world.cluster.run(&command).into()));
        let last = world.records.0.lock().unwrap().pop().unwrap();
        assert!(matches!(last.event, Event::Denied(_)) && last.key == key, "{last:?}");
    }
}

#[test]
fn a_write_does_not_run_if_the_log_has_left_out_any_of_its_lines() {
    #[derive(Debug, Default)]
    struct Leaky(AtomicU64);

    impl Sink for Leaky {
        fn write(&self, _: Record) {
            self.0.fetch_add(1, Relaxed);
        }

        fn flush(&self) -> Result<Option<Position>, String> {
            Ok(None)
        }

        fn lost(&self) -> u64 {
            self.0.load(Relaxed)
        }
    }
    let mut world = World::new();
    world.service.access = AccessLog::new(std::sync::Arc::new(Leaky::default()), true);
    world.script("SET a 1 => -NOLOG...\nGET a => $-1");

    world.send(&format!("MSET{}", " a 1".repeat(1_000)));
    while world.session.log_more(&mut world.service) {}
    assert_eq!(world.take_commands(), []);
    [0, ANSWER_WITHIN_MS].into_iter().for_each(|now_ms| world.wait_until(now_ms));
    assert_eq!(world.take_first_words(), ["-NOLOG"]);
}
