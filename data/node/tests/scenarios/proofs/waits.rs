//! Ranges that must not wait for operators, or for good.

use countersign_types::starts::Between;
use countersign_types::wire::raft::{RaftMessage, Term};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};

use crate::cluster::{Cluster, FIRST, Sent};
use crate::stops::is_ready;

#[test]
fn an_upper_half_that_the_map_lacks_outlasts_a_restart_beside_a_voter_that_took_an_image_past_the_split() {
    let mut cluster = Cluster::new(3, 1);
    let [_, restarted, away] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.stop(away);
    cluster.lost_receipts = Some(FIRST);
    let child = cluster.split("m");
    cluster.outrun_the_logs("a");
    cluster.start(away);
    cluster.run_until("it had the image", |it| is_ready(it, away));
    assert!(cluster.copy(away, child).is_none() && cluster.map().version(child).is_none());

    cluster.stop(restarted);
    cluster.start(restarted);
    cluster.run_until("the upper half recovered", |it| it.copy(restarted, child).unwrap().ready);
}

#[test]
fn a_lying_voter_cannot_use_up_the_terms() {
    let mut cluster = Cluster::new(3, 1);
    let [one, other, liar] = cluster.voters();
    let (from, starts) =
        (cluster.copy(liar, FIRST).unwrap().copy, Between { from: cluster.start_id(liar), to: None });
    for term in (0..Term::BITS).rev().map(|shift| Term::MAX >> shift) {
        // The lesser terms go to one copy alone, which the other must be able to follow.
        for to in [one, other].into_iter().filter(|&to| to == one || term == Term::MAX) {
            let (copy, body) = (cluster.copy(to, FIRST).unwrap().copy, Body::Raft(RaftMessage::StaleTerm));
            let notes = vec![Note { range: FIRST, from, to: copy, term, body }].into();
            let message =
                ReplicaMessage::Notes { head: Default::default(), starts, notes, beat: Default::default() }
                    .into();
            cluster.deliver_again(&[Sent { from: liar.into(), to, message }]);
        }
    }
    cluster.crash(liar);
    cluster.write("a");
    // Even the last term has room for one election.
    [one, other].into_iter().for_each(|node| cluster.restart(node));
    cluster.write("b");
    assert!(cluster.copy(other, FIRST).unwrap().term > 1 << 32);
}

#[test]
#[should_panic(expected = "it never happened that it recovered")]
fn known_issue_a_clean_stop_proves_nothing_if_the_only_voter_that_answers_joined_meanwhile() {
    let mut cluster = Cluster::storing_missed(4, 1, 1 << 20);
    let ([failing, node, leaving], new) = (cluster.voters(), cluster.spare());
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.stop(node);
    cluster.drain(leaving);
    cluster.run_until("it joined", |it| it.copy(new, FIRST).is_some_and(|copy| copy.shape.has_voter(new)));
    cluster.stop(leaving);
    cluster.run_until("the move ended", |it| !it.voters().contains(&leaving));
    cluster.crash(failing);
    cluster.start(node);
    cluster.run_until("it recovered", |it| is_ready(it, node));
}
