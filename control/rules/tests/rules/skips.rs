//! What a range that calls its destinations stalled can gain by it.

use std::collections::BTreeSet;

use countersign_rules::bounds::MAX_SKIPS;
use countersign_types::Standing;

use super::*;

/// A range that has lost a copy.
fn damaged(rules: RulesVersion) -> Testbed {
    let mut log = under(rules, 24, 8, 240);
    log.kill(&voters(&log, RANGE)[..1]);
    log
}

/// Orders the range's repair and has it abandoned as stalled. Returns the destination, if there was one.
fn stall(log: &mut Testbed) -> Option<ProcessId> {
    log.map.due(RANGE).unwrap().ok()?;
    let request = due_move(log, RANGE);
    let order = order(log, request.clone());
    log.close([log.abandoned(&order, true)]);
    Some(request.add[0])
}

#[test]
fn no_number_of_stalls_takes_a_repair_far_from_its_window() {
    let tried = |rules| {
        let mut log = damaged(rules);
        (0..12).filter_map(|_| stall(&mut log)).collect::<BTreeSet<_>>().len()
    };
    assert_eq!(tried(RulesVersion::V1), 12);
    assert_eq!(tried(RulesVersion::V2), MAX_SKIPS + 1);
}

#[test]
fn a_skip_lets_no_node_in_while_the_window_has_another() {
    let mut log = damaged(RulesVersion::V2);
    let window = log.map.window(RANGE);
    stall(&mut log).unwrap();
    let newcomer = log.map.window(RANGE).into_iter().find(|node| !window.contains(node)).unwrap();
    let request = Move { add: [newcomer][..].into(), ..due_move(&log, RANGE) };
    assert_eq!(conviction(&log, Command::Move(request)), Refusal::NeedlessSkip);
}

/// Stalls every repair after a node's death twice, and then orders it. Returns how many pass a cap.
fn repair_despite_stalls(mut log: Testbed) -> usize {
    log.kill(&[ProcessId(0)]);
    let mut over_a_cap = 0;
    for range in log.map.degraded().collect::<Vec<_>>() {
        for _ in 0..MAX_SKIPS {
            let request = due_move(&log, range);
            let order = order(&mut log, request);
            log.close([log.abandoned(&order, true)]);
        }
        let (request, shares) = (due_move(&log, range), log.map.shares());
        let is_paired_up = |&voter: &ProcessId| {
            !log.map.is_dead(voter)
                && shares.in_common(request.add[0], voter) >= shares.pair_cap(request.add[0], voter)
        };
        let is_full = log.map.load(request.add[0]).held >= shares.cap(request.add[0]);
        over_a_cap += usize::from(is_full || voters(&log, range).iter().any(is_paired_up));
        order(&mut log, request);
    }
    over_a_cap
}

#[test]
fn a_skip_lifts_no_cap_while_other_nodes_have_room() {
    assert!(repair_despite_stalls(under(RulesVersion::V1, 60, 20, 2_000)) > 0);
    assert_eq!(repair_despite_stalls(under(RulesVersion::V2, 60, 20, 2_000)), 0);
}

#[test]
fn skips_hold_up_no_repair_in_a_cluster_that_has_no_room_within_the_caps() {
    assert!(repair_despite_stalls(under(RulesVersion::V2, 8, 8, 400)) > 0);
}

#[test]
fn a_repair_with_nowhere_else_to_go_tries_a_skipped_node_again_soon() {
    let waits = |rules, nodes| {
        let mut log = under(rules, nodes, nodes, 1);
        let range = RangeId(0);
        log.kill(&voters(&log, range)[..1]);
        let request = due_move(&log, range);
        let order = order(&mut log, request.clone());
        log.close([log.abandoned(&order, true)]);
        let may_try = |log: &Testbed| {
            log.map.due(range).unwrap().is_ok_and(|due| due.destinations.contains(&request.add[0]))
        };
        let mut periods = 0;
        while !may_try(&log) {
            log.wait(log.map.charter().limits.dead_after_ms);
            periods += 1;
        }
        self::order(&mut log, Move { version: order.version + 1, ..request });
        periods
    };
    assert_eq!(
        [waits(RulesVersion::V3, 4), waits(RulesVersion::V4, 4), waits(RulesVersion::V4, 5)],
        [10, 1, 10]
    );
}

/// Drains a node beside one that stalls every move to it. Returns the copies that are left.
fn drain_beside_a_stalled_node(rules: RulesVersion) -> u32 {
    let (mut log, mut backlog) = (under(rules, 6, 6, 240), countersign_rules::Backlog::default());
    let [stalled, drained] = [0, 1].map(ProcessId);
    log.amend(|charter| {
        (charter.members[0].weight, charter.members[1].standing) =
            (2 * charter.members[0].weight, Standing::Draining)
    });
    loop {
        while !backlog.refresh(&log.map) {}
        // Each range gets its first try before any gets a second.
        let next = backlog.due().min_by_key(|&(range, _)| log.map.version(range));
        let Some((range, _)) = next else { return log.map.copies_on(drained) };
        assert!(log.map.due(range).is_some_and(|due| due.is_ok()), "a move that is blocked counts as due");
        let request = due_move(&log, range);
        let order = order(&mut log, request.clone());
        log.close([if request.add[0] == stalled { log.abandoned(&order, true) } else { log.done(&order) }]);
        backlog.note(&[range]);
    }
}

#[test]
fn a_drain_ends_though_a_stalled_node_keeps_its_share() {
    assert!(drain_beside_a_stalled_node(RulesVersion::V3) > 0);
    assert_eq!(drain_beside_a_stalled_node(RulesVersion::V4), 0);
}

#[test]
fn a_repair_may_pass_over_its_only_destination_while_that_is_held_and_not_otherwise() {
    for rules in [RulesVersion::V4, RulesVersion::V5] {
        let mut log = under(rules, 9, 3, 64);
        log.kill(&[voters(&log, RANGE)[0]]);
        let usual = due_move(&log, RANGE);
        let (held, rack) = (usual.add[0], |node| log.map.charter().member(node).unwrap().rack.clone());
        let is_beside =
            |&node: &ProcessId| rack(node) == rack(held) && node != held && !log.map.is_dead(node);
        let beside = log.with_role(Role::Node).into_iter().find(is_beside).unwrap();
        let request = Move { add: vec![beside].into(), ..usual.clone() };
        assert!(log.map.check_move(&request).is_err());

        let until_ms = log.time_ms + 60_000;
        log.amend(|charter| charter.members[usize::from(held.0)].maintenance_until_ms = until_ms);
        assert_eq!(log.map.check_move(&request).is_ok(), rules == RulesVersion::V5);
        assert!(log.map.check_move(&usual).is_ok());

        log.time_ms += 2 * countersign_rules::bounds::ENDED_HOLD_MS;
        log.amend(|charter| charter.limits.balance_moves_per_minute += 1);
        assert!(log.map.check_move(&request).is_err());
    }
}
