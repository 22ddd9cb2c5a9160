use countersign_rules::Refusal::*;
use countersign_rules::bounds::DRAW_BURST;
use countersign_rules::{Hindrance, OperatorMerge, Unpin};
use countersign_types::command::Route;
use countersign_types::order::{Ending, Statement, Task};
use countersign_types::{Bytes, Feature, Standing};

use super::*;

/// Returns the child, at home in its own window.
fn split(log: &mut Testbed, at: &str) -> RangeId {
    let (at, range) = (Bytes::from(at.to_owned()), log.map.route(Route::At(at.as_bytes())));
    let wish = Statement::WantSplit { range, version: log.map.version(range).unwrap(), at: at.clone() };
    log.block(&[log.statements(voters(log, range)[0], vec![wish])]).unwrap();
    log.finish_orders();
    log.draw();
    settle(log);
    log.map.route(Route::At(&at))
}

fn pairs(log: &mut Testbed, lower: RangeId, upper: RangeId) -> bool {
    log.offer_to_merge(&[lower, upper], &[upper]);
    log.map.joining(upper) == Some(lower)
}

/// Has the lower range draw the window that the merge needs, if it needs one, and move there.
fn prepare(log: &mut Testbed, lower: RangeId, upper: RangeId) {
    let mut trial = log.clone();
    if !pairs(&mut trial, lower, upper) && trial.map.draw_due().is_some() {
        *log = trial;
        log.draw();
        settle(log);
    }
}

/// Makes the upper range's moves, and returns the orders to freeze and to absorb.
fn bring_together(log: &mut Testbed, lower: RangeId, upper: RangeId) -> [Order; 2] {
    assert!(pairs(log, lower, upper), "{:?}", Vec::from_iter(log.map.merges_hindered()));
    while log.map.order(lower).is_none() {
        let request = due_move(log, upper);
        let order = order(log, request);
        log.close([log.done(&order)]);
    }
    [upper, lower].map(|range| log.map.order(range).unwrap().clone())
}

fn merge(log: &mut Testbed, lower: RangeId, upper: RangeId) {
    if log.map.charter().has(Feature::MergesDraw) {
        prepare(log, lower, upper);
    }
    bring_together(log, lower, upper);
    log.finish_orders();
    assert!(log.map.is_merged(upper));
}

/// Clusters with room under their caps, and a child of the first range. Only the second one's merges draw.
fn with_child() -> [(Testbed, RangeId); 2] {
    [under(RulesVersion::V6, 24, 8, 240), Testbed::new(24, 8, 3_600)].map(|mut log| {
        let child = split(&mut log, "b");
        (log, child)
    })
}

/// The same, once the child needs no further draw to return.
fn with_child_that_may_return() -> [(Testbed, RangeId); 2] {
    with_child().map(|(mut log, child)| {
        prepare(&mut log, RANGE, child);
        (log, child)
    })
}

fn opinion(log: &Testbed, range: RangeId, voter: usize, is_small: bool) -> Entry {
    let version = log.map.version(range).unwrap();
    log.statements(voters(log, range)[voter], vec![Statement::Small { range, version, is_small }])
}

fn unpin(log: &Testbed, range: RangeId) -> Entry {
    Entry::Unpin(log.decision(log.map.charter(), Unpin { ranges: vec![range] }))
}

#[test]
fn the_upper_range_comes_to_the_lower_ones_nodes_and_leaves_it_its_keys() {
    for (mut log, child) in with_child_that_may_return() {
        let (before, window, ranges) = (voters(&log, RANGE), log.map.window(RANGE), log.map.range_count());
        let [freeze, absorb] = bring_together(&mut log, RANGE, child);
        assert!(matches!((&freeze.task, &absorb.task), (Task::Freeze { .. }, Task::Absorb { .. })));
        assert_eq!((voters(&log, child), log.map.route(Route::At(b"b"))), (before.clone(), child));

        log.close([log.done(&absorb)]);
        assert_eq!(
            (log.map.route(Route::At(b"b")), log.map.range_count(), log.map.merges_done()),
            (RANGE, ranges - 1, 1)
        );
        assert_eq!((voters(&log, RANGE), log.map.window(RANGE)), (before, window));
        assert_eq!((log.map.orders().len(), log.map.draw_due(), log.map.merges_open()), (0, None, 0));
    }
}

#[test]
fn it_takes_every_voter_of_both_ranges() {
    for (start, child) in with_child() {
        let all: Vec<_> =
            [child, RANGE].into_iter().flat_map(|range| (0..3).map(move |voter| (range, voter))).collect();
        for silent in 0..=all.len() {
            let mut log = start.clone();
            for (_, &(range, voter)) in all.iter().enumerate().filter(|(at, _)| *at != silent) {
                log.log(&[opinion(&log, range, voter, true)]);
            }
            log.offer_to_merge(&[], &[child]);
            let draws = log.map.charter().has(Feature::MergesDraw);
            let is_agreed = silent == all.len();
            assert_eq!(log.map.joining(child).is_some(), is_agreed && !draws);
            assert_eq!(log.map.draw_due().is_some(), is_agreed && draws);
        }
    }
}

#[test]
fn a_voter_changes_its_mind_only_once_in_a_rest_time() {
    for (mut log, child) in with_child() {
        let say = |log: &mut Testbed, is_small| log.block(&[opinion(log, child, 0, is_small)]).map(drop);
        assert_eq!(say(&mut log, false), Err(NothingNew));
        for _ in 0..2 {
            let answers = [true, true, false, true, false].map(|is_small| say(&mut log, is_small));
            assert_eq!(answers, [Ok(()), Err(NothingNew), Ok(()), Err(NothingNew), Err(NothingNew)]);
            log.wait(600_000);
        }
    }
}

#[test]
fn a_boundary_from_the_genesis_stays_until_operators_let_it_go() {
    let (mut log, upper) = (cluster(), RangeId(1));
    assert!(!pairs(&mut log, RANGE, upper));
    let mut short = log.decision(log.map.charter(), Unpin { ranges: vec![upper] });
    short.signatures.pop();
    assert_eq!(rejection(&mut log, Entry::Unpin(short)), Unendorsed);

    let decision = unpin(&log, upper);
    log.block(std::slice::from_ref(&decision)).unwrap();
    assert_eq!(rejection(&mut log, decision), NothingNew);
    merge(&mut log, RANGE, upper);
}

#[test]
fn nothing_merges_until_operators_sign_for_the_second_rules() {
    let mut log = under(RulesVersion::V1, 24, 8, 240);
    let (child, decision) = (split(&mut log, "b"), unpin(&log, RangeId(1)));
    let said = opinion(&log, child, 0, true);
    assert_eq!((rejection(&mut log, said), rejection(&mut log, decision)), (NothingNew, NoMergesYet));

    log.amend(|charter| charter.rules = RulesVersion::V2);
    assert!(log.map.is_pinned(RangeId(1)));
    merge(&mut log, RANGE, child);
}

#[test]
fn keys_join_a_window_that_never_had_them_only_by_a_draw_that_they_pay_for() {
    for (mut log, keys) in with_child() {
        let mut drawn = 1;
        // Each time there is a new range just below the keys.
        for number in 0..20 {
            let below = split(&mut log, &format!("a{number:02}"));
            let window = log.map.window(below);
            assert!(!pairs(&mut log, below, keys));
            log.draw();
            settle(&mut log);
            drawn += u64::from(log.map.window(below) != window);
        }
        assert!((2..=DRAW_BURST).contains(&drawn), "{drawn} draws");
    }
}

/// The cluster's id seeds its draws, and covers the version of the rules. These sizes draw no nodes that are at a cap.
#[test]
fn ranges_that_were_split_off_downward_merge_after_a_draw() {
    [under(RulesVersion::V3, 24, 8, 240), Testbed::new(24, 8, 3_600)]
        .into_iter()
        .for_each(merge_after_a_draw);
}

fn merge_after_a_draw(mut log: Testbed) {
    let elder = split(&mut log, "b");
    let younger = split(&mut log, "a");
    assert!(!pairs(&mut log, younger, elder));
    assert_eq!(log.draw().touched, [younger]);
    settle(&mut log);
    merge(&mut log, younger, elder);
}

/// Spends all the draws of the keys from `at` on, and returns their range.
fn without_draws(log: &mut Testbed, at: &str) -> RangeId {
    let keys = split(log, at);
    for _ in 0..DRAW_BURST {
        let child = split(log, &format!("{at}z"));
        merge(log, keys, child);
    }
    keys
}

#[test]
fn keys_with_no_draw_left_enter_no_new_window_through_the_child_of_a_neighbour_that_paid() {
    for (rules, gets_in) in [(RulesVersion::V2, true), (RulesVersion::V3, false)] {
        let mut log = under(rules, 24, 8, 2_400);
        // The neighbour's window has had the keys, and the host's has had neither.
        let neighbour = split(&mut log, "b");
        let keys = without_draws(&mut log, "d");
        for _ in 2..DRAW_BURST {
            let child = split(&mut log, "c");
            merge(&mut log, neighbour, child);
        }
        let host = split(&mut log, "a");
        assert!(!pairs(&mut log, host, neighbour));
        log.draw();
        settle(&mut log);

        // The neighbour has paid with its last draw, so its child keeps its window, and can take in the keys.
        let child = split(&mut log, "c");
        merge(&mut log, host, neighbour);
        merge(&mut log, child, keys);
        assert_eq!(pairs(&mut log, host, child), gets_in, "{rules:?}");
    }
}

#[test]
fn operators_can_order_a_merge_that_lacks_a_draw_and_a_replay_of_that_prolongs_nothing() {
    [under(RulesVersion::V3, 24, 8, 2_400), Testbed::new(24, 8, 3_600)]
        .into_iter()
        .for_each(order_a_merge_without_a_draw);
}

fn order_a_merge_without_a_draw(mut log: Testbed) {
    let keys = without_draws(&mut log, "d");
    let below = split(&mut log, "a");
    assert!(!pairs(&mut log, below, keys));
    assert_eq!(log.map.merges_hindered().collect::<Vec<_>>(), [(keys, Hindrance::NoDraw)]);

    let order = Entry::Merge(
        log.decision(log.map.charter(), OperatorMerge { ranges: vec![keys], until_ms: log.time_ms + 60_000 }),
    );
    log.block(std::slice::from_ref(&order)).unwrap();
    assert_eq!((rejection(&mut log, order.clone()), log.map.merges_hindered().count()), (NothingNew, 0));
    let mut lapsed = log.clone();
    lapsed.wait(60_000);
    assert_eq!((rejection(&mut lapsed, order), pairs(&mut lapsed, below, keys)), (NothingNew, false));
    merge(&mut log, below, keys);
}

#[test]
fn operators_can_order_a_merge_that_a_cap_holds_up() {
    let mut log = Testbed::new(24, 8, 2_400);
    let mut keys = (0..200).map(|number| format!("b{number:03}"));
    // Splits go on until one leaves a range on nodes that have too many in common.
    let (lower, upper) = loop {
        let upper = split(&mut log, &keys.next().expect("no cap was reached"));
        let lower = log.map.route(Route::Below(Some(&log.map.span(upper).unwrap().start)));
        let mut trial = log.clone();
        if !pairs(&mut trial, lower, upper) && trial.map.merges_hindered().eq([(upper, Hindrance::OverCap)]) {
            log = trial;
            break (lower, upper);
        }
    };
    let order = log
        .decision(log.map.charter(), OperatorMerge { ranges: vec![upper], until_ms: log.time_ms + 60_000 });
    log.block(&[Entry::Merge(order)]).unwrap();
    merge(&mut log, lower, upper);
}

#[test]
fn an_heir_that_has_a_draw_left_joins_only_a_new_window_that_the_lower_range_has_moved_to() {
    let mut log = Testbed::new(24, 8, 3_600);
    let (child, window) = (split(&mut log, "b"), log.map.window(RANGE));
    assert!(!pairs(&mut log, RANGE, child));
    assert_eq!(log.draw().touched, [RANGE]);
    assert_ne!(log.map.window(RANGE), window);
    // Voters that will not leave are given nothing.
    assert!(!pairs(&mut log, RANGE, child) && log.map.draw_due().is_none());
    settle(&mut log);
    assert!(pairs(&mut log, RANGE, child));
}

#[test]
fn an_heir_returns_without_a_draw_under_earlier_rules_or_among_few_nodes() {
    for mut log in [under(RulesVersion::V6, 24, 8, 3_600), Testbed::new(8, 8, 3_600)] {
        let child = split(&mut log, "b");
        assert!(pairs(&mut log, RANGE, child));
    }
}

#[test]
fn splits_and_merges_together_draw_no_more_than_the_budget() {
    let (mut log, mut windows) = (Testbed::new(24, 8, 3_600), Vec::new());
    for _ in 0..20 {
        windows.push(log.map.window(RANGE));
        let child = split(&mut log, "b");
        windows.push(log.map.window(child));
        merge(&mut log, RANGE, child);
    }
    windows.dedup();
    assert_eq!(windows.len() as u64, 1 + DRAW_BURST);
}

#[test]
fn a_merge_wins_back_no_draw() {
    let mut log = under(RulesVersion::V6, 24, 8, 240);
    let draws = |_: &u32| {
        let child = split(&mut log, "b");
        let has_drawn = log.map.window(child) != log.map.window(RANGE);
        merge(&mut log, RANGE, child);
        has_drawn
    };
    assert_eq!((0..20).filter(draws).count() as u64, DRAW_BURST);
}

#[test]
fn a_coordinator_can_neither_steer_the_upper_range_nor_move_the_lower() {
    for (mut log, child) in with_child_that_may_return() {
        log.wait(600_000);
        let to = spare(&log, RANGE);
        let away: Vec<_> = voters(&log, RANGE)
            .into_iter()
            .map(|from| move_of(&log, RANGE, from, to, Cause::Balance))
            .collect();
        assert!(pairs(&mut log, RANGE, child));
        // At each of its moves, the upper range is offered every node but the lower one's.
        let mut moves = 0;
        while log.map.order(RANGE).is_none() {
            // The upper range's moves may fill the cap of a pair of nodes, which is checked first.
            let refusals: Vec<_> =
                away.iter().map(|it| conviction(&log, Command::Move(it.clone()))).collect();
            assert!(refusals.contains(&Merging), "{refusals:?}");
            let (due, taken) = (due_move(&log, child), [RANGE, child].map(|it| voters(&log, it)).concat());
            for aside in log.with_role(Role::Node).into_iter().filter(|node| !taken.contains(node)) {
                let astray = Move { add: [aside][..].into(), ..due.clone() };
                assert_eq!(conviction(&log, Command::Move(astray)), OutsideWindow);
            }
            let order = order(&mut log, due);
            log.close([log.done(&order)]);
            moves += 1;
        }
        assert!(moves > 0 && voters(&log, child) == voters(&log, RANGE));
    }
}

#[test]
fn a_death_parts_the_two_and_they_rest() {
    for (mut log, child) in with_child_that_may_return() {
        let (window, node) = (log.map.window(child), voters(&log, RANGE)[0]);
        assert!(pairs(&mut log, RANGE, child));
        log.kill(&[node]);
        assert_eq!((log.map.joining(child), due_move(&log, RANGE).cause), (None, Cause::Repair));
        log.revive(&[node]);
        assert_eq!((pairs(&mut log, RANGE, child), log.map.window(child)), (false, window));
        assert_eq!(log.map.draw_due(), None);
        log.wait(600_000);
        if log.map.charter().has(Feature::MergesDraw) {
            prepare(&mut log, RANGE, child);
        }
        assert!(pairs(&mut log, RANGE, child));
    }
}

#[test]
fn a_range_that_has_frozen_is_let_go_only_after_the_lower_one_gave_up() {
    for (mut log, child) in with_child_that_may_return() {
        let [freeze, absorb] = bring_together(&mut log, RANGE, child);
        let ranges = log.map.range_count();
        let (ordered, ending) = (freeze.version, Ending::Abandoned { stalled: false });
        let voters = log.map.voters(child);
        let thawed = Statement::Finished { range: child, ordered, version: ordered + 2, voters, ending };
        log.close([thawed.clone()]);
        assert_eq!(log.map.order(child), Some(&freeze));

        log.close([log.abandoned(&absorb, false)]);
        log.close([thawed]);
        assert_eq!((log.map.orders().len(), log.map.range_count()), (0, ranges));
    }
}

#[test]
fn a_rebuild_names_both_halves_of_an_open_merge() {
    for (mut log, child) in with_child_that_may_return() {
        bring_together(&mut log, RANGE, child);
        let [a, b, survivor] = voters(&log, RANGE)[..] else { panic!() };
        log.kill(&[a, b]);
        log.amend(|charter| {
            [a, b].iter().for_each(|lost| charter.members[usize::from(lost.0)].standing = Standing::Retired)
        });
        let rebuild = |ranges: &[RangeId]| {
            log.rebuild(log.map.charter(), ranges.iter().map(|&range| (range, survivor)).collect())
        };
        let (half, both) = (rebuild(&[child]), rebuild(&[RANGE, child]));
        assert_eq!(rejection(&mut log, half), HalfAMerge(child));
        log.block(&[both]).unwrap();
    }
}
