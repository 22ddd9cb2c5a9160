//! What the router tells others of its trouble.
//!
//! A node that it cannot reach hears so by way of another node, and hands its ranges over: that needs no
//! approver. Approvers hear which ranges fail and why, for operators to see.

use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::routers::{Cause, MAX_NODES_NAMED, RouterReport};
use countersign_types::{Failure, Feature, Millis, Now, Outbox, ProcessId, RangeId, Role};

use crate::Router;
use crate::limits::{COMPLAIN_AFTER_TICKS, COMPLAINT_TICKS, COMPLAINTS, DEADLINE_MS, REPORT_TICKS};
use crate::outages::Why;
use crate::paths::leaders::candidates;

impl Router {
    pub(crate) fn report(&mut self, now: Now, out: &mut Outbox) {
        // A member that may only read has no say in where ranges are led.
        let may_speak = self.chain.charter().role(self.chain.identity().id) == Some(Role::Router);
        let is_due = |ticks: u32| ticks >= COMPLAIN_AFTER_TICKS && ticks.is_multiple_of(COMPLAINT_TICKS);
        // The thread that accepts clients sends no requests, so what its scouting finds is no reason to move leaders.
        for node in self.links.nodes() {
            if may_speak && !self.links[node].is_scouted && is_due(self.links[node].down_ticks()) {
                self.complain(now, node, out);
            }
        }
        if self.ticks % REPORT_TICKS != 1 {
            return;
        }
        let outages = self.outages.review(now.steady_ms);
        let down = self.nodes_down().filter(|&node| !self.chain.map().is_dead(node));
        let down = down.map(|node| (node, Millis::from(self.links[node].down_ticks()) * TICK_MS));
        let unreachable = down.take(MAX_NODES_NAMED).collect();
        let report = RouterReport {
            outages,
            unreachable,
            serving: self.serving.clone(),
            stands_aside: self.stands_aside,
        };
        // A sibling with nothing to tell needs no links to the approvers. One more report ends what it last told.
        let is_news = !report.outages.is_empty() || !report.unreachable.is_empty();
        let is_due = std::mem::replace(&mut self.outages.were_told, is_news)
            || is_news
            || self.chain.followed().is_some();
        let is_watched = may_speak || self.serving.is_some();
        for approver in self.chain.charter().with_role(Role::Approver).filter(|_| is_watched && is_due) {
            out.send(approver, HealthMessage::RouterReport(Box::new(report.clone())));
            let is_told = self.serving.is_some() && self.chain.charter().has(Feature::Timing);
            out.send_any(approver.into(), self.waits.clone().filter(|_| is_told).map(HealthMessage::Waits));
        }
    }

    /// Only some nodes may be able to pass a complaint on. One that named `node` as its leader could when it did
    /// so, and gets every other one. The rest go to each node in turn.
    fn complain(&mut self, now: Now, node: ProcessId, out: &mut Outbox) {
        if !self.is_node(node)
            || self.chain.map().is_dead(node)
            || !self.complaints.take(now.steady_ms, COMPLAINTS, 1)
        {
            return;
        }
        let turn = (self.links[node].down_ticks() / COMPLAINT_TICKS) as usize;
        let is_up = |other: &ProcessId| self.is_node(*other) && !self.links[*other].down;
        let follower = self.links[node].follower.map(|(follower, _)| follower).filter(is_up);
        let messenger = follower.filter(|_| turn.is_multiple_of(2)).or_else(|| {
            let up: Vec<_> = self.links.nodes().filter(is_up).collect();
            (usize::from(node.0) + turn / 2).checked_rem(up.len()).map(|at| up[at])
        });
        if let Some(messenger) = messenger {
            out.send(messenger, HealthMessage::Unreached { router: self.chain.identity().id, node });
        }
    }

    /// Why a request for `range` failed, and at which node, unless the fault was the client's. `unanswered` are
    /// the nodes that were sent it and did not refuse it.
    pub(crate) fn diagnose(
        &self,
        now: Now,
        range: RangeId,
        failure: &Failure,
        unanswered: &[ProcessId],
    ) -> Option<Why> {
        let leader = self.leaders.guess(range);
        match failure {
            // Nodes report disputes and restores themselves, and the charter shows a fence.
            Failure::Invalid(_)
            | Failure::Disputed(_)
            | Failure::Restoring
            | Failure::Fenced
            | Failure::Contended => {
                return None;
            }
            Failure::Overloaded => return Some((Cause::Overloaded, leader)),
            Failure::DiskFull => return Some((Cause::DiskFull, leader)),
            Failure::Unproved => return Some((Cause::Unproved, None)),
            Failure::TagFull => return Some((Cause::TagFull, None)),
            Failure::Unavailable | Failure::Unknown => {}
        }
        let map = self.chain.map();
        let is_followed = |node: &ProcessId| {
            self.links[*node].follower.is_some_and(|(_, at_ms)| now.steady_ms - at_ms < DEADLINE_MS / 2)
        };
        let voters = map.voters(range);
        let down = voters.iter().filter(|seat| self.links[seat.node].down).count();
        Some(if let Some(node) = candidates(map, range).into_iter().find(is_followed) {
            (Cause::LeaderUnreachable, Some(node))
        } else if 2 * down >= voters.len() {
            (Cause::VotersUnreachable, None)
        } else if let Some(&node) = unanswered.iter().rfind(|&&node| !self.links[node].down) {
            (Cause::NoAnswer, Some(node))
        } else {
            (Cause::NoLeader, None)
        })
    }
}
