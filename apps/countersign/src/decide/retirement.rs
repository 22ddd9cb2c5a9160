//! What only the nodes can say against their retirement.

use std::time::{Duration, Instant};

use anyhow::Result;
use countersign_chain::Lineage;
use countersign_rules::{Entry, Map};
use countersign_types::report::Kind;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::{Charter, ProcessId, Role, Standing};

use super::proposal::charter_in;
use crate::inspect::{Overview, Panel, alerts};
use crate::limits::*;
use crate::output::note;
use crate::setup::slips::Slip;

/// A node that has been repaired around is empty by the map, but keeps dropped writes, and its versions of disputed
/// rows. A rebuild or an epoch retires only what is lost.
pub fn slips(panel: &mut Panel, decisions: &[Entry]) -> Result<Vec<Slip>> {
    let [.., decision @ Entry::Amendment(_)] = decisions else { return Ok(Vec::new()) };
    let (was, next) = (panel.charter().clone(), charter_in(decision).expect("an amendment is a charter"));
    let retired = Vec::from_iter(was.with_role(Role::Node).filter(|&node| next.role(node).is_none()));
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    let overview = Overview::ask_in_full(panel)?;
    let alerts = alerts::gather(panel)?;
    let mut slips = Vec::new();
    for id in retired {
        let Some(node) = overview.nodes.iter().find(|node| node.name == was.name(id)) else { continue };
        let NodeStatus { name, stats, state, .. } = node;
        let is_dead = *state == NodeState::Dead;
        // A node that is not heard erases them at its next start, and only its report outlasts its heartbeats.
        let has_reported = (is_dead || *state == NodeState::Suspect)
            && alerts.iter().any(|it| it.kind == Kind::WritesDropped && it.culprit.as_ref() == Some(name));
        let keeps = stats.keeps_dropped_writes || has_reported;
        let will_erase = keeps && (!is_dead || has_drained(&panel.charters().lineage, was.number, id));
        slips.extend((!is_dead && stats.disputed_versions > 0).then(|| disputed(name)));
        slips.extend(will_erase.then(|| kept(name)));
        slips.extend(awaited(&overview, name));
    }
    Ok(slips)
}

/// The draining nodes that `next` retires, and that must first be empty.
pub fn undrained(map: &Map, next: &Charter) -> Vec<ProcessId> {
    let draining =
        map.charter().serving().filter(|(_, it)| it.standing == Standing::Draining && next.is_change());
    draining.map(|(id, _)| id).filter(|&node| next.role(node).is_none() && map.load(node).held > 0).collect()
}

/// The feed's records stay on a node that their copies leave, and no feeder asks a retired one. So this waits until the archive
/// has a beat that ended after the nodes were found empty.
pub fn await_archive(
    panel: &mut Panel,
    map: &Map,
    next: &Charter,
    deadline: Instant,
) -> Result<Option<Slip>> {
    let (was, since) = (map.charter(), Instant::now());
    let is_left = |node| next.role(node).is_none() && map.load(node).held == 0;
    if was.feeders.is_empty() || next.feeders.is_empty() || !was.with_role(Role::Node).any(is_left) {
        return Ok(None);
    }
    note("waiting: the feed's archive may lack records that only those nodes have");
    while Instant::now() < deadline.max(since + ARCHIVE_WITHIN) {
        let waited = since.elapsed();
        if Overview::ask(panel)?
            .feed_lag_ms()
            .is_some_and(|ms| Duration::from_millis(ms) + STATS_AGE < waited)
        {
            return Ok(None);
        }
        std::thread::sleep(WATCH_EVERY);
    }
    let text = "the feed is behind, and would lose the records that only those nodes have; start its feeders, and submit it again";
    Ok(Some(Slip::new("feed-gap", text.to_owned())))
}

/// A node goes by the charters that it has seen, and may have missed the end of a drain.
fn has_drained(lineage: &Lineage, newest: u32, node: ProcessId) -> bool {
    let drained_under =
        |number| lineage.as_of(number).member(node).is_some_and(|it| it.standing == Standing::Draining);
    (0..=newest).any(drained_under)
}

/// The map shows a majority there. Only the other voters' nodes know that their copies cannot go on without this one.
fn awaited(overview: &Overview, name: &String) -> Option<Slip> {
    let waits = |other: &String| other != name && overview.running().any(|node| node.name == *other);
    let stopped = overview.at_risk.iter().filter(|it| !it.has_majority && it.unhealthy.contains(name));
    let count = stopped.filter(|it| it.unhealthy.iter().any(waits)).count();
    let text = format!(
        "{count} ranges wait for {name}, which could then never end their wait; `countersign status` says what can"
    );
    (count > 0).then(|| Slip::new("majority", text))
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

#[test]
fn a_node_for_which_running_copies_wait_is_not_retired_unawares() {
    use countersign_types::RangeId;
    use countersign_types::status::{RangeAtRisk, Status};

    let stops = |unhealthy: &[&str]| {
        let node =
            |(name, state): (&str, _)| NodeStatus { name: name.into(), state, ..NodeStatus::default() };
        let nodes = [("dark", NodeState::Dead), ("waiting", NodeState::Live)].map(node).into();
        let range = RangeAtRisk {
            range: RangeId(1),
            span: Default::default(),
            has_majority: unhealthy.len() < 2,
            healthy: Vec::new(),
            unhealthy: unhealthy.iter().map(|&name| name.into()).collect(),
            behind: Vec::new(),
        };
        let merged = Status { nodes, at_risk: vec![range], ..Status::default() };
        awaited(&Overview { merged, taken_at_ms: 0, approvers: Vec::new() }, &"dark".into()).is_some()
    };
    assert!(stops(&["dark", "waiting"]) && !stops(&["dark"]));
}

#[test]
fn a_drain_that_has_been_undone_still_counts_for_a_node_that_may_not_know() {
    use countersign_testbed::{Testbed, genesis};
    use countersign_types::block::Succession;

    let genesis = genesis(4, 4, 1);
    let (bed, mut lineage) = (Testbed::from_genesis(&genesis), Lineage::new(&genesis));
    for standing in [Standing::Draining, Standing::Active] {
        let mut next = lineage.newest().clone();
        (next.number, next.members[0].standing) = (next.number + 1, standing);
        lineage.admit(Succession::Amendment(bed.endorse(next))).unwrap();
    }
    assert_eq!(
        [0, 1].map(|node| has_drained(&lineage, lineage.newest().number, ProcessId(node))),
        [true, false]
    );
}
