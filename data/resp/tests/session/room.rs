//! A router that is short of memory slows and refuses, and still gives every request a true reply.

use countersign_types::keys::MAX_VALUE_BYTES;

use crate::world::World;

const MIB: usize = 1 << 20;

/// Other connections hold all of the router's memory but this much.
fn with_free(bytes: usize) -> World {
    let mut world = World::new();
    world.call(&format!("SET large {}", "v".repeat(MAX_VALUE_BYTES)));
    world.service.set_buffered_bytes(512 * MIB - bytes);
    world
}

#[test]
fn small_commands_are_served_with_no_memory_left() {
    with_free(0).script("INCR a; GET a; MULTI; INCR a; EXEC => :1 $1 1 +OK +QUEUED *1 :2");
}

#[test]
fn a_write_that_finds_no_room_is_refused_with_those_behind_it() {
    let mut world = with_free(0);
    world.send(&format!("SET a {}; INCR b", "v".repeat(MIB)));
    assert!(world.take_commands().is_empty() && world.session.buffered_bytes() < 4 << 10);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"; 2]);
    world.script("INCR b => :1");
}

#[test]
fn a_transaction_that_finds_no_room_is_aborted() {
    let mut world = with_free(0);
    world.call("MULTI");
    (0..1_000).for_each(|_| drop(world.call(&format!("SET a {}", "v".repeat(1_000)))));
    assert!(world.session.buffered_bytes() < 16 << 10);
    world.script("EXEC => -EXECABORT...\nGET a => $-1");
}

#[test]
fn a_reply_that_finds_no_room_is_dropped_but_no_write_is_denied() {
    with_free(0).script(
        "GET large => -TRYAGAINLATER...
         MULTI; GET large; DEL large; EXEC => +OK +QUEUED +QUEUED -UNKNOWN...
         GET large => $-1",
    );
}

#[test]
fn a_client_that_reads_its_large_replies_is_only_slowed() {
    let mut world = with_free(80 * MIB);
    (0..100).for_each(|at| drop(world.call(&format!("SET k{at} {}", "v".repeat(MIB)))));
    world.send(&(0..100).map(|at| format!("GET k{at}")).collect::<Vec<_>>().join(";"));
    let mut values = 0;
    while let commands @ [_, ..] = &world.take_commands()[..] {
        commands.iter().for_each(|command| world.complete(command.clone()));
        assert!(world.session.buffered_bytes() < 18 * MIB);
        values += world.take_first_words().iter().filter(|word| *word == "$1048576").count();
    }
    assert_eq!(values, 100);
}

#[test]
fn a_pipeline_is_read_to_its_end_though_its_room_has_shrunk() {
    let mut world = with_free(512 * MIB);
    world.call("CLIENT SETINFO LIB-NAME redis-py");
    world.send(&format!("INCR a{}", "; GET large".repeat(60)));
    world.run_commands();
    world.service.set_buffered_bytes(460 * MIB);
    world.wait_until(1_000);
    for _ in 0..100 {
        assert!(world.session.wanted_bytes() > 0);
        world.send_bytes(&b"INCR a\r\n".repeat(1_000));
    }
    assert!(world.unread.is_empty() && world.session.buffered_bytes() < 64 * MIB);
    assert_eq!(world.take_first_words().iter().filter(|word| word.starts_with('-')).count(), 100_000);
    world.script("GET a => $1 1");
}

#[test]
fn gets_that_repeat_a_value_stay_within_their_room() {
    let set = format!("SET a {}", "v".repeat(2_000));
    for first in ["GET a", &set] {
        let mut world = with_free(32 * MIB);
        world.call(&set);
        world.send(&format!("{first}{}", "; GET a".repeat(400)));
        let mut replies = 0;
        while !world.session.is_idle() {
            world.run_commands();
            assert!(world.session.buffered_bytes() < 300 << 10, "{}", world.session.buffered_bytes());
            replies += world.take_first_words().iter().filter(|word| word.starts_with(['$', '+'])).count();
        }
        assert_eq!(replies, 401);
    }
}

#[test]
fn a_reply_counts_until_all_of_it_is_written() {
    let mut world = with_free(512 * MIB);
    world.send("MGET large large");
    world.run_commands();
    while world.session.output().len() < MIB {
        world.session.advance_output(&mut world.service, world.session.output().len());
    }
    world.session.advance_output(&mut world.service, 2 * MIB);
    assert!(world.session.buffered_bytes() >= 2 * MIB);
}
