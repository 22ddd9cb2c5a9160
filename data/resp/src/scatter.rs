//! `MGET`, `EXISTS` and `DEL` across groups, which promise no atomicity and run in parts.
//!
//! Each part has its own entry, and their results are joined in order. Only so many parts exist at a time, so one
//! command with a great many keys takes many short turns.

use std::vec;

use countersign_kv::{MAX_REPLY_BYTES, item_bytes};
use countersign_types::command::{Command, Fault, Op, Reply, Value, Write};
use countersign_types::encoded::Buffer;
use countersign_types::keys::group;
use countersign_types::{Bytes, Failure};

use crate::frame::{self, Frame, Protocol};
use crate::lanes::Outcome;
use crate::limits::{LARGE_REPLY_BYTES, MAX_BATCH_COMMANDS};

type OnKey = fn(Bytes) -> Op;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    /// How many values it reads. With none, its result is a number to add.
    pub(crate) values: u16,
    pub(crate) is_last: bool,
}

/// The keys that are in no part yet.
#[derive(Debug)]
pub(crate) struct Scatter {
    keys: vec::IntoIter<Bytes>,
    /// `MGET` has a part for each run of keys that share a group, and the others one for each key.
    on_one_key: Option<OnKey>,
}

impl Scatter {
    pub(crate) fn suits(op: &Op) -> bool {
        matches!(op, Op::GetMany { .. } | Op::Exists { .. })
            || matches!(op, Op::Write(write) if matches!(**write, Write::Delete { .. }))
    }

    pub(crate) fn new(op: Op) -> Self {
        let (keys, on_one_key): (_, Option<OnKey>) = match op {
            Op::GetMany { keys } => (keys, None),
            Op::Exists { keys } => (keys, Some(|key| Op::Exists { keys: vec![key] })),
            op => match op.into_write() {
                Some(Write::Delete { keys }) => (keys, Some(|key| Write::Delete { keys: vec![key] }.into())),
                _ => unreachable!("nothing else suits"),
            },
        };
        Self { keys: keys.into_iter(), on_one_key }
    }

    pub(crate) fn keys(&self) -> &[Bytes] {
        self.keys.as_slice()
    }

    pub(crate) fn next_part(&mut self) -> Option<(Part, Command)> {
        let (values, op) = match (self.on_one_key, run(self.keys.as_slice().iter().map(|key| &key[..]))) {
            (Some(op), _) => (0, op(self.keys.next()?)),
            (None, ..=1) => (1, Op::Get { key: self.keys.next()? }),
            (None, run) => (run as u16, Op::GetMany { keys: self.keys.by_ref().take(run).collect() }),
        };
        Some((Part { values, is_last: self.keys.len() == 0 }, Command::One(op)))
    }
}

/// How many of the first keys are read together.
#[inline]
pub(crate) fn run<'a>(mut keys: impl Iterator<Item = &'a [u8]>) -> usize {
    let Some(first) = keys.next().map(group) else { return 0 };
    1 + keys.take(MAX_BATCH_COMMANDS - 1).take_while(|key| group(key) == first).count()
}

/// What the parts of the oldest request have given so far.
#[derive(Debug, Default)]
pub(crate) struct Joined {
    /// The values as they will be written.
    pub(crate) text: Buffer,
    /// Their number, or the sum.
    total: i64,
    bytes: usize,
    pub(crate) failure: Option<Failure>,
    /// As in an entry, for any of those parts.
    pub(crate) has_left: bool,
    pub(crate) is_advancing: bool,
}

impl Joined {
    /// Returns the request's reply, once that is known.
    #[inline]
    pub(crate) fn add(
        &mut self,
        part: Part,
        result: &Outcome,
        protocol: Protocol,
        writes: bool,
    ) -> Option<Frame> {
        match result {
            Ok(reply) if let Some(fault) = reply.fault().filter(|_| !writes) => return Some(fault.into()),
            Ok(reply) if part.values > 0 => {
                if self.total == 0 {
                    self.text = Buffer::with_capacity(LARGE_REPLY_BYTES);
                }
                self.total += i64::from(part.values);
                // A large reply would otherwise be moved each time that the text doubles.
                self.text.reserve(reply.len() + 8 * usize::from(part.values));
                let found = reply.for_each_found(part.values.into(), |value| {
                    self.bytes += item_bytes(value.unwrap_or_default());
                    frame::string(value, protocol, &mut self.text);
                });
                return match found {
                    None => Some(Frame::failure(&Failure::Unknown, false)),
                    Some(()) if self.bytes > MAX_REPLY_BYTES => Some(Fault::ReplyTooLarge.into()),
                    Some(()) => part
                        .is_last
                        .then(|| Frame::Written(self.total as usize, std::mem::take(&mut self.text))),
                };
            }
            Ok(reply) if let Some(Reply::One(Value::Integer(count))) = reply.decode() => {
                self.total = self.total.saturating_add(count)
            }
            Err(failure) if part.values > 0 => return Some(Frame::failure(failure, false)),
            // It still waits for the parts that have begun, so as to tell whether anything was deleted.
            _ => {
                let new = result.clone().err().unwrap_or(Failure::Unknown);
                self.failure = self.failure.take().filter(|_| new != Failure::Unknown).or(Some(new));
            }
        }
        part.is_last.then(|| match &self.failure {
            None => Frame::Integer(self.total),
            Some(failure) => {
                Frame::failure(if self.total == 0 { failure } else { &Failure::Unknown }, writes)
            }
        })
    }
}
