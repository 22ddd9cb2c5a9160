//! Holds a command to the limits on how many keys and tags it may name.

use countersign_kv::locks::MAX_TAGS;
use countersign_kv::{check_key_count, check_tag_count};
use countersign_types::command::{Command, Op};
use countersign_types::keys::group;
use foldhash::HashSet;

/// The keys of a command's operations and watches.
pub(crate) fn named_keys(command: &Command) -> impl Iterator<Item = &[u8]> {
    let watched = command.watches().iter().map(|(key, _)| key);
    command.ops().iter().flat_map(Op::keys).chain(watched).map(|key| &key[..])
}

/// `keys` are `count` in all.
pub(crate) fn check_counts<'a>(count: usize, keys: impl Iterator<Item = &'a [u8]>) -> Result<(), String> {
    check_key_count(count)?;
    if count <= MAX_TAGS { Ok(()) } else { check_tag_count(HashSet::from_iter(keys.map(group)).len()) }
}

pub(crate) fn check_op_counts(op: &Op) -> Result<(), String> {
    check_counts(op.key_count(), op.keys().map(|key| &key[..]))
}
