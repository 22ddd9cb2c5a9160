//! What closing and gathering share: questions to nodes, and whose word counts.

use countersign_rules::Map;
use countersign_types::order::Task;
use countersign_types::{Millis, ProcessId, RangeId};
use smallvec::SmallVec;

use crate::limits::{MAX_RESEND_MS, RESEND_MS};

pub type Nodes = SmallVec<[ProcessId; 6]>;

/// The questions to one node. It is asked one thing at a time.
#[derive(Default)]
pub struct Line {
    /// Of the question that has yet to be answered.
    nonce: Option<u64>,
    /// When it was last asked.
    asked_ms: Option<Millis>,
    wait_ms: Millis,
}

impl Line {
    pub fn is_waiting(&self) -> bool {
        self.nonce.is_some()
    }

    /// Whether it has no open question, and has had none for this long.
    pub fn has_rested(&self, rest_ms: Millis, now_ms: Millis) -> bool {
        !self.is_waiting() && self.asked_ms.is_none_or(|at| now_ms - at >= rest_ms)
    }

    /// Whether its question has had to be repeated.
    pub fn is_silent(&self) -> bool {
        self.is_waiting() && self.wait_ms > RESEND_MS
    }

    /// Whether it has been repeated for seconds.
    pub fn is_lost(&self) -> bool {
        self.is_waiting() && self.wait_ms == MAX_RESEND_MS
    }

    pub fn is_overdue(&self, now_ms: Millis) -> bool {
        self.is_waiting() && self.asked_ms.is_some_and(|at| now_ms - at >= self.wait_ms)
    }

    /// Returns the nonce. A question that is repeated keeps its own, so that a late answer still counts.
    pub fn ask(&mut self, nonces: &mut u64, now_ms: Millis) -> u64 {
        self.wait_ms = if self.is_waiting() { MAX_RESEND_MS.min(2 * self.wait_ms) } else { RESEND_MS };
        (self.asked_ms, *nonces) = (Some(now_ms), nonces.wrapping_add(1));
        *self.nonce.get_or_insert(*nonces)
    }

    /// Whether this answers its question.
    pub fn take_answer(&mut self, nonce: u64) -> bool {
        self.nonce.take_if(|it| *it == nonce).is_some()
    }
}

/// The range's voters by the map, and then any node that it is moving to.
pub fn members(map: &Map, range: RangeId) -> Nodes {
    let arriving =
        map.order(range).and_then(|it| if let Task::Move { add, .. } = it.task { add } else { None });
    let mut members = Nodes::from_iter(map.voters(range).iter().map(|seat| seat.node));
    members.extend(arriving.map(|seat| seat.node).filter(|node| !members.contains(node)));
    members
}

/// The highest value that so many of these reach. No liar can raise it alone.
pub fn reached_by<T: Ord + Copy>(count: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = SmallVec::<[T; 6]>::from_iter(values);
    values.sort_unstable();
    values.iter().rev().nth(count - 1).copied()
}
