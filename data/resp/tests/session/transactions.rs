//! `WATCH`, `MULTI` and `EXEC`.

use countersign_resp::User;
use countersign_types::Failure;
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::{World, most_tags, user};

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
        &format!("MGET{}", most_tags()),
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
         WATCH {a}1; MULTI; SET b y; EXEC => +OK +OK +QUEUED *1 +OK",
    );
}

#[test]
fn each_of_several_watched_keys_has_its_own_mark() {
    let mut world = World::new();
    world.call_elsewhere("WATCH {a}2");
    for (elsewhere, reply) in [("GET {a}1", "*1 :1"), ("SET {a}1 x", "*-1"), ("SET {a}3 x", "*-1")] {
        world.script("WATCH {a}3 {a}1 {a}2 {a}1 => +OK");
        world.call_elsewhere(elsewhere);
        world.script(&format!("MULTI; INCR {{a}}n; EXEC => +OK +QUEUED {reply}"));
    }
}

#[test]
fn a_pipelined_exec_never_runs_unguarded_after_a_failed_watch() {
    let mut world = World::new();
    world.send("WATCH a; MULTI; SET a 1; EXEC");
    let watch = world.take_only_command();
    world.fail(watch, Failure::Unavailable);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER", "+OK", "+QUEUED", "-EXECABORT"]);

    world.send("WATCH a b; MULTI; SET a 1; EXEC");
    let b = world.run_all_but("b");
    world.fail(b, Failure::Unavailable);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER", "+OK", "+QUEUED", "-EXECABORT"]);
    world.script("GET a => $-1");
}

#[test]
fn a_transaction_whose_reply_is_too_large_does_nothing() {
    let mut world = World::new();
    world.call(&format!("MULTI; SET a {}{}", "v".repeat(MAX_VALUE_BYTES), "; GET a".repeat(8)));
    world.script("EXEC => -EXECABORT the reply would be too large...\nEXISTS a => :0");
}

fn change_the_password(world: &mut World) {
    world.service.set_users(vec![User::new("default", b"new", user("default").salt)]);
}

#[test]
fn a_watch_outlives_a_change_of_password() {
    for (interrupted, reply) in
        [("PING", "*-1"), ("MULTI; SET k mine; EXEC", "-EXECABORT..."), ("UNWATCH", "*-1")]
    {
        let mut world = World::new();
        world.script("WATCH k => +OK");
        world.call_elsewhere("SET k theirs");
        change_the_password(&mut world);
        world.script(&format!("{interrupted} => -NOAUTH..."));
        world.script(&format!(
            "AUTH new; MULTI; SET k mine; EXEC => +OK +OK +QUEUED {reply}\nGET k => $6 theirs"
        ));
    }
}

#[test]
fn a_watch_outlives_a_transaction_that_a_change_of_password_has_aborted() {
    for (elsewhere, reply) in [("SET k theirs", "$6 theirs"), ("GET k", "$-1")] {
        let mut world = World::new();
        world.script("WATCH k; MULTI; SET k mine => +OK +OK +QUEUED");
        world.call_elsewhere(elsewhere);
        change_the_password(&mut world);
        world.script("AUTH new; EXEC => +OK -EXECABORT...");
        world.script(&format!("MULTI; SET k mine; EXEC => +OK +QUEUED -EXECABORT...\nGET k => {reply}"));
    }
}

#[test]
fn no_part_of_a_transaction_runs_alone_after_a_change_of_password() {
    let mut world = World::new();
    world.script("MULTI; DECR {a}from => +OK +QUEUED");
    change_the_password(&mut world);
    world.script(
        "AUTH new; INCR {a}to; EXEC => +OK +QUEUED -EXECABORT...
         EXISTS {a}from {a}to => :0",
    );
}

#[test]
fn an_exec_without_a_login_ends_the_queue_but_not_the_watch() {
    let mut world = World::new();
    world.script("WATCH k; MULTI; SET k mine => +OK +OK +QUEUED");
    world.call_elsewhere("SET k theirs");
    change_the_password(&mut world);
    world.script(
        "EXEC => -NOAUTH...
         AUTH new; GET k; MULTI; SET k mine; EXEC => +OK $6 theirs +OK +QUEUED -EXECABORT...",
    );
}

#[test]
fn a_watch_that_is_refused_for_any_reason_aborts_the_next_exec() {
    let too_long = format!("WATCH {}", "k".repeat(MAX_VALUE_BYTES + 1));
    let too_many = format!("WATCH{}", " k".repeat(300_000));
    for refused in ["WATCH", &too_long, &too_many, "RESET; WATCH k; AUTH secret"] {
        let mut world = World::new();
        world.call(refused);
        world.script(
            "MULTI; SET k 1; EXEC => +OK +QUEUED -EXECABORT...\nMULTI; SET k 1; EXEC => +OK +QUEUED *1 +OK",
        );
    }
    let mut world = World::new();
    world.call(&too_many.replace("WATCH", "MGET"));
    world.script("MULTI; SET k 1; EXEC => +OK +QUEUED *1 +OK");
}

#[test]
fn a_mistyped_exec_ends_its_transaction() {
    World::new().script(
        "MULTI; SET a 1; EXEC x => +OK +QUEUED -EXECABORT Transaction discarded because of: wrong number...
         GET a => $-1",
    );
}

#[test]
fn a_refused_watch_aborts_the_next_transaction_and_no_later_one() {
    let too_long = format!("WATCH {{a}}{}", "k".repeat(5_000));
    for (user, refused) in [
        ("default", &format!("WATCH {{a}}1{}", most_tags())[..]),
        ("default", &too_long),
        ("tenant", "WATCH {b}1 {a}1"),
    ] {
        let mut world = World::new();
        world.script(&format!("AUTH {user} secret => +OK"));
        for own in ["MULTI; INCR {a}1; EXEC", "WATCH {a}2; MULTI; INCR {a}1; EXEC", "MULTI; EXEC"] {
            world.script(&format!("{refused} => -..."));
            let abort = match own {
                _ if own.starts_with("WATCH") => "*-1",
                "MULTI; EXEC" => "+OK -EXECABORT",
                _ => "+QUEUED -EXECABORT",
            };
            assert!(world.call(own).contains(abort), "{refused:.20}; {own}");
        }
        assert!(world.call(&format!("{refused}; MULTI; INCR k3; EXEC")).contains("+QUEUED -EXECABORT"));
        world.script(&format!(
            "WATCH k3 => +OK\n{refused} => -...\nMULTI; INCR k3; EXEC => +OK +QUEUED -EXECABORT..."
        ));

        world.script("MULTI; INCR k3; EXEC => +OK +QUEUED *1 :1");
        world.script(&format!("{refused} => -...\nUNWATCH; MULTI; INCR k3; EXEC => +OK +OK +QUEUED *1 :2"));
    }
}

#[test]
fn a_watch_that_was_left_behind_does_not_spoil_a_pooled_connection_for_good() {
    let mut world = World::new();
    world.script(
        "WATCH left; SET left 1 => +OK +OK
        WATCH b; MULTI; INCR b; EXEC => +OK +OK +QUEUED *-1
        WATCH b; MULTI; INCR b; EXEC => +OK +OK +QUEUED *1 :1",
    );
    assert_eq!(world.session.buffered_bytes(), 0);
}
