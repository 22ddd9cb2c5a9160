//! What an approver tells operators.

use countersign_rules::{Command, Entry, Move};
use countersign_types::order::Cause as MoveCause;
use countersign_types::status::{LISTEN_MS, Status};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::wire::health::{HEARTBEAT_MS, HealthMessage, Heartbeat, NodeStats};
use countersign_types::wire::routers::{
    Cause, MAX_OUTAGES, MAX_RANGES_NAMED, MAX_SENTENCE_BYTES, Outage, RouterReport, Serving,
};
use countersign_types::{Charter, Machine, Millis, Outbox, ProcessId, RangeId, Standing};

use crate::harness::{Cluster, Process};

const N0: ProcessId = ProcessId(0);

fn status(cluster: &mut Cluster) -> Option<Status> {
    match cluster.ask(cluster.approvers[0], Question::Status) {
        Answer::Status(status) => Some(*status),
        Answer::Listening => None,
        other => panic!("{other:?}"),
    }
}

fn report(cluster: &mut Cluster, router: usize, report: RouterReport) {
    cluster.tell_approvers(cluster.routers[router], HealthMessage::RouterReport(Box::new(report)));
    cluster.run(100);
}

/// Runs until the approver gives a status, which it must in time.
fn first_status(cluster: &mut Cluster, mut meanwhile: impl FnMut(&mut Cluster)) -> (Status, u64) {
    let since_ms = cluster.now_ms;
    loop {
        if let Some(status) = status(cluster) {
            return (status, cluster.now_ms - since_ms);
        }
        assert!(cluster.now_ms <= since_ms + LISTEN_MS + 200, "it listens for ever");
        meanwhile(cluster);
    }
}

fn restart_approvers(cluster: &mut Cluster) {
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    cluster.run(10_100);
    cluster.approvers.clone().into_iter().for_each(|id| cluster.start(id));
}

#[test]
fn a_restarted_approver_says_that_it_does_not_know_until_it_has_heard_everyone() {
    let mut cluster = Cluster::running(1);
    restart_approvers(&mut cluster);
    assert!(status(&mut cluster).is_none());
    let (status, took_ms) = first_status(&mut cluster, |cluster| {
        (0..3).for_each(|at| report(cluster, at, RouterReport::default()))
    });
    assert!(status.fresh && status.under_replicated == 0 && status.blocked.is_empty(), "{status:?}");
    assert!(took_ms < LISTEN_MS);
    assert!(status.map_age_ms.is_some() && status.nodes.iter().all(|node| node.age_ms.is_some()));
}

#[test]
fn a_node_that_a_restarted_approver_never_hears_is_silent_and_has_no_figures() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster.lose_node(N0);
    restart_approvers(&mut cluster);
    let (status, _) = first_status(&mut cluster, |cluster| cluster.run(100));
    assert!(status.under_replicated > 0 && status.without_majority == 0);
    assert_eq!(status.nodes.iter().filter(|node| node.age_ms.is_none()).count(), 1);
}

#[test]
fn an_approver_that_was_paused_does_not_answer_from_what_it_heard_before() {
    let mut cluster = Cluster::running(1);
    cluster.run(LISTEN_MS);
    assert!(status(&mut cluster).is_some());
    let id = cluster.approvers[0];
    let paused = cluster.processes.remove(&id).unwrap();
    cluster.run(10_000);
    cluster.processes.insert(id, paused);
    assert!(status(&mut cluster).is_none());
}

#[test]
fn nor_from_what_had_waited_on_a_link_that_has_closed_since() {
    for is_router in [false, true] {
        let mut cluster = Cluster::running(1);
        restart_approvers(&mut cluster);
        let report_all =
            |cluster: &mut Cluster| (0..3).for_each(|at| report(cluster, at, RouterReport::default()));
        first_status(&mut cluster, report_all);
        let (id, from) = (cluster.approvers[0], if is_router { cluster.routers[0] } else { N0 });
        let now = cluster.now(id);
        let Some(Process::Approver(office)) = cluster.processes.get_mut(&id) else { panic!("it is down") };
        office.handle_link_down(now, from.into(), &mut Outbox::default());
        assert!(status(&mut cluster).is_none());
        assert_eq!(first_status(&mut cluster, report_all).0.under_replicated, 0);
    }
}

#[test]
fn a_node_whose_link_has_closed_counts_for_no_copy_until_its_next_heartbeat() {
    let mut cluster = Cluster::running(1);
    cluster.run(LISTEN_MS);
    let (id, copies) = (cluster.approvers[0], cluster.map().copies_on(N0));
    let now = cluster.now(id);
    let Some(Process::Approver(office)) = cluster.processes.get_mut(&id) else { panic!("it is down") };
    office.handle_link_down(now, N0.into(), &mut Outbox::default());
    assert_eq!(office.approver.status(now).under_replicated, u64::from(copies));
    cluster.run(2 * HEARTBEAT_MS);
    assert_eq!(cluster.approver(0).status(cluster.now(id)).under_replicated, 0);
}

#[test]
fn a_lying_router_neither_hides_nor_crowds_out_anothers_outage() {
    let mut cluster = Cluster::running(1);
    cluster.run(LISTEN_MS);
    let outage = |node, count, ranges: u32| Outage {
        cause: Cause::LeaderUnreachable,
        node: Some(ProcessId(node)),
        count,
        ranges: (0..ranges).map(RangeId).collect(),
        for_ms: 8_000,
    };
    report(&mut cluster, 0, RouterReport { outages: vec![outage(0, 1, 1)], ..RouterReport::default() });
    let flood = RouterReport {
        outages: (0..1_000).map(|node| outage(node, u32::MAX, 1_000)).collect(),
        unreachable: Vec::new(),
        serving: Some(Serving { reload_failures: vec!["é".repeat(9_999); 99], ..Serving::default() }),
        stands_aside: false,
    };
    report(&mut cluster, 1, flood);
    report(&mut cluster, 2, RouterReport::default());

    let shown = status(&mut cluster).unwrap();
    let (honest, lies): (Vec<_>, Vec<_>) = shown.failing.iter().partition(|entry| entry.router == "x0");
    assert_eq!(
        (honest.len(), honest[0].node.as_deref(), &honest[0].ranges[..]),
        (1, Some("n0"), &[RangeId(0)][..])
    );
    assert_eq!(lies.len(), MAX_OUTAGES);
    assert!(lies.iter().all(|lie| lie.count <= shown.ranges && lie.ranges.len() <= MAX_RANGES_NAMED));
    let sentences =
        shown.others.iter().filter_map(|other| other.serving.as_ref()).flat_map(|it| &it.reload_failures);
    assert_eq!(sentences.map(String::len).collect::<Vec<_>>(), [MAX_SENTENCE_BYTES; 4]);

    cluster.run(3_000);
    assert!(status(&mut cluster).unwrap().failing.is_empty(), "a report that is not repeated lapses");
}

#[test]
fn a_range_that_loses_a_voter_and_a_held_destination_may_lack_a_majority() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster.carries_out_orders = false;
    let mut charter = Charter { number: 1, ..Charter::clone(cluster.map().charter()) };
    charter.limits.balance_moves_per_minute = 600;
    cluster.submit(&Entry::Amendment(cluster.keys.endorse(charter)));
    cluster.run(6_000);
    let map = cluster.map();
    let balance = |range| {
        let voters = map.voters(range);
        let to = map.window(range).into_iter().find(|&node| voters.iter().all(|seat| seat.node != node))?;
        let request = Move::new(range, map.version(range)?, voters[0].node, to, MoveCause::Balance);
        map.check_move(&request).is_ok().then_some((request, voters[1].node))
    };
    let (request, staying) = map.ranges().find_map(balance).unwrap();
    let (range, held) = (request.range, request.add[0]);
    cluster.send_batch(cluster.batch(vec![Command::Move(request)]));
    cluster.within(1_000, "the order", |cluster| cluster.map().order(range).is_some());
    let mut charter = Charter { number: 2, ..Charter::clone(cluster.map().charter()) };
    charter.members[usize::from(held.0)].maintenance_until_ms = Millis::MAX;
    cluster.submit(&Entry::Amendment(cluster.keys.endorse(charter)));
    [staying, held].into_iter().for_each(|node| cluster.lose_node(node));

    let mut has_majority_after = |ms| {
        cluster.run(ms);
        status(&mut cluster).unwrap().at_risk.iter().find(|it| it.range == range).unwrap().has_majority
    };
    assert!(has_majority_after(6_000), "a learner is given up in this time");
    assert!(!has_majority_after(10_000));
}

#[test]
fn a_drain_that_waits_for_a_settlement_says_so() {
    let mut cluster = Cluster::running(1);
    let voters = cluster.map().voters(RangeId(0));
    let says_so = |cluster: &mut Cluster, holders: usize| {
        let stats = NodeStats { disputed_versions: 1, ..NodeStats::default() };
        let heartbeat = Heartbeat { healthy: true, stats, ..Heartbeat::default() };
        let (id, now) = (cluster.approvers[0], cluster.now(cluster.approvers[0]));
        let Some(Process::Approver(office)) = cluster.processes.get_mut(&id) else { panic!("it is down") };
        for seat in &voters[..holders] {
            let message = HealthMessage::Heartbeat(Box::new(heartbeat.clone()));
            office.handle_message(now, seat.node.into(), message.into(), &mut Outbox::default());
        }
        office.approver.status(now).blocked.iter().any(|reason| reason.contains("draft settle"))
    };
    assert!(!says_so(&mut cluster, 2));
    cluster.carries_out_orders = false;
    let drain = |it: &mut Charter| it.members[usize::from(voters[0].node.0)].standing = Standing::Draining;
    cluster.submit(&Entry::Amendment(cluster.keys.amendment(drain)));
    cluster.within(5_000, "the drain", |cluster| cluster.map().order(RangeId(0)).is_some());
    cluster.run(2 * HEARTBEAT_MS);
    assert_eq!([0, 1, 2].map(|holders| says_so(&mut cluster, holders)), [false, false, true]);
}

#[test]
fn the_time_that_a_node_has_asked_for_operators_word_begins_anew_with_each_start() {
    let mut cluster = Cluster::running(1);
    let asks_after = |cluster: &mut Cluster, time_ms, start| {
        cluster.run(time_ms);
        let stats = NodeStats { unproved: Some((start, 1)), ..NodeStats::default() };
        let heartbeat = Heartbeat { healthy: true, stats, ..Heartbeat::default() };
        let (id, now) = (cluster.approvers[0], cluster.now(cluster.approvers[0]));
        let Some(Process::Approver(office)) = cluster.processes.get_mut(&id) else { panic!("it is down") };
        let message = HealthMessage::Heartbeat(Box::new(heartbeat));
        office.handle_message(now, N0.into(), message.into(), &mut Outbox::default());
        office.approver.status(now).nodes[0].unproved_ms
    };
    let times =
        [(0, 7), (4_000, 7), (4_000, 8)].map(|(time_ms, start)| asks_after(&mut cluster, time_ms, start));
    assert_eq!(times, [0, 4_000, 0]);
}
