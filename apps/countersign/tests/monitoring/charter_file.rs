//! Commands that cannot take the charter file for the cluster's.

use std::fs;

use countersign_credentials::{CharterFile, load_key};
use countersign_rules::Entry;
use countersign_testkit::{Cluster, Spec, eventually};
use countersign_types::block::Succession;
use countersign_types::charter::Endorsed;
use countersign_types::dispute::Settlement;
use countersign_types::{Bytes, Charter, codec};
use serde_json::Value;

fn small() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

#[test]
fn fetching_mends_a_file_with_an_amendment_that_the_log_did_not_take() {
    let mut cluster = small();
    let (good, bad) = (cluster.dir().join("charter"), cluster.scratch().join("bad-charter"));
    let mut file = CharterFile::load(&good).unwrap();
    let value = Charter { number: 1, ..file.genesis.charter.clone() };
    let keys = [1, 2].map(|n| load_key(&cluster.dir().join(format!("keys/operator{n}.key"))).unwrap());
    let signatures = keys.map(|key| (key.public(), key.sign(&file.lineage.cluster(), &value))).into();
    file.lineage.admit(Succession::Amendment(Endorsed { value, signatures })).unwrap();
    let fetch =
        |cluster: &Cluster| cluster.ask::<Value>(&["charter", "--fetch", "--charter", bad.to_str().unwrap()]);

    // Either might have the block that the others have lost.
    for absent in [&["a4"][..], &["n2", "n3"]] {
        file.save(&bad).unwrap();
        cluster.terminate(absent);
        eventually("it says why it fails", || {
            let refusal = fetch(&cluster).expect_err("it has cut the file");
            refusal.contains("log ends at charter 0").then_some(()).ok_or(refusal)
        });
        cluster.restart(absent);
    }
    eventually("everyone answers", || fetch(&cluster));
    assert!(fs::read(&bad).unwrap() == fs::read(&good).unwrap(), "it is not mended");
    for change in ["hold n1 --for 1h", "hold n2 --for 1h"] {
        cluster.enact(change);
        file.save(&bad).unwrap();
        eventually("two approvers answer", || fetch(&cluster));
        assert!(fs::read(&bad).unwrap() == fs::read(&good).unwrap(), "it is not mended after {change}");
    }
}

#[test]
fn no_command_passes_on_a_charter_that_one_approver_confirms() {
    let cluster = small();
    let (cluster_id, path) = (
        CharterFile::load(&cluster.dir().join("charter")).unwrap().lineage.cluster(),
        cluster.scratch().join("settlement"),
    );
    let value = Settlement { charter: 0, rulings: Vec::new() };
    let keys = [1, 2].map(|n| load_key(&cluster.dir().join(format!("keys/operator{n}.key"))).unwrap());
    let signatures = keys.map(|key| (key.public(), key.sign(&cluster_id, &value))).into();
    let proposal = (cluster_id, None::<Bytes>, Vec::<Entry>::new(), Some(Endorsed { value, signatures }));
    fs::write(&path, [&b"countersign proposal 2\n"[..], &codec::encode(&proposal)[..]].concat()).unwrap();
    cluster.kill(&["a2", "a3", "a4"]);
    for command in [
        &["disputes"][..],
        &["submit", path.to_str().unwrap()],
        &["kept", "n1"],
        &["draft", "hold", "n1", "--for", "1h"],
    ] {
        eventually("it says why it fails", || {
            let said = cluster.ask::<Value>(command).expect_err(command[0]);
            said.contains("only one approver").then_some(()).ok_or(said)
        });
    }
}

#[test]
fn disputes_fails_unless_every_node_is_heard() {
    let cluster = small();
    eventually("every node answers", || cluster.ask::<Value>(&["disputes"]));
    cluster.kill(&["n3"]);
    eventually("it says why it fails", || {
        let said = cluster.ask::<Value>(&["disputes"]).expect_err("n3 may hold a dispute");
        said.contains("may hold other disputes or versions (n3: ").then_some(()).ok_or(said)
    });
}

#[test]
fn a_command_waits_for_a_second_approver_that_is_starting() {
    let mut cluster = small();
    cluster.kill(&["a2", "a3", "a4"]);
    let mut fetch = std::process::Command::new(countersign_testkit::program("countersign"));
    let mut fetch = fetch.args(["charter", "--fetch", "--dir"]).arg(cluster.dir()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    cluster.restart(&["a2", "a3", "a4"]);
    assert!(fetch.wait().unwrap().success());
}
