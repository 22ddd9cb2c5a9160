//! Puts a table's blocks into its file.

use std::fs::File;
use std::io::{self, Write};

use super::block::{self, Address};
use crate::folder::{DIRECT_ALIGNMENT, Folder, bypass_page_cache};
use crate::limits::*;

pub struct Output {
    table: u64,
    file: File,
    unwritten: Vec<u8>,
    written_bytes: u32,
    /// Empty unless the table bypasses the page cache. Then an aligned part is cut from it.
    staging: Vec<u8>,
}

impl Output {
    /// Filling the page cache costs more than all else in writing a table, and pushes out what clients read.
    pub fn new(table: u64, file: File, fills_page_cache: bool) -> Self {
        let staging = if fills_page_cache { Vec::new() } else { vec![0; DISK_BYTES + DIRECT_ALIGNMENT] };
        let file = if fills_page_cache { file } else { bypass_page_cache(file) };
        Self { table, file, unwritten: Vec::new(), written_bytes: 0, staging }
    }

    pub fn end(&self) -> u32 {
        self.written_bytes + self.unwritten.len() as u32
    }

    /// Returns whether it was compressed.
    pub fn add(&mut self, contents: &[u8], may_compress: bool) -> bool {
        let address = Address { table: self.table, offset: self.end() };
        block::pack(contents, address, may_compress, &mut self.unwritten)
    }

    /// Whole, aligned pieces let the kernel use large pages, which saves a third of its time.
    pub fn write_if_due(&mut self, folder: &Folder) -> io::Result<()> {
        let due = self.unwritten.len() / DISK_BYTES * DISK_BYTES;
        if due > 0 {
            self.write(due)?;
            if self.staging.is_empty() {
                folder.sync(&self.file)?;
            }
        }
        Ok(())
    }

    /// Makes the file's contents durable, and returns their length.
    pub fn finish(mut self, folder: &Folder) -> io::Result<u32> {
        let end = self.end();
        self.unwritten.resize(self.unwritten.len().next_multiple_of(DIRECT_ALIGNMENT), 0);
        self.write(self.unwritten.len())?;
        self.file.set_len(end.into())?;
        folder.sync(&self.file).map(|()| end)
    }

    fn write(&mut self, bytes: usize) -> io::Result<()> {
        if self.staging.is_empty() {
            self.file.write_all(&self.unwritten[..bytes])?;
        } else {
            let aligned = self.staging.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
            for chunk in self.unwritten[..bytes].chunks(DISK_BYTES) {
                let staged = &mut self.staging[aligned..][..chunk.len()];
                staged.copy_from_slice(chunk);
                self.file.write_all(staged)?;
            }
        }
        self.unwritten.drain(..bytes);
        self.written_bytes += bytes as u32;
        Ok(())
    }
}
