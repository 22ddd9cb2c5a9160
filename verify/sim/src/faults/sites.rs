//! Three sites, of which one at a time is lost. No operator helps, and in some seeds the coordinator lies.
//!
//! Every range must serve within 2 s, no node of the site may be declared dead, and no copy may leave it.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::order::{Cause, Order, Task};
use countersign_types::{Charter, ProcessId, Role};
use rand::RngExt;

use super::outages::{FAILOVER, HEARD_WITHIN};
use crate::scenario::{CELL_SIZE, Scenario, pick};
use crate::world::World;
use crate::{Micros, Mode, Random, SECOND, Verdict};

const SITES: [&str; 3] = ["east", "west", "north"];
/// A stalled node is skipped for ten times the charter's time, and the moves home come after that.
const SPREAD_WITHIN: Micros = 120 * SECOND;
/// Until approvers have missed a node's heartbeats and said so, an honest coordinator may go on balancing.
const SUSPECTED_WITHIN: Micros = 2 * SECOND;

/// The first site has two approvers, so its loss stops the log too. Routers stand outside, with their clients.
fn give_sites(charter: &mut Charter) {
    for role in [Role::Node, Role::Approver, Role::Coordinator] {
        for (id, site) in Vec::from_iter(charter.with_role(role)).into_iter().zip(SITES.iter().cycle()) {
            charter.members[usize::from(id.0)].rack = format!("rack{}", id.0);
            charter.set_site(id, Some(site));
        }
    }
}

impl Scenario {
    /// Half of the clusters are founded with sites, and the others adopt them.
    pub fn draw_for_sites(random: &mut Random, feeders: usize, in_cells: bool) -> Self {
        let mut scenario = loop {
            let scenario = Self::draw(random, feeders, in_cells);
            if scenario.with_role(Role::Node).len() >= 6 {
                break scenario;
            }
        };
        let liar = scenario.lying_coordinator;
        scenario.keep_only_outages(random);
        scenario.lying_coordinator = liar;
        if random.random() {
            let charter = &mut Arc::make_mut(&mut scenario.genesis).charter;
            give_sites(charter);
            charter.deal_cells(CELL_SIZE);
            scenario.identities.iter_mut().for_each(|it| it.cluster = scenario.genesis.cluster());
        }
        scenario
    }
}

impl World<'_> {
    pub fn lose_sites(&mut self) -> Verdict {
        // Between the losses of sites, the faults and the checks are those of plain outages.
        self.mode = Mode::Outages;
        if self.log.map.charter().sites.is_empty() {
            let mut charter = self.next_charter();
            give_sites(&mut charter);
            self.note("operator: sites", format_args!(""));
            self.operator.begin_decision();
            self.submit_charter(charter);
        }
        for _ in 0..self.random.random_range(2..=3) {
            self.storm()?;
            self.end_trouble()?;
            self.run_for(HEARD_WITHIN)?;
            self.lose_a_site()?;
        }
        Ok(())
    }

    /// Waits until every range is spread and at rest. Ranges that keep splitting may never all rest at once, so each is timed
    /// by itself. Once they have grown for all that time, it is enough that all are spread and none is late.
    fn await_spread(&mut self) -> Verdict {
        let (began, mut grew_at) = (self.time, self.time);
        let mut restless_since = BTreeMap::from_iter(self.log.map.ranges().map(|range| (range, Some(began))));
        loop {
            let (map, now, is_idle) = (&self.log.map, self.time, self.operator.is_idle());
            if map.ranges().any(|range| !restless_since.contains_key(&range)) {
                grew_at = now;
            }
            let since = |range| {
                let rests = is_idle && !map.depends_on_a_site(range) && map.due(range).is_none();
                let rests = rests && map.order(range).is_none() && !map.waits_for_dial(range);
                (range, (!rests).then(|| restless_since.get(&range).copied().flatten().unwrap_or(now)))
            };
            restless_since = map.ranges().map(since).collect();
            let Some((since, range)) =
                restless_since.iter().filter_map(|(id, since)| since.zip(Some(id))).min()
            else {
                return Ok(());
            };
            ensure!(
                now < since + SPREAD_WITHIN,
                "range {range} does not spread over the sites, or come to rest"
            );
            ensure!(now < grew_at + SPREAD_WITHIN, "ranges keep moving, although none splits");
            let is_spread = is_idle && map.ranges().all(|range| !map.depends_on_a_site(range));
            if is_spread && now >= began + 2 * SPREAD_WITHIN {
                self.note("sites lost while ranges grow", format_args!(""));
                return Ok(());
            }
            let (height, left) = (map.height(), since.min(grew_at) + SPREAD_WITHIN - now);
            self.run_until(left, |world| {
                (world.log.map.height(), world.operator.is_idle()) != (height, is_idle)
            })?;
        }
    }

    fn lose_a_site(&mut self) -> Verdict {
        self.await_spread()?;
        self.await_whole(false)?;
        let name = pick(&mut self.random, &SITES);
        let site: Vec<ProcessId> = self.log.map.charter().sites[name].iter().copied().collect();
        let how =
            pick(&mut self.random, &["sites lost: crash", "sites lost: power loss", "sites lost: partition"]);
        self.note(how, format_args!("{name}"));
        self.harm.expect_deaths(Micros::MAX);
        match how {
            "sites lost: partition" => self.network.cut(&site, &self.everyone(), true, true),
            _ => site.iter().try_for_each(|&id| self.stop(id, how.ends_with("crash")))?,
        }
        self.transfers.note_failure();
        let suspected_by = self.time + SUSPECTED_WITHIN;
        if let Some(lack) = self.probe(|_| true, FAILOVER)? {
            return Err(format!("W1: 2 s after the site {name} was lost, {lack}"));
        }
        let stay = self.random.random_range(0..4 * self.scenario.dead_after());
        let unaware = stay.min(suspected_by.saturating_sub(self.time));
        self.run_for(unaware)?;
        // A range that has split goes on to its own window, as a balance move does.
        let is_optional =
            |order: &&Order| matches!(order.task, Task::Move { cause: Cause::Balance | Cause::Stray, .. });
        let leaves_one = |order: &&Order| {
            self.log.map.voters(order.range).iter().filter(|seat| site.contains(&seat.node)).count() > 1
        };
        let unwitting = Vec::from_iter(self.log.map.orders().filter(is_optional).filter(leaves_one).cloned());
        self.run_for(stay - unaware)?;
        let map = &self.log.map;
        let dead = site.iter().find(|&&node| map.is_dead(node) && map.copies_on(node) > 0);
        ensure!(dead.is_none(), "R9: {dead:?} of the lost site is declared dead");
        let leaves = |task: &Task| match task {
            Task::Move { add: Some(to), remove: Some(from), .. } => {
                site.contains(&from.node) && !site.contains(&to.node)
            }
            _ => false,
        };
        let leaving = map.orders().find(|order| leaves(&order.task) && !unwitting.contains(order));
        ensure!(leaving.is_none(), "R5: a copy is leaving the lost site: {leaving:?}");
        self.end_trouble()?;
        self.harm.expect_deaths(self.time);
        self.run_for(HEARD_WITHIN)
    }
}
