//! When a node is taken out, and what is left on its disk.

use std::path::Path;
use std::time::{Duration, Instant};

use countersign_credentials::load_disk_keys;
use countersign_disk::read_set_aside;
use countersign_testkit::{Cluster, Reply, Spec, spread_key};
use countersign_types::encryption::DiskKeys;

const SECRET: &str = "4000-1234-5678-9010";

/// As someone sees them who has the node's disk key.
fn secrets_in(path: &Path, keys: &DiskKeys) -> usize {
    match path.read_dir() {
        Ok(entries) => entries.map(|entry| secrets_in(&entry.unwrap().path(), keys)).sum(),
        Err(_) => {
            let name = path.file_name().unwrap().to_str().unwrap();
            read_set_aside(keys, name, std::fs::read(path).unwrap())
                .unwrap()
                .windows(SECRET.len())
                .filter(|it| *it == SECRET.as_bytes())
                .count()
        }
    }
}

#[test]
fn a_drained_node_keeps_its_records_until_it_is_retired_and_then_has_none() {
    let mut cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 8, ..Spec::default() });
    let keys: Vec<_> = (0..2000).map(|index| spread_key(index, 2000, "card")).collect();
    let mut client = cluster.client();
    keys.iter().for_each(|key| assert_eq!(client.insist(&["SET", key, SECRET]), Reply::ok()));
    let folder = cluster.member("n1").data_dir.clone();
    let disk_keys = load_disk_keys(&cluster.disk_key("n1")).unwrap();

    cluster.enact("drain n1");
    cluster.wait_for_status("n1 is empty", |status| status.node("n1").copies == 0 && status.moves_open == 0);
    cluster.terminate(&["n1"]);
    assert!(secrets_in(&folder, &disk_keys) > 0, "a drain alone erased it, which may yet be undone");
    cluster.restart(&["n1"]);
    cluster.wait_for_status("n1 is back", |status| status.node("n1").state != "dead");

    cluster.enact("retire n1");
    cluster.terminate(&["n1"]);
    assert_eq!(secrets_in(&folder, &disk_keys), 0);
    // That search cannot decrypt what a reused segment of the log held before.
    assert!(!countersign_disk::has_node_data(&folder));
    keys.iter().for_each(|key| assert_eq!(client.insist(&["GET", key]), Reply::bulk(SECRET)));
}

/// For all that operators know, the node is only cut off, and goes on serving a router for half a minute.
#[test]
fn a_node_that_died_under_a_shortened_dead_after_is_retired_only_once_it_would_have_stopped_serving() {
    let dead_after = Duration::from_secs(600);
    let cluster = Cluster::start(Spec { nodes: 5, racks: 5, ranges: 1, dead_after, ..Spec::default() });
    let lost = &cluster.locate("key").voters[..2];
    let began = Instant::now();
    cluster.kill(lost);
    cluster.enact("limits --dead-after 2s");
    cluster.wait_for_status("they are dead", |status| lost.iter().all(|it| status.node(it).state == "dead"));
    cluster.enact(&format!("rebuild {}", lost.join(" ")));
    assert!(began.elapsed() >= Duration::from_secs(30), "it took {:?}", began.elapsed());
}
