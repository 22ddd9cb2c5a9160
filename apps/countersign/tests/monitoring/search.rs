//! The console's search gives the same history as `audit`, and says who approved each move.

use std::collections::{BTreeMap, BTreeSet};

use countersign::inspect::Access;
use countersign_testkit::{Cluster, Spec, eventually, spread_key};
use countersign_types::wire::control::{Answer, Question};
use serde_json::Value;

use crate::console::Console;

/// Every page of a search.
fn history(console: &Console, query: &str) -> Vec<Value> {
    let mut records = Vec::new();
    loop {
        let page = console.json(&format!("/search.json?q={query}&skip={}", records.len()));
        records.extend(page["records"].as_array().unwrap().iter().cloned());
        if page["total"] == records.len() {
            return records;
        }
    }
}

fn audited(cluster: &Cluster, filter: &[&str]) -> Vec<Value> {
    let audit: Value = cluster.ask(&[&["audit"], filter].concat()).unwrap();
    audit["records"].as_array().unwrap().clone()
}

/// Everyone whose signature any approver holds for the block, in the charter's order.
fn all_signers(cluster: &Cluster, height: u64) -> Value {
    let mut panel = Access { dir: cluster.dir().into(), charter: None, key: None }.connect().unwrap();
    let mut signers = BTreeSet::new();
    for answer in panel.ask_all(Question::Blocks { after: height - 1 }).unwrap().into_values() {
        let Answer::Blocks { blocks, .. } = answer else { panic!("{answer:?}") };
        signers.extend(blocks[0].certified.certificate.signatures.iter().map(|&(signer, _)| signer));
    }
    signers.into_iter().map(|signer| panel.charter().name(signer)).collect()
}

fn wait_for_log(console: &Console, cluster: &Cluster) {
    let height = cluster.status().log_height;
    eventually("the console has checked the log", || {
        let checked = console.json("/view.json")["log"]["height"].as_u64().unwrap();
        (checked >= height).then_some(()).ok_or(format!("it is at {checked}"))
    });
}

#[test]
fn a_key_leads_to_who_approved_its_move_and_a_block_to_all_of_its_moves() {
    let arguments = vec!["--balance-moves-per-minute=0".to_owned(), "--range-bytes=1MiB".to_owned()];
    let cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 200, arguments, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    let before = cluster.locate("account:39");
    let victim = &before.voters[0];
    cluster.kill(&[victim]);
    cluster.wait_until_repaired();
    wait_for_log(&console, &cluster);

    let (found, after) = (console.json("/search.json?q=account:39"), cluster.locate("account:39"));
    assert_eq!(found["subject"]["range"], after.range);
    assert_eq!(found["subject"]["place"]["voters"], Value::from(after.voters));
    let logged = audited(&cluster, &["--range", &after.range.to_string()]);
    let approval = logged.iter().rfind(|it| it["action"] == "move" && it["outcome"] == "approved").unwrap();
    let receipt = &found["records"][0];
    assert_eq!((&found["total"], &receipt["action"]), (&logged.len().into(), &"moved".into()));
    for field in ["height", "proposed_by", "signed_by"] {
        assert_eq!(receipt["approval"][field], approval[field]);
    }
    // Any three signatures certify a block, so two approvers may hold different ones.
    let signers = |records: &[Value]| {
        let moves = records.iter().filter(|it| it["action"] == "move");
        moves.map(|it| (it["height"].as_u64().unwrap(), it["signed_by"].clone())).collect::<BTreeMap<_, _>>()
    };
    let proven = signers(&audited(&cluster, &["--node", victim]));
    proven.iter().for_each(|(&height, signers)| assert_eq!(*signers, all_signers(&cluster, height)));
    let restarted = Console::start(&cluster, &[]);
    wait_for_log(&restarted, &cluster);
    assert_eq!(signers(&history(&console, victim)), proven);
    eventually("a new console has the history", || {
        let found = signers(&history(&restarted, victim));
        (found == proven).then_some(()).ok_or(format!("{found:?}"))
    });

    let in_block = audited(&cluster, &["--list"]).into_iter().filter(|it| it["height"] == approval["height"]);
    let ranges = |records: Vec<Value>| records.iter().map(|it| it["ranges"].clone()).collect::<Vec<_>>();
    assert_eq!(
        ranges(history(&console, &format!("block+{}", approval["height"]))),
        ranges(in_block.collect())
    );
    let of_victim = history(&console, victim);
    assert!(
        of_victim.len() > 200 && of_victim.iter().any(|it| it["action"] == "died"),
        "{}",
        of_victim.len()
    );
    assert!(
        history(&console, approval["signed_by"][0].as_str().unwrap()).iter().any(|it| it["action"] == "move")
    );

    // A key's history goes on through a split, into the range that held it before.
    let mut client = cluster.client();
    for number in 10..40 {
        client.insist(&["SET", &format!("account:{number}"), &"x".repeat(100_000)]);
    }
    eventually("the range splits", || {
        let found = console.json("/search.json?q=account:39");
        (found["subject"]["range"] != after.range).then_some(()).ok_or(found.to_string())
    });
    assert!(history(&console, "account:39").contains(receipt));

    for nothing in ["range+4000000000", "block+0", "block+99999999", "node+n99", &"k".repeat(5_000)] {
        assert_eq!(console.json(&format!("/search.json?q={nothing}"))["subject"]["kind"], "nothing");
    }
}

#[test]
fn a_key_keeps_only_its_own_moves_when_its_range_merges() {
    let cluster = Cluster::start(Spec { nodes: 4, racks: 4, ranges: 16, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    cluster.enact("drain n1");
    cluster.wait_for_status("n1 is empty", |status| status.node("n1").copies == 0 && status.moves_open == 0);
    let moves = || {
        wait_for_log(&console, &cluster);
        let of_key = |index| {
            history(&console, &spread_key(index, 16, "")).iter().filter(|it| it["action"] == "moved").count()
        };
        Vec::from_iter((0..16).map(of_key))
    };
    let before = moves();
    cluster.enact("merge ! --through ~");
    cluster.wait_for_status("ranges merge", |status| status.ranges <= 12);
    assert_eq!(moves(), before);
    assert_eq!(console.json("/search.json?q=rack+control1")["subject"]["nodes"], Value::from(["a1"]));
}

#[test]
fn a_merged_range_leads_to_the_one_that_took_its_keys() {
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 4, ..Spec::default() });
    let console = Console::start(&cluster, &[]);
    cluster.enact("merge ! --through ~");
    cluster.wait_for_status("ranges merge", |status| status.ranges < 4);
    wait_for_log(&console, &cluster);
    let subjects =
        (0..4).map(|range| console.json(&format!("/search.json?q=range+{range}"))["subject"].clone());
    let gone: Vec<_> = subjects.filter(|subject| subject["place"].is_null()).collect();
    assert!(
        !gone.is_empty() && gone.iter().all(|subject| subject["successor"]["merged"] == true),
        "{gone:?}"
    );
}
