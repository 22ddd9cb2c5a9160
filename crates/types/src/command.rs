//! Client commands as routers send them to nodes, and their replies.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{RangeId, Span};

/// One operation. All the keys of one operation share a [group](crate::keys::group).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Get { key: Bytes },
    Set { key: Bytes, value: Bytes },
}

/// The point in a range's log at which a key was watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub range: RangeId,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    One(Op),
    /// Runs operations on one group, in order and atomically, and replies with [`Reply::Each`]. If a
    /// watched key may have been written since its mark, it does nothing and replies [`Reply::Aborted`].
    Atomic {
        watches: Vec<(Bytes, Mark)>,
        ops: Vec<Op>,
    },
    /// Replies with [`Reply::Mark`].
    Watch {
        key: Bytes,
    },
    /// Reads the part of `span` that lies in the range at its start (its end, if `reverse`).
    Page {
        span: Span,
        reverse: bool,
        limit: u32,
        values: bool,
    },
}

/// What decides the range that a command goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route<'a> {
    /// The range that holds this key.
    At(&'a [u8]),
    /// The range that holds the keys just below this one, or the last range.
    Below(Option<&'a [u8]>),
}

impl Op {
    pub fn key(&self) -> &[u8] {
        match self {
            Op::Get { key } | Op::Set { key, .. } => key,
        }
    }

    pub fn writes(&self) -> bool {
        !matches!(self, Op::Get { .. })
    }
}

impl Command {
    pub fn route(&self) -> Route<'_> {
        match self {
            Command::One(op) => Route::At(op.key()),
            Command::Atomic { watches, ops } => {
                let watched = watches.first().map(|(key, _)| &key[..]);
                Route::At(ops.first().map(Op::key).or(watched).unwrap_or_default())
            }
            Command::Watch { key } => Route::At(key),
            Command::Page { span, reverse: false, .. } => Route::At(&span.start),
            Command::Page { span, reverse: true, .. } => Route::Below(span.end.as_deref()),
        }
    }

    /// Whether the command goes through the range's log.
    pub fn writes(&self) -> bool {
        match self {
            Command::One(op) => op.writes(),
            Command::Atomic { watches, ops } => !watches.is_empty() || ops.iter().any(Op::writes),
            Command::Watch { .. } | Command::Page { .. } => false,
        }
    }
}

/// One operation's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Ok,
    Nil,
    Integer(i64),
    Bytes(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    One(Value),
    Each(Vec<Value>),
    Aborted,
    Mark(Mark),
    /// `rest` is the part of the span that is still unread, if any.
    Page {
        pairs: Vec<(Bytes, Bytes)>,
        rest: Option<Span>,
    },
}

/// One key that a command changed. A range's log holds effects, not commands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    pub space: crate::disk::Space,
    pub key: Bytes,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
}
