//! Pipelines and counts that take longer than one request may, and what a connection is owed at its end.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_resp::Session;
use countersign_resp::access::{AccessLog, Event, Position, Record, Sink};
use countersign_types::Span;
use countersign_types::command::Reply;

use crate::world::{World, user};

/// Each round trip takes 10 ms.
fn run_slowly(world: &mut World) {
    while let commands @ [_, ..] = &world.take_commands()[..] {
        world.service.now_ms += 10;
        world.wait_until(world.service.now_ms);
        commands.iter().for_each(|command| world.complete(command.clone()));
    }
}

#[test]
fn a_pipeline_of_many_round_trips_is_slowed_and_not_refused() {
    for requests in [
        "INCR {a}1; GET {a}1",
        "WATCH a; MULTI; INCR a; EXEC",
        "DEL a b; SET a 1",
        "DEL a b; DEL b c; DEL c a",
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
        denials.handle_result(&mut world.service, ticket, &Ok(world.cluster.run(&command).into()));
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
}
