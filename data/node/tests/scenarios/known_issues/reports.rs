//! What operators are not told, or are told wrongly.

use countersign_types::command::Write;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Message, Peer, Role};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::images::is_piece;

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
