//! `countersign host`: run on each machine, it starts the processes that `hosts.toml` places there.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use countersign_credentials::{CharterFile, Manifest, read_toml, write_private};
use countersign_types::Role;
use serde::{Deserialize, Serialize};

use super::supervisor::{Settings, Supervisor};
use crate::folder::Folder;
use crate::output::say;
use crate::roles::router::TlsArgs;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// This machine's name in DIR/hosts.toml
    name: String,
    /// The cluster's folder, with the charter and at least this machine's keys
    #[arg(long)]
    dir: PathBuf,
    /// Where to keep data, logs and cluster.json [default: DIR]
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten, next_help_heading = "For routers beyond loopback")]
    tls: TlsArgs,
}

/// `hosts.toml`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    pub process: Vec<Placement>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// As in the charter.
    pub name: String,
    pub host: String,
    /// If left out, the role's own default.
    pub listen: Option<SocketAddr>,
    /// The same, for a router that forwards.
    pub forward_listen: Option<SocketAddr>,
}

impl Hosts {
    fn load(folder: &Folder) -> Result<Self> {
        read_toml(&folder.hosts()).context("`countersign testbed` writes the list of hosts")
    }

    pub fn save(&self, folder: &Folder) -> Result<()> {
        Ok(write_private(&folder.hosts(), toml::to_string(self)?.as_bytes())?)
    }
}

pub fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir)?;
    let (hosts, charters) = (Hosts::load(&folder)?, CharterFile::load(&folder.charter())?);
    let (host, path, charter) = (&args.name, folder.hosts(), charters.lineage.newest());
    let share: Vec<_> = hosts.process.iter().filter(|placement| placement.host == *host).collect();
    ensure!(
        !share.is_empty(),
        "{} places nothing on {host:?}; give a name as it is spelled there",
        path.display()
    );

    let state = Folder::new(args.state_dir.as_ref().unwrap_or(&args.dir))?;
    let mut supervisor = Supervisor::claim(&folder, &state)?;
    let role_of = |name: &str| charter.by_name(name).and_then(|id| charter.role(id));
    let count = |role| share.iter().filter(|it| role_of(&it.name) == Some(role)).count();
    let (routers, memory) = (count(Role::Router), args.settings.memory_bytes(count(Role::Node), usize::MAX));
    for Placement { name, listen, forward_listen, .. } in &share {
        let member = charter.by_name(name).and_then(|id| charter.member(id));
        let member = member
            .filter(|member| !matches!(member.role, Role::Observer | Role::Reader))
            .with_context(|| {
                format!("{} names {name:?}, which is not a serving process of the charter", path.display())
            })?;
        supervisor.add((member, charter), [*listen, *forward_listen], memory, &args.tls, routers)?;
    }
    supervisor.start_all()?;
    say(format_args!(
        "started {} processes, listed in {}",
        share.len(),
        Manifest::path(state.root()).display()
    ));
    say(format_args!("  wait for the cluster: countersign status --dir {:?} --wait 2m", folder.root()));
    supervisor.watch();
    Ok(())
}
