//! The planner against the real rules.

use countersign_coordinator::{Outlook, Planner};
use countersign_rules::{Applied, Command, Entry, Event, OperatorSplit};
use countersign_testbed::{Testbed, member};
use countersign_types::order::{Cause, Statement};
use countersign_types::{ProcessId, RangeId, Role, Standing};
use proptest::collection::vec;
use proptest::prelude::*;

fn plan(log: &mut Testbed, planner: &mut Planner, outlook: &Outlook) -> Vec<Command> {
    planner.backlog.note_all();
    while !planner.backlog.refresh(&log.map) {}
    planner.plan(log.map.dry_run(), outlook)
}

fn eager() -> Outlook {
    Outlook { balance: true, ..Outlook::default() }
}

/// Plans and carries out batches, an hour apart, until there is nothing to do. Returns the commands.
fn settle(log: &mut Testbed) -> usize {
    let (mut planner, mut total) = (Planner::default(), 0);
    for _ in 0..100 {
        log.finish_orders();
        log.draw();
        log.wait(3_600_000);
        let commands = plan(log, &mut planner, &eager());
        if commands.is_empty() {
            return total;
        }
        total += commands.len();
        assert_eq!(log.propose(commands).verdicts[0].refused, []);
    }
    panic!("the planner never comes to rest");
}

fn spread(log: &Testbed) -> u32 {
    let copies: Vec<u32> =
        log.with_role(Role::Node).into_iter().map(|node| log.map.copies_on(node)).collect();
    copies.iter().max().unwrap() - copies.iter().min().unwrap()
}

#[test]
fn a_small_cluster_starts_at_rest() {
    for (nodes, racks) in [(3, 3), (6, 6), (6, 3)] {
        let mut log = Testbed::new(nodes, racks, 64);
        assert!(settle(&mut log) <= 4, "{nodes} nodes in {racks} racks");
    }
}

#[test]
fn a_lost_rack_is_repaired_in_one_batch_and_refilled_when_it_returns() {
    for (nodes, racks, ranges) in [(6, 6, 64), (6, 3, 64), (60, 12, 3_000)] {
        let (mut log, mut planner) = (Testbed::new(nodes, racks, ranges), Planner::default());
        settle(&mut log);
        let rack: Vec<ProcessId> = (0..nodes as u16).step_by(racks).map(ProcessId).collect();
        log.find_silent(&rack);
        let deaths = plan(&mut log, &mut planner, &eager());
        assert_eq!(log.propose(deaths).events.len(), rack.len());
        let degraded = log.map.degraded().len();
        let repairs = plan(&mut log, &mut planner, &eager());
        assert_eq!(log.propose(repairs).orders.len(), degraded);
        log.finish_orders();
        assert_eq!(log.map.degraded().len(), 0);

        log.revive(&rack);
        settle(&mut log);
        assert!(log.map.ranges().all(|range| log.map.due(range).is_none()));
        assert!(spread(&log) <= 8, "{nodes} nodes in {racks} racks differ by {}", spread(&log));
    }
}

#[test]
fn a_large_budget_for_balance_is_spent_in_batches_that_the_log_takes() {
    let mut log = Testbed::new(3, 3, 9_000);
    log.amend(|charter| {
        charter.limits.balance_moves_per_minute = 60_000;
        charter.members.push(member("new".into(), Role::Node, "r3".into()));
    });
    assert!(settle(&mut log) > 6_000);
}

#[test]
fn a_new_rack_is_filled_and_a_drained_one_emptied() {
    let mut log = Testbed::new(20, 10, 2_200);
    let rack = ["new1", "new2"].map(|name| member(name.into(), Role::Node, "new".into()));
    log.amend(|charter| charter.members.extend(rack));
    settle(&mut log);
    assert!(spread(&log) <= 8, "{}", spread(&log));
    log.amend(|charter| charter.members[0].standing = Standing::Draining);
    settle(&mut log);
    assert_eq!(log.map.copies_on(ProcessId(0)), 0);
}

#[test]
fn deaths_past_the_limit_are_not_proposed() {
    let mut log = Testbed::new(6, 6, 64);
    log.find_silent(&[0, 1, 2].map(ProcessId));
    let deaths = plan(&mut log, &mut Planner::default(), &eager());
    assert_eq!(log.propose(deaths).verdicts[0].approved, 2);
    assert_eq!(log.map.term(), 0);
}

#[test]
fn a_patient_planner_sends_no_copy_to_a_suspect() {
    let (mut log, mut planner, suspect) = (Testbed::new(4, 4, 64), Planner::default(), ProcessId(1));
    log.kill(&[ProcessId(0)]);
    let patient = Outlook { suspects: [suspect].into(), patient: true, balance: true };
    let is_to_suspect = |command: &Command| matches!(command, Command::Move(m) if m.add[0] == suspect && m.cause == Cause::Repair);
    assert!(!plan(&mut log, &mut planner, &patient).iter().any(is_to_suspect));
    assert!(plan(&mut log, &mut planner, &Outlook { patient: false, ..patient }).iter().any(is_to_suspect));
}

/// Something that happens between a plan and its verdict.
fn disturb(log: &mut Testbed, kind: u8, pick: usize) -> Applied {
    let nodes = log.with_role(Role::Node);
    let node = nodes[pick % nodes.len()];
    let orders: Vec<_> = log.map.orders().skip(pick % 3).step_by(2).cloned().collect();
    let has_majority =
        |range: RangeId| log.map.voters(range).iter().filter(|seat| log.map.is_dead(seat.node)).count() < 2;
    let open = orders.iter().filter(|order| has_majority(order.range));
    let range = RangeId(pick as u32 % 40);
    match kind {
        0 | 1 => log.find_silent(&[node, nodes[pick / 7 % nodes.len()]]),
        2 => log.revive(&nodes.into_iter().filter(|&node| log.map.is_dead(node)).collect::<Vec<_>>()),
        3 | 4 => log.close(open.map(|order| log.done(order)).collect::<Vec<_>>()),
        5 => log.close(open.map(|order| log.abandoned(order, pick.is_multiple_of(2))).collect::<Vec<_>>()),
        6 => log.amend(|charter| charter.members[usize::from(node.0)].weight = 1 + pick as u32 % 3),
        7 if nodes.len() > 5 => log.amend(|charter| charter.limits.copies = 8 - charter.limits.copies),
        8 => {
            let (version, at) = (log.map.version(range).unwrap(), format!("k{:09}{pick}", range.0).into());
            let split = Entry::Split(log.decision(log.map.charter(), OperatorSplit { range, version, at }));
            log.block(&[split]).unwrap_or_else(|_| log.draw())
        }
        9 => {
            let (seats, version) = (log.map.voters(range), log.map.version(range).unwrap());
            let stalled = vec![Statement::Stalled { range, version, seat: seats[0] }];
            let entries: Vec<Entry> =
                seats[1..3].iter().map(|seat| log.statements(seat.node, stalled.clone())).collect();
            log.block(&entries).unwrap_or_else(|_| log.draw())
        }
        _ => log.wait(4_000),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_race_makes_an_honest_coordinator_look_guilty_or_drifting(
        (nodes, racks) in prop::sample::select(vec![(3, 3), (5, 2), (6, 3), (6, 6), (16, 8)]),
        rounds in vec(vec((0..11u8, 0..1_000usize), 0..3), 1..40),
    ) {
        let (mut log, mut planner) = (Testbed::new(nodes, racks, 40), Planner::default());
        log.undo_log = Some(countersign_rules::UndoLog::default());
        log.amend(|charter| charter.limits.dead_after_ms = 1_000);
        for disturbances in rounds {
            let commands = plan(&mut log, &mut planner, &eager());
            let batch = Entry::Batch(log.batch_by(log.map.coordinator(), commands));
            for &(kind, pick) in &disturbances {
                disturb(&mut log, kind, pick);
            }
            let applied = log.block(&[batch]).unwrap();
            prop_assert_eq!(applied.verdicts[0].guilty, 0, "{:?}", applied.verdicts);
            prop_assert!(applied.events.iter().all(|event| matches!(event, Event::Died(_))), "{:?}", applied.events);
        }

        let dead: Vec<ProcessId> = log.with_role(Role::Node).into_iter().filter(|&node| log.map.is_dead(node)).collect();
        log.revive(&dead);
        settle(&mut log);
        for range in log.map.ranges() {
            prop_assert_eq!(log.map.due(range), None);
            prop_assert_eq!(log.map.voters(range).len(), usize::from(log.map.charter().limits.copies));
        }
    }
}
