//! Tables that are staged, and then linked or given up.

use countersign_memory::{Crash, MemoryDisk};
use countersign_types::codec;
use countersign_types::disk::{Pressure, Queue, Staged};
use countersign_types::scheduler::Scheduler;
use rand::RngExt;

use super::machine::{Machine, seeds};
use super::*;
use crate::faults;

const SPACES: [Space; 3] = [Space::Data, Space::Once, Space::Past];

fn row(range: u64, number: u64) -> Bytes {
    format!("{{{range:03}}}{number:03}").into()
}

fn spans(range: u64) -> [(Space, Span); 3] {
    SPACES.map(|space| (space, Span::prefixed(format!("{{{range:03}}}").as_bytes())))
}

fn dated(date_ms: u64) -> Bytes {
    codec::encode(&(date_ms, [date_ms; 32])).into()
}

/// Every other row of the range, in each space.
fn staged(store: &mut dyn Store, range: u64, rows: u64, value: &[u8]) -> Result<Box<dyn Staged>, DiskError> {
    let mut staged = store.stage();
    for (space, number) in SPACES.into_iter().flat_map(|space| (0..rows).map(move |it| (space, 2 * it))) {
        assert!(staged.add(space, &row(range, number), value)?);
    }
    assert!(staged.seal()?);
    Ok(staged)
}

fn is_vacant(store: &mut dyn Rows, range: u64) -> bool {
    let mut met = 0;
    for (space, span) in spans(range) {
        let count = &mut |_: &[u8], _: Option<&[u8]>| {
            met += 1;
            false
        };
        store.scan(space, &span, false, count).unwrap();
    }
    met == 0
}

fn tables(dir: &Path) -> usize {
    files_in(&dir.join("store"), ".table").len()
}

fn compare_with_model(seed: u64) {
    let (random, dir, disk) = (&mut seeded(seed), tempfile::tempdir().unwrap(), MemoryDisk::default());
    let (mut store, mut model) = (open_store(dir.path()), disk.store());
    let (mut started, mut links, mut has_job) = (0, 0, false);
    // Ranges are written only while they are here, as on a node.
    let mut is_here = [false; 6];
    for step in 0..6000 {
        let (range, space) = (random.random_range(0..6), SPACES[random.random_range(0..3)]);
        let [key, other] = [(); 2].map(|()| row(range, random.random_range(0..60)));
        let part = Span { start: key.clone(), end: Some(row(range + random.random_range(0..2), 40)) };
        let (date_ms, choice) = (step / 20 + random.random_range(0..300), random.random_range(0..100));
        let may_write = is_here[range as usize];
        for store in [&mut store as &mut dyn Store, &mut model] {
            match choice {
                0..10 if may_write => store.write(space, &key, Some(&dated(date_ms))),
                10..13 if may_write => store.write(space, &key, None),
                13..20 if may_write && space != Space::Past => {
                    store.keep_old(space, &key, &other);
                    store.write(space, &key, Some(&dated(date_ms)));
                }
                20..25 => store.delete_older(&part, date_ms),
                25 => store.delete_span(space, &part),
                26..29 => spans(range).iter().for_each(|(space, span)| store.delete_span(*space, span)),
                _ => {}
            }
        }
        match choice {
            26..29 => is_here[range as usize] = false,
            29..45 if !may_write && is_vacant(&mut store, range) => {
                let (rows, value) = (random.random_range(0..200), dated(date_ms));
                let [real, modelled] = [&mut store as &mut dyn Store, &mut model].map(|store| {
                    let staged = staged(store, range, rows, &value).unwrap();
                    store.link(staged, &spans(range)).is_ok()
                });
                assert!(real == modelled && (real || store.pressure() > Pressure::Low));
                (is_here[range as usize], links) = (real, links + u32::from(real));
            }
            45..70 => assert_eq!(store.get(space, &key), model.get(space, &key)),
            70..85 => {
                let (span, reverse) = (Span { start: key, end: None }, random.random());
                assert_eq!(
                    scan(&mut store, space, &span, reverse, 150),
                    scan(&mut model, space, &span, reverse, 150)
                );
            }
            85..92 if std::mem::take(&mut has_job) => assert!(job_result::<bool>(&mut store)),
            85..92 => {
                let (span, found) = (spans(range)[0].1.clone(), model.get(space, &key));
                let held = scan(&mut model, space, &span, false, 99);
                let job = move |rows: &mut dyn Rows| {
                    Box::new(rows.get(space, &key) == found && scan(rows, space, &span, false, 99) == held)
                        as _
                };
                if random.random() {
                    store.spawn_read(Queue::Lookup, Box::new(job));
                } else {
                    let view = store.freeze(&spans(range));
                    store.spawn_read_at(&view, Queue::Image, Box::new(job));
                }
                has_job = true;
            }
            92.. => {
                wait_until(|| store.checkpointed().unwrap() == started);
                disk.complete_checkpoint();
                if random.random_ratio(1, 10) {
                    drop(store);
                    disk.crash(0);
                    (store, started, has_job) = (open_store(dir.path()), 0, false);
                } else {
                    started = store.checkpoint();
                    model.checkpoint();
                }
                for space in SPACES {
                    assert!(
                        contents(&mut store, space) == contents(&mut model, space),
                        "{space:?} at {step}"
                    );
                }
            }
            _ => {}
        }
    }
    assert!(links > 50, "{links}");
    has_job.then(|| job_result::<bool>(&mut store));
    wait_until(|| store.checkpointed().unwrap() == started);
    SPACES.into_iter().for_each(|space| store.delete_span(space, &Span::default()));
    checkpoint(&mut store);
    wait_until(|| tables(dir.path()) == 0);
}

#[test]
fn linked_tables_agree_with_the_model() {
    (0..seeds(3)).for_each(compare_with_model);
}

/// Each checkpoint names the ranges that have been linked, and merges go on between a link and its checkpoint.
#[test]
fn a_crash_leaves_linked_tables_just_if_their_checkpoint_is_durable_and_no_staged_one() {
    const NEVER: u64 = 1 << 60;
    let mut most = 0;
    for seed in 0..seeds(40) {
        let mut machine = Machine::new(seed, &[1][..seed as usize % 2]);
        let mut durable = 0;
        for changes in [machine.random.random_range(0..900), machine.random.random_range(0..900), NEVER] {
            machine.sectors.crash_after(changes);
            let mut run = || -> Result<(), DiskError> {
                let (_, mut store) = open_small(machine.disk())?;
                let saved = store.get(Space::Meta, b"ranges")?;
                let ranges: u64 = saved.map_or(0, |saved| codec::decode(&saved).unwrap());
                assert!(ranges >= durable && store.take_damage().is_empty());
                let rows =
                    (0..ranges).flat_map(|range| (0..100).map(move |it| (row(range, 2 * it), dated(range))));
                let rows = BTreeMap::from_iter(rows);
                for space in SPACES {
                    assert!(contents(&mut store, space)? == rows, "{space:?} of {ranges} ranges");
                }
                let mut saved = 0;
                for range in (ranges..).take_while(|_| changes < NEVER) {
                    drop(staged(&mut store, range, 30, b"given up")?);
                    let staged = staged(&mut store, range, 100, &dated(range))?;
                    assert!(store.link(staged, &spans(range)).is_ok());
                    machine.turns.sleep(Duration::from_millis(machine.random.random_range(0..30)));
                    if store.checkpointed()? == saved && machine.random.random() {
                        store.put(Space::Meta, "ranges".into(), Some(codec::encode(&(range + 1)).into()));
                        saved = store.checkpoint();
                        while machine.random.random() && store.checkpointed()? < saved {
                            machine.turns.sleep(Duration::from_millis(20));
                        }
                        durable = if store.checkpointed()? == saved { range + 1 } else { durable };
                    }
                }
                Space::ALL.into_iter().for_each(|space| store.delete_span(space, &Span::default()));
                store.checkpoint();
                machine.turns.sleep(Duration::from_secs(5));
                Ok(())
            };
            if let Err(error) = run() {
                assert!(machine.sectors.has_crashed(), "{error}");
                machine.sectors.restart(if seed % 3 > 0 { Crash::OfPower } else { Crash::OfProcess });
            }
        }
        assert_eq!(machine.grep(b".table"), [] as [PathBuf; 0]);
        most = most.max(durable);
    }
    assert!(most > 3, "{most}");
}

#[test]
fn staged_tables_that_are_given_up_or_find_the_disk_full_are_deleted_and_fail_nothing() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(0));
    fs::write(dir.path().join(faults::CAPACITY), (16 << 20).to_string()).unwrap();
    let mut store = open_store(dir.path());
    let (mut too_much, sealed) = (store.stage(), staged(&mut store, 0, 200, &dated(0)).unwrap());
    assert!((0..999).any(|it| !too_much.add(Space::Data, &row(1, it), &noise(random, 100_000)).unwrap()));
    assert!(tables(dir.path()) > 50 && contents(&mut store, Space::Data).unwrap().is_empty());
    drop((too_much, sealed));
    wait_until(|| tables(dir.path()) == 0 && !store.nearly_full());
    store.put(Space::Data, key(0), Some(dated(0)));
    checkpoint(&mut store);
}

#[test]
fn a_lookup_from_before_a_link_does_not_cache_that_its_row_is_absent() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    assert_eq!(store.get(Space::Data, &row(0, 2)), Ok(None));
    store.spawn_read(Queue::Lookup, Box::new(|rows| Box::new(rows.get(Space::Data, &row(0, 0)) == Ok(None))));
    let staged = staged(&mut store, 0, 2, b"linked").unwrap();
    assert!(store.link(staged, &spans(0)).is_ok() && job_result::<bool>(&mut store));
    [0, 2]
        .into_iter()
        .for_each(|it| assert_eq!(store.get(Space::Data, &row(0, it)), Ok(Some("linked".into()))));
}

#[test]
fn a_cutoff_from_before_a_link_hides_none_of_its_ids() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    let staged = staged(&mut store, 0, 5, &dated(1)).unwrap();
    store.delete_older(&Span::default(), 2);
    checkpoint(&mut store);
    store.delete_older(&Span::default(), 3);
    assert!(store.link(staged, &spans(0)).is_ok());
    assert_eq!(contents(&mut store, Space::Once).unwrap().len(), 5);
    checkpoint(&mut store);
    assert_eq!(contents(&mut store, Space::Once).unwrap().len(), 5);
}
