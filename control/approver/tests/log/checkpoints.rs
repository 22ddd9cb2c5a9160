//! Approvers that begin at a checkpoint, and what a liar can make of that.

use countersign_chain::limits::CHECKPOINT_PART_BYTES;
use countersign_chain::volumes::Volumes;
use countersign_rules::Entry;
use countersign_types::disk::Files;
use countersign_types::report::Kind;
use countersign_types::wire::chain::{ChainMessage, CheckpointPart};
use countersign_types::{Bytes, Charter, Height, ProcessId, Role, codec};

use crate::harness::Cluster;
use crate::script::N0;

/// Its log has a repair, and then several volumes of quiet.
pub fn aged() -> Cluster {
    let mut cluster = Cluster::running(1);
    cluster.lose_node(N0);
    while cluster.chain(cluster.approvers[0]).checkpoints().len() < 4 {
        cluster.advance_to(cluster.now_ms + 20);
    }
    cluster.run(12_000);
    cluster
}

pub fn start_empty(cluster: &mut Cluster, approver: ProcessId) {
    cluster.crash(approver);
    cluster.disks.remove(&approver);
    cluster.start(approver);
}

fn held_after(cluster: &Cluster, approver: ProcessId) -> Height {
    cluster.chain(approver).checkpoints()[0].head.height
}

pub fn assert_whole(cluster: &mut Cluster, approver: ProcessId) {
    cluster.within(20_000, "whole log", |cluster| {
        held_after(cluster, approver) == 0 && cluster.height(approver) > 0
    });
    assert_eq!(cluster.audit(approver).ledger().head(), cluster.chain(approver).head());
}

#[test]
fn a_new_approver_takes_a_checkpoint_and_gets_the_whole_log_whenever_it_crashes() {
    let mut cluster = aged();
    let new = cluster.approvers[3];
    for crash_after_ms in (30..400).step_by(37) {
        start_empty(&mut cluster, new);
        cluster.within(100, "checkpoint", |cluster| cluster.chain(new).skipped_to() > 0);
        cluster.run(crash_after_ms);
        cluster.crash(new);
        cluster.start(new);
        assert!(cluster.height(new) > 0);
        assert_whole(&mut cluster, new);
    }
    cluster.assert_no_accusation();
}

#[test]
fn one_approver_can_neither_forge_a_checkpoint_nor_hold_a_newcomer_back_with_an_old_one() {
    let mut cluster = aged();
    let (liar, new) = (cluster.approvers[0], cluster.approvers[3]);
    let height = cluster.chain(liar).checkpoints()[1].head.height;
    let old = Volumes::part(&mut cluster.disks[&liar].files(), height, 0).unwrap().0.unwrap();
    let mut forged = old.clone();
    *forged.last_mut().unwrap() ^= 1;
    cluster.crash(liar);
    start_empty(&mut cluster, new);

    // The newcomer hears only the liar until it has taken its old checkpoint.
    cluster.separate(&[new], &cluster.approvers.clone()[1..3]);
    let (head, part) = (cluster.chain(cluster.approvers[1]).head(), Bytes::from(old));
    cluster.send(liar, new, ChainMessage::Blocks { blocks: Vec::new(), head });
    cluster.send(liar, new, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
    cluster.run(5);
    cluster.send(
        liar,
        new,
        ChainMessage::MapPart { height, total_bytes: part.len() as u64, offset: 0, part },
    );
    cluster.run(5);
    assert_eq!(cluster.height(new), height);
    cluster.cut.clear();
    cluster.within(5_000, "newer checkpoint", |cluster| cluster.chain(new).skipped_to() >= head.height);

    for _ in 0..1_000 {
        let part = CheckpointPart { height, part: 0, parts: 1, bytes: forged.clone().into() };
        cluster.send(liar, new, ChainMessage::Checkpoint(part));
        cluster.run(10);
    }
    cluster.expect_alert(Kind::UncertifiedChain, "a0");
    assert_whole(&mut cluster, new);
}

/// Charters come on top of the limit, but only by their own size.
#[test]
fn one_approver_cannot_send_an_endless_checkpoint_however_large_the_charters_are() {
    let mut cluster = aged();
    let (liar, new) = (cluster.approvers[0], cluster.approvers[3]);
    while codec::size(&cluster.ledger().lineage().revisions()) < CHECKPOINT_PART_BYTES {
        let number = cluster.map().charter().number + 1;
        let mut next = Charter { number, ..Charter::clone(cluster.map().charter()) };
        for node in next.members.iter_mut().filter(|it| it.role == Role::Node) {
            node.address = format!("{:x>250}", format!("{}-{number}.test:7000", node.name));
        }
        cluster.submit(&Entry::Amendment(cluster.keys.endorse(next)));
        cluster.within(3_000, "amendment", |cluster| cluster.map().charter().number == number);
    }
    cluster.crash(liar);
    start_empty(&mut cluster, new);
    cluster.within(5_000, "checkpoint", |cluster| cluster.chain(new).skipped_to() > 0);
    let bytes = Bytes::from(vec![0; CHECKPOINT_PART_BYTES]);
    for _ in 0..300 {
        let part = CheckpointPart { height: 1, part: 0, parts: 1 << 20, bytes: bytes.clone() };
        cluster.send(liar, new, ChainMessage::Checkpoint(part));
        cluster.run(10);
    }
    cluster.expect_alert(Kind::UncertifiedChain, "a0");
    assert_whole(&mut cluster, new);
}

#[test]
fn an_approver_with_a_log_of_its_own_skips_nothing() {
    let mut cluster = Cluster::running(1);
    let away = cluster.approvers[3];
    cluster.crash(away);
    while cluster.map().height() < 100 {
        cluster.advance_to(cluster.now_ms + 20);
    }
    cluster.start(away);
    cluster.within(2_000, "catching up", |cluster| cluster.height(away) >= 100);
    assert_eq!(cluster.chain(away).skipped_to(), 0);
}

#[test]
fn an_approver_outlasts_the_loss_of_its_saved_map_its_index_a_checkpoint_and_the_end_of_a_volume() {
    let mut cluster = aged();
    let approver = cluster.approvers[1];
    let (head, checkpoints) =
        (cluster.chain(approver).head(), cluster.chain(approver).checkpoints().to_vec());
    cluster.crash(approver);
    let mut files = cluster.disks[&approver].files();
    ["ledger", "volumes"].into_iter().for_each(|name| files.replace(name, b"?").unwrap());
    files.rewrite(&format!("checkpoint-{}", checkpoints[3].head.height), 0, b"?").unwrap();
    files.truncate("log", checkpoints[1].head.height - 5).unwrap();
    cluster.start(approver);
    assert_eq!(cluster.chain(approver).head(), head);
    cluster.within(10_000, "report", |cluster| cluster.alert(Kind::DiskDamaged, Some("a1")).is_some());
    cluster.run(3_000);
    assert_whole(&mut cluster, approver);
}

/// An approver starts on an empty disk, and hears no one until some of the others have new keys.
fn an_empty_approver_catches_up_after(new_keys: usize) -> bool {
    let mut cluster = aged();
    let (others, empty) = (cluster.approvers[..3].to_vec(), cluster.approvers[3]);
    cluster.keys.time_ms = cluster.map().time_ms();
    start_empty(&mut cluster, empty);
    cluster.separate(&[empty], &Vec::from_iter(cluster.processes.keys().copied()));
    for &approver in &others[..new_keys] {
        crate::old_keys::rotate(&mut cluster, approver);
    }
    cluster.run(15_000);
    cluster.cut.clear();
    // It can open no link to approvers whose keys it does not know, and no other process keeps the log's first blocks.
    let is_useless = |id: &_| !others[new_keys..].contains(id);
    cluster.separate(&[empty], &Vec::from_iter(cluster.processes.keys().copied().filter(is_useless)));
    cluster.run(60_000);
    cluster.chain(empty).charter().number as usize == new_keys
}

#[test]
fn an_empty_approver_catches_up_after_one_other_has_had_its_key_replaced() {
    assert!(an_empty_approver_catches_up_after(1));
}

#[test]
fn an_empty_approver_catches_up_after_two_others_have_had_their_keys_replaced() {
    assert!(an_empty_approver_catches_up_after(2), "it has not learned the new keys");
}
