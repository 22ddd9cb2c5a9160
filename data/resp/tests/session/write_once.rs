//! Users who may add keys, but not change them.

use crate::world::World;

const CHANGES: [&str; 15] = [
    "SET {a}r 2",
    "SET {a}r 1",
    "SET {a}r 2 XX",
    "SET {a}r 2 IFEQ 1",
    "GETSET {a}r 2",
    "MSET {a}new 1 {a}r 2",
    "INCR {a}r",
    "ADJUST {a}new 1 SET {a}r 2",
    "ATOMIC SET {a}new 1 SET {a}r 2",
    "ATOMIC ADJUST {a}r 1",
    "ATOMIC DEL {a}r SET {a}r 2",
    "DEL {a}r",
    "UNLINK {a}new {a}r",
    "GETDEL {a}r",
    "DELIFEQ {a}r 1",
];

#[test]
fn no_command_changes_a_write_once_key_or_does_half_its_work() {
    for (user, change) in
        ["adder", "teller"].into_iter().flat_map(|user| CHANGES.map(|change| (user, change)))
    {
        let mut world = World::new();
        world.script(&format!(
            "AUTH {user} secret; SET {{a}}r 1 => +OK +OK
             {change} => -NOPERM...
             ONCE id {change} => -NOPERM..."
        ));
        world.call(&format!("MULTI; SET {{a}}new 1; {change}"));
        world.script("EXEC => -EXECABORT...\nMGET {a}r {a}new => *2 $1 1 $-1");
    }
}

#[test]
fn records_are_added_beside_a_balance_that_changes_and_a_repeat_gets_its_first_reply() {
    World::new().script(
        "ONCE 1 ADJUST {b}n 5 SET {b}r1 x; AUTH teller secret => :5 +OK
         ONCE 1 ADJUST {b}n 5 SET {b}r1 x => :5
         ONCE 2 ADJUST {b}n 5 SET {b}r2 x; ONCE 2 ADJUST {b}n 5 SET {b}r2 x => :10 :10
         ATOMIC EQUALS {b}r1 x ADJUST {b}n 1 SET {b}r3 x => *1 :11
         SETNX {b}r1 y; SET {b}r1 y NX; DEL {b}n => :0 $-1 :1
         SET r 1; SET r 2; SET log1 1 => +OK +OK +OK
         DEL r log1 => -NOPERM...
         MULTI; SET log2 1; SET log2 2; EXEC => +OK +QUEUED +QUEUED -EXECABORT...",
    );
}

#[test]
fn a_refusal_spares_the_commands_that_were_batched_with_it() {
    let mut world = World::new();
    world.send("AUTH adder secret; SET {a}1 x; SET {a}2 x; SET {a}1 y; SET {a}3 x; SET b x");
    world.run_commands();
    assert_eq!(world.take_first_words(), ["+OK", "+OK", "+OK", "-NOPERM", "+OK", "-NOPERM"]);
}
