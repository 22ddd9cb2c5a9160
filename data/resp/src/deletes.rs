//! The unanswered requests that delete across tags.
//!
//! One may fail in one tag after it has succeeded in another, and is then sent again whole. So a later write to any
//! of its tags is [held](crate::lanes::Lanes::release) until it has succeeded in all, and otherwise fails with it.
//!
//! A write waits only for the latest delete in its lane, which cannot succeed before the earlier ones have. Another
//! such delete need not wait at all, since two deletes leave the same in either order. It only *follows* the earlier ones
//! in its lanes: it succeeds after they have, and fails with any of them.
//!
//! Each is named by the number of its first entry.

use std::collections::VecDeque;

use foldhash::HashMap;

use crate::lanes::is_before;

#[derive(Debug)]
struct Delete {
    first: u32,
    /// In order, each once.
    lanes: Vec<u32>,
    /// How many of its parts have not succeeded, and how many of the deletes that it follows.
    left: usize,
    followers: Vec<u32>,
    follows_a_failure: bool,
    /// The most round trips that any of its parts has before its own.
    trips: u8,
    /// The entries that wait for it.
    held: Vec<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct Deletes {
    /// Oldest first.
    requests: VecDeque<Delete>,
    /// The latest in each lane, of those that have all their entries.
    latest: HashMap<u32, u32>,
}

impl Deletes {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.latest.capacity() * 3 * size_of::<u32>()
    }

    /// Its entries are about to be made, one in each of these lanes.
    pub(crate) fn begin(&mut self, first: u32, mut lanes: Vec<u32>) {
        let parts = lanes.len();
        lanes.sort_unstable();
        lanes.dedup();
        lanes.shrink_to_fit();
        let (mut left, mut trips) = (parts, 0);
        for &lane in &lanes {
            if let Some(earlier) = self.unfinished_in(lane).filter(|it| it.followers.last() != Some(&first)) {
                earlier.followers.push(first);
                (left, trips) = (left + 1, trips.max(earlier.trips));
            }
        }
        let (followers, follows_a_failure, held) = Default::default();
        self.requests.push_back(Delete { first, lanes, left, followers, follows_a_failure, trips, held });
    }

    /// Notes how many round trips lie before one of the newest's parts.
    pub(crate) fn note_trips(&mut self, trips: u8) {
        self.requests.back_mut().into_iter().for_each(|newest| newest.trips = newest.trips.max(trips));
    }

    /// The newest has all the entries that it will have.
    pub(crate) fn end(&mut self) {
        if let Some(newest) = self.requests.back() {
            self.latest.extend(newest.lanes.iter().map(|&lane| (lane, newest.first)));
        }
    }

    /// Has a new write wait if it must, and then says how many round trips lie before its own. If it `is_part`, it is one
    /// of the newest delete.
    pub(crate) fn hold(&mut self, number: u32, lane: u32, is_part: bool) -> Option<u8> {
        let delete = self.unfinished_in(lane).filter(|_| !is_part)?;
        delete.held.push(number);
        Some(delete.trips + 1)
    }

    /// The part with this number has succeeded. Returns the entries that need wait no longer.
    pub(crate) fn succeed(&mut self, number: u32) -> Vec<u32> {
        let (mut next, mut released) = (Vec::new(), Vec::new());
        let mut own = Some(number);
        while let Some(delete) = own.take().or_else(|| next.pop()).and_then(|number| self.owner(number)) {
            delete.left -= 1;
            if delete.left == 0 {
                released.append(&mut delete.held);
                next.append(&mut delete.followers);
            }
        }
        released
    }

    /// Whether the oldest must be sent again, even if all its parts have succeeded.
    pub(crate) fn follows_a_failure(&self) -> bool {
        self.requests.front().is_some_and(|oldest| oldest.follows_a_failure)
    }

    /// Takes the oldest, which has its reply. Returns its lanes in order, and the entries that still waited for it.
    pub(crate) fn pop(&mut self, has_failed: bool) -> (Vec<u32>, Vec<u32>) {
        let Delete { first, lanes, held, followers, .. } =
            self.requests.pop_front().expect("each is kept until it is answered");
        for follower in followers {
            self.owner(follower).into_iter().for_each(|it| it.follows_a_failure |= has_failed);
        }
        for lane in &lanes {
            if self.latest.get(lane) == Some(&first) {
                self.latest.remove(lane);
            }
        }
        if self.is_empty() {
            *self = Self::default();
        }
        (lanes, held)
    }

    fn unfinished_in(&mut self, lane: u32) -> Option<&mut Delete> {
        self.owner(*self.latest.get(&lane)?).filter(|delete| delete.left > 0)
    }

    fn owner(&mut self, number: u32) -> Option<&mut Delete> {
        let begun = self.requests.partition_point(|delete| !is_before(number, delete.first));
        self.requests.get_mut(begun.checked_sub(1)?)
    }
}
