//! `roll` when things go wrong. The guide's tests have it go right, under load.

use std::process::Command;

use countersign_testkit::{Cluster, Spec, eventually, program};
use serde_json::json;

use crate::guide::Reader;
use crate::pids;

#[test]
fn a_roll_stops_at_the_first_trouble_and_resumes_where_it_stopped() {
    let reader = Reader::new();
    reader.set_up();
    reader.is_refused("roll n1 nobody", "has no \"nobody\"");
    reader.is_refused("roll desk", "desk is no node");
    reader.run("roll n1");

    let before = pids(&reader);
    let restart = r#"bash -c ". ./functions; stop $NAME && start_again $NAME""#;
    let only_r1 = format!("countersign roll --exec '[ $RACK = r1 ] && {restart}'");
    reader.is_refused(&only_r1, "rack r2: the command for n3 failed");
    let restarted = Vec::from_iter(pids(&reader).difference(&before).map(|line| line[..9].to_owned()));
    assert_eq!(restarted, ["hosts/n1/", "hosts/n2/"]);
    let left = reader.run("roll --resume --rack r1 --rack r2 --json");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&left).unwrap()["steps"], json!([["n3", "n4"]]));

    // A command that succeeds, but restarts nothing, must not let the roll go on.
    reader.run("countersign roll --exec 'echo $NAME >>called' --within 1h >first.log 2>&1 & echo $! >first");
    eventually("the roll waits for its first rack", || {
        let log = reader.run("cat first.log");
        log.contains("has not restarted these: n1 n2").then_some(()).ok_or(log)
    });
    reader.is_refused("roll n5", "is under way");
    reader.is_refused("countersign can-stop n5", "is under way");
    reader.run("stop a1 && start_again a1");
    reader.is_refused("roll n5", "is under way");
    assert_eq!(reader.run("sort called"), "n1\nn2\n");

    reader.run("kill -KILL $(cat first) && countersign can-stop n5 --within 2m && roll n5");
    reader.assert_clean();
}

#[test]
fn an_only_feeder_is_restarted_but_an_only_router_is_not() {
    let arguments = vec!["--feeders=1".into()];
    let mut cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, arguments, ..Spec::default() });
    let plan = |more: &[&str]| cluster.ask::<serde_json::Value>(&[&["roll", "--dry-run"], more].concat());
    assert!(plan(&[]).unwrap_err().contains("nothing can stand in for router1"));
    assert!(plan(&["--skip", "router1"]).unwrap()["steps"].as_array().unwrap().contains(&json!(["feeder1"])));

    let called = cluster.scratch().join("called");
    let mut roll = Command::new(program("countersign"));
    roll.args(["roll", "feeder1", "--exec", "echo $ROLE >$CALLED", "--dir"]).arg(cluster.dir());
    let mut roll = roll.env("CALLED", &called).spawn().unwrap();
    eventually("the command has run", || {
        let role = std::fs::read_to_string(&called).unwrap_or_default();
        (role == "feeder\n").then_some(()).ok_or(role)
    });
    cluster.restart_with("feeder1", &[]);
    assert!(roll.wait().unwrap().success());
}
