//! A leader returns with an entry that it never sent, and one of the two that have replaced it is gone.

use countersign_types::charter::RulesVersion;
use countersign_types::command::Op;
use countersign_types::wire::raft::{
    Entry, Position, RaftMessage, Slice, affidavits_in, opening_with, opens_after,
};
use countersign_types::wire::replica::Body;
use countersign_types::{ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes};
use crate::moves::has_entries;
use crate::parting::forge;

/// Returns the old leader, its successor and the third voter. That has just been sent the new term's opening, and no
/// voter has passed it or left a deposit of it.
fn replace_a_leader_with_an_unsent_entry(cluster: &mut Cluster) -> [ProcessId; 3] {
    let [leader, followers @ ..] = cluster.voters();
    cluster.run(5_000);
    cluster.write("a");
    cluster.lose(has_entries);
    cluster.submit(1, Op::Set { key: bytes("a"), value: bytes("unsent") });
    cluster.run(60);
    cluster.crash(cluster.with_role(Role::Router)[1]);
    let unsent = cluster.copy(leader, FIRST).unwrap().last;
    cluster.crash(leader);
    cluster.heal();
    let copy = |it: &Cluster, node| it.copy(node, FIRST).map(|copy| (copy.leads, copy.last)).unwrap();
    cluster.run_until("both had an opening", |it| followers.iter().all(|&node| copy(it, node).1 > unsent));
    let [first, second] = followers;
    if copy(cluster, first).0 { [leader, first, second] } else { [leader, second, first] }
}

fn serves(cluster: &mut Cluster) -> bool {
    let deadline_ms = cluster.now_ms() + 5 * DEAD_AFTER_MS;
    while cluster.now_ms() < deadline_ms {
        cluster.submit(0, Op::Set { key: bytes("probe"), value: bytes("probe") });
        if cluster.await_result(0).is_ok() {
            return true;
        }
        cluster.run(100);
    }
    false
}

#[test]
fn the_range_serves_without_the_successor_or_without_its_voter() {
    for failing in [1, 2] {
        let mut cluster = Cluster::new(3, 1);
        let voters = replace_a_leader_with_an_unsent_entry(&mut cluster);
        cluster.crash(voters[failing]);
        cluster.start(voters[0]);
        assert!(serves(&mut cluster), "the range does not serve without voter {failing}");
        cluster.assert_holds("a");
    }
}

#[test]
fn after_power_cuts_it_needs_only_the_vouches_for_their_starts() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, successor, third] = replace_a_leader_with_an_unsent_entry(&mut cluster);
    cluster.crash(successor);
    cluster.disk(third).complete_sync();
    for _ in 0..3 {
        [leader, third].into_iter().for_each(|node| cluster.lose_power(node));
        [leader, third].into_iter().for_each(|node| cluster.start(node));
        cluster.run(2_000);
    }
    [leader, third].into_iter().for_each(|node| cluster.vouch_for(node));
    assert!(serves(&mut cluster), "the range does not serve");
    cluster.assert_holds("a");
}

fn carries_affidavits(sent: &Sent) -> bool {
    bodies(sent).iter().any(|body| match body {
        Body::Raft(RaftMessage::Append(slice) | RaftMessage::Early(slice)) => {
            slice.view().entries().any(|(entry, _)| affidavits_in(entry.payload).next().is_some())
        }
        Body::Raft(RaftMessage::Affidavit(_)) => true,
        _ => false,
    })
}

// UNTIL-SIGNED: the release before would refuse the opening.
#[test]
fn no_voter_signs_one_before_the_upgrade_is_signed() {
    for rules in [RulesVersion::SHARED, RulesVersion::NEWEST] {
        let mut cluster = Cluster::under(rules, 3, 1);
        replace_a_leader_with_an_unsent_entry(&mut cluster);
        assert_eq!(cluster.history.iter().any(carries_affidavits), rules == RulesVersion::NEWEST);
    }
}

#[test]
fn an_affidavit_that_the_third_voter_has_altered_releases_nothing() {
    for is_altered in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let [leader, successor, liar] = replace_a_leader_with_an_unsent_entry(&mut cluster);
        cluster.crash(successor);
        let mut sent = cluster.history.iter().flat_map(bodies).filter_map(|body| match body {
            Body::Raft(RaftMessage::Append(slice)) if !slice.entries.is_empty() => Some(slice),
            _ => None,
        });
        let slice = sent.next_back().unwrap();
        let opening = slice.entries.iter().next().unwrap();
        let mut affidavits = Vec::from_iter(affidavits_in(&opening.payload));
        affidavits.iter_mut().for_each(|it| it.value.term += u64::from(is_altered));
        let payload = opening_with(&opens_after(&opening.payload).unwrap(), &affidavits);
        let at = Position { term: opening.term, index: slice.after.index + 1 };
        let slice = Slice { entries: vec![Entry::new(at, payload.into())].into(), ..slice };

        let is_fetched = |body: &Body| matches!(body, Body::Raft(RaftMessage::Fetched { .. }));
        cluster.lose(move |sent| has_entries(sent) || bodies(sent).iter().any(is_fetched));
        cluster.start(leader);
        for _ in 0..20 {
            cluster.run(200);
            let term = cluster.copy(leader, FIRST).unwrap().term;
            forge(&mut cluster, [liar, leader], FIRST, term, RaftMessage::Append(slice.clone()));
        }
        assert_eq!(cluster.copy(leader, FIRST).unwrap().last < at, is_altered);
    }
}
