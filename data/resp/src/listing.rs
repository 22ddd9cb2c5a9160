//! `RANGE` and `SCAN`, which read one page from each range that they cross.

use countersign_kv::{MAX_REPLY_BYTES, item_bytes};
use countersign_types::command::{Command, Fault};
use countersign_types::encoded::{Buffer, Pairs};
use countersign_types::{Bytes, Hash, Span, keys};

use crate::cursors::Cursors;
use crate::frame::{Frame, blob};
use crate::glob::Glob;
use crate::job::Step;
use crate::limits::{LARGE_REPLY_BYTES, MAX_SCAN_KEYS, MAX_SCAN_PAGES, SCATTERED_PAGE_KEYS, SCATTERED_PAGES};
use crate::user::{Keys, User};

/// The room that a listing takes before it has found anything.
pub(crate) const FIRST_FOUND_BYTES: usize = LARGE_REPLY_BYTES / 4;

/// The strings that have been found, as they will be written.
#[derive(Debug)]
struct Found {
    count: usize,
    text: Buffer,
    bytes: usize,
}

impl Found {
    fn new() -> Self {
        Self { count: 0, text: Buffer::with_capacity(FIRST_FOUND_BYTES), bytes: 0 }
    }

    fn push(&mut self, string: &[u8]) {
        self.count += 1;
        self.bytes += item_bytes(string);
        blob(b'$', string, &mut self.text);
    }

    fn take(&mut self) -> Frame {
        Frame::Written(self.count, std::mem::take(&mut self.text))
    }
}

/// A reply shorter than the limit always means that the span is exhausted. One that would be too large is an
/// error: cut short in silence, it would let a reconciliation miss records.
#[derive(Debug)]
pub(crate) struct Range {
    unread: Option<Span>,
    reverse: bool,
    pairs_left: u64,
    first: Option<Bytes>,
    found: Found,
}

impl Range {
    pub(crate) fn new(span: Span, limit: u64, reverse: bool) -> Self {
        Self { unread: Some(span), reverse, pairs_left: limit, first: None, found: Found::new() }
    }

    pub(crate) fn step(&mut self) -> Step {
        if self.found.bytes > MAX_REPLY_BYTES {
            let advice = format_args!("{}: page through the span with LIMIT", Fault::ReplyTooLarge);
            return Step::Done(Frame::error("ERR", advice));
        }
        match self.unread.clone().filter(|span| !span.is_empty() && self.pairs_left > 0) {
            Some(span) => Step::Send(page(span, self.reverse, self.pairs_left, true)),
            None => Step::Done(self.found.take()),
        }
    }

    /// An error holds no pairs, so the place to go on from is the first key that was found, with a limit that ends the
    /// repeat at the last. Only a stretch with no key is passed for good. Either way the client gets further.
    pub(crate) fn out_of_time(&self) -> Option<Frame> {
        let unread = self.unread.as_ref()?;
        let Some(first) = &self.first else {
            let edge = if self.reverse { unread.end.as_ref()? } else { &unread.start };
            return Some(Frame::unfinished("PARTIAL", "RANGE ran out of time before it found a key", edge));
        };
        let from = if self.reverse { [first, &[0][..]].concat() } else { first.to_vec() };
        let cause = format!("RANGE ran out of time; ask for less with LIMIT {}", self.found.count / 2);
        Some(Frame::unfinished("PARTIAL", cause, &from))
    }

    pub(crate) fn absorb(&mut self, pairs: Pairs, rest: Option<Span>) -> Step {
        self.pairs_left = self.pairs_left.saturating_sub(pairs.len() as u64);
        self.unread = rest;
        self.first = self.first.take().or_else(|| pairs.first().map(|&(key, _)| key.into()));
        pairs.into_iter().flat_map(<[_; 2]>::from).for_each(|item| self.found.push(item));
        self.step()
    }
}

/// Keys that its user may not read do not count toward `COUNT`, or the cursor would show whether there are any.
#[derive(Debug)]
pub(crate) struct Scan {
    /// The last is the next to read.
    unread: Vec<Span>,
    user_name: String,
    pub(crate) allowed: Keys,
    pattern: Option<Glob>,
    keys_left: u64,
    /// It differs for each scan, and no client can guess it.
    secret: Hash,
    pages_left: u32,
    matches: Found,
    bytes: usize,
}

impl Scan {
    /// Reads only from `start` on, within the user's keys and under the pattern's literal prefix.
    pub(crate) fn new(start: Bytes, user: &User, pattern: Option<Glob>, count: u64, secret: Hash) -> Self {
        let allowed = user.keys();
        let prefixed = Span::prefixed(pattern.as_ref().map_or(&[], Glob::prefix));
        let wanted = prefixed.intersection(&Span { start, end: None });
        let unread = allowed.spans().into_iter().rev().map(|span| span.intersection(&wanted));
        Self {
            unread: unread
                .filter(|span| !span.is_empty())
                .filter_map(|span| allowed.skip_others(span))
                .collect(),
            user_name: user.name.clone(),
            pages_left: if allowed.are_scattered() { SCATTERED_PAGES } else { MAX_SCAN_PAGES },
            allowed,
            pattern,
            keys_left: count.min(MAX_SCAN_KEYS),
            secret,
            matches: Found::new(),
            bytes: 0,
        }
    }

    pub(crate) fn step(&mut self, cursors: &Cursors) -> Step {
        let may_read = self.keys_left > 0 && self.pages_left > 0 && self.bytes < MAX_REPLY_BYTES;
        match self.unread.last() {
            Some(span) if may_read => Step::Send(page(span.clone(), false, self.page_keys(), false)),
            _ => Step::Done(self.reply(cursors)),
        }
    }

    /// If a scan among others' keys read a known number, a user could count them by where it ends among its own.
    fn page_keys(&self) -> u64 {
        if !self.allowed.are_scattered() {
            return self.keys_left;
        }
        let Hash([low, high, ..]) = Hash::of("page of a scan", &(self.secret, self.pages_left));
        let (least, most) = SCATTERED_PAGE_KEYS.into_inner();
        most - u64::from(u16::from_le_bytes([low, high])) % (most - least)
    }

    /// What it has found so far, and a cursor for the rest.
    pub(crate) fn reply(&mut self, cursors: &Cursors) -> Frame {
        let cursor = self.unread.pop().map_or(0, |span| cursors.save(&self.user_name, span.start));
        Frame::Array(vec![Frame::text(&cursor.to_string()), self.matches.take()])
    }

    pub(crate) fn absorb(&mut self, pairs: Pairs, mut rest: Option<Span>, cursors: &Cursors) -> Step {
        self.pages_left -= 1;
        self.bytes += pairs.iter().map(|(key, _)| item_bytes(key)).sum::<usize>();
        let end = self.unread.pop().and_then(|span| span.end);
        for (key, _) in pairs.into_iter().filter(|(key, _)| self.allowed.contains(key)) {
            if self.pattern.as_ref().is_none_or(|pattern| pattern.matches(key)) {
                self.matches.push(key);
            }
            self.keys_left = self.keys_left.saturating_sub(1);
            if self.keys_left == 0 && self.allowed.are_scattered() {
                rest = Some(Span { start: keys::successor(key), end }).filter(|rest| !rest.is_empty());
                break;
            }
        }
        self.unread.extend(rest.and_then(|rest| self.allowed.skip_others(rest)));
        self.step(cursors)
    }
}

pub(crate) fn page(span: Span, reverse: bool, limit: u64, values: bool) -> Command {
    Command::Page { span, reverse, limit: limit.try_into().unwrap_or(u32::MAX), values }
}
