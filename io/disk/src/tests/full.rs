//! File systems that fill up.

use std::io;
use std::os::unix::fs::MetadataExt;

use countersign_types::disk::Pressure;

use super::*;
use crate::faults;
use crate::reserve::Reserve;

fn open(dir: &Path, from: u64) -> (DirWal, DirStore) {
    let (mut wal, store) = open_node(disk(dir), Options { memory_bytes: 16 << 20 }, Arc::new(|| ())).unwrap();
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
#[ignore = "fills the file system at COUNTERSIGN_SMALL_DISK; see docs/internals/testing.md"]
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
    let (mut wal, mut store) = open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap();
    assert_eq!(wal.replay(0, &mut |_| ()), Ok(true));
    // A ballast that was given up would grow again, but as another file.
    let ballasts = ["reserve", "reserve-compaction"].map(|name| File::open(dir.path().join(name)).unwrap());
    let (mut rows, random) = (0, &mut seeded(0));
    while !store.nearly_full() {
        write(&mut wal, &mut store, rows, Some(noise(random, 1000).into()));
        store.checkpointed().unwrap();
        rows += 100;
    }
    checkpoint(&mut store);
    assert_eq!(ballasts.map(|file| file.metadata().unwrap().nlink()), [1, 1], "a ballast was given up");
    assert!(used() < CAPACITY_BYTES, "it took {} bytes", used());
    assert!(rows * 1000 > CAPACITY_BYTES / 2, "it held only {rows} rows");

    (0..rows).step_by(100).for_each(|first| write(&mut wal, &mut store, first, None));
    checkpoint(&mut store);
    wal.release(wal.end());
    wait_until(|| !store.nearly_full() && used() < CAPACITY_BYTES / 2);
}

/// What is left is too little for a step of a merge, and every table keeps rows that must be written again.
#[test]
fn scattered_deletes_free_a_disk_that_another_file_has_filled() {
    const CAPACITY_BYTES: u64 = 40 << 20;
    const ROWS: u64 = 240;
    const VALUE_BYTES: u64 = 100_000;
    for left_bytes in [0, 50_000, 250_000] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(faults::CAPACITY), CAPACITY_BYTES.to_string()).unwrap();
        let used = || faults::small_disk(dir.path()).unwrap().1;
        let (_, mut store) = open(dir.path(), 0);
        let random = &mut seeded(0);
        let mut rows: BTreeMap<_, Bytes> =
            (0..ROWS).map(|number| (key(number), noise(random, VALUE_BYTES as usize).into())).collect();
        rows.iter().for_each(|(key, value)| store.put(Space::Data, key.clone(), Some(value.clone())));
        checkpoint(&mut store);
        let ballast_bytes = store.usage().stored_bytes.min(ROWS * VALUE_BYTES) / 8;
        let is_whole = |name: &&str| size(&dir.path().join(name)) >= ballast_bytes;
        wait_until(|| ["reserve", "reserve-compaction"].iter().all(is_whole));

        let intruder = File::create(dir.path().join("intruder")).unwrap();
        intruder.set_len(CAPACITY_BYTES - used() - left_bytes).unwrap();
        wait_until(|| store.nearly_full());
        for key in (0..ROWS).filter(|number| number % 5 >= 2).map(key) {
            rows.remove(&key);
            store.put(Space::Data, key, None);
        }
        checkpoint(&mut store);
        wait_until(|| !store.nearly_full() && store.usage().stored_bytes < ROWS * VALUE_BYTES / 2);
        assert!(contents(&mut store, Space::Data).unwrap() == rows);
    }
}

/// Each checkpoint saves every busy copy anew, with the entries that it has not applied.
#[test]
fn a_nearly_full_disk_drops_what_earlier_checkpoints_saved_of_the_copies() {
    const CAPACITY_BYTES: u64 = 400 << 20;
    const SAVED_BYTES: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(faults::CAPACITY), CAPACITY_BYTES.to_string()).unwrap();
    File::create(dir.path().join("intruder")).unwrap().set_len(CAPACITY_BYTES - (20 << 20)).unwrap();
    let (mut store, random) =
        (open_node(disk(dir.path()), Options::default(), Arc::new(|| ())).unwrap().1, &mut seeded(0));
    assert!(store.nearly_full());
    for bytes in [100, SAVED_BYTES, SAVED_BYTES, SAVED_BYTES, SAVED_BYTES, 100] {
        store.put(Space::Meta, key(0), Some(noise(random, bytes as usize).into()));
        checkpoint(&mut store);
        wait_until(|| store.usage().stored_bytes < 3 * SAVED_BYTES);
    }
}

#[test]
fn the_ballast_of_compaction_does_not_grow_back_into_the_room_for_a_step() {
    const CAPACITY_BYTES: u64 = 1 << 30;
    const STORED_BYTES: u64 = 512 << 20;
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(faults::CAPACITY), CAPACITY_BYTES.to_string()).unwrap();
    let free = || CAPACITY_BYTES - faults::small_disk(dir.path()).unwrap().1;
    let reserve = Reserve::new(&dir.path().into());
    let table_bytes = reserve.most_table_bytes().unwrap();
    reserve.refresh(STORED_BYTES, 0).unwrap();
    let left_bytes = 1 << 20;
    File::create(dir.path().join("intruder")).unwrap().set_len(free() - left_bytes).unwrap();

    assert_eq!(reserve.room_for_merge(STORED_BYTES, false).unwrap(), 0);
    assert!(reserve.room_for_merge(STORED_BYTES, true).unwrap() > table_bytes);
    (0..30).for_each(|_| reserve.refresh(STORED_BYTES, 0).unwrap());
    assert!(free() > table_bytes, "{} bytes are free", free());
    assert_eq!(size(&dir.path().join("reserve")), STORED_BYTES / 8);
    assert!(size(&dir.path().join("reserve-compaction")) > 0);
}

#[test]
fn merges_get_room_after_another_file_has_taken_their_ballast_and_deletes_keep_some() {
    const CAPACITY_BYTES: u64 = 1 << 30;
    const STORED_BYTES: u64 = 512 << 20;
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(faults::CAPACITY), CAPACITY_BYTES.to_string()).unwrap();
    let reserve = Reserve::new(&dir.path().into());
    reserve.refresh(STORED_BYTES, 0).unwrap();
    let intruder = File::create(dir.path().join("intruder")).unwrap();
    let free = || CAPACITY_BYTES - faults::small_disk(dir.path()).unwrap().1;
    let intrude = || {
        intruder.set_len(intruder.metadata().unwrap().len() + free()).unwrap();
        assert_eq!(reserve.room_for_merge(STORED_BYTES, false).unwrap(), 0);
        let room_bytes = reserve.room_for_merge(STORED_BYTES, true).unwrap();
        (0..30).for_each(|_| reserve.refresh(STORED_BYTES, 0).unwrap());
        room_bytes.min(free())
    };
    assert!(intrude().min(intrude()) > reserve.most_table_bytes().unwrap());
    assert!((0..8).any(|_| intrude() == 0));
    assert_eq!(size(&dir.path().join("reserve")), STORED_BYTES / 32);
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

#[test]
fn rows_that_fit_a_disk_only_compressed_are_compressed_however_much_memory_there_is() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(faults::CAPACITY), (64_u64 << 20).to_string()).unwrap();
    let (_wal, mut store) =
        open_node(disk(dir.path()), Options { memory_bytes: 1 << 30 }, Arc::new(|| ())).unwrap();
    for number in 0..64 << 10 {
        store.put(Space::Data, key(number), Some(vec![7; 1 << 10].into()));
        if number % 2048 == 0 {
            checkpoint(&mut store);
            assert!(store.usage().stored_bytes < 32 << 20, "after {number} rows");
        }
    }
}

/// A store of 24 MB in large rows, on a disk of 40 MiB.
struct Crowded {
    dir: tempfile::TempDir,
    rows: BTreeMap<Bytes, Bytes>,
}

impl Crowded {
    const CAPACITY_BYTES: u64 = 40 << 20;
    const ROWS: u64 = 480;

    fn new() -> (Self, DirStore) {
        let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(0));
        fs::write(dir.path().join(faults::CAPACITY), Self::CAPACITY_BYTES.to_string()).unwrap();
        let (_, mut store) = open(dir.path(), 0);
        let rows =
            BTreeMap::from_iter((0..Self::ROWS).map(|it| (key(it), Bytes::from(noise(random, 50_000)))));
        rows.iter().for_each(|(key, value)| store.put(Space::Data, key.clone(), Some(value.clone())));
        checkpoint(&mut store);
        (Self { dir, rows }, store)
    }

    fn free_bytes(&self) -> u64 {
        Self::CAPACITY_BYTES.saturating_sub(faults::small_disk(self.dir.path()).unwrap().1)
    }

    /// Another file takes all but this much.
    fn leave(&self, bytes: u64) {
        let free_bytes = self.free_bytes();
        File::create(self.dir.path().join("intruder")).unwrap().set_len(free_bytes - bytes).unwrap();
    }

    fn delete(&mut self, store: &mut DirStore, is_deleted: impl Fn(&u64) -> bool) {
        for key in (0..Self::ROWS).filter(is_deleted).map(key) {
            self.rows.remove(&key);
            store.put(Space::Data, key, None);
        }
        checkpoint(store);
    }
}

#[test]
fn deletes_free_space_though_the_merge_has_no_room_to_pass_its_first_table() {
    let (mut disk, store) = Crowded::new();
    drop(store);
    ["reserve", "reserve-compaction"].iter().for_each(|it| _ = fs::remove_file(disk.dir.path().join(it)));
    disk.leave(crate::limits::BALLAST_MIN_BYTES + 400_000);
    let (_, mut store) = open(disk.dir.path(), 0);
    disk.delete(&mut store, |&it| it == 0 || (it > Crowded::ROWS / 8 && it % 5 > 0));
    wait_until(|| !store.nearly_full());
    assert!(contents(&mut store, Space::Data).unwrap() == disk.rows);
}

/// That is where a full disk is left once its first deletes have freed a little.
#[test]
fn deletes_free_space_at_once_on_a_disk_that_is_just_short_of_full() {
    let (mut disk, store) = Crowded::new();
    let ballasts = ["reserve", "reserve-compaction"].map(|name| disk.dir.path().join(name));
    wait_until(|| ballasts.iter().all(|it| size(it) > 3_000_000));
    drop(store);
    disk.leave(Crowded::CAPACITY_BYTES / 8 + (1 << 20));
    let (_, mut store) = open(disk.dir.path(), 0);
    assert!(!store.nearly_full() && store.pressure() == Pressure::Low);
    store.put(Space::Data, key(0), None);
    assert!(store.pressure() > Pressure::Low, "the delete waits for a checkpoint");

    // With room to spare, so few dead rows would be left for good.
    let before = store.usage().stored_bytes;
    disk.delete(&mut store, |&it| it < Crowded::ROWS / 4 && it % 2 == 0);
    wait_until(|| store.usage().stored_bytes < before - before / 10);
    assert!(contents(&mut store, Space::Data).unwrap() == disk.rows);
}

#[test]
fn merges_leave_the_last_room_alone_while_a_view_keeps_the_tables_that_they_replace() {
    let (mut disk, mut store) = Crowded::new();
    let view = store.freeze(&[(Space::Data, Span::default())]);
    let ballast = disk.dir.path().join("reserve");
    wait_until(|| {
        [&ballast, &ballast.with_file_name("reserve-compaction")].iter().all(|it| size(it) > 3_000_000)
    });
    disk.leave(4 << 20);
    wait_until(|| store.nearly_full());
    disk.delete(&mut store, |it| it % 3 == 0);
    std::thread::sleep(Duration::from_secs(2));
    assert!(size(&ballast) > 3_000_000 && disk.free_bytes() > 1 << 20, "{} are free", disk.free_bytes());
    drop(view);
    wait_until(|| !store.nearly_full());
    assert!(contents(&mut store, Space::Data).unwrap() == disk.rows);
}

#[test]
fn a_checkpoint_that_waits_for_space_gets_that_of_the_tables_which_a_view_lets_go() {
    let (disk, mut store) = Crowded::new();
    let view = store.freeze(&[(Space::Data, Span::default())]);
    store.delete_span(Space::Data, &Span::default());
    checkpoint(&mut store);
    disk.leave(0);
    disk.rows.iter().take(200).for_each(|(key, it)| store.put(Space::Data, key.clone(), Some(it.clone())));
    let number = store.checkpoint();
    wait_until(|| !disk.dir.path().join("reserve").exists());
    drop(view);
    wait_until(|| store.checkpointed().unwrap() == number);
}
