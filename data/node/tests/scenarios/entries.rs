//! An entry has the same effect on every copy: as leader, ahead of its commit, catching up, and in a replay.

use countersign_rules::{Entry, OperatorSplit, Unpin};
use countersign_types::command::{Command, Item, Mark, Op, Reply, Route, Step, StepKind, Value, Write};
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::restore::{Restore, RestoreId, RestoreStep, Stage};
use countersign_types::snapshot::{Manage, Managed, Owner, SnapshotId};
use countersign_types::wire::image::Piece;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Bytes, Message, ProcessId, Role, Span};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::cluster::{Cluster, FIRST, bytes, found};
use crate::transactions::{await_no_locks, first_router, is_finish, stop_at};

/// Its logs are so long that a copy which falls behind needs no image.
fn with_long_logs() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.log_bytes = 64 << 20;
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
    cluster.settle();
    cluster
}

fn span(start: &str, end: &str) -> Span {
    Span { start: bytes(start), end: Some(bytes(end)) }
}

fn advance(span: Span, from: &[Option<Stage>], to: Option<Stage>) -> Command {
    let restore = Restore::default().into();
    Command::Restore(RestoreStep::Advance { restore, span, from: from.into(), to }.into())
}

fn create() -> Command {
    Command::Snapshots(Manage::Create { life_ms: 60_000, owner: Owner::default() }.into())
}

fn created(reply: &Reply) -> Option<SnapshotId> {
    let Reply::Snapshots(managed) = reply else { return None };
    if let Managed::Created(id, _) = **managed { Some(id) } else { None }
}

fn leader(cluster: &Cluster) -> ProcessId {
    cluster.voters().into_iter().find(|&node| cluster.copy(node, FIRST).is_some_and(|it| it.leads)).unwrap()
}

/// A copy reports each result that is not its leader's, so the reports also cover whatever has been overwritten since.
#[track_caller]
fn assert_copies_are_alike(cluster: &mut Cluster, context: &str) {
    let nodes = cluster.with_role(Role::Node);
    let has_differed = |it: &Cluster| it.reported.contains(&Kind::AnswersDiffer);
    cluster.run_until("every copy applied all of its range's log", |it| {
        let is_level = |range| {
            let ends = nodes.iter().map(|&node| it.copy(node, range).map(|copy| [copy.applied, copy.last]));
            let ends = ends.collect::<Option<Vec<_>>>().unwrap_or_default().concat();
            !ends.is_empty() && ends.iter().all(|end| *end == ends[0])
        };
        has_differed(it) || (it.map().orders().len() == 0 && it.map().ranges().all(is_level))
    });
    assert!(
        !has_differed(cluster) && !cluster.reported.contains(&Kind::CopyDiverged),
        "{context}: {:?}",
        cluster.details
    );
    for range in Vec::from_iter(cluster.map().ranges()) {
        let held = |&node: &ProcessId| {
            let (node, mut rows) = (cluster.node_mut(node), Vec::new());
            let summary = node.summary(range).unwrap().clone();
            for space in countersign_kv::SPACES {
                let span = countersign_kv::span_in(space, &summary.shape.span);
                let mut add = |key: &[u8], value: Option<&[u8]>| {
                    rows.extend(value.map(|value| (space, [key, value].map(Bytes::copy_from_slice))));
                    true
                };
                node.store_mut().scan(space, &span, false, &mut add).unwrap();
            }
            (rows, Piece { summary: Some(summary), ..Piece::default() }.contents_hash())
        };
        let held = Vec::from_iter(nodes.iter().map(held));
        held.iter().for_each(|it| assert_eq!(*it, held[0], "{context}: range {range}"));
    }
}

#[test]
fn a_copy_that_catches_up_across_a_split_runs_a_purge_beside_keys_that_were_closed_before_it() {
    let mut cluster = with_long_logs();
    cluster.write("c");
    cluster.ask(0, advance(span("m", "n"), &[None], Some(Stage::Writing))).unwrap();
    cluster.run(2_000);
    let laggard = cluster.voters().into_iter().find(|&node| node != leader(&cluster)).unwrap();
    cluster.lose(move |sent| sent.touches(laggard) && matches!(sent.message, Message::Replica(_)));
    cluster.split("k");
    cluster.ask(0, advance(span("m", "n"), &[Some(Stage::Writing)], None)).unwrap();
    cluster.ask(0, Command::Purge { span: span("b", "z") }).unwrap();
    assert_eq!(cluster.ask(0, Command::One(Op::Get { key: bytes("c") })), Ok(Reply::One(Value::Nil)));
    cluster.heal();
    assert_copies_are_alike(&mut cluster, "after the purge");
}

#[test]
fn a_purge_right_behind_a_lock_keeps_the_locked_keys_value_for_a_snapshot() {
    let mut cluster = with_long_logs();
    cluster.write("{a}open");
    let id = created(&cluster.ask(0, create()).unwrap()).unwrap();
    let steps = vec![
        Step { key: bytes("{a}open"), kind: StepKind::Exists },
        Step { key: bytes("{z}fees"), kind: StepKind::Add { delta: 1, floor: None } },
    ];
    let finish = stop_at(&mut cluster, Command::One(Write::Steps { steps }.into()), is_finish);
    cluster.await_result(0).unwrap();
    cluster.submit_command(0, Command::Purge { span: Span::prefixed(b"{a}") });
    cluster.run(5 * TICK_MS);

    // The entry that frees the lock is still unapplied when the purge has its listing.
    cluster.slow_logs.insert(leader(&cluster));
    cluster.deliver_again(&[finish]);
    cluster.run(2 * TICK_MS);
    cluster.slow_logs.clear();
    cluster.heal();
    cluster.await_result(0).unwrap();
    assert_copies_are_alike(&mut cluster, "after the purge");
    assert_eq!(
        cluster.ask(0, Command::One(Op::Get { key: bytes("{a}open") }).at(Some(id))),
        found("{a}open")
    );
}

#[test]
fn a_deposed_leader_judges_later_entries_by_the_keys_that_its_own_last_one_opens() {
    let mut cluster = with_long_logs();
    cluster.ask(0, advance(span("m", "n"), &[None], Some(Stage::Writing))).unwrap();
    let deposed = leader(&cluster);
    let last = cluster.copy(deposed, FIRST).unwrap().last;
    cluster.lose(move |sent| sent.to == deposed && matches!(sent.message, Message::Replica(_)));
    cluster.submit_command(0, advance(span("m", "n"), &[Some(Stage::Writing)], None));
    cluster.run_until("all had the step", |it| {
        it.voters().iter().all(|&node| it.copy(node, FIRST).unwrap().last > last)
    });
    cluster.paused.extend([deposed, first_router(&cluster)]);
    cluster.run_until("another led", |it| {
        it.voters().iter().any(|&node| node != deposed && it.copy(node, FIRST).unwrap().leads)
    });
    // It hears that its step is committed only together with the write.
    cluster.paused.remove(&deposed);
    cluster.lose(move |sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        let is_bare = |body| matches!(body, Body::Raft(RaftMessage::Append(it)) if it.entries.is_empty());
        sent.to == deposed && notes.iter().any(|note| is_bare(note.body))
    });
    cluster.ask(1, Command::One(Op::Set { key: bytes("m"), value: bytes("m") })).unwrap();
    cluster.heal();
    assert_copies_are_alike(&mut cluster, "after the write");
}

/// Draws commands of every kind for a few keys, so that they keep meeting.
struct Mix {
    random: Xoshiro256PlusPlus,
    snapshots: Vec<SnapshotId>,
    mark: Option<Mark>,
}

impl Mix {
    const TAGS: [&str; 6] = ["{a}", "{b}", "{c}", "{d}", "{e}", "{f}"];
    const WATCHED: &str = "{a}0";

    fn tag(&mut self) -> &'static str {
        Self::TAGS.choose(&mut self.random).unwrap()
    }

    fn key(&mut self) -> Bytes {
        bytes(&format!("{}{}", self.tag(), self.random.random_range(0..2)))
    }

    fn number(&mut self) -> Bytes {
        bytes(&self.random.random_range(0..50).to_string())
    }

    fn step(&mut self) -> Step {
        let kind = match self.random.random_range(0..6) {
            0 | 1 => StepKind::Exists,
            2 => StepKind::Add { delta: 1, floor: None },
            3 => StepKind::Adjust { delta: -9, floor: Some(0) },
            4 => StepKind::Set(self.number()),
            _ => StepKind::Delete,
        };
        Step { key: self.key(), kind }
    }

    fn restore(&mut self) -> Command {
        let (tag, id) = (self.tag(), self.random.random_bool(0.5).then(|| self.number()));
        let closed = [Some(Stage::Writing), Some(Stage::Erasing)];
        match self.random.random_range(0..5) {
            0 => advance(Span::prefixed(tag.as_bytes()), &[None], closed[0]),
            1 => advance(Span::prefixed(tag.as_bytes()), &closed, closed[1]),
            2 => advance(span(tag, "~"), &closed, None),
            3 => {
                let item = Item { key: self.key(), id: None, value: Some(self.number()) };
                Command::Restore(RestoreStep::Load(RestoreId::default(), vec![item]).into())
            }
            _ => {
                let item = Item { key: if id.is_some() { bytes(tag) } else { self.key() }, id, value: None };
                Command::Restore(RestoreStep::Erase(RestoreId::default(), vec![item]).into())
            }
        }
    }

    fn command(&mut self) -> Command {
        let steps = Write::Steps { steps: vec![self.step(), self.step()] };
        match self.random.random_range(0..40) {
            0..12 => Command::One(Op::Set { key: self.key(), value: self.number() }),
            12..20 => Command::One(steps.into()),
            20..24 => Command::One(Op::Once { id: self.number(), write: steps.into() }),
            24..26 => Command::One(Op::GetMany { keys: vec![self.key(), self.key()] }),
            26 => Command::One(Write::Delete { keys: vec![self.key(), self.key()] }.into()),
            27 if let Some(mark) = self.mark => {
                let set = Op::Set { key: bytes("{a}1"), value: self.number() };
                Command::transaction(vec![(bytes(Self::WATCHED), mark)], vec![set])
            }
            27 | 28 => Command::Watch { keys: vec![bytes(Self::WATCHED)] },
            29..33 => Command::Purge { span: span(self.tag(), "~") },
            33 if let Some(id) = self.snapshots.pop() => Command::Snapshots(Manage::Drop(id).into()),
            33..36 => create(),
            _ => self.restore(),
        }
    }

    /// They come together, and at times behind a slow disk, so that many entries are unapplied at once.
    fn send_some(&mut self, cluster: &mut Cluster) {
        let count = self.random.random_range(1..16);
        for _ in 0..count {
            cluster.submit_command(0, self.command());
            if self.random.random_bool(0.3) {
                let nodes = cluster.with_role(Role::Node).into_iter();
                cluster.slow_logs = nodes.filter(|_| self.random.random_bool(0.4)).collect();
                cluster.run(TICK_MS);
            }
        }
        cluster.slow_logs.clear();
        for reply in (0..count).filter_map(|_| cluster.await_result(0).ok()) {
            self.snapshots.extend(created(&reply));
            self.mark = if let Reply::Mark(mark) = reply { Some(mark) } else { self.mark };
        }
    }

    fn split_or_merge(&mut self, cluster: &mut Cluster) {
        let (at, map) = (bytes(self.tag()), cluster.map());
        let range = map.route(Route::At(&at));
        let split = OperatorSplit { range, version: map.version(range).unwrap(), at };
        let entry = match self.random.random_bool(0.8) {
            true => Entry::Split(cluster.keys.endorse(split)),
            false => Entry::Unpin(cluster.keys.endorse(Unpin { ranges: map.ranges().collect() })),
        };
        cluster.decide(&entry);
        cluster.run(200);
    }
}

#[test]
fn copies_end_alike_whichever_way_each_came_by_a_mix_of_all_entries() {
    for seed in 0..24 {
        let mut cluster = with_long_logs();
        let mut mix =
            Mix { random: Xoshiro256PlusPlus::seed_from_u64(seed), snapshots: Vec::new(), mark: None };
        for round in 0..5 {
            let odd = *cluster.with_role(Role::Node).choose(&mut mix.random).unwrap();
            match mix.random.random_range(0..4) {
                0 => cluster.disk(odd).set_cold(true),
                1 => {}
                _ => cluster.lose(move |sent| sent.touches(odd)),
            }
            for _ in 0..6 {
                mix.send_some(&mut cluster);
                if mix.random.random_bool(0.2) {
                    mix.split_or_merge(&mut cluster);
                }
            }
            cluster.disk(odd).set_cold(false);
            cluster.heal();
            assert_copies_are_alike(&mut cluster, &format!("seed {seed}, round {round}"));
            cluster.restart(*cluster.with_role(Role::Node).choose(&mut mix.random).unwrap());
            cluster.run(mix.random.random_range(1_000..8_000));
            await_no_locks(&mut cluster);
            assert_copies_are_alike(&mut cluster, &format!("seed {seed}, replay {round}"));
        }
    }
}
