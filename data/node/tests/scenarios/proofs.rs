//! A disk is believed only on a proof that covers every majority, and any sign of a lost promise voids the proof.

mod doubles;
mod hangs;
mod returns;
mod statements;
mod waits;
mod witnesses;

use countersign_rules::{Entry, Unpin};
use countersign_types::command::{Op, Reply, Value, Write};
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::starts::{Between, StartId};
use countersign_types::wire::health::{DiskMark, HealthMessage};
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, ProcessId, RangeId, Role, Span};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Host, Sent, bytes};
use crate::stops::{assert_waits, carries_mark, is_health_with, is_ready};

#[test]
fn a_leader_that_dies_before_its_own_sync_catches_up_without_an_image() {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let [leader, down, _] = cluster.voters();
    cluster.write("a");
    let synced = cluster.back_up(leader);
    cluster.slow_logs.insert(leader);
    for router in 0..2 {
        cluster.submit(router, Op::Set { key: bytes(&format!("b{router}")), value: bytes("b") });
        cluster.run(40);
    }
    cluster.crash(leader);
    cluster.disk(leader).restore(&synced);
    cluster.slow_logs.clear();
    (0..2).for_each(|router| _ = cluster.await_result(router));
    cluster.outrun_the_logs("c");

    cluster.crash(down);
    cluster.start(leader);
    cluster.assert_holds("a");
    assert_eq!(cluster.copy(leader, FIRST).unwrap().imaged_at, 0);
}

/// Only a copy that asks for one brings about another.
pub fn take_checkpoint(cluster: &mut Cluster, node: ProcessId) {
    cluster.slow_checkpoints.insert(node);
    cluster.disk(node).set_checkpoint_bytes(0);
    cluster.run(40);
    cluster.disk(node).set_checkpoint_bytes(usize::MAX);
    cluster.slow_checkpoints.clear();
    cluster.run(40);
}

/// Old notes arrive, and pass for those of the start that `from` gives for their sender.
pub fn deliver_from_start(
    cluster: &mut Cluster,
    mut messages: Vec<Sent>,
    from: impl Fn(ProcessId) -> StartId,
) {
    for sent in &mut messages {
        if let Message::Replica(ReplicaMessage::Notes { starts, .. }) = &mut sent.message {
            *starts = Between { from: from(sent.from.id), to: None };
        }
    }
    cluster.deliver_again(&messages);
}

fn is_append(note: &Note) -> bool {
    matches!(note.body, Body::Raft(RaftMessage::Append(_) | RaftMessage::Early(_)))
}

/// A copy that has yet to recover ignores early entries, so it is given them as its leader would send them again.
fn as_synced(sent: &Sent) -> Sent {
    let mut sent = sent.clone();
    let synced = |note: Note| match note.body {
        Body::Raft(RaftMessage::Early(slice)) => {
            Note { body: Body::Raft(RaftMessage::Append(slice)), ..note }
        }
        _ => note,
    };
    if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message {
        *notes = notes.iter().map(synced).collect();
    }
    sent
}

fn has_append(sent: &Sent) -> bool {
    matches!(&sent.message, Message::Replica(ReplicaMessage::Notes { notes, .. }) if notes.iter().any(|it| is_append(&it)))
}

/// The key is on the holder's disk alone.
#[track_caller]
fn assert_awaits(cluster: &mut Cluster, holder: ProcessId, key: &str) {
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.submit(0, Op::Get { key: bytes(key) });
    assert!(cluster.await_result(0).is_err());
    cluster.heal();
    cluster.start(holder);
    cluster.settle();
    cluster.assert_holds(key);
}

#[test]
fn a_process_whose_place_another_has_taken_makes_no_majority() {
    for (is_cloned, do_approvers_tell) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut cluster, mut other) = (Cluster::new(3, 1), Host::default());
        let ([leader, node, behind], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        if is_cloned {
            other.disk.restore(&cluster.back_up(node));
        }
        // Approvers would hand the other's marks to this process, which would then recover anew on that account.
        let is_mark = move |sent: &Sent| !do_approvers_tell && carries_mark(sent);
        cluster.lose(is_mark);
        cluster.swap_host(node, &mut other);
        cluster.start(node);
        cluster.settle();
        cluster.lose(move |sent| sent.touches(behind) || is_mark(sent));
        cluster.write("a");

        cluster.crash(leader);
        cluster.swap_host(node, &mut other);
        cluster.lose(move |sent| {
            let is_record = matches!(sent.message, Message::Health(HealthMessage::Witnessed(_)));
            !do_approvers_tell && is_record && sent.to == node && approvers.contains(&sent.from.id)
        });
        assert_awaits(&mut cluster, leader, "a");
    }
}

#[test]
fn a_count_never_goes_back_while_two_hosts_take_turns_and_the_range_is_whole_once_one_stops() {
    for seed in 0..40 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut cluster, mut other) = (Cluster::storing_missed(3, 1, 1 << 20), Host::default());
        let voters = cluster.voters();
        let node = voters[seed as usize % 3];
        if random.random() {
            other.disk.restore(&cluster.back_up(node));
        }
        cluster.swap_host(node, &mut other);
        cluster.start(node);
        cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
        let (mut last, mut is_waiting) = (0, false);
        for _ in 0..100 {
            if !std::mem::replace(&mut is_waiting, true) {
                cluster.submit(
                    0,
                    Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into(),
                );
            }
            let [one, another] = [(); 2].map(|()| voters[random.random_range(0..3)]);
            cluster.lose(move |sent| one != another && sent.touches(one) && sent.touches(another));
            cluster.run(20 << random.random_range(0..7));
            let Some(result) = cluster.poll_result(0) else { continue };
            if let Ok(Reply::One(Value::Integer(count))) = result {
                assert!(std::mem::replace(&mut last, count) < count, "seed {seed}");
            }
            is_waiting = false;
            if random.random() {
                cluster.swap_host(node, &mut other);
            }
        }
        cluster.heal();
        cluster.settle();
        assert!(last > 10, "seed {seed}");
    }
}

#[test]
fn operators_cannot_vouch_for_a_disk_that_only_a_voter_knows_to_be_old() {
    for restarts in 0..2 {
        let mut cluster = Cluster::new(3, 1);
        let ([leader, node, behind], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        cluster.stop(node);
        let (stopped, hidden) = (cluster.back_up(node), approvers.clone());
        cluster.lose(move |sent| is_health_with(sent, node, &hidden));
        cluster.start(node);
        cluster.settle();
        cluster.lose(move |sent| is_health_with(sent, node, &approvers) || sent.touches(behind));
        cluster.write("a");

        [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
        cluster.disk(node).restore(&stopped);
        cluster.heal();
        cluster.start(node);
        cluster.run(2_000);
        assert!(cluster.reported.contains(&Kind::DiskOld));
        // By now the voter has recorded a start of this disk.
        (0..restarts).for_each(|_| cluster.restart(node));
        cluster.vouch_for(node);
        assert_awaits(&mut cluster, leader, "a");
    }
}

#[test]
fn nor_for_one_that_only_the_approvers_records_show_to_be_old() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, node, behind] = cluster.voters();
    cluster.stop(node);
    let stopped = cluster.back_up(node);
    cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
    cluster.start(node);
    cluster.write("a");

    [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(node).restore(&stopped);
    cluster.heal();
    cluster.start_on_operators_word(node);
    assert_awaits(&mut cluster, leader, "a");
    assert!(cluster.reported.contains(&Kind::DiskOld));
}

#[test]
fn an_old_disk_that_has_learned_of_a_new_voter_is_not_believed_on_its_word() {
    let mut cluster = Cluster::storing_missed(4, 1, 1 << 20);
    let ([leader, node, leaving], new) = (cluster.voters(), cluster.spare());
    // The new voter has the node's first start on record.
    let message = HealthMessage::Ping { nonce: 0, sent_ms: None, head: Default::default() }.into();
    cluster.deliver_again(&[Sent { from: node.into(), to: new, message }]);
    cluster.write("a");
    cluster.run(100);
    cluster.stop(node);
    let stopped = cluster.back_up(node);
    let unseen = [&cluster.with_role(Role::Approver)[..], &[new]].concat();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    // So both the node and the new voter go on without each other.
    cluster.has_rubber_stamps = true;
    let is_unseen = move |sent: &Sent| is_health_with(sent, node, &unseen);
    cluster.lose(is_unseen.clone());
    cluster.start(node);
    cluster.run(2_000);
    cluster.move_off(leaving);
    cluster.run(2_000);
    let early =
        Vec::from_iter(cluster.history.iter().filter(|it| it.to == node && has_append(it)).map(as_synced));
    cluster.lose(move |sent| is_unseen(sent) || sent.touches(new));
    cluster.write("c");

    cluster.has_rubber_stamps = false;
    cluster.lose_power(node);
    cluster.disk(node).restore(&stopped);
    cluster.lose(move |sent| (sent.touches(new) && sent.touches(leader)) || has_append(sent));
    cluster.start(node);
    cluster.run(1_500);
    // It gets the leader's answer, and then catches up only as far as the end of the move.
    let mut answers =
        Vec::from_iter(cluster.lost.iter().filter(|it| it.to == node && has_append(it)).cloned());
    for sent in &mut answers {
        if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut sent.message {
            *notes = notes.iter().filter(|note| !is_append(note)).collect();
        }
    }
    cluster.deliver_again(&answers);
    let start = cluster.start_id(leader);
    deliver_from_start(&mut cluster, early, |_| start);
    cluster
        .run_until("it has applied the move", |it| !it.copy(node, FIRST).unwrap().shape.has_voter(leaving));
    assert!(!is_ready(&cluster, node));
    [leader, node].into_iter().for_each(|id| cluster.crash(id));
    cluster.heal();
    cluster.start(node);
    assert_waits(&mut cluster, node);
    assert_awaits(&mut cluster, leader, "c");
}

#[test]
fn a_store_that_is_lost_or_older_than_its_log_is_damage() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::new(4, 1);
        let ([leader, behind, leaving], node) = (cluster.voters(), cluster.spare());
        cluster.disk(node).keep_released_log();
        take_checkpoint(&mut cluster, node);
        let before = cluster.back_up(node);
        cluster.move_off(leaving);
        cluster.settle();
        cluster.lose(move |sent| sent.touches(behind));
        cluster.write("a");

        cluster.crash(leader);
        cluster.stop(node);
        cluster.disk(node).restore_store(&if is_lost { Default::default() } else { before });
        cluster.heal();
        cluster.start_on_operators_word(node);
        assert_awaits(&mut cluster, leader, "a");
        assert!(cluster.reported.contains(&Kind::DiskDamaged));
    }
}

#[test]
fn damage_that_keeps_a_replay_from_a_split_fences_the_upper_half() {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let [leader, node, behind] = cluster.voters();
    cluster.write("a");
    cluster.stop(node);
    let child = cluster.split("m");
    cluster.run_until("the map has the child", |cluster| cluster.map().version(child).is_some());
    // Its last checkpoint has the upper half as an empty copy.
    cluster.lose(move |sent| sent.touches(node) && (sent.touches(leader) || sent.touches(behind)));
    cluster.start(node);
    cluster.run_until("it has an empty copy", |cluster| cluster.copy(node, child).is_some());
    take_checkpoint(&mut cluster, node);
    let saved = cluster.back_up(node);
    cluster.slow_checkpoints.insert(node);
    cluster.heal();
    cluster.settle();
    cluster.run(1_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.write("z");

    cluster.crash(leader);
    cluster.stop(node);
    cluster.slow_checkpoints.clear();
    cluster.disk(node).restore_store(&saved);
    cluster.disk(node).damage_span(Space::Data, Span { start: bytes("a"), end: Some(bytes("b")) });
    cluster.disk(node).crash(0);
    cluster.heal();
    cluster.start(node);
    // Past asking, it would take the image of the copy that lacks the write, once the lower half had let go of those keys.
    for _ in 0..100 {
        cluster.run(100);
        assert!(cluster.copy(node, child).unwrap().is_asking);
    }
    assert_awaits(&mut cluster, leader, "z");
}

/// The write's range is split first, and operators vouch for all the parts. Returns the node that alone holds the write
/// and is down, and that range.
fn merge_after_dropping_a_write(splits: usize) -> (Cluster, ProcessId, RangeId) {
    let mut cluster = Cluster::new(4, 2);
    let upper = RangeId(1);
    let voters = Vec::from_iter(cluster.map().shape(upper).unwrap().succession());
    let (dark, forgetful, behind) = (voters[0], voters[1], voters[2]);
    for number in 0..splits {
        let child = cluster.split(&format!("z{number:03}"));
        cluster.run_until("the map has the child", |it| it.map().version(child).is_some());
    }
    cluster.write("z");
    cluster.run(1_000);
    let backup = cluster.back_up(forgetful);
    cluster.lose(move |sent| sent.touches(behind) || carries_mark(sent));
    cluster.set("z", "dropped");
    [dark, forgetful].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(forgetful).restore(&backup);
    cluster.heal();
    cluster.start_on_operators_word(forgetful);
    cluster.give_up_writes_missed_by(behind);
    cluster.run_until("it was replaced", |it| it.map().ranges_on(dark).is_empty());
    cluster.decide(&Entry::Unpin(
        cluster.keys.decision(cluster.map().charter(), Unpin { ranges: vec![FIRST, upper] }),
    ));
    cluster.run_until("the ranges merged", |it| it.map().is_merged(upper));
    if splits > 0 {
        cluster.order_merge();
        cluster.run_until("the rest followed", |it| it.map().range_count() == 1);
    }
    (cluster, dark, upper)
}

/// A range remembers the last 64 that it has absorbed with a doubt, and not every part here has one.
#[test]
fn a_dropped_write_is_reported_however_many_merges_its_copy_was_away() {
    let (mut cluster, dark, upper) = merge_after_dropping_a_write(130);
    cluster.start(dark);
    cluster.run_until("its copy was deleted", |it| it.copy(dark, upper).is_none());
    cluster.run(10_000);
    assert!(cluster.reported.contains(&Kind::WritesDropped), "the dropped write was not reported");
}

#[test]
fn writes_that_a_range_went_on_without_are_reported_and_kept_after_it_has_merged_and_split_again() {
    for (is_split_again, restarts) in [(false, false), (true, true)] {
        let (mut cluster, dark, upper) = merge_after_dropping_a_write(0);
        if is_split_again {
            cluster.split("c");
        }
        cluster.settle();
        for node in cluster.voters().into_iter().filter(|_| restarts) {
            take_checkpoint(&mut cluster, node);
            cluster.restart(node);
        }

        cluster.start(dark);
        cluster.run_until("its copy was deleted", |it| it.copy(dark, upper).is_none());
        cluster.run(1_000);
        assert!(cluster.reported.contains(&Kind::WritesDropped));
        assert!(cluster.disk(dark).contents(Space::Kept).values().any(|kept| kept.ends_with(b"dropped")));

        // Operators must hear of them before they retire the node.
        cluster.lose(|sent| matches!(sent.message, Message::Health(HealthMessage::Heartbeat(_))));
        cluster.lost.clear();
        cluster.run(1_000);
        let keepers = cluster.lost.iter().filter(|sent| {
            matches!(&sent.message, Message::Health(HealthMessage::Heartbeat(it)) if it.stats.keeps_dropped_writes)
        });
        assert!(keepers.map(|sent| sent.from.id).any(|node| node == dark));
    }
}

#[test]
fn a_process_that_only_the_approvers_tell_of_another_makes_no_majority() {
    for was_refilled in [false, true] {
        let (mut cluster, mut other) = (Cluster::new(3, 1), Host::default());
        let [leader, node, behind] = cluster.voters();
        if was_refilled {
            cluster.lose_power(node);
            cluster.disk(node).wipe();
            cluster.start(node);
            cluster.settle();
        }
        cluster.lose(move |sent| sent.touches(behind));
        cluster.write("a");
        cluster.run(2_000);
        // The clone has the record of shutting the third voter out, and so goes on without it.
        other.disk.restore(&cluster.back_up(node));
        cluster.swap_host(node, &mut other);
        cluster.start(node);
        cluster.write("b");

        cluster.crash(leader);
        cluster.swap_host(node, &mut other);
        cluster.heal();
        assert_awaits(&mut cluster, leader, "b");
    }
}

#[test]
fn a_false_disk_mark_is_reported_whatever_heartbeat_it_answers() {
    let is_reported = |answers_a_heartbeat: bool| {
        let mut cluster = Cluster::new(3, 1);
        let ([node, ..], liar) = (cluster.voters(), cluster.with_role(Role::Approver)[0]);
        let mut mark = cluster.keys.identity(liar).sign(DiskMark { epoch: 9, ..DiskMark::default() });
        mark.signer = node;
        let nonce = if answers_a_heartbeat { cluster.start_id(node) } else { 0 };
        let head = cluster.node(node).unwrap().chain().head();
        let ack = HealthMessage::HeartbeatAck { nonce, head, your_mark: Some(mark), suspects: Vec::new() };
        cluster.deliver_again(&[Sent { from: liar.into(), to: node, message: ack.into() }]);
        cluster.run(10_000);
        !cluster.reported.is_empty()
    };
    assert!(is_reported(true));
    assert!(is_reported(false), "the false mark was not reported");
}
