//! What is left on the disk of a node that has been taken out.

use std::path::Path;

use countersign_testkit::{Cluster, Reply, Spec, spread_key};

const SECRET: &str = "4000-1234-5678-9010";

fn secrets_in(path: &Path) -> usize {
    match path.read_dir() {
        Ok(entries) => entries.map(|entry| secrets_in(&entry.unwrap().path())).sum(),
        Err(_) => {
            std::fs::read(path).unwrap().windows(SECRET.len()).filter(|it| *it == SECRET.as_bytes()).count()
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

    cluster.enact("drain n1");
    cluster.wait_for_status("n1 is empty", |status| status.node("n1").copies == 0 && status.moves_open == 0);
    cluster.terminate(&["n1"]);
    assert!(secrets_in(&folder) > 0, "a drain alone erased it, which may yet be undone");
    cluster.restart(&["n1"]);
    cluster.wait_for_status("n1 is back", |status| status.node("n1").state != "dead");

    cluster.enact("retire n1");
    cluster.terminate(&["n1"]);
    assert_eq!(secrets_in(&folder), 0);
    keys.iter().for_each(|key| assert_eq!(client.insist(&["GET", key]), Reply::bulk(SECRET)));
}
