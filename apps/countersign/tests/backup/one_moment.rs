//! Snapshots and backups of a ledger that never stands still.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use countersign_testkit::{Cluster, Reply, Spec, eventually};
use serde_json::Value;

use crate::ledger::{self, ALL_CENTS, Failed, Teller, Transfers, trial_balance};
use crate::{assert_refused, cluster, text};

const TELLERS: usize = 6;

/// Stops the other threads even if this one panics.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

/// Its ranges are so small that the transfers' records split them.
pub fn ledger_cluster(scratch: &Path) -> Cluster {
    let splits = scratch.join("splits");
    fs::write(&splits, ledger::split_keys()).unwrap();
    let arguments = vec!["--range-bytes=1MiB".into()];
    let cluster = Cluster::start(Spec { split_keys: Some(splits), routers: 2, arguments, ..Spec::default() });
    Teller::new(cluster.routers(), 0).open_accounts();
    cluster
}

/// `work` is given a function that waits for more transfers.
pub fn with_transfers<T>(
    cluster: &mut Cluster,
    kind: Transfers,
    work: impl FnOnce(&mut Cluster, &(dyn Fn() + Sync)) -> T,
) -> T {
    let (stop, transfers) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let await_transfers = || {
        let wanted = transfers.load(Ordering::SeqCst) + 10 * TELLERS as u64;
        eventually("transfers flow", || {
            (transfers.load(Ordering::SeqCst) > wanted).then_some(()).ok_or(String::new())
        })
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for mut teller in (0..TELLERS).map(|number| Teller::new(cluster.routers(), number)) {
            scope.spawn(move || kind(&mut teller, stop, transfers));
        }
        await_transfers();
        work(cluster, &await_transfers)
    })
}

/// Kills a node and a router, and starts them again once transfers have gone on without them.
fn crash(cluster: &mut Cluster, round: usize, await_transfers: &dyn Fn()) {
    let victims = [format!("n{}", round % 6 + 1), format!("router{}", round % 2 + 1)];
    cluster.kill(&victims);
    await_transfers();
    cluster.restart(&victims);
    eventually("the router is back", || {
        cluster.routers().try_connect(round).map_err(|error| error.to_string())
    });
    cluster.wait_until_repaired();
}

#[test]
fn a_hundred_trial_balances_in_a_row_are_exact_while_nodes_and_routers_are_killed() {
    take_trial_balances_amid_crashes(Teller::transfer_until);
}

/// A router that dies before it answers may leave its snapshot open, and the client must drop that. One that dies after a
/// refusal may leave a part. Anything beyond those must end by itself.
fn drop_unanswered(auditor: &mut Teller, failed: &Failed, dropped: &BTreeSet<String>) {
    let left = eventually("each failure has left one snapshot at most", || {
        let left = auditor.list_snapshots();
        assert!(left.iter().filter(|(_, is_whole)| *is_whole).count() <= failed.unanswered, "{left:?}");
        assert!(left.iter().all(|(token, _)| !dropped.contains(token)), "one was dropped: {left:?}");
        if left.len() <= failed.all { Ok(left) } else { Err(format!("{left:?}")) }
    });
    for (token, _) in left {
        auditor.call(&format!("SNAPSHOT DROP {token}"));
    }
}

pub fn take_trial_balances_amid_crashes(kind: Transfers) {
    let scratch = tempfile::tempdir().unwrap();
    let mut cluster = ledger_cluster(scratch.path());
    with_transfers(&mut cluster, kind, |cluster, await_transfers| {
        let (mut auditor, crashes) = (Teller::new(cluster.routers(), 0), &AtomicU64::new(0));
        thread::scope(|scope| {
            let audits = scope.spawn(move || {
                let (mut balances, mut dropped) = (0, BTreeSet::new());
                while balances < 100 || crashes.load(Ordering::SeqCst) < 4 {
                    let (token, failed) = auditor.create_snapshot_amid_crashes();
                    auditor.next_router();
                    assert_eq!(
                        trial_balance(&auditor.list(&format!("AT {token} "))),
                        ALL_CENTS,
                        "after {balances}"
                    );
                    auditor.call(&format!("SNAPSHOT DROP {token}"));
                    dropped.insert(token);
                    if failed.all > 0 {
                        drop_unanswered(&mut auditor, &failed, &dropped);
                    }
                    balances += 1;
                }
                drop_unanswered(&mut auditor, &Failed::default(), &dropped);
            });
            while !audits.is_finished() {
                let round = crashes.fetch_add(1, Ordering::SeqCst);
                crash(cluster, round as usize, await_transfers);
            }
        });
    });
    cluster.assert_clean();
}

#[test]
fn a_snapshot_reads_the_same_after_splits_moves_and_a_restart_of_every_node() {
    let scratch = tempfile::tempdir().unwrap();
    let mut cluster = ledger_cluster(scratch.path());
    let mut auditor = Teller::new(cluster.routers(), 0);
    let (token, first) = with_transfers(&mut cluster, Teller::transfer_until, |cluster, await_transfers| {
        let token = auditor.create_snapshot();
        let (first, ranges) = (auditor.list(&format!("AT {token} ")), cluster.status().ranges);
        for account in 0..200 {
            auditor.call(&format!("SET {{{account:03}}}padding {}", "0".repeat(100_000)));
        }
        cluster.wait_for_status("ranges split", |status| status.ranges > ranges);
        cluster.kill(&["n1"]);
        cluster.wait_until_repaired();
        await_transfers();
        (token, first)
    });
    assert!(cluster.status().moves_done > 0);
    let others = ["n2", "n3", "n4", "n5", "n6"];
    cluster.kill(&others);
    cluster.restart(&others);

    auditor.next_router();
    assert!(auditor.list(&format!("AT {token} ")) == first && trial_balance(&first) == ALL_CENTS);
    let (one, other) = ("{000}balance", "{199}balance");
    let balances = [one, other].map(|key| Reply::bulk(first[key].to_string())).into();
    assert_eq!(auditor.call(&format!("AT {token} MGET {one} {other}")), Reply::Array(balances));
    assert_eq!(auditor.call(&format!("AT {token} EXISTS {one} {other} {{000}}padding")), Reply::Integer(2));
    assert_eq!(auditor.call(&format!("AT {token} SET {one} 0")).error_code(), Some("ERR"));
    let listed = format!("{:?}", auditor.call("SNAPSHOT LIST"));
    assert!(listed.starts_with(&format!("[[\"{token}\"")) && listed.ends_with("\"whole\"]]"), "{listed}");

    auditor.call(&format!("SNAPSHOT DROP {token}"));
    for read in [format!("GET {one}"), format!("MGET {one} {other}"), "RANGE { |".into(), "SCAN 0".into()] {
        assert_eq!(auditor.call(&format!("AT {token} {read}")).error_code(), Some("NOSNAPSHOT"), "{read}");
    }
    assert_eq!(auditor.call("SNAPSHOT LIST"), Reply::Array(Vec::new()));
}

#[test]
fn a_full_backup_and_a_chain_of_incremental_ones_each_restore_an_exact_ledger() {
    let scratch = tempfile::tempdir().unwrap();
    let places = ["monday", "tuesday", "wednesday", "thursday"].map(|name| scratch.path().join(name));
    let back_up = |cluster: &Cluster, day: usize| -> Value {
        let base = day.checked_sub(1).map(|before| ["--base", text(&places[before])]);
        let create = [
            &["backup", "create", "--parallel=1", "--to", text(&places[day])],
            base.as_slice().as_flattened(),
        ];
        cluster.ask(&create.concat()).unwrap()
    };
    let mut source = ledger_cluster(scratch.path());
    let mut made = with_transfers(&mut source, Teller::transfer_until, |source, await_transfers| {
        let day = |day: usize| {
            let victims = [format!("n{}", day + 1), "router1".into()];
            let made = thread::scope(|scope| {
                let backup = scope.spawn(|| back_up(source, day));
                eventually("the backup begins", || {
                    fs::read_dir(places[day].join("parts")).map_err(|e| e.to_string())
                });
                source.kill(&victims);
                backup.join().unwrap()
            });
            source.restart(&victims);
            source.wait_until_repaired();
            // The next backup's ranges are not this one's.
            let (mut teller, ranges) = (Teller::new(source.routers(), 0), source.status().ranges);
            for account in 16 * day..16 * day + 16 {
                teller.call(&format!("SET {{{account:03}}}padding {}", "0".repeat(200_000)));
            }
            source.wait_for_status("ranges split", |status| status.ranges > ranges);
            await_transfers();
            made
        };
        (0..3).map(day).collect::<Vec<_>>()
    });
    let mut teller = Teller::new(source.routers(), 0);
    (0..48).for_each(|account| _ = teller.call(&format!("DEL {{{account:03}}}padding")));
    let last = teller.list("");
    made.push(back_up(&source, 3));
    assert_eq!(teller.call("SNAPSHOT LIST"), Reply::Array(Vec::new()));
    source.assert_clean();
    drop(source);

    let restore = |day: usize| {
        let (target, digest) = (cluster(3, &[]), made[day]["digest"].as_str().unwrap());
        target.ask::<Value>(&["restore", "--from", text(&places[day]), "--digest", digest]).unwrap();
        let mut teller = Teller::new(target.routers(), 0);
        (0..48 * usize::from(day < 3))
            .for_each(|account| _ = teller.call(&format!("DEL {{{account:03}}}padding")));
        teller.list("")
    };
    assert_eq!([0, 2].map(|day| trial_balance(&restore(day))), [ALL_CENTS; 2]);
    assert!(restore(3) == last, "the last backup was of a ledger at rest");

    fs::rename(&places[1], scratch.path().join("lost")).unwrap();
    assert_refused(crate::verify(&[text(&places[3])]), "needs the backup \"tuesday\"");
    fs::rename(&places[0], &places[1]).unwrap();
    assert_refused(crate::verify(&[text(&places[3])]), "is another backup");
}
