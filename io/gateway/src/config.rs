//! How a gateway is set up, and why that can fail.

use std::io;
use std::net::SocketAddr;

use countersign_credentials::FileError;
use countersign_resp::User;
use countersign_resp::access::AccessLog;
use countersign_types::disk::DiskError;

use crate::TlsFiles;

pub struct Config {
    pub listen: SocketAddr,
    pub users: Vec<User>,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
    /// How many threads serve clients.
    pub threads: usize,
    /// How many more take clients once each of those has several hundred.
    pub spare_threads: usize,
    pub access: AccessLog,
}

impl Config {
    /// The `routers` of one machine share a third of its cores, since nodes or clients often run there too. Each thread has
    /// its own links, so more than four would send nodes ever smaller batches.
    pub fn default_threads(routers: usize) -> usize {
        std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 3 / routers.max(1)).clamp(1, 4))
    }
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
