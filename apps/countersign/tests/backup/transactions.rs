//! Snapshots and backups hold all of a transaction across tags or none, and operators are asked before they tear one.

use std::thread;

use countersign_testkit::{Cluster, Reply, Spec, eventually};
use serde_json::Value;

use crate::ledger::{ALL_CENTS, Teller, trial_balance};
use crate::one_moment::{ledger_cluster, take_trial_balances_amid_crashes, with_transfers};
use crate::options::{assert_fails, create, restore};
use crate::{assert_done, assert_refused, cluster, text};

const PAYMENT: [&str; 7] = ["ATOMIC", "ADJUST", "{ann}", "-30", "ADJUST", "{bob}", "30"];

#[test]
fn every_snapshot_balances_while_nodes_and_routers_are_killed_amid_payments() {
    take_trial_balances_amid_crashes(Teller::pay_until);
}

#[test]
fn a_backup_that_begins_as_a_router_dies_balances_and_takes_each_missing_payment_once() {
    let scratch = tempfile::tempdir().unwrap();
    let places = ["killed", "frozen"].map(|name| scratch.path().join(name));
    let mut source = ledger_cluster(scratch.path());
    with_transfers(&mut source, Teller::pay_until, |source, await_transfers| {
        source.kill(&["router1"]);
        create(source, &places[0], &[]).unwrap();
        source.restart(&["router1"]);
        await_transfers();
        // By now all tellers use this one. Its links stay open, so the nodes must find out that it is gone.
        source.pause(&["router2"]);
        create(source, &places[1], &["--base", text(&places[0])]).unwrap();
        source.resume(&["router2"]);
        await_transfers();
    });
    let last = Teller::new(source.routers(), 0).list("");
    source.assert_clean();
    drop(source);

    let ids = Vec::from_iter(last.keys().filter_map(|key| key.split_once("}paid:")?.1.parse::<u64>().ok()));
    for place in &places {
        let target = cluster(3, &[]);
        restore(&target, place, &[]).unwrap();
        let restored = Teller::new(target.routers(), 0).list("");
        assert_eq!(trial_balance(&restored), ALL_CENTS);
        assert!(restored.keys().any(|key| key.contains("}paid:")) && restored.len() < last.len());
        thread::scope(|scope| {
            for ids in ids.chunks(ids.len().div_ceil(16)) {
                let mut teller = Teller::new(target.routers(), 0);
                scope.spawn(move || ids.iter().for_each(|&id| _ = teller.pay(id)));
            }
        });
        assert!(Teller::new(target.routers(), 0).list("") == last, "after every payment was sent again");
    }
}

#[test]
fn a_restore_of_some_keys_waits_for_operators_once_the_cluster_has_run_a_transaction() {
    let cluster = cluster(2, &[]);
    let (place, mut client) = (cluster.scratch().join("backup"), cluster.client());
    ["{ann}", "{bob}"].into_iter().for_each(|key| _ = client.insist(&["SET", key, "100"]));
    create(&cluster, &place, &[]).unwrap();
    ["{ann}", "{bob}"].into_iter().for_each(|key| _ = client.insist(&["DEL", key]));
    restore(&cluster, &place, &["--start={"]).unwrap();

    client.insist(&[&["ONCE", "1"], &PAYMENT[..]].concat());
    client.insist(&["DEL", "{ann}"]);
    assert_fails(restore(&cluster, &place, &["--prefix={ann}"]), "--allow torn");
    assert_eq!(client.insist(&["GET", "{ann}"]), Reply::Nil);
    restore(&cluster, &place, &["--prefix={ann}", "--under=old/"]).unwrap();
    restore(&cluster, &place, &["--prefix={ann}", "--allow=torn"]).unwrap();
    let balances = ["100", "100", "130"].map(Reply::bulk).into();
    assert_eq!(client.insist(&["MGET", "old/{ann}", "{ann}", "{bob}"]), Reply::Array(balances));
}

#[test]
fn so_does_a_rebuild_even_if_it_was_signed_before() {
    let cluster = Cluster::start(Spec { ranges: 16, ..Spec::default() });
    let kept = cluster.locate("{ann}").voters;
    let ranges = (0..16).map(|range| cluster.locate(&countersign_testkit::spread_key(range, 16, "")).voters);
    let mut lost = ranges.min_by_key(|voters| voters.iter().filter(|it| kept.contains(it)).count()).unwrap();
    lost.sort_by_key(|node| kept.contains(node));
    let [one, other] = [&lost[0][..], &lost[1]];
    cluster.enact(&format!("waiver {one} {other}"));
    cluster.kill(&[one, other]);
    let proposal = cluster.scratch().join("proposal");
    let draft = ["draft", "rebuild", one, other];
    eventually("it is drafted", || cluster.ask::<Value>(&[&draft[..], &["--out", text(&proposal)]].concat()));
    for operator in ["operator1", "operator2"] {
        let (charter, key) = cluster.credentials(operator);
        let mut sign = std::process::Command::new(countersign_testkit::program("countersign"));
        let signed =
            sign.arg("sign").arg(&proposal).arg("--charter").arg(charter).arg("--key").arg(key).output();
        assert!(String::from_utf8_lossy(&signed.unwrap().stdout).contains("may tear transactions"));
    }

    cluster.client().insist(&PAYMENT);
    assert_refused(cluster.run(&draft), "--allow torn");
    assert_refused(cluster.run(&["submit", text(&proposal)]), "--allow torn");
    assert_done(cluster.run(&["submit", text(&proposal), "--allow=torn"]));
}
