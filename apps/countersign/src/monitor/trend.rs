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
    /// A counter that has fallen was reset by a restart, and counts as no activity.
    fn between(old: &NodeStats, new: &NodeStats, seconds: f64) -> Self {
        let rate =
            |counter: fn(&NodeStats) -> u64| counter(new).saturating_sub(counter(old)) as f64 / seconds;
        Self {
            reads: rate(|stats| stats.reads),
            writes: rate(|stats| stats.writes),
            refused: rate(|stats| stats.refused),
            copied_bytes: rate(|stats| stats.copied_bytes),
            commit_ms: rate(|stats| stats.commit_ms),
        }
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
            let (then, earlier) = self.window.front()?;
            Some((name.clone(), Rates::between(earlier.get(name)?, new, (*now - *then).as_secs_f64())))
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
        let stats = |reads| NodeStats { reads, ..NodeStats::default() };
        assert_eq!(Rates::between(&stats(100), &stats(500), 4.0).reads, 100.0);
        assert_eq!(Rates::between(&stats(500), &stats(3), 4.0).reads, 0.0);
        let lie = Rates::between(&stats(0), &stats(u64::MAX), 1.0);
        assert!(lie.plus(&lie).reads.is_finite());
    }
}
