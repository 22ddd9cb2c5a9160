//! Where a process keeps its data.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use countersign_types::disk::DiskError;
use countersign_types::encryption::DiskKeys;

use crate::encryption::marks;
use crate::file_system::{Access, File, FileSystem, RealFileSystem};
use crate::folder::disk_error;
use crate::limits::*;
use crate::threads::{self, lock};

/// A data directory, the file system that it is on, and its keys. A path alone stands for one on the real file system
/// that has no keys.
#[derive(Clone)]
pub struct Disk {
    pub(crate) fs: Arc<dyn FileSystem>,
    pub(crate) dir: PathBuf,
    pub(crate) keys: Arc<DiskKeys>,
    /// Those of its open folders that still have files that are plain, or under an older key.
    converting: Arc<Mutex<BTreeSet<&'static str>>>,
}

impl Disk {
    pub fn on(fs: Arc<dyn FileSystem>, dir: &Path) -> Self {
        // Only an empty path has no absolute form, and opening it fails too.
        let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
        Self { fs, dir, keys: Arc::default(), converting: Arc::default() }
    }

    /// All that is written from now on is under the newest of these, and older files are rewritten in the background.
    pub fn with_keys(self, keys: DiskKeys) -> Self {
        Self { keys: keys.into(), ..self }
    }

    /// Fails if any part of the directory needs a key that it was not given. It changes nothing.
    pub fn check_keys(&self) -> Result<(), DiskError> {
        let check = |part| marks::check(self, part).map_err(|error| disk_error(&self.dir.join(part), &error));
        crate::PARTS.into_iter().try_for_each(check)
    }

    pub(crate) fn note_converting(&self, folder: &'static str, is_converting: bool) {
        let (mut converting, key) =
            (lock(&self.converting), self.keys.newest_id().map(tracing::field::display));
        if is_converting && converting.insert(folder) {
            tracing::info!(folder, key, "encrypting older files in the background");
        } else if !is_converting && converting.remove(folder) {
            tracing::info!(folder, key, "every file in this folder is now encrypted under the newest key");
        }
    }

    pub(crate) fn converting(&self) -> BTreeSet<&'static str> {
        lock(&self.converting).clone()
    }

    /// Makes a directory if it is missing, and keeps other processes out of it while the handle lives.
    pub(crate) fn lock(&self, path: &Path) -> io::Result<File> {
        self.fs.create_dir(path)?;
        let (mut handle, deadline) = (self.fs.open(path, Access::Directory)?, threads::now() + LOCK_WAIT);
        while !handle.try_lock()? {
            if threads::now() >= deadline {
                return Err(io::Error::other("in use by another process; stop it, or use another directory"));
            }
            threads::sleep(LOCK_WAIT / 100);
        }
        Ok(handle)
    }
}

impl<P: AsRef<Path>> From<P> for Disk {
    fn from(dir: P) -> Self {
        Self::on(Arc::new(RealFileSystem), dir.as_ref())
    }
}

impl From<&Self> for Disk {
    fn from(disk: &Self) -> Self {
        disk.clone()
    }
}
