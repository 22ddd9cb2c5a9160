//! A node that restarts beside a silent one serves at once if it has a proof, and otherwise waits.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig, damage};
use countersign_testkit::{Cluster, Reply, Spec, eventually, ran_since, spread_key};

use crate::alterations::{KEY, await_alert, voters_in, wait_until_leads};
use crate::{arguments, start};

const BACK_WITHIN: Duration = Duration::from_secs(2);

fn three_nodes() -> Spec {
    Spec { nodes: 3, racks: 3, ranges: 8, ..Spec::default() }
}

/// No node is declared dead within a test.
fn under_load() -> (Rig, [Vec<String>; 3]) {
    let rig = start(Spec { dead_after: Duration::from_secs(600), ..three_nodes() });
    let nodes = ["r1", "r2", "r3"].map(|rack| rig.cluster.rack(rack));
    (rig, nodes)
}

/// Every range answers a read, a payment and a write within [`BACK_WITHIN`] of `since`. `round` counts from 1.
#[track_caller]
fn assert_serves(cluster: &Cluster, since: Instant, round: i64) {
    let (ranges, mut client) = (cluster.spec().ranges, cluster.client());
    for key in (0..ranges).map(|range| spread_key(range, ranges, "balance")) {
        let before = if round == 1 { Reply::Nil } else { Reply::bulk((round - 1).to_string()) };
        assert_eq!(client.insist(&["GET", &key]), before);
        assert_eq!(
            client.insist(&["ONCE", &format!("pay-{round}"), "ADJUST", &key, "1"]),
            Reply::Integer(round)
        );
        assert_eq!(client.insist(&["SET", &format!("{key}-note"), "paid"]), Reply::ok());
    }
    let took = ran_since(since);
    println!("every range served {took:?} after the start");
    assert!(took < BACK_WITHIN, "it took {took:?}");
}

#[track_caller]
fn restart_and_serve(rig: &mut Rig, names: &[String], round: i64) {
    let started = Instant::now();
    rig.restart(names);
    assert_serves(&rig.cluster, started, round);
    rig.load.wait_for_writes(200);
}

/// Returns the refusal of a read.
#[track_caller]
fn assert_waits(cluster: &Cluster) -> String {
    thread::sleep(2 * cluster.spec().dead_after);
    let mut client = cluster.client();
    let commands = [&["GET", KEY][..], &["ONCE", "early", "ADJUST", KEY, "1"], &["SET", KEY, "early"]];
    let replies = commands.map(|command| client.call(command).unwrap());
    assert!(replies.iter().all(Reply::is_unavailable), "{replies:?}");
    format!("{:?}", replies[0])
}

fn health(cluster: &Cluster) -> String {
    String::from_utf8_lossy(&cluster.run(&["health", "--json"]).stdout).into_owned()
}

#[test]
fn a_crashed_process_serves_within_two_seconds_beside_a_node_that_died_with_it() {
    let (mut rig, [down, first, second]) = under_load();
    rig.inject(Fault::Kill, &[&first[..], &down].concat());
    restart_and_serve(&mut rig, &first, 1);
    for (round, nodes) in (2..).zip([second.clone(), [first, second].concat()]) {
        rig.inject(Fault::Kill, &nodes);
        restart_and_serve(&mut rig, &nodes, round);
    }
    rig.heal(Fault::Kill, &down);
    rig.finish();
}

#[test]
fn so_does_a_rebooted_machine_if_the_other_failed_first_and_so_does_a_whole_site() {
    let (mut rig, [down, first, second]) = under_load();
    rig.inject(Fault::Pause, &down);
    thread::sleep(BACK_WITHIN);
    let site = [first.clone(), second, rig.cluster.with_role("approver")].concat();
    for (round, machines) in (1..).zip([first, site]) {
        rig.cluster.lose_power(&machines);
        restart_and_serve(&mut rig, &machines, round);
    }
    rig.heal(Fault::Pause, &down);
    rig.finish();
}

#[test]
fn with_no_proof_ranges_wait_until_one_decision_ends_that_for_all() {
    let mut cluster = Cluster::start(three_nodes());
    assert_eq!(cluster.client().insist(&["SET", KEY, "100"]), Reply::ok());
    cluster.lose_power(&["n1", "n2", "n3"]);
    cluster.restart(&["n1", "n2"]);
    let refusal = assert_waits(&cluster);
    assert!(refusal.contains("operators to vouch"), "{refusal}");
    assert!(health(&cluster).contains("restart-unproved"));

    cluster.vouch_for(&["n1", "n2"]);
    assert_serves(&cluster, Instant::now(), 1);
    assert_eq!(cluster.client().insist(&["GET", KEY]), Reply::bulk("100"));

    // The decision is still in the charter, and says nothing of the next start.
    cluster.restart(&["n3"]);
    cluster.wait_until_repaired();
    cluster.lose_power(&["n1", "n3"]);
    cluster.restart(&["n1"]);
    assert_waits(&cluster);
    cluster.restart(&["n3"]);
    cluster.wait_until_repaired();
    cluster.assert_clean();
}

/// Two voters acknowledge a write while the third is down. Then the leader is paused, the third returns, and `harm`
/// deals with the second, given a copy of its disk from just before the write.
fn outlast_a_bad_disk(harm: impl FnOnce(&mut Cluster, &str, &std::path::Path), is_noticed: bool) {
    let mut cluster = Cluster::start(three_nodes());
    let [leader, second, third] = voters_in(&cluster);
    wait_until_leads(&cluster, &leader);
    assert_eq!(cluster.client().insist(&["SET", KEY, "100"]), Reply::ok());
    cluster.kill(&[&third]);
    // Approvers learn how far the disk has come.
    thread::sleep(BACK_WITHIN);
    let backup = cluster.scratch().join("backup");
    cluster.pause(&[&second]);
    damage::copy(&cluster.member(&second).data_dir, &backup);
    cluster.resume(&[&second]);
    assert_eq!(cluster.client().insist(&["SET", KEY, "200"]), Reply::ok());
    cluster.pause(&[&leader, &second]);
    harm(&mut cluster, &second, &backup);
    cluster.restart(&[&third, &second]);

    assert_waits(&cluster);
    if is_noticed {
        assert_eq!(await_alert(&cluster, "disk-old").culprit.as_ref(), Some(&second));
        // The third voter has no sound witness left, so it may be offered. That must not help the second.
        _ = cluster.try_enact("vouch");
        assert_waits(&cluster);
    }
    cluster.resume(&[&leader]);
    assert_eq!(cluster.client().insist(&["GET", KEY]), Reply::bulk("200"));
    cluster.wait_until_repaired();
    cluster.assert_clean();
}

#[test]
fn an_empty_disk_is_not_believed_under_a_new_key() {
    let replace_host = |cluster: &mut Cluster, node: &str, _: &_| {
        cluster.lose_power(&[node]);
        damage::empty(&cluster.member(node).data_dir);
        let (program, (_, key)) = (cluster.member(node).argv[0].clone(), cluster.credentials(node));
        std::fs::remove_file(&key).unwrap();
        let public = Command::new(program).args(["key", "new"]).arg(key).output().unwrap().stdout;
        cluster.enact(&format!("rotate {node} --to {}", String::from_utf8_lossy(&public).trim()));
    };
    outlast_a_bad_disk(replace_host, true);
}

#[test]
fn nor_is_one_that_lost_its_last_writes_with_its_power() {
    let lose_the_tail = |cluster: &mut Cluster, node: &str, backup: &_| {
        cluster.lose_power(&[node]);
        damage::copy(backup, &cluster.member(node).data_dir);
    };
    outlast_a_bad_disk(lose_the_tail, false);
}

#[test]
fn one_that_is_shorter_than_its_page_is_fenced() {
    let put_back = |cluster: &mut Cluster, node: &str, backup: &_| {
        cluster.kill(&[node]);
        damage::copy(backup, &cluster.member(node).data_dir);
    };
    outlast_a_bad_disk(put_back, true);
}

#[test]
fn health_names_a_node_that_cannot_keep_its_page() {
    let mut cluster = Cluster::start(three_nodes());
    assert!(!health(&cluster).contains("no-page"));
    cluster.lose_power(&["n1"]);
    std::fs::write(cluster.dir().join("run/n1"), "a file, where a folder should be").unwrap();
    cluster.restart(&["n1"]);
    eventually("health warns", || {
        Some(health(&cluster)).filter(|it| !it.contains("no-page")).map_or(Ok(()), Err)
    });
}

/// The outage is longer than the minute by which a follower lets the range's clock run ahead of its own.
#[test]
fn followers_that_lose_power_with_a_write_in_flight_serve_as_soon_as_they_are_back() {
    let (dead_after, arguments) = (Duration::from_secs(600), arguments("--keep-once=1h"));
    let mut cluster = Cluster::start(Spec { dead_after, arguments, ..three_nodes() });
    let [leader, followers @ ..] = voters_in(&cluster);
    wait_until_leads(&cluster, &leader);
    assert_serves(&cluster, Instant::now(), 1);
    cluster.pause(&followers);
    assert!(cluster.client().call(&["SET", KEY, "in flight"]).unwrap().is_unavailable());
    cluster.lose_power(&followers);
    thread::sleep(Duration::from_secs(70));

    let started = Instant::now();
    cluster.restart(&followers);
    assert_serves(&cluster, started, 2);
    cluster.wait_until_repaired();
    assert!(cluster.alerts().iter().all(|alert| alert.kind != "leader-doubted"));
    cluster.assert_clean();
}

#[test]
#[ignore = "needs the program of release 0.3.0, in COUNTERSIGN_RELEASE_0_3"]
fn a_clean_stop_of_the_last_release_is_a_proof() {
    let old = std::env::var_os("COUNTERSIGN_RELEASE_0_3").expect("it names the program");
    let mut cluster = Cluster::start(Spec { program: Some(old.into()), ..three_nodes() });
    assert_serves(&cluster, Instant::now(), 1);
    thread::sleep(BACK_WITHIN);
    cluster.kill(&["n3"]);
    let (others, new) =
        (cluster.names(|member| member.name != "n3"), countersign_testkit::program("countersign"));
    cluster.terminate(&others);
    for name in &others {
        let run_dir = cluster.dir().join("run").join(name).to_str().unwrap().to_owned();
        let is_node = cluster.member(name).role == "node";
        let argv = cluster.argv_mut(name);
        argv[0] = new.to_str().unwrap().into();
        argv.extend(["--run-dir".into(), run_dir].into_iter().filter(|_| is_node));
    }
    let started = Instant::now();
    cluster.restart(&others);
    assert_serves(&cluster, started, 2);
}
