//! The loss of a whole site.

use std::cell::RefCell;
use std::collections::BTreeSet;

use countersign_testbed::{genesis, give_sites};
use countersign_types::command::{Command, Op};
use countersign_types::machine::TICK_MS;
use countersign_types::{Millis, ProcessId, Role};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes};

fn three_sites(nodes: usize, racks: usize, ranges: usize) -> (Cluster, Vec<ProcessId>) {
    let mut genesis = genesis(nodes, racks, ranges);
    give_sites(&mut genesis.charter, 3);
    let site = genesis.charter.sites["s0"].iter().copied().collect();
    (Cluster::found(genesis, 0), site)
}

/// Returns the time until the last range has taken a write.
fn write_everywhere(cluster: &mut Cluster) -> Millis {
    let set = |range| Command::One(Op::Set { key: bytes(&format!("k{range:09}")), value: bytes("x") });
    let (began_ms, mut left) = (cluster.now_ms(), BTreeSet::from_iter(0..cluster.map().range_count() as u64));
    left.iter().for_each(|&range| cluster.submit_tagged(0, range, set(range)));
    while !left.is_empty() {
        assert!(cluster.now_ms() < began_ms + 30_000, "{left:?} take no write");
        let now = cluster.now;
        match cluster.dispatcher(0).poll_done(now) {
            Some((range, Ok(_))) => _ = left.remove(&range),
            Some((range, Err(_))) => cluster.submit_tagged(0, range, set(range)),
            None => cluster.run(TICK_MS),
        }
        cluster.history.clear();
    }
    cluster.now_ms() - began_ms
}

/// Half of each node's partners fall silent at once.
#[test]
fn every_range_of_a_large_cluster_takes_a_write_within_two_seconds_of_a_sites_loss() {
    let (mut cluster, site) = three_sites(450, 30, 3_000);
    write_everywhere(&mut cluster);
    site.iter().for_each(|&node| cluster.lose_power(node));
    let took_ms = write_everywhere(&mut cluster);
    assert!(took_ms <= 2_000, "it took {took_ms} ms");
}

#[test]
#[should_panic(expected = "the failover took")]
fn known_issue_so_does_every_range_if_one_message_in_twenty_is_lost_too() {
    for seed in 0..6 {
        let (mut cluster, site) = three_sites(60, 30, 600);
        write_everywhere(&mut cluster);
        let (nodes, random) = (cluster.with_role(Role::Node), RefCell::new(Random::seed_from_u64(seed)));
        cluster.lose(move |it| {
            [it.from.id, it.to].iter().all(|id| nodes.contains(id)) && random.borrow_mut().random_bool(0.05)
        });
        site.iter().for_each(|&node| cluster.lose_power(node));
        let took_ms = write_everywhere(&mut cluster);
        assert!(took_ms <= 2_000, "the failover took {took_ms} ms");
    }
}

#[test]
fn a_site_that_fails_node_by_node_has_no_deaths_and_no_moves() {
    let (mut cluster, site) = three_sites(12, 6, 24);
    write_everywhere(&mut cluster);
    for &node in &site {
        cluster.lose_power(node);
        cluster.run(400);
    }
    cluster.run(3 * DEAD_AFTER_MS);
    write_everywhere(&mut cluster);
    let map = cluster.map();
    assert!(site.iter().all(|&node| map.is_silent(node)), "{}", cluster.describe());
    assert_eq!((map.orders().len(), map.moves_done(), map.term()), (0, 0, 0));
    site.iter().for_each(|&node| cluster.start(node));
    cluster.settle();
}

/// The site fails just as the first copy has applied each step.
#[test]
fn a_range_outlasts_any_site_at_every_step_between_three_copies_and_five() {
    for (step, site) in (1..=8).flat_map(|step| ["s0", "s1", "s2"].map(|site| (step, site))) {
        let (mut cluster, _) = three_sites(9, 9, 1);
        cluster.write("a");
        let nodes = cluster.with_role(Role::Node);
        let has_reached = |it: &Cluster| {
            nodes.iter().filter_map(|&node| it.copy(node, FIRST)).any(|copy| copy.shape.version >= step)
        };
        cluster.amend(|charter| charter.limits.copies = 5);
        if step > 5 {
            cluster.run_until("it had five voters", |it| it.map().voters(FIRST).len() == 5);
            cluster.amend(|charter| charter.limits.copies = 3);
        }
        cluster.run_until("it took the step", |it| {
            has_reached(it) || (step > 5 && it.map().voters(FIRST).len() == 3)
        });
        let lost = Vec::from_iter(cluster.map().charter().sites[site].iter().copied());
        lost.iter().for_each(|&node| cluster.lose_power(node));
        let took_ms = write_everywhere(&mut cluster);
        assert!(took_ms <= 2_000, "without {site} at step {step} it took {took_ms} ms");
        cluster.run(4 * DEAD_AFTER_MS);
        cluster.write("b");

        lost.iter().for_each(|&node| cluster.start(node));
        cluster.run(10 * DEAD_AFTER_MS);
        let copies = usize::from(cluster.map().charter().limits.copies);
        cluster.run_until("it was resized", |it| it.map().voters(FIRST).len() == copies);
        ["a", "b"].into_iter().for_each(|key| cluster.assert_holds(key));
        assert!(!cluster.map().depends_on_a_site(FIRST));
    }
}

/// It fails as the move adds its learner, or as that begins to vote.
#[test]
fn a_voter_that_dies_during_a_move_in_another_site_leaves_no_site_with_two_copies() {
    for step in [1, 2] {
        let (mut cluster, _) = three_sites(9, 9, 1);
        let ([leader, source, third], nodes) = (cluster.voters(), cluster.with_role(Role::Node));
        cluster.write("a");
        cluster.drain(source);
        cluster.run_until("it took the step", |it| it.copy(leader, FIRST).unwrap().shape.version >= step);
        cluster.lose_power(third);
        cluster.run_until("both had left", |it| {
            let (shapes, charter) =
                (nodes.iter().filter_map(|&node| it.copy(node, FIRST)), it.map().charter());
            for shape in shapes.map(|copy| copy.shape) {
                let outlasts = |site: &BTreeSet<_>| shape.is_quorum(|node| !site.contains(&node));
                assert!(charter.sites.values().all(outlasts), "{shape:?} depends on a site");
            }
            !it.voters().contains(&source) && !it.voters().contains(&third)
        });
        cluster.assert_holds("a");
    }
}

#[test]
fn a_range_that_has_shrunk_outlasts_a_voter_before_the_map_shows_that() {
    let (mut cluster, _) = three_sites(9, 9, 1);
    cluster.write("a");
    cluster.amend(|charter| charter.limits.copies = 5);
    cluster.run_until("it had five voters", |it| it.map().voters(FIRST).len() == 5);
    cluster.lost_receipts = Some(FIRST);
    cluster.amend(|charter| (charter.limits.copies, charter.limits.dead_after_ms) = (3, 600_000));
    cluster.run(3_000);
    let staying = cluster.map().order(FIRST).unwrap().task.outcome(&cluster.map().voters(FIRST));
    assert_eq!(cluster.copy(staying[0].node, FIRST).unwrap().shape.voters, staying);
    cluster.lose_power(staying[0].node);
    cluster.run(3_000);
    cluster.write("b");
    cluster.assert_holds("a");
}
