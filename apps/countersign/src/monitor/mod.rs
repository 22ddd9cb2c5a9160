//! `countersign console` and `countersign health`.
//!
//! ```text
//! approvers --> reading --> watch --+--> webhook
//!     |                       ^     +--> server: the page, /view.json and /metrics
//!     +-------> log ----------+            ^
//!     past ------+--> history --> search --+
//! ```
//!
//! Three threads ask the approvers, and publish what they learn. Requests are answered from that, so the cost to
//! the cluster does not depend on how many people are looking. Nothing here can change the cluster.

mod failover;
mod flapping;
pub mod health;
mod history;
mod limits;
mod log;
mod meanings;
mod metrics;
mod past;
mod problem;
mod reading;
mod repair;
mod room;
mod search;
mod secrets;
mod server;
mod spool;
mod trend;
mod view;
mod waits;
mod watch;
mod webhook;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use countersign_types::Role;

use self::server::Server;
use self::watch::SelfReport;
use self::webhook::Webhook;
use crate::folder::Folder;
use crate::inspect::Access;
use crate::output::{say, say_json};
use crate::roles::readiness::{ProbeArgs, Readiness};
use crate::roles::router::TlsArgs;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where to serve the page and /metrics. Anything but a loopback address needs TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:6390")]
    listen: SocketAddr,
    /// Holds the password of the user `console` [default: DIR/console-password, which is made if it is missing]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Serve over TLS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Holds a URL, which is sent JSON whenever a problem begins or ends
    #[arg(long, value_name = "FILE")]
    webhook_file: Option<PathBuf>,
    /// Reach an https:// webhook through this proxy. Variables such as HTTPS_PROXY are ignored
    #[arg(long, value_name = "URL", requires = "webhook_file")]
    proxy: Option<reqwest::Url>,
    /// Search the blocks in this archive too. Repeat it for each archive, oldest first
    #[arg(long, value_name = "FILE")]
    archive: Vec<PathBuf>,
    #[command(flatten)]
    recent: reading::Recent,
    #[command(flatten)]
    probes: ProbeArgs,
    /// Print where the console is as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: Args) -> Result<()> {
    // A console that has lost a thread would go on showing its last view as if it were new.
    std::panic::set_hook(Box::new(|panic| {
        crate::output::note(panic);
        std::process::abort();
    }));
    crate::http::run(async {
        let Args {
            listen,
            password_file,
            tls_certificate,
            tls_key,
            webhook_file,
            proxy,
            archive,
            recent,
            probes,
            json,
            access,
        } = args;
        let readiness = Readiness::start(&probes)?;
        let (status_panel, log_panel) =
            (access.connect()?.with_patience(limits::APPROVER_PATIENCE), access.connect()?);
        let webhook = webhook_file.map(|path| Webhook::load(&path, proxy.as_ref())).transpose()?;
        let password_file =
            secrets::password_file(password_file, Folder::new(&access.dir)?.console_password())?;
        let (tls, own) = (TlsArgs { tls_certificate, tls_key }.files(), Arc::<SelfReport>::default());
        let server = Server::bind(listen, secrets::load(password_file.clone(), tls, own.clone())?)?;

        let spare_descriptors = countersign_net::descriptors::spare(log_panel.charter(), Role::Observer);
        let (log, replay) = log::follow(log_panel, past::Past::new(access.connect()?, archive)?)?;
        let feed = watch::start(status_panel, log, own.clone(), recent);
        if let Some(webhook) = webhook {
            tokio::spawn(webhook.deliver(feed.clone(), own.clone()));
        }
        let (url, user) = (server.url()?, secrets::USER);
        if json {
            say_json(
                &serde_json::json!({ "url": url, "user": user, "password_file": password_file.display().to_string() }),
            );
        } else {
            say(format_args!(
                "ready at {url} for the user {user}, whose password is in {}",
                password_file.display()
            ));
        }
        // It is ready whatever state the cluster is in, since an outage is when people need it.
        tokio::spawn(async move {
            loop {
                readiness.set(Ok(()));
                tokio::time::sleep(crate::limits::READINESS_EVERY).await;
            }
        });
        server.serve(feed, replay, spare_descriptors, &own).await
    })
}
