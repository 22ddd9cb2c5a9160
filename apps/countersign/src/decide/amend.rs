//! The changes to a charter that operators can ask for by name.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use countersign_credentials::{generate_key, read_toml};
use countersign_types::{Charter, Member, ProcessId, PublicKey, RulesVersion, Standing};

use crate::setup::inventory::Entries;
use crate::setup::limits::{LimitChanges, Time};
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
    /// Give a process a new key. Its old one opens nothing from then on
    Rotate {
        name: String,
        /// The public key that `key new` printed
        #[arg(long, value_name = "KEY")]
        to: PublicKey,
    },
    /// Void a process's key at once, before it has another. A node is then repaired like any lost one
    Revoke { name: String },
    /// Change a process's address, rack or weight
    Edit {
        name: String,
        /// Where other processes reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<String>,
        /// Its failure domain
        #[arg(long)]
        rack: Option<String>,
        /// A node's share of copies, relative to other nodes
        #[arg(long)]
        weight: Option<u32>,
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
        /// A new operator's public key. May be repeated
        #[arg(long, value_name = "KEY")]
        add: Vec<PublicKey>,
        /// A public key that may no longer sign. May be repeated
        #[arg(long, value_name = "KEY")]
        remove: Vec<PublicKey>,
        /// How many must sign
        #[arg(long)]
        needed: Option<u8>,
    },
    /// Put this release's rules in force. Every process must run this release first, and there is no way back
    Upgrade,
    /// Change nothing, which tells the cluster that operators have seen a drift warning
    Acknowledge,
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
            }
            Self::Rotate { name, to } => rotate(named(&mut next, name)?, *to),
            // No one ever holds this key's secret half.
            Self::Revoke { name } => rotate(named(&mut next, name)?, generate_key().public()),
            Self::Edit { name, address, rack, weight } => {
                let member = named(&mut next, name)?;
                member.address = address.clone().unwrap_or(member.address.clone());
                member.rack = rack.clone().unwrap_or(member.rack.clone());
                member.weight = weight.unwrap_or(member.weight);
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
                for key in remove {
                    let position = next.operators.iter().position(|operator| operator == key);
                    let hint = || format!("{key} is not an operator; `countersign charter` lists them");
                    next.operators.remove(position.with_context(hint)?);
                    next.operator_names.remove(key);
                }
                next.operators.extend(add);
                next.operators_needed = needed.unwrap_or(was.operators_needed);
            }
            Self::Upgrade => next.rules = RulesVersion::NEWEST,
            Self::Acknowledge => {}
        }
        let changes_something = next != *was || matches!(self, Self::Acknowledge);
        ensure!(changes_something, "that would change nothing; see `countersign charter --fetch`");
        next.number += 1;
        Ok(next)
    }
}

pub fn admit(charter: &mut Charter, entries: &[PathBuf]) -> Result<()> {
    for path in entries {
        read_toml::<Entries>(path)?.add_to(charter);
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

fn rotate(member: &mut Member, to: PublicKey) {
    member.former_keys.push(std::mem::replace(&mut member.key, to));
}
