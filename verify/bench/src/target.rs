//! Where the servers are, and how to get in.

use std::env;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use countersign_credentials::{Manifest, read_password};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};

use crate::{Args, cpu, resp};

pub struct Target {
    pub servers: Vec<Server>,
    /// The first command on every connection: `AUTH`, or `PING` if there is no password.
    pub greeting: Vec<u8>,
    pub pids: Vec<u32>,
}

pub struct Server {
    pub address: SocketAddr,
    pub tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

impl Target {
    /// Flags win over what `--dir` says.
    pub fn find(args: &Args) -> Result<Self> {
        let manifest = args.dir.as_deref().map(Manifest::load).transpose();
        let manifest = manifest.context("--dir needs the folder of `countersign dev`")?.unwrap_or_default();
        let routers: Vec<_> = manifest.routers.iter().map(SocketAddr::to_string).collect();
        let addresses = if args.address.is_empty() { &routers } else { &args.address };
        ensure!(!addresses.is_empty(), "say which servers to load, with --dir DIR or --address HOST:PORT");
        let tls = args.tls_ca.as_deref().map(trusting).transpose()?;
        let server =
            |address: &String| resolve(address, &tls).with_context(|| format!("bad address {address:?}"));

        let password = match &args.password_file {
            Some(path) => Some(read_password(path)?),
            None => manifest.password.or_else(|| env::var("COUNTERSIGN_PASSWORD").ok()),
        };
        let mut greeting = Vec::new();
        match (&args.user, password) {
            (None, None) => resp::command(&mut greeting, &[b"PING"]),
            (None, Some(password)) => resp::command(&mut greeting, &[b"AUTH", password.as_bytes()]),
            (Some(user), password) => {
                let password = password.context("--user needs --password-file or COUNTERSIGN_PASSWORD")?;
                resp::command(&mut greeting, &[b"AUTH", user.as_bytes(), password.as_bytes()]);
            }
        }

        for &pid in &args.pids {
            ensure!(cpu::ticks(pid).is_some(), "--pids names {pid}, but no such process runs here");
        }
        let listed = manifest.processes.iter().map(|process| process.pid);
        let pids = if args.pids.is_empty() { listed.collect() } else { args.pids.clone() };
        Ok(Self { servers: addresses.iter().map(server).collect::<Result<_>>()?, greeting, pids })
    }
}

fn trusting(path: &Path) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    for certificate in
        CertificateDer::pem_file_iter(path).with_context(|| format!("cannot read {}", path.display()))?
    {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "{} holds no PEM certificate", path.display());
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, and neither has the router")]
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    Ok(Arc::new(
        builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth(),
    ))
}

fn resolve(text: &str, tls: &Option<Arc<ClientConfig>>) -> Result<Server> {
    let (host, _) = text.rsplit_once(':').context("expected HOST:PORT")?;
    // A server that listens on one family only is nearly always on IPv4.
    let address =
        text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the name has no address")?;
    let tls = match tls {
        Some(config) => Some((Arc::clone(config), host.trim_matches(['[', ']']).to_owned().try_into()?)),
        None => None,
    };
    Ok(Server { address, tls })
}
