//! Of two nodes that cannot hear each other at most one goes on alone, and honest ranges serve all the same.

use countersign_types::command::{Op, Route};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::{HealthMessage, Need, Rivals};
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::Body;
use countersign_types::{Charter, Message, Millis, ProcessId, Role};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, LOG_BYTES, Sent, bytes};

/// Every start is long past.
fn steady(nodes: usize, ranges: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, ranges);
    cluster.run(5_000);
    cluster.write("k");
    cluster
}

/// Puts the approvers in these racks, each named by a letter. Two that share one may be lost together, as two in one site may.
pub fn place_approvers(charter: &mut Charter, racks: &str) {
    let approvers = charter.members.iter_mut().filter(|it| it.role == Role::Approver);
    approvers.zip(racks.chars()).for_each(|(member, rack)| member.rack = rack.into());
}

const APART: &str = "wxyz";
const TWO_TOGETHER: &str = "xyzz";
const TWO_AND_TWO: &str = "xxzz";

fn steady_with_approvers_in(racks: &str) -> Cluster {
    let mut genesis = countersign_testbed::genesis(3, 3, 1);
    place_approvers(&mut genesis.charter, racks);
    let mut cluster = Cluster::found(genesis, 0);
    cluster.run(5_000);
    cluster.write("k");
    cluster
}

#[track_caller]
fn assert_serves_within(cluster: &mut Cluster, most_ms: Millis) {
    let began_ms = cluster.now_ms();
    cluster.write("k");
    cluster.assert_holds("k");
    assert!(cluster.now_ms() - began_ms <= most_ms, "it took {} ms", cluster.now_ms() - began_ms);
}

pub fn is_claim(sent: &Sent) -> bool {
    use HealthMessage::*;
    matches!(
        sent.message,
        Message::Health(
            Claims(_)
                | AskRivals
                | Rivals(_)
                | Deposit(..)
                | Deposited(_)
                | Held(_)
                | AskUncollected
                | Uncollected(_)
        )
    )
}

#[test]
fn no_two_nodes_are_ever_without_each_other_whichever_links_between_nodes_are_cut() {
    for seed in 0..12 {
        let (mut cluster, mut random) = (steady(4, 4), Random::seed_from_u64(seed));
        let (nodes, mut approvers) = (cluster.with_role(Role::Node), cluster.with_role(Role::Approver));
        let pairs = Vec::from_iter(nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to))));
        let mut has_gone_alone = false;
        for _ in 0..12 {
            let cut = Vec::from_iter(pairs.iter().copied().filter(|_| random.random_bool(0.25)));
            approvers.shuffle(&mut random);
            let deaf = approvers[..random.random_range(0..2)].to_vec();
            cluster.lose(move |it| {
                cut.contains(&(it.from.id, it.to)) || (is_claim(it) && deaf.contains(&it.to))
            });
            for _ in 0..random.random_range(100..7_000) / TICK_MS {
                cluster.run(TICK_MS);
                let is_without = |node, peer| cluster.node(node).unwrap().is_without(peer);
                has_gone_alone |= pairs.iter().any(|&(a, b)| is_without(a, b));
                assert!(!pairs.iter().any(|&(a, b)| is_without(a, b) && is_without(b, a)), "seed {seed}");
            }
        }
        assert!(has_gone_alone, "seed {seed}");
        cluster.heal();
        assert_serves_within(&mut cluster, 3_000);
    }
}

/// The link between two voters is cut, and each end and the routers miss the approvers at these places.
fn cut_with_approvers(cluster: &mut Cluster, ends: [ProcessId; 2], missed: [&[usize]; 3]) {
    let approvers = cluster.with_role(Role::Approver);
    let groups = [vec![ends[0]], vec![ends[1]], cluster.with_role(Role::Router)];
    let mut cuts = vec![ends];
    for (group, missed) in groups.iter().zip(missed) {
        cuts.extend(
            group
                .iter()
                .flat_map(|&id| missed.iter().map(move |&at| (id, at)))
                .map(|(id, at)| [id, approvers[at]]),
        );
    }
    cluster.lose(move |sent| cuts.iter().any(|ends| ends.iter().all(|&end| sent.touches(end))));
}

fn do_both_go_on(cluster: &Cluster, [one, other]: [ProcessId; 2]) -> bool {
    let is_without = |node, peer| cluster.node(node).unwrap().is_without(peer);
    is_without(one, other) && is_without(other, one)
}

/// The ends share no approver at first, but routers miss only one of those that an end misses.
#[test]
fn only_one_end_of_a_cut_goes_on_unless_each_has_two_approvers_away() {
    for away in [&[0, 1][..], &[0, 1, 2], &[0, 1, 3]] {
        let mut cluster = steady(3, 1);
        let [_, ends @ ..] = cluster.voters();
        for missed in [[&[1, 3][..], &[0, 2], away], [&[1], &[0], away]] {
            cut_with_approvers(&mut cluster, ends, missed);
            let mut is_waiting = false;
            for _ in 0..5_000 / TICK_MS {
                if !is_waiting {
                    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
                }
                cluster.run(TICK_MS);
                is_waiting = cluster.poll_result(1).is_none();
                assert!(!do_both_go_on(&cluster, ends), "both go on alone");
            }
            if is_waiting {
                _ = cluster.await_result(1);
            }
        }
        assert_serves_within(&mut cluster, 200);
    }
}

/// Routers miss all that either end misses, so each end sees what it would if the other had been lost with those.
#[test]
fn never_do_both_ends_of_a_cut_go_on_whichever_approvers_each_misses() {
    let missed: [[&[usize]; 2]; 6] = [
        [&[0, 1], &[2, 3]],
        [&[2, 3], &[0, 1]],
        [&[1, 3], &[0, 2]],
        [&[0], &[1, 2, 3]],
        [&[], &[0, 1, 2, 3]],
        [&[0, 1, 2, 3], &[0, 1, 2, 3]],
    ];
    for (racks, [one, other]) in
        [APART, TWO_TOGETHER, TWO_AND_TWO].into_iter().flat_map(|it| missed.map(|m| (it, m)))
    {
        let mut cluster = steady_with_approvers_in(racks);
        let [_, ends @ ..] = cluster.voters();
        cut_with_approvers(&mut cluster, ends, [one, other, &[0, 1, 2, 3]]);
        for _ in 0..7_000 / TICK_MS {
            cluster.run(TICK_MS);
            assert!(!do_both_go_on(&cluster, ends), "both go on alone: {racks:?}, {one:?}, {other:?}");
        }
        cut_with_approvers(&mut cluster, ends, [&[1], &[0], &[0, 1, 2, 3]]);
        cluster.run(2_000);
        assert!(!do_both_go_on(&cluster, ends));
        assert_serves_within(&mut cluster, 3_000);
    }
}

#[test]
fn a_range_serves_while_any_one_link_is_cut_and_when_either_end_then_dies() {
    for (third, dies) in (0..3).flat_map(|third| [(third, 1), (third, 2)]) {
        let mut cluster = steady(3, 1);
        let ends = [dies, 3 - dies].map(|at| cluster.voters()[(third + at) % 3]);
        cluster.lose(move |sent| ends.iter().all(|&end| sent.touches(end)));
        assert_serves_within(&mut cluster, 2_000);
        for _ in 0..10 {
            cluster.run(1_000);
            assert_serves_within(&mut cluster, 200);
        }
        cluster.crash(ends[0]);
        assert_serves_within(&mut cluster, 3_000);
    }
}

/// The entries are more than a node has room for, and the one end lacks them.
fn withdraw_with_entries_on_their_way(free_bytes: Option<usize>) {
    for (place, is_both_ways) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut cluster = steady(3, 3);
        let (leader, end) = (cluster.voters()[0], cluster.voters()[place]);
        let is_cut = move |it: &Sent| it.touches(leader) && it.touches(end) && (is_both_ways || it.to == end);
        let has_entries = |it: &Body| match it {
            Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) => {
                !slice.entries.bytes().is_empty()
            }
            _ => matches!(it, Body::Missed { .. }),
        };
        if let Some(free_bytes) = free_bytes {
            cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_capacity(free_bytes as u64));
        }
        // So the other end's claim comes first, and the next leader commits before that end has caught up.
        cluster.lose(move |it| {
            let is_late = it.to == end && bodies(it).iter().any(has_entries);
            is_cut(it) || is_late || (it.from.id == leader && is_claim(it))
        });
        cluster.submit(0, Op::Set { key: bytes("a"), value: bytes(&"x".repeat(4 * cluster.log_bytes)) });
        cluster.submit(1, Op::Set { key: bytes("z"), value: bytes("z") });
        cluster.run(3_000);
        cluster.lose(is_cut);
        cluster.run(10_000);
        cluster.write("a");
    }
}

#[test]
fn a_range_serves_when_the_leader_at_one_end_of_a_cut_withdraws_with_entries_on_their_way() {
    withdraw_with_entries_on_their_way(None);
}

/// The entries take more than their share of the free space.
#[test]
fn so_it_does_on_tight_disks() {
    withdraw_with_entries_on_their_way(Some(16 * LOG_BYTES));
}

#[test]
fn a_range_goes_on_without_a_node_that_hears_only_approvers_and_strangers() {
    for place in 0..3 {
        let mut cluster = steady(4, 1);
        let voters = cluster.voters();
        cluster.lose(move |it| {
            it.touches(voters[place]) && [it.from.id, it.to].iter().all(|id| voters.contains(id))
        });
        assert_serves_within(&mut cluster, 1_500);
    }
}

/// Returns the cluster, in which the leader and the approvers at these places have just been cut off.
fn lose_the_leader_with(racks: &str, lost: &[usize]) -> Cluster {
    let mut cluster = steady_with_approvers_in(racks);
    let approvers = cluster.with_role(Role::Approver);
    let gone = Vec::from_iter(lost.iter().map(|&at| approvers[at]).chain([cluster.voters()[0]]));
    cluster.lose(move |sent| gone.iter().any(|&id| sent.touches(id)));
    cluster
}

#[test]
fn a_range_goes_on_without_a_node_that_is_lost_with_the_approvers_of_any_one_place() {
    let places =
        [APART, TWO_TOGETHER].into_iter().flat_map(|racks| racks.chars().map(move |rack| (racks, rack)));
    for (racks, rack) in places.chain([(TWO_AND_TWO, 'z')]) {
        let lost = Vec::from_iter(racks.match_indices(rack).map(|(at, _)| at));
        assert_serves_within(&mut lose_the_leader_with(racks, &lost), 1_000);
    }
}

#[test]
fn with_any_other_approvers_lost_it_waits_until_they_are_back() {
    for (racks, lost) in
        [(APART, &[2, 3][..]), (TWO_TOGETHER, &[0, 3]), (TWO_AND_TWO, &[0, 1]), (TWO_AND_TWO, &[0, 1, 2, 3])]
    {
        let mut cluster = lose_the_leader_with(racks, lost);
        cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("k") });
        assert!(cluster.await_result(0).is_err(), "{racks:?} without {lost:?}");
        let leader = cluster.voters()[0];
        cluster.lose(move |sent| sent.touches(leader));
        assert_serves_within(&mut cluster, 2_000);
    }
}

#[test]
fn one_approver_that_makes_up_a_rival_holds_up_no_failover() {
    let mut cluster = steady(3, 1);
    let ([dead, others @ ..], liar) = (cluster.voters(), cluster.with_role(Role::Approver)[0]);
    cluster.crash(dead);
    cluster.lose(move |sent| sent.touches(liar) && is_claim(sent));
    let lie = |to: ProcessId| {
        let message =
            HealthMessage::Rivals(Rivals { rivals: [(dead, Need::All)].into(), ..Rivals::default() }.into())
                .into();
        Sent { from: liar.into(), to, message }
    };
    cluster.deliver_again(&others.map(lie));
    assert_serves_within(&mut cluster, 1_000);
}

#[test]
fn stalls_that_are_long_over_do_not_stretch_a_failover() {
    let mut cluster = steady(3, 1);
    let voters @ [_, stalling, cut_off] = cluster.voters();
    (0..16).for_each(|_| cluster.stall(&[stalling], 350, |_| {}));
    cluster.run(7_000);
    cluster.lose(move |it| it.touches(cut_off) && [it.from.id, it.to].iter().all(|id| voters.contains(id)));
    assert_serves_within(&mut cluster, 2_000);
}

/// The end that goes on alone is the one that leaves, so the other never gets its word, nor leave to do without it.
#[test]
fn a_voter_that_is_cut_from_one_that_leaves_applies_the_moves_last_step() {
    for (leaving, cut) in (0..3).flat_map(|at| [(at, (at + 1) % 3), (at, (at + 2) % 3)]) {
        let mut cluster = steady(4, 1);
        let ends @ [leaving, cut] = [leaving, cut].map(|at| cluster.voters()[at]);
        cluster.lose(move |sent| ends.iter().all(|&end| sent.touches(end)));
        assert_serves_within(&mut cluster, 2_000);
        cluster.move_off(leaving);
        cluster.run(2_000);
        assert!(!cluster.copy(cut, FIRST).unwrap().shape.has_voter(leaving), "{}", cluster.describe());
        assert_serves_within(&mut cluster, 200);
    }
}

#[test]
fn five_copies_go_on_without_a_node_that_hears_nothing_from_three_of_them() {
    for deaf in [0, 3] {
        let mut genesis = countersign_testbed::genesis(7, 7, 7);
        genesis.charter.limits.copies = 5;
        let mut cluster = Cluster::found(genesis, 0);
        cluster.run(5_000);
        let voters = Vec::from_iter(
            cluster.map().voters(cluster.map().route(Route::At(b"k"))).iter().map(|it| it.node),
        );
        let mut sorted = voters.clone();
        sorted.sort();
        let deaf = sorted.remove(deaf);
        cluster.lose(move |sent| sent.to == deaf && sorted[..3].contains(&sent.from.id));
        assert_serves_within(&mut cluster, 2_000);
        cluster.run(3_000);
        assert_serves_within(&mut cluster, 500);
    }
}

/// If the node goes on without them, each of the two is held up by it. They must not hand the range to and fro.
#[test]
fn five_copies_go_on_when_a_node_is_cut_from_the_two_that_come_first_as_leaders() {
    let mut genesis = countersign_testbed::genesis(5, 5, 5);
    genesis.charter.limits.copies = 5;
    let mut cluster = Cluster::found(genesis, 1 << 20);
    cluster.run(5_000);
    let nodes = cluster.with_role(Role::Node);
    let shapes = Vec::from_iter(cluster.map().ranges().filter_map(|range| cluster.map().shape(range)));
    let shape = shapes.iter().find(|it| it.succession().take(2).all(|node| node != nodes[0])).unwrap();
    let first = Vec::from_iter(shape.succession().take(2));
    cluster.lose(move |it| it.touches(nodes[0]) && first.iter().any(|&node| it.touches(node)));
    for _ in 0..3 {
        cluster.submit(0, Op::Set { key: shape.span.start.clone(), value: bytes("v") });
        cluster.await_result(0).unwrap();
        cluster.run(2_000);
    }
}

/// Each site has a node and an approver. The fourth approver hears both sides.
#[test]
fn a_range_goes_on_without_a_site_that_only_the_fourth_approver_still_hears() {
    for (place, claims_first) in (0..3).flat_map(|place| [(place, false), (place, true)]) {
        let mut cluster = steady(4, 1);
        let approvers = cluster.with_role(Role::Approver);
        let site =
            [cluster.voters()[place], cluster.spare(), approvers[2], cluster.with_role(Role::Router)[1]];
        let fourth = approvers[3];
        let is_cut =
            move |it: &Sent| site.contains(&it.from.id) != site.contains(&it.to) && !it.touches(fourth);
        if claims_first {
            cluster.lose(move |it| {
                is_cut(it) || (is_claim(it) && !site.contains(&it.from.id) && it.to == fourth)
            });
            cluster.run(600);
        }
        cluster.lose(is_cut);
        assert_serves_within(&mut cluster, 2_000);
    }
}

#[test]
fn a_range_serves_beside_a_cut_link_while_the_approvers_of_one_place_are_down() {
    for (down, third) in (1..=2).flat_map(|down| (0..3).map(move |third| (down, third))) {
        let mut cluster = steady_with_approvers_in(if down == 1 { APART } else { TWO_TOGETHER });
        let ends = [1, 2].map(|at| cluster.voters()[(third + at) % 3]);
        let approvers = cluster.with_role(Role::Approver);
        approvers[4 - down..].iter().for_each(|&id| cluster.crash(id));
        cluster.run(3_000);
        let is_cut = move |sent: &Sent| ends.iter().all(|&end| sent.touches(end));
        // Each of the first two approvers hears of another end's claim first.
        cluster.lose(move |it| {
            is_cut(it) || (is_claim(it) && (0..2).any(|at| (it.from.id, it.to) == (ends[at], approvers[at])))
        });
        cluster.run(400);
        cluster.lose(is_cut);
        assert_serves_within(&mut cluster, 2_500);
    }
}

#[test]
fn a_node_whose_disk_hangs_gives_way_to_the_peer_that_it_has_left_out() {
    for third in 0..3 {
        let mut cluster = steady(3, 1);
        let ends = [1, 2].map(|at| cluster.voters()[(third + at) % 3]);
        cluster.lose(move |sent| ends.iter().all(|&end| sent.touches(end)));
        assert_serves_within(&mut cluster, 2_000);
        cluster.run(3_000);
        let winner =
            ends.into_iter().find(|&end| ends.iter().any(|&it| cluster.node(end).unwrap().is_without(it)));
        cluster.slow_logs.extend(winner);
        assert_serves_within(&mut cluster, 5_000);
    }
}

#[test]
fn a_node_that_restarts_goes_on_without_one_that_hears_only_approvers() {
    let mut cluster = steady(3, 1);
    let voters @ [restarting, _, isolated] = cluster.voters();
    cluster.lose(move |it| it.touches(isolated) && [it.from.id, it.to].iter().all(|id| voters.contains(id)));
    assert_serves_within(&mut cluster, 2_000);
    cluster.run(3_000);
    cluster.restart(restarting);
    assert_serves_within(&mut cluster, 7_000);
}

#[test]
fn a_range_goes_on_without_a_node_that_fails_as_all_the_approvers_restart() {
    let mut cluster = steady(3, 1);
    cluster.with_role(Role::Approver).into_iter().for_each(|id| cluster.restart(id));
    cluster.crash(cluster.voters()[0]);
    assert_serves_within(&mut cluster, 2_000);
}

#[test]
#[should_panic(expected = "k cannot be written")]
fn known_issue_a_range_fails_over_while_one_approver_is_down_and_another_answers_no_claim() {
    let mut cluster = steady(3, 1);
    let approvers = cluster.with_role(Role::Approver);
    [approvers[3], cluster.voters()[0]].into_iter().for_each(|id| cluster.crash(id));
    cluster.lose(move |sent| sent.touches(approvers[0]) && is_claim(sent));
    cluster.write("k");
}

/// Routers still hear the approvers, so the leader cannot do without them.
#[test]
fn a_leader_that_has_left_a_voter_out_and_then_loses_the_approvers_hands_over() {
    for copies in [3, 5] {
        let mut genesis = countersign_testbed::genesis(copies, copies, 1);
        genesis.charter.limits.copies = copies as u8;
        let mut cluster = Cluster::found(genesis, 0);
        cluster.run(5_000);
        let (mut nodes, mut far) = (cluster.with_role(Role::Node), cluster.with_role(Role::Approver));
        nodes.sort_by_key(|&node| !cluster.copy(node, FIRST).unwrap().leads);
        let (leader, peer) = (nodes[0], nodes[copies - 1]);
        let is_cut = move |it: &Sent| it.touches(peer) && (copies == 5 || it.touches(leader));
        // So the leader is the end that goes on.
        cluster.lose(move |it| is_cut(it) || (it.from.id == peer && is_claim(it)));
        cluster.write("k");
        assert!(cluster.node(leader).unwrap().is_without(peer));
        far.push(peer);
        cluster.lose(move |it| is_cut(it) || (it.touches(leader) && far.iter().any(|&id| it.touches(id))));
        assert_serves_within(&mut cluster, 5_000);
        for _ in 0..30 {
            cluster.run(1_000);
            assert_serves_within(&mut cluster, 200);
        }
    }
}
