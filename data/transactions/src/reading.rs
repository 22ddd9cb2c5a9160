//! Reads the keys of several tags as they were at one moment. It takes no locks, and writes nothing.
//!
//! A round looks at all ranges at once. Each gives its values, says whether they have changed since a point in its log that
//! the router had before the round began, and names a later point.
//!
//! | Ranges whose keys have changed | What follows |
//! |---|---|
//! | None | All held these values when the round began |
//! | One | Its own read is the moment, if a second look finds the others still unchanged |
//! | More | Another round |
//!
//! Under load, earlier reads have left [`Points`] for the first round. Otherwise it begins by asking for those.

use std::collections::BTreeSet;

use countersign_kv as kv;
use countersign_types::command::{Command, Fault, Look, Mark, Op, Reply};
use countersign_types::encoded::EncodedReply;
use countersign_types::{Failure, Millis, RangeId, keys};
use smallvec::SmallVec;

use crate::call::{Client, send_apart};
use crate::limits::{READ_TRIES, READ_TWICE_BYTES, REFUSED_LOOKS, WIDE_READ_TAGS};
use crate::parts::{Division, Values, reads_too_much, refusal};
use crate::points::Points;

/// The keys that the router's map puts in one range, or else those of one tag.
struct Part {
    ops: Vec<Op>,
    point: Option<Mark>,
    values: Option<Values>,
    has_changed: bool,
    /// How often its range could not answer a look.
    refusals: u32,
}

impl Part {
    fn new(ops: Vec<Op>, point: Option<Mark>) -> Self {
        Self { ops, point, values: None, has_changed: false, refusals: 0 }
    }

    fn has_one_tag(&self) -> bool {
        kv::are_one_group(self.ops.iter().map(Op::key))
    }

    fn bytes(&self) -> usize {
        self.values.as_ref().map_or(0, |(_, at)| at.len())
    }

    fn ask_for_point(&self) -> Command {
        let is_of_first_tag = |key: &[u8]| keys::group(key) == keys::group(self.ops[0].key());
        Command::Point {
            keys: self.ops.iter().flat_map(Op::keys).filter(|it| is_of_first_tag(it)).cloned().collect(),
        }
    }

    fn look(&self) -> Command {
        let ops = match self.bytes() > READ_TWICE_BYTES {
            true => vec![Op::Exists { keys: self.ops.iter().flat_map(Op::keys).cloned().collect() }],
            false => self.ops.clone(),
        };
        Command::Look(Look { since: self.point, ops }.into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Points,
    All,
    /// All but the one part that has changed.
    Others,
}

/// What a reading leaves for its driver to do.
pub enum Progress {
    /// The [requests](Reading::request) of these parts.
    Send(SmallVec<[usize; 4]>),
    /// Too many keys have changed. It awaits nothing, and can [begin](Reading::begin) again.
    Missed,
    /// It may still await results, which it ignores.
    Answer(Result<EncodedReply, Failure>),
}

pub struct Reading {
    pub client: Client,
    pub command: Command,
    pub misses: u32,
    pub is_wide: bool,
    division: Division,
    parts: Vec<Part>,
    /// The part that gets an ordinary read, which waits its turn for a key that is nearly always locked.
    queuing: Option<usize>,
    round: Round,
    awaited: usize,
    bytes: usize,
    has_answered: bool,
}

impl Reading {
    /// Refuses a command that breaks a limit.
    pub fn new(
        client: Client,
        command: Command,
        range_of: impl Fn(&[u8]) -> RangeId,
        point_of: impl Fn(RangeId) -> Option<Mark>,
    ) -> Result<Self, String> {
        kv::check_key_count(kv::command_keys(&command))?;
        kv::check_total(command.ops().iter().map(kv::check_op).sum::<Result<_, _>>()?)?;
        if kv::command_keys(&command) > kv::locks::MAX_TAGS {
            let tags = command.ops().iter().flat_map(Op::keys).map(|key| keys::group(key));
            kv::check_tag_count(BTreeSet::from_iter(tags).len())?;
        }
        let (division, parts) = Division::new(&command, range_of);
        let is_wide = kv::command_keys(&command) >= WIDE_READ_TAGS && has_tags(&command, WIDE_READ_TAGS);
        Ok(Self {
            parts: parts.map(|(range, ops)| Part::new(ops, point_of(range))).collect(),
            client,
            command,
            misses: 0,
            is_wide,
            division,
            queuing: None,
            round: Round::Points,
            awaited: 0,
            bytes: 0,
            has_answered: false,
        })
    }

    pub fn begin(&mut self) -> Progress {
        let refused = self.parts.iter().enumerate().filter(|(_, part)| part.refusals >= REFUSED_LOOKS);
        self.queuing = refused.max_by_key(|(_, part)| part.refusals).map(|(at, _)| at);
        if self.queuing.is_some_and(|at| !self.parts[at].has_one_tag()) {
            self.take_tags_apart();
        }
        // One part can do without a point. But a point also waits for the lock that has refused a look.
        let lacking = self.those(|at, part| part.point.is_none() && Some(at) != self.queuing);
        match lacking[..] {
            [] => self.look_at_all(),
            [only] if self.queuing.is_none() && self.parts[only].refusals == 0 => self.look_at_all(),
            _ => self.send(Round::Points, lacking),
        }
    }

    /// One for each of its ranges.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| part.ops[0].key())
    }

    /// For one that has waited to begin. Its keys would often have changed since its points.
    pub fn drop_points(&mut self) {
        self.parts.iter_mut().for_each(|part| part.point = None);
    }

    pub fn request(&self, part: usize) -> Command {
        match self.round {
            Round::Points => self.parts[part].ask_for_point(),
            _ if self.queuing == Some(part) => {
                Command::Atomic { watches: Vec::new(), ops: self.parts[part].ops.clone() }
            }
            _ => self.parts[part].look(),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_answered && self.awaited == 0
    }

    /// Gives up a batch that waits for a range which is down.
    pub fn review(&mut self, is_doubted: impl Fn(&[u8]) -> bool) -> Option<Progress> {
        let is_down = || self.parts.iter().any(|part| is_doubted(part.ops[0].key()));
        (self.client.is_batch && !self.has_answered && is_down()).then(|| self.answer(Err(send_apart())))
    }

    pub fn absorb(
        &mut self,
        at: usize,
        result: Result<EncodedReply, Failure>,
        (points, now_ms): (&mut Points, Millis),
    ) -> Option<Progress> {
        self.awaited -= 1;
        let reply = match result {
            _ if self.has_answered => return None,
            Err(failure) => return Some(self.answer(Err(failure))),
            Ok(reply) => reply,
        };
        let part = &mut self.parts[at];
        let glimpse = reply.glimpse();
        if glimpse.as_ref().is_some_and(|it| reads_too_much(&reply[it.0.clone()])) && !part.has_one_tag() {
            // That limit is for each tag, wherever the ranges' bounds lie. So these tags are read one by one.
            (part.values, part.refusals) = (None, part.refusals + REFUSED_LOOKS);
        } else if let Some((values, point, has_changed)) = glimpse {
            points.note(point, now_ms);
            // A liar's values may be from before the new point. So only the old one shows that they have lasted.
            (part.point, part.has_changed) =
                (if has_changed { Some(point) } else { part.point }, has_changed);
            part.values.get_or_insert((reply, values));
        } else if let Some((_, values)) = reply.values().filter(|_| self.queuing == Some(at)) {
            let values = reply.len() - values.len()..reply.len();
            (part.values, part.has_changed) = (Some((reply, values)), true);
        } else {
            match reply.decode() {
                Some(Reply::Mark(point)) if self.round == Round::Points => part.point = Some(point),
                Some(Reply::Aborted) => {
                    // Among many keys some are always locked, and a look at each tag would multiply its requests.
                    let is_excused = self.is_wide && part.refusals > 0 && self.misses < READ_TRIES;
                    (part.point, part.values, part.refusals) =
                        (None, None, part.refusals + u32::from(!is_excused))
                }
                _ => return Some(self.answer(Err(Failure::Unavailable))),
            }
        }
        self.bytes += if self.round == Round::All { part.bytes() } else { 0 };
        if self.bytes > kv::MAX_REPLY_BYTES {
            return Some(self.answer(Ok(refusal(&self.command, Fault::ReplyTooLarge))));
        }
        (self.awaited == 0).then(|| self.end_round())
    }

    pub fn answer(&mut self, result: Result<EncodedReply, Failure>) -> Progress {
        (self.parts, self.has_answered) = (Vec::new(), true);
        Progress::Answer(result)
    }

    fn end_round(&mut self) -> Progress {
        let is_whole = self.parts.iter().all(|part| part.values.is_some());
        match (self.round, self.parts.iter().filter(|part| part.has_changed).count()) {
            (Round::Points, _) => self.look_at_all(),
            (Round::All, 1) if is_whole && self.parts.len() > 1 => {
                self.send(Round::Others, self.those(|_, part| !part.has_changed))
            }
            (_, changed) if is_whole && changed <= 1 => {
                let reply =
                    self.division.join(&self.command, self.parts.iter().flat_map(|part| &part.values));
                self.answer(reply.ok_or(Failure::Unavailable))
            }
            _ => {
                self.misses += 1;
                Progress::Missed
            }
        }
    }

    fn look_at_all(&mut self) -> Progress {
        self.parts.iter_mut().for_each(|part| part.values = None);
        self.bytes = 0;
        self.send(Round::All, self.those(|_, _| true))
    }

    fn those(&self, is_such: impl Fn(usize, &Part) -> bool) -> SmallVec<[usize; 4]> {
        (0..self.parts.len()).filter(|&at| is_such(at, &self.parts[at])).collect()
    }

    fn send(&mut self, round: Round, parts: SmallVec<[usize; 4]>) -> Progress {
        (self.round, self.awaited) = (round, parts.len());
        Progress::Send(parts)
    }

    /// A range could not read several tags at once. It may have split, one of them may be locked, or they hold too much.
    fn take_tags_apart(&mut self) {
        let (division, parts) = Division::new(&self.command, keys::group);
        (self.division, self.queuing) = (division, None);
        self.parts = parts.map(|(_, ops)| Part::new(ops, None)).collect();
    }
}

fn has_tags(command: &Command, least: usize) -> bool {
    let mut tags = BTreeSet::new();
    command
        .ops()
        .iter()
        .flat_map(Op::keys)
        .filter(|key| tags.insert(keys::group(key)))
        .nth(least - 1)
        .is_some()
}
