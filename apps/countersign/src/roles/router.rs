//! `countersign router`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use countersign_gateway::access::AccessLog;
use countersign_gateway::{Config, Gateway, MAX_THREADS, Threads, TlsFiles, users};
use countersign_net::now;
use countersign_router::Router;
use countersign_types::Role;
use signal_hook::consts::SIGHUP;

use super::log::Log;
use super::readiness::{Readiness, STOPPING};
use super::stop::SignalFlag;
use super::{ProcessArgs, dialling_network, forwarder, open_files};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub process: ProcessArgs,
    /// Where to serve clients. Anything but a loopback address needs TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:6380")]
    pub listen: SocketAddr,
    /// Where to accept other routers' links, if the charter gives it an address [default: that address]
    #[arg(long, value_name = "IP:PORT")]
    pub forward_listen: Option<SocketAddr>,
    /// The users who may log in. SIGHUP reads it again
    #[arg(long, value_name = "FILE")]
    pub users: PathBuf,
    /// Threads that serve clients [default: as many as the load calls for, up to two thirds of the cores]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=MAX_THREADS as i64))]
    pub threads: Option<u8>,
    /// Log each key that is written or deleted, with its user, ONCE id and outcome, and refuse writes that cannot be logged. Logins and refusals are always logged
    #[arg(long, env = "COUNTERSIGN_LOG_WRITES")]
    pub log_writes: bool,
    #[command(flatten)]
    pub tls: TlsArgs,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TlsArgs {
    /// Serve clients over TLS with this PEM certificate chain. SIGHUP reads it again
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
}

impl TlsArgs {
    pub fn files(&self) -> Option<TlsFiles> {
        Some(TlsFiles { certificate: self.tls_certificate.clone()?, key: self.tls_key.clone()? })
    }
}

pub fn run(args: &Args, log: Arc<Log>) -> Result<()> {
    super::memory::keep_memory_ready()?;
    let (mut stop, reload_wanted) = (args.process.watch_for_stop()?, SignalFlag::new(SIGHUP)?);
    let mut readiness = Readiness::start(&args.process.probes)?;
    let threads = args.threads.map_or_else(Threads::default, |count| Threads::exactly(count.into()));
    let (users, tls) = (users::load(&args.users)?, args.tls.files());
    let access = AccessLog::new(log, args.log_writes);
    let config = Config { listen: args.listen, users, tls, threads, access };
    let (start, disk) = args.process.start(Role::Router)?;
    let network = dialling_network(&start)?;
    let mut own_charter = super::OwnCharter::keep(&args.process.folder, &start)?;
    let mut forwarder =
        forwarder::Handle::spawn(start.identity.clone(), start.charter.clone(), args.forward_listen)?;
    let mut gateway = Gateway::bind(config, network, Router::open(start, open_files(&disk, &stop)?, now())?)?;
    tracing::info!(address = %gateway.address(), "serving clients");
    super::cores::watch()?;
    while stop.requested().is_none() {
        gateway.turn()?;
        forwarder.follow(gateway.router().log().charter());
        if reload_wanted.take() {
            reload(args, &mut gateway);
        }
        if readiness.is_due() {
            own_charter.follow(gateway.router().chain());
            let (me, charter) =
                (gateway.router().log().identity().id, gateway.router().log().charter().clone());
            let verdict = gateway.scout().then_some(()).ok_or("it reaches too few nodes");
            readiness.review(verdict, me, &charter, gateway.outbox());
        }
    }
    readiness.set(STOPPING);
    Ok(gateway.stop(|gateway| {
        if reload_wanted.take() {
            reload(args, gateway);
        }
        stop.requested() == Some(super::stop::Stop::AtOnce)
    })?)
}

/// Each file stands alone: a botched renewal must not keep a removed user in.
fn reload(args: &Args, gateway: &mut Gateway) {
    let users = users::load(&args.users).map(|users| gateway.set_users(users));
    let tls = args.tls.files().map(|files| ("certificate", gateway.set_tls(&files)));
    let mut failures = Vec::new();
    for (what, result) in [("users file", users)].into_iter().chain(tls) {
        match result {
            Ok(()) => tracing::info!("read its {what} again"),
            Err(error) => {
                tracing::error!(%error, "the old {what} stays in force");
                failures.push(format!("the old {what} stays in force: {error}"));
            }
        }
    }
    gateway.set_reload_failures(failures);
}
