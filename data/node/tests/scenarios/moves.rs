//! Copies and leaders that come and go.

use countersign_types::command::{Command, Op};
use countersign_types::disk::{Space, Store};
use countersign_types::wire::client::Wanted;
use countersign_types::wire::health::{HealthMessage, Listing};
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Role, Span};

use crate::cluster::{Cluster, DELETE_AFTER_MS, FIRST, Sent, bytes, found};
use crate::transactions::{locked_keys, two_ranges};

fn has_applied(cluster: &Cluster, node: ProcessId, version: u32) -> bool {
    cluster.copy(node, FIRST).is_some_and(|copy| copy.shape.version >= version)
}

pub fn has_entries(sent: &Sent) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes
        .iter()
        .any(|note| matches!(note.body, Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) if !slice.entries.is_empty()))
}

#[test]
fn late_messages_revive_no_removed_copy_and_harm_none_that_has_returned() {
    let mut cluster = Cluster::new(4, 1);
    let ([node, ..], spare) = (cluster.voters(), cluster.spare());
    let first_copy = cluster.copy(node, FIRST).unwrap().copy;
    cluster.write("a");
    cluster.move_off(node);
    cluster.settle();

    cluster.run(500);
    cluster.restart(node);
    cluster.deliver_again(&cluster.history.clone());
    assert!(cluster.copy(node, FIRST).is_none());

    cluster.write("b");
    cluster.move_off(spare);
    cluster.settle();
    cluster.deliver_again(&cluster.history.clone());
    assert!(cluster.copy(node, FIRST).unwrap().copy > first_copy);
    assert!(cluster.copy(spare, FIRST).is_none());

    // The first copy's rows are deleted only after a delay, which must spare those of the second.
    cluster.run(2 * DELETE_AFTER_MS);
    cluster.settle();
    cluster.assert_holds("a");
    cluster.assert_holds("b");
}

#[test]
fn reads_find_their_key_while_the_copy_that_serves_them_is_removed() {
    let mut cluster = Cluster::new(4, 1);
    let [leader, ..] = cluster.voters();
    cluster.write("a");
    cluster.drain(leader);
    for _ in 0..1_000 {
        cluster.assert_holds("a");
    }
    assert!(cluster.copy(leader, FIRST).is_none());
}

#[test]
fn old_replies_do_not_let_a_deposed_leader_answer_a_read() {
    let mut cluster = Cluster::new(3, 1);
    let [deposed, ..] = cluster.voters();
    cluster.set("a", "old");
    cluster.submit(1, Op::Get { key: bytes("a") });
    assert_eq!(cluster.await_result(1), found("old"));
    let replies: Vec<_> = cluster.history.iter().filter(|sent| sent.to == deposed).cloned().collect();

    // The old leader and the second router reach only each other.
    let router = cluster.with_role(Role::Router)[1];
    cluster.lose(move |sent| sent.touches(deposed) != sent.touches(router));
    cluster.set("a", "new");
    assert!(cluster.copy(deposed, FIRST).unwrap().leads);

    cluster.submit(1, Op::Get { key: bytes("a") });
    for _ in 0..100 {
        cluster.run(10);
        cluster.deliver_again(&replies);
    }
    assert!(cluster.await_result(1).is_err());
}

#[test]
fn a_seat_its_predecessor_and_a_recovering_voter_do_not_wait_for_each_other() {
    let mut cluster = Cluster::new(4, 1);
    let ([_, lagging, node], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    let backup = cluster.back_up(node);
    cluster.move_off(node);
    cluster.settle();

    // The range returns to the node, and one voter misses the last of the six steps.
    cluster.drain(spare);
    cluster.run_until("both ends vote", |cluster| has_applied(cluster, lagging, 5));
    cluster.lose(move |sent| sent.to == lagging && has_entries(sent));
    cluster.run_until("the range returned", |cluster| cluster.voters().contains(&node));
    cluster.run(1_000);
    assert!(!has_applied(&cluster, lagging, 6));

    // The old disk brings back the first copy, which goes only on the word of both other voters. The lagging one
    // can give that once it has recovered, for which it asks the seat that waits behind that copy.
    cluster.crash(node);
    cluster.disk(node).restore(&backup);
    cluster.start(node);
    cluster.restart(lagging);
    cluster.heal();
    cluster.settle();
    cluster.assert_holds("a");
}

#[test]
fn an_old_disk_takes_its_snapshot_from_a_leader_that_left_and_returned() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, restored, _], spare) = (cluster.voters(), cluster.spare());
    let backup = cluster.back_up(restored);
    cluster.write("a");
    cluster.move_off(leader);
    cluster.settle();
    cluster.move_off(spare);
    cluster.run_until("it leads again", |cluster| cluster.copy(leader, FIRST).is_some_and(|copy| copy.leads));
    cluster.outrun_the_logs("b");

    cluster.crash(restored);
    cluster.disk(restored).restore(&backup);
    cluster.start(restored);
    cluster.run_until("it took an image", |cluster| cluster.copy(restored, FIRST).unwrap().imaged_at > 0);
    cluster.settle();
    assert!(cluster.voters().contains(&restored));
}

#[test]
fn a_node_that_was_asked_about_its_own_death_can_still_lead_a_move() {
    let mut cluster = Cluster::new(4, 1);
    let [node, second, third] = cluster.voters();

    // Its repair is ordered, but cannot begin until it is back to dispute its death.
    cluster.crash(node);
    cluster.run(1_000);
    cluster.lose(move |sent| {
        sent.touches(second) && sent.touches(third) && matches!(sent.message, Message::Replica(_))
    });
    cluster.run_until("a repair was ordered", |cluster| cluster.map().order(FIRST).is_some());
    cluster.start(node);
    cluster.run(1_000);
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.voters(), [node, second, third]);

    cluster.run_until("it leads again", |cluster| cluster.copy(node, FIRST).unwrap().leads);
    cluster.move_off(third);
    assert!(cluster.voters().contains(&node));
}

#[test]
fn a_drain_stands_in_for_a_repair_without_the_dead_voters_digest() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, dead, drained], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    cluster.drain(drained);
    cluster.run_until("there is a learner", |cluster| has_applied(cluster, leader, 1));
    cluster.crash(dead);
    // Only the dead voter could have broken a tie between the others.
    cluster.disk(drained).store().put(Space::Data, bytes("b"), Some(bytes("altered")));

    cluster.run_until("the move ended", |cluster| cluster.map().version(FIRST) > Some(0));
    assert!(cluster.voters().contains(&spare) && !cluster.voters().contains(&dead));
}

#[test]
fn a_crash_does_not_make_a_new_copy_forget_that_it_is_checked() {
    let mut cluster = Cluster::new(4, 1);
    let ([.., drained], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    cluster.drain(drained);
    cluster.run_until("the new copy votes", |cluster| has_applied(cluster, spare, 2));

    cluster.restart(spare);
    assert!(cluster.copy(spare, FIRST).unwrap().checked);
}

fn has_digest(sent: &Sent) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes.iter().any(|note| matches!(note.body, Body::Digest(_)))
}

#[test]
fn a_long_read_that_a_learner_applied_is_answered_after_it_joins() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, silent, leaving], learner) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    cluster.drain(leaving);
    cluster.run_until("it learns", |cluster| cluster.copy(learner, FIRST).is_some_and(|copy| copy.ready));

    // The router gets no opinion, so the read is logged. It waits for digests, and the move for consents.
    let router = cluster.with_role(Role::Router)[0];
    let consents = |sent: &Sent| {
        matches!(&sent.message, Message::Replica(ReplicaMessage::Notes { notes, .. })
            if notes.iter().any(|note| matches!(note.body, Body::Consent { .. })))
    };
    cluster.lose(move |sent| {
        has_digest(sent) || consents(sent) || (sent.from.id == router && sent.to != leader)
    });
    let span = Span { start: bytes(""), end: None };
    cluster.submit_command(0, Command::Page { span, reverse: false, limit: 9, values: true });
    cluster.run(500);
    assert!(cluster.poll_result(0).is_none() && !has_applied(&cluster, leader, 2));

    let from = |cluster: &Cluster, node| -> Vec<_> {
        cluster.lost.iter().filter(|sent| sent.from.id == node && has_digest(sent)).cloned().collect()
    };
    let late = [from(&cluster, learner), from(&cluster, leaving)].concat();
    cluster.heal();
    cluster.run_until("it votes", |cluster| has_applied(cluster, leader, 2));
    cluster.crash(silent);
    cluster.deliver_again(&late);
    cluster.run(100);
    assert!(matches!(cluster.poll_result(0), Some(Ok(_))));
}

#[test]
fn a_router_learns_of_a_move_from_nodes_that_lost_power_before_they_saved_a_map() {
    let mut cluster = Cluster::new(6, 1);
    let old = cluster.voters();
    let restarted = [Role::Node, Role::Router].map(|role| cluster.with_role(role)).concat();
    cluster.write("a");
    cluster.slow_files.extend(restarted.clone());
    old.into_iter().for_each(|node| cluster.move_off(node));
    cluster.write("b");
    restarted.iter().for_each(|&id| cluster.lose_power(id));
    cluster.slow_files.clear();
    cluster.paused.extend([Role::Approver, Role::Coordinator].map(|role| cluster.with_role(role)).concat());
    restarted.iter().for_each(|&id| cluster.start(id));
    cluster.run(10_000);
    ["a", "b"].into_iter().for_each(|key| cluster.assert_holds(key));
    cluster.write("c");
}

/// Its copy may not know that it has been removed, and would then help a liar to answer a router whose map is old.
#[test]
fn a_voter_that_was_removed_while_it_was_out_stays_listed_for_routers_with_old_maps() {
    let mut cluster = Cluster::new(4, 1);
    let ([witness, _, absent], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.lose(move |sent| sent.from.id == absent || sent.to == absent);
    cluster.write("a");
    cluster.run_until("it was replaced", |it| it.map().copies_on(absent) == 0);
    let listing = std::rc::Rc::new(std::cell::Cell::new(None));
    let seen = listing.clone();
    cluster.lose(move |sent| {
        if let Message::Health(HealthMessage::Lease { lease, .. }) = &sent.message
            && sent.from.id == witness
        {
            seen.set(lease.listed.iter().find(|it| it.0 == absent).map(|it| it.1));
        }
        let is_its = sent.from.id == absent || sent.to == absent;
        let is_approvers = approvers.contains(&sent.from.id) || approvers.contains(&sent.to);
        is_its && (is_approvers || !matches!(sent.message, Message::Health(_)))
    });
    let mut listing_after = |time_ms| {
        cluster.run(time_ms);
        cluster.assert_holds("a");
        listing.get()
    };
    let [soon, later] = [3_000, 12_000].map(&mut listing_after);
    assert!(matches!(soon, Some(Listing::Unsettled | Listing::Behind)), "it was listed as {soon:?}");
    assert!(!matches!(later, Some(Listing::Unsettled | Listing::Behind)), "it is still listed as {later:?}");
}

/// Its peer may have had it removed, and lists it for only 10 s more. The leader may be a liar that shows it no block.
#[test]
fn a_voter_that_hears_neither_approvers_nor_its_peer_stops_vouching_before_that_listing_could_end() {
    for (is_cut_from_peer, time_ms, vouches) in
        [(true, 3_000, true), (true, 7_500, false), (false, 20_000, true)]
    {
        let mut cluster = two_ranges(3);
        let ([_, peer, voter], mut cut) = (cluster.voters(), cluster.with_role(Role::Approver));
        cut.extend(is_cut_from_peer.then_some(peer));
        cluster.run(8_000);
        cluster.lose(move |sent| sent.touches(voter) && cut.iter().any(|&it| sent.touches(it)));
        cluster.run(time_ms);
        assert_eq!(locked_keys::vouches(&mut cluster, voter, Wanted::Opinion), vouches, "after {time_ms} ms");
    }
}
