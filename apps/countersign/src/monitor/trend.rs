//! Rates from the nodes' counters, their recent history, and how far a repair has come.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use countersign_types::Millis;
use countersign_types::wire::health::NodeStats;
use serde::Serialize;

use super::health::Reading;

/// Counters arrive with heartbeats, so over a shorter window a steady rate would seem to swing.
const WINDOW_READINGS: usize = 4;
const HISTORY_READINGS: usize = 300;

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Repair {
    /// Moves finished since there was last nothing to do.
    done: u64,
    left: u64,
    seconds_left: Option<u64>,
}

#[derive(Default)]
pub struct Trend {
    window: VecDeque<(Instant, BTreeMap<String, NodeStats>)>,
    moves_when_idle: Option<u64>,
    pub by_node: BTreeMap<String, Rates>,
    pub history: VecDeque<Point>,
    pub repair: Repair,
}

impl Trend {
    pub fn note(&mut self, now: Instant, Reading { time_ms, overview, .. }: &Reading) {
        // An approver that has just started has no counters yet, and a rate from zero would be a false spike.
        let heard = overview.nodes.iter().filter(|node| node.stats.copies > 0);
        let counters = heard.map(|node| (node.name.clone(), node.stats.clone()));
        let counters: BTreeMap<_, _> = counters.collect();
        if let Some((then, earlier)) = self.window.front() {
            let seconds = (now - *then).as_secs_f64();
            let rates = |(name, new): (&String, _)| {
                Some((name.clone(), Rates::between(earlier.get(name)?, new, seconds)))
            };
            self.by_node = counters.iter().filter_map(rates).collect();
            let rates = self.by_node.values().fold(Rates::default(), Rates::plus);
            let point = Point { time_ms: *time_ms, under_replicated: overview.under_replicated, rates };
            push_bounded(&mut self.history, point, HISTORY_READINGS);
        }
        push_bounded(&mut self.window, (now, counters), WINDOW_READINGS);
        self.note_moves(
            overview.under_replicated.max(overview.moves_open),
            overview.moves_done,
            overview.moves_per_minute,
        );
    }

    fn note_moves(&mut self, left: u64, moves_done: u64, moves_per_minute: u64) {
        if left == 0 {
            self.moves_when_idle = None;
        }
        let done = moves_done.saturating_sub(*self.moves_when_idle.get_or_insert(moves_done));
        self.repair =
            Repair { done, left, seconds_left: left.saturating_mul(60).checked_div(moves_per_minute) };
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

    #[test]
    fn each_repair_is_measured_from_its_own_start() {
        let mut trend = Trend::default();
        trend.note_moves(0, 70, 0);
        trend.note_moves(40, 70, 0);
        assert_eq!(trend.repair, Repair { done: 0, left: 40, seconds_left: None });
        trend.note_moves(30, 80, 60);
        assert_eq!(trend.repair, Repair { done: 10, left: 30, seconds_left: Some(30) });
        trend.note_moves(0, 110, 60);
        trend.note_moves(5, 111, 60);
        assert_eq!(trend.repair.done, 1);
    }
}
