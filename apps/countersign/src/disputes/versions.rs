//! `countersign disputes`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use countersign_types::disk::Space;
use countersign_types::dispute::{Disclosure, Dispute, Inquiry, Shown};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Hash, ProcessId, RangeId, Role};
use serde_json::json;

use super::{abridge, describe, spell};
use crate::inspect::Access;
use crate::inspect::nodes::Nodes;
use crate::output::{say, say_json};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Print JSON, with whole values
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

/// What the nodes hold of each disputed row.
#[derive(Default)]
pub struct Versions {
    pub disputes: BTreeMap<Dispute, Held>,
    /// The nodes that did not answer, and why.
    pub unheard: BTreeMap<ProcessId, String>,
}

#[derive(Default)]
pub struct Held {
    /// The copies that have the dispute open, with a version or without.
    pub open_at: BTreeMap<ProcessId, RangeId>,
    pub by: BTreeMap<ProcessId, Option<Bytes>>,
}

impl Held {
    /// A child's number is higher than that of its parent, which a copy that is behind may still name.
    pub fn range(&self) -> Option<RangeId> {
        self.open_at.values().copied().max()
    }
}

/// A short name for a dispute, since a row's own may be long and binary.
pub fn id(dispute: &Dispute) -> String {
    Hash::of("dispute", dispute).to_string()[..12].to_owned()
}

impl Versions {
    pub fn gather(nodes: &mut Nodes) -> Result<Self> {
        let mut gathered = Self::default();
        let mut pages: BTreeMap<_, _> =
            nodes.charter().with_role(Role::Node).map(|node| (node, Cursor::START)).collect();
        let count = pages.len();
        while !pages.is_empty() {
            let asked = std::mem::take(&mut pages);
            let inquiries =
                asked.iter().map(|(&node, from)| (node, Inquiry::Versions { from: from.clone() }));
            for (node, answer) in nodes.ask(inquiries.collect()) {
                let Ok(Disclosure::Versions { versions, next }) = answer else {
                    gathered.unheard.insert(node, answer.err().unwrap_or("its answer made no sense".into()));
                    continue;
                };
                for Shown { dispute, range, version } in versions {
                    let held = gathered.disputes.entry(dispute).or_default();
                    held.open_at.extend(range.map(|range| (node, range)));
                    held.by.extend(version.map(|version| (node, version)));
                }
                pages.extend(next.filter(|next| *next > asked[&node]).map(|next| (node, next)));
            }
        }
        let why = gathered.unheard.values().next().map_or("", String::as_str);
        ensure!(gathered.unheard.len() < count, "no node answered; is the cluster running? The first: {why}");
        gathered.disputes.retain(|_, held| !held.open_at.is_empty());
        Ok(gathered)
    }
}

pub fn run(Args { json, access }: Args) -> Result<()> {
    let mut panel = access.connect()?;
    // Nodes answer though the approvers are down, but the charter file may lack a node, or have a replaced key.
    let confirmed = panel.confirm_charters().context("these nodes may not be today's");
    let Versions { disputes, unheard } = Versions::gather(&mut Nodes::connect(&access, &panel)?)?;
    let name = |node: &ProcessId| panel.charter().name(*node);
    let spelled = |dispute: &Dispute, held: &Held| -> BTreeMap<_, _> {
        held.by
            .iter()
            .map(|(node, value)| (name(node), value.as_ref().map(|it| spell(dispute.row.space, it))))
            .collect()
    };
    let missed: Vec<_> = unheard.iter().map(|(node, why)| format!("{}: {why}", name(node))).collect();
    let outcome = confirmed.and_then(|()| {
        ensure!(missed.is_empty(), "some nodes may hold other disputes or versions ({})", missed.join("; "));
        Ok(())
    });
    if json {
        let disputes = disputes.iter().map(|(dispute, held)| {
            json!({ "id": id(dispute), "range": held.range(), "row": describe(&dispute.row), "versions": spelled(dispute, held) })
        });
        let unheard: Vec<_> = unheard.keys().map(name).collect();
        say_json(&json!({ "disputes": disputes.collect::<Vec<_>>(), "unheard": unheard }));
        return outcome;
    }
    for (dispute, held) in &disputes {
        let range = held.range().expect("a copy has it open");
        say(format_args!("{}  range {range}, {}", id(dispute), describe(&dispute.row)));
        if held.by.is_empty() {
            let ways = if dispute.row.space == Space::Data { "--set or --delete" } else { "--delete" };
            say(format_args!("    no node that answers has a version; settle it with {ways}"));
        }
        for (node, value) in spelled(dispute, held) {
            say(format_args!("    {node}  {}", abridge(value.as_deref())));
        }
    }
    if disputes.is_empty() {
        say(if outcome.is_ok() {
            "no row is in dispute"
        } else {
            "no node that answered has a row in dispute"
        });
    }
    outcome
}
