//! How long a router's clients wait. It is shown to operators, and no rule relies on it.

use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::spent::Phase;

/// The longest wait in each bucket but the last, which has no bound.
pub const BOUNDS_MS: [u16; 11] = [1, 2, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500];
pub const BUCKETS: usize = BOUNDS_MS.len() + 1;
/// A request that takes longer is slow.
pub const SLOW_MS: u16 = 10;

#[inline]
pub fn bucket_of(wait_ms: u16) -> usize {
    BOUNDS_MS.iter().position(|&bound| wait_ms <= bound).unwrap_or(BOUNDS_MS.len())
}

/// The requests of a user who is in the background or has a rate are made to wait, so they are counted apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    Background,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Background];

    pub fn name(self) -> &'static str {
        ["read", "write", "background"][self as usize]
    }
}

/// Since the router started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// For each kind, from when the router saw a request until its reply was ready to be sent.
    pub histograms: [Histogram; Kind::ALL.len()],
    /// For each phase, over the slow requests that were no background user's.
    pub slow_ms: [Millis; Phase::ALL.len()],
    pub delay: Option<Delay>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    pub counts: [u64; BUCKETS],
    pub sum_ms: Millis,
}

/// For some seconds now, more than one request in a hundred has waited for longer than `over_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub over_ms: u16,
    /// Where those have spent most.
    pub phase: Phase,
}
