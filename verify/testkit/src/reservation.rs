//! Shares one machine among the clusters of many tests. Both kinds of claim are file locks, so they work
//! across processes and checkouts, and end with their owner.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use crate::eventually;

/// A dozen processes under load keep about this many cores busy.
const CORES_PER_CLUSTER: usize = 4;
pub(crate) const PORTS_PER_CLUSTER: u16 = 100;
/// Below the ports that Linux gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 22_000..SAMPLE_PORT;
/// A frozen sample's signed charter names its addresses, so every sample has this block, for good.
const SAMPLE_PORT: u16 = 31_900;

/// The right to run one cluster, on the ports from `first_port` up.
pub struct Reservation {
    pub first_port: u16,
    _turn: Option<File>,
    _ports: File,
}

impl Reservation {
    /// Waits for a turn. `COUNTERSIGN_FIRST_PORT` says where to start looking for free ports.
    pub fn make() -> Self {
        let turn = wait_for_turn();
        Self { _turn: Some(turn), ..Self::without_turn() }
    }

    /// For a caller that runs its clusters one after another anyway.
    pub fn without_turn() -> Self {
        let claim = |first| Some((first, claim_ports(first)?));
        let lowest = std::env::var("COUNTERSIGN_FIRST_PORT")
            .map_or(PORTS.start, |port| port.parse().expect("COUNTERSIGN_FIRST_PORT is a port"));
        let (first_port, ports) = (lowest..PORTS.end)
            .step_by(PORTS_PER_CLUSTER.into())
            .find_map(claim)
            .expect("some block of ports is free");
        Self { first_port, _turn: None, _ports: ports }
    }

    /// Waits for a turn and for the block of ports that frozen samples use.
    pub fn for_sample() -> Self {
        let turn = wait_for_turn();
        // All the samples' other tests may come first, so this wait has no limit.
        let ports = lock_file(&lock_folder("ports"), &SAMPLE_PORT.to_string());
        ports.lock().expect("a file can be locked");
        eventually("the samples' ports are free", || {
            are_free(SAMPLE_PORT).then_some(()).ok_or_else(|| format!("one from {SAMPLE_PORT} up is in use"))
        });
        Self { first_port: SAMPLE_PORT, _turn: Some(turn), _ports: ports }
    }
}

/// One folder for all of this user's checkouts.
fn lock_folder(kind: &str) -> PathBuf {
    std::env::temp_dir().join(format!("countersign-{kind}-{}", rustix::process::getuid().as_raw()))
}

fn claim_ports(first: u16) -> Option<File> {
    try_lock(&lock_folder("ports"), first.into()).filter(|_| are_free(first))
}

fn are_free(first: u16) -> bool {
    (first..first + PORTS_PER_CLUSTER).all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}

fn wait_for_turn() -> File {
    let folder = lock_folder("turns");
    let cores = thread::available_parallelism().expect("the core count is known").get();
    // Only the holder of this looks for a turn, so tests get theirs in about the order in which they asked.
    let first_in_line = lock_file(&folder, "line");
    first_in_line.lock().expect("a file can be locked");
    loop {
        if let Some(turn) = (0..cores.div_ceil(CORES_PER_CLUSTER)).find_map(|turn| try_lock(&folder, turn)) {
            return turn;
        }
        thread::sleep(Duration::from_millis(50));
    }
}

fn lock_file(folder: &Path, name: &str) -> File {
    fs::create_dir_all(folder).expect("the lock folder can be made");
    File::create(folder.join(name)).expect("a lock file can be made")
}

fn try_lock(folder: &Path, number: usize) -> Option<File> {
    let file = lock_file(folder, &number.to_string());
    file.try_lock().is_ok().then_some(file)
}
