//! Each archive here was written once, by the release in its name, and is never written again. Every later
//! release must open it. The keys and the password inside are public, and for these tests only.
//!
//! | In an archive | What it is |
//! |---|---|
//! | `cluster/` | A `dev` folder whose processes were killed, after an alert, a split, an amendment and moves |
//! | `blocks`, `alerts` | What `audit --export` and `alerts --export` wrote |
//! | `audit.json` | What that audit printed |
//! | `undrain` | A proposal that operators have signed and no one has submitted |
//! | `backup/` | A backup of the cluster |

mod down_node;
mod encryption;
mod unfinished;
mod write;

use std::path::Path;
use std::process::Command;

use countersign_testkit::{Cluster, Reply, Reservation, Spec, eventually, program, spread_key};
use serde_json::Value;

/// Commit `f292430` wrote that of format 4, before ranges' clocks moved by ticks. `e1d06905` is the release of format 6,
/// and a later build wrote the other sample of that format. `99e6cc69` is the release of format 7.
const SAMPLES: [&str; 8] = [
    "0.1.0-test-keys.tar.gz",
    "0.2.0-test-keys.tar.gz",
    "0.3.0-test-keys.tar.gz",
    "format-4-test-keys.tar.gz",
    "format-5-test-keys.tar.gz",
    "e1d06905-test-keys.tar.gz",
    "format-6-test-keys.tar.gz",
    "99e6cc69-test-keys.tar.gz",
];
/// Those before this one are plain.
const FIRST_ENCRYPTED: usize = 5;
/// Only backups: a plain one, and an encrypted chain across a split, with its identity and their digests.
const BACKUPS: &str = "0.3.0-backups-test-keys.tar.gz";
/// Only a `cluster/` of three nodes. Release 0.3.0 had given n1 a range's data from n2 alone, and had not compared it.
const UNCOMPARED: &str = "0.3.0-uncompared-test-keys.tar.gz";

const KEYS: usize = 200;
const SPLIT_AT: &str = "key:20";
const DRAINED: &str = "n4";
const OPENING_BALANCE: i64 = 1000;
const DEBIT: i64 = 30;
/// One on each side of the last checkpoint.
const PAYMENTS: [&str; 2] = ["early", "late"];

fn spec() -> Spec {
    Spec { nodes: 4, racks: 4, ranges: 4, ..Spec::default() }
}

fn three_nodes() -> Spec {
    Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() }
}

fn key(index: usize) -> String {
    spread_key(index, KEYS, "sample")
}

/// A third of the keys were overwritten after the last checkpoint, and a third deleted.
fn last_value(index: usize) -> Option<String> {
    [Some(first_value(index)), Some(format!("second {index}")), None][index % 3].take()
}

fn first_value(index: usize) -> String {
    format!("first {index}")
}

fn pay(cluster: &Cluster, id: &str) -> Reply {
    let (debit, record) = (format!("-{DEBIT}"), format!("{{ada}}record:{id}"));
    cluster.client().insist(&["ONCE", id, "ADJUST", "{ada}balance", &debit, "MIN", "0", "SET", &record, id])
}

#[track_caller]
fn assert_holds_the_sample(cluster: &Cluster) {
    let mut client = cluster.client();
    for index in 0..KEYS {
        assert_eq!(client.insist(&["GET", &key(index)]), last_value(index).map_or(Reply::Nil, Reply::bulk));
    }
    let mut balance = OPENING_BALANCE;
    for id in PAYMENTS {
        balance -= DEBIT;
        assert_eq!(client.insist(&["GET", &format!("{{ada}}record:{id}")]), Reply::bulk(id));
        assert_eq!(pay(cluster, id), Reply::Integer(balance), "a repeat gets the first reply");
    }
    assert_eq!(client.insist(&["GET", "{ada}balance"]).number(), Some(balance));
}

fn is_about_a_copy(alert_kind: &str) -> bool {
    alert_kind.starts_with("disk-") || ["copy-diverged", "answers-differ"].contains(&alert_kind)
}

fn unpack(sample: &str, into: &Path) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(sample);
    assert!(Command::new("tar").arg("-xzf").arg(archive).current_dir(into).status().unwrap().success());
}

/// Runs a command in an unpacked sample, and returns its JSON.
#[track_caller]
fn run(sample: &Path, command: &str) -> Value {
    let mut countersign = Command::new(program("countersign"));
    let output = countersign.args(command.split(' ')).arg("--json").current_dir(sample).output().unwrap();
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_cluster_resumes_with_its_data_and_its_log() {
    for sample in SAMPLES {
        let cluster = Cluster::start_with(spec(), Reservation::for_sample, |scratch| unpack(sample, scratch));
        assert_holds_the_sample(&cluster);
        let status = cluster.wait_for_status("every copy serves", |status| status.under_replicated == 0);
        let drained = status.node(DRAINED);
        assert_eq!((status.ranges, drained.state.as_str(), drained.copies), (5, "draining", 0));
        assert_eq!(cluster.ask::<Value>(&["locate", SPLIT_AT]).unwrap()["span"]["start"], SPLIT_AT);

        // The old log takes new blocks, and the old copies new members.
        run(cluster.scratch(), "submit undrain --dir cluster");
        cluster.wait_for_status("copies return to the drained node", |status| {
            status.node(DRAINED).copies > 0 && status.moves_open == 0
        });
        assert_holds_the_sample(&cluster);
        cluster.assert_clean();

        // A node that could not read its disk would have been rebuilt from the others, and said so.
        let frozen = run(cluster.scratch(), "alerts --verify alerts --charter cluster/charter");
        let alerts = cluster.alerts().into_iter().filter(|alert| is_about_a_copy(&alert.kind));
        let counts: Vec<_> = alerts.map(|alert| (alert.kind, alert.count)).collect();
        assert_eq!(counts, [("disk-old".into(), disk_old(&frozen)["count"].as_u64().unwrap())]);
    }
}

#[test]
fn a_copy_that_an_earlier_release_had_not_compared_is_compared_and_then_stands_in_for_its_source() {
    let cluster = Cluster::start_with(three_nodes(), Reservation::for_sample, |to| unpack(UNCOMPARED, to));
    assert_holds_the_sample(&cluster);
    let log = |node: &str| std::fs::read_to_string(&cluster.member(node).log).unwrap();
    let is_compared =
        |node| log(node).lines().any(|it| it.contains("doubted copy compared") && it.contains("true"));
    eventually("n1 has compared its copy", || is_compared("n1").then_some(()).ok_or(log("n1")));
    assert!(!is_compared("n2") && !is_compared("n3") && !log("n1").contains("image begun"));
    cluster.wait_for_status("every copy serves", |status| status.under_replicated == 0);
    cluster.kill(&["n2"]);
    assert_holds_the_sample(&cluster);
}

#[test]
fn an_upgraded_cluster_says_that_its_rules_are_old_until_operators_raise_them() {
    let mut cluster =
        Cluster::start_with(spec(), Reservation::for_sample, |scratch| unpack(SAMPLES[1], scratch));
    let scratch = cluster.scratch().to_owned();
    let countersign = |command: &str| {
        let mut countersign = Command::new(program("countersign"));
        countersign.args(command.split(' ')).current_dir(&scratch).output().unwrap()
    };
    let says = |command, text| String::from_utf8_lossy(&countersign(command).stdout).contains(text);
    assert!(says("health --dir cluster", "old-rules") && says("status --dir cluster", "draft upgrade"));

    // c2 is left out of the restart that an upgrade needs.
    let approvers = cluster.with_role("approver");
    cluster.kill(&["c2"]);
    cluster.kill(&approvers);
    cluster.restart(&approvers);
    cluster.status();
    let refusal = String::from_utf8(countersign("draft upgrade --dir cluster").stderr).unwrap();
    assert!(refusal.contains("of the rules: c2;"), "{refusal}");
    cluster.restart(&["c2"]);
    write::enact(&cluster, "upgrade", "upgrade");
    cluster.wait_for_status("the new rules are in force", |_| !says("status --dir cluster", "draft upgrade"));
    assert!(!says("health --dir cluster", "old-rules"));
    write::enact(&cluster, "refill", &format!("undrain {DRAINED}"));
    cluster.wait_for_status("copies move under the new rules", |status| {
        status.node(DRAINED).copies > 0 && status.moves_open == 0
    });
    assert_holds_the_sample(&cluster);
    cluster.assert_clean();
}

fn disk_old(alerts: &Value) -> &Value {
    alerts.as_array().unwrap().iter().find(|alert| alert["kind"] == "disk-old").expect("the alert is kept")
}

#[test]
fn signed_blocks_and_evidence_verify_offline() {
    for sample in SAMPLES {
        let scratch = tempfile::tempdir().unwrap();
        unpack(sample, scratch.path());
        let audit = run(scratch.path(), "audit --verify blocks --charter cluster/charter");
        let frozen: Value =
            serde_json::from_slice(&std::fs::read(scratch.path().join("audit.json")).unwrap()).unwrap();
        assert!(frozen["commands"].as_u64().unwrap() > 0);
        for field in ["blocks", "commands", "head"] {
            assert!(!frozen[field].is_null() && audit[field] == frozen[field], "{field}: {audit}");
        }
        let alerts = run(scratch.path(), "alerts --verify alerts --charter cluster/charter");
        assert_eq!(disk_old(&alerts)["evidence"], "attested");
    }
}

#[test]
fn a_backup_restores() {
    for sample in SAMPLES {
        let (scratch, cluster) = (tempfile::tempdir().unwrap(), Cluster::start(spec()));
        unpack(sample, scratch.path());
        let backup = scratch.path().join("backup");
        let digest = run(scratch.path(), "backup verify backup")["digest"].take();
        let [backup, digest] = [backup.to_str(), digest.as_str()].map(Option::unwrap);
        cluster.ask::<Value>(&["restore", "--from", backup, "--digest", digest]).unwrap();
        assert_holds_the_sample(&cluster);
    }
}

#[test]
fn a_backup_of_one_moment_restores_whether_plain_or_an_encrypted_chain() {
    let scratch = tempfile::tempdir().unwrap();
    unpack(BACKUPS, scratch.path());
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o600);
    std::fs::set_permissions(scratch.path().join("identity"), private).unwrap();
    let digests: Value =
        serde_json::from_slice(&std::fs::read(scratch.path().join("digests.json")).unwrap()).unwrap();
    for name in ["plain", "incremental"] {
        let (cluster, digest) = (Cluster::start(spec()), digests[name].as_str().unwrap());
        let folder = cluster.dir().display();
        run(
            scratch.path(),
            &format!("restore --dir {folder} --from {name} --digest {digest} --identity identity"),
        );
        assert_holds_the_sample(&cluster);
    }
}

#[test]
fn a_chain_is_compressed_only_from_the_signing_on_and_restores_under_either_rules() {
    let cluster = Cluster::start_with(spec(), Reservation::for_sample, |to| unpack(SAMPLES[7], to));
    let (scratch, long) = (cluster.scratch(), "7".repeat(100_000));
    let back_up = |key: &str, options: &str| {
        assert_eq!(cluster.client().insist(&["SET", key, &long]), Reply::ok());
        let made = run(scratch, &format!("backup create --dir cluster --to {key} {options}"));
        let from = format!("--from {key} --digest {}", made["digest"].as_str().unwrap());
        run(scratch, &format!("restore --dir cluster {from} --prefix long --under after-{key}/"));
        let heading = std::fs::read(scratch.join(key).join("manifest")).unwrap()[..20].to_vec();
        (String::from_utf8(heading).unwrap(), made["bytes"].as_u64().unwrap() < 50_000)
    };
    assert_eq!(back_up("long1", "--plain"), ("countersign backup 2".into(), false));
    eventually("the upgrade is signed", || cluster.try_enact("upgrade"));
    assert_eq!(back_up("long2", "--base long1"), ("countersign backup 3".into(), true));
    for key in ["after-long1/long1", "after-long2/long1", "after-long2/long2"] {
        assert!(cluster.client().insist(&["GET", key]) == Reply::bulk(long.clone()), "{key}");
    }

    // The digest does not cover the heading.
    let mut manifest = std::fs::read(scratch.join("long2/manifest")).unwrap();
    manifest[19] = b'2';
    std::fs::write(scratch.join("long2/manifest"), manifest).unwrap();
    let verified =
        Command::new(program("countersign")).args(["backup", "verify"]).arg(scratch.join("long2")).output();
    assert!(String::from_utf8_lossy(&verified.unwrap().stderr).contains("is damaged"));
}
