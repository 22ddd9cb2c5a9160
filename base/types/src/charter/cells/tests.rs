use super::*;
use crate::charter::Change;
use crate::{Hash, Limits, Member, PublicKey, Standing};

fn add(charter: &mut Charter, rack: usize, sites: usize) {
    let id = ProcessId(charter.members.len() as u16);
    let member = Member::new(format!("n{}", id.0), Role::Node, PublicKey([0; 32]));
    charter.members.push(Member { rack: format!("r{rack}"), ..member });
    charter.set_site(id, rack.checked_rem(sites).map(|site| format!("s{site}")).as_deref());
}

fn cluster(nodes: usize, racks: usize, sites: usize) -> Charter {
    let mut charter = Charter::new(Vec::new(), 1, Vec::new(), Limits::default());
    (0..nodes).for_each(|node| add(&mut charter, node % racks, sites));
    charter.deal_cells(charter.usual_cell_size());
    charter
}

fn amended(was: &Charter, edit: impl FnOnce(&mut Charter)) -> Charter {
    let mut next = was.successor();
    edit(&mut next);
    next.follow_cells(was);
    assert_eq!(next.unfit_cell(), None);
    next
}

fn sizes(charter: &Charter) -> Vec<usize> {
    let stock = Stock::of(charter);
    charter.cells().iter().map(|cell| stock.active_in(cell).len()).collect()
}

fn weights(charter: &Charter) -> Vec<u64> {
    charter.cells().iter().map(|cell| cell.weight).collect()
}

/// How many of the nodes that both have are now in another cell.
fn moved(was: &Charter, next: &Charter) -> usize {
    let number = |charter: &Charter, node| charter.cell_of(node).map(|cell| cell.number);
    was.with_role(Role::Node)
        .filter(|&it| next.role(it).is_some() && number(was, it) != number(next, it))
        .count()
}

#[test]
fn a_cluster_gets_cells_once_it_is_large_enough_for_two() {
    assert_eq!(cluster(23, 6, 0).seventh.cells, Cells::default());
    assert_eq!(sizes(&cluster(24, 6, 0)), [12, 12]);
    assert_eq!(sizes(&cluster(38, 6, 0)), [13, 13, 12]);
    assert_eq!(cluster(45, 9, 3).seventh.cells, Cells::default());
    assert_eq!(sizes(&cluster(450, 30, 3)), [30; 15]);
}

#[test]
fn a_cells_nodes_stand_in_different_racks_where_there_are_enough() {
    for (nodes, racks, sites) in [(450, 30, 0), (450, 15, 0), (1_000, 40, 0), (450, 30, 3), (60, 60, 0)] {
        let charter = cluster(nodes, racks, sites);
        for cell in charter.cells() {
            let racks = BTreeSet::from_iter(cell.nodes.iter().map(|&id| &charter.member(id).unwrap().rack));
            assert_eq!(racks.len(), cell.nodes.len());
        }
    }
}

/// For the worst rack to lose: the part of the other racks that could share its repair and do, in percent, and by how
/// many nodes the busiest of them passes an even share.
fn spread_of_repair(charter: &Charter) -> (usize, usize) {
    let stock = Stock::of(charter);
    let cells = Vec::from_iter(charter.cells().iter().map(|cell| stock.active_in(cell)));
    let spread = |lost: usize| {
        let mut helpers = vec![0; stock.rack_count()];
        let hit = cells.iter().filter(|cell| cell.iter().any(|node| node.rack == lost));
        hit.flatten().filter(|node| node.rack != lost).for_each(|node| helpers[node.rack] += 1);
        let (all, others) = (helpers.iter().sum::<usize>(), helpers.len() - 1);
        let used = helpers.iter().filter(|&&nodes| nodes > 0).count();
        (100 * used / all.min(others), helpers.into_iter().max().unwrap() - all.div_ceil(others))
    };
    (0..stock.rack_count()).map(spread).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap()
}

#[test]
fn a_lost_racks_repair_is_spread_over_the_other_racks() {
    let shapes = [(450, 30, 0), (1_000, 40, 0), (450, 45, 0), (600, 20, 0), (900, 60, 3), (960, 64, 2)];
    for (nodes, racks, sites) in shapes {
        let (used, excess) = spread_of_repair(&cluster(nodes, racks, sites));
        assert!(used >= 90 && excess <= 4, "{nodes} nodes in {racks} racks: {used}%, {excess}");
    }
    // The new racks form cells among themselves, so only half of all racks can help.
    let doubled = amended(&cluster(450, 30, 0), |it| (0..450).for_each(|node| add(it, 30 + node % 30, 0)));
    let (used, excess) = spread_of_repair(&doubled);
    assert!(used >= 45 && excess <= 6, "{used}%, {excess}");
}

#[test]
fn a_replacement_or_a_node_for_every_cell_changes_no_weight() {
    let was = amended(&cluster(90, 15, 0), |it| add(it, 0, 0));
    assert_eq!(weights(&was), [1_600, 1_500, 1_500, 1_500, 1_500, 1_500]);
    for old in 0..90 {
        let next = amended(&was, |it| {
            it.members[old].standing = Standing::Draining;
            add(it, 3, 0);
        });
        assert_eq!((weights(&next), sizes(&next), moved(&was, &next)), (weights(&was), sizes(&was), 0));
    }
    let next = amended(&was, |it| (0..6).for_each(|_| add(it, 15, 0)));
    assert_eq!((weights(&next), moved(&was, &next)), (weights(&was), 0));
}

#[test]
fn many_new_nodes_form_cells_of_their_own() {
    let was = cluster(450, 30, 0);
    let next = amended(&was, |it| (0..450).for_each(|node| add(it, 30 + node % 30, 0)));
    assert_eq!((sizes(&next), moved(&was, &next)), (vec![15; 60], 0));
}

#[test]
fn cells_form_and_dissolve_as_nodes_come_and_go_one_by_one() {
    for sites in [0, 3] {
        let (mut charter, mut all_moved) = (cluster(60, 12, sites), 0);
        let size = usize::from(charter.seventh.cells.size);
        for node in 60..200 {
            let next = amended(&charter, |it| add(it, node % 12, sites));
            assert!(sizes(&next).iter().all(|&it| 2 * it <= 3 * size && 5 * it >= 4 * size));
            (all_moved, charter) = (all_moved + moved(&charter, &next), next);
        }
        assert!(all_moved < 100, "{all_moved}");
        for node in (6..200).rev() {
            charter = amended(&charter, |it| it.members[node].standing = Standing::Retired);
            assert!(charter.cells().len() == 1 || sizes(&charter).iter().all(|&it| 2 * it >= size));
        }
        assert_eq!(sizes(&charter), [6]);
    }
}

#[test]
fn draining_a_site_keeps_the_cells_and_their_weights() {
    for sites in [2, 3] {
        let was = cluster(96, 12, sites);
        let next = amended(&was, |it| {
            was.sites["s0"].iter().for_each(|id| it.members[usize::from(id.0)].standing = Standing::Draining)
        });
        assert_eq!(moved(&was, &next), 0);
        assert_eq!(next.cells().len(), was.cells().len());
    }
}

#[test]
fn a_cell_is_as_strong_as_its_weakest_site() {
    let was = cluster(60, 6, 3);
    let weakened = was.cells()[0].nodes.intersection(&was.sites["s0"]).take(5);
    let next = amended(&was, |it| {
        weakened.for_each(|id| it.members[usize::from(id.0)].standing = Standing::Retired)
    });
    assert_eq!(weights(&next), [1_833, 2_750]);
}

#[test]
fn a_new_size_regroups_the_cells() {
    let was = cluster(450, 30, 0);
    let larger = amended(&was, |it| it.seventh.cells.size = 30);
    assert_eq!((sizes(&larger), moved(&was, &larger)), (vec![30; 15], 225));
    assert_eq!(sizes(&amended(&larger, |it| it.seventh.cells.size = 15)), [15; 30]);
}

#[test]
fn two_changes_that_each_add_a_node_both_apply() {
    let was = cluster(30, 6, 0);
    let [first, second] =
        [0, 1].map(|rack| Change::draft(&was, &amended(&was, |it| add(it, rack, 0))).unwrap());
    let after_first = first.applied_to(&was).unwrap();
    let both = second.applied_to(&after_first).unwrap();
    assert_eq!(sizes(&both), [16, 16]);
    assert_eq!(Change::between(&after_first, &both), Some(second));

    let mut forged = both.clone();
    forged.seventh.cells.list[0].weight *= 2;
    assert_eq!(Change::between(&after_first, &forged), None);
}

/// The hash is of every list on the way. A release that deals otherwise could not replay the last one's logs.
#[test]
fn any_amendment_leaves_fit_cells_and_the_same_ones_in_every_release() {
    let (mut all, mut draws) = (Hash::default(), 0_u64);
    let mut below = |end: usize| {
        draws += 1;
        usize::from(u16::from_le_bytes(std::array::from_fn(|at| Hash::of("test", &draws).0[at]))) % end
    };
    for _ in 0..150 {
        let (racks, sites) = (1 + below(14), [0, 0, 2, 3, 5][below(5)]);
        let mut charter = cluster(12 + below(80), racks, sites);
        charter.deal_cells(6 + below(12) as u16);
        assert_eq!(charter.unfit_cell(), None);
        for _ in 0..12 {
            charter = amended(&charter, |it| {
                for _ in 0..[1, 1, 3, 20][below(4)] {
                    let at = below(it.members.len());
                    match below(8) {
                        0 | 1 => add(it, below(racks + 2), sites),
                        2 => it.limits.copies = [3, 5][below(2)],
                        _ if it.members[at].standing == Standing::Retired => {}
                        3 => it.members[at].weight = 1 + below(9) as u32,
                        4 => it.members[at].standing = Standing::Active,
                        5 => it.members[at].standing = Standing::Draining,
                        _ => it.members[at].standing = Standing::Retired,
                    }
                }
            });
            let listed = if charter.cells().is_empty() { 0 } else { Stock::of(&charter).active.len() };
            assert_eq!(sizes(&charter).iter().sum::<usize>(), listed);
            all = Hash::of("test", &(all, charter.cells()));
        }
    }
    assert_eq!(all.to_string(), "f89117693ee08a9af15e071e1aa96659bb28f08df2632d55ede49d7e104e52bd");
}
