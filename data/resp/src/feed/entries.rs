//! Records as one user sees them in one stream.
//!
//! Clients put an entry's fields in a map, and some take the names for text. So no name repeats, and keys are values:
//!
//! ```text
//! once p-981  op1 set  key1 {alice}:balance  value1 130  op2 add  key2 {bank7}:balance  value2 -30
//! ```

use countersign_types::feed::{Change, Record};
use countersign_types::{Bytes, Hash, Span, keys};
use serde::Serialize;

use super::{EntryId, Stream};
use crate::frame::{CRLF, blob, number};
use crate::user::{ANY_TAG, User};

/// The keys that a stream's prefix or one of a user's stands for.
#[derive(Debug, Serialize)]
enum Prefix {
    Plain(Bytes),
    AfterAnyTag(Bytes),
}

/// One stream's part of a reply.
#[derive(Debug)]
pub struct Entries {
    wanted: Prefix,
    readable: Vec<Prefix>,
    count: usize,
    text: Vec<u8>,
    fields: Fields,
}

/// Those of the entry that is being written.
#[derive(Debug, Default)]
struct Fields {
    count: usize,
    text: Vec<u8>,
}

impl Prefix {
    fn new(text: &[u8]) -> Self {
        text.strip_prefix(ANY_TAG.as_bytes())
            .map_or(Self::Plain(text.into()), |rest| Self::AfterAnyTag(rest.into()))
    }

    #[inline]
    fn contains(&self, key: &[u8]) -> bool {
        match self {
            Self::Plain(text) => key.starts_with(text),
            Self::AfterAnyTag(rest) => keys::tag(key).is_some_and(|tag| key[tag.len()..].starts_with(rest)),
        }
    }

    /// The part of `span` that may hold its keys. Across several tags that part holds other keys too. An end that is a key
    /// which the user may have no right to see moves inward, and never outward, where another prefix may have live keys.
    fn within(&self, span: &Span) -> Span {
        match self {
            Self::Plain(text) => span.intersection(&Span::prefixed(text)),
            Self::AfterAnyTag(rest) => {
                let own = |tag: &[u8]| Span::prefixed(&[tag, rest].concat());
                let Span { mut start, mut end } = span.intersection(&Span::prefixed(b"{"));
                if let Some(tag) = keys::tag(&start) {
                    if end == Span::prefixed(tag).end {
                        end = own(tag).end;
                    }
                    start = match own(tag) {
                        own if own.ends_after(&start) => start.max(own.start),
                        _ => Span::prefixed(tag).end.expect("a tag ends with a brace"),
                    };
                }
                if let Some(end) = &mut end
                    && let Some(tag) = keys::tag(end)
                {
                    *end = match own(tag) {
                        own if *end <= own.start => tag.into(),
                        own => own.end.into_iter().fold(end.clone(), Bytes::min),
                    };
                }
                Span { start, end }
            }
        }
    }
}

impl Entries {
    /// `None` if the user may read none of the stream's keys.
    pub(super) fn new(stream: &Stream, user: &User) -> Option<Self> {
        let mut readable: Vec<_> = user.prefixes.iter().map(|text| Prefix::new(text.as_bytes())).collect();
        readable.extend(readable.is_empty().then(|| Prefix::new(b"")));
        let wanted = Prefix::new(stream.prefix());
        let entries = Self { wanted, readable, count: 0, text: Vec::new(), fields: Fields::default() };
        entries.wants_span(&Span::default()).then_some(entries)
    }

    /// It is the same for all that keep the same of each record.
    pub fn filter(&self) -> Hash {
        Hash::of("feed filter", &(&self.wanted, &self.readable))
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// Adds the record if it changes a key of the stream that the user may read. It is shown with all such a user may read
    /// of it, within the stream's prefix or not.
    pub fn offer(&mut self, id: EntryId, record: &Record) {
        let may_read = |key: &[u8]| self.readable.iter().any(|prefix| prefix.contains(key));
        let is_wanted = |change: &Change| match change {
            Change::Set { key, .. } | Change::Delete { key } | Change::Add { key, .. } => {
                self.wanted.contains(key) && may_read(key)
            }
            Change::Purge(span) => self.wants_span(span),
            Change::Once { .. } | Change::Snapshot { .. } | Change::Restoring { .. } => false,
        };
        if !record.changes.iter().any(is_wanted) {
            return;
        }
        let shares_ids = |group: &[u8]| match keys::tag(group) {
            Some(tag) => self.readable.iter().any(|prefix| !prefix.within(&Span::prefixed(tag)).is_empty()),
            None => may_read(group),
        };
        let (fields, mut ids, mut ops) = (&mut self.fields, 0, 0);
        for change in &record.changes {
            if let Change::Once { group, id, kept: Some(_) } = change
                && shares_ids(group)
            {
                ids += 1;
                fields.push("once", if ids == 1 { String::new() } else { ids.to_string() }.as_str(), id);
            }
        }
        let mut push = |op: &str, key: &[u8], value: Option<&[u8]>| {
            ops += 1;
            let mut digits = itoa::Buffer::new();
            let ending = digits.format::<u32>(ops);
            fields.push("op", ending, op.as_bytes());
            fields.push("key", ending, key);
            value.into_iter().for_each(|value| fields.push("value", ending, value));
        };
        for change in &record.changes {
            match change {
                Change::Set { key, value } if may_read(key) => push("set", key, Some(value)),
                Change::Delete { key } if may_read(key) => push("del", key, None),
                Change::Add { key, delta } if may_read(key) => {
                    push("add", key, Some(itoa::Buffer::new().format(*delta).as_bytes()))
                }
                Change::Purge(span) => {
                    let parts = self.readable.iter().map(|prefix| prefix.within(span));
                    parts
                        .filter(|part| !part.is_empty())
                        .for_each(|it| push("delrange", &it.start, it.end.as_deref()))
                }
                _ => {}
            }
        }
        self.end_entry(id);
    }

    /// Adds the entry that ends a beat.
    pub fn mark(&mut self, id: EntryId, time: &str) {
        self.fields.push("resolved", "", itoa::Buffer::new().format(id.beat).as_bytes());
        self.fields.push("time", "", time.as_bytes());
        self.end_entry(id);
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        number(b'*', self.count, out);
        out.extend_from_slice(&self.text);
    }

    fn wants_span(&self, span: &Span) -> bool {
        let overlaps = |readable: &Prefix| match (readable, &self.wanted) {
            (Prefix::AfterAnyTag(one), Prefix::AfterAnyTag(other))
                if !one.starts_with(other) && !other.starts_with(one) =>
            {
                false
            }
            (plain @ Prefix::Plain(_), other) | (other, plain) => {
                !other.within(&plain.within(span)).is_empty()
            }
        };
        self.readable.iter().any(overlaps)
    }

    fn end_entry(&mut self, EntryId { beat, place }: EntryId) {
        let (mut first, mut second) = (itoa::Buffer::new(), itoa::Buffer::new());
        number(b'*', 2, &mut self.text);
        joined([first.format(beat), "-", second.format(place)], &mut self.text);
        number(b'*', 2 * std::mem::take(&mut self.fields.count), &mut self.text);
        self.text.append(&mut self.fields.text);
        self.count += 1;
    }
}

impl Fields {
    #[inline]
    fn push(&mut self, name: &str, ending: &str, value: &[u8]) {
        joined([name, ending], &mut self.text);
        blob(b'$', value, &mut self.text);
        self.count += 1;
    }
}

#[inline]
fn joined<const N: usize>(parts: [&str; N], out: &mut Vec<u8>) {
    number(b'$', parts.iter().map(|part| part.len()).sum::<usize>(), out);
    parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
    out.extend_from_slice(CRLF);
}
