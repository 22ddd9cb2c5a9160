//! The test's side of the file through which `shim.c` is told what to break.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use countersign_testkit::Cluster;
use tempfile::TempDir;

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const SLOTS: usize = 64;
const SLOT_BYTES: usize = 512;

/// In the order of `struct slot`. Each takes eight bytes, but for the last.
#[derive(Clone, Copy)]
pub enum Field {
    Pid,
    Disk,
    DateOffsetSeconds,
    DeafTo,
    Hits,
    FarFrom,
    DelayMicros,
    DataDir,
}

/// In the order of `enum disk`.
#[derive(Clone, Copy)]
pub enum Disk {
    Sound,
    Slow,
    Hung,
    Full,
    FailsOneSync,
    TearsAWrite,
}

pub struct Board {
    file: File,
    folder: TempDir,
}

impl Board {
    pub fn create() -> Self {
        let folder = TempDir::with_prefix("countersign-board-").expect("a temporary folder can be made");
        fs::write(folder.path().join("shim.so"), SHIM).expect("the shim can be written");
        Self { file: File::create_new(folder.path().join("board")).expect("the board can be made"), folder }
    }

    /// What a process needs to obey this board.
    pub fn environment(&self) -> [(OsString, OsString); 2] {
        [("LD_PRELOAD", "shim.so"), ("COUNTERSIGN_FAULT_BOARD", "board")]
            .map(|(name, file)| (name.into(), self.folder.path().join(file).into()))
    }

    /// While this file exists, look-ups of the name are in that state: `hangs` or `fails`.
    pub fn name_mark(&self, name: &str, state: &str) -> PathBuf {
        self.folder.path().join(format!("board.{state}.{name}"))
    }

    pub fn enroll(&self, slot: usize, pid: u32, data_dir: &Path) {
        let path = data_dir.canonicalize().unwrap_or_else(|_| data_dir.into());
        let path = path.as_os_str().as_bytes();
        assert!(
            offset(slot, Field::DataDir) + (path.len() as u64) < offset(slot, Field::Pid) + SLOT_BYTES as u64
        );
        self.file.write_all_at(path, offset(slot, Field::DataDir)).expect("the board can be written");
        self.set(slot, Field::Pid, pid.into());
    }

    /// Lists the cluster's processes, and makes a round trip between any two of its sites take this long.
    pub fn set_sites_apart(&self, cluster: &Cluster, round_trip: Duration) {
        for (slot, member) in cluster.members().iter().enumerate() {
            let far = cluster.members().iter().enumerate().filter(|(_, other)| other.site != member.site);
            self.enroll(slot, cluster.pid(&member.name), &member.data_dir);
            self.set(slot, Field::DelayMicros, round_trip.as_micros() as i64 / 2);
            self.set(slot, Field::FarFrom, far.fold(0, |mask, (slot, _)| mask | 1 << slot));
        }
    }

    pub fn set(&self, slot: usize, field: Field, value: i64) {
        self.file.write_all_at(&value.to_ne_bytes(), offset(slot, field)).expect("the board can be written");
    }

    pub fn get(&self, slot: usize, field: Field) -> i64 {
        let mut bytes = [0; 8];
        self.file.read_exact_at(&mut bytes, offset(slot, field)).expect("the board can be read");
        i64::from_ne_bytes(bytes)
    }
}

fn offset(slot: usize, field: Field) -> u64 {
    assert!(slot < SLOTS, "the board holds {SLOTS} processes");
    (slot * SLOT_BYTES + field as usize * 8) as u64
}
