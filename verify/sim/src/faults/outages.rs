//! Faults that destroy nothing, and no operator: the cluster must see to everything itself.
//!
//! | Promise | Check |
//! |---|---|
//! | W1 | The moment that `status` calls a range whole, a node is lost, and the range serves within 2 s |
//! | W2 | It does again when a second node restarts with a proof. Every range serves soon after a storm's end |
//! | W4 | With clients still writing, every range becomes whole again |

use std::collections::BTreeMap;

use countersign_node::Options;
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::{ProcessId, RangeId, Role};
use rand::RngExt;

use super::Trouble;
use crate::scenario::{Scenario, pick};
use crate::world::World;
use crate::{MS, Micros, Random, SECOND, Verdict};

pub(super) const FAILOVER: Micros = 2 * SECOND;
/// After a storm, the processes also have to find each other, and the log.
const BACK_WITHIN: Micros = 10 * SECOND;
const WHOLE_WITHIN: Micros = 120 * SECOND;
/// `status` can know of no fault that came after the last heartbeat, by a clock that runs slow.
pub(super) const HEARD_WITHIN: Micros = HEARTBEAT_MS * MS * 5 / 4;
/// A node that loses power has a proof only against voters that had failed this much earlier.
const SHUT_OUT_WITHIN: Micros = 3 * SECOND;
const LOOK_EVERY: Micros = 50 * MS;

impl Scenario {
    pub fn keep_only_outages(&mut self, random: &mut Random) {
        (self.troubles, self.alteration_percent, self.churns) = (Trouble::outages(random), 0, false);
        // A follower that is a moment behind needs the entries that a real node keeps for it.
        self.options.missed_bytes = Options::default().missed_bytes;
        (self.lying_coordinator, self.lying_approver) = (None, None);
    }
}

impl World<'_> {
    pub fn endure_outages(&mut self) -> Verdict {
        for _ in 0..self.random.random_range(2..=4) {
            if self.random.random_ratio(1, 4) {
                self.leave_voters_behind()?
            } else {
                self.storm()?
            }
            self.end_trouble()?;
            if self.random.random_ratio(1, 3) {
                self.expect_service_again()?;
            }
            self.run_for(HEARD_WITHIN)?;
            // The first loss may begin a repair, and the second then comes the moment that it has ended.
            for _ in 0..self.random.random_range(1..=2) {
                self.lose_a_node()?;
            }
        }
        Ok(())
    }

    /// One voter falls behind, and as it catches up, another is cut off from only some of the rest for long. Random
    /// faults seldom leave one link broken for that long.
    fn leave_voters_behind(&mut self) -> Verdict {
        let mut voters = self.any_voters();
        let (first, second) = (voters.remove(0), voters.remove(0));
        self.note("storms that leave voters behind", format_args!("{first:?}, then {second:?}"));
        self.harm.expect_deaths(Micros::MAX);
        self.silence(first)?;
        let lag = self.random.random_range(0..self.scenario.dead_after());
        self.run_for(lag)?;
        self.end_trouble()?;
        let head_start = self.random.random_range(0..SECOND);
        self.run_for(head_start)?;
        self.network.cut(&[second], &voters, true, true);
        if self.random.random() {
            // It then reaches the most voters, and still should not lead.
            self.network.cut(&[first], &self.scenario.with_role(Role::Router), true, true);
        }
        let dead_after = self.scenario.dead_after();
        let duration = self.random.random_range(dead_after..3 * dead_after);
        self.run_for(duration)?;
        self.harm.expect_deaths(self.time);
        Ok(())
    }

    fn expect_service_again(&mut self) -> Verdict {
        let deadline = self.time + BACK_WITHIN;
        while let Some(lack) = self.probe(|_| true, FAILOVER)? {
            ensure!(self.time < deadline, "W2: 10 s after every machine was back, {lack}");
        }
        self.note("service after a storm", format_args!(""));
        Ok(())
    }

    /// By the approvers' answers, which the command merges so that one alone decides nothing.
    fn ranges_called_whole(&self) -> Vec<RangeId> {
        let mut words = BTreeMap::<RangeId, usize>::new();
        let map = &self.log.map;
        for (_, status) in self.statuses().filter(|(_, it)| it.fresh && it.log_height == map.height()) {
            let whole = map.ranges().filter(|&range| status.at_risk.iter().all(|it| it.range != range));
            whole.for_each(|range| *words.entry(range).or_default() += 1);
        }
        words.into_iter().filter(|&(_, approvers)| approvers >= 3).map(|(range, _)| range).collect()
    }

    pub(super) fn await_whole(&mut self, is_any_enough: bool) -> Verdict<Vec<RangeId>> {
        let deadline = self.time + WHOLE_WITHIN;
        loop {
            let whole = self.ranges_called_whole();
            if whole.len() == self.log.map.range_count() || (is_any_enough && !whole.is_empty()) {
                return Ok(whole);
            }
            let short = self.statuses().next().map(|(_, status)| status.at_risk);
            ensure!(self.time < deadline, "W4: under load, ranges do not become whole: {short:?}");
            self.run_for(LOOK_EVERY)?;
        }
    }

    fn lose_a_node(&mut self) -> Verdict {
        let is_any_enough = self.random.random_ratio(1, 4);
        let whole = self.await_whole(is_any_enough)?;
        let are_all_whole = whole.len() == self.log.map.range_count();
        let (node, failed_at) = (self.any_living_node(), self.time);
        self.harm.expect_deaths(Micros::MAX);
        self.silence(node)?;
        self.transfers.note_failure();
        if let Some(lack) = self.probe(|range| whole.contains(&range), FAILOVER)? {
            return Err(format!("W1: 2 s after a whole range lost node {}, {lack}", node.0));
        }
        self.note("losses of a whole range's copy", format_args!("{}", node.0));
        let mut is_for_good = false;
        if are_all_whole {
            let other = self.any_living_node();
            if other != node && self.random.random() {
                self.restart_beside(other, failed_at)?;
            }
            is_for_good = self.random.random() && self.can_lose(&[node]);
        }
        if is_for_good {
            self.lose(vec![node])?;
            self.run_for((failed_at + SHUT_OUT_WITHIN).saturating_sub(self.time))?;
        } else {
            let stay = self.random.random_range(0..2 * self.scenario.dead_after());
            self.run_for(stay)?;
        }
        self.end_trouble()?;
        self.harm.expect_deaths(self.time);
        self.run_for(HEARD_WITHIN)
    }

    fn restart_beside(&mut self, node: ProcessId, other_failed_at: Micros) -> Verdict {
        let what = match self.random.random_range(0..3) {
            0 => {
                self.stop_cleanly(node)?;
                "restarts beside a failed node: clean"
            }
            1 => {
                self.stop(node, true)?;
                "restarts beside a failed node: crash"
            }
            _ => {
                self.run_for((other_failed_at + SHUT_OUT_WITHIN).saturating_sub(self.time))?;
                self.stop(node, false)?;
                "restarts beside a failed node: power loss"
            }
        };
        self.note(what, format_args!("{}", node.0));
        self.start(node)?;
        self.probe(|_| true, FAILOVER)?.map_or(Ok(()), |lack| Err(format!("W2: {what}: 2 s later, {lack}")))
    }

    fn any_living_node(&mut self) -> ProcessId {
        let mut nodes = self.scenario.with_role(Role::Node);
        nodes.retain(|node| !self.harm.lost.contains(node));
        pick(&mut self.random, &nodes)
    }
}
