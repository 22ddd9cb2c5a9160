//! Makes one command of several that have queued in a lane, and their replies of its reply.
//!
//! A batch runs atomically and in order. One that begins with a read holds only reads. A few reads may follow writes, since
//! they would otherwise cost a round trip, and the writes behind them another entry. Every copy works such a read out, and
//! remembers it for a retry. But a `GET` that follows a plain `SET` of its key needs no node. So any pipeline of
//! those two on one key takes two round trips. Every write leaves, since the change feed must have it.

use std::num::NonZeroU16;

use countersign_kv::{MAX_COMMAND_KEYS, MAX_REPLY_BYTES};
use countersign_types::Failure;
use countersign_types::command::{Fault, Value};
use countersign_types::encoded::{EncodedCommand, EncodedReply, Form, take_values};
use countersign_types::keys::group;
use smallvec::SmallVec;

use crate::limits::{FOLDED_WITHIN_COMMANDS, MAX_BATCH_BYTES, MAX_CARRIED_BYTES, MAX_CARRIED_KEYS};

type Few<T> = SmallVec<[T; 8]>;

/// Where a command's reply comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Source(Option<NonZeroU16>);

impl Source {
    const NODE: Self = Self(None);

    /// For a `GET`: what this member of the batch reads or sets.
    fn earlier(at: usize) -> Self {
        Self(NonZeroU16::new(at as u16 + 1))
    }

    fn member(self) -> Option<usize> {
        self.0.map(|number| usize::from(number.get()) - 1)
    }
}

pub(crate) enum Split {
    Replies(Few<EncodedReply>),
    /// It took no effect, and is to be sent again in this many parts.
    Divide(u16),
    Failed(Failure),
}

/// Takes the first of `commands` that can leave together, if those are several. A read brings `reply_bytes`, and the
/// values that `GET`s repeat from `SET`s must fit in `room_bytes`.
pub(crate) fn of<'a>(
    commands: impl Iterator<Item = &'a EncodedCommand>,
    reply_bytes: usize,
    room_bytes: usize,
) -> Option<(Few<Source>, EncodedCommand)> {
    let (mut members, mut sources) = (Few::<&EncodedCommand>::new(), Few::new());
    let (mut bytes, mut keys, mut carried, mut all_echoed_bytes) = (0, 0, 0, 0);
    for command in commands {
        let first = members.first().copied().unwrap_or(command);
        let earlier = earlier(&members, &sources, command);
        let source = match (earlier.map(|at| (at, members[at].form)), command.form) {
            (Some((at, Form::Get | Form::Set)), Form::Get) => Source::earlier(at),
            // A transaction stays atomic inside a batch, but its watches would abort its neighbours too.
            _ if command.can_join() && command.writes == first.writes => Source::NODE,
            _ if command.can_join() && first.writes && first.form != Form::Across => Source::NODE,
            _ => break,
        };
        if first.writes && !command.writes && !source.member().is_some_and(|at| members[at].writes) {
            carried += usize::from(command.keys);
            if carried > MAX_CARRIED_KEYS || carried * reply_bytes > MAX_CARRIED_BYTES {
                break;
            }
        }
        let echoed_bytes = earlier.filter(|_| first.writes).map_or(0, |at| members[at].len());
        bytes += command.weight() + if command.writes { 0 } else { reply_bytes.max(echoed_bytes) };
        keys += usize::from(command.keys);
        all_echoed_bytes += if source == Source::NODE { 0 } else { echoed_bytes };
        let is_elsewhere = || command.form == Form::Across || group(command.key()) != group(first.key());
        if bytes > MAX_BATCH_BYTES
            || keys > MAX_COMMAND_KEYS
            || all_echoed_bytes > room_bytes
            || (first.form != Form::Across && is_elsewhere())
        {
            break;
        }
        members.push(command);
        sources.push(source);
    }
    let sent = members.iter().zip(&sources).filter(|(_, source)| **source == Source::NODE).map(|(it, _)| *it);
    let mut command = match sent.clone().nth(1) {
        _ if sources.len() < 2 => return None,
        None => sent.clone().next()?.clone(),
        Some(_) => EncodedCommand::together(sent),
    };
    if members[0].form == Form::Across {
        command.form = Form::Batch;
    }
    Some((sources, command))
}

/// Whether the second of two neighbours in a lane will, as a rule, take its reply from a batch of writes without writing.
/// `first_rides` says the same of the first.
#[inline]
pub(crate) fn rides_with_writes(first: &EncodedCommand, first_rides: bool, second: &EncodedCommand) -> bool {
    (first_rides || first.form == Form::Set) && second.form == Form::Get && first.key() == second.key()
}

/// Whether the second will, as a rule, leave in a later batch than the first.
#[inline]
pub(crate) fn needs_own_trip(first: &EncodedCommand, first_rides: bool, second: &EncodedCommand) -> bool {
    match second.form {
        _ if rides_with_writes(first, first_rides, second) => false,
        Form::Across if first.form != Form::Across => true,
        _ => !second.can_join() || (first.writes || first_rides) != second.writes,
    }
}

/// The member that last read or may have written the key of `new`, or the one that it takes its reply from.
fn earlier(members: &[&EncodedCommand], sources: &[Source], new: &EncodedCommand) -> Option<usize> {
    let names_key = |it: &EncodedCommand| (members[0].writes && it.keys > 1) || it.key() == new.key();
    let last = (0..members.len()).rev().take(FOLDED_WITHIN_COMMANDS).find(|&at| names_key(members[at]))?;
    Some(sources[last].member().unwrap_or(last))
}

/// Reads that repeat a value may make their replies `room_bytes` larger than the one that came.
pub(crate) fn split<'a>(
    members: impl Iterator<Item = (&'a EncodedCommand, Source)>,
    reply: &EncodedReply,
    room_bytes: usize,
) -> Split {
    let members: Few<_> = members.collect();
    let Some(values) = divide(&members, reply) else { return Split::Failed(Failure::Unknown) };
    // A repeat of a value counts toward the size of the reply, since each is written out. But writes have taken effect
    // by now, and their repeats were bounded when the batch was made.
    let only_reads = members.iter().all(|(command, _)| !command.writes);
    let is_too_large = only_reads
        && values.iter().map(|it| it.len()).sum::<usize>() > MAX_REPLY_BYTES.min(reply.len() + room_bytes);
    match reply
        .fault()
        .and_then(|it| Value::Fault(it).aborts_command())
        .or(is_too_large.then_some(Fault::ReplyTooLarge))
    {
        Some(Fault::ReplyTooLarge) => return Split::Divide((2 * MAX_REPLY_BYTES / MAX_BATCH_BYTES) as u16),
        Some(_) => return Split::Divide(2),
        // Alone, a command that was left out may find room.
        None if !only_reads && reply.leaves_out() => return Split::Divide(members.len() as u16),
        None => {}
    }
    let reply = |(&(command, source), values): (&(_, Source), _)| match source.member() {
        Some(at) if members[at].0.writes => members[at].0.echo(),
        _ => EncodedReply::to(command, values),
    };
    Split::Replies(members.iter().zip(values).map(reply).collect())
}

/// Each member's encoded values, unless the reply has the wrong shape.
fn divide<'a>(members: &[(&EncodedCommand, Source)], reply: &'a EncodedReply) -> Option<Few<&'a [u8]>> {
    let ((_, mut rest), mut values) = (reply.values()?, Few::new());
    for &(command, source) in members {
        values.push(match source.member() {
            None => take_values(&mut rest, command.ops.into())?,
            Some(at) => values[at],
        });
    }
    rest.is_empty().then_some(values)
}
