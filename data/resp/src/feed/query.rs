//! What `XREAD` and `XRANGE` ask for.

use std::fmt::{self, Display};
use std::time::Duration;

use countersign_kv::parse_integer;
use countersign_types::Bytes;
use countersign_types::keys::MAX_KEY_BYTES;
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::parser::Arguments;

const STREAM_PREFIX: &[u8] = b"feed:";
/// Each stream takes a pass of its own over the archive.
const MAX_STREAMS: usize = 64;

/// An entry's beat, and its place in that. Places begin at 1, and are the same in every stream. A gap lies at place 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    pub beat: u64,
    pub place: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Start {
    /// With the oldest entry that is kept.
    Beginning,
    After(EntryId),
    /// With the newest entry.
    Last,
    /// With whatever comes next.
    End,
}

#[derive(Debug)]
pub struct Stream {
    pub name: Bytes,
    pub start: Start,
}

#[derive(Debug)]
pub struct Query {
    pub streams: Vec<Stream>,
    /// The most entries of each stream.
    pub count: usize,
    /// How long to wait for a first entry.
    pub wait: Duration,
    /// Where an `XRANGE` ends.
    pub through: Option<EntryId>,
}

impl EntryId {
    pub const MAX: Self = Self { beat: u64::MAX, place: u64::MAX };

    /// Whether it names an entry, and not the beginning or the end of a beat.
    pub fn is_entrys(self) -> bool {
        (1..u64::MAX).contains(&self.place)
    }

    /// The least id stays as it is.
    pub fn before(self) -> Self {
        let number = (u128::from(self.beat) << 64 | u128::from(self.place)).saturating_sub(1);
        Self { beat: (number >> 64) as u64, place: number as u64 }
    }

    /// The id after which to read. Only `BEAT-0`, written out, passes a gap in that beat.
    fn parse_after(word: &[u8]) -> Result<Self, Frame> {
        Self::parse(word, 0).map(|id| if word.contains(&b'-') { id } else { id.before() })
    }

    /// `place` is what a beat alone stands for.
    fn parse(word: &[u8], place: u64) -> Result<Self, Frame> {
        let parsed = str::from_utf8(word).ok().and_then(|text| match text.split_once('-') {
            Some((beat, place)) => Some(Self { beat: beat.parse().ok()?, place: place.parse().ok()? }),
            None => Some(Self { beat: text.parse().ok()?, place }),
        });
        parsed.ok_or_else(|| mistake("Invalid stream ID specified as stream command argument"))
    }
}

impl Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.beat, self.place)
    }
}

impl Start {
    fn after(id: EntryId) -> Self {
        if id == EntryId::default() { Self::Beginning } else { Self::After(id) }
    }
}

impl Stream {
    fn new(name: &[u8], start: Start) -> Result<Self, Frame> {
        match name.strip_prefix(STREAM_PREFIX) {
            Some(prefix) if prefix.len() <= MAX_KEY_BYTES => Ok(Self { name: name.into(), start }),
            Some(_) => Err(mistake("that stream's prefix is longer than any key")),
            None => Err(mistake("no such stream; name feed: for every key, or feed:PREFIX for some")),
        }
    }

    pub(super) fn prefix(&self) -> &[u8] {
        &self.name[STREAM_PREFIX.len()..]
    }
}

impl Query {
    /// `None` for any other command.
    pub(super) fn parse(mut arguments: Arguments) -> Option<Result<Self, Frame>> {
        let parse = match arguments.next()? {
            name if name.eq_ignore_ascii_case(b"xread") => Self::read,
            name if name.eq_ignore_ascii_case(b"xrange") => Self::range,
            _ => return None,
        };
        Some(parse(&Vec::from_iter(arguments)))
    }

    pub fn is_range(&self) -> bool {
        self.through.is_some()
    }

    pub(super) fn command(&self) -> &'static str {
        if self.is_range() { "xrange" } else { "xread" }
    }

    /// `XREAD [COUNT count] [BLOCK ms] STREAMS name [name ...] id [id ...]`
    fn read(mut words: &[&[u8]]) -> Result<Self, Frame> {
        let (mut count, mut wait) = (usize::MAX, Duration::ZERO);
        let named = loop {
            let [option, value, rest @ ..] = words else { return Err(mistake("syntax error")) };
            match &option.to_ascii_lowercase()[..] {
                b"count" => {
                    count = Some(natural(value)?).filter(|&it| it > 0).map_or(usize::MAX, |it| it as usize)
                }
                b"block" => {
                    wait = Some(natural(value)?)
                        .filter(|&it| it > 0)
                        .map_or(Duration::MAX, Duration::from_millis)
                }
                b"streams" => break &words[1..],
                _ => return Err(mistake("syntax error")),
            }
            words = rest;
        };
        let (names, ids) = named.split_at(named.len() / 2);
        if names.len() != ids.len() {
            return Err(mistake(
                "Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified.",
            ));
        } else if names.len() > MAX_STREAMS {
            return Err(mistake(format_args!("XREAD takes at most {MAX_STREAMS} streams")));
        }
        let stream = |(name, id): (&&[u8], &&[u8])| match *id {
            b"$" => Stream::new(name, Start::End),
            b"+" => Stream::new(name, Start::Last),
            id => Stream::new(name, Start::after(EntryId::parse_after(id)?)),
        };
        Ok(Self {
            streams: names.iter().zip(ids).map(stream).collect::<Result<_, _>>()?,
            count,
            wait,
            through: None,
        })
    }

    /// `XRANGE name start end [COUNT count]`
    fn range(words: &[&[u8]]) -> Result<Self, Frame> {
        let count = match words {
            [_, _, _] => usize::MAX,
            [_, _, _, option, count] if option.eq_ignore_ascii_case(b"count") => natural(count)? as usize,
            _ => return Err(mistake("syntax error")),
        };
        let after = match words[1] {
            b"-" => EntryId::default(),
            b"+" => EntryId::MAX,
            [b'(', id @ ..] => EntryId::parse_after(id)?,
            id => match EntryId::parse(id, 0)? {
                EntryId { beat, place: 1 } => EntryId { beat, place: 0 }.before(),
                id => id.before(),
            },
        };
        let through = match words[2] {
            b"-" => EntryId::default(),
            b"+" => EntryId::MAX,
            [b'(', id @ ..] => EntryId::parse(id, u64::MAX)?.before(),
            id => EntryId::parse(id, u64::MAX)?,
        };
        let streams = vec![Stream::new(words[0], Start::after(after))?];
        Ok(Self { streams, count, wait: Duration::ZERO, through: Some(through) })
    }
}

fn natural(word: &[u8]) -> Result<u64, Frame> {
    let number = parse_integer(word).and_then(|number| number.try_into().ok());
    number.ok_or_else(|| mistake("value is not an integer or out of range"))
}

fn mistake(text: impl Display) -> Frame {
    Frame::error("ERR", text)
}
