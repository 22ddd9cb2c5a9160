//! Clients are served when a node is only hard to reach, and `health` goes by whether they are.

use std::thread;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Cluster, Load, LoadSpec, Reply, Spec, eventually, spread_key};
use serde_json::Value;

use crate::{endure, start};

/// The problems that `health` gives, whatever its exit status.
fn problems(cluster: &Cluster) -> Vec<Value> {
    let health: Value = serde_json::from_slice(&cluster.run(&["health", "--json"]).stdout).unwrap();
    health["problems"].as_array().unwrap().clone()
}

#[track_caller]
pub fn await_problem(cluster: &Cluster, code: &str, words: &str) {
    eventually(&format!("health gives {code} with {words:?}"), || {
        let problems = problems(cluster);
        let is_it = |problem: &Value| problem["code"] == code && problem.to_string().contains(words);
        problems.iter().any(is_it).then_some(()).ok_or(format!("{problems:?}"))
    });
}

#[track_caller]
fn await_no_problem(cluster: &Cluster, code: &str) {
    eventually(&format!("health no longer gives {code}"), || {
        let problems = problems(cluster);
        problems.iter().all(|problem| problem["code"] != code).then_some(()).ok_or(format!("{problems:?}"))
    });
}

fn node_status(cluster: &Cluster, name: &str) -> Value {
    let status: Value = eventually("status answers", || cluster.ask(&["status"]));
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

#[test]
fn a_node_that_dials_out_but_cannot_be_dialled_gives_up_leading_and_is_named() {
    let mut rig = start(Spec { ranges: 8, dead_after: Duration::from_secs(60), ..Spec::default() });
    let (node, approvers) = (rig.busiest_leader(), rig.cluster.with_role("approver"));
    // Leadership must move with no help from the control plane.
    rig.inject(Fault::Kill, &approvers);
    rig.inject(Fault::Kill, &node);
    let argv = rig.cluster.argv_mut(&node[0]);
    let at = 1 + argv.iter().position(|word| word == "--listen").unwrap();
    let address = std::mem::replace(&mut argv[at], "127.0.0.1:0".into());
    rig.restart(&node);
    // By now it would have been handed its ranges back.
    thread::sleep(Duration::from_secs(4));
    rig.write_everywhere();
    rig.heal(Fault::Kill, &approvers);

    await_problem(&rig.cluster, "nodes-unreachable", &node[0]);
    rig.cluster.wait_for_status("it leads nothing", |status| status.node(&node[0]).leaders == 0);
    let elections = |rig: &Rig| node_status(&rig.cluster, &node[0])["stats"]["elections"].clone();
    let before = elections(&rig);
    // Longer than a complaint that is not repeated would keep it away.
    thread::sleep(Duration::from_secs(10));
    assert_eq!(elections(&rig), before, "it stood for election again");

    rig.cluster.kill(&node);
    rig.cluster.argv_mut(&node[0])[at] = address;
    rig.restart(&node);
    rig.cluster.wait_for_status("it leads again", |status| status.node(&node[0]).leaders > 0);
    await_no_problem(&rig.cluster, "nodes-unreachable");
    rig.finish();
}

#[test]
fn a_node_that_one_other_cannot_reach_is_named() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ranges: 8, ..Spec::default() });
    let node = rig.busiest_leader();
    endure(&mut rig, Fault::CutOneLink, &node, |rig| {
        await_problem(&rig.cluster, "nodes-unreachable", &node[0]);
        rig.cluster.wait_for_status("it leads nothing", |status| status.node(&node[0]).leaders == 0);
    });
    rig.finish();
}

/// Approvers hear every node, so only the router can tell.
#[test]
fn health_says_which_ranges_fail_requests_and_why() {
    let cluster = Cluster::start(Spec {
        nodes: 3,
        racks: 3,
        ranges: 4,
        arguments: vec!["--range-bytes=1MiB".into()],
        ..Spec::default()
    });
    let (mut client, value, mut number) = (cluster.client(), "x".repeat(100_000), 0);
    eventually("health says that the tag's writes fail", || {
        for _ in 0..10 {
            number += 1;
            client.call(&["SET", &format!("{{full}}{}", number % 100), &value]).unwrap();
        }
        let problems = problems(&cluster);
        let is_it = |it: &Value| it["code"] == "requests-failing" && it.to_string().contains("outgrown");
        problems.iter().any(is_it).then_some(()).ok_or(format!("{problems:?}"))
    });
    let status: Value = cluster.ask(&["status"]).unwrap();
    let range = cluster.locate("{full}").range;
    assert_eq!(status["failing"][0]["cause"], "tag-full");
    assert_eq!(status["failing"][0]["ranges"], serde_json::json!([range]));
    assert!(String::from_utf8(cluster.run(&["status"]).stdout).unwrap().contains("FAILING"));
    await_no_problem(&cluster, "requests-failing");
}

#[test]
fn approvers_that_have_just_restarted_report_no_outage() {
    let mut cluster = Cluster::start(Spec { dead_after: Duration::from_secs(60), ..Spec::default() });
    let (approvers, nodes) = (cluster.with_role("approver"), cluster.with_role("node"));
    cluster.kill(&approvers);
    // On a large cluster it takes this long for every node to dial again.
    cluster.pause(&nodes);
    cluster.restart(&approvers);
    let first = eventually("an approver answers", || match problems(&cluster) {
        problems if problems.iter().any(|problem| problem.to_string().contains("no approver answered")) => {
            Err(format!("{problems:?}"))
        }
        problems => Ok(problems),
    });
    cluster.resume(&nodes);
    assert!(first.iter().all(|problem| problem["severity"] == "unknown"), "{first:?}");
    cluster.wait_until_repaired();
}

#[test]
fn status_shows_what_nodes_store_their_versions_and_which_is_slow() {
    let cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 8, ..Spec::default() });
    let (mut client, value) = (cluster.client(), "x".repeat(1_000));
    (0..2_000)
        .for_each(|at| assert_eq!(client.insist(&["SET", &spread_key(at, 2_000, "k"), &value]), Reply::ok()));
    let status = eventually("status counts the keys", || {
        let status: Value = cluster.ask(&["status"])?;
        if status["keys"] == 2_000 { Ok(status) } else { Err(status.to_string()) }
    });
    assert!(status["stored_bytes"].as_u64().unwrap() >= 3 * 2_000 * 1_000, "{status}");
    for process in ["nodes", "others"].iter().flat_map(|list| status[list].as_array().unwrap()) {
        assert_eq!(process["version"], env!("CARGO_PKG_VERSION"), "{process}");
        assert!(process["age_ms"].is_u64(), "{process}");
    }
    assert!(status["nodes"][0]["stats"]["free_bytes"].as_u64().unwrap() > 0);

    eventually("a node that keeps pausing is slow", || {
        cluster.pause(&["n1"]);
        thread::sleep(Duration::from_secs(1));
        cluster.resume(&["n1"]);
        let node = node_status(&cluster, "n1");
        if node["slow"] == true { Ok(()) } else { Err(node.to_string()) }
    });
}

#[test]
fn pipelines_of_large_reads_fail_no_one() {
    const KEYS: usize = 256;
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let (mut client, value) = (cluster.client(), vec![b'x'; 1 << 20]);
    let key = |at: usize| format!("large:{}", at % KEYS).into_bytes();
    (0..KEYS).for_each(|at| assert_eq!(client.insist(&[b"SET", &key(at)[..], &value]), Reply::ok()));
    let bystander = Load::start(&cluster, LoadSpec { write_share: 0.0, ..LoadSpec::default() });
    let started = Instant::now();
    (0..1_000).for_each(|at| client.queue(&[b"GET", &key(at)[..]]));
    let failed = (0..1_000).filter(|_| client.receive().unwrap() != Reply::bulk(&value)).count();
    let counts = bystander.counts();
    println!("{failed} failed in {:?}; the bystander: {counts:?}", started.elapsed());
    assert_eq!((counts.refused, failed), (0, 0));
}
