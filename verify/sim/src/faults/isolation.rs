//! One node of a whole cluster becomes unreachable, one way or both, while it goes on running.
//!
//! A storm asks only for correctness. Here every range keeps a majority that routers can reach, so no request
//! may fail, leadership must leave the node and then stay where it is, and approvers must name the node.

use std::collections::BTreeMap;

use countersign_types::order::Shape;
use countersign_types::status::Status;
use countersign_types::wire::health::Isolation;
use countersign_types::wire::raft::Term;
use countersign_types::{ProcessId, RangeId, Role, Version};
use rand::RngExt;

use super::LEAST_CALM;
use crate::network::Network;
use crate::process::{Process, Program};
use crate::scenario::pick;
use crate::world::{Event, World};
use crate::{MS, Micros, SECOND, Verdict};

const FORGIVEN_WITHIN: Micros = 80 * SECOND;
/// A router finds out only by sending the node a request.
const NOTICED_WITHIN: Micros = 10 * SECOND;
const SETTLED_WITHIN: Micros = 5 * SECOND;
/// After a split or a move, a leader hands over when its own map shows that, and its successor has caught up.
const HANDED_OVER_WITHIN: Micros = SECOND;
/// The time after a change in which the rightful leader's copy may still be behind.
const CAUGHT_UP_WITHIN: Micros = 3 * SECOND;
/// A node averages its cost over this time, so a slow read from before the cut can put it on probation after it.
const SLOW_READ_COUNTS_FOR: Micros = 10 * SECOND;
/// Longer than a complaint lasts, with the probation after it.
const WATCHED_FOR: Micros = 9 * SECOND;
const LOOK_EVERY: Micros = 250 * MS;

/// A range's newest leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reign {
    term: Term,
    version: Version,
    leader: ProcessId,
}

/// What decides a range's leader: its version, and its voters that are on probation for their disks.
type Standing = (Option<Version>, Vec<ProcessId>);

/// Each range's standing when it was last looked at, until when its leader may change, and when the standing last did.
type Unsettled = BTreeMap<RangeId, (Standing, Micros, Micros)>;

impl World<'_> {
    pub fn isolate_a_node(&mut self) -> Verdict {
        self.outwait_storms()?;
        let first = self.reigns();
        let reigns = first.clone().into_iter().collect::<Vec<_>>();
        let (range, Reign { leader: node, .. }) = pick(&mut self.random, &reigns);
        let others = self.cut_off(node, range);
        (self.harm.has_isolated, self.harm.isolated) = (true, Some((node, Micros::MAX)));
        let lives: Vec<_> = self.processes.iter().map(|process| process.life).collect();
        for process in &mut self.processes {
            process.read_slowly_at.take_if(|at| *at + SLOW_READ_COUNTS_FOR < self.time);
        }
        self.resume_load();
        let has_routers = others.iter().any(|&id| self.process(id).role == Role::Router);
        if !has_routers || self.run_until(NOTICED_WITHIN, |world| world.is_missed_by_a_router(node))? {
            self.run_for(SETTLED_WITHIN - HANDED_OVER_WITHIN)?;
            let mut unsettled = Unsettled::new();
            for _ in 0..HANDED_OVER_WITHIN / LOOK_EVERY {
                self.note_unsettled(&mut unsettled, &first);
                self.run_for(LOOK_EVERY)?;
            }
            self.check_named(node, &lives)?;
            self.watch_leaders(node, &others, has_routers, unsettled, &first)?;
            self.note("isolations endured", format_args!(""));
        }
        if let Some(failure) = self.workload.last_failure.take() {
            return Err(format!("a request failed while only node {} was unreachable: {failure}", node.0));
        }
        (self.network, self.harm.isolated) = (Network::default(), Some((node, self.time + LEAST_CALM)));
        self.await_repair()?;
        self.read_back(&[])
    }

    /// Waits until the storms' probations and outages have ended, as they must.
    fn outwait_storms(&mut self) -> Verdict {
        // Damage that it has yet to read could stop a second node at any moment.
        if let Some(node) = self.harm.wounded() {
            self.stop(node, true)?;
            self.start(node)?;
            self.await_repair()?;
        }
        let is_calm = |world: &World| {
            let mut nodes = world.processes.iter().filter_map(Process::node);
            // A node stays unsettled for minutes after its trouble, which only keeps balancing from giving it ranges.
            nodes.all(|node| {
                Isolation { is_unsettled: false, ..node.isolation().clone() } == Isolation::default()
            }) && world.statuses().all(|(_, status)| status.failing.is_empty())
                && !world.reigns().is_empty()
        };
        let deadline = self.time + FORGIVEN_WITHIN;
        while !is_calm(self) {
            ensure!(self.time < deadline, "a node is still taken for cut off, or a range for failing");
            self.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// Returns those whom the node is cut off from.
    fn cut_off(&mut self, node: ProcessId, range: RangeId) -> Vec<ProcessId> {
        let [routers, nodes, approvers] =
            [Role::Router, Role::Node, Role::Approver].map(|role| self.scenario.with_role(role));
        let voters =
            self.ranges.newest(range).into_iter().flat_map(|shape| &shape.voters).map(|seat| seat.node);
        let voters: Vec<_> = voters.filter(|&voter| voter != node).collect();
        let (mut outward, mut inward) = pick(&mut self.random, &[(true, true), (true, false), (false, true)]);
        let (what, mut others) = match self.random.random_range(0..5) {
            0 => ("isolation: from the routers", routers),
            1 => ("isolation: from one router", vec![pick(&mut self.random, &routers)]),
            2 => ("isolation: from the nodes", nodes),
            3 => {
                ("isolation: from some voters", voters[..self.random.random_range(1..voters.len())].to_vec())
            }
            _ => {
                (outward, inward) = (false, true);
                ("isolation: nothing reaches it", [routers, nodes, approvers].concat())
            }
        };
        others.retain(|&other| other != node);
        self.note(what, format_args!("{} from {others:?}, outward {outward}, inward {inward}", node.0));
        self.network.cut(&[node], &others, outward, inward);
        self.network.cuts_are_noticed = self.random.random();
        others
    }

    fn resume_load(&mut self) {
        (self.workload.closing, self.workload.last_failure) = (false, None);
        self.workload.busy_clients().for_each(|client| self.schedule(0, Event::Client(client)));
    }

    fn is_missed_by_a_router(&self, node: ProcessId) -> bool {
        self.processes.iter().any(|process| match &process.program {
            Some(Program::Router(dispatcher)) => dispatcher.router.nodes_down().any(|down| down == node),
            _ => false,
        })
    }

    /// `lives` are the processes' when the node was cut off. A fault from a storm may yet restart an approver.
    fn check_named(&self, node: ProcessId, lives: &[u32]) -> Verdict {
        let name = self.scenario.name(node);
        for (approver, status) in self.statuses().filter(|(it, _)| it.life == lives[usize::from(it.id.0)]) {
            let is_named = status.nodes.iter().any(|it| it.name == name && !it.unreachable_from.is_empty());
            ensure!(is_named, "approver {} does not say that {name} is unreachable", approver.id.0);
            ensure!(status.failing.is_empty(), "ranges are said to fail: {:?}", status.failing);
        }
        Ok(())
    }

    pub(super) fn statuses(&self) -> impl Iterator<Item = (&Process, Status)> {
        self.processes.iter().filter_map(|process| match &process.program {
            Some(Program::Approver(it)) => Some((process, it.approver.status(process.now(self.time)))),
            _ => None,
        })
    }

    fn watch_leaders(
        &mut self,
        node: ProcessId,
        others: &[ProcessId],
        has_routers: bool,
        mut unsettled: Unsettled,
        first: &BTreeMap<RangeId, Reign>,
    ) -> Verdict {
        let is_unfit = |shape: &Shape, slow: &[ProcessId]| {
            let is_cut = |voter: ProcessId| voter == node || others.contains(&voter);
            let cut = shape.voters.iter().filter(|seat| is_cut(seat.node)).count();
            // A slow voter is no better a leader than one that only other nodes miss.
            let is_better = |voter: ProcessId| {
                let is_less_cut = !is_cut(voter) || cut > 2;
                voter != node && is_less_cut && !slow.contains(&voter)
            };
            has_routers || (cut > 1 && shape.voters.iter().any(|seat| is_better(seat.node)))
        };
        let mut watched = BTreeMap::new();
        for _ in 0..WATCHED_FOR / LOOK_EVERY {
            self.note_unsettled(&mut unsettled, first);
            let (reigns, map) = (self.reigns(), &self.log.map);
            for range in map.ranges() {
                if self.time < unsettled[&range].1 {
                    watched.remove(&range);
                    continue;
                }
                let now = *reigns.get(&range).ok_or_else(|| format!("range {range} has no leader"))?;
                let before = *watched.entry(range).or_insert(now);
                ensure!(now == before, "the leadership of range {range} flaps: {before:?}, then {now:?}");
                let ((_, slow), ..) = &unsettled[&range];
                let is_misled = now.leader == node && map.shape(range).is_some_and(|it| is_unfit(&it, slow));
                ensure!(!is_misled, "unreachable node {} still leads range {range}", node.0);
            }
            self.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// Whether the node is on probation, and has a disk that can be the cause.
    fn is_slow(&self, node: ProcessId) -> bool {
        let process = self.process(node);
        process.read_slowly_at.is_some() && process.node().is_some_and(|it| it.isolation().on_probation)
    }

    /// A move, a split or a merge has elections of its own, and may leave the rightful leader's copy behind. So has the
    /// beginning or the end of a slow disk's probation. `first` has the reigns when the node was cut off.
    fn note_unsettled(&self, unsettled: &mut Unsettled, first: &BTreeMap<RangeId, Reign>) {
        let (reigns, map) = (self.reigns(), &self.log.map);
        for (range, shape) in map.ranges().filter_map(|range| Some((range, map.shape(range)?))) {
            let was = first.get(&range).map(|reign| reign.version);
            let (standing, until, changed_at) = unsettled.entry(range).or_insert(((was, Vec::new()), 0, 0));
            let leader = reigns.get(&range).map(|reign| reign.leader);
            let is_behind = |node| {
                let copy = self.process(node).node().and_then(|program| program.copy(range));
                copy.is_none_or(|copy| !copy.ready || copy.is_pulling)
            };
            let awaits_successor = self.time <= (*until).min(*changed_at + CAUGHT_UP_WITHIN)
                && shape.succession().take_while(|&it| Some(it) != leader).any(is_behind);
            let slow = shape.voters.iter().map(|seat| seat.node).filter(|&node| self.is_slow(node));
            let is_new = std::mem::replace(standing, (Some(shape.version), slow.collect())) != *standing;
            let is_changing = map.order(range).is_some() || self.ranges.newest(range) != Some(&shape);
            if is_new || is_changing {
                *changed_at = self.time;
            }
            if is_new || is_changing || awaits_successor {
                // That may last until just before the next look.
                *until = self.time + LOOK_EVERY + HANDED_OVER_WITHIN;
            }
        }
    }

    fn reigns(&self) -> BTreeMap<RangeId, Reign> {
        let mut reigns = BTreeMap::<RangeId, Reign>::new();
        for process in &self.processes {
            for copy in process.node().into_iter().flat_map(|node| node.copies()).filter(|copy| copy.leads) {
                let reign = Reign { term: copy.term, version: copy.shape.version, leader: process.id };
                if reigns.get(&copy.shape.range).is_none_or(|known| known.term < reign.term) {
                    reigns.insert(copy.shape.range, reign);
                }
            }
        }
        reigns
    }
}
