//! The one rate limit, the one back-off and the one rule for gathering.

use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Millis;

/// A token bucket's size and speed, in whatever unit its user spends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    pub per_s: u64,
    /// The most that can be saved up.
    pub burst: u64,
}

/// A token bucket, which starts full. Each call is given the [`Rate`], so that a limit can follow the
/// charter or the load, and many buckets can share one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    /// Tokens spent and not yet earned back at `counted_ms`, in thousandths.
    spent_milli: u64,
    counted_ms: Millis,
}

impl Bucket {
    /// Spends `cost` if the bucket holds that much.
    pub fn take(&mut self, now_ms: Millis, rate: Rate, cost: u64) -> bool {
        let is_affordable = cost <= self.available(now_ms, rate);
        if is_affordable {
            self.charge(now_ms, rate, cost);
        }
        is_affordable
    }

    /// Spends `cost` even if that leaves a debt: for work whose cost is known only afterwards.
    pub fn charge(&mut self, now_ms: Millis, rate: Rate, cost: u64) {
        self.spent_milli = self.spent_milli_at(now_ms, rate).saturating_add(cost.saturating_mul(1_000));
        self.counted_ms = self.counted_ms.max(now_ms);
    }

    /// Gives tokens back.
    pub fn refund(&mut self, tokens: u64) {
        self.spent_milli = self.spent_milli.saturating_sub(tokens.saturating_mul(1_000));
    }

    /// What the bucket holds: 0 while it is in debt.
    pub fn available(&self, now_ms: Millis, rate: Rate) -> u64 {
        rate.burst.saturating_sub(self.spent_milli_at(now_ms, rate).div_ceil(1_000))
    }

    fn spent_milli_at(&self, now_ms: Millis, rate: Rate) -> u64 {
        self.spent_milli.saturating_sub(now_ms.saturating_sub(self.counted_ms).saturating_mul(rate.per_s))
    }
}

/// A bucket that all of a process's threads spend from. Its clones share it, and it is no part of its owner's value.
#[derive(Clone, Debug, Default)]
pub struct SharedBucket(Arc<Mutex<Bucket>>);

impl PartialEq for SharedBucket {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for SharedBucket {}

/// How much one user may ask of a router.
#[derive(Clone, Copy, Debug)]
pub struct Allowance<'a> {
    pub per_s: NonZeroU32,
    pub bucket: &'a SharedBucket,
}

impl Allowance<'_> {
    /// Spends `cost`, and returns how long to wait until all earlier spending is paid for. It spends nothing if that is over `most_ms`.
    pub fn book(&self, now_ms: Millis, cost: u64, most_ms: Millis) -> Option<Millis> {
        let (per_s, mut bucket) =
            (self.per_s.get().into(), self.bucket.0.lock().unwrap_or_else(PoisonError::into_inner));
        // What is due between two ticks may go at once.
        let wait_ms = (bucket.spent_milli_at(now_ms, Rate { per_s, burst: 0 }) / per_s)
            .saturating_sub(crate::machine::TICK_MS);
        (wait_ms <= most_ms).then(|| {
            bucket.charge(now_ms, Rate { per_s, burst: 0 }, cost);
            wait_ms
        })
    }
}

/// What sets a user's commands apart from others'.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms<'a> {
    pub is_background: bool,
    pub allowance: Option<Allowance<'a>>,
}

/// Waits that double from `first_ms` up to `most_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    pub first_ms: Millis,
    pub most_ms: Millis,
}

impl Backoff {
    /// How long to wait when `failures` earlier waits have not helped.
    pub fn wait_ms(self, failures: u32) -> Millis {
        self.first_ms.saturating_mul(2u64.saturating_pow(failures)).min(self.most_ms)
    }
}

/// How far apart to start the rounds of some work whose every round has a fixed cost, such as a wake-up or a sync.
///
/// The gap follows the number of sources that a round served. A longer gap makes that number grow only if they do not
/// wait for each other's answers, so the gap holds under such load and ends with it.
#[derive(Clone, Copy, Debug)]
pub struct Gathering {
    /// As many as one request can involve, so that a lone client never waits.
    pub free_sources: u32,
    pub gap_per_source: Duration,
    pub most_gap: Duration,
}

impl Gathering {
    /// The next gap, after a round that served `sources` and followed a gap of `last`. It is a moving average.
    pub fn gap(self, last: Duration, sources: u32) -> Duration {
        let wanted = self.gap_per_source * sources.saturating_sub(self.free_sources);
        (3 * last + wanted.min(self.most_gap)) / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_sources_and_ends_with_them() {
        let us = Duration::from_micros;
        let rule = Gathering { free_sources: 3, gap_per_source: us(100), most_gap: us(1_000) };
        let after = |gap, sources| (0..100).fold(us(gap), |gap, _| rule.gap(gap, sources)).as_micros();
        assert_eq!([after(1_000, 8), after(1_000, 449), after(1_000, 3)], [500, 1_000, 0]);
    }

    const RATE: Rate = Rate { per_s: 8, burst: 64 };

    #[test]
    fn a_bucket_gives_its_burst_and_then_its_rate() {
        let mut bucket = Bucket::default();
        let mut drain = |now_ms| std::iter::from_fn(|| bucket.take(now_ms, RATE, 1).then_some(())).count();
        assert_eq!([drain(0), drain(124), drain(125), drain(1_125), drain(3_600_000)], [64, 0, 1, 8, 64]);
    }

    #[test]
    fn a_debt_is_repaid_by_time_or_by_a_refund() {
        let mut bucket = Bucket::default();
        bucket.charge(0, RATE, 72);
        assert_eq!([bucket.available(1_000, RATE), bucket.available(2_000, RATE)], [0, 8]);
        bucket.refund(10);
        assert_eq!(bucket.available(0, RATE), 2);
    }

    #[test]
    fn waits_double_up_to_their_ceiling() {
        let backoff = Backoff { first_ms: 50, most_ms: 300 };
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|failures| backoff.wait_ms(failures)),
            [50, 100, 200, 300, 300]
        );
    }
}
