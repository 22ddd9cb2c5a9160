//! What the store holds in memory, and owes its next checkpoint, stays bounded whatever the sizes of keys and values.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use countersign_types::disk::{Pressure, Queue};

use super::*;

const MEMORY_BYTES: usize = 32 << 20;
/// The store has by then read a table with a bad sector again.
const PAST_THE_FIRST_TRY: Duration = Duration::from_secs(2);

fn open(dir: &Path) -> DirStore {
    open_node(disk(dir), Options { memory_bytes: MEMORY_BYTES }, Arc::new(|| ())).unwrap().1
}

/// Stores these rows in tables, and leaves none of them cached.
fn with_rows(dir: &Path, rows: impl Iterator<Item = (Bytes, usize)>) -> DirStore {
    let (mut store, random) = (open(dir), &mut seeded(0));
    rows.for_each(|(key, bytes)| store.put(Space::Data, key, Some(noise(random, bytes).into())));
    checkpoint(&mut store);
    drop(store);
    open(dir)
}

/// What this thread has read from files so far.
#[cfg(target_os = "linux")]
fn read_bytes() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn long_keys_do_not_make_each_lookup_of_a_neighbour_read_an_index() {
    let dir = tempfile::tempdir().unwrap();
    let long = |tag: u64, at: u8| [&b"a"[..], &tag.to_be_bytes(), &[0; 8000], &[at]].concat().into();
    let long = (0..50).flat_map(|tag| (0..5).map(move |at| (long(tag, at), 10)));
    let mut store = with_rows(dir.path(), long.chain((0..1000).map(|number| (key(number), 10))));
    let before = read_bytes();
    (0..1000).for_each(|number| assert!(store.get(Space::Data, &key(number)).unwrap().is_some()));
    assert!(read_bytes() - before < 1000 * (8 << 10), "it read {} bytes", read_bytes() - before);
}

#[test]
fn old_values_that_a_buffer_owes_count_towards_its_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let is_large = |number: &u64| number.is_multiple_of(1000);
    let size = |number| (key(number), if is_large(&number) { 200_000 } else { 10 });
    let mut store = with_rows(dir.path(), (0..30_000).map(size));
    // Opens the tables, and caches their indexes.
    contents(&mut store, Space::Data).unwrap();
    let mut overwrite = |numbers: &mut dyn Iterator<Item = u64>| {
        for key in numbers.map(key) {
            store.keep_old(Space::Data, &key, &key);
            store.put(Space::Data, key, Some("x".into()));
        }
        store.pressure()
    };
    assert_eq!(overwrite(&mut (0..3000).filter(|number| !is_large(number))), Pressure::Low);
    assert_eq!(overwrite(&mut (0..30_000).filter(is_large)), Pressure::Stalled);
}

#[test]
fn lookups_hand_back_only_a_small_part_of_the_memory() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = with_rows(dir.path(), (0..200).map(|number| (key(number), 20_000)));
    let job = |rows: &mut dyn Rows| Box::new((0..200).all(|it| rows.get(Space::Data, &key(it)).is_ok())) as _;
    store.spawn_read(Queue::Lookup, Box::new(job));
    assert!(job_result::<bool>(&mut store));
    let cached = (0..200).filter(|&number| store.get_cached(Space::Data, &key(number)).is_some()).count();
    assert!((1..MEMORY_BYTES / 32 / 20_000).contains(&cached), "it handed back {cached} rows");
}

#[test]
fn small_deleted_spans_with_long_bounds_leave_the_manifest_small() {
    let dir = tempfile::tempdir().unwrap();
    let long = |number: u64| Bytes::from([&[b'x'; 2000][..], &key(number)].concat());
    let mut store = with_rows(dir.path(), (0..8000).map(|number| (long(number), 10)));
    let mut most_bytes = 0;
    for number in (0..4000).map(|number| number * 7919 % 4000 * 2) {
        store.delete_span(Space::Data, &Span { start: long(number), end: Some(long(number + 1)) });
        if store.pressure() > Pressure::Low {
            checkpoint(&mut store);
            most_bytes = most_bytes.max(size(&dir.path().join("store/manifest")));
        }
    }
    assert!(most_bytes < MEMORY_BYTES as u64 / 16, "the manifest reached {most_bytes} bytes");
    assert!(contents(&mut store, Space::Data).unwrap().into_keys().eq((1..8000).step_by(2).map(long)));
}

#[test]
fn a_bad_sector_is_known_from_the_next_opening_until_it_can_be_read_or_its_table_has_gone() {
    for is_mended in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut store = with_rows(dir.path(), (0..100).map(|number| (key(number), 10)));
        let fault = files_in(&dir.path().join("store"), ".table")[0].with_extension("bad-sector");
        File::create(&fault).unwrap();
        assert!(store.get(Space::Data, &key(0)).is_err());
        drop(store);
        assert!(open(dir.path()).has_bad_sector());

        if is_mended {
            fs::remove_file(fault).unwrap();
        }
        let mut store = open(dir.path());
        assert_eq!((store.has_bad_sector(), store.take_damage()), (!is_mended, Vec::new()));
        store.delete_span(Space::Data, &Span::default());
        checkpoint(&mut store);
        assert!(!store.has_bad_sector());
    }
}

#[test]
fn no_table_is_given_up_for_an_error_in_reading_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = with_rows(dir.path(), (0..100).map(|number| (key(number), 10)));
    let fault = files_in(&dir.path().join("store"), ".table")[0].with_extension("unreadable");
    File::create(&fault).unwrap();
    assert!(matches!(store.get(Space::Data, &key(0)), Err(DiskError::Failed(_))));
    drop(store);
    assert!(matches!(try_open(dir.path()), Err(DiskError::Failed(_))));

    fs::remove_file(fault).unwrap();
    let mut store = open(dir.path());
    assert_eq!((store.take_damage(), contents(&mut store, Space::Data).unwrap().len()), (Vec::new(), 100));
}

/// Opens a store again after a read has failed. Returns it with the table and the file that makes its reads fail.
fn with_bad_sector(dir: &Path) -> (DirStore, PathBuf, PathBuf) {
    let mut store = with_rows(dir, (0..100).map(|number| (key(number), 10)));
    let table = files_in(&dir.join("store"), ".table").remove(0);
    let fault = table.with_extension("bad-sector");
    File::create(&fault).unwrap();
    assert!(store.get(Space::Data, &key(0)).is_err());
    drop(store);
    (open(dir), table, fault)
}

#[test]
fn a_bad_sector_that_can_be_read_again_stops_counting_without_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (store, _, fault) = with_bad_sector(dir.path());
    std::thread::sleep(PAST_THE_FIRST_TRY);
    assert!(store.has_bad_sector());
    fs::remove_file(fault).unwrap();
    wait_until(|| !store.has_bad_sector());
}

#[test]
fn a_bad_sector_that_comes_back_with_other_contents_still_counts() {
    let dir = tempfile::tempdir().unwrap();
    let (store, table, fault) = with_bad_sector(dir.path());
    File::options().write(true).open(table).unwrap().write_all_at(&[0; 64], 16).unwrap();
    fs::remove_file(fault).unwrap();
    std::thread::sleep(PAST_THE_FIRST_TRY);
    assert!(store.has_bad_sector());
    wait_until(|| !files_in(&dir.path().join("store"), ".suspect").is_empty());
}
