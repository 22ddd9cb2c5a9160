//! Which rows a command uses, and how, as far as can be told without running it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use countersign_types::command::{Answer, Command, Condition, Mark, Op, StepKind, Write};
use countersign_types::disk::Space;
use countersign_types::transaction::{Ask, Decide, Mode, Need, TagStep, Want};
use countersign_types::{Bytes, keys};

use super::rows::stored_tag;
use crate::{changes, once, reordered};

/// The rows that these operations and watches use, in order and each once.
pub fn wants(ops: &[Op], watches: &[(Bytes, Mark)]) -> Vec<Want> {
    let mut wants = Vec::from_iter(watches.iter().map(|(key, _)| watched(key)));
    for op in ops {
        for (position, (key, change)) in changes(op).enumerate() {
            let is_write_once = matches!(op, Op::AddOnly(add) if add.write_once.get(position) == Some(&true));
            let mode = match op.write() {
                Some(Write::Steps { steps })
                    if let StepKind::Add { delta, floor } = steps[position].kind
                        && !is_write_once =>
                {
                    Mode::Add { debits: delta.min(0), credits: delta.max(0), floor }
                }
                _ if change.is_some() => Mode::Write,
                _ => Mode::Read,
            };
            let need = need(op, position).max(if is_write_once { Need::Presence } else { Need::Nothing });
            wants.push(Want { space: Space::Data, key: key.clone(), mode, need });
        }
        let id = once::key_of(op).map(|key| Want {
            space: Space::Once,
            key,
            mode: Mode::Write,
            need: Need::Value,
        });
        wants.extend(id);
        if reordered::are_sought(ops) {
            let read = |key| Want { space: Space::Once, key, mode: Mode::Read, need: Need::Value };
            wants.extend(reordered::rows(op).map(read));
        }
    }
    wants.sort_by(|one, other| (one.space, &one.key).cmp(&(other.space, &other.key)));
    wants.dedup_by(|later, first| {
        let is_same = (later.space, &later.key) == (first.space, &first.key);
        if is_same {
            first.mode = shared(first.mode, later.mode).unwrap_or(Mode::Write);
            first.need = match (first.need.min(later.need), first.need.max(later.need), first.mode) {
                // A length of 0 does not show whether the key exists, and a write changes the length.
                (Need::Presence, Need::Length, _) | (_, Need::Length, Mode::Write) => Need::Value,
                (_, most, _) => most,
            };
        }
        is_same
    });
    wants
}

/// The mode for two uses of one key, unless they need it to themselves.
fn shared(first: Mode, later: Mode) -> Option<Mode> {
    match (first, later) {
        (Mode::Read, Mode::Read) => Some(Mode::Read),
        (Mode::Add { debits, credits, floor }, Mode::Add { debits: less, credits: more, floor: other }) => {
            let (debits, credits) = (debits.checked_add(less)?, credits.checked_add(more)?);
            Some(Mode::Add { debits, credits, floor: floor.max(other) })
        }
        _ => None,
    }
}

fn watched(key: &Bytes) -> Want {
    Want { space: Space::Data, key: key.clone(), mode: Mode::Read, need: Need::Nothing }
}

/// How much the operation's result and effects depend on its key at `position`.
fn need(op: &Op, position: usize) -> Need {
    let Some(write) = op.write() else {
        return match op {
            Op::Set { .. } => Need::Nothing,
            Op::Exists { .. } | Op::Type { .. } => Need::Presence,
            Op::Length { .. } => Need::Length,
            _ => Need::Value,
        };
    };
    match write {
        Write::Set { answer: Answer::Previous, .. } | Write::Set { condition: Condition::Equal(_), .. } => {
            Need::Value
        }
        Write::Set { condition: Condition::Always, .. } | Write::SetMany { .. } => Need::Nothing,
        Write::Set { .. } | Write::SetManyIfAbsent { .. } | Write::Delete { .. } => Need::Presence,
        Write::Adjust { .. } if position > 0 => Need::Nothing,
        Write::Adjust { .. } | Write::DeleteIfEqual { .. } | Write::Take { .. } => Need::Value,
        Write::Steps { steps } => match steps[position].kind {
            StepKind::Set(_) => Need::Nothing,
            StepKind::Exists | StepKind::Absent | StepKind::Delete => Need::Presence,
            StepKind::Equals(_) | StepKind::Adjust { .. } | StepKind::Add { .. } => Need::Value,
        },
    }
}

/// The rows of its own range that a command uses by name.
pub fn wanted_by(command: &Command) -> Cow<'_, [Want]> {
    match command {
        Command::One(_) => wants(command.ops(), &[]).into(),
        Command::Atomic { watches, ops } => wants(ops, watches).into(),
        Command::Watch { keys } | Command::Point { keys } => {
            BTreeSet::from_iter(keys).into_iter().map(watched).collect()
        }
        Command::Across(step) if let Ask::Lock(lock) = &step.ask => lock.wants[..].into(),
        Command::Across(step) => {
            step.decisions().iter().flat_map(|it| wanted_at_home(&step.tag, it)).collect()
        }
        _ => Cow::Borrowed(&[]),
    }
}

pub(super) fn wanted_at_home(home: &[u8], decide: &Decide) -> Vec<Want> {
    let mut wants = wants(&decide.ops, &decide.watches);
    wants.retain(|want| *tag_of(want.space, &want.key) == *home);
    wants
}

/// The keys that a step may change or lock, whatever its range holds.
pub fn named_keys(step: &TagStep) -> Vec<&Bytes> {
    match &step.ask {
        Ask::Lock(lock) => lock.wants.iter().filter(|it| it.mode != Mode::Read).map(|it| &it.key).collect(),
        Ask::Decide(_) | Ask::DecideEach(_) => {
            let ops = step.decisions().iter().flat_map(|it| &it.ops);
            ops.flat_map(Op::keys).filter(|key| *keys::group(key) == *step.tag).collect()
        }
        Ask::Finish(finish) => finish.changes.iter().map(|change| &change.key).collect(),
        Ask::Find { .. } | Ask::Resolve(_) | Ask::Forget(_) => Vec::new(),
    }
}

/// The tag that a row of any of a range's spaces belongs to.
pub fn tag_of(space: Space, key: &[u8]) -> Cow<'_, [u8]> {
    match space {
        Space::Data => keys::group(key).into(),
        // Most tags have nothing escaped.
        _ => match stored_tag(key) {
            escaped if once::has_zero(escaped) => keys::group(&once::group(key)).to_vec().into(),
            plain => plain.into(),
        },
    }
}
