//! What operators are not told, or are told wrongly.

use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Message, Peer, Role};

use crate::cluster::{Cluster, Sent};

#[test]
#[should_panic(expected = "it is called whole")]
fn known_issue_a_range_is_not_called_whole_once_a_follower_has_fallen_behind() {
    let mut cluster = Cluster::new(3, 1);
    let ([.., behind], observer) = (cluster.voters(), cluster.with_role(Role::Observer)[0]);
    let approver = cluster.with_role(Role::Approver)[0];
    cluster.run(3_000);
    cluster.lose(move |sent| {
        sent.to == observer || (sent.to == behind && matches!(sent.message, Message::Replica(_)))
    });
    let is_called_whole = |cluster: &mut Cluster| {
        let message = ControlMessage::Query { id: 0, question: Question::Status }.into();
        cluster.deliver_again(&[Sent { from: Peer { id: observer, guest: 1 }, to: approver, message }]);
        let sent = cluster.lost.iter().rfind(|sent| sent.to == observer).unwrap();
        let Message::Control(ControlMessage::Answer { answer, .. }) = &sent.message else {
            panic!("no answer")
        };
        let Answer::Status(status) = &**answer else { panic!("{answer:?}") };
        status.under_replicated == 0
    };
    cluster.outrun_the_logs("a");
    let was_called_whole = is_called_whole(&mut cluster);
    cluster.run(2_000);
    assert!(!is_called_whole(&mut cluster));
    assert!(!was_called_whole, "it is called whole");
}
