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
fn a_window_holds_only_the_rack_that_reboots() {
    let mut cluster = Cluster::start(Spec::default());
    let scratch = cluster.scratch().to_owned();
    let countersign = |line: &str| {
        let mut command = Command::new(program("countersign"));
        command.args(line.split(' ')).current_dir(&scratch);
        command
    };
    let run = |line: &str| assert!(countersign(line).status().unwrap().success(), "{line}");
    let roll = |nodes: &str| {
        let mut roll =
            countersign(&format!("roll {nodes} --dir cluster --window window --skip router1 --exec"));
        roll.arg("touch $NAME.asked");
        roll
    };
    let refusal = |nodes| String::from_utf8(roll(nodes).output().unwrap().stderr).unwrap();
    run("draft maintenance n1 n2 --for 1h --dir cluster --out window");
    assert!(refusal("n1 n2").contains("0 of 2 signatures"));
    for operator in [1, 2] {
        run(&format!("sign window --charter cluster/charter --key cluster/keys/operator{operator}.key"));
    }
    assert!(refusal("n1 n3").contains("leaves out n3"));
    assert!(refusal("n1 --within 2h").contains("leaves less than --within"));

    let mut rolling = roll("n1 n2").spawn().unwrap();
    let reboot = |cluster: &mut Cluster, node: &str, other: &str| {
        eventually("the roll gets there", || {
            scratch.join(format!("{node}.asked")).exists().then_some(()).ok_or(String::new())
        });
        // The other is lost as long as the node is away, and only that one is repaired around.
        let copies = cluster.status().node(node).copies;
        cluster.terminate(&[node]);
        cluster.kill(&[other]);
        let status = cluster.wait_for_status("the other is dead", |it| it.node(other).state == "dead");
        assert_eq!((&status.node(node).state[..], status.node(node).copies), ("suspect", copies));
        cluster.restart(&[node, other]);
    };
    reboot(&mut cluster, "n1", "n3");
    reboot(&mut cluster, "n2", "n4");
    assert!(rolling.wait().unwrap().success());
    assert!(refusal("n1").contains("the window has passed n1"));
    cluster.kill(&["n2"]);
    cluster.wait_for_status("the last hold has ended", |it| it.node("n2").state == "dead");
}

#[test]
fn an_only_feeder_is_restarted_but_an_only_router_is_not() {
    let arguments = vec!["--feeders=1".into()];
    let mut cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, arguments, ..Spec::default() });
    let plan = |more: &[&str]| cluster.ask::<serde_json::Value>(&[&["roll", "--dry-run"], more].concat());
    assert!(plan(&[]).unwrap_err().contains("nothing can stand in for router1"));
    assert_eq!(plan(&["--skip", "router1"]).unwrap()["steps"][3], json!(["a1", "c1", "feeder1"]));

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
