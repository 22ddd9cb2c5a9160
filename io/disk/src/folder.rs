//! A locked folder of a known format, and the steps that make changes to it durable.
//!
//! Within this crate errors are [`io::Error`]s, and [`ErrorKind::InvalidData`] means damage.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use countersign_types::disk::DiskError;

use crate::file_system::{Access, File, Metadata, if_found};
use crate::{Disk, faults};

/// The version is the name of an empty file, where no flipped bit in a file's contents can change it.
const FORMAT_PREFIX: &str = "format-";
const FORMAT: &str = "format-6";
/// Their contents are read as they are. They are marked anew, since their programs would not heed an owner's
/// stamp, and could not read what is added.
const EARLIER_FORMATS: [&str; 5] = ["format-1", "format-2", "format-3", "format-4", "format-5"];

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

pub struct Folder {
    pub disk: Disk,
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
        disk: &Disk,
        name: &'static str,
        initialize: impl FnOnce(&Self) -> io::Result<()>,
    ) -> Result<Self, DiskError> {
        let folder = Self::lock(disk, name)?;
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
    pub fn lock(disk: &Disk, name: &'static str) -> Result<Self, DiskError> {
        let open = || {
            let path = disk.dir.join(name);
            let handle = disk.lock(&path)?;
            let folder = Self {
                disk: disk.clone(),
                name,
                path,
                handle,
                sync_failed: AtomicBool::new(false),
                progress: AtomicU64::new(0),
            };
            folder.format().map(|_| folder)
        };
        open().map_err(|error| disk_error(&disk.dir.join(name), &error))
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

    pub fn names(&self) -> io::Result<Vec<String>> {
        self.disk.fs.names(&self.path)
    }

    pub fn has(&self, name: &str) -> io::Result<bool> {
        self.disk.fs.exists(&self.path(name))
    }

    pub fn metadata(&self, name: &str) -> io::Result<Metadata> {
        self.disk.fs.metadata(&self.path(name))
    }

    pub fn open_file(&self, name: &str, access: Access) -> io::Result<File> {
        self.disk.fs.open(&self.path(name), access)
    }

    pub fn create(&self, name: &str) -> io::Result<File> {
        faults::before_create(&self.disk.dir).and_then(|()| self.open_file(name, Access::Create))
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.fs.rename(&self.path(from), &self.path(to))
    }

    /// A file that is missing is no error.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.disk.fs.remove(&self.path(name))).map(drop)
    }

    /// Writes at the end of a new file.
    pub fn append(&self, file: &File, bytes: &[u8]) -> io::Result<()> {
        faults::before_growth(&self.disk.dir, bytes.len()).and_then(|()| file.append(bytes))
    }

    /// Makes creations, renames and removals durable.
    pub fn sync_names(&self) -> io::Result<()> {
        self.sync(&self.handle)
    }

    /// Makes a file's contents and length durable.
    pub fn sync(&self, file: &File) -> io::Result<()> {
        if self.sync_failed.load(Ordering::Acquire) {
            return Err(io::Error::other("an earlier sync failed"));
        }
        faults::before_sync(&self.disk.dir).and_then(|()| file.sync()).map_err(|error| {
            self.sync_failed.store(true, Ordering::Release);
            io::Error::other(format!("a sync failed: {error}"))
        })?;
        self.progress.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Writes a checksum and the contents, and syncs them.
    pub fn write_checked(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let file = self.create(name)?;
        match file.append(&crc32fast::hash(contents).to_le_bytes()).and_then(|()| file.append(contents)) {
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
        let Some(bytes) = if_found(self.disk.fs.read(&self.path(name)))? else { return Ok(None) };
        match bytes.split_first_chunk() {
            Some((sum, contents)) if *sum == crc32fast::hash(contents).to_le_bytes() => {
                Ok(Some(contents.into()))
            }
            _ => Err(damaged(format!("{name} fails its checksum"))),
        }
    }

    /// Gives a damaged file a second name under `damaged/`, which outlives the first and takes no new space.
    pub fn keep_aside(&self, name: &str) -> io::Result<()> {
        let Some(metadata) = if_found(self.metadata(name))? else { return Ok(()) };
        let (fs, aside) = (&self.disk.fs, self.disk.dir.join("damaged"));
        fs.create_dir(&aside)?;
        // Names come round again, but an inode that is kept here cannot.
        let kept = aside.join(format!("{}-{name}-{}", self.name, metadata.inode));
        if !fs.exists(&kept)? {
            fs.link(&self.path(name), &kept)?;
            tracing::warn!(file = %kept.display(), "kept a damaged file aside");
        }
        fs.sync_directory(&aside)
    }
}
