//! Storms: stretches of time in which faults come at random, each followed by a calm.
//!
//! Faults that only cost time (`trouble`) come in any number. Those that lose data (`wounds`) are bounded as
//! the promise is: one failed copy per range. A voter that is silent for the charter's time is a failed copy
//! too, so while a disk is still recovering, storms are shorter than that.

mod alterations;
mod beside_a_liar;
mod dial;
mod forgetting;
mod isolation;
mod mix_ups;
mod outages;
mod sites;
mod slowness;
mod trouble;
mod wounds;

use std::collections::{BTreeMap, BTreeSet};

use countersign_memory::Image;
use countersign_types::ProcessId;
use countersign_types::order::Shape;
use countersign_types::report::Kind;
use rand::RngExt;

pub use self::alterations::is_marked;
pub use self::trouble::Trouble;
use self::wounds::Wound;
use crate::scenario::pick;
use crate::world::World;
use crate::{MS, Micros, Mode, SECOND, Verdict};

/// Long enough for every process to hear every other again, so that two storms' silences do not add up.
const LEAST_CALM: Micros = 800 * MS;
/// A silence starts up to one heartbeat before a storm and ends up to one after, by a clock that runs fast.
const SILENCE_MARGIN: Micros = 1_600 * MS;

/// What has been done to the cluster, as far as the checks and later faults need to know.
#[derive(Default)]
pub struct Harm {
    pub storming: bool,
    /// Whether any node has been out of reach for long enough to be declared dead.
    pub deaths_possible: bool,
    /// Whether one has been cut off for that long while approvers still heard it.
    pub has_isolated: bool,
    /// That node, and until when others may miss it.
    isolated: Option<(ProcessId, Micros)>,
    /// Until when any node may be missed after a long storm.
    missed_until: Micros,
    /// Nodes that never return.
    pub lost: Vec<ProcessId>,
    /// The reports about disks that would be true.
    pub true_reports: BTreeSet<(Kind, ProcessId)>,
    /// Nodes that were told to shut down, and are restarted when their trouble ends.
    stopping: Vec<ProcessId>,
    /// A fault that takes time must not make a silence outlast this.
    storm_ends: Micros,
    wound: Option<Wound>,
    backups: BTreeMap<ProcessId, Vec<Image>>,
}

impl Harm {
    /// Some node is out of reach for long, until then.
    fn expect_deaths(&mut self, until: Micros) {
        (self.deaths_possible, self.missed_until) = (true, until.saturating_add(LEAST_CALM));
    }

    pub fn wounded(&self) -> Option<ProcessId> {
        self.wound.as_ref().map(|wound| wound.node)
    }
}

impl World<'_> {
    /// Whether some node may have missed one of these voters for the charter's time.
    pub fn may_miss_a_voter(&self, shape: &Shape) -> bool {
        let is_gone = |node| {
            self.harm.lost.contains(&node)
                || self.log.map.is_dead(node)
                || self.harm.isolated.is_some_and(|(isolated, until)| isolated == node && self.time < until)
        };
        self.time < self.harm.missed_until || shape.members().any(|seat| is_gone(seat.node))
    }

    pub fn weather_storms(&mut self) -> Verdict {
        for _ in 0..self.random.random_range(3..=6) {
            if self.mode == Mode::Disks && self.may_wound() && self.random.random() {
                self.hide_a_write()?;
            } else if self.mode == Mode::Proofs && self.may_wound() && self.random.random_ratio(2, 3) {
                self.outrun_a_leader()?;
            } else {
                self.storm()?;
            }
            self.end_trouble()?;
            self.alter_sometimes(None)?;
            let calm = LEAST_CALM + self.random.random_range(0..SECOND);
            self.run_for(calm)?;
            self.close_wound();
            self.close_episode();
        }
        Ok(())
    }

    fn storm(&mut self) -> Verdict {
        let dead_after = self.scenario.dead_after();
        let is_plain = self.mode == Mode::Outages;
        let may_last = (self.harm.wound.is_none() || self.mode == Mode::Disks) && !self.soundness.is_open();
        let long = may_last && self.random.random_ratio(if is_plain { 3 } else { 1 }, 4);
        let duration = if long {
            self.random.random_range(dead_after..3 * dead_after)
        } else {
            dead_after - SILENCE_MARGIN
        };
        let (end, longest_gap) = (self.time + duration, duration / pick(&mut self.random, &[1, 3, 10]));
        let mut wound_due = !long && !is_plain && self.may_wound() && self.random.random_ratio(5, 6);
        if long {
            self.harm.expect_deaths(end);
        }
        (self.harm.storming, self.harm.storm_ends) = (true, end);
        self.note(if long { "storms, long" } else { "storms, short" }, format_args!("{} ms", duration / MS));
        while self.time < end {
            if !is_plain && self.random.random_ratio(1, 3) {
                self.decide();
            }
            self.take_backup();
            let gap = self.random.random_range(0..longest_gap).min(end - self.time);
            let victim = self.await_victim(gap)?;
            // An alteration may follow a wound, but no wound an alteration.
            if !long && !wound_due {
                self.alter_sometimes(victim)?;
            }
            if wound_due && (self.random.random() || self.time + longest_gap / 2 >= end) {
                wound_due = false;
                self.wound(victim)?;
            } else if self.time < end {
                self.trouble(victim)?;
            }
        }
        Ok(())
    }

    /// A step of a move or an election lasts milliseconds, and chance alone would seldom strike within one.
    /// So half of the faults lie in wait for such a step, and fall on the node that took it.
    fn await_victim(&mut self, gap: Micros) -> Verdict<Option<ProcessId>> {
        let ambush: bool = self.random.random();
        let (steps, end) = (self.ranges.delicate_steps + self.random.random_range(1..6), self.time + gap);
        if !self.run_until(gap, |world| ambush && world.ranges.delicate_steps >= steps)? {
            return Ok(None);
        }
        let victim = self.ranges.last_delicate;
        let delay = self.random.random_range(0..2 * self.scenario.latency).min(end - self.time);
        self.run_for(delay).map(|()| victim)
    }
}
