//! Small files in memory.

use std::collections::BTreeMap;

use countersign_types::Bytes;
use countersign_types::disk::{DiskError, Files};
use rand::{Rng, RngExt};

use super::MemoryDisk;

#[derive(Clone, Default)]
pub(super) struct State {
    durable: BTreeMap<String, Bytes>,
    later: BTreeMap<String, Bytes>,
    lists: BTreeMap<String, Vec<Bytes>>,
}

impl State {
    pub fn complete(&mut self) {
        self.durable.append(&mut self.later);
    }

    pub fn crash(&mut self, random: &mut impl Rng) {
        self.later.retain(|_, _| random.random());
        self.complete();
    }
}

/// `MemoryFiles::default()` has a disk of its own, for tests that never restart the process.
#[derive(Clone, Default)]
pub struct MemoryFiles(pub(super) MemoryDisk);

impl MemoryFiles {
    fn change(&mut self, change: impl FnOnce(&mut State)) -> Result<(), DiskError> {
        let mut state = self.0.state();
        state.sync().map(|()| change(&mut state.image.files))
    }
}

impl Files for MemoryFiles {
    /// No other release opens a disk in memory.
    fn mark_newest_format(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn read(&mut self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        let files = &self.0.state().image.files;
        Ok(files.later.get(name).or(files.durable.get(name)).map(|contents| contents.to_vec()))
    }

    fn replace(&mut self, name: &str, contents: &[u8]) -> Result<(), DiskError> {
        self.change(|files| {
            files.later.remove(name);
            files.durable.insert(name.into(), Bytes::copy_from_slice(contents));
        })
    }

    fn replace_later(&mut self, name: &str, contents: Vec<u8>) {
        self.0.state().image.files.later.insert(name.into(), contents.into());
    }

    /// No time passes here, so asking is what finishes it.
    fn is_replacing(&mut self, name: &str) -> bool {
        let finish = |files: &mut State| files.durable.extend(files.later.remove_entry(name));
        let is_pending = self.0.state().image.files.later.contains_key(name);
        is_pending && self.change(finish).is_err()
    }

    fn push_all(&mut self, list: &str, records: &[Vec<u8>]) -> Result<(), DiskError> {
        self.change(|files| {
            files.lists.entry(list.into()).or_default().extend(records.iter().cloned().map(Bytes::from))
        })
    }

    fn remove(&mut self, list: &str) -> Result<(), DiskError> {
        self.change(|files| drop(files.lists.remove(list)))
    }

    fn rewrite(&mut self, list: &str, index: u64, record: &[u8]) -> Result<(), DiskError> {
        self.change(|files| {
            if let Some(old) = files.lists.get_mut(list).and_then(|records| records.get_mut(index as usize)) {
                *old = Bytes::copy_from_slice(record);
            }
        })
    }

    fn count(&mut self, list: &str) -> Result<u64, DiskError> {
        Ok(self.0.state().image.files.lists.get(list).map_or(0, |records| records.len() as u64))
    }

    fn record(&mut self, list: &str, index: u64) -> Result<Option<Vec<u8>>, DiskError> {
        let files = &self.0.state().image.files;
        Ok(files
            .lists
            .get(list)
            .and_then(|records| records.get(index as usize))
            .map(|record| record.to_vec()))
    }

    fn truncate(&mut self, list: &str, count: u64) -> Result<(), DiskError> {
        self.change(|files| files.lists.entry(list.into()).or_default().truncate(count as usize))
    }
}
