//! Judges from a router's counts whether its clients are being kept waiting.

use std::collections::VecDeque;

use countersign_resp::{Phases, Tally};
use countersign_types::Millis;
use countersign_types::spent::Phase;
use countersign_types::wire::waits::{BOUNDS_MS, BUCKETS, Delay, Kind, SLOW_MS, Waits, bucket_of};

use crate::limits::{DELAYED_MS, DELAYED_SECONDS, JUDGED_SECONDS};

/// The totals at the end of each of the last seconds, oldest first.
#[derive(Default)]
pub struct Delays {
    seconds: VecDeque<Tally>,
    noted_ms: Millis,
}

const JUDGED: [usize; 2] = [Kind::Read as usize, Kind::Write as usize];

impl Delays {
    pub fn review(&mut self, tally: &Tally, now_ms: Millis) -> Waits {
        if now_ms >= self.noted_ms + 1_000 {
            self.noted_ms = now_ms;
            self.seconds.push_back(tally.clone());
            self.seconds.drain(..self.seconds.len().saturating_sub(JUDGED_SECONDS + 1));
        }
        Waits { histograms: tally.replies, slow_ms: spent_over(tally, SLOW_MS), delay: self.delay() }
    }

    /// A failover or one slow listing is over too soon to count.
    fn delay(&self) -> Option<Delay> {
        let seconds = || self.seconds.iter().zip(self.seconds.iter().skip(1));
        let is_lasting = |&bound_ms: &u16| {
            let has_many = |(before, after): &(&Tally, &Tally)| {
                let count = |first| replies_from(after, first) - replies_from(before, first);
                100 * count(bucket_of(bound_ms) + 1) > count(0)
            };
            seconds().filter(has_many).count() >= DELAYED_SECONDS
        };
        let over_ms = BOUNDS_MS.into_iter().filter(|&ms| ms >= DELAYED_MS).take_while(is_lasting).last()?;
        let [before, after] =
            [self.seconds.front()?, self.seconds.back()?].map(|it| spent_over(it, DELAYED_MS));
        let phase =
            Phase::ALL.into_iter().rev().max_by_key(|&it| after[it as usize] - before[it as usize])?;
        Some(Delay { over_ms, phase })
    }
}

fn replies_from(tally: &Tally, bucket: usize) -> u64 {
    JUDGED.iter().flat_map(|&kind| &tally.replies[kind].counts[bucket..]).sum()
}

fn spent_over(tally: &Tally, bound_ms: u16) -> [Millis; Phase::ALL.len()] {
    let buckets = || JUDGED.iter().flat_map(|&kind| &tally.results[kind][bucket_of(bound_ms) + 1..BUCKETS]);
    Phase::ALL.map(|phase| buckets().map(|it: &Phases| it.ms[phase as usize]).sum())
}

#[test]
fn only_a_lasting_delay_of_the_foreground_counts() {
    let delay_after = |kind: Kind, slow: u64, seconds: &[bool]| {
        let (mut delays, mut tally, mut delay) = (Delays::default(), Tally::default(), None);
        for (second, &is_bad) in (1..).zip([false].iter().chain(seconds)) {
            tally.replies[Kind::Read as usize].counts[0] += 1_000;
            tally.replies[kind as usize].counts[bucket_of(731)] += slow * u64::from(is_bad);
            tally.results[kind as usize][bucket_of(731)].ms[Phase::Locks as usize] += 700;
            delay = delays.review(&tally, 1_000 * second).delay;
        }
        delay
    };
    assert_eq!(delay_after(Kind::Write, 11, &[true; 6]), Some(Delay { over_ms: 500, phase: Phase::Locks }));
    assert_eq!(delay_after(Kind::Write, 10, &[true; 20]), None);
    assert_eq!(delay_after(Kind::Write, 900, &[true; 5]), None);
    assert_eq!(delay_after(Kind::Background, 900, &[true; 20]), None);
    assert_eq!(delay_after(Kind::Write, 900, &[&[true; 20][..], &[false; 5]].concat()), None);
}
