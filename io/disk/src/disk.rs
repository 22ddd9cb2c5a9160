//! Where a process keeps its data.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use crate::file_system::{Access, File, FileSystem, RealFileSystem};
use crate::limits::*;

/// A data directory, and the file system that it is on. A path alone stands for one on the real file system.
#[derive(Clone)]
pub struct Disk {
    pub(crate) fs: Arc<dyn FileSystem>,
    pub(crate) dir: PathBuf,
}

impl Disk {
    pub fn on(fs: Arc<dyn FileSystem>, dir: &Path) -> Self {
        // Only an empty path has no absolute form, and opening it fails too.
        Self { fs, dir: std::path::absolute(dir).unwrap_or_else(|_| dir.into()) }
    }

    /// Makes a directory if it is missing, and keeps other processes out of it while the handle lives.
    pub(crate) fn lock(&self, path: &Path) -> io::Result<File> {
        self.fs.create_dir(path)?;
        let (mut handle, deadline) = (self.fs.open(path, Access::Directory)?, Instant::now() + LOCK_WAIT);
        while !handle.try_lock()? {
            if Instant::now() >= deadline {
                return Err(io::Error::other("in use by another process; stop it, or use another directory"));
            }
            thread::sleep(LOCK_WAIT / 100);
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
