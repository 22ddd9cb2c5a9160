//! A cluster with a feeder, whose router was killed amid transactions across tags.
//!
//! | In the archive | What it is |
//! |---|---|
//! | `logged/` | Its `dev` folder. The last transactions and the end of some `ONCE` ids are only in the write-ahead logs |
//! | `saved/` | The same after a checkpoint, with locks, outcomes, a cut-off for ids and the feed's records in the stores |
//! | `sent.json` | How many transfers each payer had sent. Its last got no reply |
//! | `backup/` | A backup from before the transfers |
//! | `standby/` | The `dev` folder of a standby, killed once it had that backup and all that was archived. Only the [`RELEASED`] have it |

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::UNIX_EPOCH;

use countersign_credentials::{find_disk_keys, load_key};
use countersign_disk::{Disk, Options, open_node};
use countersign_types::Span;
use countersign_types::disk::{Rows, Space};
use tempfile::TempDir;

use super::*;

/// A build that came after the release of format 6 wrote this one.
const UNRELEASED: &str = "format-6-unfinished-test-keys.tar.gz";
const RELEASED: [&str; 2] = ["e1d06905-unfinished-test-keys.tar.gz", "99e6cc69-unfinished-test-keys.tar.gz"];
const PAYERS: usize = 16;
/// Its id has expired, so it counts again.
const EXPIRED: [&str; 4] = ["ONCE", "expired", "INCR", "{old}count"];

fn spec() -> Spec {
    Spec { ranges: 4, routers: 1, ..three_nodes() }
}

/// A payer's balance, its payee's in another range, and a large record beside which tables keep a dense copy of those.
fn keys_of(payer: usize) -> [String; 3] {
    [(payer, "payer"), ((payer + PAYERS / 2) % PAYERS, "payee"), (payer, "record")]
        .map(|(place, name)| spread_key(place, PAYERS, name))
}

fn record(payer: usize) -> String {
    format!("payer {payer};").repeat(50)
}

fn transfer(payer: usize, number: i64) -> Vec<String> {
    let [from, to, _] = keys_of(payer);
    format!("ONCE {number} ATOMIC ADJUST {from} -1 ADD {to} 1").split(' ').map(String::from).collect()
}

#[track_caller]
fn assert_whole_and_repeatable(cluster: &Cluster, sent: &[i64; PAYERS]) {
    let mut client = cluster.client();
    for (payer, &sent) in sent.iter().enumerate() {
        let [from, to, stored] = keys_of(payer).map(|key| client.insist(&["GET", &key]));
        assert_eq!(stored, Reply::bulk(record(payer)));
        let paid = to.number().unwrap();
        assert!(
            from.number() == Some(-paid) && [sent - 1, sent].contains(&paid),
            "{from:?} {to:?} of {sent}"
        );
        for number in 1..=sent {
            assert_eq!(client.insist(&transfer(payer, number)), Reply::Array(vec![Reply::Integer(-number)]));
        }
        assert_eq!(client.insist(&["GET", &keys_of(payer)[1]]).number(), Some(sent));
    }
}

/// The first beat that ends after now may have been closed before, so it takes two. An idle feed's beats are slow.
fn wait_until_archived(cluster: &Cluster) {
    for _ in 0..2 {
        let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        eventually("a beat is archived", || {
            cluster.client().insist(&["SET", "busy", "1"]);
            let feed = run(cluster.scratch(), "feed verify cluster/feed");
            (feed["to"]["time_ms"].as_u64().unwrap() > now).then_some(()).ok_or(feed.to_string())
        });
    }
}

/// The options that give `target` the archive of the cluster in `scratch`.
fn feed_options(scratch: &Path, target: &Cluster) -> String {
    let feeder = load_key(&scratch.join("cluster/keys/feeder1.key")).unwrap().public();
    format!("--dir {} --feed cluster/feed --feed-signed-by {feeder}", target.dir().display())
}

fn restore_command(scratch: &Path, target: &Cluster) -> String {
    let (backup, feed) = (run(scratch, "backup verify backup"), feed_options(scratch, target));
    format!("restore {feed} --from backup --digest {} --until end", backup["digest"].as_str().unwrap())
}

/// Restores the backup into a new cluster, with the feed up to now.
fn restored(source: &Cluster) -> Cluster {
    wait_until_archived(source);
    let target = Cluster::start_with(spec(), Reservation::without_turn, |_| {});
    run(source.scratch(), &restore_command(source.scratch(), &target));
    target
}

fn resume(sample: &str, folder: &str) -> (Cluster, [i64; PAYERS]) {
    let cluster = Cluster::start_with(spec(), Reservation::for_sample, |scratch| {
        unpack(sample, scratch);
        fs::rename(scratch.join(folder), scratch.join("cluster")).unwrap();
    });
    let sent = serde_json::from_slice(&fs::read(cluster.scratch().join("sent.json")).unwrap()).unwrap();
    (cluster, sent)
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// Kills the cluster and keeps its scratch folder. Its standby needs the same ports.
fn lose(cluster: Cluster) -> TempDir {
    let kept = TempDir::new().unwrap();
    cluster.kill(&cluster.names(|it| cluster.is_running(&it.name)));
    copy(cluster.scratch(), kept.path());
    kept
}

#[test]
fn a_standby_goes_on_with_an_archive_that_two_releases_wrote_and_is_promoted() {
    RELEASED.into_iter().for_each(promote_standby_of);
}

fn promote_standby_of(sample: &str) {
    let (source, sent) = resume(sample, "logged");
    assert_whole_and_repeatable(&source, &sent);
    wait_until_archived(&source);
    let lost = lose(source);
    let (standby, _) = resume(sample, "standby");
    run(lost.path(), &format!("standby promote {}", feed_options(lost.path(), &standby)));
    for (payer, sent) in sent.into_iter().enumerate() {
        assert_eq!(standby.client().insist(&["GET", &keys_of(payer)[1]]).number(), Some(sent));
    }
    assert_whole_and_repeatable(&standby, &sent);
    assert!(standby.alerts().iter().all(|alert| !is_about_a_copy(&alert.kind)));
    standby.assert_clean();
}

#[test]
fn transactions_end_whole_and_the_feed_goes_on_without_a_gap() {
    for (sample, folder) in
        RELEASED.into_iter().chain([UNRELEASED]).flat_map(|it| [(it, "logged"), (it, "saved")])
    {
        let (cluster, sent) = resume(sample, folder);
        assert_whole_and_repeatable(&cluster, &sent);
        assert_eq!(cluster.client().insist(&EXPIRED), Reply::Integer(2), "{folder}");
        assert_whole_and_repeatable(&restored(&cluster), &sent);
        assert!(cluster.alerts().iter().all(|alert| !is_about_a_copy(&alert.kind)), "{folder}");
        cluster.assert_clean();
    }
}

/// Each node makes a checkpoint when its copies have recovered.
fn restart_and_checkpoint(cluster: &mut Cluster, names: &[String]) {
    let manifests = |cluster: &Cluster| {
        ["n1", "n2", "n3"].map(|node| fs::read(cluster.member(node).data_dir.join("store/manifest")).ok())
    };
    let before = manifests(cluster);
    cluster.restart(names);
    eventually("every node has made a checkpoint", || {
        manifests(cluster)
            .iter()
            .zip(&before)
            .all(|(now, before)| now != before)
            .then_some(())
            .ok_or(String::new())
    });
}

/// Returns how many each payer has sent.
fn kill_the_router_amid_transfers(cluster: &Cluster) -> Vec<i64> {
    let sent = [(); PAYERS].map(|()| AtomicI64::new(1));
    std::thread::scope(|scope| {
        for (payer, mut client) in [(); PAYERS].map(|()| cluster.client()).into_iter().enumerate() {
            let sent = &sent[payer];
            scope.spawn(move || {
                let mut next = || client.call(&transfer(payer, sent.fetch_add(1, Ordering::Relaxed) + 1));
                while let Ok(Reply::Array(_)) = next() {
                    if payer == 0 && sent.load(Ordering::Relaxed) == 4 {
                        cluster.kill(&["router1"]);
                    }
                }
            });
        }
    });
    sent.map(AtomicI64::into_inner).into()
}

/// Encrypted logs do not compress, so those that both folders have are stored once.
fn share_logs(scratch: &Path) {
    for wal in ["n1", "n2", "n3"].map(|node| format!("data/{node}/wal")) {
        for file in fs::read_dir(scratch.join("logged").join(&wal)).unwrap().map(Result::unwrap) {
            let twin = scratch.join("saved").join(&wal).join(file.file_name());
            if fs::read(&twin).ok() == fs::read(file.path()).ok() {
                fs::remove_file(&twin).and_then(|()| fs::hard_link(file.path(), twin)).unwrap();
            }
        }
    }
}

#[test]
#[ignore = "writes a new sample to the file that COUNTERSIGN_NEW_SAMPLE names"]
fn a_new_sample() {
    let (archive, arguments) =
        (write::new_archive(), ["--feeders=1", "--keep-once=15s", "--plain"].map(String::from).into());
    let mut cluster = Cluster::start_with(Spec { arguments, ..spec() }, Reservation::for_sample, |_| {});
    let (scratch, mut client) = (cluster.scratch().to_owned(), cluster.client());
    let probe = ["ONCE", "probe", "INCR", "{old}probe"];
    assert_eq!([EXPIRED, probe].map(|it| client.insist(&it).number()), [Some(1); 2]);
    let nodes = cluster.with_role("node");
    cluster.kill(&nodes);
    restart_and_checkpoint(&mut cluster, &nodes);
    eventually("the ids expire", || {
        (client.insist(&probe).number() == Some(2)).then_some(()).ok_or(String::new())
    });
    cluster.enact("limits --keep-once 72h");

    run(&scratch, "backup create --dir cluster --to backup");
    (0..PAYERS).for_each(|payer| _ = client.insist(&transfer(payer, 1)));
    // The archive has those transfers, and only the nodes will have the later ones.
    wait_until_archived(&cluster);
    cluster.kill(&["feeder1"]);
    (0..PAYERS).for_each(|payer| _ = client.insist(&["SET", &keys_of(payer)[2], &record(payer)]));
    let sent = kill_the_router_amid_transfers(&cluster);
    fs::write(scratch.join("sent.json"), Value::from(sent).to_string()).unwrap();
    let others = cluster.names(|it| cluster.is_running(&it.name));
    cluster.kill(&others);
    let copy_to = |folder| copy(&scratch.join("cluster"), &scratch.join(folder));
    copy_to("logged");

    // Only a router can end a transaction.
    restart_and_checkpoint(&mut cluster, &others);
    cluster.kill(&others);
    copy_to("saved");
    share_logs(&scratch);

    let keys = find_disk_keys(&cluster.credentials("n1").1, "n1", None).unwrap();
    let disk = Disk::from(cluster.member("n1").data_dir.as_path()).with_keys(keys);
    let (_, mut store) = open_node(disk, Options { memory_bytes: 32 << 20 }, Arc::new(|| ())).unwrap();
    let mut rows = String::new();
    let mut describe = |key: &[u8], value: Option<&[u8]>| {
        rows.extend(value.map(|_| countersign_kv::describe_row(Space::Locks, key) + "\n"));
        true
    };
    store.scan(Space::Locks, &Span::default(), false, &mut describe).unwrap();
    println!("{rows}");
    assert!(rows.contains("lock on") && rows.contains("outcome"), "the kill came between transactions");
    drop(store);

    let lost = lose(cluster);
    let standby = Cluster::start_with(spec(), Reservation::for_sample, |_| {});
    run(lost.path(), &(restore_command(lost.path(), &standby) + " --standby"));
    copy(&lose(standby).path().join("cluster"), &lost.path().join("standby"));
    write::pack(lost.path(), &["logged", "saved", "standby", "sent.json", "backup"], archive);
}
