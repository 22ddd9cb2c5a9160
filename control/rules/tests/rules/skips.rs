//! What a range that calls its destinations stalled can gain by it.

use std::collections::BTreeSet;

use countersign_rules::bounds::MAX_SKIPS;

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

#[test]
fn a_skip_never_lifts_a_cap() {
    let passes_a_cap = |rules| {
        let mut log = damaged(rules);
        // The range's best destination grows, which leaves every other node over its cap.
        let roomy = spare(&log, RANGE);
        log.amend(|charter| charter.members[usize::from(roomy.0)].weight = 20);
        assert_eq!(stall(&mut log), Some(roomy));
        stall(&mut log).inspect(|&to| assert!(log.map.load(to).held >= log.map.cap(to))).is_some()
    };
    assert!(passes_a_cap(RulesVersion::V1));
    assert!(!passes_a_cap(RulesVersion::V2));
}
