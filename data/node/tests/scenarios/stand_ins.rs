//! Moves beside a third voter that cannot give its consent, and so must leave in the source's place.

use countersign_rules::bounds::MAX_STEPS;
use countersign_types::order::Step;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent};

/// Approvers still hear it, so it never dies.
fn cut_off_from_nodes(cluster: &mut Cluster, node: ProcessId) {
    let nodes = cluster.with_role(Role::Node);
    cluster.lose(move |sent| sent.touches(node) && nodes.contains(&sent.from.id) && nodes.contains(&sent.to));
}

#[test]
fn a_move_ends_beside_a_voter_that_only_approvers_hear() {
    let mut cluster = Cluster::new(5, 1);
    let [_, source, third] = cluster.voters();
    cluster.write("a");
    cut_off_from_nodes(&mut cluster, third);
    cluster.drain(source);
    cluster.run_until("both had left", |it| !it.voters().contains(&source) && !it.voters().contains(&third));
    cluster.assert_holds("a");
}

#[test]
fn a_change_to_three_copies_ends_beside_a_voter_that_only_approvers_hear() {
    for position in 0..5 {
        let mut cluster = Cluster::new(5, 1);
        cluster.write("a");
        cluster.amend(|charter| charter.limits.copies = 5);
        cluster.run_until("it had five copies", |it| it.map().voters(FIRST).len() == 5);
        let third = cluster.map().voters(FIRST)[position].node;
        cut_off_from_nodes(&mut cluster, third);
        cluster.amend(|charter| charter.limits.copies = 3);
        cluster.run_until("it had three", |it| {
            it.map().voters(FIRST).len() == 3 && !it.voters().contains(&third)
        });
        cluster.assert_holds("a");
    }
}

#[test]
fn a_move_ends_beside_a_voter_whose_disk_stays_full() {
    let mut cluster = Cluster::new(5, 1);
    let [_, source, third] = cluster.voters();
    cluster.disk(third).set_full(true);
    cluster.run(1_000);
    cluster.write("a");
    cluster.drain(source);
    cluster.run_until("the source had left", |it| !it.voters().contains(&source));
    cluster.assert_holds("a");
}

#[test]
fn a_move_waits_for_a_voter_that_is_down_under_a_hold() {
    let mut cluster = Cluster::new(5, 1);
    let [_, source, third] = cluster.voters();
    cluster.amend(|charter| charter.members[usize::from(third.0)].maintenance_until_ms = u64::MAX);
    cluster.crash(third);
    cluster.drain(source);
    cluster.run(6 * DEAD_AFTER_MS);
    assert!(cluster.voters().contains(&third));
}

#[test]
fn a_move_that_has_used_up_its_steps_is_undone_for_a_dead_voter() {
    let mut cluster = Cluster::new(4, 1);
    let [first, second, source] = cluster.voters();
    cluster.write("a");
    let asks_for_removal = |sent: &Sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        notes.iter().any(|note| matches!(note.body, Body::AskConsent { step: Step::Remove { .. }, .. }))
    };
    cluster.lose(asks_for_removal);
    cluster.drain(source);
    let version = |it: &Cluster| it.copy(source, FIRST).unwrap().shape.version;
    cluster.run_until("it was joint", |it| version(it) == 2);
    let mut turns = [first, second].into_iter().cycle();
    for reached in 3..MAX_STEPS {
        let dead = turns.next().unwrap();
        cluster.crash(dead);
        cluster.run_until("the dead voter was named", |it| version(it) == reached);
        cluster.start(dead);
        cluster.run_until("it was back", |it| !it.map().is_dead(dead) && it.copy(dead, FIRST).unwrap().ready);
    }
    let dead = turns.next().unwrap();
    cluster.crash(dead);
    cluster.run(1_000);
    cluster.heal();
    cluster.run_until("the dead voter was replaced", |it| !it.voters().contains(&dead));
    cluster.assert_holds("a");
}

#[test]
fn a_move_ends_beside_a_voter_that_hears_only_its_source() {
    let mut cluster = Cluster::new(5, 1);
    let [_, source, third] = cluster.voters();
    cluster.write("a");
    let others = Vec::from_iter(cluster.with_role(Role::Node).into_iter().filter(|&node| node != source));
    cluster
        .lose(move |sent| sent.touches(third) && others.contains(&sent.from.id) && others.contains(&sent.to));
    cluster.drain(source);
    cluster.run_until("both had left", |it| !it.voters().contains(&source) && !it.voters().contains(&third));
    cluster.assert_holds("a");
}

/// A voter that trails by a steady time would never have applied the latest.
#[test]
fn a_leader_asks_for_a_consent_at_one_entry_however_many_follow() {
    let mut cluster = Cluster::new(5, 1);
    let [_, source, third] = cluster.voters();
    let consents = |body: &Body| matches!(body, Body::Consent { step: Step::Remove { .. }, .. });
    cluster.lose(move |sent| sent.from.id == third && bodies(sent).iter().any(consents));
    cluster.drain(source);
    cluster.run_until("it consented", |it| !it.lost.is_empty());
    cluster.history.clear();
    for _ in 0..3 {
        cluster.write("a");
        cluster.run(1_000);
    }
    let through = |body| if let Body::AskConsent { through, .. } = body { Some(through) } else { None };
    let asked = Vec::from_iter(cluster.history.iter().flat_map(bodies).filter_map(through));
    assert!(asked.len() >= 3 && asked.iter().all(|&it| it == asked[0]), "{asked:?}");
}

/// Approvers never call a node under a hold lost, so the new copy can go only by the word of both other voters.
#[test]
fn a_new_copy_applies_writes_that_follow_its_image_beside_a_voter_that_is_down_under_a_hold() {
    let mut cluster = Cluster::new(4, 8);
    let ([.., source], spare) = (cluster.voters(), cluster.spare());
    cluster.amend(|charter| charter.members[usize::from(source.0)].maintenance_until_ms = u64::MAX);
    cluster.crash(source);
    // In other ranges the spare's node goes on without it.
    (0..8).for_each(|range| cluster.write(&format!("k{range:09}")));
    cluster.run(DEAD_AFTER_MS);
    cluster.lose(move |sent| {
        sent.to == spare && bodies(sent).iter().any(|it| matches!(it, Body::AskConsent { .. }))
    });
    cluster.drain(source);
    cluster.run_until("it had its image", |it| it.copy(spare, FIRST).is_some_and(|copy| copy.ready));
    cluster.run(1_000);
    cluster.write("b");
    cluster.run(2_000);
    let copy = cluster.copy(spare, FIRST).unwrap();
    assert_eq!(copy.applied, copy.last, "it does not apply the write");
    cluster.heal();
    cluster.run_until("the move had ended", |it| it.voters().contains(&spare));
}
