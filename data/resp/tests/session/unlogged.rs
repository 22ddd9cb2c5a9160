//! Writes that the access log does not take.

use std::sync::Arc;

use countersign_resp::access::{AccessLog, Record, Sink};

use crate::world::World;

#[derive(Debug)]
struct Full;

impl Sink for Full {
    fn write(&self, _: Record) {}

    fn flush(&self) -> Result<(), String> {
        Err("no space".into())
    }
}

fn break_log(world: &mut World) {
    world.service.access = AccessLog::new(Arc::new(Full), true);
}

#[test]
fn a_transaction_that_cannot_be_logged_says_so() {
    let mut world = World::new();
    break_log(&mut world);
    world.script("MULTI; SET a 1; EXEC => +OK +QUEUED -NOLOG...\nGET a => $-1");
}

#[test]
fn no_write_overtakes_one_that_could_not_be_logged() {
    for (refused, other_tag) in [
        ("SET {a}1 older", ":1"),
        ("ONCE id INCR {a}2", ":1"),
        ("MULTI; SET {a}1 older; EXEC", ":1"),
        ("DEL b {a}1", ":1"),
        ("DELRANGE {a} {b}", "-TRYAGAIN"),
    ] {
        let mut world = World::new();
        world.script("AUTH purger secret => +OK");
        break_log(&mut world);
        world.send(refused);
        world.service.access = AccessLog::new(world.records.clone(), true);
        world.send("SET {a}1 newer; INCR c");
        world.run_commands();
        let replies = world.take_first_words();
        assert_eq!(replies[replies.len() - 3..], ["-NOLOG", "-TRYAGAIN", other_tag], "{refused}");
        world.script("GET {a}1; SET {a}1 newer => $-1 +OK");
    }
}
