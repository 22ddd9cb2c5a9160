//! Authentication, permissions, and what clients send before their first real command.

use countersign_resp::{Info, User};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::world::{World, user};

#[test]
fn a_stranger_can_do_nothing() {
    let mut world = World::unauthenticated(1);
    let large = format!("SET a {}", "v".repeat(20_000));
    for request in [
        "GET a",
        "SET a 1",
        "PING",
        "INFO",
        "MULTI",
        "EXEC",
        "DISCARD",
        "WATCH a",
        "UNWATCH",
        "SCAN 0",
        "RANGE a b",
        "HELLO 3",
        "CLIENT ID",
        "CLIENT SETNAME a",
        "COMMAND",
        "CONFIG GET save",
        "COMMAND DOCS",
        "SET a b EX 1",
        &large,
    ] {
        world.script(&format!("{request} => -NOAUTH..."));
    }
    world.script(
        "AUTH wrong => -WRONGPASS...
         AUTH nobody secret => -WRONGPASS...
         HELLO 3 AUTH default wrong => -WRONGPASS...
         GET a => -NOAUTH...",
    );
    assert_eq!(world.cluster.commands_run, 0);
    world.script(&format!("AUTH secret; {large}; RESET; GET a => +OK +OK +RESET -NOAUTH..."));
}

#[test]
fn hello_switches_the_protocol_for_later_replies_only() {
    World::unauthenticated(1).script(
        "HELLO 4 => -NOPROTO...
         HELLO 2 AUTH default secret SETNAME till => *14 $6 server $11 countersign $7 version...
         CLIENT GETNAME => $4 till
         GET a; HELLO 3 => $-1 %7 $6 server $11 countersign $7 version $5 7.2.4 $5 proto :3 $2 id :1...
         GET a => _
         CONFIG GET data* => %1 $9 databases $1 1
         INFO persistence => =45 txt:# Persistence loading:0 aof_enabled:1",
    );
}

#[test]
fn unknown_commands_leave_the_connection_open() {
    let mut world = World::new();
    world.service.info = Info { sections: "# Stats\nwrites:7\n".into(), ..Info::default() }.into();
    world.script(
        "FLUSHALL => -ERR unknown command 'FLUSHALL'
         CLIENT MAINT_NOTIFICATIONS on => -ERR unknown subcommand...
         CLIENT SETINFO LIB-NAME x; SELECT 0; ECHO hi => +OK +OK $2 hi
         SELECT 1 => -ERR DB index is out of range
         COMMAND INFO get nothing => *2 *10 $3 get :2 *1 +readonly :1 :1 :1 *0 *0 *0 *0 $-1
         INFO stats => $19 # Stats writes:7",
    );
    world.send_bytes(b"*1\r\n$6\r\na\r\n+OK\r\n");
    assert_eq!(world.take_first_words(), ["-ERR"], "a client's words must not forge a reply");
    assert!(!world.session.is_closed());
}

#[test]
fn quit_and_garbage_close_the_connection_after_earlier_replies() {
    for (last, reply) in [("QUIT", "+OK"), ("*x", "-ERR")] {
        let mut world = World::new();
        world.send_bytes(format!("INCR a\r\n{last}\r\nINCR a\r\n").as_bytes());
        assert!(!world.session.is_closed() && world.session.wanted_bytes() == 0);
        world.run_commands();
        assert_eq!(world.take_first_words(), [":1", reply]);
        assert!(world.session.is_closed());
    }
}

#[test]
fn a_read_only_user_cannot_write_by_any_route() {
    World::new().script(
        "SET a 1; AUTH reader secret; GET a => +OK +OK $1 1
         DEL a b => -NOPERM...
         ONCE id INCR a => -NOPERM...
         MULTI; ADJUST a 1 => +OK -NOPERM...
         EXEC => -EXECABORT...",
    );
}

#[test]
fn a_limited_user_sees_only_keys_under_its_prefixes() {
    World::new().script(
        r#"SET a 1; SET k31 1; SET k4 1; SET {a}1 1; SET {b}1 1; AUTH tenant secret => +OK +OK +OK +OK +OK +OK
         MGET k31 {a}1 => *2 $1 1 $1 1
         MGET k31 k4 => -NOPERM...
         SET k 1 => -NOPERM...
         WATCH {b}1 => -NOPERM...
         SCAN 0 => *2 $1 0 *2 $3 k31 $4 {a}1
         SCAN 0 MATCH k4* => *2 $1 0 *0
         RANGE k3 k4 => *2 $3 k31 $1 1
         RANGE k3 k40 => -NOPERM...
         RANGE {a} "" => -NOPERM..."#,
    );
}

#[test]
fn a_prefix_that_takes_any_tag_is_read_as_a_write_once_one_is() {
    let mut world = World::new();
    let clerk = User { prefixes: vec!["{*}:r:".into()], ..user("clerk") };
    world.service.set_users(vec![user("default"), clerk]);
    world.script(
        r#"SET {a}:b 1; SET {a}:r:1 1; SET x:r:1 1; AUTH clerk secret; SET {b}:r:1 1 => +OK +OK +OK +OK +OK
         GET {a}:b => -NOPERM...
         GET x:r:1 => -NOPERM...
         SCAN 0 => *2 $1 0 *2 $7 {a}:r:1 $7 {b}:r:1
         DBSIZE => :2
         RANGE {a}:r: {a}:r:9 => *2 $7 {a}:r:1 $1 1
         RANGE {a}:r: {b}:r:9 => -NOPERM..."#,
    );
}

#[test]
fn a_removed_user_is_logged_out() {
    let mut world = World::new();
    world.service.set_users(vec![user("default")]);
    world.script("MULTI; SET a 1 => +OK +QUEUED");
    world.service.set_users(vec![user("other")]);
    world.script("EXEC => -NOAUTH...\nAUTH other secret; GET a => +OK $-1");
}

const WORDS: &str = "ATOMIC ABSENT EQUALS DBSIZE GETDEL TYPE \
    GET SET ONCE ADJUST INCRBY DECRBY DEL DELIFEQ EXISTS MGET MSET MSETNX RANGE SCAN WATCH \
    UNWATCH MULTI EXEC DISCARD PING HELLO CLIENT INFO CONFIG COMMAND SELECT NX IFEQ MIN LIMIT REV MATCH COUNT \
    SETNAME 0 1 -1 3 -9223372036854775808 a {a}1 {a}2 {b} * [ \"\"";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn any_words_in_any_order_get_their_replies(
        requests in vec(vec(prop::sample::select(WORDS.split(' ').collect::<Vec<_>>()), 1..5), 1..60),
    ) {
        let mut world = World::new();
        let requests: Vec<_> = requests.iter().map(|words| words.join(" ")).collect();
        let replies = world.call(&(requests.join(";") + "; RESET"));
        prop_assert!(replies.ends_with("+RESET"));
        prop_assert!(world.session.is_idle());
        prop_assert_eq!(world.session.buffered_bytes(), 0);
    }
}
