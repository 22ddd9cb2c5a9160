//! Small files and lists.

use countersign_memory::MemoryFiles;
use countersign_types::disk::Files;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;
use crate::DirFiles;
use crate::faults::{FAIL_SYNC, HANG_RENAME, NO_SPACE};

#[test]
fn files_agree_with_the_model() {
    let (random, dir) = (&mut seeded(0), tempfile::tempdir().unwrap());
    let (mut files, mut model) = (DirFiles::open(disk(dir.path())).unwrap(), MemoryFiles::default());
    for _ in 0..3000 {
        let name = *["a", "a.file", "b"].choose(random).unwrap();
        let (index, length) = (random.random_range(0..12), random.random_range(0..3) * 700);
        let bytes = noise(random, length);
        match random.random_range(0..20) {
            0..2 => assert_eq!(files.replace(name, &bytes), model.replace(name, &bytes)),
            2..6 => {
                files.replace_later(name, bytes.clone());
                model.replace_later(name, bytes);
            }
            6..10 => assert_eq!(files.read(name), model.read(name)),
            10 => assert_eq!(files.rewrite(name, index, &bytes), model.rewrite(name, index, &bytes)),
            11..13 => assert_eq!(files.push(name, &bytes), model.push(name, &bytes)),
            13..15 => assert_eq!(files.count(name), model.count(name)),
            15..18 => assert_eq!(files.record(name, index), model.record(name, index)),
            18 => assert_eq!(files.truncate(name, index), model.truncate(name, index)),
            _ => {
                drop(files);
                files = DirFiles::open(disk(dir.path())).unwrap();
            }
        }
    }
}

fn with_three_records() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let mut files = DirFiles::open(disk(dir.path())).unwrap();
    (0..3).for_each(|index| files.push("log", &[index; 4]).unwrap());
    files.replace("vote", b"vote").unwrap();
    dir
}

#[test]
fn every_flipped_bit_is_damage_to_exactly_one_item() {
    let dir = with_three_records();
    let paths = ["log.index", "log.records", "vote.file"].map(|name| dir.path().join("files").join(name));
    let sound = paths.each_ref().map(|path| (path, fs::read(path).unwrap()));
    for file in &paths {
        for bit in 0..size(file) * 8 {
            flip_bit(file, bit);
            let mut files = DirFiles::open(disk(dir.path())).unwrap();
            let reads =
                [files.record("log", 0), files.record("log", 1), files.record("log", 2), files.read("vote")];
            let expected = [[0; 4], [1; 4], [2; 4], *b"vote"];
            let wrong: Vec<_> = reads
                .into_iter()
                .zip(expected)
                .filter(|(read, bytes)| *read != Ok(Some(bytes.into())))
                .collect();
            assert!(matches!(wrong[..], [(Err(DiskError::Damaged(_)), _)]), "{file:?} bit {bit}: {wrong:?}");
            // A flipped bit in a key's id has the file rewritten in the background, so flipping it back would not do.
            drop(files);
            sound.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        }
    }
}

#[test]
fn a_torn_push_leaves_the_list_as_it_was() {
    for torn_entry in [&[][..], &[9; 7], &[0; 16]] {
        let dir = with_three_records();
        let records = dir.path().join("files/log.records");
        overwrite(&records, size(&records), b"to");
        overwrite(&dir.path().join("files/log.index"), 48, torn_entry);
        let mut files = DirFiles::open(disk(dir.path())).unwrap();
        assert_eq!(files.count("log"), Ok(3));
        files.push("log", b"next").unwrap();
        assert_eq!(files.record("log", 3), Ok(Some(b"next".into())));
    }
}

#[test]
fn after_a_failed_sync_no_write_succeeds() {
    let dir = with_three_records();
    let mut files = DirFiles::open(disk(dir.path())).unwrap();
    File::create(dir.path().join(FAIL_SYNC)).unwrap();
    assert!(matches!(files.replace("vote", b"new"), Err(DiskError::Failed(_))));
    assert!(matches!(files.push("log", b"new"), Err(DiskError::Failed(_))));
    assert_eq!(files.read("vote"), Ok(Some(b"vote".into())));
}

#[test]
fn a_failed_sync_in_the_background_is_told_to_the_owner_but_a_full_disk_is_not() {
    static FAILURES: std::sync::Mutex<Vec<DiskError>> = std::sync::Mutex::new(Vec::new());
    for (fault, count) in [(NO_SPACE, 0), (FAIL_SYNC, 1)] {
        let dir = with_three_records();
        let mut files = DirFiles::open(disk(dir.path()))
            .unwrap()
            .on_failure(|error| FAILURES.lock().unwrap().push(error));
        File::create(dir.path().join(fault)).unwrap();
        files.replace_later("vote", b"new".into());
        drop(files);
        assert_eq!(FAILURES.lock().unwrap().len().min(1), count, "{fault}");
    }
}

#[test]
fn a_rename_that_hangs_in_the_background_holds_up_no_call_that_need_not_wait() {
    let dir = with_three_records();
    let (mut files, hang) = (DirFiles::open(disk(dir.path())).unwrap(), dir.path().join(HANG_RENAME));
    File::create(&hang).unwrap();
    files.replace_later("vote", b"older".into());
    wait_until(|| size(&hang) > 0);
    let owner = thread::spawn(move || {
        files.replace_later("vote", b"newer".into());
        assert!(files.is_replacing("vote") && files.read("vote") == Ok(Some(b"newer".into())));
        files
    });
    wait_until(|| owner.is_finished());
    fs::remove_file(hang).unwrap();
    drop(owner.join().unwrap());
    assert_eq!(DirFiles::open(disk(dir.path())).unwrap().read("vote"), Ok(Some(b"newer".into())));
}

#[test]
fn a_name_cannot_leave_the_folder() {
    let dir = tempfile::tempdir().unwrap();
    let mut files = DirFiles::open(disk(dir.path())).unwrap();
    assert!(files.replace("../vote", b"").is_err() && files.push("../log", b"").is_err());
}

#[test]
fn on_a_full_disk_a_write_waits_for_space() {
    let dir = with_three_records();
    let mut files = DirFiles::open(disk(dir.path())).unwrap();
    let [reserve, no_space] = ["reserve", NO_SPACE].map(|name| dir.path().join(name));
    [&reserve, &no_space].into_iter().for_each(|path| drop(File::create(path).unwrap()));
    let writer = thread::spawn(move || files.replace("vote", b"new").and_then(|()| files.read("vote")));
    wait_until(|| !reserve.exists());
    fs::remove_file(no_space).unwrap();
    assert_eq!(writer.join().unwrap(), Ok(Some(b"new".into())));
}
