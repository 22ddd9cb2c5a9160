//! What only the nodes can say against their retirement.

use anyhow::Result;
use countersign_rules::Entry;
use countersign_types::Role;
use countersign_types::status::{NodeState, NodeStatus};

use super::proposal::charter_in;
use crate::inspect::{Overview, Panel};
use crate::setup::slips::Slip;

/// A node that has been repaired around is empty by the map, but keeps dropped writes, and its versions of disputed
/// rows. A rebuild or an epoch retires only what is lost.
pub fn slips(panel: &mut Panel, decisions: &[Entry]) -> Result<Vec<Slip>> {
    let [decision @ Entry::Amendment(_)] = decisions else { return Ok(Vec::new()) };
    let (was, next) = (panel.charter().clone(), charter_in(decision).expect("an amendment is a charter"));
    let retired = was.with_role(Role::Node).filter(|&node| next.role(node).is_none());
    let retired = Vec::from_iter(retired.map(|node| was.name(node)));
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    let overview = Overview::ask(panel)?;
    let leaving = overview.nodes.iter().filter(|node| retired.contains(&node.name.as_str()));
    Ok(leaving.filter(|node| node.state != NodeState::Dead).flat_map(slips_of).collect())
}

fn slips_of(NodeStatus { name, stats, .. }: &NodeStatus) -> impl Iterator<Item = Slip> {
    let disputed = format!(
        "{name} has its own version of a disputed row; settle what `countersign disputes` lists first"
    );
    let kept = format!(
        "{name} keeps writes that their range went on without, and will erase them; first save what \
         `countersign kept {name} --json` prints, with and without --rows"
    );
    let disputed = (stats.disputed_versions > 0).then(|| Slip::new("disputed", disputed));
    disputed.into_iter().chain(stats.keeps_dropped_writes.then(|| Slip::new("kept", kept)))
}
