//! One process in one role: load its credentials, open its disk, and turn its event loop until it is told
//! to stop.

mod access;
pub mod approver;
mod cores;
pub mod feeder;
mod forwarder;
mod log;
pub mod machine;
mod memory;
pub mod node;
mod own_charter;
pub mod ownership;
pub mod readiness;
mod retirement;
pub mod router;
pub mod stop;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use countersign_chain::{ChainClient, Start};
use countersign_coordinator::Coordinator;
use countersign_credentials::Credentials;
use countersign_disk::{DirFiles, Disk};
use countersign_net::{Network, now};
use countersign_types::disk::{DiskError, Files};
use countersign_types::rate::Backoff;
use countersign_types::{Charter, Identity, Member, Outbox, Role};
use tracing::level_filters::LevelFilter;

use self::log::Log;
use self::own_charter::OwnCharter;
use self::ownership::FolderArgs;
use self::readiness::{ProbeArgs, Readiness, STOPPING};
use self::stop::StopWatcher;

use crate::limits::*;

const RESOLVE_BACKOFF: Backoff = Backoff { first_ms: 100, most_ms: 2_000 };

/// What every role is started with.
#[derive(Debug, clap::Args)]
pub struct ProcessArgs {
    #[command(flatten)]
    pub folder: FolderArgs,
    /// Append the log, as JSON lines, to this file. SIGHUP opens it again [default: standard error]
    #[arg(long, value_name = "FILE")]
    pub log_file: Option<PathBuf>,
    /// One of error, warn, info, debug and trace
    #[arg(long, value_name = "LEVEL", default_value = "info", env = "COUNTERSIGN_LOG")]
    pub log_level: LevelFilter,
    /// Stop once this file is not empty. `dev` and `host` stop their processes this way
    #[arg(long, value_name = "FILE")]
    pub stop_file: Option<PathBuf>,
    #[command(flatten)]
    pub probes: ProbeArgs,
}

/// What nodes and approvers are started with.
#[derive(Debug, clap::Args)]
pub struct ListenerArgs {
    #[command(flatten)]
    pub process: ProcessArgs,
    /// Where to accept other processes' links [default: its address in the charter]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
}

impl ProcessArgs {
    /// Runs a role with its log set up, and logs how it ended.
    pub fn logged(&self, role: impl FnOnce(Arc<Log>) -> Result<()>) -> Result<()> {
        let log = Log::install(self.log_file.as_deref(), self.log_level)?;
        // However the program was built, a process that has lost a thread must not go on answering.
        std::panic::set_hook(Box::new(|panic| {
            tracing::error!(%panic, "stopped by a bug");
            log::wait_for_last_lines();
            crate::output::note(panic);
            std::process::abort();
        }));
        let outcome = role(log)
            .inspect(|()| tracing::info!("stopped"))
            .inspect_err(|error| tracing::error!(error = format!("{error:#}"), "stopped by an error"));
        log::wait_for_last_lines();
        outcome
    }

    /// Loads the key and the charter, checks that the key is for `role`, and claims the data folder.
    fn start(&self, role: Role) -> Result<(Start, Disk)> {
        self.start_with(&self.folder.credentials()?, role)
    }

    fn start_with(&self, credentials: &Credentials, role: Role) -> Result<(Start, Disk)> {
        let start = credentials.start();
        let (Member { name, role: listed, .. }, key) = (own_entry(&start), self.folder.key.display());
        ensure!(*listed == role, "{key} is the key of {name}, whose role is {listed:?} and not {role:?}");
        tracing::info!(name, ?role, cluster = %start.identity.cluster, version = env!("CARGO_PKG_VERSION"), "starting");
        self.folder.claim(&start).map(|disk| (start, disk))
    }

    fn watch_for_stop(&self) -> Result<StopWatcher> {
        StopWatcher::new(self.stop_file.as_deref())
    }
}

impl ListenerArgs {
    fn network(&self, start: &Start, stop: &StopWatcher) -> Result<Network> {
        let addresses = match self.listen {
            Some(address) => vec![address],
            None => resolve_patiently(&own_entry(start).address, stop.clone())?,
        };
        listening_network(&start.identity, &start.charter, addresses)
    }
}

fn listening_network(
    identity: &Identity,
    charter: &Arc<Charter>,
    addresses: Vec<SocketAddr>,
) -> Result<Network> {
    let mut outcome = Err(anyhow!("it has no address"));
    for address in addresses {
        let network = Network::new(identity.clone(), charter.clone(), Some(address));
        // A name may also stand for addresses of other hosts, or of a kind that this one lacks.
        let is_elsewhere = network.as_ref().is_err_and(|error| error.kind() != ErrorKind::AddrInUse);
        outcome = network.with_context(|| format!("cannot listen on {address}"));
        if !is_elsewhere {
            break;
        }
    }
    outcome
}

fn open_files(disk: &Disk, stop: &StopWatcher) -> Result<Box<dyn Files + Send>> {
    let (files, stop) = (DirFiles::open(disk)?.on_failure(exit_for), stop.clone());
    Ok(Box::new(files.give_up_when(move || stop.clone().requested().is_some())))
}

/// Ends the process from any thread. Every role is safe against a crash, so nothing needs to be put away first.
fn exit_for(error: DiskError) {
    tracing::error!(%error, "stopped by an error");
    log::wait_for_last_lines();
    crate::output::note(error);
    std::process::exit(1);
}

/// After a power cut, name servers may come up later than this process.
fn resolve_patiently(name: &str, mut stop: StopWatcher) -> Result<Vec<SocketAddr>> {
    let (started, mut failures) = (Instant::now(), 0);
    loop {
        let error = match countersign_net::resolve(name) {
            Ok(addresses) => return Ok(addresses),
            Err(error) => error,
        };
        tracing::warn!(name, %error, "cannot resolve its own address yet");
        let is_stopped = stop.is_requested_within(Duration::from_millis(RESOLVE_BACKOFF.wait_ms(failures)));
        if is_stopped || started.elapsed() > RESOLVE_WITHIN {
            return Err(error).with_context(|| format!("cannot resolve {name}; give --listen IP:PORT"));
        }
        failures += 1;
    }
}

fn own_entry(start: &Start) -> &Member {
    start.charter.member(start.identity.id).expect("credentials are found in their own charter")
}

fn dialling_network(start: &Start) -> Result<Network> {
    Network::new(start.identity.clone(), start.charter.clone(), None).context("cannot start the event loop")
}

pub fn run_coordinator(args: &ProcessArgs) -> Result<()> {
    let mut readiness = Readiness::start(&args.probes)?;
    let (mut stop, (start, disk)) = (args.watch_for_stop()?, args.start(Role::Coordinator)?);
    let mut network = dialling_network(&start)?;
    let mut own_charter = OwnCharter::keep(&args.folder, &start)?;
    let mut coordinator = Coordinator::open(start, open_files(&disk, &stop)?)?;
    while stop.requested().is_none() {
        network.turn(&mut coordinator, Duration::MAX, &mut |_, _| {})?;
        review(coordinator.chain(), &mut readiness, &mut own_charter, network.outbox());
    }
    readiness.set(STOPPING);
    drop(network);
    coordinator.save();
    Ok(())
}

/// For every turn of a process whose work is the command log.
fn review(chain: &ChainClient, readiness: &mut Readiness, own_charter: &mut OwnCharter, out: &mut Outbox) {
    if readiness.is_due() {
        own_charter.follow(chain);
        let verdict = match (chain.forked(), chain.is_fresh(now())) {
            (true, _) => Err("the command log has forked"),
            (_, false) => Err("it is behind in the command log, or too few approvers answer"),
            _ => Ok(()),
        };
        readiness.review(verdict, chain.identity().id, chain.charter(), out);
    }
}
