//! The steps of `scripts/node-sized` that reach into a store. Loading a full node through a cluster would take hours.

use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use countersign_disk::{Disk, Options, grafts, open_node};
use countersign_types::disk::Store;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// Encrypts every folder that the step names
    #[arg(long, env = "DISK_KEY")]
    disk_key: PathBuf,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Make a store of the rows of `bench --keys KEYS`. Each stride gives a run with one row in so many
    Build { dir: PathBuf, keys: u64, cache_bytes: usize, strides: Vec<usize> },
    /// Link some of those runs into a stopped node's store, at this place among its own
    Graft { from: PathBuf, node: PathBuf, at: usize, runs: Vec<usize> },
    /// Tell each copy of a stopped node that it is this large, so that its range is not merged
    Sizes { node: PathBuf, bytes: u64 },
}

/// As `bench --workload values` names it.
fn key(index: u64, keys: u64) -> Vec<u8> {
    format!("key:{:08x}:{index:019}", (index << 32) / keys).into()
}

fn main() -> anyhow::Result<()> {
    let Args { disk_key, step } = Args::parse();
    let disk_keys = countersign_credentials::load_disk_keys(&disk_key)?;
    let disk = |dir: PathBuf| Disk::from(dir).with_keys(disk_keys.clone());
    match step {
        Step::Build { dir, keys, cache_bytes, strides } => {
            grafts::build(&disk(dir), cache_bytes, &strides, keys, |index| key(index, keys))?
        }
        Step::Graft { from, node, at, runs } => grafts::graft(&disk(from), &disk(node), at, &runs)?,
        Step::Sizes { node, bytes } => {
            let (_wal, mut store) = open_node(disk(node), Options::default(), Arc::new(|| {}))?;
            countersign_node::pretend_sizes(&mut store, bytes)?;
            let number = store.checkpoint();
            while store.checkpointed()? < number {
                std::thread::yield_now();
            }
        }
    }
    Ok(())
}
