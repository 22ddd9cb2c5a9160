//! Reads tables for images past the kernel's page cache, in aligned windows.
//!
//! Filling that cache for bytes that are read once costs more than decrypting and unpacking them. And each piece of an image
//! begins a new scan of every run, which finds here what the last piece has read ahead.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Mutex;

use byteview::ByteView;

use super::file_name;
use crate::faults;
use crate::file_system::{Access, Caching, DIRECT_ALIGNMENT, Hint};
use crate::folder::Folder;
use crate::threads::lock;

pub const WINDOW_BYTES: u32 = 256 << 10;
/// With room for fewer, the runs of a few images would push out each other's.
const LEAST_WINDOWS: usize = 32;

struct Window {
    /// Its table, and its number there.
    place: (u64, u32),
    bytes: ByteView,
    is_fresh: bool,
}

pub struct Windows {
    /// The last was used last.
    kept: Mutex<VecDeque<Window>>,
    most: usize,
}

impl Windows {
    pub fn new(bytes: usize) -> Self {
        Self { kept: Mutex::default(), most: bytes / WINDOW_BYTES as usize }
    }

    /// Gives nothing if it is of no use here, or fails. A plain read then meets any error.
    pub fn read(&self, folder: &Folder, table: u64, range: &Range<u32>) -> Option<ByteView> {
        let (number, start) = (range.start / WINDOW_BYTES, (range.start % WINDOW_BYTES) as usize);
        if self.most < LEAST_WINDOWS || range.len() > WINDOW_BYTES as usize {
            return None;
        }
        let (first, end) = (self.window(folder, (table, number)).ok()?, start + range.len());
        if end <= first.len() {
            return Some(first.slice(start..end));
        }
        let beyond = end.checked_sub(WINDOW_BYTES as usize).filter(|it| *it > 0)?;
        let second = self.window(folder, (table, number + 1)).ok()?;
        Some(ByteView::fused(first.get(start..)?, second.get(..beyond)?))
    }

    fn window(&self, folder: &Folder, place: (u64, u32)) -> io::Result<ByteView> {
        let mut kept = lock(&self.kept);
        let found = kept.iter().rposition(|it| it.place == place).and_then(|at| kept.remove(at));
        drop(kept);
        let bytes = found.map_or_else(|| read_directly(folder, place), |it| Ok(it.bytes))?;
        let mut kept = lock(&self.kept);
        kept.push_back(Window { place, bytes: bytes.clone(), is_fresh: true });
        // A scan has left that one behind, unless it serves another range.
        let is_passed = |it: &Window| (it.place.0, it.place.1 + 2) == place;
        let oldest = (kept.len() > self.most).then_some(0);
        kept.iter().position(is_passed).or(oldest).map(|at| kept.remove(at));
        Ok(bytes)
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        lock(&self.kept).len()
    }

    /// Frees those that have not been used since the last call.
    pub fn age(&self) {
        lock(&self.kept).retain_mut(|window| std::mem::take(&mut window.is_fresh));
    }
}

/// It ends with the file's last whole unit of alignment.
fn read_directly(folder: &Folder, (table, number): (u64, u32)) -> io::Result<ByteView> {
    let (file, offset) =
        (folder.open_file(&file_name(table), Access::Read)?, u64::from(number * WINDOW_BYTES));
    faults::before_read(|name| folder.path(name), table, offset)?;
    file.hint(Hint::DirectReads);
    let rest = file.length()?.saturating_sub(offset).min(WINDOW_BYTES.into()) as usize;
    let (length, mut buffer) = (rest - rest % DIRECT_ALIGNMENT, ByteView::builder(rest + DIRECT_ALIGNMENT));
    let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
    file.read_at(&mut buffer[start..start + length], offset, Caching::Usual)?;
    Ok(buffer.freeze().slice(start..start + length))
}
