//! What a ledger asks of the store: listings within tags, and ids that expire.

use countersign_memory::MemoryDisk;
use countersign_types::codec;
use countersign_types::disk::Queue;
use rand::RngExt;

use super::*;

fn record(tag: u64, number: u64) -> Bytes {
    format!("{{{tag}}}{number:03}").into()
}

fn dated(date_ms: u64) -> Bytes {
    codec::encode(&(date_ms, [date_ms; 8])).into()
}

/// `None` if it would wait for the disk.
fn list_warm(store: &mut DirStore, span: &Span, limit: usize) -> Option<Vec<(Bytes, Bytes)>> {
    let mut rows = Vec::new();
    let mut visit = |key: &[u8], value: Option<&[u8]>| {
        rows.extend(value.map(|value| (key.into(), value.into())));
        rows.len() < limit
    };
    store.scan_warm(Space::Data, span, true, &mut visit).unwrap().then_some(rows)
}

fn list_in_background(store: &mut DirStore, span: Span, limit: usize) {
    let job = move |rows: &mut dyn Rows| Box::new(scan(rows, Space::Data, &span, true, limit).is_ok()) as _;
    store.spawn_read(Queue::Lookup, Box::new(job));
}

fn compare_with_model(seed: u64) {
    let (random, dir, disk) = (&mut seeded(seed), tempfile::tempdir().unwrap(), MemoryDisk::default());
    let (mut store, mut model, mut has_job) = (open_store(dir.path()), disk.store(), false);
    for step in 0..20_000 {
        let tag = random.random_range(0..40_u64).pow(3) / 1000;
        let [key, other] = [(); 2].map(|()| record(tag, random.random_range(0..60)));
        let span = match random.random_range(0..10) {
            0 => Span { start: key.clone(), end: Some(other.clone()) },
            1 => Span { start: key.clone(), ..Span::prefixed(format!("{{{tag}}}").as_bytes()) },
            2 => Span { start: key.clone(), end: Some(record(tag + 3, 0)) },
            _ => Span::prefixed(format!("{{{tag}}}").as_bytes()),
        };
        // Dates rise on the whole, but an id may be older than a cut-off that came before it.
        let (limit, date_ms) = (random.random_range(1..25), step / 20 + random.random_range(0..300));
        let length = if random.random_ratio(1, 2000) { 70_000 } else { random.random_range(0..12) };
        let (value, choice) = (Bytes::from(noise(random, length)), random.random_range(0..1000));
        for store in [&mut store as &mut dyn Store, &mut model] {
            match choice {
                0..200 => store.write(Space::Data, &key, Some(&value)),
                200..280 => store.write(Space::Data, &key, None),
                280..300 => store.write_sorted(Space::Data, &[(&key, &value)]),
                300..303 => store.delete_span([Space::Data, Space::Once, Space::Past][choice - 300], &span),
                303..320 => store.delete_older(&span, date_ms),
                320..360 => store.keep_old(Space::Once, &key, &record(tag, step)),
                360..550 => store.write(Space::Once, &key, Some(&dated(date_ms))),
                _ => {}
            }
        }
        match choice {
            550..800 => {
                let expected = scan(&mut model, Space::Data, &span, true, limit).unwrap();
                assert!(list_warm(&mut store, &span, limit).is_none_or(|rows| rows == expected));
                assert_eq!(scan(&mut store, Space::Data, &span, true, limit), Ok(expected));
            }
            800..900 => assert_eq!(store.get(Space::Once, &key), model.get(Space::Once, &key)),
            900..990 if std::mem::take(&mut has_job) => assert!(job_result::<bool>(&mut store)),
            900..990 => {
                list_in_background(&mut store, span, limit);
                has_job = true;
            }
            990.. => {
                let number = store.checkpoint();
                model.checkpoint();
                disk.complete_checkpoint();
                for space in [Space::Once, Space::Past] {
                    assert!(contents(&mut store, space) == contents(&mut model, space));
                }
                wait_until(|| store.checkpointed().unwrap() == number);
                if choice == 999 {
                    drop(store);
                    (store, has_job) = (open_store(dir.path()), false);
                }
            }
            _ => {}
        }
    }
}

#[test]
fn listings_and_expiring_ids_agree_with_the_model() {
    (0..4).for_each(compare_with_model);
}

#[test]
fn a_tag_that_was_listed_or_is_absent_is_listed_without_the_tables() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    let rows =
        Vec::from_iter([1, 3].into_iter().flat_map(|tag| (0..20).map(move |at| (record(tag, at), dated(0)))));
    store.write_sorted(Space::Data, &countersign_types::disk::lent(&rows));
    checkpoint(&mut store);
    list_in_background(&mut store, Span::prefixed(b"{1}"), 5);
    assert!(job_result::<bool>(&mut store));
    store.write(Space::Data, &record(1, 20), Some(b"new"));
    store.forget_blocks();
    files_in(&dir.path().join("store"), ".table").iter().for_each(|table| flip_bit(table, 200));
    assert_eq!(list_warm(&mut store, &Span::prefixed(b"{1}"), 6).unwrap()[0].1, Bytes::from("new"));
    assert_eq!(list_warm(&mut store, &Span::prefixed(b"{2}"), 6), Some(Vec::new()));
    assert!(scan(&mut store, Space::Data, &Span::prefixed(b"{3}"), true, 6).is_err());
}

#[test]
fn ids_that_are_cut_off_give_their_space_back_with_no_further_write() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    (0..3000).for_each(|number| store.put(Space::Once, key(number), Some(dated(number % 10))));
    checkpoint(&mut store);
    let before = store.usage().stored_bytes;
    store.delete_older(&Span::default(), 8);
    checkpoint(&mut store);
    wait_until(|| store.usage().stored_bytes < before / 3);
    assert_eq!(contents(&mut store, Space::Once).unwrap().len(), 600);
}

#[test]
fn filters_keep_to_their_share_and_the_store_says_when_its_ids_need_more() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    for (ids, lacks_memory) in [(0..10_000, false), (10_000..50_000, true)] {
        ids.for_each(|number| store.put(Space::Once, key(2 * number), Some(dated(0))));
        checkpoint(&mut store);
        assert_eq!(store.usage().lacks_memory, lacks_memory);
    }
    for _ in 0..2 {
        wait_until(|| (MEMORY_BYTES / 8..MEMORY_BYTES / 4).contains(&store.sieve_bytes()));
        for number in (0..100_000).step_by(7) {
            assert_eq!(store.get(Space::Once, &key(number)).unwrap().is_some(), number % 2 == 0);
        }
        drop(store);
        store = open_store(dir.path());
    }
}

/// Accounts come in stretches that have records and stretches that have none, so only some sections get a copy.
#[test]
fn balances_among_records_are_found_in_every_run_whatever_filters_are_in_memory() {
    let (random, dir) = (&mut seeded(1), tempfile::tempdir().unwrap());
    let (mut store, mut model) = (open_store(dir.path()), BTreeMap::new());
    let check = |store: &mut DirStore, model: &BTreeMap<Bytes, Option<Bytes>>| {
        store.forget_cached(Space::Data, &Span::default());
        model
            .iter()
            .for_each(|(key, value)| assert_eq!(store.get(Space::Data, key).unwrap(), *value, "{key:?}"));
    };
    for round in 0..12 {
        for _ in 0..1500 {
            let account = random.random_range(1000..4000);
            let length = [1, 8, 24, 25][random.random_range(0..4)];
            let balance =
                (record(account, 0), random.random_ratio(9, 10).then(|| noise(random, length).into()));
            let posting = (record(account, random.random_range(1..50)), Some(noise(random, 300).into()));
            for (key, value) in [balance, posting].into_iter().take(1 + usize::from(account % 1000 < 700)) {
                store.write(Space::Data, &key, value.as_deref());
                model.insert(key, value);
            }
        }
        checkpoint(&mut store);
        if round % 3 == 2 {
            drop(store);
            let memory_bytes = MEMORY_BYTES >> (2 * (round % 2));
            store = open_node(disk(dir.path()), Options { memory_bytes }, Arc::new(|| ())).unwrap().1;
        }
        check(&mut store, &model);
    }
}

#[test]
fn a_balance_is_read_without_the_blocks_of_its_records() {
    let (random, dir) = (&mut seeded(1), tempfile::tempdir().unwrap());
    let mut store = open_store(dir.path());
    for account in 1..=8 {
        store.write(Space::Data, &record(account, 0), Some(b"100"));
        store.write(Space::Data, &record(account, 1), Some(&noise(random, 300)));
    }
    checkpoint(&mut store);
    drop(store);
    files_in(&dir.path().join("store"), ".table").iter().for_each(|table| flip_bit(table, 200));
    let mut store = open_store(dir.path());
    (1..=8)
        .for_each(|account| assert_eq!(store.get(Space::Data, &record(account, 0)), Ok(Some("100".into()))));
    assert!(store.get(Space::Data, &record(1, 1)).is_err());
}

#[test]
fn a_scan_heeds_what_both_buffers_have_deleted_and_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open_store(dir.path()), MemoryDisk::default().store());
    let mut change = |store: &mut DirStore, layer: u64| {
        for store in [store as &mut dyn Store, &mut model] {
            store.delete_older(&Span::default(), [0, 6, 2][layer as usize]);
            for space in [Space::Data, Space::Once] {
                store.delete_span(space, &Span { start: key(20 * layer), end: Some(key(20 * layer + 30)) });
                for number in (0..100).step_by(1 + 3 * layer as usize) {
                    store.write(space, &key(number), Some(&dated(number % 10 + layer)));
                }
            }
        }
    };
    change(&mut store, 0);
    checkpoint(&mut store);
    change(&mut store, 1);
    let hang = dir.path().join(crate::faults::HANG_SYNC);
    std::fs::write(&hang, "").unwrap();
    store.checkpoint();
    change(&mut store, 2);
    let scans = |rows: &mut dyn Rows| {
        [Space::Data, Space::Once].map(|space| {
            [false, true].map(|reverse| scan(rows, space, &Span::default(), reverse, usize::MAX))
        })
    };
    let found = scans(&mut store);
    std::fs::remove_file(hang).unwrap();
    assert_eq!(found, scans(&mut model));
}
