//! `BUSIEST`. A quiet thread notes every request. A busy one draws a sample, in which each stands for those that were passed over.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use countersign_types::{Bytes, Millis};
use foldhash::HashMap;

use super::{Named, lock};
use crate::frame::Frame;
use crate::lanes::Entry;
use crate::limits::{BUSIEST_BYTES, BUSIEST_PERIOD_MS, BUSIEST_SAMPLES, BUSIEST_SHOWN, BUSIEST_TAGS};
use crate::user::User;

#[derive(Clone, Debug)]
struct Sample {
    user: Arc<User>,
    requests: u64,
    keys: u64,
    /// Some of its tags, and the requests that each stands for.
    tags: (Vec<Bytes>, u64),
}

/// The samples of the last two periods, each with when it began.
type Periods = [(Millis, Vec<Arc<[Sample]>>); 2];

#[derive(Clone, Debug)]
pub(crate) struct Busiest {
    /// Their tags are read only when they are published, so that a request allocates nothing.
    samples: Vec<(Sample, Named, Range<usize>)>,
    bytes: Vec<u8>,
    /// The requests to pass over before the next sample, and how many that is on average.
    skip: u32,
    gap: u32,
    dice: u32,
    shared: Arc<Mutex<Periods>>,
}

impl Default for Busiest {
    fn default() -> Self {
        let (samples, bytes) = (Vec::with_capacity(16 * BUSIEST_SAMPLES), Vec::with_capacity(BUSIEST_BYTES));
        Self { samples, bytes, skip: 0, gap: 0, dice: 0, shared: Arc::default() }
    }
}

impl Busiest {
    #[inline]
    pub(crate) fn note(&mut self, user: &Arc<User>, entry: &Entry) {
        match self.skip.checked_sub(1) {
            Some(skip) => self.skip = skip,
            None => self.sample(user, entry),
        }
    }

    #[cold]
    fn sample(&mut self, user: &Arc<User>, entry: &Entry) {
        let ((named, bytes, keys), requests) = (Named::of(entry), u64::from(self.gap) + 1);
        let sample =
            Sample { user: user.clone(), requests, keys: requests * u64::from(keys), tags: (Vec::new(), 0) };
        self.samples.push((sample, named, self.bytes.len()..self.bytes.len() + bytes.len()));
        self.bytes.extend_from_slice(bytes);
        if self.samples.len().is_multiple_of(BUSIEST_SAMPLES) || self.bytes.len() > BUSIEST_BYTES {
            self.gap = (2 * self.gap + 1).min(u16::MAX.into());
        }
        // A fixed gap could keep step with a client's pattern.
        self.skip = self.roll(2 * self.gap + 1);
    }

    fn roll(&mut self, sides: u32) -> u32 {
        self.dice = self.dice.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        ((u64::from(self.dice) * u64::from(sides)) >> u32::BITS) as u32
    }

    pub(super) fn publish(&mut self, now_ms: Millis) {
        if self.samples.len() < BUSIEST_SAMPLES / 4 && self.bytes.len() < BUSIEST_BYTES / 4 {
            self.gap /= 2;
            self.skip = self.skip.min(2 * self.gap);
        }
        let mut samples = std::mem::take(&mut self.samples);
        let lot = Arc::from_iter(samples.drain(..).map(|(sample, named, at)| {
            let tags = named.tags(&self.bytes[at]);
            let stride = tags.len().div_ceil(BUSIEST_TAGS).max(1);
            let chosen = tags.iter().skip(self.roll(stride as u32) as usize).step_by(stride).cloned();
            Sample { tags: (chosen.collect(), sample.requests * stride as u64), ..sample }
        }));
        self.samples = samples;
        self.bytes.clear();
        self.bytes.shrink_to(BUSIEST_BYTES);
        let mut periods = lock(&self.shared);
        if now_ms >= periods[1].0 + BUSIEST_PERIOD_MS {
            periods[0] = std::mem::replace(&mut periods[1], (now_ms, Vec::new()));
        }
        periods[1].1.extend(Some(lot).filter(|it: &Arc<[Sample]>| !it.is_empty()));
    }

    pub(super) fn tags(&self, viewer: &User, most: usize, now_ms: Millis) -> Frame {
        self.rank(viewer, most, now_ms, |sample, add| {
            sample.tags.0.iter().for_each(|tag| add(tag, [sample.tags.1]));
        })
    }

    pub(super) fn users(&self, viewer: &User, most: usize, now_ms: Millis) -> Frame {
        self.rank(viewer, most, now_ms, |sample, add| {
            add(sample.user.name.as_bytes(), [sample.keys, sample.requests])
        })
    }

    /// Rows of a name and its counts a second, by the first of those.
    fn rank<const N: usize>(
        &self,
        viewer: &User,
        most: usize,
        now_ms: Millis,
        count: impl for<'a> Fn(&'a Sample, &mut dyn FnMut(&'a [u8], [u64; N])),
    ) -> Frame {
        let periods = lock(&self.shared).clone();
        let mut sums = HashMap::<&[u8], [u64; N]>::default();
        let samples = periods.iter().flat_map(|(_, lots)| lots).flat_map(|lot| &lot[..]);
        for sample in samples.filter(|it| viewer.sees(&it.user)) {
            count(sample, &mut |name, counts| {
                sums.entry(name).or_insert([0; N]).iter_mut().zip(counts).for_each(|(sum, it)| *sum += it)
            });
        }
        let mut rows = Vec::from_iter(sums.into_iter().map(|(name, sums)| (std::cmp::Reverse(sums), name)));
        rows.sort_unstable();
        let span_ms = now_ms.saturating_sub(periods[0].0).max(1);
        let row = |(sums, name): (std::cmp::Reverse<[u64; N]>, _)| {
            let rates = sums.0.map(|sum| Frame::Integer((1_000 * sum).div_ceil(span_ms) as i64));
            Frame::Array([Frame::Bulk(Bytes::copy_from_slice(name))].into_iter().chain(rates).collect())
        };
        Frame::Array(rows.into_iter().take(most.min(BUSIEST_SHOWN)).map(row).collect())
    }
}
