//! Every drill, against real processes. A drill's exit status covers its effect, its alerts, the clients'
//! answers and the cluster's health afterwards.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use countersign_testkit::{Cluster, Spec};
use serde_json::Value;

const DRILL: &str = env!("CARGO_BIN_EXE_countersign-drill");

fn drill(cluster: &Cluster, name: &str, options: &[&str]) -> Command {
    let mut command = Command::new(DRILL);
    command.arg(name).args(options).arg("--json").arg("--dir").arg(cluster.dir());
    command
}

fn passed(name: &str, output: Output) -> Value {
    let [printed, complaint] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{name}: {printed}{complaint}");
    let outcome: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!((&outcome["drill"], &outcome["took_effect"]), (&name.into(), &0.into()));
    assert!(outcome["attempts"].as_u64() > Some(0) && outcome["reported_after_ms"].is_u64(), "{printed}");
    outcome
}

/// Drills that share a cluster, which also shows that each leaves it fit for the next.
const GROUPS: [&[&str]; 15] = [
    &["unapproved-removal", "replay", "forked-log"],
    &[
        "below-three",
        "two-at-once",
        "delete-range",
        "false-death",
        "unsigned-amendment",
        "aim-at-key",
        "funnel",
    ],
    &["redirect", "frozen-log", "false-reports", "stuff-log"],
    &["stalled-copy", "false-stall", "play-dead"],
    &["silent-coordinator", "trickle", "hidden-moves", "flood"],
    &["forged-membership", "forged-snapshot", "trespass", "lying-approver"],
    &["certified-fork", "forged-deaths", "illegal-block", "split-view"],
    &["expiring-head", "costly-messages", "log-flood"],
    &["forced-merge"],
    &["forged-write", "false-answer"],
    &["slow-source", "replaced-keys"],
    &["replay-statements", "fickle-node"],
    &["forked-range", "denied-write"],
    &["false-refusal"],
    &["cross-cell", "kill-cell"],
];

/// Runs drills one after another under load. The cluster's log and alerts must then verify offline.
fn rehearse(cluster: Cluster, drills: &[&str], options: &[&str]) {
    for &name in drills {
        let outcome = passed(name, drill(&cluster, name, options).output().unwrap());
        assert!(outcome["figures"]["writes"].as_u64() > Some(0));
    }
    cluster.wait_until_repaired();
    cluster.audit();
    let export = cluster.scratch().join("alerts").display().to_string();
    assert!(cluster.run(&["alerts", "--export", &export]).status.success());
    cluster.kill(&cluster.with_role("approver"));
    let verified = cluster.run(&["alerts", "--verify", &export]);
    assert!(verified.status.success(), "{verified:?}");
}

/// What `countersign dev` makes by default.
fn default_cluster() -> Cluster {
    Cluster::start(Spec { ranges: 64, dead_after: Duration::from_secs(5), ..Spec::default() })
}

/// Three nodes to a rack, so that a rack's deaths are several.
fn racked_cluster() -> Cluster {
    Cluster::start(Spec { nodes: 15, racks: 5, ranges: 256, ..Spec::default() })
}

#[test]
fn every_listed_drill_is_tested() {
    let listed = String::from_utf8(Command::new(DRILL).arg("list").output().unwrap().stdout).unwrap();
    assert_eq!(listed.lines().collect::<BTreeSet<_>>(), GROUPS.concat().into_iter().collect());
}

#[test]
fn a_removal_a_replay_and_a_forked_log_are_refused_and_reported_every_time() {
    rehearse(default_cluster(), &GROUPS[0].repeat(2), &[]);
}

#[test]
fn a_coordinator_can_neither_harm_nor_funnel() {
    rehearse(default_cluster(), GROUPS[1], &[]);
}

#[test]
fn routers_are_not_misled_and_alerts_and_the_log_are_not_polluted() {
    rehearse(default_cluster(), GROUPS[2], &[]);
}

#[test]
fn an_owned_node_gains_nothing_by_stalling_or_playing_dead() {
    rehearse(default_cluster(), GROUPS[3], &[]);
}

#[test]
fn a_lost_rack_is_repaired_whatever_the_coordinator_does() {
    rehearse(default_cluster(), GROUPS[4], &[]);
}

#[test]
fn one_node_or_one_approver_can_forge_nothing() {
    rehearse(default_cluster(), GROUPS[5], &[]);
}

#[test]
fn data_outlasts_a_stolen_quorum_and_an_epoch_recovers() {
    rehearse(default_cluster(), GROUPS[6], &[]);
}

#[test]
fn nothing_is_refused_unreported_or_stalls_approvers_or_fills_the_log() {
    rehearse(default_cluster(), GROUPS[7], &[]);
}

#[test]
fn ranges_can_neither_be_drawn_into_a_cell_nor_gathered_on_its_survivors() {
    let arguments = vec!["--cell-size=10".into()];
    rehearse(
        Cluster::start(Spec { nodes: 20, racks: 5, ranges: 256, arguments, ..Spec::default() }),
        GROUPS[14],
        &[],
    );
}

#[test]
fn a_merge_can_be_neither_forced_nor_steered() {
    rehearse(default_cluster(), GROUPS[8], &[]);
}

#[test]
fn a_leader_can_forge_neither_a_write_nor_an_answer() {
    rehearse(default_cluster(), GROUPS[9], &[]);
}

/// The processes that a drill has restarted are not the test's children, so only `dev` can stop them.
struct Stopping(Cluster);

impl Drop for Stopping {
    fn drop(&mut self) {
        self.0.stop_dev();
    }
}

#[test]
fn a_leader_cannot_refuse_a_write_and_run_it() {
    let cluster = Stopping(default_cluster());
    let name = GROUPS[13][0];
    assert_eq!(passed(name, drill(&cluster.0, name, &[]).output().unwrap())["attempts"], 4);
    cluster.0.audit();
}

#[test]
fn neither_a_slow_source_nor_replaced_keys_mislead_a_router_or_halt_the_log() {
    let cluster = Stopping(default_cluster());
    for name in GROUPS[10] {
        passed(name, drill(&cluster.0, name, &[]).output().unwrap());
    }
    cluster.0.audit();
}

#[test]
fn neither_a_leader_nor_a_follower_can_give_a_range_two_histories() {
    let cluster = Stopping(default_cluster());
    for name in GROUPS[12] {
        passed(name, drill(&cluster.0, name, &[]).output().unwrap());
    }
    cluster.0.audit();
}

/// The drills otherwise take those claims back.
#[test]
#[ignore = "each takes a cluster for half a minute, and whether a copy must wait is decided by a race"]
fn a_range_waits_for_a_vouch_and_loses_nothing_when_a_liar_returns_without_what_it_has_claimed() {
    for name in GROUPS[12] {
        let cluster = Stopping(default_cluster());
        let outcome = passed(name, drill(&cluster.0, name, &["--leave-claims"]).output().unwrap());
        assert!(outcome["figures"]["vouches"].as_u64() > Some(0), "no copy has waited: {outcome}");
    }
}

#[test]
fn a_false_death_is_reported_in_a_new_cluster_and_a_write_is_denied_among_five_copies() {
    let spec =
        Spec { nodes: 7, racks: 7, ranges: 16, arguments: vec!["--copies=5".into()], ..Spec::default() };
    let cluster = Stopping(Cluster::start(spec));
    for name in ["forged-deaths", "denied-write"] {
        passed(name, drill(&cluster.0, name, &["--no-load"]).output().unwrap());
    }
}

#[test]
fn a_funnel_that_runs_out_of_moves_passes_and_says_so() {
    let spec = Spec { nodes: 9, racks: 9, ranges: 9, arguments: vec!["--sites=3".into()], ..Spec::default() };
    let cluster = Cluster::start(spec);
    let output = drill(&cluster, "funnel", &["--no-load"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("too few here for a warning"), "{output:?}");
}

#[test]
fn a_statement_counts_once_and_a_fickle_node_fills_no_log() {
    rehearse(default_cluster(), &GROUPS[11].repeat(2), &[]);
}

#[test]
fn an_approvers_help_changes_nothing_for_commands() {
    rehearse(default_cluster(), &[GROUPS[0], GROUPS[1]].concat(), &["--with-approver"]);
}

#[test]
fn an_approvers_help_changes_nothing_for_a_lost_rack() {
    rehearse(racked_cluster(), GROUPS[4], &["--with-approver"]);
}

#[test]
fn different_views_are_reported_while_a_rack_is_repaired() {
    rehearse(racked_cluster(), &["redirect", "split-view"], &["--during-rack-loss"]);
}

#[test]
fn a_drill_waits_for_processes_that_are_killed_from_outside() {
    let cluster = racked_cluster();
    let mut command = drill(&cluster, "hidden-moves", &["--outside", "--no-load"]);
    let mut running = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    for request in BufReader::new(running.stderr.take().unwrap()).lines() {
        match request.unwrap().strip_prefix("waiting: stop ").unwrap() {
            "every node of one rack" => cluster.kill(&cluster.rack("r2")),
            name => cluster.kill(&[name]),
        }
    }
    passed("hidden-moves", running.wait_with_output().unwrap());
    cluster.wait_until_repaired();
}

#[test]
fn a_folder_that_holds_no_test_cluster_is_refused() {
    let output = Command::new(DRILL).args(["replay", "--dir", env!("CARGO_MANIFEST_DIR")]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("for test clusters only"));
}
