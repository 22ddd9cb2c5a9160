//! The write-ahead log, the ordered store and small files: the storage traits of
//! [`countersign_types::disk`] on a [file system](countersign_types::file_system).
//!
//! ```text
//! DIR/wal/      a node's log, or an approver's      open_node, open_log
//! DIR/store/    a node's tables and their manifest  open_node
//! DIR/files/    any role's small files              DirFiles::open
//! DIR/damaged/  files that failed a checksum, kept for the operator
//! DIR/reserve*  space that is given up when the disk fills
//! ```
//!
//! The first three each bear their format, their owner and their keys, which [`DataDir`] reads before they are opened.
//!
//! With a disk key, all that they hold is encrypted: see `encryption`.
//!
//! The log and the store are called from an event loop, so all their syncs happen on threads of their own.

mod aside;
mod courtesy;
mod data_dir;
mod disk;
mod encryption;
mod faults;
mod file_system;
mod files;
mod folder;
mod format;
mod limits;
mod page;
mod queue;
mod reserve;
mod store;
#[cfg(test)]
mod tests;
mod threads;
mod wal;
mod worker;

use std::path::Path;
use std::sync::Arc;

use countersign_types::disk::DiskError;

pub use aside::read_set_aside;
pub use data_dir::DataDir;
pub use disk::Disk;
pub use encryption::marks::{KeysInUse, keys_in_use};
pub use files::DirFiles;
pub use page::FilePage;
pub use store::DirStore;
#[cfg(feature = "grafts")]
pub use store::grafts;
pub use threads::{tidy_with, use_scheduler};
pub use wal::DirWal;

/// Called from a background thread when a sync or a checkpoint has finished or failed.
pub type Wake = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone, Debug)]
pub struct Options {
    /// The most memory that the store's buffers and caches take. It is allocated as data arrives.
    pub memory_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { memory_bytes: 1 << 30 }
    }
}

const DATA_FOLDERS: [&str; 3] = [wal::FOLDER, store::FOLDER, aside::FOLDER];
const PARTS: [&str; 3] = [wal::FOLDER, store::FOLDER, files::FOLDER];

/// Creates a directory and its parents, for the owner only, so that they survive a power cut.
pub fn create_dir(path: &Path) -> std::io::Result<()> {
    Disk::from(path).fs.create_dir(path)
}

pub fn has_node_data(disk: impl Into<Disk>) -> bool {
    let Disk { fs, dir, .. } = disk.into();
    DATA_FOLDERS.iter().any(|name| fs.metadata(&dir.join(name)).is_ok())
}

/// Deletes all that a node has stored, which must be closed. Its map goes last, since that shows whether an erasure
/// that was cut short may go on.
pub fn erase_node(disk: impl Into<Disk>) -> std::io::Result<()> {
    let Disk { fs, dir, .. } = disk.into();
    for name in DATA_FOLDERS.into_iter().chain([files::FOLDER]) {
        file_system::if_found(fs.remove_directory(&dir.join(name)))?;
    }
    fs.sync_directory(&dir)
}

/// Opens or creates a node's log and store, and salvages the store if it is damaged. Both stay locked
/// until they are dropped, so drop them before opening the same directory again.
pub fn open_node(
    disk: impl Into<Disk>,
    options: Options,
    wake: Wake,
) -> Result<(DirWal, DirStore), DiskError> {
    let disk = &disk.into();
    disk.check_keys()?;
    let reserve = Arc::new(reserve::Reserve::new(disk));
    let wal = DirWal::open(disk, reserve.clone(), wake.clone())?;
    Ok((wal, DirStore::open(disk, &options, reserve, wake)?))
}

/// Opens or creates a log that has no store beside it.
pub fn open_log(disk: &Disk, wake: Wake) -> Result<DirWal, DiskError> {
    DirWal::open(disk, Arc::new(reserve::Reserve::new(disk)), wake)
}
