//! The one interface through which the log, the store and small files reach a disk.
//!
//! Each method stands for one system call or a few, so the indirect call in front of it costs nothing that can be
//! measured. Only the tables of formats 1 and 2 go around it, since a library reads those.

use std::io;
use std::path::Path;

/// What direct reads and writes need on any disk: of their memory, their offset and their length.
pub const DIRECT_ALIGNMENT: usize = 4096;

pub type File = Box<dyn OpenFile>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// The file must exist, and keeps its contents.
    Write,
    /// Reads and writes. A missing file is made, and any other keeps its contents.
    Update,
    /// Writes a file that begins empty, whatever had its name.
    Create,
    /// A directory, to lock it or to sync its names.
    Directory,
}

/// How a read treats the kernel's page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    Usual,
    /// Leaves nothing there that was not, if the kernel knows how.
    Once,
    /// Fails with [`io::ErrorKind::WouldBlock`] unless all the bytes are there. Where the kernel cannot tell, as on
    /// a file system in memory, it just reads.
    OnlyIfWarm,
}

/// These only save time, so a file system is free to ignore them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    /// Every write will keep to [`DIRECT_ALIGNMENT`], and should bypass the page cache.
    DirectWrites,
    /// The same for every read.
    DirectReads,
    /// The kernel should not read ahead.
    RandomReads,
}

#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    pub is_file: bool,
    pub bytes: u64,
    pub inode: u64,
    /// How many names the file has.
    pub links: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Zero if the file system reports no size.
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// No change is durable until its file, or for a name its directory, has been [synced](OpenFile::sync).
pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, access: Access) -> io::Result<File>;

    /// A whole file.
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;

    fn metadata(&self, path: &Path) -> io::Result<Metadata>;

    /// What a directory holds, in any order.
    fn names(&self, directory: &Path) -> io::Result<Vec<String>>;

    /// Replaces whatever has the name `to`, in one step.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Gives a file a second name.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;

    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Makes a directory for its owner only, unless it exists. Its parent must.
    fn make_directory(&self, path: &Path) -> io::Result<()>;

    /// Deletes a directory with all that it holds.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    /// Of the file system that holds this path.
    fn capacity(&self, path: &Path) -> io::Result<Capacity>;
}

impl dyn FileSystem {
    pub fn exists(&self, path: &Path) -> io::Result<bool> {
        if_found(self.metadata(path)).map(|found| found.is_some())
    }

    pub fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.open(path, Access::Directory)?.sync()
    }

    /// Creates a directory and its parents, for the owner only, so that they survive a power cut.
    pub fn create_dir(&self, path: &Path) -> io::Result<()> {
        let is_directory = self.metadata(path).is_ok_and(|found| !found.is_file);
        let Some(parent) = path.parent().filter(|_| !is_directory) else { return Ok(()) };
        self.create_dir(parent)?;
        self.make_directory(path)?;
        self.sync_directory(parent)
    }
}

pub trait OpenFile: Send + Sync {
    /// Fills all of `bytes`, or fails.
    fn read_at(&self, bytes: &mut [u8], offset: u64, caching: Caching) -> io::Result<()>;

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Writes after what this handle has appended so far, beginning at the start of the file.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    fn length(&self) -> io::Result<u64>;

    fn set_length(&self, bytes: u64) -> io::Result<()>;

    /// Takes the space for this part of the file without writing it.
    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()>;

    /// Makes a file's contents and length durable, or a directory's names.
    fn sync(&self) -> io::Result<()>;

    /// Returns false if another handle has the lock. This one keeps it until it is dropped.
    fn try_lock(&mut self) -> io::Result<bool>;

    fn hint(&self, _: Hint) {}
}

/// Turns "not found" into `None`.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
