//! A node's statements count once, and add little to the log unless something happens.

use countersign_rules::{Entry, Unpin};
use countersign_types::acts::Record;
use countersign_types::order::{DatedStatements, Statement};
use countersign_types::report::Kind;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{ProcessId, RangeId, codec};

use crate::harness::Cluster;
use crate::script::N0;

const LIAR: ProcessId = ProcessId(1);

/// It is news whatever else it holds, since it has a new record.
fn news(cluster: &Cluster, statements: Vec<Statement>) -> ControlMessage {
    let (chain, part) = (cluster.chain(cluster.routers[0]), cluster.now_ms as u32);
    let record = Some(Record { number: chain.map().last_record(LIAR) + 1, acts: Vec::new() });
    let dated = DatedStatements { head: chain.head(), part, statements, record };
    ControlMessage::DatedStatements(cluster.keys.identity(LIAR).sign(dated))
}

#[test]
fn a_first_copy_that_comes_after_the_log_has_it_is_no_replay_but_a_second_copy_is() {
    let mut cluster = Cluster::running(1);
    let (message, [a0, a1, ..]) = (news(&cluster, Vec::new()), &cluster.approvers.clone()[..]) else {
        panic!()
    };
    cluster.send(LIAR, *a0, message.clone());
    cluster.within(2_000, "entry", |cluster| cluster.map().last_record(LIAR) > 0);
    cluster.run(100);
    cluster.send(LIAR, *a1, message.clone());
    cluster.run(1_000);
    assert!(cluster.alerts().is_empty());
    cluster.send(LIAR, *a1, message);
    cluster.expect_alert(Kind::LateStatement, "n1");
}

#[test]
fn statements_that_were_kept_back_are_refused_and_reported() {
    let mut cluster = Cluster::running(1);
    let message = news(&cluster, Vec::new());
    cluster.run(20_000);
    cluster.tell_approvers(LIAR, message);
    cluster.expect_alert(Kind::LateStatement, "n1");
    assert_eq!(cluster.map().last_record(LIAR), 0);
}

#[test]
fn a_decision_that_is_submitted_again_long_after_is_reported() {
    let mut cluster = Cluster::running(1);
    let decision = Entry::Unpin(cluster.keys.endorse(Unpin { ranges: vec![RangeId(1)] }));
    for _ in 0..2 {
        cluster.submit(&decision);
        cluster.run(8_000);
    }
    assert!(cluster.alerts().is_empty());
    cluster.submit(&decision);
    cluster.expect_alert(Kind::LateDecision, "w");
}

#[test]
fn a_node_that_talks_at_an_honest_pace_to_no_effect_adds_little_and_its_receipts_still_count() {
    let mut cluster = Cluster::running(1);
    let (a0, wish) = (
        cluster.approvers[0],
        Statement::WantSplit { range: RangeId(u32::MAX), version: 0, at: vec![0; 4_000].into() },
    );
    let talk_for = |cluster: &mut Cluster, seconds| {
        for _ in 0..2 * seconds {
            cluster.tell_approvers(LIAR, news(cluster, vec![wish.clone(); 4]));
            cluster.run(500);
        }
        cluster.height(a0) as usize
    };
    let (from, to) = (talk_for(&mut cluster, 20), talk_for(&mut cluster, 60));
    let bytes: usize = cluster.log_of(a0)[from..to].iter().map(codec::size).sum();
    assert!(bytes < 30_000, "{bytes} bytes in a minute");
    cluster.expect_alert(Kind::Flood, "n1");

    cluster.lose_node(N0);
    cluster.within(20_000, "repair", |cluster| cluster.is_repaired(N0));
    let later = cluster.log_of(a0).split_off(to);
    let mut entries =
        later.iter().flat_map(|block| &block.entries).map(|it| codec::decode::<Entry>(it).unwrap());
    assert!(
        entries.any(|entry| matches!(entry.statements(), Some((LIAR, [Statement::Finished { .. }, ..]))))
    );
}
