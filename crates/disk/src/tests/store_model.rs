//! The real store against the one in memory, on random operations.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;
use crate::memory::MemoryDisk;

const SPACES: [Space; 3] = [Space::Data, Space::Once, Space::Meta];

fn random_key(random: &mut Random) -> Bytes {
    match random.random_range(0..10) {
        // Empty keys, keys that are prefixes of others, and the least and greatest bytes.
        0 => (0..random.random_range(0..4)).map(|_| *[0, 1, 255].choose(random).unwrap()).collect(),
        1 => {
            [&key(random.random_range(0..20))[..], &vec![7; random.random_range(0..3) * 2000]].concat().into()
        }
        2..5 => key(random.random_range(0..50)),
        _ => key(random.random_range(0..6000)),
    }
}

fn random_value(random: &mut Random) -> Option<Bytes> {
    let length = match random.random_range(0..500) {
        0 => 40_000,
        1..100 => return None,
        100..120 => 0,
        _ => random.random_range(1..200),
    };
    Some(noise(random, length).into())
}

fn compare_with_model(seed: u64) {
    let random = &mut seeded(seed);
    let dir = tempfile::tempdir().unwrap();
    let disk = MemoryDisk::default();
    let (mut store, mut model) = (open_store(dir.path()), disk.store());
    let mut started = 0;
    for _ in 0..12_000 {
        let space =
            *[Space::Data, Space::Data, Space::Data, Space::Once, Space::Meta].choose(random).unwrap();
        let at = random_key(random);
        match random.random_range(0..1000) {
            0..500 => {
                let value = random_value(random);
                match &value {
                    Some(value) if value.len() % 4 == 1 => store.load(space, &at, value),
                    _ => store.put(space, at.clone(), value.clone()),
                }
                model.put(space, at, value);
            }
            500..850 => assert_eq!(store.get(space, &at), model.get(space, &at)),
            850..985 => {
                let span = Span { start: at, end: random.random_bool(0.8).then(|| random_key(random)) };
                let (reverse, limit) = (random.random(), random.random_range(1..60));
                assert_eq!(
                    scan(&mut store, space, &span, reverse, limit),
                    scan(&mut model, space, &span, reverse, limit)
                );
            }
            // A range arrives, or is deleted.
            985..988 => {
                let (first, arrives) = (random.random_range(0..6000), random.random_bool(0.7));
                for number in first..first + 600 {
                    let value = arrives.then(|| Bytes::from(noise(random, 100)));
                    store.put(space, key(number), value.clone());
                    model.put(space, key(number), value);
                }
            }
            step => {
                wait_until(|| store.checkpointed().unwrap() == started);
                disk.complete_checkpoint();
                if step == 999 {
                    // Closing stops a merge between two steps, and forgets what no checkpoint holds.
                    drop(store);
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
    let (_, mut store) = open_node(dir.path(), Options::default(), Arc::new(|| ())).unwrap();
    let count = 30_000;
    (0..count).for_each(|number| store.put(Space::Data, key(2 * number + 1), Some(vec![1; 100].into())));
    checkpoint(&mut store);
    drop(store);
    let (_, mut store) = open_node(dir.path(), Options::default(), Arc::new(|| ())).unwrap();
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
    for round in 0..30 {
        (0..1000).for_each(|number| store.put(Space::Data, key(number), Some(vec![round; 200].into())));
        checkpoint(&mut store);
    }
    wait_until(|| table_bytes() < 400_000);
    (0..1000).for_each(|number| store.put(Space::Data, key(number), None));
    checkpoint(&mut store);
    wait_until(|| table_bytes() == 0);
    assert!(contents(&mut store, Space::Data).unwrap().is_empty());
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
