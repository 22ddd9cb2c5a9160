//! From a few options to a folder with every key and a charter. One machine sees all the keys, so this is
//! for clusters that hold nothing of value.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, value_parser};
use countersign_credentials::units::{parse_size, parse_time};
use countersign_credentials::{
    CharterFile, create_disk_key, generate_key, random, require_disk_key, save_key, write_private,
};
use countersign_forwarding::LEAST_FORWARDERS;
use countersign_gateway::users;
use countersign_rules::bounds::MAX_SITES;
use countersign_tools::split_keys;
use countersign_types::{Bytes, Charter, Genesis, Hash, Limits, Member, ProcessId, Role, SecretKey};
use serde::{Deserialize, Serialize};

use crate::folder::{self, Folder, OBSERVER};
use crate::setup::limits::parse_cell_size;

pub const APPROVERS: usize = 4;
pub const COORDINATORS: usize = 2;
const OPERATORS: usize = 3;
const OPERATORS_NEEDED: u8 = 2;
/// Two of the usual size, each a fifth short.
const LEAST_NODES_IN_CELLS: u16 = 24;
const NODE_WEIGHT: u32 = 1;

/// What is fixed when a cluster is made. Later changes need an amendment.
#[derive(Clone, Debug, Parser, Serialize, Deserialize)]
#[command(about = None, long_about = None, next_help_heading = "For a new cluster")]
#[serde(rename_all = "kebab-case")]
pub struct Blueprint {
    /// Storage nodes
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(3..=10_000))]
    pub nodes: u16,
    /// Racks to spread the nodes over
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(1..))]
    pub racks: u16,
    /// Sites to spread the racks, coordinators and routers over. Each approver gets a site of its own [default: none]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_SITES as i64))]
    pub sites: Option<u16>,
    /// Nodes in a cell, among which a range keeps all its copies. Too few nodes for two cells get none [default: 15, or
    /// 30 with sites]
    #[arg(long, value_name = "N", value_parser = parse_cell_size)]
    pub cell_size: Option<u16>,
    /// Ranges to start with. They divide the keys of `countersign bench` evenly
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..=4_000_000))]
    pub ranges: u32,
    /// Start a range at each key in this file, one to a line, instead
    #[arg(long, value_name = "FILE", conflicts_with = "ranges")]
    pub split_keys: Option<PathBuf>,
    /// Routers
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=1_000))]
    pub routers: u16,
    /// Nodes, then approvers, and then routers that forward listen from this port up
    #[arg(long, value_name = "PORT", default_value_t = 7000, value_parser = value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// How long a node must be silent before it is declared dead
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_time)]
    pub dead_after: Duration,
    /// Voting copies of each range: 3 or 5
    #[arg(long, default_value_t = Limits::default().copies)]
    pub copies: u8,
    /// How long a removed copy's data is kept [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub delete_after: Option<Duration>,
    /// A range splits above this size [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub range_bytes: Option<u64>,
    /// A range splits when it is busier than this
    #[arg(long, value_name = "RATE", default_value_t = Limits::default().range_ops_per_s)]
    pub range_ops_per_s: u64,
    /// The rate at which one node takes in copies [default: 250MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub repair_bytes_per_s: Option<u64>,
    /// The budget of balance moves; 0 pauses balancing
    #[arg(long, value_name = "RATE", default_value_t = Limits::default().balance_moves_per_minute)]
    pub balance_moves_per_minute: u32,
    /// How long ONCE ids are kept [default: 72h]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub keep_once: Option<Duration>,
}

/// A member before it has a key.
pub struct Draft {
    pub name: String,
    pub role: Role,
    pub rack: String,
    pub site: Option<String>,
    pub address: String,
}

impl Draft {
    /// The member of this role and index, counted from 0, with no address yet.
    pub fn new(role: Role, index: usize, rack: usize, sites: Option<u16>) -> Self {
        let site = sites.map(usize::from).map(|sites| match role {
            Role::Node => rack % sites,
            Role::Approver => index,
            _ => index % sites,
        });
        let (number, rack) = (index + 1, rack + 1);
        let (name, rack) = match role {
            Role::Node => (format!("n{number}"), format!("r{rack}")),
            Role::Approver => (format!("a{number}"), format!("control{number}")),
            Role::Coordinator => (format!("c{number}"), "control".to_owned()),
            Role::Router => (format!("router{number}"), "clients".to_owned()),
            Role::Observer => (OBSERVER.to_owned(), "clients".to_owned()),
            Role::Reader => ("backup".to_owned(), "clients".to_owned()),
        };
        Self { name, role, rack, site: site.map(|site| format!("s{}", site + 1)), address: String::new() }
    }
}

/// The port `offset` above `first`, which the option `flag` gave.
pub fn port_above(first: u16, offset: usize, flag: &str) -> Result<u16> {
    let port = u16::try_from(usize::from(first) + offset);
    port.with_context(|| format!("{flag} {first} leaves too few ports below 65536; choose a lower one"))
}

impl Blueprint {
    /// Every role's process count, in the order of the charter.
    pub fn roles(&self) -> [(Role, usize); 4] {
        [
            (Role::Node, self.nodes.into()),
            (Role::Approver, APPROVERS),
            (Role::Coordinator, COORDINATORS),
            (Role::Router, self.routers.into()),
        ]
    }

    /// Whether members of this role get addresses. Routers do if they are enough to forward, and there may be cells.
    pub fn listens(&self, role: Role) -> bool {
        let may_have_cells = self.cell_size.is_some() || self.nodes >= LEAST_NODES_IN_CELLS;
        let forwards = may_have_cells && usize::from(self.routers) >= LEAST_FORWARDERS;
        matches!(role, Role::Node | Role::Approver) || (role == Role::Router && forwards)
    }

    /// Makes the keys, the users and the charter. The charter comes last, so a folder that has one is whole.
    pub fn create(&self, folder: &Folder, mut drafts: Vec<Draft>) -> Result<CharterFile> {
        ensure!(
            self.sites.is_none_or(|sites| sites <= self.racks.min(self.nodes)),
            "each site needs a rack and a node; give fewer --sites, or more --racks and --nodes"
        );
        // A reader that runs as a process is a feeder.
        let feeders = (0..)
            .zip(&drafts)
            .filter(|(_, it)| it.role == Role::Reader)
            .map(|(id, _)| ProcessId(id))
            .collect();
        drafts.extend([Role::Observer, Role::Reader].map(|role| Draft::new(role, 0, 0, None)));
        let sites: Vec<_> = drafts.iter().map(|draft| draft.site.clone()).collect();
        let keys: Vec<_> = drafts.iter().map(|draft| (draft.name.clone(), generate_key())).collect();
        let operators: Vec<_> = (1..=OPERATORS).map(|n| (format!("operator{n}"), generate_key())).collect();
        let members = drafts.into_iter().zip(&keys).map(|(draft, (_, key))| member(draft, key)).collect();
        let signers = operators.iter().map(|(_, key)| key.public()).collect();
        let mut charter = Charter {
            operator_names: operators.iter().map(|(name, key)| (key.public(), name.clone())).collect(),
            feeders,
            ..Charter::new(signers, OPERATORS_NEEDED, members, self.limits()).with_every_router_purging()
        };
        (0..).zip(&sites).for_each(|(id, site)| charter.set_site(ProcessId(id), site.as_deref()));
        charter.deal_cells(self.cell_size.unwrap_or(charter.usual_cell_size()));
        let charters = CharterFile::new(Genesis { charter, seed: Hash(random()), splits: self.splits()? })?;

        let root = folder.root().display();
        ensure!(
            [folder.charter(), folder.keys(), folder.users(), folder.password()]
                .iter()
                .all(|path| !path.exists()),
            "{root} already holds a cluster, or part of one; remove it, or choose another --dir"
        );
        folder::create_private(&folder.keys())?;
        keys.iter().chain(&operators).try_for_each(|(name, key)| save_key(&folder.key(name), key))?;
        for member in charters.genesis.charter.members.iter().filter(|member| member.role != Role::Observer) {
            create_disk_key(&folder.disk_key(&member.name))?;
            require_disk_key(&folder.key(&member.name))?;
        }
        let password = users::random_password();
        write_private(&folder.password(), password.as_bytes())?;
        users::save(&folder.users(), &[users::create("default", password.as_bytes())])?;
        write_private(&folder.blueprint(), &serde_json::to_vec_pretty(self)?)?;
        charters.save(&folder.charter())?;
        Ok(charters)
    }

    /// Refuses options that ask for something other than the cluster that the folder holds.
    pub fn check_resumable(&self, folder: &Folder) -> Result<()> {
        let (root, path) = (folder.root().display(), folder.blueprint());
        let saved = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let saved: serde_json::Value = serde_json::from_slice(&saved)?;
        let (asked, default) = (serde_json::to_value(self)?, serde_json::to_value(Self::parse_from([""]))?);
        for (flag, value) in asked.as_object().into_iter().flatten() {
            if *value != saved[flag] && *value != default[flag] {
                bail!(
                    "the cluster in {root} was made with another --{flag}; leave that option out to resume it, \
                     or choose another --dir for a new cluster"
                );
            }
        }
        Ok(())
    }

    fn limits(&self) -> Limits {
        let usual = Limits::default();
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
        Limits {
            copies: self.copies,
            dead_after_ms: millis(self.dead_after),
            delete_after_ms: self.delete_after.map_or(usual.delete_after_ms, millis),
            range_bytes: self.range_bytes.unwrap_or(usual.range_bytes),
            range_ops_per_s: self.range_ops_per_s,
            repair_bytes_per_s: self.repair_bytes_per_s.unwrap_or(usual.repair_bytes_per_s),
            balance_moves_per_minute: self.balance_moves_per_minute,
            once_ms: self.keep_once.map_or(usual.once_ms, millis),
        }
    }

    fn splits(&self) -> Result<Vec<Bytes>> {
        let Some(path) = &self.split_keys else {
            let ranges = u64::from(self.ranges);
            return Ok((1..ranges).map(|index| spread_key(((index << 32) / ranges) as u32).into()).collect());
        };
        split_keys::read(path)
    }
}

/// How the keys of `countersign bench` begin. Evenly spread positions fall evenly on a blueprint's ranges.
pub fn spread_key(position: u32) -> String {
    format!("key:{position:08x}")
}

fn member(Draft { name, role, rack, address, .. }: Draft, key: &SecretKey) -> Member {
    Member { address, rack, weight: NODE_WEIGHT, ..Member::new(name, role, key.public()) }
}
