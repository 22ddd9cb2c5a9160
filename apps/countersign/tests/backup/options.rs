//! Backups that are incremental, encrypted, shared or resumed, and restores of a part.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use age::secrecy::ExposeSecret;
use countersign_credentials::write_private;
use countersign_testkit::{Cluster, Group, Reply, eventually, program, spread_key};
use serde_json::Value;

use crate::{assert_done, assert_refused, cluster, digest_of, log_in, object, text, verify};

const KEYS: usize = 2_000;
const SECRET: &str = "a-balance-that-no-one-may-read-";

pub fn set_all(cluster: &Cluster, numbers: impl Iterator<Item = usize>, value: &str) {
    let mut client = cluster.client();
    for number in numbers {
        assert_eq!(client.insist(&["SET", &spread_key(number, KEYS, "kept"), value]), Reply::ok());
    }
}

pub fn contents(cluster: &Cluster) -> Reply {
    cluster.client().insist(&["RANGE", "", ""])
}

pub fn create(cluster: &Cluster, place: &Path, options: &[&str]) -> Result<Value, String> {
    cluster.ask(&[&["backup", "create", "--to", text(place)], options].concat())
}

pub fn restore(cluster: &Cluster, place: &Path, options: &[&str]) -> Result<Value, String> {
    cluster.ask(&[&["restore", "--from", text(place), "--digest", &digest_of(place)], options].concat())
}

#[track_caller]
pub fn assert_fails(outcome: Result<Value, String>, reason: &str) {
    assert!(
        outcome.as_ref().is_err_and(|error| error.contains(reason)),
        "wanted {reason:?}, got {outcome:?}"
    );
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn an_encrypted_chain_holds_only_what_changed_and_opens_only_for_its_operators() {
    let (scratch, source) = (tempfile::tempdir().unwrap(), cluster(4, &[]));
    let [full, middle, next, plain, ann, bob, eve] =
        ["full", "middle", "next", "plain", "ann", "bob", "eve"].map(|name| scratch.path().join(name));
    let [for_ann, for_bob] = [&ann, &bob].map(|path| {
        #[expect(deprecated, reason = "these are the keys that `age-keygen` makes by default")]
        let key = age::x25519::Identity::generate();
        let text = format!("\u{feff}# made today\r\n{} \r\n", key.to_string().expose_secret());
        write_private(path, text.as_bytes()).unwrap();
        format!("--encrypt-to={}", key.to_public())
    });
    let post_quantum = age::pq::Identity::generate();
    write_private(&eve, post_quantum.to_string().expose_secret().as_bytes()).unwrap();

    for number in 0..KEYS {
        // Values that compress to nothing would leave an incremental backup nothing to save.
        let noise = (0..4).map(|part| hex::encode(countersign_types::Hash::of("noise", &(number, part)).0));
        set_all(&source, number..number + 1, &(SECRET.to_owned() + &String::from_iter(noise)));
    }
    let first = create(&source, &full, &[&for_ann, &for_bob]).unwrap();
    set_all(&source, (0..KEYS).step_by(100), &SECRET.repeat(7));
    source.client().insist(&["DEL", &spread_key(1, KEYS, "kept")]);
    assert_fails(create(&source, &plain, &["--base", text(&full)]), "give --encrypt-to for all");
    assert_fails(create(&source, &plain, &["--encrypt-to=AGE-SECRET-KEY-1"]), "takes an age public key");
    let for_eve = format!("--encrypt-to={}", post_quantum.to_public());
    assert_fails(create(&source, &next, &["--base", text(&full), &for_eve]), "could not restore this backup");
    let second = create(&source, &middle, &["--base", text(&full), &for_bob, &for_ann]).unwrap();
    assert!(20 * second["bytes"].as_u64().unwrap() < first["bytes"].as_u64().unwrap(), "{first} {second}");
    create(&source, &next, &["--base", text(&middle), &for_bob]).unwrap();
    for path in [&full, &middle, &next].into_iter().flat_map(|place| files(place)) {
        let bytes = fs::read(&path).unwrap();
        assert!(!bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()), "{path:?}");
    }
    let expected = contents(&source);
    drop(source);

    let target = cluster(3, &[]);
    assert_fails(restore(&target, &next, &[]), "is encrypted");
    assert_fails(restore(&target, &next, &["--identity", text(&ann)]), "next is encrypted");
    assert_refused(verify(&[text(&full), "--identity", text(&eve)]), "is encrypted");
    assert_refused(verify(&[text(&full), "--identity", text(&full.join("claim"))]), "claim");
    assert_done(verify(&[text(&full), "--identity", text(&ann)]));
    fs::set_permissions(&ann, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
    assert_refused(verify(&[text(&full), "--identity", text(&ann)]), "chmod 600");
    restore(&target, &next, &["--identity", text(&bob)]).unwrap();
    assert!(contents(&target) == expected);
    drop(target);
    let target = cluster(1, &[]);
    restore(&target, &middle, &["--identity", text(&bob)]).unwrap();
    assert!(contents(&target) == expected);

    // Damage anywhere in the chain is found without any identity.
    for folder in ["parts", "fingerprints"] {
        let path = full.join(object(&full, folder, 2));
        let whole = fs::read(&path).unwrap();
        fs::write(&path, [&whole[..100], &[whole[100] ^ 1], &whole[101..]].concat()).unwrap();
        assert_refused(verify(&[text(&next)]), "damaged");
        fs::write(&path, whole).unwrap();
    }
}

#[test]
fn a_backup_that_is_shared_or_resumed_is_still_of_the_moment_at_which_it_began() {
    let (scratch, source) = (tempfile::tempdir().unwrap(), cluster(12, &[]));
    let [shared, killed, late] = ["shared", "killed", "late"].map(|name| scratch.path().join(name));
    set_all(&source, (0..KEYS).step_by(10), "before");
    let expected = contents(&source);

    assert_eq!(create(&source, &shared, &["--share=1/3"]).unwrap()["ranges_left"], 8);
    let (mut command, mut group) = (Command::new(program("countersign")), Group::default());
    command.args(["backup", "create", "--parallel=1", "--share=1/2", "--to", text(&killed)]);
    group.start(command.args(["--dir", text(source.dir())]));
    eventually("the backup begins", || fs::metadata(killed.join("plan")).map_err(|error| error.to_string()));
    drop(group);
    set_all(&source, (0..KEYS).step_by(5), "after");

    assert_refused(verify(&[text(&shared)]), "never finished");
    assert_fails(create(&source, &shared, &["--resume", "--base", text(&killed)]), "another --base");
    thread::scope(|scope| {
        let (source, shared) = (&source, &shared);
        _ = ["--share=2/3", "--share=3/3"]
            .map(|share| scope.spawn(move || create(source, shared, &[share]).unwrap()));
    });
    assert_fails(create(&source, &shared, &["--share=2/3"]), "already holds a finished backup");
    let resumed = create(&source, &killed, &["--resume"]).unwrap();
    assert_eq!(create(&source, &killed, &["--resume"]).unwrap(), resumed);

    // With its snapshot gone, a backup can never be finished.
    let mut client = log_in(&source, "admin", &["--delete-spans"]);
    create(&source, &late, &["--share=1/2"]).unwrap();
    let Reply::Array(open) = client.insist(&["SNAPSHOT", "LIST"]) else { panic!() };
    let [Reply::Array(fields)] = &open[..] else { panic!("{open:?}") };
    let [Reply::Bulk(token), _, _, extent] = &fields[..] else { panic!("{fields:?}") };
    assert_eq!(*extent, Reply::bulk("partial"), "the ranges that were read have been released");
    assert_eq!(client.insist(&[&b"SNAPSHOT"[..], b"DROP", token]), Reply::ok());
    assert_fails(create(&source, &late, &["--resume"]), "take a new one");
    drop(source);

    let target = cluster(3, &[]);
    assert_fails(restore(&target, &shared, &["--resume"]), "no unfinished restore");
    assert_eq!(restore(&target, &shared, &["--share=1/3"]).unwrap()["finished"], false);
    assert_fails(restore(&target, &shared, &[]), "--resume");
    assert_fails(restore(&target, &killed, &["--resume"]), "another backup");
    assert_eq!(restore(&target, &shared, &["--share=3/3"]).unwrap()["ranges_left"], 4);
    assert_eq!(restore(&target, &shared, &["--resume"]).unwrap()["finished"], true);
    assert!(contents(&target) == expected);
    drop(target);

    let target = cluster(3, &[]);
    restore(&target, &killed, &[]).unwrap();
    assert!(contents(&target) == expected);
}

#[test]
fn a_span_comes_back_into_a_running_cluster_but_never_over_live_keys() {
    let cluster = cluster(4, &[]);
    let (place, mut client) = (cluster.scratch().join("backup"), cluster.client());
    let mut call = |words: &str| client.insist(&words.split(' ').collect::<Vec<_>>());
    for account in ["{ann}", "{bob}"] {
        assert_eq!(
            call(&format!("ONCE pay ADJUST {account}balance 5 SET {account}record paid")),
            Reply::Integer(5)
        );
    }
    create(&cluster, &place, &[]).unwrap();
    call("DEL {ann}balance {ann}record");
    call("SET {bob}balance 9");

    assert_fails(restore(&cluster, &place, &["--prefix={bob}"]), "not empty");
    assert_fails(restore(&cluster, &place, &["--start={ann}"]), "not empty");
    assert_eq!(call("EXISTS {ann}balance"), Reply::Integer(0));
    restore(&cluster, &place, &["--prefix={ann}"]).unwrap();
    restore(&cluster, &place, &["--start={bob}", "--end={bob}c", "--under=old/"]).unwrap();
    let expected =
        ["old/{bob}balance 5", "{ann}balance 5", "{ann}record paid", "{bob}balance 9", "{bob}record paid"];
    assert_eq!(
        contents(&cluster),
        Reply::Array(expected.iter().flat_map(|it| it.split(' ')).map(Reply::bulk).collect())
    );
}

#[test]
fn a_chain_and_an_unfinished_backup_outlast_merges() {
    let (scratch, source) = (tempfile::tempdir().unwrap(), cluster(12, &[]));
    let [full, second, interrupted, last] =
        ["full", "second", "interrupted", "last"].map(|name| scratch.path().join(name));
    set_all(&source, (0..KEYS).step_by(10), "first");
    create(&source, &full, &[]).unwrap();
    set_all(&source, (0..KEYS).step_by(20), "second");
    create(&source, &second, &["--base", text(&full)]).unwrap();
    create(&source, &interrupted, &["--base", text(&second), "--share=1/12"]).unwrap();
    let before = contents(&source);

    source.enact("merge ! --through ~");
    source.wait_for_status("ranges merge", |status| status.ranges <= 8);
    set_all(&source, (0..KEYS).step_by(40), "first");
    assert_eq!(create(&source, &interrupted, &["--resume", "--parallel=1"]).unwrap()["ranges"], 12);
    let made = create(&source, &last, &["--base", text(&interrupted)]).unwrap();
    assert!(made["ranges"].as_u64().unwrap() <= 8);
    let after = contents(&source);
    drop(source);

    for (place, expected) in [(&interrupted, before), (&last, after)] {
        let target = cluster(3, &[]);
        restore(&target, place, &[]).unwrap();
        assert!(contents(&target) == expected, "{place:?}");
    }
}

#[test]
fn a_recipient_who_is_dropped_knows_no_fingerprint_of_a_later_backup() {
    let source = cluster(1, &[]);
    let [both, full, next] = ["both", "full", "next"].map(|name| source.scratch().join(name));
    let [for_ann, for_bob] =
        [(); 2].map(|()| format!("--encrypt-to={}", age::pq::Identity::generate().to_public()));
    // The object begins with the frame that adds the only item's fingerprint, after a length, a kind and a count.
    let added = |place: &Path| {
        Some(fs::read(place.join(object(place, "fingerprints", 0))).unwrap().get(6..22)?.to_vec())
    };
    set_all(&source, 0..1, "guessed");
    create(&source, &both, &[&for_ann, &for_bob]).unwrap();
    create(&source, &full, &[&for_ann]).unwrap();
    create(&source, &next, &[&for_ann, "--base", text(&both)]).unwrap();
    assert_ne!(added(&full), added(&both));
    assert_eq!(added(&next), added(&full));
}

#[test]
fn verify_finds_any_damage_to_a_signature_of_the_chain() {
    let source = cluster(1, &[]);
    let [full, next] = ["full", "next"].map(|name| source.scratch().join(name));
    create(&source, &full, &[]).unwrap();
    create(&source, &next, &["--base", text(&full)]).unwrap();
    for path in [full.join("signature"), next.join("signature")] {
        let whole = fs::read(&path).unwrap();
        let flip = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
        for damaged in (0..whole.len()).map(flip).chain([whole[..whole.len() - 1].to_vec()]) {
            fs::write(&path, damaged).unwrap();
            assert_refused(verify(&[text(&next)]), "signature");
        }
        fs::remove_file(&path).unwrap();
        assert_refused(verify(&[text(&next)]), "signature");
        fs::write(&path, whole).unwrap();
    }
    assert_done(verify(&[text(&next)]));
}
