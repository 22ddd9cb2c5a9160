//! The access log, and the counts of commands.

use std::sync::Arc;

use countersign_resp::access::{AccessLog, Event, Position, Record, Sink};
use countersign_resp::{Admission, CommandCount, Session};
use countersign_types::command::Route;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::{Bytes, Failure};

use crate::world::{Records, World};

pub fn logged(world: &mut World, requests: &str) -> Vec<String> {
    world.call(requests);
    let text = |bytes: Option<Bytes>| bytes.unwrap_or("-".into()).escape_ascii().to_string();
    let line = |Record { event, user, key, .. }| {
        format!("{} {} {}", text(user), format!("{event:?}").split("(\"").next().unwrap(), text(key))
    };
    world
        .records
        .0
        .lock()
        .unwrap()
        .drain(..)
        .filter(|it| !matches!(it.event, Event::Outcome(_)))
        .map(line)
        .collect()
}

#[test]
fn logins_and_refusals_name_their_user() {
    let mut world = World::unauthenticated(1);
    assert_eq!(
        logged(
            &mut world,
            "GET a; AUTH reader guess; HELLO 3 AUTH tenant secret; SET {a}1 x; GET b; WATCH c; RANGE d e"
        ),
        [
            "- NotLoggedIn -",
            "reader WrongPassword -",
            "tenant LoggedIn -",
            "tenant Denied b",
            "tenant Denied c",
            "tenant Denied d"
        ]
    );
    assert_eq!(
        logged(&mut world, "AUTH adder secret; SET {a}1 y; SET {a}2 y; AUTH secret"),
        ["adder LoggedIn -", "adder Denied {a}1", "default LoggedIn -"]
    );
    world.service.set_users(Vec::new());
    world.wait_until(100);
    assert!(!world.session.is_authenticated());
    assert_eq!(logged(&mut world, "QUIT"), ["default LoggedOut -"]);
}

#[test]
fn on_request_each_written_key_is_logged_under_the_user_who_sent_it() {
    let mut world = World::unauthenticated(1);
    world.service.access = AccessLog::new(world.records.clone(), true);
    let requests = "AUTH teller secret; GET a; DEL a b; MSET a 1 b 2; MULTI; SET c 1; DISCARD; \
        MULTI; ONCE 1 ATOMIC EXISTS {a}x ADJUST {a}n 1; EXEC; AUTH secret; SET d 1";
    assert_eq!(
        logged(&mut world, requests),
        [
            "teller LoggedIn -",
            "teller Write(Delete) a",
            "teller Write(Delete) b",
            "teller Write(Set) a",
            "teller Write(Set) b",
            "teller Write(Adjust) {a}n",
            "default LoggedIn -",
            "default Write(Set) d"
        ]
    );
}

#[test]
fn each_logged_write_has_its_id_and_then_its_outcome() {
    let mut world = World::new();
    world.service.access = AccessLog::new(world.records.clone(), true);
    let records = world.records.clone();
    let lines = || {
        let line = |Record { event, write, id, key, .. }| {
            let [id, key] = [id, key].map(|it| it.unwrap_or_default().escape_ascii().to_string());
            let what = if let Event::Outcome(outcome) = event { outcome } else { &key };
            format!("{}{id} {what}", write.unwrap_or(0))
        };
        Vec::from_iter(records.0.lock().unwrap().drain(..).filter(|it| it.event != Event::LoggedIn).map(line))
            .join(", ")
    };
    for (requests, expected) in [
        (
            "ONCE p ATOMIC ADJUST a -1 MIN 0 ADD b 1; GET a; ONCE q INCR a",
            "1p a, 0p b, 2q a, 1p BELOWFLOOR, 2q OK",
        ),
        (
            "MULTI; PING; GET a; ONCE q INCR a; SETNX a 1; ONCE q DECR a; EXEC",
            "3q a, 4 a, 5q a, 3q OK, 4 UNCHANGED, 5q IDREUSED",
        ),
        ("SET a 2 NX GET; SET a 2 IFEQ 1 GET; GETSET c 1", "6 a, 7 a, 8 c, 6 UNCHANGED, 7 OK, 8 OK"),
        ("WATCH a; DECRBY a 2; MULTI; INCR b; EXEC", "9 a, 9 OK, 10 b, 10 UNCHANGED"),
    ] {
        world.call(requests);
        assert_eq!(lines(), expected);
    }
    world.send("INCR a; INCR b");
    let [failed, _unanswered] = world.take_commands().try_into().unwrap();
    world.fail(failed, Failure::DiskFull);
    drop(world);
    assert_eq!(lines(), "11 a, 12 b, 11 DISKFULL, 12 UNKNOWN");
}

#[test]
fn a_flood_of_guesses_is_counted_and_hides_no_login() {
    let mut world = World::unauthenticated(1);
    let lines = logged(&mut world, &("AUTH guess;".repeat(3_000) + "AUTH secret"));
    assert_eq!((lines.len(), world.service.access.take_skipped()), (1_001, 2_000));
    assert_eq!(lines[1_000], "default LoggedIn -");
}

#[test]
fn commands_are_counted_by_name() {
    let mut world = World::new();
    world.send("SET a x; INCR a; INCR b");
    world.service.now_ms = 7;
    world.run_commands();
    world.admission = Admission::Refuse;
    world.send("INCR b");
    world.service.publish_counts();
    let incr = CommandCount { calls: 2, total_ms: 14, failed: 1, rejected: 1 };
    let counts = world.service.command_counts();
    assert_eq!((counts.len(), counts[1]), (3, ("incr", incr)));
}

#[test]
fn a_password_that_is_sent_as_a_name_is_not_logged() {
    let mut world = World::unauthenticated(1);
    world.call("AUTH secret default; HELLO 3 AUTH secret x; AUTH reader wrong");
    let records = world.records.0.lock().unwrap();
    let names: Vec<_> = records.iter().map(|record| record.user.clone()).collect();
    assert_eq!(names, [None, None, Some("reader".into())]);
}

#[test]
fn a_refusal_logs_no_more_than_a_key_can_hold() {
    let mut world = World::unauthenticated(1);
    world.call("AUTH tenant secret");
    let long = "k".repeat(5 * MAX_KEY_BYTES);
    world.call(&format!("RANGE {long} z; WATCH {long}; DELRANGE {long} z"));
    let records = world.records.0.lock().unwrap();
    let lengths: Vec<_> = records.iter().filter_map(|record| Some(record.key.as_ref()?.len())).collect();
    assert_eq!(lengths, [MAX_KEY_BYTES; 3]);
}

#[test]
fn a_flood_of_refusals_with_long_keys_is_counted_and_hides_no_login() {
    let mut world = World::unauthenticated(1);
    world.call("AUTH tenant secret");
    let refused = format!("GET {}", "k".repeat(MAX_KEY_BYTES));
    (0..1_000).for_each(|_| world.script(&format!("{refused} => -NOPERM...")));
    assert_eq!(world.service.access.take_skipped(), 1_000 - 512);
    assert_eq!(logged(&mut world, "AUTH secret").last().unwrap(), "default LoggedIn -");
}

#[derive(Debug, Default)]
struct Behind(Records);

impl Sink for Behind {
    fn write(&self, record: Record) {
        self.0.write(record);
    }

    fn flush(&self) -> Result<Option<Position>, String> {
        self.0.flush()
    }

    fn is_behind(&self) -> bool {
        true
    }
}

#[test]
fn a_log_that_is_behind_gets_only_the_start_of_a_refused_key() {
    let (mut world, log) = (World::new(), Arc::<Behind>::default());
    world.call("AUTH tenant secret");
    world.service.access = AccessLog::new(log.clone(), false);
    world.call(&format!("GET {}", "k".repeat(MAX_KEY_BYTES)));
    assert_eq!(log.0.0.lock().unwrap()[0].key, Some("k".repeat(128).into()));
}

#[test]
fn writes_whose_connection_closes_before_their_replies_still_get_their_outcomes() {
    let mut world = World::new();
    world.service.access = AccessLog::new(world.records.clone(), true);
    world.send("INCR a; ADJUST b -1 MIN 0; INCR c");
    let sent = world.take_commands();
    world.send("INCR a; RANGE a z; INCR d");
    let mut closed = std::mem::replace(&mut world.session, Session::new(&mut world.service)).close();
    for (ticket, command) in sent.into_iter().rev() {
        let is_lost = command.route() == Route::At(b"c");
        let result = if is_lost { Err(Failure::Unknown) } else { Ok(world.cluster.run(&command).into()) };
        closed.handle_result(&mut world.service, ticket, result);
    }
    closed.end(&mut world.service);
    let records = world.records.0.lock().unwrap();
    let outcomes = records.iter().filter_map(|it| match it.event {
        Event::Outcome(outcome) => Some(outcome),
        _ => None,
    });
    assert_eq!(Vec::from_iter(outcomes), ["OK", "BELOWFLOOR", "UNKNOWN", "TRYAGAINLATER"]);
}

/// A crowd of bulk loaders waits for as long as the log takes to pass all their lines.
#[test]
fn only_a_writes_first_keys_repeat_its_address() {
    let mut world = World::new();
    world.service.access = AccessLog::new(world.records.clone(), true);
    world.session.set_address(([10, 0, 0, 7], 40_728).into());
    world.call("MULTI; DEL 0 1 2 3 4 5 6 7 8 9; DEL a b; EXEC");
    let records = world.records.0.lock().unwrap();
    let writes = || records.iter().filter(|it| matches!(it.event, Event::Write(_)));
    assert!(writes().all(|it| it.user.is_some() && it.command.is_some()));
    let whole = writes().filter(|it| it.address.is_some()).map(|it| it.key.as_ref().unwrap()[0] as char);
    assert_eq!((writes().count(), String::from_iter(whole)), (12, "01234567ab".into()));
}
