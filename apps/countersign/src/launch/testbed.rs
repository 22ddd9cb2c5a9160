//! `countersign testbed`: the folder for a test cluster on several machines.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use countersign_types::Role;

use super::blueprint::{Blueprint, Draft, port_above};
use super::host::{Hosts, Placement};
use crate::folder::Folder;
use crate::output::say;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder to make. It holds every key, so use it only for tests
    #[arg(long)]
    dir: PathBuf,
    /// The names or IPv4 addresses of the machines for storage nodes
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// Machines for the four approvers and two coordinators [default: the last of --hosts]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    control_hosts: Vec<String>,
    /// Machines for routers [default: the last of --hosts]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    router_hosts: Vec<String>,
    /// The address on which routers serve clients. Beyond loopback, `host` needs a TLS certificate
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    router_address: IpAddr,
    /// Each machine's routers listen from this port up
    #[arg(long, default_value_t = 6380, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    #[command(flatten)]
    blueprint: Blueprint,
}

pub fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir)?;
    let (mut drafts, mut hosts) = (Vec::new(), Hosts::default());
    // How many ports each machine has given out, to links and to clients.
    let mut taken: BTreeMap<(&str, &str), usize> = BTreeMap::new();
    let mut next_port = |host, first, flag| {
        let count = taken.entry((host, flag)).and_modify(|count| *count += 1).or_default();
        port_above(first, *count, flag)
    };
    for (role, count) in args.blueprint.roles() {
        for index in 0..count {
            let (host, rack) = args.place(role, index);
            let mut draft = Draft::new(role, index, rack, args.blueprint.sites);
            let mut listen = None;
            if args.blueprint.listens(role) {
                let port = next_port(host, args.blueprint.base_port, "--base-port")?;
                draft.address = format!("{host}:{port}");
                // A machine often resolves its own name to a loopback address, which no other can reach.
                listen = Some(SocketAddr::new(host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port));
            }
            let forward_listen = match role {
                Role::Router => listen
                    .replace(SocketAddr::new(args.router_address, next_port(host, args.port, "--port")?)),
                _ => None,
            };
            hosts.process.push(Placement {
                name: draft.name.clone(),
                host: host.to_owned(),
                listen,
                forward_listen,
            });
            drafts.push(draft);
        }
    }
    args.blueprint.create(&folder, drafts)?;
    hosts.save(&folder)?;
    say(format_args!("placed {} processes in {}", hosts.process.len(), folder.hosts().display()));
    say(
        "Copy the folder to each machine with its file modes, and there run `countersign host NAME --dir DIR`.",
    );
    Ok(())
}

impl Args {
    /// A process's machine and rack. Machines and racks nest, one way or the other, so that losing a rack is
    /// losing whole machines whenever there are enough of them.
    fn place(&self, role: Role, index: usize) -> (&str, usize) {
        let (machines, racks) = (self.hosts.len(), usize::from(self.blueprint.racks));
        let own = match role {
            Role::Node => {
                let position = index % machines.max(racks);
                return (&self.hosts[position % machines], position % racks);
            }
            Role::Router => &self.router_hosts,
            _ => &self.control_hosts,
        };
        match own.is_empty() {
            true => (&self.hosts[machines - 1 - index % machines], 0),
            false => (&own[index % own.len()], 0),
        }
    }
}
