//! Changes to a node's log or store that keep its checksums valid, and what operators can then see.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use countersign_credentials::load_disk_keys;
use countersign_disk::{DirStore, DirWal, Disk};
use countersign_faults::{Fault, Rig, damage};
use countersign_testkit::{Alert, Cluster, LoadSpec, Reply, Spec, eventually};
pub use countersign_types::disk::Store;
use countersign_types::disk::{Rows, Space, Wal};
use serde::Deserialize;
use serde_json::Value;

use crate::arguments;

pub const KEY: &str = "key:0:compared";
/// In the same range as [`KEY`].
pub const FILLER_KEY: &str = "key:0:filler";
/// Several times the entries that a node keeps in 128 MiB of memory, and that its sockets hold.
const FILLER_MEBIBYTES: usize = 32;
/// The filler is then more than a range stores for an absent voter too, so one that misses it takes an image.
pub const SMALL_RANGES: &str = "--memory=128MiB --range-bytes=8MiB";

/// No node is declared dead, and the load is too light to leave a restarted one behind the log. Either would
/// replace a copy without comparing it.
pub fn start_with(command: &[&str], reply: Reply) -> Rig {
    start_sized("--memory=128MiB", command, reply)
}

pub fn start_sized(sizes: &str, command: &[&str], reply: Reply) -> Rig {
    let (dead_after, arguments) = (Duration::from_secs(600), arguments(sizes));
    let spec = Spec { nodes: 4, racks: 4, ranges: 4, dead_after, arguments, ..Spec::default() };
    let rig = Rig::start(spec, LoadSpec { keys: 200, clients: 2, ..LoadSpec::default() }, 1);
    assert_eq!(rig.cluster.client().insist(command), reply);
    rig
}

/// The voters of the key's range, starting with the one to which leadership always returns.
pub fn voters(rig: &Rig) -> [String; 3] {
    voters_in(&rig.cluster)
}

pub fn voters_in(cluster: &Cluster) -> [String; 3] {
    let location = cluster.locate(KEY);
    let mut voters: [String; 3] = location.voters.try_into().expect("it has three voters");
    voters.rotate_left(location.range as usize % 3);
    voters
}

pub fn wait_until_leads(cluster: &Cluster, node: &str) {
    eventually("leadership has returned", || match cluster.locate(KEY).leader {
        Some(leader) if leader == node => Ok(()),
        other => Err(format!("{other:?} leads")),
    });
}

pub fn write_filler(rig: &Rig) {
    let (mut client, value) = (rig.cluster.client(), "f".repeat(64 << 10));
    for _ in 0..FILLER_MEBIBYTES * 16 {
        assert_eq!(client.insist(&["SET", FILLER_KEY, &value]), Reply::ok());
    }
}

fn open(folder: &Path, disk_key: &Path) -> (DirWal, DirStore) {
    let disk = Disk::from(folder).with_keys(load_disk_keys(disk_key).expect("the node has a disk key"));
    countersign_disk::open_node(disk, Default::default(), Arc::new(|| ())).expect("the folder opens")
}

/// The key's value in the node's latest checkpoint, read from a copy of its files.
pub fn saved_value(rig: &Rig, node: &str) -> Option<String> {
    let backup = rig.cluster.scratch().join(format!("backup-{node}"));
    rig.cluster.pause(&[node]);
    damage::copy(&rig.cluster.member(node).data_dir.join("store"), &backup.join("store"));
    rig.cluster.resume(&[node]);
    let value = open(&backup, &rig.cluster.disk_key(node))
        .1
        .get(Space::Data, KEY.as_bytes())
        .expect("the store is readable");
    value.map(|bytes| String::from_utf8_lossy(&bytes).into())
}

/// Until then, a restart would replay the write over any alteration.
pub fn wait_until_saved(rig: &Rig, node: &str) {
    eventually("a checkpoint holds the key", || {
        write_filler(rig);
        saved_value(rig, node).map(drop).ok_or_else(|| format!("{node} has none yet"))
    });
    rig.wait_until_healthy();
}

fn restart_altered(rig: &mut Rig, node: &str, alter: impl FnOnce(&Path, &Path)) {
    let victims = [node.to_owned()];
    rig.inject(Fault::Kill, &victims);
    alter(&rig.cluster.member(node).data_dir, &rig.cluster.disk_key(node));
    rig.has_altered = true;
    rig.heal(Fault::Kill, &victims);
}

pub fn restart_with_rows(rig: &mut Rig, node: &str, alter: impl FnOnce(&mut DirStore)) {
    restart_altered(rig, node, |folder, disk_key| {
        let (_, mut store) = open(folder, disk_key);
        alter(&mut store);
        let checkpoint = store.checkpoint();
        eventually("the alteration is durable", || match store.checkpointed() {
            Ok(durable) if durable >= checkpoint => Ok(()),
            other => Err(format!("{other:?}")),
        });
    });
}

/// Writes the node's log afresh, with other bytes of the same length wherever it held `was`.
pub fn restart_with_log(rig: &mut Rig, node: &str, was: &str, is: &str) {
    let [old, new] = ["old-log", "new-log"].map(|name| rig.cluster.scratch().join(name));
    restart_altered(rig, node, |folder, disk_key| {
        damage::copy(&folder.join("wal"), &old.join("wal"));
        let (mut wal, mut changes) = (open(&new, disk_key).0, 0);
        wal.replay(0, &mut |_| ()).expect("an empty log is readable");
        let mut rewrite = |record: &[u8]| {
            let mut record = record.to_vec();
            while let Some(at) = record.windows(was.len()).position(|bytes| bytes == was.as_bytes()) {
                record[at..at + was.len()].copy_from_slice(is.as_bytes());
                changes += 1;
            }
            wal.append(&record);
        };
        assert_eq!(open(&old, disk_key).0.replay(0, &mut rewrite), Ok(true));
        assert!(changes > 0, "{node}'s log does not hold {was}");
        wal.submit();
        eventually("the log is durable", || {
            (wal.synced() == Ok(wal.end())).then_some(()).ok_or("not yet".into())
        });
        drop(wal);
        // The files that say whose log it is, and of which format, are empty. They stay.
        damage::files_under(&folder.join("wal"))
            .iter()
            .for_each(|file| fs::remove_file(file).expect("it exists"));
        for file in damage::files_under(&new.join("wal")) {
            fs::rename(&file, folder.join("wal").join(file.file_name().expect("it has a name")))
                .expect("it moves");
        }
    });
}

/// Asks the key's usual leader, and then whichever voter takes over.
#[track_caller]
pub fn assert_every_leader_replies(rig: &mut Rig, command: &[&str], reply: &Reply) {
    let [usual, ..] = voters(rig);
    rig.wait_until_healthy();
    wait_until_leads(&rig.cluster, &usual);
    assert_eq!(rig.cluster.client().insist(command), *reply);
    let victims = [usual];
    rig.inject(Fault::Kill, &victims);
    assert_eq!(rig.cluster.client().insist(command), *reply);
    rig.heal(Fault::Kill, &victims);
}

pub fn alerts_of(cluster: &Cluster, kind: &str) -> Vec<Alert> {
    cluster.alerts().into_iter().filter(|alert| alert.kind == kind).collect()
}

#[track_caller]
pub fn await_alert(cluster: &Cluster, kind: &str) -> Alert {
    eventually(kind, || alerts_of(cluster, kind).pop().ok_or("it is not reported".into()))
}

#[derive(Debug, Deserialize)]
pub struct Dispute {
    pub id: String,
    pub row: String,
    pub versions: BTreeMap<String, Option<String>>,
}

pub fn disputes(cluster: &Cluster) -> Vec<Dispute> {
    let listing: Value = eventually("disputes answers", || cluster.ask(&["disputes"]));
    Vec::deserialize(&listing["disputes"]).expect("the listing is as documented")
}

/// The values of a key in what `countersign kept` lists.
pub fn kept_values(cluster: &Cluster, arguments: &[&str], key: &str) -> Vec<String> {
    let output = cluster.run(&[&["kept", "--json"], arguments].concat());
    assert!(output.status.success(), "{output:?}");
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let rows =
        lines.flat_map(|line| line.expect("it is JSON")["rows"].as_array().expect("it has rows").clone());
    let of_key = rows.filter(|row| row["row"] == format!("the key \"{key}\""));
    of_key.map(|row| row["value"].as_str().unwrap_or_default().to_owned()).collect()
}
