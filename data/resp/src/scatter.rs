//! The reads that run in parts, each of which goes to one tag. Only these lose nothing by it:
//!
//! - `WATCH`, since each tag gives its own mark.
//! - `MGET` and `EXISTS` of a snapshot, which is one moment however it is read.
//!
//! Each part has its own entry, and their results are joined in order. Only so many parts exist at a time, so one
//! command with a great many keys takes many short turns.

use std::vec;

use countersign_kv::{MAX_COMMAND_KEYS, MAX_REPLY_BYTES, are_one_group, item_bytes};
use countersign_types::command::{Command, Fault, Mark, Op, Reply, Value};
use countersign_types::encoded::Buffer;
use countersign_types::keys::group;
use countersign_types::{Bytes, Failure};

use crate::frame::{self, Frame, Protocol};
use crate::lanes::Outcome;
use crate::limits::{LARGE_REPLY_BYTES, MAX_BATCH_COMMANDS, MAX_WATCHED_KEYS};

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// These two have a part for each run of keys that share a tag.
    Get,
    Watch,
    /// With a part for each key.
    Exists,
}

// All that is watched in one tag takes one mark.
const _: () = assert!(MAX_WATCHED_KEYS <= MAX_BATCH_COMMANDS);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    /// How many values it reads. With none, its result is a mark, or a number to add.
    pub(crate) values: u16,
    pub(crate) is_last: bool,
}

/// The keys that are in no part yet.
#[derive(Debug)]
pub(crate) struct Scatter {
    keys: vec::IntoIter<Bytes>,
    kind: Kind,
}

impl Scatter {
    /// Whether the operation can be divided, and has keys of several tags or more than one command may name.
    pub(crate) fn suits(op: &Op) -> bool {
        matches!(op, Op::GetMany { .. } | Op::Exists { .. })
            && (op.key_count() > MAX_COMMAND_KEYS || !are_one_group(op.keys().map(|key| &key[..])))
    }

    pub(crate) fn new(op: Op) -> Self {
        let (keys, kind) = match op {
            Op::GetMany { keys } => (keys, Kind::Get),
            Op::Exists { keys } => (keys, Kind::Exists),
            _ => unreachable!("nothing else suits"),
        };
        Self { keys: keys.into_iter(), kind }
    }

    /// The keys are in order.
    pub(crate) fn watch(keys: Vec<Bytes>) -> Self {
        Self { keys: keys.into_iter(), kind: Kind::Watch }
    }

    pub(crate) fn keys(&self) -> &[Bytes] {
        self.keys.as_slice()
    }

    pub(crate) fn next_part(&mut self) -> Option<(Part, Command)> {
        let (values, command) = match self.kind {
            Kind::Exists => (0, Command::One(Op::Exists { keys: vec![self.keys.next()?] })),
            _ if self.keys.len() == 0 => return None,
            Kind::Watch => (0, Command::Watch { keys: self.take_run() }),
            Kind::Get => match <[Bytes; 1]>::try_from(self.take_run()) {
                Ok([key]) => (1, Command::One(Op::Get { key })),
                Err(keys) => (keys.len(), Command::One(Op::GetMany { keys })),
            },
        };
        Some((Part { values: values as u16, is_last: self.keys.len() == 0 }, command))
    }

    fn take_run(&mut self) -> Vec<Bytes> {
        let run = run(self.keys().iter().map(|key| &key[..]));
        self.keys.by_ref().take(run).collect()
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
    pub(crate) marks: Vec<Mark>,
    /// As in an entry, for any of those parts.
    pub(crate) has_left: bool,
    pub(crate) is_advancing: bool,
}

impl Joined {
    /// Returns the request's reply, once that is known.
    #[inline]
    pub(crate) fn add(&mut self, part: Part, result: &Outcome, protocol: Protocol) -> Option<Frame> {
        match result {
            Ok(reply) if let Some(fault) = reply.fault() => return Some(fault.into()),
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
            Ok(reply) if let Some(Reply::Mark(mark)) = reply.decode() => self.marks.push(mark),
            Ok(_) => return Some(Frame::failure(&Failure::Unknown, false)),
            Err(failure) => return Some(Frame::failure(failure, false)),
        }
        part.is_last.then_some(if self.marks.is_empty() { Frame::Integer(self.total) } else { Frame::OK })
    }
}
