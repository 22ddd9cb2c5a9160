//! The earlier writes on which a connection's next commands depend.
//!
//! A client sends a failed write again. Had a later write to the same tag run meanwhile, the two would change places.
//! So a write runs only after the earlier writes to its tags have succeeded, and fails if one of them fails.
//!
//! [Lanes](crate::lanes) see to that while a write to one tag is under way. This queue has the rest:
//!
//! - A write to **several tags** may fail in one after it has succeeded in another. Later writes to any of them wait
//!   until it has succeeded in all.
//! - A write that has **failed** stops later commands until its client can know of it. That takes three steps: its reply
//!   leaves, the input that had come by then is read, and those requests are started. Only the owner of the socket sees
//!   the first two, and tells of them with a [`Replied`]. A write that is stopped has failed too.
//!
//! A write is named by the number of its entry, or of the first if it has one for each tag.

use std::collections::VecDeque;

use countersign_types::{Failure, Millis};
use foldhash::HashMap;

use crate::lanes::is_before;
use crate::limits::{MAX_FAILED_TAGS, RENEWED_FAILURE_MS};

/// How far a connection's replies had got: the number of the first entry without one.
#[derive(Clone, Copy, Debug)]
pub struct Replied(pub(crate) u32);

/// Why a write failed that its client may send again. Of two on one tag, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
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

/// What the next command in a lane depends on.
#[derive(Clone, Copy, Debug)]
enum Latest {
    Wide(u32),
    Failed(Failed),
}

/// An unanswered write to several tags.
#[derive(Debug)]
struct Wide {
    number: u32,
    lanes: Vec<u32>,
    /// How many of its entries have yet to succeed, and how many of the wide writes before it in its lanes.
    left: usize,
    has_failed: bool,
    /// The most round trips that any of its entries has before its own.
    trips: u8,
    /// The later writes that have it as the latest in a lane: those to one tag, which are held, and wide ones.
    held: Vec<u32>,
    followers: Vec<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct Dependencies {
    /// Oldest first.
    queue: VecDeque<Wide>,
    lanes: HashMap<u32, Latest>,
    all: Option<Failed>,
    /// How many of `lanes` have failed.
    failed_lanes: usize,
    /// Whether it was overload that failed all tags.
    pub(crate) is_for_overload: bool,
    /// A count of requests, and what it must reach before the failures among those replies stop nothing more.
    started: usize,
    ends: VecDeque<(usize, Replied)>,
}

impl Dependencies {
    /// Whether a command can go straight to its lane.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.all.is_none()
    }

    #[inline]
    pub(crate) fn has_failures(&self) -> bool {
        self.failed_lanes > 0 || self.all.is_some()
    }

    #[inline]
    pub(crate) fn stops_all(&self) -> bool {
        self.all.is_some()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.lanes.capacity() * size_of::<(u32, Latest)>()
    }

    /// Why a new command must not run, if it must not.
    pub(crate) fn stops(&self, tags: Tags, writes: bool) -> Option<Cause> {
        let cause = match tags {
            Tags::Lanes(lanes) if self.all.is_none() => {
                lanes.iter().filter_map(|&lane| self.failed(lane)).map(|it| it.cause).max()
            }
            _ => self.has_failures().then_some(Cause::Other),
        };
        cause.filter(|cause| cause.stops(writes))
    }

    /// Has a new write to one tag wait if it must, and then says how many round trips lie before its own.
    pub(crate) fn hold(&mut self, number: u32, lane: u32) -> Option<u8> {
        let wide = self.unfinished_in(lane)?;
        wide.held.push(number);
        Some(wide.trips + 1)
    }

    /// Adds a write to several tags, which nothing [stops](Self::stops). It will have an entry in each of these lanes.
    ///
    /// So far these are all deletes, which leave the same data in either order. So its entries are not held for earlier
    /// wide writes. It only succeeds after those have, and fails with them.
    pub(crate) fn begin(&mut self, number: u32, mut lanes: Vec<u32>) {
        let (mut left, mut trips) = (lanes.len(), 0);
        lanes.sort_unstable();
        lanes.dedup();
        lanes.shrink_to_fit();
        for &lane in &lanes {
            if let Some(earlier) = self.unfinished_in(lane).filter(|it| it.followers.last() != Some(&number))
            {
                earlier.followers.push(number);
                (left, trips) = (left + 1, trips.max(earlier.trips));
            }
            self.lanes.insert(lane, Latest::Wide(number));
        }
        let (has_failed, held, followers) = Default::default();
        self.queue.push_back(Wide { number, lanes, left, has_failed, trips, held, followers });
    }

    /// Notes how many round trips lie before an entry of the newest wide write.
    pub(crate) fn note_trips(&mut self, trips: u8) {
        self.queue.back_mut().into_iter().for_each(|newest| newest.trips = newest.trips.max(trips));
    }

    /// This entry of a wide write has succeeded. Returns the writes that need wait no longer.
    pub(crate) fn succeed(&mut self, entry: u32) -> Vec<u32> {
        let (mut next, mut released) = (vec![entry], Vec::new());
        while let Some(wide) = next.pop().and_then(|number| self.owner(number)) {
            wide.left -= 1;
            if wide.left == 0 {
                released.append(&mut wide.held);
                next.append(&mut wide.followers);
            }
        }
        released
    }

    /// Notes that a write has failed. No later one can have started yet, unless it is in the same lane.
    pub(crate) fn fail(&mut self, number: u32, tags: Tags, cause: Cause) {
        match tags {
            Tags::Lanes(lanes) if self.failed_lanes + lanes.len() <= MAX_FAILED_TAGS => {
                for &lane in lanes {
                    let earlier = self.failed(lane);
                    self.failed_lanes += usize::from(earlier.is_none());
                    self.lanes.insert(lane, Latest::Failed(Failed::and(earlier, cause, number)));
                }
            }
            _ => self.all = Some(Failed::and(self.all, Cause::Other, number)),
        }
    }

    /// This entry of a wide write has failed, and with it the write and its followers. Returns the writes that were held
    /// for them, which fail too.
    pub(crate) fn fail_wide(&mut self, entry: u32) -> Vec<u32> {
        let (mut next, mut held) = (vec![entry], Vec::new());
        while let Some(number) = next.pop() {
            let Some(wide) = self.owner(number).filter(|wide| !wide.has_failed) else { continue };
            wide.has_failed = true;
            held.append(&mut wide.held);
            next.append(&mut wide.followers);
            let (number, lanes) = (wide.number, std::mem::take(&mut wide.lanes));
            self.fail(number, Tags::Lanes(&lanes), Cause::Other);
        }
        held
    }

    /// Whether the oldest wide write must be sent again, even if all its own entries have succeeded.
    pub(crate) fn has_oldest_failed(&self) -> bool {
        self.queue.front().is_some_and(|oldest| oldest.has_failed)
    }

    /// The oldest wide write has its reply.
    pub(crate) fn pop(&mut self) {
        let Wide { number, lanes, .. } = self.queue.pop_front().expect("each is kept until it is answered");
        for lane in lanes {
            if matches!(self.lanes.get(&lane), Some(&Latest::Wide(latest)) if latest == number) {
                self.lanes.remove(&lane);
            }
        }
        self.shrink();
    }

    /// Some if there are failures. The entries before `answered` are done with, but those of a wide write may share a reply
    /// that is still to come.
    #[inline]
    pub(crate) fn replied(&self, answered: u32) -> Option<Replied> {
        let wide = self.queue.front().map(|oldest| oldest.number).filter(|&it| is_before(it, answered));
        self.has_failures().then(|| Replied(wide.unwrap_or(answered)))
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
    /// done for want of room, where the next write would only fail again.
    pub(crate) fn forget_known(&mut self, now_ms: Millis) {
        while let Some((_, Replied(end))) = self.ends.pop_front_if(|(due, _)| *due <= self.started) {
            let mut stuck = None;
            self.failed_lanes = 0;
            self.all.take_if(|all| is_before(all.last, end));
            self.lanes.retain(|_, latest| {
                let failed = match latest {
                    Latest::Wide(number) => return !is_before(*number, end),
                    Latest::Failed(failed) if is_before(failed.last, end) => return false,
                    Latest::Failed(failed) => failed,
                };
                self.failed_lanes += 1;
                if failed.cause == Cause::Other
                    && is_before(failed.first, end)
                    && *failed.renewed_ms.get_or_insert(now_ms) + RENEWED_FAILURE_MS <= now_ms
                {
                    stuck = Some(Failed::and(stuck, Cause::Other, failed.last));
                }
                true
            });
            if let Some(stuck) = stuck {
                self.fail(stuck.last, Tags::All, Cause::Other);
            }
            self.is_for_overload &= self.all.is_some();
            self.shrink();
        }
    }

    fn shrink(&mut self) {
        if self.queue.is_empty() && !self.has_failures() {
            *self = Self::default();
        }
    }

    fn failed(&self, lane: u32) -> Option<Failed> {
        if let Latest::Failed(failed) = self.lanes.get(&lane)? { Some(*failed) } else { None }
    }

    fn unfinished_in(&mut self, lane: u32) -> Option<&mut Wide> {
        let &Latest::Wide(number) = self.lanes.get(&lane)? else { return None };
        self.owner(number).filter(|wide| wide.left > 0)
    }

    /// The wide write that has this entry.
    fn owner(&mut self, entry: u32) -> Option<&mut Wide> {
        let begun = self.queue.partition_point(|wide| !is_before(entry, wide.number));
        self.queue.get_mut(begun.checked_sub(1)?)
    }
}
