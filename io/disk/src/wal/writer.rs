//! Writes the stream into segments.
//!
//! Writes are whole aligned blocks that bypass the page cache. A batch that ends inside a block leaves that
//! block in the buffer, and the next batch writes it again with the same bytes and more.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use countersign_types::disk::Lsn;

use super::sector::{self, PAYLOAD_BYTES, Place, SECTOR_BYTES};
use super::segments::{Segment, Segments};
use crate::folder::{DIRECT_ALIGNMENT, Folder, bypass_page_cache};
use crate::reserve::Reserve;
use crate::worker::Stop;

const BLOCK_BYTES: usize = DIRECT_ALIGNMENT;
const BLOCK_SECTORS: usize = BLOCK_BYTES / SECTOR_BYTES;
/// The most that one system call writes: half a mebibyte.
const BUFFER_SECTORS: usize = 1024;

pub struct Writer {
    folder: Arc<Folder>,
    reserve: Arc<Reserve>,
    segments: Segments,
    segment: Segment,
    file: File,
    /// Bytes of the stream in this segment, and how many of them are durable.
    filled: usize,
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
        Ok(Self {
            folder,
            reserve,
            segments,
            segment,
            file: bypass_page_cache(file),
            filled: 0,
            synced: 0,
            buffer,
        })
    }

    /// A segment is synced before the next is begun, so only the last can have a torn tail.
    pub fn write_and_sync(&mut self, mut stream: &[u8], stop: &Stop) -> io::Result<()> {
        while !stream.is_empty() {
            if self.filled == self.segment.capacity() {
                let (segment, file) = self.segments.begin(self.segment.start + self.filled as u64, stop)?;
                (self.segment, self.file, self.filled, self.synced) =
                    (segment, bypass_page_cache(file), 0, 0);
            }
            while !stream.is_empty() && self.filled < self.segment.capacity() {
                stream = &stream[self.write(stream, stop)?..];
            }
            self.folder.sync(&self.file)?;
            self.synced = self.filled;
            self.segments.note_filled(self.filled);
        }
        Ok(())
    }

    /// Writes as much as fits in the buffer and the segment, and returns how much that was.
    fn write(&mut self, stream: &[u8], stop: &Stop) -> io::Result<usize> {
        let aligned = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let (sectors, _) = self.buffer[aligned..].as_chunks_mut::<SECTOR_BYTES>();
        let first = self.filled / PAYLOAD_BYTES / BLOCK_SECTORS * BLOCK_SECTORS;
        let room = self.segment.capacity().min((first + BUFFER_SECTORS) * PAYLOAD_BYTES) - self.filled;
        let taken = stream.len().min(room);

        let mut rest = &stream[..taken];
        while !rest.is_empty() {
            let (index, used) = (self.filled / PAYLOAD_BYTES, self.filled % PAYLOAD_BYTES);
            let (bytes, after) = rest.split_at(rest.len().min(PAYLOAD_BYTES - used));
            let place = Place { generation: self.segment.generation, index };
            sector::extend(&mut sectors[index - first], place, self.synced, used, bytes);
            self.filled += bytes.len();
            rest = after;
        }

        let written = self.filled.div_ceil(PAYLOAD_BYTES) - first;
        let padded = written.next_multiple_of(BLOCK_SECTORS);
        sectors[written..padded].fill([0; SECTOR_BYTES]);
        // Where the file system copies on write, even an overwrite needs space.
        let (blocks, offset) = (sectors[..padded].as_flattened(), (first * SECTOR_BYTES) as u64);
        self.reserve.persist(stop, || self.file.write_all_at(blocks, offset))?;
        sectors.copy_within(padded - BLOCK_SECTORS..padded, 0);
        Ok(taken)
    }
}
