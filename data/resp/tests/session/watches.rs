//! No error lets a transaction run without its watches, or pass for done when it is not.

use countersign_resp::{ANSWER_WITHIN_MS, Admission};
use countersign_types::Failure;

use crate::unlogged::break_log;
use crate::world::World;

/// Has the one command of these requests fail, at once or after its time. Returns the replies.
fn fail(world: &mut World, requests: &str, failure: Option<Failure>) -> String {
    world.send(requests);
    let command = world.take_only_command();
    if failure.is_none() {
        world.wait_until(world.now_ms + ANSWER_WITHIN_MS);
    }
    world.fail(command, failure.unwrap_or(Failure::Unavailable));
    world.run_commands();
    world.take_output()
}

/// Each is a world whose watches on `{a}` have just been lost to an error.
fn after_each_error() -> impl Iterator<Item = World> {
    let errors = [
        ("PING", "WATCH {a}1", Some(Failure::Unavailable)),
        ("PING", "WATCH {a}1", None),
        ("WATCH {a}1", "WATCH {a}2", Some(Failure::Unavailable)),
        ("WATCH {a}1", "GET {a}1", Some(Failure::Unavailable)),
        ("WATCH {a}1", "GET other", None),
        ("WATCH {a}1", "SET other 1", Some(Failure::DiskFull)),
    ];
    errors.into_iter().map(|(first, failing, failure)| {
        let mut world = World::new();
        world.call(first);
        assert!(fail(&mut world, failing, failure).starts_with('-'));
        world
    })
}

/// The client may have given up at the error. redis-rs would then take nil for the success of its next transaction.
#[test]
fn an_error_among_watches_aborts_the_next_exec_with_an_error_even_if_a_watched_key_was_written() {
    for mut world in after_each_error() {
        world.call_elsewhere("SET {a}1 5");
        world.script(
            "MULTI; INCR {a}1; EXEC => +OK +QUEUED -EXECABORT...
             MULTI; INCR {a}1; EXEC => +OK +QUEUED *1 :6",
        );
    }
}

#[test]
fn no_later_watch_hides_the_error_but_the_abort_is_then_nil() {
    for key in ["{a}1", "{a}3", "c"] {
        for mut world in after_each_error() {
            let transaction = format!("WATCH {key}; MULTI; INCR {key}; EXEC => +OK +OK +QUEUED");
            world.script(&format!("{transaction} *-1\n{transaction} *1 :1"));
        }
    }
}

#[test]
fn a_second_error_makes_the_abort_an_error_again() {
    for mut world in after_each_error() {
        world.script("WATCH c => +OK");
        fail(&mut world, "GET c", Some(Failure::Unavailable));
        world.script("MULTI; INCR c; EXEC => +OK +QUEUED -EXECABORT...");
    }
}

#[test]
fn unwatch_forgets_the_error() {
    for mut world in after_each_error() {
        world.script("UNWATCH; MULTI; INCR c; EXEC => +OK +OK +QUEUED *1 :1");
    }
}

#[test]
fn an_exec_that_was_sent_with_a_read_waits_to_see_whether_that_fails() {
    let mut world = World::new();
    world.script("WATCH a => +OK");
    let replies = fail(&mut world, "GET other; MULTI; INCR a; EXEC", Some(Failure::Unavailable));
    assert!(replies.contains("+OK +QUEUED -EXECABORT"), "{replies}");
    world.script("MULTI; INCR a; EXEC => +OK +QUEUED *1 :1");
}

#[test]
fn other_errors_abort_nothing() {
    let mut world = World::new();
    fail(&mut world, "GET a", Some(Failure::Unavailable));
    world.script("WATCH a; ADJUST b -1 MIN 0; NONSENSE => +OK -BELOWFLOOR...");
    world.script("MULTI; INCR a; EXEC => +OK +QUEUED *1 :1");
}

#[test]
fn a_watched_exec_that_did_not_run_gets_execabort_with_the_cause_and_spoils_no_later_one() {
    for (queued, failure, reply) in [
        ("INCR a", Some(Failure::Unavailable), "-EXECABORT Transaction discarded because of: TRYAGAINLATER"),
        ("INCR a", Some(Failure::Overloaded), "-EXECABORT Transaction discarded because of: TRYAGAINLATER"),
        ("INCR a", Some(Failure::DiskFull), "-EXECABORT Transaction discarded because of: DISKFULL"),
        (
            "INCR a",
            Some(Failure::Disputed("a".into())),
            "-EXECABORT Transaction discarded because of: DISPUTED",
        ),
        ("GET a", Some(Failure::Unknown), "-EXECABORT"),
        ("PING", None, "-EXECABORT"),
        ("INCR a", Some(Failure::Unknown), "-UNKNOWN"),
        ("INCR a", None, "-UNKNOWN"),
    ] {
        let mut world = World::new();
        world.script(&format!("WATCH a; MULTI; {queued} => +OK +OK +QUEUED"));
        let replies = fail(&mut world, "EXEC", failure);
        assert!(replies.starts_with(reply), "{queued}: {replies}");
        world.call_elsewhere("SET a 5");
        world.script("MULTI; INCR a; EXEC => +OK +QUEUED *1 :6");
    }
}

#[test]
fn so_does_one_that_the_router_refuses() {
    for cause in ["NOLOG", "TRYAGAINLATER"] {
        let mut world = World::new();
        world.script("WATCH a; MULTI; INCR a => +OK +OK +QUEUED");
        match cause {
            "NOLOG" => break_log(&mut world),
            _ => world.admission = Admission::Refuse,
        }
        world.script(&format!("EXEC => -EXECABORT Transaction discarded because of: {cause}..."));
    }
}

#[test]
fn nothing_that_is_sent_around_it_hides_that_an_exec_had_watches() {
    for behind in ["UNWATCH", "RESET", "MULTI; DISCARD", "MULTI; EXEC", "WATCH a"] {
        let mut world = World::new();
        world.script("WATCH a => +OK");
        let replies =
            fail(&mut world, &format!("EXEC; MULTI; INCR a; EXEC; {behind}"), Some(Failure::Unavailable));
        assert!(replies.starts_with("-ERR EXEC without MULTI +OK +QUEUED -EXECABORT"), "{behind}: {replies}");
    }
}

#[test]
fn an_exec_without_watches_may_be_sent_again() {
    let mut world = World::new();
    let replies = fail(&mut world, "MULTI; INCR a; EXEC", Some(Failure::Unavailable));
    assert!(replies.starts_with("+OK +QUEUED -TRYAGAINLATER"), "{replies}");
    world.script("MULTI; INCR a; EXEC => +OK +QUEUED *1 :1");
}
