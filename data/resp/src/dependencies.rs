//! The failed writes that stop a connection's next commands.
//!
//! A client sends a failed write again. Had a later write to the same tag run meanwhile, the two would change places.
//! So a write runs only after the earlier writes to its tags have succeeded, and fails if one of them fails.
//!
//! [Lanes](crate::lanes) see to that while a write is under way. One that has failed is kept here, and stops later
//! commands until its client can know of it. That takes three steps: its reply leaves, the input that had come by then is
//! read, and those requests are started. Only the owner of the socket sees the first two, and tells of them with a
//! [`Replied`]. A write that is stopped has failed too.
//!
//! A write across tags whose outcome is unknown may yet commit in its home, which a later write to its other tags knows
//! nothing of. So it stops those writes for as long as it is *in doubt*.
//!
//! A write is named by the number of its entry.

use std::collections::VecDeque;

use countersign_types::{Failure, Millis};
use foldhash::{HashMap, HashSet};

use crate::lanes::is_before;
use crate::limits::{MAX_FAILED_TAGS, RENEWED_FAILURE_MS};

/// How far a connection's replies had got: the number of the first entry without one.
#[derive(Clone, Copy, Debug)]
pub struct Replied(pub(crate) u32);

/// Why a write failed that its client may send again. Of two on one tag, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// A write across tags found no room in one of them, which may not be this one.
    SomeTagFull,
    TagFull,
    DiskFull,
    Other,
}

impl Cause {
    pub(crate) fn of(failure: &Failure) -> Option<Self> {
        match failure {
            Failure::Invalid(_) => None,
            Failure::TagFull => Some(Cause::TagFull),
            Failure::DiskFull => Some(Cause::DiskFull),
            _ => Some(Cause::Other),
        }
    }

    /// A want of room may last for hours, and reads must work meanwhile.
    pub(crate) fn stops(self, writes: bool) -> bool {
        writes || self == Cause::Other
    }

    /// What a write that failed so passes on, if it has this many lanes. A want of room in one says nothing about the others.
    pub(crate) fn among(self, lanes: usize) -> Self {
        if lanes > 1 && self != Cause::Other { Cause::SomeTagFull } else { self }
    }
}

/// What a command touches.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Tags<'a> {
    Lanes(&'a [u32]),
    /// For a purge, or a write that was refused unread.
    All,
}

/// The failed writes of one tag, or of all.
#[derive(Clone, Copy, Debug)]
struct Failed {
    cause: Cause,
    first: u32,
    last: u32,
    /// Since when the first one's client has known, so that only stopped writes have kept this up.
    renewed_ms: Option<Millis>,
}

impl Failed {
    fn and(earlier: Option<Self>, cause: Cause, number: u32) -> Self {
        let Some(earlier) = earlier else {
            return Self { cause, first: number, last: number, renewed_ms: None };
        };
        let last = if is_before(earlier.last, number) { number } else { earlier.last };
        Self { cause: cause.max(earlier.cause), last, ..earlier }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Dependencies {
    lanes: HashMap<u32, Failed>,
    all: Option<Failed>,
    /// Whether it was overload that failed all tags.
    pub(crate) is_for_overload: bool,
    /// A count of requests, and what it must reach before the failures among those replies stop nothing more.
    started: usize,
    ends: VecDeque<(usize, Replied)>,
    /// The writes that are in doubt, each with its lanes.
    pub(crate) doubts: Vec<(u32, HashSet<u32>)>,
}

impl Dependencies {
    #[inline]
    pub(crate) fn has_failures(&self) -> bool {
        !self.lanes.is_empty() || self.all.is_some()
    }

    #[inline]
    pub(crate) fn stops_all(&self) -> bool {
        self.all.is_some()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.lanes.capacity() * size_of::<(u32, Failed)>()
    }

    /// Why a new command must not run, if it must not.
    pub(crate) fn stops(&self, tags: Tags, writes: bool) -> Option<Cause> {
        let is_in_doubt = |lane| self.doubts.iter().any(|(_, lanes)| lanes.contains(lane));
        let cause = match tags {
            Tags::Lanes(lanes) if writes && lanes.iter().any(is_in_doubt) => Some(Cause::Other),
            Tags::All if !self.doubts.is_empty() => Some(Cause::Other),
            Tags::Lanes(lanes) if self.all.is_none() => {
                lanes.iter().filter_map(|lane| self.lanes.get(lane)).map(|it| it.cause).max()
            }
            _ => self.has_failures().then_some(Cause::Other),
        };
        cause.filter(|cause| cause.stops(writes))
    }

    /// Notes that a write has failed. No later one can have started yet, unless it is in the same lane.
    pub(crate) fn fail(&mut self, number: u32, tags: Tags, cause: Cause) {
        match tags {
            Tags::Lanes(lanes) if self.lanes.len() + lanes.len() <= MAX_FAILED_TAGS => {
                for &lane in lanes {
                    self.lanes.insert(lane, Failed::and(self.lanes.get(&lane).copied(), cause, number));
                }
            }
            _ => self.all = Some(Failed::and(self.all, Cause::Other, number)),
        }
    }

    /// Some if there are failures. The entries before `answered` are done with.
    #[inline]
    pub(crate) fn replied(&self, answered: u32) -> Option<Replied> {
        self.has_failures().then_some(Replied(answered))
    }

    pub(crate) fn count_start(&mut self) {
        self.started += 1;
    }

    /// All that had come when these replies left has been read, but so many requests of it are still to start.
    pub(crate) fn end_after(&mut self, unstarted: usize, replied: Replied) {
        if self.has_failures() {
            self.ends.push_back((self.started + unstarted, replied));
        }
    }

    /// Forgets the failures that the client can know of.
    ///
    /// On a connection that never pauses, a busy tag's next write comes while the last one's refusal still waits behind
    /// other tags' replies, so the tag would fail for ever. Failing all tags lets all replies leave at once. That is not
    /// done for a tag that has no room, where the next write would only fail again.
    pub(crate) fn forget_known(&mut self, now_ms: Millis) {
        while let Some((_, Replied(end))) = self.ends.pop_front_if(|(due, _)| *due <= self.started) {
            self.all.take_if(|all| is_before(all.last, end));
            self.lanes.retain(|_, failed| !is_before(failed.last, end));
            for failed in self.lanes.values_mut() {
                if matches!(failed.cause, Cause::Other | Cause::SomeTagFull)
                    && is_before(failed.first, end)
                    && *failed.renewed_ms.get_or_insert(now_ms) + RENEWED_FAILURE_MS <= now_ms
                {
                    self.all = Some(Failed::and(self.all, Cause::Other, failed.last));
                }
            }
            self.is_for_overload &= self.all.is_some();
            if !self.has_failures() {
                *self = Self { doubts: std::mem::take(&mut self.doubts), ..Self::default() };
            }
        }
    }
}
