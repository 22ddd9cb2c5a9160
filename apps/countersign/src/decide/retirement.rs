//! What only the nodes can say against their retirement.

use anyhow::Result;
use countersign_rules::Entry;
use countersign_types::Role;

use super::proposal::charter_in;
use crate::inspect::{Overview, Panel};
use crate::setup::slips::Slip;

/// A node that has been repaired around is empty by the map, but keeps its versions of disputed rows. A rebuild or an
/// epoch retires only what is lost.
pub fn slips(panel: &mut Panel, decisions: &[Entry]) -> Result<Vec<Slip>> {
    let [decision @ Entry::Amendment(_)] = decisions else { return Ok(Vec::new()) };
    let (was, next) = (panel.charter().clone(), charter_in(decision).expect("an amendment is a charter"));
    let retired = was.with_role(Role::Node).filter(|&node| next.role(node).is_none());
    let retired = Vec::from_iter(retired.map(|node| was.name(node)));
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    let holders = Overview::ask(panel)?
        .holders_of_versions()
        .filter(|name| retired.contains(&name.as_str()))
        .collect::<Vec<_>>();
    let slip = |name| {
        let reason = format!(
            "{name} has its own version of a disputed row; settle what `countersign disputes` lists first"
        );
        Slip::new("disputed", reason)
    };
    Ok(holders.into_iter().map(slip).collect())
}
