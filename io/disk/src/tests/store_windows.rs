//! Images read large tables past the page cache.

use countersign_types::disk::Queue;

use super::*;

const ROWS: u64 = 6000;

/// The keys of the checkpoints alternate. A few rows are larger than a window.
fn filled(dir: &Path, checkpoints: u64) -> DirStore {
    let (_, mut store) = open_node(disk(dir), Options { memory_bytes: 1 << 30 }, Arc::new(|| ())).unwrap();
    let random = &mut seeded(0);
    for run in 0..checkpoints {
        for number in (run..ROWS).step_by(checkpoints as usize) {
            let length = if number % 2500 == 77 { 300_000 } else { number as usize % 2000 };
            store.put(Space::Data, key(number), Some(noise(random, length).into()));
        }
        checkpoint(&mut store);
    }
    store
}

/// A piece of an image, and the most windows that were kept while it was read.
fn piece(
    store: &mut DirStore,
    numbers: std::ops::Range<u64>,
    rows: usize,
) -> (Result<Vec<(Bytes, Bytes)>, DiskError>, usize) {
    let (span, windows) = (Span { start: key(numbers.start), end: Some(key(numbers.end)) }, store.windows());
    let job = move |source: &mut dyn Rows| {
        let (mut found, mut most) = (Vec::<(Bytes, Bytes)>::new(), 0);
        let scanned = source.scan(Space::Data, &span, false, &mut |key, value| {
            found.extend(value.map(|value| (key.into(), value.into())));
            most = windows().max(most);
            found.len() < rows
        });
        Box::new((scanned.map(|()| found), most)) as _
    };
    store.spawn_read(Queue::Image, Box::new(job));
    job_result(store)
}

#[test]
fn an_image_reads_the_same_rows_through_a_few_windows_which_are_freed_afterwards() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = filled(dir.path(), 3);
    let (rows, windows): (Vec<_>, Vec<_>) =
        (0..ROWS).step_by(250).map(|first| piece(&mut store, first..ROWS, 250)).unzip();
    let rows = BTreeMap::from_iter(rows.into_iter().flat_map(Result::unwrap));
    assert!(rows == contents(&mut store, Space::Data).unwrap());
    assert!((1..16).contains(windows.iter().max().unwrap()), "{windows:?}");
    let windows = store.windows();
    wait_until(|| windows() == 0);
}

#[test]
fn a_damaged_block_in_a_window_is_found() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = filled(dir.path(), 1);
    files_in(&dir.path().join("store"), ".table").iter().for_each(|table| flip_bit(table, 1_000_000));
    assert!(matches!(piece(&mut store, 0..ROWS, usize::MAX).0, Err(DiskError::Damaged(_))));
}
