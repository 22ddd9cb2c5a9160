//! The changes to a charter that operators can ask for by name.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use countersign_credentials::read_toml;
use countersign_types::{Charter, Feature, Member, ProcessId, PublicKey, Role, RulesVersion, Standing};

use super::rotation::with_key;
use crate::setup::inventory::Entries;
use crate::setup::limits::{LimitChanges, Time, parse_cell_size};
use crate::upkeep::selection::{Selection, serving};

#[derive(Debug, clap::Subcommand)]
pub enum Amendment {
    /// Admit the processes or operators in files that `enrol` printed
    Add {
        #[arg(required = true, value_name = "FILE")]
        entries: Vec<PathBuf>,
    },
    /// Move every copy off some nodes, which serve meanwhile
    Drain(Selection),
    /// Let draining nodes hold copies again
    Undrain(Selection),
    /// Take processes out for good. A node must be empty or dead
    Retire(Selection),
    /// Retire one process and admit another in one step, as an approver needs
    Replace {
        name: String,
        /// The entry that `enrol` printed for its successor
        #[arg(value_name = "FILE")]
        entry: PathBuf,
    },
    /// Void processes' keys at once, before they have others. A node is then repaired like any lost one
    Revoke(Selection),
    /// Change a process's address, site, rack or weight
    Edit {
        name: String,
        /// Where other processes reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<String>,
        /// Its failure domain
        #[arg(long)]
        rack: Option<String>,
        /// The site of that rack
        #[arg(long)]
        site: Option<String>,
        /// A node's share of copies, relative to other nodes
        #[arg(long)]
        weight: Option<u32>,
    },
    /// Put racks in sites, with every process in them. Copies then move until each range is spread over the sites
    Sites {
        /// Such as east=r1,r2. A process that has no rack goes by its name. No site before the = takes theirs away
        #[arg(required = true, value_name = "SITE=RACK,...")]
        sites: Vec<String>,
    },
    /// Move into cells, or into cells of another size, a few ranges at a time. It shows the price first
    Cells {
        /// Nodes in a cell [default: 15, or 30 with sites]
        #[arg(long, alias = "cell-size", value_name = "N", value_parser = parse_cell_size)]
        size: Option<u16>,
        /// Have no cells. That turns a move into them back
        #[arg(long, conflicts_with = "size")]
        none: bool,
        /// Stop the dial, so that the ranges which it has not reached stay where they are
        #[arg(long)]
        hold: bool,
        /// Let it go on
        #[arg(long, conflicts_with = "hold")]
        resume: bool,
        /// The most copies that one step of the dial brings a node, or takes from it. It is 16 at first. Without --size it
        /// starts no move
        #[arg(long, value_name = "COPIES", value_parser = clap::value_parser!(u16).range(1..))]
        pace: Option<u16>,
    },
    /// Keep nodes from being declared dead during maintenance
    Hold {
        #[command(flatten)]
        nodes: Selection,
        /// Counted from now. 0s ends a hold
        #[arg(long = "for", value_name = "TIME")]
        time: Time,
    },
    /// Change the copy count, the repair rate, balancing or another limit
    Limits(LimitChanges),
    /// Change who the operators are, or how many must sign
    Operators {
        /// A new operator, or a name for a present one. May be repeated
        #[arg(long, value_name = "NAME=KEY", value_parser = parse_operator)]
        add: Vec<(Option<String>, PublicKey)>,
        /// The name or public key of someone who may no longer sign. May be repeated
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        /// How many must sign
        #[arg(long)]
        needed: Option<u8>,
    },
    /// Change which routers' keys may delete a whole span with DELRANGE
    Purgers {
        /// A router that may. May be repeated
        #[arg(long, value_name = "NAME")]
        add: Vec<String>,
        /// A router that may no longer. May be repeated
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
    },
    /// Change which readers' keys may read the feed of changes. Nodes keep a feed only while there is one
    Feeders {
        /// A reader that may. May be repeated
        #[arg(long, value_name = "NAME")]
        add: Vec<String>,
        /// A reader that may no longer. May be repeated
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        /// How long nodes keep what no feeder has archived
        #[arg(long, value_name = "TIME")]
        keep: Option<Time>,
    },
    /// Have the nodes refuse every write, so that a standby can be promoted with all that they have acknowledged
    Fence {
        /// Take writes again. Never do that while a promoted standby serves the same clients
        #[arg(long)]
        lift: bool,
    },
    /// Put this release's rules in force. It is refused until every process runs this release, apart from nodes and
    /// approvers that are down. There is no way back
    Upgrade {
        /// A router that may go on with DELRANGE, which version 3 of the rules refuses to any other. May be repeated
        #[arg(long, value_name = "NAME")]
        purger: Vec<String>,
    },
    /// Change nothing. That ends a drift warning, and voids every proposal that has been drafted but not submitted
    Acknowledge,
}

fn parse_operator(text: &str) -> Result<(Option<String>, PublicKey)> {
    let (name, key) = text.split_once('=').map_or((None, text), |(name, key)| (Some(name.to_owned()), key));
    Ok((name, key.parse().context("give a name and the public key that `key new` printed, as NAME=KEY")?))
}

impl Amendment {
    pub fn applied_to(&self, was: &Charter) -> Result<Charter> {
        let mut next = was.clone();
        match self {
            Self::Add { entries } => admit(&mut next, entries)?,
            Self::Drain(nodes) => set_standing(&mut next, &nodes.nodes(was)?, Standing::Draining),
            Self::Undrain(nodes) => set_standing(&mut next, &nodes.nodes(was)?, Standing::Active),
            Self::Retire(processes) => set_standing(&mut next, &processes.members(was)?, Standing::Retired),
            Self::Replace { name, entry } => {
                named(&mut next, name)?.standing = Standing::Retired;
                admit(&mut next, std::slice::from_ref(entry))?;
                let successor = next.with_role(Role::Reader).find(|&id| was.member(id).is_none());
                if successor.is_some() && next.feeders.remove(&serving(was, name)?) {
                    next.feeders.extend(successor);
                }
            }
            Self::Revoke(processes) => {
                for at in processes.members(was)?.into_iter().map(|id| usize::from(id.0)) {
                    next.members[at] = with_key(&was.members[at], was.members[at].key.voided());
                }
            }
            Self::Edit { name, address, rack, site, weight } => {
                let id = serving(was, name)?;
                next.set_site(id, site.as_deref().or(was.site(id)));
                let member = named(&mut next, name)?;
                ensure!(
                    member.role == Role::Node || weight.is_none(),
                    "only nodes hold copies; leave out --weight"
                );
                member.address = address.clone().unwrap_or(member.address.clone());
                member.rack = rack.clone().unwrap_or(member.rack.clone());
                member.weight = weight.unwrap_or(member.weight);
            }
            Self::Sites { sites } => assign_sites(&mut next, sites)?,
            Self::Cells { size, none, hold, resume, pace } => {
                ensure!(
                    was.has(Feature::SeventhSettings),
                    "these rules have no cells; first sign `draft upgrade`"
                );
                let (cells, only_steers) = (&mut next.seventh.cells, *hold || *resume || pace.is_some());
                let size = none.then_some(0).or(*size).or((!only_steers).then(|| was.usual_cell_size()));
                cells.is_held =
                    *hold || (cells.is_held && !resume && size.is_none_or(|size| size == cells.size));
                (cells.size, cells.pace) = (size.unwrap_or(cells.size), pace.unwrap_or(cells.pace));
            }
            Self::Hold { nodes, time: Time(time_ms) } => {
                let until_ms =
                    if *time_ms == 0 { 0 } else { countersign_net::now().unix_ms.saturating_add(*time_ms) };
                for node in nodes.nodes(was)? {
                    next.members[usize::from(node.0)].maintenance_until_ms = until_ms;
                }
            }
            Self::Limits(changes) => next.limits = changes.applied_to(&was.limits),
            Self::Operators { add, remove, needed } => {
                for who in remove {
                    let is_meant =
                        |key: &PublicKey| who.parse() == Ok(*key) || was.operator_names.get(key) == Some(who);
                    let position = next.operators.iter().position(is_meant);
                    let hint = || format!("{who:?} is not an operator; `countersign charter` lists them");
                    let key = next.operators.remove(position.with_context(hint)?);
                    next.operator_names.remove(&key);
                }
                for (name, key) in add {
                    if !next.operators.contains(key) {
                        next.operators.push(*key);
                    }
                    next.operator_names.extend(name.clone().map(|name| (*key, name)));
                }
                next.operators_needed = needed.unwrap_or(was.operators_needed);
            }
            Self::Purgers { add, remove } => change_holders(&mut next.purgers, was, add, remove)?,
            Self::Feeders { add, remove, keep } => {
                change_holders(&mut next.feeders, was, add, remove)?;
                next.keep_feed_ms = keep.map_or(was.keep_feed_ms, |time| time.0);
            }
            Self::Fence { lift } => {
                ensure!(
                    was.has(Feature::SeventhSettings),
                    "these rules have no fence; first sign `draft upgrade`"
                );
                next.seventh.is_fenced = !lift;
            }
            Self::Upgrade { purger } => {
                next.rules = RulesVersion::NEWEST;
                change_holders(&mut next.purgers, was, purger, &[])?;
            }
            Self::Acknowledge => {}
        }
        let changes_something = next != *was || matches!(self, Self::Acknowledge);
        ensure!(changes_something, "that would change nothing; see `countersign charter --fetch`");
        next.number += 1;
        Ok(next)
    }
}

fn assign_sites(charter: &mut Charter, sites: &[String]) -> Result<()> {
    let mut assigned = BTreeSet::new();
    for text in sites {
        let (site, racks) =
            text.split_once('=').with_context(|| format!("write {text:?} as SITE=RACK,RACK"))?;
        for rack in racks.split(',') {
            let is_meant = |it: &Member| rack == if it.rack.is_empty() { &it.name } else { &it.rack };
            let members = Vec::from_iter(charter.serving().filter(|(_, it)| is_meant(it)).map(|(id, _)| id));
            ensure!(
                !members.is_empty(),
                "there is no rack {rack:?}; `countersign charter --fetch` lists them"
            );
            ensure!(assigned.insert(rack), "the rack {rack} is given twice");
            members.into_iter().for_each(|id| charter.set_site(id, Some(site).filter(|it| !it.is_empty())));
        }
    }
    Ok(())
}

fn change_holders(
    holders: &mut BTreeSet<ProcessId>,
    charter: &Charter,
    add: &[String],
    remove: &[String],
) -> Result<()> {
    for name in remove {
        let listed = holders.iter().copied().find(|&id| charter.name(id) == name);
        holders.remove(&listed.map_or_else(|| serving(charter, name), Ok)?);
    }
    for name in add {
        holders.insert(serving(charter, name)?);
    }
    Ok(())
}

pub fn admit(charter: &mut Charter, entries: &[PathBuf]) -> Result<()> {
    for path in entries {
        let entries: Entries = read_toml(path)?;
        // A failed `enrol` leaves an empty file, and the rest of the change must not go ahead without it.
        ensure!(!entries.is_empty(), "{} holds no entry; run `enrol` again", path.display());
        entries.add_to(charter);
    }
    Ok(())
}

pub fn set_standing(charter: &mut Charter, members: &[ProcessId], standing: Standing) {
    members.iter().for_each(|id| charter.members[usize::from(id.0)].standing = standing);
}

fn named<'a>(charter: &'a mut Charter, name: &str) -> Result<&'a mut Member> {
    let id = serving(charter, name)?;
    Ok(&mut charter.members[usize::from(id.0)])
}
