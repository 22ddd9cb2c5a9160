//! A node whose network is full. Nothing is lost, but messages on some of its links come seconds late.

use std::collections::{BTreeMap, VecDeque};

use countersign_testbed as testbed;
use countersign_types::RulesVersion;
use countersign_types::command::{Command, Op, Reply};
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::snapshot::{Manage, Managed};
use countersign_types::{Bytes, Millis, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, Sent, bytes};
use crate::laggards::hands_over;

const NODES: usize = 24;
const NODE: ProcessId = ProcessId(12);
const LOST: ProcessId = ProcessId(17);
const LOSS_MS: Millis = 10_000;

/// The messages that wait on some nodes' links.
pub struct Queues {
    nodes: Vec<ProcessId>,
    links: BTreeMap<(ProcessId, ProcessId), VecDeque<(Millis, Sent)>>,
}

impl Queues {
    pub fn around(node: ProcessId) -> Self {
        Self::around_all(&[node])
    }

    pub fn around_all(nodes: &[ProcessId]) -> Self {
        Self { nodes: nodes.into(), links: BTreeMap::new() }
    }

    /// Queues the nodes' messages that the cluster has lost, and delivers those that are due.
    pub fn pass_on(&mut self, cluster: &mut Cluster, delay_ms: impl Fn(&Cluster, ProcessId, bool) -> Millis) {
        let (nodes, now) = (&self.nodes, cluster.now_ms());
        for sent in std::mem::take(&mut cluster.lost) {
            let Some(&node) = nodes.iter().find(|&&node| sent.touches(node)) else { continue };
            let other = if sent.to == node { sent.from.id } else { sent.to };
            let due = now + delay_ms(cluster, other, sent.to == node);
            self.links.entry((sent.from.id, sent.to)).or_default().push_back((due, sent));
        }
        for link in self.links.values_mut() {
            while let Some((_, sent)) = link.pop_front_if(|(due, _)| *due <= now) {
                cluster.deliver_again(&[sent]);
            }
        }
    }
}

/// When each request that failed was sent, in 20 s of reads and writes to the node's ranges. `delay_ms` is given the
/// other end of a link, whether the message goes to the node, and the time.
fn failures(delay_ms: impl Fn(&Cluster, ProcessId, bool, Millis) -> Millis) -> Vec<Millis> {
    failures_beside(None, delay_ms)
}

/// The same, if this other node loses its power half way.
fn failures_beside(
    lost: Option<ProcessId>,
    delay_ms: impl Fn(&Cluster, ProcessId, bool, Millis) -> Millis,
) -> Vec<Millis> {
    let mut cluster = Cluster::new(NODES, 20 * NODES);
    if lost.is_some() {
        // With the usual short logs, the slow node would soon need images.
        cluster.log_bytes = 1 << 20;
        cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.restart(node));
        cluster.run(5_000);
    }
    cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
    let starts = cluster.node(NODE).unwrap().copies().map(|copy| &copy.shape.span.start[..]);
    let keys = Vec::from_iter(starts.map(|start| Bytes::from([start, b"k"].concat())));
    let mut queues = Queues::around(NODE);
    let (mut turns, mut failed) = (0.., Vec::new());
    cluster.lose(|sent| sent.touches(NODE));
    for now in (0..20_000).step_by(TICK_MS as usize) {
        lost.iter().filter(|_| now == LOSS_MS).for_each(|&node| cluster.lose_power(node));
        for turn in turns.by_ref().take(4) {
            let (key, writes) = (keys[turn % keys.len()].clone(), (turn + turn / keys.len()) % 5 == 0);
            let op = if writes { Op::Set { value: key.clone(), key } } else { Op::Get { key } };
            cluster.submit_tagged(0, now, Command::One(op));
        }
        cluster.run(TICK_MS);
        queues.pass_on(&mut cluster, |it, other, is_inward| delay_ms(it, other, is_inward, now));
        let clock = cluster.now;
        while let Some((sent_ms, result)) = cluster.dispatcher(0).poll_done(clock) {
            failed.extend(result.is_err().then_some(sent_ms));
        }
    }
    failed
}

/// A queue grows to 2.5 s each way on these links, so slowly that they are never silent. Only the first requests may fail.
#[track_caller]
fn expect_recovery_from_queues(is_slow: impl Fn(&Cluster, ProcessId) -> bool) {
    let failed = failures(|it, other, _, now| if is_slow(it, other) { (now / 4).min(2_500) } else { 0 });
    assert!(failed.iter().all(|&sent_ms| sent_ms < 5_000), "{} failed: {failed:?}", failed.len());
}

#[test]
fn queues_on_half_of_a_nodes_links_stop_none_of_its_ranges_for_long() {
    (0..2).for_each(|half| expect_recovery_from_queues(|_, other| other.0 % 2 == half));
}

#[test]
fn nor_do_queues_toward_all_its_peers() {
    expect_recovery_from_queues(|cluster, other| cluster.map().charter().role(other) == Some(Role::Node));
}

#[test]
fn nor_do_queues_toward_the_routers() {
    expect_recovery_from_queues(|cluster, other| cluster.map().charter().role(other) == Some(Role::Router));
}

#[test]
fn no_request_fails_if_each_link_brings_a_node_its_messages_in_bursts_seconds_apart() {
    let failed = failures(|_, other, is_inward, now| {
        let period_ms = 500 + Millis::from(other.0) * 1_777 % 6_000;
        if is_inward { period_ms - (now + 311 * Millis::from(other.0)) % period_ms } else { 0 }
    });
    assert_eq!(failed, [0; 0]);
}

/// The node's round trips take this long, and the ranges that it shares with the lost node need it.
fn failures_beside_a_loss(round_trip_ms: Millis) -> Vec<Millis> {
    failures_beside(Some(LOST), |_, _, _, now| (now / 3).min(round_trip_ms / 2))
}

#[test]
fn no_request_fails_if_one_voter_is_lost_and_another_is_slow() {
    assert_eq!(failures_beside_a_loss(300), [0; 0]);
}

#[test]
#[should_panic(expected = "requests fail")]
fn known_issue_nor_if_its_round_trips_take_400_ms() {
    let failed = failures_beside_a_loss(400);
    assert!(failed.is_empty(), "{} requests fail", failed.len());
}

/// A failover takes about seven of those round trips, which is more than a request may wait.
#[test]
fn ranges_soon_serve_again_even_if_that_voter_takes_a_second() {
    let failed = failures_beside_a_loss(1_000);
    assert!(failed.iter().all(|&sent_ms| sent_ms < LOSS_MS + 5_000), "{failed:?}");
}

#[test]
fn a_leader_is_accused_of_a_false_stall_only_if_the_learner_is_prompt() {
    let is_accused = |delay_ms| {
        let mut cluster = Cluster::new(4, 1);
        let learner = cluster.spare();
        let is_data = move |sent: &Sent| sent.to == learner && !bodies(sent).is_empty();
        cluster
            .lose(move |sent| is_data(sent) || hands_over(sent) || (delay_ms > 0 && sent.touches(learner)));
        cluster.drain(cluster.voters()[2]);
        let mut queues = Queues::around(learner);
        for _ in 0..30_000 / TICK_MS {
            cluster.run(TICK_MS);
            cluster.lost.retain(|sent| !is_data(sent));
            queues.pass_on(&mut cluster, |_, _, _| delay_ms);
        }
        cluster.reported.contains(&Kind::StallDisputed)
    };
    assert_eq!([0, 150].map(is_accused), [true, false]);
}

/// The router's messages to and from so many of a range's voters take this long each way.
#[track_caller]
fn assert_makes_a_snapshot_under_writes(rules: RulesVersion, late_voters: usize, delay_ms: Millis) {
    let mut genesis = testbed::genesis(3, 3, 3);
    genesis.charter.rules = rules;
    let routers = (2..130).map(|number| testbed::member(format!("r{number}"), Role::Router, String::new()));
    genesis.charter.members.extend(routers);
    let mut cluster = Cluster::found(genesis, 0);
    let (late, router) = (cluster.voters()[3 - late_voters..].to_vec(), cluster.with_role(Role::Router)[0]);
    let mut queues = Queues::around_all(&late);
    cluster.set("a", "before");
    cluster.lose(move |sent| late.iter().any(|&node| sent.touches(node)) && sent.touches(router));
    let create = Manage::Create { life_ms: 60_000, owner: Default::default() };
    cluster.submit_command(0, Command::Snapshots(create.into()));
    let reply = loop {
        cluster.submit(1, Op::Set { key: bytes("a"), value: cluster.now_ms().to_string().into() });
        cluster.run(TICK_MS);
        queues.pass_on(&mut cluster, |_, _, _| delay_ms);
        if let Some(reply) = cluster.poll_result(0) {
            break reply;
        }
    };
    let is_made = matches!(&reply, Ok(Reply::Snapshots(it)) if matches!(**it, Managed::Created(..)));
    assert!(is_made, "the snapshot is refused: {reply:?}");
}

#[test]
fn a_large_cluster_makes_a_snapshot_under_writes_although_one_node_is_late() {
    for rules in [RulesVersion::SHARED, RulesVersion::NEWEST] {
        assert_makes_a_snapshot_under_writes(rules, 1, 120);
    }
}

#[test]
fn so_it_does_if_two_voters_have_round_trips_of_800_ms() {
    assert_makes_a_snapshot_under_writes(RulesVersion::NEWEST, 2, 400);
}
