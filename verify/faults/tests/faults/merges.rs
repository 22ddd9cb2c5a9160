//! Ranges that are purged and merge while nodes fail.

use std::process::Command;
use std::time::Duration;

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Client, Cluster, LoadSpec, Reply, Spec, eventually, program, spread_key};
use rand::seq::IndexedRandom;

const RANGES: usize = 48;
const RECORDS: usize = 20;

fn record(range: usize, number: usize) -> String {
    spread_key(range, RANGES, &format!("record:{number:02}"))
}

fn pay(client: &mut Client, range: usize) -> Reply {
    client.insist(&["ONCE", "payment", "INCR", &spread_key(range, RANGES, "paid")])
}

fn purger(cluster: &Cluster) -> Client {
    let mut add = Command::new(program("countersign"));
    add.args(["user", "--json", "--users"]).arg(cluster.dir().join("users.toml"));
    let added = add.args(["add", "purger", "--delete-spans"]).output().unwrap();
    let added: serde_json::Value = serde_json::from_slice(&added.stdout).unwrap();
    cluster.reload(&cluster.with_role("router"));
    let mut client = cluster.client();
    insist_on_ok(&mut client, &["AUTH", "purger", added["password"].as_str().unwrap()]);
    client
}

fn insist_on_ok(client: &mut Client, command: &[&str]) {
    eventually(command[0], || match client.insist(command) {
        Reply::Error(error) => Err(error),
        _ => Ok(()),
    });
}

#[test]
fn purged_ranges_merge_while_nodes_fail_and_keep_ids_and_a_snapshot() {
    // Light enough for ranges to count as cold.
    let load = LoadSpec { clients: 4, pipeline: 1, rest: Duration::from_millis(40), ..LoadSpec::default() };
    let mut rig = Rig::start(Spec { ranges: RANGES, routers: 2, ..Spec::default() }, load, 1);
    let (mut client, nodes) = (purger(&rig.cluster), rig.cluster.with_role("node"));
    let records = || (0..RANGES).flat_map(|range| (0..RECORDS).map(move |number| (range, number)));
    for (range, number) in records() {
        client.queue(&["SET", &record(range, number), &record(range, number)]);
    }
    assert!(records().all(|_| client.receive().unwrap() == Reply::ok()));
    assert!((0..RANGES).all(|range| pay(&mut client, range) == Reply::Integer(1)));
    let Reply::Bulk(token) = client.insist(&["SNAPSHOT", "CREATE"]) else { panic!("no snapshot") };

    rig.cluster.enact("merge ! --through ~");
    for (round, fault) in [Fault::Kill, Fault::Pause].into_iter().cycle().take(6).enumerate() {
        let before = rig.cluster.status();
        rig.cluster.wait_for_status("a merge is under way", |now| {
            now.merges_open > 0 || now.merges_done > before.merges_done || now.ranges <= RANGES as u64 / 3
        });
        let victim = [nodes.choose(&mut rig.random).unwrap().clone()];
        rig.inject(fault, &victim);
        for range in (round..RANGES).step_by(6) {
            let (start, end) = (record(range, 0), record(range, RECORDS / 2));
            insist_on_ok(&mut client, &["DELRANGE", &start, &end]);
        }
        rig.heal(fault, &victim);
        rig.wait_until_healthy();
    }
    let merged = rig.cluster.wait_for_status("most ranges are gone", |now| now.ranges <= RANGES as u64 / 3);
    assert!(merged.merges_done + merged.ranges >= RANGES as u64);

    for (range, number) in records() {
        let (key, was) = (record(range, number), Reply::bulk(record(range, number)));
        assert_eq!(client.insist(&[b"AT", &token[..], b"GET", key.as_bytes()]), was);
        assert_eq!(client.insist(&["GET", &key]), if number < RECORDS / 2 { Reply::Nil } else { was });
    }
    assert!((0..RANGES).all(|range| pay(&mut client, range) == Reply::Integer(1)));
    rig.finish();
}
