//! `ONCE` ids last for their whole period and no longer, whatever backups, restores, snapshots and amendments there are.

use countersign_kv::backup::undated;
use countersign_types::command::{Command, Export, Item, Op, Reply, Value, Write};
use countersign_types::disk::Space;
use countersign_types::restore::{Followed, Restore, RestoreStep, Stage};
use countersign_types::snapshot::{
    LEASE_MS, MAX_OPEN, Manage, Managed, Owner, Phase, RangeStep, Refusal, SnapshotId,
};
use countersign_types::wire::replica::{Body, Cursor, ReplicaMessage};
use countersign_types::{Message, Millis, ProcessId, RulesVersion, Span};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};

const LIFE_MS: Millis = 20_000;

fn keeping_ids_for(life_ms: Millis) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.once_ms = life_ms);
    cluster
}

/// Returns the account's balance as that payment left it.
fn pay(cluster: &mut Cluster, account: &str, id: &str) -> i64 {
    let write = Write::Adjust { key: bytes(account), delta: 1, floor: None, records: Vec::new() }.into();
    match cluster.ask(0, Command::One(Op::Once { id: bytes(id), write })) {
        Ok(Reply::One(Value::Integer(sum))) => sum,
        other => panic!("{other:?}"),
    }
}

fn export(cluster: &mut Cluster, at: Option<SnapshotId>) -> Vec<Item> {
    let export = Command::Export(Export { span: Span::default(), from: Cursor::START }.into());
    match cluster.ask(0, export.at(at)) {
        Ok(Reply::Piece(piece)) => piece.items.to_vec(),
        other => panic!("{other:?}"),
    }
}

fn ids(cluster: &mut Cluster, at: Option<SnapshotId>) -> Vec<String> {
    export(cluster, at).into_iter().filter_map(|item| Some(item.id?.escape_ascii().to_string())).collect()
}

fn create(cluster: &mut Cluster, life_ms: Millis, owner: Owner) -> Result<SnapshotId, Refusal> {
    match cluster.ask(0, Command::Snapshots(Manage::Create { life_ms, owner }.into())) {
        Ok(Reply::Snapshots(managed)) if let Managed::Created(snapshot, _) = *managed => Ok(snapshot),
        Ok(Reply::Snapshots(ref managed)) if let Managed::Refused(refusal) = &**managed => {
            Err(refusal.clone())
        }
        other => panic!("{other:?}"),
    }
}

fn begin_backup(cluster: &mut Cluster) -> SnapshotId {
    create(cluster, LEASE_MS, Owner::BACKUP).unwrap()
}

/// Returns whether the first range had the snapshot.
fn step(cluster: &mut Cluster, snapshot: SnapshotId, phase: Phase) -> bool {
    let step = Command::Snapshot(RangeStep { span: Span::default(), snapshot, phase }.into());
    matches!(cluster.ask(0, step).unwrap(), Reply::Snapshot(reply) if reply.holds)
}

fn leader(cluster: &Cluster) -> ProcessId {
    cluster.voters().into_iter().find(|&node| cluster.copy(node, FIRST).unwrap().leads).unwrap()
}

fn restart_leader(cluster: &mut Cluster) {
    cluster.restart(leader(cluster));
    cluster.settle();
}

#[test]
fn a_slow_backup_reads_the_ids_of_its_moment_and_holds_back_no_older_ones() {
    let mut cluster = keeping_ids_for(LIFE_MS);
    pay(&mut cluster, "{a}", "early");
    let first = begin_backup(&mut cluster);
    cluster.run(2 * LIFE_MS);
    restart_leader(&mut cluster);
    cluster.run(2 * LIFE_MS);
    assert_eq!(ids(&mut cluster, Some(first)), ["early"]);

    // Ids expire although some backup is always under way.
    pay(&mut cluster, "{a}", "late");
    cluster.run(2 * LIFE_MS);
    pay(&mut cluster, "{a}", "last");
    let second = begin_backup(&mut cluster);
    cluster.ask(0, Command::Snapshots(Manage::Drop(first).into())).unwrap();
    cluster.run(2 * LIFE_MS);
    assert_eq!(ids(&mut cluster, Some(second)), ["last"]);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

#[test]
fn a_copy_that_gets_a_split_and_the_end_of_ids_together_ends_them_as_the_others_did() {
    let mut cluster = keeping_ids_for(LIFE_MS);
    pay(&mut cluster, "{a}", "id");
    let (restore, span) = (Restore::default().into(), Span::prefixed(b"{z}"));
    let close = RestoreStep::Advance { restore, span, from: vec![None], to: Some(Stage::Checking) };
    cluster.ask(0, Command::Restore(close.into())).unwrap();
    let behind = cluster.voters().into_iter().find(|&node| node != leader(&cluster)).unwrap();
    // A pass begins, and waits for its permit. No tick may follow the split, since a copy applies all before a tick.
    let asks = |sent: &Sent, is_it: fn(&Body) -> bool| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        notes.iter().any(|note| is_it(&note.body))
    };
    cluster.lose(move |sent| asks(sent, |body| matches!(body, Body::AskOutlived(_))));
    // After a split, copies allow for one tick of the first charter's size.
    cluster.run(2 * LIFE_MS + 72 * 3_600_000 / 64);
    let is_withheld = |body: &Body| matches!(body, Body::AskOutlived(_) | Body::AskElapsed(_));
    cluster.lose(move |sent| sent.touches(behind) || asks(sent, is_withheld));
    cluster.split("{m}");
    cluster.lose(move |sent| sent.touches(behind) || asks(sent, |body| matches!(body, Body::AskElapsed(_))));
    let has_ended = |cluster: &Cluster, node| cluster.disk(node).contents(Space::Once).is_empty();
    cluster.run_until("the id's end", |it| it.voters().into_iter().any(|node| has_ended(it, node)));
    cluster.heal();
    cluster.run(LIFE_MS / 4);
    assert!(has_ended(&cluster, behind));
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

/// Loads one payment to `{a}`, and returns the command that opens its keys.
fn restoring_an_id() -> (Cluster, Command) {
    let mut source = Cluster::new(3, 1);
    assert_eq!(pay(&mut source, "{a}", "restored"), 1);
    let items = export(&mut source, None);

    let mut cluster = keeping_ids_for(LIFE_MS);
    let (restore, span) = (Box::new(Restore::default()), Span::prefixed(b"{a}"));
    let advance = |from, to| {
        let step =
            RestoreStep::Advance { restore: restore.clone(), span: span.clone(), from: vec![from], to };
        Command::Restore(step.into())
    };
    cluster.ask(0, advance(None, Some(Stage::Writing))).unwrap();
    for item in items {
        let load = Command::Restore(RestoreStep::Load(restore.id, vec![undated(item)]).into());
        assert_eq!(cluster.ask(0, load), Ok(Reply::One(Value::Integer(1))));
    }
    (cluster, advance(Some(Stage::Writing), None))
}

#[test]
fn a_restored_id_expires_although_every_pass_meets_an_expired_one_before_it() {
    let (mut cluster, open) = restoring_an_id();
    let pay_for = |cluster: &mut Cluster, lives: Millis| {
        for _ in 0..lives * LIFE_MS / 200 {
            pay(cluster, "{0}", &cluster.now_ms().to_string());
            cluster.run(200);
        }
    };
    pay_for(&mut cluster, 2);
    cluster.ask(0, open).unwrap();
    assert_eq!(pay(&mut cluster, "{a}", "restored"), 1);
    pay_for(&mut cluster, 2);
    assert_eq!(pay(&mut cluster, "{a}", "restored"), 2);
}

#[test]
fn a_restored_ids_period_begins_when_its_keys_are_opened() {
    let (mut cluster, open) = restoring_an_id();
    pay(&mut cluster, "{b}", "beside");
    cluster.run(3 * LIFE_MS);
    assert_eq!(ids(&mut cluster, None), ["restored"]);

    cluster.ask(0, open).unwrap();
    let opened_ms = cluster.now_ms();
    restart_leader(&mut cluster);
    while cluster.now_ms() + 1000 < opened_ms + LIFE_MS {
        cluster.run(1000);
        assert_eq!(pay(&mut cluster, "{a}", "restored"), 1);
    }
    cluster.run(LIFE_MS);
    assert_eq!(pay(&mut cluster, "{a}", "restored"), 2);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

/// Takes the keys of [`restoring_an_id`] to the stage of a standby that has the feed until now, or else opens them.
fn follow(cluster: &mut Cluster, is_promoted: bool) {
    let followed =
        Followed { run: 0, begun: 0, manifest: 0, records: 0, hash: 0, time_ms: cluster.now.unix_ms };
    let (stage, span) = (Some(Stage::Following(followed)), Span::prefixed(b"{a}"));
    let (from, to) = (vec![Some(Stage::Writing), stage], stage.filter(|_| !is_promoted));
    let step = RestoreStep::Advance { restore: Default::default(), span, from, to };
    cluster.ask(0, Command::Restore(step.into())).unwrap();
}

#[test]
fn a_standbys_id_outlasts_the_wait_for_its_promotion_by_a_whole_period() {
    let (mut cluster, _) = restoring_an_id();
    follow(&mut cluster, false);
    cluster.run(3 * LIFE_MS);
    follow(&mut cluster, true);
    for _ in 1..LIFE_MS / 1000 {
        assert_eq!(pay(&mut cluster, "{a}", "restored"), 1);
        cluster.run(900);
    }
    cluster.run(LIFE_MS);
    assert_eq!(pay(&mut cluster, "{a}", "restored"), 2);
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

#[test]
fn a_standbys_id_outlasts_outages_of_a_first_cluster_that_returns_briefly() {
    let (mut cluster, _) = restoring_an_id();
    follow(&mut cluster, false);
    for outage in 0..4 {
        cluster.run(2 * LIFE_MS);
        if outage == 2 {
            restart_leader(&mut cluster);
        }
        follow(&mut cluster, false);
    }
    cluster.run(LIFE_MS / 2);
    follow(&mut cluster, true);
    assert_eq!(pay(&mut cluster, "{a}", "restored"), 1, "it was paid twice");
}

#[test]
fn a_standbys_id_expires_while_the_feed_goes_on() {
    let (mut cluster, _) = restoring_an_id();
    for second in 0..2 * LIFE_MS / 1000 {
        assert!(second * 1000 >= LIFE_MS || ids(&mut cluster, None) == ["restored"]);
        follow(&mut cluster, false);
        cluster.run(1000);
    }
    assert!(ids(&mut cluster, None).is_empty());
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

#[test]
fn ids_from_just_before_a_large_tick_last_for_the_new_period_after_a_cut() {
    for changes_leader in [false, true] {
        // The clock first moves after 30 s, by as much.
        let (mut cluster, mut paid) = (keeping_ids_for(64 * 60_000), Vec::new());
        for number in 0..33 {
            paid.push((cluster.now_ms(), number.to_string()));
            pay(&mut cluster, "{a}", &number.to_string());
            cluster.run(1000);
        }
        cluster.amend(|charter| charter.limits.once_ms = LIFE_MS);
        if changes_leader {
            restart_leader(&mut cluster);
        }
        for _ in 0..3 * LIFE_MS / 2 / 1000 {
            cluster.run(1000);
            let kept = ids(&mut cluster, None);
            for (at_ms, id) in &paid {
                let age_ms = cluster.now_ms() - at_ms;
                assert!(age_ms > LIFE_MS || kept.contains(id), "{id} is gone after {age_ms} ms");
            }
        }
        assert!(ids(&mut cluster, None).is_empty());
    }
}

#[test]
fn a_leader_that_has_not_heard_of_a_longer_period_ends_no_id_by_the_shorter() {
    let mut cluster = keeping_ids_for(LIFE_MS);
    cluster.run(2 * LIFE_MS);
    let leader = leader(&cluster);
    cluster.lose(move |sent| sent.touches(leader) && matches!(sent.message, Message::Chain(_)));
    cluster.amend(|charter| charter.limits.once_ms = 4 * LIFE_MS);
    cluster.run(2000);
    pay(&mut cluster, "{a}", "id");
    cluster.run(3 * LIFE_MS);
    assert_eq!(ids(&mut cluster, None), ["id"]);
    cluster.heal();
    cluster.run(3 * LIFE_MS);
    assert!(ids(&mut cluster, None).is_empty());
}

#[test]
fn ids_expire_on_time_although_a_short_snapshot_comes_before_each_tick_is_due() {
    const LONG_LIFE_MS: Millis = 64 * 16_000;
    let mut cluster = keeping_ids_for(LONG_LIFE_MS);
    let paid_ms = cluster.now_ms();
    pay(&mut cluster, "{a}", "id");
    while !ids(&mut cluster, None).is_empty() {
        assert!(cluster.now_ms() - paid_ms < LONG_LIFE_MS / 4 * 5, "the id is still kept");
        cluster.run(7000);
        let snapshot = create(&mut cluster, LEASE_MS, Owner::default()).unwrap();
        cluster.run(300);
        assert!(step(&mut cluster, snapshot, Phase::Drop));
    }
    assert!(cluster.now_ms() - paid_ms > LONG_LIFE_MS);
}

/// Unpaced, each range would ask both its followers every 2 s.
#[test]
fn many_ranges_take_turns_to_tick_while_a_snapshot_is_open() {
    const RANGES: usize = 600;
    let mut cluster = Cluster::new(3, RANGES);
    create(&mut cluster, 100_000, Owner::default()).unwrap();
    cluster.run(4_000);
    cluster.history.clear();
    cluster.run(4_000);
    let asked =
        cluster.history.iter().flat_map(bodies).filter(|it| matches!(it, Body::AskElapsed(_))).count();
    assert!((RANGES..3 * RANGES).contains(&asked), "{asked} questions in 4 s");
}

#[test]
fn a_snapshot_ends_on_time_although_its_range_seldom_has_a_turn_to_tick() {
    assert_snapshot_ends_on_time(|_, _| {});
}

#[test]
fn nor_does_listing_it_make_it_last_longer() {
    assert_snapshot_ends_on_time(|cluster, snapshot| _ = step(cluster, snapshot, Phase::List));
}

fn assert_snapshot_ends_on_time(between_turns: impl Fn(&mut Cluster, SnapshotId)) {
    const SNAPSHOT_MS: Millis = 100_000;
    let asks_time = |sent: &Sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        notes.iter().any(|note| matches!(note.body, Body::AskElapsed(_)))
    };
    let mut cluster = Cluster::new(3, 1);
    // Time from before the snapshot must not count against it.
    cluster.run(SNAPSHOT_MS);
    cluster.lose(asks_time);
    let (began_ms, snapshot) =
        (cluster.now_ms(), create(&mut cluster, SNAPSHOT_MS, Owner::default()).unwrap());
    let read = Command::One(Op::Get { key: bytes("k") }).at(Some(snapshot));
    while cluster.ask(0, read.clone()) == Ok(Reply::One(Value::Nil)) {
        assert!(cluster.now_ms() - began_ms < SNAPSHOT_MS / 2 * 3, "it is still open");
        cluster.run(14_000);
        between_turns(&mut cluster, snapshot);
        cluster.heal();
        cluster.run(1000);
        cluster.lose(asks_time);
    }
    assert!(cluster.now_ms() - began_ms > SNAPSHOT_MS);
}

#[test]
fn backups_that_stop_one_after_another_never_end_the_snapshot_of_one_that_runs() {
    let mut cluster = Cluster::new(3, 1);
    let running = begin_backup(&mut cluster);
    let others: Vec<_> = (1..MAX_OPEN).map(|_| begin_backup(&mut cluster)).collect();
    // The others have run a little later than it, and stop.
    for &snapshot in [running].iter().chain(&others) {
        assert!(step(&mut cluster, snapshot, Phase::Renew));
    }
    let stopped_ms = cluster.now_ms();
    while create(&mut cluster, LEASE_MS, Owner::BACKUP).is_err() {
        assert!(cluster.now_ms() - stopped_ms < 20_000, "stopped backups keep a new one out");
        cluster.run(2000);
        assert!(step(&mut cluster, running, Phase::Renew));
    }
    assert!(step(&mut cluster, running, Phase::Renew), "the running backup's snapshot has ended");
}

#[test]
fn a_cut_of_the_period_takes_no_id_from_a_backup_that_is_under_way() {
    let mut cluster = keeping_ids_for(LIFE_MS);
    cluster.run(2 * LIFE_MS);
    pay(&mut cluster, "{a}", "id");
    cluster.run(LIFE_MS / 2);
    let snapshot = begin_backup(&mut cluster);
    cluster.amend(|charter| charter.limits.once_ms = LIFE_MS / 10);
    cluster.run(LIFE_MS);
    assert_eq!(ids(&mut cluster, Some(snapshot)), ["id"]);
    assert!(step(&mut cluster, snapshot, Phase::Drop));
    cluster.run(LIFE_MS / 4);
    assert!(ids(&mut cluster, None).is_empty());
}

#[test]
fn a_range_that_keeps_absorbing_its_neighbours_loses_no_time() {
    const TICK_MS: Millis = 10_000;
    let mut cluster = keeping_ids_for(64 * TICK_MS);
    while cluster.now_ms() < 10 * TICK_MS {
        cluster.split("~");
        cluster.settle();
        cluster.order_merge();
        cluster.settle();
    }
    let clock_ms = |body| if let Body::AskElapsed(asked) = body { Some(asked.from.ms()) } else { None };
    let reached_ms = cluster.history.iter().flat_map(bodies).filter_map(clock_ms).max().unwrap();
    assert!((cluster.now_ms() - 2 * TICK_MS..cluster.now_ms()).contains(&reached_ms), "{reached_ms}");
}

#[test]
fn a_merge_keeps_a_backups_earlier_moment_and_under_earlier_rules_waits_for_its_end() {
    let stops_lower_clock = |sent: &Sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        notes.iter().any(|note| note.range == FIRST && matches!(note.body, Body::AskElapsed(_)))
    };
    for rules in [RulesVersion::V3, RulesVersion::V4] {
        let mut cluster = Cluster::under(rules, 3, 2);
        ["a", "z"].into_iter().for_each(|key| cluster.write(key));
        // The clocks tick often while a snapshot is open, and must get far enough to be set back.
        create(&mut cluster, 90_000, Owner::default()).unwrap();
        cluster.run(120_000);
        let snapshot = begin_backup(&mut cluster);
        let age_ms = |cluster: &mut Cluster, key| {
            let step = RangeStep { span: Span::prefixed(key), snapshot, phase: Phase::List };
            match cluster.ask(0, Command::Snapshot(step.into())) {
                Ok(Reply::Snapshot(reply)) => reply.open.last().unwrap().age_ms,
                other => panic!("{other:?}"),
            }
        };
        cluster.lose(stops_lower_clock);
        cluster.run(60_000);
        let [lower_ms, upper_ms] = [b"a", b"z"].map(|key| age_ms(&mut cluster, key));
        assert!(lower_ms < upper_ms);

        cluster.order_merge();
        cluster.run(2_000);
        assert_eq!(cluster.map().range_count(), if rules == RulesVersion::V4 { 1 } else { 2 });
        assert!(age_ms(&mut cluster, b"z") >= upper_ms, "rules {rules}");
        cluster.heal();
        cluster.ask(0, Command::Snapshots(Manage::Drop(snapshot).into())).unwrap();
        cluster.run_until("they merged", |it| it.map().range_count() == 1);
    }
}

#[test]
fn a_copy_that_gets_a_split_and_a_snapshot_together_opens_it_as_the_others_did() {
    let mut cluster = Cluster::new(3, 1);
    pay(&mut cluster, "{a}", "id");
    let (restore, span) = (Restore::default().into(), Span::prefixed(b"{z}"));
    let close = RestoreStep::Advance { restore, span, from: vec![None], to: Some(Stage::Checking) };
    cluster.ask(0, Command::Restore(close.into())).unwrap();
    let behind = cluster.voters().into_iter().find(|&node| node != leader(&cluster)).unwrap();
    // No tick may follow the split, since a copy applies all before a tick.
    let asks_for_tick = |sent: &Sent| bodies(sent).iter().any(|body| matches!(body, Body::AskElapsed(_)));
    cluster.lose(move |sent| sent.touches(behind) || asks_for_tick(sent));
    cluster.split("{m}");
    // The upper range has the closed keys, so only the lower one opens it.
    assert!(create(&mut cluster, LIFE_MS, Owner::BACKUP).is_err());
    cluster.heal();
    cluster.run(5_000);
    assert!(
        cluster.copy(behind, FIRST).unwrap().applied
            >= cluster.copy(leader(&cluster), FIRST).unwrap().applied
    );
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}
