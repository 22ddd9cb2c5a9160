//! The log grows only with real events, whatever one coordinator and one approver send.

use std::sync::Arc;

use countersign_rules::{Batch, Command, Entry, Testimony};
use countersign_types::block::{Phase, Vote};
use countersign_types::report::{Kind, Notice, Report};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Millis, ProcessId, RangeId, codec};

use crate::harness::Cluster;
use crate::script::{N0, next_block};

/// The ceilings that the manual states, for one coordinator and one approver together.
const BYTES_PER_S: usize = 2_048;
const BLOCKS_PER_S: usize = 4;
/// The allowances that an attacker can have saved up are spent in this time.
const SAVINGS_MS: Millis = 10_000;
const MEASURED_S: usize = 30;

/// The last approver and the standby are the attacker's. After the attack, a lost node must still be repaired.
fn expect_ceiling(mut attack: impl FnMut(&mut Cluster, ProcessId)) -> Cluster {
    let mut cluster = Cluster::running(1);
    let (liar, a0) = (cluster.approvers[3], cluster.approvers[0]);
    cluster.crash(liar);
    let mut attack_for = |cluster: &mut Cluster, time_ms| {
        for _ in 0..time_ms / 20 {
            attack(cluster, liar);
            cluster.run(20);
        }
        cluster.height(a0) as usize
    };
    let (from, to) =
        (attack_for(&mut cluster, SAVINGS_MS), attack_for(&mut cluster, 1_000 * MEASURED_S as Millis));
    let bytes: usize = cluster.log_of(a0)[from..to].iter().map(codec::size).sum();
    println!("{} blocks and {bytes} bytes in {MEASURED_S} s", to - from);
    assert!(to - from <= BLOCKS_PER_S * MEASURED_S && bytes <= BYTES_PER_S * MEASURED_S);
    cluster.lose_node(N0);
    attack_for(&mut cluster, 6_000);
    assert!(cluster.is_repaired(N0));
    cluster
}

fn standby_batch(cluster: &Cluster, commands: Vec<Command>) -> countersign_types::Signed<Batch> {
    let (signer, chain) = (cluster.keys.identity(cluster.coordinators[1]), cluster.chain(cluster.routers[0]));
    let number = chain.map().last_batch(signer.id) + 1;
    signer.sign(Batch { cluster: signer.cluster, number, head: chain.head(), commands })
}

fn send_as_standby(cluster: &mut Cluster, commands: Vec<Command>) {
    let batch = standby_batch(cluster, commands);
    let (head, bytes) = (batch.value.head, codec::encode(&batch).into());
    cluster.tell_approvers(batch.signer, ControlMessage::Batch { batch: bytes, head });
}

/// Votes so as to start the height, and proposes in case it is the liar's turn.
fn propose(cluster: &mut Cluster, liar: ProcessId, entries: &[Entry]) {
    let mut ledger = cluster.ledger();
    let later_ms = cluster.now(liar).unix_ms.saturating_sub(ledger.map().time_ms());
    let block = Arc::new(next_block(&mut ledger, later_ms, entries));
    let vote = Vote { charter: 0, height: block.header.height, round: 0, phase: Phase::Prevote, block: None };
    if block.header.height % 4 == 3 {
        cluster.tell_approvers(liar, ControlMessage::Proposal { round: 0, block });
    }
    cluster.tell_approvers(liar, ControlMessage::Votes(vec![cluster.keys.identity(liar).sign(vote)]));
}

fn long_report(cluster: &Cluster, liar: ProcessId, culprit: ProcessId) -> Entry {
    let report = Report::observed(Kind::WrongRole, culprit, None, "x".repeat(500));
    let notice =
        cluster.keys.identity(liar).sign(Notice { report, count: 1, first_seen_ms: 0, last_seen_ms: 0 });
    Entry::Report(codec::encode(&notice).into())
}

fn testify(cluster: &mut Cluster, liar: ProcessId) {
    let (time_ms, idle) = (cluster.now(liar).unix_ms, Some(cluster.now_ms as u32 + 100));
    let signed = cluster.keys.identity(liar).sign(Testimony { time_ms, idle, ..Testimony::default() });
    cluster.tell_approvers(liar, ControlMessage::Testimony(codec::encode(&signed).into()));
}

#[test]
fn empty_batches_do_not_grow_the_log() {
    expect_ceiling(|cluster, _| send_as_standby(cluster, Vec::new())).expect_alert(Kind::Flood, "c1");
}

#[test]
fn illegal_batches_do_not_grow_the_log() {
    let deletions = vec![Command::DeleteRange(RangeId(3)); 200];
    expect_ceiling(|cluster, _| send_as_standby(cluster, deletions.clone())).expect_alert(Kind::Flood, "c1");
}

#[test]
fn a_repeated_report_does_not_grow_the_log() {
    let repeat =
        |cluster: &mut Cluster, liar| propose(cluster, liar, &vec![long_report(cluster, liar, N0); 90]);
    expect_ceiling(repeat).expect_alert(Kind::Flood, "a3");
}

#[test]
fn changing_testimony_does_not_grow_the_log() {
    expect_ceiling(testify).expect_alert(Kind::Flood, "a3");
}

#[test]
fn idle_votes_and_empty_proposals_do_not_grow_the_log() {
    expect_ceiling(|cluster, liar| propose(cluster, liar, &[]));
}

#[test]
fn all_of_them_together_stay_under_the_ceiling() {
    expect_ceiling(|cluster, liar| {
        send_as_standby(cluster, Vec::new());
        testify(cluster, liar);
        let entries = match cluster.map().height() / 4 % 3 {
            0 => vec![Entry::Batch(standby_batch(cluster, Vec::new()))],
            1 => vec![long_report(cluster, liar, N0)],
            _ => Vec::new(),
        };
        propose(cluster, liar, &entries);
    });
}
