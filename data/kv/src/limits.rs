//! The bounds on a command and on its reply.

use countersign_types::command::{Command, Condition, Item, Op, Reply, StepKind, Value, Write};
use countersign_types::items::ItemView;
use countersign_types::keys::{MAX_KEY_BYTES, MAX_VALUE_BYTES, group};
use countersign_types::restore::{Fill, Replay, RestoreStep};
use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::{Bytes, Span, codec};

use crate::once::Kept;
use crate::{backup, locks};

/// The longest `ONCE` id.
pub const MAX_ID_BYTES: usize = 256;
/// The most that one command or transaction may hold, as [`op_bytes`] counts.
pub const MAX_COMMAND_BYTES: usize = 8 << 20;
/// The most keys that one command or transaction may name, repeats included. A node works it out and applies it
/// without a break, at about a microsecond for each.
pub const MAX_COMMAND_KEYS: usize = 5_000;
/// The most effects of one entry. Each key may also keep a `ONCE` id, or lose a lock, and a transaction has a row of its own.
/// A [late](crate::snapshot::late) one has two more.
pub const MAX_EFFECTS: usize = 2 * MAX_COMMAND_KEYS + 3;
/// The most that one reply may hold, as [`value_bytes`] counts.
pub const MAX_REPLY_BYTES: usize = 8 << 20;
/// The most stored values that one command may read. Even a delete reads the value, to count the key.
pub const MAX_READ_BYTES: usize = 16 << 20;
/// The memory that a key or value takes beyond its bytes. Counting it makes a bound on bytes bound work too.
const ITEM_OVERHEAD_BYTES: usize = 32;
/// The most that one entry's effects hold. A `ONCE` id keeps its reply.
const MAX_EFFECTS_BYTES: usize = 12 << 20;
/// A read of a snapshot holds about this much of the old values at a time.
pub(crate) const VERSIONS_AT_ONCE_BYTES: usize = 64 << 10;
/// A piece of a backup holds about this much.
pub(crate) const PIECE_BYTES: usize = 512 << 10;
/// The most that a range's list of closed keys takes. Each share of a restore adds a few spans to it.
pub(crate) const MAX_CLOSED_BYTES: usize = 1 << 20;

/// What a client is told to do with a command that is too large to be atomic.
const WAY_ROUND: &str = "Send several smaller ones. Reads still see one moment with SNAPSHOT CREATE and AT";

// A log entry holds a command, its effects and its reply, and must fit in a message with room to spare.
const _: () = assert!(MAX_COMMAND_BYTES + MAX_EFFECTS_BYTES + MAX_REPLY_BYTES < MAX_MESSAGE_BYTES);

/// What one key or value counts for against the bounds.
#[inline]
pub fn item_bytes(item: &[u8]) -> usize {
    item.len() + ITEM_OVERHEAD_BYTES
}

/// What the limits go by, found in one pass over an operation.
#[derive(Default)]
struct Sizes {
    bytes: usize,
    longest_key: usize,
    longest_value: usize,
}

impl Sizes {
    /// Where this is inlined, the commonest commands take a few additions.
    #[inline(always)]
    fn of(op: &Op) -> Self {
        match op {
            Op::Get { key } => Self::default().key(key),
            Op::Set { key, value } => Self::default().key(key).value(value),
            _ => Self::of_other(op),
        }
    }

    /// Counts every value that a write stores or compares with.
    fn of_other(op: &Op) -> Self {
        let mut sizes = op.keys().fold(Self::default(), Self::key);
        let Some(write) = op.write() else { return sizes };
        // An id is stored under its group, which escaping can double.
        sizes.bytes += op.once_id().map_or(0, |id| item_bytes(id) + 2 * group(op.key()).len());
        // These take the most memory of their own, and a full transaction of them must still be decoded.
        if matches!(op, Op::AddOnly(_)) || matches!(write, Write::Steps { .. }) {
            sizes.bytes += ITEM_OVERHEAD_BYTES;
        }
        match write {
            Write::Set { value, condition: Condition::Equal(expected), .. } => {
                sizes.value(value).value(expected)
            }
            Write::Set { value, .. } | Write::DeleteIfEqual { value, .. } => sizes.value(value),
            Write::SetMany { pairs }
            | Write::SetManyIfAbsent { pairs }
            | Write::Adjust { records: pairs, .. } => {
                pairs.iter().map(|(_, value)| value).fold(sizes, Self::value)
            }
            Write::Steps { steps } => steps.iter().fold(sizes, |sizes, step| match &step.kind {
                StepKind::Equals(value) | StepKind::Set(value) => sizes.value(value),
                _ => sizes,
            }),
            Write::Delete { .. } | Write::Take { .. } => sizes,
        }
    }

    #[inline]
    fn key(self, key: &Bytes) -> Self {
        Self { bytes: self.bytes + item_bytes(key), longest_key: self.longest_key.max(key.len()), ..self }
    }

    #[inline]
    fn value(self, value: &Bytes) -> Self {
        Self {
            bytes: self.bytes + item_bytes(value),
            longest_value: self.longest_value.max(value.len()),
            ..self
        }
    }
}

/// Checks one operation's limits, but neither that its keys share a group nor how many they are. Gives its [`op_bytes`].
#[inline]
pub fn check_op(op: &Op) -> Result<usize, String> {
    let Sizes { bytes, longest_key, longest_value } = Sizes::of(op);
    check_size("key", longest_key, MAX_KEY_BYTES)?;
    check_size("value", longest_value, MAX_VALUE_BYTES)?;
    if !matches!(op, Op::Get { .. } | Op::Set { .. } | Op::Join(_) | Op::IdsInAllTags) {
        check_form(op)?;
    }
    check_total(bytes).map(|()| bytes)
}

fn check_form(op: &Op) -> Result<(), String> {
    match (op.once_id(), op.write()) {
        _ if op.key_count() == 0 => Err("the operation names no key".into()),
        (Some(id), _) if id.is_empty() => Err("a ONCE id must not be empty".into()),
        (_, Some(Write::Adjust { key, records, .. })) if records.iter().any(|(record, _)| record == key) => {
            Err("ADJUST cannot SET the balance that it adjusts".into())
        }
        (id, _) => check_size("ONCE id", id.map_or(0, Bytes::len), MAX_ID_BYTES),
    }
}

/// What an operation counts for against [`MAX_COMMAND_BYTES`].
#[inline]
pub fn op_bytes(op: &Op) -> usize {
    Sizes::of(op).bytes
}

/// What a result counts for against [`MAX_REPLY_BYTES`].
#[inline]
pub fn value_bytes(value: &Value) -> usize {
    match value {
        Value::Bytes(bytes) => item_bytes(bytes),
        Value::List(list) => list.iter().map(|item| item_bytes(item.as_deref().unwrap_or_default())).sum(),
        Value::Balances(balances) => balances.len().max(1) * ITEM_OVERHEAD_BYTES,
        Value::StepFailed(failed) => item_bytes(&failed.key),
        Value::Ok | Value::Nil | Value::Integer(_) | Value::Fault(_) | Value::Type { .. } => {
            ITEM_OVERHEAD_BYTES
        }
    }
}

/// What a command counts for against [`MAX_COMMAND_BYTES`].
#[inline]
pub fn command_bytes(command: &Command) -> usize {
    if let Command::One(op) = command { op_bytes(op) } else { any_command_bytes(command) }
}

fn any_command_bytes(command: &Command) -> usize {
    match command {
        Command::One(op) => op_bytes(op),
        Command::Atomic { watches, ops } => {
            watches.iter().map(|(key, _)| item_bytes(key)).chain(ops.iter().map(op_bytes)).sum()
        }
        Command::Look(read) => read.ops.iter().map(op_bytes).sum(),
        Command::Watch { keys } | Command::Point { keys } => keys.iter().map(|key| item_bytes(key)).sum(),
        Command::Cancel { key } => item_bytes(key),
        Command::Page { span, .. } | Command::Purge { span } => {
            span.end.iter().chain([&span.start]).map(|key| item_bytes(key)).sum()
        }
        Command::Export(export) => codec::size(export),
        Command::Import { items } => items.iter().map(backup::weight).sum(),
        Command::At(at) => command_bytes(&at.command()),
        Command::Snapshot(step) => {
            item_bytes(&step.span.start) + step.span.end.as_ref().map_or(0, Bytes::len)
        }
        Command::Snapshots(_) => ITEM_OVERHEAD_BYTES,
        Command::Restore(step) if let RestoreStep::Replay(Replay { span, items, deltas, .. }) = &**step => {
            let keys = deltas.iter().map(|(key, _)| key).chain([&span.start]).chain(&span.end);
            keys.map(|key| item_bytes(key) + ITEM_OVERHEAD_BYTES)
                .chain(items.iter().map(backup::weight))
                .sum()
        }
        Command::Restore(step) if let RestoreStep::Fill(Fill { items, .. }) = &**step => {
            items.plain_bytes.max(codec::size(step))
        }
        Command::Restore(step) if step.items().is_empty() => codec::size(step),
        Command::Restore(step) => step.items().iter().map(backup::weight).sum(),
        Command::Across(step) => locks::step_bytes(step),
    }
}

/// What a command counts for against [`MAX_COMMAND_KEYS`].
#[inline]
pub fn command_keys(command: &Command) -> usize {
    match command {
        Command::One(op) => op.key_count(),
        Command::Atomic { watches, ops } => watches.len() + ops.iter().map(Op::key_count).sum::<usize>(),
        Command::Watch { keys } | Command::Point { keys } => keys.len(),
        Command::Look(read) => read.ops.iter().map(Op::key_count).sum(),
        Command::Import { items } => items.len(),
        Command::Restore(step) if let RestoreStep::Replay(it) = &**step => {
            (it.items.len() + it.deltas.len()).max(1)
        }
        Command::Restore(step) if let RestoreStep::Fill(it) = &**step => it.items.count.max(1),
        Command::Restore(step) => step.items().len().max(1),
        Command::Across(step) => locks::step_keys(step),
        _ => 1,
    }
}

#[inline]
pub fn check_key_count(keys: usize) -> Result<(), String> {
    if keys > MAX_COMMAND_KEYS {
        return Err(format!(
            "too many keys: a command or transaction may name {MAX_COMMAND_KEYS}. {WAY_ROUND}"
        ));
    }
    Ok(())
}

pub fn check_tag_count(tags: usize) -> Result<(), String> {
    if tags > locks::MAX_TAGS {
        return Err(format!(
            "too many tags: {tags}, and a command or transaction may name {}. A key that does not begin with a {{tag}} \
             counts as one. {WAY_ROUND}",
            locks::MAX_TAGS
        ));
    }
    Ok(())
}

/// What a reply counts for against [`MAX_REPLY_BYTES`].
#[inline]
pub fn reply_bytes(reply: &Reply) -> usize {
    if let Reply::One(value) = reply { value_bytes(value) } else { any_reply_bytes(reply) }
}

fn any_reply_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::One(value) => value_bytes(value),
        Reply::Each(values) => values.iter().map(value_bytes).sum(),
        Reply::Glimpse(glimpse) => glimpse.values.iter().map(value_bytes).sum(),
        Reply::Aborted | Reply::Mark(_) | Reply::Cancelled => ITEM_OVERHEAD_BYTES,
        Reply::Page { pairs, .. } => {
            pairs.iter().map(|(key, value)| item_bytes(key) + item_bytes(value)).sum()
        }
        Reply::Purged { rest } => ITEM_OVERHEAD_BYTES + codec::size(rest),
        Reply::Piece(piece) => ITEM_OVERHEAD_BYTES + piece.items.bytes().len(),
        Reply::Unproved(_) => ITEM_OVERHEAD_BYTES,
        Reply::Snapshot(range) => ITEM_OVERHEAD_BYTES + codec::size(range),
        Reply::Snapshots(managed) => ITEM_OVERHEAD_BYTES + codec::size(managed),
        Reply::Restore(standing) => ITEM_OVERHEAD_BYTES + codec::size(standing),
        Reply::Across(told) => locks::told_bytes(told),
        Reply::Locked(lock) => item_bytes(lock),
    }
}

/// Checks that a command names at least one key, stays within one group and breaks no limit.
#[inline]
pub fn check(command: &Command) -> Result<(), String> {
    match command {
        Command::One(op) if op.key_count() == 1 => check_op(op).map(drop),
        _ => check_any(command),
    }
}

fn check_any(command: &Command) -> Result<(), String> {
    check_key_count(command_keys(command))?;
    match command {
        Command::One(op) => check_op(op).and_then(|_| check_one_group(op.keys())),
        Command::Atomic { watches, ops } => {
            let watched = watches.iter().map(|(key, _)| key);
            let marks = watched.clone().map(|key| check_key(key).map(|()| item_bytes(key)));
            check_total(marks.chain(ops.iter().map(check_op)).sum::<Result<_, _>>()?)?;
            check_one_group(watched.chain(ops.iter().flat_map(Op::keys)))
        }
        Command::Watch { keys } if keys.is_empty() => Err("WATCH names no key".into()),
        Command::Look(read) if read.ops.iter().any(Op::writes) => Err("a look must not write".into()),
        Command::Look(read) => check_total(read.ops.iter().map(check_op).sum::<Result<_, _>>()?),
        Command::Watch { keys } | Command::Point { keys } => {
            keys.iter().try_for_each(|key| check_key(key))?;
            check_total(command_bytes(command)).and_then(|()| check_one_group(keys.iter()))
        }
        Command::Cancel { key } => check_key(key),
        Command::Page { limit: 0, .. } => Err("a page must have a limit of at least 1".into()),
        Command::Page { span, .. } => {
            // Paging resumes from a key's successor, which is one byte longer than the key.
            let mut bounds = span.end.iter().chain([&span.start]);
            bounds.try_for_each(|bound| check_key(bound.strip_suffix(&[0]).unwrap_or(bound)))
        }
        Command::Export(export) => {
            check_bounds(&export.span)?;
            check_size("cursor", export.from.key.len(), crate::MAX_STORED_KEY_BYTES)
        }
        Command::Import { items } => check_items(items, true),
        Command::Restore(step) => match &**step {
            RestoreStep::Advance { from, .. } | RestoreStep::ReleasedAdvance { from, .. } => {
                check_size("list of stages", from.len(), 8)?;
                check_size("restore's step", codec::size(step), 8 * MAX_KEY_BYTES)
            }
            RestoreStep::Load(_, items) => check_items(items, true),
            RestoreStep::Erase(_, items) => check_items(items, false),
            RestoreStep::Replay(it) if it.from == it.to && !it.deltas.is_empty() => {
                Err("a replay that adds deltas must change the stage, or a repeat would add them again"
                    .into())
            }
            // Only a change of stage keeps later entries from being worked out without its rows.
            RestoreStep::Fill(it) if it.from == it.to => {
                Err("a restore's batch must change the stage".into())
            }
            // Its items are checked where they are expanded.
            RestoreStep::Fill(_) => check_total(command_bytes(command)),
            RestoreStep::Replay(Replay { items, deltas, .. }) => {
                items.iter().try_for_each(check_item)?;
                deltas.iter().try_for_each(|(key, _)| check_key(key))?;
                check_total(command_bytes(command))
            }
        },
        Command::At(at) => match at.command() {
            write if write.writes() => Err("a snapshot can only be read".into()),
            read => check(&read),
        },
        Command::Purge { span } if span.is_empty() => Err("the span's start must come before its end".into()),
        Command::Purge { span } => check_bounds(span),
        Command::Snapshot(step) => check_bounds(&step.span),
        Command::Across(step) => locks::check(step),
        Command::Snapshots(_) => Err("no one range can manage the cluster's snapshots".into()),
    }
}

fn check_items(items: &[Item], have_values: bool) -> Result<(), String> {
    if items.is_empty() || items.iter().any(|item| item.value.is_some() != have_values) {
        return Err("a restore adds items with their values, and erases them without".into());
    }
    items.iter().try_for_each(check_item)?;
    check_total(items.iter().map(backup::weight).sum())
}

fn check_bounds(span: &Span) -> Result<(), String> {
    span.end.iter().chain([&span.start]).try_for_each(|bound| check_key(bound))
}

/// Checks that an item from a backup is one that clients' commands could have made.
pub fn check_item(item: &Item) -> Result<(), String> {
    check_view(item.view())
}

#[inline]
pub fn check_view(ItemView { key, id, value }: ItemView) -> Result<(), String> {
    check_key(key)?;
    let Some(id) = id else {
        return check_size("value", value.map_or(0, <[u8]>::len), MAX_VALUE_BYTES);
    };
    check_size("ONCE id", id.len(), MAX_ID_BYTES)?;
    match value.map(Kept::decode) {
        Some(None) => Err("a kept ONCE id does not decode".into()),
        _ => Ok(()),
    }
}

pub(crate) fn check_key(key: &[u8]) -> Result<(), String> {
    check_size("key", key.len(), MAX_KEY_BYTES)
}

#[inline]
pub fn check_total(bytes: usize) -> Result<(), String> {
    check_size("command", bytes, MAX_COMMAND_BYTES).map_err(|why| format!("{why}. {WAY_ROUND}"))
}

#[inline]
fn check_size(what: &str, bytes: usize, max_bytes: usize) -> Result<(), String> {
    if bytes > max_bytes { Err(too_large(what, bytes, max_bytes)) } else { Ok(()) }
}

#[cold]
fn too_large(what: &str, bytes: usize, max_bytes: usize) -> String {
    format!("{what} is too large: {bytes} bytes, and the limit is {max_bytes}")
}

fn check_one_group<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Result<(), String> {
    let mut keys = keys.map(|key| &key[..]).peekable();
    keys.peek().ok_or("the command names no key")?;
    are_one_group(keys)
        .then_some(())
        .ok_or_else(|| "the keys of one command must begin with the same {tag}".into())
}

/// Whether there is a key, and all are of its group.
#[inline]
pub fn are_one_group<'a>(mut keys: impl Iterator<Item = &'a [u8]>) -> bool {
    let Some(first) = keys.next() else { return false };
    // A tag ends at its first brace, so a key that begins with one has that tag.
    let mut tag = None;
    keys.all(|key| match *tag.get_or_insert_with(|| group(first)) {
        tag @ [b'{', .., b'}'] => key.starts_with(tag),
        _ => key == first,
    })
}

#[cfg(test)]
mod tests {
    use countersign_types::command::{AddOnly, Step, StepKind};
    use countersign_types::wire::{
        MAX_BATCH_ITEMS, MAX_BATCH_MEMORY_BYTES, MAX_REQUEST_MEMORY_BYTES, Packed,
    };

    use super::*;

    #[test]
    fn the_largest_transaction_of_any_operation_is_within_a_batchs_memory() {
        let key = Bytes::new;
        let writes = [
            Write::Delete { keys: vec![key()] },
            Write::Take { key: key() },
            Write::Steps { steps: vec![Step { key: key(), kind: StepKind::Exists }] },
        ];
        let add_only = |write| Op::AddOnly(Box::new(AddOnly { write_once: vec![true], id: None, write }));
        for op in writes.into_iter().flat_map(|write| [write.clone().into(), add_only(write)]) {
            let ops = vec![op.clone(); MAX_COMMAND_KEYS];
            let mut commands = vec![Command::Watch { keys: vec![key()] }; MAX_BATCH_ITEMS - 1];
            commands.push(Command::Atomic { watches: Vec::new(), ops });
            let packed = Packed::from(commands);
            let taken =
                codec::take_each::<Command>(packed.bytes(), MAX_BATCH_MEMORY_BYTES, MAX_REQUEST_MEMORY_BYTES);
            assert_eq!(taken.count(), MAX_BATCH_ITEMS, "{op:?}");
        }
    }
}
