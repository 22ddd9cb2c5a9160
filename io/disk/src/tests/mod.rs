//! Tests of the real disk through its public traits. They live in the crate because they inject faults.

mod encryption;
mod files;
mod full;
mod hangs;
mod kill;
mod machine;
mod plain;
mod sample;
mod store_batches;
mod store_bounds;
mod store_faults;
mod store_ledger;
mod store_links;
mod store_memory;
mod store_model;
mod store_space;
mod store_windows;
mod wal;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use countersign_types::disk::{DiskError, Rows, Space, Store, Wal};
use countersign_types::encryption::{DiskKey, DiskKeys};
use countersign_types::{Bytes, Span};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::{DirStore, DirWal, Disk, Options, open_node};

/// So little that a few thousand rows make many tables, runs and merge steps.
const MEMORY_BYTES: usize = 256 << 10;

fn seeded(seed: u64) -> Random {
    // Shown only if the test fails.
    println!("seed {seed}");
    Random::seed_from_u64(seed)
}

fn noise(random: &mut Random, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Each number stands for one disk key.
fn disk_keys(numbers: &[u8]) -> DiskKeys {
    DiskKeys {
        keys: numbers.iter().map(|&number| DiskKey::new([number; 32])).collect(),
        source: "the file".into(),
    }
}

/// These tests run on encrypted folders, and [`plain`] runs some of them again.
const IS_ENCRYPTED: bool = true;

fn disk(dir: &Path) -> Disk {
    Disk::from(dir).with_keys(disk_keys(&[1]))
}

fn open_small(disk: Disk) -> Result<(DirWal, DirStore), DiskError> {
    open_node(disk, Options { memory_bytes: MEMORY_BYTES }, Arc::new(|| ()))
}

fn try_open(dir: &Path) -> Result<(DirWal, DirStore), DiskError> {
    open_small(disk(dir))
}

fn open_store(dir: &Path) -> DirStore {
    try_open(dir).unwrap().1
}

/// The limit only turns a hang into a failure.
fn wait_until(mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !done() {
        assert!(Instant::now() < deadline, "gave up waiting");
        thread::sleep(Duration::from_micros(200));
    }
}

fn sync(wal: &mut DirWal) {
    wal.submit();
    wait_until(|| wal.synced().unwrap() == wal.end());
}

fn checkpoint(store: &mut DirStore) {
    let number = store.checkpoint();
    wait_until(|| store.checkpointed().unwrap() == number);
}

/// Waits for the one job that is about to end.
fn job_result<T: 'static>(store: &mut DirStore) -> T {
    let mut results = Vec::new();
    wait_until(|| {
        results = store.take_finished();
        !results.is_empty()
    });
    *results.remove(0).downcast().unwrap()
}

fn scan(
    store: &mut dyn Rows,
    space: Space,
    span: &Span,
    reverse: bool,
    limit: usize,
) -> Result<Vec<(Bytes, Bytes)>, DiskError> {
    let mut rows = Vec::new();
    store.scan(space, span, reverse, &mut |key, value| {
        rows.extend(value.map(|value| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
        rows.len() < limit
    })?;
    Ok(rows)
}

fn contents(store: &mut dyn Rows, space: Space) -> Result<BTreeMap<Bytes, Bytes>, DiskError> {
    scan(store, space, &Span::default(), false, usize::MAX).map(BTreeMap::from_iter)
}

fn key(number: u64) -> Bytes {
    format!("key-{number:06}").into()
}

/// The files in a folder whose names end so, in order.
fn files_in(folder: &Path, ending: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_string_lossy().ends_with(ending)).collect();
    paths.sort();
    paths
}

fn size(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |file| file.len())
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn flip_bit(path: &Path, bit: u64) {
    let mut byte = [0];
    File::open(path).unwrap().read_exact_at(&mut byte, bit / 8).unwrap();
    overwrite(path, bit / 8, &[byte[0] ^ 1 << (bit % 8)]);
}

fn truncate(path: &Path, bytes: u64) {
    File::options().write(true).open(path).unwrap().set_len(bytes).unwrap();
}

/// Copies a closed data directory, so that each case can spoil a fresh one.
fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for folder in ["wal", "store", "files"].into_iter().filter(|folder| dir.join(folder).exists()) {
        fs::create_dir(copy.path().join(folder)).unwrap();
        for file in files_in(&dir.join(folder), "") {
            fs::copy(&file, copy.path().join(file.strip_prefix(dir).unwrap())).unwrap();
        }
    }
    copy
}

#[test]
fn keys_that_come_and_go_do_not_cancel_those_that_stay() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    (0..200).for_each(|number| store.put(Space::Data, key(number), Some("value".into())));
    (0..100).for_each(|number| store.put(Space::Data, key(number), None));
    checkpoint(&mut store);
    let usage = store.usage();
    assert_eq!(usage.keys, 100);
    assert!(usage.stored_bytes > 0 && usage.free_bytes > 0, "{usage:?}");
}

#[test]
fn a_directory_in_use_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let first = try_open(dir.path()).unwrap();
    assert!(matches!(try_open(dir.path()), Err(DiskError::Failed(text)) if text.contains("in use")));
    drop(first);
    assert!(try_open(dir.path()).is_ok());
}

#[test]
fn a_later_format_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    drop(try_open(dir.path()));
    fs::rename(dir.path().join("store/format-7"), dir.path().join("store/format-9")).unwrap();
    assert!(matches!(try_open(dir.path()), Err(DiskError::Failed(text)) if text.contains("format-9")));
}

#[test]
fn folders_keep_the_format_of_the_release_before_until_they_are_marked() {
    let dir = tempfile::tempdir().unwrap();
    let open = || (try_open(dir.path()).unwrap(), crate::DirFiles::open(disk(dir.path())).unwrap());
    let formats = || {
        let names = |folder| fs::read_dir(dir.path().join(folder)).unwrap().map(|it| it.unwrap().file_name());
        let names = ["files", "wal", "store"].into_iter().flat_map(names).map(|it| it.into_string().unwrap());
        Vec::from_iter(names.filter(|name| name.starts_with("format-")))
    };
    drop(open());
    assert_eq!(formats(), ["format-7"; 3]);
    for _ in 0..2 {
        countersign_types::disk::Files::mark_newest_format(&mut open().1).unwrap();
        drop(open());
        assert_eq!(formats(), ["format-8"; 3]);
    }
}

#[test]
fn a_lookup_leaves_its_rows_cached_and_never_stale() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap().1;
    let rows: Vec<_> = (0..4).map(|number| (key(number), Bytes::from("old"))).collect();
    store.write_sorted(Space::Data, &countersign_types::disk::lent(&rows));
    checkpoint(&mut store);
    let look_up = |store: &mut DirStore, number| {
        let job = move |rows: &mut dyn Rows| Box::new(rows.get(Space::Data, &key(number)).is_ok()) as _;
        store.spawn_read(countersign_types::disk::Queue::Lookup, Box::new(job));
    };
    let cached = |store: &mut DirStore, number| {
        assert!(job_result::<bool>(store));
        store.get_cached(Space::Data, &key(number))
    };

    look_up(&mut store, 0);
    assert_eq!(cached(&mut store, 0), Some(Some("old".into())));
    look_up(&mut store, 1);
    store.put(Space::Data, key(1), Some("new".into()));
    assert_eq!(cached(&mut store, 1), Some(Some("new".into())));
    look_up(&mut store, 2);
    store.delete_span(Space::Data, &Span { start: key(2), end: Some(key(3)) });
    assert_eq!(cached(&mut store, 2), Some(None));
    look_up(&mut store, 3);
    store.put(Space::Data, key(3), None);
    checkpoint(&mut store);
    assert_eq!(cached(&mut store, 3).flatten(), None);
}
