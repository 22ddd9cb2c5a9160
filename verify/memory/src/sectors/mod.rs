//! A [`FileSystem`] in memory, beneath the real log and store, whose sectors tear, go bad and run out.
//!
//! Under [`Turns`] a seed decides all that happens. Each change lets other tasks run first, and each sync takes time.
//! To crash a process, call [`Sectors::crash_after`], drop what it had open, and call [`Sectors::restart`].

mod inode;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use countersign_types::Hash;
use countersign_types::file_system::*;
use countersign_types::scheduler::Scheduler;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Turns;
use tree::{Entry, Tree};

const EIO: i32 = 5;
const SYNC_MICROS: std::ops::Range<u64> = 100..2000;
const HANG_POLL: Duration = Duration::from_millis(10);

/// A handle to one machine's disk. Clones share it.
#[derive(Clone)]
pub struct Sectors {
    state: Arc<Mutex<State>>,
    turns: Turns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The kernel keeps all that was written.
    OfProcess,
    /// What was not synced may be lost or torn.
    OfPower,
}

/// What is wrong with a disk for now.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub capacity_bytes: u64,
    /// Syncs wait.
    pub is_hung: bool,
    pub fails_next_sync: bool,
    /// Nothing is in the page cache.
    pub is_cold: bool,
}

#[derive(Clone)]
struct State {
    tree: Tree,
    random: Xoshiro256PlusPlus,
    conditions: Conditions,
    locked: BTreeSet<PathBuf>,
    changes: u64,
    /// Once there have been this many changes, every call fails.
    crashes_at: Option<u64>,
    history: Hash,
}

impl State {
    fn has_crashed(&self) -> bool {
        self.crashes_at.is_some_and(|at| self.changes >= at)
    }

    fn free_bytes(&self) -> u64 {
        self.conditions.capacity_bytes.saturating_sub(self.tree.used_bytes())
    }
}

impl Sectors {
    pub fn new(turns: &Turns, seed: u64) -> Self {
        let state = State {
            tree: Tree::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            conditions: Conditions {
                capacity_bytes: 1 << 40,
                is_hung: false,
                fails_next_sync: false,
                is_cold: false,
            },
            locked: BTreeSet::new(),
            changes: 0,
            crashes_at: None,
            history: Hash::default(),
        };
        Self { state: Arc::new(Mutex::new(state)), turns: turns.clone() }
    }

    /// Another disk with the same contents. Nothing may be open on this one.
    pub fn copy(&self, turns: &Turns, seed: u64) -> Self {
        let copy = Self::new(turns, seed);
        copy.state().tree = self.state().tree.clone();
        copy
    }

    pub(crate) fn duplicate(&self) -> Self {
        let seed = self.state().changes;
        self.copy(&self.turns, seed)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn alter(&self, alter: impl FnOnce(&mut Conditions)) {
        alter(&mut self.state().conditions);
    }

    /// Lets this many more writes, syncs and changes of names through, and then fails every call.
    pub fn crash_after(&self, changes: u64) {
        let mut state = self.state();
        state.crashes_at = Some(state.changes + changes);
    }

    pub fn has_crashed(&self) -> bool {
        self.state().has_crashed()
    }

    pub fn restart(&self, after: Crash) {
        let state = &mut *self.state();
        state.crashes_at = None;
        if after == Crash::OfPower {
            state.tree.lose_power(&mut state.random);
        }
    }

    /// Reads of the sector at this offset get an I/O error until it is written.
    pub fn spoil_sector(&self, path: &Path, offset: u64) {
        self.with_inode(path, |inode| inode.spoil(offset as usize));
    }

    pub fn flip_bit(&self, path: &Path, bit: u64) {
        self.with_inode(path, |inode| inode.bytes[bit as usize / 8] ^= 1 << (bit % 8));
    }

    fn with_inode(&self, path: &Path, act: impl FnOnce(&mut inode::Inode)) {
        let tree = &mut self.state().tree;
        act(tree.inode(tree.file(path).expect("the file exists")));
    }

    pub fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let tree = &self.state().tree;
        let read = |path: &PathBuf| Some((path.clone(), tree.inodes[&tree.file(path).ok()?].bytes.clone()));
        tree.names.keys().filter_map(read).collect()
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().tree.used_bytes()
    }

    /// How many changes there have been, and a hash of their kinds, sizes and tasks. Two runs of one seed agree on it.
    pub fn history(&self) -> (u64, Hash) {
        let state = self.state();
        (state.changes, state.history)
    }

    fn begin_read(&self) -> io::Result<MutexGuard<'_, State>> {
        Some(self.state())
            .filter(|state| !state.has_crashed())
            .ok_or_else(|| io::Error::other("it has crashed"))
    }

    fn begin_change(&self, kind: &str, size: u64) -> io::Result<MutexGuard<'_, State>> {
        self.turns.sleep(Duration::ZERO);
        let mut state = self.begin_read()?;
        state.changes += 1;
        state.history = Hash::of("change", &(state.history, kind, size, self.turns.current().0));
        Ok(state)
    }
}

impl FileSystem for Sectors {
    fn open(&self, path: &Path, access: Access) -> io::Result<File> {
        let may_create = matches!(access, Access::Create | Access::Update);
        let tree = &mut if may_create { self.begin_change("open", 0) } else { self.begin_read() }?.tree;
        let entry = match tree.find(path) {
            Err(_) if may_create => Entry::File(tree.create(path)?),
            found => found?,
        };
        if let Entry::File(number) = entry {
            let inode = tree.inode(number);
            inode.handles += 1;
            if access == Access::Create {
                inode.set_length(0);
            }
        }
        Ok(Box::new(Handle {
            disk: self.clone(),
            path: path.into(),
            entry,
            appended: 0.into(),
            has_lock: false,
        }))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, Access::Read)?;
        let mut bytes = vec![0; file.length()? as usize];
        file.read_at(&mut bytes, 0, Caching::Usual).map(|()| bytes)
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        let tree = &self.begin_read()?.tree;
        let Entry::File(inode) = tree.find(path)? else {
            return Ok(Metadata { is_file: false, bytes: 0, inode: 0, links: 1 });
        };
        let links = tree.names.values().filter(|entry| **entry == Entry::File(inode)).count() as u64;
        Ok(Metadata { is_file: true, bytes: tree.inodes[&inode].bytes.len() as u64, inode, links })
    }

    fn names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let tree = &self.begin_read()?.tree;
        let inside = tree.names.keys().filter(|path| path.parent() == Some(directory));
        tree.find(directory).map(|_| inside.filter_map(|it| Some(it.file_name()?.to_str()?.into())).collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        assert_eq!(from.parent(), to.parent(), "only renames within a directory are faked");
        let tree = &mut self.begin_change("rename", 0)?.tree;
        tree.change(vec![(from.into(), None), (to.into(), Some(Entry::File(tree.file(from)?)))])
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let tree = &mut self.begin_change("link", 0)?.tree;
        if tree.find(to).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        tree.change(vec![(to.into(), Some(Entry::File(tree.file(from)?)))])
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.begin_change("remove", 0)?.tree;
        tree.file(path).and_then(|_| tree.change(vec![(path.into(), None)]))
    }

    fn make_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_change("make", 0)?.tree.change(vec![(path.into(), Some(Entry::Directory))])
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.begin_change("remove", 0)?.tree;
        tree.find(path).and_then(|_| tree.change(vec![(path.into(), None)]))
    }

    fn capacity(&self, _: &Path) -> io::Result<Capacity> {
        let state = self.begin_read()?;
        Ok(Capacity { total_bytes: state.conditions.capacity_bytes, free_bytes: state.free_bytes() })
    }
}

struct Handle {
    disk: Sectors,
    path: PathBuf,
    entry: Entry,
    appended: AtomicU64,
    has_lock: bool,
}

impl Handle {
    fn number(&self) -> io::Result<u64> {
        if let Entry::File(number) = self.entry { Ok(number) } else { Err(ErrorKind::IsADirectory.into()) }
    }
}

impl OpenFile for Handle {
    fn read_at(&self, bytes: &mut [u8], offset: u64, caching: Caching) -> io::Result<()> {
        let (mut state, range) = (self.disk.begin_read()?, offset as usize..offset as usize + bytes.len());
        if caching == Caching::OnlyIfWarm && state.conditions.is_cold {
            return Err(ErrorKind::WouldBlock.into());
        }
        let inode = state.tree.inode(self.number()?);
        if inode.has_bad_sector(range.clone()) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        bytes.copy_from_slice(inode.bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// On a full disk it writes what fits, and fails.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.begin_change("write", bytes.len() as u64)?;
        let (free_bytes, inode) = (state.free_bytes(), state.tree.inode(self.number()?));
        let fits =
            (inode.bytes.len() as u64 + free_bytes).saturating_sub(offset).min(bytes.len() as u64) as usize;
        if fits > 0 {
            inode.write(&bytes[..fits], offset as usize);
        }
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(bytes, self.appended.fetch_add(bytes.len() as u64, Ordering::Relaxed))
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.disk.begin_read()?.tree.inode(self.number()?).bytes.len() as u64)
    }

    fn set_length(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.disk.begin_change("resize", bytes)?;
        let (free_bytes, inode) = (state.free_bytes(), state.tree.inode(self.number()?));
        if bytes > inode.bytes.len() as u64 + free_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        inode.set_length(bytes as usize);
        Ok(())
    }

    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.set_length(self.length()?.max(offset + bytes))
    }

    fn sync(&self) -> io::Result<()> {
        let micros = self.disk.state().random.random_range(SYNC_MICROS);
        self.disk.turns.sleep(Duration::from_micros(micros));
        while self.disk.begin_read()?.conditions.is_hung {
            self.disk.turns.sleep(HANG_POLL);
        }
        let mut state = self.disk.begin_change("sync", 0)?;
        if std::mem::take(&mut state.conditions.fails_next_sync) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        match self.entry {
            Entry::File(number) => state.tree.inode(number).sync(),
            Entry::Directory => state.tree.sync_directory(&self.path),
        }
        Ok(())
    }

    fn try_lock(&mut self) -> io::Result<bool> {
        self.has_lock |= self.disk.begin_read()?.locked.insert(self.path.clone());
        Ok(self.has_lock)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let mut state = self.disk.state();
        if self.has_lock {
            state.locked.remove(&self.path);
        }
        if let Entry::File(number) = self.entry {
            state.tree.inode(number).handles -= 1;
        }
    }
}
