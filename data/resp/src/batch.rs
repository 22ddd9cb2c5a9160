//! Makes one command of several that have queued in a lane, and their replies of its reply.
//!
//! A batch runs atomically and in order. It holds reads or writes, never both: a read beside a write would be worked
//! out by every copy, and remembered by them for a retry. But a `GET` that follows a plain `SET` of its key needs no
//! node, and nor does a `SET` that the next one replaces. So any pipeline of those two on one key takes two round trips.

use countersign_kv::{MAX_COMMAND_KEYS, MAX_REPLY_BYTES, command_bytes, command_keys, value_bytes};
use countersign_types::command::{Command, Fault, Op, Reply, Value};

use crate::limits::{FOLDED_WITHIN_OPS, MAX_BATCH_BYTES};

/// Where a command's reply comes from.
#[derive(Debug)]
enum Source {
    /// The next value.
    One,
    /// So many next values, for a client's transaction.
    Each(usize),
    /// The same value as an earlier operation's.
    Like(usize),
    /// It is known already, if the batch succeeds.
    Known(Value),
}

#[derive(Debug)]
pub(crate) struct Batch {
    sources: Vec<Source>,
    ops: usize,
}

impl Batch {
    /// Takes the first of `commands` that can leave together, if those are several. A read brings `reply_bytes`.
    pub(crate) fn of<'a>(
        commands: impl Iterator<Item = &'a Command>,
        reply_bytes: usize,
    ) -> Option<(Self, Command)> {
        let (mut ops, mut sources) = (Vec::<&Op>::new(), Vec::new());
        let (mut bytes, mut keys, mut is_logged, mut riding) = (0, 0, None, None);
        for command in commands {
            let writes = command.writes();
            bytes += command_bytes(command) + if writes { 0 } else { reply_bytes };
            keys += command_keys(command);
            let is_alike = *is_logged.get_or_insert(writes) == writes;
            let before = (sources.len(), ops.len());
            sources.push(match command {
                _ if bytes > MAX_BATCH_BYTES || keys > MAX_COMMAND_KEYS => break,
                Command::One(op) if let Some(source) = fold(&mut ops, op, is_logged == Some(true)) => {
                    if let Source::Known(value) = &source {
                        bytes += value_bytes(value);
                    }
                    source
                }
                _ if !is_alike && writes => break,
                Command::One(op) => {
                    ops.push(op);
                    Source::One
                }
                // A transaction stays atomic inside a batch, but its watches would abort its neighbours too.
                Command::Atomic { watches, ops: own } if watches.is_empty() => {
                    ops.extend(own);
                    Source::Each(own.len())
                }
                _ => break,
            });
            // Reads ride only as far as a later write, which would otherwise wait for a sync of its own.
            riding = if is_alike { None } else { riding.or((ops.len() > before.1).then_some(before)) };
        }
        if let Some((kept_sources, kept_ops)) = riding {
            sources.truncate(kept_sources);
            ops.truncate(kept_ops);
        }
        let command = match ops[..] {
            _ if sources.len() < 2 => return None,
            [op] => Command::One(op.clone()),
            _ => Command::Atomic { watches: Vec::new(), ops: ops.iter().map(|&op| op.clone()).collect() },
        };
        Some((Self { sources, ops: ops.len() }, command))
    }

    /// How many commands it stands for.
    pub(crate) fn len(&self) -> usize {
        self.sources.len()
    }

    /// The fault that undid it, if one did. Repeats of a value count toward the size of its reply, since each is written out.
    pub(crate) fn aborted_by(&self, reply: &Reply) -> Option<Fault> {
        let repeat = |source: &Source| {
            if let Source::Like(earlier) = source { values(reply).get(*earlier) } else { None }
        };
        let is_too_large =
            self.sources.iter().filter_map(repeat).map(value_bytes).sum::<usize>() > MAX_REPLY_BYTES;
        values(reply).first()?.aborts_command().or(is_too_large.then_some(Fault::ReplyTooLarge))
    }

    /// Gives each command's reply in turn, or none if this one has the wrong shape.
    pub(crate) fn split(self, reply: Reply, mut give: impl FnMut(Reply)) -> Option<()> {
        let values = Some(values(&reply)).filter(|values| values.len() == self.ops)?;
        let mut next = values.iter().cloned();
        for source in self.sources {
            give(match source {
                Source::One => Reply::One(next.next()?),
                Source::Each(count) => Reply::Each(next.by_ref().take(count).collect()),
                Source::Like(earlier) => Reply::One(values[earlier].clone()),
                Source::Known(value) => Reply::One(value),
            });
        }
        Some(())
    }
}

pub(crate) fn values(reply: &Reply) -> &[Value] {
    match reply {
        Reply::One(value) => std::slice::from_ref(value),
        Reply::Each(values) => values,
        _ => &[],
    }
}

/// Spares a `GET` or `SET` an operation of its own, if the last one that named its key allows that.
fn fold<'a>(ops: &mut [&'a Op], new: &'a Op, is_logged: bool) -> Option<Source> {
    let (Op::Get { key } | Op::Set { key, .. }) = new else { return None };
    let recent = ops.iter().enumerate().rev().take(FOLDED_WITHIN_OPS);
    // One with many keys is taken to name this one, which keeps the search short.
    let names_key =
        |op: &Op| op.keys().enumerate().any(|(at, other)| other == key || at >= FOLDED_WITHIN_OPS);
    let (place, &last) = recent.into_iter().find(|(_, op)| names_key(op))?;
    match (last, new) {
        (Op::Get { .. }, Op::Get { .. }) if !is_logged => Some(Source::Like(place)),
        (Op::Set { value, .. }, Op::Get { .. }) => Some(Source::Known(Value::Bytes(value.clone()))),
        (Op::Set { .. }, Op::Set { .. }) => {
            ops[place] = new;
            Some(Source::Known(Value::Ok))
        }
        _ => None,
    }
}
