//! Holds new commands back until the nodes that they need have room, so that work which holds locks ends first.
//!
//! A transaction that waits at a node holds locks, and keeps others waiting. If those wait long enough they start again, which makes
//! more work. One that waits here costs the cluster nothing, and neither does its refusal.
//!
//! Each node has two *lanes*, since reads need no disk. A lane has a [`Window`] of steps, and a queue of the commands that found it
//! full. So a slow node holds up only the commands that need it. Writes that need a range which is down only probe it, and
//! come here once it has answered. No step of a command that has begun ever waits here.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::{Millis, Now};

use crate::Ranges;
use crate::call::{Call, Client};
use crate::limits::{FIRST_WINDOW, LEAST_RECOVERIES, MOST_QUEUES, RECOVERIES_PER_STEP};
use crate::reading::Reading;
use crate::waits::Waits;
use crate::window::Window;

pub enum Work {
    Call(Box<Call>),
    Reading(Box<Reading>),
}

impl Work {
    pub fn clients(&self) -> &[Client] {
        match self {
            Self::Call(call) => &call.clients,
            Self::Reading(reading) => std::slice::from_ref(&reading.client),
        }
    }

    /// The first such of the lanes that it needs.
    fn lane(&self, ranges: &impl Ranges, is_such: impl Fn(&usize) -> bool) -> Option<usize> {
        match self {
            Self::Call(call) => {
                let lane = call.plan.tags().filter_map(|tag| lane_of(ranges, tag, Kind::Write)).find(is_such);
                lane.filter(|_| call.has_probed || !call.plan.tags().any(|tag| ranges.is_doubted(tag)))
            }
            Self::Reading(reading) => {
                reading.keys().filter_map(|key| lane_of(ranges, key, Kind::Read)).find(is_such)
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    /// A write that was [expected](Gate::expect).
    Planned,
}

/// Reads do not probe, so those of a range that is down would fill the lane of a node that is not.
fn lane_of(ranges: &impl Ranges, key: &[u8], kind: Kind) -> Option<usize> {
    ranges
        .leader_of(key)
        .filter(|_| kind != Kind::Read || !ranges.is_doubted(key))
        .map(|node| 2 * usize::from(node.0) + usize::from(kind == Kind::Read))
}

/// What the gate must be given back with a request's result.
pub struct Sent {
    lane: usize,
    steps: u32,
    sent_ms: Millis,
}

struct Waiter {
    work: Work,
    since_ms: Millis,
    queues: u8,
}

#[derive(Default)]
struct Lane {
    window: Window,
    /// By the order in which they came to the gate.
    queue: BTreeMap<u64, Waiter>,
    /// Once it has been quiet it lets one through, even if it is full. That one's answer shows whether the node itself is slow. One
    /// at every review would be 5,000 a second from a hundred drivers.
    owes_one: bool,
}

#[derive(Default)]
pub struct Gate {
    lanes: Vec<Lane>,
    /// The lanes with a queue that may be able to move.
    stirred: BTreeSet<usize>,
    arrivals: u64,
    pub waiting: usize,
}

impl Gate {
    /// Gives the work back unless it must wait for its [turn](Self::next).
    pub fn enter(&mut self, ranges: &impl Ranges, work: Work, now_ms: Millis) -> Option<Work> {
        let is_busy =
            |&at: &usize| self.lanes.get(at).is_some_and(|it| it.window.is_full() || !it.queue.is_empty());
        let Some(lane) = work.lane(ranges, is_busy) else { return Some(work) };
        (self.arrivals, self.waiting) = (self.arrivals + 1, self.waiting + 1);
        self.lanes[lane].queue.insert(self.arrivals, Waiter { work, since_ms: now_ms, queues: 1 });
        None
    }

    /// The next whose turn has come. The driver must begin it before it asks again.
    pub fn next(&mut self, ranges: &impl Ranges) -> Option<Work> {
        while let Some(&at) = self.stirred.first() {
            let lane = &mut self.lanes[at];
            let has_room = std::mem::take(&mut lane.owes_one) || !lane.window.is_full();
            // Its range may have lost its leader, or found another.
            let may_leave = |it: &Waiter| has_room || it.work.lane(ranges, |&lane| lane == at).is_none();
            let Some(first) = lane.queue.first_entry().filter(|it| may_leave(it.get())) else {
                self.stirred.pop_first();
                continue;
            };
            let (arrival, waiter) = first.remove_entry();
            let is_full = |&it: &usize| it != at && self.lanes.get(it).is_some_and(|it| it.window.is_full());
            match waiter.work.lane(ranges, is_full).filter(|_| waiter.queues < MOST_QUEUES) {
                Some(next) => {
                    self.lanes[next].queue.insert(arrival, Waiter { queues: waiter.queues + 1, ..waiter });
                }
                None => {
                    self.waiting -= 1;
                    return Some(waiter.work);
                }
            }
        }
        None
    }

    /// Takes out those that have waited too long.
    pub fn review(&mut self, waits: &mut Waits, now_ms: Millis) -> Vec<Work> {
        let mut refused = Vec::new();
        for (at, Lane { window, queue, owes_one }) in self.lanes.iter_mut().enumerate() {
            window.review(now_ms);
            while let Some(first) = queue.first_entry()
                && waits.refuses(&first.get().work.clients()[0], first.get().since_ms, now_ms)
            {
                refused.push(first.remove().work);
            }
            *owes_one = !queue.is_empty() && window.is_quiet(now_ms);
            self.stirred.extend((!queue.is_empty()).then_some(at));
        }
        self.waiting -= refused.len();
        refused
    }

    pub fn extract(&mut self, is_such: impl Fn(&[Client]) -> bool) -> Vec<Work> {
        let queues = self.lanes.iter_mut().map(|lane| &mut lane.queue);
        let taken = queues.flat_map(|queue| queue.extract_if(.., |_, it| is_such(it.work.clients())));
        let taken = Vec::from_iter(taken.map(|(_, waiter)| waiter.work));
        self.waiting -= taken.len();
        taken
    }

    /// When the latest write was sent that this tag's node has answered.
    pub fn answered_through_ms(&self, ranges: &impl Ranges, tag: &[u8]) -> Millis {
        let lane = lane_of(ranges, tag, Kind::Write).and_then(|at| self.lanes.get(at));
        lane.map_or(0, |lane| lane.window.answered_through_ms)
    }

    /// How many transactions of this home may be cleared away at once.
    pub fn recoveries(&self, ranges: &impl Ranges, home: &[u8]) -> usize {
        let window =
            lane_of(ranges, home, Kind::Write).and_then(|at| self.lanes.get(at)).map(|it| &it.window);
        if ranges.is_doubted(home) || window.is_some_and(Window::is_stalled) {
            return LEAST_RECOVERIES;
        }
        RECOVERIES_PER_STEP * window.map_or(FIRST_WINDOW as usize, Window::size)
    }

    /// How many tags one transaction can lock, and have its answers in good time.
    pub fn room(&self) -> usize {
        let used = self.lanes.iter().step_by(2).filter(|lane| lane.window.base_ms().is_some());
        used.map(|lane| lane.window.size()).reduce(|sum, size| sum + size).unwrap_or(usize::MAX)
    }

    /// Keeps room for a step that an attempt will send to this tag.
    pub fn expect(&mut self, ranges: &impl Ranges, tag: &[u8]) {
        lane_of(ranges, tag, Kind::Write).into_iter().for_each(|at| self.lane(at).window.expect(1));
    }

    /// For a request to this key, which stands for so many `steps`.
    pub fn note_sent(
        &mut self,
        ranges: &impl Ranges,
        key: &[u8],
        (kind, steps): (Kind, u32),
        now_ms: Millis,
    ) -> Option<Sent> {
        let lane = lane_of(ranges, key, kind)?;
        let sent_ms = self.lane(lane).window.note_sent(steps, kind == Kind::Planned, now_ms);
        Some(Sent { lane, steps, sent_ms })
    }

    pub fn note_result(&mut self, Sent { lane, steps, sent_ms }: Sent, is_answer: bool, now: Now) {
        let Lane { window, queue, .. } = &mut self.lanes[lane];
        match is_answer {
            true => window.note_answered(steps, sent_ms, now),
            false => window.note_failed(steps, sent_ms),
        }
        self.stirred.extend((!queue.is_empty()).then_some(lane));
    }

    fn lane(&mut self, at: usize) -> &mut Lane {
        if at >= self.lanes.len() {
            self.lanes.resize_with(at + 1, Lane::default);
        }
        &mut self.lanes[at]
    }
}
