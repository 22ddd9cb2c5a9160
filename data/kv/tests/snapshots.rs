//! A snapshot reads as the range stood when it was opened, whatever is written, split or swept since.

use std::collections::BTreeMap;

use countersign_kv::snapshot::{List, epoch_of, list_key, open};
use countersign_kv::{Clock, owns, purge};
use countersign_memory::{MemoryDisk, MemoryStore};
use countersign_types::command::{Command, Effect, Export, Fault, Op, Reply, Value, Write};
use countersign_types::disk::{Rows, Space, Store};
use countersign_types::keys::group;
use countersign_types::snapshot::{LEASE_MS, MAX_LIFE_MS, MAX_OPEN, Owner, Phase, RangeStep, SnapshotId};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span};
use proptest::collection::vec;
use proptest::prelude::*;

const GONE: Reply = Reply::One(Value::Fault(Fault::NoSnapshot));

struct Range {
    disk: MemoryDisk,
    store: MemoryStore,
    bounds: Span,
    now_ms: u64,
    keeping: Option<u64>,
}

impl Range {
    fn new() -> Self {
        let disk = MemoryDisk::new(usize::MAX);
        Self { store: disk.store(), disk, bounds: Span::default(), now_ms: 0, keeping: None }
    }

    fn apply(&mut self, effects: &[Effect]) {
        assert!(
            effects.iter().all(|effect| owns(&self.bounds, effect)),
            "{effects:?} is outside {:?}",
            self.bounds
        );
        countersign_kv::store(effects, (&self.bounds, &mut self.keeping), &mut self.store);
    }

    fn write(&mut self, command: Command) -> Reply {
        let (clock, mut effects) = (
            Clock { now_ms: self.now_ms, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false },
            Vec::new(),
        );
        let reply = countersign_kv::write(&command, &self.bounds, clock, &mut self.store, &mut effects);
        self.apply(&effects);
        reply.unwrap()
    }

    fn set(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.write(Command::One(Op::Set { key: key.into(), value: value.into() }));
    }

    /// Runs one command of a purge, two keys to a piece. Returns whether it was the last.
    fn purge(&mut self, span: &Span) -> bool {
        self.purge_within(span, &self.bounds.clone())
    }

    fn purge_within(&mut self, span: &Span, within: &Span) -> bool {
        let (clock, bounds, mut effects) = (
            Clock { now_ms: self.now_ms, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false },
            &self.bounds,
            Vec::new(),
        );
        let piece = purge::next_piece(span, bounds, 2, &mut self.store).unwrap();
        let reply = purge::run(span, within, clock, piece.as_ref(), &mut self.store, &mut effects);
        assert!(effects.iter().all(|effect| effect.space == Space::Past), "{effects:?}");
        self.apply(&effects);
        let deleted = purge::deleted(span, &self.bounds, &reply.unwrap().expect("the piece is fresh"));
        deleted.map(|span| self.store.delete_span(Space::Data, &span)).is_some()
    }

    fn step(&mut self, id: u128, phase: Phase) -> bool {
        let step = RangeStep { span: self.bounds.clone(), snapshot: SnapshotId(id), phase };
        matches!(self.write(Command::Snapshot(Box::new(step))), Reply::Snapshot(reply) if reply.holds)
    }

    fn open(&mut self, id: u128) -> bool {
        self.open_unkept(id);
        self.step(id, Phase::Keep { life_ms: u64::MAX })
    }

    fn open_unkept(&mut self, id: u128) {
        let clock =
            Clock { now_ms: self.now_ms, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false };
        let effects = open(SnapshotId(id), &self.bounds, clock, &mut self.store).unwrap();
        self.apply(&effects);
    }

    fn read(&mut self, command: Command, at: Option<u128>) -> Reply {
        countersign_kv::read(&command.at(at.map(SnapshotId)), &self.bounds, usize::MAX, &mut self.store)
            .unwrap()
    }

    fn get(&mut self, key: &'static str, at: u128) -> Reply {
        self.read(Command::One(Op::Get { key: key.into() }), Some(at))
    }

    /// What a node does once snapshots are dropped.
    fn sweep(&mut self) {
        let horizon = List::load(&self.bounds, &mut self.store).unwrap().horizon();
        for key in self.disk.contents(Space::Past).into_keys() {
            if epoch_of(&key).is_some_and(|epoch| epoch < horizon) {
                self.store.put(Space::Past, key, None);
            }
        }
    }

    /// Every kind of read, of the keys from `start` on.
    fn everything(&mut self, start: &Bytes, keys: &[Bytes], at: Option<u128>) -> Vec<Reply> {
        let span = Span { start: start.clone(), end: None };
        let page = |reverse, limit| Command::Page { span: span.clone(), reverse, limit, values: true };
        let gets =
            keys.iter().filter(|key| *key >= start).map(|key| Command::One(Op::Get { key: key.clone() }));
        let export = Command::Export(Box::new(Export { span: span.clone(), from: Cursor::START }));
        let reads = [page(false, 2), page(true, 2), page(false, 999), page(true, 999), export];
        reads.into_iter().chain(gets).map(|read| self.read(read, at)).collect()
    }
}

#[derive(Clone, Debug)]
enum Event {
    Set(usize, u8),
    Delete(usize),
    Once(usize, Bytes),
    /// From one key to another, for at most this many commands.
    Purge(usize, usize, usize),
    Open,
    Drop(usize),
    Split,
}

/// Short keys of the bytes that tags and escaping treat specially.
fn key() -> impl Strategy<Value = Bytes> {
    vec(prop::sample::select(&b"\0\x01{}a\xff"[..]), 0..4).prop_map(Bytes::from)
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        8 => (0..12usize, any::<u8>()).prop_map(|(key, value)| Event::Set(key, value)),
        4 => (0..12usize).prop_map(Event::Delete),
        4 => (0..12usize, key()).prop_map(|(key, id)| Event::Once(key, id)),
        3 => (0..12usize, 0..12usize, 1..8usize).prop_map(|(start, end, commands)| Event::Purge(start, end, commands)),
        3 => Just(Event::Open),
        2 => (0..4usize).prop_map(Event::Drop),
        1 => Just(Event::Split),
    ]
}

proptest! {
    #[test]
    fn every_open_snapshot_reads_as_its_moment_did(keys in vec(key(), 12), events in vec(event(), 0..50)) {
        let (mut range, mut moments) = (Range::new(), BTreeMap::new());
        let upper = Span { start: Bytes::copy_from_slice(group(&keys[0])), end: None };
        for (id, event) in (0..).zip(events) {
            let owned = |at: usize| if range.bounds.contains(&keys[at]) { keys[at].clone() } else { keys[0].clone() };
            match event {
                // Some values are so large that a listing needs several stretches of old ones.
                Event::Set(at, value) => range.set(owned(at), vec![value; if value < 80 { 33_000 } else { 1 }]),
                Event::Delete(at) => _ = range.write(Command::One(Write::Take { key: owned(at) }.into())),
                Event::Once(at, id) => {
                    let write = Box::new(Write::Delete { keys: vec![owned(at)] });
                    range.write(Command::One(Op::Once { id, write }));
                }
                Event::Purge(start, end, commands) => {
                    let span = Span { start: owned(start), end: Some(keys[end].clone()) };
                    let before = range.disk.contents(Space::Data);
                    let is_done = !span.is_empty() && (0..commands).any(|_| range.purge(&span));
                    let left = before.into_iter().filter(|(key, _)| !(is_done && span.contains(key)));
                    prop_assert!(left.eq(range.disk.contents(Space::Data)), "a purge is all or nothing");
                }
                Event::Open if range.open(id) => _ = moments.insert(id, range.everything(&upper.start, &keys, None)),
                Event::Drop(position) if let Some(&id) = moments.keys().nth(position) => {
                    assert!(range.step(id, Phase::Drop));
                    moments.remove(&id);
                    range.sweep();
                }
                Event::Split => {
                    let list = range.store.get(Space::Past, &list_key(&range.bounds)).unwrap();
                    range.store.put(Space::Past, list_key(&upper).to_vec().into(), list);
                    range.bounds = upper.clone();
                }
                Event::Open | Event::Drop(_) => {}
            }
        }
        for (id, moment) in moments {
            prop_assert!(range.everything(&upper.start, &keys, Some(id)) == moment, "snapshot {id} differs");
        }
    }
}

#[test]
fn a_backup_that_has_read_part_of_a_range_leaves_it_the_snapshot() {
    let mut range = Range::new();
    assert!(range.open(1));
    let span = Span { start: "".into(), end: Some("m".into()) };
    range.write(Command::Snapshot(Box::new(RangeStep {
        span,
        snapshot: SnapshotId(1),
        phase: Phase::Release,
    })));
    assert_eq!(range.get("z", 1), Reply::One(Value::Nil));
    assert!(range.step(1, Phase::Release));
    assert_eq!(range.get("z", 1), GONE);
}

#[test]
fn a_write_keeps_one_old_value_however_many_snapshots_are_open_and_none_once_they_are_dropped() {
    let (mut range, ids) = (Range::new(), 0..MAX_OPEN as u128);
    assert!(ids.clone().all(|id| range.open(id)));
    assert!(!range.open(99));
    ["1", "2"].into_iter().for_each(|value| range.set("a", value));
    assert_eq!(range.disk.contents(Space::Past).len(), 2, "the list and one old value");

    assert!(ids.into_iter().all(|id| range.step(id, Phase::Drop)));
    range.sweep();
    range.set("b", "1");
    assert_eq!(range.disk.contents(Space::Past).len(), 1);
}

#[test]
fn a_snapshot_whose_time_is_up_is_gone_rather_than_wrong() {
    let mut range = Range::new();
    assert!(range.open(1));
    range.open_unkept(2);
    range.now_ms = 60_000;
    range.set("a", "1");
    assert_eq!(range.get("a", 2), Reply::One(Value::Nil), "it is exact until a step notices the time");
    range.step(0, Phase::List);
    assert_eq!([1, 2].map(|id| range.get("a", id)), [Reply::One(Value::Nil), GONE]);

    assert!(range.step(1, Phase::Keep { life_ms: MAX_LIFE_MS }));
    range.now_ms = MAX_LIFE_MS;
    range.step(0, Phase::List);
    range.set("b", "1");
    assert_eq!(range.get("b", 1), GONE);
}

#[test]
fn a_snapshot_outlasts_a_write_whose_old_values_would_not_fit_in_an_entry() {
    let (mut range, keys) =
        (Range::new(), (0..13).map(|n| Bytes::from(format!("{{t}}{n}"))).collect::<Vec<_>>());
    keys.iter().for_each(|key| range.set(key.clone(), vec![0; 1 << 20]));
    assert!(range.open(1));
    assert_eq!(range.write(Command::One(Write::Delete { keys }.into())), Reply::One(Value::Integer(13)));
    assert!(range.get("{t}0", 1) == Reply::One(Value::Bytes(vec![0; 1 << 20].into())));
}

#[test]
fn a_backup_that_renews_its_lease_outlasts_any_number_that_have_stopped() {
    let (mut range, backup) = (Range::new(), |number: u128| SnapshotId::new(Owner::BACKUP, number << 64).0);
    let running = backup(0);
    for number in 0..100 {
        range.open_unkept(backup(number));
        assert!(range.step(backup(number), Phase::Keep { life_ms: LEASE_MS }));
        range.now_ms += 60_000;
        assert!(range.step(running, Phase::Renew));
    }
    assert!(range.open(1), "backups leave clients their room");
    range.now_ms += 60_001;
    let list = List::load(&range.bounds, &mut range.store).unwrap();
    let clock =
        Clock { now_ms: range.now_ms, once_ms: 1, slack_ms: 0, marks_steps: false, packs_locks: false };
    assert!(list.relieved(clock).listed(clock).iter().map(|it| it.id.0).eq([running]));
    range.now_ms += LEASE_MS;
    assert!(!range.step(running, Phase::Renew));
}

fn first_key() -> Command {
    Command::Page { span: Span::default(), reverse: false, limit: 1, values: true }
}

#[test]
fn a_short_listing_does_not_read_all_that_older_snapshots_keep() {
    const KEYS: usize = 50_000;
    let mut range = Range::new();
    for id in 1..=2 {
        (0..KEYS).for_each(|number| range.set(format!("{number:08}"), "v"));
        assert!(range.open(id));
    }
    range.disk.take_work();
    assert!(matches!(range.read(first_key(), Some(2)), Reply::Page { pairs, .. } if pairs.len() == 1));
    let read = range.disk.take_work().rows;
    assert!(read < KEYS / 10, "it read {read} rows");
}

#[test]
fn a_page_of_a_snapshot_ends_among_the_keys_that_a_tag_has_gained_since() {
    let mut range = Range::new();
    range.set("{b}", "v");
    assert!(range.open(1));
    (0..100).for_each(|number| range.set(format!("{{a}}{number:03}"), "v"));
    let listing = first_key().at(Some(SnapshotId(1)));
    let page = countersign_kv::read(&listing, &range.bounds, 10, &mut range.store).unwrap();
    let rest = Span { start: "{a}010".into(), end: None };
    assert_eq!(page, Reply::Page { pairs: Vec::new(), rest: Some(rest.into()) });
}

/// Runs a purge of everything, with a new snapshot before each command. Each must show whole tags, as they were.
fn purge_beside_new_snapshots(tags: usize, keys_each: usize) {
    let mut range = Range::new();
    let key = |number: usize| format!("{{{}}}{number}", number / keys_each);
    (0..tags * keys_each).for_each(|number| range.set(key(number), "v"));
    let all = || Command::Page { span: Span::default(), reverse: false, limit: 100, values: true };
    assert!(range.open(1));
    let at_first = range.read(all(), None);
    for id in 2..40 {
        assert!(range.open(id));
        let before = range.read(all(), None);
        let piece = purge::next_piece(&Span::default(), &range.bounds, 2, &mut range.store).unwrap().unwrap();
        let through = purge::through(&piece.span, &Span::default(), &range.bounds);
        range.purge_within(&Span::default(), &through.unwrap_or_default());

        let left = range.disk.contents(Space::Data).len();
        assert!(left.is_multiple_of(keys_each));
        assert_eq!([range.read(all(), Some(1)), range.read(all(), Some(id))], [at_first.clone(), before]);
        range.step(id, Phase::Drop);
        if left == 0 {
            return;
        }
    }
    panic!("the purge never ends");
}

#[test]
fn new_snapshots_do_not_make_a_purge_of_many_tags_begin_again() {
    [1, 2].into_iter().for_each(|keys_each| purge_beside_new_snapshots(6, keys_each));
}

#[test]
#[should_panic(expected = "the purge never ends")]
fn known_issue_each_new_snapshot_makes_the_purge_of_one_large_tag_begin_again() {
    purge_beside_new_snapshots(1, 6);
}
