//! Changes to a node's data that keep its checksums valid, so that only comparing copies can find them.

use std::path::Path;
use std::process::Command;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use countersign_disk::DirStore;
use countersign_faults::{Fault, Rig, damage};
use countersign_testkit::{Alert, LoadSpec, Reply, Spec, eventually, program};
use countersign_types::Bytes;
use countersign_types::disk::{Rows, Space, Store};
use serde_json::Value;

use crate::arguments;

const KEY: &str = "key:0:compared";
/// In the same range as [`KEY`].
const FILLER_KEY: &str = "key:0:filler";
const ACKNOWLEDGED: &str = "acknowledged";
const ALTERED: &str = "altered";
/// Several times the entries that a node keeps in 64 MiB of memory, and that its sockets hold.
const FILLER_MEBIBYTES: usize = 32;

/// No node is declared dead, and the load is too light to leave a restarted one behind the log. Either would
/// replace a copy without comparing it.
fn start() -> Rig {
    let (dead_after, arguments) = (Duration::from_secs(600), arguments("--memory=64MiB"));
    let spec = Spec { nodes: 4, racks: 4, ranges: 4, dead_after, arguments, ..Spec::default() };
    let rig = Rig::start(spec, LoadSpec { keys: 200, clients: 2, ..LoadSpec::default() }, 1);
    assert_eq!(rig.cluster.client().insist(&["SET", KEY, ACKNOWLEDGED]), Reply::ok());
    rig
}

/// The voters of the key's range, starting with the one to which leadership always returns.
fn voters(rig: &Rig) -> [String; 3] {
    let location = rig.cluster.locate(KEY);
    let mut voters: [String; 3] = location.voters.try_into().expect("it has three voters");
    voters.rotate_left(location.range as usize % 3);
    voters
}

fn write_filler(rig: &Rig) {
    let (mut client, value) = (rig.cluster.client(), "f".repeat(64 << 10));
    for _ in 0..FILLER_MEBIBYTES * 16 {
        assert_eq!(client.insist(&["SET", FILLER_KEY, &value]), Reply::ok());
    }
}

fn open_store(folder: &Path) -> DirStore {
    let opened = countersign_disk::open_node(folder, Default::default(), Arc::new(|| ()));
    opened.expect("the store opens").1
}

/// The key's value in the node's latest checkpoint, read from a copy of its files.
fn saved_value(rig: &Rig, node: &str) -> Option<String> {
    let backup = rig.cluster.scratch().join("backup");
    rig.cluster.pause(&[node]);
    damage::copy(&rig.cluster.member(node).data_dir.join("store"), &backup.join("store"));
    rig.cluster.resume(&[node]);
    let value = open_store(&backup).get(Space::Data, KEY.as_bytes()).expect("the store is readable");
    value.map(|bytes| String::from_utf8_lossy(&bytes).into())
}

/// Until then, a restart would replay the write over any alteration.
fn wait_until_saved(rig: &Rig, node: &str) {
    eventually("a checkpoint holds the key", || {
        write_filler(rig);
        saved_value(rig, node).map(drop).ok_or_else(|| format!("{node} has none yet"))
    });
    rig.wait_until_healthy();
}

fn restart_altered(rig: &mut Rig, node: &str) {
    let victims = [node.to_owned()];
    rig.inject(Fault::Kill, &victims);
    let mut store = open_store(&rig.cluster.member(node).data_dir);
    store.put(Space::Data, Bytes::from(KEY), Some(Bytes::from(ALTERED)));
    let checkpoint = store.checkpoint();
    eventually("the alteration is durable", || match store.checkpointed() {
        Ok(durable) if durable >= checkpoint => Ok(()),
        other => Err(format!("{other:?}")),
    });
    drop(store);
    rig.heal(Fault::Kill, &victims);
}

/// The alerts about copies and disks. The alteration must not pass for damage, or for an old disk.
fn findings(rig: &Rig) -> Vec<Alert> {
    let is_about_data = |alert: &Alert| alert.kind.starts_with("cop") || alert.kind.starts_with("disk");
    rig.cluster.alerts().into_iter().filter(is_about_data).collect()
}

fn only_finding(rig: &Rig) -> Alert {
    let mut found = eventually("a difference is reported", || {
        Some(findings(rig)).filter(|found| !found.is_empty()).ok_or("none is".into())
    });
    assert_eq!(found.len(), 1, "{found:#?}");
    found.remove(0)
}

/// Reads the key from its usual leader, and then from whichever voter takes over.
fn assert_leaders_serve_the_acknowledged_value(rig: &mut Rig) {
    let [usual, ..] = voters(rig);
    rig.wait_until_healthy();
    eventually("leadership has returned", || match rig.cluster.locate(KEY).leader {
        Some(leader) if leader == usual => Ok(()),
        other => Err(format!("{other:?} leads")),
    });
    assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk(ACKNOWLEDGED));
    let victims = [usual];
    rig.inject(Fault::Kill, &victims);
    assert_eq!(rig.cluster.client().insist(&["GET", KEY]), Reply::bulk(ACKNOWLEDGED));
    rig.heal(Fault::Kill, &victims);
}

/// Drafts, signs and submits a change to a node's standing.
fn enact(rig: &Rig, change: &str, node: &str) {
    let proposal = rig.cluster.scratch().join(change);
    let proposal = proposal.to_str().expect("the path is text");
    rig.cluster.ask::<Value>(&["draft", change, node, "--out", proposal]).expect("it is drafted");
    for key in ["keys/operator1.key", "keys/operator2.key"] {
        let mut sign = Command::new(program("countersign"));
        sign.current_dir(rig.cluster.dir()).args(["sign", proposal, "--charter", "charter", "--key", key]);
        assert!(sign.output().expect("countersign runs").status.success());
    }
    rig.cluster.ask::<Value>(&["submit", proposal]).expect("it is logged");
}

#[test]
fn an_altered_copy_is_reported_and_rebuilt() {
    let mut rig = start();
    let [altered, ..] = voters(&rig);
    wait_until_saved(&rig, &altered);
    restart_altered(&mut rig, &altered);

    let alert = only_finding(&rig);
    assert_eq!((&*alert.kind, alert.culprit), ("copy-diverged", Some(altered)));
    assert_leaders_serve_the_acknowledged_value(&mut rig);
    assert_eq!(only_finding(&rig).kind, "copy-diverged");
    rig.finish();
}

#[test]
fn an_altered_copy_and_its_heir_do_not_outvote_the_sound_one() {
    let mut rig = start();
    let [altered, heir, sound] = voters(&rig);
    wait_until_saved(&rig, &altered);
    wait_until_saved(&rig, &sound);

    // The heir falls behind the log, and can then take its snapshot only from the altered copy.
    rig.cluster.pause(&[&heir]);
    write_filler(&rig);
    rig.cut(slice::from_ref(&sound), slice::from_ref(&heir));
    restart_altered(&mut rig, &altered);
    rig.cluster.resume(&[&heir]);

    let alert = only_finding(&rig);
    assert_eq!(alert.kind, "copies-disputed", "{alert:?}");
    assert!(alert.detail.ends_with(&format!("key \"{KEY}\"")), "{alert:?}");
    rig.heal(Fault::CutOneLink, &[]);
    rig.wait_until_healthy();
    let values = [&altered, &heir, &sound].map(|node| saved_value(&rig, node).expect("it has the key"));
    assert_eq!(values, [ALTERED, ALTERED, ACKNOWLEDGED]);

    assert_eq!(rig.cluster.client().insist(&["SET", KEY, ACKNOWLEDGED]), Reply::ok());
    assert_leaders_serve_the_acknowledged_value(&mut rig);

    // A drain moves a range only once its copies agree, so its end shows that the dispute is over.
    enact(&rig, "drain", &sound);
    rig.cluster.wait_for_status("the drain has ended", |status| status.node(&sound).copies == 0);
    enact(&rig, "undrain", &sound);
    assert_eq!(only_finding(&rig).kind, "copies-disputed");
    rig.finish();
}

/// While the full disk sends no digests, the other two voters cannot vouch for each other.
#[test]
fn a_full_disk_is_drained_while_another_voter_needs_a_snapshot() {
    let mut rig = start();
    let [_, heir, full] = voters(&rig);
    let victims = [full.clone()];
    rig.cluster.pause(&[&heir]);
    write_filler(&rig);
    rig.inject(Fault::FullDisk, &victims);
    eventually("the full disk is reported", || findings(&rig).pop().ok_or("it is not".into()));
    // The write cannot commit yet. It is the entry at which the full disk stops following the log.
    rig.cluster.client().call(&["SET", FILLER_KEY, "more"]).expect("the router answers");
    rig.cluster.resume(&[&heir]);

    enact(&rig, "drain", &full);
    eventually("the range has left the full disk", || {
        (!rig.cluster.locate(KEY).voters.contains(&full)).then_some(()).ok_or("it has not".into())
    });
    rig.heal(Fault::FullDisk, &victims);
    enact(&rig, "undrain", &full);
    rig.finish();
}
