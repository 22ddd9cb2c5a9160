//! Holds each step to the limits on one command. So those limits cover a whole transaction, given rows included.

use countersign_types::command::{Effect, Mark, Op};
use countersign_types::disk::Space;
use countersign_types::keys::group;
use countersign_types::transaction::{Ask, Decide, Finish, Lock, Mode, Share, TagStep, Told};
use countersign_types::{Bytes, codec};

use super::wants::tag_of;
use crate::limits::{check_key, check_total};
use crate::snapshot::late;
use crate::{MAX_STORED_KEY_BYTES, check_op, item_bytes, op_bytes, value_bytes};

/// The most tags that one transaction may name. Each takes two entries, and all wait for the slowest.
pub const MAX_TAGS: usize = 1_000;
/// A range remembers every reply until its router has it, in a bounded room. If a home has read more, its router asks for the outcome instead.
pub(super) const REMEMBERED_ROWS_BYTES: usize = 16 << 10;

pub fn rows_bytes(rows: &[Effect]) -> usize {
    rows.iter().map(|row| item_bytes(&row.key) + row.value.as_deref().map_or(0, item_bytes)).sum()
}

fn shares_bytes(shares: &[Share]) -> usize {
    shares.iter().map(|share| item_bytes(&share.tag) + rows_bytes(&share.changes)).sum()
}

/// What a step counts for against [`MAX_COMMAND_BYTES`](crate::MAX_COMMAND_BYTES).
pub(crate) fn step_bytes(step: &TagStep) -> usize {
    let own = match &step.ask {
        Ask::Lock(Lock { home, wants, .. }) => {
            wants.iter().map(|it| item_bytes(&it.key)).sum::<usize>() + item_bytes(home)
        }
        Ask::Decide(_) | Ask::DecideEach(_) => {
            let bytes = |it: &Decide| it.ops.iter().map(op_bytes).sum::<usize>() + rows_bytes(&it.given);
            step.decisions().iter().map(bytes).sum()
        }
        Ask::Finish(Finish { home, changes, .. }) => item_bytes(home) + rows_bytes(changes),
        Ask::Find { home, .. } => item_bytes(home),
        Ask::Resolve(name) => codec::size(name),
        // Each deletes a row that begins with the tag.
        Ask::Forget(names) => names.len() * item_bytes(&step.tag),
    };
    own + item_bytes(&step.tag) + step.watches().iter().map(|(key, _)| item_bytes(key)).sum::<usize>()
}

/// What it counts for against [`MAX_COMMAND_KEYS`](crate::MAX_COMMAND_KEYS). A `ONCE` id that is locked counts as a key.
pub(crate) fn step_keys(step: &TagStep) -> usize {
    let keys = |it: &Decide| it.watches.len() + it.ops.iter().map(Op::key_count).sum::<usize>();
    match &step.ask {
        Ask::Lock(Lock { wants, watches, .. }) => wants.len().max(watches.len()).max(1),
        Ask::Decide(decide) => keys(decide),
        // Each has an outcome to store.
        Ask::DecideEach(each) => each.iter().map(|decide| keys(decide) + 1).sum(),
        Ask::Finish(Finish { changes, .. }) => late::split(changes).0.len().max(1),
        Ask::Find { .. } | Ask::Resolve(_) => 1,
        Ask::Forget(names) => names.len(),
    }
}

/// What a reply counts for against [`MAX_REPLY_BYTES`](crate::MAX_REPLY_BYTES).
pub(crate) fn told_bytes(told: &Told) -> usize {
    let rest = match told {
        Told::Granted(given) => rows_bytes(given),
        Told::Decided { values, read } => {
            values.iter().map(value_bytes).sum::<usize>() + read.as_deref().map_or(0, rows_bytes)
        }
        Told::Resolved { shares, .. } => shares_bytes(shares),
        Told::TooLate { .. }
        | Told::Refused(_)
        | Told::Found(_)
        | Told::Done
        | Told::NoRepeat
        | Told::Apart => 0,
        Told::Each(each) => each.iter().map(told_bytes).sum(),
    };
    item_bytes(&[]) + rest
}

/// Checks that a step reaches only the rows of its own tag, and breaks no limit on sizes.
pub(crate) fn check(step @ TagStep { tag, ask }: &TagStep) -> Result<(), String> {
    check_key(tag)?;
    let is_own = |space, key: &[u8]| *tag_of(space, key) == **tag;
    let is_watch_own = |(key, _): &(Bytes, Mark)| is_own(Space::Data, key);
    let is_fit = match ask {
        Ask::Lock(Lock { home, wants, watches, .. }) => {
            check_key(home)?;
            let is_locked = |(key, _): &(Bytes, Mark)| {
                wants.binary_search_by(|it| (it.space, &it.key).cmp(&(Space::Data, key))).is_ok()
            };
            are_rows(wants.iter().map(|it| (it.space, &it.key)), is_own)
                && wants
                    .iter()
                    .all(|it| it.space == Space::Data || matches!(it.mode, Mode::Read | Mode::Write))
                && watches.iter().all(is_locked)
                && home != tag
        }
        Ask::Decide(_) | Ask::DecideEach(_) => {
            step.decisions().iter().flat_map(|it| &it.ops).try_for_each(|op| check_op(op).map(drop))?;
            step.decisions().iter().all(|Decide { watches, given, .. }| {
                are_rows(given.iter().map(|it| (it.space, &it.key)), |space, key| !is_own(space, key))
                    && watches.iter().all(|watch| is_watch_own(watch) && matches!(ask, Ask::Decide(_)))
            })
        }
        Ask::Finish(Finish { home, changes, .. }) => {
            check_key(home)?;
            are_rows(late::split(changes).0.iter().map(|it| (it.space, &it.key)), is_own)
        }
        Ask::Find { home, .. } => check_key(home).is_ok(),
        Ask::Resolve(_) | Ask::Forget(_) => true,
    };
    if !is_fit || group(tag) != tag {
        return Err("a step of a transaction names rows out of order, or of another tag".into());
    }
    check_total(step_bytes(step))
}

/// Whether these are keys and ids in ascending order, all of which `belong`.
fn are_rows<'a>(
    mut rows: impl Iterator<Item = (Space, &'a Bytes)> + Clone,
    belongs: impl Fn(Space, &[u8]) -> bool,
) -> bool {
    rows.clone().is_sorted_by(|lower, upper| lower < upper)
        && rows.all(|(space, key)| {
            let fits = match space {
                Space::Data => check_key(key).is_ok(),
                _ => space == Space::Once && key.len() <= MAX_STORED_KEY_BYTES,
            };
            fits && belongs(space, key)
        })
}
