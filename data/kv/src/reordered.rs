//! Finds the id of an `ATOMIC` across tags that is repeated with its steps in another order.
//!
//! An id is kept only in the tag of its write's first key, so a bank's tag collects none. In another order that is another
//! tag. So a transaction that ends with [`Op::IdsInAllTags`] also reads the id's row in each of its other tags, under a lock
//! that the step for that tag takes anyway. No other write needs this, since no order of its keys moves its id.
//!
//! Two payers may choose one id, so a row that is found may be another payment's. An `ATOMIC`'s fingerprint tells, since it
//! begins with a hash of its steps that no order changes:
//!
//! ```text
//! 32 bits: MARK | 32 bits of the hash of its steps, or 0 within one tag | 64 bits of the hash of the write
//! ```
//!
//! An `ATOMIC` that is no part of a transaction across tags has that form if its log entry [says so](crate::Clock).
//!
//! Any other fingerprint is all a hash of the write. That was no `ATOMIC`, or came before rules 7, and only its result can
//! then show that it was another. See `journal/decisions/ids-in-any-order.md`.

use countersign_types::command::{Command, Op, Step, StepKind, Value, Write};
use countersign_types::keys::group;
use countersign_types::{Bytes, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::once::{self, Kept};

const MARK: u128 = 0x6B65_7973;

/// Whether these operations look for their ids in all their tags.
#[inline]
pub fn are_sought(ops: &[Op]) -> bool {
    matches!(ops.last(), Some(Op::IdsInAllTags))
}

/// Whether it is an `ATOMIC` under an id.
#[inline]
pub fn has_steps(op: &Op) -> bool {
    !steps(op).is_empty()
}

/// Whether it has such an operation, and is no step of a transaction across tags.
#[inline]
pub fn has_steps_in_one_tag(command: &Command) -> bool {
    matches!(command, Command::One(_) | Command::Atomic { .. }) && command.ops().iter().any(has_steps)
}

/// Whether another order of this operation could keep its id elsewhere.
pub fn concerns(op: &Op) -> bool {
    other_tags(op).next().is_some()
}

/// Whether it commits a transaction that should look in all its tags, and does not.
pub fn are_overlooked(command: &Command) -> bool {
    let Command::Across(step) = command else { return false };
    step.decisions().iter().any(|it| !are_sought(&it.ops) && it.ops.iter().any(concerns))
}

/// The tags in which another order would keep the operation's id. One comes again if others lie between its steps.
pub fn other_tags(op: &Op) -> impl Iterator<Item = &[u8]> {
    let mut tags =
        steps(op).chunk_by(|one, next| group(&one.key) == group(&next.key)).map(|run| group(&run[0].key));
    let first = tags.next();
    tags.filter(move |&tag| Some(tag) != first)
}

/// The id's rows in those.
pub(crate) fn rows(op: &Op) -> impl Iterator<Item = Bytes> {
    other_tags(op).filter_map(|tag| Some(once::key(tag, op.once_id()?)))
}

fn steps(op: &Op) -> &[Step] {
    match (op.once_id(), op.write()) {
        (Some(_), Some(Write::Steps { steps })) => steps,
        _ => &[],
    }
}

/// What is kept in place of the write's plain fingerprint. Kept ids hold this hash, so it must never change.
pub(crate) fn marked(op: &Op, plain: u128) -> u128 {
    let hashes = steps(op).iter().map(|step| codec::with_encoding(step, xxh3_64) as u32);
    let sum = if concerns(op) { hashes.fold(0, u32::wrapping_add) } else { 0 };
    MARK << 96 | u128::from(sum) << 64 | u128::from(plain as u64)
}

/// Whether a kept fingerprint of either kind is that of the write with this plain one.
pub(crate) fn is_of_write(kept: u128, plain: u128) -> bool {
    kept == plain || (kept >> 96 == MARK && kept as u64 == plain as u64)
}

/// Whether the id that another tag has `stored` may be that of this operation, whose fingerprint is `marked`.
pub(crate) fn may_be_of(op: &Op, marked: u128, stored: &[u8]) -> bool {
    let shows_balance = |step: &&Step| matches!(step.kind, StepKind::Adjust { .. });
    Kept::decode(stored).is_none_or(|kept| match kept.result {
        _ if kept.fingerprint >> 96 == MARK => kept.fingerprint >> 64 == marked >> 64,
        Value::Balances(balances) => balances.len() == steps(op).iter().filter(shows_balance).count(),
        Value::StepFailed(failed) => op.keys().any(|key| *key == failed.key),
        _ => false,
    })
}
