//! A process that logs, applies, checkpoints and keeps small files as the roles do, on faked sectors under one seed.
//!
//! It remembers what it has been told is durable, and checks that at every start.

use countersign_memory::{Crash, Sectors, Turns};
use countersign_types::codec;
use countersign_types::disk::{Files, Lsn, Pressure};
use countersign_types::scheduler::Scheduler;
use rand::RngExt;

use super::*;
use crate::DirFiles;

/// Every key, value, record and small file holds this.
pub const SECRET: &str = "DE8937040044";
pub const DIR: &str = "/data";
const KEYS: u64 = 1499;
const LISTS: [&str; 2] = ["log", "log-9"];
/// A call that waits for space gives up after this long, as when its process is stopped.
const PATIENCE: Duration = Duration::from_secs(3);

fn text(number: u64) -> Vec<u8> {
    format!("{SECRET}-{number:08}").into()
}

/// The count of writes alone says what every key must hold.
fn effect(number: u64) -> (Bytes, Option<Bytes>) {
    (text(number * 37 % KEYS).into(), (!number.is_multiple_of(5)).then(|| text(number).repeat(5).into()))
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Small {
    vote: Option<Vec<u8>>,
    lists: [Vec<Vec<u8>>; 2],
}

#[derive(Clone)]
pub struct Machine {
    pub sectors: Sectors,
    pub turns: Turns,
    pub random: Random,
    /// The numbers of its disk keys.
    pub keys: Vec<u8>,
    acknowledged: u64,
    /// Before and after the call that was last begun. They differ if it failed.
    small: [Small; 2],
}

pub struct Process {
    pub wal: DirWal,
    pub store: DirStore,
    pub files: DirFiles,
    count: u64,
    /// The checkpoint that was last begun, and the end of the log then.
    checkpoint: (u64, Lsn),
}

impl Machine {
    pub fn new(seed: u64, keys: &[u8]) -> Self {
        let turns = Turns::new(seed);
        crate::use_scheduler(Arc::new(turns.clone()));
        let (sectors, random) = (Sectors::new(&turns, seed), seeded(seed));
        Self { sectors, turns, random, keys: keys.into(), acknowledged: 0, small: Default::default() }
    }

    /// The same disk and memory of it, going on under another seed.
    pub fn fork(&self, seed: u64, keys: &[u8]) -> Self {
        let Self { turns, random, keys, .. } = Self::new(seed, keys);
        Self { sectors: self.sectors.copy(&turns, seed), turns, random, keys, ..self.clone() }
    }

    pub fn disk(&self) -> Disk {
        Disk::on(Arc::new(self.sectors.clone()), DIR.as_ref()).with_keys(disk_keys(&self.keys))
    }

    /// Panics if anything is lost or reported as damaged.
    pub fn start(&mut self) -> Result<Process, DiskError> {
        let disk = self.disk();
        let (mut wal, mut store) = open_small(disk.clone())?;
        assert_eq!(store.take_damage(), []);
        let saved = store.get(Space::Meta, b"count")?;
        let (mut count, from): (u64, Lsn) = saved.map_or((0, 0), |saved| codec::decode(&saved).unwrap());
        let latest = (count.saturating_sub(KEYS)..count).map(effect).filter_map(|(key, it)| Some((key, it?)));
        assert!(contents(&mut store, Space::Data)? == latest.collect(), "the checkpoint at {count} differs");
        let is_intact = wal.replay(from, &mut |record| {
            assert_eq!(record, text(count).repeat(7));
            let (key, value) = effect(count);
            store.put(Space::Data, key, value);
            count += 1;
        })?;
        assert!(is_intact && count >= self.acknowledged, "{is_intact}, {count} of {}", self.acknowledged);

        let (turns, waiting_since) = (self.turns.clone(), std::sync::OnceLock::new());
        let is_out_of_patience = move || turns.now() - *waiting_since.get_or_init(|| turns.now()) > PATIENCE;
        let mut files = DirFiles::open(disk)?.give_up_when(is_out_of_patience);
        let mut found = Small { vote: files.read("vote")?, ..Small::default() };
        for (list, records) in LISTS.into_iter().zip(&mut found.lists) {
            (0..files.count(list)?).try_for_each(|at| files.record(list, at).map(|it| records.extend(it)))?;
        }
        assert!(self.small.contains(&found), "{found:?}");
        self.small = [found.clone(), found];
        Ok(Process { wal, store, files, count, checkpoint: (0, from) })
    }

    /// Makes some writes of each kind, and waits a while for them.
    pub fn work(&mut self, process: &mut Process, writes: u64) -> Result<(), DiskError> {
        let Process { wal, store, files, count, checkpoint } = process;
        for _ in 0..writes {
            wal.append(&text(*count).repeat(7));
            let (key, value) = effect(*count);
            store.put(Space::Data, key, value);
            *count += 1;
        }
        if store.checkpointed()? == checkpoint.0 {
            wal.release(checkpoint.1);
            if store.pressure() > Pressure::Low {
                store.put(Space::Meta, "count".into(), Some(codec::encode(&(*count, wal.end())).into()));
                *checkpoint = (store.checkpoint(), wal.end());
            }
        }
        wal.submit();
        self.change_small_files(files)?;
        self.turns.sleep(Duration::from_millis(self.random.random_range(0..20)));
        if wal.synced()? == wal.end() {
            self.acknowledged = *count;
        }
        Ok(())
    }

    fn change_small_files(&mut self, files: &mut DirFiles) -> Result<(), DiskError> {
        let (at, new) =
            (self.random.random_range(0..LISTS.len()), text(self.random.random_range(0..1 << 20)));
        let (Small { vote, lists }, list) = (&mut self.small[1], LISTS[at]);
        let (records, kind) = (&mut lists[at], self.random.random_range(0..40));
        let index = self.random.random_range(0..records.len().max(1));
        match kind {
            0..4 => files.replace("vote", vote.insert(new))?,
            4..8 => files.replace_later("map", new),
            8..11 if !records.is_empty() => {
                records[index] = new;
                files.rewrite(list, index as u64, &records[index])?;
            }
            11..13 => {
                records.pop();
                files.truncate(list, records.len() as u64)?;
            }
            13 if at == 1 => {
                records.clear();
                files.remove(list)?;
            }
            _ => files.push(list, records.push_mut(new))?,
        }
        self.small[0] = self.small[1].clone();
        Ok(())
    }

    /// Starts the process, and has it work until the crash that comes after this many changes to the disk.
    pub fn crash_after(&mut self, changes: u64) {
        self.sectors.crash_after(changes);
        let error = self.start().and_then(|mut process| -> Result<(), _> {
            loop {
                self.work(&mut process, 40)?;
            }
        });
        assert!(self.sectors.has_crashed() && matches!(error, Err(DiskError::Failed(_))), "{error:?}");
        self.sectors.restart(if self.random.random_bool(0.7) { Crash::OfPower } else { Crash::OfProcess });
    }

    /// The files that show these bytes in their names or their contents.
    pub fn grep(&self, bytes: &[u8]) -> Vec<PathBuf> {
        let holds = |all: &[u8]| memchr::memmem::find(all, bytes).is_some();
        let files = self.sectors.files().into_iter();
        files
            .filter(|(path, file)| holds(path.as_os_str().as_encoded_bytes()) || holds(file))
            .map(|it| it.0)
            .collect()
    }
}

#[test]
fn no_crash_loses_what_was_acknowledged_and_a_seed_decides_everything() {
    let run = |seed: u64| {
        let mut machine = Machine::new(seed, &[1][..seed as usize % 2]);
        for _ in 0..8 {
            let changes = machine.random.random_range(0..600);
            machine.crash_after(changes);
        }
        machine.start().unwrap();
        (machine.acknowledged, machine.sectors.history())
    };
    let runs: Vec<_> = (0..seeds(12)).map(run).collect();
    assert!(runs.iter().all(|(acknowledged, _)| *acknowledged > 1000), "{runs:?}");
    assert!(runs[..3] == [0, 1, 2].map(run) && runs[0].1 != runs[2].1);
}

/// `COUNTERSIGN_SEEDS` asks for a longer search.
pub fn seeds(usual: u64) -> u64 {
    std::env::var("COUNTERSIGN_SEEDS").map_or(usual, |count| count.parse().unwrap())
}
