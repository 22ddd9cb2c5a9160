//! A second cluster follows the feed's archive, and is promoted.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use countersign_testkit::{Cluster, Group, Reply, Reservation, Spec, eventually, program};
use countersign_types::Span;
use countersign_types::restore::{Restore, Stage};
use serde_json::Value;

use crate::bucket::{Bucket, Response};
use crate::consumer::{Consumer, listing, replay, unix_ms};
use crate::feed::{on_archive, spell, until};
use crate::ledger::{self, ALL_CENTS, Teller, trial_balance};
use crate::moments::copy_archive;
use crate::one_moment::with_transfers;
use crate::options::{assert_fails, create, restore};
use crate::remains::Stages;
use crate::restores::call;
use crate::{assert_refused, cluster, second_cluster, text};

/// For a switch whose test has no client left on the first cluster.
const UNFENCED: &str = "--allow=unfenced";

/// Returns it with the options that name the archive.
fn standby_of(source: &Cluster) -> (Cluster, [String; 2]) {
    make_standby(source, second_cluster(2))
}

fn make_standby(source: &Cluster, standby: Cluster) -> (Cluster, [String; 2]) {
    let (backup, [feed, signer, end]) = (source.scratch().join("backup"), until(source, "end"));
    assert_fails(standby.ask(&["standby", "promote", &feed, &signer]), "no standby");
    create(source, &backup, &[]).unwrap();
    restore(&standby, &backup, &[&feed, &signer, &end, "--standby"]).unwrap();
    (standby, [feed, signer])
}

fn follower(standby: &Cluster, options: &[String; 2], share: &str) -> Group {
    let (mut group, mut command) = (Group::default(), Command::new(program("countersign")));
    group.start(
        command.args(["standby", "follow", "--share", share, "--dir", text(standby.dir())]).args(options),
    );
    group
}

/// Starts a follower, and waits until the standby has all that has been acknowledged.
fn follow(standby: &Cluster, options: &[String; 2]) -> Group {
    let group = follower(standby, options, "1/1");
    await_present(standby);
    group
}

fn await_present(standby: &Cluster) {
    let now_ms = unix_ms(SystemTime::now());
    eventually("the standby catches up", || {
        let followed_ms = standby.ask::<Value>(&["status"])?["followed_ms"].as_u64();
        (followed_ms > Some(now_ms)).then_some(()).ok_or(format!("it is at {followed_ms:?}"))
    });
}

#[test]
fn a_standby_balances_after_its_primary_is_lost_and_takes_each_missing_payment_once() {
    lose_the_primary(
        |_| second_cluster(2),
        |_, standby, options| {
            drop(follow(standby, options));
            let first = follow(standby, options);
            standby.enact("split {100}");
            let leader = Vec::from_iter(standby.locate("{100}").leader);
            standby.kill(&leader);
            standby.restart(&leader);
            vec![first, follow(standby, options)]
        },
    );
}

#[test]
fn so_does_one_whose_shares_were_killed_run_twice_and_left_at_different_beats() {
    let alike = |spec: &Spec| {
        Cluster::start_with(Spec { arguments: Vec::new(), ..spec.clone() }, Reservation::without_turn, |_| {})
    };
    lose_the_primary(alike, |source, standby, options| {
        let alone = follow(standby, options);
        let [first, second, third] = ["1/3", "2/3", "3/3"].map(|it| follower(standby, options, it));
        await_present(standby);
        drop((alone, first));
        standby.enact("split {101}");
        let [first, twin] = ["1/3", "2/3"].map(|it| follower(standby, options, it));
        await_present(standby);
        drop(third);
        (0..2).for_each(|_| Consumer::new(source).catch_up());
        vec![first, second, twin]
    });
}

/// `start_followers` runs during payments. Its followers are still there at the promotion.
fn lose_the_primary(
    start: impl FnOnce(&Spec) -> Cluster,
    start_followers: impl FnOnce(&Cluster, &mut Cluster, &[String; 2]) -> Vec<Group>,
) {
    let splits = tempfile::NamedTempFile::new().unwrap();
    fs::write(&splits, ledger::split_keys()).unwrap();
    let spec = Spec {
        nodes: 3,
        racks: 3,
        split_keys: Some(splits.path().into()),
        arguments: vec!["--feeders=1".into()],
        ..Spec::default()
    };
    let mut source = Cluster::start(spec.clone());
    Teller::new(source.routers(), 0).open_accounts();
    let (standby, [feed, signer], _followers) =
        with_transfers(&mut source, Teller::pay_until, |source, await_transfers| {
            let (mut standby, options) = make_standby(source, start(&spec));
            let followers = start_followers(source, &mut standby, &options);
            assert!(standby.client().call(&["GET", "{000}balance"]).unwrap().asks_to_try_again());
            // For the standby, the primary is lost here.
            source.kill(&["feeder1"]);
            await_transfers();
            (standby, options, followers)
        });
    let beat =
        standby.ask::<Value>(&["standby", "promote", &feed, &signer, UNFENCED]).unwrap()["until"]["beat"]
            .as_u64();
    assert_fails(standby.ask(&["standby", "follow", &feed, &signer]), "has been promoted");
    source.restart(&["feeder1"]);
    let mut consumer = Consumer::new(&source);
    consumer.catch_up();
    let (held, lacking): (Vec<_>, Vec<_>) =
        consumer.entries.iter().partition(|entry| Some(entry.beat()) <= beat);
    assert!(listing(&standby) == replay(held.iter().copied()), "the standby differs from the feed");
    assert!(listing(&standby) != listing(&source));
    assert_eq!(trial_balance(&Teller::new(standby.routers(), 0).list("")), ALL_CENTS);

    let resent = held.iter().rev().take(300).chain(&lacking);
    let ids =
        Vec::from_iter(resent.filter_map(|entry| entry.text("once")?["pay".len()..].parse::<u64>().ok()));
    thread::scope(|scope| {
        for ids in ids.chunks(ids.len().div_ceil(16)) {
            let mut teller = Teller::new(standby.routers(), 0);
            scope.spawn(move || ids.iter().for_each(|&id| _ = teller.pay(id)));
        }
    });
    assert!(listing(&standby) == listing(&source), "after the payments were sent again");
    standby.assert_clean();
}

#[test]
fn a_planned_switch_loses_nothing_though_a_follower_left_the_ranges_at_different_beats() {
    switch_after_writes_to_one_range("{a}", "{b}");
}

#[test]
fn nor_is_anything_added_twice_if_a_follower_left_the_ranges_at_different_beats_with_the_first_ahead() {
    switch_after_writes_to_one_range("!a", "!b");
}

fn switch_after_writes_to_one_range(to: &str, from: &str) {
    let source = cluster(2, &["--feeders=1"]);
    let ((standby, [feed, signer]), mut consumer) = (standby_of(&source), Consumer::new(&source));
    // These change only one of the standby's two ranges.
    for id in 0..2 {
        call(&mut source.client(), &format!("ONCE {id} ATOMIC ADD {to} 5 ADD {from} -5"));
        consumer.catch_up();
    }
    let bucket = Bucket::default();
    copy_archive(&source, "feed/beats", &bucket);
    let link = bucket.link(|bucket, request| match bucket.answer(request) {
        Response { status: 404, .. } => Response::new(403, ""),
        found => found,
    });
    assert_refused(
        link.run(&standby, &format!("standby follow --feed s3://bucket/feed {signer}")),
        "cannot read beats/",
    );

    let stranger = format!("--feed-signed-by={}", countersign_credentials::generate_key().public());
    assert_fails(standby.ask(&["standby", "promote", &feed, &stranger, UNFENCED]), "not signed by that key");
    call(&mut source.client(), "SET last 1");
    standby
        .ask::<Value>(&["standby", "promote", &feed, &signer, "--after", &spell(SystemTime::now()), UNFENCED])
        .unwrap();
    assert_eq!(listing(&standby), listing(&source));
}

#[test]
fn writes_from_while_the_feed_was_off_leave_a_gap_at_which_everyone_stops() {
    let mut source = cluster(2, &["--feeders=1"]);
    let ((standby, [feed, signer]), mut consumer) = (standby_of(&source), Consumer::new(&source));
    call(&mut source.client(), "SET before 1");
    consumer.catch_up();
    let before = listing(&source);
    source.terminate(&["feeder1"]);
    source.enact("feeders --remove feeder1");
    eventually("every node has dropped its records", || {
        let status = source.ask::<Value>(&["status"])?;
        let is_off = status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .all(|node| node["stats"].get("feed_lag_ms").unwrap().is_null());
        is_off.then_some(()).ok_or(status.to_string())
    });
    call(&mut source.client(), "SET missed 1");
    source.enact("feeders --add feeder1");
    source.restart(&["feeder1"]);

    let mut reader = consumer.connect();
    let refusal = eventually("the gap is archived", || match call(&mut reader, "XRANGE feed: - +") {
        Reply::Error(refusal) if refusal.starts_with("FEEDGONE") => Ok(refusal),
        other => Err(format!("{other:?}")),
    });
    call(&mut source.client(), "SET after 1");
    let beyond = refusal.rsplit(' ').next().unwrap();
    assert!(matches!(call(&mut reader, &format!("XREAD STREAMS feed: {beyond}")), Reply::Array(_)));
    assert_refused(on_archive(&source, "verify", &[]), "gap");
    crate::restores::wait_for_health(&source, "feed-gap", true);
    let options = [&feed, &signer, "--until=end", "--under=old/"];
    assert_fails(restore(&source, &source.scratch().join("backup"), &options), "has a gap");
    assert_fails(standby.ask(&["standby", "follow", &feed, &signer]), "has a gap");
    assert_fails(
        standby.ask(&["standby", "promote", &feed, &signer, "--after", &spell(SystemTime::now()), UNFENCED]),
        "has a gap",
    );
    promote_with_loss(&standby, &feed, &signer);
    assert_eq!(listing(&standby), before);
}

/// Expects a refusal, and then allows the loss that it names.
fn promote_with_loss(standby: &Cluster, feed: &str, signer: &str) {
    let refusal = standby.ask::<Value>(&["standby", "promote", feed, signer, UNFENCED]).unwrap_err();
    let name = refusal.split_whitespace().find(|it| it.starts_with("loss-after-")).expect(&refusal);
    standby.ask::<Value>(&["standby", "promote", feed, signer, "--allow", name, UNFENCED]).unwrap();
}

#[test]
fn a_standby_is_given_up_only_whole_and_on_purpose() {
    let source = cluster(1, &["--feeders=1"]);
    call(&mut source.client(), "SET {bob} 1");
    let (standby, _) = standby_of(&source);
    let some = ["restore", "--give-up", "--prefix={ann}", "--under=old/", "--allow=standby"];
    assert_fails(standby.ask(&some), "is a standby");
    assert_fails(standby.ask(&some[..2]), "--allow standby");
    assert!(standby.client().call(&["GET", "{bob}"]).unwrap().asks_to_try_again());
    standby.ask::<Value>(&["restore", "--give-up", "--allow=standby"]).unwrap();
    assert!(listing(&standby).is_empty());
}

#[test]
fn keys_that_a_rebuild_has_left_following_stop_the_follower_and_are_promoted_at_the_beat_of_the_others() {
    let source = cluster(1, &["--feeders=1"]);
    let ((standby, [feed, signer]), mut consumer) = (standby_of(&source), Consumer::new(&source));
    let stages = Stages::of(&standby);
    let (restore, lower) = (stages.unfinished(), Span { start: "".into(), end: Some("1".into()) });
    let stage = stages.advance(&restore, &lower, &[], None)[0].stage;
    stages.advance(&restore, &lower, &[Some(stage)], None);
    call(&mut source.client(), "INCR {bob}");
    consumer.catch_up();
    let until = format!("--until=beat:{}", consumer.entries.last().unwrap().beat());
    call(&mut source.client(), "INCR {bob}");
    consumer.catch_up();

    assert_fails(standby.ask(&["standby", "follow", &feed, &signer]), "as after a rebuild");
    assert_fails(standby.ask(&["standby", "promote", &feed, &signer]), "give --until");
    assert_fails(standby.ask(&["standby", "promote", &feed, &signer, &until]), "they are now served");
    assert_eq!(call(&mut standby.client(), "INCRBY {bob} 0"), Reply::Integer(1));
}

#[test]
fn neither_a_promotion_nor_a_restore_ends_within_a_restore_of_the_first_cluster() {
    let source = cluster(1, &["--feeders=1"]);
    call(&mut source.client(), "SET {ann} 1");
    let (standby, options) = standby_of(&source);
    let (stages, keys) = (Stages::of(&source), Span::prefixed(b"old/"));
    stages.advance(&Restore::default(), &keys, &[None], Some(Stage::Writing));
    // Only the ranges can tell the promotion what this has read.
    drop(follow(&standby, &options));
    let [feed, signer] = &options;
    let promote = || {
        standby.ask::<Value>(&[
            "standby",
            "promote",
            feed,
            signer,
            "--after",
            &spell(SystemTime::now()),
            UNFENCED,
        ])
    };
    let restore =
        || restore(&source, &source.scratch().join("backup"), &[feed, signer, "--until=end", "--under=~"]);
    assert_fails(promote(), "--allow unfinished-restore");
    assert_fails(restore(), "--allow unfinished-restore");
    let _follower = follow(&standby, &options);
    stages.advance(&Restore::default(), &keys, &[Some(Stage::Writing)], None);
    promote().unwrap();
    restore().unwrap();
}

#[test]
fn a_transaction_that_only_deletes_counts_as_tearable_in_its_cluster_its_standby_and_its_backups() {
    let source = cluster(1, &["--feeders=1"]);
    ["{ann}", "{bob}", "{eve}"]
        .iter()
        .for_each(|key| _ = call(&mut source.client(), &format!("SET {key} 1")));
    let (standby, [feed, signer]) = standby_of(&source);
    call(&mut source.client(), "ONCE 1 DEL {ann} {bob}");
    standby
        .ask::<Value>(&["standby", "promote", &feed, &signer, "--after", &spell(SystemTime::now()), UNFENCED])
        .unwrap();
    let ([before, after], other) =
        (["backup", "later"].map(|it| source.scratch().join(it)), second_cluster(1));
    create(&source, &after, &[]).unwrap();
    assert_fails(restore(&other, &after, &["--prefix={eve}"]), "--allow torn");
    restore(&other, &after, &[]).unwrap();
    for cluster in [&source, &standby, &other] {
        assert_fails(restore(cluster, &before, &["--prefix={ann}"]), "--allow torn");
    }
}

#[test]
fn a_promotion_can_give_up_a_damaged_last_manifest_and_needs_no_old_one() {
    let source = cluster(1, &["--feeders=1"]);
    let mut consumer = Consumer::new(&source);
    consumer.catch_up();
    let (standby, [feed, signer]) = standby_of(&source);
    consumer.catch_up();
    source.terminate(&["feeder1"]);
    let mut manifests = crate::options::files(&source.dir().join("feed/beats"));
    manifests.retain(|it| !text(it).contains('#'));
    [manifests.iter().min(), manifests.iter().max()]
        .iter()
        .for_each(|it| fs::write(it.unwrap(), "damaged").unwrap());
    promote_with_loss(&standby, &feed, &signer);
}

#[test]
fn a_promotion_cannot_give_up_a_beat_of_a_share_that_is_ahead() {
    let source = cluster(1, &["--feeders=1"]);
    let ((standby, options), mut consumer) = (standby_of(&source), Consumer::new(&source));
    consumer.catch_up();
    let pad = hex::encode(Vec::from_iter((0..2_000).flat_map(|_| countersign_credentials::random::<32>())));
    call(&mut source.client(), &format!("ATOMIC ADD !bank -5 ADD {{bob}} 5 SET {{bob}}pad {pad}"));
    consumer.catch_up();
    source.terminate(&["feeder1"]);
    let (stages, bob) = (Stages::of(&standby), Span::prefixed(b"{bob}"));
    let stage = || stages.advance(&stages.unfinished(), &bob, &[], None)[0].stage.followed().unwrap();
    let (first, ahead) = (stage(), follower(&standby, &options, "2/2"));
    eventually("the second share has the payment", || {
        let now = stage();
        (now.time_ms >= consumer.entries.last().unwrap().time().map_or(0, unix_ms))
            .then_some(())
            .ok_or(format!("it has gone from {first:?} to {now:?}"))
    });
    drop(ahead);
    let ([feed, signer], pieces) = (&options, source.dir().join("feed/pieces"));
    fs::rename(&pieces, source.scratch().join("pieces")).unwrap();
    assert!(!is_promoted_as_advised(&standby, feed, signer), "half of the payment is open to clients");
    fs::rename(source.scratch().join("pieces"), &pieces).unwrap();
    standby.ask::<Value>(&["standby", "promote", feed, signer, UNFENCED]).unwrap();
    assert_eq!(listing(&standby), listing(&source));
}

/// Expects a refusal, and then allows whatever that names.
fn is_promoted_as_advised(standby: &Cluster, feed: &str, signer: &str) -> bool {
    let refusal = standby.ask::<Value>(&["standby", "promote", feed, signer, UNFENCED]).unwrap_err();
    let name = refusal.split_whitespace().skip_while(|&it| it != "--allow").nth(1);
    name.is_some_and(|it| {
        standby.ask::<Value>(&["standby", "promote", feed, signer, "--allow", it, UNFENCED]).is_ok()
    })
}

#[test]
#[should_panic = "it stays closed"]
fn known_issue_a_standby_can_be_promoted_without_a_beat_that_only_some_ranges_have() {
    let source = cluster(1, &["--feeders=1"]);
    let ((standby, options), mut consumer) = (standby_of(&source), Consumer::new(&source));
    let (stages, quiet) = (Stages::of(&standby), Span::prefixed(b"~"));
    let restore = stages.unfinished();
    let stage = || stages.advance(&restore, &quiet, &[], None).into_iter().map(|it| it.stage).next().unwrap();
    let first = stage();
    for _ in 0..3 {
        call(&mut source.client(), "INCR {bob}");
        consumer.catch_up();
    }
    let [feed, signer] = &options;
    // This fails only after it has replayed them all.
    let (source_stages, unfinished) = (Stages::of(&source), Span::prefixed(b"old/"));
    source_stages.advance(&Restore::default(), &unfinished, &[None], Some(Stage::Writing));
    let after = spell(SystemTime::now());
    assert_fails(
        standby.ask(&["standby", "promote", feed, signer, "--after", &after, UNFENCED]),
        "unfinished-restore",
    );
    source_stages.advance(&Restore::default(), &unfinished, &[Some(Stage::Writing)], None);
    // As if these keys had not been told how far they are.
    stages.advance(&restore, &quiet, &[Some(stage())], Some(first));
    call(&mut source.client(), "INCR {bob}");
    consumer.catch_up();
    source.terminate(&["feeder1"]);
    let number = first.followed().unwrap().manifest + 1;
    fs::write(source.dir().join(format!("feed/beats/0000/000/{number:03}")), "damaged").unwrap();

    assert!(is_promoted_as_advised(&standby, feed, signer), "it stays closed");
    assert_eq!(listing(&standby), listing(&source));
}

#[test]
#[should_panic = "it stays closed"]
fn known_issue_a_standby_whose_archive_is_lost_can_be_promoted_with_what_it_has() {
    let source = cluster(1, &["--feeders=1"]);
    let (standby, [feed, signer]) = standby_of(&source);
    source.terminate(&["feeder1"]);
    fs::remove_dir_all(source.dir().join("feed/beats")).unwrap();
    assert!(is_promoted_as_advised(&standby, &feed, &signer), "it stays closed");
}

#[test]
fn a_promotion_without_its_archive_gives_nothing_up() {
    let source = cluster(1, &["--feeders=1"]);
    let (standby, [feed, signer]) = standby_of(&source);
    call(&mut source.client(), "INCR {bob}");
    let elsewhere = format!("--feed={}", text(standby.scratch()));
    assert_fails(standby.ask(&["standby", "promote", &elsewhere, &signer]), "is not this standby's archive");
    assert!(!is_promoted_as_advised(&standby, &elsewhere, &signer));
    let after = spell(SystemTime::now());
    standby.ask::<Value>(&["standby", "promote", &feed, &signer, "--after", &after, UNFENCED]).unwrap();
    assert_eq!(listing(&standby), listing(&source));
}

#[test]
fn a_cluster_that_takes_writes_must_be_fenced_before_a_promotion_which_then_lacks_none() {
    let source = cluster(2, &["--feeders=1"]);
    let (standby, [feed, signer]) = standby_of(&source);
    let promote =
        |more: &[&str]| standby.ask::<Value>(&[&["standby", "promote", &feed, &signer], more].concat());
    let (mut client, mut consumer) = (source.client(), Consumer::new(&source));
    call(&mut client, "INCR {ann}");
    // It is not scoped, so that it ends with the cluster if the test fails.
    let payer = thread::spawn(move || {
        let mut paid = 0;
        loop {
            match call(&mut client, &format!("ONCE {paid} ATOMIC ADD {{bob}} 1 ADD !bank -1")) {
                Reply::Error(refusal) => return (paid, refusal),
                _ => paid += 1,
            }
            thread::sleep(Duration::from_millis(5));
        }
    });
    consumer.catch_up();
    assert_fails(promote(&["--after", &spell(SystemTime::now())]), "draft fence");
    assert_fails(promote(&[]), "draft fence");

    source.enact("fence");
    promote(&["--after", &spell(SystemTime::now())]).unwrap();
    let (paid, refusal) = payer.join().unwrap();
    assert!(paid > 0 && refusal.starts_with("FENCED"), "{paid}: {refusal}");
    assert_eq!(call(&mut standby.client(), "INCRBY {bob} 0"), Reply::Integer(paid));
    assert_eq!(listing(&standby), listing(&source));
    crate::restores::wait_for_health(&source, "fenced", true);
    create(&source, &source.scratch().join("last"), &[]).unwrap();

    source.enact("fence --lift");
    eventually("it takes writes again", || match call(&mut source.client(), "SET {ann} 1") {
        Reply::Error(refusal) => Err(refusal),
        _ => Ok(()),
    });
    crate::restores::wait_for_health(&source, "fenced", false);
}

#[test]
fn a_quiet_cluster_stops_a_promotion_until_it_is_fenced_or_gone() {
    for is_fenced in [false, true] {
        let source = cluster(1, &["--feeders=1"]);
        let (standby, [feed, signer]) = standby_of(&source);
        let promote = || standby.ask::<Value>(&["standby", "promote", &feed, &signer]);
        // As if its nodes could not be reached from the standby.
        let (hosts, hidden) = (source.dir().join("feed/hosts"), source.scratch().join("hosts"));
        _ = fs::rename(&hosts, &hidden);
        assert_fails(promote(), "draft fence");
        fs::rename(&hidden, &hosts).unwrap();
        if is_fenced {
            call(&mut source.client(), "INCR {bob}");
            source.enact("fence");
            eventually("it is promoted", promote);
            assert_eq!(listing(&standby), listing(&source));
        } else {
            source.terminate(&["feeder1"]);
            assert_fails(promote(), "draft fence");
            source.kill(&source.with_role("node"));
            promote().unwrap();
        }
    }
}

#[test]
fn a_follower_goes_on_after_a_promotion_that_died_undecided() {
    let source = cluster(1, &["--feeders=1"]);
    let (standby, options) = standby_of(&source);
    let stages = Stages::of(&standby);
    let restore = stages.unfinished();
    for start in ["", "~"] {
        let span = Span { start: start.into(), end: Some(format!("{start}1").into()) };
        let stage = stages.advance(&restore, &span, &[], None)[0].stage;
        let taken = countersign_types::restore::Followed { run: 1 << 63, ..stage.followed().unwrap() };
        stages.advance(&restore, &span, &[Some(stage)], Some(Stage::Following(taken)));
    }
    call(&mut source.client(), "INCR {bob}");
    let _follower = follow(&standby, &options);
    standby.ask::<Value>(&["standby", "promote", &options[0], &options[1], UNFENCED]).unwrap();
    assert_eq!(listing(&standby), listing(&source));
}

#[test]
fn a_follower_ends_when_its_token_expires() {
    let source = cluster(1, &["--feeders=1"]);
    let (standby, [_, signer]) = standby_of(&source);
    Consumer::new(&source).catch_up();
    source.terminate(&["feeder1"]);
    let (bucket, misses) = (Bucket::default(), AtomicU32::new(0));
    copy_archive(&source, "feed/beats", &bucket);
    // Only a follower that is at work asks so often for a manifest that is not there.
    let link = bucket.link(move |bucket, request| match bucket.answer(request) {
        Response { status: 404, .. } if misses.fetch_add(1, Ordering::Relaxed) > 20 => {
            Response::new(400, "<Error><Code>ExpiredToken</Code></Error>")
        }
        answer => answer,
    });
    let ended = link.run(&standby, &format!("standby follow --feed s3://bucket/feed {signer}"));
    assert!(String::from_utf8_lossy(&ended.stderr).contains("following from"), "{ended:?}");
    assert_refused(ended, "ExpiredToken");
}
