//! `WATCH`, `MULTI` and `EXEC`.

use countersign_types::Failure;
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::World;

#[test]
fn a_transaction_is_one_command() {
    let mut world = World::new();
    world.script(
        "MULTI; SET {a}1 x; PING; INCR {a}1; GET {a}1 => +OK +QUEUED +QUEUED +QUEUED +QUEUED
         EXEC => *4 +OK +PONG -ERR value is not an integer or out of range $1 x
         MULTI; EXEC => +OK *0
         MULTI; DEL {a}1; DISCARD; EXEC => +OK +QUEUED +OK -ERR EXEC without MULTI",
    );
    assert_eq!(world.cluster.commands_run, 1);
}

#[test]
fn any_error_while_queueing_aborts_everything() {
    let too_much = vec![format!("SET {{a}}2 {}", "v".repeat(MAX_VALUE_BYTES)); 8].join(";");
    for mistake in [
        "NONSENSE",
        "GET",
        "SET {b}1 x",
        "MGET {a}1 b",
        "SET {a}1 x EX 1",
        "ADJUST {a}n 1.5",
        "ONCE id INCRBY {a}n x",
        "MULTI",
        "WATCH {a}1",
        "SCAN 0",
        "AUTH secret",
        &too_much,
    ] {
        let mut world = World::new();
        world.call(&format!("MULTI; SET {{a}}1 x; {mistake}"));
        world.script("SET {a}3 x => +QUEUED\nEXEC => -EXECABORT...\nEXISTS {a}1 {a}3 => :0");
    }
}

#[test]
fn a_write_to_any_watched_key_aborts() {
    let mut world = World::new();
    world.script("WATCH {a}1 {a}2 => +OK");
    world.call_elsewhere("SET {a}2 theirs");
    world.script(
        "WATCH {a}2; MULTI; SET {a}1 mine; EXEC => +OK +OK +QUEUED *-1
         WATCH {a}1; MULTI; SET {a}1 mine; EXEC => +OK +OK +QUEUED *1 +OK
         WATCH {a}1; DEL {a}1; MULTI; EXEC => +OK :1 +OK *-1
         WATCH {a}1; SET {a}1 x; UNWATCH; MULTI; SET b x; EXEC => +OK +OK +OK +OK +QUEUED *1 +OK
         WATCH {a}1; MULTI; SET b y => +OK +OK -CROSSSLOT...",
    );
}

#[test]
fn a_pipelined_exec_never_runs_unguarded_after_a_failed_watch() {
    let mut world = World::new();
    world.send("WATCH a; MULTI; SET a 1; EXEC");
    let watch = world.take_only_command();
    world.fail(watch, Failure::Unavailable);
    assert_eq!(world.take_first_words(), ["-TRYAGAIN", "+OK", "+QUEUED", "*-1"]);

    world.send("WATCH a b; MULTI; SET a 1; EXEC");
    assert_eq!(world.take_first_words(), ["-CROSSSLOT", "+OK", "+QUEUED", "*-1"]);
    world.script("GET a => $-1");
}

#[test]
fn a_transaction_whose_reply_is_too_large_does_nothing() {
    let mut world = World::new();
    world.call(&format!("MULTI; SET a {}{}", "v".repeat(MAX_VALUE_BYTES), "; GET a".repeat(8)));
    world.script("EXEC => -EXECABORT the reply would be too large...\nEXISTS a => :0");
}
