//! Finds the id of an `ATOMIC` across tags that is repeated with its steps in another order.
//!
//! An id is kept only in the tag of its write's first key, so a bank's tag collects none. In another order that is another
//! tag. So a transaction that ends with [`Op::IdsInAllTags`] also reads the id's row in each of its other tags, under a lock
//! that the step for that tag takes anyway. No other write needs this, since no order of its keys moves its id.
//!
//! Two payers may choose one id, so a row that is found may be another payment's. Such a write's fingerprint tells, since it
//! begins with a hash of the set of its keys:
//!
//! ```text
//! 32 bits: KEYED | 32 bits of the hash of its keys | 64 bits of the hash of the write
//! ```
//!
//! Any other fingerprint is all a hash of the write. That was within one tag, or came before rules 7, and only its result can
//! then show that it was another. See `journal/decisions/ids-in-any-order.md`.

use countersign_types::command::{Command, Op, Step, StepKind, Value, Write};
use countersign_types::keys::group;
use countersign_types::{Bytes, Hash};
use smallvec::SmallVec;

use crate::once::{self, Kept};

const KEYED: u128 = 0x6B65_7973;

/// Whether these operations look for their ids in all their tags.
#[inline]
pub fn are_sought(ops: &[Op]) -> bool {
    matches!(ops.last(), Some(Op::IdsInAllTags))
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

/// What is kept in place of the write's plain fingerprint.
pub(crate) fn keyed(op: &Op, plain: u128) -> u128 {
    let mut keys = SmallVec::<[_; 16]>::from_iter(op.keys());
    keys.sort_unstable();
    keys.dedup();
    let Hash([a, b, c, d, ..]) = Hash::of("keys under an id", &keys[..]);
    KEYED << 96 | u128::from(u32::from_le_bytes([a, b, c, d])) << 64 | u128::from(plain as u64)
}

/// Whether a kept fingerprint of either kind is that of the write with this plain one.
pub(crate) fn is_of_write(kept: u128, plain: u128) -> bool {
    kept == plain || (kept >> 96 == KEYED && kept as u64 == plain as u64)
}

/// Whether the id that another tag has `stored` may be that of this operation, whose fingerprint is `keyed`.
pub(crate) fn may_be_of(op: &Op, keyed: u128, stored: &[u8]) -> bool {
    let shows_balance = |step: &&Step| matches!(step.kind, StepKind::Adjust { .. });
    Kept::decode(stored).is_none_or(|kept| match kept.result {
        _ if kept.fingerprint >> 96 == KEYED => kept.fingerprint >> 64 == keyed >> 64,
        Value::Balances(balances) => balances.len() == steps(op).iter().filter(shows_balance).count(),
        Value::StepFailed(failed) => op.keys().any(|key| *key == failed.key),
        _ => false,
    })
}
