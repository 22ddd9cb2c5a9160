//! A locked folder of a known format, and the steps that make changes to it durable.
//!
//! Within this crate errors are [`io::Error`]s, and [`ErrorKind::InvalidData`] means damage.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use countersign_types::disk::DiskError;
use countersign_types::encryption::WrongDiskKey;

use crate::encryption::envelope::Envelope;
use crate::encryption::marks;
use crate::file_system::{Access, File, Metadata, if_found};
use crate::limits::*;
use crate::{Disk, faults, format, threads};

/// Ends the name of a checked file until it takes the place of the last one.
pub const DRAFT: &str = "draft";

pub fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

pub fn disk_error(path: &Path, error: &io::Error) -> DiskError {
    if let Some(wrong) = error.get_ref().and_then(|inner| inner.downcast_ref::<WrongDiskKey>()) {
        return DiskError::WrongKey(path.display().to_string(), wrong.clone());
    }
    let text = format!("{}: {error}", path.display());
    if is_damage(error) { DiskError::Damaged(text) } else { DiskError::Failed(text) }
}

pub struct Folder {
    pub disk: Disk,
    pub name: &'static str,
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
        let mark = || {
            marks::check(disk, name)?;
            let format = folder.format()?;
            // A program that knows no keys must refuse the folder before it holds anything encrypted.
            format
                .iter()
                .filter(|it| format::EARLIER.contains(&it.as_str()))
                .try_for_each(|earlier| folder.rename(earlier, format::SHARED))?;
            disk.note_converting(name, marks::add_newest(&folder)?);
            match format {
                Some(_) => Ok(()),
                None => initialize(&folder).and_then(|()| folder.create(format::SHARED).map(drop)),
            }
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
        format::among(self.names()?)
    }

    /// Whether it may have files that are plain, or under a key that is not the newest.
    pub fn is_converting(&self) -> bool {
        self.disk.converting().contains(self.name)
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
        faults::before_rename(&self.disk.dir);
        self.disk.fs.rename(&self.path(from), &self.path(to))
    }

    /// A file that is missing is no error.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.disk.fs.remove(&self.path(name))).map(drop)
    }

    /// Removes a file that nothing reads, and frees its space a little at a time. A file system may tell the disk at once
    /// of all that is freed, and the log's syncs would queue behind that.
    pub fn remove_gradually(&self, name: &str) -> io::Result<()> {
        // A file with a second name lives on under that.
        let large =
            self.metadata(name).ok().filter(|it| it.links == 1 && it.bytes > 2 * FREED_TOGETHER_BYTES);
        let opened = large.and_then(|it| Some((it.bytes, self.open_file(name, Access::Write).ok()?)));
        self.remove(name)?;
        let Some((bytes, file)) = opened else { return Ok(()) };
        (0..bytes / FREED_TOGETHER_BYTES).rev().try_for_each(|steps_left| {
            let began = threads::now();
            file.set_length(steps_left * FREED_TOGETHER_BYTES)?;
            threads::sleep(threads::since(began).min(FREEING_PAUSE_MAX));
            Ok(())
        })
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
            self.refuse_further_syncs();
            io::Error::other(format!("a sync failed: {error}"))
        })?;
        self.progress.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// For a folder that only its next opening can put right.
    pub fn refuse_further_syncs(&self) {
        self.sync_failed.store(true, Ordering::Release);
    }

    /// Writes a checksum and the contents, encrypted if there is a key, and syncs them.
    pub fn write_checked(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.write_envelope(&self.path(name), &Envelope::new(&self.disk.keys, &[], contents))
    }

    pub fn write_envelope(&self, path: &Path, Envelope { checksum, bytes }: &Envelope) -> io::Result<()> {
        faults::before_create(&self.disk.dir)?;
        let file = self.disk.fs.open(path, Access::Create)?;
        match file.append(&checksum.to_le_bytes()).and_then(|()| file.append(bytes)) {
            Ok(()) => self.sync(&file),
            // On a full disk, half a file would take the room that others wait for.
            Err(error) => if_found(self.disk.fs.remove(path)).and(Err(error)),
        }
    }

    /// Replaces a checked file. A crash leaves the old contents or the new.
    pub fn replace_checked(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.{DRAFT}");
        self.write_checked(&draft, contents)?;
        self.rename(&draft, name)?;
        self.sync_names()
    }

    pub fn read_checked(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(bytes) = if_found(self.disk.fs.read(&self.path(name)))? else { return Ok(None) };
        let contents = Envelope::in_file(&bytes).open(&self.disk.keys, &[])?;
        contents.map(Some).ok_or_else(|| damaged(format!("{name} fails its checksum")))
    }
}
