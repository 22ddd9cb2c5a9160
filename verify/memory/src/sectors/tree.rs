//! Directories and the files that they name, as the kernel has them and as the disk does.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};

use super::inode::Inode;

#[derive(Clone, Copy, PartialEq)]
pub enum Entry {
    File(u64),
    Directory,
}

/// One step, such as a rename, which reaches the disk wholly or not at all. Its names are in one directory.
type Change = Vec<(PathBuf, Option<Entry>)>;

#[derive(Clone, Default)]
pub struct Tree {
    pub names: BTreeMap<PathBuf, Entry>,
    synced_names: BTreeMap<PathBuf, Entry>,
    unsynced: Vec<Change>,
    pub inodes: BTreeMap<u64, Inode>,
    last_inode: u64,
}

fn apply(names: &mut BTreeMap<PathBuf, Entry>, change: &Change) {
    for (path, entry) in change {
        match entry {
            Some(entry) => _ = names.insert(path.clone(), *entry),
            None => names.retain(|name, _| !name.starts_with(path)),
        }
    }
}

impl Tree {
    pub fn find(&self, path: &Path) -> io::Result<Entry> {
        let root = path.parent().is_none().then_some(Entry::Directory);
        root.or(self.names.get(path).copied()).ok_or(ErrorKind::NotFound.into())
    }

    pub fn file(&self, path: &Path) -> io::Result<u64> {
        match self.find(path)? {
            Entry::File(inode) => Ok(inode),
            Entry::Directory => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn inode(&mut self, number: u64) -> &mut Inode {
        self.inodes.get_mut(&number).expect("it has a name or a handle")
    }

    pub fn change(&mut self, change: Change) -> io::Result<()> {
        change
            .iter()
            .filter_map(|(path, _)| path.parent())
            .try_for_each(|parent| self.find(parent).map(drop))?;
        apply(&mut self.names, &change);
        self.unsynced.push(change);
        Ok(())
    }

    pub fn create(&mut self, path: &Path) -> io::Result<u64> {
        self.last_inode += 1;
        self.change(vec![(path.into(), Some(Entry::File(self.last_inode)))])?;
        self.inodes.insert(self.last_inode, Inode::default());
        Ok(self.last_inode)
    }

    pub fn sync_directory(&mut self, directory: &Path) {
        for change in self.unsynced.extract_if(.., |change| change[0].0.parent() == Some(directory)) {
            apply(&mut self.synced_names, &change);
        }
        self.forget_unreachable();
    }

    fn forget_unreachable(&mut self) {
        let unsynced = self.unsynced.iter().flatten().filter_map(|(_, entry)| entry.as_ref());
        let named = inodes_of(self.synced_names.values().chain(unsynced));
        self.inodes.retain(|number, inode| inode.handles > 0 || named.contains(number));
    }

    /// A file that is deleted keeps its space while it is open.
    pub fn used_bytes(&self) -> u64 {
        let named = inodes_of(self.names.values());
        let live = self.inodes.iter().filter(|(number, inode)| inode.handles > 0 || named.contains(number));
        live.map(|(_, inode)| inode.bytes.len() as u64).sum()
    }

    /// Any of the changes to a directory since its sync may have reached the disk, whatever their order. That is
    /// harsher than the journal of ext4 or XFS.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        for change in self.unsynced.drain(..).filter(|_| random.random()) {
            apply(&mut self.synced_names, &change);
        }
        self.names.clear();
        for (path, entry) in std::mem::take(&mut self.synced_names) {
            if path.parent().is_some_and(|parent| self.find(parent).is_ok()) {
                self.names.insert(path, entry);
            }
        }
        self.synced_names = self.names.clone();
        self.forget_unreachable();
        self.inodes.values_mut().for_each(|inode| inode.lose_power(random));
    }
}

fn inodes_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> BTreeSet<u64> {
    entries.filter_map(|entry| if let Entry::File(inode) = entry { Some(*inode) } else { None }).collect()
}
