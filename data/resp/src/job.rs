//! Builds one request's reply from the results of the commands that it needed.

use countersign_types::command::{Command, Fault, Reply, Value};
use countersign_types::{Failure, Millis};

use crate::cursors::Cursors;
use crate::frame::Frame;
use crate::key_count::KeyCount;
use crate::limits::{ANSWER_WITHIN_MS, INFO_WITHIN_MS};
use crate::listing::{Range, Scan};
use crate::purge::Purge;
use crate::scatter::Scatter;
use crate::transaction::Transaction;

#[derive(Debug, Default)]
pub(crate) enum Job {
    Done(Frame),
    #[default]
    One,
    Scatter(Box<Scatter>),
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
    /// With the number of its part.
    Send(usize, Command),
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
            (Job::Scatter(scatter), result) => scatter.absorb(part, result)?,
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
            Job::Scatter(_) => Some(Frame::error(if writes { "UNKNOWN" } else { "TRYAGAIN" }, CAUSE)),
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
