//! A command across tags takes its turn in the lane of each.
//!
//! Its own entry stands in one of those lanes, and is followed by a *seat* in each of the others. Every seat holds the
//! entry until the seat is at the front. So the command leaves after all earlier ones of its tags, and before all later ones.
//!
//! Payments through one bank all share that bank's lane, and would each wait for the one before. So a command across tags
//! takes along those that wait only for it, or for each other. They run in order, as one transaction.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::successors;
use std::ops::RangeInclusive;

use countersign_types::Failure;
use countersign_types::encoded::EncodedCommand;
use smallvec::{SmallVec, smallvec};

use super::{Entry, Lanes, Outcome, State};
use crate::batch::{self, Split};
use crate::dependencies::Cause;
use crate::limits::{DIVIDED_INTO, MAX_BATCH_TAGS};

type Places = SmallVec<[usize; 8]>;

impl Entry {
    /// Whether it is a command across tags, or the seat of one that is unsettled.
    #[inline]
    pub(crate) fn is_across(&self) -> bool {
        self.seats > 0 || matches!(self.state, State::Seat(_))
    }
}

impl Lanes {
    /// Gives the last entry, which counts them among its holds already, its seats in these other lanes.
    pub(crate) fn push_seats(&mut self, lanes: &[u32]) {
        let owner = self.len() - 1;
        for (distance, &lane) in (1..).zip(lanes) {
            self.push(Entry { state: State::Seat(distance), lane, ..Entry::default() });
        }
        let trips = self.with_seats(owner).map(|place| self[place].trips).max().unwrap_or(0);
        self.with_seats(owner).for_each(|place| self[place].trips = trips);
    }

    /// The places of an entry and of its seats.
    #[inline]
    pub(crate) fn with_seats(&self, owner: usize) -> RangeInclusive<usize> {
        owner..=owner + usize::from(self[owner].seats)
    }

    /// The place of the entry whose seat this is, or else its own.
    pub(crate) fn owner(&self, place: usize) -> usize {
        if let State::Seat(distance) = self[place].state { place - usize::from(distance) } else { place }
    }

    /// Why an entry's command must not leave, in any of its lanes.
    #[inline]
    pub(super) fn stopped(&self, owner: usize) -> Option<Cause> {
        match &self[owner] {
            Entry { is_revoked: true, .. } => Some(Cause::Other),
            Entry { seats: 0, stopped, .. } => *stopped,
            _ => self.with_seats(owner).filter_map(|place| self[place].stopped).max(),
        }
    }

    /// Lets the other lanes of a settled entry go on.
    pub(super) fn vacate_seats(&mut self, owner: usize) {
        for seat in self.with_seats(owner).skip(1) {
            (self[seat].state, *self.mark(seat)) = (State::Answered, 0);
            self.list(self.after(seat));
        }
    }

    /// The places of the entries whose commands are in this one's flight.
    pub(crate) fn members(&self, front: usize) -> impl Iterator<Item = usize> {
        let is_across = self[front].seats > 0;
        let step = move |entry: &Entry| if is_across { entry.joined.into() } else { entry.next as usize };
        successors(Some(front), move |&place| Some(place + step(&self[place])))
            .take(self[front].flight.commands.into())
    }

    /// As [`Lanes::batch`], for a command across tags.
    pub(super) fn batch_across(&mut self, front: usize, end: usize) -> Option<(u16, EncodedCommand)> {
        let end = end.min(front + usize::from(u16::MAX));
        let (mut places, is_tied) = self.joinable(front, end, []);
        // Payments among many banks form a web. If its loose ends left apart, each would soon be waiting for the others.
        let takes_ready = is_tied && self[front].writes();
        if takes_ready {
            let ready = self.ready.iter().take(MAX_BATCH_TAGS).map(|&number| self.place(number));
            let is_awaited =
                |&place: &usize| self[place].seats > 0 && self.with_seats(place).any(|it| self[it].next > 0);
            (places, _) = self.joinable(front, end, ready.filter(is_awaited));
        }
        let commands = places.iter().map_while(|&place| self[place].command());
        let (sources, command) = batch::of(commands, self.usual_reply_bytes, self.room_bytes)?;
        for (&place, &source) in places.iter().zip(&sources) {
            (self[place].source, self[place].has_left, self[place].joined) = (source, true, 0);
        }
        places.truncate(sources.len());
        if takes_ready {
            self.park_ready(&places);
        }
        places.windows(2).for_each(|pair| self[pair[0]].joined = (pair[1] - pair[0]) as u16);
        Some((sources.len() as u16, command))
    }

    /// Takes those of these entries that are ready off that list, since they leave in another's batch.
    fn park_ready(&mut self, members: &[usize]) {
        self.ready.retain(|number| {
            let place = number.wrapping_sub(self.first) as usize;
            let is_member = members.binary_search(&place).is_ok();
            self.entries[place].is_parked |= is_member;
            !is_member
        });
    }

    /// Has the members of a batch that took no effect leave again, in smaller ones.
    fn divide(&mut self, members: &[usize]) {
        self.max_joined = Some((members.len() as u16 / DIVIDED_INTO).max(1));
        for &place in members {
            self[place].has_left = false;
            if place == members[0] || std::mem::take(&mut self[place].is_parked) {
                self.list(Some(place));
            }
        }
    }

    /// The front, and then in order the entries before `end` that are `ready`, or wait for nothing but earlier ones of
    /// these. It also says whether a command waits both for one of these and for something else.
    fn joinable(&self, front: usize, end: usize, ready: impl IntoIterator<Item = usize>) -> (Places, bool) {
        let writes = self[front].writes();
        let (mut places, mut tags): (Places, _) = (smallvec![], 0);
        // An entry is here once for each lane in which it comes right after one of `places`.
        let mut followers = BinaryHeap::from_iter(ready.into_iter().map(Reverse));
        let mut is_tied = false;
        let mut next = Some((front, true));
        while let Some((place, is_free)) = next
            && self.max_joined.is_none_or(|most| places.len() < most.into())
        {
            let fits = |it: &EncodedCommand| it.can_join() && it.writes == writes;
            if is_free && self[place].command().is_some_and(fits) && self.stopped(place).is_none() {
                tags += self.with_seats(place).count();
                if tags > MAX_BATCH_TAGS {
                    break;
                }
                places.push(place);
                let later = self.with_seats(place).filter_map(|place| self.after(place));
                followers.extend(later.map(|later| Reverse(self.owner(later))));
            }
            is_tied |= !is_free;
            next = followers.pop().filter(|&Reverse(place)| place < end).map(|follower @ Reverse(place)| {
                let mut lanes = 1;
                while followers.peek() == Some(&follower) {
                    (lanes, _) = (lanes + 1, followers.pop());
                }
                (place, lanes == self[place].holds + u16::from(!self[place].is_parked))
            });
        }
        (places, is_tied)
    }

    /// A failure goes no further than the members, since it may have come from any of their tags.
    pub(super) fn settle_across(
        &mut self,
        front: usize,
        result: Outcome,
        absorb: &mut impl FnMut(u32, &mut Entry, Outcome),
    ) {
        let members = Places::from_iter(self.members(front));
        let commands = members.iter().filter_map(|&it| Some((self[it].command()?, self[it].source)));
        let split = match result {
            Ok(reply) if members.len() == 1 => Split::Replies(smallvec![reply]),
            Ok(reply) => batch::split(commands, &reply, self.room_bytes),
            Err(
                Failure::DiskFull
                | Failure::TagFull
                | Failure::Disputed(_)
                | Failure::Restoring
                | Failure::Fenced
                | Failure::Invalid(_),
            ) if members.len() > 1 => Split::Divide(DIVIDED_INTO),
            Err(failure) => Split::Failed(failure),
        };
        let results: SmallVec<[Outcome; 8]> = match split {
            Split::Replies(replies) => replies.into_iter().map(Ok).collect(),
            Split::Divide(_) => return self.divide(&members),
            Split::Failed(failure) => smallvec![Err(failure); members.len()],
        };
        self.max_joined = self.max_joined.map(|most| 2 * most).filter(|&it| usize::from(it) < MAX_BATCH_TAGS);
        // Each comes to the front as the one before it is settled, and must not leave again.
        members.iter().for_each(|&place| self[place].holds += 1);
        for (place, result) in members.into_iter().zip(results) {
            let next = self.settle_one(place, result, absorb);
            self.list(next);
        }
    }
}
