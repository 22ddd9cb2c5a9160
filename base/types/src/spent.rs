//! Where a request's time has gone. It is shown to operators, and no rule relies on it.
//!
//! Every figure is the difference of two readings of one process's steady clock. Those are whole milliseconds, so a single figure
//! may be one too high or too low, and sums of many are right.

use std::ops::Index;

use serde::{Deserialize, Serialize};

use crate::{Millis, ProcessId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// In its router: unread, behind its connection's earlier commands, or waiting for room at a node.
    #[default]
    Queue,
    /// At a node, or in its router behind a command that wants the same lock.
    Locks,
    /// At its leader, for anything that is not named below.
    Node,
    /// While its leader read rows in the background.
    Disk,
    /// From being logged until a quorum had synced and confirmed it.
    Sync,
    /// A round trip, less the leader's own account. So it includes the wait for either end to read its socket.
    Network,
    /// After the leader's answer to a read, for a second copy's or for a lease.
    Copies,
    /// In the search for a leader, and in earlier tries or steps.
    Retries,
    /// Measured only as a whole, as when a node has not answered.
    Other,
}

impl Phase {
    pub const ALL: [Self; 9] = {
        use Phase::*;
        [Queue, Locks, Node, Disk, Sync, Network, Copies, Retries, Other]
    };

    pub fn name(self) -> &'static str {
        ["queue", "locks", "node", "disk", "sync", "network", "copies", "retries", "other"][self as usize]
    }
}

/// A leader's account of one attempt, in milliseconds for each of [`Self::PHASES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtNode(pub [u16; 4]);

impl AtNode {
    pub const PHASES: [Phase; 4] = [Phase::Locks, Phase::Node, Phase::Disk, Phase::Sync];

    #[inline]
    pub fn synced_in(self, ms: Millis) -> Self {
        let [locks, node, disk, _] = self.0;
        Self([locks, node, disk, ms.try_into().unwrap_or(u16::MAX)])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent {
    ms: [u16; Phase::ALL.len()],
    /// The node that it has waited for.
    pub node: Option<ProcessId>,
}

impl Spent {
    #[inline]
    pub fn add(&mut self, phase: Phase, ms: u16) {
        self.ms[phase as usize] = self.ms[phase as usize].saturating_add(ms);
    }

    #[inline]
    pub fn total_ms(&self) -> u16 {
        self.ms.iter().fold(0, |sum, &ms| sum.saturating_add(ms))
    }

    /// For a request that took `total_ms` in all. What is not accounted for has gone to the `rest`.
    #[inline]
    pub fn within(mut self, total_ms: u16, rest: Phase) -> Self {
        match total_ms.checked_sub(self.total_ms()) {
            Some(more_ms) => self.add(rest, more_ms),
            // A read has joined another in its queue.
            None => {
                let queue_ms = self[Phase::Queue].saturating_sub(self.total_ms() - total_ms);
                self.ms[Phase::Queue as usize] = queue_ms;
            }
        }
        self
    }
}

impl Index<Phase> for Spent {
    type Output = u16;

    #[inline]
    fn index(&self, phase: Phase) -> &u16 {
        &self.ms[phase as usize]
    }
}

/// The low bits of a steady clock. No request lasts for the minute after which they repeat, unless its process was paused.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment(u16);

impl Moment {
    #[inline]
    pub fn of(now_ms: Millis) -> Self {
        Self(now_ms as u16)
    }

    /// A host's turns may overlap, so `now_ms` can be a little behind.
    #[inline]
    pub fn until(self, now_ms: Millis) -> u16 {
        Some((now_ms as u16).wrapping_sub(self.0)).filter(|&ms| ms < u16::MAX - 1_000).unwrap_or(0)
    }
}

/// Puts each moment of a request in one phase.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stopwatch {
    /// That of the time which has yet to be put in `spent`.
    pub phase: Phase,
    since: Moment,
    pub spent: Spent,
}

impl Stopwatch {
    #[inline]
    pub fn start(phase: Phase, now_ms: Millis) -> Self {
        Self { phase, since: Moment::of(now_ms), spent: Spent::default() }
    }

    #[inline]
    pub fn enter(&mut self, phase: Phase, now_ms: Millis) {
        if phase != self.phase {
            self.take(self.phase, u16::MAX, now_ms);
            self.phase = phase;
        }
    }

    /// How long the present phase has lasted.
    #[inline]
    pub fn running_ms(&self, now_ms: Millis) -> u16 {
        self.since.until(now_ms)
    }

    /// Puts so much of the present phase in another. No one's account can claim more time than has passed.
    #[inline]
    pub fn take(&mut self, phase: Phase, ms: u16, now_ms: Millis) {
        let ms = ms.min(self.running_ms(now_ms));
        self.spent.add(phase, ms);
        self.since.0 = self.since.0.wrapping_add(ms);
    }

    /// For a step that has just ended, and was the last that the request waited for. It names the node of the longest such.
    pub fn take_step(&mut self, step: &Spent, now_ms: Millis) {
        if self.spent.node.is_none() || step.total_ms() > self.spent.total_ms() - self.spent[Phase::Queue] {
            self.spent.node = step.node;
        }
        Phase::ALL.into_iter().for_each(|phase| self.take(phase, step[phase], now_ms));
        self.take(self.phase, u16::MAX, now_ms);
    }

    #[inline]
    pub fn read(&self, now_ms: Millis) -> Spent {
        let mut spent = self.spent;
        spent.add(self.phase, self.running_ms(now_ms));
        spent
    }

    #[inline]
    pub fn at_node(&self, now_ms: Millis) -> AtNode {
        let spent = self.read(now_ms);
        AtNode(AtNode::PHASES.map(|phase| spent[phase]))
    }
}

#[test]
fn phases_add_up_to_the_time_that_has_passed_whatever_a_node_claims() {
    let start_ms = Millis::from(u16::MAX) - 2;
    let mut watch = Stopwatch::start(Phase::Queue, start_ms);
    watch.enter(Phase::Network, start_ms + 4);
    watch.take(Phase::Sync, 5, start_ms + 11);
    watch.take(Phase::Locks, 60_000, start_ms + 11);
    watch.enter(Phase::Copies, start_ms + 10);
    let spent = watch.read(start_ms + 14);
    assert_eq!(Phase::ALL.map(|phase| spent[phase]), [4, 2, 0, 0, 5, 0, 3, 0, 0]);
}
