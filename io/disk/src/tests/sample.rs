//! `samples/format-1` was written once and is never regenerated. Every later version must read it.

use countersign_types::disk::Files;

use super::*;
use crate::DirFiles;

#[test]
fn a_directory_in_the_first_format_opens() {
    let dir = copy_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/format-1"));
    let (mut wal, mut store) = try_open(dir.path()).unwrap();
    let mut records = Vec::new();
    assert_eq!(wal.replay(0, &mut |record| records.push(record.to_vec())), Ok(true));
    assert_eq!(records, [b"first".to_vec(), vec![7; 1000], Vec::new()]);

    assert_eq!(store.take_damage(), []);
    let rows = |numbers: &[u64]| numbers.iter().map(|&number| (key(number), key(number + 100))).collect();
    assert_eq!(contents(&mut store, Space::Data), Ok(rows(&[0, 2])));
    assert_eq!(contents(&mut store, Space::Once), Ok(rows(&[3])));
    assert_eq!(store.get(Space::Meta, &key(4)), Ok(Some(key(104))));

    let mut files = DirFiles::open(disk(dir.path())).unwrap();
    assert_eq!(files.read("vote"), Ok(Some(b"vote".into())));
    assert_eq!(files.count("log"), Ok(2));
    assert_eq!(files.record("log", 1), Ok(Some(b"two".into())));

    for folder in ["wal", "store", "files"] {
        let has = |marker| dir.path().join(folder).join(marker).exists();
        assert!(has("format-7") && !has("format-1"), "the first release must now refuse {folder}");
    }
}

#[test]
fn its_tables_are_rewritten_in_the_background() {
    let dir = copy_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/format-1"));
    let old_tables = files_in(&dir.path().join("store"), ".table");
    let mut store = open_store(dir.path());
    let before = Space::ALL.map(|space| contents(&mut store, space));
    wait_until(|| !old_tables.iter().any(|table| table.exists()));
    drop(store);
    let mut store = open_store(dir.path());
    assert_eq!(store.take_damage(), []);
    assert_eq!(Space::ALL.map(|space| contents(&mut store, space)), before);
    assert_eq!(store.get_warm(Space::Data, &key(2)), Ok(Some(Some(key(102)))));
}
