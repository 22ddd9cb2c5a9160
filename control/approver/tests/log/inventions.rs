//! Well-formed messages about things that do not exist. They have no effect, and no honest member sends them.

use countersign_rules::{Command, Incarnation, Testimony};
use countersign_types::block::{Phase, Vote};
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Bytes, Identity, Message, Millis, ProcessId, codec};

use crate::harness::Cluster;
use crate::script::N0;

const REPORTED_WITHIN_MS: Millis = 10_000;

/// Gives the sender, which no alert names yet, the time that a report may take.
#[track_caller]
pub fn assert_reported(cluster: &mut Cluster, sender: ProcessId) {
    cluster.run(REPORTED_WITHIN_MS);
    let name = cluster.map().charter().name(sender);
    assert!(
        cluster.alerts().iter().any(|it| it.culprit.as_deref() == Some(name)),
        "no alert names the sender"
    );
}

/// The first approver sends the others one message.
#[track_caller]
fn from_an_approver<M: Into<Message>>(make: impl FnOnce(&Cluster, &Identity) -> M) {
    let mut cluster = Cluster::running(1);
    let liar = cluster.keys.identity(cluster.approvers[0]);
    let message = make(&cluster, &liar).into();
    tell_the_others(&mut cluster, message);
    assert_reported(&mut cluster, liar.id);
}

pub fn tell_the_others(cluster: &mut Cluster, message: Message) {
    (1..4).for_each(|seat| cluster.send(cluster.approvers[0], cluster.approvers[seat], message.clone()));
}

pub fn testify(cluster: &Cluster, witness: &Identity, testimony: Testimony) -> Message {
    let signed = witness.sign(Testimony { time_ms: cluster.now(witness.id).unix_ms, ..testimony });
    ControlMessage::Testimony(Bytes::from(codec::encode(&signed))).into()
}

pub fn silent(node: Incarnation) -> Testimony {
    Testimony { silent: vec![node], ..Testimony::default() }
}

#[test]
fn a_vote_for_the_last_round_is_reported() {
    from_an_approver(|cluster, liar| {
        let (height, phase) = (cluster.map().height() + 1, Phase::Prevote);
        ControlMessage::Votes(vec![liar.sign(Vote {
            charter: 0,
            height,
            round: u32::MAX,
            phase,
            block: None,
        })])
    });
}

#[test]
fn a_poll_that_names_an_invented_charter_is_reported() {
    from_an_approver(|cluster, _| ChainMessage::Poll {
        nonce: 0,
        head: cluster.ledger().head(),
        charter: 99,
        subscribe: false,
    });
}

#[test]
fn testimony_about_an_invented_process_is_reported() {
    from_an_approver(|cluster, liar| {
        testify(cluster, liar, silent(Incarnation { node: ProcessId(999), ..cluster.map().incarnation(N0) }))
    });
}

#[test]
fn testimony_about_an_invented_epoch_of_a_node_is_reported() {
    from_an_approver(|cluster, liar| testify(cluster, liar, silent(Incarnation { node: N0, epoch: 77 })));
}

#[test]
fn testimony_about_an_invented_term_is_reported() {
    from_an_approver(|cluster, liar| {
        testify(cluster, liar, Testimony { idle: Some(77), ..Testimony::default() })
    });
}

#[test]
fn a_receipt_for_notices_that_were_never_sent_is_reported() {
    from_an_approver(|_, _| ChainMessage::Noted(vec![(Kind::Malformed, Some(N0), u64::MAX)]));
}

#[test]
fn a_batch_with_no_commands_is_reported() {
    let mut cluster = Cluster::without_coordinators(1);
    let coordinator = cluster.coordinators[0];
    cluster.send_batch(cluster.batch(Vec::new()));
    assert_reported(&mut cluster, coordinator);
}

#[test]
fn false_entries_in_a_block_beyond_a_gap_are_reported() {
    let mut cluster = Cluster::running(1);
    let (liar, router) = (cluster.approvers[0], cluster.routers[1]);
    cluster.start(router);
    cluster.run(1_000);
    cluster.separate(&[router], &cluster.approvers.clone());
    cluster.within(20_000, "gap", |cluster| cluster.map().height() >= cluster.height(router) + 2);
    let mut block = cluster.log_of(liar).pop().unwrap();
    std::sync::Arc::make_mut(&mut block).entries.push("rubbish".into());
    let head = block.certified.header.head();
    cluster.cut.clear();
    cluster.send(liar, router, ChainMessage::Blocks { blocks: vec![block], head });
    assert_reported(&mut cluster, liar);
}

#[test]
fn testimony_that_calls_one_healthy_node_after_another_silent_is_reported() {
    let mut cluster = Cluster::running(1);
    let liar = cluster.keys.identity(cluster.approvers[0]);
    for node in (0..6).map(ProcessId).cycle().take(80) {
        let testimony = testify(&cluster, &liar, silent(cluster.map().incarnation(node)));
        tell_the_others(&mut cluster, testimony);
        cluster.run(250);
    }
    assert_reported(&mut cluster, liar.id);
}

#[test]
fn a_repeat_of_logged_testimony_is_reported() {
    let mut cluster = Cluster::running(1);
    let liar = cluster.keys.identity(cluster.approvers[0]);
    let testimony = testify(&cluster, &liar, silent(cluster.map().incarnation(N0)));
    tell_the_others(&mut cluster, testimony.clone());
    cluster.run(8_000);
    tell_the_others(&mut cluster, testimony);
    assert_reported(&mut cluster, liar.id);
}

#[test]
fn a_command_that_was_legal_a_few_seconds_ago_is_reported() {
    let mut cluster = Cluster::without_coordinators(1);
    let coordinator = cluster.coordinators[0];
    cluster.lose_node(N0);
    cluster.within(6_000, "evidence", |cluster| cluster.map().is_silent(N0));
    let (death, head) = (Command::DeclareDead(cluster.map().incarnation(N0)), cluster.ledger().head());
    let batch = cluster.batch(vec![death]);
    cluster.down.clear();
    cluster.within(3_000, "return", |cluster| !cluster.map().is_silent(N0));
    cluster.run(3_000);
    cluster.tell_approvers(coordinator, ControlMessage::Batch { batch, head });
    cluster.run(1_000);
    assert!(!cluster.map().is_dead(N0) && cluster.map().last_batch(coordinator) == 1);
    assert_reported(&mut cluster, coordinator);
}
