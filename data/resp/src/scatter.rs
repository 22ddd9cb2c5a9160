//! `MGET`, `EXISTS` and `DEL` across groups, which promise no atomicity and run in parts.
//!
//! Only so many parts exist at a time, and each result lets another begin. So one command with a great many keys takes
//! many short turns.

use std::vec;

use countersign_kv::{MAX_REPLY_BYTES, value_bytes};
use countersign_types::command::{Command, Fault, Op, Reply, Value, Write};
use countersign_types::keys::group;
use countersign_types::{Bytes, Failure};

use crate::frame::Frame;
use crate::job::Step;
use crate::limits::{LARGE_REPLY_BYTES, LENT_KEYS, MAX_BATCH_COMMANDS};

#[derive(Debug)]
pub(crate) struct Scatter {
    unsent: vec::IntoIter<Bytes>,
    /// The keys that have been sent. A part is named by the place of its first.
    sent: usize,
    parts_left: usize,
    outcome: Outcome,
}

#[derive(Debug)]
enum Outcome {
    Values { values: Vec<Frame>, missing: usize, bytes: usize },
    Sum { on_one_key: fn(Bytes) -> Op, total: i64, failure: Option<Failure> },
}

impl Scatter {
    pub(crate) fn suits(op: &Op) -> bool {
        matches!(op, Op::GetMany { .. } | Op::Exists { .. })
            || matches!(op, Op::Write(write) if matches!(**write, Write::Delete { .. }))
    }

    pub(crate) fn new(op: Op) -> Self {
        let sum = |on_one_key| Outcome::Sum { on_one_key, total: 0, failure: None };
        let (outcome, keys) = match op {
            Op::GetMany { keys } => (
                Outcome::Values { values: Vec::with_capacity(keys.len()), missing: keys.len(), bytes: 0 },
                keys,
            ),
            Op::Exists { keys } => (sum(|key| Op::Exists { keys: vec![key] }), keys),
            op => match op.into_write() {
                Some(Write::Delete { keys }) => (sum(|key| Write::Delete { keys: vec![key] }.into()), keys),
                _ => unreachable!("nothing else suits"),
            },
        };
        Self { unsent: keys.into_iter(), sent: 0, parts_left: 0, outcome }
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.unsent.len() > 0
    }

    /// `MGET` has a part for each run of keys that share a group, and the others one for each key.
    pub(crate) fn next_part(&mut self) -> Option<(usize, Command)> {
        let (part, keys) = (self.sent, self.unsent.as_slice());
        let first = group(keys.first()?);
        let (op, count) = match &mut self.outcome {
            Outcome::Sum { on_one_key, .. } => (on_one_key(self.unsent.next()?), 1),
            Outcome::Values { values, .. } => {
                let run = 1 + keys[1..]
                    .iter()
                    .take(MAX_BATCH_COMMANDS - 1)
                    .take_while(|key| group(key) == first)
                    .count();
                values.resize(part + run, Frame::Null);
                match run {
                    1 => (Op::Get { key: self.unsent.next()? }, 1),
                    _ => (Op::GetMany { keys: self.unsent.by_ref().take(run).collect() }, run),
                }
            }
        };
        (self.sent, self.parts_left) = (part + count, self.parts_left + 1);
        Some((part, Command::One(op)))
    }

    pub(crate) fn absorb(&mut self, part: usize, result: Result<Reply, Failure>) -> Result<Step, Failure> {
        self.parts_left -= 1;
        match (&mut self.outcome, result) {
            (Outcome::Values { .. }, Ok(Reply::One(Value::Fault(fault)))) => {
                return Ok(Step::Done(fault.into()));
            }
            (Outcome::Values { values, missing, bytes }, result) => {
                let Reply::One(value) = result? else { return Err(Failure::Unknown) };
                let value_bytes = value_bytes(&value);
                *bytes += value_bytes;
                if *bytes > MAX_REPLY_BYTES {
                    return Ok(Step::Done(Fault::ReplyTooLarge.into()));
                }
                let count = if let Value::List(run) = &value { run.len() } else { 1 };
                *missing = missing.checked_sub(count).ok_or(Failure::Unknown)?;
                let places = values.get_mut(part..part + count).ok_or(Failure::Unknown)?;
                match value {
                    Value::List(run) => places.iter_mut().zip(run).for_each(|(place, it)| *place = it.into()),
                    one => places[0] = one.into(),
                }
                if self.sent > LENT_KEYS && value_bytes < LARGE_REPLY_BYTES {
                    places.iter_mut().for_each(Frame::keep);
                }
            }
            (Outcome::Sum { total, .. }, Ok(Reply::One(Value::Integer(count)))) => {
                *total = total.saturating_add(count)
            }
            // It still waits for the parts that have begun, so as to tell whether anything was deleted.
            (Outcome::Sum { failure, .. }, result) => {
                let new = result.err().unwrap_or(Failure::Unknown);
                *failure = failure.take().filter(|_| new != Failure::Unknown).or(Some(new));
                self.unsent = Default::default();
            }
        }
        if let Some((part, command)) = self.next_part() {
            return Ok(Step::Send(part, command));
        }
        match &mut self.outcome {
            _ if self.parts_left > 0 => Ok(Step::Wait),
            Outcome::Values { values, missing: 0, .. } => {
                Ok(Step::Done(Frame::Array(std::mem::take(values))))
            }
            Outcome::Sum { total, failure: None, .. } => Ok(Step::Done(Frame::Integer(*total))),
            Outcome::Sum { total: 0, failure: Some(failure), .. } => Err(failure.clone()),
            _ => Err(Failure::Unknown),
        }
    }
}
