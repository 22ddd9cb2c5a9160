//! Reads that cover many keys, while the ground moves under them.

use std::collections::BTreeSet;
use std::thread;

use countersign_faults::{Fault, damage};
use countersign_testkit::{Client, Reply, Spec, eventually, spread_key};

use crate::{arguments, endure, start};

/// Writes `count` keys of a kilobyte each, all over the ranges, and returns them in order.
fn write_fixed_keys(client: &mut Client, count: usize) -> Vec<String> {
    let keys: Vec<_> = (0..count).map(|index| spread_key(index, count, "fixed")).collect();
    for batch in keys.chunks(200) {
        eventually("the keys are written", || {
            batch.iter().for_each(|key| client.queue(&["SET", key, &value_of(key)]));
            let replies: Vec<_> = batch.iter().map(|_| client.receive().unwrap()).collect();
            replies
                .iter()
                .find(|reply| **reply != Reply::ok())
                .map_or(Ok(()), |reply| Err(format!("{reply:?}")))
        });
    }
    keys
}

fn value_of(key: &str) -> String {
    key.repeat(1000 / key.len())
}

fn strings(reply: &Reply) -> Vec<String> {
    let Reply::Array(items) = reply else { panic!("{reply:?} is not a list") };
    let string = |item: &Reply| match item {
        Reply::Bulk(bytes) => String::from_utf8(bytes.clone()).unwrap(),
        _ => panic!("{item:?} is not a string"),
    };
    items.iter().map(string).collect()
}

fn fixed_keys_by_range(client: &mut Client) -> Vec<String> {
    let (mut keys, mut from, mut partials) = (Vec::new(), "key:".to_owned(), 0);
    loop {
        let page = match client.insist(&["RANGE", &from, "key;", "LIMIT", "300"]) {
            // A failover can use up its time between two ranges. What it says to pass over must be empty.
            Reply::Error(error) if error.starts_with("PARTIAL ") => {
                from = error.rsplit('"').nth(1).unwrap().replace("\\x00", "\0");
                partials += 1;
                assert!(partials <= 3, "more listings ran out of time than there were faults: {error}");
                continue;
            }
            reply => strings(&reply),
        };
        let Some([last, _]) = page.last_chunk() else { return keys };
        from = format!("{last}\0");
        for [key, value] in page.as_chunks().0.iter().filter(|[key, _]| key.ends_with("fixed")) {
            assert_eq!(*value, value_of(key));
            keys.push(key.clone());
        }
    }
}

/// `SCAN` may return a key twice.
fn fixed_keys_by_scan(client: &mut Client) -> Vec<String> {
    let (mut keys, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let reply = client.insist(&["SCAN", &cursor, "MATCH", "key:*fixed", "COUNT", "300"]);
        let Reply::Array(parts) = reply else { panic!("SCAN got {reply:?}") };
        keys.extend(strings(&parts[1]));
        cursor = strings(&Reply::Array(parts[..1].into())).remove(0);
        if cursor == "0" {
            return keys.into_iter().collect();
        }
    }
}

#[test]
fn paging_misses_no_key_amid_splits_moves_and_failovers() {
    let mut rig =
        start(Spec { arguments: arguments("--range-bytes=40000 --delete-after=1s"), ..Spec::default() });
    let mut client = rig.cluster.client();
    let keys = write_fixed_keys(&mut client, 6000);
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for fault in [Fault::Pause, Fault::EmptyDisk, Fault::Kill] {
                let leader = rig.busiest_leader();
                endure(&mut rig, fault, &leader, |rig| rig.outwait_death());
            }
        });
        while !faults.is_finished() {
            assert!(fixed_keys_by_range(&mut client) == keys, "RANGE missed or repeated a key");
            assert!(fixed_keys_by_scan(&mut client) == keys, "SCAN missed a key");
        }
    });
    let status = rig.finish().status;
    assert!(status.ranges > 32 && status.moves_done > 0, "{status:?}");
}

/// The data is several times the stores' buffers and caches, so that reads reach the files.
#[test]
fn bits_that_flip_under_a_running_node_are_reported_and_never_served() {
    let mut rig =
        start(Spec { nodes: 3, racks: 3, arguments: arguments("--memory=128MiB"), ..Spec::default() });
    let mut client = rig.cluster.client();
    let keys = write_fixed_keys(&mut client, 140_000);
    let victim = rig.busiest_leader().remove(0);
    let store = rig.cluster.member(&victim).data_dir.join("store");
    eventually("the damage is reported", || {
        // Compaction may replace a file before the flipped bit is read.
        damage::flip_bits(&store, &mut rig.random);
        assert!(fixed_keys_by_range(&mut client) == keys, "a key is missing");
        let alerts = rig.cluster.alerts();
        let is_reported =
            alerts.iter().any(|alert| alert.kind == "disk-damaged" && alert.culprit == Some(victim.clone()));
        if is_reported { Ok(()) } else { Err(format!("{alerts:?}")) }
    });
    rig.wait_until_healthy();
    // The rebuilt copies are now needed for every majority.
    let other = rig.cluster.with_role("node").into_iter().find(|node| *node != victim).unwrap();
    endure(&mut rig, Fault::Kill, &[other], |_| assert!(fixed_keys_by_range(&mut client) == keys));
    rig.finish();
}
