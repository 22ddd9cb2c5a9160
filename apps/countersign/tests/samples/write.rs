//! Makes a sample. A release that changes a format adds one of its own, and keeps the older ones.

use std::fs;

use age::secrecy::ExposeSecret;

use super::*;

fn draft_and_sign(cluster: &Cluster, name: &str, change: &str) {
    run(cluster.scratch(), &format!("draft {change} --dir cluster --out {name}"));
    for operator in ["operator1", "operator2"] {
        let sign = format!("sign {name} --charter cluster/charter --key cluster/keys/{operator}.key");
        run(cluster.scratch(), &sign);
    }
}

pub fn enact(cluster: &Cluster, name: &str, change: &str) {
    draft_and_sign(cluster, name, change);
    run(cluster.scratch(), &format!("submit {name} --dir cluster"));
}

fn lose_a_disk(cluster: &mut Cluster, node: &str) {
    cluster.kill(&[node]);
    fs::remove_dir_all(&cluster.member(node).data_dir).unwrap();
    cluster.restart(&[node]);
    eventually("the empty disk is reported", || match cluster.alerts() {
        alerts if alerts.iter().any(|alert| alert.kind == "disk-old") => Ok(()),
        alerts => Err(format!("{alerts:?}")),
    });
    cluster.wait_until_repaired();
}

pub fn new_archive() -> fs::File {
    let archive = std::env::var_os("COUNTERSIGN_NEW_SAMPLE").expect("COUNTERSIGN_NEW_SAMPLE is set");
    fs::File::create_new(archive).expect("a sample is never replaced")
}

/// The logs and `cluster.json` are left out, since they hold this machine's paths and process ids.
pub fn pack(scratch: &Path, names: &[&str], archive: fs::File) {
    let mut tar = Command::new("tar");
    tar.args(["-cz", "--sort=name", "--numeric-owner", "--exclude=logs", "--exclude=cluster.json"]);
    assert!(tar.args(names).current_dir(scratch).stdout(archive).status().unwrap().success());
}

fn write_first_values(cluster: &Cluster) {
    let mut client = cluster.client();
    for index in 0..KEYS {
        assert_eq!(client.insist(&["SET", &key(index), &first_value(index)]), Reply::ok());
    }
    client.insist(&["SET", "{ada}balance", &OPENING_BALANCE.to_string()]);
    pay(cluster, PAYMENTS[0]);
}

fn write_last_values(cluster: &Cluster) {
    let mut client = cluster.client();
    for index in 0..KEYS {
        match last_value(index) {
            None => client.insist(&["DEL", &key(index)]),
            Some(value) if value != first_value(index) => client.insist(&["SET", &key(index), &value]),
            Some(_) => continue,
        };
    }
    pay(cluster, PAYMENTS[1]);
    assert_holds_the_sample(cluster);
}

#[test]
#[ignore = "writes a new sample to the file that COUNTERSIGN_NEW_SAMPLE names"]
fn a_new_sample() {
    let archive = new_archive();
    let mut spec = spec();
    spec.arguments.push("--plain".into());
    let mut cluster = Cluster::start_with(spec, Reservation::for_sample, |_| {});
    write_first_values(&cluster);

    // A node that takes in a copy makes a checkpoint, so these put the data above into tables.
    lose_a_disk(&mut cluster, "n1");
    enact(&cluster, "split", &format!("split {SPLIT_AT}"));
    cluster.wait_for_status("the range is split", |status| status.ranges == 5 && status.moves_open == 0);
    enact(&cluster, "drain", &format!("drain {DRAINED}"));
    cluster.wait_for_status("the node is drained", |status| {
        status.node(DRAINED).copies == 0 && status.moves_open == 0 && status.under_replicated == 0
    });

    // These stay in the write-ahead logs.
    write_last_values(&cluster);

    let scratch = cluster.scratch();
    draft_and_sign(&cluster, "undrain", &format!("undrain {DRAINED}"));
    run(scratch, "backup create --dir cluster --to backup");
    run(scratch, "alerts --dir cluster --export alerts");
    let audit = run(scratch, "audit --dir cluster --export blocks");
    fs::write(scratch.join("audit.json"), audit.to_string()).unwrap();
    cluster.assert_clean();
    cluster.kill(&cluster.names(|_| true));

    pack(scratch, &["cluster", "blocks", "audit.json", "alerts", "undrain", "backup"], archive);
}

#[test]
#[ignore = "writes a new sample to the file that COUNTERSIGN_NEW_SAMPLE names"]
fn new_backups() {
    let (archive, cluster) = (new_archive(), Cluster::start(spec()));
    #[expect(deprecated, reason = "these are the keys that `age-keygen` makes by default")]
    let identity = age::x25519::Identity::generate();
    let scratch = cluster.scratch();
    fs::write(scratch.join("identity"), identity.to_string().expose_secret()).unwrap();
    let back_up = |options: &str| run(scratch, &format!("backup create --dir cluster {options}"));

    write_first_values(&cluster);
    back_up(&format!("--to base --encrypt-to {}", identity.to_public()));
    enact(&cluster, "split", &format!("split {SPLIT_AT}"));
    cluster.wait_for_status("the range is split", |status| status.ranges == 5 && status.moves_open == 0);
    write_last_values(&cluster);
    let digests = serde_json::json!({
        "incremental": back_up(&format!("--to incremental --base base --encrypt-to {}", identity.to_public()))["digest"],
        "plain": back_up("--to plain")["digest"],
    });
    fs::write(scratch.join("digests.json"), digests.to_string()).unwrap();

    pack(scratch, &["base", "incremental", "plain", "identity", "digests.json"], archive);
}

#[test]
#[ignore = "writes a new sample to the file that COUNTERSIGN_NEW_SAMPLE names"]
fn a_new_sample_with_an_uncompared_copy() {
    let archive = new_archive();
    let arguments = ["--memory=128MiB", "--range-bytes=4MiB"].map(String::from).into();
    let cluster = Cluster::start_with(Spec { arguments, ..three_nodes() }, Reservation::for_sample, |_| {});
    write_first_values(&cluster);

    // n1 falls behind all the entries that are kept, and has only n2 to turn to.
    cluster.pause(&["n1"]);
    let (mut client, filler) = (cluster.client(), "f".repeat(64 << 10));
    (0..16 * 24).for_each(|_| assert_eq!(client.insist(&["SET", "filler", &filler]), Reply::ok()));
    write_last_values(&cluster);
    cluster.kill(&["n3"]);
    cluster.resume(&["n1"]);
    std::thread::sleep(std::time::Duration::from_secs(20));
    cluster.kill(&cluster.names(|it| it.name != "n3"));

    pack(cluster.scratch(), &["cluster"], archive);
}
