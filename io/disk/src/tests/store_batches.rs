//! Rows that are written in sorted batches.

use countersign_memory::MemoryDisk;
use countersign_types::codec;
use countersign_types::disk::{Queue, lent};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;

const SPACES: [Space; 3] = [Space::Data, Space::Once, Space::Past];

/// Every checkpoint is of a few changes, so that most batches meet only some of them.
#[test]
fn batches_agree_with_the_model_among_writes_deletions_and_old_values() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(0));
    let (mut store, mut model) = (open_store(dir.path()), MemoryDisk::new(usize::MAX).store());
    for round in 0..60 {
        let space = SPACES[round % SPACES.len()];
        for _ in 0..6 {
            let (first, date_ms) = (random.random_range(0..150), random.random_range(0..100u64));
            let span = Span { start: key(first), end: Some(key(first + random.random_range(1..30))) };
            let value = Bytes::from([codec::encode(&date_ms), noise(random, 200)].concat());
            let rows = Vec::from_iter((first..first + 60).step_by(2).map(|at| (key(at), value.clone())));
            let choice = *[0, 0, 0, 1, 2, 3, 4, 4].choose(random).unwrap();
            for store in [&mut store as &mut dyn Store, &mut model] {
                match (choice, space) {
                    (0, _) => store.write_sorted(space, &lent(&rows)),
                    (1, _) => store.write(space, &span.start, Some(&value)),
                    (2, _) => store.write(space, &span.start, None),
                    (4, Space::Once) => store.delete_older(&span, date_ms),
                    (4, Space::Past) => store.keep_old(Space::Data, &span.start, &span.start),
                    _ => store.delete_span(space, &span),
                }
            }
            for reverse in [false, true] {
                let [found, expected] =
                    [&mut store as &mut dyn Rows, &mut model].map(|it| scan(it, space, &span, reverse, 9));
                assert_eq!(found, expected, "round {round}");
            }
            assert_eq!(store.get(space, &span.start), model.get(space, &span.start), "round {round}");
        }
        let (expected, view) =
            (contents(&mut model, space), store.freeze(&SPACES.map(|it| (it, Span::default()))));
        checkpoint(&mut store);
        assert!(contents(&mut store, space) == expected, "round {round}");
        store.spawn_read_at(&view, Queue::Walk, Box::new(move |rows| Box::new(contents(rows, space))));
        assert!(job_result::<Result<BTreeMap<Bytes, Bytes>, DiskError>>(&mut store) == expected);
    }
    drop(store);
    let mut store = open_store(dir.path());
    assert!(SPACES.iter().all(|&space| contents(&mut store, space) == contents(&mut model, space)));
}

#[test]
fn the_batches_of_two_ranges_that_are_restored_together_get_tables_that_no_merge_rewrites() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(0));
    let (_, mut store) =
        open_node(disk(dir.path()), Options { memory_bytes: 8 << 20 }, Arc::new(|| ())).unwrap();
    (0..40_000).for_each(|number| store.put(Space::Data, key(number), Some(noise(random, 200).into())));
    checkpoint(&mut store);
    let (tables, mut written) = (|| files_in(&dir.path().join("store"), ".table"), Vec::new());
    for round in 0..12 {
        // Each is too small for a table of its own.
        for first in (round * 500..(round + 1) * 500).step_by(25).flat_map(|at| [100_000 + at, 200_000 + at])
        {
            let rows = Vec::from_iter((first..first + 25).map(|at| (key(at), noise(random, 200).into())));
            store.write_sorted(Space::Data, &lent(&rows));
        }
        let before = tables();
        checkpoint(&mut store);
        written.extend(tables().into_iter().filter(|path| !before.contains(path) && size(path) > 100_000));
    }
    wait_until(|| store.runs(Space::Data) <= 3);
    assert!(written.iter().filter(|path| path.exists()).count() >= 22);
    assert_eq!(contents(&mut store, Space::Data).unwrap().len(), 40_000 + 12_000);
}

#[test]
fn a_batch_replaces_an_old_value_that_was_only_noted() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, value) = (open_store(dir.path()), [7; 5_000]);
    store.keep_old(Space::Data, b"row", b"past");
    store.write_sorted(Space::Past, &[(b"past", &value)]);
    checkpoint(&mut store);
    assert!(store.get(Space::Past, b"past") == Ok(Some(value[..].into())));
}

/// As when a restore clears and fills a range, and a client deletes a key before the next checkpoint.
#[test]
fn a_row_that_is_deleted_from_a_batch_in_a_cleared_span_stays_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, value) = (open_store(dir.path()), [7; 5_000]);
    store.delete_span(Space::Data, &Span::default());
    store.write_sorted(Space::Data, &[(b"deleted", &value), (b"kept", &value)]);
    store.write(Space::Data, b"deleted", None);
    let keys = |store: &mut dyn Rows| Vec::from_iter(contents(store, Space::Data).unwrap().into_keys());
    assert_eq!(keys(&mut store), ["kept"]);
    checkpoint(&mut store);
    assert_eq!(keys(&mut store), ["kept"]);
}
