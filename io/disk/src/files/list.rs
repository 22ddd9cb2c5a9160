//! A list of records: one file of their bytes, and an index with a fixed-size entry for each.
//!
//! A record is synced before its entry is written, so an entry never points at a torn record, and a record
//! that fails its checksum is known to be damaged. Opening a list reads only the end of its index.

use std::io;

use super::file_name;
use crate::file_system::{Access, Caching, File};
use crate::folder::{Folder, damaged};

/// An entry holds the record's offset (8 bytes), length (4) and checksum (4). It never crosses a sector.
const ENTRY_BYTES: u64 = 16;

fn entry(index: u64, offset: u64, record: &[u8]) -> u128 {
    let mut sum = crc32fast::Hasher::new();
    sum.update(&index.to_le_bytes());
    sum.update(record);
    u128::from(offset) | (record.len() as u128) << 64 | u128::from(sum.finalize()) << 96
}

fn offset_and_length(entry: u128) -> (u64, u64) {
    (entry as u64, u64::from((entry >> 64) as u32))
}

pub struct List {
    name: String,
    records: File,
    records_bytes: u64,
    index: File,
    count: u64,
}

impl List {
    pub fn open(folder: &Folder, name: &str) -> io::Result<Self> {
        let open = |suffix| folder.open_file(&file_name(name, suffix)?, Access::Update);
        let (records, index) = (open("records")?, open("index")?);
        // An earlier process may have been killed before it synced its last entry.
        folder.sync(&index)?;
        folder.sync_names()?;
        let (records_bytes, count) = (records.length()?, index.length()? / ENTRY_BYTES);
        let mut list = Self { name: name.into(), records, records_bytes, index, count };
        // A power cut can leave the index longer without its new entry.
        if count > 0 && list.read_entry(count - 1)? == 0 {
            list.count -= 1;
        }
        Ok(list)
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    fn read_entry(&self, index: u64) -> io::Result<u128> {
        let mut bytes = [0; ENTRY_BYTES as usize];
        self.index.read_at(&mut bytes, index * ENTRY_BYTES, Caching::Usual)?;
        Ok(u128::from_le_bytes(bytes))
    }

    pub fn record(&self, index: u64) -> io::Result<Option<Vec<u8>>> {
        if index >= self.count {
            return Ok(None);
        }
        let stored = self.read_entry(index)?;
        let (offset, length) = offset_and_length(stored);
        if offset.saturating_add(length) <= self.records_bytes {
            let mut record = vec![0; length as usize];
            self.records.read_at(&mut record, offset, Caching::Usual)?;
            if entry(index, offset, &record) == stored {
                return Ok(Some(record));
            }
        }
        Err(damaged(format!("record {index} of {} fails its checksum", self.name)))
    }

    /// Adds records, or replaces those from `first` on. Either way their bytes go to the end of the file.
    pub fn write(&mut self, folder: &Folder, first: u64, records: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let (mut bytes, mut entries) = (Vec::new(), Vec::new());
        for (index, record) in (first..).zip(records.iter().map(AsRef::as_ref)) {
            if u32::try_from(record.len()).is_err() {
                return Err(io::Error::other("a record must be smaller than 4 GiB"));
            }
            entries.extend(entry(index, self.records_bytes + bytes.len() as u64, record).to_le_bytes());
            bytes.extend_from_slice(record);
        }
        self.records.write_at(&bytes, self.records_bytes)?;
        folder.sync(&self.records)?;
        self.index.write_at(&entries, first * ENTRY_BYTES)?;
        folder.sync(&self.index)?;
        self.records_bytes += bytes.len() as u64;
        self.count = self.count.max(first + records.len() as u64);
        Ok(())
    }

    /// Frees no space, since the bytes of a record that was replaced may lie beyond any other.
    pub fn truncate(&mut self, folder: &Folder, count: u64) -> io::Result<()> {
        if count >= self.count {
            return Ok(());
        }
        self.index.set_length(count * ENTRY_BYTES)?;
        folder.sync(&self.index)?;
        self.count = count;
        Ok(())
    }
}
