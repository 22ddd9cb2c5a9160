//! What is reported while a range is short of a copy.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, ProcessId};

use crate::cluster::{Cluster, FIRST, Sent};

fn asks_to_begin(sent: &Sent) -> bool {
    let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
    notes.iter().any(|note| matches!(note.body, Body::AskConsent { step: Step::AddLearner, .. }))
}

/// The last voter is dead, and its repair has been ordered but has not begun.
fn with_ordered_repair() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(4, 1);
    let voters = cluster.voters();
    cluster.write("a");
    cluster.run(10_000);
    cluster.lose(asks_to_begin);
    cluster.crash(voters[2]);
    cluster.run_until("the repair was ordered", |cluster| cluster.map().order(FIRST).is_some());
    (cluster, voters)
}

/// To its follower, this leader is one that asks to abandon each repair before it adds the learner.
#[test]
fn a_leader_that_gives_back_every_repair_is_named_by_its_follower() {
    let (mut cluster, [leader, follower, _]) = with_ordered_repair();
    let named = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = named.clone();
    cluster.lose(move |sent| {
        if let Message::Chain(ChainMessage::Notices(notices)) = &sent.message {
            let held = notices.iter().filter(|it| it.value.report.kind == Kind::RepairHeld);
            seen.borrow_mut().extend(held.map(|it| (it.signer, it.value.report.culprit)));
        }
        asks_to_begin(sent)
    });
    cluster.run(12_000);
    assert!(named.borrow().is_empty());
    cluster.run(12_000);
    assert!(cluster.map().version(FIRST) > Some(1), "the order was given back again and again");
    // To the leader, its follower is one that withholds its consent.
    assert_eq!(*named.borrow(), [(follower, Some(leader)), (leader, Some(follower))].into());
}

#[test]
fn a_node_that_returns_during_its_repair_raises_no_doubt_about_the_approvers() {
    let (mut cluster, [.., lost]) = with_ordered_repair();
    cluster.start(lost);
    cluster.run_until("it was revived", |cluster| !cluster.map().is_dead(lost));
    cluster.run(1_500);
    cluster.heal();
    cluster.run(20_000);
    assert_eq!((cluster.map().order(FIRST), cluster.map().moves_done()), (None, 0));
    let alarms = [Kind::DeathDisputed, Kind::RepairHeld, Kind::LateStatement];
    assert!(alarms.iter().all(|kind| !cluster.reported.contains(kind)), "{:?}", cluster.reported);
}
