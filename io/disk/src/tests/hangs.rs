//! What the store shows its owner when a part of the disk hangs.

use std::sync::mpsc;

use countersign_types::disk::{Queue, Space, Store};

use super::{open_store, wait_until};
use crate::faults::HANG_SYNC;

#[test]
fn reads_that_work_do_not_hide_one_that_hangs() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open_store(dir.path());
    let ((began, has_begun), (release, is_released)) = (mpsc::channel(), mpsc::channel::<()>());
    store.spawn_read(Queue::Walk, Box::new(move |_| Box::new((began.send(()), is_released.recv()))));
    has_begun.recv().unwrap();
    let before = store.read_progress();
    store.spawn_read(Queue::Listing, Box::new(|rows| Box::new(rows.get(Space::Data, b"k"))));
    wait_until(|| !store.take_finished().is_empty());
    let during = store.read_progress();
    drop(release);
    assert_eq!(during, before);
    wait_until(|| store.read_progress() > before);
}

#[test]
fn a_checkpoint_shows_progress_only_when_its_syncs_end() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, flag) = (open_store(dir.path()), dir.path().join(HANG_SYNC));
    std::fs::write(&flag, "").unwrap();
    let before = store.write_progress();
    store.write(Space::Data, b"k", Some(b"v"));
    let number = store.checkpoint();
    wait_until(|| {
        dir.path().join("store").read_dir().unwrap().any(|it| it.unwrap().path().ends_with("1.table"))
    });
    let during = store.write_progress();
    std::fs::remove_file(flag).unwrap();
    wait_until(|| store.checkpointed().unwrap() >= number);
    assert!(during == before && store.write_progress() > before);
}
