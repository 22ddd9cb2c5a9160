//! Keys, tags and spans of keys.

use serde::{Deserialize, Serialize};

use crate::Bytes;

pub const MAX_KEY_BYTES: usize = 4 << 10;
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// The part of a key that decides its range: a leading `{tag}`, or else the whole key. Ranges begin only
/// at keys that are their own group, so a group is never divided.
#[inline]
pub fn group(key: &[u8]) -> &[u8] {
    match key {
        [b'{', ..] => memchr::memchr(b'}', key).map_or(key, |close| &key[..=close]),
        _ => key,
    }
}

/// A key's leading `{tag}`, with its braces.
#[inline]
pub fn tag(key: &[u8]) -> Option<&[u8]> {
    Some(group(key)).filter(|group| matches!(group, [b'{', .., b'}']))
}

/// The keys of one [`group`].
pub fn span_of_group(group: &[u8]) -> Span {
    match group {
        [b'{', .., b'}'] => Span::prefixed(group),
        key => Span { start: Bytes::copy_from_slice(key), end: Some(successor(key)) },
    }
}

/// The first key after `key`.
pub fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The keys from `start` up to but not including `end`. No `end` means no upper bound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Bytes,
    pub end: Option<Bytes>,
}

impl Span {
    /// The `{tag}` that all its keys have, if there is one.
    pub fn only_tag(&self) -> Option<&[u8]> {
        tag(&self.start).filter(|tag| {
            self.end.as_ref().is_some_and(|end| end.starts_with(tag)) || Span::prefixed(tag).covers(self)
        })
    }

    /// The keys that begin with `prefix`.
    pub fn prefixed(prefix: &[u8]) -> Span {
        let last = prefix.iter().rposition(|&byte| byte != u8::MAX);
        let end = last.map(|last| [&prefix[..last], &[prefix[last] + 1]].concat().into());
        Span { start: Bytes::copy_from_slice(prefix), end }
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        *key >= *self.start && self.ends_after(key)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| *key < **end)
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn intersection(&self, other: &Span) -> Span {
        let end = [&self.end, &other.end].into_iter().flatten().min().cloned();
        Span { start: (&self.start).max(&other.start).clone(), end }
    }

    /// The parts of it below and above `hole`.
    pub fn minus(&self, hole: &Span) -> impl Iterator<Item = Span> + use<> {
        let below = self.intersection(&Span { start: Bytes::new(), end: Some(hole.start.clone()) });
        let above = hole.end.clone().map(|start| self.intersection(&Span { start, end: None }));
        [Some(below), above].into_iter().flatten().filter(|part| !part.is_empty())
    }

    pub fn covers(&self, other: &Span) -> bool {
        self.intersection(other) == *other
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        !self.intersection(other).is_empty()
    }
}
