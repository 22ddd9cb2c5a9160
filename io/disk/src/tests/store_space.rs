//! Disk space follows the live data, and giving it back loses nothing.

use std::ops::Range;

use countersign_types::disk::Pressure;
use rand::RngExt;

use super::*;

/// A store, and what it should hold.
struct Checked {
    store: DirStore,
    dir: tempfile::TempDir,
    memory_bytes: usize,
    rows: BTreeMap<Bytes, Bytes>,
    random: Random,
}

impl Checked {
    fn new(memory_bytes: usize, seed: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (_, store) = open_node(disk(dir.path()), Options { memory_bytes }, Arc::new(|| ())).unwrap();
        Self { store, dir, memory_bytes, rows: BTreeMap::new(), random: seeded(seed) }
    }

    fn write(&mut self, numbers: impl IntoIterator<Item = u64>, value_bytes: usize) {
        for key in numbers.into_iter().map(key) {
            let value = Bytes::from(noise(&mut self.random, value_bytes));
            self.store.put(Space::Data, key.clone(), Some(value.clone()));
            self.rows.insert(key, value);
        }
        checkpoint(&mut self.store);
    }

    fn delete(&mut self, numbers: impl IntoIterator<Item = u64>) {
        for key in numbers.into_iter().map(key) {
            self.rows.remove(&key);
            self.store.put(Space::Data, key, None);
        }
        checkpoint(&mut self.store);
    }

    fn delete_span(&mut self, numbers: Range<u64>) {
        let span = Span { start: key(numbers.start), end: Some(key(numbers.end)) };
        self.rows.retain(|key, _| !span.contains(key));
        self.store.delete_span(Space::Data, &span);
        checkpoint(&mut self.store);
    }

    fn reopened(self) -> Self {
        drop(self.store);
        let options = Options { memory_bytes: self.memory_bytes };
        Self { store: open_node(disk(self.dir.path()), options, Arc::new(|| ())).unwrap().1, ..self }
    }

    fn tables(&self) -> Vec<PathBuf> {
        files_in(&self.dir.path().join("store"), ".table")
    }

    fn check(&mut self) {
        assert!(contents(&mut self.store, Space::Data).unwrap() == self.rows);
    }

    fn wait_for_space(&mut self) {
        let live: usize = self.rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        wait_until(|| self.tables().iter().map(|path| size(path)).sum::<u64>() <= live as u64 * 5 / 4);
        self.check();
    }
}

#[test]
fn a_purge_frees_its_space_and_leaves_other_tables_alone() {
    let mut checked = Checked::new(8 << 20, 0);
    checked.write(0..60_000, 200);
    let oldest = checked.tables();
    // These would make a merge of whole runs rewrite every table.
    checked.write((0..60_000).step_by(100), 200);
    checked.delete(20_000..40_000);
    checked.wait_for_space();
    assert!(oldest.iter().filter(|path| path.exists()).count() >= oldest.len() / 2);
}

#[test]
fn a_few_large_rows_among_many_small_ones_free_their_space() {
    let mut checked = Checked::new(8 << 20, 0);
    checked.write(0..20_000, 50);
    checked.write(20_000..20_050, 100_000);
    wait_until(|| checked.store.runs(Space::Data) == 1);
    checked.delete(20_000..20_050);
    checked.wait_for_space();
}

/// Tables are tiny, so a merge takes hundreds of steps, and purges and new tables come between them.
#[test]
fn purges_in_the_middle_of_merges_lose_nothing() {
    const KEYS: u64 = 20_000;
    for seed in 0..4 {
        let mut checked = Checked::new(MEMORY_BYTES, seed);
        checked.write(0..KEYS, 100);
        for _ in 0..60 {
            let [first, stride] = [0..KEYS, 2..20].map(|range| checked.random.random_range(range));
            match checked.random.random_range(0..7) {
                0 => checked.write((0..KEYS).step_by(stride as usize), 100),
                1 => checked.write(first..first + 4000, 100),
                2 | 3 => checked.delete_span(first..first + stride * stride * 5),
                4 => checked.delete(first..first + 5000),
                _ => checked.delete((first..first + 4000).filter(|number| number % (stride * 5) != 0)),
            }
            checked.check();
        }
    }
}

#[test]
fn every_key_and_gap_is_found_when_the_filters_outgrow_the_cache() {
    let mut checked = Checked::new(MEMORY_BYTES, 0);
    checked.write((0..60_000).step_by(2), 20);
    checked.delete((0..60_000).step_by(50));
    for key in (0..=60_000).map(key) {
        assert_eq!(checked.store.get(Space::Data, &key).unwrap().as_ref(), checked.rows.get(&key));
    }
}

#[test]
fn a_deleted_span_frees_its_tables_with_the_checkpoint_and_leaves_no_tombstones() {
    let mut checked = Checked::new(8 << 20, 0);
    checked.write(0..60_000, 200);
    checked.write((0..60_000).step_by(100), 200);
    let before = checked.store.usage().stored_bytes;
    checked.delete_span(5_000..55_000);
    assert!(checked.store.usage().stored_bytes < before / 3);
    for _ in 0..2 {
        let mut next = None;
        let mut visit = |key: &[u8], _: Option<&[u8]>| next.replace(Bytes::copy_from_slice(key)).is_some();
        checked.store.scan(Space::Data, &Span { start: key(5_000), end: None }, false, &mut visit).unwrap();
        assert_eq!(next, Some(key(55_000)));
        checked = checked.reopened();
    }
    checked.wait_for_space();
}

#[test]
fn neighbours_that_are_deleted_one_by_one_leave_no_tombstones_for_the_first_listing() {
    let mut checked = Checked::new(64 << 20, 0);
    checked.write(0..200_000, 20);
    // Too few for a merge, and each too few by itself to be cut out.
    for first in [3000, 0] {
        checked.delete((first..first + 3000).filter(|&number| number != 1000));
    }
    wait_until(|| !checked.store.covers(Space::Data, &key(5999)));
    let mut checked = checked.reopened();
    let mut met = Vec::new();
    let mut visit = |key: &[u8], _: Option<&[u8]>| {
        met.push(Bytes::copy_from_slice(key));
        met.len() < 2
    };
    checked.store.scan(Space::Data, &Span { start: key(1000), end: None }, false, &mut visit).unwrap();
    assert_eq!(met, [key(1000), key(6000)]);
    checked.check();
}

#[test]
fn many_small_deleted_spans_free_their_space_too() {
    let mut checked = Checked::new(8 << 20, 0);
    checked.write(0..30_000, 200);
    for first in (0..30_000).step_by(500) {
        checked.delete_span(first + 100..first + 400);
    }
    checked.reopened().wait_for_space();
}

#[test]
fn a_deleted_span_asks_for_a_checkpoint() {
    let mut checked = Checked::new(8 << 20, 0);
    assert_eq!(checked.store.pressure(), Pressure::Low);
    checked.store.delete_span(Space::Data, &Span::default());
    assert_eq!(checked.store.pressure(), Pressure::WantsCheckpoint);
}

#[test]
fn rows_that_shorter_ones_replace_free_their_space_after_a_restart_too() {
    for restarts in [false, true] {
        let mut checked = Checked::new(8 << 20, 0);
        checked.write(0..200, 50_000);
        checked.write(0..200, 50);
        if restarts { checked.reopened() } else { checked }.wait_for_space();
    }
}

#[test]
fn a_large_file_that_is_removed_stays_whole_under_a_second_name() {
    let dir = tempfile::tempdir().unwrap();
    let folder = crate::folder::Folder::open(&disk(dir.path()), "store", |_| Ok(())).unwrap();
    folder.create("first").unwrap().set_length(9 << 20).unwrap();
    fs::hard_link(folder.path("first"), folder.path("second")).unwrap();
    folder.remove_gradually("first").unwrap();
    assert_eq!(size(&folder.path("second")), 9 << 20);
    folder.remove_gradually("second").unwrap();
    assert!(!folder.has("first").unwrap() && !folder.has("second").unwrap());
}
