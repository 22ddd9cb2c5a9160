//! `ONCE` ids last for their whole period, through a long backup, a long restore and a cut of `keep_once`.

use countersign_kv::backup::undated;
use countersign_types::command::{Command, Export, Item, Op, Reply, Value, Write};
use countersign_types::restore::{Restore, RestoreStep, Stage};
use countersign_types::snapshot::{LEASE_MS, Manage, Managed, Owner, SnapshotId};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Millis, Span};

use crate::cluster::{Cluster, FIRST, bytes};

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
        Ok(Reply::Piece(piece)) => piece.items,
        other => panic!("{other:?}"),
    }
}

fn ids(cluster: &mut Cluster, at: Option<SnapshotId>) -> Vec<String> {
    export(cluster, at).into_iter().filter_map(|item| Some(item.id?.escape_ascii().to_string())).collect()
}

fn begin_backup(cluster: &mut Cluster) -> SnapshotId {
    let create = Command::Snapshots(Manage::Create { life_ms: LEASE_MS, owner: Owner::BACKUP }.into());
    let Ok(Reply::Snapshots(created)) = cluster.ask(0, create) else { panic!("no snapshot") };
    let Managed::Created(snapshot, _) = *created else { panic!("{created:?}") };
    snapshot
}

fn restart_leader(cluster: &mut Cluster) {
    let leads = |node: &_| cluster.copy(*node, FIRST).unwrap().leads;
    let leader = cluster.voters().into_iter().find(leads).unwrap();
    cluster.restart(leader);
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
fn a_restored_ids_period_begins_when_its_keys_are_opened() {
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
    pay(&mut cluster, "{b}", "beside");
    cluster.run(3 * LIFE_MS);
    assert_eq!(ids(&mut cluster, None), ["restored"]);

    cluster.ask(0, advance(Some(Stage::Writing), None)).unwrap();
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
