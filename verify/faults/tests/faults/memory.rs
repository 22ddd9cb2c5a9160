//! A node stays within a tenth of its `--memory`, whatever clients do and whatever fails.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, memory_bytes};
use countersign_testkit::{Client, Cluster, Reply, Spec, program, ran_since, spread_key};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{arguments, start};

const MEMORY_BYTES: u64 = 128 << 20;

fn small_nodes(ranges: usize) -> Spec {
    let (arguments, dead_after) = (arguments(&format!("--memory={MEMORY_BYTES}")), Duration::from_secs(600));
    Spec { nodes: 3, racks: 3, ranges, arguments, dead_after, ..Spec::default() }
}

/// Each of the tags `{000}`, `{001}` and so on has a range to itself.
fn start_with_tags(spec: Spec) -> Cluster {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, (1..spec.ranges).map(|range| tag(range) + "\n").collect::<String>()).unwrap();
    Cluster::start(Spec { routers: 2, split_keys: Some(file.path().into()), ..spec })
}

fn tag(range: usize) -> String {
    format!("{{{range:03}}}")
}

#[track_caller]
fn assert_within_memory(cluster: &Cluster, when: &str) {
    assert_within(cluster, MEMORY_BYTES, when);
}

#[track_caller]
fn assert_within(cluster: &Cluster, most_bytes: u64, when: &str) {
    let peak = |node: &String| memory_bytes(cluster.pid(node), "VmHWM:") >> 20;
    let peaks: Vec<_> = cluster.with_role("node").iter().map(peak).collect();
    println!("{when}, the nodes' peaks are {peaks:?} MiB");
    assert!(peaks.iter().all(|peak| peak << 20 <= most_bytes + most_bytes / 10), "{when}: {peaks:?} MiB");
}

/// Sets `count` keys of one tag, and then reads and deletes them in one transaction.
fn take(client: &mut Client, tag: &str, count: usize, value: &[u8]) {
    let keys: Vec<_> = (0..count).map(|at| format!("{tag}{at}")).collect();
    let command = |name: &str| [&[name.to_owned()], &keys[..]].concat();
    loop {
        keys.iter().for_each(|key| assert_eq!(client.insist(&[b"SET", key.as_bytes(), value]), Reply::ok()));
        [vec!["MULTI".into()], command("MGET"), command("DEL")].iter().for_each(|it| drop(client.call(it)));
        let reply = client.call(&["EXEC"]).unwrap();
        if reply.error_code() != Some("TRYAGAINLATER") {
            let values = Reply::Array(vec![Reply::bulk(value); count]);
            return assert!(reply == Reply::Array(vec![values, Reply::Integer(count as i64)]), "in {tag}");
        }
    }
}

/// Nothing else writes, so no later floor settles the replies.
#[test]
fn replies_that_ranges_remember_fit_in_a_nodes_memory_before_and_after_a_restart() {
    let mut cluster = start_with_tags(small_nodes(128));
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let value: Vec<u8> = (0..1 << 20).map(|_| random.random()).collect();
    for (router, count, value_bytes) in [(0, 4, 1 << 20), (1, 20, 60 << 10)] {
        let mut client = cluster.routers().connect(router);
        for range in 0..128 {
            take(&mut client, &tag(range), count, &value[..value_bytes]);
        }
        assert_within_memory(&cluster, &format!("with replies of {count} values"));
    }
    let nodes = cluster.with_role("node");
    cluster.kill(&nodes);
    cluster.restart(&nodes);
    for range in 0..128 {
        assert_eq!(cluster.client().insist(&["SET", &tag(range), "v"]), Reply::ok());
    }
    assert_within_memory(&cluster, "after a restart");
    cluster.assert_clean();
}

fn keep_memory_through_faults(load: &str) {
    let mut rig = start(small_nodes(16));
    let nodes = rig.cluster.with_role("node");
    let bench = Command::new(program("countersign"))
        .args(arguments(&format!("bench --json --reads=20 --connections=32 --duration=28s {load} --dir")))
        .arg(rig.cluster.dir())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    thread::sleep(Duration::from_secs(4));
    for (fault, victims) in
        [(Fault::Pause, 0..1), (Fault::Kill, 1..2), (Fault::SlowDisk, 0..3), (Fault::Pause, 1..3)]
    {
        assert_within_memory(&rig.cluster, &format!("before {fault:?}"));
        rig.inject(fault, &nodes[victims.clone()]);
        thread::sleep(Duration::from_secs(3));
        rig.heal(fault, &nodes[victims]);
        thread::sleep(Duration::from_secs(3));
    }
    let report: serde_json::Value =
        serde_json::from_slice(&bench.wait_with_output().unwrap().stdout).unwrap();
    println!("{} were served, and {} failed", report["served"], report["errors"]);
    assert!(report["served"].as_u64() > Some(0));
    rig.wait_until_healthy();
    assert_within_memory(&rig.cluster, "at the end");
    rig.finish();
}

#[test]
fn small_values_flat_out_and_faults_leave_a_node_within_its_memory() {
    keep_memory_through_faults("--keys=300000 --value-bytes=256 --pipeline=64");
}

#[test]
fn large_values_flat_out_and_faults_leave_a_node_within_its_memory() {
    keep_memory_through_faults("--keys=2000 --value-bytes=65536 --pipeline=8");
}

#[test]
fn the_largest_values_flat_out_and_faults_leave_a_node_within_its_memory() {
    keep_memory_through_faults("--keys=200 --value-bytes=1048576 --pipeline=2");
}

/// Two nodes lose power, and one returns. Leaders hear it, but it may not vote in the ranges that it shares with the other.
#[test]
fn ranges_that_cannot_commit_hold_up_no_other_range_of_their_leaders() {
    const RANGES: usize = 60;
    let mut cluster = Cluster::start(Spec { nodes: 4, racks: 4, ..small_nodes(RANGES) });
    let keys = (0..RANGES).map(|range| spread_key(range, RANGES, "probe"));
    let (stuck, healthy): (Vec<_>, Vec<_>) = keys.partition(|key| {
        cluster.client().insist(&["SET", key, "v"]);
        cluster.locate(key).voters.iter().filter(|node| ["n1", "n2"].contains(&node.as_str())).count() == 2
    });
    cluster.lose_power(&["n1", "n2"]);
    cluster.restart(&["n1"]);
    healthy.iter().for_each(|key| assert_eq!(cluster.client().insist(&["SET", key, "v"]), Reply::ok()));

    let (until, value) = (Instant::now() + Duration::from_secs(10), "v".repeat(32 << 10));
    thread::scope(|scope| {
        for (key, mut client) in stuck.iter().map(|key| (key, cluster.client())) {
            let value = &value;
            scope.spawn(move || {
                while Instant::now() < until {
                    (0..64).for_each(|at| client.queue(&["SET", &format!("{key}{at}"), value]));
                    (0..64).for_each(|_| assert!(client.receive().unwrap().is_unavailable()));
                }
            });
        }
        let mut client = cluster.client();
        for key in healthy.iter().cycle().take_while(|_| Instant::now() < until) {
            let began = Instant::now();
            assert_eq!(client.call(&["SET", key, &value]).unwrap(), Reply::ok());
            let waited = ran_since(began);
            assert!(waited < Duration::from_secs(2), "{key} waited {waited:?}");
        }
    });
    assert!(stuck.len() >= 10 && healthy.len() >= 10);
    cluster.restart(&["n2"]);
    stuck.iter().for_each(|key| assert_eq!(cluster.client().insist(&["SET", key, "v"]), Reply::ok()));
    assert_within_memory(&cluster, "once all have committed");
}

/// A node of 128 MiB misses this, as docs/internals/storage.md says.
#[test]
fn the_largest_commands_from_many_clients_leave_a_node_of_256_mib_within_its_memory() {
    let cluster = start_with_tags(Spec { arguments: arguments("--memory=256MiB"), ..small_nodes(8) });
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let value: Vec<u8> = (0..1 << 20).map(|_| random.random()).collect();
    thread::scope(|scope| {
        for range in 0..8 {
            let (mut client, value) = (cluster.routers().connect(range), &value);
            scope.spawn(move || {
                let keys: Vec<_> = (0..7).map(|at| format!("{}{at}", tag(range))).collect();
                let pairs = keys.iter().flat_map(|key| [key.as_bytes(), value]);
                let set: Vec<_> = [&b"MSET"[..]].into_iter().chain(pairs).collect();
                for _ in 0..4 {
                    assert_eq!(client.insist(&set), Reply::ok());
                    let values = client.insist(&[&["MGET".to_owned()], &keys[..]].concat());
                    assert!(values == Reply::Array(vec![Reply::bulk(value); 7]));
                }
            });
        }
    });
    assert_within(&cluster, 256 << 20, "after commands of 7 MiB");
}
