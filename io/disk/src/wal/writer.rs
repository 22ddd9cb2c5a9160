//! Writes the stream into segments.
//!
//! Writes are whole aligned blocks that bypass the page cache. A batch that ends inside a block leaves that
//! block in the buffer, and the next batch writes it again with the same bytes and more.

use std::io;
use std::sync::Arc;

use countersign_types::disk::Lsn;

use super::sector::{self, PAYLOAD_BYTES, Place, SECTOR_BYTES, Sector};
use super::segments::{Segment, Segments};
use crate::file_system::{DIRECT_ALIGNMENT, File};
use crate::folder::Folder;
use crate::reserve::Reserve;
use crate::worker::Stop;

const BLOCK_BYTES: usize = DIRECT_ALIGNMENT;
const BLOCK_SECTORS: usize = BLOCK_BYTES / SECTOR_BYTES;
/// The most that one system call writes: half a mebibyte.
const BUFFER_SECTORS: usize = 1024;

pub struct Writer {
    folder: Arc<Folder>,
    reserve: Arc<Reserve>,
    pub segments: Segments,
    segment: Segment,
    file: File,
    /// Bytes of the stream in this segment, and how many of them are in the file, and durable.
    filled: usize,
    written: usize,
    synced: usize,
    /// One block longer than needed, so that an aligned part can be cut from it.
    buffer: Vec<u8>,
}

impl Writer {
    pub fn start(
        folder: Arc<Folder>,
        reserve: Arc<Reserve>,
        mut segments: Segments,
        start: Lsn,
        stop: &Stop,
    ) -> io::Result<Self> {
        let (segment, file) = segments.begin(start, stop)?;
        let buffer = vec![0; BUFFER_SECTORS * SECTOR_BYTES + BLOCK_BYTES];
        Ok(Self { folder, reserve, segments, segment, file, filled: 0, written: 0, synced: 0, buffer })
    }

    /// A segment is synced before the next is begun, so only the last can have a torn tail.
    pub fn add(&mut self, mut stream: &[u8], stop: &Stop) -> io::Result<()> {
        while !stream.is_empty() {
            if self.filled == self.segment.capacity() {
                self.sync(stop)?;
                (self.segment, self.file) =
                    self.segments.begin(self.segment.start + self.filled as u64, stop)?;
                (self.filled, self.written, self.synced) = (0, 0, 0);
            }
            let (index, used) = (self.filled / PAYLOAD_BYTES, self.filled % PAYLOAD_BYTES);
            if index == self.first_sector() + BUFFER_SECTORS {
                self.write(stop)?;
            }
            let (bytes, rest) = stream.split_at(stream.len().min(PAYLOAD_BYTES - used));
            let (at, place) =
                (index - self.first_sector(), Place { generation: self.segment.generation, index });
            sector::extend(&mut sectors(&mut self.buffer)[at], place, self.synced, used, bytes);
            (self.filled, stream) = (self.filled + bytes.len(), rest);
        }
        Ok(())
    }

    pub fn sync(&mut self, stop: &Stop) -> io::Result<()> {
        if self.synced < self.filled {
            self.write(stop)?;
            self.folder.sync(&self.file)?;
            self.synced = self.filled;
            self.segments.note_filled(self.filled);
        }
        Ok(())
    }

    /// The one with which the buffer begins.
    fn first_sector(&self) -> usize {
        self.written / PAYLOAD_BYTES / BLOCK_SECTORS * BLOCK_SECTORS
    }

    /// Something must have been added since the last write.
    fn write(&mut self, stop: &Stop) -> io::Result<()> {
        let (first, sectors) = (self.first_sector(), sectors(&mut self.buffer));
        let used = self.filled.div_ceil(PAYLOAD_BYTES) - first;
        let padded = used.next_multiple_of(BLOCK_SECTORS);
        sectors[used..padded].fill([0; SECTOR_BYTES]);
        // Where the file system copies on write, even an overwrite needs space.
        let (blocks, offset) = (sectors[..padded].as_flattened(), (first * SECTOR_BYTES) as u64);
        self.reserve.persist(stop, || self.file.write_at(blocks, offset))?;
        sectors.copy_within(padded - BLOCK_SECTORS..padded, 0);
        self.written = self.filled;
        Ok(())
    }
}

fn sectors(buffer: &mut [u8]) -> &mut [Sector] {
    let aligned = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    buffer[aligned..].as_chunks_mut().0
}
