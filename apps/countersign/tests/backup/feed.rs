//! The change feed, as consumers read it and as operators keep its archive.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Command, Output};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use age::secrecy::ExposeSecret;
use countersign_credentials::{load_key, write_private};
use countersign_testkit::{Cluster, Group, Reply, Reservation, Spec, program};
use serde_json::Value;

use crate::bucket::{Bucket, Response};
use crate::consumer::{Consumer, Data, Entry, listing, number, replay, unix_ms};
use crate::ledger::{self, Teller};
use crate::one_moment::with_transfers;
use crate::options::{create, restore};
use crate::restores::{call, wait_for_health};
use crate::{assert_done, assert_refused, cluster, second_cluster, text};

/// When a payment was first sent and when it was acknowledged, and the balances that its client was told.
type Told = (SystemTime, SystemTime, Vec<i64>);
static TOLD: Mutex<BTreeMap<String, Told>> = Mutex::new(BTreeMap::new());

fn pay_and_note(teller: &mut Teller, stop: &AtomicBool, payments: &AtomicU64) {
    while !stop.load(Ordering::SeqCst) {
        let (id, sent) = (payments.fetch_add(1, Ordering::SeqCst), SystemTime::now());
        let balances = teller.pay(id);
        TOLD.lock().unwrap().insert(format!("pay{id}"), (sent, SystemTime::now(), balances));
    }
}

pub fn feeder_key(cluster: &Cluster) -> String {
    load_key(&cluster.credentials("feeder1").1).unwrap().public().to_string()
}

pub fn spell(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()
}

/// The options that take a backup of `source` on to `until`.
pub fn until(source: &Cluster, until: &str) -> [String; 3] {
    let archive = source.dir().join("feed");
    [
        format!("--feed={}", text(&archive)),
        format!("--feed-signed-by={}", feeder_key(source)),
        format!("--until={until}"),
    ]
}

pub fn on_archive(cluster: &Cluster, verb: &str, options: &[&str]) -> Output {
    Command::new(program("countersign"))
        .args(["feed", verb])
        .arg(cluster.dir().join("feed"))
        .args(options)
        .output()
        .unwrap()
}

/// Starts a feeder a second time, with a data folder of its own.
fn start_twin(cluster: &Cluster, name: &str, group: &mut Group) {
    let argv = &cluster.member(name).argv;
    let mut twin = Command::new(&argv[0]);
    twin.arg(&argv[1]);
    for option in argv[2..].chunks(2) {
        match &option[0][..] {
            "--listen" | "--users" => continue,
            "--data-dir" | "--log-file" => twin.arg(format!("{}={}-twin", option[0], option[1])),
            _ => twin.args(option),
        };
    }
    group.start(&mut twin);
}

/// Each payment is there once, by the time that a mark promises, and moves money from the balances before it to those that
/// its client was told.
fn assert_as_told(entries: &[Entry]) {
    let (mut unseen, mut data) = (TOLD.lock().unwrap().clone(), Data::new());
    for entry in entries {
        let Some(id) = entry.text("once") else {
            let late = entry
                .time()
                .and_then(|time| unseen.iter().find(|(_, (_, acknowledged, _))| *acknowledged < time));
            assert_eq!(late, None, "it is not before {entry:?}");
            entry.apply(&mut data);
            continue;
        };
        let (.., told) =
            unseen.remove(id).unwrap_or_else(|| panic!("{entry:?} came twice, or was never sent"));
        let (from, to, cents) = ledger::terms(id["pay".len()..].parse().unwrap());
        let balance = |tag: &str| number(&data[format!("{tag}balance").as_bytes()]);
        let left = balance(&from) - cents as i64;
        assert_eq!(
            told,
            [left, if from == to { left } else { balance(&to) } + cents as i64 - 1],
            "{entry:?}"
        );
        entry.apply(&mut data);
    }
    assert_eq!(unseen.first_key_value(), None, "the feed lacks it");
}

#[test]
fn the_feed_and_restores_agree_with_what_clients_were_told_while_nodes_and_feeders_are_killed() {
    let scratch = tempfile::tempdir().unwrap();
    let [splits, backup] = ["splits", "backup"].map(|name| scratch.path().join(name));
    fs::write(&splits, ledger::split_keys()).unwrap();
    let arguments = vec!["--range-bytes=1MiB".into(), "--feeders=2".into()];
    let mut source =
        Cluster::start(Spec { split_keys: Some(splits), routers: 2, arguments, ..Spec::default() });
    Teller::new(source.routers(), 0).open_accounts();
    let (mut consumer, mut twins, mut beats) = (Consumer::new(&source), Group::default(), Vec::new());
    with_transfers(&mut source, pay_and_note, |source, await_transfers| {
        create(source, &backup, &[]).unwrap();
        for victims in [
            &["n1", "feeder2"][..],
            &["n2", "feeder1", "router1"],
            &["feeder1", "feeder2"],
            &["n3", "feeder1"],
        ] {
            source.kill(victims);
            await_transfers();
            source.restart(victims);
            if victims == ["feeder1", "feeder2"] {
                victims.iter().for_each(|name| start_twin(source, name, &mut twins));
            }
            source.wait_until_repaired();
            consumer.catch_up();
            beats.push(consumer.entries.last().unwrap().beat());
        }
    });
    consumer.catch_up();
    assert_as_told(&consumer.entries);
    let last = listing(&source);
    assert!(replay(&consumer.entries) == last, "the feed does not add up to the cluster's data");
    let mut latecomer = Consumer::new(&source);
    latecomer.catch_up();
    assert!(latecomer.entries.starts_with(&consumer.entries), "an id has changed its meaning");
    assert_done(on_archive(&source, "verify", &["--signed-by", &feeder_key(&source)]));
    source.assert_clean();
    drop(twins);
    source.stop_dev();

    for beat in [beats[0], beats[3]] {
        let (target, options) = (second_cluster(3), until(&source, &format!("beat:{beat}")));
        let shown = restore(&target, &backup, &options.each_ref().map(String::as_str)).unwrap();
        let (held, lacking): (Vec<_>, Vec<_>) =
            consumer.entries.iter().partition(|entry| entry.beat() <= beat);
        assert!(listing(&target) == replay(held.iter().copied()), "the restore differs from the feed");
        let told = TOLD.lock().unwrap();
        let latest_sent = held.iter().filter_map(|entry| Some(unix_ms(told[entry.text("once")?].0))).max();
        assert!(latest_sent <= shown["until"]["time_ms"].as_u64(), "it holds a payment from after its time");
        // In the feed's order, one that it holds gets its first reply, and one that it lacks comes to the same.
        let mut teller = Teller::new(target.routers(), 0);
        let sample = held.iter().step_by(held.len().div_ceil(200)).chain(lacking.iter().take(200));
        for id in sample.filter_map(|entry| entry.text("once")) {
            assert_eq!(teller.pay(id["pay".len()..].parse().unwrap()), told[id].2, "{id}");
        }
    }
}

/// Bytes that do not compress.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn any_bytes_pass_through_the_feed_while_a_consumer_hangs_and_the_archive_is_pruned() {
    let cluster = cluster(4, &["--feeders=1"]);
    let (mut consumer, mut client) =
        (Consumer::new(&cluster), crate::log_in(&cluster, "purger", &["--delete-spans"]));
    let odd = [(vec![], vec![1]), (b"\0\xff\r\n".to_vec(), vec![]), (vec![255; 4 << 10], b"$1\r\n".to_vec())];
    for (key, value) in
        odd.into_iter().chain((0..12).map(|n| (format!("large{n}").into(), noise(n, 1 << 20))))
    {
        assert_eq!(client.insist(&[b"SET", &key[..], &value]), Reply::ok());
    }
    let moment = consumer.quiet_moment();
    let (early, mut hung) = (consumer.entries.len(), consumer.connect());
    hung.queue(&["PING"]);
    (0..100).for_each(|_| hung.queue(&["XREAD", "STREAMS", "feed:", "0"]));
    hung.receive().unwrap();

    for words in
        ["DELRANGE large1 large3", "DEL large5", "ONCE 1 ATOMIC ADD {a} 5 ADD {b} -5", "MSET large2 back z 1"]
    {
        assert_eq!(call(&mut client, words).error_code(), None, "{words}");
    }
    consumer.catch_up();
    assert!(replay(&consumer.entries) == listing(&cluster));

    assert_refused(on_archive(&cluster, "prune", &["--before=2999-01-01T00:00:00Z"]), "would delete all");
    assert_done(on_archive(&cluster, "prune", &["--before", &spell(moment)]));
    assert_done(on_archive(&cluster, "verify", &[]));
    assert!(!cluster.dir().join("feed/pieces").exists(), "the large values are still there");
    let read = |entry: &Entry| consumer.connect().call(&["XREAD", "STREAMS", "feed:", &entry.id]).unwrap();
    assert_eq!(read(&consumer.entries[1]).error_code(), Some("FEEDGONE"));
    assert!(matches!(read(&consumer.entries[early - 1]), Reply::Array(_)));
}

#[test]
fn a_feeder_begins_no_second_archive_by_a_slip_and_health_says_that_the_feed_lags() {
    let mut cluster = cluster(2, &["--feeders=1"]);
    let [archive, aside] = ["feed", "unmounted"].map(|name| cluster.dir().join(name));
    Consumer::new(&cluster).catch_up();
    cluster.terminate(&["feeder1"]);
    call(&mut cluster.client(), "SET meanwhile 1");
    fs::rename(&archive, &aside).unwrap();
    let argv = &cluster.member("feeder1").argv;
    assert_refused(
        Group::default().run(Command::new(&argv[0]).args(&argv[1..])),
        "lacks beats that this feeder has archived",
    );
    wait_for_health(&cluster, "feed-behind", true);

    fs::rename(&aside, &archive).unwrap();
    cluster.restart(&["feeder1"]);
    let mut consumer = Consumer::new(&cluster);
    consumer.catch_up();
    assert_eq!(replay(&consumer.entries), listing(&cluster));
    wait_for_health(&cluster, "feed-behind", false);
}

#[test]
fn nodes_are_not_retired_before_their_records_are_archived() {
    let mut cluster = cluster(2, &["--feeders=1"]);
    Consumer::new(&cluster).catch_up();
    cluster.terminate(&["feeder1"]);
    cluster.enact("drain n1");
    let refusal = countersign_testkit::eventually("it is drained", || match cluster.try_enact("retire n1") {
        Err(refusal) if !refusal.contains("feed-gap") => Err(refusal),
        outcome => Ok(outcome),
    });
    assert!(refusal.is_err());
    cluster.restart(&["feeder1"]);
    assert_done(cluster.run(&["submit", text(&cluster.dir().join("../retire-n1"))]));
}

#[test]
fn health_watches_a_feeders_users_as_it_does_a_routers() {
    let cluster = cluster(1, &["--feeders=1"]);
    Consumer::new(&cluster).catch_up();
    crate::log_in(&cluster, "later", &[]);
    wait_for_health(&cluster, "users-differ", true);
}

#[test]
fn a_retired_feeder_can_be_taken_off_the_list() {
    let cluster = cluster(1, &["--feeders=1"]);
    cluster.terminate(&["feeder1"]);
    cluster.enact("retire feeder1");
    assert_eq!(cluster.try_enact("feeders --remove feeder1"), Ok(()));
}

/// Moves the feed of a new cluster to this place in a bucket, encrypted, and checks it and a restore after `meanwhile`.
fn feed_through_bucket(
    place: &str,
    endpoint: &str,
    [id, secret]: [&str; 2],
    meanwhile: impl FnOnce(&Cluster),
) {
    let environment =
        [("AWS_ACCESS_KEY_ID", id), ("AWS_SECRET_ACCESS_KEY", secret), ("AWS_ENDPOINT_URL", endpoint)];
    let spec =
        Spec { nodes: 4, racks: 4, ranges: 4, arguments: vec!["--feeders=2".into()], ..Spec::default() };
    let mut source = Cluster::start(Spec {
        environment: environment.map(|(name, value)| (name.into(), value.into())).into(),
        ..spec
    });
    let ([identity, backup], key) =
        (["identity", "backup"].map(|it| source.scratch().join(it)), age::pq::Identity::generate());
    write_private(&identity, key.to_string().expose_secret().as_bytes()).unwrap();
    let feeders = source.with_role("feeder");
    source.terminate(&feeders);
    for name in &feeders {
        fs::remove_dir_all(&source.member(name).data_dir).unwrap();
        *source.argv_mut(name).iter_mut().skip_while(|word| *word != "--to").nth(1).unwrap() = place.into();
    }
    let opened = format!("--identity={}", text(&identity));
    source.argv_mut("feeder1").extend([format!("--encrypt-to={}", key.to_public()), opened.clone()]);
    source.argv_mut("feeder1").push(format!("--give-up-through={}", u64::MAX));
    source.restart(&feeders);

    let (mut consumer, mut client) = (Consumer::new(&source), source.client());
    consumer.catch_up();
    let digest = create(&source, &backup, &[]).unwrap()["digest"].take();
    for number in 0..40 {
        let value = [SECRET, &noise(number, 100_000)].concat();
        assert_eq!(client.insist(&[b"SET", format!("k{number}").as_bytes(), &value]), Reply::ok());
    }
    meanwhile(&source);
    consumer.catch_up();
    assert!(replay(&consumer.entries) == listing(&source));

    let run = |words: &str| {
        Command::new(program("countersign")).envs(environment).args(words.split(' ')).output().unwrap()
    };
    assert_done(run(&format!("feed verify {place} {opened}")));
    let (target, signer, digest) = (second_cluster(1), feeder_key(&source), digest.as_str().unwrap());
    let restore = format!(
        "restore --dir {} --from {} --digest {digest} --feed {place} --feed-signed-by {signer} --until end",
        text(target.dir()),
        text(&backup)
    );
    assert_refused(run(&restore), "is encrypted");
    assert_done(run(&format!("{restore} {opened}")));
    assert!(listing(&target) == listing(&source));
    assert_done(run(&format!("feed prune {place} --before {}", spell(consumer.quiet_moment()))));
    assert_eq!(
        serde_json::from_slice::<Value>(&run(&format!("feed verify {place} --json")).stdout).unwrap()["records"],
        0
    );
}

const SECRET: &[u8] = b"no-one-may-read-this";

#[test]
fn an_encrypted_feed_outlasts_a_bucket_that_refuses_writes_for_a_time() {
    static REFUSALS: AtomicU64 = AtomicU64::new(0);
    let link = Bucket::default().link(|bucket, request| {
        let response = bucket.answer(request);
        let is_plain = bucket
            .objects()
            .get(&request.name)
            .is_some_and(|it| it.windows(SECRET.len()).any(|it| it == SECRET));
        // A write that is refused may have been stored all the same.
        let is_refused =
            || REFUSALS.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |left| left.checked_sub(1)).is_ok();
        if request.is("PUT", "") && (is_plain || is_refused()) { Response::new(403, "") } else { response }
    });
    feed_through_bucket("s3://bucket/feed", &link.endpoint, ["id", "key"], |_| {
        REFUSALS.store(4, Ordering::SeqCst)
    });
    assert_eq!(REFUSALS.load(Ordering::SeqCst), 0);
}

#[test]
#[ignore = "needs an S3 server on loopback, which .ci/s3 starts"]
fn the_feed_goes_to_s3_and_back() {
    let [endpoint, id, secret] = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
        .map(|it| std::env::var(it).unwrap());
    assert!(endpoint.starts_with("http://127.0.0.1:"), "this test writes only to a local server");
    feed_through_bucket("s3://backups/feed", &endpoint, [&id, &secret], |_| {});
}

#[test]
fn the_steps_of_the_feeds_page_work_as_they_are_printed() {
    let blocks = include_str!("../../../../docs/operate/feed.md").split("```sh\n").skip(1);
    let script: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    let (ports, scratch, group) = (Reservation::make(), tempfile::tempdir().unwrap(), Group::default());
    let path =
        format!("{}:{}", text(program("countersign").parent().unwrap()), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.current_dir(&scratch).envs([("PATH", path), ("PORT", ports.first_port.to_string())]);
    let ended = group.run(shell.args(["-euxo", "pipefail", "-c", &format!("exec >printed 2>&1\n{script}")]));
    let printed = fs::read_to_string(scratch.path().join("printed")).unwrap();
    assert!(ended.status.success() && printed.contains("and then the feed's changes until"), "{printed}");
}

#[test]
fn the_feed_goes_on_with_no_gap_though_the_newest_beats_order_is_damaged() {
    let mut cluster = cluster(1, &["--feeders=1"]);
    let mut consumer = Consumer::new(&cluster);
    consumer.catch_up();
    cluster.terminate(&["feeder1"]);
    for file in crate::options::files(&cluster.dir().join("feed/work")) {
        if text(&file).contains("/order-") {
            fs::write(file, "damaged").unwrap();
        }
    }
    assert_refused(on_archive(&cluster, "verify", &[]), "damaged");
    call(&mut cluster.client(), "SET meanwhile 1");
    cluster.restart(&["feeder1"]);
    consumer.catch_up();
    assert_eq!(replay(&consumer.entries), listing(&cluster));
    assert_done(on_archive(&cluster, "verify", &[]));
}
