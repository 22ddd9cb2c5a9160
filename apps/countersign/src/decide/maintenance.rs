//! A window of maintenance: one proposal whose steps hold one rack after another.
//!
//! Each step ends the hold before it, and is a change on top of that one. So the rules take them only in order, and whoever
//! has the file can have one rack held at a time, and none after the window's end. The other racks are repaired as ever.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use countersign_net::now;
use countersign_types::{Charter, Millis, ProcessId, Role};

use super::proposal::{Proposal, charter_in};
use super::submit;
use crate::inspect::{Access, Panel};
use crate::output::date;
use crate::setup::limits::Time;
use crate::upkeep::selection::{Selection, by_rack};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// With none, every node
    #[command(flatten)]
    nodes: Selection,
    /// The time for all racks together, counted from now
    #[arg(long = "for", value_name = "TIME")]
    time: Time,
}

impl Args {
    pub fn steps(&self, charter: &Charter) -> Result<Vec<Charter>> {
        let (Time(time_ms), now_ms) = (self.time, now().unix_ms);
        let nodes = if self.nodes.is_empty() {
            charter.with_role(Role::Node).collect()
        } else {
            self.nodes.nodes(charter)?
        };
        for node in nodes.iter().filter_map(|&id| charter.member(id)) {
            ensure!(
                node.maintenance_until_ms <= now_ms,
                "{} is held already; end that hold or window first",
                node.name
            );
        }
        Ok(steps(charter, &nodes, now_ms.saturating_add(time_ms)))
    }
}

fn steps(charter: &Charter, nodes: &[ProcessId], until_ms: Millis) -> Vec<Charter> {
    let (mut next, mut before) = (charter.clone(), Vec::new());
    let step = |rack: Vec<ProcessId>| {
        for (nodes, until_ms) in [(&before, 0), (&rack, until_ms)] {
            nodes.iter().for_each(|id| next.members[usize::from(id.0)].maintenance_until_ms = until_ms);
        }
        (next.number, before) = (next.number + 1, rack);
        next.clone()
    };
    by_rack(charter, nodes).into_iter().chain([Vec::new()]).map(step).collect()
}

/// The nodes that each step holds, and the end of their holds. `None` if the steps do anything else.
fn holds<'a>(mut was: &'a Charter, steps: &[&'a Charter]) -> Option<(Vec<BTreeSet<ProcessId>>, Millis)> {
    let (mut held, mut until_ms) = (Vec::new(), 0);
    for &next in steps {
        let (mut expected, mut rack) = (was.clone(), BTreeSet::new());
        for (id, member) in next.serving() {
            let hold = &mut expected.members.get_mut(usize::from(id.0))?.maintenance_until_ms;
            if std::mem::replace(hold, member.maintenance_until_ms) < member.maintenance_until_ms {
                until_ms = member.maintenance_until_ms;
                rack.insert(id);
            }
        }
        let Charter { number, follows, recent, .. } = next.clone();
        (Charter { number, follows, recent, lapses_ms: None, ..expected } == *next).then_some(())?;
        held.push(rack);
        was = next;
    }
    held.last()?.is_empty().then_some((held, until_ms))
}

/// A signed window, as a roll uses it.
pub struct Window {
    path: PathBuf,
    held: Vec<BTreeSet<ProcessId>>,
    until_ms: Millis,
    /// How many steps this run has seen in force.
    done: usize,
}

impl Window {
    /// Fails unless it is signed, and has all these nodes.
    pub fn load(path: &Path, panel: &Panel, nodes: &[ProcessId]) -> Result<Self> {
        let (mut proposal, base) = Proposal::load(path, panel.charters())?;
        submit::check_signed(&mut proposal, &base)?;
        let steps = proposal.decisions.iter().map(charter_in).collect::<Option<Vec<_>>>();
        let (held, until_ms) = steps
            .and_then(|steps| holds(base.map().charter(), &steps))
            .with_context(|| format!("{} is not from `draft maintenance`", path.display()))?;
        for node in nodes {
            let name = panel.charter().name(*node);
            ensure!(
                held.iter().any(|it| it.contains(node)),
                "the window leaves out {name}; so must the roll"
            );
        }
        Ok(Self { path: path.into(), held, until_ms, done: 0 })
    }

    /// Holds the rack of these processes for at least `within`. If they are no nodes, it ends the last hold. Returns
    /// whether it had to move.
    pub fn move_to(&mut self, processes: &[ProcessId], within: Duration, access: &Access) -> Result<bool> {
        let place = self.held.iter().position(|rack| processes.iter().any(|id| rack.contains(id)));
        ensure!(
            place.is_none() || Duration::from_millis(self.until_ms.saturating_sub(now().unix_ms)) >= within,
            "the window ends at {}, which leaves less than --within; end it with `submit`, and draft another",
            date(self.until_ms)
        );
        let step = place.map_or(self.held.len(), |place| place + 1);
        let moves = std::mem::replace(&mut self.done, step) != step;
        if moves {
            submit::steps_of(&self.path, step, within, access)?;
        }
        Ok(moves)
    }

    /// Fails if the window has moved on from these processes' rack.
    pub fn check_holds(&self, processes: &[ProcessId], charter: &Charter) -> Result<()> {
        let nodes = processes.iter().filter_map(|&id| charter.member(id)).filter(|it| it.role == Role::Node);
        for node in nodes {
            let is_held = node.maintenance_until_ms >= self.until_ms;
            ensure!(is_held, "the window has passed {}; draft another for it", node.name);
        }
        Ok(())
    }
}

#[test]
fn the_rules_take_a_windows_steps_only_in_order_so_one_rack_is_held_at_a_time() {
    use countersign_types::charter::Change;

    let first = countersign_testbed::genesis(80, 40, 1).charter;
    let nodes = Vec::from_iter(first.with_role(Role::Node));
    let (mut charters, mut changes) = (vec![first.clone()], Vec::new());
    for step in steps(&first, &nodes, 9) {
        let was = charters.last().unwrap();
        changes.push(Change::draft(was, &step).unwrap());
        charters.push(changes.last().unwrap().applied_to(was).unwrap());
    }
    for (at, charter) in charters.iter().enumerate() {
        let held = charter.members.iter().filter(|it| it.maintenance_until_ms > 0);
        assert_eq!(held.count(), if (1..=40).contains(&at) { 2 } else { 0 });
        assert!(changes.iter().enumerate().all(|(step, it)| it.applied_to(charter).is_ok() == (step == at)));
    }
    let mut steps = Vec::from_iter(&charters[1..]);
    assert_eq!(holds(&first, &steps).map(|(held, until_ms)| (held.len(), until_ms)), Some((41, 9)));
    let more = Charter { operators_needed: 9, ..steps.pop().unwrap().clone() };
    steps.push(&more);
    assert_eq!(holds(&first, &steps), None);
}
