//! How a gateway is set up, and why that can fail.

use std::io;
use std::net::SocketAddr;

use countersign_credentials::FileError;
use countersign_resp::User;
use countersign_resp::access::AccessLog;
use countersign_types::disk::DiskError;

use crate::TlsFiles;
use crate::limits::{MAX_THREADS, READY_THREADS};

pub struct Config {
    pub listen: SocketAddr,
    pub users: Vec<User>,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
    pub threads: Threads,
    pub access: AccessLog,
}

/// How many threads serve clients.
#[derive(Clone, Copy, Debug)]
pub struct Threads {
    pub(crate) least: usize,
    /// Up to this many take clients before any is busy. Further ones do only while those are full.
    pub(crate) ready: usize,
    pub(crate) most: usize,
}

impl Threads {
    pub fn exactly(count: usize) -> Self {
        let count = count.clamp(1, MAX_THREADS);
        Self { least: count, ready: count, most: count }
    }

    /// A third of the cores is left for the kernel's work on packets, and for any nodes or clients on the machine.
    pub fn for_cores(cores: usize) -> Self {
        Self { least: 1, ready: ready_threads(cores), most: (2 * cores).div_ceil(3).min(MAX_THREADS) }
    }

    /// What each of several routers on this machine should have, since none knows of the others.
    pub fn each_of(routers: usize) -> usize {
        ready_threads(cores() / routers)
    }
}

impl Default for Threads {
    fn default() -> Self {
        Self::for_cores(cores())
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn ready_threads(cores: usize) -> usize {
    (cores / 3).clamp(1, READY_THREADS)
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "refusing to listen on {0} without TLS, since passwords and data would cross the network in clear \
         text; give the router a certificate and key, or listen on a loopback address"
    )]
    NeedsTls(SocketAddr),
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start a thread: {0}")]
    Threads(io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("no user is defined, so no client could log in")]
    NoUsers,
    #[error(transparent)]
    Disk(#[from] DiskError),
}
