//! One file's contents, as the kernel has them and as the disk does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::{Rng, RngExt};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct Inode {
    pub bytes: Vec<u8>,
    synced_length: usize,
    /// For each sector that has changed since the last sync, all that it has held since, oldest first.
    earlier: BTreeMap<usize, Vec<Vec<u8>>>,
    bad_sectors: BTreeSet<usize>,
    pub handles: usize,
}

fn sectors(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES) }
}

impl Inode {
    fn sector(&self, number: usize) -> Vec<u8> {
        let mut sector = self.bytes.chunks(SECTOR_BYTES).nth(number).unwrap_or_default().to_vec();
        sector.resize(SECTOR_BYTES, 0);
        sector
    }

    fn note_change(&mut self, bytes: Range<usize>) {
        for number in sectors(bytes) {
            let before = self.sector(number);
            self.earlier.entry(number).or_default().push(before);
        }
    }

    /// A disk remaps a bad sector that is written.
    pub fn write(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.note_change(range.clone());
        self.bad_sectors.retain(|number| !sectors(range.clone()).contains(number));
        self.set_length(self.bytes.len().max(range.end));
        self.bytes[range].copy_from_slice(bytes);
    }

    pub fn set_length(&mut self, length: usize) {
        self.note_change(length..self.bytes.len());
        self.bytes.resize(length, 0);
    }

    pub fn sync(&mut self) {
        self.synced_length = self.bytes.len();
        self.earlier.clear();
    }

    pub fn spoil(&mut self, offset: usize) {
        self.bad_sectors.insert(offset / SECTOR_BYTES);
    }

    pub fn has_bad_sector(&self, bytes: Range<usize>) -> bool {
        self.bad_sectors.range(sectors(bytes)).next().is_some()
    }

    /// The length is the synced one or the last, and each sector holds anything that it has held since the sync.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        let length = if random.random() { self.synced_length } else { self.bytes.len() };
        self.bytes.resize(length, 0);
        for (&number, versions) in &self.earlier {
            let chosen = versions.get(random.random_range(0..=versions.len()));
            if let Some((sector, chosen)) = self.bytes.chunks_mut(SECTOR_BYTES).nth(number).zip(chosen) {
                sector.copy_from_slice(&chosen[..sector.len()]);
            }
        }
        self.sync();
    }
}
