//! Disks that hang in part, and logs that outgrow what can be committed.

use countersign_types::command::Op;
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Bytes, Message, Millis, ProcessId};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::moves::has_entries;

#[test]
fn a_leader_whose_checkpoints_hang_gives_way_once_it_has_no_room_for_writes() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, ..] = cluster.voters();
    cluster.disk(leader).set_store_hung(true);
    (0..100).for_each(|number| cluster.set(&format!("k{number}"), &"x".repeat(16 << 10)));
    assert!(!cluster.copy(leader, FIRST).unwrap().leads);
    cluster.disk(leader).set_store_hung(false);
    cluster.settle();
}

#[test]
fn a_voter_whose_log_hangs_stays_shut_out_although_it_answers_comparisons() {
    stays_shut_out_although_it_sends(Body::Image(ImageNote::Release { nonce: 0, replayed: None }));
}

#[test]
fn and_although_it_asks_for_the_entries_that_it_has_missed() {
    stays_shut_out_although_it_sends(Body::AskMissed { nonce: 0, commit: 0, last: 0, is_preview: false });
}

#[test]
fn and_although_it_answers_the_leaders_and_candidates_of_new_ranges() {
    let rejected = RaftMessage::Rejected { after: u64::MAX, hint: 0 };
    for answer in [RaftMessage::Busy, rejected, RaftMessage::Vote { pre_vote: true }] {
        stays_shut_out_although_it_sends(Body::Raft(answer));
    }
}

#[test]
#[should_panic(expected = "Unproved")]
fn known_issue_and_although_it_gives_such_answers_after_a_recent_pause() {
    let mut cluster = Cluster::new(3, 1);
    let [.., hung] = cluster.voters();
    cluster.run(5_000);
    cluster.paused.insert(hung);
    cluster.write("a");
    cluster.run(800);
    cluster.paused.clear();
    cluster.run(1_000);
    stays_shut_out_in(cluster, Body::Raft(RaftMessage::Busy), 9);
}

fn stays_shut_out_although_it_sends(body: Body) {
    stays_shut_out_in(Cluster::new(3, 1), body, 12);
}

/// The hung voter sends the note every 200 ms, `times` over, and then another voter reboots.
fn stays_shut_out_in(mut cluster: Cluster, body: Body, times: usize) {
    let [node, _, hung] = cluster.voters();
    cluster.slow_logs.insert(hung);
    cluster.write("a");
    let [from, to] = [hung, node].map(|id| cluster.copy(id, FIRST).unwrap().copy);
    let notes = vec![Note { range: FIRST, from, to, term: 0, body }].into();
    let starts = countersign_types::starts::Between { from: cluster.start_id(hung), to: None };
    let message =
        ReplicaMessage::Notes { head: Default::default(), starts, notes, beat: Default::default() }.into();
    let answer = [Sent { from: hung.into(), to: node, message }];
    for _ in 0..times {
        cluster.run(200);
        cluster.deliver_again(&answer);
    }
    cluster.lose_power(node);
    cluster.run(2_000);
    cluster.start(node);
    cluster.assert_holds("a");
}

/// A split can leave such a copy too, if the node applies it after the others have gone on.
#[test]
fn and_although_it_has_a_copy_that_has_yet_to_catch_up() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, _, hung] = cluster.voters();
    cluster.split("m");
    cluster.settle();
    cluster.crash(hung);
    cluster.write("a");
    cluster.lose(move |sent| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message else { return false };
        sent.to == hung && has_entries(sent) && notes.iter().any(|note| note.range == FIRST)
    });
    cluster.start(hung);
    cluster.run(2_000);
    assert!(cluster.copy(hung, FIRST).is_some_and(|it| !it.ready && !it.is_asking));
    cluster.slow_logs.insert(hung);
    cluster.write("z");
    cluster.run(3_000);
    cluster.lose_power(leader);
    cluster.run(2_000);
    cluster.start(leader);
    cluster.assert_holds("a");
}

const VALUE_BYTES: usize = 256 << 10;

/// Gives the leader more writes than it has room for, which no one acknowledges before it finds itself alone.
fn load_a_lone_leader(cluster: &mut Cluster, followers: [ProcessId; 2]) {
    cluster.paused.extend(followers);
    for number in 0..40 {
        cluster.submit(
            1,
            Op::Set { key: bytes(&format!("k{number}")), value: Bytes::from(vec![0; VALUE_BYTES]) },
        );
    }
    (0..40).for_each(|_| _ = cluster.await_result(1));
    cluster.paused.clear();
}

#[test]
fn a_range_serves_again_however_often_its_leader_has_logged_writes_that_it_could_not_commit() {
    assert_serves_behind_a_long_log(Cluster::new(3, 1), None);
}

#[test]
fn it_does_when_its_followers_have_far_less_memory_than_its_leader() {
    assert_serves_behind_a_long_log(with_pending_mib([256, 48, 48]), None);
}

#[test]
fn it_does_when_their_memory_is_cut_during_the_outage() {
    assert_serves_behind_a_long_log(with_pending_mib([256; 3]), Some(48 << 20));
}

fn with_pending_mib(mib: [usize; 3]) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    for (node, mib) in cluster.voters().into_iter().zip(mib) {
        cluster.pending_bytes.insert(node, mib << 20);
        cluster.restart(node);
    }
    cluster.run(5_000);
    assert!(cluster.copy(cluster.voters()[0], FIRST).unwrap().leads);
    cluster
}

fn assert_serves_behind_a_long_log(mut cluster: Cluster, followers_restart_with: Option<usize>) {
    let [leader, followers @ ..] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.write("a");
    for _ in 0..6 {
        cluster.lose(move |sent| {
            sent.from.id == leader && matches!(sent.message, countersign_types::Message::Replica(_))
        });
        load_a_lone_leader(&mut cluster, followers);
        cluster.run(1_000);
    }
    cluster
        .pending_bytes
        .extend(followers_restart_with.iter().flat_map(|&bytes| followers.map(|it| (it, bytes))));
    for node in cluster.voters() {
        cluster.restart(node);
    }
    cluster.heal();
    cluster
        .run_until("it had a leader", |it| it.voters().iter().any(|&id| it.copy(id, FIRST).unwrap().leads));
    cluster.write("b");
    cluster.assert_holds("a");
}

fn reboot_after_an_idle_log_has_hung_for(ranges: usize, hung_ms: Millis) {
    for quiet_ms in (1_000..20_000).step_by(1_020) {
        let mut cluster = Cluster::new(3, ranges);
        let [_, node, hung] = cluster.voters();
        cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
        cluster.write("a");
        cluster.run(quiet_ms);
        cluster.slow_logs.insert(hung);
        cluster.run(hung_ms);
        cluster.lose_power(node);
        cluster.start(node);
        cluster.run_until("it recovered", |it| it.node(node).unwrap().copies().all(|copy| copy.ready));
    }
}

#[test]
fn a_reboot_does_not_wait_for_a_voter_whose_log_hung_while_it_was_idle() {
    reboot_after_an_idle_log_has_hung_for(1, 2_500);
    reboot_after_an_idle_log_has_hung_for(30, 2_500);
}

/// Comparisons of copies write to the log too, but the more rarely the more there is to compare.
#[test]
fn nor_if_the_range_holds_much_data() {
    let (mut cluster, value) = (Cluster::new(3, 1), "x".repeat(200_000));
    let [_, node, hung] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    (0..100).for_each(|number| cluster.set(&format!("k{number}"), &value));
    cluster.run(10_000);
    cluster.slow_logs.insert(hung);
    cluster.run(2_500);
    cluster.lose_power(node);
    cluster.start(node);
    cluster.run_until("it recovered", |it| it.copy(node, FIRST).unwrap().ready);
}

#[test]
#[should_panic(expected = "it never happened that it recovered")]
fn known_issue_a_reboot_waits_beside_a_voter_whose_log_hung_only_a_second_before() {
    reboot_after_an_idle_log_has_hung_for(1, 1_000);
}

#[test]
fn a_reboot_does_not_wait_for_a_voter_that_had_paused_once_before_it_failed() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, failing] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.run(11_000);
    cluster.stall(&[failing], 1_000, |_| ());
    cluster.run(4_000);
    cluster.write("a");
    cluster.paused.insert(failing);
    cluster.run(1_000);
    cluster.lose_power(node);
    cluster.start(node);
    cluster.run(2_000);
    cluster.assert_holds("a");
}
