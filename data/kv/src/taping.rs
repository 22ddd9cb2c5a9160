//! What the change feed's records say of a command's effects.

use countersign_types::command::{Effect, Op, StepKind, Write};
use countersign_types::disk::Space;
use countersign_types::feed::{Change, Tape};
use countersign_types::transaction::Mode;

use crate::{locks, once};

/// Adds a change to a client's key or to an id. Other rows are the range's own business.
#[inline]
pub fn effect(Effect { space, key, value }: &Effect, tape: &mut Tape) {
    let value = value.as_deref().map(Into::into);
    match (space, value) {
        (Space::Data, Some(value)) => tape.push(Change::Set { key: key[..].into(), value }),
        (Space::Data, None) => tape.push(Change::Delete { key: key[..].into() }),
        (Space::Once, kept) if let Some((group, id)) = once::parts(key) => {
            tape.push(Change::Once { group: group[..].into(), id: id[..].into(), kept })
        }
        _ => {}
    }
}

/// Adds what one operation has done. A key that it only adds to may have other transactions' additions open, which its new
/// balance lacks. So the record has the amount.
pub(crate) fn op<'a>(op: &Op, effects: impl Iterator<Item = &'a Effect>, tape: &mut Tape) {
    let is_add = |kind: &StepKind| matches!(kind, StepKind::Add { .. });
    let adds = matches!(op.write(), Some(Write::Steps { steps }) if steps.iter().any(|it| is_add(&it.kind)));
    let wants = if adds { locks::wants(std::slice::from_ref(op), &[]) } else { Vec::new() };
    for it in effects {
        let want = wants.binary_search_by_key(&(it.space, &it.key), |want| (want.space, &want.key));
        match want.map(|at| wants[at].mode) {
            Ok(Mode::Add { debits, credits, .. }) => {
                tape.push(Change::Add { key: it.key[..].into(), delta: debits + credits })
            }
            _ => effect(it, tape),
        }
    }
}

/// For each operation, whether it is the last of its client's command. A router joins several clients' commands into one.
pub(crate) fn ends(ops: &[Op]) -> Vec<bool> {
    let mut ends = vec![true; ops.len()];
    let mut joined_from = usize::MAX;
    for (at, op) in ops.iter().enumerate().rev() {
        ends[at] = at < joined_from;
        if let Op::Join(count) = op {
            joined_from = joined_from.min(at.saturating_sub(*count as usize));
        }
    }
    ends
}
