//! What is reported while a range is short of a copy.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use countersign_types::command::{Op, Write};
use countersign_types::machine::TICK_MS;
use countersign_types::order::Step;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Message, Millis, ProcessId, Role, Standing};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::congestion::Queues;
use crate::stalls::has_note;

pub fn asks_to_begin(sent: &Sent) -> bool {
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

/// Who names whom for holding up a repair in this message.
fn accusations(sent: &Sent) -> Vec<(ProcessId, Option<ProcessId>)> {
    let Message::Chain(ChainMessage::Notices(notices)) = &sent.message else { return Vec::new() };
    let held = notices.iter().filter(|it| it.value.report.kind == Kind::RepairHeld);
    held.map(|it| (it.signer, it.value.report.culprit)).collect()
}

/// To its follower, this leader is one that never asks to add the learner.
#[test]
fn a_repair_that_one_voter_holds_up_stays_ordered_and_that_voter_is_named() {
    let (mut cluster, [leader, follower, _]) = with_ordered_repair();
    let named = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = named.clone();
    cluster.lose(move |sent| {
        seen.borrow_mut().extend(accusations(sent));
        asks_to_begin(sent)
    });
    cluster.run(12_000);
    assert!(named.borrow().is_empty());
    cluster.run(12_000);
    assert_eq!(cluster.map().version(FIRST), Some(0), "the order was given back, which grows the log");
    // To the leader, its follower is one that withholds its consent.
    assert_eq!(*named.borrow(), [(follower, Some(leader)), (leader, Some(follower))].into());
    cluster.heal();
    cluster.run_until("the repair was done", |cluster| cluster.map().moves_done() == 1);
}

#[test]
fn a_repair_that_has_ended_is_not_held_up_while_the_command_log_lacks_its_receipt() {
    let (mut cluster, _) = with_ordered_repair();
    cluster.heal();
    cluster.lost_receipts = Some(FIRST);
    cluster.run(40_000);
    assert!(cluster.map().order(FIRST).is_some());
    assert!(!cluster.reported.contains(&Kind::RepairHeld), "{:?}", cluster.details);
}

/// The learner has its data, and the leader waits for the slow voter's consent to promote it.
#[test]
fn a_slow_voter_is_named_and_not_the_sound_leader_that_waits_for_it() {
    let (mut cluster, [_, slow, _]) = with_ordered_repair();
    let (mut queues, named) = (Queues::around(slow), Rc::new(RefCell::new(BTreeSet::new())));
    let seen = named.clone();
    cluster.lose(move |sent| {
        seen.borrow_mut().extend(accusations(sent).into_iter().map(|(_, culprit)| culprit));
        sent.touches(slow)
    });
    let asks_to_promote =
        |body: &Body| matches!(body, Body::AskConsent { step, .. } if *step != Step::AddLearner);
    for _ in 0..40_000 / TICK_MS {
        cluster.run(TICK_MS);
        cluster.lost.retain(|sent| !bodies(sent).iter().any(asks_to_promote));
        queues.pass_on(&mut cluster, |_, _, _| 200);
    }
    assert_eq!(*named.borrow(), [Some(slow)].into());
}

/// A cluster of four nodes and 446 members of this standing loses a node, while no destination's checkpoint ends for
/// `stuck_ms`. Returns how many repairs had begun after 2 s, and how long all took.
fn paced_repair(standing: Standing, stuck_ms: Millis) -> (usize, Millis) {
    let mut cluster = Cluster::new(4, 600);
    cluster.amend(|charter| {
        let observer =
            |number| countersign_testbed::member(format!("w{number}"), Role::Observer, String::new());
        charter.members.extend((0..446).map(observer));
    });
    cluster.amend(|charter| charter.members.iter_mut().rev().take(446).for_each(|it| it.standing = standing));
    cluster.crash(ProcessId(0));
    cluster.run_until("repairs were ordered", |cluster| cluster.map().orders().len() > 0);
    let (ordered_ms, nodes) = (cluster.now_ms(), (1..4).map(ProcessId));
    cluster.slow_checkpoints.extend(nodes.clone());
    cluster.run(2_000);
    let copies = nodes.flat_map(|node| cluster.node(node).unwrap().copies());
    let begun = copies.filter(|copy| copy.leads && copy.shape.learner.is_some()).count();
    cluster.run(stuck_ms - 2_000);
    cluster.slow_checkpoints.clear();
    while cluster.map().copies_on(ProcessId(0)) > 0 {
        assert!(cluster.now_ms() < ordered_ms + 120_000);
        cluster.run(1_000);
    }
    assert!(!cluster.reported.contains(&Kind::RepairHeld));
    (begun, cluster.now_ms() - ordered_ms)
}

#[test]
fn the_clusters_own_pace_of_repair_blames_no_leader() {
    let (begun, took_ms) = paced_repair(Standing::Active, 30_000);
    assert!((1..=3 * 12).contains(&begun), "{begun}");
    assert!(took_ms < 40_000, "the rest did not follow as fast as moves ended");
}

#[test]
fn retired_members_do_not_slow_a_repair() {
    let (begun, took_ms) = paced_repair(Standing::Retired, 2_000);
    assert!(begun > 400 && took_ms < 15_000, "{begun}, {took_ms}");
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

#[test]
fn a_learner_that_keeps_to_a_low_rate_of_repair_is_not_given_up() {
    let mut cluster = Cluster::new(4, 1);
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    cluster.amend(|charter| charter.limits.repair_bytes_per_s = 50_000);
    (0..16).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(100_000)));
    cluster.crash(lost);
    cluster.run(60_000);
    assert!(cluster.voters().contains(&spare) && !cluster.reported.contains(&Kind::LearnerStalled));
    assert_eq!(cluster.map().version(FIRST), Some(3), "it took more than one move");
}

#[test]
fn writers_are_slowed_once_they_have_left_a_learner_much_to_replay_and_one_image_is_enough() {
    let mut cluster = Cluster::new(4, 1);
    let (lost, spare) = (cluster.voters()[2], cluster.spare());
    cluster.amend(|charter| {
        (charter.limits.repair_bytes_per_s, charter.limits.range_bytes) = (200_000, 16 << 20)
    });
    (0..48).for_each(|key| cluster.set(&key.to_string(), &"x".repeat(100_000)));
    let rounds = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = rounds.clone();
    cluster.lose(move |sent| {
        if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &sent.message {
            for note in notes.iter() {
                if let Body::Image(ImageNote::Pull { nonce, .. } | ImageNote::Stream { nonce, .. }) =
                    note.body
                {
                    seen.borrow_mut().insert(nonce);
                }
            }
        }
        false
    });
    cluster.crash(lost);
    cluster.run_until("the transfer began", |_| !rounds.borrow().is_empty());

    // These fill a slice with more entries than one message may have.
    for _ in 0..20 {
        (0..1000).for_each(|_| cluster.submit(0, Op::Set { key: bytes("small"), value: bytes("v") }));
        (0..1000).for_each(|_| drop(cluster.await_result(0).unwrap()));
    }
    let mut overwrite = |count: usize| {
        let began = cluster.now_ms();
        (0..count).for_each(|_| cluster.set("large", &"x".repeat(500_000)));
        cluster.now_ms() - began
    };
    let [early_ms, _, late_ms] = [20, 120, 20].map(&mut overwrite);
    assert!(late_ms >= 1_000 && late_ms >= 3 * early_ms, "{early_ms} ms, and then {late_ms} ms");
    cluster.run(60_000);
    assert!(cluster.voters().contains(&spare));
    assert_eq!(rounds.borrow().len(), 1);
}

#[test]
fn a_follower_that_holds_every_entry_but_cannot_work_them_out_says_that_it_is_behind() {
    let mut cluster = Cluster::new(3, 1);
    let (slow, behind) = (cluster.voters()[2], Rc::new(RefCell::new(Vec::new())));
    let seen = behind.clone();
    cluster.lose(move |sent| {
        if let Message::Health(HealthMessage::Heartbeat(beat)) = &sent.message
            && sent.from.id == slow
        {
            seen.replace(beat.stats.behind.clone());
        }
        false
    });
    cluster.run(1_000);
    cluster.disk(slow).set_cold(true);
    cluster.slow_reads.insert(slow);
    cluster.submit(0, Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into());
    cluster.await_result(0).unwrap();
    cluster.write("a");
    cluster.run(1_200);
    assert_eq!(*behind.borrow(), [(FIRST, slow)]);
    cluster.slow_reads.clear();
    cluster.run(1_200);
    assert_eq!(*behind.borrow(), []);
}

/// The node is down for `down_ms`, which is too short for a death, and then runs for `up_ms`, again and again.
fn is_replaced_in_a_loop(cluster: &mut Cluster, (down_ms, up_ms): (u64, u64)) -> bool {
    let [.., node] = cluster.voters();
    cluster.write("a");
    for _ in 0..15 {
        cluster.crash(node);
        cluster.run(down_ms);
        cluster.start(node);
        cluster.run(up_ms);
        assert!(!cluster.map().is_dead(node) && !cluster.reported.contains(&Kind::DeathDisputed));
    }
    cluster.assert_holds("a");
    !cluster.voters().contains(&node)
}

#[test]
fn a_node_that_crashes_soon_after_each_start_is_replaced() {
    for times in [(2_000, 400), (1_500, 2_000)] {
        assert!(is_replaced_in_a_loop(&mut Cluster::new(4, 1), times));
    }
}

#[test]
fn one_that_runs_for_long_or_is_under_a_hold_is_not() {
    assert!(!is_replaced_in_a_loop(&mut Cluster::new(4, 1), (1_000, 4_000)));
    let mut cluster = Cluster::new(4, 1);
    let [.., node] = cluster.voters();
    cluster.amend(|charter| charter.members[usize::from(node.0)].maintenance_until_ms = u64::MAX);
    assert!(!is_replaced_in_a_loop(&mut cluster, (2_000, 400)));
}

#[test]
fn a_node_with_a_bad_sector_is_replaced_however_long_it_runs_between_its_crashes() {
    for place in 0..3 {
        let mut cluster = Cluster::new(4, 1);
        let node = cluster.voters()[place];
        cluster.write("a");
        cluster.disk(node).set_bad_sector(true);
        cluster.restart(node);
        cluster.run_until("it was replaced", |it| !it.voters().contains(&node));
        assert!(cluster.reported.contains(&Kind::DiskDamaged));
        cluster.assert_holds("a");
    }
}

/// The console shows this figure as what is left, and works out the time from it.
#[test]
fn what_a_repair_has_left_to_copy_does_not_grow_with_overwrites() {
    const VALUE_BYTES: u64 = 100_000;
    let mut cluster = Cluster::new(4, 1);
    let [leader, _, lost] = cluster.voters();
    (0..100).for_each(|_| cluster.set("k", &"x".repeat(VALUE_BYTES as usize)));
    let bytes_to_copy = |sent: &Sent| match &sent.message {
        Message::Health(HealthMessage::Heartbeat(beat)) if beat.stats.bytes_to_copy > 0 => {
            Some(beat.stats.bytes_to_copy)
        }
        _ => None,
    };
    cluster.lose(move |sent| {
        bytes_to_copy(sent).is_some() || matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)))
    });
    cluster.crash(lost);
    let stated = |it: &Cluster| it.lost.iter().filter(|sent| sent.from.id == leader).find_map(bytes_to_copy);
    cluster.run_until("the leader gave a figure", |it| stated(it).is_some());
    assert!(stated(&cluster) < Some(2 * VALUE_BYTES), "the repair is overstated: {:?}", stated(&cluster));
}

#[test]
fn nor_is_one_that_is_restarted_a_few_times_after_an_outage_of_everything() {
    let mut cluster = Cluster::new(4, 1);
    cluster.lose(|_| true);
    cluster.run(50_000);
    cluster.heal();
    cluster.run(5_000);
    let voters @ [.., node] = cluster.voters();
    for _ in 0..4 {
        cluster.crash(node);
        cluster.run(1_200);
        cluster.start(node);
        cluster.run(2_000);
    }
    assert_eq!(cluster.voters(), voters);
}

fn give_bad_sector(cluster: &mut Cluster, node: ProcessId) {
    cluster.disk(node).set_bad_sector(true);
    cluster.restart(node);
}

#[test]
fn a_bad_sector_with_no_node_to_spare_holds_up_no_later_repair() {
    let mut cluster = Cluster::new(4, 1);
    let ([_, bad, lost], spare) = (cluster.voters(), cluster.spare());
    cluster.write("a");
    cluster.drain(spare);
    give_bad_sector(&mut cluster, bad);
    cluster.run(4_000);
    cluster.crash(lost);
    cluster.run_until("it died", |it| it.map().is_dead(lost));
    cluster.amend(|charter| charter.members[usize::from(spare.0)].standing = Standing::Active);
    cluster.run(5_000);
    assert!(!cluster.voters().contains(&lost));
    cluster.assert_holds("a");
}

/// Otherwise `status` would call its ranges whole, and `can-stop` would count on it.
#[test]
fn a_node_with_a_bad_sector_lists_its_copies_as_behind_whether_or_not_they_lead() {
    let mut cluster = Cluster::new(3, 1);
    let (voters, behind) = (cluster.voters(), Rc::new(RefCell::new(BTreeMap::new())));
    let seen = behind.clone();
    cluster.lose(move |sent| {
        if let Message::Health(HealthMessage::Heartbeat(beat)) = &sent.message {
            seen.borrow_mut().insert(sent.from.id, beat.stats.behind.clone());
        }
        false
    });
    for node in voters {
        for has_bad_sector in [true, false] {
            cluster.disk(node).set_bad_sector(has_bad_sector);
            cluster.run(2_000);
            let listed: Vec<_> = behind.borrow().values().flatten().copied().collect();
            assert_eq!(listed, Vec::from_iter(has_bad_sector.then_some((FIRST, node))));
        }
    }
}

#[test]
fn two_voters_with_bad_sectors_are_replaced_in_turn() {
    let mut cluster = Cluster::new(5, 1);
    let [_, bad @ ..] = cluster.voters();
    cluster.write("a");
    bad.into_iter().for_each(|node| give_bad_sector(&mut cluster, node));
    cluster.run(10_000);
    assert!(bad.iter().all(|node| !cluster.voters().contains(node)));
    cluster.assert_holds("a");
}

#[test]
fn no_copy_moves_back_to_a_node_that_still_has_its_bad_sector() {
    let mut cluster = Cluster::new(4, 8);
    let bad = cluster.voters()[2];
    give_bad_sector(&mut cluster, bad);
    cluster.run_until("it was replaced", |it| it.map().copies_on(bad) == 0);
    cluster.amend(|charter| charter.limits.balance_moves_per_minute = 600);
    let (moves, dead_after_ms) = (cluster.map().moves_done(), cluster.map().charter().limits.dead_after_ms);
    cluster.run(15 * dead_after_ms);
    assert_eq!(cluster.map().moves_done(), moves);

    cluster.disk(bad).set_bad_sector(false);
    cluster.restart(bad);
    cluster.run(15 * dead_after_ms);
    assert!(cluster.map().copies_on(bad) > 0);
}

/// A follower passes a write, and the leader never gets its word, since that follower then is found altered, and restarts.
#[test]
fn a_repair_ends_though_the_only_voter_that_had_passed_an_entry_is_altered() {
    let mut cluster = Cluster::new(4, 1);
    let ([leader, altered, lost], learner) = (cluster.voters(), cluster.spare());
    let is_consent = |sent: &Sent| has_note(sent, |it| matches!(it, Body::Consent { version: 1.., .. }));
    cluster.outrun_the_logs("a");
    cluster.lose(is_consent);
    cluster.crash(lost);
    cluster.run_until("it had its image", |it| it.copy(learner, FIRST).is_some_and(|copy| copy.ready));
    cluster.amend(|charter| {
        let member = &mut charter.members[usize::from(lost.0)];
        member.former_keys.push(member.key);
        member.key = member.key.voided();
    });
    cluster.run(1_000);
    cluster.lose(move |sent| {
        is_consent(sent)
            || ((sent.from.id, sent.to) == (altered, leader) && matches!(sent.message, Message::Replica(_)))
    });
    cluster.submit(1, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.run(60);
    cluster.restart(learner);
    let applied = |it: &Cluster, node| it.copy(node, FIRST).unwrap().applied.index;
    cluster.run(1_000);
    assert!(cluster.copy(leader, FIRST).unwrap().last.index > applied(&cluster, leader));
    assert!(applied(&cluster, learner) <= applied(&cluster, leader), "the learner was ahead");
    cluster.node_mut(altered).discard_data(FIRST);
    cluster.run(500);
    cluster.crash(altered);
    cluster.run(500);
    // A comparison would tell it of the learner's commit, but none need be due.
    cluster
        .lose(|sent| has_note(sent, |it| matches!(it, Body::Image(ImageNote::Hold(hold)) if hold.is_check)));
    cluster.start(altered);
    cluster.run_until("the repair ended", |it| it.voters().contains(&learner));
    cluster.write("c");
    cluster.assert_holds("b");
}
