//! Counts every request by how long it took, and in which phases.

use std::sync::{Arc, Mutex};

use countersign_types::Millis;
use countersign_types::spent::{Phase, Spent};
use countersign_types::wire::waits::{BUCKETS, Histogram, Kind, bucket_of};

use super::lock;

/// Sums over some requests.
#[derive(Clone, Copy, Debug, Default)]
pub struct Phases {
    pub calls: u64,
    pub ms: [Millis; Phase::ALL.len()],
}

/// Both are by [`Kind`].
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Until each request's turn to be answered, which in a pipeline comes after those of all earlier ones.
    pub replies: [Histogram; Kind::ALL.len()],
    /// By the bucket of the time until its own result.
    pub results: [[Phases; BUCKETS]; Kind::ALL.len()],
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Counts {
    recent: Tally,
    published: Arc<Mutex<Tally>>,
}

impl Counts {
    #[inline]
    pub(crate) fn note_reply(&mut self, kind: Kind, took_ms: u16) {
        let histogram = &mut self.recent.replies[kind as usize];
        histogram.counts[bucket_of(took_ms)] += 1;
        histogram.sum_ms += Millis::from(took_ms);
    }

    #[inline]
    pub(crate) fn note_result(&mut self, kind: Kind, took_ms: u16, spent: &Spent) {
        let sums = &mut self.recent.results[kind as usize][bucket_of(took_ms)];
        sums.calls += 1;
        Phase::ALL.into_iter().for_each(|phase| sums.ms[phase as usize] += Millis::from(spent[phase]));
    }

    pub(super) fn publish(&mut self) {
        let (recent, mut total) = (std::mem::take(&mut self.recent), lock(&self.published));
        let add = |sums: &mut [u64], more: &[u64]| sums.iter_mut().zip(more).for_each(|(sum, it)| *sum += it);
        for (total, recent) in total.replies.iter_mut().zip(&recent.replies) {
            add(&mut total.counts, &recent.counts);
            total.sum_ms += recent.sum_ms;
        }
        for (total, recent) in total.results.iter_mut().flatten().zip(recent.results.iter().flatten()) {
            add(&mut total.ms, &recent.ms);
            total.calls += recent.calls;
        }
    }

    pub(crate) fn published(&self) -> Tally {
        lock(&self.published).clone()
    }
}
