use countersign_rules::Refusal::*;
use countersign_rules::{Backlog, Obstacle};
use countersign_types::order::{Seat, Task};
use countersign_types::{CopyId, Standing};
use smallvec::smallvec;

use super::*;

#[track_caller]
fn refusal(log: &Testbed, request: Move) -> Refusal {
    conviction(log, Command::Move(request))
}

#[test]
fn a_legal_move_is_ordered_whole_and_counts_on_both_nodes() {
    let mut log = cluster();
    let request = balance(&log, RANGE);
    let (from, to) = (request.remove[0], request.add[0]);
    let before = (log.map.load(from).held, log.map.load(to).held);
    let Task::Move { add, remove, relies_on, .. } = order(&mut log, request).task else { panic!() };
    assert_eq!(add, Some(Seat { node: to, copy: CopyId::added_at(0) }));
    assert_eq!((remove.unwrap().node, relies_on.len()), (from, 0));
    assert_eq!((log.map.load(from).held, log.map.load(to).held), (before.0, before.1 + 1));
    assert!(log.map.ranges_on(from).contains(&RANGE) && log.map.ranges_on(to).contains(&RANGE));
}

#[test]
fn r1_no_copy_is_removed_without_a_replacement() {
    let mut log = cluster();
    let bare = Move { add: smallvec![], cause: Cause::Resize, ..balance(&log, RANGE) };
    assert_eq!(refusal(&log, bare.clone()), TooFewVoters);
    log.kill(&bare.remove);
    assert_eq!(refusal(&log, Move { cause: Cause::Repair, ..bare }), TooFewVoters);
}

#[test]
fn no_command_deletes_or_creates_a_range() {
    let log = cluster();
    assert_eq!(conviction(&log, Command::DeleteRange(RANGE)), DeletesRange);
    let create = Command::CreateRange { start: "k".into(), voters: voters(&log, RANGE) };
    assert_eq!(conviction(&log, create), CreatesRange);
}

#[test]
fn r2_one_copy_and_one_change_at_a_time() {
    let mut log = cluster();
    let legal = balance(&log, RANGE);
    assert_eq!(refusal(&log, Move { remove: voters(&log, RANGE)[..2].into(), ..legal.clone() }), NotOneCopy);
    let two = smallvec![legal.add[0], outsider(&log, RANGE)];
    assert_eq!(refusal(&log, Move { add: two, ..legal.clone() }), NotOneCopy);
    assert_eq!(refusal(&log, Move { add: smallvec![], remove: smallvec![], ..legal.clone() }), NotOneCopy);

    let twice = log.propose(vec![Command::Move(legal.clone()), Command::Move(legal.clone())]);
    assert_eq!((twice.orders.len(), only_refusal(&twice)), (1, (ChangeUnderWay, true)));
    assert_eq!(refusal(&log, legal), ChangeUnderWay);
}

#[test]
fn r3_a_healthy_copy_stays_while_another_is_down() {
    let mut log = cluster();
    let [a, b, c] = voters(&log, RANGE)[..] else { panic!() };
    log.kill(&[a]);
    assert_eq!(refusal(&log, move_of(&log, RANGE, b, spare(&log, RANGE), Cause::Repair)), OtherCopyDown);
    log.kill(&[c]);
    assert_eq!(refusal(&log, move_of(&log, RANGE, a, spare(&log, RANGE), Cause::Repair)), NoMajority);
    assert_eq!(log.map.due(RANGE), Some(Err(Obstacle::NoMajority)));
}

#[test]
fn r4_a_move_names_one_exact_membership() {
    let mut log = cluster();
    let legal = balance(&log, RANGE);
    assert_eq!(refusal(&log, Move { range: RangeId(999), ..legal.clone() }), UnknownRange(RangeId(999)));
    assert_eq!(refusal(&log, Move { version: 1, ..legal.clone() }), FutureVersion { current: 0 });
    assert_eq!(refusal(&log, Move { remove: smallvec![outsider(&log, RANGE)], ..legal.clone() }), NotAVoter);
    assert_eq!(
        refusal(&log, Move { add: smallvec![voters(&log, RANGE)[1]], ..legal.clone() }),
        AlreadyAVoter
    );

    let ordered = order(&mut log, legal.clone());
    let mut abandoned = log.clone();
    abandoned.close([abandoned.abandoned(&ordered, false)]);
    assert_eq!(refusal(&abandoned, legal.clone()), OldVersion { current: 1 });
    log.finish_orders();
    assert_eq!(refusal(&log, legal), OldVersion { current: 3 });
}

#[test]
fn r5_with_three_racks_a_copy_moves_only_within_its_rack() {
    let log = Testbed::new(6, 3, 60);
    let range = legal_moves(&log).next().unwrap().range;
    let to = spare(&log, range);
    for from in voters(&log, range) {
        let request = move_of(&log, range, from, to, Cause::Balance);
        if from.0 % 3 == to.0 % 3 {
            assert!(log.map.check_move(&request).is_ok());
        } else {
            assert_eq!(refusal(&log, request), SharedRack);
        }
    }
}

#[test]
fn r5_short_of_racks_copies_share_one_until_it_returns() {
    let mut log = Testbed::new(6, 3, 60);
    let rack = [ProcessId(0), ProcessId(3)];
    log.kill(&rack);
    settle(&mut log);
    assert_eq!(log.map.degraded().len(), 0);
    log.revive(&rack);
    settle(&mut log);
    for range in log.map.ranges() {
        let mut racks: Vec<u16> = voters(&log, range).iter().map(|node| node.0 % 3).collect();
        racks.sort_unstable();
        assert_eq!(racks, [0, 1, 2]);
    }
}

#[test]
fn r6_the_destination_is_in_the_window() {
    let log = cluster();
    for to in [outsider(&log, RANGE), log.map.coordinator(), ProcessId(u16::MAX)] {
        assert_eq!(refusal(&log, Move { add: smallvec![to], ..balance(&log, RANGE) }), OutsideWindow);
    }
}

#[test]
fn r6_balance_never_passes_the_cap() {
    let mut log = cluster();
    let target = spare(&log, RANGE);
    let filling = |log: &Testbed| legal_moves(log).find(|request| request.add[0] == target);
    while let Some(request) = filling(&log) {
        order(&mut log, request);
    }
    assert_eq!(log.map.load(target).held, 33, "its share is 30");
    let idle = log.map.ranges().find(|&range| spare(&log, range) == target && log.map.order(range).is_none());
    assert_eq!(refusal(&log, balance(&log, idle.unwrap())), OverCap);
}

#[test]
fn r6_two_nodes_have_few_more_ranges_in_common_than_chance_gives() {
    pair_up_to(RulesVersion::V1, 34);
    pair_up_to(RulesVersion::V2, 28);
}

fn pair_up_to(rules: RulesVersion, most: u32) {
    let mut log = under(rules, 24, 24, 2_400);
    let a = ProcessId(0);
    let b = (1..24).map(ProcessId).find(|&b| log.map.shares().in_common(a, b) == 26).unwrap();
    let pairing = |log: &Testbed| {
        let range = log.map.ranges().find(|&range| {
            voters(log, range)[0] == a && spare(log, range) == b && log.map.order(range).is_none()
        });
        range.map(|range| move_of(log, range, voters(log, range)[2], b, Cause::Balance)).unwrap()
    };
    assert_eq!(
        (log.map.shares().pair_cap(a, b), log.map.shares().pair_target(a, b)),
        (34, 28),
        "chance gives 26"
    );
    loop {
        let pairs = |m: &Move| m.add[0] == b && m.remove[0] != a && voters(&log, m.range).contains(&a);
        let Some(request) = legal_moves(&log).find(pairs) else { break };
        order(&mut log, request);
    }
    assert_eq!(log.map.shares().in_common(a, b), most);
    assert_eq!(refusal(&log, pairing(&log)), OverPairCap);
}

#[test]
fn r6_deaths_do_not_raise_the_cap_and_repair_may_pass_it() {
    let mut log = Testbed::new(6, 6, 60);
    let cap = log.map.shares().cap(ProcessId(0));
    log.kill(&[ProcessId(5)]);
    settle(&mut log);
    assert_eq!((log.map.shares().cap(ProcessId(0)), log.map.degraded().len()), (cap, 0));
    assert!(log.map.copies_on(ProcessId(0)) > cap);
}

#[test]
fn r7_the_cause_must_be_true() {
    let log = cluster();
    for cause in [Cause::Repair, Cause::Drain, Cause::Resize, Cause::Stray] {
        assert_eq!(refusal(&log, Move { cause, ..balance(&log, RANGE) }), FalseCause(cause));
    }
}

#[test]
fn r7_an_order_names_the_deaths_that_it_relies_on() {
    let mut log = cluster();
    let (voter, other) = (voters(&log, RANGE)[0], spare(&log, RANGE));
    log.kill(&[voter, other]);
    let last = *log.map.window(RANGE).last().unwrap();
    let approval = log.map.check_move(&move_of(&log, RANGE, voter, last, Cause::Repair)).unwrap();
    let Task::Move { relies_on, .. } = approval.order.task else { panic!() };
    assert_eq!(relies_on[..], [voter, other]);
}

#[test]
fn r8_balance_has_a_budget_and_a_rest() {
    let mut log = cluster();
    log.amend(|charter| charter.limits.balance_moves_per_minute = 1);
    let first = balance(&log, RANGE);
    order(&mut log, first);
    log.finish_orders();
    let mut later = log.clone();
    later.wait(600_000);
    let [same, other] =
        [true, false].map(|same| legal_moves(&later).find(|m| (m.range == RANGE) == same).unwrap());
    assert_eq!(refusal(&log, other.clone()), OverBudget);
    log.wait(60_000);
    assert!(log.map.check_move(&other).is_ok());
    assert_eq!(refusal(&log, same.clone()), Resting);
    later.amend(|charter| charter.limits.balance_moves_per_minute = 0);
    assert_eq!(refusal(&later, same), OverBudget);
}

#[test]
fn r8_balance_waits_for_repair() {
    let mut log = cluster();
    log.kill(&[outsider(&log, RANGE)]);
    assert_eq!(refusal(&log, balance(&log, RANGE)), RepairFirst);
}

#[test]
fn r8_a_misplaced_copy_moves_before_any_other() {
    let mut log = Testbed::new(24, 8, 8);
    let draining = voters(&log, RANGE)[2];
    let other = balance(&log, RANGE);
    log.amend(|charter| charter.members[usize::from(draining.0)].standing = Standing::Draining);
    assert_eq!(refusal(&log, other), StrayFirst);
}

#[test]
fn r10_only_the_charter_changes_the_copy_count() {
    let mut log = cluster();
    let grow = Move { remove: smallvec![], cause: Cause::Resize, ..balance(&log, RANGE) };
    assert_eq!(refusal(&log, grow), WrongCopyCount);
    for copies in [5, 3] {
        log.amend(|charter| charter.limits.copies = copies);
        settle(&mut log);
        assert!(log.map.ranges().all(|range| voters(&log, range).len() == usize::from(copies)));
        let shrink = Move { add: smallvec![], cause: Cause::Resize, ..balance(&log, RANGE) };
        assert_eq!(refusal(&log, shrink), if copies == 5 { WrongCopyCount } else { TooFewVoters });
    }
}

#[test]
fn with_three_nodes_the_backlog_says_why_repair_waits() {
    let (mut log, mut backlog) = (Testbed::new(3, 3, 10), Backlog::default());
    log.kill(&[ProcessId(1)]);
    assert!(backlog.refresh(&log.map));
    assert_eq!(backlog.longest_wait_ms(false), None);
    assert!(backlog.blocked(&log.map)[0].starts_with("10 ranges cannot be repaired, as no other node"));
    log.revive(&[ProcessId(1)]);
    backlog.refresh(&log.map);
    assert!(backlog.blocked(&log.map).is_empty());
}

#[test]
fn a_trickle_of_repairs_leaves_the_backlog_as_old_as_it_was() {
    let (mut log, mut backlog) = (cluster(), Backlog::default());
    log.kill(&[voters(&log, RANGE)[0]]);
    backlog.refresh(&log.map);
    let degraded = backlog.due().len();
    backlog.age(3_000);
    let request = due_move(&log, RANGE);
    backlog.note(&log.propose(vec![Command::Move(request)]).touched);
    backlog.refresh(&log.map);
    assert_eq!((backlog.due().len(), backlog.longest_wait_ms(true)), (degraded - 1, Some(3_000)));
}

#[test]
fn five_copies_on_three_racks_leave_no_rack_a_majority() {
    let with_a_majority_in_one_rack = |log: &Testbed| {
        let most = |range| {
            (0..3).map(|rack| voters(log, range).iter().filter(|node| node.0 % 3 == rack).count()).max()
        };
        log.map.ranges().filter(|&range| most(range) > Some(2)).count()
    };
    let mut log = under(RulesVersion::V1, 12, 3, 120);
    log.amend(|charter| charter.limits.copies = 5);
    settle(&mut log);
    assert!(with_a_majority_in_one_rack(&log) > 0);

    log.amend(|charter| charter.rules = RulesVersion::V2);
    settle(&mut log);
    assert_eq!(with_a_majority_in_one_rack(&log), 0);
    log.kill(&[ProcessId(0)]);
    settle(&mut log);
    assert_eq!(with_a_majority_in_one_rack(&log), 0);
}
