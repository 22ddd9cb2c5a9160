//! Three approvers that lose their disks at once are a quorum with no log, or an old one. They must not begin another.

use countersign_rules::Entry;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{ProcessId, Role};

use crate::checkpoints::aged;
use crate::forks::keep_one_approver;
use crate::harness::{Cluster, Process};
use crate::old_keys::amend;

/// The first approver keeps the log, and nothing that it or a router says arrives.
fn empty_three(cluster: &mut Cluster) -> Vec<ProcessId> {
    let lost = cluster.approvers[1..].to_vec();
    for &id in &lost {
        cluster.crash(id);
        cluster.disks.remove(&id);
    }
    cluster.separate(&lost, &[cluster.approvers[0], cluster.routers[0]]);
    lost.iter().for_each(|&id| cluster.start(id));
    lost
}

#[track_caller]
fn assert_they_wait_for_the_log(cluster: &mut Cluster, lost: &[ProcessId]) {
    let head = cluster.chain(cluster.approvers[0]).head();
    cluster.run(15_000);
    for &id in lost {
        assert_eq!((cluster.height(id), cluster.chain(id).is_fresh(cluster.now(id))), (0, false));
    }
    cluster.cut.clear();
    cluster.within(15_000, "next block", |cluster| cluster.map().height() > head.height + 1);
    assert!(cluster.log_of(lost[0]).iter().any(|block| block.certified.header.head() == head));
    assert!(cluster.processes.keys().all(|&id| !cluster.chain(id).forked()));
    cluster.assert_no_accusation();
}

#[test]
fn approvers_certify_nothing_below_the_charter_of_their_file() {
    let mut cluster = Cluster::running(1);
    let amendment = cluster.keys.amendment(|charter| charter.limits.once_ms += 1);
    amend(&mut cluster, amendment);
    cluster.filed = cluster.ledger().lineage().clone();
    let lost = empty_three(&mut cluster);
    assert_they_wait_for_the_log(&mut cluster, &lost);
}

#[test]
fn approvers_begin_no_log_once_two_nodes_have_named_a_block() {
    let mut cluster = Cluster::running(1);
    let (head, lost) = (cluster.ledger().head(), empty_three(&mut cluster));
    for node in &cluster.keys.with_role(Role::Node)[..2] {
        cluster.tell_approvers(*node, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
    }
    assert_they_wait_for_the_log(&mut cluster, &lost);
}

/// The nodes are heard only a second after the three are back, and have been given something to log. Those that have restarted hold no blocks to give.
#[test]
fn approvers_on_old_disks_certify_nothing_below_the_head_of_a_node() {
    for do_nodes_restart in [false, true] {
        let mut cluster = Cluster::running(1);
        let (restored, nodes) = (cluster.approvers[1..].to_vec(), cluster.keys.with_role(Role::Node));
        let images: Vec<_> = restored.iter().map(|id| cluster.disks[id].image()).collect();
        nodes.iter().for_each(|&node| cluster.start(node));
        // Nodes save no empty block.
        cluster.lose_node(nodes[0]);
        cluster.run(30_000);
        cluster.coordinators.clone().into_iter().for_each(|id| cluster.crash(id));
        for (&id, image) in restored.iter().zip(&images) {
            cluster.crash(id);
            cluster.disks[&id].restore(image);
        }
        for &node in &nodes {
            // That ends the scripted heartbeats, which name no block.
            cluster.lose_node(node);
            if do_nodes_restart {
                let Some(Process::ChainClient(chain)) = cluster.processes.get_mut(&node) else { panic!() };
                chain.save();
                cluster.disks[&node].complete_files();
                cluster.start(node);
            }
        }
        let (head, others) = (cluster.ledger().head(), [cluster.approvers[0], cluster.routers[0]]);
        cluster.separate(&restored, &[&others[..], &nodes].concat());
        restored.iter().for_each(|&id| cluster.start(id));
        assert!(cluster.height(restored[0]) + 1 < cluster.height(nodes[1]));
        cluster.run(500);
        cluster.submit(&Entry::Amendment(cluster.keys.amendment(|charter| charter.limits.once_ms += 1)));
        cluster.run(500);
        cluster.cut.clear();
        cluster.separate(&restored, &others);
        cluster.run(15_000);
        assert_eq!(cluster.chain(restored[0]).is_fresh(cluster.now(restored[0])), !do_nodes_restart);

        cluster.cut.clear();
        cluster.within(15_000, "next block", |cluster| cluster.map().height() > head.height + 1);
        assert!(cluster.log_of(restored[0]).iter().any(|block| block.certified.header.head() == head));
        assert!(cluster.processes.keys().all(|&id| !cluster.chain(id).forked()));
        cluster.assert_no_accusation();
    }
}

#[test]
fn three_approvers_that_an_epoch_brings_in_wait_for_the_log_of_the_one_that_it_kept() {
    let mut cluster = aged();
    cluster.keys.time_ms = cluster.map().time_ms();
    let (kept, new) = (cluster.approvers[0], keep_one_approver(&mut cluster));
    cluster.run(100);
    cluster.filed = cluster.chain(kept).ledger().lineage().clone();
    cluster.separate(&new, &Vec::from_iter(cluster.processes.keys().copied()));
    new.iter().for_each(|&id| cluster.start(id));
    assert_they_wait_for_the_log(&mut cluster, &new);
    // So they need none of the blocks that may have been archived.
    assert!(new.iter().all(|&id| cluster.chain(id).skipped_to() > 0));
}
