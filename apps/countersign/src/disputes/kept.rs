//! `countersign kept`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use countersign_types::disk::Space;
use countersign_types::dispute::{Disclosure, GivenUp, Inquiry, Kept, Series};
use countersign_types::wire::raft::Position;
use countersign_types::wire::replica::{Cursor, Written};
use countersign_types::{Charter, Role};
use serde_json::json;

use super::{abridge, describe, spell};
use crate::inspect::Access;
use crate::inspect::nodes::Nodes;
use crate::output::{date, note, plain, say, say_json};
use crate::upkeep::selection::serving;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node to ask
    node: String,
    /// List the rows that images and settlements have replaced, instead of the writes that were dropped
    #[arg(long)]
    rows: bool,
    /// List other nodes' versions of disputed rows instead
    #[arg(long, conflicts_with = "rows")]
    versions: bool,
    /// Print a line of JSON for each, with whole values
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { node: name, rows, versions, json, access }: Args) -> Result<()> {
    let mut panel = access.connect()?;
    // Nodes answer though the approvers are down, but the charter file may lack a node, or have a replaced key.
    let confirmed = panel.confirm_charters().context("these nodes may not be today's");
    let node = serving(panel.charter(), &name)?;
    ensure!(panel.charter().role(node) == Some(Role::Node), "{name} is not a storage node");
    let (series, what) = match (rows, versions) {
        (true, _) => (Series::Rows, "replaced rows"),
        (_, true) => (Series::Versions, "other node's version of a disputed row"),
        _ => (Series::Writes, "dropped writes"),
    };
    let mut nodes = Nodes::connect(&access, &panel)?;
    let (mut page, mut count, mut writes) = (Some(0), 0, Vec::new());
    while let Some(from) = page {
        let answer =
            nodes.ask([(node, Inquiry::Kept { series, from })].into()).remove(&node).expect("it was asked");
        let Disclosure::Kept { kept, next } = answer.map_err(|why| anyhow!("cannot ask {name}: {why}"))?
        else {
            bail!("{name}'s answer made no sense");
        };
        (page, count) = (next.filter(|next| *next > from), count + kept.len());
        for kept in kept {
            match kept.what {
                GivenUp::Write(entry, _) | GivenUp::Command(entry, _) => {
                    writes.push(((kept.range, entry), kept))
                }
                GivenUp::Row(..) | GivenUp::Version(..) => show(kept, panel.charter(), json),
            }
        }
    }
    // A copy finds the writes that it must drop from the last one back, and operators apply them again in order.
    writes.sort_by_key(|(place, kept)| (*place, matches!(kept.what, GivenUp::Command(..))));
    writes.dedup_by(|(place, kept), (first_place, first)| {
        place == first_place && repeats(&kept.what, &first.what)
    });
    writes.into_iter().for_each(|(_, kept)| show(kept, panel.charter(), json));
    if count == 0 && !json {
        note(format_args!("{name} keeps no {what}"));
    }
    confirmed
}

/// A node that restarts before the entries have left its log keeps them again, perhaps without their results. Listing
/// both would have operators apply a write twice.
fn repeats(later: &GivenUp, first: &GivenUp) -> bool {
    let ticket = |written: &Written| written.client.as_ref().map(|(ticket, _)| *ticket);
    match (later, first) {
        (GivenUp::Write(_, later), GivenUp::Write(_, first)) => ticket(later) == ticket(first),
        (GivenUp::Command(..), GivenUp::Write(..)) => true,
        _ => later == first,
    }
}

fn show(Kept { range, unix_ms, what }: Kept, charter: &Charter, json: bool) {
    let holder = if let GivenUp::Version(node, ..) = what { Some(plain(charter.name(node))) } else { None };
    let (entry, reply, rows) = match what {
        GivenUp::Row(row, value) | GivenUp::Version(_, row, value) => (None, None, vec![(row, Some(value))]),
        GivenUp::Command(entry, command) if json => {
            let command = plain(&format!("{command:?}"));
            return say_json(
                &json!({ "time_ms": unix_ms, "range": range, "entry": entry, "command": command, "rows": [] }),
            );
        }
        GivenUp::Command(Position { term, index }, command) => {
            let command = abridge(Some(&plain(&format!("{command:?}"))));
            return say(format_args!(
                "{}  range {range}, entry {index} of term {term}: {command}",
                date(unix_ms)
            ));
        }
        GivenUp::Write(entry, written) => {
            let effects = written.effects.into_iter().filter(|effect| effect.space != Space::Past);
            let rows = effects.map(|effect| (Cursor { space: effect.space, key: effect.key }, effect.value));
            (Some(entry), written.client.map(|(_, reply)| plain(&format!("{reply:?}"))), rows.collect())
        }
    };
    let rows = rows.iter().map(|(row, value)| (describe(row), value.as_ref().map(|it| spell(row.space, it))));
    if json {
        let rows: Vec<_> = rows.map(|(row, value)| json!({ "row": row, "value": value })).collect();
        return say_json(
            &json!({ "time_ms": unix_ms, "range": range, "entry": entry, "reply": reply, "version_of": holder, "rows": rows }),
        );
    }
    let entry = entry.map(|entry| format!(", entry {} of term {}", entry.index, entry.term));
    let entry = entry.or(holder.map(|holder| format!(", {holder}'s version"))).unwrap_or_default();
    for (row, value) in rows {
        say(format_args!("{}  range {range}{entry}: {row} = {}", date(unix_ms), abridge(value.as_deref())));
    }
}
