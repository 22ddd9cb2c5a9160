//! The number of keys, for `DBSIZE` and `INFO`.
//!
//! No range keeps a count of its keys, since every `SET` would then have to read first. So they are counted
//! one by one while that is quick, and otherwise the nodes' estimate stands in.

use std::sync::Arc;

use countersign_types::{Bytes, Failure, Span};

use crate::frame::Frame;
use crate::info::Info;
use crate::job::Step;
use crate::limits::{MAX_COUNTED_KEYS, MAX_COUNTED_PAGES, MAX_KEYS_COUNTED_FOR_INFO, MAX_SCAN_KEYS};
use crate::listing::page;

#[derive(Debug)]
pub(crate) struct KeyCount {
    /// The last is the next to read.
    unread: Vec<Span>,
    keys: u64,
    max_keys: u64,
    pages_left: u32,
    estimate: Option<u64>,
    info: Arc<Info>,
    /// The sections to reply with, or `None` for `DBSIZE`.
    sections: Option<Vec<Bytes>>,
}

impl KeyCount {
    pub(crate) fn new(mut allowed: Vec<Span>, info: Arc<Info>, sections: Option<Vec<Bytes>>) -> Self {
        // The estimate is for the whole cluster, and so of no use to a user who sees only part of it.
        let estimate = info.keys.filter(|&keys| keys > 0 && allowed == [Span::default()]);
        let max_keys = match &sections {
            None => MAX_COUNTED_KEYS,
            Some(sections) if Info::asks_for_keys(sections) => MAX_KEYS_COUNTED_FOR_INFO,
            Some(_) => 0,
        };
        // An estimate may run high, since it includes overwritten rows until those are merged away.
        let is_worth_trying = max_keys > 0 && estimate.is_none_or(|keys| keys <= 4 * max_keys);
        allowed.reverse();
        let pages_left = if is_worth_trying { MAX_COUNTED_PAGES } else { 0 };
        Self { unread: allowed, keys: 0, max_keys, pages_left, estimate, info, sections }
    }

    pub(crate) fn step(&mut self) -> Step {
        match self.unread.pop() {
            None => Step::Done(self.reply(Some(self.keys))),
            Some(span) if self.keys <= self.max_keys && self.pages_left > 0 => {
                Step::Send(page(span, false, MAX_SCAN_KEYS, false))
            }
            Some(_) => Step::Done(self.reply(self.best_guess())),
        }
    }

    pub(crate) fn absorb(&mut self, keys: usize, rest: Option<Span>) {
        self.keys += keys as u64;
        self.pages_left -= 1;
        self.unread.extend(rest);
    }

    pub(crate) fn is_for_info(&self) -> bool {
        self.sections.is_some()
    }

    /// `INFO` is answered whatever the cluster does.
    pub(crate) fn after_failure(&self, failure: Failure) -> Result<Frame, Failure> {
        if self.is_for_info() { Ok(self.reply(self.best_guess())) } else { Err(failure) }
    }

    /// The reply when time has run out, if there is a better one than an error.
    pub(crate) fn when_late(&self) -> Option<Frame> {
        (self.is_for_info() || self.estimate.is_some()).then(|| self.reply(self.best_guess()))
    }

    /// Never 0, which would pass for knowledge.
    fn best_guess(&self) -> Option<u64> {
        self.estimate.map(|estimate| estimate.max(self.keys))
    }

    fn reply(&self, keys: Option<u64>) -> Frame {
        match (&self.sections, keys) {
            (Some(sections), _) => Frame::Verbatim(self.info.render(sections, keys)),
            (None, Some(keys)) => Frame::Integer(keys.try_into().unwrap_or(i64::MAX)),
            (None, None) => {
                Frame::error("ERR", "there are too many keys to count, and no estimate; use SCAN")
            }
        }
    }
}
