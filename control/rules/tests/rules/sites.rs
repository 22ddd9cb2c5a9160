//! Copies in different sites: what failures, operators and a hostile coordinator can do to that.

use countersign_rules::{Backlog, CharterError, Obstacle, Waiver, check_charter};
use countersign_testbed::give_sites;
use countersign_types::{Hash, Standing};

use crate::*;

fn sited(nodes: usize, racks: usize, sites: usize, ranges: usize) -> Testbed {
    let mut genesis = genesis(nodes, racks, ranges);
    give_sites(&mut genesis.charter, sites);
    Testbed::from_genesis(&genesis)
}

fn nodes_of(log: &Testbed, site: &str) -> Vec<ProcessId> {
    log.map.charter().sites[site].iter().copied().collect()
}

/// How many copies each range has in each site, most first, without repeats.
fn spreads(log: &Testbed) -> Vec<Vec<usize>> {
    let of = |range| {
        let voters = voters(log, range);
        let sites = log.map.charter().sites.values();
        let mut counts =
            Vec::from_iter(sites.map(|site| voters.iter().filter(|it| site.contains(it)).count()));
        counts.sort_by(|a, b| b.cmp(a));
        counts
    };
    Vec::from_iter(std::collections::BTreeSet::from_iter(log.map.ranges().map(of)))
}

fn kill_with_leave(log: &mut Testbed, nodes: &[ProcessId]) {
    log.log(&[Entry::Waiver(log.decision(log.map.charter(), Waiver { nodes: log.incarnations(nodes) }))]);
    log.kill(nodes);
    assert!(nodes.iter().all(|&node| log.map.is_dead(node)));
}

fn set_standing(log: &mut Testbed, nodes: &[ProcessId], standing: Standing) {
    log.amend(|charter| nodes.iter().for_each(|id| charter.members[usize::from(id.0)].standing = standing));
}

/// Every move of the range that the rules allow, whatever its cause.
fn all_legal_moves(log: &Testbed, range: RangeId) -> Vec<Move> {
    let (version, mut moves) = (log.map.version(range).unwrap(), Vec::new());
    for from in voters(log, range).into_iter().map(Some).chain([None]) {
        for to in log.with_role(Role::Node).into_iter().map(Some).chain([None]) {
            for cause in [Cause::Repair, Cause::Drain, Cause::Resize, Cause::Stray, Cause::Balance] {
                moves.push(Move {
                    range,
                    version,
                    add: to.into_iter().collect(),
                    remove: from.into_iter().collect(),
                    cause,
                });
            }
        }
    }
    moves.retain(|request| log.map.check_move(request).is_ok());
    moves
}

#[test]
fn a_new_cluster_has_one_copy_of_each_range_in_each_site_and_even_loads() {
    let log = sited(90, 9, 3, 9_000);
    assert_eq!(spreads(&log), [[1, 1, 1]]);
    assert!(log.map.ranges().all(|range| log.map.due(range).is_none() && log.map.window(range).len() == 4));
    assert!(
        log.with_role(Role::Node).iter().all(|&node| log.map.copies_on(node) <= log.map.shares().cap(node))
    );
}

#[test]
fn one_site_is_as_good_as_none() {
    let (one, none) = (sited(24, 8, 1, 100), sited(24, 8, 0, 100));
    assert!(one.map.ranges().all(|range| one.map.window(range) == none.map.window(range)));
}

#[test]
fn a_move_into_another_copys_site_proves_guilt() {
    let (log, mut tried) = (sited(27, 9, 3, 30), 0);
    for range in log.map.ranges() {
        let (to, charter) = (spare(&log, range), log.map.charter());
        for from in voters(&log, range).into_iter().filter(|&from| charter.site(from) != charter.site(to)) {
            let request = move_of(&log, range, from, to, Cause::Balance);
            assert_eq!(conviction(&log, Command::Move(request)), Refusal::SharedSite);
            tried += 1;
        }
    }
    assert_eq!(tried, 60);
}

#[test]
fn a_lost_rack_is_repaired_inside_its_site() {
    for (nodes, racks) in [(6, 6), (27, 9)] {
        let mut log = sited(nodes, racks, 3, 200);
        let rack = Vec::from_iter((0..nodes as u16).step_by(racks).map(ProcessId));
        log.kill(&rack);
        settle(&mut log);
        assert!(rack.iter().all(|&node| log.map.copies_on(node) == 0));
        assert_eq!(spreads(&log), [[1, 1, 1]]);
    }
}

#[test]
fn no_node_of_a_lost_site_dies_without_operators() {
    // The whole site, within the limit on deaths or beyond it, and most of one.
    for (nodes, racks, spared) in [(6, 6, 0), (60, 30, 0), (60, 30, 5)] {
        let mut log = sited(nodes, racks, 3, 300);
        let site = &nodes_of(&log, "s1")[spared..];
        let applied = log.kill(site);
        assert_eq!(applied.verdicts[0].approved, 0);
        assert!(applied.verdicts[0].refused.iter().all(|it| it.refusal == Refusal::SiteDown));
        let mut backlog = Backlog::default();
        assert!(backlog.refresh(&log.map) && backlog.longest_wait_ms(false).is_none());
        assert!(backlog.blocked(&log.map)[0].contains("draft drain --site s1"));
    }
}

#[test]
fn a_coordinator_is_not_blamed_for_a_death_that_the_rest_of_the_site_overtook() {
    let mut log = sited(12, 6, 3, 50);
    log.undo_log = Some(Default::default());
    let site = nodes_of(&log, "s0");
    log.find_silent(&site[..1]);
    let batch = log.batch_by(log.map.coordinator(), vec![Command::DeclareDead(log.map.incarnation(site[0]))]);
    log.find_silent(&site);
    assert_eq!(only_refusal(&log.log(&[Entry::Batch(batch)])), (Refusal::SiteDown, false));
    assert_eq!(conviction(&log, Command::DeclareDead(log.map.incarnation(site[0]))), Refusal::SiteDown);
}

#[test]
fn a_dead_site_fills_the_others_only_while_operators_drain_it() {
    let mut log = sited(27, 9, 3, 100);
    let site = nodes_of(&log, "s2");
    kill_with_leave(&mut log, &site);
    for range in log.map.ranges() {
        assert_eq!(log.map.due(range), Some(Err(Obstacle::NoDestination(Cause::Repair))));
        assert_eq!(all_legal_moves(&log, range), []);
    }
    set_standing(&mut log, &site, Standing::Draining);
    settle(&mut log);
    assert_eq!((spreads(&log), log.map.degraded().len()), (vec![vec![2, 1, 0]], 0));
    assert!(log.map.ranges().all(|range| log.map.depends_on_a_site(range) && !log.map.shares_a_rack(range)));
    // The site's nodes are more than may be dead, but no longer count.
    assert_eq!(log.kill(&[ProcessId(0)]).verdicts[0].approved, 1);

    log.revive(&site);
    set_standing(&mut log, &site, Standing::Active);
    settle(&mut log);
    assert_eq!(spreads(&log), [[1, 1, 1]]);
}

#[test]
fn destinations_that_stall_never_lead_a_repair_out_of_its_site() {
    let mut log = sited(9, 9, 3, 1);
    log.kill(&voters(&log, RANGE)[..1]);
    for _ in 0..2 {
        let request = due_move(&log, RANGE);
        let order = order(&mut log, request);
        log.close([log.abandoned(&order, true)]);
    }
    assert_eq!(all_legal_moves(&log, RANGE), []);
}

#[test]
fn a_cluster_adopts_sites_and_changes_its_number_of_copies() {
    let mut log = sited(36, 12, 0, 500);
    log.amend(|charter| give_sites(charter, 3));
    settle(&mut log);
    assert_eq!(spreads(&log), [[1, 1, 1]]);
    assert!(log.map.moves_done() < 625, "{} moves", log.map.moves_done());
    for (copies, spread) in [(5, [2, 2, 1]), (3, [1, 1, 1])] {
        log.amend(|charter| charter.limits.copies = copies);
        settle(&mut log);
        assert_eq!(spreads(&log), [spread]);
        assert!(log.map.ranges().all(|range| log.map.due(range).is_none() && !log.map.shares_a_rack(range)));
    }
}

#[test]
fn a_small_site_gives_its_nodes_larger_shares() {
    let log = sited(21, 7, 3, 900);
    assert_eq!([0, 1].map(|node| log.map.shares().share(ProcessId(node), 100)), [100, 150]);
    assert_eq!(log.map.shares().pair_cap(ProcessId(1), ProcessId(2)), 25 * 125 / 100 + 2);
}

#[test]
fn no_run_of_legal_moves_and_failures_leaves_a_site_without_a_copy() {
    let mut log = sited(12, 6, 3, 4);
    for turn in 0..1_500_u32 {
        let dice = Hash::of("dice", &turn).0.map(usize::from);
        let (range, node) = (RangeId(dice[0] as u32 % 4), ProcessId(dice[1] as u16 % 12));
        match dice[2] % 16 {
            0..6 if log.map.is_dead(node) => drop(log.revive(&[node])),
            0 => kill_with_leave(&mut log, &[node]),
            1 if dice[3] < 64 => drop(log.amend(|charter| charter.limits.copies = 8 - charter.limits.copies)),
            2 => drop(log.wait(600_000)),
            _ => {
                let moves = all_legal_moves(&log, range);
                let Some(request) = moves.get(dice[3] % moves.len().max(1)) else { continue };
                log.propose(vec![Command::Move(request.clone())]);
                let order = log.map.order(range).unwrap().clone();
                let stalls = dice[4] % 4 == 0 && !request.add.is_empty();
                log.close([if stalls { log.abandoned(&order, true) } else { log.done(&order) }]);
                // A range that must shrink gives up a dead copy first, wherever that is.
                if request.add.is_empty() && request.remove.iter().any(|&node| log.map.is_dead(node)) {
                    log.revive(&log.with_role(Role::Node));
                    log.wait(600_000);
                    settle(&mut log);
                }
            }
        }
        assert!(spreads(&log).iter().all(|it| it[0] <= 2 && it[2] >= 1), "turn {turn}: {:?}", spreads(&log));
    }
    assert!(log.map.moves_done() > 200);
}

#[test]
fn every_node_has_a_site_or_none_has_and_no_rack_is_in_two() {
    let error = |edit: fn(&mut countersign_types::Charter)| {
        let mut charter = genesis(6, 3, 1).charter;
        give_sites(&mut charter, 3);
        edit(&mut charter);
        check_charter(&charter).unwrap_err()
    };
    assert_eq!(error(|it| it.set_site(ProcessId(1), None)), CharterError::NoSite("n1".into()));
    assert_eq!(error(|it| it.set_site(ProcessId(3), Some("s1"))), CharterError::RackInTwoSites("r0".into()));
    assert_eq!(error(|it| it.set_site(ProcessId(99), Some("s1"))), CharterError::BadSite("s1".into()));
    assert_eq!(error(|it| it.rules = RulesVersion::V4), CharterError::BeyondRules(RulesVersion::V4));
}

/// One site has only one of the five, and so has room for another.
#[test]
fn none_of_five_copies_leaves_a_lost_site_without_operators() {
    let mut log = sited(6, 6, 3, 30);
    log.amend(|charter| charter.limits.copies = 5);
    settle(&mut log);
    let site = nodes_of(&log, "s1");
    log.kill(&site[..1]);
    log.find_silent(&site[1..]);
    assert_eq!(log.map.check_death(log.map.incarnation(site[1])), Err(Refusal::SiteDown));
    for request in log.map.ranges().flat_map(|range| all_legal_moves(&log, range)) {
        let leaves = site.contains(&request.remove[0]) && !site.contains(&request.add[0]);
        assert!(!leaves, "{request:?} may leave the lost site");
    }
    let mut backlog = Backlog::default();
    backlog.refresh(&log.map);
    for (range, _) in backlog.due() {
        assert!(log.map.check_move(&due_move(&log, range)).is_ok(), "a coordinator is owed an illegal move");
    }
}

/// Three sites, or three racks, cannot share four equal voters so that none has half.
#[test]
fn no_range_rests_at_four_voters_where_two_would_stand_together() {
    for (mut log, stops) in [(sited(9, 9, 3, 1), 1), (sited(9, 3, 0, 1), 1), (sited(12, 12, 4, 1), 2)] {
        for copies in [5, 3] {
            log.amend(|charter| charter.limits.copies = copies);
            for _ in 0..stops {
                let request = due_move(&log, RANGE);
                order(&mut log, request);
                log.finish_orders();
                assert!(!log.map.depends_on_a_site(RANGE), "it depends on one site");
            }
            assert_eq!(voters(&log, RANGE).len(), usize::from(copies));
        }
    }
}

#[test]
fn a_range_that_shrinks_repairs_a_sites_only_copy_first() {
    let mut log = sited(9, 9, 3, 30);
    log.amend(|charter| charter.limits.copies = 5);
    settle(&mut log);
    log.amend(|charter| charter.limits.copies = 3);
    log.kill(&[ProcessId(0)]);
    while log.map.ranges().any(|range| log.map.due(range).is_some()) {
        for range in Vec::from_iter(log.map.ranges().filter(|&range| log.map.due(range).is_some())) {
            let request = due_move(&log, range);
            order(&mut log, request);
            log.finish_orders();
            assert!(spreads(&log).iter().all(|it| it[2] >= 1), "{:?}", spreads(&log));
        }
    }
}

#[test]
fn no_legal_way_from_five_copies_to_three_gives_up_a_racks_only_copy() {
    let mut log = sited(9, 3, 0, 36);
    log.amend(|charter| charter.limits.copies = 5);
    settle(&mut log);
    log.amend(|charter| charter.limits.copies = 3);
    for range in log.map.ranges() {
        let shrinks = all_legal_moves(&log, range).into_iter().filter(|it| it.add.is_empty());
        let outcomes = Vec::from_iter(shrinks.map(|it| log.map.check_move(&it).unwrap().order.task));
        assert!(!outcomes.is_empty());
        for left in outcomes.iter().map(|task| task.outcome(&log.map.voters(range))) {
            let racks = left.iter().map(|seat| &log.map.charter().member(seat.node).unwrap().rack);
            assert_eq!((left.len(), std::collections::BTreeSet::from_iter(racks).len()), (3, 3));
        }
    }
}
