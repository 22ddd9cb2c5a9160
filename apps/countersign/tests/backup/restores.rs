//! What clients see of a restore, and what the guide tells an operator to do after one.

use std::process::Command;
use std::time::{Duration, Instant};

use countersign_testkit::{Client, Cluster, Group, PATIENCE, Reply, eventually, program};
use serde_json::Value;

use crate::options::{assert_fails, contents, create, restore};
use crate::{balance, cluster, count_records, digest_of, log_in, pay, payment, text};

const ACCOUNTS: [&str; 3] = ["{ann}", "{bob}", "{eve}"];

pub fn call(client: &mut Client, words: &str) -> Reply {
    client.insist(&words.split(' ').collect::<Vec<_>>())
}

/// A cluster in which each account has a range of its own.
pub fn bank() -> Cluster {
    let cluster = cluster(1, &[]);
    for (key, ranges) in [("{bob}", 2), ("{eve}", 3)] {
        cluster.enact(&format!("split {key}"));
        cluster.wait_for_status("the range splits", |status| status.ranges == ranges);
    }
    cluster
}

fn purge(client: &mut Client, account: &str) {
    call(client, &format!("DELRANGE {account} {account}~"));
    assert_eq!(balance(client, account), 0);
}

/// Sends payments 0 to `count` again, and requires that each has then applied exactly once.
#[track_caller]
fn assert_exact_after_resending(client: &mut Client, account: &str, count: i64) {
    pay(client, account, 0..count);
    assert_eq!(
        (balance(client, account), count_records(client, account, count)),
        (count, count),
        "{account}"
    );
}

#[track_caller]
fn assert_closed(client: &mut Client, account: &str) {
    let reads = [format!("GET {account}balance"), format!("RANGE {account} {account}~")];
    let reads = reads.iter().map(|read| read.split(' ').map(str::to_owned).collect());
    for request in reads.chain([payment(account, 0)]) {
        eventually("the range answers", || match client.call(&request) {
            Ok(Reply::Error(error)) if error.contains("being restored") => Ok(()),
            Ok(Reply::Error(error)) if error.starts_with("TRYAGAINLATER") => Err(error),
            other => panic!("{request:?} got {other:?}"),
        });
    }
}

pub fn wait_for_health(cluster: &Cluster, code: &str, is_wanted: bool) {
    eventually("health follows", || {
        let shown = String::from_utf8(cluster.run(&["health"]).stdout).unwrap();
        (shown.contains(code) == is_wanted).then_some(()).ok_or(shown)
    });
}

#[test]
fn payments_that_came_after_the_backup_apply_once_when_an_account_is_restored() {
    let cluster = cluster(2, &[]);
    let (place, mut client) =
        (cluster.scratch().join("backup"), log_in(&cluster, "admin", &["--delete-spans"]));
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 0..10));
    create(&cluster, &place, &[]).unwrap();
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 10..30));
    let later = cluster.scratch().join("later");
    create(&cluster, &later, &["--share=1/2"]).unwrap();

    // The second is only part of its tag, which has no other keys.
    for (account, options) in [("{ann}", "--prefix={ann}"), ("{bob}", "--start={bob}b --end={bob}s")] {
        purge(&mut client, account);
        let restored = restore(&cluster, &place, &options.split(' ').collect::<Vec<_>>()).unwrap();
        assert_eq!(balance(&mut client, account), 10);
        assert_exact_after_resending(&mut client, account, 30);
        assert_eq!((&restored["keys"], &restored["ids"]), (&11.into(), &10.into()), "{restored}");
    }
    call(&mut client, "DEL {eve}balance");
    assert_fails(restore(&cluster, &place, &["--prefix={eve}balance"]), "only part of the tag");
    cluster.assert_clean();

    // A backup that began before those restores still has the ids that they erased.
    create(&cluster, &later, &["--resume"]).unwrap();
    let target = crate::second_cluster(1);
    restore(&target, &later, &[]).unwrap();
    ACCOUNTS.iter().for_each(|account| assert_exact_after_resending(&mut target.client(), account, 30));
}

#[test]
fn an_unfinished_restore_is_refused_to_clients_through_splits_moves_and_restarts_and_holds_up_a_merge() {
    let (scratch, source) = (tempfile::tempdir().unwrap(), bank());
    let [place, other] = ["backup", "other"].map(|name| scratch.path().join(name));
    ACCOUNTS.iter().for_each(|account| pay(&mut source.client(), account, 0..10));
    create(&source, &place, &[]).unwrap();
    drop(source);

    let mut target = cluster(1, &[]);
    assert_eq!(restore(&target, &place, &["--share=1/3"]).unwrap()["ranges_left"], 2);
    let assert_all_closed =
        |target: &Cluster| ACCOUNTS.iter().for_each(|account| assert_closed(&mut target.client(), account));
    assert_all_closed(&target);
    wait_for_health(&target, "restore-unfinished", true);
    assert_fails(create(&target, &other, &[]), "--give-up");
    assert!(
        matches!(target.client().call(&["SNAPSHOT", "CREATE"]), Ok(Reply::Error(it)) if it.contains("restore"))
    );

    target.enact("split {c}");
    target.wait_for_status("the range splits", |status| status.ranges == 2);
    assert_all_closed(&target);
    let drained = target.locate("{eve}").leader.unwrap();
    target.enact(&format!("drain {drained}"));
    target.wait_for_status("the copies move", |it| {
        it.nodes.iter().any(|it| it.name == drained && it.copies == 0)
    });
    assert_all_closed(&target);
    target.enact("merge ! --through ~");
    let nodes: Vec<_> = target.status().nodes.into_iter().map(|node| node.name).collect();
    target.kill(&nodes);
    target.restart(&nodes);
    assert_all_closed(&target);
    assert_eq!(target.status().ranges, 2);

    let resumed = restore(&target, &place, &["--resume"]).unwrap();
    assert_eq!((&resumed["finished"], &resumed["keys"]), (&true.into(), &22.into()), "{resumed}");
    target.wait_for_status("the ranges merge", |status| status.ranges == 1);
    ACCOUNTS.iter().for_each(|account| assert_exact_after_resending(&mut target.client(), account, 15));
    wait_for_health(&target, "restore-unfinished", false);
    create(&target, &other, &[]).unwrap();
}

#[test]
fn a_restore_that_is_given_up_leaves_neither_keys_nor_ids_and_touches_nothing_else() {
    let cluster = bank();
    let (place, mut client) =
        (cluster.scratch().join("backup"), log_in(&cluster, "admin", &["--delete-spans"]));
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 0..10));
    create(&cluster, &place, &[]).unwrap();
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 10..20));
    let expected = contents(&cluster);
    let give_up = || cluster.ask::<Value>(&["restore", "--give-up"]);
    assert_fails(give_up(), "no restore");

    // After giving up, an operator may restore again or have every payment sent again.
    for restores_again in [true, false] {
        ACCOUNTS[..2].iter().for_each(|account| purge(&mut client, account));
        assert_eq!(restore(&cluster, &place, &["--end={c}", "--share=1/2"]).unwrap()["finished"], false);
        ACCOUNTS[..2].iter().for_each(|account| assert_closed(&mut client, account));
        assert_eq!(balance(&mut client, "{eve}"), 20);
        assert_fails(restore(&cluster, &place, &["--prefix={bob}"]), "--give-up");

        assert_eq!(give_up().unwrap()["restores"][0]["outcome"], "erased");
        assert_eq!(call(&mut client, "RANGE { {c}"), Reply::Array(Vec::new()));
        assert_fails(restore(&cluster, &place, &["--end={c}", "--resume"]), "no unfinished restore");
        if restores_again {
            restore(&cluster, &place, &["--end={c}"]).unwrap();
        }
        ACCOUNTS.iter().for_each(|account| assert_exact_after_resending(&mut client, account, 20));
        assert!(contents(&cluster) == expected);
    }
    cluster.assert_clean();
}

#[test]
fn a_restore_may_be_killed_at_any_point() {
    const ROUNDS: u32 = 24;
    let cluster = bank();
    let (place, mut client) =
        (cluster.scratch().join("backup"), log_in(&cluster, "admin", &["--delete-spans"]));
    ACCOUNTS.iter().for_each(|account| pay(&mut client, account, 0..10));
    create(&cluster, &place, &[]).unwrap();
    let digest = digest_of(&place);
    let begin = ["restore", "--from", text(&place), "--digest", &digest, "--start={", "--parallel=1"];
    let whole = |client: &mut Client| call(client, "RANGE { |");
    let restored = whole(&mut client);

    // Each round kills a little later after the first keys have closed.
    let mut kills = 0;
    for round in 0..ROUNDS {
        ACCOUNTS.iter().for_each(|account| assert_exact_after_resending(&mut client, account, 20));
        ACCOUNTS.iter().for_each(|account| purge(&mut client, account));
        let (mut group, mut command) = (Group::default(), Command::new(program("countersign")));
        group.start(command.args(begin).args(["--dir", text(cluster.dir())]));
        let is_empty =
            |client: &mut Client| client.call(&["RANGE", "{", "|"]).unwrap() == Reply::Array(Vec::new());
        let started = Instant::now();
        while is_empty(&mut client) {
            assert!(started.elapsed() < PATIENCE, "the restore never began");
        }
        std::thread::sleep(Duration::from_millis((round * round / 4).into()));
        drop(group);
        let seen = client.call(&["RANGE", "{", "|"]).unwrap();
        assert!(seen == restored || seen.is_unavailable(), "round {round} showed {seen:?}");
        kills += u32::from(seen != restored);

        // A step that was under way at the kill may still end the restore, so these may find nothing to do.
        if round % 2 == 0 {
            cluster.run(&[&begin[..], &["--resume"]].concat());
        } else {
            cluster.run(&["restore", "--give-up"]);
            if is_empty(&mut client) {
                crate::assert_done(cluster.run(&begin));
            }
        }
        assert!(whole(&mut client) == restored, "round {round}");
    }
    ACCOUNTS.iter().for_each(|account| assert_exact_after_resending(&mut client, account, 20));
    assert!(kills > 0, "every restore had ended before it was killed");
    cluster.assert_clean();
}

#[test]
fn a_restore_counts_what_it_restored_and_nothing_is_an_error() {
    let cluster = cluster(4, &[]);
    let (place, mut client) =
        (cluster.scratch().join("backup"), log_in(&cluster, "admin", &["--delete-spans"]));
    call(&mut client, "MSET {ann}a 12 {ann}b 345");
    call(&mut client, "SET other 1");
    create(&cluster, &place, &[]).unwrap();
    purge(&mut client, "{ann}");
    for slip in [&["--prefix={anne}"][..], &["--prefix={ann}x"], &["--end=0", "--share=1/2"]] {
        assert_fails(restore(&cluster, &place, slip), "the backup has no key");
    }
    assert_fails(restore(&cluster, &place, &["--prefix={*}a"]), "stands for any tag");
    let restored = restore(&cluster, &place, &["--prefix={ann}"]).unwrap();
    assert_eq!(
        ["keys", "ids", "bytes", "ranges"].map(|name| restored[name].as_u64()),
        [2, 0, 17, 1].map(Some)
    );
}

#[test]
fn a_restore_under_a_prefix_leaves_the_ids_that_are_there() {
    let cluster = cluster(1, &[]);
    let (place, mut client) = (cluster.scratch().join("backup"), cluster.client());
    call(&mut client, "SET {ann} 1");
    create(&cluster, &place, &[]).unwrap();
    for (under, key) in [("{old}", "{old}paid"), ("old/", "old/paid")] {
        let payment = format!("ONCE 1 INCRBY {key} 5");
        call(&mut client, &payment);
        call(&mut client, &format!("DEL {key}"));
        restore(&cluster, &place, &["--prefix={ann}", &format!("--under={under}")]).unwrap();
        call(&mut client, &payment);
        assert_eq!(call(&mut client, &format!("GET {key}")), Reply::Nil, "{key} was paid twice");
    }
}
