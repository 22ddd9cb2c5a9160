//! Builds one request's reply from the results of the commands that it needed.

use countersign_kv::{MAX_REPLY_BYTES, value_bytes};
use countersign_types::command::{Command, Fault, Reply, Value};
use countersign_types::{Failure, Millis};

use crate::cursors::Cursors;
use crate::frame::Frame;
use crate::key_count::KeyCount;
use crate::limits::{ANSWER_WITHIN_MS, INFO_WITHIN_MS};
use crate::listing::{Range, Scan};
use crate::purge::Purge;
use crate::transaction::Transaction;

#[derive(Debug)]
pub(crate) enum Job {
    Done(Frame),
    One,
    /// `MGET` across groups, with a part for each run of keys that share one.
    Gather {
        parts: Vec<Value>,
        keys: usize,
        parts_left: usize,
        bytes: usize,
    },
    /// `DEL` or `EXISTS` across groups, with a part for each key.
    Sum {
        total: i64,
        parts_left: usize,
        failure: Option<Failure>,
    },
    Watch,
    /// `None` stands for the result of the next operation.
    Exec {
        replies: Vec<Option<Frame>>,
    },
    Range(Box<Range>),
    Scan(Box<Scan>),
    Count(Box<KeyCount>),
    Purge(Box<Purge>),
    Snapshots {
        extra_ms: Millis,
    },
}

pub(crate) enum Step {
    Wait,
    Send(Command),
    Done(Frame),
}

impl Job {
    /// Takes in the result of one part. A reply of the wrong shape tells nothing, so it counts as unknown.
    pub(crate) fn absorb(
        &mut self,
        part: usize,
        result: Result<Reply, Failure>,
        age_ms: Millis,
        transaction: &mut Transaction,
        cursors: &Cursors,
    ) -> Result<Step, Failure> {
        Ok(match (self, result) {
            (Job::Done(_), _) => Step::Wait,
            (Job::Purge(purge), result) => purge.absorb(result, age_ms),
            (_, Ok(Reply::One(Value::Fault(fault @ Fault::NoSnapshot)))) => Step::Done(fault.into()),
            (Job::Snapshots { .. }, Ok(Reply::Snapshots(managed))) => Step::Done((*managed).into()),
            (Job::One, Ok(Reply::One(value))) => Step::Done(value.into()),
            (Job::Gather { .. }, Ok(Reply::One(Value::Fault(fault)))) => Step::Done(fault.into()),
            (Job::Gather { parts, keys, parts_left, bytes }, Ok(Reply::One(value))) => {
                (*bytes, *parts_left) = (*bytes + value_bytes(&value), *parts_left - 1);
                parts[part] = value;
                match *parts_left {
                    _ if *bytes > MAX_REPLY_BYTES => Step::Done(Fault::ReplyTooLarge.into()),
                    0 => Step::Done(join(std::mem::take(parts), *keys).ok_or(Failure::Unknown)?),
                    _ => Step::Wait,
                }
            }
            // It waits for every part even after a failure, so as to tell whether anything was deleted.
            (Job::Sum { total, parts_left, failure }, result) => {
                match result {
                    Ok(Reply::One(Value::Integer(count))) => *total = total.saturating_add(count),
                    Ok(_) | Err(Failure::Unknown) => *failure = Some(Failure::Unknown),
                    Err(certain) => drop(failure.get_or_insert(certain)),
                }
                *parts_left -= 1;
                match failure.take_if(|_| *parts_left == 0) {
                    Some(failure) => return Err(if *total > 0 { Failure::Unknown } else { failure }),
                    None if *parts_left == 0 => Step::Done(Frame::Integer(*total)),
                    None => Step::Wait,
                }
            }
            (Job::Watch, Ok(Reply::Mark(mark))) => {
                transaction.mark(mark);
                Step::Done(Frame::OK)
            }
            (Job::Exec { .. }, Ok(Reply::Aborted)) => Step::Done(Frame::NullArray),
            (Job::Exec { replies }, Ok(Reply::Each(values))) => {
                Step::Done(interleave(std::mem::take(replies), values).ok_or(Failure::Unknown)?)
            }
            (Job::Range(range), Ok(Reply::Page { pairs, rest })) => {
                range.absorb(pairs, rest.map(|rest| *rest));
                range.step()
            }
            (Job::Scan(scan), Ok(Reply::Page { pairs, rest })) => {
                scan.absorb(pairs, rest.map(|rest| *rest));
                scan.step(cursors)
            }
            (Job::Count(count), Ok(Reply::Page { pairs, rest })) => {
                count.absorb(&pairs, rest.map(|rest| *rest));
                count.step()
            }
            (Job::Count(count), Err(failure)) => Step::Done(count.after_failure(failure)?),
            (_, Ok(_)) => return Err(Failure::Unknown),
            (_, Err(failure)) => return Err(failure),
        })
    }

    /// How long after its request arrived it must be answered.
    pub(crate) fn patience_ms(&self) -> Millis {
        match self {
            Job::Count(count) if count.is_for_info() => INFO_WITHIN_MS,
            Job::Snapshots { extra_ms } => ANSWER_WITHIN_MS + extra_ms,
            _ => ANSWER_WITHIN_MS,
        }
    }

    /// The reply to a request whose time ran out while it waited for one answer, or for its turn.
    pub(crate) fn when_stuck(&self, is_sent: bool, writes: bool) -> Frame {
        match self {
            Job::Count(count) if count.is_for_info() => count.reply(None),
            _ if !is_sent => Frame::error(
                "TRYAGAIN",
                "it ran out of time behind this connection's earlier commands; nothing was written",
            ),
            Job::Purge(purge) => purge.stopped(&Failure::Unknown),
            _ => Frame::failure(&Failure::Unknown, writes),
        }
    }

    /// The reply to one whose time ran out while its parts kept being answered. A plain repeat would do no better.
    pub(crate) fn when_too_long(&mut self, writes: bool, cursors: &Cursors) -> Option<Frame> {
        const CAUSE: &str = "it ran out of time before it had reached all its keys; name fewer at once";
        match self {
            Job::Range(range) => range.out_of_time(),
            Job::Scan(scan) => Some(scan.reply(cursors)),
            Job::Count(count) => Some(count.reply(None)),
            Job::Gather { .. } | Job::Sum { .. } => {
                Some(Frame::error(if writes { "UNKNOWN" } else { "TRYAGAIN" }, CAUSE))
            }
            _ => None,
        }
    }
}

fn join(parts: Vec<Value>, keys: usize) -> Option<Frame> {
    let mut values = Vec::with_capacity(keys);
    for part in parts {
        match part {
            Value::List(run) => values.extend(run.into_iter().map(Frame::from)),
            one => values.push(one.into()),
        }
    }
    (values.len() == keys).then_some(Frame::Array(values))
}

fn interleave(replies: Vec<Option<Frame>>, values: Vec<Value>) -> Option<Frame> {
    if let Some(fault) = values.first().and_then(Value::aborts_command) {
        return Some(Frame::error("EXECABORT", fault));
    }
    let mut values = values.into_iter().map(Frame::from);
    replies.into_iter().map(|reply| reply.or_else(|| values.next())).collect::<Option<_>>().map(Frame::Array)
}
