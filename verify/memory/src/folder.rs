//! A disk in memory as a [`DataFolder`].

use countersign_types::Bytes;
use countersign_types::disk::{DiskError, Files, Lsn, Space};
use countersign_types::folder::{DataFolder, Owner, Part, Stamp};

use super::MemoryDisk;

impl MemoryDisk {
    /// Makes the disk look as if a release without stamps had written it.
    pub fn remove_stamps(&self) {
        self.state().image.stamps.values_mut().for_each(|stamp| *stamp = Stamp::Missing);
    }
}

impl DataFolder for MemoryDisk {
    fn stamp_on(&self, part: Part) -> Result<Stamp, DiskError> {
        Ok(self.state().image.stamps.get(&part).copied().unwrap_or(Stamp::Unused))
    }

    fn stamp(&mut self, part: Part, owner: Owner) -> Result<(), DiskError> {
        self.state().image.stamps.insert(part, Stamp::Of(owner));
        Ok(())
    }

    fn file(&self, name: &str) -> Option<Vec<u8>> {
        self.files().read(name).ok()?
    }

    fn first_record(&self, list: &str) -> Option<Vec<u8>> {
        self.files().record(list, 0).ok()?
    }

    fn meta(&self) -> Vec<(Bytes, Bytes)> {
        self.durable_contents(Space::Meta).into_iter().collect()
    }

    /// It keeps no records from before the last checkpoint's.
    fn visit_wal(&self, _: Lsn, visit: &mut dyn FnMut(&[u8])) {
        self.durable_records().iter().for_each(|record| visit(record));
    }
}
