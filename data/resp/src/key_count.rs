//! The number of keys, for `DBSIZE` and `INFO`.
//!
//! No range keeps a count of its keys, since every `SET` would then have to read first. So they are counted
//! one by one while that is quick. The nodes' estimate counts deleted keys for a while, so it never stands in for `DBSIZE`.
//! It does in `INFO`, where monitoring would take a missing number for zero.

use std::sync::Arc;

use countersign_types::encoded::Pairs;
use countersign_types::{Bytes, Span};

use crate::frame::Frame;
use crate::info::Info;
use crate::job::Step;
use crate::limits::{MAX_COUNTED_KEYS, MAX_KEYS_COUNTED_FOR_INFO, MAX_SCAN_KEYS};
use crate::listing::page;
use crate::user::Keys;

#[derive(Debug)]
pub(crate) struct KeyCount {
    /// The last is the next to read.
    unread: Vec<Span>,
    pub(crate) allowed: Keys,
    /// How many it has read, and how many of those were allowed.
    read: u64,
    keys: u64,
    max_keys: u64,
    info: Arc<Info>,
    /// The sections to reply with, or `None` for `DBSIZE`.
    sections: Option<Vec<Bytes>>,
}

impl KeyCount {
    pub(crate) fn new(allowed: Keys, info: Arc<Info>, sections: Option<Vec<Bytes>>) -> Self {
        let mut unread = allowed.spans();
        // The estimate is for the whole cluster. It runs high, but spares `INFO` a count that could not end.
        let is_hopeless = unread == [Span::default()] && info.keys > Some(4 * MAX_KEYS_COUNTED_FOR_INFO);
        let max_keys = match &sections {
            None => MAX_COUNTED_KEYS,
            Some(sections) if Info::asks_for_keys(sections) && !is_hopeless => MAX_KEYS_COUNTED_FOR_INFO,
            Some(_) => 0,
        };
        unread.reverse();
        Self { unread, allowed, read: 0, keys: 0, max_keys, info, sections }
    }

    pub(crate) fn step(&mut self) -> Step {
        match self.unread.pop() {
            None => Step::Done(self.reply(Some(self.keys))),
            Some(span) if self.read < self.max_keys => Step::Send(page(span, false, MAX_SCAN_KEYS, false)),
            Some(_) => Step::Done(self.reply(None)),
        }
    }

    pub(crate) fn absorb(&mut self, pairs: Pairs, rest: Option<Span>) -> Step {
        self.read += pairs.len() as u64;
        self.keys += pairs.iter().filter(|(key, _)| self.allowed.contains(key)).count() as u64;
        self.unread.extend(rest);
        self.step()
    }

    pub(crate) fn is_for_info(&self) -> bool {
        self.sections.is_some()
    }

    /// A number that the count has reached. Among others' keys that would show how many of those precede one of the user's own.
    fn at_least(&self) -> u64 {
        if self.allowed.are_scattered() { 0 } else { self.keys }
    }

    /// A user who may read only some keys gets as many as were counted.
    fn estimate(&self, sections: &[Bytes]) -> Option<u64> {
        let estimate = self.info.keys.filter(|_| self.allowed.spans() == [Span::default()]);
        estimate.max(Some(self.at_least())).filter(|&keys| keys > 0 && Info::asks_for_keys(sections))
    }

    /// `keys` is `None` if the count did not end.
    pub(crate) fn reply(&self, keys: Option<u64>) -> Frame {
        match (&self.sections, keys) {
            (Some(sections), _) => {
                Frame::Verbatim(self.info.render(sections, keys.or_else(|| self.estimate(sections))))
            }
            (None, Some(keys)) => Frame::Integer(keys.try_into().unwrap_or(i64::MAX)),
            (None, None) => Frame::error(
                "ERR",
                format_args!(
                    "there are too many keys or ranges to count in time, and at least {} keys; count them with \
                     SCAN, or see estimated_keys in INFO",
                    self.at_least()
                ),
            ),
        }
    }
}
