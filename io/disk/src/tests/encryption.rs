//! Converting a folder to a new key amid crashes, full disks and damage, and what a wrong key does.

use std::collections::BTreeSet;

use countersign_memory::Crash;
use countersign_types::disk::Files;
use countersign_types::scheduler::Scheduler;
use rand::RngExt;

use super::machine::{DIR, Machine, Process, SECRET, seeds};
use super::*;
use crate::encryption::TAG_BYTES;
use crate::encryption::envelope::HEADER_BYTES;
use crate::file_system::Access;
use crate::{DirFiles, keys_in_use, read_set_aside};

/// From plain files to a key, and from one key to the next.
const CONVERSIONS: [(&[u8], &[u8]); 2] = [(&[], &[1]), (&[1], &[1, 2])];

fn path(name: &str) -> PathBuf {
    Path::new(DIR).join(name)
}

/// A stopped machine with tables in several runs, a log that has been reused, and all that crashes leave behind.
fn used_machine(keys: &[u8]) -> Machine {
    let mut machine = Machine::new(0, keys);
    (0..4).for_each(|_| machine.crash_after(700));
    let folder = crate::folder::Folder::open(&machine.disk(), "store", |_| Ok(())).unwrap();
    let table = folder
        .names()
        .unwrap()
        .into_iter()
        .max_by_key(|it| folder.metadata(it).unwrap().bytes * u64::from(it.ends_with(".table")));
    crate::aside::keep(&folder, &table.unwrap()).unwrap();
    folder.write_checked("manifest.draft", SECRET.as_bytes()).unwrap();
    let files = crate::folder::Folder::open(&machine.disk(), "files", |_| Ok(())).unwrap();
    for left in ["unused.file", "vote.file.draft", "old.later"] {
        files.write_checked(left, SECRET.as_bytes()).unwrap();
    }
    [folder, files].iter().for_each(|folder| folder.sync_names().unwrap());
    machine
}

fn is_converted(machine: &Machine) -> bool {
    keys_in_use(machine.disk()).unwrap() == [disk_keys(&machine.keys).newest_id()].into()
}

/// The files that are plain, or that name a key before the newest.
fn outdated_files(machine: &Machine) -> Vec<PathBuf> {
    let older = disk_keys(machine.keys.split_last().unwrap().1).keys;
    let traces = older.iter().flat_map(|key| [key.id().0.to_vec(), format!("-{}-", key.id()).into()]);
    traces.chain([SECRET.into()]).flat_map(|trace: Vec<u8>| machine.grep(&trace)).collect()
}

fn work_until_converted(machine: &mut Machine, process: &mut Process) {
    let deadline = machine.turns.now() + Duration::from_secs(120);
    while process.store.encryption().converting {
        assert!(machine.turns.now() < deadline, "it is still converting: {:?}", outdated_files(machine));
        machine.work(process, 5).unwrap();
    }
    assert!(is_converted(machine) && process.store.encryption().bytes_left == 0);
    assert_eq!(outdated_files(machine), [] as [PathBuf; 0]);
}

/// Also checks that nothing needs an older key afterwards, even if the power fails at once.
fn convert(machine: &mut Machine) {
    let mut process = machine.start().unwrap();
    work_until_converted(machine, &mut process);
    machine.sectors.crash_after(0);
    drop(process);
    machine.sectors.restart(Crash::OfPower);
    assert_eq!(outdated_files(machine), [] as [PathBuf; 0]);
    machine.keys.drain(..machine.keys.len() - 1);
    machine.start().unwrap();
}

fn set_aside(machine: &Machine, keys: &[u8]) -> Vec<Vec<u8>> {
    let files = machine.sectors.files().into_iter().filter(|(file, _)| file.starts_with(path("damaged")));
    let read = |(file, bytes): (PathBuf, _)| {
        read_set_aside(&disk_keys(keys), file.file_name()?.to_str()?, bytes).ok()
    };
    files.map(|file| read(file).unwrap()).collect()
}

#[test]
fn a_crash_at_any_step_of_a_conversion_loses_nothing_and_leaves_nothing_behind() {
    for (old, new) in CONVERSIONS {
        let used = used_machine(old);
        let (mut whole, kept) = (used.fork(0, new), set_aside(&used, old));
        let mut kinds: BTreeSet<_> =
            outdated_files(&whole).iter().filter_map(|it| Some(it.extension()?.to_owned())).collect();
        kinds
            .retain(|kind| ["log", "table", "file", "records", "draft", "later"].iter().any(|it| kind == it));
        assert!(kinds.len() == 6 && memchr::memmem::find(&kept[0], SECRET.as_bytes()).is_some(), "{kinds:?}");
        convert(&mut whole);
        let steps = whole.sectors.history().0;
        for seed in 0..seeds(steps) {
            let mut machine = used.fork(seed, new);
            for changes in [seed % steps, machine.random.random_range(0..steps)] {
                machine.crash_after(changes);
                assert!(!is_converted(&machine) || outdated_files(&machine).is_empty());
            }
            convert(&mut machine);
            assert!(set_aside(&machine, &machine.keys) == kept);
        }
    }
}

#[test]
fn a_key_that_is_added_or_put_first_again_amid_a_conversion_takes_over() {
    let used = used_machine(&[]);
    for seed in 0..seeds(30) {
        let mut machine = used.fork(seed, &[]);
        for keys in [&[1][..], &[1, 2], &[2, 1]] {
            machine.keys = keys.into();
            let changes = machine.random.random_range(0..400);
            machine.crash_after(changes);
        }
        convert(&mut machine);
    }
}

#[test]
fn a_disk_that_fills_amid_a_conversion_loses_nothing_and_the_work_goes_on_once_there_is_room() {
    for (old, new) in CONVERSIONS {
        let (used, mut waited) = (used_machine(old), 0);
        for seed in 0..seeds(24) {
            let mut machine = used.fork(seed, new);
            if seed % 4 == 3 {
                let capacity_bytes = machine.sectors.used_bytes();
                machine.sectors.alter(|it| it.capacity_bytes = capacity_bytes);
            }
            let mut process = machine.start().unwrap();
            machine.turns.sleep(Duration::from_millis(seed % 24 * 2));
            // The reserve is taken too, by what another program writes as soon as it is given up.
            let mut worked = Ok(());
            for _ in 0..60 {
                let capacity_bytes = machine.sectors.used_bytes() + seed % 3 * 2000;
                machine.sectors.alter(|it| it.capacity_bytes = it.capacity_bytes.min(capacity_bytes));
                worked = worked.and_then(|()| machine.work(&mut process, 5));
            }
            waited += u64::from(!is_converted(&machine));
            machine.sectors.alter(|it| it.capacity_bytes = 1 << 40);
            match worked {
                Ok(()) => work_until_converted(&mut machine, &mut process),
                Err(error) => assert!(error.to_string().contains("no storage space"), "{error}"),
            }
            drop(process);
            convert(&mut machine);
        }
        assert!(waited > 5, "the full disk held up only {waited} conversions");
    }
}

#[test]
fn a_wrong_or_missing_key_changes_nothing_even_if_the_marks_are_gone() {
    let mut used = used_machine(&[1]).fork(0, &[1, 2]);
    used.crash_after(40);
    for keys in [&[][..], &[3], &[1], &[2], &[2, 3]] {
        let mut machine = used.fork(0, keys);
        assert!(matches!(machine.start(), Err(DiskError::WrongKey(..))), "{keys:?}");
        assert!(matches!(DirFiles::open(machine.disk()), Err(DiskError::WrongKey(..))) || keys == [1]);
        assert!(machine.sectors.files() == used.sectors.files() || keys == [1], "{keys:?}");
    }
    for keys in [&[][..], &[3]] {
        let mut machine = used.fork(0, keys);
        machine.grep(b"/key-").iter().for_each(|mark| machine.disk().fs.remove(mark).unwrap());
        let before = machine.sectors.files();
        assert!(matches!(machine.start(), Err(DiskError::WrongKey(..))), "{keys:?}");
        assert!(before.iter().all(|(path, bytes)| machine.sectors.files().get(path) == Some(bytes)));
    }
}

/// The same writes go to the same positions on both disks, and on one of them twice.
#[test]
fn disks_that_are_cloned_or_put_back_never_encrypt_alike() {
    let (used, mut seen) = (used_machine(&[1]), BTreeSet::new());
    let before = used.sectors.files();
    let old: BTreeSet<_> = before.values().flat_map(|file| file.as_chunks::<64>().0).collect();
    for _ in 0..3 {
        let mut machine = used.fork(7, &[1]);
        let mut process = machine.start().unwrap();
        (0..30).for_each(|_| machine.work(&mut process, 40).unwrap());
        drop(process);
        let mut files = machine.sectors.files();
        files.retain(|path, _| path.extension().is_none_or(|it| it != "index"));
        let pieces: BTreeSet<_> = files.values().flat_map(|file| file.as_chunks::<64>().0).collect();
        // Headers and padding are mostly zeros, and are not encrypted.
        let new = pieces.difference(&old).filter(|piece| piece.iter().filter(|&&byte| byte == 0).count() < 8);
        // The piece across a list's old end may hold no more that is new than a record's plain header.
        let ends = before
            .values()
            .map(|file| file.as_chunks::<64>().1)
            .filter(|end| end.len() >= 64 - (HEADER_BYTES - TAG_BYTES));
        let new = new.filter(|piece| !ends.clone().any(|end| piece.starts_with(end)));
        assert!(new.clone().count() > 3000 && new.clone().all(|piece| seen.insert(**piece)));
    }
}

#[test]
fn what_was_damaged_before_a_conversion_is_encrypted_too_and_still_reads_as_damaged() {
    for (old, new) in CONVERSIONS {
        let mut machine = Machine::new(0, old);
        let mut files = DirFiles::open(machine.disk()).unwrap();
        files.replace("vote", SECRET.repeat(2).as_bytes()).unwrap();
        files.push_all("log", &[0, 1].map(|_| SECRET.repeat(2).into())).unwrap();
        drop(files);
        ["files/vote.file", "files/log.records"]
            .iter()
            .for_each(|it| machine.sectors.flip_bit(&path(it), 50));
        for keys in [new, &new[new.len() - 1..]] {
            machine.keys = keys.into();
            let mut files = DirFiles::open(machine.disk()).unwrap();
            machine.turns.sleep(Duration::from_secs(1));
            assert!(is_converted(&machine) && outdated_files(&machine).is_empty());
            assert!(matches!(
                (files.read("vote"), files.record("log", 0)),
                (Err(DiskError::Damaged(_)), Err(DiskError::Damaged(_)))
            ));
            assert_eq!(files.record("log", 1), Ok(Some(SECRET.repeat(2).into())));
        }
    }
}

#[test]
fn a_list_keeps_no_record_that_was_cut_off_or_replaced() {
    let mut machine = Machine::new(0, &[]);
    let mut files = DirFiles::open(machine.disk()).unwrap();
    ["cut", "replaced"].into_iter().for_each(|list| files.push(list, SECRET.as_bytes()).unwrap());
    files.truncate("cut", 0).unwrap();
    drop(files);
    machine.keys = vec![1];
    let mut files = DirFiles::open(machine.disk()).unwrap();
    files.rewrite("replaced", 0, b"new").unwrap();
    machine.turns.sleep(Duration::from_secs(1));
    assert!(is_converted(&machine) && outdated_files(&machine).is_empty());
    assert_eq!((files.count("cut"), files.record("replaced", 0)), (Ok(0), Ok(Some(b"new".into()))));
}

#[test]
fn a_table_with_a_bad_sector_holds_the_conversion_up_but_not_the_node() {
    let mut machine = Machine::new(0, &[]);
    let open = |machine: &Machine| {
        let (mut wal, store) = open_small(machine.disk()).unwrap();
        wal.replay(0, &mut |_| ()).unwrap();
        (wal, store)
    };
    let (wal, mut store) = open(&machine);
    (0..20).for_each(|number| store.put(Space::Data, key(number), Some(SECRET.repeat(10).into())));
    store.checkpoint();
    machine.turns.sleep(Duration::from_secs(1));
    drop((wal, store));
    let [table] = &machine.grep(b".table")[..] else { panic!("there is one table") };
    let sound = machine.sectors.files()[table].clone();
    machine.sectors.spoil_sector(table, 0);
    machine.keys = vec![1];

    let (wal, mut store) = open(&machine);
    machine.turns.sleep(Duration::from_secs(1));
    assert!(matches!(store.checkpointed(), Err(DiskError::Failed(_))));
    drop((wal, store));
    let (_wal, mut store) = open(&machine);
    machine.turns.sleep(Duration::from_secs(30));
    assert!(store.checkpointed().is_ok() && store.has_bad_sector() && store.encryption().converting);
    machine.disk().fs.open(table, Access::Write).unwrap().write_at(&sound, 0).unwrap();
    machine.turns.sleep(Duration::from_secs(90));
    assert!(is_converted(&machine) && outdated_files(&machine).is_empty());
}

#[test]
fn an_operator_can_read_what_is_sound_in_files_that_were_set_aside() {
    let machine = used_machine(&[1]);
    let count = |file: &Path, bytes: Vec<u8>| {
        let name = format!("{}-77", file.strip_prefix(DIR).unwrap().to_str().unwrap().replace('/', "-"));
        memchr::memmem::find_iter(&read_set_aside(&disk_keys(&[1]), &name, bytes).unwrap(), SECRET).count()
    };
    for ending in [".log", ".table"] {
        let files = machine.sectors.files().into_iter().filter(|it| it.0.to_str().unwrap().ends_with(ending));
        let (file, mut bytes) = files.max_by_key(|(file, bytes)| count(file, bytes.clone())).unwrap();
        let whole = count(&file, bytes.clone());
        bytes[1100] ^= 1;
        let left = count(&file, bytes);
        assert!(whole > 100 && left < whole && left > whole / 2, "{left} of {whole} in {file:?}");
    }
}

#[test]
fn a_table_whose_end_is_damaged_is_read_or_refused_but_never_given_encrypted() {
    let files = used_machine(&[1]).sectors.files();
    let (file, bytes) = files.iter().find(|(file, _)| file.starts_with(path("damaged"))).unwrap();
    let read = |flipped_from_end: usize| {
        let mut bytes = bytes.clone();
        *bytes.iter_mut().nth_back(flipped_from_end).unwrap() ^= 1;
        read_set_aside(&disk_keys(&[1]), file.file_name().unwrap().to_str().unwrap(), bytes)
    };
    assert!(memchr::memmem::find(&read(20).unwrap(), SECRET.as_bytes()).is_some());
    assert!(read(3).unwrap_err().to_string().contains("salt"));
}
