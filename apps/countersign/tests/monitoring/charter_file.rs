//! Commands that cannot take the charter file for the cluster's.

use std::fs;

use countersign_credentials::{CharterFile, load_key};
use countersign_testkit::{Cluster, Spec, eventually};
use countersign_types::Charter;
use countersign_types::block::Succession;
use countersign_types::charter::Endorsed;
use serde_json::Value;

fn small() -> Cluster {
    Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() })
}

#[test]
fn fetching_mends_a_file_with_an_amendment_that_the_log_did_not_take() {
    let cluster = small();
    let (good, bad) = (cluster.dir().join("charter"), cluster.scratch().join("bad-charter"));
    let mut file = CharterFile::load(&good).unwrap();
    let value = Charter { number: 1, ..file.genesis.charter.clone() };
    let keys = [1, 2].map(|n| load_key(&cluster.dir().join(format!("keys/operator{n}.key"))).unwrap());
    let signatures = keys.map(|key| (key.public(), key.sign(&file.lineage.cluster(), &value))).into();
    file.lineage.admit(Succession::Amendment(Endorsed { value, signatures })).unwrap();
    let fetch = || cluster.ask::<Value>(&["charter", "--fetch", "--charter", bad.to_str().unwrap()]);

    file.save(&bad).unwrap();
    let refusal = fetch().unwrap_err();
    assert!(refusal.contains("log ends at charter 0"), "{refusal}");
    for change in ["hold n1 --for 1h", "hold n2 --for 1h"] {
        cluster.enact(change);
        file.save(&bad).unwrap();
        eventually("two approvers answer", fetch);
        assert!(fs::read(&bad).unwrap() == fs::read(&good).unwrap(), "it is not mended after {change}");
    }
}

#[test]
fn no_command_passes_on_a_charter_that_one_approver_confirms() {
    let cluster = small();
    cluster.kill(&["a2", "a3", "a4"]);
    for command in [&["disputes"][..], &["kept", "n1"], &["draft", "hold", "n1", "--for", "1h"]] {
        eventually("it says why it fails", || {
            let said = cluster.ask::<Value>(command).expect_err(command[0]);
            said.contains("only one approver").then_some(()).ok_or(said)
        });
    }
}
