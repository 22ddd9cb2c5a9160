//! Builds the reply to a request that is more than one command's result.

use countersign_types::command::{Command, Fault, Reply, Value};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Failure, Millis};

use crate::access::Record;
use crate::cursors::Cursors;
use crate::frame::Frame;
use crate::key_count::KeyCount;
use crate::lanes::Outcome;
use crate::limits::{ANSWER_WITHIN_MS, INFO_WITHIN_MS};
use crate::listing::{FIRST_FOUND_BYTES, Range, Scan};
use crate::purge::Purge;

#[derive(Debug)]
pub(crate) struct Job {
    pub(crate) task: Task,
    /// What the access log gets if it turns out to change a write-once key.
    pub(crate) denial: Option<Box<Record>>,
    /// What its commands read, unless it is the present.
    pub(crate) snapshot: Option<SnapshotId>,
}

#[derive(Debug)]
pub(crate) enum Task {
    One,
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
    Send(Command),
    Done(Frame),
}

impl Task {
    /// Takes in the result of its last command. A reply of the wrong shape tells nothing, so it counts as unknown.
    pub(crate) fn absorb(
        &mut self,
        result: Outcome,
        age_ms: Millis,
        cursors: &Cursors,
    ) -> Result<Step, Failure> {
        match (&mut *self, result.as_ref().ok().and_then(|reply| reply.page())) {
            (Task::Range(range), Some((pairs, rest))) => return Ok(range.absorb(pairs, rest)),
            (Task::Scan(scan), Some((pairs, rest))) => return Ok(scan.absorb(pairs, rest, cursors)),
            (Task::Count(count), Some((pairs, rest))) => return Ok(count.absorb(pairs, rest)),
            _ => {}
        }
        Ok(Step::Done(match (self, result.and_then(|reply| reply.decode().ok_or(Failure::Unknown))) {
            (Task::Purge(purge), result) => return Ok(purge.absorb(result, age_ms)),
            (Task::One, Ok(Reply::One(value))) => value.into(),
            (_, Ok(Reply::One(Value::Fault(fault @ Fault::NoSnapshot)))) => fault.into(),
            (Task::Snapshots { .. }, Ok(Reply::Snapshots(managed))) => (*managed).into(),
            (Task::Exec { .. }, Ok(Reply::Aborted)) => Frame::NullArray,
            (Task::Exec { replies }, Ok(Reply::Each(values))) => {
                interleave(std::mem::take(replies), values).ok_or(Failure::Unknown)?
            }
            // It is answered whatever the cluster does.
            (Task::Count(count), Err(_)) if count.is_for_info() => count.reply(None),
            (Task::Scan(scan), Err(failure)) => return Err(scan.allowed.conceal(failure)),
            (Task::Count(count), Err(failure)) => return Err(count.allowed.conceal(failure)),
            (_, result) => return Err(result.err().unwrap_or(Failure::Unknown)),
        }))
    }

    /// The memory that it holds at its start, for a request of `request_bytes`.
    pub(crate) fn bytes(&self, request_bytes: usize) -> usize {
        match self {
            Task::Exec { replies } => {
                replies.iter().map(|reply| reply.as_ref().map_or(size_of::<Frame>(), Frame::bytes)).sum()
            }
            Task::Range(_) | Task::Scan(_) => request_bytes + FIRST_FOUND_BYTES,
            Task::Count(_) | Task::Purge(_) => request_bytes,
            Task::One | Task::Snapshots { .. } => 0,
        }
    }

    /// How long after its request arrived it must be answered.
    pub(crate) fn patience_ms(&self) -> Millis {
        match self {
            Task::Count(count) if count.is_for_info() => INFO_WITHIN_MS,
            Task::Snapshots { extra_ms } => ANSWER_WITHIN_MS + extra_ms,
            _ => ANSWER_WITHIN_MS,
        }
    }

    /// Its own reply, if it has one, for when time has run out. If it `is_advancing`, a plain repeat would do no better.
    pub(crate) fn when_late(
        &mut self,
        has_left: bool,
        is_advancing: bool,
        cursors: &Cursors,
    ) -> Option<Frame> {
        match self {
            Task::Count(count) if is_advancing || count.is_for_info() => Some(count.reply(None)),
            Task::Range(range) if is_advancing => range.out_of_time(),
            Task::Scan(scan) if is_advancing => Some(scan.reply(cursors)),
            Task::Purge(purge) if has_left => Some(purge.stopped(&Failure::Unknown)),
            _ => None,
        }
    }
}

fn interleave(replies: Vec<Option<Frame>>, values: Vec<Value>) -> Option<Frame> {
    if let Some(fault) = values.first().and_then(Value::aborts_command) {
        return Some(Frame::error("EXECABORT", fault));
    }
    let mut values = values.into_iter().map(Frame::from);
    replies.into_iter().map(|reply| reply.or_else(|| values.next())).collect::<Option<_>>().map(Frame::Array)
}
