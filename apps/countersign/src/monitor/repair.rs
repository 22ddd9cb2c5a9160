//! How far a repair or a drain has come, and how long it will take if that can be told.
//!
//! Each destination pulls at its own pace, so the work ends when the busiest is done. The time left is that node's
//! bytes, at the pace of a typical destination. It is shown once successive readings agree on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use countersign_types::status::NodeState;
use serde::Serialize;

use super::limits::{AGREEING_FORECASTS, FORECAST_SLACK, FORECAST_SLACK_SHARE, PACE_READINGS, STALLED_AFTER};
use super::reading::Reading;
use super::trend::{Rates, push_bounded};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    #[default]
    Idle,
    /// Copies are missing, and no move has been approved.
    Waiting,
    /// The same, because operators have put the silent nodes under a hold.
    Held,
    /// Some of it cannot go on as things stand, or none could begin if it were needed.
    Blocked,
    Stalled,
    Copying,
    /// Copies that are behind fetch what they lack, which takes no move.
    Recovering,
    /// No copy is missing, and how many more moves will follow is not known.
    Balancing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Repair {
    pub stage: Stage,
    ranges_left: u64,
    /// Since there was last nothing to do.
    moves_done: u64,
    bytes_done: f64,
    bytes_left: f64,
    bytes_per_s: f64,
    pub seconds_left: Option<u64>,
    /// Until the first silent node can be declared dead.
    seconds_to_death: Option<u64>,
}

/// What one reading says of the work.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// Ranges that lack a copy, or have one on a draining node.
    ranges_due: u64,
    moves_open: u64,
    moves_done: u64,
    /// For the open moves only.
    bytes_to_copy: u64,
    bytes_per_s: f64,
    /// The median among the nodes that are taking copies in.
    node_bytes_per_s: f64,
    /// The part of the work that falls to the busiest destination.
    busiest_share: f64,
    live_nodes: u64,
    is_blocked: bool,
    is_held: bool,
    death_in: Option<Duration>,
}

impl Work {
    /// `busiest_share` is `None` if the console has yet to check the log that far.
    pub fn of(reading: &Reading, rates: &BTreeMap<String, Rates>, busiest_share: Option<f64>) -> Self {
        let Reading { overview, dead_after_ms, holds, .. } = reading;
        let mut paces: Vec<_> =
            rates.values().map(|rates| rates.copied_bytes).filter(|&pace| pace > 0.0).collect();
        paces.sort_by(f64::total_cmp);
        let holders =
            |state| overview.nodes.iter().filter(move |node| node.state == state && node.copies > 0);
        let draining = holders(NodeState::Draining).map(|node| u64::from(node.copies)).sum();
        let ranges_due = overview.under_replicated.max(draining);
        let silences = holders(NodeState::Suspect)
            .filter(|node| !holds.contains_key(&node.name))
            .map(|node| node.silent_ms);
        Self {
            ranges_due,
            moves_open: overview.moves_open,
            moves_done: overview.moves_done,
            bytes_to_copy: overview.bytes_to_copy,
            bytes_per_s: paces.iter().fold(0.0, |sum, pace| sum + pace),
            node_bytes_per_s: paces.get(paces.len() / 2).copied().unwrap_or(0.0),
            busiest_share: busiest_share.unwrap_or(1.0 / paces.len().max(1) as f64),
            live_nodes: rates.len() as u64,
            is_blocked: overview.without_majority > 0 || !reading.obstacles().is_empty(),
            is_held: !holds.is_empty(),
            death_in: silences.max().map(|ms| Duration::from_millis(dead_after_ms.saturating_sub(ms))),
        }
    }

    /// Whether the present copying is a fair sample of the rest. A silent node's ranges cannot start until it is dead,
    /// and a few open moves say nothing of how many more will be spread over the nodes.
    fn is_in_full_swing(&self) -> bool {
        self.death_in.is_none() && !self.is_held && self.moves_open >= self.ranges_due.min(self.live_nodes)
    }

    /// Ranges whose moves are not open yet are taken to be like those whose moves are.
    fn bytes_left(&self) -> f64 {
        self.bytes_to_copy as f64 * (self.ranges_due as f64 / self.moves_open.max(1) as f64).max(1.0)
    }
}

/// Copying may come in bursts, so once there are enough readings their mean takes the latest one's place.
#[derive(Default)]
struct Pace(VecDeque<f64>);

impl Pace {
    fn note(&mut self, goes_on: bool, latest: f64) -> f64 {
        if !goes_on {
            self.0.clear();
        }
        if latest > 0.0 || !self.0.is_empty() {
            push_bounded(&mut self.0, latest, PACE_READINGS);
        }
        match self.0.len() {
            PACE_READINGS => self.0.iter().sum::<f64>() / PACE_READINGS as f64,
            _ => latest,
        }
    }
}

/// Follows one stretch of work, from when there was last nothing to do.
#[derive(Default)]
pub struct Forecaster {
    moves_at_start: Option<u64>,
    most_bytes_left: f64,
    /// Of a typical destination, and of all together.
    node_pace: Pace,
    total_pace: Pace,
    /// Recent forecasts: when each was made, and the seconds that it gave.
    forecasts: VecDeque<(Instant, f64)>,
    /// The last that the others agreed with. It stands for a moment, so that one odd reading does not blank it.
    agreed: Option<(Instant, f64)>,
    /// The count of finished moves, and when that or any byte last moved.
    progress: Option<(u64, Instant)>,
}

impl Forecaster {
    pub fn note(&mut self, now: Instant, work: Work) -> Repair {
        let (ranges_left, bytes_left) = (work.ranges_due.max(work.moves_open), work.bytes_left());
        if ranges_left == 0 || (work.is_blocked && work.ranges_due == 0) {
            *self = Self::default();
            let stage = if work.is_blocked { Stage::Blocked } else { Stage::Idle };
            return Repair { stage, ..Repair::default() };
        }
        let stage = self.stage(now, &work);
        self.most_bytes_left = self.most_bytes_left.max(bytes_left);
        let is_steady = stage == Stage::Copying && work.is_in_full_swing();
        let seconds = bytes_left * work.busiest_share / self.node_pace.note(is_steady, work.node_bytes_per_s);
        let seconds_left = if is_steady && seconds.is_normal() {
            self.confirm(now, seconds)
        } else {
            self.forecasts.clear();
            self.agreed = None;
            None
        };
        Repair {
            stage,
            ranges_left,
            moves_done: work.moves_done.saturating_sub(*self.moves_at_start.get_or_insert(work.moves_done)),
            bytes_done: self.most_bytes_left - bytes_left,
            bytes_left,
            bytes_per_s: self.total_pace.note(stage == Stage::Copying, work.bytes_per_s),
            seconds_left,
            seconds_to_death: work.death_in.map(|wait| wait.as_secs()).filter(|&seconds| seconds > 0),
        }
    }

    fn stage(&mut self, now: Instant, work: &Work) -> Stage {
        let is_still = work.bytes_per_s == 0.0;
        let unchanged =
            self.progress.filter(|&(done, _)| done == work.moves_done && is_still && work.moves_open > 0);
        let (_, since) = *self.progress.insert(unchanged.unwrap_or((work.moves_done, now)));
        match work {
            Work { is_blocked: true, .. } => Stage::Blocked,
            Work { is_held: true, moves_open: 0, death_in: None, .. } => Stage::Held,
            Work { moves_open: 0, death_in, .. } if is_still || death_in.is_some() => Stage::Waiting,
            Work { moves_open: 0, .. } => Stage::Recovering,
            _ if now - since >= STALLED_AFTER => Stage::Stalled,
            Work { ranges_due: 0, .. } => Stage::Balancing,
            _ => Stage::Copying,
        }
    }

    fn confirm(&mut self, now: Instant, seconds: f64) -> Option<u64> {
        push_bounded(&mut self.forecasts, (now, seconds), AGREEING_FORECASTS);

        let slack = FORECAST_SLACK.as_secs_f64() + FORECAST_SLACK_SHARE * seconds;
        let agrees =
            |&(made, gave): &(Instant, f64)| (gave - (now - made).as_secs_f64() - seconds).abs() <= slack;
        if self.forecasts.len() == AGREEING_FORECASTS && self.forecasts.iter().all(agrees) {
            self.agreed = Some((now, seconds));
        }
        let (made, gave) = self.agreed.filter(|&(made, _)| now - made < FORECAST_SLACK)?;
        Some((gave - (now - made).as_secs_f64()).max(1.0).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight destinations, equally busy, that take 100 bytes a second between them.
    fn copying(bytes_to_copy: u64) -> Work {
        Work {
            ranges_due: 100,
            moves_open: 100,
            bytes_to_copy,
            bytes_per_s: 100.0,
            node_bytes_per_s: 12.5,
            busiest_share: 0.125,
            ..Work::default()
        }
    }

    /// One reading a second.
    fn follow(readings: impl IntoIterator<Item = Work>) -> Vec<Repair> {
        let (mut forecaster, start) = (Forecaster::default(), Instant::now());
        let timed = readings.into_iter().zip((0..).map(|second| start + Duration::from_secs(second)));
        timed.map(|(work, now)| forecaster.note(now, work)).collect()
    }

    #[test]
    fn time_left_goes_by_bytes_although_no_move_has_finished() {
        let repairs = follow((0..30).map(|second| copying(3_500 - 100 * second)));
        let (early, later) = repairs.split_at(AGREEING_FORECASTS - 1);
        assert!(early.iter().all(|repair| repair.seconds_left.is_none()));
        for (second, repair) in (early.len() as u64..).zip(later) {
            assert_eq!((repair.seconds_left, repair.moves_done), (Some(35 - second), 0));
        }
    }

    #[test]
    fn a_slow_start_gives_no_wild_forecast() {
        let paces = [0.001, 0.05, 4.0].into_iter().chain([12.5; 25]).zip(0..);
        let forecasts: Vec<_> =
            follow(paces.map(|(node_bytes_per_s, s)| Work { node_bytes_per_s, ..copying(3_500 - 100 * s) }))
                .iter()
                .filter_map(|repair| repair.seconds_left)
                .collect();
        assert!(forecasts.len() > 20 && forecasts.iter().all(|&seconds| seconds < 60), "{forecasts:?}");
    }

    #[test]
    fn copying_that_comes_in_bursts_has_a_time_left_in_the_pauses_too() {
        let pace = |second| if second % 6 < 3 { 25.0 } else { 0.0 };
        let repairs = follow((0..40).map(|s| Work { node_bytes_per_s: pace(s), ..copying(6_000 - 100 * s) }));
        for (second, repair) in (0..).zip(&repairs).skip(PACE_READINGS + AGREEING_FORECASTS) {
            assert_eq!(repair.seconds_left, Some(60 - second));
        }
    }

    #[test]
    fn the_tail_of_one_repair_sets_neither_the_pace_nor_the_spread_of_the_next() {
        let tail = Work { moves_open: 1, busiest_share: 1.0, live_nodes: 8, ..copying(35) };
        let waiting = Work { node_bytes_per_s: 2.0, death_in: Some(Duration::from_secs(1)), ..tail };
        let ramp =
            (0..25).map(|s| Work { node_bytes_per_s: 12.5, live_nodes: 8, ..copying(3_500 - 100 * s) });
        let repairs = follow([waiting; 20].into_iter().chain([tail; 4]).chain(ramp));
        let shown: Vec<_> = repairs.iter().filter_map(|repair| repair.seconds_left).collect();
        assert_eq!(shown, (11..=33).rev().collect::<Vec<_>>());
    }

    #[test]
    fn the_busiest_destination_decides_the_end() {
        let repairs = follow([Work { busiest_share: 0.25, ..copying(3_500) }; AGREEING_FORECASTS]);
        assert_eq!(repairs[AGREEING_FORECASTS - 1].seconds_left, Some(70));
    }

    #[test]
    fn one_odd_reading_neither_shows_nor_blanks_the_time_left() {
        let repairs = follow([3_500, 3_400, 3_300, 99_000, 3_100, 3_000, 2_900].map(copying));
        let shown: Vec<_> = repairs.iter().filter_map(|repair| repair.seconds_left).collect();
        assert_eq!(shown, [33, 32, 31, 30, 29]);
    }

    #[test]
    fn ranges_whose_moves_are_not_open_count_too() {
        assert_eq!(follow([Work { moves_open: 10, ..copying(50) }])[0].bytes_left, 500.0);
    }

    #[test]
    fn work_that_cannot_end_or_cannot_all_start_has_no_time_left() {
        let death_in = Some(Duration::from_secs(9));
        for (work, stage) in [
            (Work { is_blocked: true, ..copying(0) }, Stage::Blocked),
            (Work { death_in, ..copying(0) }, Stage::Copying),
            (Work { is_held: true, moves_open: 0, ..copying(0) }, Stage::Held),
            (Work { ranges_due: 0, ..copying(0) }, Stage::Balancing),
        ] {
            let repairs = follow((0..20).map(|second| Work { bytes_to_copy: 3_500 - 100 * second, ..work }));
            assert!(repairs.iter().all(|repair| repair.stage == stage && repair.seconds_left.is_none()));
        }
    }

    #[test]
    fn an_obstacle_shows_though_no_copy_is_missing() {
        assert_eq!(follow([Work { is_blocked: true, ..Work::default() }])[0].stage, Stage::Blocked);
    }

    #[test]
    fn copies_that_catch_up_are_not_taken_for_moves() {
        assert_eq!(follow([Work { moves_open: 0, ..copying(0) }])[0].stage, Stage::Recovering);
    }

    #[test]
    fn a_repair_that_stops_loses_its_forecast_and_says_so() {
        let stopped =
            std::iter::repeat_n(Work { bytes_per_s: 0.0, node_bytes_per_s: 0.0, ..copying(2_600) }, 30);
        let repairs = follow((0..10).map(|second| copying(3_500 - 100 * second)).chain(stopped));
        assert_eq!(repairs[9].seconds_left, Some(26));
        assert_eq!((repairs[39].stage, repairs[39].seconds_left), (Stage::Stalled, None));
    }

    #[test]
    fn each_repair_is_measured_from_its_own_start() {
        let at = |moves_done| Work { moves_done, ..copying(1) };
        let repairs = follow([at(70), at(80), Work::default(), at(110), at(111)]);
        assert_eq!(repairs.iter().map(|repair| repair.moves_done).collect::<Vec<_>>(), [0, 10, 0, 0, 1]);
    }
}
