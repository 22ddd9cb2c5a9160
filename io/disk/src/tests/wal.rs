//! The log across restarts, torn writes, damage and a failing disk.

use std::sync::mpsc;

use countersign_memory::MemoryDisk;
use countersign_types::disk::Lsn;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;
use crate::faults::{FAIL_SYNC, NO_SPACE};

type Records = Vec<Vec<u8>>;

fn replay(wal: &mut dyn Wal, from: Lsn) -> (Records, bool) {
    let mut records = Vec::new();
    let intact = wal.replay(from, &mut |record| records.push(record.to_vec())).unwrap();
    (records, intact)
}

fn open_wal(dir: &Path, from: Lsn) -> (DirWal, Records, bool) {
    let (mut wal, _) = try_open(dir).unwrap();
    let (records, intact) = replay(&mut wal, from);
    (wal, records, intact)
}

/// Appends and syncs one batch.
fn write(wal: &mut DirWal, random: &mut Random, count: usize, max_bytes: usize) -> Records {
    let mut record = |_| {
        let length = random.random_range(0..=max_bytes);
        let record = noise(random, length);
        wal.append(&record);
        record
    };
    let records = (0..count).map(&mut record).collect();
    sync(wal);
    records
}

fn segments(dir: &Path) -> Vec<PathBuf> {
    let is_used = |path: &PathBuf| !path.file_name().unwrap().to_string_lossy().starts_with("0000000000");
    files_in(&dir.join("wal"), ".log").into_iter().filter(is_used).collect()
}

fn log_bytes(dir: &Path) -> u64 {
    files_in(&dir.join("wal"), "").iter().map(|path| size(path)).sum()
}

#[test]
fn the_log_agrees_with_the_model() {
    // A tag is longer than the checksum for which the model leaves room.
    let extra_bytes = if IS_ENCRYPTED { 12 } else { 0 };
    for seed in 0..6 {
        let (random, dir, disk) = (&mut seeded(seed), tempfile::tempdir().unwrap(), MemoryDisk::default());
        let (mut wal, mut model) = (open_wal(dir.path(), 0).0, disk.wal());
        let mut from = 0;
        for _ in 0..1500 {
            match random.random_range(0..100) {
                0..80 => {
                    // Lengths that end on the edges of sectors and blocks, and some that cross segments.
                    let to_edge = |edge: u64| (edge - (wal.end() + 12 + extra_bytes as u64) % edge) as usize;
                    let length = *[0, 1, 300, 488, 5000, 70_000, to_edge(496), to_edge(8 * 496)]
                        .choose(random)
                        .unwrap();
                    let record = noise(random, length);
                    assert_eq!(wal.append(&record), model.append(&[record, vec![0; extra_bytes]].concat()));
                }
                80..95 => {
                    wal.submit();
                    model.submit();
                }
                // A checkpoint may be ahead of what is synced, or even submitted.
                95..98 => {
                    from = wal.end();
                    wal.release(from);
                    model.release(from);
                }
                _ => {
                    disk.complete_sync();
                    wait_until(|| wal.synced() == model.synced());
                    drop(wal);
                    disk.crash(0);
                    let (reopened, records, intact) = open_wal(dir.path(), from);
                    let records = records.into_iter().map(|it| [it, vec![0; extra_bytes]].concat()).collect();
                    assert!((records, intact) == replay(&mut model, from));
                    wal = reopened;
                }
            }
        }
    }
}

#[test]
fn a_record_of_32_megabytes_comes_back() {
    let dir = tempfile::tempdir().unwrap();
    let records = vec![vec![1], noise(&mut seeded(0), 32 << 20), vec![2]];
    let (mut wal, ..) = open_wal(dir.path(), 0);
    records.iter().for_each(|record| _ = wal.append(record));
    sync(&mut wal);
    drop(wal);
    let (_, replayed, intact) = open_wal(dir.path(), 0);
    assert!(intact && replayed == records);
}

#[test]
fn released_segments_are_reused_and_restarts_add_none() {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    for _ in 0..20 {
        assert!(open_wal(dir.path(), 0).2);
    }
    let (mut wal, ..) = open_wal(dir.path(), 0);
    for _ in 0..200 {
        write(&mut wal, random, 10, 10_000);
        wal.release(wal.end());
    }
    assert!(wal.end() > 8 << 20 && log_bytes(dir.path()) <= 1 << 20, "{}", log_bytes(dir.path()));
}

/// Any subset of the last batch's sectors may have reached the disk, over zeros or over an earlier use.
#[test]
fn a_torn_batch_is_cut_off_and_never_comes_back() {
    for seed in 0..60 {
        let (random, dir) = (&mut seeded(seed), tempfile::tempdir().unwrap());
        let (mut wal, ..) = open_wal(dir.path(), 0);
        for _ in 0..seed % 2 * 8 {
            write(&mut wal, random, 20, 10_000);
            wal.release(wal.end());
        }
        let from = wal.end();
        drop(wal);
        let (mut wal, ..) = open_wal(dir.path(), from);
        let mut written = write(&mut wal, random, 5, 2000);
        let (synced, segment) = (written.len(), segments(dir.path()).pop().unwrap());
        let before = fs::read(&segment).unwrap();
        written.extend(write(&mut wal, random, 20, 1000));
        drop(wal);
        for (index, old) in before.chunks(512).enumerate().take(60).filter(|_| random.random_bool(0.15)) {
            overwrite(&segment, index as u64 * 512, old);
        }

        let (mut wal, mut kept, intact) = open_wal(dir.path(), from);
        assert!(intact && kept.len() >= synced && written.starts_with(&kept));
        kept.extend(write(&mut wal, random, 3, 1000));
        drop(wal);
        let (_, again, intact) = open_wal(dir.path(), from);
        assert!(intact && again == kept);
    }
}

#[test]
fn a_record_torn_across_segments_is_cut_off() {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    let (mut wal, ..) = open_wal(dir.path(), 0);
    let mut kept = write(&mut wal, random, 3, 100);
    wal.append(&noise(random, 900_000));
    sync(&mut wal);
    drop(wal);
    let last = segments(dir.path()).pop().unwrap();
    overwrite(&last, 0, &vec![0; size(&last) as usize]);
    for _ in 0..2 {
        let (mut wal, records, intact) = open_wal(dir.path(), 0);
        assert!(intact && records == kept);
        kept.extend(write(&mut wal, random, 8, 100_000));
    }
}

/// A closed log of several segments and many batches, with its records and its end.
fn long_log() -> (tempfile::TempDir, Records, Lsn) {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    let (mut wal, ..) = open_wal(dir.path(), 0);
    let records = (0..60).flat_map(|_| write(&mut wal, random, 10, 2000)).collect();
    (dir, records, wal.end())
}

#[test]
fn a_flipped_bit_is_damage_even_in_the_last_batch() {
    let (original, written, end) = long_log();
    for seed in 0..60 {
        let (random, dir) = (&mut seeded(seed), copy_of(original.path()));
        let position = if seed % 3 == 0 { end - 1 } else { random.random_range(0..end) };
        let start = |path: &PathBuf| path.file_name()?.to_str()?.split('-').nth(1)?.parse::<u64>().ok();
        let segment =
            segments(dir.path()).into_iter().rfind(|path| start(path).unwrap() <= position).unwrap();
        let sector = (position - start(&segment).unwrap()) / 496;
        flip_bit(&segment, sector * 4096 + random.random_range(0..4096));

        let (_, records, intact) = open_wal(dir.path(), 0);
        assert!(!intact && records.len() < written.len() && written.starts_with(&records));
        assert!(!files_in(&dir.path().join("damaged"), "").is_empty());
    }
}

#[test]
fn a_fuzzed_log_gives_a_prefix_and_admits_any_loss() {
    let (original, written, _) = long_log();
    for seed in 0..150 {
        let (random, dir) = (&mut seeded(seed), copy_of(original.path()));
        let all = segments(dir.path());
        let (segment, other) = (all.choose(random).unwrap(), fs::read(all.choose(random).unwrap()).unwrap());
        let at = random.random_range(0..size(segment));
        match random.random_range(0..5) {
            0 => truncate(segment, at),
            1 => overwrite(segment, at, &noise(random, 3000)),
            // Zeros at the very end, or the loss of the last file, look like a log that ends there.
            2 => overwrite(segment, at % 20_000 / 512 * 512, &[0; 4096]),
            3 => fs::remove_file(all[..all.len() - 1].choose(random).unwrap()).unwrap(),
            _ => overwrite(
                segment,
                at % 20_000 / 512 * 512,
                other.chunks(4096).nth(seed as usize % 8).unwrap(),
            ),
        }
        let (mut wal, mut records, intact) = open_wal(dir.path(), 0);
        assert!(written.starts_with(&records));
        assert!(!intact || records.len() == written.len());

        records.extend(write(&mut wal, random, 5, 200_000));
        drop(wal);
        let (_, again, intact) = open_wal(dir.path(), 0);
        assert!(intact && again == records);
    }
}

#[test]
fn damage_is_reported_until_a_later_record_is_durable() {
    let (dir, ..) = long_log();
    flip_bit(&segments(dir.path())[0], 100_000);
    assert!(!open_wal(dir.path(), 0).2);
    let kept_aside = files_in(&dir.path().join("damaged"), "");
    let read_kept = || kept_aside.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let before = read_kept();
    let (mut wal, _, intact) = open_wal(dir.path(), 0);
    assert!(!intact);
    for _ in 0..20 {
        write(&mut wal, &mut seeded(0), 10, 20_000);
        wal.release(wal.end());
    }
    let end = wal.end();
    drop(wal);
    assert!(open_wal(dir.path(), end).2);
    assert!(read_kept() == before);
}

#[test]
fn a_log_that_does_not_fit_the_checkpoint_is_not_intact() {
    let (dir, ..) = long_log();
    assert!(!open_wal(dir.path(), 3).2);
    let empty = tempfile::tempdir().unwrap();
    let (wal, _, intact) = open_wal(empty.path(), 5000);
    assert!(!intact && wal.end() == 5000);
}

#[test]
fn a_failed_sync_wakes_the_node_and_is_never_forgotten() {
    let dir = tempfile::tempdir().unwrap();
    let (wake, woken) = mpsc::channel();
    let (mut wal, _) =
        open_node(disk(dir.path()), Options::default(), Arc::new(move || _ = wake.send(()))).unwrap();
    replay(&mut wal, 0);
    // Let the spare segment's own sync pass first.
    wait_until(|| files_in(&dir.path().join("wal"), ".log").len() == 2);
    File::create(dir.path().join(FAIL_SYNC)).unwrap();
    wal.append(b"first");
    wal.submit();
    woken.recv().unwrap();
    wal.append(b"second");
    wal.submit();
    assert!(!dir.path().join(FAIL_SYNC).exists());
    assert!(matches!(wal.synced(), Err(DiskError::Failed(_))));
}

#[test]
fn on_a_full_disk_the_log_waits_for_a_release_and_still_restarts() {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    let (mut wal, ..) = open_wal(dir.path(), 0);
    wait_until(|| files_in(&dir.path().join("wal"), ".log").len() == 2);
    File::create(dir.path().join(NO_SPACE)).unwrap();
    let from = wal.append(&noise(random, 400_000));
    sync(&mut wal);
    let record = noise(random, 200_000);
    wal.append(&record);
    wal.submit();
    wait_until(|| !dir.path().join("reserve").exists());
    assert_eq!(wal.synced(), Ok(from));
    wal.release(from);
    sync(&mut wal);
    let end = wal.end();
    drop(wal);
    let (mut wal, _, intact) = open_wal(dir.path(), end);
    assert!(intact);
    write(&mut wal, random, 1, 100);
}
