//! A list of records: one file of their bytes, and an index with a fixed-size entry for each.
//!
//! A record is synced before its entry is written, so an entry never points at a torn record, and a record
//! that fails its checksum is known to be damaged. Opening a list reads only the end of its index.

use std::io;
use std::sync::Arc;

use countersign_types::encryption::{DiskKeyId, DiskKeys};

use super::file_name;
use crate::encryption::envelope::{Envelope, HEADER_BYTES, is_under};
use crate::file_system::{Access, Caching, File};
use crate::folder::{Folder, damaged};
use crate::limits::*;

pub const RECORDS: &str = "records";
pub const INDEX: &str = "index";

/// An entry holds the record's offset (8 bytes), length (4) and checksum (4). It never crosses a sector.
const ENTRY_BYTES: u64 = 16;

fn entry(offset: u64, record: &Envelope) -> u128 {
    u128::from(offset) | (record.bytes.len() as u128) << 64 | u128::from(record.checksum) << 96
}

fn offset_and_length(entry: u128) -> (u64, u64) {
    (entry as u64, u64::from((entry >> 64) as u32))
}

pub struct List {
    name: String,
    keys: Arc<DiskKeys>,
    records: File,
    records_bytes: u64,
    index: File,
    count: u64,
}

impl List {
    pub fn open(folder: &Folder, name: &str) -> io::Result<Self> {
        Self::open_as(folder, name, [RECORDS, INDEX])
    }

    pub fn open_as(folder: &Folder, name: &str, [records, index]: [&str; 2]) -> io::Result<Self> {
        let open = |suffix| folder.open_file(&file_name(name, suffix)?, Access::Update);
        let (records, index) = (open(records)?, open(index)?);
        // An earlier process may have been killed before it synced its last entry.
        folder.sync(&index)?;
        folder.sync_names()?;
        let (records_bytes, count) = (records.length()?, index.length()? / ENTRY_BYTES);
        let mut list =
            Self { name: name.into(), keys: folder.disk.keys.clone(), records, records_bytes, index, count };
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

    /// A record whose entry points outside the file has no bytes.
    fn read_envelope(&self, index: u64) -> io::Result<Envelope<'static>> {
        let entry = self.read_entry(index)?;
        let (offset, length) = offset_and_length(entry);
        if offset.saturating_add(length) > self.records_bytes {
            return Ok(Envelope::damaged(&index.to_le_bytes(), &[]));
        }
        let mut bytes = vec![0; length as usize];
        self.records.read_at(&mut bytes, offset, Caching::Usual)?;
        Ok(Envelope { checksum: (entry >> 96) as u32, bytes: bytes.into() })
    }

    pub fn record(&self, index: u64) -> io::Result<Option<Vec<u8>>> {
        if index >= self.count {
            return Ok(None);
        }
        let record = self.read_envelope(index)?.open(&self.keys, &index.to_le_bytes())?;
        record.map(Some).ok_or_else(|| damaged(format!("record {index} of {} fails its checksum", self.name)))
    }

    /// Whether every byte of its file belongs to a record under this key. What was replaced, cut off or torn does not.
    pub fn is_wholly_under(&self, key: DiskKeyId) -> io::Result<bool> {
        let mut end = 0;
        for index in 0..self.count {
            let (offset, length) = offset_and_length(self.read_entry(index)?);
            if offset != end || !is_under(key, &self.records, offset)? {
                return Ok(false);
            }
            end += length;
        }
        Ok(end == self.records_bytes)
    }

    /// The most that an encrypted copy takes.
    pub fn converted_bytes(&self) -> u64 {
        self.records_bytes + self.count * (ENTRY_BYTES + HEADER_BYTES as u64)
    }

    /// Adds the next few records of `old`, of which this list is the beginning, under the newest key.
    pub fn convert_more_of(&mut self, folder: &Folder, old: &Self) -> io::Result<()> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for index in self.count..old.count {
            let record = old.read_envelope(index)?.converted(&self.keys, &index.to_le_bytes())?;
            bytes += record.bytes.len();
            records.push(record);
            if bytes >= CONVERTED_TOGETHER_BYTES {
                break;
            }
        }
        self.write_envelopes(folder, self.count, &records)
    }

    /// Adds records, or replaces those from `first` on. Either way their bytes go to the end of the file.
    pub fn write(&mut self, folder: &Folder, first: u64, records: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let records =
            (first..).zip(records).map(|(at, it)| Envelope::new(&self.keys, &at.to_le_bytes(), it.as_ref()));
        self.write_envelopes(folder, first, &records.collect::<Vec<_>>())
    }

    fn write_envelopes(&mut self, folder: &Folder, first: u64, records: &[Envelope]) -> io::Result<()> {
        let (mut bytes, mut entries) = (Vec::new(), Vec::new());
        for record in records {
            if u32::try_from(record.bytes.len()).is_err() {
                return Err(io::Error::other("a record must be smaller than 4 GiB"));
            }
            entries.extend(entry(self.records_bytes + bytes.len() as u64, record).to_le_bytes());
            bytes.extend_from_slice(&record.bytes);
        }
        self.records.write_at(&bytes, self.records_bytes)?;
        folder.sync(&self.records)?;
        // Some entries may be written even if the rest of this fails, so a repeat must not reuse these bytes.
        self.records_bytes += bytes.len() as u64;
        self.index.write_at(&entries, first * ENTRY_BYTES)?;
        folder.sync(&self.index)?;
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

#[test]
fn a_repeated_write_leaves_alone_the_bytes_that_its_first_entries_may_name() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::open(&dir.path().into(), "files", |_| Ok(())).unwrap();
    let mut list = List::open(&folder, "log").unwrap();
    list.index = folder.open_file(&file_name("log", INDEX).unwrap(), Access::Read).unwrap();
    // Each try encrypts the record anew.
    for record in [b"first", b"again"] {
        list.write(&folder, 0, &[record]).unwrap_err();
    }
    let mut bytes = [0; 5];
    list.records.read_at(&mut bytes, 0, Caching::Usual).unwrap();
    assert_eq!(&bytes, b"first");
}
