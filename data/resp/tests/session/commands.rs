//! What each command replies.

use countersign_kv::MAX_COMMAND_KEYS;
use countersign_types::keys::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::world::World;

#[test]
fn set_obeys_its_conditions() {
    World::new().script(
        "SET a 1 XX => $-1
         SET a 1 IFEQ 1 => $-1
         set a 1 nx => +OK
         SET a 2 NX GET => $1 1
         SETNX a 2 => :0
         SET a 2 IFEQ 0 => $-1
         SET a 2 IFEQ 1 => +OK
         SET a 3 GET => $1 2
         SET a 4 NX XX => -ERR syntax error
         SET a 4 ex 10 => -ERR option 'EX' is not supported...
         DELIFEQ a 4 => :0
         DELIFEQ a 3 => :1
         GET a => $-1",
    );
}

#[test]
fn counters_neither_wrap_nor_guess() {
    World::new().script(
        "INCR a; DECRBY a 3; DECR a => :1 :-2 :-3
         INCRBY b 9223372036854775807 => :9223372036854775807
         INCR b => -ERR increment or decrement would overflow
         DECRBY a -9223372036854775808 => -ERR decrement would overflow
         INCRBY a 1.5 => -ERR value is not an integer or out of range
         SET c 01; INCR c => +OK -ERR value is not an integer or out of range
         MGET a b c => *3 $2 -3 $19 9223372036854775807 $2 01",
    );
}

#[test]
fn commands_mean_the_same_across_tags() {
    World::new().script(
        "MSET {a}1 x {a}2 y => +OK
         MSETNX {a}2 z {a}3 z => :0
         MSET {c}1 z {b}1 z => +OK
         MSETNX a z {b}1 y; MGET a {b}1 => :0 *2 $-1 $1 z
         ADJUST {a}n 1 SET {b}2 z => :1
         ATOMIC ADD {a}n -1 MIN 0 ADJUST {b}n 1 ADD {c}n 2; MGET {a}n {c}n => *1 :1 *2 $1 0 $1 2
         ATOMIC ADD {b}n 1 ADD {a}n -1 MIN 0 => -BELOWFLOOR step 2 (ADD {a}n) failed: the balance is 0...
         ONCE id DEL {c}1 {b}1 {b}2; ONCE id DEL {c}1 {b}1 {b}2 => :3 :3
         SET b z => +OK
         MGET {a}2 c b {a}1 => *4 $1 y $-1 $1 z $1 x
         EXISTS b b c {a}1 => :3
         DEL b b c {a}1 => :2",
    );
}

#[test]
fn adjust_writes_everything_or_nothing() {
    World::new().script(
        "ADJUST {a}n 10 => :10
         ADJUST {a}n -11 MIN 0 SET {a}r1 x => -BELOWFLOOR the balance is 10...
         ADJUST {a}n -10 SET {a}r2 y MIN 0 SET {a}r3 z => :0
         ADJUST {a}r2 1 SET {a}r4 x => -ERR value is not an integer...
         ADJUST {a}n -1 MIN 0 MIN -5 => -ERR syntax error
         ADJUST {a}n -1 SET {a}n 100 => -ERR ADJUST cannot SET the balance...
         RANGE {a} {a}~ => *6 $4 {a}n $1 0 $5 {a}r2 $1 y $5 {a}r3 $1 z",
    );
}

#[test]
fn once_repeats_the_first_reply_within_its_tag() {
    World::new().script(
        "ONCE p1 INCRBY {a}n 5; ONCE p1 incrby {a}n 5 => :5 :5
         ONCE p1 INCRBY {a}n 6 => -IDREUSED...
         ONCE p1 INCRBY {a}other 5 => -IDREUSED...
         ONCE p1 INCRBY {b}n 7 => :7
         ONCE p2 ADJUST {a}n -9 MIN 0 => -BELOWFLOOR...
         INCRBY {a}n 100 => :105
         ONCE p2 ADJUST {a}n -9 MIN 0 => -BELOWFLOOR the balance is 5...
         ONCE p3 SET k old; SET k new; ONCE p3 SET k old; GET k => +OK +OK +OK $3 new
         ONCE p4 GET k => -ERR ONCE takes one write command...
         ONCE p4 ONCE p5 DEL k => -ERR ONCE takes one write command...
         ONCE p4 SET k => -ERR wrong number of arguments for 'set' command
         SCAN 0 => *2 $1 0 *3 $1 k $4 {a}n $4 {b}n",
    );
}

#[test]
fn oversized_keys_and_values_are_refused_and_the_connection_lives() {
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    World::new().script(&format!(
        "SET {key} {value} => +OK
         SET {key}k v => -ERR key is too large: 4097 bytes, and the limit is 4096
         SET k {value}v; PING => -ERR a key or value is too large: the limit is 1048576 bytes +PONG
         WATCH {key}k => -ERR key is too large...
         RANGE {key}k z => -ERR key is too large...
         MGET {keys} => -ERR the reply would be too large...
         MGET other {keys} => -ERR the reply would be too large...",
        keys = [&key[..]; 9].join(" ")
    ));
}

#[test]
fn too_many_keys_are_refused_whatever_their_tags() {
    let words = |count, word: fn(usize) -> String| (0..count).map(word).collect::<Vec<_>>().join(" ");
    let most = words(MAX_COMMAND_KEYS, |number| format!("{{a}}{number}"));
    let half = words(MAX_COMMAND_KEYS / 2 + 1, |number| format!("{{a}}{number}"));
    let refusal = "-ERR too many keys: a command or transaction may name 5000. Send several smaller ones. \
                   Reads still see one moment with SNAPSHOT CREATE and AT";
    World::new().script(&format!(
        "MSET {pairs} => +OK
         EXISTS {most} {{a}}x; MGET {most} {{a}}x; DEL {most} {{a}}x => {refusal} {refusal} {refusal}
         MULTI; DEL {most} {{a}}x; EXEC => +OK {refusal} -EXECABORT...
         MULTI; DEL {half}; DEL {half}; EXEC => +OK +QUEUED {refusal} -EXECABORT...
         WATCH {{a}}x; MULTI; DEL {most}; EXEC => +OK +OK {refusal} -EXECABORT...
         EXISTS {most} other; DEL {most} other => {refusal} {refusal}
         GET {{a}}x; EXISTS {half}; DEL {half}; DEL {most} => $-1 :2501 :2501 :2499",
        pairs = words(MAX_COMMAND_KEYS, |number| format!("{{a}}{number} v"))
    ));
}

#[test]
fn a_command_that_would_go_through_too_many_large_values_does_nothing() {
    let mut world = World::new();
    let keys: Vec<_> = (0..17).map(|number| format!("{{a}}{number}")).collect();
    keys.iter().for_each(|key| world.script(&format!("SET {key} {} => +OK", "v".repeat(MAX_VALUE_BYTES))));
    world.script(&format!(
        "DEL {all} => -ERR the keys hold too much...
         EXISTS {all} => -ERR the keys hold too much...
         MULTI; SET {{a}}new v; DEL {all}; EXEC => +OK +QUEUED +QUEUED ...
         GET {{a}}new; DEL {most}; DEL {all} => $-1 :16 :1",
        all = keys.join(" "),
        most = keys[1..].join(" "),
    ));
}

#[test]
fn the_small_commands_answer_as_valkey_does() {
    World::new().script(
        "TYPE a; STRLEN a; GETDEL a; GETSET a one => +none :0 $-1 $-1
         TYPE a; STRLEN a; GETSET a two => +string :3 $3 one
         ONCE id GETDEL a; ONCE id GETDEL a; GET a => $3 two $3 two $-1
         MSET {a}1 x {a}2 x; SET b x; UNLINK {a}1 {a}2 b c => +OK +OK :3",
    );
}

#[test]
fn atomic_applies_all_its_steps_or_names_the_one_that_failed() {
    World::new().script(
        "ATOMIC ABSENT {a}open SET {a}open yes adjust {a}free 100 => *1 :100
         ATOMIC EQUALS {a}open yes ADJUST {a}free -30 MIN 0 ADJUST {a}held 30 SET {a}h 30 => *2 :70 :30
         ATOMIC DEL {a}h ADJUST {a}held 71 ADJUST {a}free -71 min 0 => -BELOWFLOOR step 3 (ADJUST {a}free) failed: the balance is 70...
         ATOMIC DEL {a}open ABSENT {a}h => -CONDITION step 2 (ABSENT {a}h) failed: the key exists...
         ATOMIC DEL {a}h EXISTS {a}h => -CONDITION step 2 (EXISTS {a}h) failed: the key does not exist...
         ATOMIC EQUALS {a}h 31 DEL {a}h => -CONDITION step 1 (EQUALS {a}h) failed: the key holds another value...
         ATOMIC ADJUST {a}held 1 ADJUST {a}open 1 => -ERR step 2 (ADJUST {a}open) failed: value is not an integer...
         MGET {a}open {a}free {a}held {a}h => *4 $3 yes $2 70 $2 30 $2 30
         ATOMIC EXISTS {a}h DEL {a}h DEL {a}nothing; EXISTS {a}h => *0 :0
         ATOMIC ADJUST {a}n 1 ADJUST {a}n 1 EQUALS {a}n 2 => *2 :1 :2",
    );
}

#[test]
fn a_failed_atomic_leaves_its_neighbours_in_a_batch_or_transaction_alone() {
    World::new().script(
        "INCR {a}n; INCR {a}n; ATOMIC ADJUST {a}n 5 EXISTS {a}x => :1 :2 -CONDITION...
         MULTI; INCR {a}n; ATOMIC ADJUST {a}n 5 EXISTS {a}x; EXEC => +OK +QUEUED +QUEUED *2 :3 -CONDITION...
         GET {a}n => $1 3",
    );
}

#[test]
fn once_keeps_what_atomic_replied_even_a_refusal() {
    World::new().script(
        "ONCE 1 ATOMIC ABSENT {a}x ADJUST {a}n 5 SET {a}x 1 => *1 :5
         ONCE 1 ATOMIC ABSENT {a}x ADJUST {a}n 5 SET {a}x 1 => *1 :5
         ONCE 1 ATOMIC ADJUST {a}n 5 SET {a}x 1 => -IDREUSED...
         ONCE 2 ATOMIC ABSENT {a}x ADJUST {a}n 5 => -CONDITION step 1...
         DEL {a}x; ONCE 2 ATOMIC ABSENT {a}x ADJUST {a}n 5 => :1 -CONDITION step 1...
         GET {a}n => $1 5",
    );
}

#[test]
fn a_mistake_in_atomic_is_named_and_nothing_runs() {
    let mut world = World::new();
    world.script(
        "ATOMIC SET {a}1 x ADD {b}1 x => -ERR step 2 ('ADD') of ATOMIC needs a key and an integer
         ATOMIC SET a x ABSENT => -ERR step 2 ('ABSENT') of ATOMIC needs a key
         ATOMIC SET a => -ERR step 1 ('SET') of ATOMIC needs a key and a value
         ATOMIC ADJUST a 1.5 => -ERR step 1 ('ADJUST') of ATOMIC needs a key and an integer
         ATOMIC ADJUST a 1 MIN => -ERR step 1 ('ADJUST') of ATOMIC needs an integer after MIN
         ATOMIC SET a 1 NX => -ERR step 2 ('NX') of ATOMIC is none of...
         MULTI; SET a 1; ATOMIC INCR a => +OK +QUEUED -ERR step 1...
         EXEC => -EXECABORT...",
    );
    assert_eq!(world.cluster.commands_run, 0);
}
