//! A router that starts gets a map from whichever nodes run, unless they know better than to confirm it.

use countersign_types::block::Head;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Millis, ProcessId, Role};

use crate::harness::{Cluster, Process};
use crate::old_keys::{false_past, offer};

/// With real clients of the log for nodes, and more blocks than a newcomer replays.
fn with_nodes() -> (Cluster, Vec<ProcessId>) {
    let mut cluster = Cluster::running(1);
    let nodes = cluster.keys.with_role(Role::Node);
    cluster.run(200_000);
    nodes.iter().for_each(|&id| cluster.start(id));
    cluster.run(2_000);
    (cluster, nodes)
}

/// It saves its map at the block that it has.
fn stop(cluster: &mut Cluster, id: ProcessId) {
    let Some(Process::ChainClient(chain)) = cluster.processes.get_mut(&id) else { unreachable!() };
    chain.save();
    cluster.disks[&id].complete_files();
    cluster.crash(id);
}

/// The router hears each node's head, as it does in answer to its pings.
fn run_pinging(cluster: &mut Cluster, router: ProcessId, nodes: &[ProcessId], duration_ms: Millis) {
    for _ in 0..duration_ms / 100 {
        for &node in nodes {
            let head = cluster.chain(node).head();
            cluster.send(node, router, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
        }
        cluster.run(100);
    }
}

/// A thief of three approvers' keys stops the log, and is the first to answer the router.
fn offer_false_map(cluster: &mut Cluster, router: ProcessId, down: &[ProcessId]) -> Head {
    let approvers = cluster.approvers.clone();
    let keys = Vec::from_iter(approvers.iter().map(|&id| cluster.keys.identity(id)));
    let (forged, _) = false_past(cluster, &keys[..3], 500, 1);
    for &id in approvers.iter().chain(down) {
        cluster.processes.remove(&id);
        cluster.down.insert(id, cluster.now_ms);
    }
    cluster.run(10_000);
    offer(cluster, approvers[0], router, forged.checkpoint().unwrap());
    forged.head()
}

#[test]
fn without_approvers_a_router_takes_the_newest_map_of_nodes_that_restarted_at_different_blocks() {
    let (mut cluster, nodes) = with_nodes();
    let routers = [cluster.routers[1], cluster.routers[2]];
    cluster.start(routers[1]);
    cluster.run(1_000);
    stop(&mut cluster, routers[1]);
    for &node in &nodes {
        let lost = ProcessId(0);
        cluster.lose_node(lost);
        cluster.run(6_000);
        cluster.down.remove(&lost);
        cluster.run(6_000);
        stop(&mut cluster, node);
    }
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    nodes.iter().for_each(|&id| cluster.start(id));
    let heights = Vec::from_iter(nodes.iter().map(|&id| cluster.height(id)));
    assert!(heights.is_sorted_by(|a, b| a < b));
    for router in routers {
        cluster.start(router);
        run_pinging(&mut cluster, router, &nodes, 15_000);
        assert_eq!(Some(&cluster.height(router)), heights.last());
    }
}

#[test]
fn a_router_with_no_log_to_replay_starts_while_most_nodes_are_down() {
    let (mut cluster, nodes) = with_nodes();
    let (router, (running, down)) = (cluster.routers[1], nodes.split_at(2));
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    cluster.separate(&[router], down);
    cluster.start(router);
    run_pinging(&mut cluster, router, running, 3_000);
    assert_eq!(cluster.height(router), cluster.height(running[0]));
}

#[test]
fn two_nodes_that_have_followed_the_log_keep_a_router_from_a_false_map() {
    let (mut cluster, nodes) = with_nodes();
    let router = cluster.routers[1];
    offer_false_map(&mut cluster, router, &nodes[2..]);
    run_pinging(&mut cluster, router, &nodes[..2], 10_000);
    assert_eq!(cluster.chain(router).head(), cluster.chain(nodes[0]).head());
}

/// To the router this is a cluster whose nodes are down, in which it must start.
#[test]
#[should_panic(expected = "it took a map that the log never had")]
fn known_issue_three_approvers_keys_give_a_false_map_to_a_router_that_hears_no_node() {
    let mut cluster = Cluster::running(1);
    let (router, nodes) = (cluster.routers[1], cluster.keys.with_role(Role::Node));
    let forged = offer_false_map(&mut cluster, router, &nodes);
    cluster.run(5_000);
    assert_ne!(cluster.chain(router).head(), forged, "it took a map that the log never had");
}

/// To the router, the nodes that are behind could be the honest ones, and the rest could be confirming a thief's map.
#[test]
#[should_panic(expected = "it has no map")]
fn known_issue_without_approvers_a_router_takes_a_map_from_two_equal_groups_of_nodes_that_a_cut_has_left_apart()
 {
    let (mut cluster, nodes) = with_nodes();
    let (router, behind, ahead) = (cluster.routers[1], &nodes[..2], &nodes[2..4]);
    nodes[4..].iter().for_each(|&id| cluster.crash(id));
    let others = Vec::from_iter(cluster.processes.keys().copied().filter(|id| !behind.contains(id)));
    cluster.separate(behind, &others);
    cluster.run(60_000);
    // They catch up again, but forget the block at which the others stand.
    for &node in ahead {
        stop(&mut cluster, node);
        cluster.start(node);
    }
    cluster.run(5_000);
    assert!(0 < cluster.height(behind[0]) && cluster.height(behind[0]) < cluster.height(ahead[0]));
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    cluster.separate(&[router], &nodes[4..]);
    cluster.start(router);
    run_pinging(&mut cluster, router, &nodes[..4], 15_000);
    assert!(cluster.height(router) > 0, "it has no map");
}
