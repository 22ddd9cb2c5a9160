//! Chooses the next batch: deaths, then repairs with the fewest copies first, then other due moves, and balance if nothing is due.
//!
//! Each command is tried on a [`DryRun`] of the map by the very rules that will judge it, so the planner
//! cannot propose anything illegal, and each choice sees the load that earlier ones have added.

use std::collections::BTreeSet;

use countersign_rules::{Backlog, Command, DryRun, Incarnation, Map, full_batch};
use countersign_types::order::Cause;
use countersign_types::{ProcessId, RangeId};

use crate::balance::{Balancer, fullness};

/// What the planner knows beyond the map.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// Nodes that seem to be down but are not dead yet. Copies go elsewhere where there is a choice.
    pub suspects: BTreeSet<ProcessId>,
    /// Whether a move whose only destinations are suspects should wait, in case they die soon.
    pub patient: bool,
    /// Whether to look for balance moves, which takes a scan.
    pub balance: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Planner {
    /// The caller tells it of every block, and refreshes it.
    pub backlog: Backlog,
    balancer: Balancer,
}

impl Planner {
    /// The commands of the next batch. None is planned again once the map shows it.
    pub fn plan(&mut self, mut dry_run: DryRun<'_>, outlook: &Outlook) -> Vec<Command> {
        let condemned: Vec<Incarnation> = dry_run.silent_nodes().collect();
        let deaths = condemned.into_iter().filter(|&life| dry_run.try_death(life).is_ok());
        let mut commands: Vec<Command> = deaths.map(Command::DeclareDead).collect();
        if !commands.is_empty() {
            return commands;
        }

        let live = |range| dry_run.voters(range).iter().filter(|seat| !dry_run.is_dead(seat.node)).count();
        let mut due: Vec<(Cause, usize, RangeId)> =
            self.backlog.due().map(|(range, cause)| (cause, live(range), range)).collect();
        due.sort_unstable();
        let most = full_batch(dry_run.charter());
        let moves = due.iter().filter_map(|&(.., range)| plan_due_move(&mut dry_run, range, outlook));
        commands.extend(moves.take(most));

        // A suspect may be about to die, and its ranges should then be free to repair.
        if due.is_empty() && outlook.balance && outlook.suspects.iter().all(|&node| dry_run.is_dead(node)) {
            commands.extend(self.balancer.plan(&mut dry_run, most).into_iter().map(Command::Move));
        }
        commands
    }
}

fn plan_due_move(dry_run: &mut DryRun<'_>, range: RangeId, outlook: &Outlook) -> Option<Command> {
    let map: &Map = dry_run;
    let due = map.due(range)?.ok()?;
    let is_suspect = |node: &ProcessId| outlook.suspects.contains(node);
    let rank = |node: &ProcessId| (is_suspect(node), !due.destinations.contains(node), fullness(map, *node));
    let to = due.destinations.iter().chain(&due.stand_ins).copied().min_by_key(rank);
    if (outlook.patient && to.as_ref().is_some_and(is_suspect))
        || due.waits_for(|node| is_suspect(&node), map.shares())
    {
        return None;
    }
    let request = due.command(range, to);
    dry_run.try_move(&request).ok()?;
    Some(Command::Move(request))
}
