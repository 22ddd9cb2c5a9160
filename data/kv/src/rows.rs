//! One stored row of any space, as a dispute concerns it: what to call it, and which commands depend on it.

use countersign_types::command::{Command, Op};
use countersign_types::disk::Space;
use countersign_types::keys;
use countersign_types::restore::RestoreStep;
use countersign_types::snapshot::Phase;
use countersign_types::transaction::Ask;

use crate::locks::rows::{self, Subject};
use crate::{backup, locks, once, snapshot};

/// Names a row for operators.
pub fn describe_row(space: Space, key: &[u8]) -> String {
    match (space, once::parts(key), snapshot::version_of(key)) {
        (Space::Data, ..) => format!("the key \"{}\"", key.escape_ascii()),
        (Space::Once, Some((group, id)), _) => {
            format!("the ONCE id \"{}\" of \"{}\"", id.escape_ascii(), group.escape_ascii())
        }
        (Space::Past, _, Some((space, row))) => {
            format!("a snapshot's old value of {}", describe_row(space, &row))
        }
        (Space::Past, ..) => format!("the snapshots' record at \"{}\"", key.escape_ascii()),
        (Space::Locks, ..) if let Some(subject) = rows::subject(key) => match subject {
            Subject::Lock(space, row) => format!("a transaction's lock on {}", describe_row(space, &row)),
            Subject::Holder(tag, _) | Subject::Packed(tag) => {
                format!("a transaction's list of its locks in \"{}\"", tag.escape_ascii())
            }
            Subject::Outcome(tag, _) => format!("the outcome of a transaction in \"{}\"", tag.escape_ascii()),
        },
        _ => format!("the stray row \"{}\"", key.escape_ascii()),
    }
}

/// Whether a command may read or write the row.
pub fn depends_on(command: &Command, space: Space, key: &[u8]) -> bool {
    let is_named = |op: &Op| match space {
        Space::Data => op.keys().any(|named| **named == *key),
        _ => once::key_of(op).is_some_and(|id| *id == *key),
    };
    match command {
        Command::Watch { .. } | Command::Point { .. } | Command::Look(_) | Command::Cancel { .. } => false,
        // A write looks at the list of snapshots, and for its row's old value.
        _ if space == Space::Past => {
            (command.writes() || matches!(command, Command::At(_)))
                && snapshot::version_of(key).is_none_or(|(space, row)| depends_on(command, space, &row))
        }
        _ if space == Space::Locks => match (command, rows::subject(key)) {
            (Command::At(_) | Command::Export(_), _) => false,
            (Command::Snapshot(step), Some(Subject::Outcome(..))) => {
                matches!(step.phase, Phase::Prove { .. })
            }
            (Command::Across(step), _) => *locks::tag_of(space, key) == *step.tag,
            (Command::One(_) | Command::Atomic { .. }, Some(Subject::Packed(tag))) => {
                locks::wanted_by(command).iter().any(|it| *locks::tag_of(it.space, &it.key) == *tag)
            }
            (Command::Page { span, .. }, Some(Subject::Packed(tag))) => {
                span.overlaps(&keys::span_of_group(&tag))
            }
            (_, Some(Subject::Packed(tag))) => depends_on(command, Space::Data, &tag),
            (_, Some(Subject::Lock(space, row))) => depends_on(command, space, &row),
            _ => false,
        },
        Command::Across(step) if let Ask::Finish(finish) = &step.ask => {
            finish.changes.iter().any(|change| change.space == space && *change.key == *key)
        }
        Command::Across(_) => locks::wanted_by(command).iter().any(|it| it.space == space && *it.key == *key),
        Command::At(at) => depends_on(&at.command(), space, key),
        Command::One(op) => is_named(op),
        Command::Atomic { watches, ops } => {
            ops.iter().any(is_named)
                || (space == Space::Data && watches.iter().any(|(named, _)| **named == *key))
        }
        Command::Page { span, .. } => space == Space::Data && span.contains(key),
        Command::Snapshot(_) => false,
        Command::Restore(step) => match &**step {
            RestoreStep::Advance { .. } => false,
            RestoreStep::Replay(step) => {
                step.items.iter().map(backup::row_of).any(|it| it.0 == space && *it.1 == *key)
                    || (space == Space::Data && step.deltas.iter().any(|(named, _)| **named == *key))
            }
            RestoreStep::Fill(fill) => crate::span_in(space, &fill.span).contains(key),
            _ => true,
        },
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::Span;
    use countersign_types::command::{Item, Write};
    use countersign_types::restore::{Replay, Stage};

    use super::*;

    #[test]
    fn a_standbys_step_depends_only_on_the_rows_that_it_changes() {
        let (span, stage) = (Span::default(), Stage::Written);
        let item = |key: &'static str, id: Option<&'static str>| Item {
            key: key.into(),
            id: id.map(Into::into),
            value: None,
        };
        let replay = RestoreStep::Replay(Replay {
            restore: Default::default(),
            span: span.clone(),
            from: stage,
            to: stage,
            items: vec![item("a", None), item("b", Some("1"))],
            deltas: vec![("c".into(), 1)],
        });
        let opening = RestoreStep::Advance { restore: Default::default(), span, from: Vec::new(), to: None };
        let dependent = |step: RestoreStep| {
            let (command, id) = (Command::Restore(step.into()), once::key(b"b", b"1"));
            let keys = [b"a", b"b", b"c", b"d"].map(|key| depends_on(&command, Space::Data, key));
            (keys.map(u8::from), depends_on(&command, Space::Once, &id))
        };
        assert_eq!([replay, opening].map(dependent), [([1, 0, 1, 0], true), ([0; 4], false)]);
    }

    #[test]
    fn only_the_commands_that_reach_a_row_depend_on_it() {
        let get = |key: &'static str| Command::One(Op::Get { key: key.into() });
        let pay = |id: &'static str| {
            let write = Box::new(Write::Take { key: "{a}x".into() });
            Command::One(Op::Once { id: id.into(), write })
        };
        let list = |start: &'static str| {
            let span = Span { start: start.into(), end: None };
            Command::Page { span, reverse: false, limit: 9, values: true }
        };
        let commands = [get("{a}x"), get("{a}y"), pay("1"), pay("2"), list(""), list("~")];
        let dependent =
            |space, key: &[u8]| commands.each_ref().map(|it| u8::from(depends_on(it, space, key)));
        assert_eq!(dependent(Space::Data, b"{a}x"), [1, 0, 1, 1, 1, 0]);
        assert_eq!(dependent(Space::Once, &once::key(b"{a}x", b"1")), [0, 0, 1, 0, 0, 0]);
        assert_eq!(dependent(Space::Past, b""), [0, 0, 1, 1, 0, 0]);
        let old_value = |key: &[u8]| [key, &[0; 10]].concat();
        assert_eq!(dependent(Space::Past, &old_value(b"{a}x")), [0, 0, 1, 1, 0, 0]);
        assert_eq!(dependent(Space::Past, &old_value(b"{a}y")), [0; 6]);
        assert_eq!(describe_row(Space::Past, &old_value(b"k")), "a snapshot's old value of the key \"k\"");
    }
}
