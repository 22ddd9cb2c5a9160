//! Backups of running clusters, and what a restore brings back.

mod bucket;
mod consumer;
mod destinations;
mod exactness;
mod feed;
mod ledger;
mod moments;
mod obstacles;
mod one_moment;
mod options;
mod outage;
mod remains;
mod restores;
mod secrecy;
mod standby;
mod transactions;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread;

use countersign_client::Options;
use countersign_credentials::load_key;
use countersign_testkit::{
    Client, Cluster, PATIENCE, Reply, Reservation, Spec, eventually, program, spread_key,
};
use countersign_types::command::{Command as Request, Item, Op};
use serde_json::Value;

const ACCOUNTS: [&str; 3] = ["{alice}", "{bob}", "{carol}"];
/// These lie between an account's balance and its records, and put many pieces between the two.
const FILLER_KEYS: usize = 48;
const FILLER_BYTES: usize = 256 << 10;
const PLAIN_KEYS: usize = 500;
const PIPELINE: i64 = 20;

fn cluster(ranges: usize, arguments: &[&str]) -> Cluster {
    let arguments = arguments.iter().map(|word| word.to_string()).collect();
    Cluster::start(Spec { nodes: 4, racks: 4, ranges, arguments, ..Spec::default() })
}

/// For a test that has a cluster already. If each such test waited for a second turn, none might get one.
fn second_cluster(ranges: usize) -> Cluster {
    Cluster::start_with(
        Spec { nodes: 4, racks: 4, ranges, ..Spec::default() },
        Reservation::without_turn,
        |_| {},
    )
}

/// Adds a user with these rights, and logs in as that user.
fn log_in(cluster: &Cluster, name: &str, rights: &[&str]) -> Client {
    let mut add = Command::new(program("countersign"));
    add.args(["user", "--json", "--users"]).arg(cluster.dir().join("users.toml"));
    let added: Value =
        serde_json::from_slice(&add.args(["add", name]).args(rights).output().unwrap().stdout).unwrap();
    cluster.reload(&cluster.with_role("router"));
    let mut client = cluster.client();
    eventually("the user can log in", || {
        match client.insist(&["AUTH", name, added["password"].as_str().unwrap()]) {
            Reply::Error(error) => Err(error),
            _ => Ok(()),
        }
    });
    client
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

#[track_caller]
fn assert_done(output: Output) {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn assert_refused(output: Output, reason: &str) {
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains(reason), "wanted {reason:?}, got {complaint:?}");
}

fn verify(arguments: &[&str]) -> Output {
    let mut command = Command::new(program("countersign"));
    command.args(["backup", "verify"]).args(arguments).output().unwrap()
}

/// The name of one range's object within a backup.
fn object(place: &Path, folder: &str, number: usize) -> String {
    let mut names = fs::read_dir(place.join(folder)).unwrap().map(|entry| entry.unwrap().file_name());
    let name = names.find(|name| name.to_str().unwrap().starts_with(&format!("{number:08}"))).unwrap();
    format!("{folder}/{}", name.display())
}

fn digest_of(place: &Path) -> String {
    let verified: Value = serde_json::from_slice(&verify(&[text(place), "--json"]).stdout).unwrap();
    verified["digest"].as_str().unwrap().to_owned()
}

/// Runs the commands at once, and returns the position of the only one that succeeded.
#[track_caller]
fn race(cluster: &Cluster, commands: &[&[&str]]) -> usize {
    let outputs: Vec<_> = thread::scope(|scope| {
        let running: Vec<_> = commands.iter().map(|command| scope.spawn(|| cluster.run(command))).collect();
        running.into_iter().map(|command| command.join().unwrap()).collect()
    });
    let winners: Vec<_> = (0..outputs.len()).filter(|&index| outputs[index].status.success()).collect();
    assert_eq!(winners.len(), 1, "{outputs:#?}");
    winners[0]
}

/// Credits one unit and writes its record.
fn payment(account: &str, number: i64) -> Vec<String> {
    let words = format!("ONCE pay{number} ADJUST {account}balance 1 SET {account}record:{number:08} paid");
    words.split(' ').map(str::to_owned).collect()
}

fn pay(client: &mut Client, account: &str, numbers: std::ops::Range<i64>) {
    numbers.clone().for_each(|number| client.queue(&payment(account, number)));
    let failed: Vec<_> = numbers.filter(|_| client.receive().unwrap().number().is_none()).collect();
    for number in failed {
        assert!(client.insist(&payment(account, number)).number().is_some());
    }
}

fn balance(client: &mut Client, account: &str) -> i64 {
    client.insist(&["GET", &format!("{account}balance")]).number().unwrap_or(0)
}

fn count_records(client: &mut Client, account: &str, below: i64) -> i64 {
    let exist = |first: i64| {
        let keys = (first..below.min(first + 500)).map(|number| format!("{account}record:{number:08}"));
        client.insist(&["EXISTS".to_owned()].into_iter().chain(keys).collect::<Vec<_>>()).number().unwrap()
    };
    (0..below).step_by(500).map(exist).sum()
}

/// Keys that no one changes during a backup: small, binary, empty, and as large as a value may be.
fn still_keys() -> BTreeMap<Vec<u8>, Vec<u8>> {
    let plain = (0..PLAIN_KEYS).map(|n| (spread_key(n, PLAIN_KEYS, "plain").into(), n.to_string().into()));
    let filler = ACCOUNTS.iter().flat_map(|account| {
        (0..FILLER_KEYS).map(move |n| (format!("{account}filler:{n}").into(), vec![n as u8; FILLER_BYTES]))
    });
    let odd = [(vec![], vec![1]), (vec![0, 255, b'\n'], vec![]), (vec![255; 4 << 10], vec![7; 1 << 20])];
    plain.chain(filler).chain(odd).collect()
}

fn fill(cluster: &Cluster) {
    let mut client = cluster.client();
    for (key, value) in still_keys() {
        assert_eq!(client.insist(&[b"SET", &key[..], &value]), Reply::ok());
    }
}

fn assert_filled(cluster: &Cluster) {
    let mut client = cluster.client();
    for (key, value) in still_keys() {
        assert!(client.insist(&[b"GET", &key[..]]) == Reply::Bulk(value), "{} differs", key.escape_ascii());
    }
}

#[test]
fn balances_records_and_once_ids_agree_after_a_backup_under_load_splits_and_a_crash() {
    let scratch = tempfile::tempdir().unwrap();
    let places = ["calm", "crash"].map(|name| scratch.path().join(name));
    let (paid, stop) = (ACCOUNTS.map(|_| AtomicI64::new(0)), AtomicBool::new(false));
    let snapshot = || paid.each_ref().map(|paid| paid.load(Ordering::SeqCst));

    // The accounts outgrow their range, which splits at about the time of the backups.
    let source = cluster(8, &["--range-bytes=16MiB"]);
    fill(&source);
    let bounds = thread::scope(|scope| {
        for (account, paid) in ACCOUNTS.iter().zip(&paid) {
            let (mut client, stop) = (source.client(), &stop);
            scope.spawn(move || {
                while !stop.load(Ordering::SeqCst) {
                    let first = paid.load(Ordering::SeqCst);
                    pay(&mut client, account, first..first + PIPELINE);
                    paid.store(first + PIPELINE, Ordering::SeqCst);
                }
            });
        }
        let backups = scope.spawn(|| {
            eventually("payments flow", || {
                snapshot().iter().all(|&n| n > 0).then_some(()).ok_or(String::new())
            });
            places.each_ref().map(|place| {
                let (before, leader) = (snapshot(), source.locate("{bob}").leader);
                thread::scope(|scope| {
                    let backup =
                        scope.spawn(|| source.ask::<Value>(&["backup", "create", "--to", text(place)]));
                    if place.ends_with("crash") {
                        eventually("the backup begins", || {
                            fs::read_dir(place.join("parts")).map_err(|e| e.to_string())
                        });
                        source.kill(leader.as_slice());
                    }
                    backup.join().unwrap().unwrap();
                });
                (before, snapshot())
            })
        });
        let bounds = backups.join();
        stop.store(true, Ordering::SeqCst);
        bounds.unwrap()
    });
    source.assert_clean();
    drop(source);

    for (place, (before, after)) in places.iter().zip(bounds) {
        let target = cluster(5, &[]);
        target.ask::<Value>(&["restore", "--from", text(place), "--digest", &digest_of(place)]).unwrap();
        assert_filled(&target);
        let mut client = target.client();
        for ((account, before), after) in ACCOUNTS.into_iter().zip(before).zip(after) {
            let (restored, sent) = (balance(&mut client, account), after + PIPELINE);
            assert!((before..=sent).contains(&restored), "{account}: {restored} is not in {before}..={sent}");
            assert_eq!(count_records(&mut client, account, sent), restored, "{account}'s records");
            // A payment applies now exactly if the backup lacks it.
            (0..sent).step_by(PIPELINE as usize).for_each(|n| pay(&mut client, account, n..n + PIPELINE));
            assert_eq!(balance(&mut client, account), sent, "{account} after every payment was retried");
        }
        target.assert_clean();
    }
}

#[test]
fn a_damaged_backup_or_a_used_target_is_refused_before_anything_is_written() {
    let cluster = cluster(4, &[]);
    let (place, mut client) = (cluster.scratch().join("backup"), cluster.client());
    let keys: Vec<_> = (0..8).map(|n| spread_key(n, 8, "kept")).collect();
    keys.iter().for_each(|key| assert_eq!(client.insist(&["SET", key, "value"]), Reply::ok()));
    let made: Value = cluster.ask(&["backup", "create", "--to", text(&place)]).unwrap();
    let (digest, splits) = (made["digest"].as_str().unwrap(), cluster.scratch().join("splits"));
    let restore = || cluster.run(&["restore", "--from", text(&place), "--digest", digest]);

    assert_done(verify(&[text(&place), "--digest", digest, "--split-keys", text(&splits)]));
    assert_eq!(fs::read_to_string(splits).unwrap(), "key:40000000\nkey:80000000\nkey:c0000000\n");
    assert_refused(verify(&[text(&place), "--digest", "00"]), "another backup");
    assert_refused(verify(&[text(&place.join("parts"))]), "has no manifest");
    assert_refused(cluster.run(&["backup", "create", "--to", text(&place)]), "is not empty");
    let (_, observer) = cluster.credentials("observer");
    assert_refused(
        cluster.run(&[
            "restore",
            "--from",
            text(&place),
            "--digest",
            digest,
            "--router-key",
            text(&observer),
        ]),
        "not router",
    );
    assert_refused(restore(), "the cluster is not empty");

    keys.iter().for_each(|key| _ = client.insist(&["DEL", key]));
    for name in ["manifest", &object(&place, "parts", 3)] {
        let (path, whole) = (place.join(name), fs::read(place.join(name)).unwrap());
        let flip = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
        for at in 0..whole.len() {
            fs::write(&path, flip(at)).unwrap();
            assert_refused(verify(&[text(&place)]), "damaged");
        }
        for damaged in [flip(whole.len() - 1), whole[..whole.len() - 1].to_vec(), [&whole[..], b"x"].concat()]
        {
            fs::write(&path, damaged).unwrap();
            assert_refused(restore(), "damaged");
        }
        fs::remove_file(&path).unwrap();
        assert_refused(restore(), name);
        fs::write(&path, whole).unwrap();
    }
    // It would be refused now if any of those attempts had written a key.
    assert_done(restore());
    keys.iter().for_each(|key| assert_eq!(client.insist(&["GET", key]), Reply::bulk("value")));

    // A kept id alone makes a cluster used.
    client.insist(&["ONCE", "id", "DEL", &keys[0]]);
    keys.iter().for_each(|key| _ = client.insist(&["DEL", key]));
    assert_refused(restore(), "the cluster is not empty");
}

#[test]
fn of_backups_to_one_place_exactly_one_is_taken() {
    let cluster = cluster(8, &[]);
    for round in 0..10 {
        let place = cluster.scratch().join(round.to_string());
        race(&cluster, &[&["backup", "create", "--to", text(&place)][..]; 4]);
        assert_done(verify(&[text(&place)]));
    }
}

/// Takes two backups, each of which holds one key, named as it is. Leaves the cluster empty.
fn back_up_two_states(cluster: &Cluster) -> [PathBuf; 2] {
    ["first", "second"].map(|name| {
        let (place, mut client) = (cluster.scratch().join(name), cluster.client());
        assert_eq!(client.insist(&["SET", name, "kept"]), Reply::ok());
        assert_done(cluster.run(&["backup", "create", "--to", text(&place)]));
        client.insist(&["DEL", name]);
        place
    })
}

#[test]
fn of_restores_into_one_cluster_exactly_one_writes() {
    let cluster = cluster(8, &[]);
    let places = back_up_two_states(&cluster);
    let digests = places.each_ref().map(|place| digest_of(place));
    let restores = [0, 1].map(|n| ["restore", "--from", text(&places[n]), "--digest", &digests[n]]);
    for _ in 0..5 {
        let winner = race(&cluster, &[&restores[0], &restores[1]]);
        let deleted = ["first", "second"].map(|key| cluster.client().insist(&["DEL", key]).number());
        assert_eq!((deleted[winner], deleted[1 - winner]), (Some(1), Some(0)));
    }
}

#[test]
fn a_restore_needs_proof_that_the_backup_is_the_one_that_was_taken() {
    let cluster = cluster(1, &[]);
    let [place, forgery] = back_up_two_states(&cluster);
    let digest = digest_of(&place);
    let restore =
        |from: &Path, proof: &[&str]| cluster.run(&[&["restore", "--from", text(from)], proof].concat());

    // The forgery's hashes are all sound, and it carries the genuine backup's signature.
    assert_refused(restore(&forgery, &[]), "--digest");
    fs::copy(place.join("signature"), forgery.join("signature")).unwrap();
    let [signer, other] = ["backup", "router1"]
        .map(|name| load_key(&cluster.credentials(name).1).unwrap().public().to_string());
    assert_refused(restore(&forgery, &["--digest", &digest]), "altered");
    assert_refused(restore(&forgery, &["--signed-by", &signer]), "altered");
    assert_refused(restore(&place, &["--signed-by", &other]), "someone else took it");
    fs::remove_file(forgery.join("signature")).unwrap();
    assert_refused(restore(&forgery, &["--signed-by", &signer]), "has no signature");

    let restored = restore(&place, &["--signed-by", &signer]);
    let source = cluster.ask::<Value>(&["charter"]).unwrap()["cluster"].take();
    assert!(String::from_utf8_lossy(&restored.stdout).contains(source.as_str().unwrap()), "{restored:?}");
    assert_eq!(cluster.client().insist(&["GET", "first"]), Reply::bulk("kept"));
}

#[test]
fn a_backup_needs_only_a_key_with_which_nodes_refuse_every_write() {
    let cluster = cluster(2, &[]);
    assert_eq!(cluster.client().insist(&["SET", "balance", "100"]), Reply::ok());
    let ((charter, key), place) = (cluster.credentials("backup"), cluster.scratch().join("backup"));
    let mut backup = Command::new(program("countersign"));
    backup.args(["backup", "create", "--to", text(&place), "--key", text(&key), "--charter", text(&charter)]);
    assert_done(backup.current_dir(cluster.scratch()).output().unwrap());

    // The embedded client sends whatever it is given, so these refusals are the nodes'.
    let options =
        Options { patience: PATIENCE, ..Options::new(charter, &key, cluster.scratch().join("map")) };
    let reader = countersign_client::Client::connect(options).unwrap();
    let set = Op::Set { key: "balance".into(), value: "0".into() };
    let item = Item { key: "balance".into(), id: None, value: Some("0".into()) };
    for write in [
        Request::One(set.clone()),
        Request::Atomic { watches: Vec::new(), ops: vec![Op::Get { key: "balance".into() }, set] },
        Request::Import { items: vec![item] },
    ] {
        assert!(reader.execute(write).wait().unwrap_err().to_string().contains("may only read"));
    }
    assert_eq!(reader.get("balance").wait(), Ok(Some("100".into())));
    cluster.assert_clean();
}

#[test]
fn a_new_cluster_takes_the_split_keys_of_any_backup() {
    let source = cluster(1, &["--range-bytes=1MiB"]);
    let (scratch, mut client) = (tempfile::tempdir().unwrap(), source.client());
    for number in 0..12 {
        assert_eq!(client.insist(&[b"SET", &[0xff, number, b'\n'][..], &[7; FILLER_BYTES]]), Reply::ok());
    }
    source.wait_for_status("the range splits among binary keys", |status| status.ranges > 1);
    let [place, splits] = ["backup", "splits"].map(|name| scratch.path().join(name));
    let made: Value = source.ask(&["backup", "create", "--to", text(&place)]).unwrap();
    drop(source);

    assert_done(verify(&[text(&place), "--split-keys", text(&splits)]));
    let target = Cluster::start(Spec { nodes: 3, racks: 3, split_keys: Some(splits), ..Spec::default() });
    assert_eq!(target.status().ranges, made["ranges"]);
}

#[test]
#[ignore = "needs an S3 server on loopback, which .ci/s3 starts"]
fn a_backup_goes_to_s3_and_back() {
    let endpoint = std::env::var("AWS_ENDPOINT_URL").unwrap();
    assert!(endpoint.starts_with("http://127.0.0.1:"), "this test writes only to a local server");
    let (place, source) = ("s3://backups/monday", cluster(8, &[]));
    fill(&source);
    let made: Value = source.ask(&["backup", "create", "--to", place]).unwrap();
    race(&source, &[&["backup", "create", "--to", "s3://backups/contested"][..]; 4]);
    assert_done(verify(&["s3://backups/contested"]));
    assert_refused(source.run(&["backup", "create", "--to", place]), "is not empty");
    drop(source);

    let digest = made["digest"].as_str().unwrap();
    assert_done(verify(&[place, "--digest", digest]));
    assert_refused(verify(&["s3://backups/tuesday"]), "has no manifest");
    let target = cluster(3, &[]);
    target.ask::<Value>(&["restore", "--from", place, "--digest", digest]).unwrap();
    assert_filled(&target);
}
