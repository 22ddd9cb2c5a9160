//! `countersign charter`.

use anyhow::Result;
use countersign_credentials::CharterFile;
use countersign_types::charter::Cell;
use countersign_types::{Charter, Member, Role};
use serde_json::json;

use super::diff;
use crate::inspect::{Access, Panel};
use crate::output::{note, place, say, say_json, say_table, word};
use crate::setup::inventory::Inventory;
use crate::setup::limits;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// First add the cluster's newer charters to the charter file
    #[arg(long)]
    fetch: bool,
    /// Print only the names of the members in these roles, for a script to go through
    #[arg(long, value_name = "ROLE", num_args = 1.., value_parser = parse_role, conflicts_with = "json")]
    names: Vec<Role>,
    /// Print it as an inventory, to edit for `draft apply`
    #[arg(long, conflicts_with_all = ["json", "names"])]
    inventory: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

fn parse_role(word: &str) -> serde_json::Result<Role> {
    serde_json::from_value(word.into())
}

pub fn run(Args { fetch, names, inventory, json, access }: Args) -> Result<()> {
    let file = if fetch { fetch_newest(&access)? } else { access.charters()? };
    let (cluster, charter) = (file.lineage.cluster(), file.lineage.newest());
    if !names.is_empty() {
        names.iter().flat_map(|&role| charter.with_role(role)).for_each(|id| say(charter.name(id)));
    } else if inventory {
        say(Inventory::text_of(charter));
    } else if json {
        say_json(&json!({ "cluster": cluster, "charter": charter }));
    } else {
        say(format_args!("cluster {cluster}\ncharter {}\nrules {}", charter.number, charter.rules));
        show(charter);
    }
    Ok(())
}

fn fetch_newest(access: &Access) -> Result<CharterFile> {
    let mut panel = access.connect()?;
    if let Some(lineage) = panel.mended_charters()? {
        CharterFile { lineage, ..panel.charters().clone() }.save(&access.charter_path()?)?;
        note("the charter file had an amendment that the log did not take; it now has the log's");
        panel = access.connect()?;
    }
    let confirmed = panel.confirm_charters();
    panel.charters().save(&access.charter_path()?)?;
    confirmed.map(|()| panel.charters().clone())
}

pub(super) fn update_file(access: &Access, panel: &mut Panel) -> Result<CharterFile> {
    panel.learn_charters()?;
    panel.charters().save(&access.charter_path()?)?;
    Ok(panel.charters().clone())
}

pub fn show(charter: &Charter) {
    say(format_args!("\n{} of these operators must sign:", charter.operators_needed));
    charter.operators.iter().for_each(|key| say(format_args!("  {}", diff::operator(charter, key))));
    let purgers = Some(diff::purgers(charter)).filter(|names| !names.is_empty());
    say(format_args!("\nrouters that may purge with DELRANGE: {}", purgers.as_deref().unwrap_or("none")));
    if charter.seventh.is_fenced {
        say("\nthe cluster is fenced, and refuses every write");
    }
    say("");
    say_table(["LIMIT", "VALUE"], limits::spell(&charter.limits).map(|(name, value)| [name.into(), value]));
    say("");
    let row = |(id, member): (_, &Member)| {
        let weight = if member.role == Role::Node { member.weight.to_string() } else { String::new() };
        let Member { name, role, standing, rack, address, key, .. } = member.clone();
        [name, word(&role), word(&standing), place(charter.site(id), &rack), address, weight, key.to_string()]
    };
    say_table(["NAME", "ROLE", "STANDING", "RACK", "ADDRESS", "WEIGHT", "KEY"], charter.serving().map(row));
    if !charter.cells().is_empty() {
        let row = |cell: &Cell| {
            let serving = cell.nodes.iter().filter(|&&node| charter.role(node).is_some());
            let names = Vec::from_iter(serving.map(|&node| charter.name(node)));
            [cell.number.to_string(), cell.weight.to_string(), names.join(" ")]
        };
        say(format_args!("\ncells of about {} nodes:", charter.seventh.cells.size));
        say_table(["CELL", "WEIGHT", "NODES"], charter.cells().iter().map(row));
    }
}
