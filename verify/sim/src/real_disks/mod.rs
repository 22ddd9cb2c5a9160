//! In [`Mode::Sectors`](crate::Mode::Sectors), nodes keep the real log and store, encrypted, on faked sectors.
//!
//! Their background threads take turns with the simulator's, and run only while it moves time on or waits for them.

mod shadowed;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use countersign_disk::{Disk, Options, open_node};
use countersign_memory::{MemoryDisk, Turns};
use countersign_types::disk::{DiskError, Store, Wal};
use countersign_types::encryption::{DiskKey, DiskKeys};
use countersign_types::scheduler::Scheduler;
use countersign_types::{ProcessId, Role};
use rand::RngExt;
use rand::seq::IteratorRandom;

use self::shadowed::{Checkpoints, Shadowed};
use crate::Micros;
use crate::scenario::pick;
use crate::world::{Work, World};

/// One node's.
pub struct RealDisk {
    turns: Turns,
    memory_bytes: usize,
    has_news: Arc<AtomicBool>,
    checkpoints: Checkpoints,
}

impl RealDisk {
    pub fn open(
        &self,
        disk: &MemoryDisk,
        seed: u64,
    ) -> Result<(impl Wal + use<>, impl Store + use<>), DiskError> {
        let keys = DiskKeys { keys: vec![DiskKey::new([1; 32])], source: "the simulator".into() };
        let folder = Disk::on(Arc::new(disk.sectors(&self.turns, seed)), "/data".as_ref()).with_keys(keys);
        let (options, has_news) = (Options { memory_bytes: self.memory_bytes }, self.has_news.clone());
        let (wal, store) =
            open_node(folder, options, Arc::new(move || has_news.store(true, Ordering::Relaxed)))?;
        Ok((wal, Shadowed::new(store, disk, &self.checkpoints)?))
    }
}

impl World<'_> {
    pub fn use_real_disks(&mut self) {
        let turns = self.turns.insert(Turns::new(self.random.random()));
        countersign_disk::use_scheduler(Arc::new(turns.clone()));
        for process in self.processes.iter_mut().filter(|it| it.role == Role::Node) {
            process.real_disk = Some(RealDisk {
                turns: turns.clone(),
                memory_bytes: pick(&mut self.random, &[1 << 20, 16 << 20]),
                has_news: Arc::default(),
                checkpoints: Checkpoints::default(),
            });
        }
    }

    /// Lets the disks' threads work for the time that has just passed.
    pub fn run_real_disks(&mut self, passed: Micros) {
        let Some(turns) = self.turns.as_ref().filter(|_| passed > 0) else { return };
        turns.sleep(Duration::from_micros(passed));
        for id in self.scenario.with_role(Role::Node) {
            if self
                .process(id)
                .real_disk
                .as_ref()
                .is_some_and(|it| it.has_news.swap(false, Ordering::Relaxed))
            {
                self.schedule_within(0, id, Work::Woken);
            }
        }
    }

    /// In any file of the log or the store. The node must be down.
    pub fn flip_a_bit(&mut self, node: ProcessId) {
        let process = &self.processes[usize::from(node.0)];
        let real = process.real_disk.as_ref().expect("the mode has real disks");
        let sectors = process.disk.sectors(&real.turns, 0);
        let files = sectors.files().into_iter().filter(|(_, bytes)| !bytes.is_empty());
        let Some((path, bytes)) = files.choose(&mut self.random) else { return };
        real.checkpoints.expect_damage();
        // Most of a segment of the log has never been written.
        let bits = 8 * bytes.len().min(pick(&mut self.random, &[1 << 16, usize::MAX])) as u64;
        let bit = self.random.random_range(0..bits);
        sectors.flip_bit(&path, bit);
        self.note("wound: flipped bit", format_args!("{}: {bit} of {}", node.0, path.display()));
    }
}
