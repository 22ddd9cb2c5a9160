//! The operating system's files, behind the interface that the rest of this crate uses.

use std::fs::{self, DirBuilder, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;

pub use countersign_types::file_system::*;

pub struct RealFileSystem;

impl FileSystem for RealFileSystem {
    fn open(&self, path: &Path, access: Access) -> io::Result<File> {
        let file = match access {
            Access::Read | Access::Directory => fs::File::open(path),
            Access::Write => fs::File::options().write(true).open(path),
            Access::Update => {
                fs::File::options().read(true).write(true).create(true).truncate(false).open(path)
            }
            Access::Create => fs::File::create(path),
        }?;
        Ok(Box::new(RealFile { file, access, is_locked: false }))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        let found = fs::metadata(path)?;
        Ok(Metadata {
            is_file: !found.is_dir(),
            bytes: found.len(),
            inode: found.ino(),
            links: found.nlink(),
        })
    }

    fn names(&self, directory: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn make_directory(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn capacity(&self, path: &Path) -> io::Result<Capacity> {
        let disk = rustix::fs::statvfs(path)?;
        let [total_bytes, free_bytes] =
            [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        Ok(Capacity { total_bytes, free_bytes })
    }
}

struct RealFile {
    file: fs::File,
    access: Access,
    is_locked: bool,
}

impl OpenFile for RealFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64, caching: Caching) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if caching != Caching::Usual {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            const DONTCACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
            let may_wait = caching == Caching::Once;
            let flags = if may_wait { DONTCACHE } else { ReadWriteFlags::NOWAIT };
            match preadv2(&self.file, &mut [io::IoSliceMut::new(bytes)], offset, flags) {
                Ok(read) if read == bytes.len() => return Ok(()),
                Ok(_) | Err(Errno::AGAIN) if !may_wait => return Err(io::ErrorKind::WouldBlock.into()),
                _ => {}
            }
        }
        self.file.read_exact_at(bytes, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).write_all(bytes)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, bytes: u64) -> io::Result<()> {
        self.file.set_len(bytes)
    }

    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), offset, bytes)?)
    }

    fn sync(&self) -> io::Result<()> {
        if self.access == Access::Directory { self.file.sync_all() } else { self.file.sync_data() }
    }

    fn try_lock(&mut self) -> io::Result<bool> {
        match self.file.try_lock() {
            Ok(()) => self.is_locked = true,
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error),
        }
        Ok(self.is_locked)
    }

    #[cfg(target_os = "linux")]
    fn hint(&self, hint: Hint) {
        _ = match hint {
            Hint::DirectWrites => rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::DIRECT),
            Hint::DirectReads => {
                rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::DIRECT | rustix::fs::OFlags::NOATIME)
            }
            // Noting the time of a read would write to the file system's journal, from the event loop too.
            Hint::RandomReads => rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random)
                .and(rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::NOATIME)),
        };
    }
}

impl Drop for RealFile {
    fn drop(&mut self) {
        // Closing would not unlock while a child that is being spawned shares the descriptor.
        if self.is_locked {
            self.file.unlock().ok();
        }
    }
}
