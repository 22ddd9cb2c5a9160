//! A node whose network is full. Nothing is lost, but messages on some of its links come seconds late.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::command::{Command, Op};
use countersign_types::machine::TICK_MS;
use countersign_types::{Bytes, Millis, ProcessId, Role};

use crate::cluster::{Cluster, Sent};

const NODES: usize = 24;
const NODE: ProcessId = ProcessId(12);

/// When each request that failed was sent, in 20 s of reads and writes to the node's ranges. `delay_ms` is given the
/// other end of a link, whether the message goes to the node, and the time.
fn failures(delay_ms: impl Fn(&Cluster, ProcessId, bool, Millis) -> Millis) -> Vec<Millis> {
    let mut cluster = Cluster::new(NODES, 20 * NODES);
    cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
    let starts = cluster.node(NODE).unwrap().copies().map(|copy| &copy.shape.span.start[..]);
    let keys = Vec::from_iter(starts.map(|start| Bytes::from([start, b"k"].concat())));
    let mut links = BTreeMap::<_, VecDeque<(Millis, Sent)>>::new();
    let (mut turns, mut failed) = (0.., Vec::new());
    cluster.lose(|sent| sent.touches(NODE));
    for now in (0..20_000).step_by(TICK_MS as usize) {
        for turn in turns.by_ref().take(4) {
            let (key, writes) = (keys[turn % keys.len()].clone(), (turn + turn / keys.len()) % 5 == 0);
            let op = if writes { Op::Set { value: key.clone(), key } } else { Op::Get { key } };
            cluster.submit_tagged(0, now, Command::One(op));
        }
        cluster.run(TICK_MS);
        for sent in std::mem::take(&mut cluster.lost) {
            let other = if sent.to == NODE { sent.from.id } else { sent.to };
            let due = now + delay_ms(&cluster, other, sent.to == NODE, now);
            links.entry((sent.from.id, sent.to)).or_default().push_back((due, sent));
        }
        for link in links.values_mut() {
            while let Some((_, sent)) = link.pop_front_if(|(due, _)| *due <= now) {
                cluster.deliver_again(&[sent]);
            }
        }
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
