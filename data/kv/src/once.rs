//! How `ONCE` ids are kept.
//!
//! An id is stored in [`Space::Once`], apart from clients' keys, so
//! plain reads and scans never meet one. Its key is
//!
//! ```text
//! group, with each 00 written as 00 FF | 00 00 | id
//! ```
//!
//! which sorts as the groups do. A range's ids therefore lie in one span, and splits and moves carry them
//! like any other data.

use std::borrow::Cow;

use countersign_types::command::{Effect, Fault, Op, Recall, Value, Write};
use countersign_types::disk::Space;
use countersign_types::restore::Closed;
use countersign_types::{Bytes, Hash, Millis, Span, codec, keys};
use serde::{Deserialize, Serialize};

use crate::Clock;

const ESCAPED_ZERO: [u8; 2] = [0x00, 0xFF];
pub(crate) const END_OF_GROUP: [u8; 2] = [0x00, 0x00];

/// The time of an id that a restore has loaded. Its period begins only once clients can reach it, so [`upkeep`] dates it.
pub const UNDATED: Millis = Millis::MAX;

/// Is added to the time of an id in a standby. Only [`upkeep`] ends such a one, and its period begins again at the promotion.
const IN_STANDBY: Millis = 1 << 62;

/// What is stored for one id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// When the write ran, by its range's [`Clock`], or [`UNDATED`]. A standby marks its own dates.
    pub since_ms: Millis,
    /// Tells a repeat from another write under the same id. It may also [name the keys](crate::reordered).
    pub fingerprint: u128,
    pub result: Value,
}

impl Kept {
    pub fn date_ms(&self) -> Option<Millis> {
        (self.since_ms != UNDATED).then_some(self.since_ms & !IN_STANDBY)
    }

    pub fn encode(&self) -> Bytes {
        codec::with_encoding(self, Bytes::copy_from_slice)
    }

    pub fn decode(stored: &[u8]) -> Option<Self> {
        codec::decode(stored).ok()
    }
}

/// What is due for a stored id, in a range that has these keys `closed`: its deletion, its first date, or nothing.
pub fn upkeep(id_key: &[u8], stored: &[u8], closed: &[Closed], clock: Clock) -> Option<Effect> {
    let change = |value| Effect { space: Space::Once, key: Bytes::copy_from_slice(id_key), value };
    let kept = Kept::decode(stored)?;
    let redate = |since_ms| Some(change(Some(Kept { since_ms, ..kept.clone() }.encode())));
    match closed.iter().find(|it| is_within(id_key, &it.span)).map(|it| it.stage.followed()) {
        None if kept.since_ms >= IN_STANDBY => redate(clock.now_ms),
        Some(Some(_)) if kept.since_ms == UNDATED => redate(IN_STANDBY | clock.now_ms),
        None | Some(Some(_)) => clock.has_outlived(kept.date_ms()?).then(|| change(None)),
        // A restore that began before format 5 dated its ids as it loaded them.
        Some(None) => redate(UNDATED).filter(|_| clock.has_outlived(kept.since_ms)),
    }
}

/// Where `id` is kept for the group of `data_key`.
pub fn key(data_key: &[u8], id: &[u8]) -> Bytes {
    codec::with_buffer(|key| {
        push_key(data_key, id, key);
        key[..].into()
    })
}

#[inline]
pub(crate) fn push_key(data_key: &[u8], id: &[u8], to: &mut Vec<u8>) {
    let group = keys::group(data_key);
    match has_zero(group) {
        true => to.extend(escaped(group)),
        false => to.extend_from_slice(group),
    }
    to.extend_from_slice(&END_OF_GROUP);
    to.extend_from_slice(id);
}

/// Where an operation's id is kept, if it has one.
#[inline]
pub fn key_of(op: &Op) -> Option<Bytes> {
    op.once_id().map(|id| key(keeper(op), id))
}

/// The key in whose tag that is: mostly its first. Clients often build an `MSET` or a `DEL`
/// from a map, whose order can differ at a retry. So for those it is the least.
#[inline]
pub(crate) fn keeper(op: &Op) -> &[u8] {
    let is_unordered = matches!(
        op.write(),
        Some(Write::SetMany { .. } | Write::SetManyIfAbsent { .. } | Write::Delete { .. })
    );
    let least = is_unordered.then(|| op.keys().min()).flatten();
    least.map_or(op.key(), |key| key)
}

/// The read that finds this write's first result, if it has an id.
pub fn recall(op: &Op) -> Option<Op> {
    recall_in(keeper(op), op)
}

/// The same in the tag of this key.
pub fn recall_in(key: &[u8], op: &Op) -> Option<Op> {
    let (id, write) = (op.once_id()?.clone(), op.write()?);
    Some(Op::Recall(Recall { key: key.into(), id, fingerprint: fingerprint(write) }.into()))
}

/// That read's value, unless it has found no result.
pub fn recalled(value: Value) -> Option<Value> {
    (value != Value::Fault(Fault::Missing) && value.aborts_command().is_none()).then_some(value)
}

/// Most keys have nothing to escape.
#[inline]
pub(crate) fn has_zero(text: &[u8]) -> bool {
    memchr::memchr(0, text).is_some()
}

/// The group and the id that [`key`] joined.
pub fn parts(key: &[u8]) -> Option<(Bytes, Bytes)> {
    parts_in_place(key).map(|(group, id)| (group[..].into(), id.into()))
}

#[inline]
pub(crate) fn parts_in_place(key: &[u8]) -> Option<(Cow<'_, [u8]>, &[u8])> {
    let rest = after_group(key);
    let group = &key[..key.len() - rest.len()];
    let group = if has_zero(group) { unescape(group).0.into() } else { group.into() };
    Some((group, rest.strip_prefix(&END_OF_GROUP)?))
}

/// The group that a stored id belongs to.
pub fn group(id_key: &[u8]) -> Vec<u8> {
    unescape(id_key).0
}

/// Where the ids of all groups within `bounds` are kept.
pub(crate) fn span(bounds: &Span) -> Span {
    Span {
        start: escaped(&bounds.start).collect(),
        end: bounds.end.as_ref().map(|end| escaped(end).collect()),
    }
}

/// Whether a stored key lies in that span.
pub(crate) fn is_within(key: &[u8], bounds: &Span) -> bool {
    let is_before = |bound: &Bytes| match has_zero(bound) {
        true => key.iter().copied().lt(escaped(bound)),
        false => *key < **bound,
    };
    !is_before(&bounds.start) && bounds.end.as_ref().is_none_or(is_before)
}

pub(crate) fn fingerprint(write: &Write) -> u128 {
    let Hash(hash) = Hash::of("once", write);
    u128::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Undoes [`escaped`] up to the first zero that it could not have written, and returns the rest too.
pub(crate) fn unescape(mut text: &[u8]) -> (Vec<u8>, &[u8]) {
    let mut plain = Vec::new();
    loop {
        let (run, rest) = text.split_at(text.iter().position(|&byte| byte == 0).unwrap_or(text.len()));
        plain.extend_from_slice(run);
        let Some(after) = rest.strip_prefix(&ESCAPED_ZERO) else { return (plain, rest) };
        plain.push(0);
        text = after;
    }
}

/// The rest that [`unescape`] returns.
pub(crate) fn after_group(text: &[u8]) -> &[u8] {
    &text[memchr::memchr_iter(0, text)
        .find(|&at| !text[at..].starts_with(&ESCAPED_ZERO))
        .unwrap_or(text.len())..]
}

pub(crate) fn escaped(group: &[u8]) -> impl Iterator<Item = u8> {
    group.iter().flat_map(|byte| if *byte == 0 { &ESCAPED_ZERO } else { std::slice::from_ref(byte) }).copied()
}

#[cfg(test)]
mod tests {
    use countersign_types::restore::{Followed, Restore, Stage};

    use super::*;

    #[test]
    fn a_standby_dates_its_ids_and_lets_them_expire() {
        let stage =
            Stage::Following(Followed { run: 0, begun: 0, manifest: 0, records: 0, hash: 0, time_ms: 0 });
        let closed = [Closed { span: Span::default(), restore: Restore::default(), stage }];
        let (kept, clock) = (
            |since_ms| Kept { since_ms, fingerprint: 0, result: Value::Ok }.encode(),
            Clock { now_ms: 900, once_ms: 10, slack_ms: 0, marks_steps: false, packs_locks: false },
        );
        let after = |since_ms| upkeep(&key(b"a", b"1"), &kept(since_ms), &closed, clock).map(|it| it.value);
        assert_eq!([UNDATED, 5].map(after), [Some(Some(kept(IN_STANDBY | 900))), Some(None)]);
        assert_eq!([IN_STANDBY | 895, IN_STANDBY | 5].map(after), [None, Some(None)]);
    }

    #[test]
    fn an_id_that_an_earlier_release_restored_does_not_expire_while_its_keys_are_closed() {
        let (id, kept) = (key(b"a", b"1"), Kept { since_ms: 5, fingerprint: 0, result: Value::Ok });
        let closed = [Closed { span: Span::default(), restore: Restore::default(), stage: Stage::Writing }];
        let clock = Clock { now_ms: 1_000, once_ms: 10, slack_ms: 0, marks_steps: false, packs_locks: false };
        let after = |closed| upkeep(&id, &kept.encode(), closed, clock).unwrap().value;
        assert_eq!(after(&[]), None);
        assert_eq!(after(&closed), Some(Kept { since_ms: UNDATED, ..kept.clone() }.encode()));
    }
}
