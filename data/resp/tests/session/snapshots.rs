//! How `SNAPSHOT` and `AT` are spelt, ordered and allowed.

use countersign_resp::{ANSWER_WITHIN_MS, Info};
use countersign_types::command::{Command, Reply};
use countersign_types::snapshot::{Manage, Managed, Refusal, SnapshotId};

use crate::world::World;

const TOKEN: &str = "00000000000000000000000000000001";

#[test]
fn a_snapshot_holds_what_its_connection_sent_before_it_and_nothing_after() {
    let mut world = World::new();
    world.send(&format!("SET a 1; SET b 1; SNAPSHOT CREATE; SET a 2; DEL b; SET c 2; AT {TOKEN} MGET a b c"));
    world.run_commands();
    assert_eq!(world.take_output(), format!("+OK +OK $32 {TOKEN} +OK :1 +OK *3 $1 1 $1 1 $-1"));
    world.script(&format!(
        "AT {TOKEN} RANGE a z REV => *4 $1 b $1 1 $1 a $1 1
         AT {TOKEN} SCAN 0 => *2 $1 0 *2 $1 a $1 b
         AT {TOKEN} EXISTS a b c; at {TOKEN} strlen b => :2 :1
         AT 00000000000000000000000000000002 EXISTS a b => -NOSNAPSHOT..."
    ));
}

#[test]
fn mistakes_are_refused_by_cause_and_reach_no_node() {
    let mut world = World::new();
    world.script(&format!(
        "SNAPSHOT CREATE EX 0 => -ERR EX takes from 1 to 86400 seconds
         SNAPSHOT CREATE EX 86401 => -ERR EX takes...
         SNAPSHOT CREATE NOW => -ERR SNAPSHOT takes...
         SNAPSHOT DROP => -ERR SNAPSHOT takes...
         SNAPSHOT DROP 12 => -ERR a snapshot's token is...
         AT yesterday GET a => -ERR a snapshot's token is...
         AT {TOKEN} SET a 1 => -ERR AT runs only...
         AT {TOKEN} AT {TOKEN} GET a => -ERR AT runs only...
         AT {TOKEN} GET a b => -ERR wrong number...
         ONCE id SNAPSHOT CREATE => -ERR...
         MULTI; AT {TOKEN} GET a => +OK -ERR Command not allowed inside a transaction
         EXEC => -EXECABORT..."
    ));
    assert_eq!(world.cluster.commands_run, 0);
}

#[test]
fn a_user_reads_a_snapshot_only_within_its_prefixes_and_manages_none_unless_it_has_every_key() {
    World::new().script(&format!(
        "SET k31 1; SET k4 1; AUTH reader secret; SNAPSHOT CREATE => +OK +OK +OK $32 {TOKEN}
         AUTH tenant secret; AT {TOKEN} SCAN 0 => +OK *2 $1 0 *1 $3 k31
         AT {TOKEN} GET k4 => -NOPERM...
         AT {TOKEN} RANGE k3 k40 => -NOPERM...
         SNAPSHOT CREATE => -NOPERM...
         SNAPSHOT DROP {TOKEN} => -NOPERM..."
    ));
}

#[test]
fn only_a_refusal_that_passes_is_tryagain() {
    let mut world = World::new();
    for refusal in [Refusal::Interrupted, Refusal::TooMany] {
        world.send("SNAPSHOT CREATE");
        let (ticket, Command::Snapshots(_)) = world.take_only_command() else { panic!() };
        let reply = Reply::Snapshots(Box::new(Managed::Refused(refusal)));
        world.answer(ticket, Ok(reply));
    }
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER", "-ERR"]);
}

#[test]
fn a_large_cluster_gets_longer_to_make_a_snapshot() {
    let mut world = World::new();
    world.service.info = Info { snapshot_extra_ms: 15_000, ..Info::default() }.into();
    world.send("SNAPSHOT CREATE");
    world.take_only_command();
    world.wait_until(ANSWER_WITHIN_MS + 14_999);
    assert_eq!(world.take_output(), "");
    world.wait_until(ANSWER_WITHIN_MS + 15_000);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"]);
}

fn of_large_cluster() -> World {
    let mut world = World::new();
    world.service.info = Info { snapshot_extra_ms: 15_000, ..Info::default() }.into();
    world
}

#[test]
fn a_slow_snapshot_holds_up_no_write_past_its_time_and_is_dropped_if_it_comes_after_its_refusal() {
    let mut world = of_large_cluster();
    world.send("SNAPSHOT CREATE; INCR a");
    let create = world.take_only_command();
    world.wait_until(ANSWER_WITHIN_MS);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"; 2]);
    world.complete(create);
    assert_eq!(world.take_commands(), []);
    assert_eq!(world.service.poll_command(), Some(Command::Snapshots(Manage::Drop(SnapshotId(1)).into())));
}

/// The write may have its reply before the rest of its pipeline is read.
#[test]
fn a_slow_snapshot_makes_no_client_resend_a_write_before_it() {
    for (began_ms, answers) in [(100, 1), (4_000, 0)] {
        let mut world = of_large_cluster();
        world.script("CLIENT SETINFO LIB-NAME redis-py; INCR a => +OK :1");
        world.service.now_ms = began_ms;
        world.wait_until(began_ms);
        world.send("SNAPSHOT CREATE");
        world.take_only_command();
        world.wait_until(began_ms + ANSWER_WITHIN_MS);
        assert_eq!(world.take_first_words().len(), answers);
    }
}

#[test]
fn nor_one_at_the_head_of_a_pipeline_that_arrives_slowly() {
    let mut world = of_large_cluster();
    world.script("CLIENT SETINFO LIB-NAME redis-py; INCR a => +OK :1");
    for now_ms in (1_000..=10_000).step_by(1_000) {
        world.service.now_ms = now_ms;
        world.wait_until(now_ms);
        world.script("GET a => $1 1");
    }
    world.send("SNAPSHOT CREATE");
    world.take_only_command();
    world.wait_until(10_000 + ANSWER_WITHIN_MS);
    assert_eq!(world.take_first_words(), ["-TRYAGAINLATER"]);
}
