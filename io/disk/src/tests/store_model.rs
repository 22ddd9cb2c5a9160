//! The real store against the one in memory, on random operations.

use countersign_memory::MemoryDisk;
use countersign_types::disk::{Frozen, Pressure, Queue};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;

const SPACES: [Space; 4] = [Space::Data, Space::Once, Space::Meta, Space::Past];

fn random_key(random: &mut Random) -> Bytes {
    match random.random_range(0..10) {
        // Empty keys, keys that are prefixes of others, and the least and greatest bytes.
        0 => (0..random.random_range(0..4)).map(|_| *[0, 1, 255].choose(random).unwrap()).collect(),
        1 => {
            [&key(random.random_range(0..20))[..], &vec![7; random.random_range(0..3) * 2000]].concat().into()
        }
        2..5 => key(random.random_range(0..50)),
        5 => {
            let first = 100 * random.random_range(0..60) + 1;
            key_within(first, first + random.random_range(0..600))
        }
        _ => key(random.random_range(0..6000)),
    }
}

fn key_within(outer: u64, number: u64) -> Bytes {
    [key(outer), key(number)].concat().into()
}

fn random_value(random: &mut Random) -> Option<Bytes> {
    let length = match random.random_range(0..500) {
        0 => 40_000,
        1..100 => return None,
        100..120 => 0,
        _ => random.random_range(1..200),
    };
    let mut value = noise(random, length);
    // Some blocks compress, and some do not.
    value[..length * random.random_range(0..3) / 4].fill(0);
    Some(value.into())
}

/// Lets a job go on, which says whether it saw the store as it was when the job was given.
fn finish_job(store: &mut DirStore, release: std::sync::mpsc::Sender<()>) {
    drop(release);
    assert!(job_result::<bool>(store));
}

type Pairs = Vec<(Bytes, Bytes)>;

/// A frozen view, and what its spans held.
#[derive(Clone)]
struct View {
    frozen: Frozen,
    held: Vec<(Space, Span, Pairs)>,
}

impl View {
    fn new(store: &mut DirStore, model: &mut dyn Store, random: &mut Random) -> Self {
        let mut span = || Span { start: random_key(random), end: Some(random_key(random)) };
        let mut spans = [Space::Data, Space::Data, Space::Once].map(|space| (space, span())).to_vec();
        // An old value here may be that of any row.
        if random.random() {
            spans.extend(SPACES.map(|space| (space, Span::default())));
        }
        let rows = |(space, span): &(Space, Span)| {
            (*space, span.clone(), scan(model, *space, span, false, usize::MAX).unwrap())
        };
        Self { frozen: store.freeze(&spans), held: spans.iter().map(rows).collect() }
    }

    fn check(&self, store: &mut DirStore) {
        let held = self.held.clone();
        let job = move |rows: &mut dyn Rows| {
            Box::new(held.iter().all(|(space, span, held)| {
                scan(rows, *space, span, false, usize::MAX).unwrap() == *held
                    && held
                        .iter()
                        .take(20)
                        .all(|(key, value)| rows.get(*space, key) == Ok(Some(value.clone())))
            })) as _
        };
        store.spawn_read_at(&self.frozen, Queue::Lookup, Box::new(job));
        assert!(job_result::<bool>(store));
    }
}

fn compare_with_model(seed: u64) {
    let random = &mut seeded(seed);
    let dir = tempfile::tempdir().unwrap();
    let disk = MemoryDisk::default();
    let (mut store, mut model) = (open_store(dir.path()), disk.store());
    let (mut started, mut held_job, mut view) = (0, None, None::<View>);
    // Views draw from a generator of their own, so that they change none of the other operations.
    let for_views = &mut seeded(!seed);
    for _ in 0..12_000 {
        if for_views.random_ratio(1, 200) {
            match &view {
                Some(view) if for_views.random_ratio(2, 3) => {
                    held_job.take().into_iter().for_each(|job| finish_job(&mut store, job));
                    view.check(&mut store);
                }
                _ => view = Some(View::new(&mut store, &mut model, for_views)),
            }
        }
        let space = *[Space::Data, Space::Data, Space::Data, Space::Once, Space::Meta, Space::Past]
            .choose(random)
            .unwrap();
        let at = random_key(random);
        match random.random_range(0..1000) {
            0..500 => {
                let value = random_value(random);
                if space != Space::Past && random.random_bool(0.5) {
                    let under = random_key(random);
                    store.keep_old(space, &at, &under);
                    model.keep_old(space, &at, &under);
                }
                store.write(space, &at, value.as_deref());
                model.put(space, at, value);
            }
            500..800 => assert_eq!(store.get(space, &at), model.get(space, &at)),
            800..850 => {
                let (keys, mut lent) = ([at.clone(), random_key(random), at], [None; 3]);
                store.lend(&keys.each_ref().map(|key| &key[..]), &mut lent);
                for (key, value) in keys.iter().zip(lent).filter_map(|(key, it)| Some((key, it?))) {
                    assert_eq!(Ok(value.map(Bytes::from)), model.get(Space::Data, key));
                }
            }
            850..858 => {
                let first = random.random_range(0..6000);
                let span = match random.random_range(0..20) {
                    0 => Span { start: at, end: random.random_bool(0.5).then(|| random_key(random)) },
                    1..6 => Span::prefixed(&key(first % 60)),
                    _ => Span { start: key(first), end: Some(key(first + random.random_range(0..300))) },
                };
                store.delete_span(space, &span);
                model.delete_span(space, &span);
                store.forget_cached(Space::Data, &Span { start: key(first / 2), end: Some(key(first)) });
            }
            858..983 => {
                let span = Span { start: at, end: random.random_bool(0.8).then(|| random_key(random)) };
                let (reverse, limit) = (random.random(), random.random_range(1..60));
                assert_eq!(
                    scan(&mut store, space, &span, reverse, limit),
                    scan(&mut model, space, &span, reverse, limit)
                );
            }
            // A walk in pieces, with writes just ahead of it.
            983..985 => {
                let mut span = Span { start: at, end: None };
                for _ in 0..40 {
                    let rows = scan(&mut store, space, &span, false, 12).unwrap();
                    assert_eq!(rows, scan(&mut model, space, &span, false, 12).unwrap());
                    let Some((last, _)) = rows.last() else { break };
                    span.start = last.clone();
                    let ahead = scan(&mut model, space, &span, false, random.random_range(1..30)).unwrap();
                    let (key, value) = (&ahead[ahead.len() - 1].0, random_value(random));
                    store.put(space, key.clone(), value.clone());
                    model.put(space, key.clone(), value);
                    if random.random_bool(0.05) {
                        wait_until(|| store.checkpointed().unwrap() == started);
                        disk.complete_checkpoint();
                        started = store.checkpoint();
                        model.checkpoint();
                    }
                    thread::sleep(Duration::from_micros(random.random_range(0..300)));
                }
            }
            // A range arrives, or is deleted.
            985..988 => {
                let (first, arrives) =
                    (100 * random.random_range(0..60) + random.random_range(0..2), random.random_bool(0.7));
                let mut rows = BTreeMap::new();
                for number in first..first + 600 {
                    // Keys just above the usual ones lie where the store has nothing yet.
                    let key = if first % 2 == 0 { key(number) } else { key_within(first, number) };
                    rows.insert(key, noise(random, 100));
                }
                let rows: Vec<(Bytes, Bytes)> =
                    rows.into_iter().map(|(key, value)| (key, value.into())).collect();
                for piece in rows.chunk_by(|_, _| random.random_bool(0.99)) {
                    for store in [&mut store as &mut dyn Store, &mut model] {
                        if arrives {
                            store.write_sorted(space, &countersign_types::disk::lent(piece));
                        } else {
                            piece.iter().for_each(|(key, _)| store.put(space, key.clone(), None));
                        }
                    }
                }
            }
            // A job that is held up while writes, checkpoints and merges go on.
            988..990 => {
                let (span, reverse) = (Span { start: at.clone(), end: None }, random.random());
                let expected = (scan(&mut model, space, &span, reverse, 500), model.get(space, &at));
                let (release, released) = std::sync::mpsc::channel::<()>();
                let queue = *[Queue::Lookup, Queue::Walk].choose(random).unwrap();
                store.spawn_read(
                    queue,
                    Box::new(move |rows| {
                        released.recv().ok();
                        Box::new((scan(rows, space, &span, reverse, 500), rows.get(space, &at)) == expected)
                    }),
                );
                held_job.replace(release).into_iter().for_each(|earlier| finish_job(&mut store, earlier));
            }
            step => {
                wait_until(|| store.checkpointed().unwrap() == started);
                disk.complete_checkpoint();
                if step == 999 {
                    // Closing stops a merge between two steps, and forgets what no checkpoint holds.
                    held_job.take().into_iter().for_each(|job| finish_job(&mut store, job));
                    drop((view.take(), store));
                    disk.crash(0);
                    (store, started) = (open_store(dir.path()), 0);
                    assert_eq!(store.take_damage(), []);
                } else {
                    started = store.checkpoint();
                    assert_eq!(started, model.checkpoint());
                }
            }
        }
    }
    held_job.into_iter().for_each(|job| finish_job(&mut store, job));
    for space in SPACES {
        assert!(contents(&mut store, space).unwrap() == disk.contents(space));
    }
}

#[test]
fn the_store_agrees_with_the_model() {
    (0..8).for_each(compare_with_model);
}

#[test]
#[ignore = "takes minutes"]
fn the_store_agrees_with_the_model_on_many_seeds() {
    (8..500).for_each(compare_with_model);
}

/// Tables this large have several index and filter partitions, which seeks must cross.
#[test]
fn every_key_and_gap_of_a_large_table_is_found() {
    let dir = tempfile::tempdir().unwrap();
    let (_, mut store) = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap();
    let count = 30_000;
    (0..count).for_each(|number| store.put(Space::Data, key(2 * number + 1), Some(vec![1; 100].into())));
    checkpoint(&mut store);
    drop(store);
    let (_, mut store) = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap();
    for number in 4..2 * count - 4 {
        assert_eq!(store.get(Space::Data, &key(number)).unwrap().is_some(), number % 2 == 1);
        let span = Span { start: key(number), end: Some(key(number + 4)) };
        let mut expected = vec![key(number | 1), key((number | 1) + 2)];
        for reverse in [false, true] {
            let rows = scan(&mut store, Space::Data, &span, reverse, 9).unwrap();
            assert_eq!(rows.into_iter().map(|(key, _)| key).collect::<Vec<_>>(), expected);
            expected.reverse();
        }
    }
}

#[test]
fn overwritten_and_deleted_rows_give_their_space_back() {
    let dir = tempfile::tempdir().unwrap();
    let table_bytes =
        || files_in(&dir.path().join("store"), ".table").iter().map(|path| size(path)).sum::<u64>();
    let mut store = open_store(dir.path());
    let random = &mut seeded(0);
    for _ in 0..30 {
        (0..1000).for_each(|number| store.put(Space::Data, key(number), Some(noise(random, 200).into())));
        checkpoint(&mut store);
    }
    wait_until(|| table_bytes() < 400_000);
    (0..1000).for_each(|number| store.put(Space::Data, key(number), None));
    checkpoint(&mut store);
    wait_until(|| table_bytes() == 0);
    assert!(contents(&mut store, Space::Data).unwrap().is_empty());
}

#[test]
fn a_frozen_view_keeps_only_the_tables_of_its_spans_and_only_while_it_lives() {
    let dir = tempfile::tempdir().unwrap();
    let tables = || files_in(&dir.path().join("store"), ".table").len();
    let (mut store, random) = (open_store(dir.path()), &mut seeded(0));
    (0..5000).for_each(|number| store.put(Space::Data, key(number), Some(noise(random, 200).into())));
    checkpoint(&mut store);
    assert!(tables() > 20);
    let span = Span { start: key(100), end: Some(key(110)) };
    let view = store.freeze(&[(Space::Data, span.clone())]);
    let count = |store: &mut DirStore| {
        let span = span.clone();
        let job = move |rows: &mut dyn Rows| {
            Box::new(scan(rows, Space::Data, &span, false, 99).unwrap().len()) as _
        };
        store.spawn_read_at(&view, Queue::Walk, Box::new(job));
        job_result::<usize>(store)
    };
    assert_eq!(count(&mut store), 10);
    store.delete_span(Space::Data, &Span::default());
    checkpoint(&mut store);
    wait_until(|| tables() <= 2);
    assert_eq!(count(&mut store), 10);
    drop(view);
    wait_until(|| tables() == 0);
}

#[test]
fn buffered_tombstones_that_slow_a_job_ask_for_a_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let (_, mut store) = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap();
    (0..10_000).for_each(|number| store.put(Space::Data, key(number), None));
    assert_eq!(store.pressure(), Pressure::Low);
    store.spawn_read(Queue::Listing, Box::new(|rows| Box::new(contents(rows, Space::Data).unwrap().len())));
    assert_eq!(job_result::<usize>(&mut store), 0);
    assert_eq!(store.pressure(), Pressure::WantsCheckpoint);
}

#[test]
fn the_event_loop_sorts_a_few_new_rows_for_a_listing_and_leaves_many_to_a_job() {
    let dir = tempfile::tempdir().unwrap();
    let (_, mut store) = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap();
    let count_after = |store: &mut DirStore, numbers: std::ops::Range<u64>| {
        numbers.rev().for_each(|number| store.put(Space::Data, key(number), Some("row".into())));
        let mut count = 0;
        let mut visit = |key: &[u8], _: Option<&[u8]>| (*key == *super::key(count), count += 1).0;
        store.scan_warm(Space::Data, &Span::default(), false, &mut visit).unwrap().then_some(count)
    };
    assert_eq!(count_after(&mut store, 0..100), Some(100));
    assert_eq!(count_after(&mut store, 0..10_000), None);
    store.spawn_read(Queue::Listing, Box::new(|rows| Box::new(contents(rows, Space::Data).unwrap().len())));
    assert_eq!(job_result::<usize>(&mut store), 10_000);
    assert_eq!(count_after(&mut store, 9_950..10_050), Some(10_050));
}

/// Merges would rewrite every table of a copied range, since clients write all over it afterwards.
#[test]
fn a_copied_range_is_written_once() {
    let dir = tempfile::tempdir().unwrap();
    let (_, mut store) =
        open_node(disk(dir.path()), Options { memory_bytes: 8 << 20 }, Arc::new(|| ())).unwrap();
    let random = &mut seeded(0);
    // The neighbours are in one run, with a table that reaches across the gap between them.
    for number in (0..40_000).chain(900_000..901_000) {
        store.put(Space::Data, key(number), Some(noise(random, 200).into()));
    }
    checkpoint(&mut store);
    let tables = || files_in(&dir.path().join("store"), ".table");
    let mut copied = Vec::new();
    for first in (100_000..110_000).step_by(500) {
        let rows: Vec<_> =
            (first..first + 500).map(|number| (key(number), noise(random, 200).into())).collect();
        store.write_sorted(Space::Data, &countersign_types::disk::lent(&rows));
        store.put(Space::Data, key(first - 250), Some("changed".into()));
        let before = tables();
        checkpoint(&mut store);
        copied.extend(tables().into_iter().filter(|path| !before.contains(path) && size(path) > 100_000));
    }
    wait_until(|| store.runs(Space::Data) <= 5);
    assert!(copied.iter().filter(|path| path.exists()).count() >= 20);
    assert_eq!(contents(&mut store, Space::Data).unwrap().len(), 41_000 + 10_000 + 1);
}

#[test]
fn a_key_too_long_for_a_table_fails_the_store_without_a_panic() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    let long = Bytes::from(vec![0; 70_000]);
    assert_eq!(store.get(Space::Data, &long), Ok(None));
    store.put(Space::Data, long, None);
    assert!(matches!(store.checkpointed(), Err(DiskError::Failed(_))));
}
