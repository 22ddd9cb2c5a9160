//! A copy that is sent to a node which is down, but not yet dead, ties its range up until the voters give that node
//! up. The rules allow it, since the log does not know who is down. So approvers keep such a batch out of the log,
//! and its repairs stay due. An honest coordinator, which has their hints, chooses such a node only as a last resort.

use countersign_chain::ChainClient;
use countersign_rules::{Command, Entry};
use countersign_types::report::{Kind, Report};
use countersign_types::{Now, ProcessId};

use crate::watch::Watch;

/// The report against a batch that chooses an unreachable node where it could have chosen one that is heard.
pub fn object(now: Now, entry: &Entry, watch: &Watch, chain: &mut ChainClient) -> Option<Report> {
    let Entry::Batch(batch) = entry else { return None };
    let unreachable = watch.unreachable(now, chain.map());
    let aimed_at = |command: &Command| match command {
        Command::Move(request) => request.add.iter().copied().find(|node| unreachable.contains(node)),
        _ => None,
    };
    batch.value.commands.iter().find_map(aimed_at)?;

    // Each choice is seen as its planner saw it, after the commands before it.
    let mut dry_run = chain.dry_run();
    let is_heard = |node: &ProcessId| !watch.suspects().contains(node);
    for command in &batch.value.commands {
        match command {
            Command::DeclareDead(incarnation) => _ = dry_run.try_death(*incarnation),
            Command::Move(request) => {
                let due = aimed_at(command).and_then(|_| dry_run.due(request.range)?.ok());
                let had_choice =
                    due.is_none_or(|due| due.destinations.iter().chain(&due.stand_ins).any(is_heard));
                if dry_run.try_move(request).is_ok()
                    && let Some(node) = aimed_at(command).filter(|_| had_choice)
                {
                    let (number, node) = (batch.value.number, dry_run.charter().name(node));
                    let detail = format!(
                        "batch {number} needlessly sends a copy to {node}, which most nodes cannot hear"
                    );
                    return Some(Report::observed(
                        Kind::UnreachableDestination,
                        batch.signer,
                        Some(request.range),
                        detail,
                    ));
                }
            }
            _ => {}
        }
    }
    None
}
