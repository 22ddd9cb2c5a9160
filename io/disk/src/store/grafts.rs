//! Makes tables without a node, and links them into stopped nodes, to measure full ones. No program is built with this.

use std::sync::Arc;
use std::{fs, io, thread};

use countersign_types::disk::Space;

use super::FOLDER;
use super::manifest::{Listed, Manifest};
use super::run::RunWriter;
use super::table::{Tables, file_name};
use crate::Disk;
use crate::folder::Folder;
use crate::limits::TABLE_MAX_BYTES;

/// Above any id that a young node has given to a table of its own.
const FIRST_ID: u64 = 1_000_000;
const VALUE: [u8; 256] = [0; 256];

fn open(disk: &Disk) -> io::Result<Arc<Folder>> {
    Folder::open(disk, FOLDER, |_| Ok(())).map(Arc::new).map_err(io::Error::other)
}

/// Writes a run for each stride, oldest first, with one in so many of the `rows`. Their keys must ascend.
pub fn build(
    disk: &Disk,
    cache_bytes: usize,
    strides: &[usize],
    rows: u64,
    key: impl Fn(u64) -> Vec<u8> + Sync,
) -> io::Result<()> {
    let (tables, threads) =
        (Tables::new(open(disk)?, cache_bytes)?, thread::available_parallelism()?.get() as u64);
    tables.claim(FIRST_ID);
    tables
        .stored_bytes
        .store(rows * (key(0).len() + VALUE.len()) as u64, std::sync::atomic::Ordering::Relaxed);
    let write_part = |stride: usize, part: u64| -> io::Result<Vec<Listed>> {
        let mut writer = RunWriter::new(&tables, Space::Data, TABLE_MAX_BYTES as u64);
        writer.is_copied = true;
        for index in (rows * part / threads..rows * (part + 1) / threads).step_by(stride) {
            writer.add((&key(index), Some(&VALUE)))?;
        }
        Ok(writer.keep()?.0.iter().map(Listed::from).collect())
    };
    let mut manifest = Manifest::default();
    for &stride in strides {
        let parts = thread::scope(|scope| {
            let parts =
                Vec::from_iter((0..threads).map(|part| scope.spawn(move || write_part(stride, part))));
            parts
                .into_iter()
                .map(|part| part.join().expect("no writer panics"))
                .collect::<io::Result<Vec<_>>>()
        })?;
        manifest.spaces[Space::Data as usize].push(parts.concat());
    }
    manifest.write(&tables.folder)
}

/// Links some runs of one store into another, before the run `at`.
pub fn graft(from: &Disk, to: &Disk, at: usize, runs: &[usize]) -> io::Result<()> {
    let (from, to) = (open(from)?, open(to)?);
    let (source, mut manifest) = (Manifest::read(&from)?, Manifest::read(&to)?);
    let runs = Vec::from_iter(runs.iter().map(|&run| source.spaces[Space::Data as usize][run].clone()));
    for name in runs.iter().flatten().map(|listed| file_name(listed.facts.id)) {
        fs::hard_link(from.path(&name), to.path(&name))?;
    }
    manifest.spaces[Space::Data as usize].splice(at..at, runs);
    manifest.write(&to)
}
