//! What an operation may do to each of its keys, as far as can be told without running it.

use countersign_types::Bytes;
use countersign_types::command::{Command, Op, StepKind, Write};
use countersign_types::restore::RestoreStep;
use countersign_types::transaction::Ask;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Set,
    Adjust,
    Delete,
}

/// Each of [`Op::keys`], with `None` if it is only read.
pub fn changes(op: &Op) -> impl Iterator<Item = (&Bytes, Option<Change>)> {
    op.keys().enumerate().map(move |(position, key)| {
        let change = match op.write() {
            None => op.writes().then_some(Change::Set),
            Some(Write::Adjust { .. }) if position == 0 => Some(Change::Adjust),
            Some(
                Write::Set { .. }
                | Write::SetMany { .. }
                | Write::SetManyIfAbsent { .. }
                | Write::Adjust { .. },
            ) => Some(Change::Set),
            Some(Write::Delete { .. } | Write::DeleteIfEqual { .. } | Write::Take { .. }) => {
                Some(Change::Delete)
            }
            Some(Write::Steps { steps }) => match steps[position].kind {
                StepKind::Exists | StepKind::Absent | StepKind::Equals(_) => None,
                StepKind::Adjust { .. } | StepKind::Add { .. } => Some(Change::Adjust),
                StepKind::Set(_) => Some(Change::Set),
                StepKind::Delete => Some(Change::Delete),
            },
        };
        (key, change)
    })
}

pub fn adds_nothing(op: &Op) -> bool {
    op.once_id().is_none() && changes(op).all(|(_, change)| matches!(change, None | Some(Change::Delete)))
}

pub fn adds_only_under_id(op: &Op) -> bool {
    op.once_id().is_some() || adds_nothing(op)
}

/// Whether the command adds data only under ids, and so none if they are all known.
pub fn may_be_repeat(command: &Command) -> bool {
    let ops = command.ops();
    !ops.is_empty() && ops.iter().all(adds_only_under_id)
}

/// Whether the command cannot add data, and so may run on a full disk or a full tag.
pub fn only_deletes(command: &Command) -> bool {
    match command {
        Command::One(op) => adds_nothing(op),
        Command::Atomic { ops, .. } => ops.iter().all(adds_nothing),
        // A backup is most wanted when disks are full, and keeps no old values while nothing is written.
        Command::Snapshot(step) => step.snapshot.is_backups() || !step.phase.keeps(),
        Command::Purge { .. } | Command::Cancel { .. } => true,
        Command::Restore(step) if matches!(**step, RestoreStep::Fill(_)) => false,
        Command::Restore(step) => {
            step.items().iter().all(|item| item.value.is_none())
                && !matches!(&**step, RestoreStep::Replay(it) if !it.deltas.is_empty())
        }
        // Locks and outcomes last only moments, and a transaction that has committed must be finished.
        Command::Across(step) => match &step.ask {
            Ask::Lock(lock) => lock.adds_nothing,
            Ask::Decide(_) | Ask::DecideEach(_) => {
                step.decisions().iter().all(|it| it.only_repeats || it.ops.iter().all(adds_nothing))
            }
            Ask::Finish(_) | Ask::Find { .. } | Ask::Resolve(_) | Ask::Forget(_) => true,
        },
        Command::Import { .. } | Command::Snapshots(_) => false,
        Command::Watch { .. }
        | Command::Page { .. }
        | Command::Export(_)
        | Command::At(_)
        | Command::Point { .. }
        | Command::Look(_) => true,
    }
}
