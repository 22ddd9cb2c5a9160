//! A quorum of a range's disks is emptied or put back, so no copy that is left need have all its writes.

use countersign_types::command::Op;
use countersign_types::report::Kind;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::Body;
use countersign_types::{Message, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent, bytes};
use crate::moves::has_entries;
use crate::proofs::take_checkpoint;
use crate::rebuilds::rebuild;

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Emptied,
    PutBack,
}

/// Only the nodes that are `lost` have the write to `z`. They are down afterwards.
fn lose_a_write(cluster: &mut Cluster, lost: &[(ProcessId, Loss)]) {
    cluster.write("k");
    cluster.run(1_500);
    let backups = Vec::from_iter(lost.iter().map(|&(node, _)| cluster.back_up(node)));
    let mut behind = cluster.with_role(Role::Node);
    behind.retain(|node| lost.iter().all(|it| it.0 != *node));
    behind.iter().for_each(|&node| cluster.stop(node));
    cluster.write("z");
    cluster.run(1_500);
    for (&(node, loss), backup) in lost.iter().zip(&backups) {
        cluster.lose_power(node);
        if loss == Loss::Emptied { cluster.disk(node).wipe() } else { cluster.disk(node).restore(backup) }
    }
    behind.into_iter().for_each(|node| cluster.start(node));
}

#[track_caller]
fn assert_waits(cluster: &mut Cluster) {
    let until_ms = cluster.now_ms() + 3 * DEAD_AFTER_MS;
    while cluster.now_ms() < until_ms {
        cluster.submit(0, Op::Get { key: bytes("z") });
        let result = cluster.await_result(0);
        assert!(result.is_err(), "it answered {result:?}");
    }
}

#[track_caller]
fn assert_one_vouch_ends_the_wait(cluster: &mut Cluster, lost: &[ProcessId]) {
    cluster.sign_for_single_sources(lost);
    cluster.settle();
    cluster.assert_holds("k");
    cluster.write("z");
    assert_eq!(cluster.tickets(), []);
}

#[test]
fn a_young_range_waits_for_operators_after_two_disks_are_lost() {
    for losses in [[Loss::Emptied; 2], [Loss::Emptied, Loss::PutBack], [Loss::PutBack; 2]] {
        let mut cluster = Cluster::new(3, 1);
        let [lost @ .., _] = cluster.voters();
        lose_a_write(&mut cluster, &Vec::from_iter(lost.into_iter().zip(losses)));
        lost.into_iter().for_each(|node| cluster.start(node));
        assert_waits(&mut cluster);
        assert!(cluster.reported.contains(&Kind::RepairHeld));
        assert_one_vouch_ends_the_wait(&mut cluster, &lost);
    }
}

#[test]
fn so_does_one_of_five_copies_whose_two_laggards_agree_on_an_image() {
    let mut genesis = countersign_testbed::genesis(5, 5, 1);
    genesis.charter.limits.copies = 5;
    let mut cluster = Cluster::found(genesis, 0);
    cluster.outrun_the_logs("a");
    let lost = &cluster.with_role(Role::Node)[..3];
    lose_a_write(&mut cluster, &Vec::from_iter(lost.iter().map(|&node| (node, Loss::Emptied))));
    lost.iter().for_each(|&node| cluster.start(node));
    assert_waits(&mut cluster);
    assert_one_vouch_ends_the_wait(&mut cluster, lost);
}

#[test]
fn a_range_whose_disks_are_all_emptied_does_not_begin_again_by_itself() {
    let mut cluster = Cluster::new(3, 1);
    let lost = cluster.voters();
    lose_a_write(&mut cluster, &lost.map(|node| (node, Loss::Emptied)));
    lost.into_iter().for_each(|node| cluster.start(node));
    assert_waits(&mut cluster);
    assert_eq!(cluster.tickets(), [], "a vouch would empty it");
}

#[test]
fn one_vouch_covers_the_image_and_the_child_of_a_split_too() {
    for is_trimmed in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let [lost @ .., _] = cluster.voters();
        cluster.split("m");
        cluster.settle();
        ["a", "n"].iter().filter(|_| is_trimmed).for_each(|key| cluster.outrun_the_logs(key));
        lose_a_write(&mut cluster, &lost.map(|node| (node, Loss::Emptied)));
        lost.into_iter().for_each(|node| cluster.start(node));
        assert_waits(&mut cluster);
        assert_one_vouch_ends_the_wait(&mut cluster, &lost);
    }
}

#[test]
fn a_copy_does_not_count_on_a_disk_whose_node_has_yet_to_hear_that_it_is_emptied() {
    let mut cluster = Cluster::new(3, 1);
    let [first, second, _] = cluster.voters();
    lose_a_write(&mut cluster, &[first, second].map(|node| (node, Loss::Emptied)));
    let tells = |sent: &Sent| {
        matches!(
            sent.message,
            Message::Health(HealthMessage::Witnessed(_) | HealthMessage::HeartbeatAck { .. })
        )
    };
    cluster.lose(move |sent| sent.to == second && sent.from.id != first && tells(sent));
    [first, second].into_iter().for_each(|node| cluster.start(node));
    cluster.run(2_500);
    assert!(!cluster.copy(first, FIRST).unwrap().ready);
    cluster.heal();
    assert_waits(&mut cluster);
}

#[test]
fn the_wait_ends_with_no_vouch_once_another_copy_has_been_vouched_for() {
    let mut cluster = Cluster::new(3, 1);
    let [lost @ .., _] = cluster.voters();
    lose_a_write(&mut cluster, &lost.map(|node| (node, Loss::Emptied)));
    lost.into_iter().for_each(|node| cluster.start(node));
    assert_waits(&mut cluster);
    let (node, ticket) = cluster.tickets()[0];
    cluster.amend(|charter| _ = charter.vouched_starts.insert(node, ticket));
    cluster.settle();
    cluster.run(1_500);
    assert_eq!(cluster.tickets(), []);
}

/// The third disk remembers only the others' first starts, and tells both that theirs are old.
#[test]
fn disks_that_fail_in_turn_need_no_vouch() {
    let mut cluster = Cluster::new(3, 1);
    let [emptied @ .., put_back] = cluster.voters();
    let backup = cluster.back_up(put_back);
    cluster.write("k");
    for node in emptied.into_iter().chain([put_back]) {
        cluster.lose_power(node);
        if node == put_back {
            cluster.disk(node).restore(&backup)
        } else {
            cluster.disk(node).wipe()
        }
        let approvers = cluster.with_role(Role::Approver);
        cluster.lose(move |sent| node == put_back && sent.to == node && approvers.contains(&sent.from.id));
        cluster.start(node);
        cluster.run(500);
        cluster.heal();
        cluster.settle();
        cluster.run(2_000);
    }
    cluster.assert_holds("k");
}

/// The old disk remembers a start of its peer's former disk, and objects before approvers have shown its own age.
#[test]
fn one_old_disk_does_not_make_a_sound_one_count_as_lost() {
    let mut cluster = Cluster::new(3, 1);
    let (voters @ [replaced, _, old], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.write("a");
    cluster.stop(old);
    let backup = cluster.back_up(old);
    cluster.start(old);
    cluster.run(2_000);
    cluster.lose_power(replaced);
    cluster.disk(replaced).wipe();
    cluster.start(replaced);
    cluster.settle();
    cluster.write("k");
    cluster.run(3_000);
    voters.into_iter().for_each(|node| cluster.stop(node));
    cluster.lose_power(old);
    cluster.disk(old).restore(&backup);
    cluster.lose(move |sent| approvers.iter().any(|&id| sent.touches(id)));
    voters.into_iter().for_each(|node| cluster.start(node));
    cluster.run(2_000);
    cluster.heal();
    cluster.settle();
    cluster.assert_holds("k");
    cluster.run(1_500);
    assert_eq!(cluster.tickets(), [], "a heartbeat still offers a vouch");
}

/// The map has a split that no copy has any more.
fn lose_a_split(loss: Loss) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(5, 1);
    let voters @ [lost @ .., behind] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
    ["k", "z"].into_iter().for_each(|key| cluster.write(key));
    cluster.run(1_500);
    let backups = lost.map(|node| cluster.back_up(node));
    cluster.stop(behind);
    let child = cluster.split("m");
    cluster.run_until("the map had it", |it| it.map().version(child).is_some());
    for (node, backup) in lost.into_iter().zip(&backups) {
        cluster.lose_power(node);
        if loss == Loss::Emptied { cluster.disk(node).wipe() } else { cluster.disk(node).restore(backup) }
    }
    voters.into_iter().for_each(|node| cluster.start(node));
    cluster.run(10_000);
    let tickets = cluster.tickets();
    cluster.amend(|charter| charter.vouched_starts = tickets.into_iter().collect());
    (cluster, voters)
}

#[test]
#[should_panic(expected = "z cannot be written")]
fn known_issue_a_vouch_brings_back_a_range_whose_last_copy_has_missed_a_split() {
    lose_a_split(Loss::Emptied).0.write("z");
}

#[test]
fn such_a_range_does_not_go_on_behind_its_map_and_a_rebuild_brings_it_back() {
    for loss in [Loss::Emptied, Loss::PutBack] {
        let (mut cluster, [lost @ .., survivor]) = lose_a_split(loss);
        assert_waits(&mut cluster);
        assert_eq!(cluster.tickets(), []);
        lost.into_iter().for_each(|node| cluster.crash(node));
        cluster.amend(|charter| charter.limits.dead_after_ms = DEAD_AFTER_MS);
        rebuild(&mut cluster, &lost, survivor);
        cluster.settle();
        ["k", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
    }
}

#[test]
fn the_marks_on_deposits_show_no_sound_disk_as_old() {
    for (at, run_ms) in (0..2).flat_map(|at| [0, 20, 40, 100].map(|run_ms| (at, run_ms))) {
        let mut cluster = Cluster::new(3, 1);
        cluster.deposits_marks = true;
        let voters @ [.., away] = cluster.voters();
        cluster.lose(move |sent| sent.touches(away));
        cluster.write("a");
        cluster.submit(1, Op::Set { key: bytes("b"), value: bytes("b") });
        cluster.run(run_ms);
        cluster.lose_power(voters[at]);
        cluster.heal();
        cluster.start(voters[at]);
        cluster.settle();
        cluster.run(2_000);
        cluster.assert_holds("a");
        assert!(!cluster.reported.contains(&Kind::DiskOld), "{:?}", cluster.details);
    }
}

/// A copy that is pardoned no longer reminds its peer of the write that they lack.
#[test]
fn an_old_vouch_pardons_no_copy_at_the_first_amendment_after_its_start() {
    let mut cluster = Cluster::new(3, 1);
    let [lost @ .., third] = cluster.voters();
    cluster.vouch_for(third);
    lose_a_write(&mut cluster, &lost.map(|node| (node, Loss::Emptied)));
    lost.into_iter().for_each(|node| cluster.start(node));
    assert_waits(&mut cluster);
    take_checkpoint(&mut cluster, lost[0]);
    cluster.stop(lost[0]);
    cluster.start(lost[0]);
    cluster.run(5_000);
    for _ in 0..2 {
        cluster.history.clear();
        cluster.run(3_000);
        let said = cluster.history.iter().filter(|sent| (sent.from.id, sent.to) == (lost[0], third));
        let reminds =
            |body| matches!(body, Body::Raft(RaftMessage::Ask(ask)) if ask.claim.entrusted.is_some());
        assert!(said.flat_map(bodies).any(reminds));
        cluster.amend(|_| {});
        cluster.run(1_000);
    }
}

/// A leader crashes with an unsent entry. The others open a term, and one of them loses its disk before any deposit is held.
fn lose_a_disk_between_two_tails() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let [first, others @ ..] = cluster.voters();
    cluster.write("k");
    cluster.run(3_000);
    cluster.lose(has_entries);
    cluster.submit(1, Op::Set { key: bytes("z"), value: bytes("z") });
    cluster.deliver_all();
    cluster.crash(first);
    cluster.lose(|sent| matches!(sent.message, Message::Health(HealthMessage::Deposit(..))));
    cluster.run(1_500);
    let emptied = others.into_iter().find(|&node| !cluster.copy(node, FIRST).unwrap().leads).unwrap();
    others.into_iter().for_each(|node| cluster.crash(node));
    cluster.disk(emptied).wipe();
    cluster.heal();
    cluster.voters().into_iter().for_each(|node| cluster.start(node));
    cluster.run(10_000);
    cluster
}

#[test]
#[should_panic(expected = "k cannot be written")]
fn known_issue_a_range_goes_on_by_itself_after_a_disk_is_lost_between_two_tails() {
    lose_a_disk_between_two_tails().write("k");
}

#[test]
fn it_reports_no_fork_and_goes_on_after_a_vouch() {
    let mut cluster = lose_a_disk_between_two_tails();
    assert!(!cluster.reported.contains(&Kind::ForkedRange), "{:?}", cluster.details);
    cluster.sign_for_missing_writes();
    cluster.settle();
    cluster.assert_holds("k");
}
