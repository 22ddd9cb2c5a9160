//! Commands across tags: their limits, their turns among other commands, and what fails with them.

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_types::Failure;
use countersign_types::keys::MAX_KEY_BYTES;

use crate::world::{World, most_tags};

fn commands_for(world: &mut World, script: &str) -> usize {
    let before = world.cluster.commands_run;
    world.script(script);
    world.cluster.commands_run - before
}

fn payments(count: usize) -> String {
    Vec::from_iter((0..count).map(|at| format!("ATOMIC ADD {{c{at}}} -1 ADJUST {{bank}} 1"))).join(";")
}

#[test]
fn a_thousand_tags_are_one_command_and_more_are_refused_or_run_in_parts() {
    let (mut world, most) = (World::new(), most_tags());
    let (pairs, steps) = (most.replace(' ', " v "), most.replace(' ', " DEL "));
    for (script, commands) in [
        (format!("MSET t0{pairs} v => +OK"), 1),
        (format!("EXISTS t0{most} => :1001"), 1),
        (format!("MGET{most} => *1000 $1 v..."), 1),
        (format!("MSET more{pairs} v => -ERR too many tags: 1001..."), 0),
        (format!("ATOMIC DEL more{steps} => -ERR too many tags..."), 0),
        (format!("ONCE id DEL more{most} => -ERR too many tags..."), 0),
        (format!("MULTI; DEL more; DEL{most}; EXEC => +OK +QUEUED +QUEUED -EXECABORT..."), 0),
        (format!("MGET more{most} => *1001 $-1 $1 v..."), 1_001),
        (format!("EXISTS more{most} => :1000"), 1_001),
        (format!("DEL more{most} => :1000"), 1_001),
        (format!("DEL{} => :0", most.replace('t', &"t".repeat(MAX_KEY_BYTES - 3))), 1_000),
    ] {
        assert_eq!(commands_for(&mut world, &script), commands, "{script:.30}");
    }
    assert_eq!(world.session.buffered_bytes(), 0);
}

#[test]
fn it_leaves_after_all_earlier_commands_of_its_tags_and_holds_up_no_other_tag() {
    for slow in ["a", "b", "c"] {
        let mut world = World::new();
        world.send("GET a; GET b; GET c; MSET a 1 b 1 c 1; GET a; GET b; GET c; INCR d");
        let slow = world.run_all_but(slow);
        assert_eq!(world.cluster.commands_run, 3);
        world.complete(slow);
        let across = world.take_only_command();
        world.complete(across);
        assert_eq!(world.call("PING"), "$-1 $-1 $-1 +OK $1 1 $1 1 $1 1 :1 +PONG");
    }
}

#[test]
fn payments_through_one_bank_share_a_few_transactions() {
    let mut world = World::new();
    let balances = Vec::from_iter((1..=1_000).map(|balance| format!("*1 :{balance}"))).join(" ");
    assert_eq!(commands_for(&mut world, &format!("{} => {balances}", payments(1_000))), 4);
}

#[test]
fn a_payment_that_is_refused_spares_those_before_it_in_its_batch() {
    for (failure, word, behind) in
        [(Failure::TagFull, "-TAGFULL", "-TRYAGAINLATER"), (Failure::Invalid("no".into()), "-ERR", "*1")]
    {
        let mut world = World::new();
        world.send(&payments(20));
        while let Some(command) = world.poll_command() {
            match format!("{:?}", command.1).contains("{c13}") {
                true => world.fail(command, failure.clone()),
                false => world.complete(command),
            }
        }
        let mut replies = world.take_first_words();
        replies.retain(|word| !word.starts_with(':'));
        assert_eq!(replies, [&["*1"; 13][..], &[word], &[behind; 6]].concat());
    }
}

#[test]
fn a_failed_write_stops_all_its_tags_and_a_stopped_read_no_more_than_the_one() {
    for (first, second) in [("a", "b"), ("b", "a")] {
        for (across, last) in [("MSET a 1 b 1", "-TRYAGAINLATER"), ("MGET a b", ":1")] {
            let mut world = World::new();
            world.send(&format!("INCR {first}; {across}; INCR {first}; INCR {second}"));
            let write = world.take_only_command();
            world.fail(write, Failure::Unavailable);
            world.run_commands();
            assert_eq!(world.take_first_words(), [&["-TRYAGAINLATER"; 3][..], &[last]].concat());
        }
    }
}

#[test]
fn one_that_finds_no_room_stops_no_reads_and_calls_no_other_tag_full() {
    let mut world = World::new();
    world.send("MSET a 1 b 1; EXISTS a; INCR a; EXISTS a b; INCR b");
    let across = world.take_only_command();
    world.fail(across, Failure::DiskFull);
    world.run_commands();
    world.send("INCR b; EXISTS b");
    world.run_commands();
    let expected = "-DISKFULL :0 -TRYAGAINLATER :0 -TRYAGAINLATER -TRYAGAINLATER :0";
    assert_eq!(world.take_first_words().join(" "), expected);
}

#[test]
fn one_that_ran_out_of_time_is_overtaken_in_none_of_its_tags() {
    let mut world = World::new();
    world.send("MSET a 1 b 1");
    let stuck = world.take_only_command();
    world.send("MSET b never c never");
    world.wait_until(ANSWER_WITHIN_MS);
    assert_eq!(world.take_first_words(), ["-UNKNOWN", "-TRYAGAINLATER"]);
    world.send("INCR a; INCR b");
    assert_eq!(world.take_commands(), []);
    world.complete(stuck);
    world.script("GET c => :2 :2 $-1");
}

#[test]
fn each_watched_tag_has_a_mark_of_its_own() {
    let mut world = World::new();
    for (elsewhere, reply) in
        [("SET {b}3 x", "*1 :1"), ("SET {a}1 x", "*-1"), ("SET {b}2 x", "*-1"), ("SET c x", "*-1")]
    {
        assert_eq!(commands_for(&mut world, "WATCH {b}1 c {a}1 {b}2 => +OK"), 3);
        world.call_elsewhere(elsewhere);
        world.script(&format!("MULTI; INCR n; EXEC => +OK +QUEUED {reply}"));
    }
}

#[test]
fn rights_and_write_once_keys_hold_in_every_tag() {
    World::new().script(
        "AUTH tenant secret; MSET {a}1 x k3 x => +OK +OK
         MSET {a}1 y k4 y => -NOPERM...
         MGET {a}1 k4 => -NOPERM...
         ATOMIC SET {a}1 y ADD k4 1 => -NOPERM...
         AUTH reader secret; MGET {a}1 k3 => +OK *2 $1 x $1 x
         ATOMIC ADD {a}n 1 ADD k4 1 => -NOPERM...
         AUTH teller secret; MSET {a}r 1 {b}r 1 => +OK +OK
         MSET {a}1 y {b}r 2 => -NOPERM...
         ATOMIC SET {a}1 y ADD {b}r 1 => -NOPERM...
         DEL {a}1 {b}r => -NOPERM...
         MGET {a}1 {b}r k4 => *3 $1 x $1 1 $-1",
    );
}
