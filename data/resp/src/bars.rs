//! What a connection refuses because one of its writes has failed.
//!
//! A client sends a failed write again. Had a later write to that tag run meanwhile, the two would change places. So
//! a failure bars its tag to every request that reaches the router before the failure's reply has left it. A write that
//! is refused for that is a failure too, and renews the bar.
//!
//! A bar ends in three steps: the reply leaves, the input that had come by then is read, and its requests are started.
//! Only the owner of the socket sees the first two, and tells of them with a [`Replied`].

use std::collections::VecDeque;

use countersign_types::Millis;
use foldhash::HashMap;

use crate::lanes::is_before;
use crate::limits::{MAX_BARS, RENEWED_BAR_MS};

/// How far a connection's replies had got: the number of the first entry without one.
#[derive(Clone, Copy, Debug)]
pub struct Replied(pub(crate) u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Scope {
    Lane(u32),
    /// After a write whose tags are not known, or too many.
    Everything,
    /// After a failed `WATCH`. What was sent with it must not run unguarded.
    Transactions,
}

#[derive(Debug)]
struct Bar {
    /// The entries of the failure that raised it, and of the last that renewed it.
    first: u32,
    last: u32,
    /// Since when only renewals have kept it up.
    renewed_ms: Option<Millis>,
}

#[derive(Debug, Default)]
pub(crate) struct Bars {
    bars: HashMap<Scope, Bar>,
    /// Whether it was overload that barred everything.
    pub(crate) is_for_overload: bool,
    /// A count of requests, and what it must reach before the failures among those replies bar nothing more.
    started: usize,
    ends: VecDeque<(usize, Replied)>,
}

impl Bars {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.bars.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bars.capacity() * size_of::<(Scope, Bar)>()
    }

    #[inline]
    pub(crate) fn has(&self, scope: Scope) -> bool {
        !self.is_empty() && self.bars.contains_key(&scope)
    }

    pub(crate) fn covers(&self, lane: u32) -> bool {
        self.has(Scope::Everything) || self.has(Scope::Lane(lane))
    }

    pub(crate) fn covers_any_lane(&self) -> bool {
        self.bars.len() > usize::from(self.has(Scope::Transactions))
    }

    /// Notes that the entry with this number has failed.
    pub(crate) fn raise(&mut self, scope: Scope, number: u32) {
        let is_too_many = matches!(scope, Scope::Lane(_)) && self.bars.len() >= MAX_BARS;
        let scope = if is_too_many { Scope::Everything } else { scope };
        let bar = self.bars.entry(scope).or_insert(Bar { first: number, last: number, renewed_ms: None });
        if is_before(bar.last, number) {
            bar.last = number;
        }
    }

    pub(crate) fn count_start(&mut self) {
        self.started += 1;
    }

    /// All that had come when these replies left has been read, but so many requests of it are still to start.
    pub(crate) fn end_after(&mut self, unstarted: usize, replied: Replied) {
        if !self.is_empty() {
            self.ends.push_back((self.started + unstarted, replied));
        }
    }

    /// Lifts the bars that have ended.
    ///
    /// On a connection that never pauses, a busy tag's next write comes while the last one's refusal still waits behind
    /// other tags' replies, so its bar would be renewed for ever. Refusing everything lets all replies leave at once.
    pub(crate) fn lift(&mut self, now_ms: Millis) {
        while let Some((_, Replied(end))) = self.ends.pop_front_if(|(due, _)| *due <= self.started) {
            self.bars.retain(|_, bar| !is_before(bar.last, end));
            let renewed = self.bars.values_mut().filter(|bar| is_before(bar.first, end));
            let stuck = renewed.filter_map(|bar| {
                (*bar.renewed_ms.get_or_insert(now_ms) + RENEWED_BAR_MS <= now_ms).then_some(bar.last)
            });
            if let Some(last) = stuck.max_by_key(|last| last.wrapping_sub(end)) {
                self.raise(Scope::Everything, last);
            }
            self.is_for_overload &= self.has(Scope::Everything);
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }
}
