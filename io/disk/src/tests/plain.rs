//! The tests of what differs without a disk key: the log, small files, tables and the space that they take.
#![expect(clippy::duplicate_mod)]

#[path = "files.rs"]
mod files;
#[path = "full.rs"]
mod full;
#[path = "store_faults.rs"]
mod store_faults;
#[path = "store_model.rs"]
mod store_model;
#[path = "store_space.rs"]
mod store_space;
#[path = "wal.rs"]
mod wal;

use super::*;

const IS_ENCRYPTED: bool = false;

fn disk(dir: &Path) -> Disk {
    dir.into()
}

fn try_open(dir: &Path) -> Result<(DirWal, DirStore), DiskError> {
    open_small(disk(dir))
}

fn open_store(dir: &Path) -> DirStore {
    try_open(dir).unwrap().1
}
