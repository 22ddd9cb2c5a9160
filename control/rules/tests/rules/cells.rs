//! Cells: where ranges go, what is counted within one, and what its losses do.

use std::collections::BTreeSet;

use countersign_rules::{CharterError, Map, Waiver, check_charter};
use countersign_testbed::{give_sites, member};
use countersign_types::charter::Shortage;
use countersign_types::{Charter, Genesis, codec};

use super::*;

pub fn in_cells(nodes: usize, racks: usize, sites: usize, ranges: usize) -> Genesis {
    let mut genesis = genesis(nodes, racks, ranges);
    give_sites(&mut genesis.charter, sites);
    genesis.charter.deal_cells(genesis.charter.usual_cell_size());
    genesis
}

/// Six cells of 15, each with one node in every rack.
fn cluster() -> Testbed {
    Testbed::from_genesis(&in_cells(90, 15, 0, 3_000))
}

fn nodes_of(log: &Testbed, cell: usize) -> Vec<ProcessId> {
    log.map.charter().cells()[cell].nodes.iter().copied().collect()
}

fn number_of(log: &Testbed, node: ProcessId) -> u16 {
    log.map.charter().cell_of(node).unwrap().number
}

/// The cell of each range's window.
fn homes(log: &Testbed) -> Vec<u16> {
    log.map.ranges().map(|range| number_of(log, log.map.window(range)[0])).collect()
}

fn count_in(log: &Testbed, cell: u16) -> usize {
    homes(log).into_iter().filter(|&home| home == cell).count()
}

/// One at a time, with its repairs in between, so that no range loses its majority.
fn kill_in_turn(log: &mut Testbed, nodes: &[ProcessId]) {
    for &node in nodes {
        let waiver = Waiver { nodes: log.incarnations(&[node]) };
        log.log(&[Entry::Waiver(log.decision(log.map.charter(), waiver))]);
        log.kill(&[node]);
        settle(log);
    }
}

#[track_caller]
pub fn assert_at_home(log: &Testbed) {
    for (range, home) in log.map.ranges().zip(homes(log)) {
        let voters = voters(log, range);
        assert_eq!(voters.len(), usize::from(log.map.charter().limits.copies));
        assert!(voters.iter().all(|&node| number_of(log, node) == home && !log.map.is_dead(node)), "{range}");
        assert!(log.map.due(range).is_none());
    }
    // A map that is read anew counts every cell's copies from nothing.
    let fresh: Map = codec::decode(&codec::encode(&log.map)).unwrap();
    let caps = |map: &Map| Vec::from_iter(map.charter().with_role(Role::Node).map(|it| map.shares().cap(it)));
    assert_eq!(caps(&fresh), caps(&log.map));
}

#[test]
fn a_range_and_its_window_lie_in_one_cell_and_spread_over_its_racks_and_sites() {
    for (sites, copies) in [(0, 3), (0, 5), (3, 3), (3, 5)] {
        let mut genesis = in_cells(90, 15, sites, 3_000);
        genesis.charter.limits.copies = copies;
        let log = Testbed::from_genesis(&genesis);
        assert_at_home(&log);
        for range in log.map.ranges() {
            let window = log.map.window(range);
            assert_eq!(BTreeSet::from_iter(window.iter().map(|&node| number_of(&log, node))).len(), 1);
            assert!(!log.map.shares_a_rack(range) && !log.map.depends_on_a_site(range));
        }
    }
}

#[test]
fn one_listed_cell_places_as_none_does() {
    let (plain, mut listed) = (genesis(24, 8, 500), in_cells(24, 8, 0, 500));
    let second = listed.charter.seventh.cells.list.pop().unwrap();
    listed.charter.seventh.cells.list[0].nodes.extend(second.nodes);
    let [plain, listed] = [plain, listed].map(|it| Testbed::from_genesis(&it));
    assert!(plain.map.ranges().all(|range| voters(&plain, range) == voters(&listed, range)));
}

#[test]
fn ranges_follow_the_cells_weights_and_only_their_proportions() {
    let mut log = cluster();
    let before = homes(&log);
    log.amend(|charter| charter.seventh.cells.list.iter_mut().for_each(|cell| cell.weight *= 7));
    assert_eq!(homes(&log), before);

    log.amend(|charter| charter.seventh.cells.list[0].weight *= 5);
    assert!(homes(&log).into_iter().zip(before).all(|(now, was)| now == was || now == 1));
    assert!((1_400..1_600).contains(&count_in(&log, 1)));
    settle(&mut log);
    assert_at_home(&log);
}

#[test]
fn a_coordinator_cannot_move_a_copy_to_another_cell() {
    let log = cluster();
    let from = voters(&log, RANGE)[0];
    for to in log.with_role(Role::Node).into_iter().filter(|&to| number_of(&log, to) != number_of(&log, from))
    {
        let request = move_of(&log, RANGE, from, to, Cause::Balance);
        assert_eq!(conviction(&log, Command::Move(request)), Refusal::OutsideWindow);
    }
}

#[test]
fn a_coordinator_cannot_bring_two_nodes_of_different_cells_together_twice() {
    let mut log = cluster();
    log.amend(|charter| {
        charter.seventh.cells.list[1].weight *= 20;
        charter.seventh.cells.pace = u16::MAX;
    });
    let (old, new) = (nodes_of(&log, 0)[0], nodes_of(&log, 1)[1]);
    let is_useful =
        |&range: &RangeId| voters(&log, range).contains(&old) && log.map.window(range).contains(&new);
    let ranges = Vec::from_iter(log.map.ranges().filter(is_useful));
    // It takes every move that it is allowed, but for those that remove its one node, or leave it no room for the other.
    for range in ranges.iter().copied().cycle().take(3 * ranges.len()) {
        let (voters, mut window) = (voters(&log, range), log.map.window(range));
        window.sort_by_key(|&to| to != new);
        let moves = window.iter().flat_map(|&to| voters.iter().map(move |&from| (from, to)));
        let mut moves = moves.filter(|&(from, _)| from != old && !voters.contains(&new));
        let legal = moves.find_map(|(from, to)| {
            Some(move_of(&log, range, from, to, Cause::Stray)).filter(|it| log.map.check_move(it).is_ok())
        });
        if let Some(request) = legal {
            order(&mut log, request);
            log.finish_orders();
        }
    }
    assert!(ranges.len() > 10);
    assert_eq!(log.map.shares().in_common(old, new), 1);
    settle(&mut log);
    assert_at_home(&log);
}

#[test]
fn shares_and_caps_count_within_the_cell() {
    let mut log = cluster();
    let (own, other) = (nodes_of(&log, 0), nodes_of(&log, 1)[1]);
    let ranges = count_in(&log, 1) as u32;
    let shares = log.map.shares();
    assert_eq!(shares.share(own[1], 100), ranges * 3 / 15);
    assert_eq!(shares.pair_cap(own[1], own[2]), ranges * 3 / 15 * 2 * 125 / 1_400 + 2);
    assert_eq!(shares.pair_cap(own[2], other), 2);

    let elsewhere = shares.share(other, 100);
    kill_in_turn(&mut log, &own[..3]);
    let shares = log.map.shares();
    assert_eq!((shares.share(own[3], 100), shares.share(other, 100)), (ranges * 3 / 12, elsewhere));
    assert_eq!(shares.cap(own[3]), shares.share(own[3], 103));
}

#[test]
fn a_cell_repairs_four_deaths_itself_and_each_further_one_sends_ranges_away() {
    // With fewer ranges, what four nodes share is mostly luck.
    let mut log = Testbed::from_genesis(&in_cells(90, 15, 0, 18_000));
    let (before, nodes) = (homes(&log), nodes_of(&log, 0));
    kill_in_turn(&mut log, &nodes[..4]);
    assert_eq!(homes(&log), before);
    assert_at_home(&log);

    let most = nodes.iter().map(|&node| log.map.copies_on(node)).max().unwrap();
    let shared = |log: &Testbed| {
        let pairs = (12..15).flat_map(|a| (11..a).map(move |b| (a, b)));
        pairs.map(|(a, b)| log.map.shares().in_common(nodes[a], nodes[b])).sum::<u32>()
    };
    let after_four = shared(&log);
    for dead in 5..=11 {
        kill_in_turn(&mut log, &nodes[dead - 1..dead]);
        assert_at_home(&log);
        let weight = 15.0 * ((15 - dead) * (14 - dead)) as f64 / 110.0;
        assert!((count_in(&log, 1) as f64 / (18_000.0 * weight / (75.0 + weight)) - 1.0).abs() < 0.15);
        assert!(homes(&log).iter().zip(&before).all(|(now, was)| now == was || *was == 1));
        assert!(nodes.iter().all(|&node| log.map.copies_on(node) <= most));
        // A weight that fell only in step with the live nodes would triple this.
        assert!(2 * shared(&log) < 3 * after_four, "{} after {after_four}", shared(&log));
    }
    kill_in_turn(&mut log, &nodes[11..12]);
    assert_eq!(nodes.iter().map(|&node| log.map.copies_on(node)).sum::<u32>(), 0, "three racks are too few");

    log.revive(&nodes[..12]);
    settle(&mut log);
    assert_eq!(homes(&log), before);
    assert_at_home(&log);
}

#[test]
fn a_move_out_of_a_stricken_cell_relies_on_its_dead() {
    let mut log = cluster();
    let (before, nodes) = (homes(&log), nodes_of(&log, 0));
    kill_in_turn(&mut log, &nodes[..4]);
    log.kill(&nodes[4..5]);
    let leaving = log
        .map
        .ranges()
        .zip(homes(&log))
        .zip(before)
        .find(|((range, now), was)| now != was && log.map.due(*range).is_some());
    let request = due_move(&log, leaving.unwrap().0.0);
    let relies_on = BTreeSet::from_iter(order(&mut log, request).task.relies_on().iter().copied());
    assert_eq!(relies_on, BTreeSet::from_iter(nodes[..5].iter().copied()));
}

#[test]
fn two_racks_die_without_sending_a_range_to_another_cell_in_whatever_order() {
    for racks in [4, 6] {
        let mut log = Testbed::from_genesis(&in_cells(72, racks, 0, 600));
        let before = homes(&log);
        let mut lost =
            Vec::from_iter((0..72).filter(|node| node % racks < 2).map(|node| ProcessId(node as u16)));
        lost.sort_by_key(|&node| number_of(&log, node));
        for node in lost {
            log.kill(&[node]);
            assert!(log.map.is_dead(node));
            assert_eq!(homes(&log), before);
        }
    }
}

#[test]
fn the_last_fit_cell_does_not_take_the_whole_clusters_ranges() {
    let mut log = Testbed::from_genesis(&in_cells(72, 6, 0, 600));
    let spared = nodes_of(&log, 0).into_iter().find(|node| node.0 % 6 == 0);
    let lost = Vec::from_iter((0..72).map(ProcessId).filter(|&node| node.0 % 6 < 3 && Some(node) != spared));
    let waiver = Waiver { nodes: log.incarnations(&lost) };
    log.log(&[Entry::Waiver(log.decision(log.map.charter(), waiver))]);
    log.kill(&lost);
    assert!(lost.iter().all(|&node| log.map.is_dead(node)) && count_in(&log, 1) < 200);
}

#[test]
fn a_cell_that_loses_its_part_of_a_site_gives_its_ranges_up() {
    let mut log = Testbed::from_genesis(&in_cells(120, 12, 3, 1_200));
    let site = log.map.charter().sites["s0"].clone();
    let lost = Vec::from_iter(nodes_of(&log, 0).into_iter().filter(|node| site.contains(node)));
    kill_in_turn(&mut log, &lost);
    assert_eq!(count_in(&log, 1), 0);
    assert_at_home(&log);
    assert!(log.map.ranges().all(|range| !log.map.depends_on_a_site(range)));
}

#[test]
fn a_new_node_takes_copies_only_from_its_cell_and_what_its_weight_brings() {
    let mut log = cluster();
    let before = homes(&log);
    let change = log.change(|charter| charter.members.push(member("new".into(), Role::Node, "r0".into())));
    log.log(&[Entry::Amendment(countersign_testbed::applied(&change, log.map.charter()))]);
    let new = log.map.charter().by_name("new").unwrap();
    let moved = Vec::from_iter(homes(&log).into_iter().zip(before).filter(|(now, was)| now != was));
    assert!((10..60).contains(&moved.len()) && moved.iter().all(|&(now, _)| now == number_of(&log, new)));
    settle(&mut log);
    assert_at_home(&log);
}

#[test]
fn five_copies_fit_and_cells_dissolve_when_most_nodes_leave() {
    let mut log = Testbed::from_genesis(&in_cells(45, 9, 0, 300));
    log.amend(|charter| charter.limits.copies = 5);
    settle(&mut log);
    assert_at_home(&log);
    log.amend(|it| {
        it.members[9..45].iter_mut().for_each(|it| it.standing = countersign_types::Standing::Draining)
    });
    settle(&mut log);
    assert_eq!(log.map.charter().cells().len(), 1);
    assert_at_home(&log);
}

#[test]
fn a_charter_with_unusable_cells_is_refused() {
    let error = |sites, edit: &dyn Fn(&mut Charter)| {
        let mut charter = in_cells(60, 12, sites, 1).charter;
        edit(&mut charter);
        check_charter(&charter).unwrap_err()
    };
    let keep = |charter: &mut Charter, stays: fn(u16) -> bool| {
        let [first, second, ..] = &mut charter.seventh.cells.list[..] else { panic!() };
        second.nodes.extend(first.nodes.extract_if(.., |node| !stays(node.0)));
    };
    let unfit = |shortage| CharterError::UnfitCell { cell: 1, shortage };
    assert_eq!(error(0, &|it| keep(it, |node| node < 6)), unfit(Shortage::Nodes));
    assert_eq!(error(3, &|it| keep(it, |node| node % 3 > 0)), unfit(Shortage::Sites));
    assert_eq!(error(3, &|it| keep(it, |node| node % 12 < 5)), unfit(Shortage::Racks));
    assert_eq!(
        error(0, &|it| _ = it.seventh.cells.list[0].nodes.pop_first()),
        CharterError::NoCell("n0".into())
    );
    for stranger in [0, 60, 999] {
        let add = |it: &mut Charter| _ = it.seventh.cells.list[1].nodes.insert(ProcessId(stranger));
        assert_eq!(error(0, &add), CharterError::BadCell(2));
    }
    assert_eq!(error(0, &|it| it.seventh.cells.list[1].number = 1), CharterError::BadCell(1));
    assert_eq!(error(0, &|it| it.seventh.cells.list[1].weight = 0), CharterError::BadCell(2));
    assert_eq!(error(0, &|it| it.seventh.cells.size = 5), CharterError::CellSize { size: 5, least: 6 });
    assert_eq!(error(0, &|it| it.rules = RulesVersion::V6), CharterError::BeyondRules(RulesVersion::V6));
}
