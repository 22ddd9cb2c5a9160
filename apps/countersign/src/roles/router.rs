//! `countersign router`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use countersign_gateway::{Config, Gateway, MAX_THREADS, TlsFiles, users};
use countersign_net::now;
use countersign_router::Router;
use countersign_types::Role;
use signal_hook::consts::SIGHUP;

use super::stop::SignalFlag;
use super::{ProcessArgs, dialling_network};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub process: ProcessArgs,
    /// Where to serve clients. Anything but a loopback address needs TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:6380")]
    pub listen: SocketAddr,
    /// The users who may log in. SIGHUP reads it again
    #[arg(long, value_name = "FILE")]
    pub users: PathBuf,
    /// Threads that serve clients [default: half the cores, and at most 4]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=MAX_THREADS as i64))]
    pub threads: Option<u8>,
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

pub fn run(args: &Args) -> Result<()> {
    let (mut stop, reload_wanted) = (args.process.watch_for_stop()?, SignalFlag::new(SIGHUP)?);
    let threads = args.threads.map_or_else(Config::default_threads, usize::from);
    let config =
        Config { listen: args.listen, users: users::load(&args.users)?, tls: args.tls.files(), threads };
    let start = args.process.start(Role::Router)?;
    let network = dialling_network(&start)?;
    let mut gateway =
        Gateway::bind(config, network, Router::open(start, args.process.files(&stop)?, now())?)?;
    tracing::info!(address = %gateway.address(), "serving clients");
    while stop.requested().is_none() {
        gateway.turn()?;
        if reload_wanted.take() {
            match reload(args, &mut gateway) {
                Ok(()) => tracing::info!("read its users and certificate again"),
                Err(error) => tracing::error!(%error, "the old settings stay in force"),
            }
        }
    }
    Ok(gateway.stop()?)
}

fn reload(args: &Args, gateway: &mut Gateway) -> Result<()> {
    let users = users::load(&args.users)?;
    if let Some(files) = args.tls.files() {
        gateway.set_tls(&files)?;
    }
    gateway.set_users(users);
    Ok(())
}
