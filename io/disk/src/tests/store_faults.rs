//! The store on a disk that is damaged, failing, hung or full.

use countersign_types::disk::Pressure;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;
use crate::faults::{FAIL_SYNC, HANG_SYNC, NEARLY_FULL, NO_SPACE};

const ROWS: u64 = 3000;

/// A closed store in which newer runs overwrite and delete rows of an older one.
fn layered_store() -> (tempfile::TempDir, BTreeMap<Bytes, Bytes>) {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, random) = (open_store(dir.path()), &mut seeded(0));
    for (round, stride) in [(0, 1), (1, 7), (2, 11)] {
        for number in (0..ROWS).step_by(stride) {
            // Blocks of the first half compress, by too little to make any table small.
            let mut value = noise(random, 100);
            value[..if number < ROWS / 2 { 25 } else { 1 }].fill(round);
            let value = (round == 0 || number % 2 == 0).then(|| value.into());
            store.put(Space::Data, key(number), value);
        }
        store.put(Space::Meta, key(0), Some(vec![round].into()));
        checkpoint(&mut store);
    }
    let expected = contents(&mut store, Space::Data).unwrap();
    (dir, expected)
}

/// Reads every key as a node would, opening the store again whenever it reports damage. Checks that exactly
/// the reported spans are gone, and returns how many rows that is. Some file must have been kept aside, unless
/// one `was_deleted`.
fn rows_lost(dir: &Path, expected: &BTreeMap<Bytes, Bytes>, was_deleted: bool) -> usize {
    for _ in 0..3 {
        let mut store = open_store(dir);
        let lost = store.take_damage();
        let mut kept = expected.clone();
        kept.retain(|key, _| !lost.iter().any(|(space, span)| *space == Space::Data && span.contains(key)));
        let mut read_all = || {
            for key in (0..ROWS).map(key) {
                assert_eq!(store.get(Space::Data, &key)?.as_ref(), kept.get(&key));
            }
            assert!(contents(&mut store, Space::Data)? == kept);
            let meta_lost = lost.iter().any(|(space, _)| *space == Space::Meta);
            assert_eq!(store.get(Space::Meta, &key(0))?, (!meta_lost).then(|| vec![2].into()));
            Ok(())
        };
        match read_all() {
            Ok(()) => {
                assert!(lost.is_empty() || was_deleted || dir.join("damaged").exists());
                return expected.len() - kept.len();
            }
            Err(error) => assert!(matches!(error, DiskError::Damaged(_)), "{error}"),
        }
    }
    panic!("salvage did not remove the damage");
}

fn data_tables(dir: &Path) -> Vec<PathBuf> {
    files_in(&dir.join("store"), ".table").into_iter().filter(|path| size(path) > 10_000).collect()
}

#[test]
fn a_flipped_bit_loses_at_most_the_span_of_one_block() {
    let (original, expected) = layered_store();
    let mut losses = Vec::new();
    for seed in 0..60 {
        let (random, dir) = (&mut seeded(seed), copy_of(original.path()));
        let table = data_tables(dir.path()).choose(random).unwrap().clone();
        // Half the flips go to the index, the filter and the footer.
        let from = if random.random() { 0 } else { size(&table) - 1500 };
        flip_bit(&table, random.random_range(from * 8..size(&table) * 8));
        losses.push(rows_lost(dir.path(), &expected, false));
    }
    // A block of the sparsest run holds about 70 rows, which lie 11 apart.
    assert!(losses.iter().all(|&lost| lost < 900), "{losses:?}");
    assert!(losses.contains(&0) && losses.iter().any(|&lost| lost > 0), "{losses:?}");
}

#[test]
fn tables_that_are_opened_side_by_side_lose_only_the_one_that_is_missing() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, random) = (open_store(dir.path()), &mut seeded(0));
    (0..ROWS).for_each(|number| store.put(Space::Data, key(number), Some(noise(random, 1000).into())));
    store.put(Space::Meta, key(0), Some(vec![2].into()));
    checkpoint(&mut store);
    let expected = contents(&mut store, Space::Data).unwrap();
    drop(store);
    assert_eq!(rows_lost(dir.path(), &expected, false), 0);

    let tables = data_tables(dir.path());
    assert!(tables.len() >= 3 * crate::limits::TABLES_PER_OPENER, "{} tables", tables.len());
    fs::remove_file(&tables[tables.len() / 2]).unwrap();
    assert!((1..100).contains(&rows_lost(dir.path(), &expected, true)));
}

#[test]
fn no_mix_of_damage_brings_back_an_older_row() {
    let (original, expected) = layered_store();
    for seed in 0..60 {
        let (random, dir) = (&mut seeded(seed), copy_of(original.path()));
        for _ in 0..random.random_range(1..5) {
            let table = files_in(&dir.path().join("store"), ".table").choose(random).unwrap().clone();
            let at = random.random_range(0..=size(&table));
            match random.random_range(0..4) {
                0 => fs::remove_file(table).unwrap(),
                1 => truncate(&table, at),
                2 => overwrite(&table, at, &[0; 4096]),
                _ => overwrite(&table, at, &noise(random, 100)),
            }
        }
        let tables = |dir: &Path| files_in(&dir.join("store"), ".table").len();
        rows_lost(dir.path(), &expected, tables(dir.path()) < tables(original.path()));
    }
}

#[test]
fn damage_to_a_cut_table_brings_back_no_row_of_a_deleted_span() {
    let (original, mut expected) = layered_store();
    let mut store = open_store(original.path());
    // So little is deleted that the tables stay in pieces.
    for first in (5..ROWS).step_by(100) {
        let span = Span { start: key(first), end: Some(key(first + 2)) };
        store.delete_span(Space::Data, &span);
        expected.retain(|key, _| !span.contains(key));
    }
    checkpoint(&mut store);
    drop(store);
    for seed in 0..60 {
        let (random, dir) = (&mut seeded(seed), copy_of(original.path()));
        let table = data_tables(dir.path()).choose(random).unwrap().clone();
        flip_bit(&table, random.random_range(0..size(&table) * 8));
        assert!(rows_lost(dir.path(), &expected, false) < 900);
    }
}

#[test]
fn without_its_manifest_everything_is_lost_and_kept_aside() {
    let (original, expected) = layered_store();
    let spoilers: [fn(&Path); 3] =
        [|path| flip_bit(path, 99), |path| truncate(path, 0), |path| fs::remove_file(path).unwrap()];
    for spoil in spoilers {
        let dir = copy_of(original.path());
        let tables = files_in(&dir.path().join("store"), ".table").len();
        spoil(&dir.path().join("store/manifest"));
        assert_eq!(rows_lost(dir.path(), &expected, false), expected.len());
        assert!(files_in(&dir.path().join("damaged"), "").len() >= tables);
    }
}

#[test]
fn damage_is_reported_until_a_checkpoint_follows_its_taking() {
    let (dir, _) = layered_store();
    fs::remove_file(&data_tables(dir.path())[0]).unwrap();
    checkpoint(&mut open_store(dir.path()));
    let lost = open_store(dir.path()).take_damage();
    assert!(!lost.is_empty());
    let mut store = open_store(dir.path());
    assert_eq!(store.take_damage(), lost);
    checkpoint(&mut store);
    drop(store);
    assert_eq!(open_store(dir.path()).take_damage(), []);
}

#[test]
fn damage_that_compaction_finds_is_reported_and_salvaged() {
    let (dir, _) = layered_store();
    let mut store = open_store(dir.path());
    data_tables(dir.path()).iter().for_each(|table| flip_bit(table, 800));
    (0..ROWS).for_each(|number| store.put(Space::Data, key(number), Some(vec![9; 100].into())));
    store.checkpoint();
    wait_until(|| matches!(store.checkpointed(), Err(DiskError::Damaged(_))));
    drop(store);
    assert!(!open_store(dir.path()).take_damage().is_empty());
}

/// Alters the first key of one of a plain table's blocks of rows, under a valid checksum. Returns the true key.
fn alter_first_key(
    table: &Path,
    choose: impl FnOnce(&mut Vec<std::ops::Range<usize>>) -> std::ops::Range<usize>,
    altered: &[u8; 10],
) -> Bytes {
    let (mut bytes, mut blocks, mut end) = (fs::read(table).unwrap(), Vec::new(), 0);
    while end < bytes.len() && bytes[end + 12..].starts_with(&[0, 10]) {
        let start = end;
        end += 12 + u32::from_le_bytes(bytes[start + 4..][..4].try_into().unwrap()) as usize;
        blocks.push(start..end);
    }
    let block = choose(&mut blocks);
    let block_bytes = &mut bytes[block.clone()];
    let at = block_bytes.windows(4).position(|it| it == b"key-").unwrap();
    let true_key = Bytes::copy_from_slice(&block_bytes[at..at + 10]);
    block_bytes[at..at + 10].copy_from_slice(altered);
    let id: u32 = table.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    let mut sum = crc32fast::Hasher::new_with_initial(id.rotate_left(24) ^ block.start as u32);
    sum.update(&block_bytes[4..]);
    block_bytes[..4].copy_from_slice(&sum.finalize().to_le_bytes());
    fs::write(table, bytes).unwrap();
    true_key
}

/// Every other row is small.
fn balances_among_records(dir: &Path) -> BTreeMap<Bytes, Bytes> {
    let (mut store, random) = (open_plain(dir), &mut seeded(0));
    for number in 0..ROWS {
        store.put(Space::Data, key(number), Some(noise(random, [8, 300][number as usize % 2]).into()));
    }
    checkpoint(&mut store);
    contents(&mut store, Space::Data).unwrap()
}

fn open_plain(dir: &Path) -> DirStore {
    open_node(dir, Options::default(), Arc::new(|| ())).unwrap().1
}

fn comparison_meets_damage(dir: &Path) -> bool {
    let mut store = open_plain(dir);
    store.spawn_read(
        countersign_types::disk::Queue::Comparison,
        Box::new(|rows| Box::new(matches!(contents(rows, Space::Data), Err(DiskError::Damaged(_))))),
    );
    job_result(&mut store)
}

#[test]
fn a_block_of_altered_keys_loses_no_row_but_its_own() {
    let original = tempfile::tempdir().unwrap();
    let rows = balances_among_records(original.path());
    for (block, altered) in
        [(1, b"Key-000000"), (50, b"key-000000"), (50, b"key-002000"), (50, b"zey-000000")]
    {
        let dir = copy_of(original.path());
        let true_key = alter_first_key(&data_tables(dir.path())[0], |all| all.swap_remove(block), altered);
        assert!(comparison_meets_damage(dir.path()));
        assert!(!comparison_meets_damage(dir.path()));
        let mut store = open_plain(dir.path());
        let (lost, mut kept) = (store.take_damage(), rows.clone());
        let gone = Vec::from_iter(kept.extract_if(.., |key, _| lost.iter().any(|(_, it)| it.contains(key))));
        assert!(gone[0].0 == true_key && gone.len() < 30, "{lost:?}");
        assert!(contents(&mut store, Space::Data) == Ok(kept), "{lost:?}");
    }
}

#[test]
fn a_comparison_finds_a_key_that_is_only_in_the_copy_of_small_rows() {
    let dir = tempfile::tempdir().unwrap();
    let rows = balances_among_records(dir.path());
    alter_first_key(&data_tables(dir.path())[0], |blocks| blocks.pop().unwrap(), b"key-00299x");
    assert!(comparison_meets_damage(dir.path()));
    let mut store = open_plain(dir.path());
    assert_eq!((store.take_damage(), store.get(Space::Data, b"key-00299x")), (vec![], Ok(None)));
    assert!(rows.into_iter().all(|(key, value)| store.get(Space::Data, &key) == Ok(Some(value))));
}

/// Earlier releases wrote such a table when a key was altered in memory.
#[test]
fn a_table_that_is_out_of_order_under_valid_checksums_is_salvaged() {
    let check = |altered| {
        let dir = tempfile::tempdir().unwrap();
        let open = || open_node(dir.path(), Options::default(), Arc::new(|| ())).unwrap().1;
        let mut store = open();
        let value = |number, fill: u8| Bytes::from([&u64::to_be_bytes(number)[..], &[fill; 992]].concat());
        let rows = |fill| (0..ROWS).map(move |number| (key(number), Some(value(number, fill))));
        rows(1).for_each(|(key, value)| store.put(Space::Data, key, value));
        store.put(Space::Meta, key(0), Some(key(0)));
        checkpoint(&mut store);
        drop(store);

        let true_key = alter_first_key(&data_tables(dir.path())[0], |blocks| blocks.swap_remove(99), altered);

        let mut store = open();
        assert_eq!(store.take_damage(), []);
        rows(2).step_by(2).chain(rows(2).skip(1).step_by(4)).for_each(|(k, v)| store.put(Space::Data, k, v));
        store.checkpoint();
        wait_until(|| store.checkpointed().is_err());
        assert!(matches!(store.checkpointed(), Err(DiskError::Damaged(_))), "{:?}", store.checkpointed());
        drop(store);

        let mut store = open();
        let lost = store.take_damage();
        let is_lost = |key: &Bytes| lost.iter().any(|(_, span)| span.contains(key));
        assert!(is_lost(&true_key), "{lost:?}");
        let value = |number| value(number, if number % 4 == 3 { 1 } else { 2 });
        let kept: BTreeMap<_, _> =
            (0..ROWS).map(|it| (key(it), value(it))).filter(|(key, _)| !is_lost(key)).collect();
        assert!(kept.len() as u64 > ROWS - 20, "{lost:?}");
        assert!(contents(&mut store, Space::Data) == Ok(kept), "{lost:?}");
        assert_eq!(store.get(Space::Meta, &key(0)), Ok(Some(key(0))));
    };
    // Each waits a minute for its merge.
    let keys = [b"key-000010", b"key-000399", b"key-000401", b"key-000402", b"key-002000"];
    thread::scope(|scope| keys.into_iter().for_each(|altered| _ = scope.spawn(move || check(altered))));
}

#[test]
fn a_failed_sync_is_never_forgotten() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    store.put(Space::Data, key(1), Some(key(1)));
    File::create(dir.path().join(FAIL_SYNC)).unwrap();
    store.checkpoint();
    wait_until(|| store.checkpointed() != Ok(0));
    assert!(!dir.path().join(FAIL_SYNC).exists());
    assert!(matches!(store.checkpointed(), Err(DiskError::Failed(_))));
    drop(store);
    assert_eq!(open_store(dir.path()).get(Space::Data, &key(1)), Ok(None));
}

#[test]
fn a_hung_sync_holds_up_no_read_and_stalls_writes() {
    let (dir, expected) = layered_store();
    let mut store = open_store(dir.path());
    File::create(dir.path().join(HANG_SYNC)).unwrap();
    let number = store.checkpoint();
    let pressures: Vec<_> = (0..1000)
        .map(|number| {
            store.put(Space::Once, key(number), Some(vec![0; 100].into()));
            store.pressure()
        })
        .collect();
    let (read, checkpointed) = (contents(&mut store, Space::Data), store.checkpointed());
    fs::remove_file(dir.path().join(HANG_SYNC)).unwrap();
    assert!(read.unwrap() == expected);
    assert_eq!(checkpointed, Ok(0));
    assert!(pressures.is_sorted() && pressures.contains(&Pressure::WantsCheckpoint));
    assert_eq!(pressures.last(), Some(&Pressure::Stalled));
    wait_until(|| store.checkpointed() == Ok(number));
}

#[test]
fn on_a_nearly_full_disk_deletes_are_hurried() {
    let (dir, _) = layered_store();
    File::create(dir.path().join(NEARLY_FULL)).unwrap();
    let mut store = open_store(dir.path());
    assert!(store.nearly_full());
    assert_eq!(store.pressure(), Pressure::Low);
    store.put(Space::Data, key(0), None);
    assert_eq!(store.pressure(), Pressure::WantsCheckpoint);
    fs::remove_file(dir.path().join(NEARLY_FULL)).unwrap();
    wait_until(|| !store.nearly_full());
}

#[test]
fn on_a_full_disk_a_checkpoint_gives_up_the_reserve_and_waits() {
    let dir = tempfile::tempdir().unwrap();
    let reserve = dir.path().join("reserve");
    let mut store = open_store(dir.path());
    assert!(size(&reserve) > 0);
    File::create(dir.path().join(NO_SPACE)).unwrap();
    store.put(Space::Data, key(1), Some(key(1)));
    let number = store.checkpoint();
    wait_until(|| !reserve.exists());
    assert!(store.nearly_full());
    assert_eq!(store.checkpointed(), Ok(0));
    assert_eq!(store.get(Space::Data, &key(1)), Ok(Some(key(1))));
    fs::remove_file(dir.path().join(NO_SPACE)).unwrap();
    wait_until(|| store.checkpointed() == Ok(number) && !store.nearly_full() && size(&reserve) > 0);
}

#[test]
#[cfg(target_os = "linux")]
fn a_read_that_would_wait_for_the_disk_says_so_until_a_job_has_made_it() {
    // Pages of a file system in memory cannot be evicted, and both `TMPDIR` and the build may be on one.
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    let folders = [std::env::current_exe().unwrap().with_file_name(""), "/var/tmp".into()];
    let on_disk = folders.iter().find(|folder| rustix::fs::statfs(*folder).unwrap().f_type != TMPFS_MAGIC);
    let dir = tempfile::tempdir_in(on_disk.expect("the build or /var/tmp is on a disk")).unwrap();
    let mut store = open_store(dir.path());
    (0..5000).for_each(|number| store.put(Space::Data, key(number), Some("old".into())));
    checkpoint(&mut store);
    drop(store);
    let old = Some(Bytes::from("old"));
    let count_warm = |store: &mut DirStore| {
        let mut rows = 0;
        let visit = &mut |_: &[u8], _: Option<&[u8]>| {
            rows += 1;
            true
        };
        store.scan_warm(Space::Data, &Span::default(), false, visit).unwrap().then_some(rows)
    };
    // Asking may start the read, and a fast disk may finish it in time. The store then keeps the block, so each
    // attempt opens it afresh.
    let mut cold = None;
    wait_until(|| {
        let mut store = open_store(dir.path());
        // Reading the filters drops their pages from the kernel's cache, and the last rows share one of those.
        wait_until(|| store.sieve_bytes() > 0);
        let evict = || {
            for table in files_in(&dir.path().join("store"), ".table") {
                rustix::fs::fadvise(File::open(table).unwrap(), 0, None, rustix::fs::Advice::DontNeed)
                    .unwrap();
            }
        };
        evict();
        let is_row_cold = store.get_warm(Space::Data, &key(1)) == Ok(None);
        evict();
        cold = (is_row_cold && count_warm(&mut store).is_none()).then_some(store);
        cold.is_some()
    });
    let mut store = cold.unwrap();
    store.spawn_read(
        countersign_types::disk::Queue::Listing,
        Box::new(|rows| Box::new(contents(rows, Space::Data).unwrap().len())),
    );
    assert_eq!(job_result::<usize>(&mut store), 5000);
    assert_eq!(count_warm(&mut store), Some(5000));
    assert_eq!(store.get_cached(Space::Data, &key(4007)), None);
    assert_eq!(store.get_warm(Space::Data, &key(4007)), Ok(Some(old.clone())));
    assert_eq!(store.get_cached(Space::Data, &key(4007)), Some(old));
}
