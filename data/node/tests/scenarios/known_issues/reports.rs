//! What operators are not told, or are told wrongly.

use countersign_types::command::{Op, Write};
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::wire::raft::{RaftMessage, Slice};
use countersign_types::wire::replica::Body;
use countersign_types::{Message, Peer, Role, Standing};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::images::is_piece;
use crate::parting::forge;
use crate::stalls::has_note;

/// The cluster must be losing what is sent to its observer.
fn is_called_whole(cluster: &mut Cluster) -> bool {
    let [observer, approver] = [Role::Observer, Role::Approver].map(|role| cluster.with_role(role)[0]);
    let message = ControlMessage::Query { id: 0, question: Question::Status }.into();
    cluster.deliver_again(&[Sent { from: Peer { id: observer, guest: 1 }, to: approver, message }]);
    let sent = cluster.lost.iter().rfind(|sent| sent.to == observer).unwrap();
    let Message::Control(ControlMessage::Answer { answer, .. }) = &sent.message else { panic!("no answer") };
    let Answer::Status(status) = &**answer else { panic!("{answer:?}") };
    status.under_replicated == 0
}

#[test]
#[should_panic(expected = "it is called whole")]
fn known_issue_a_range_is_not_called_whole_once_a_follower_has_fallen_behind() {
    let mut cluster = Cluster::new(3, 1);
    let ([.., behind], observer) = (cluster.voters(), cluster.with_role(Role::Observer)[0]);
    cluster.run(3_000);
    cluster.lose(move |sent| {
        sent.to == observer || (sent.to == behind && matches!(sent.message, Message::Replica(_)))
    });
    cluster.outrun_the_logs("a");
    let was_called_whole = is_called_whole(&mut cluster);
    cluster.run(2_000);
    assert!(!is_called_whole(&mut cluster));
    assert!(!was_called_whole, "it is called whole");
}

/// A copy's lag is timed only from the end of its catching up. So at first it counts as a passing one, however large it is.
#[test]
#[should_panic(expected = "it is called whole")]
fn known_issue_a_range_is_not_called_whole_while_a_repaired_follower_has_much_left_to_apply() {
    let mut cluster = Cluster::new(3, 1);
    let ([leader, _, slow], observer) = (cluster.voters(), cluster.with_role(Role::Observer)[0]);
    cluster.crash(slow);
    cluster.disk(slow).wipe();
    cluster.outrun_the_logs("a");
    cluster.lose(move |sent| sent.to == observer || is_piece(sent));
    cluster.start(slow);
    cluster.run(12_000);
    for key in 0..3_000 {
        let write =
            Write::Adjust { key: bytes(&key.to_string()), delta: 1, floor: None, records: Vec::new() };
        cluster.submit(0, write.into());
    }
    (0..3_000).for_each(|_| assert!(cluster.await_result(0).is_ok()));
    cluster.lose(move |sent| sent.to == observer);
    cluster.disk(slow).set_cold(true);
    cluster.slow_reads.insert(slow);
    for _ in 0..100 {
        cluster.disk(slow).complete_read(0);
        cluster.run(100);
        let [ahead, behind] = [leader, slow].map(|node| cluster.copy(node, FIRST).unwrap().applied.index);
        let left = ahead - behind;
        assert!(
            left < 1_000 || !is_called_whole(&mut cluster),
            "it is called whole with {left} entries left"
        );
    }
}

/// The leader gives a write to a move's learner alone, and says that it is committed. A learner confirms nothing.
#[test]
#[should_panic(expected = "a false alarm")]
fn known_issue_a_lying_leader_cannot_have_a_learner_report_dropped_writes() {
    let mut cluster = Cluster::new(5, 1);
    let [liar, honest @ ..] = cluster.voters();
    let is_consent = |sent: &Sent| has_note(sent, |it| matches!(it, Body::Consent { version: 1.., .. }));
    cluster.write("a");
    cluster.lose(is_consent);
    cluster.drain(honest[1]);
    let learner = |it: &Cluster| it.copy(liar, FIRST).unwrap().shape.learner;
    cluster.run_until("the move had begun", |it| learner(it).is_some());
    let learner = learner(&cluster).unwrap().node;
    cluster.run_until("it had its image", |it| it.copy(learner, FIRST).is_some_and(|copy| copy.ready));
    cluster.run(100);
    cluster.lose(move |sent| is_consent(sent) || (sent.from.id == liar && honest.contains(&sent.to)));
    cluster.submit(1, Op::Set { key: bytes("a"), value: bytes("unanswered") });
    cluster.run(60);
    let after = cluster.copy(learner, FIRST).unwrap().last;
    let lie = Slice { after, entries: Default::default(), commit: after.index, held: 0, oldest: false };
    forge(&mut cluster, [liar, learner], FIRST, after.term, RaftMessage::Append(lie));
    cluster.run_until("it believed that", |it| it.copy(learner, FIRST).unwrap().applied == after);
    assert_eq!(cluster.poll_result(1), None);

    [cluster.with_role(Role::Router)[1], liar].into_iter().for_each(|id| cluster.crash(id));
    cluster.heal();
    cluster.run_until("it died", |it| it.map().is_dead(liar));
    cluster.amend(|charter| charter.members[usize::from(liar.0)].standing = Standing::Retired);
    cluster.run(10_000);
    cluster.assert_holds("a");
    assert!(!cluster.reported.contains(&Kind::WritesDropped), "a false alarm: {:?}", cluster.details);
}

/// A source hashes the stored entries that the asker already has, and does not check their seals. No one lies, and no log differs.
#[test]
#[should_panic(expected = "honest copies were said to have forked")]
fn known_issue_an_altered_entry_that_a_source_skips_is_not_reported_as_a_fork() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [_, source, away] = cluster.voters();
    // It then stores in one row what the leader stores in several.
    cluster.log_bytes = 1 << 20;
    cluster.restart(source);
    cluster.settle();
    cluster.crash(away);
    cluster.write("a");
    // It takes two slices to catch up, and the leader's ends within one of those rows.
    for _ in 0..250 {
        let applied = |it: &Cluster| it.copy(source, FIRST).unwrap().applied.index;
        let before = applied(&cluster);
        cluster.set("filler", &"x".repeat(1_500));
        for index in before + 1..=applied(&cluster) {
            *cluster.node_mut(source).entry_mut(FIRST, index).unwrap().last_mut().unwrap() ^= 1;
        }
    }
    cluster.write("b");
    cluster.stop(source);
    cluster.start(source);
    cluster.run(2_000);
    cluster.start(away);
    cluster.run(5_000);
    cluster.settle();
    ["a", "b"].into_iter().for_each(|key| cluster.assert_holds(key));
    assert!(!cluster.reported.contains(&Kind::WritesDropped));
    assert!(!cluster.reported.contains(&Kind::ForkedRange), "honest copies were said to have forked");
}
