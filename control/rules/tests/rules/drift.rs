use countersign_rules::bounds::DRIFT_MOVES;
use countersign_rules::{Event, OVERFILL_HOURS, Overfill, Pairing};

use super::*;

fn leaning_move(log: &Testbed) -> Move {
    let mut moves = log.map.ranges().map(|range| balance(log, range));
    moves.find(|request| log.map.check_move(request).is_ok_and(|approval| approval.leans)).unwrap()
}

#[test]
fn leaning_moves_raise_a_warning_that_stops_balance_until_operators_act() {
    let mut log = cluster();
    let coordinator = log.map.coordinator();
    let mut favoured = Vec::new();
    let mut events = Vec::new();
    for _ in 0..DRIFT_MOVES {
        assert_eq!(events, []);
        let request = leaning_move(&log);
        favoured.push(request.add[0]);
        events = log.propose(vec![Command::Move(request)]).events;
    }
    assert_eq!(events[0], Event::Drift { coordinator, nodes: log.map.drifting().to_vec() });
    assert!(favoured.iter().all(|node| log.map.drifting().contains(node)));
    assert_ne!(log.map.coordinator(), coordinator);

    let mut amended = log.clone();
    amended.amend(|_| {});
    assert_eq!(conviction(&log, Command::Move(leaning_move(&amended))), Refusal::Drifting);
}

#[test]
fn a_leaning_move_from_an_outdated_plan_is_dropped_and_not_counted() {
    let mut log = cluster();
    let planned = log.batch_by(log.map.coordinator(), vec![Command::Move(leaning_move(&log))]);
    log.amend(|_| {});
    let applied = log.block(&[Entry::Batch(planned)]).unwrap();
    assert_eq!((only_refusal(&applied), applied.orders), ((Refusal::Leaning, false), vec![]));
}

#[test]
fn a_node_that_is_left_full_is_reported_unless_operators_paused_balance() {
    for (budget, reported) in [(120, true), (0, false)] {
        let (mut log, mut overfill) = (cluster(), Overfill::default());
        let node = spare(&log, RANGE);
        while log.map.load(node).held < log.map.shares().cap(node) {
            let request = legal_moves(&log).find(|request| request.add[0] == node);
            order(&mut log, request.unwrap());
        }
        log.finish_orders();
        log.amend(|charter| charter.limits.balance_moves_per_minute = budget);
        for _ in 0..OVERFILL_HOURS {
            assert_eq!(overfill.poll(&log.map), None);
            log.wait(3_600_000);
        }
        let named: Vec<ProcessId> = (0..24).filter_map(|_| overfill.poll(&log.map)).collect();
        assert_eq!(named.contains(&node), reported);
    }
}

#[test]
fn a_node_that_starts_full_gets_its_hours_from_the_first_block() {
    let genesis = countersign_testbed::genesis(12, 6, 240);
    let (mut log, mut overfill) = (Testbed::from_genesis(&genesis), Overfill::default());
    assert_eq!(overfill.poll(&countersign_rules::Map::genesis(&genesis).unwrap()), None);
    assert_eq!(overfill.poll(&log.map), None);
    log.wait(OVERFILL_HOURS * 3_600_000);
    assert!(overfill.poll(&log.map).is_some());
}

#[test]
fn balance_moves_that_pair_up_the_nodes_that_they_fill_are_reported() {
    let named = |partners: usize| {
        let (mut log, mut pairing) = (Testbed::new(200, 20, 40_000), Pairing::default());
        let owned: Vec<ProcessId> = (0..12).map(ProcessId).collect();
        let suits = |log: &Testbed, request: &Move| {
            let staying = voters(log, request.range).into_iter().filter(|&node| node != request.remove[0]);
            owned.contains(&request.add[0]) && staying.filter(|node| owned.contains(node)).count() >= partners
        };
        let mut requests: Vec<Move> = legal_moves(&log).filter(|request| suits(&log, request)).collect();
        requests.dedup_by_key(|request| request.range);
        assert!(requests.len() > 60);
        requests.into_iter().take(200).find_map(|request| {
            // Each amendment clears the count of leaning moves, and the wait refills the budget.
            log.time_ms += 1_000;
            log.amend(|_| {});
            let orders = log.propose(vec![Command::Move(request)]).orders;
            pairing.note(&log.map, &orders)
        })
    };
    assert_eq!(named(0), None);
    assert!(named(1).unwrap().iter().all(|node| node.0 < 12));
}

#[test]
fn moves_that_have_ended_are_not_taken_to_pair_a_node_with_itself() {
    let (mut log, mut pairing, filled) = (Testbed::new(8, 8, 2_000), Pairing::default(), ProcessId(0));
    let mut blocks = Vec::new();
    for _ in 0..12 {
        log.amend(|_| {});
        let request = legal_moves(&log).find(|request| request.add[0] == filled).unwrap();
        blocks.push(log.propose(vec![Command::Move(request)]).orders);
        log.finish_orders();
    }
    assert_eq!(blocks.iter().flatten().count(), 12);
    assert_eq!(blocks.iter().find_map(|orders| pairing.note(&log.map, orders)), None);
}
