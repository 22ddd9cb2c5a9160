//! Reads the keys of several tags as they were at one moment. It takes no locks, and writes nothing.
//!
//! ```text
//! other ranges:   Point ──┐          ┌──> Unchanged ──> reply
//! the busiest:            └──> read ─┘
//! ```
//!
//! Every point comes before the moment, and every `Unchanged` after it. So keys that have not changed since their points
//! held their values at that moment. One range's keys may change as often as they like, since an ordinary read of them *is*
//! the moment. While no key is known to be busy, that round is left out, and so is the first if [`Points`] has them all.

use std::iter;

use countersign_kv as kv;
use countersign_types::command::{Command, Effect, Fault, Mark, Op, Reply, Unchanged, Value};
use countersign_types::transaction::{Need, Want};
use countersign_types::{Bytes, Failure, Millis, RangeId, Span, keys};

use crate::call::{Client, send_apart};
use crate::heat::Heat;
use crate::points::Points;

/// The keys that the router's map puts in one range, or else those of one tag.
struct Part {
    range: RangeId,
    wants: Vec<Want>,
    point: Option<Mark>,
    /// In how many tries they have changed.
    changes: u32,
}

fn tags(wants: &[Want]) -> impl Iterator<Item = &[Want]> {
    wants.chunk_by(|one, other| keys::group(&one.key) == keys::group(&other.key))
}

impl Part {
    fn new(range: RangeId, wants: Vec<Want>) -> Self {
        Self { range, wants, point: None, changes: 0 }
    }

    fn ask_for_point(&self) -> Command {
        Command::Point { keys: tags(&self.wants).take(1).flatten().map(|it| it.key.clone()).collect() }
    }

    fn read(&self, since: Option<Mark>) -> Command {
        let read = |want: &Want| match want.need {
            Need::Value => Op::Get { key: want.key.clone() },
            Need::Length => Op::Length { key: want.key.clone() },
            Need::Presence | Need::Nothing => Op::Type { key: want.key.clone() },
        };
        let ops = self.wants.iter().map(read).collect();
        match since.is_none() && tags(&self.wants).nth(1).is_none() {
            true => Command::Atomic { watches: Vec::new(), ops },
            false => Command::Unchanged(Unchanged { since, ops }.into()),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Points,
    Busiest,
    Others,
}

/// Each with the part that it is for. One that has none asks for a point for later reads.
type Requests = Vec<(Option<usize>, Command)>;

/// What a reading leaves for its driver to do.
pub enum Progress {
    Send(Requests),
    /// Some keys have changed. It awaits nothing, and can [begin](Reading::begin) again.
    Missed,
    /// It may still await results, which it ignores.
    Answer(Result<Reply, Failure>),
}

pub struct Reading {
    pub client: Client,
    pub command: Command,
    pub misses: u32,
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
    pub fn new(
        client: Client,
        command: Command,
        range_of: impl Fn(&[u8]) -> RangeId,
    ) -> Result<Self, String> {
        kv::check_key_count(kv::command_keys(&command))?;
        kv::check_total(command.ops().iter().map(kv::check_op).sum::<Result<_, _>>()?)?;
        let (wants, mut parts) = (kv::locks::wants(command.ops(), &[]), Vec::<Part>::new());
        kv::check_tag_count(tags(&wants).count())?;
        for tag in tags(&wants) {
            let range = range_of(&tag[0].key);
            match parts.last_mut().filter(|part| part.range == range) {
                Some(part) => part.wants.extend_from_slice(tag),
                None => parts.push(Part::new(range, tag.to_vec())),
            }
        }
        Ok(Self {
            client,
            command,
            misses: 0,
            parts,
            busiest: None,
            round: Round::Points,
            awaited: 0,
            found: Found::default(),
            has_missed: false,
            has_answered: false,
        })
    }

    pub fn begin(&mut self, heat: &Heat, points: &mut Points, now_ms: Millis) -> Progress {
        let busyness =
            |part: &Part| (part.changes, part.wants.iter().map(|it| heat.of(it)).max().unwrap_or(0));
        let busy = self.parts.iter().map(busyness).zip(0..).filter(|(busyness, _)| *busyness > (0, 0));
        self.busiest = busy.max().map(|(_, at)| at).or((self.parts.len() == 1).then_some(0));
        (self.found, self.has_missed, self.round) = (Found::default(), false, Round::Points);
        let mut requests = Requests::new();
        for (at, part) in self.parts.iter_mut().enumerate().filter(|(at, _)| Some(*at) != self.busiest) {
            // Keys that change often need the latest point that there is.
            let may_be_older = self.misses == 0 && busyness(part) == (0, 0);
            match may_be_older.then(|| points.take(part.range, now_ms)).flatten() {
                Some((point, is_due)) => {
                    part.point = Some(point);
                    requests.extend(is_due.then(|| (None, part.ask_for_point())));
                }
                None => {
                    self.awaited += 1;
                    requests.push((Some(at), part.ask_for_point()));
                }
            }
        }
        if self.awaited == 0 { self.go_on(requests) } else { Progress::Send(requests) }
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
            (Round::Busiest, Ok(Reply::Aborted)) => return Some(self.take_tags_apart()),
            (Round::Others, Ok(Reply::Aborted)) => {
                heat.note_changed(&part.wants);
                (part.changes, self.has_missed) = (part.changes + 1, true);
            }
            (_, Ok(_)) => return Some(self.answer(Err(Failure::Unavailable))),
        }
        (self.awaited == 0).then(|| match self.round {
            Round::Points | Round::Busiest => self.go_on(Requests::new()),
            Round::Others if self.has_missed => {
                self.misses += 1;
                Progress::Missed
            }
            Round::Others => self.conclude(),
        })
    }

    pub fn answer(&mut self, result: Result<Reply, Failure>) -> Progress {
        (self.found, self.has_answered) = (Found::default(), true);
        Progress::Answer(result)
    }

    /// Begins the round after the one that has ended.
    fn go_on(&mut self, mut requests: Requests) -> Progress {
        let is_moment = self.round == Round::Points && self.busiest.is_some();
        self.round = if is_moment { Round::Busiest } else { Round::Others };
        for (at, part) in
            self.parts.iter().enumerate().filter(|(at, _)| (Some(*at) == self.busiest) == is_moment)
        {
            let since = (!is_moment).then(|| part.point.expect("the first round has given it one"));
            self.awaited += 1;
            requests.push((Some(at), part.read(since)));
        }
        if self.awaited == 0 { self.conclude() } else { Progress::Send(requests) }
    }

    fn conclude(&mut self) -> Progress {
        self.found.rows.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        let mut rows = kv::locks::Given(&self.found.rows);
        let mut reply =
            kv::read(&self.command, &Span::default(), 0, &mut rows).expect("the rows are in memory");
        if let Reply::Each(values) = &mut reply {
            rows.correct_lengths(self.command.ops(), values);
        }
        self.answer(Ok(reply))
    }

    /// A range could not read several tags at once. It may have split, or one of them may be locked.
    fn take_tags_apart(&mut self) -> Progress {
        let apart =
            |part: &Part| Vec::from_iter(tags(&part.wants).map(|tag| Part::new(part.range, tag.to_vec())));
        self.parts = self.parts.iter().flat_map(apart).collect();
        Progress::Missed
    }
}

/// The rows that the tags have given. One whose presence is all that matters has an empty value.
#[derive(Default)]
struct Found {
    rows: Vec<Effect>,
    bytes: usize,
}

impl Found {
    fn add(&mut self, wants: &[Want], values: Vec<Value>) -> Result<(), Fault> {
        for (want, value) in wants.iter().zip(values) {
            let value = match value {
                Value::Bytes(value) => value,
                Value::Integer(length) => length.to_string().into(),
                Value::Type { is_string: true } => Bytes::new(),
                Value::Fault(fault) => return Err(fault),
                _ => continue,
            };
            self.bytes += value.len();
            self.rows.push(Effect { space: want.space, key: want.key.clone(), value: Some(value) });
        }
        if self.bytes > kv::MAX_REPLY_BYTES { Err(Fault::ReplyTooLarge) } else { Ok(()) }
    }
}
