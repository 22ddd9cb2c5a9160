//! The times that `submit` waits out, because a process may still act on what a decision ends.
//!
//! A node that is cut off with a router serves it for up to half a minute. Operators may think that node lost, or have
//! cloned it. If their decision let other copies go on in that time, both sides would acknowledge writes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_chain::{Ledger, Lineage};
use countersign_node::Node;
use countersign_rules::Map;
use countersign_types::status::{NodeState, NodeStatus};
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::{Charter, Height, Millis, ProcessId, Role, vouch};

use crate::inspect::{Overview, Panel};
use crate::output::note;

/// Before the amendment `next` is logged.
pub fn outlast_cut_off_nodes(panel: &mut Panel, ledger: &Ledger, next: &Charter) -> Result<()> {
    let (was, times) = (ledger.map().charter(), Times::of(ledger.lineage()));
    let nodes = match vouched_starts(was, next).next() {
        Some(_) => Overview::ask(panel)?.merged.nodes,
        None => Vec::new(),
    };
    let wait_ms = times.for_lost_nodes(ledger.map(), next).max(times.for_originals(was, next, &nodes));
    wait(wait_ms, "a node that is only cut off has stopped serving");
    Ok(())
}

/// After the amendments from `was` to `next` are logged, so that the old keys are void when `submit` ends.
pub fn outlast_old_keys(was: &Charter, next: &Charter) {
    if takes_from_a_router(was, next) {
        wait(Node::KEYS_LAPSE_MS, "nodes refuse what a router's old key or right has sealed");
    }
}

/// After `draft acknowledge` is logged. It withdraws no settlement that a range's log has, so it has not done its job while
/// any may be there.
pub fn outlast_settlements(panel: &mut Panel, height: Height, deadline: Instant) -> Result<()> {
    loop {
        let nodes = Overview::ask(panel)?.merged.nodes;
        let names = Vec::from_iter(nodes.iter().filter(|it| may_settle(it, height)).map(|it| &it.name[..]));
        if names.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "it is in force, but a settlement that was submitted before may still take effect through {}; submit it \
             again once their ranges serve, and see `countersign disputes`",
            names.join(" ")
        );
        thread::sleep(Duration::from_millis(HEARTBEAT_MS / 4));
    }
}

/// By its last heartbeat. A node takes no withdrawn settlement once it has the block at `height`, nor any while it is dead.
fn may_settle(node: &NodeStatus, height: Height) -> bool {
    let may_take =
        node.stats.disputed_versions > 0 && node.log_height < height && node.state != NodeState::Dead;
    node.stats.is_settling || may_take
}

fn wait(time_ms: Millis, until: &str) {
    if time_ms > 0 {
        note(format_args!("waiting {} s, until {until}", time_ms.div_ceil(1000)));
        thread::sleep(Duration::from_millis(time_ms));
    }
}

/// A node's old key seals no write, and a node with a new one should restart at once. So nothing waits for those.
fn takes_from_a_router(was: &Charter, next: &Charter) -> bool {
    let key = |charter: &Charter, id| charter.role(id).and(charter.member(id)).map(|member| member.key);
    was.with_role(Role::Router)
        .any(|id| key(was, id) != key(next, id) || (was.may_purge(id) && !next.may_purge(id)))
}

fn vouched_starts<'a>(was: &'a Charter, next: &'a Charter) -> impl Iterator<Item = (&'a ProcessId, &'a u64)> {
    let is_new = |&(node, start): &(&ProcessId, &u64)| was.vouched_starts.get(node) != Some(start);
    next.vouched_starts.iter().filter(is_new).filter(|(_, start)| !vouch::is_ticket(**start))
}

/// A node that is cut off may go by any earlier charter, and a death may have been declared under any.
struct Times {
    longest_service_ms: Millis,
    shortest_dead_after_ms: Millis,
}

impl Times {
    fn of(lineage: &Lineage) -> Self {
        let first_ms = lineage.first().limits.dead_after_ms;
        let later = lineage.revisions().into_iter().map(|it| it.limits().dead_after_ms);
        let (shortest_ms, longest_ms) =
            later.fold((first_ms, first_ms), |(low, high), ms| (low.min(ms), high.max(ms)));
        let longest_service_ms = Node::serves_cut_off_ms(lineage.newest().members.len(), longest_ms);
        Self { longest_service_ms, shortest_dead_after_ms: shortest_ms }
    }

    /// A node that holds copies is retired only when it is dead, so it has been silent for `dead_after` already.
    fn for_lost_nodes(&self, map: &Map, next: &Charter) -> Millis {
        let is_lost = |node| next.role(node).is_none() && map.load(node).held > 0 && !next.is_change();
        match map.charter().with_role(Role::Node).any(is_lost) {
            true => self.longest_service_ms.saturating_sub(self.shortest_dead_after_ms),
            false => 0,
        }
    }

    /// Any start may be a clone's. Its original has learned of it, or has been cut off ever since approvers first heard it.
    fn for_originals(&self, was: &Charter, next: &Charter, nodes: &[NodeStatus]) -> Millis {
        let heard_ms = |(&node, &start): (&ProcessId, &u64)| {
            let is_it = |it: &&NodeStatus| {
                it.name == was.name(node) && it.stats.unproved.is_some_and(|(waiting, _)| waiting == start)
            };
            nodes.iter().find(is_it).map_or(0, |it| it.unproved_ms)
        };
        vouched_starts(was, next)
            .map(heard_ms)
            .min()
            .map_or(0, |ms| self.longest_service_ms.saturating_sub(ms))
    }
}

#[cfg(test)]
mod tests {
    use countersign_testbed::{Testbed, genesis, key, member};
    use countersign_types::Standing;
    use countersign_types::block::Succession;

    use super::*;

    /// After charters with these values of `dead_after`.
    fn times(first_ms: Millis, later_ms: &[Millis]) -> (Times, Testbed) {
        let mut genesis = genesis(4, 4, 8);
        genesis.charter.limits.dead_after_ms = first_ms;
        let (mut bed, mut lineage) = (Testbed::from_genesis(&genesis), Lineage::new(&genesis));
        for &ms in later_ms {
            lineage.admit(Succession::Amendment(bed.amendment(|it| it.limits.dead_after_ms = ms))).unwrap();
            bed.amend(|it| it.limits.dead_after_ms = ms);
        }
        (Times::of(&lineage), bed)
    }

    #[test]
    fn a_retirement_waits_only_if_a_death_may_have_come_before_the_node_stopped_serving() {
        let wait_ms = |first_ms, later_ms: &[Millis]| {
            let (times, bed) = times(first_ms, later_ms);
            assert_eq!(times.for_lost_nodes(&bed.map, &bed.amendment(|_| {}).value), 0);
            times.for_lost_nodes(
                &bed.map,
                &bed.amendment(|it| it.members[0].standing = Standing::Retired).value,
            )
        };
        assert_eq!([wait_ms(60_000, &[]), wait_ms(5_000, &[])], [0, 0]);
        assert_eq!([wait_ms(60_000, &[5_000]), wait_ms(60_000, &[5_000, 60_000])], [25_000, 25_000]);
    }

    #[test]
    fn a_start_is_vouched_for_once_approvers_have_heard_it_for_as_long_as_its_original_could_serve() {
        let (times, bed) = times(60_000, &[]);
        let wait_ms = |vouched, (start, unproved_ms)| {
            let next = bed.amendment(|it| _ = it.vouched_starts.insert(ProcessId(0), vouched)).value;
            let mut node =
                NodeStatus { name: next.name(ProcessId(0)).into(), unproved_ms, ..NodeStatus::default() };
            node.stats.unproved = Some((start, 1));
            times.for_originals(bed.map.charter(), &next, &[node])
        };
        assert_eq!(
            [(7, 4_000), (7, 90_000), (8, 90_000)].map(|heard| wait_ms(7, heard)),
            [26_000, 0, 30_000]
        );
        assert_eq!(wait_ms(vouch::ticket(7, 0), (7, 0)), 0);
    }

    #[test]
    fn a_withdrawal_waits_for_nodes_that_have_a_settlement_or_could_still_take_one() {
        let waits = |(state, log_height, disputed_versions, is_settling)| {
            let mut node = NodeStatus { state, log_height, ..NodeStatus::default() };
            (node.stats.disputed_versions, node.stats.is_settling) = (disputed_versions, is_settling);
            may_settle(&node, 7)
        };
        let (up, dead) = (NodeState::default(), NodeState::Dead);
        assert_eq!([(up, 6, 1, false), (up, 7, 1, true), (dead, 6, 1, true)].map(waits), [true; 3]);
        assert_eq!([(up, 6, 0, false), (up, 7, 1, false), (dead, 6, 1, false)].map(waits), [false; 3]);
    }

    #[test]
    fn only_what_a_router_loses_is_waited_out() {
        let mut was = genesis(4, 4, 1).charter;
        let router = was.members.len();
        was.members.push(member("router".into(), Role::Router, String::new()));
        was.purgers.insert(ProcessId(router as u16));
        let takes = |change: &dyn Fn(&mut Charter)| {
            let mut next = was.clone();
            change(&mut next);
            takes_from_a_router(&was, &next)
        };
        assert!(takes(&|it| it.members[router].key = key("new").public()) && takes(&|it| it.purgers.clear()));
        assert!(takes(&|it| it.members[router].standing = Standing::Retired));
        assert!(!takes(&|it| it.members[0].key = key("new").public()));
    }
}
