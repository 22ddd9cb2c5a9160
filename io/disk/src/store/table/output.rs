//! Puts a table's blocks into its file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::block::{self, Address};
use crate::encryption::Cipher;
use crate::file_system::{DIRECT_ALIGNMENT, File, Hint};
use crate::folder::Folder;
use crate::limits::*;

pub struct Output {
    folder: Arc<Folder>,
    table: u64,
    file: File,
    fills_page_cache: bool,
    /// What has yet to be written begins at `start`, which is aligned. It never grows, however large a block is.
    buffer: Vec<u8>,
    start: usize,
    pub end: u32,
}

impl Output {
    /// Filling the page cache costs more than all else in writing a table, and pushes out what clients read.
    pub fn new(folder: Arc<Folder>, table: u64, file: File, fills_page_cache: bool) -> Self {
        if !fills_page_cache {
            file.hint(Hint::DirectWrites);
        }
        let mut buffer = Vec::<u8>::with_capacity(DISK_BYTES + DIRECT_ALIGNMENT);
        let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        buffer.resize(start, 0);
        Self { folder, table, file, fills_page_cache, buffer, start, end: 0 }
    }

    /// Returns whether it was compressed. It spoils `contents`.
    pub fn add(
        &mut self,
        contents: &mut [u8],
        cipher: Option<&Cipher>,
        may_compress: bool,
    ) -> io::Result<bool> {
        let address = Address { table: self.table, offset: self.end, cipher };
        block::pack(contents, address, may_compress, |part| self.append(part))
    }

    /// Whole, aligned pieces let the kernel use large pages, which saves a third of its time.
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.end += bytes.len() as u32;
        while let Some((last, rest)) = bytes.split_at_checked(self.start + DISK_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(last);
            self.folder.append(&self.file, &self.buffer[self.start..])?;
            self.folder.progress.fetch_add(1, Ordering::Relaxed);
            if self.fills_page_cache {
                self.folder.sync(&self.file)?;
            }
            self.buffer.truncate(self.start);
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Makes the file's contents durable, and returns their length.
    pub fn finish(mut self) -> io::Result<u32> {
        self.buffer
            .resize(self.start + (self.buffer.len() - self.start).next_multiple_of(DIRECT_ALIGNMENT), 0);
        self.folder.append(&self.file, &self.buffer[self.start..])?;
        self.file.set_length(self.end.into())?;
        self.folder.sync(&self.file).map(|()| self.end)
    }
}
