//! Nodes that share no range have nothing to say to each other, whatever has brought them together before.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use countersign_types::wire::health::HealthMessage;
use countersign_types::{Message, Millis, ProcessId, Role};

use crate::cluster::{Cluster, Sent};

/// The senders of such messages from now on.
fn senders(
    cluster: &mut Cluster,
    counts: impl Fn(&Sent) -> bool + 'static,
) -> Rc<RefCell<BTreeSet<ProcessId>>> {
    let senders = Rc::<RefCell<BTreeSet<_>>>::default();
    let noted = senders.clone();
    cluster.lose(move |sent| {
        noted.borrow_mut().extend(counts(sent).then_some(sent.from.id));
        false
    });
    senders
}

/// The nodes that send another node anything, in ten seconds that begin after this time.
fn talkers(cluster: &mut Cluster, after_ms: Millis) -> BTreeSet<ProcessId> {
    cluster.run(after_ms);
    let nodes = cluster.with_role(Role::Node);
    let talkers = senders(cluster, move |sent| nodes.contains(&sent.from.id) && nodes.contains(&sent.to));
    cluster.run(10_000);
    talkers.take()
}

#[test]
fn nodes_that_asked_after_all_others_in_an_outage_of_the_approvers_stop_when_it_ends() {
    let mut cluster = Cluster::new(8, 1);
    let approvers = cluster.with_role(Role::Approver);
    approvers.iter().for_each(|&approver| cluster.crash(approver));
    assert_eq!(talkers(&mut cluster, 10_000).len(), 8);
    approvers.iter().for_each(|&approver| cluster.start(approver));
    assert_eq!(talkers(&mut cluster, 10_000), cluster.voters().into());
}

#[test]
fn a_node_is_forgotten_once_its_last_shared_range_has_left_it() {
    let mut cluster = Cluster::new(4, 1);
    let [.., drained] = cluster.voters();
    assert!(talkers(&mut cluster, 0).contains(&drained));
    cluster.move_off(drained);
    assert_eq!(talkers(&mut cluster, 90_000), cluster.voters().into());
}

#[test]
fn only_the_partners_of_a_lost_node_claim_it_though_all_testify_to_its_death() {
    let mut cluster = Cluster::new(8, 1);
    cluster.run(5_000);
    let [first, second, lost] = cluster.voters();
    let claimants = senders(&mut cluster, |sent| match &sent.message {
        Message::Health(HealthMessage::Claims(claims)) => !claims.peers.is_empty(),
        _ => false,
    });
    cluster.crash(lost);
    cluster.run_until("it was declared dead", |cluster| cluster.map().is_dead(lost));
    assert_eq!(claimants.take(), [first, second].into());
}
