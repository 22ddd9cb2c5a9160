//! A locked folder of a known format, and the steps that make changes to it durable.
//!
//! Within this crate errors are [`io::Error`]s, and [`ErrorKind::InvalidData`] means damage.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use countersign_types::disk::DiskError;

use crate::faults;
use crate::limits::*;

/// The version is the name of an empty file, where no flipped bit in a file's contents can change it.
const FORMAT_PREFIX: &str = "format-";
const FORMAT: &str = "format-6";
/// Their contents are read as they are. They are marked anew, since their programs would not heed an owner's
/// stamp, and could not read what is added.
const EARLIER_FORMATS: [&str; 5] = ["format-1", "format-2", "format-3", "format-4", "format-5"];

/// What direct writes need on any disk.
pub const DIRECT_ALIGNMENT: usize = 4096;

/// Asks for direct writes. They only save time, so a file system is free to decline.
pub fn bypass_page_cache(file: File) -> File {
    #[cfg(target_os = "linux")]
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).ok();
    file
}

pub fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

pub fn disk_error(path: &Path, error: &io::Error) -> DiskError {
    let text = format!("{}: {error}", path.display());
    if is_damage(error) { DiskError::Damaged(text) } else { DiskError::Failed(text) }
}

/// Turns "not found" into `None`.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Creates a directory and its parents, for the owner only, so that they survive a power cut.
pub fn create_dir(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

pub fn lock(handle: &File) -> io::Result<()> {
    let deadline = Instant::now() + LOCK_WAIT;
    loop {
        match handle.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(LOCK_WAIT / 100),
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other("in use by another process; stop it, or use another directory"));
            }
        }
    }
}

pub struct Folder {
    data_dir: PathBuf,
    name: &'static str,
    path: PathBuf,
    handle: File,
    /// After a failed sync the kernel may drop the pages, and a second sync would then report success.
    sync_failed: AtomicBool,
    /// Counts the syncs and the writes of tables that have ended.
    pub progress: AtomicU64,
}

impl Folder {
    /// Opens a folder within a data directory. A new one is given to `initialize` before it is marked with
    /// its format, so a marked folder is known to have held what `initialize` writes.
    pub fn open(
        data_dir: &Path,
        name: &'static str,
        initialize: impl FnOnce(&Self) -> io::Result<()>,
    ) -> Result<Self, DiskError> {
        let folder = Self::lock(data_dir, name)?;
        let mark = || match folder.format()? {
            Some(format) if format == FORMAT => Ok(()),
            Some(earlier) => folder.rename(&earlier, FORMAT),
            None => initialize(&folder).and_then(|()| folder.create(FORMAT).map(drop)),
        };
        // An earlier process may have been killed between a rename and its sync.
        mark().and_then(|()| folder.sync_names()).map_err(|error| folder.error(&error))?;
        Ok(folder)
    }

    /// Locks a folder whose format this program knows, and changes nothing in it. A missing one is made.
    pub fn lock(data_dir: &Path, name: &'static str) -> Result<Self, DiskError> {
        let open = || {
            let data_dir = std::path::absolute(data_dir)?;
            let path = data_dir.join(name);
            create_dir(&path)?;
            let handle = File::open(&path)?;
            lock(&handle)?;
            let folder = Self {
                data_dir,
                name,
                path,
                handle,
                sync_failed: AtomicBool::new(false),
                progress: AtomicU64::new(0),
            };
            folder.format().map(|_| folder)
        };
        open().map_err(|error| disk_error(&data_dir.join(name), &error))
    }

    fn format(&self) -> io::Result<Option<String>> {
        match self.names()?.into_iter().filter(|name| name.starts_with(FORMAT_PREFIX)).max() {
            Some(format) if format != FORMAT && !EARLIER_FORMATS.contains(&&format[..]) => {
                Err(io::Error::other(format!(
                    "written in {format}, but this program reads none after {FORMAT}; run the version that wrote it"
                )))
            }
            known => Ok(known),
        }
    }

    pub fn error(&self, error: &io::Error) -> DiskError {
        disk_error(&self.path, error)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// The path for a file that is about to be created.
    pub fn new_path(&self, name: &str) -> io::Result<PathBuf> {
        faults::before_create(&self.data_dir).map(|()| self.path(name))
    }

    pub fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub fn create(&self, name: &str) -> io::Result<File> {
        File::create(self.new_path(name)?)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path(from), self.path(to))
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(fs::remove_file(self.path(name))).map(drop)
    }

    /// Writes at the end of a new file.
    pub fn append(&self, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        faults::before_growth(&self.data_dir, bytes.len()).and_then(|()| file.write_all(bytes))
    }

    /// Makes a file's contents and length durable.
    pub fn sync(&self, file: &File) -> io::Result<()> {
        self.sync_with(|| file.sync_data())
    }

    /// Makes creations, renames and removals durable.
    pub fn sync_names(&self) -> io::Result<()> {
        self.sync_with(|| self.handle.sync_all())
    }

    fn sync_with(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.sync_failed.load(Ordering::Acquire) {
            return Err(io::Error::other("an earlier sync failed"));
        }
        faults::before_sync(&self.data_dir).and_then(|()| sync()).map_err(|error| {
            self.sync_failed.store(true, Ordering::Release);
            io::Error::other(format!("a sync failed: {error}"))
        })?;
        self.progress.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Writes a checksum and the contents, and syncs them.
    pub fn write_checked(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let mut file = self.create(name)?;
        match file.write_all(&crc32fast::hash(contents).to_le_bytes()).and_then(|()| file.write_all(contents))
        {
            Ok(()) => self.sync(&file),
            // On a full disk, half a file would take the room that others wait for.
            Err(error) => self.remove(name).and(Err(error)),
        }
    }

    /// Replaces a checked file. A crash leaves the old contents or the new.
    pub fn replace_checked(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.draft");
        self.write_checked(&draft, contents)?;
        self.rename(&draft, name)?;
        self.sync_names()
    }

    pub fn read_checked(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(bytes) = if_found(fs::read(self.path(name)))? else { return Ok(None) };
        match bytes.split_first_chunk() {
            Some((sum, contents)) if *sum == crc32fast::hash(contents).to_le_bytes() => {
                Ok(Some(contents.into()))
            }
            _ => Err(damaged(format!("{name} fails its checksum"))),
        }
    }

    /// Gives a damaged file a second name under `damaged/`, which outlives the first and takes no new space.
    pub fn keep_aside(&self, name: &str) -> io::Result<()> {
        let Some(metadata) = if_found(fs::metadata(self.path(name)))? else { return Ok(()) };
        let aside = self.data_dir.join("damaged");
        create_dir(&aside)?;
        // Names come round again, but an inode that is kept here cannot.
        let kept = aside.join(format!("{}-{name}-{}", self.name, metadata.ino()));
        if !kept.exists() {
            fs::hard_link(self.path(name), &kept)?;
            tracing::warn!(file = %kept.display(), "kept a damaged file aside");
        }
        File::open(aside)?.sync_all()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing would not unlock while a child that is being spawned shares the descriptor.
        self.handle.unlock().ok();
    }
}
