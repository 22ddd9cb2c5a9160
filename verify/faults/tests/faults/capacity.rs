//! More load, backlog or data than there is room for.

use std::process::Command;
use std::thread;
use std::time::Duration;

use countersign_faults::{Fault, Rig, damage};
use countersign_testkit::{Reply, Spec, eventually, spread_key};

use crate::{arguments, start};

/// A fraction of what the loads below would queue up if nothing bounded it.
const MAX_RESIDENT_BYTES: u64 = 768 << 20;

/// Runs `countersign bench`, which fails on a wrong answer, and watches every process's memory meanwhile.
fn bench_in_bounded_memory(rig: &Rig, flags: &str) -> serde_json::Value {
    thread::scope(|scope| {
        let bench = scope.spawn(|| rig.cluster.ask(&flags.split(' ').collect::<Vec<_>>()));
        while !bench.is_finished() {
            for name in rig.cluster.names(|_| true) {
                let bytes = rig.resident_bytes(&name);
                assert!(bytes < MAX_RESIDENT_BYTES, "{name} holds {} MiB", bytes >> 20);
            }
            thread::sleep(Duration::from_millis(200));
        }
        bench.join().unwrap().unwrap()
    })
}

fn three_small_nodes() -> Spec {
    Spec { nodes: 3, racks: 3, arguments: arguments("--memory=128MiB"), ..Spec::default() }
}

/// Clients keep 1 GiB of writes in flight, against slow disks.
#[test]
fn overload_is_held_off_in_bounded_memory() {
    let mut rig = start(three_small_nodes());
    let nodes = rig.cluster.with_role("node");
    rig.inject(Fault::SlowDisk, &nodes);
    let flags =
        "bench --keys=2000 --reads=0 --value-bytes=16384 --connections=256 --pipeline=256 --duration=8s";
    bench_in_bounded_memory(&rig, flags);
    rig.heal(Fault::SlowDisk, &nodes);
    let deaths = rig.cluster.status().nodes.into_iter().filter(|node| node.state == "dead").count();
    assert_eq!(deaths, 0, "overload starved the liveness traffic");
    rig.finish();
}

#[test]
fn a_stalled_follower_costs_bounded_memory_and_catches_up() {
    let mut rig = start(Spec { dead_after: Duration::from_secs(600), ..three_small_nodes() });
    let follower = rig.cluster.rack("r1");
    rig.inject(Fault::Pause, &follower);
    rig.write_everywhere();
    let mut written_bytes = 0;
    while written_bytes < 2 * MAX_RESIDENT_BYTES {
        let flags =
            "bench --keys=500 --reads=0 --value-bytes=65536 --connections=4 --pipeline=8 --duration=3s";
        written_bytes += bench_in_bounded_memory(&rig, flags)["served"].as_u64().unwrap() * 65536;
    }
    rig.heal(Fault::Pause, &follower);
    rig.finish();
}

#[test]
#[ignore = "mounts file systems: run it under `unshare --map-root-user --mount`"]
fn with_every_disk_full_reads_deletes_and_restarts_work() {
    let mut rig = start(three_small_nodes());
    let nodes = rig.cluster.with_role("node");
    let folders: Vec<_> = nodes.iter().map(|node| rig.cluster.member(node).data_dir.clone()).collect();
    rig.inject(Fault::Kill, &nodes);
    for folder in &folders {
        let backup = rig.cluster.scratch().join("backup");
        damage::copy(folder, &backup);
        let mounted =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=512m", "tmpfs"]).arg(folder).status();
        assert!(mounted.unwrap().success());
        damage::copy(&backup, folder);
    }
    rig.heal(Fault::Kill, &nodes);

    let key = |index: usize| spread_key(index % 32, 32, &format!("filler:{index}")).into_bytes();
    let value: Vec<u8> = (0..1 << 16).map(|_| rand::RngExt::random(&mut rig.random)).collect();
    let mut client = rig.cluster.client();
    let is_refused = |reply: Reply| reply.error_code() == Some("DISKFULL");
    let count =
        (0..10_000).find(|&index| is_refused(client.insist(&[b"SET", &key(index)[..], &value]))).unwrap();

    rig.inject(Fault::Kill, &nodes);
    rig.heal(Fault::Kill, &nodes);
    rig.load.read_back();
    for index in 0..count {
        assert!(client.insist(&[b"GET", &key(index)[..]]) == Reply::bulk(&value), "filler {index} is lost");
        assert!(client.insist(&[b"DEL", &key(index)[..]]).number().is_some());
    }
    eventually("writes resume", || match client.insist(&["SET", "after", "deleting"]) {
        Reply::Error(error) => Err(error),
        _ => Ok(()),
    });
    rig.finish();
    for folder in &folders {
        assert!(Command::new("umount").arg(folder).status().unwrap().success());
    }
}
