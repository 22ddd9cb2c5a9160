//! The dial: who follows a change of cells when, and what goes on meanwhile.

use std::collections::BTreeSet;

use countersign_rules::{Backlog, Map, OperatorSplit, Unpin, Waiver};
use countersign_testbed::{give_sites, member};
use countersign_types::status::Pause;
use countersign_types::{Standing, codec};

use super::cells::{assert_at_home, in_cells};
use super::*;

const PACE: u32 = 4;
const MINUTE_MS: u64 = 60_000;

/// Operators have just signed its first cells.
fn moving() -> Testbed {
    let mut log = Testbed::new(60, 15, 1_200);
    log.amend(|it| (it.seventh.cells.size, it.seventh.cells.pace) = (15, PACE as u16));
    log
}

fn passed(log: &Testbed) -> u16 {
    log.map.dial().map_or(1_000, |dial| dial.per_mille)
}

fn due(log: &Testbed) -> Vec<RangeId> {
    log.map.ranges().filter(|&range| log.map.due(range).is_some()).collect()
}

fn waiting(log: &Testbed) -> Vec<RangeId> {
    log.map.ranges().filter(|&range| log.map.waits_for_dial(range)).collect()
}

fn step(log: &mut Testbed) {
    make_due_moves(log);
    log.wait(MINUTE_MS);
}

fn order_all(log: &mut Testbed, ranges: &[RangeId]) -> Vec<Order> {
    ranges.iter().map(|&range| order(log, due_move(log, range))).collect()
}

/// Runs the dial to its end. Returns how many of its steps moved something.
#[track_caller]
fn assert_paced(log: &mut Testbed) -> u64 {
    let (mut steps, mut backlog) = (0, Backlog::default());
    loop {
        while !backlog.refresh(&log.map) {}
        assert_eq!(Vec::from_iter(backlog.due().map(|it| it.0)).len(), due(log).len());
        let (before, moves) = (log.map.clone(), log.map.moves_done());
        make_due_moves(log);
        let only_in = |these: &Map, those: &Map, node| {
            BTreeSet::from_iter(these.ranges_on(node))
                .difference(&BTreeSet::from_iter(those.ranges_on(node)))
                .count()
        };
        for node in log.with_role(Role::Node) {
            let most = only_in(&before, &log.map, node).max(only_in(&log.map, &before, node));
            assert!(most as u32 <= log.map.charter().pace(), "{most} copies in one step");
        }
        steps += u64::from(log.map.moves_done() > moves);
        if log.map.dial().is_none() {
            return steps;
        }
        backlog.note(&Vec::from_iter(backlog.due().map(|it| it.0)));
        log.wait(MINUTE_MS);
    }
}

#[test]
fn a_running_cluster_moves_into_cells_at_the_charters_pace_and_as_forecast() {
    for (sites, copies) in [(0, 3), (0, 5), (3, 3), (3, 5)] {
        let mut genesis = genesis(60, 15, 600);
        give_sites(&mut genesis.charter, sites);
        genesis.charter.limits.copies = copies;
        (0..60).for_each(|node| genesis.charter.members[node].weight = 2 + node as u32 % 2);
        let mut log = Testbed::from_genesis(&genesis);
        log.amend(|it| {
            (it.seventh.cells.size, it.seventh.cells.pace, it.seventh.cells.is_held) = (20, 4, true)
        });
        let forecast = log.map.forecast();
        log.amend(|it| it.seventh.cells.is_held = false);
        log.wait(MINUTE_MS);
        assert_eq!((assert_paced(&mut log), log.map.moves_done()), (forecast.steps, forecast.copies));
        assert!(forecast.steps > 10 && log.map.charter().cells().len() == 3);
        assert_at_home(&log);
        assert!(log.map.ranges().all(|it| !log.map.shares_a_rack(it) && !log.map.depends_on_a_site(it)));
    }
}

#[test]
fn later_changes_are_paced_too() {
    let changes: [fn(&mut countersign_types::Charter); 4] = [
        |it| it.seventh.cells.size = 30,
        |it| it.seventh.cells.size = 0,
        |it| (0..15).for_each(|node| it.members[node * 4].weight = 3),
        |it| {
            (0..60).for_each(|node| {
                it.members.push(member(format!("new{node}"), Role::Node, format!("r{}", node % 15)))
            })
        },
    ];
    for change in changes {
        let mut genesis = in_cells(60, 15, 0, 600);
        genesis.charter.seventh.cells.pace = PACE as u16;
        let mut log = Testbed::from_genesis(&genesis);
        log.amend(change);
        assert!(assert_paced(&mut log) > 3);
        assert_eq!(due(&log), []);
    }
}

#[test]
fn a_cells_heavy_loss_is_repaired_first_and_its_other_ranges_leave_by_the_dial() {
    let mut log = Testbed::from_genesis(&in_cells(60, 15, 0, 6_000));
    let nodes = Vec::from_iter(log.map.charter().cells()[0].nodes.iter().copied().take(5));
    for &node in &nodes {
        assert_eq!(log.map.dial(), None);
        make_due_moves(&mut log);
        log.log(&[Entry::Waiver(
            log.decision(log.map.charter(), Waiver { nodes: log.incarnations(&[node]) }),
        )]);
        log.kill(&[node]);
    }
    assert_eq!(log.map.dial().unwrap().pause, Some(Pause::Repair));
    assert!(due(&log).into_iter().all(|it| log.map.due(it).unwrap().unwrap().cause == Cause::Repair));
    step(&mut log);
    assert!(assert_paced(&mut log) > 2);
    assert_at_home(&log);
}

#[test]
fn a_coordinator_can_neither_move_a_range_early_nor_turn_the_dial() {
    let mut log = moving();
    let range = waiting(&log)[0];
    let from = voters(&log, range).into_iter().find(|it| !log.map.window(range).contains(it)).unwrap();
    let mut eager = log.clone();
    eager.amend(|it| it.seventh.cells.pace = u16::MAX);
    step(&mut eager);
    assert_eq!(conviction(&log, Command::Move(due_move(&eager, range))), Refusal::AheadOfDial);
    for to in log.map.window(range) {
        assert!(log.map.check_move(&move_of(&log, range, from, to, Cause::Balance)).is_err());
    }

    // Hurrying brings the next step no sooner, and stalling gathers no more ranges to choose among.
    let (first, mut stalled) = ((passed(&log), due(&log)), log.clone());
    make_due_moves(&mut log);
    assert_eq!(passed(&log), first.0);
    (0..100).for_each(|_| _ = stalled.wait(60 * MINUTE_MS));
    assert_eq!((passed(&stalled), due(&stalled)), first);
    step(&mut log);
    step(&mut stalled);
    assert!(passed(&log) > first.0 && due(&log) == due(&stalled));
}

#[test]
fn open_orders_hold_the_dial_up_for_a_time_and_not_for_ever() {
    let mut log = moving();
    let (first, ranges) = (passed(&log), due(&log));
    order_all(&mut log, &ranges);
    log.wait(9 * MINUTE_MS);
    assert_eq!(passed(&log), first);
    log.wait(2 * MINUTE_MS);
    assert!(passed(&log) > first);
}

#[test]
fn repairs_and_drains_do_not_wait_for_the_dial_and_it_waits_for_repairs() {
    let mut log = moving();
    make_due_moves(&mut log);
    let (first, lost, drained) = (passed(&log), ProcessId(0), ProcessId(1));
    log.find_silent(&[lost]);
    assert_eq!(log.map.dial().unwrap().pause, Some(Pause::SilentNode));
    log.kill(&[lost]);
    log.wait(60 * MINUTE_MS);
    assert_eq!((passed(&log), log.map.dial().unwrap().pause), (first, Some(Pause::Repair)));
    let ranges = due(&log);
    order_all(&mut log, &ranges);
    log.wait(MINUTE_MS);
    assert_eq!(passed(&log), first, "the repairs are still open");
    log.finish_orders();
    step(&mut log);
    assert!(log.map.copies_on(lost) == 0 && passed(&log) > first);

    log.amend(|it| (it.members[1].standing, it.seventh.cells.is_held) = (Standing::Draining, true));
    make_due_moves(&mut log);
    assert!(log.map.copies_on(drained) == 0 && waiting(&log).len() > 1_000);
}

#[test]
fn a_range_with_two_copies_in_one_rack_does_not_wait() {
    let mut log = moving();
    let range = waiting(&log)[0];
    let [first, second, _] = voters(&log, range)[..] else { panic!() };
    log.amend(|it| {
        it.members[usize::from(first.0)].rack = it.members[usize::from(second.0)].rack.clone();
        it.seventh.cells.is_held = true;
    });
    assert!(log.map.shares_a_rack(range));
    make_due_moves(&mut log);
    assert!(!log.map.shares_a_rack(range));
}

#[test]
fn ranges_split_and_merge_while_the_dial_is_held() {
    let mut log = moving();
    log.amend(|it| it.seventh.cells.is_held = true);
    make_due_moves(&mut log);
    let is_home =
        |log: &Testbed, range| voters(log, range).iter().all(|it| log.map.window(range).contains(it));
    let waiting = waiting(&log);

    let (range, child) = (waiting[1], log.map.next_range_id());
    let at = [&log.map.span(range).unwrap().start[..], b"x"].concat().into();
    log.log(&[Entry::Split(log.decision(log.map.charter(), OperatorSplit { range, version: 0, at }))]);
    log.finish_orders();
    log.draw();
    make_due_moves(&mut log);
    assert!(is_home(&log, child) && !is_home(&log, range));

    let &[lower, upper] = waiting[9..].windows(2).find(|it| it[0].0 + 1 == it[1].0).unwrap() else {
        panic!()
    };
    log.log(&[Entry::Unpin(log.decision(log.map.charter(), Unpin { ranges: vec![upper] }))]);
    log.offer_to_merge(&[lower, upper], &[upper]);
    log.draw();
    make_due_moves(&mut log);
    log.offer_to_merge(&[lower, upper], &[upper]);
    make_due_moves(&mut log);
    log.finish_orders();
    assert!(log.map.is_merged(upper) && is_home(&log, lower));
}

#[test]
fn operators_hold_the_dial_and_turn_it_back() {
    let mut log = moving();
    let before = Vec::from_iter(log.map.ranges().map(|range| voters(&log, range)));
    (0..5).for_each(|_| step(&mut log));
    log.amend(|it| it.seventh.cells.is_held = true);
    let (held, left) = (passed(&log), waiting(&log));
    (0..5).for_each(|_| step(&mut log));
    assert_eq!((passed(&log), log.map.dial().unwrap().pause), (held, Some(Pause::Held)));

    let moves = log.map.moves_done();
    log.amend(|it| (it.seventh.cells.size, it.seventh.cells.is_held) = (0, false));
    assert_paced(&mut log);
    assert!(log.map.charter().cells().is_empty() && log.map.moves_done() < 2 * moves + moves / 4);
    assert!(left.len() > 900 && left.iter().all(|&range| voters(&log, range) == before[range.0 as usize]));
}

#[test]
fn a_checkpoint_and_the_digest_have_the_dial() {
    let mut log = moving();
    step(&mut log);
    let fresh: Map = codec::decode(&codec::encode(&log.map)).unwrap();
    assert_eq!((fresh.digest(), fresh.dial()), (log.map.digest(), log.map.dial()));
    let mut bytes = codec::encode(&log.map);
    *bytes.last_mut().unwrap() ^= 1;
    assert_ne!(codec::decode::<Map>(&bytes).unwrap().digest(), log.map.digest());
}
