//! Client commands as routers send them to nodes, and their replies.

use std::{iter, slice};

use serde::{Deserialize, Serialize};

use crate::items::Items;
use crate::restore::{RestoreStep, Standing};
use crate::snapshot::{At, Manage, Managed, RangeReply, RangeStep, Read};
use crate::transaction::{self, Ask, Decide, Lock, Manner, Since, TagStep, Told};
use crate::wire::replica::Cursor;
use crate::{Bytes, RangeId, Span};

/// One operation. All the keys of one operation share a [group](crate::keys::group).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Get {
        key: Bytes,
    },
    /// The commonest write, which needs no read. Replies with [`Value::Ok`].
    Set {
        key: Bytes,
        value: Bytes,
    },
    /// Replies with [`Value::List`].
    GetMany {
        keys: Vec<Bytes>,
    },
    /// Replies with how many of the keys exist, counting repeats.
    Exists {
        keys: Vec<Bytes>,
    },
    Write(Box<Write>),
    /// Runs the write unless its group has kept this id. A repeat gets the first result, even a [`Fault`].
    Once {
        id: Bytes,
        write: Box<Write>,
    },
    /// Replies with the length of the value, or 0.
    Length {
        key: Bytes,
    },
    /// Replies with [`Value::Type`].
    Type {
        key: Bytes,
    },
    AddOnly(Box<AddOnly>),
    /// Says that so many operations before it are one transaction, which the change feed gives as one record. Others in the
    /// same command may be other clients'. It names no key, and replies with [`Value::Ok`].
    Join(u32),
    Recall(Box<Recall>),
    /// As the last operation of a transaction across tags, says that each [`Write::Steps`] under an id looks for that id in all
    /// its tags. It names no key, and replies with [`Value::Ok`].
    IdsInAllTags,
}

/// A read that replies as a repeat of an [`Op::Once`] would, or with [`Fault::Missing`] if the id is not kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// The write's key whose group keeps the id.
    pub key: Bytes,
    pub id: Bytes,
    /// The write's hash.
    pub fingerprint: u128,
}

/// A write that may create some of its keys, but not change them. If it would, it fails with
/// [`Fault::WriteOnce`]. The restriction is no part of the write, so it leaves a kept id's hash as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddOnly {
    /// For each of [`Op::keys`], whether it is write-once.
    pub write_once: Vec<bool>,
    /// As in [`Op::Once`].
    pub id: Option<Bytes>,
    pub write: Write,
}

/// An operation that [`Op::Once`] can wrap. Kept ids hold a hash of its encoding, which must never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Sets a key if the condition holds.
    Set { key: Bytes, value: Bytes, condition: Condition, answer: Answer },
    /// Sets every key and replies with [`Value::Ok`].
    SetMany { pairs: Vec<(Bytes, Bytes)> },
    /// Sets every key if none exists, and replies with 1 or 0.
    SetManyIfAbsent { pairs: Vec<(Bytes, Bytes)> },
    /// Replies with how many keys it deleted.
    Delete { keys: Vec<Bytes> },
    /// Replies with 1 or 0.
    DeleteIfEqual { key: Bytes, value: Bytes },
    /// Adds `delta` to a decimal balance (0 if absent), sets the records and replies with the new balance,
    /// or else does nothing and replies with a [`Fault`]. With no floor and no records this is `INCRBY`.
    Adjust { key: Bytes, delta: i64, floor: Option<i64>, records: Vec<(Bytes, Bytes)> },
    /// Deletes a key, and replies with what it held.
    Take { key: Bytes },
    /// Applies all the steps, each seeing those before it, and replies with [`Value::Balances`]. Or else does
    /// nothing, and replies with [`Value::StepFailed`].
    Steps { steps: Vec<Step> },
}

/// A condition or a change in [`Write::Steps`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub key: Bytes,
    pub kind: StepKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepKind {
    Exists,
    Absent,
    Equals(Bytes),
    Adjust {
        delta: i64,
        floor: Option<i64>,
    },
    Set(Bytes),
    Delete,
    /// As `Adjust`, with no balance in the reply. So transactions that only add to a key can hold it together.
    Add {
        delta: i64,
        floor: Option<i64>,
    },
}

/// What a key must hold for [`Write::Set`] to change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Always,
    Absent,
    Present,
    Equal(Bytes),
}

/// How [`Write::Set`] replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// [`Value::Ok`] if it set the key, or else [`Value::Nil`].
    Status,
    /// What the key held before, whether or not it was set.
    Previous,
}

/// Shows whether a key has been written since it was watched. See [`marks`](crate::marks).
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
    /// Replies with one [`Reply::Mark`] for all these keys, which share a group.
    Watch {
        keys: Vec<Bytes>,
    },
    /// Reads the part of `span` that lies in the range at its start (its end, if `reverse`).
    Page {
        span: Span,
        reverse: bool,
        limit: u32,
        values: bool,
    },
    /// Reads one [`Piece`] for a backup.
    Export(Box<Export>),
    /// Adds the leading items that lie in one range, and replies with how many those were. It stops before a key that
    /// holds something else, and replies with [`Fault::Present`] if that is the first. Restores sent this up to 0.3.0.
    Import {
        items: Vec<Item>,
    },
    /// Replies as the read does, or with [`Fault::NoSnapshot`].
    At(Box<At>),
    /// Replies with [`Reply::Snapshot`].
    Snapshot(Box<RangeStep>),
    /// Replies with [`Reply::Snapshots`].
    Snapshots(Box<Manage>),
    /// Deletes the part of `span` that lies in the range at its start, all at once. Replies with [`Reply::Purged`].
    Purge {
        span: Span,
    },
    Restore(Box<RestoreStep>),
    /// Takes the place of a write to `key`, under that write's own ticket. A range runs one command for each ticket, so
    /// the reply is either the write's own, or [`Reply::Cancelled`].
    Cancel {
        key: Bytes,
    },
    /// A step of a transaction across tags. Replies with [`Reply::Across`], or as `Atomic` does if a watch stops it.
    Across(Box<TagStep>),
    /// Replies with a [`Reply::Mark`] that names a committed entry of its range's log. It first waits for any lock on these
    /// keys, which share a group. Unlike `Watch`, it leaves nothing behind.
    Point {
        keys: Vec<Bytes>,
    },
    /// Replies with [`Reply::Glimpse`].
    Look(Box<Look>),
}

/// Reads of one range, whose keys may have several tags. They give [`Reply::Aborted`] if any key lies in another range or is
/// locked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Look {
    /// A [point](Command::Point), or that of an earlier [`Glimpse`].
    pub since: Option<Mark>,
    pub ops: Vec<Op>,
}

/// What a router makes of the copies' answers to a [`Look`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glimpse {
    pub values: Vec<Value>,
    pub point: Mark,
    /// Whether any of the keys may have been written since the point that was named.
    pub has_changed: bool,
}

/// A request for the next piece of the part of `span` that lies in the range at its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub span: Span,
    pub from: Cursor,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The part of the span that the range holds.
    pub span: Span,
    /// Its keys come first, and then its ids.
    pub items: Items,
    /// `None` in the last piece.
    pub next: Option<Cursor>,
}

/// A key or a kept `ONCE` id, in a form that suits any cluster. Backups store this encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    /// A client's key, or the group that keeps `id`.
    pub key: Bytes,
    pub id: Option<Bytes>,
    /// `None` deletes it. Only backups of the first format do that.
    pub value: Option<Bytes>,
}

/// What decides the range that a command goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route<'a> {
    /// The range that holds this key.
    At(&'a [u8]),
    /// The range that holds the keys just below this one, or the last range.
    Below(Option<&'a [u8]>),
}

impl Route<'_> {
    pub fn lies_in(self, span: &Span) -> bool {
        match self {
            Route::At(key) => span.contains(key),
            Route::Below(None) => span.end.is_none(),
            Route::Below(Some(key)) => {
                *key > *span.start && span.end.as_ref().is_none_or(|end| *key <= **end)
            }
        }
    }
}

/// Where an operation keeps its keys: alone, beside values, and in steps.
type Parts<'a> = (&'a [Bytes], &'a [(Bytes, Bytes)], &'a [Step]);

impl Op {
    /// The first key, or the empty key if the operation names none.
    #[inline]
    pub fn key(&self) -> &[u8] {
        let (keys, pairs, steps) = self.parts();
        let first = keys.first().or(pairs.first().map(|(key, _)| key)).or(steps.first().map(|it| &it.key));
        first.map_or(&[], |key| key)
    }

    #[inline]
    fn parts(&self) -> Parts<'_> {
        match self {
            Op::Get { key } | Op::Set { key, .. } | Op::Length { key } | Op::Type { key } => {
                (slice::from_ref(key), &[], &[])
            }
            Op::GetMany { keys } | Op::Exists { keys } => (keys, &[], &[]),
            Op::Write(write) | Op::Once { write, .. } => write.parts(),
            Op::AddOnly(add) => add.write.parts(),
            Op::Join(_) | Op::IdsInAllTags => (&[], &[], &[]),
            Op::Recall(recall) => (slice::from_ref(&recall.key), &[], &[]),
        }
    }

    /// How many [keys](Self::keys) it names, repeats included.
    #[inline]
    pub fn key_count(&self) -> usize {
        let (keys, pairs, steps) = self.parts();
        keys.len() + pairs.len() + steps.len()
    }

    /// Every key that the operation reads or writes.
    #[inline]
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let (keys, pairs, steps) = self.parts();
        let (mut keys, mut pairs, mut steps) = (keys.iter(), pairs.iter(), steps.iter());
        // Every request's keys are gone through several times, and a chain of iterators takes ten times as long.
        iter::from_fn(move || {
            keys.next()
                .or_else(|| pairs.next().map(|(key, _)| key))
                .or_else(|| steps.next().map(|it| &it.key))
        })
    }

    #[inline]
    pub fn writes(&self) -> bool {
        matches!(self, Op::Set { .. }) || self.write().is_some()
    }

    /// `None` for reads and for [`Op::Set`].
    #[inline]
    pub fn write(&self) -> Option<&Write> {
        match self {
            Op::Write(write) | Op::Once { write, .. } => Some(write),
            Op::AddOnly(add) => Some(&add.write),
            Op::Get { .. }
            | Op::Set { .. }
            | Op::GetMany { .. }
            | Op::Exists { .. }
            | Op::Length { .. }
            | Op::Type { .. }
            | Op::Join(_)
            | Op::Recall(_)
            | Op::IdsInAllTags => None,
        }
    }

    /// The write that it is, less any id or restriction.
    pub fn into_write(self) -> Option<Write> {
        match self {
            Op::Set { key, value } => {
                Some(Write::Set { key, value, condition: Condition::Always, answer: Answer::Status })
            }
            Op::Write(write) | Op::Once { write, .. } => Some(*write),
            Op::AddOnly(add) => Some(add.write),
            _ => None,
        }
    }

    #[inline]
    pub fn once_id(&self) -> Option<&Bytes> {
        match self {
            Op::Once { id, .. } => Some(id),
            Op::AddOnly(add) => add.id.as_ref(),
            Op::Recall(recall) => Some(&recall.id),
            _ => None,
        }
    }
}

impl Write {
    #[inline]
    fn parts(&self) -> Parts<'_> {
        match self {
            Write::Set { key, .. } | Write::DeleteIfEqual { key, .. } | Write::Take { key } => {
                (slice::from_ref(key), &[], &[])
            }
            Write::SetMany { pairs } | Write::SetManyIfAbsent { pairs } => (&[], pairs, &[]),
            Write::Delete { keys } => (keys, &[], &[]),
            Write::Adjust { key, records, .. } => (slice::from_ref(key), records, &[]),
            Write::Steps { steps } => (&[], &[], steps),
        }
    }
}

impl StepKind {
    pub fn name(&self) -> &'static str {
        match self {
            StepKind::Exists => "EXISTS",
            StepKind::Absent => "ABSENT",
            StepKind::Equals(_) => "EQUALS",
            StepKind::Adjust { .. } => "ADJUST",
            StepKind::Set(_) => "SET",
            StepKind::Delete => "DEL",
            StepKind::Add { .. } => "ADD",
        }
    }
}

impl From<Write> for Op {
    fn from(write: Write) -> Self {
        Op::Write(Box::new(write))
    }
}

impl Command {
    /// A client's own transaction. Its reply may have one more value than `ops`, for an [`Op::Join`].
    pub fn transaction(watches: Vec<(Bytes, Mark)>, mut ops: Vec<Op>) -> Self {
        let has_several_writes = ops.iter().filter(|op| op.writes()).nth(1).is_some();
        ops.extend(has_several_writes.then_some(Op::Join(ops.len() as u32)));
        Self::Atomic { watches, ops }
    }

    /// Its operations on named keys, if it is of that kind.
    #[inline]
    pub fn ops(&self) -> &[Op] {
        match self {
            Command::One(op) => slice::from_ref(op),
            Command::Atomic { ops, .. } => ops,
            _ => &[],
        }
    }

    /// The keys whose marks must still hold for it to run.
    #[inline]
    pub fn watches(&self) -> &[(Bytes, Mark)] {
        match self {
            Command::Atomic { watches, .. } => watches,
            Command::Across(step) => step.watches(),
            _ => &[],
        }
    }

    /// The age and the driver of its transaction, if it is a step that can meet a lock. The lesser of two goes first.
    #[inline]
    pub fn seniority(&self) -> Option<(Since, u64)> {
        let Command::Across(step) = self else { return None };
        match step.ask {
            Ask::Lock(Lock { since, name, .. }) | Ask::Decide(Decide { since, name, .. }) => {
                Some((transaction::age(since), name.driver))
            }
            _ => None,
        }
    }

    #[inline]
    pub fn manner(&self) -> Manner {
        match self {
            Command::Across(step) if let Ask::Lock(lock) = &step.ask => Manner::of(lock.since),
            _ => Manner::Plain,
        }
    }

    #[inline]
    pub fn route(&self) -> Route<'_> {
        match self {
            Command::One(op) => Route::At(op.key()),
            Command::Atomic { watches, ops } => {
                let watched = watches.first().map(|(key, _)| &key[..]);
                Route::At(ops.first().map(Op::key).or(watched).unwrap_or_default())
            }
            Command::Watch { keys } | Command::Point { keys } => {
                Route::At(keys.first().map_or(&[], |key| key))
            }
            Command::Cancel { key } => Route::At(key),
            Command::Page { span, reverse: false, .. } => Route::At(&span.start),
            Command::Page { span, reverse: true, .. } => Route::Below(span.end.as_deref()),
            Command::Export(export) => Route::At(&export.span.start),
            Command::Import { items } => Route::At(items.first().map_or(&[], |item| &item.key)),
            Command::At(at) => match &at.read {
                Read::One(op) => Route::At(op.key()),
                Read::Page { span, reverse: false, .. } => Route::At(&span.start),
                Read::Page { span, reverse: true, .. } => Route::Below(span.end.as_deref()),
                Read::Export(export) => Route::At(&export.span.start),
            },
            Command::Snapshot(step) => Route::At(&step.span.start),
            Command::Snapshots(_) => Route::At(&[]),
            Command::Purge { span } => Route::At(&span.start),
            Command::Restore(step) => Route::At(step.key()),
            Command::Across(step) => Route::At(&step.tag),
            Command::Look(read) => Route::At(read.ops.first().map_or(&[], Op::key)),
        }
    }

    /// Whether it is a read that two copies can answer alike without being at the same entry.
    #[inline]
    pub fn is_comparable(&self) -> bool {
        !self.writes() && !matches!(self, Command::Watch { .. })
    }

    /// Whether the command may change something.
    #[inline]
    pub fn writes(&self) -> bool {
        match self {
            Command::One(op) => op.writes(),
            Command::Atomic { watches, ops } => !watches.is_empty() || ops.iter().any(Op::writes),
            Command::Import { .. }
            | Command::Purge { .. }
            | Command::Snapshot(_)
            | Command::Snapshots(_)
            | Command::Restore(_)
            | Command::Cancel { .. }
            | Command::Across(_) => true,
            Command::Watch { .. }
            | Command::Page { .. }
            | Command::Export(_)
            | Command::At(_)
            | Command::Point { .. }
            | Command::Look(_) => false,
        }
    }

    /// Whether it is more than a reader's key may send.
    #[inline]
    pub fn changes_data(&self) -> bool {
        self.writes()
            && !matches!(self, Command::Snapshot(_) | Command::Snapshots(_) | Command::Cancel { .. })
    }
}

/// One operation's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Ok,
    Nil,
    Integer(i64),
    Bytes(Bytes),
    List(Vec<Option<Bytes>>),
    Fault(Fault),
    /// Whether the key holds a string, which is the only type.
    Type {
        is_string: bool,
    },
    /// What each [`StepKind::Adjust`] left.
    Balances(Vec<i64>),
    StepFailed(Box<StepFailed>),
}

impl Value {
    /// The fault, if it is one that undoes the other operations of its command too.
    pub fn aborts_command(&self) -> Option<Fault> {
        match self {
            Value::Fault(fault @ (Fault::ReplyTooLarge | Fault::ReadsTooMuch | Fault::WriteOnce)) => {
                Some(*fault)
            }
            _ => None,
        }
    }
}

impl From<Option<Bytes>> for Value {
    fn from(stored: Option<Bytes>) -> Self {
        stored.map_or(Value::Nil, Value::Bytes)
    }
}

/// Why an operation changed nothing. Other operations of its command still run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    #[error("value is not an integer or out of range")]
    NotInteger,
    #[error("increment or decrement would overflow")]
    Overflow,
    #[error("the balance is {balance} and would fall below the floor, so nothing was written")]
    BelowFloor { balance: i64 },
    #[error("this ONCE id was already used with other arguments, so nothing was written")]
    IdReused,
    /// Given to every operation of the command, none of which took effect.
    #[error("the reply would be too large, so nothing was done; ask for fewer values at once")]
    ReplyTooLarge,
    /// Also given to every operation of the command.
    #[error("a key that this user may only add exists already, so nothing was written")]
    WriteOnce,
    #[error("the key exists, so nothing was written")]
    Present,
    #[error("the key does not exist, so nothing was written")]
    Missing,
    #[error("the key holds another value, so nothing was written")]
    Differs,
    #[error("this key's range has no such snapshot: it was dropped, or its time is up, or it never was")]
    NoSnapshot,
    /// Given to every operation of the command.
    #[error("the keys hold too much for one command to go through, so nothing was done; name fewer at once")]
    ReadsTooMuch,
    /// A router's word for the rest of a refused transaction, beside the repeats under `ONCE` that get their first results.
    #[error(
        "{0}, so this command was not run; only its transaction's known ONCE ids got their first replies"
    )]
    LeftOut(Lack),
    #[error("a batch of the restore is malformed, so none of it was written")]
    Malformed,
}

/// Why there was no room for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Lack {
    #[error("a disk is nearly full")]
    Disk,
    #[error("a tag holds more than a range may")]
    Tag,
    #[error("the transaction is too large")]
    Size,
    #[error("the cluster is fenced")]
    Fence,
}

/// The step that stopped a [`Write::Steps`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("step {number} ({name} {}) failed: {fault}", key.escape_ascii())]
pub struct StepFailed {
    /// The first step is 1.
    pub number: u32,
    /// As clients spell it, such as `ABSENT`.
    pub name: String,
    pub key: Bytes,
    pub fault: Fault,
}

/// It is moved many times on its way, so whatever is larger than a [`Value`] is boxed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    One(Value),
    Each(Vec<Value>),
    Aborted,
    Mark(Mark),
    /// `rest` is the part of the span that is still unread, if any.
    Page {
        pairs: Vec<(Bytes, Bytes)>,
        rest: Option<Box<Span>>,
    },
    Piece(Box<Piece>),
    Snapshot(Box<RangeReply>),
    Snapshots(Box<Managed>),
    /// `rest` is the part of the span that is still to be deleted, if any. It is the whole span until the range has
    /// put aside what its snapshots need.
    Purged {
        rest: Option<Box<Span>>,
    },
    Restore(Box<Standing>),
    /// The ticket's write has not run, and never will.
    Cancelled,
    Across(Box<Told>),
    /// The command has had no effect, and must wait for the lock with this key. No client ever gets this.
    Locked(Box<Bytes>),
    Glimpse(Box<Glimpse>),
    /// The range has opened the snapshot after this change, and it is not [proved](crate::snapshot::Phase::Prove) yet.
    Unproved(crate::attempt::LastChange),
}

const _: () = assert!(size_of::<Reply>() == size_of::<Value>());

/// One key that a command changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect<B = Bytes> {
    pub space: crate::disk::Space,
    pub key: B,
    /// `None` deletes the key.
    pub value: Option<B>,
}
