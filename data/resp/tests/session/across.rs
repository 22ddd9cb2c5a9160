//! Commands across tags: their limits, their turns among other commands, and what fails with them.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use countersign_resp::ANSWER_WITHIN_MS;
use countersign_transactions::is_across;
use countersign_types::Failure;
use countersign_types::keys::MAX_KEY_BYTES;
use foldhash::quality::FixedState;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::world::{AT, World, most_tags};

fn commands_for(world: &mut World, script: &str) -> usize {
    let before = world.cluster.commands_run;
    world.script(script);
    world.cluster.commands_run - before
}

fn payments(count: usize) -> String {
    Vec::from_iter((0..count).map(|at| format!("ATOMIC ADD {{c{at}}} -1 ADJUST {{bank}} 1"))).join(";")
}

#[test]
fn a_thousand_tags_are_one_command_and_more_are_refused() {
    let (mut world, most) = (World::new(), most_tags());
    let (pairs, steps) = (most.replace(' ', " v "), most.replace(' ', " DEL "));
    let long = most.replace('t', &"t".repeat(MAX_KEY_BYTES - 3));
    let refusal = "-ERR too many tags: 1001, and a command or transaction may name 1000. A key that does not begin with a \
                   {tag} counts as one. Send several smaller ones. Reads still see one moment with SNAPSHOT CREATE and AT";
    for (script, commands) in [
        (format!("MSET t0{pairs} v => +OK"), 1),
        (format!("EXISTS t0{most} => :1001"), 1),
        (format!("MGET{most} => *1000 $1 v..."), 1),
        (format!("MSET more{pairs} v => -ERR too many tags: 1001..."), 0),
        (format!("ATOMIC DEL more{steps} => -ERR too many tags..."), 0),
        (format!("ONCE id DEL more{most} => -ERR too many tags..."), 0),
        (format!("MULTI; DEL more; DEL{most}; EXEC => +OK +QUEUED +QUEUED -EXECABORT..."), 0),
        (format!("MGET more{most} => {refusal}"), 0),
        (format!("EXISTS more{most} => {refusal}"), 0),
        (format!("DEL more{most} => {refusal}"), 0),
        (format!("UNLINK more{most} => {refusal}"), 0),
        (format!("MULTI; MGET more{most}; EXEC => +OK +QUEUED -EXECABORT..."), 0),
        ("SNAPSHOT CREATE => $32...".into(), 0),
        (format!("{AT} MGET more{most} => *1001 $-1 $1 v..."), 1_001),
        (format!("{AT} EXISTS more{most} => :1000"), 1_001),
        (format!("MGET{long} => *1000 $-1..."), 1),
        (format!("EXISTS{long} => :0"), 1),
        (format!("DEL{long} => :0"), 1),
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

/// Each transaction takes 20 to 30 ms, as on slow disks.
#[test]
fn payments_among_many_banks_share_transactions_too() {
    for (banks, legs) in [(4, 2), (8, 2), (32, 2), (32, 4), (256, 2), (4096, 2)] {
        let (mut world, mut draws) = (World::new(), 0_u64..);
        let mut below = |end| FixedState::default().hash_one(draws.next()) % end;
        let mut payment = |_| {
            (0..legs).fold("ATOMIC".to_owned(), |steps, leg| {
                format!("{steps} ADD k{} 1", below(if leg < 2 { banks } else { 1 << 20 }))
            })
        };
        world.send(&Vec::from_iter((0..2_000).map(&mut payment)).join(";"));
        let mut in_flight = Vec::new();
        loop {
            let commands = world.take_commands();
            in_flight.extend(commands.into_iter().map(|it| (world.now_ms + 20 + below(10), it)));
            in_flight.sort_by_key(|(due_ms, _)| Reverse(*due_ms));
            let Some((due_ms, command)) = in_flight.pop() else { break };
            world.now_ms = due_ms;
            world.complete(command);
        }
        assert_eq!(world.take_first_words(), ["*0"; 2_000]);
        assert!(world.now_ms < 500, "among {banks} banks they took {} ms", world.now_ms);
    }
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

fn request() -> impl Strategy<Value = String> {
    (0..8, 0..6, 0..6).prop_map(|(kind, one, other)| match kind {
        0 => format!("MGET k{one} k{other}"),
        1 => format!("INCR k{one}"),
        _ => format!("ATOMIC ADJUST k{one} -1 MIN -2 ADJUST k{other} 1"),
    })
}

proptest! {
    /// Each step sends some requests, and ends one of the commands in flight. If that is a batch, it may be handed back.
    #[test]
    fn batches_give_the_replies_of_one_request_at_a_time_however_they_are_divided(
        steps in vec((vec(request(), 1..12), any::<Index>(), any::<bool>()), 1..12),
    ) {
        let ([mut patient, mut world], mut in_flight) = ([(); 2].map(|()| World::new()), Vec::new());
        let expected = Vec::from_iter(steps.iter().flat_map(|step| &step.0).map(|it| patient.call(it)));
        for (requests, choice, is_refused) in &steps {
            world.send(&requests.join(";"));
            in_flight.extend(world.take_commands());
            match in_flight.remove(choice.index(in_flight.len())) {
                batch if *is_refused && batch.1.ops().len() > 1 && is_across(&batch.1) => world.fail(batch, Failure::Invalid("apart".into())),
                command => world.complete(command),
            }
        }
        while let Some(newest) = world.poll_command().or_else(|| in_flight.pop()) {
            world.complete(newest);
        }
        prop_assert_eq!(world.take_output(), expected.join(" "));
        prop_assert_eq!(world.session.buffered_bytes(), 0);
    }
}

#[test]
fn no_write_passes_an_unknown_one_across_tags_while_that_may_yet_commit() {
    let later = ["SET {c0}other 1", "ATOMIC ADD {c1} 1", "MSET {c1}other 1 {d} 1", "DELRANGE a b"];
    for (later, is_late) in later.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World { is_in_doubt: true, ..World::new() };
        world.call("AUTH purger secret");
        world.send(&format!("{}; SET {{c0}}status paid", payments(2)));
        let batch = world.take_only_command();
        // The router's result may come after the session has given up, and the client has gone on.
        if is_late {
            world.wait_until(ANSWER_WITHIN_MS);
        } else {
            world.fail(batch.clone(), Failure::Unknown);
        }
        assert_eq!(world.take_first_words(), ["-UNKNOWN"; 3]);
        world.send(later);
        if is_late {
            world.fail(batch, Failure::Unknown);
        }
        assert_eq!(world.take_commands(), [], "{later}");
        assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"]);
        world.script(&format!("{later} => -TRYAGAINLATER...\nGET {{c0}}other; SET {{e}} 1 => $-1 +OK"));
        world.session.review_doubts(|_| false);
        assert!(!world.call(later).starts_with('-'), "{later}");
    }
}
