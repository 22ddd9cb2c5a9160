//! File systems that fill up.

use std::io;

use countersign_types::disk::Pressure;

use super::*;
use crate::faults;

fn open(dir: &Path, from: u64) -> (DirWal, DirStore) {
    let (mut wal, store) = open_node(dir, Options { memory_bytes: 16 << 20 }, Arc::new(|| ())).unwrap();
    assert_eq!(wal.replay(from, &mut |_| ()), Ok(true));
    (wal, store)
}

/// Logs and applies a hundred writes, and checkpoints if the store asks.
fn write(wal: &mut DirWal, store: &mut DirStore, first: u64, value: Option<Bytes>) {
    for key in (first..first + 100).map(|number| key(number * 7919 % 1_000_000)) {
        wal.append(value.as_ref().unwrap_or(&key));
        store.put(Space::Data, key, value.clone());
    }
    sync(wal);
    if store.pressure() > Pressure::Low {
        checkpoint(store);
        wal.release(wal.end());
    }
}

#[test]
#[ignore = "fills the file system at COUNTERSIGN_SMALL_DISK; see docs/testing.md"]
fn a_full_disk_refuses_early_restarts_and_deletes() {
    let Some(small_disk) = std::env::var_os("COUNTERSIGN_SMALL_DISK") else { return };
    let dir = tempfile::tempdir_in(small_disk).unwrap();
    let (mut wal, mut store) = open(dir.path(), 0);
    let (mut rows, random) = (0, &mut seeded(0));
    while !store.nearly_full() {
        assert!(rows < 1_000_000, "the file system is too large for this test");
        write(&mut wal, &mut store, rows, Some(noise(random, 300).into()));
        rows += 100;
    }
    checkpoint(&mut store);
    let from = wal.end();
    drop((wal, store));

    // Another program takes every byte that is left.
    let mut intruder = File::create(dir.path().join("intruder")).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut intruder).unwrap_err().kind(), io::ErrorKind::StorageFull);

    let (mut wal, mut store) = open(dir.path(), from);
    assert!(store.nearly_full());
    assert_eq!(contents(&mut store, Space::Data).unwrap().len() as u64, rows);
    (0..rows).step_by(100).for_each(|first| write(&mut wal, &mut store, first, None));
    checkpoint(&mut store);
    wait_until(|| !store.nearly_full());
    assert!(contents(&mut store, Space::Data).unwrap().is_empty());
}

/// The buffer that its memory allows is larger than the whole disk.
#[test]
fn a_disk_that_is_small_beside_the_memory_keeps_its_reserve_and_is_freed_by_deletes() {
    const CAPACITY_BYTES: u64 = 40 << 20;
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(faults::CAPACITY), CAPACITY_BYTES.to_string()).unwrap();
    let used = || faults::small_disk(dir.path()).unwrap().1;
    let (mut wal, mut store) = open_node(dir.path(), Options::default(), Arc::new(|| ())).unwrap();
    assert_eq!(wal.replay(0, &mut |_| ()), Ok(true));
    let (mut rows, random) = (0, &mut seeded(0));
    while !store.nearly_full() {
        write(&mut wal, &mut store, rows, Some(noise(random, 1000).into()));
        store.checkpointed().unwrap();
        rows += 100;
    }
    checkpoint(&mut store);
    assert!(used() < CAPACITY_BYTES, "it took {} bytes", used());
    assert!(rows * 1000 > CAPACITY_BYTES / 2, "it held only {rows} rows");

    (0..rows).step_by(100).for_each(|first| write(&mut wal, &mut store, first, None));
    checkpoint(&mut store);
    wal.release(wal.end());
    wait_until(|| !store.nearly_full() && used() < CAPACITY_BYTES / 2);
}

#[test]
fn restarts_do_not_add_to_the_log_without_end() {
    let dir = tempfile::tempdir().unwrap();
    let log_bytes = || files_in(&dir.path().join("wal"), ".log").iter().map(|path| size(path)).sum::<u64>();
    let (mut from, mut before) = (0, 0);
    for start in 0..30 {
        let (mut wal, mut store) = open(dir.path(), from);
        wal.append(&vec![0; if start == 0 { 4 << 20 } else { 1 }]);
        sync(&mut wal);
        if store.pressure() > Pressure::Low {
            checkpoint(&mut store);
            from = wal.end();
        }
        drop((wal, store));
        before = if start == 0 { log_bytes() } else { before };
    }
    assert!(log_bytes() <= 2 * before, "it grew from {before} to {} bytes", log_bytes());
}
