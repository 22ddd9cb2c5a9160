//! Honest processes that crash, lose messages, disks and the time.

use countersign_rules::{Command, Entry, OperatorSplit};
use countersign_types::report::Kind;
use countersign_types::status::NodeState;
use countersign_types::wire::control::ControlMessage;
use countersign_types::wire::health::{DiskMark, HealthMessage, Heartbeat};
use countersign_types::{Machine, Message, Outbox, ProcessId, RangeId};
use rand::RngExt;

use crate::harness::{Cluster, Process};
use crate::script::N0;

const DAY_MS: i64 = 86_400_000;

#[test]
fn a_lost_node_is_repaired_and_revived() {
    let mut cluster = Cluster::running(1);
    let copies = cluster.map().copies_on(N0);
    cluster.lose_node(N0);
    cluster.run(2_000);
    let status = cluster.approver(0).status(cluster.now(N0));
    assert_eq!((status.nodes[0].state, status.under_replicated), (NodeState::Suspect, copies.into()));
    assert!(status.at_risk.iter().all(|range| range.has_majority && range.unhealthy == ["n0"]));

    cluster.within(4_000, "repair", |cluster| cluster.is_repaired(N0));
    let status = cluster.approver(0).status(cluster.now(N0));
    assert_eq!((status.nodes[0].state, status.under_replicated, status.min_voters), (NodeState::Dead, 0, 3));

    cluster.down.clear();
    cluster.within(2_000, "revival", |cluster| !cluster.map().is_dead(N0));
    assert!(cluster.audit(cluster.approvers[0]).commands() > copies.into());
    assert_eq!(cluster.alerts(), []);
}

#[test]
fn a_node_that_its_peers_hear_is_not_declared_dead() {
    let mut cluster = Cluster::running(1);
    cluster.separate(&[N0], &cluster.approvers.clone());
    cluster.run(15_000);
    assert!(!cluster.map().is_dead(N0));
    assert!(cluster.approver(0).status(cluster.now(N0)).blocked[0].contains("n0"));
}

#[test]
fn a_quiet_log_gets_one_block_in_five_seconds() {
    let mut cluster = Cluster::running(1);
    let before = cluster.map().height();
    cluster.run(60_000);
    assert!((11..=12).contains(&(cluster.map().height() - before)));
    assert_eq!(cluster.alerts(), []);
}

#[test]
fn no_turn_of_a_dead_proposer_is_waited_out() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster.crash(cluster.approvers[2]);
    cluster.run(3_000);
    for number in 1..=8 {
        cluster.send_batch(cluster.batch(Vec::new()));
        cluster.within(40, "verdict", |cluster| cluster.map().last_batch(cluster.coordinators[0]) == number);
    }
}

#[test]
fn two_approvers_certify_nothing_and_say_why() {
    let mut cluster = Cluster::running(1);
    let (a2, a3, height) = (cluster.approvers[2], cluster.approvers[3], cluster.map().height());
    cluster.crash(a2);
    cluster.crash(a3);
    cluster.lose_node(N0);
    cluster.run(30_000);
    assert_eq!(cluster.map().height(), height);
    assert!(cluster.approver(0).status(cluster.now(N0)).blocked[0].contains("fewer than three approvers"));

    cluster.start(a3);
    cluster.within(8_000, "repair", |cluster| cluster.is_repaired(N0));
    assert_eq!(cluster.map().term(), 0, "the halt was not the coordinator's fault");
    cluster.assert_no_accusation();
}

#[test]
fn a_silent_coordinator_loses_its_turn() {
    let mut cluster = Cluster::running(1);
    cluster.crash(cluster.coordinators[0]);
    cluster.lose_node(N0);
    cluster.within(12_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.expect_alert(Kind::CoordinatorIdle, "c0");
    assert_eq!(cluster.map().term(), 1);
}

#[test]
fn a_coordinator_that_repairs_at_a_trickle_loses_its_turn() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster.lose_node(N0);
    cluster.within(5_000, "evidence", |cluster| cluster.map().is_silent(N0));
    cluster.send_batch(cluster.batch(vec![Command::DeclareDead(cluster.map().incarnation(N0))]));
    for _ in 0..5 {
        cluster.run(900);
        let (map, range) = (cluster.map(), cluster.map().degraded().last().unwrap());
        let due = map.due(range).unwrap().unwrap();
        let repair = due.command(range, due.destinations.first().copied());
        cluster.send_batch(cluster.batch(vec![Command::Move(repair)]));
    }
    cluster.expect_alert(Kind::CoordinatorIdle, "c0");
    cluster.assert_no_accusation();
}

#[test]
fn an_approver_with_an_empty_disk_fetches_the_whole_log() {
    let mut cluster = Cluster::running(1);
    let (a0, a1) = (cluster.approvers[0], cluster.approvers[1]);
    cluster.lose_node(N0);
    cluster.run(200_000);
    cluster.crash(a0);
    cluster.disks[&a0].wipe();
    cluster.start(a0);
    cluster.within(1_000, "catching up", |cluster| cluster.height(a0) == cluster.height(a1));
    assert_eq!(cluster.audit(a0).ledger().head(), cluster.chain(a1).head());
}

/// A proposer votes, and restarts in the open round with its votes saved or rolled back.
#[test]
fn a_restarted_approver_does_not_contradict_its_votes() {
    for is_rolled_back in [false, true] {
        let mut cluster = Cluster::without_coordinators(1);
        let commands = cluster.harmless();
        let proposer = cluster.approvers[(cluster.map().height() as usize + 1) % 4];
        let others: Vec<_> = cluster.approvers.iter().copied().filter(|&id| id != proposer).collect();
        let before = cluster.disks[&proposer].image();
        // The others hear the proposer, but not each other, so the round stays open.
        cluster.separate(&others, &others);
        cluster.cut.extend(others.iter().map(|&id| (id, proposer)));
        cluster.send_batch(cluster.batch(commands.clone()));
        cluster.run(50);
        cluster.crash(proposer);
        if is_rolled_back {
            cluster.disks[&proposer].restore(&before);
        }
        cluster.cut.retain(|&(_, to)| to != proposer);
        cluster.start(proposer);
        // It alone has lost the batch. The others would report a second copy.
        let (batch, head) = (cluster.batch(commands), cluster.ledger().head());
        cluster.send(cluster.coordinators[0], proposer, ControlMessage::Batch { batch, head });
        cluster.run(1_000);
        cluster.cut.clear();
        cluster.within(3_000, "verdict", |cluster| cluster.map().last_batch(cluster.coordinators[0]) == 1);
        assert_eq!(cluster.alerts(), []);
    }
}

#[test]
fn the_log_outlives_dates_that_jump_forward_and_back() {
    let mut cluster = Cluster::running(1);
    cluster.skews_ms = cluster.approvers.iter().map(|&id| (id, DAY_MS)).collect();
    cluster.run(6_000);
    cluster.skews_ms =
        cluster.approvers.iter().zip([0, -DAY_MS, 2 * DAY_MS]).map(|(&id, ms)| (id, ms)).collect();
    cluster.crash(cluster.approvers[3]);
    cluster.lose_node(N0);
    cluster.within(30_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.assert_no_accusation();
}

#[test]
fn a_split_gets_its_seed_with_one_approver_down() {
    let mut cluster = Cluster::running(1);
    cluster.crash(cluster.approvers[1]);
    let split = OperatorSplit { range: RangeId(0), version: 0, at: "c".into() };
    cluster.submit(&Entry::Split(cluster.keys.endorse(split)));
    cluster.within(3_000, "child", |cluster| cluster.map().range_count() == 33);
    cluster.within(2_000, "draw", |cluster| cluster.map().draw_due().is_none());
    let entries = cluster.log_of(cluster.approvers[0]).into_iter().flat_map(|block| block.entries.clone());
    let is_draw = |entry: &_| matches!(entry, Entry::Draw { .. });
    assert_eq!(
        entries.map(|entry| countersign_types::codec::decode(&entry).unwrap()).filter(is_draw).count(),
        1
    );
}

#[test]
fn the_greatest_disk_mark_outlives_a_restart() {
    let mut cluster = Cluster::running(1);
    let (a0, node) = (cluster.approvers[0], cluster.keys.identity(N0));
    let heartbeat = |synced| {
        let mark = Some(node.sign(DiskMark { epoch: 0, synced }));
        HealthMessage::Heartbeat(Box::new(Heartbeat { mark, ..Heartbeat::default() }))
    };
    cluster.send(N0, a0, heartbeat(900));
    cluster.run(2_000);
    cluster.crash(a0);
    cluster.start(a0);

    let (now, mut out) = (cluster.now(a0), Outbox::default());
    let Some(Process::Approver(approver)) = cluster.processes.get_mut(&a0) else { unreachable!() };
    approver.handle_message(now, N0.into(), heartbeat(5).into(), &mut out);
    let Message::Health(HealthMessage::HeartbeatAck { your_mark, .. }) = &out.messages[0].1 else { panic!() };
    assert_eq!(your_mark.as_ref().unwrap().value.synced, 900);
}

/// `SEEDS` in the environment runs more.
#[test]
fn random_faults_neither_fork_nor_wedge_the_log_nor_accuse_anyone() {
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut cluster = Cluster::running(seed);
        let everyone: Vec<_> = cluster.processes.keys().copied().collect();
        for _ in 0..60 {
            let random = &mut cluster.random;
            let [one, other] = [(); 2].map(|()| everyone[random.random_range(0..everyone.len() - 1)]);
            let (fault, wait_ms) = (random.random_range(0..10), random.random_range(1..1_500));
            match fault {
                0 if cluster.processes.contains_key(&one) => cluster.crash(one),
                0..=2 => everyone.iter().for_each(|&id| {
                    if id == one && cluster.processes.contains_key(&id) {
                        cluster.crash(id);
                    }
                    if !cluster.processes.contains_key(&id) {
                        cluster.start(id);
                    }
                }),
                3 | 4 => _ = cluster.cut.insert((one, other)),
                5 => cluster.cut.clear(),
                6 => (cluster.loss, cluster.max_delay_ms) = (wait_ms as f64 / 5_000.0, wait_ms / 3),
                7 => _ = cluster.skews_ms.insert(one, (wait_ms as i64 - 750) * 100),
                8 if cluster.down.is_empty() => cluster.lose_node(N0),
                _ => cluster.down.clear(),
            }
            cluster.run(wait_ms);
        }
        (cluster.loss, cluster.max_delay_ms) = (0.0, 1);
        cluster.cut.clear();
        cluster.skews_ms.clear();
        // With one approver down, each of the others must have come through able to vote.
        let absent = cluster.approvers[seed as usize % 4];
        everyone
            .iter()
            .filter(|id| !cluster.processes.contains_key(id))
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| cluster.start(id));
        cluster.run(1_000);
        cluster.crash(absent);
        cluster.lose_node(N0);
        cluster.within(30_000, "repair", |cluster| cluster.is_repaired(N0));
        cluster.assert_no_accusation();
        assert_eq!(cluster.alerts().iter().find(|alert| alert.kind == Kind::DoubleVote), None);
        assert!(cluster.processes.keys().all(|&id| !cluster.chain(id).forked()));
    }
}

#[test]
fn pages_name_every_range_that_has_lost_two_copies() {
    let mut cluster = Cluster::new(4, 4, 10_000, 1);
    cluster.approvers.clone().into_iter().chain([cluster.routers[0]]).for_each(|id| cluster.start(id));
    [N0, ProcessId(1)].into_iter().for_each(|node| cluster.lose_node(node));
    cluster.run(2_000);
    let (approver, now) = (cluster.approver(0), cluster.now(N0));
    let mut named: Vec<RangeId> = Vec::new();
    while let page = approver.endangered(now, named.last().map_or(RangeId(0), |last| RangeId(last.0 + 1)))
        && !page.is_empty()
    {
        assert!(page.iter().all(|range| !range.has_majority && range.unhealthy == ["n0", "n1"]));
        named.extend(page.iter().map(|range| range.range));
    }
    let status = approver.status(now);
    assert!(named.len() > status.at_risk.len());
    assert_eq!(named.len() as u64, status.without_majority);
}
