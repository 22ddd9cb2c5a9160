//! Beside one honest standby, nothing keeps a coordinator in its turn while repair waits.

use countersign_coordinator::{Outlook, Planner};
use countersign_rules::{Command, Entry};
use countersign_types::order::Cause;
use countersign_types::report::Kind;
use countersign_types::{Charter, Millis, ProcessId, Standing};

use crate::harness::Cluster;
use crate::script::N0;

/// From the moment at which the log holds the evidence of a death.
const REPAIRED_WITHIN_MS: Millis = 15_000;

/// The first coordinator's key is the attacker's, and the second runs.
fn with_standby(mut cluster: Cluster) -> Cluster {
    let others = [cluster.routers[0], cluster.coordinators[1]];
    cluster.approvers.clone().into_iter().chain(others).for_each(|id| cluster.start(id));
    cluster.within(6_000, "a first block", |cluster| cluster.map().height() > 0);
    cluster
}

/// Loses a node, and has the attacker act, given the time since the evidence, until all its repairs are ordered.
fn expect_repair_despite(cluster: &mut Cluster, mut act: impl FnMut(&mut Cluster, Millis)) {
    cluster.lose_node(N0);
    while !cluster.map().is_silent(N0) {
        assert!(cluster.now_ms < 60_000, "the node was never found silent");
        act(cluster, 0);
    }
    let since_ms = cluster.now_ms;
    while !cluster.map().is_dead(N0)
        || cluster.map().degraded().any(|range| cluster.map().order(range).is_none())
    {
        assert!(cluster.now_ms < since_ms + REPAIRED_WITHIN_MS, "repair is still held up");
        act(cluster, cluster.now_ms - since_ms);
    }
    cluster.expect_alert(Kind::CoordinatorIdle, "c0");
}

/// Orders this many of the moves that are due for this cause.
fn order(cluster: &mut Cluster, cause: Cause, count: usize) {
    let (mut ledger, mut planner) = (cluster.ledger(), Planner::default());
    while !planner.backlog.refresh(ledger.map()) {}
    let (due, mut dry_run): (Vec<_>, _) = (planner.backlog.due().collect(), ledger.dry_run());
    let plan = |(range, _)| {
        let due = dry_run.due(range)?.ok()?;
        let request = due.command(range, due.destinations.first().copied());
        dry_run.try_move(&request).ok().map(|_| Command::Move(request))
    };
    let commands = due.into_iter().filter(|&(_, due)| due == cause).filter_map(plan).take(count).collect();
    if cluster.map().coordinator() == cluster.coordinators[0] {
        cluster.send_batch(cluster.batch(commands));
    }
}

fn declare_death(cluster: &mut Cluster) {
    let commands = Planner::default().plan(cluster.ledger().dry_run(), &Outlook::default());
    cluster.send_batch(cluster.batch(commands));
}

#[test]
fn pauses_of_the_approvers_do_not_put_off_the_standby() {
    expect_repair_despite(&mut with_standby(Cluster::new(6, 6, 32, 1)), |cluster, _| {
        cluster.run(2_400);
        let paused: Vec<_> =
            cluster.approvers[..2].iter().filter_map(|id| cluster.processes.remove_entry(id)).collect();
        cluster.run(600);
        cluster.processes.extend(paused);
    });
}

#[test]
fn a_busy_drain_does_not_excuse_a_neglected_death() {
    let mut cluster = with_standby(Cluster::new(16, 16, 40_000, 1));
    let mut charter = Charter { number: 1, ..Charter::clone(cluster.map().charter()) };
    charter.members[8..16].iter_mut().for_each(|member| member.standing = Standing::Draining);
    cluster.carries_out_orders = false;
    cluster.submit(&Entry::Amendment(cluster.keys.endorse(charter)));
    cluster.within(1_000, "amendment", |cluster| cluster.map().charter().number == 1);
    expect_repair_despite(&mut cluster, |cluster, _| {
        order(cluster, Cause::Drain, 1_600);
        cluster.run(1_000);
    });
}

#[test]
fn a_log_whose_time_runs_slow_gives_the_coordinator_no_longer() {
    for death_ms in [4_500, 9_500] {
        let mut cluster = with_standby(Cluster::new(6, 6, 32, 1));
        cluster.skews_ms = cluster.approvers.iter().map(|&id| (id, 3_600_000)).collect();
        cluster.run(6_000);
        cluster.skews_ms.clear();
        expect_repair_despite(&mut cluster, |cluster, elapsed_ms| {
            // Blocks come often, so that block time is all there is to go by.
            match elapsed_ms {
                _ if elapsed_ms == death_ms && cluster.map().term() == 0 => declare_death(cluster),
                _ => cluster.send_batch(cluster.batch(Vec::new())),
            }
            cluster.run(250);
        });
    }
}

#[test]
fn repairs_at_a_busy_pace_do_not_hold_the_rest_past_the_limit() {
    let mut cluster = with_standby(Cluster::new(6, 6, 40_000, 1));
    cluster.carries_out_orders = false;
    expect_repair_despite(&mut cluster, |cluster, elapsed_ms| {
        match elapsed_ms {
            ..4_000 => {}
            4_000 => declare_death(cluster),
            _ => order(cluster, Cause::Repair, 1_500),
        }
        cluster.run(1_000);
    });
}

#[test]
fn a_repair_is_not_sent_to_a_node_that_is_down_while_another_could_take_it() {
    let (mut cluster, held) = (with_standby(Cluster::new(8, 8, 96, 1)), ProcessId(1));
    let mut charter = Charter { number: 1, ..Charter::clone(cluster.map().charter()) };
    charter.members[1].maintenance_until_ms = Millis::MAX;
    cluster.submit(&Entry::Amendment(cluster.keys.endorse(charter)));
    cluster.carries_out_orders = false;
    [N0, held].into_iter().for_each(|node| cluster.lose_node(node));
    cluster.within(6_000, "evidence", |cluster| cluster.map().is_silent(N0));
    declare_death(&mut cluster);
    cluster.run(100);

    let map = cluster.map();
    let aim = |range| {
        let due = map
            .due(range)?
            .ok()
            .filter(|due| due.destinations.len() > 1 && due.destinations.contains(&held))?;
        Some(due.command(range, Some(held)))
    };
    let request = map.degraded().find_map(aim).unwrap();
    cluster.send_batch(cluster.batch(vec![Command::Move(request.clone())]));
    cluster.expect_alert(Kind::UnreachableDestination, "c0");
    cluster.within(6_000, "the standby's order", |cluster| cluster.map().order(request.range).is_some());
    assert_eq!((cluster.map().term(), cluster.map().last_batch(cluster.coordinators[0])), (1, 1));
    assert_eq!(cluster.alert(Kind::UnreachableDestination, Some("c1")), None);
}

#[test]
fn a_coordinator_that_was_late_with_the_death_has_less_time_for_the_repairs() {
    let turn_passes_after_ms = |death_wait_ms| {
        let mut cluster = with_standby(Cluster::new(6, 6, 32, 1));
        cluster.lose_node(N0);
        cluster.within(6_000, "evidence", |cluster| cluster.map().is_silent(N0));
        cluster.run(death_wait_ms);
        declare_death(&mut cluster);
        let since_ms = cluster.now_ms;
        cluster.within(6_000, "the standby's turn", |cluster| cluster.map().term() == 1);
        cluster.now_ms - since_ms
    };
    assert!(turn_passes_after_ms(2_000) >= 5_000);
    assert!((2_500..3_000).contains(&turn_passes_after_ms(4_300)));
}

/// Messages that take up to 0.3 s stand for a machine that is swamped.
#[test]
fn a_coordinator_that_orders_repairs_as_fast_as_it_can_is_not_dismissed() {
    let mut cluster = Cluster::new(6, 6, 100_000, 1);
    let processes = [&cluster.approvers[..], &cluster.coordinators, &cluster.routers[..1]].concat();
    processes.into_iter().for_each(|id| cluster.start(id));
    cluster.within(6_000, "a first block", |cluster| cluster.map().height() > 0);
    (cluster.max_delay_ms, cluster.carries_out_orders) = (300, false);
    cluster.lose_node(N0);
    cluster.within(20_000, "first repair", |cluster| cluster.map().orders().len() > 0);
    cluster.run(14_000);
    assert!(cluster.map().orders().len() > 14 * 1_500);
    assert_eq!(cluster.alert(Kind::CoordinatorIdle, Some("c0")), None, "an honest coordinator was dismissed");
}

#[test]
fn approvers_whose_disks_stall_in_a_repair_do_not_blame_the_coordinator() {
    for (stalled, stall_ms) in [(2, 3_000), (4, 3_000), (2, 8_000), (4, 8_000), (2, 12_000), (4, 12_000)] {
        let mut cluster = Cluster::new(6, 6, 12_000, 1);
        let processes = [&cluster.approvers[..], &cluster.coordinators, &cluster.routers[..1]].concat();
        processes.into_iter().for_each(|id| cluster.start(id));
        cluster.within(6_000, "a first block", |cluster| cluster.map().height() > 0);
        cluster.carries_out_orders = false;
        cluster.lose_node(N0);
        cluster.within(20_000, "first repair", |cluster| cluster.map().orders().len() > 0);
        let until_ms = cluster.now_ms + stall_ms;
        cluster.stalled = cluster.approvers[..stalled].iter().map(|&id| (id, until_ms)).collect();
        let is_ordered = |it: &Cluster| it.map().orders().len() == it.map().degraded().len();
        cluster.run(stall_ms - 100);
        assert!(!is_ordered(&cluster));
        cluster.run(8_000);
        assert!(is_ordered(&cluster));
        for kind in [Kind::LateBatch, Kind::CoordinatorIdle] {
            assert_eq!(cluster.alert(kind, Some("c0")), None, "{stalled} stalled for {stall_ms} ms");
        }
    }
}

/// Approvers answer each other's polls all along, so the log does not count as halted.
#[test]
fn a_log_that_crawls_in_a_repair_does_not_blame_the_coordinator() {
    for (ranges, delay_ms) in [(32, 2_000), (32, 3_000), (12_000, 1_500), (12_000, 2_000), (12_000, 3_000)] {
        let mut cluster = Cluster::new(6, 6, ranges, 1);
        let processes = [&cluster.approvers[..], &cluster.coordinators, &cluster.routers[..1]].concat();
        processes.into_iter().for_each(|id| cluster.start(id));
        cluster.within(6_000, "a first block", |cluster| cluster.map().height() > 0);
        cluster.carries_out_orders = false;
        cluster.lose_node(N0);
        cluster.within(6_000, "evidence", |cluster| cluster.map().is_silent(N0));
        cluster.max_delay_ms = delay_ms;
        cluster.run(40_000);
        cluster.max_delay_ms = 0;
        cluster.run(8_000);
        for name in ["c0", "c1"] {
            assert_eq!(
                cluster.alert(Kind::CoordinatorIdle, Some(name)),
                None,
                "{ranges} ranges, {delay_ms} ms"
            );
        }
        assert_eq!(cluster.map().orders().len(), cluster.map().degraded().len());
    }
}
