//! Every drill, against real processes. A drill's exit status covers its effect, its alerts, the clients'
//! answers and the cluster's health afterwards.

use std::process::Command;

use countersign_testkit::{Cluster, Spec, program};
use serde_json::Value;

fn drill(cluster: &Cluster, arguments: &[&str]) -> Value {
    let mut drill = Command::new(env!("CARGO_BIN_EXE_countersign-drill"));
    let output = drill.args(arguments).arg("--json").arg("--dir").arg(cluster.dir()).output().unwrap();
    let [printed, complaint] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{arguments:?}: {printed}{complaint}");
    let outcome: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!((&outcome["drill"], &outcome["took_effect"]), (&arguments[0].into(), &0.into()));
    assert!(outcome["attempts"].as_u64() > Some(0) && outcome["reported_after_ms"].is_u64(), "{printed}");
    outcome
}

/// Runs drills one after another on one cluster, whose log and alerts must then verify offline.
fn rehearse(drills: &[&[&str]]) {
    let cluster = Cluster::start(Spec { ranges: 64, ..Spec::default() });
    for arguments in drills {
        assert!(drill(&cluster, arguments)["figures"]["writes"].as_u64() > Some(0));
    }
    cluster.wait_until_repaired();
    cluster.audit();
    let export = cluster.scratch().join("alerts").display().to_string();
    assert!(cluster.run(&["alerts", "--export", &export]).status.success());
    let (charter, program) = (cluster.dir().to_owned(), program("countersign"));
    cluster.kill(&cluster.with_role("approver"));
    let verified = Command::new(program).args(["alerts", "--verify", &export, "--dir"]).arg(charter).output();
    assert!(verified.as_ref().unwrap().status.success(), "{verified:?}");
}

#[test]
fn a_removal_a_replay_and_a_forked_log_are_refused_and_reported() {
    rehearse(&[&["unapproved-removal"], &["replay"], &["forked-log"]]);
}
