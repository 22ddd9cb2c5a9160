//! `countersign node`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use countersign_chain::Start;
use countersign_credentials::Credentials;
use countersign_disk::{Disk, FilePage, Wake};
use countersign_net::{Network, now};
use countersign_node::{Disks, Node, OpenError};
use countersign_types::disk::{DiskError, RunPage};
use countersign_types::{Machine, Role};

use super::ListenerArgs;
use super::machine;
use super::memory::{self, Shares};
use super::readiness::{Readiness, STARTING, STOPPING};
use super::retirement::{self, Gate};
use super::stop::{Stop, StopWatcher};
use crate::limits::*;

/// The program, its threads and the largest messages leave no room for caches in less.
pub const LEAST_MEMORY: ByteSize = ByteSize::mib(128);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub listener: ListenerArgs,
    /// The memory that the node keeps to, within a tenth. At least 128MiB. With `auto`, the nodes on this machine
    /// share half of its memory, or of their cgroup's limit
    #[arg(long, value_name = "SIZE", default_value = "auto", value_parser = parse_memory)]
    pub memory: Memory,
    /// A folder apart from the data, for the page that proves after a crash that the disk has lost nothing
    #[arg(long, value_name = "DIR", default_value = "/run/countersign")]
    pub run_dir: PathBuf,
}

/// Bytes, unless they are left to [the machine](super::machine).
#[derive(Clone, Copy, Debug)]
pub struct Memory(pub Option<usize>);

pub fn parse_memory(text: &str) -> Result<Memory> {
    if text == "auto" {
        return Ok(Memory(None));
    }
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size >= LEAST_MEMORY, "a node needs at least {LEAST_MEMORY}");
    Ok(Memory(Some(size.as_u64().try_into()?)))
}

pub fn run(args: &Args) -> Result<()> {
    let mut stop = args.listener.process.watch_for_stop()?;
    let mut readiness = Readiness::start(&args.listener.process.probes)?;
    let memory_bytes =
        args.memory.0.unwrap_or_else(|| machine::default_memory(nodes_here(args).unwrap_or(machine::ALONE)));
    tracing::info!(memory = %ByteSize::b(memory_bytes as u64), "keeps to its memory");
    memory::tune_allocator(memory_bytes)?;
    super::cores::watch()?;
    let mut salvages = 0;
    loop {
        let started = Instant::now();
        let Err(error) = run_until_stopped(args, memory_bytes, &mut stop, &mut readiness) else {
            return Ok(());
        };
        salvages = if started.elapsed() < SALVAGE_HELD_AFTER { salvages + 1 } else { 1 };
        let damaged = matches!(error.downcast_ref(), Some(DiskError::Damaged(_)))
            || matches!(error.downcast_ref(), Some(OpenError::Disk(DiskError::Damaged(_))));
        if !damaged || salvages > MAX_SALVAGES_IN_A_ROW {
            return Err(error);
        }
        tracing::error!(%error, "opening the disk again, to salvage what is whole");
    }
}

/// What is wrong with its key or its charter is reported when it starts.
fn nodes_here(args: &Args) -> Option<machine::Neighbours> {
    let folder = &args.listener.process.folder;
    let start = folder.credentials().ok()?.start();
    Some(machine::nodes_beside(super::own_entry(&start), &start.charter))
}

/// One life of the node. Its links end with it, so that peers and routers see a salvage as a restart.
fn run_until_stopped(
    args: &Args,
    memory_bytes: usize,
    stop: &mut StopWatcher,
    readiness: &mut Readiness,
) -> Result<()> {
    readiness.set(STARTING);
    let process = &args.listener.process;
    if let Some(credentials) = Credentials::of_retired(&process.folder.key, &process.folder.charter)? {
        // Claiming the folder makes its parts again.
        let is_erased = !countersign_disk::has_node_data(&process.folder.data_dir);
        let (start, disk) = process.start_with(&credentials, Role::Node)?;
        ensure!(
            is_erased
                || retirement::is_drained(&open(args, memory_bytes, start, &disk, Arc::new(|| {}), stop)?),
            "it has been retired, and erases nothing: its own disk does not show it drained, so it may hold the last \
             copy of some writes"
        );
        return erase(args, stop, readiness);
    }
    let (start, disk) = process.start(Role::Node)?;
    let mut network = args.listener.network(&start, stop)?;
    network.limit_memory(memory_bytes / memory::LINK_SHARE);
    let mut own_charter = super::OwnCharter::keep(&process.folder, &start)?;
    let me = start.identity.id;
    let mut gate = Gate::new(open(args, memory_bytes, start, &disk, Arc::new(network.log_waker()), stop)?);
    tracing::info!("opened its disk");
    while stop.requested().is_none() && !retirement::may_erase(&gate.node, &network) {
        turn(&mut network, &mut gate)?;
        if readiness.is_due() {
            own_charter.follow(gate.node.chain());
            readiness.review(gate.node.readiness(), me, gate.node.charter(), network.outbox());
        }
    }

    readiness.set(STOPPING);
    gate.node.begin_shutdown();
    let began = Instant::now();
    while stop.requested() == Some(Stop::Gracefully) && !retirement::may_erase(&gate.node, &network) {
        let may_be_retired =
            began.elapsed() < HEAR_OF_RETIREMENT_WITHIN && retirement::is_drained(&gate.node);
        if !may_be_retired && (gate.node.can_stop() || began.elapsed() >= HAND_OVER_WITHIN) {
            break;
        }
        turn(&mut network, &mut gate)?;
    }
    let node = gate.node;
    if retirement::may_erase(&node, &network) {
        drop((network, node));
        return erase(args, stop, readiness);
    }

    drop(network);
    let (mut stopping, deadline) = (node.stop(), Instant::now() + RECORD_STOP_WITHIN);
    while !stopping.is_durable()? && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn erase(args: &Args, stop: &mut StopWatcher, readiness: &Readiness) -> Result<()> {
    countersign_disk::erase_node(&args.listener.process.folder.data_dir)?;
    tracing::info!("it has been drained and retired, and has erased its log, its store and its map");
    // A supervisor would only start it again.
    while !stop.is_requested_within(READINESS_EVERY) {
        readiness.set(Err("it has been retired"));
    }
    Ok(())
}

fn turn(network: &mut Network, gate: &mut Gate) -> Result<(), DiskError> {
    gate.heed(network);
    super::memory::tidy();
    let wait = if gate.node.has_backlog() { Duration::ZERO } else { Duration::MAX };
    network.receive(gate, wait, &mut |_, _| {});
    let flushed = network.flush_with_log(gate, |gate| gate.node.log_progress());
    super::log::hand_over_notes();
    flushed
}

fn open(
    args: &Args,
    memory_bytes: usize,
    start: Start,
    disk: &Disk,
    wake: Wake,
    stop: &StopWatcher,
) -> Result<Node> {
    let Shares { store_bytes, node: node_options } = Shares::of(memory_bytes);
    let options = countersign_disk::Options { memory_bytes: store_bytes };
    let (wal, store) = countersign_disk::open_node(disk, options, wake)?;
    let page = FilePage::open(&args.run_dir, &format!("{}-{}", start.identity.cluster, start.identity.id.0))
        .inspect_err(|error| tracing::warn!(%error, dir = ?args.run_dir, "cannot keep a page in --run-dir"));
    let page = page.ok().map(|page| Box::new(page) as Box<dyn RunPage>);
    let disks =
        Disks { wal: Box::new(wal), store: Box::new(store), files: super::open_files(disk, stop)?, page };
    Ok(Node::open(start, disks, node_options, now())?)
}
