//! Order, batching, failures, deadlines and memory, with many requests in flight.

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_types::Failure;
use countersign_types::command::{Command, Op, Reply};
use countersign_types::encoded::EncodedReply;
use countersign_types::keys::MAX_VALUE_BYTES;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::world::{AT, World};

#[test]
fn groups_run_side_by_side_and_replies_keep_their_order() {
    let mut world = World::new();
    world.send("INCRBY a 1; INCRBY b 2; PING");
    let [a, b] = world.take_commands().try_into().unwrap();
    world.complete(b);
    assert_eq!(world.take_output(), "");
    world.complete(a);
    assert_eq!(world.take_output(), ":1 :2 +PONG");
}

#[test]
fn what_queues_behind_a_command_leaves_as_one_batch() {
    let mut world = World::new();
    world.send("INCR {a}1");
    let first = world.take_only_command();
    world.send("INCR {a}1; SET {a}2 x; INCR {a}2; INCR {a}1");
    assert_eq!(world.take_commands(), []);
    world.complete(first);
    let batch = world.take_only_command();
    assert!(matches!(&batch.1, Command::Atomic { ops, .. } if ops.len() == 4));
    world.complete(batch);
    assert_eq!(world.take_first_words(), [":1", ":2", "+OK", "-ERR", ":3"]);
}

#[test]
fn reads_travel_with_earlier_writes_but_not_with_later_ones() {
    let mut world = World::new();
    world.send("GET {a}1; GET {a}2; INCR {a}1; INCR {a}2; GET {a}1; EXISTS {a}2; INCR {a}1");
    for writes in [&[false; 2][..], &[true, true, false, false, true]] {
        let command = world.take_only_command();
        assert_eq!(command.1.ops().iter().map(Op::writes).collect::<Vec<_>>(), writes);
        world.complete(command);
    }
    assert_eq!(world.take_output(), "$-1 $-1 :1 :1 $1 1 :1 :2");
}

#[test]
fn writes_take_only_a_few_reads_along() {
    let mut world = World::new();
    world.send(&format!("INCR a{}", "; GET a".repeat(40)));
    let first = world.take_only_command();
    world.complete(first);
    assert_eq!(world.take_output(), format!(":1{}", " $1 1".repeat(16)));
    assert!(!world.take_only_command().1.writes());
}

#[test]
fn a_set_that_a_read_has_seen_is_not_replaced_by_the_next() {
    let mut world = World::new();
    world.send("SET {a}2 x; MGET {a}1 {a}2; SET {a}2 y; STRLEN {a}2; SET {a}2 zz");
    let batch = world.take_only_command();
    world.complete(batch);
    assert_eq!(world.take_output(), "+OK *2 $-1 $1 x +OK :1 +OK");
}

#[test]
fn a_get_takes_no_value_from_a_set_that_a_write_of_several_keys_has_replaced() {
    let mut world = World::new();
    world.send("SET {a}2 x; MSET {a}1 y {a}2 y; GET {a}2");
    while let Some(command) = world.take_commands().pop() {
        world.complete(command);
    }
    assert_eq!(world.take_output(), "+OK +OK $1 y");
}

#[test]
fn gets_and_sets_of_one_key_leave_as_the_first_read_and_the_writes() {
    let mut world = World::new();
    world.send("GET a; GET a; SET a 1; GET a; SET a 2; SET a 3; GET a");
    let sets = ["1", "2", "3"].map(|it| Op::Set { key: "a".into(), value: it.into() });
    for ops in [&[Op::Get { key: "a".into() }][..], &sets] {
        let command = world.take_only_command();
        assert_eq!(command.1.ops(), ops);
        world.complete(command);
    }
    assert_eq!(world.take_output(), "$-1 $-1 +OK $1 1 +OK +OK $1 3");
}

#[test]
fn every_set_of_one_key_leaves() {
    let mut world = World::new();
    world.send("SET a 1; GET a; SET a 2; SET a 3");
    let command = world.take_only_command();
    assert_eq!(command.1.ops(), ["1", "2", "3"].map(|it| Op::Set { key: "a".into(), value: it.into() }));
    world.complete(command);
    assert_eq!(world.take_output(), "+OK $1 1 +OK +OK");
}

#[test]
fn a_command_with_very_many_groups_runs_a_part_at_a_time() {
    let mut world = World::new();
    let keys: String = (0..20_000).map(|at| format!(" k{at}")).collect();
    world.script("SET k19999 old => +OK");
    world.call("SNAPSHOT CREATE");
    world.send(&format!("{AT} EXISTS{keys}; SET k19999 new; {AT} MGET{keys}"));
    assert!(world.session.buffered_bytes() < 3 << 20);
    world.run_commands();
    assert_eq!(world.take_output(), format!(":1 +OK *20000 {}$3 old", "$-1 ".repeat(19_999)));
}

#[test]
fn transactions_join_a_batch_unless_they_watch() {
    let mut world = World::new();
    world.script("INCR a; MULTI; INCR a; PING; GET a; EXEC; INCR a => :1 +OK +QUEUED +QUEUED +QUEUED *3 :2 +PONG $1 2 :3");
    assert_eq!(world.cluster.commands_run, 1);
    world.script("WATCH a; INCR a; MULTI; INCR a; EXEC; INCR a => +OK :4 +OK +QUEUED *-1 :5");
}

#[test]
fn small_requests_count_for_the_memory_that_they_take() {
    for request in [
        "COMMAND".into(),
        ["SCAN 0 MATCH ?"; 4].join(";"),
        (0..100).fold("DEL".into(), |it, at| format!("{it} {at}")),
    ] {
        let mut world = World::new();
        world.send(&format!("GET stuck; {request}"));
        assert!(world.session.buffered_bytes() > 15_000, "{request}");
    }
}

#[test]
fn a_batch_that_is_refused_as_a_whole_is_divided() {
    let mut world = World::new();
    world.call(&format!("SET a {}", "v".repeat(MAX_VALUE_BYTES)));
    let replies = world.call(&["GET a"; 20].join(";"));
    assert_eq!(replies.matches("$1048576").count(), 20);

    world.call("SET {a}2 1");
    world.send("DEL {a}2; SET {a}1 1");
    let batch = world.take_only_command();
    world.fail(batch, Failure::DiskFull);
    let delete = world.take_only_command();
    world.complete(delete);
    let set = world.take_only_command();
    world.fail(set, Failure::DiskFull);
    assert_eq!(world.take_first_words(), [":1", "-DISKFULL"]);
}

#[test]
fn a_deep_pipeline_of_reads_asks_for_no_more_than_the_router_could_hold() {
    let mut world = World::new();
    let reads =
        |(_, command): &(_, Command)| if let Command::Atomic { ops, .. } = command { ops.len() } else { 1 };
    // At first it cannot know that the values are small.
    for most in [64, 256] {
        world.send(&(0..1_024).map(|at| format!("GET k{}", at % 256)).collect::<Vec<_>>().join(";"));
        let commands = world.take_commands();
        assert_eq!(commands.iter().map(reads).sum::<usize>(), most);
        commands.into_iter().for_each(|command| world.complete(command));
        world.run_commands();
        assert_eq!(world.take_first_words().len(), 1_024);
    }
}

#[test]
fn a_connection_keeps_two_large_values_in_flight() {
    let mut world = World::new();
    let value = "v".repeat(MAX_VALUE_BYTES);
    world.send(&(0..8).map(|at| format!("SET k{at} {value}")).collect::<Vec<_>>().join(";"));
    let writes = world.take_commands();
    assert_eq!((writes.len(), world.session.wanted_bytes()), (2, 0));
    writes.into_iter().for_each(|write| world.complete(write));
    world.run_commands();
    assert_eq!(world.take_first_words(), ["+OK"; 8]);

    let reads = (0..32).map(|at| format!("GET k{}", at % 8)).collect::<Vec<_>>().join(";");
    world.call(&reads);
    world.send(&reads);
    let reads = world.take_commands();
    assert!(matches!(&reads[..], [(_, Command::One(_)), (_, Command::One(_))]), "{} left", reads.len());
}

#[test]
fn large_writes_that_would_only_wait_are_left_unread() {
    let mut world = World::new();
    let set = format!("SET k {}", "v".repeat(MAX_VALUE_BYTES));
    for _ in 0..4 {
        assert_ne!(world.session.wanted_bytes(), 0);
        world.send(&set);
    }
    assert_eq!(world.session.wanted_bytes(), 0);
    world.run_commands();
    assert_ne!(world.session.wanted_bytes(), 0);
}

#[test]
fn neighbours_in_one_tag_share_a_command() {
    let mut world = World::new();
    world.script("MSET {a}1 x {a}2 y => +OK");
    for (request, commands, reply) in
        [("MGET {a}1 {a}0 {a}2 b {a}2", 3, "*5 $1 x $-1 $1 y $-1 $1 y"), ("WATCH {a}1 {a}2 {a}3", 1, "+OK")]
    {
        let before = world.cluster.commands_run;
        world.script(&format!("{request} => {reply}"));
        assert!(world.cluster.commands_run - before <= commands, "{request}");
    }
    world.script("SET {a}3 z; MULTI; EXEC => +OK +OK *-1");
}

/// Sends six reads of large values and then `last`, and completes one command a second, `served` times.
fn slow_large_reads(last: &str, served: usize) -> Vec<String> {
    let mut world = World::new();
    (0..6).for_each(|at| drop(world.call(&format!("SET k{at} {}", "v".repeat(MAX_VALUE_BYTES)))));
    world.send(&format!("GET k0; GET k1; GET k2; GET k3; GET k4; GET k5; {last}"));
    let mut commands = world.take_commands().into_iter().take(served);
    for second in 1..=12 {
        commands.next().into_iter().for_each(|command| world.complete(command));
        world.wait_until(1_000 * second);
    }
    world.take_first_words().into_iter().filter(|word| word.starts_with('-')).collect()
}

#[test]
fn reads_outlast_their_time_while_large_replies_come_but_not_a_writes_time() {
    assert_eq!(slow_large_reads("GET other", 7), [""; 0]);
    assert_eq!(slow_large_reads("GET other", 5), ["-TRYAGAINLATER"; 2]);
    assert_eq!(slow_large_reads("SET other 1", 7), ["-TRYAGAINLATER", "-TRYAGAINLATER", "-UNKNOWN"]);
}

#[test]
fn only_writes_that_were_sent_are_unknown() {
    let mut world = World::new();
    world.send("INCR a; GET a");
    let batch = world.take_only_command();
    world.send("INCR a; INCR b");
    world.fail(batch, Failure::Unknown);
    world.run_commands();
    assert_eq!(world.take_first_words(), ["-UNKNOWN", "-TRYAGAINLATER", "-TRYAGAINLATER", ":1"]);
    world.script("GET a => $-1");
}

#[test]
fn every_request_is_answered_in_time_and_a_late_write_is_not_overtaken() {
    let mut world = World::new();
    world.send("SET a first");
    let stuck = world.take_only_command();
    world.send("SET a never; SCAN 0; SET b never");
    world.wait_until(ANSWER_WITHIN_MS - 1);
    assert_eq!(world.take_output(), "");
    world.wait_until(ANSWER_WITHIN_MS);
    assert_eq!(world.take_first_words(), ["-UNKNOWN", "-TRYAGAINLATER", "-TRYAGAINLATER", "-TRYAGAINLATER"]);

    world.send("SET a last GET");
    assert_eq!(world.take_commands(), []);
    world.complete(stuck);
    world.script("MGET a b => $5 first *2 $4 last $-1");
}

#[test]
fn a_reply_of_the_wrong_shape_is_not_believed() {
    for (requests, expected) in [
        ("INCR a", vec!["-UNKNOWN"]),
        ("SET a 1; GET a", vec!["-UNKNOWN", "-TRYAGAINLATER"]),
        ("INCR a; INCR a", vec!["-UNKNOWN"; 2]),
    ] {
        let mut world = World::new();
        world.send(requests);
        let (ticket, _) = world.take_only_command();
        world.answer(ticket, Ok(Reply::Each(Vec::new())));
        assert_eq!(world.take_first_words(), expected);
    }
}

#[test]
fn a_client_that_does_not_read_holds_bounded_memory_and_loses_nothing() {
    let mut world = World::new();
    world.call(&format!("SET a {}", "v".repeat(MAX_VALUE_BYTES)));
    world.send(&["GET a"; 200].join(";"));
    let mut received = 0;
    while !world.session.is_idle() {
        world.run_commands();
        assert!(world.session.buffered_bytes() < 80 << 20);
        assert!(received > 0 || world.session.wanted_bytes() == 0);
        let written = world.session.output().len();
        world.session.advance_output(&mut world.service, written);
        received += written;
    }
    assert_eq!(received, 200 * (MAX_VALUE_BYTES + "$1048576\r\n\r\n".len()));
}

fn request() -> impl Strategy<Value = String> {
    let forms = [
        "GET K",
        "GET K; SET K N; GET K; GET L",
        "MULTI; SET K N; GET K; EXEC",
        "SET K N",
        "INCRBY K N",
        "ONCE N ADJUST K -2 MIN 0",
        "DEL K L",
        "MGET K L",
        "EXISTS K L",
        "MSET K N L N",
        "ATOMIC ADJUST K N ADJUST L 1",
        "ATOMIC ADD K -1 MIN 0 ADJUST L N",
        "WATCH K L",
        "RANGE K L",
        "RANGE {a} {a}z REV",
        "SCAN 0 COUNT 99",
        "WATCH K",
        "MULTI; INCR K; EXEC",
    ];
    let key = || prop::sample::select(&["a", "c", "{a}1", "{a}2", "{b}1"][..]);
    (prop::sample::select(forms.to_vec()), key(), key(), 0..5u8).prop_map(|(form, key, other, number)| {
        let number = number.to_string();
        let words = form.split(' ').map(|word| match word {
            "K" => key.into(),
            "K;" => format!("{key};"),
            "L" => other.into(),
            "N" => number.clone(),
            _ => word.into(),
        });
        words.collect::<Vec<_>>().join(" ")
    })
}

proptest! {
    /// Each step sends a request, and may complete any one of the commands in flight.
    #[test]
    fn a_pipeline_gives_the_replies_of_one_request_at_a_time(
        steps in vec((request(), prop::option::of(any::<prop::sample::Index>())), 1..60),
    ) {
        let mut patient = World::new();
        let expected: Vec<_> = steps.iter().map(|(request, _)| patient.call(request)).collect();

        let mut world = World::new();
        let mut in_flight = Vec::new();
        for (request, choice) in &steps {
            world.send(request);
            in_flight.extend(world.take_commands());
            if let Some(choice) = choice.filter(|_| !in_flight.is_empty()) {
                world.complete(in_flight.remove(choice.index(in_flight.len())));
            }
        }
        while let Some(newest) = world.poll_command().or_else(|| in_flight.pop()) {
            world.complete(newest);
        }
        prop_assert_eq!(world.take_output(), expected.join(" "));
    }
}

#[test]
fn reads_allocate_nothing_once_a_thread_has_its_buffers() {
    let mut world = World::new();
    world.call(&format!("MSET {{a}}1 {0} {{a}}2 {0}", "v".repeat(300)));
    let input: String = ["GET {a}1", "GET {a}2", "GET {a}1", "GET c", "MGET {a}1 {a}2 b"]
        .map(|request| {
            request.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len())).collect::<Vec<_>>()
        })
        .map(|words| format!("*{}\r\n{}", words.len(), words.concat()))
        .concat();
    world.send_bytes(input.as_bytes());
    let mut replies = Vec::new();
    while let Some((ticket, command)) = world.poll_command() {
        let reply = world.cluster.run(&command);
        replies.push(EncodedReply::from(reply.clone()));
        world.answer(ticket, Ok(reply));
    }
    world.take_output();
    let World { session, service, admission, .. } = &mut world;
    let mut round = || {
        session.handle_bytes(service, *admission, 0, input.as_bytes());
        for reply in &replies {
            let (ticket, _) = session.poll_command(0).unwrap();
            session.handle_result(service, ticket, Ok(reply.clone()));
        }
        session.advance(service);
        assert!(session.output().len() > 5 * 300);
        session.advance_output(service, session.output().len());
    };
    (0..40).for_each(|_| round());
    assert_eq!(allocation_counter::measure(|| (0..100).for_each(|_| round())).count_total, 0);
}

#[test]
fn a_command_of_many_parts_gives_one_reply_when_one_fails_or_time_runs_out() {
    for (request, count) in [("MGET", 1_001), ("MGET", 3_000), ("EXISTS", 3_000)] {
        let keys: String = (0..count).map(|at| format!(" k{at}")).collect();
        for is_late in [false, true] {
            let mut world = World::new();
            world.call("SNAPSHOT CREATE");
            world.send(&format!("{AT} {request}{keys}"));
            let mut commands = world.take_commands();
            let second = commands.remove(1);
            commands.into_iter().for_each(|command| world.complete(command));
            if is_late {
                world.wait_until(ANSWER_WITHIN_MS);
            }
            world.send("INCR other");
            world.fail(second, Failure::Unavailable);
            world.run_commands();
            assert_eq!(world.take_first_words(), ["-TRYAGAINLATER", ":1"]);
            assert!(world.session.is_idle() && world.session.buffered_bytes() == 0);
        }
    }
}
