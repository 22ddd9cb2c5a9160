//! Rates from the nodes' counters, and their recent history.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use countersign_types::Millis;
use countersign_types::wire::health::NodeStats;
use serde::Serialize;

use super::limits::{CURRENT_FOR, HISTORY_READINGS, RATE_READINGS};
use super::log::Log;
use super::reading::{Reading, is_heard};
use super::repair::{Forecaster, Repair, Work};

/// Each is per second. They are floats because a node's counters are its own word, and may be any size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Rates {
    pub reads: f64,
    pub writes: f64,
    pub refused: f64,
    pub copied_bytes: f64,
    /// Divided by `writes`, this is the mean time to commit.
    pub commit_ms: f64,
}

impl Rates {
    /// It goes by the node's clock, since a heartbeat may have waited at a paused approver. A counter that has fallen
    /// was reset by a restart, and counts as no activity.
    fn between(old: &NodeStats, new: &NodeStats) -> Option<Self> {
        let seconds = new.counted_at_ms.checked_sub(old.counted_at_ms).filter(|&ms| ms > 0)? as f64 / 1000.0;
        let rate =
            |counter: fn(&NodeStats) -> u64| counter(new).saturating_sub(counter(old)) as f64 / seconds;
        Some(Self {
            reads: rate(|stats| stats.reads),
            writes: rate(|stats| stats.writes),
            refused: rate(|stats| stats.refused),
            copied_bytes: rate(|stats| stats.copied_bytes),
            commit_ms: rate(|stats| stats.commit_ms),
        })
    }

    fn plus(self, other: &Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            writes: self.writes + other.writes,
            refused: self.refused + other.refused,
            copied_bytes: self.copied_bytes + other.copied_bytes,
            commit_ms: self.commit_ms + other.commit_ms,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    time_ms: Millis,
    under_replicated: u64,
    #[serde(flatten)]
    rates: Rates,
}

#[derive(Default)]
pub struct Trend {
    window: VecDeque<(Instant, BTreeMap<String, NodeStats>)>,
    forecaster: Forecaster,
    /// For the nodes that were heard at both ends of the window.
    pub by_node: BTreeMap<String, Rates>,
    pub history: VecDeque<Point>,
    pub repair: Repair,
}

impl Trend {
    pub fn note(&mut self, reading: &Reading, log: &Log) {
        let Reading { asked: now, time_ms, overview, .. } = reading;
        // A mean over a stretch in which nothing was known is no present rate.
        if self.window.back().is_some_and(|(then, _)| *now - *then > CURRENT_FOR) {
            self.window.clear();
        }
        let heard = overview.nodes.iter().filter(|node| is_heard(node));
        let counters: BTreeMap<_, _> = heard.map(|node| (node.name.clone(), node.stats.clone())).collect();
        let rates = |(name, new): (&String, _)| {
            let (_, earlier) = self.window.front()?;
            Some((name.clone(), Rates::between(earlier.get(name)?, new)?))
        };
        self.by_node = counters.iter().filter_map(rates).collect();
        let rates = self.by_node.values().fold(Rates::default(), Rates::plus);
        if !self.by_node.is_empty() {
            let point = Point { time_ms: *time_ms, under_replicated: overview.under_replicated, rates };
            push_bounded(&mut self.history, point, HISTORY_READINGS);
        }
        push_bounded(&mut self.window, (*now, counters), RATE_READINGS);
        self.repair = self
            .forecaster
            .note(*now, Work::of(reading, &self.by_node, log.busiest_share(overview.log_height)));
    }
}

pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    queue.push_back(item);
    queue.drain(..queue.len().saturating_sub(most));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_gives_no_rate_and_a_lie_no_overflow() {
        let stats = |reads, counted_at_ms| NodeStats { reads, counted_at_ms, ..NodeStats::default() };
        assert_eq!(Rates::between(&stats(100, 0), &stats(500, 4_000)).unwrap().reads, 100.0);
        assert_eq!(Rates::between(&stats(500, 0), &stats(3, 4_000)).unwrap().reads, 0.0);
        assert_eq!(Rates::between(&stats(500, 7), &stats(500, 7)), None, "one heartbeat, seen twice");
        let lie = Rates::between(&stats(0, 0), &stats(u64::MAX, 1)).unwrap();
        assert!(lie.plus(&lie).reads.is_finite());
    }
}
