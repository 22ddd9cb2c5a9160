//! What a connection refuses because one of its writes has failed.
//!
//! A client sends a failed write again. Had a later write to that tag run meanwhile, the two would change places. So
//! a failure bars its tag to every request that reaches the router before the failure's reply has left it. A write that
//! is refused for that is a failure too, and renews the bar.
//!
//! A write that found no room is different, since deletes are the cure and would wait behind it for ever. Reads pass it,
//! and so do plain deletes that name no key of a refused write, for it is all the same in which order those take effect.
//! A key stays barred for as long as its tag does: a client that is still writing its pipeline has read no refusal yet.
//!
//! A bar ends in three steps: the reply leaves, the input that had come by then is read, and its requests are started.
//! Only the owner of the socket sees the first two, and tells of them with a [`Replied`].

use std::collections::VecDeque;

use countersign_types::command::{Command, Op};
use countersign_types::{Bytes, Failure, Millis};
use foldhash::HashMap;

use crate::frame::Frame;
use crate::lanes::is_before;
use crate::limits::{MAX_BARS, RENEWED_BAR_MS};
use crate::refused_keys::RefusedKeys;

/// How far a connection's replies had got: the number of the first entry without one.
#[derive(Clone, Copy, Debug)]
pub struct Replied(pub(crate) u32);

/// What has no room for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Full {
    Disk,
    Tag,
}

impl Full {
    pub(crate) fn of(failure: &Failure) -> Option<Self> {
        match failure {
            Failure::DiskFull => Some(Full::Disk),
            Failure::TagFull => Some(Full::Tag),
            _ => None,
        }
    }
}

/// Why a command must not leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Barred {
    Failure,
    NoRoom(Full),
}

impl Barred {
    /// A client that sends again on `TRYAGAINLATER` by itself must not put a write ahead of one that found no room.
    pub(crate) fn reply(self) -> Frame {
        let text = "it came behind a write of this connection that found no room; nothing was written";
        match self {
            Barred::Failure => Frame::Barred,
            Barred::NoRoom(Full::Disk) => Frame::error("DISKFULL", text),
            Barred::NoRoom(Full::Tag) => Frame::error("TAGFULL", text),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Scope {
    Lane(u32),
    /// The lane's writes, but for deletes of keys that no refused write has named.
    Growth(u32, Full),
    /// After a write whose tags are not known, or too many.
    Everything,
    /// After a failed `WATCH`. What was sent with it must not run unguarded.
    Transactions,
    /// After a watched `EXEC` has failed on the tag with this hash. It refuses nothing, and only marks what came too early
    /// to be an answer to that.
    LostWatches(u64),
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
    keys: RefusedKeys,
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
        self.bars.capacity() * size_of::<(Scope, Bar)>() + self.keys.bytes()
    }

    #[inline]
    pub(crate) fn has(&self, scope: Scope) -> bool {
        !self.is_empty() && self.bars.contains_key(&scope)
    }

    pub(crate) fn covers(&self, lane: u32) -> bool {
        self.has(Scope::Everything) || self.has(Scope::Lane(lane))
    }

    pub(crate) fn covers_any_lane(&self) -> bool {
        self.bars.keys().any(|scope| matches!(scope, Scope::Lane(_) | Scope::Everything))
    }

    /// What has had no room for a write in this lane, if anything.
    pub(crate) fn full(&self, lane: u32) -> Option<Full> {
        [Full::Disk, Full::Tag].into_iter().find(|&full| self.has(Scope::Growth(lane, full)))
    }

    /// Whether a write that found no room may have named this key.
    pub(crate) fn has_key(&self, lane: u32, key: &[u8]) -> bool {
        self.keys.may_have(lane, key)
    }

    /// Whether this write may take effect before those that found no room.
    pub(crate) fn lets_pass(&self, lane: u32, write: &Command) -> bool {
        match write {
            Command::Purge { span } => !self.keys.may_have_any_in(span),
            _ => countersign_kv::only_deletes(write) && !named_keys(write).any(|key| self.has_key(lane, key)),
        }
    }

    /// Notes that the entry with this number has been refused for want of room.
    pub(crate) fn raise_for_room<'a>(
        &mut self,
        lane: u32,
        full: Full,
        number: u32,
        keys: impl Iterator<Item = &'a Bytes>,
    ) {
        self.raise(Scope::Growth(lane, full), number);
        keys.for_each(|key| self.keys.add(lane, key));
    }

    /// Notes that the entry with this number has failed.
    pub(crate) fn raise(&mut self, scope: Scope, number: u32) {
        let is_too_many = matches!(scope, Scope::Lane(_) | Scope::Growth(..) | Scope::LostWatches(_))
            && self.bars.len() >= MAX_BARS;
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
    /// That is not done for want of room, which may last for hours, since it would refuse the deletes that end it.
    pub(crate) fn lift(&mut self, now_ms: Millis) {
        while let Some((_, Replied(end))) = self.ends.pop_front_if(|(due, _)| *due <= self.started) {
            self.bars.retain(|_, bar| !is_before(bar.last, end));
            let mut keys = std::mem::take(&mut self.keys);
            keys.retain(|lane| self.covers(lane) || self.full(lane).is_some());
            self.keys = keys;
            let renewed = self.bars.iter_mut().filter(|(scope, bar)| {
                !matches!(scope, Scope::Growth(..) | Scope::LostWatches(_)) && is_before(bar.first, end)
            });
            let stuck = renewed.filter_map(|(_, bar)| {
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

/// Those that it watches too.
pub(crate) fn named_keys(command: &Command) -> impl Iterator<Item = &Bytes> {
    let watches = if let Command::Atomic { watches, .. } = command { &watches[..] } else { &[] };
    command.ops().iter().flat_map(Op::keys).chain(watches.iter().map(|(key, _)| key))
}
