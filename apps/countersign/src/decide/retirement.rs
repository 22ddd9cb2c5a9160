//! What only the nodes can say against their retirement.

use anyhow::Result;
use countersign_rules::Entry;
use countersign_types::report::Kind;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::{Role, Standing};

use super::proposal::charter_in;
use crate::inspect::{Overview, Panel, alerts};
use crate::setup::slips::Slip;

/// A node that has been repaired around is empty by the map, but keeps dropped writes, and its versions of disputed
/// rows. A rebuild or an epoch retires only what is lost.
pub fn slips(panel: &mut Panel, decisions: &[Entry]) -> Result<Vec<Slip>> {
    let [decision @ Entry::Amendment(_)] = decisions else { return Ok(Vec::new()) };
    let (was, next) = (panel.charter().clone(), charter_in(decision).expect("an amendment is a charter"));
    let retired = Vec::from_iter(was.with_role(Role::Node).filter(|&node| next.role(node).is_none()));
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    let overview = Overview::ask(panel)?;
    let alerts = alerts::gather(panel)?;
    let mut slips = Vec::new();
    for id in retired {
        let Some(node) = overview.nodes.iter().find(|node| node.name == was.name(id)) else { continue };
        let NodeStatus { name, stats, state, .. } = node;
        let is_dead = *state == NodeState::Dead;
        // A node that is not heard erases them at its next start, and only its report outlasts its heartbeats.
        let has_reported = (is_dead || *state == NodeState::Suspect)
            && alerts.iter().any(|it| it.kind == Kind::WritesDropped && it.culprit.as_ref() == Some(name));
        let will_erase = !is_dead || was.member(id).is_some_and(|it| it.standing == Standing::Draining);
        slips.extend((!is_dead && stats.disputed_versions > 0).then(|| disputed(name)));
        slips.extend((will_erase && (stats.keeps_dropped_writes || has_reported)).then(|| kept(name)));
    }
    Ok(slips)
}

fn disputed(name: &str) -> Slip {
    let text = format!(
        "{name} has its own version of a disputed row; settle what `countersign disputes` lists first"
    );
    Slip::new("disputed", text)
}

fn kept(name: &str) -> Slip {
    let text = format!(
        "{name} keeps writes that their range went on without, and will erase them; first save what \
         `countersign kept {name} --json` prints while it runs, with and without --rows"
    );
    Slip::new("kept", text)
}
