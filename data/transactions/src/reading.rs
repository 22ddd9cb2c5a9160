//! Reads the keys of several tags as they were at one moment. It takes no locks, and writes nothing.
//!
//! ```text
//! other tags:     Point ──┐          ┌──> Unchanged ──> reply
//! the busiest:            └──> read ─┘
//! ```
//!
//! Every point comes before the moment, and every `Unchanged` after it. So keys that have not changed since their points
//! held their values at that moment. One tag may change as often as it likes, since an ordinary read of it *is* the
//! moment. While no tag is known to be busy, that round is left out.

use std::collections::BTreeMap;
use std::iter;

use countersign_kv as kv;
use countersign_types::command::{Command, Fault, Mark, Op, Reply, Unchanged, Value};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::transaction::{Need, Want};
use countersign_types::{Bytes, Failure, Span, keys};

use crate::call::{Client, send_apart};
use crate::heat::Heat;

/// The keys of one tag.
struct Part {
    wants: Vec<Want>,
    point: Option<Mark>,
    /// In how many tries they have changed.
    changes: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Points,
    Busiest,
    Others,
}

/// What a reading leaves for its driver to do.
pub enum Progress {
    /// Each with the part that it is for.
    Send(Vec<(usize, Command)>),
    /// Some keys have changed. It awaits nothing, and can [begin](Reading::begin) again.
    Missed,
    /// It may still await results, which it ignores.
    Answer(Result<Reply, Failure>),
}

pub struct Reading {
    pub client: Client,
    pub command: Command,
    pub tries: u32,
    parts: Vec<Part>,
    busiest: Option<usize>,
    round: Round,
    awaited: usize,
    found: Found,
    has_missed: bool,
    has_answered: bool,
}

impl Reading {
    /// Refuses a command that breaks a limit.
    pub fn new(client: Client, command: Command) -> Result<Self, String> {
        kv::check_key_count(kv::command_keys(&command))?;
        kv::check_total(command.ops().iter().map(kv::check_op).sum::<Result<_, _>>()?)?;
        let mut tags = BTreeMap::<Bytes, Vec<Want>>::new();
        for want in kv::locks::wants(command.ops(), &[]) {
            tags.entry(keys::group(&want.key).into()).or_default().push(want);
        }
        kv::check_tag_count(tags.len())?;
        Ok(Self {
            client,
            command,
            tries: 0,
            parts: tags.into_values().map(|wants| Part { wants, point: None, changes: 0 }).collect(),
            busiest: None,
            round: Round::Points,
            awaited: 0,
            found: Found::default(),
            has_missed: false,
            has_answered: false,
        })
    }

    pub fn begin(&mut self, heat: &Heat) -> Progress {
        let busyness =
            |part: &Part| (part.changes, part.wants.iter().map(|it| heat.of(it)).max().unwrap_or(0));
        let busy = self.parts.iter().map(busyness).zip(0..).filter(|(busyness, _)| *busyness > (0, 0));
        (self.busiest, self.tries) = (busy.max().map(|(_, at)| at), self.tries + 1);
        (self.found, self.has_missed) = (Found::default(), false);
        self.enter(Round::Points)
    }

    pub fn has_ended(&self) -> bool {
        self.has_answered && self.awaited == 0
    }

    /// Gives up a batch that waits for a range which is down.
    pub fn review(&mut self, is_doubted: impl Fn(&[u8]) -> bool) -> Option<Progress> {
        let is_down = || self.parts.iter().any(|part| is_doubted(&part.wants[0].key));
        (self.client.is_batch && !self.has_answered && is_down()).then(|| self.answer(Err(send_apart())))
    }

    pub fn absorb(
        &mut self,
        part: usize,
        result: Result<Reply, Failure>,
        heat: &mut Heat,
    ) -> Option<Progress> {
        self.awaited -= 1;
        let part = &mut self.parts[part];
        match (self.round, result) {
            _ if self.has_answered => return None,
            (_, Err(failure)) => return Some(self.answer(Err(failure))),
            (Round::Points, Ok(Reply::Mark(point))) => part.point = Some(point),
            (Round::Busiest | Round::Others, Ok(Reply::Each(values))) if values.len() == part.wants.len() => {
                if let Err(fault) = self.found.add(&part.wants, values) {
                    return Some(self.answer(self.client.reply(&mut iter::repeat(Value::Fault(fault)))));
                }
            }
            (Round::Others, Ok(Reply::Aborted)) => {
                heat.note_changed(&part.wants);
                (part.changes, self.has_missed) = (part.changes + 1, true);
            }
            (_, Ok(_)) => return Some(self.answer(Err(Failure::Unavailable))),
        }
        (self.awaited == 0).then(|| match self.round {
            Round::Points if self.busiest.is_some() => self.enter(Round::Busiest),
            Round::Points | Round::Busiest => self.enter(Round::Others),
            Round::Others if self.has_missed => Progress::Missed,
            Round::Others => {
                let reply = kv::read(&self.command, &Span::default(), 0, &mut self.found);
                self.answer(Ok(reply.expect("the rows are in memory")))
            }
        })
    }

    pub fn answer(&mut self, result: Result<Reply, Failure>) -> Progress {
        (self.found, self.has_answered) = (Found::default(), true);
        Progress::Answer(result)
    }

    fn enter(&mut self, round: Round) -> Progress {
        let read = |want: &Want| match want.need {
            Need::Value => Op::Get { key: want.key.clone() },
            Need::Presence | Need::Nothing => Op::Type { key: want.key.clone() },
        };
        let ask = |Part { wants, point, .. }: &Part| match round {
            Round::Points => Command::Point { keys: wants.iter().map(|it| it.key.clone()).collect() },
            Round::Busiest => Command::Atomic { watches: Vec::new(), ops: wants.iter().map(read).collect() },
            Round::Others => {
                let since = point.expect("the first round has given it one");
                Command::Unchanged(Unchanged { since, ops: wants.iter().map(read).collect() }.into())
            }
        };
        let is_due = |(at, _): &(usize, _)| (Some(*at) == self.busiest) == (round == Round::Busiest);
        let requests =
            Vec::from_iter(self.parts.iter().enumerate().filter(is_due).map(|(at, it)| (at, ask(it))));
        (self.round, self.awaited) = (round, requests.len());
        Progress::Send(requests)
    }
}

/// The rows that the tags have given. One whose presence is all that matters has an empty value.
#[derive(Default)]
struct Found {
    rows: BTreeMap<Bytes, Bytes>,
    bytes: usize,
}

impl Found {
    fn add(&mut self, wants: &[Want], values: Vec<Value>) -> Result<(), Fault> {
        for (want, value) in wants.iter().zip(values) {
            let value = match value {
                Value::Bytes(value) => value,
                Value::Type { is_string: true } => Bytes::new(),
                Value::Fault(fault) => return Err(fault),
                _ => continue,
            };
            self.bytes += value.len();
            self.rows.insert(want.key.clone(), value);
        }
        if self.bytes > kv::MAX_REPLY_BYTES { Err(Fault::ReplyTooLarge) } else { Ok(()) }
    }
}

impl Rows for Found {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.rows.get(key).filter(|_| space == Space::Data).cloned())
    }

    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn may_have_locks(&self) -> bool {
        false
    }
}
