//! What closing and gathering share: questions to nodes, and whose word counts.

use countersign_rules::Map;
use countersign_types::feed::Overruling;
use countersign_types::{Millis, ProcessId, RangeId};
use smallvec::SmallVec;

use crate::limits::{AGAIN_MS, MAX_RESEND_MS, RESEND_MS};

pub type Nodes = SmallVec<[ProcessId; 6]>;

/// The questions to one node. It is asked one thing at a time.
#[derive(Default)]
pub struct Line {
    /// Of the question that has yet to be answered.
    nonce: Option<u64>,
    /// When it was last asked.
    asked_ms: Option<Millis>,
    wait_ms: Millis,
    /// When it was first asked under this nonce.
    began_ms: Millis,
    /// The answer under this nonce will never come.
    is_spent: bool,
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
        let wait_ms = if self.is_spent { AGAIN_MS } else { self.wait_ms };
        self.is_waiting() && self.asked_ms.is_some_and(|at| now_ms - at >= wait_ms)
    }

    /// Returns the nonce. A question that is repeated keeps its own, so that a late answer still counts.
    pub fn ask(&mut self, nonces: &mut u64, now_ms: Millis) -> u64 {
        if std::mem::take(&mut self.is_spent) && self.is_waiting() {
            (self.nonce, self.began_ms) = (None, now_ms);
        } else if self.is_waiting() {
            self.wait_ms = MAX_RESEND_MS.min(2 * self.wait_ms);
        } else {
            (self.wait_ms, self.began_ms) = (RESEND_MS, now_ms);
        }
        (self.asked_ms, *nonces) = (Some(now_ms), nonces.wrapping_add(1));
        *self.nonce.get_or_insert(*nonces)
    }

    pub fn age_ms(&self, now_ms: Millis) -> Millis {
        now_ms - self.began_ms
    }

    /// The node has sent its answer, and will not send it again.
    pub fn note_sent(&mut self, nonce: u64) {
        self.is_spent |= self.nonce == Some(nonce);
    }

    /// Whether this answers its question.
    pub fn take_answer(&mut self, nonce: u64) -> bool {
        self.nonce.take_if(|it| *it == nonce).is_some()
    }
}

/// The range's voters by the map, and then any node that it is moving to.
pub fn members(map: &Map, range: RangeId) -> Nodes {
    map.voters(range).iter().chain(map.arriving(range)).map(|seat| seat.node).collect()
}

/// A liar can log a doubt at will. An honest copy has one only on operators' word.
pub fn counts(overruling: &Overruling, map: &Map) -> bool {
    matches!(overruling, Overruling::Rebuild(_)) || !map.charter().vouched_starts.is_empty()
}

/// The highest value that so many of these reach. No liar can raise it alone.
pub fn reached_by<T: Ord + Copy>(count: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = SmallVec::<[T; 6]>::from_iter(values);
    values.sort_unstable();
    values.iter().rev().nth(count - 1).copied()
}
