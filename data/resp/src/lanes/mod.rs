//! One connection's requests, in order of arrival, and which of their commands may leave.
//!
//! Each group of keys has a lane, and lanes run side by side, so a pipeline over many keys takes one round trip. Only
//! the commands at the front of a lane are in flight. They travel as one [batch](crate::batch), since two requests to a
//! range may take effect in either order.
//!
//! When a command fails, those queued behind it fail too, unsent. They may have relied on it, and sending them
//! to a range in trouble would turn a certain `TRYAGAINLATER` into an `UNKNOWN`.
//!
//! A write may still be in flight after its client has been told that time ran out, and its lane waits for it. A purge
//! has keys in every lane, so it is never in flight beside another write.
//!
//! An entry can be *held*: until the access log has its lines, or, if its command spans tags, until it is at the front of
//! [all their lanes](across). Only its own lanes wait with it.

mod across;
mod entry;
mod only_copy;

use std::collections::VecDeque;
use std::iter::successors;
use std::ops::{Index, IndexMut};

use countersign_kv::MAX_REPLY_BYTES;
use countersign_types::command::Value;
use countersign_types::encoded::{EncodedCommand, EncodedReply};
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::{Failure, prefetch};

use crate::access::Record;
use crate::batch::{self, Split};
use crate::frame::Frame;
use crate::limits::{
    FIRST_VALUES_IN_FLIGHT, IN_FLIGHT_BYTES, MAX_BATCH_COMMANDS, MAX_IN_FLIGHT, MAX_QUEUED_TRIPS,
};
pub use entry::Flight;
pub(crate) use entry::{Entry, State};

/// So many marks fill a line of the processor's cache, and are compared in a few instructions.
const MARKS: usize = 32;

/// Names a command in flight: the number of its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub u32);

pub type Outcome = Result<EncodedReply, Failure>;

/// Compares the numbers of two entries, which wrap.
pub(crate) fn is_before(one: u32, other: u32) -> bool {
    (one.wrapping_sub(other) as i32) < 0
}

/// What the commands that are queued behind a failure get, unless they may still run.
fn passed_on(failure: &Failure) -> Option<Failure> {
    match failure {
        Failure::Unavailable | Failure::Unknown => Some(Failure::Unavailable),
        Failure::Overloaded | Failure::Restoring | Failure::Unproved => Some(failure.clone()),
        Failure::DiskFull
        | Failure::TagFull
        | Failure::Disputed(_)
        | Failure::Fenced
        | Failure::Contended
        | Failure::Invalid(_) => None,
    }
}

/// An entry's *place* counts from the oldest that is kept.
#[derive(Debug, Default)]
pub(crate) struct Lanes {
    entries: VecDeque<Entry>,
    /// The number of the first.
    first: u32,
    /// How many have had their replies. Such an entry stays only while one whose time ran out is still in a lane.
    pub(crate) answered: usize,
    /// For the last entry of each lane some bits of that, and otherwise 0. A pipeline's marks lie in a few lines,
    /// where a hash table would miss the cache for each command.
    marks: VecDeque<[u16; MARKS]>,
    /// The numbers of the fronts of the lanes that have nothing in flight, in order, since all replies wait for the oldest.
    ready: VecDeque<u32>,
    /// The number of an unanswered entry that has many round trips ahead of it in its lane.
    deep: Option<u32>,
    /// As a flight's `max_commands`, for all batches across tags.
    max_joined: Option<u16>,
    /// Whether a purge is in flight.
    is_purging: bool,
    /// Over all flights: their values, the same with at least 1 for each, and the size of their writes.
    values: usize,
    weight: usize,
    written_bytes: usize,
    /// The values of the flights that have ended.
    read: usize,
    /// A moving average of the size of results.
    pub(crate) usual_reply_bytes: usize,
    /// How much more the session may hold. It says so before it polls, and before it settles.
    pub(crate) room_bytes: usize,
}

impl Lanes {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn capacity(&self) -> usize {
        self.entries.capacity()
    }

    pub(crate) fn unanswered(&self) -> impl ExactSizeIterator<Item = &Entry> + Clone {
        self.entries.range(self.answered..)
    }

    pub(crate) fn last_unanswered(&mut self) -> Option<&mut Entry> {
        self.entries.range_mut(self.answered..).next_back()
    }

    /// Of the entry that has this ticket, or else of where the next one will go.
    #[inline]
    pub(crate) fn prefetch(&self, ticket: Option<Ticket>) {
        match ticket {
            Some(Ticket(number)) => {
                _ = self.entries.get(self.place(number)).inspect(|&it| prefetch::value(it))
            }
            None => {
                _ = (prefetch::ends(&self.entries), prefetch::ends(&self.marks), prefetch::ends(&self.ready))
            }
        }
    }

    #[inline]
    pub(crate) fn push(&mut self, entry: Entry) {
        let (place, is_open) = (self.entries.len(), entry.is_open());
        self.entries.push_back(entry);
        if self.marks.len() * MARKS <= self.first as usize % MARKS + place {
            self.marks.push_back([0; MARKS]);
        }
        if is_open {
            self.join(place);
        }
    }

    /// The number that the next entry will have.
    #[inline]
    pub(crate) fn next_number(&self) -> u32 {
        self.number(self.len())
    }

    /// Takes one hold off this entry, if it is still there.
    pub(crate) fn release(&mut self, number: u32) {
        let place = self.place(number);
        let Some(entry) = self.entries.get_mut(place) else { return };
        entry.holds -= 1;
        if std::mem::take(&mut entry.is_parked) {
            self.list(Some(place));
        }
    }

    pub(crate) fn has_flights(&self) -> bool {
        self.weight > 0
    }

    /// Whether a further command might have to wait for very many round trips.
    #[inline]
    pub(crate) fn is_deep(&self) -> bool {
        self.deep.is_some()
    }

    /// Drops the entries that have no further use.
    #[inline]
    pub(crate) fn trim(&mut self) {
        self.deep = self.deep.filter(|&number| self.place(number) >= self.answered);
        while self.answered > 0 && !self.entries[0].is_open() {
            self.entries.pop_front();
            (self.first, self.answered) = (self.first.wrapping_add(1), self.answered - 1);
            if (self.first as usize).is_multiple_of(MARKS) {
                self.marks.pop_front();
            }
        }
        // Left alone, a queue goes round all the room that a burst once made it take, none of it in the cache.
        if self.entries.is_empty() {
            self.entries.clear();
            self.ready.clear();
        }
    }

    pub(crate) fn shrink(&mut self) {
        if self.entries.is_empty() {
            (self.entries, self.marks, self.ready) = Default::default();
        }
    }

    /// Whether a command may leave that lies less than `reach` beyond the entries that are answered.
    #[inline]
    pub(crate) fn is_ready(&self, reach: impl FnOnce() -> usize) -> bool {
        let may_leave = |place| place < self.answered + reach() && !self.meets_purge(place);
        self.ready.front().map(|&number| self.place(number)).is_some_and(may_leave)
            && self.weight < MAX_IN_FLIGHT
            && self.written_bytes + self.weight * self.usual_reply_bytes < IN_FLIGHT_BYTES
            && self.values < FIRST_VALUES_IN_FLIGHT + self.read
    }

    /// Whether this entry's command would be in flight beside another write, with one of the two a purge.
    #[inline]
    fn meets_purge(&self, place: usize) -> bool {
        self.written_bytes > 0
            && place >= self.answered
            && (self[place].is_purge() || (self.is_purging && self[place].writes()))
    }

    /// Takes the next such command. Those of answered entries are dropped, since their client has been told that time ran
    /// out, and stopped ones fail.
    #[inline]
    pub(crate) fn poll(&mut self, reach: usize, now_us: u32) -> Option<(Ticket, EncodedCommand)> {
        let (number, front) = loop {
            let number = self.is_ready(|| reach).then(|| self.ready.pop_front())??;
            let front = self.place(number);
            let stopped = self.stopped(front);
            if front >= self.answered && stopped.is_none() {
                break (number, front);
            }
            let fail = &mut |_, entry: &mut Entry, result| {
                entry.state = match stopped.filter(|_| entry.part.is_none()) {
                    Some(_) if entry.is_revoked => State::Done(Frame::revoked()),
                    Some(cause) => State::Done(Frame::stopped(cause)),
                    None => State::Settled(result),
                }
            };
            let next = self.settle_one(front, Err(Failure::Unavailable), fail);
            self.list(next);
            self.trim();
        };
        let batch = match &self[front] {
            Entry { seats: 1.., .. } => self.batch_across(front, self.answered + reach),
            Entry { next: 0, .. } => None,
            _ => self.batch(front, self.answered + reach),
        };
        let entry = &mut self.entries[front];
        let (commands, command) = batch.or_else(|| Some((1, entry.send_alone()?)))?;
        let values = usize::from(command.values).min(MAX_REPLY_BYTES / MAX_VALUE_BYTES) as u8;
        let written_bytes = if command.writes { command.weight() as u32 } else { 0 };
        entry.has_left = true;
        self.is_purging |= entry.is_purge();
        entry.flight = Flight { since_us: now_us, written_bytes, values, commands, ..entry.flight };
        self.values += usize::from(values);
        self.weight += usize::from(values.max(1));
        self.written_bytes += written_bytes as usize;
        Some((Ticket(number), command))
    }

    /// Has `absorb` take in the number and result of each unanswered entry that this settles. It may give the entry a further
    /// command. That must be for the same lane, unless no entry follows.
    #[inline]
    pub(crate) fn settle(
        &mut self,
        Ticket(number): Ticket,
        result: Outcome,
        absorb: &mut impl FnMut(u32, &mut Entry, Outcome),
    ) -> Flight {
        let front = self.place(number);
        let flight = self.land(front);
        self.read = MAX_IN_FLIGHT.min(self.read + usize::from(flight.values));
        if self[front].seats > 0 {
            self.settle_across(front, result, absorb);
            return flight;
        }
        let has_run =
            |reply: &EncodedReply| reply.fault().is_none_or(|it| Value::Fault(it).aborts_command().is_none());
        let was_cut_short = flight.max_commands > 0 && result.as_ref().is_ok_and(has_run);
        let next = match result {
            Ok(_) if flight.commands == 1 => self.settle_one(front, result, absorb),
            _ => self.settle_several(front, result, absorb),
        };
        if let Some(next) = next.filter(|&next| was_cut_short && next != front) {
            self[next].flight.max_commands = (2 * flight.max_commands).min(MAX_BATCH_COMMANDS as u16);
        }
        self.list(next);
        flight
    }

    /// Has a flight that reads values leave once more, in place of being settled, unless it has had its second try.
    pub(crate) fn read_again(&mut self, Ticket(number): Ticket) -> Option<Flight> {
        let front = self.place(number);
        let flight = &mut self.entries[front].flight;
        if front < self.answered || flight.writes() || flight.values == 0 || flight.is_repeat {
            return None;
        }
        flight.is_repeat = true;
        self.list(Some(front));
        Some(self.land(front))
    }

    /// Takes a flight out of the totals.
    #[inline]
    fn land(&mut self, front: usize) -> Flight {
        let flight = self[front].flight;
        self[front].flight.is_later = true;
        self.values -= usize::from(flight.values);
        self.weight -= usize::from(flight.values.max(1));
        self.written_bytes -= flight.written_bytes as usize;
        self.is_purging &= self.written_bytes > 0;
        flight
    }

    /// Returns the lane's new front.
    #[inline]
    fn settle_one(
        &mut self,
        place: usize,
        result: Outcome,
        absorb: &mut impl FnMut(u32, &mut Entry, Outcome),
    ) -> Option<usize> {
        let (number, entry) = (self.number(place), &mut self.entries[place]);
        let lane = entry.lane;
        if place < self.answered {
            entry.state = State::Answered
        } else {
            absorb(number, entry, result)
        }
        let (is_open, max_commands) = (entry.is_open(), entry.flight.max_commands);
        if is_open && entry.lane == lane {
            return Some(place);
        }
        let next = self.after(place).inspect(|&next| self[next].flight.max_commands = max_commands);
        *self.mark(place) = 0;
        if is_open {
            self.join(place);
        } else if self[place].seats > 0 {
            self.vacate_seats(place);
        }
        next
    }

    fn settle_several(
        &mut self,
        front: usize,
        result: Outcome,
        absorb: &mut impl FnMut(u32, &mut Entry, Outcome),
    ) -> Option<usize> {
        let count = self[front].flight.commands;
        let members = || self.lane(front).take(count.into()).map(|place| &self[place]);
        let split = match result {
            Ok(reply) => batch::split(
                members().filter_map(|it| Some((it.command()?, it.source))),
                &reply,
                self.room_bytes,
            ),
            // The client did not ask for a batch, so it must not suffer for one, which may hold deletes that a full disk allows.
            Err(Failure::DiskFull | Failure::TagFull | Failure::Disputed(_) | Failure::Fenced)
                if count > 1 =>
            {
                Split::Divide(count)
            }
            Err(failure) => Split::Failed(failure),
        };
        let mut next = Some(front);
        let mut answer = |result| {
            // A command across tags is in other lanes too, so it has its own try.
            next = self.settle_one(next.filter(|&next| !self[next].is_across())?, result, absorb);
            next
        };
        match split {
            Split::Replies(replies) => replies.into_iter().for_each(|reply| _ = answer(Ok(reply))),
            Split::Divide(parts) => self[front].flight.max_commands = (count / parts).max(1),
            Split::Failed(failure) => {
                (0..count).for_each(|_| _ = answer(Err(failure.clone())));
                let behind = passed_on(&failure);
                while behind.clone().and_then(|behind| answer(Err(behind))).is_some() {}
            }
        }
        next
    }

    /// Makes one command of those at the front of a lane, if more than one can leave, and says how many they are.
    fn batch(&mut self, front: usize, end: usize) -> Option<(u16, EncodedCommand)> {
        let most =
            Some(self[front].flight.max_commands.into()).filter(|&it| it > 0).unwrap_or(MAX_BATCH_COMMANDS);
        let may_leave =
            |&place: &usize| place < end && self[place].stopped.is_none() && self[place].holds == 0;
        let due = self.lane(front).take(most).take_while(may_leave);
        let (sources, command) =
            batch::of(due.map_while(|place| self[place].command()), self.usual_reply_bytes, self.room_bytes)?;
        sources.iter().fold(front, |place, &source| {
            (self[place].source, self[place].has_left) = (source, true);
            place + self[place].next as usize
        });
        Some((sources.len() as u16, command))
    }

    /// Puts the last entry at the end of its lane.
    #[inline]
    fn join(&mut self, place: usize) {
        let (lane, skipped) = (self[place].lane, self.first as usize % MARKS);
        let mark = lane as u16 | 1;
        let last = self.marks.iter().enumerate().find_map(|(line, marks)| {
            // This compares them together.
            marks.contains(&mark).then_some(())?;
            let mut places = (0..MARKS).filter(|&at| marks[at] == mark).map(|at| line * MARKS + at - skipped);
            places.find(|&other| other < place && self[other].lane == lane)
        });
        *self.mark(place) = mark;
        let mut trips = 0;
        match last {
            Some(last) => {
                (self[last].next, *self.mark(last)) = ((place - last) as u32, 0);
                let (earlier, own) = (&self[self.owner(last)], &self[self.owner(place)]);
                let (commands, rides) = (earlier.command().zip(own.command()), earlier.rides);
                // Each write that turns out to change a write-once key has to be found, and refused alone.
                let may_be_denied = own.job.as_ref().is_some_and(|job| job.denial.is_some());
                let needs_trip = may_be_denied
                    || commands.is_some_and(|(first, second)| batch::needs_own_trip(first, rides, second));
                self[place].rides =
                    commands.is_some_and(|(first, second)| batch::rides_with_writes(first, rides, second));
                trips = self[last].trips + u8::from(needs_trip);
            }
            None => self.list(Some(place)),
        }
        self[place].trips = trips % MAX_QUEUED_TRIPS as u8;
        if usize::from(trips) == MAX_QUEUED_TRIPS {
            self.deep = Some(self.number(place));
        }
    }

    #[inline]
    fn list(&mut self, front: Option<usize>) {
        let Some(front) = front else { return };
        if self[front].holds > 0 {
            return self[front].is_parked = true;
        }
        if let State::Seat(distance) = self[front].state {
            return self.release(self.number(front - usize::from(distance)));
        }
        let number = self.number(front);
        if self.ready.back().is_none_or(|&last| self.place(last) < front) {
            self.ready.push_back(number);
        } else {
            self.ready.insert(self.ready.partition_point(|&other| self.place(other) < front), number);
        }
    }

    /// For each flight with write-once keys, what the access log gets if it turns out to change one.
    pub(crate) fn denials(&self) -> impl Iterator<Item = (Ticket, Record)> {
        (0..self.len()).filter(|&front| self[front].has_left && self[front].is_open()).filter_map(|front| {
            let mut denials =
                self.members(front).filter_map(|place| self[place].job.as_ref()?.denial.as_deref());
            let first = denials.next()?.clone();
            // The reply does not say which of several it was.
            let key = first.key.clone().filter(|_| denials.next().is_none());
            Some((Ticket(self.number(front)), Record { key, ..first }))
        })
    }

    /// The places of an entry and of those behind it in its lane.
    pub(crate) fn lane(&self, front: usize) -> impl Iterator<Item = usize> + Clone {
        successors(Some(front), |&place| self.after(place))
    }

    #[inline]
    fn after(&self, place: usize) -> Option<usize> {
        Some(place + self[place].next as usize).filter(|&next| next > place)
    }

    #[inline]
    pub(crate) fn number(&self, place: usize) -> u32 {
        self.first.wrapping_add(place as u32)
    }

    #[inline]
    pub(crate) fn place(&self, number: u32) -> usize {
        number.wrapping_sub(self.first) as usize
    }

    #[inline]
    fn mark(&mut self, place: usize) -> &mut u16 {
        let at = self.first as usize % MARKS + place;
        &mut self.marks[at / MARKS][at % MARKS]
    }
}

impl Index<usize> for Lanes {
    type Output = Entry;

    #[inline]
    fn index(&self, place: usize) -> &Entry {
        &self.entries[place]
    }
}

impl IndexMut<usize> for Lanes {
    #[inline]
    fn index_mut(&mut self, place: usize) -> &mut Entry {
        &mut self.entries[place]
    }
}
