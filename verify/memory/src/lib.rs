//! A deterministic disk in memory, for the simulator and for unit tests.
//!
//! A test keeps a [`MemoryDisk`] and gives its [`wal`](MemoryDisk::wal), [`store`](MemoryDisk::store) and
//! [`files`](MemoryDisk::files) to the process under test. Work that a real disk does in the background
//! stays pending until the test completes it. To restart the process, drop it, call
//! [`crash`](MemoryDisk::crash), and hand out the three parts again.
//!
//! That takes the place of the real log and store. [`Sectors`] and [`Turns`] go beneath those instead, and a disk
//! [has sectors](MemoryDisk::sectors) that share its crashes, hangs and backups.

mod files;
mod folder;
mod page;
mod sectors;
mod store;
mod turns;
mod wal;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use countersign_types::disk::{DiskError, Progress, Space, Store};
use countersign_types::folder::{Part, Stamp};
use countersign_types::{Bytes, Span};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

pub use files::MemoryFiles;
pub use page::MemoryPage;
pub use sectors::{Conditions, Crash, Sectors};
pub use store::{MemoryStore, Work};
pub use turns::Turns;
pub use wal::MemoryWal;

/// A handle to one process's disk. Clones share it.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// A copy of a whole disk, as a backup would take it.
#[derive(Clone, Default)]
pub struct Image {
    wal: wal::State,
    store: store::State,
    files: files::State,
    stamps: BTreeMap<Part, Stamp>,
    sectors: Option<Sectors>,
}

impl Image {
    /// A clone would share the sectors.
    fn duplicate(&self) -> Self {
        Self { sectors: self.sectors.as_ref().map(Sectors::duplicate), ..self.clone() }
    }
}

#[derive(Default)]
struct State {
    image: Image,
    page: Option<Progress>,
    jottings: Vec<u8>,
    has_lost_power: bool,
    reading: store::Reading,
    checkpoint_bytes: usize,
    hung: bool,
    is_store_hung: bool,
    /// A checkpoint that is only slow is taken to make progress all the time.
    written: u64,
    full: bool,
    has_bad_sector: bool,
    capacity_bytes: Option<u64>,
    cold: bool,
    keeps_log: bool,
    fail_next_sync: bool,
    failed: bool,
}

impl State {
    fn check(&self) -> Result<(), DiskError> {
        if self.failed { Err(DiskError::Failed("injected sync failure".into())) } else { Ok(()) }
    }

    /// Every sync goes through here, so that an injected failure strikes whichever comes first.
    fn sync(&mut self) -> Result<(), DiskError> {
        self.failed |= std::mem::take(&mut self.fail_next_sync);
        self.check()
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(64 << 10)
    }
}

impl MemoryDisk {
    /// An empty disk, whose store wants a checkpoint after every `checkpoint_bytes` of puts.
    pub fn new(checkpoint_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State { checkpoint_bytes, ..State::default() })))
    }

    pub fn wal(&self) -> MemoryWal {
        MemoryWal(self.clone())
    }

    pub fn store(&self) -> MemoryStore {
        MemoryStore(self.clone(), Vec::new())
    }

    pub fn files(&self) -> MemoryFiles {
        MemoryFiles(self.clone())
    }

    pub fn page(&self) -> MemoryPage {
        MemoryPage(self.clone())
    }

    /// For a process that keeps a real log and store. They are empty at the first call, and after a [wipe](Self::wipe).
    pub fn sectors(&self, turns: &Turns, seed: u64) -> Sectors {
        let State { image, cold, has_lost_power, .. } = &mut *self.state();
        let sectors = image.sectors.get_or_insert_with(|| Sectors::new(turns, seed));
        if std::mem::take(has_lost_power) {
            sectors.restart(Crash::OfPower);
        }
        // Opening them waits for syncs, so nothing could end a hang.
        sectors.alter(|it| (it.is_cold, it.is_hung) = (*cold, false));
        sectors.clone()
    }

    fn beneath(&self, act: impl FnOnce(&Sectors)) {
        if let Some(sectors) = &self.state().image.sectors {
            act(sectors);
        }
    }

    /// Nothing more reaches the sectors until the [crash](Self::crash). Otherwise dropping a real log would sync it.
    pub fn halt(&self) {
        self.beneath(|sectors| sectors.crash_after(0));
    }

    pub fn is_hung(&self) -> bool {
        self.state().hung
    }

    /// The machine restarts, which clears its page. The process must be down.
    pub fn reboot(&self) {
        let mut state = self.state();
        (state.page, state.jottings, state.has_lost_power) = (None, Vec::new(), true);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether submitted log records wait for [`complete_sync`](Self::complete_sync).
    pub fn sync_pending(&self) -> bool {
        self.state().image.wal.pending()
    }

    /// Whether a checkpoint waits for [`complete_checkpoint`](Self::complete_checkpoint).
    pub fn checkpoint_pending(&self) -> bool {
        self.state().image.store.pending()
    }

    /// Leaves the records that are submitted from now on to the sync after the next.
    pub fn begin_sync(&self) {
        self.state().image.wal.begin();
    }

    /// Makes the submitted log records durable. Returns whether a real disk would now wake its process.
    pub fn complete_sync(&self) -> bool {
        self.complete(|image| image.wal.pending(), |image| image.wal.complete())
    }

    /// Makes the started checkpoint durable. Returns whether a real disk would now wake its process.
    pub fn complete_checkpoint(&self) -> bool {
        let is_hung = self.state().is_store_hung;
        !is_hung && self.complete(|image| image.store.pending(), |image| image.store.complete())
    }

    /// Takes a checkpoint of the store at once, whatever is wrong with the disk.
    pub fn settle_store(&self) {
        self.store().checkpoint();
        self.state().image.store.complete();
    }

    /// How many background reads wait for [`complete_read`](Self::complete_read).
    pub fn reads_pending(&self) -> usize {
        self.state().reading.running.len()
    }

    /// Ends one background read, counted from the oldest. Returns whether a real disk would now wake its process.
    pub fn complete_read(&self, position: usize) -> bool {
        let State { reading, hung, .. } = &mut *self.state();
        let ends = !*hung && position < reading.running.len();
        if ends {
            reading.finished.push(reading.running.remove(position));
            reading.progress += 1;
        }
        ends
    }

    /// What the process has done on its own thread since the last call.
    pub fn take_work(&self) -> Work {
        std::mem::take(&mut self.state().reading.work)
    }

    /// Forgets the deleted keys, as a merge of all the runs would.
    pub fn compact(&self) {
        self.state().image.store.drop_tombstones();
    }

    /// Makes the files that were replaced in the background durable.
    pub fn complete_files(&self) {
        let mut state = self.state();
        if !state.hung {
            state.image.files.complete();
        }
    }

    /// Completes all background work. Returns whether a real disk would now wake its process.
    pub fn complete_all(&self) -> bool {
        self.complete_files();
        let read = (0..self.reads_pending()).filter(|_| self.complete_read(0)).count() > 0;
        read | self.complete_sync() | self.complete_checkpoint()
    }

    fn complete(&self, pending: fn(&Image) -> bool, finish: fn(&mut Image)) -> bool {
        let mut state = self.state();
        if state.hung || state.failed || !pending(&state.image) {
            return false;
        }
        if state.sync().is_ok() {
            finish(&mut state.image);
        }
        true
    }

    /// Cuts the power. The seed decides how much of the pending work had reached the disk. A hang or a
    /// failed sync ends here, and damage is salvaged, as opening a real disk would.
    pub fn crash(&self, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut state = self.state();
        state.image.wal.crash(&mut random);
        state.image.store.crash(&mut random);
        state.image.files.crash(&mut random);
        let crash = if std::mem::take(&mut state.has_lost_power) { Crash::OfPower } else { Crash::OfProcess };
        if let Some(sectors) = &state.image.sectors {
            sectors.restart(crash);
            sectors.alter(|it| it.fails_next_sync = false);
        }
        state.reading = store::Reading::default();
        (state.hung, state.failed, state.fail_next_sync) = (false, false, false);
    }

    pub fn image(&self) -> Image {
        self.state().image.duplicate()
    }

    /// Puts an image back, as if the power had been cut when it was taken. The process must be down.
    pub fn restore(&self, image: &Image) {
        self.state().image = image.duplicate();
        self.state().has_lost_power = true;
        self.crash(0);
    }

    /// The same, for the store alone.
    pub fn restore_store(&self, image: &Image) {
        self.restore(&Image { store: image.store.clone(), ..self.image() });
    }

    /// The log keeps what it is told to release, as a real one does until a segment is full.
    pub fn keep_released_log(&self) {
        self.state().keeps_log = true;
    }

    /// Checkpoints hang, while the log and reads go on.
    pub fn set_store_hung(&self, is_hung: bool) {
        self.state().is_store_hung = is_hung;
    }

    pub fn set_checkpoint_bytes(&self, bytes: usize) {
        self.state().checkpoint_bytes = bytes;
    }

    /// Swaps in an empty disk. The process must be down.
    pub fn wipe(&self) {
        self.restore(&Image::default());
    }

    /// Fails the next sync of any kind, and everything after it until a crash.
    pub fn fail_next_sync(&self) {
        self.state().fail_next_sync = true;
        self.beneath(|sectors| sectors.alter(|it| it.fails_next_sync = true));
    }

    /// While hung, no background work completes.
    pub fn set_hung(&self, hung: bool) {
        self.state().hung = hung;
        self.beneath(|sectors| sectors.alter(|it| it.is_hung = hung));
    }

    /// The store only says so. Every read still succeeds.
    pub fn set_bad_sector(&self, has_bad_sector: bool) {
        self.state().has_bad_sector = has_bad_sector;
    }

    /// While full, the store says that it is nearly full. Writes still succeed, as in the real reserve.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// The store says that it is nearly full while its rows take over three quarters of this.
    pub fn set_capacity(&self, bytes: u64) {
        self.state().capacity_bytes = Some(bytes);
    }

    /// While cold, a row is in memory only if it is newer than the last checkpoint, or a job has read it.
    pub fn set_cold(&self, cold: bool) {
        self.state().cold = cold;
    }

    /// Lookups of a client's key find this value until the key is written again. Scans still find the true one.
    pub fn misread(&self, key: Bytes, value: Option<Bytes>) {
        self.state().image.store.misread.insert((Space::Data, key), value);
    }

    /// Makes reads within a span fail. The next crash empties the span, and the store reports it as lost.
    pub fn damage_span(&self, space: Space, span: Span) {
        self.state().image.store.damage(space, span);
    }

    /// Damages one synced log record, picked by the seed. Returns whether there was one.
    pub fn damage_wal(&self, seed: u64) -> bool {
        self.state().image.wal.damage(&mut Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// Changes log records in a way that their checksums do not show.
    pub fn alter_records(&self, alter: impl FnMut(&mut [u8])) {
        self.state().image.wal.alter(alter);
    }

    /// What reads of a space would see now.
    pub fn contents(&self, space: Space) -> BTreeMap<Bytes, Bytes> {
        without_tombstones(&self.state().image.store.live[space as usize])
    }

    pub fn contents_within(&self, space: Space, span: &Span) -> BTreeMap<Bytes, Bytes> {
        self.state().image.store.rows(space, span).map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// A hash of those contents, which is cheap to ask for again. It fails where a scan would.
    pub fn fingerprint(&self, space: Space, span: &Span) -> Result<u64, DiskError> {
        self.state().image.store.fingerprint(space, span)
    }

    /// What a space held at the last durable checkpoint.
    pub fn durable_contents(&self, space: Space) -> BTreeMap<Bytes, Bytes> {
        without_tombstones(&self.state().image.store.durable[space as usize])
    }

    /// The synced log records that have not been released, oldest first.
    pub fn durable_records(&self) -> Vec<Bytes> {
        self.state().image.wal.durable_records()
    }
}

fn without_tombstones(rows: &BTreeMap<Bytes, Option<Bytes>>) -> BTreeMap<Bytes, Bytes> {
    rows.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
}
