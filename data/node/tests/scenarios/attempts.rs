//! Attempts at snapshots, beside routers and nodes that miss their parts. The first router has the clients.

use countersign_testbed as testbed;
use countersign_types::attempt::Attempt;
use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::machine::TICK_MS;
use countersign_types::snapshot::{Manage, Managed, Owner, Phase, RangeStep, SnapshotId};
use countersign_types::wire::attempts::{ToDriver, ToNode, ToSession, Word};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Failure, Message, Millis, Role, Span};

use crate::cluster::{Cluster, Sent, bytes, found};
use crate::cuts::GONE;

pub const DRIVER: usize = 1;

pub fn begin(cluster: &mut Cluster) {
    cluster.lost.clear();
    let create = Manage::Create { life_ms: 600_000, owner: Owner::default() };
    cluster.submit_command(DRIVER, Command::Snapshots(create.into()));
}

/// Lets the driver take its steps.
pub fn drive(cluster: &mut Cluster, duration_ms: Millis) {
    for _ in 0..duration_ms / TICK_MS {
        assert_eq!(cluster.poll_result(DRIVER), None, "the command has ended");
        cluster.run(TICK_MS);
    }
}

/// Until such a message has been lost.
#[track_caller]
pub fn drive_until(cluster: &mut Cluster, is_such: impl Fn(&Sent) -> bool) -> Sent {
    loop {
        if let Some(sent) = cluster.lost.iter().find(|it| is_such(it)) {
            return sent.clone();
        }
        drive(cluster, TICK_MS);
    }
}

#[track_caller]
pub fn made(cluster: &mut Cluster) -> SnapshotId {
    match cluster.await_result(DRIVER) {
        Ok(Reply::Snapshots(managed)) if let Managed::Created(id, _) = *managed => id,
        other => panic!("{other:?}"),
    }
}

pub fn to_node(sent: &Sent) -> Option<&(Attempt, ToNode)> {
    if let Message::Client(ClientMessage::AttemptToNode(it)) = &sent.message { Some(it) } else { None }
}

fn to_driver(sent: &Sent) -> Option<&ToDriver> {
    if let Message::Client(ClientMessage::AttemptToDriver(it)) = &sent.message { Some(&it.1) } else { None }
}

fn to_session(sent: &Sent) -> Option<&ToSession> {
    if let Message::Client(ClientMessage::AttemptToSession(it)) = &sent.message { Some(&it.1) } else { None }
}

pub fn is_list(sent: &Sent) -> bool {
    matches!(to_driver(sent), Some(ToDriver::Armed { .. }))
}

pub fn proves(sent: &Sent) -> bool {
    let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message else { return false };
    writes
        .iter()
        .any(|it| matches!(it.write.open().unwrap().command, Command::Snapshot(step) if step.phase.keeps()))
}

fn has_word(sent: &Sent, word: Word) -> bool {
    matches!(to_session(sent), Some(ToSession::Delivered(it)) if it.word == word)
        || matches!(to_node(sent), Some((_, ToNode::Post(it))) if it.word == word)
}

fn is_moment(sent: &Sent) -> bool {
    matches!(to_node(sent), Some((_, ToNode::Passed(_))))
}

fn is_marked(sent: &Sent) -> Option<bool> {
    let Message::Client(ClientMessage::Writes { writes, .. }) = &sent.message else { return None };
    Some(writes.iter().any(|it| it.write.open().unwrap().marking.is_some()))
}

fn get(key: &str) -> Command {
    Command::One(Op::Get { key: bytes(key) })
}

fn set(key: &str, value: &str) -> Op {
    Op::Set { key: bytes(key), value: bytes(value) }
}

const OK: Result<Reply, Failure> = Ok(Reply::One(Value::Ok));

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.set("a", "before");
    cluster.settle();
    cluster
}

/// The nodes are armed, the first router marks its requests, and the driver waits for the lists, which are returned.
fn enrolled() -> (Cluster, Vec<Sent>) {
    let mut cluster = cluster();
    cluster.lose(is_list);
    begin(&mut cluster);
    drive_until(&mut cluster, is_list);
    let lists = std::mem::take(&mut cluster.lost);
    cluster.submit(0, set("a", "marked"));
    drive(&mut cluster, 4 * TICK_MS);
    assert_eq!(cluster.poll_result(0), Some(OK));
    (cluster, lists)
}

#[test]
fn a_snapshot_holds_the_writes_that_follow_the_lists_until_its_moment() {
    let (mut cluster, lists) = enrolled();
    cluster.lose(proves);
    cluster.deliver_again(&lists);
    let attempt = to_node(&drive_until_moment(&mut cluster)).unwrap().0;
    cluster.set("a", "after");
    cluster.heal();
    assert_eq!(made(&mut cluster), attempt.snapshot);
    assert_eq!(cluster.ask(0, get("a").at(Some(attempt.snapshot))), found("marked"));
}

/// Returns the driver's word of it, which every node gets. Ranges are not asked yet.
fn drive_until_moment(cluster: &mut Cluster) -> Sent {
    cluster.lost.clear();
    cluster.lose(|sent| proves(sent) || is_moment(sent));
    let moment = drive_until(cluster, is_moment);
    let moments = Vec::from_iter(cluster.lost.iter().filter(|it| is_moment(it)).cloned());
    cluster.lose(proves);
    cluster.deliver_again(&moments);
    cluster.deliver_all();
    moment
}

#[test]
fn an_election_and_a_split_after_the_lists_lose_no_attempt() {
    let (mut cluster, lists) = enrolled();
    cluster.deliver_again(&lists);
    let attempt = to_node(&drive_until_moment(&mut cluster)).unwrap().0;
    cluster.split("0");
    cluster.restart(cluster.voters()[0]);
    cluster.heal();
    assert_eq!(made(&mut cluster), attempt.snapshot);
    assert_eq!(cluster.ask(0, get("a").at(Some(attempt.snapshot))), found("marked"));
}

/// The followers were armed before either of the two writes.
#[test]
fn nor_does_an_election_that_drops_the_last_write_which_a_slow_leader_has_listed() {
    let mut cluster = cluster();
    let [leader, ..] = cluster.voters();
    let is_unheard = move |sent: &Sent| sent.to == leader && to_node(sent).is_some();
    cluster.lose(is_unheard);
    begin(&mut cluster);
    let arm = drive_until(&mut cluster, |it| matches!(to_node(it), Some((_, ToNode::Arm(_)))));
    cluster.deliver_all();
    cluster.set("a", "committed");
    cluster.lose(move |sent| {
        is_unheard(sent) || (sent.from.id == leader && matches!(sent.message, Message::Replica(_)))
    });
    cluster.submit(0, set("a", "dropped"));
    cluster.deliver_all();
    cluster.crash(cluster.client_id(0));
    cluster.deliver_again(std::slice::from_ref(&arm));
    cluster.deliver_all();
    cluster.crash(leader);
    let id = made(&mut cluster);
    assert_eq!(id, to_node(&arm).unwrap().0.snapshot);
    assert_eq!(cluster.ask(DRIVER, get("a").at(Some(id))), found("committed"));
}

#[test]
fn the_moment_waits_for_each_router_that_marks() {
    let (mut cluster, lists) = enrolled();
    cluster.lose(|sent| has_word(sent, Word::Pause) || is_moment(sent));
    cluster.deliver_again(&lists);
    drive(&mut cluster, 1_000);
    assert!(cluster.lost.iter().any(|it| has_word(it, Word::Pause)) && !cluster.lost.iter().any(is_moment));
    cluster.heal();
    made(&mut cluster);
}

#[test]
fn a_router_that_has_paused_sends_nothing_and_then_never_marks_again() {
    let mut cluster = cluster();
    let router = cluster.client_id(0);
    cluster.lose(|sent| is_list(sent) || has_word(sent, Word::Mark));
    begin(&mut cluster);
    drive_until(&mut cluster, is_list);
    cluster.submit(0, set("a", "marked"));
    drive_until(&mut cluster, |it| has_word(it, Word::Mark));
    let late = std::mem::take(&mut cluster.lost);
    // The driver dies as the router's pause arrives.
    cluster.lose(move |sent| {
        has_word(sent, Word::Paused) || (sent.from.id == router && is_marked(sent).is_some())
    });
    cluster.deliver_again(&late);
    drive_until(&mut cluster, |it| has_word(it, Word::Paused));
    cluster.paused.insert(cluster.client_id(DRIVER));

    cluster.lost.clear();
    cluster.submit(0, set("b", "waits"));
    cluster.run(160);
    assert_eq!(cluster.lost.iter().find_map(is_marked), None);
    cluster.run(80);
    cluster.deliver_again(&late);
    cluster.submit(0, set("c", "after the repeat"));
    cluster.run(1_000);
    let marks = Vec::from_iter(cluster.lost.iter().filter_map(is_marked));
    assert!(marks.len() >= 2 && !marks.contains(&true), "{marks:?}");
}

#[test]
fn a_dead_driver_holds_a_request_up_only_briefly_and_the_next_snapshot_not_for_long() {
    let mut cluster = cluster();
    cluster.lose(is_list);
    begin(&mut cluster);
    drive_until(&mut cluster, is_list);
    cluster.paused.insert(cluster.client_id(DRIVER));
    let began_ms = cluster.now_ms();
    cluster.set("a", "after");
    assert_eq!(cluster.ask(0, get("a")), found("after"));
    assert!((200..=300).contains(&(cluster.now_ms() - began_ms)), "{} ms", cluster.now_ms() - began_ms);
    cluster.heal();
    let create = Manage::Create { life_ms: 600_000, owner: Owner::default() };
    cluster
        .with_role(Role::Node)
        .into_iter()
        .for_each(|it| cluster.close_link(it, cluster.client_id(DRIVER)));
    let reply = cluster.ask(0, Command::Snapshots(create.into()));
    assert!(matches!(&reply, Ok(Reply::Snapshots(it)) if matches!(**it, Managed::Created(..))), "{reply:?}");
}

/// A leader that lies is as one that was never armed.
#[test]
fn followers_vouch_for_no_unmarked_read_before_the_opening() {
    let watch = Command::Watch { keys: vec![bytes("a")] };
    let page = Command::Page { span: Span::default(), reverse: false, limit: 9, values: true };
    for read in [get("a"), watch, page] {
        let mut cluster = cluster();
        let ([leader, ..], router) = (cluster.voters(), cluster.client_id(0));
        let is_unheard = move |it: &Sent| to_node(it).is_some() && (it.to == leader || it.from.id == router);
        cluster.lose(move |sent| is_list(sent) || is_unheard(sent));
        begin(&mut cluster);
        drive_until(&mut cluster, is_list);
        cluster.submit_command(0, read);
        drive(&mut cluster, 1_400);
        assert_eq!(cluster.poll_result(0), None);
        cluster.heal();
        made(&mut cluster);
        cluster.await_result(0).unwrap();
    }
}

#[test]
fn a_write_from_after_the_moment_that_precedes_the_opening_loses_the_attempt() {
    let mut cluster = cluster();
    let [leader, ..] = cluster.voters();
    cluster.lose(move |sent| proves(sent) || (sent.to == leader && to_node(sent).is_some()));
    begin(&mut cluster);
    let first = to_node(&drive_until(&mut cluster, is_moment)).unwrap().0;
    cluster.set("a", "after");
    // Its list comes too late to count.
    let arms = Vec::from_iter(
        cluster.lost.iter().filter(|it| matches!(to_node(it), Some((_, ToNode::Arm(_))))).cloned(),
    );
    cluster.deliver_again(&arms);
    cluster.heal();
    assert_ne!(made(&mut cluster), first.snapshot);
}

#[test]
fn an_attempt_is_lost_if_two_voters_were_not_armed_throughout() {
    for (restarted, is_lost) in [(1, false), (2, true)] {
        let mut cluster = cluster();
        let is_arm = |it: &Sent| matches!(to_node(it), Some((_, ToNode::Arm(_))));
        cluster.lose(is_arm);
        begin(&mut cluster);
        let first = to_node(&drive_until(&mut cluster, is_arm)).unwrap().0;
        let arms = std::mem::take(&mut cluster.lost);
        cluster.deliver_again(&arms);
        drive_until_moment(&mut cluster);
        cluster.voters()[3 - restarted..].iter().for_each(|&node| cluster.restart(node));
        cluster.run(TICK_MS);
        cluster.deliver_again(&arms);
        cluster.heal();
        let result = cluster.await_result(DRIVER);
        let is_made = result == Ok(Reply::Snapshots(Managed::Created(first.snapshot, Vec::new()).into()));
        assert_eq!(is_made, !is_lost, "{result:?}");
    }
}

#[test]
fn no_one_reads_a_snapshot_before_its_own_driver_has_proved_it() {
    let mut cluster = cluster();
    cluster.lose(proves);
    begin(&mut cluster);
    let sent = drive_until(&mut cluster, proves);
    let Message::Client(ClientMessage::Writes { writes, .. }) = sent.message else { unreachable!() };
    let proof = writes.iter().next().unwrap().write.open().unwrap().command;
    let Command::Snapshot(step) = &proof else { unreachable!() };
    let driver = cluster.client_id(DRIVER);
    cluster.lose(move |sent| proves(sent) && sent.from.id == driver);
    cluster.set("a", "after");
    let keep = RangeStep { phase: Phase::Keep { life_ms: 60_000 }, ..(**step).clone() };
    cluster.ask(0, Command::Snapshot(keep.into())).unwrap();
    assert!(matches!(cluster.ask(0, proof.clone()), Err(Failure::Invalid(_))));
    assert_eq!(cluster.ask(0, get("a").at(Some(step.snapshot))), GONE);
    cluster.heal();
    assert_eq!(made(&mut cluster), step.snapshot);
    assert_eq!(cluster.ask(0, get("a").at(Some(step.snapshot))), found("before"));
}

#[test]
fn two_drivers_that_begin_together_both_succeed_whatever_their_dates() {
    let mut cluster = cluster();
    for set_back_ms in [0, 86_400_000] {
        cluster.now.unix_ms -= set_back_ms;
        let create = Manage::Create { life_ms: 600_000, owner: Owner::default() };
        (0..2).for_each(|router| cluster.submit_command(router, Command::Snapshots(create.into())));
        let mut results = Vec::new();
        while results.len() < 2 {
            results.extend((0..2).filter_map(|router| cluster.poll_result(router)));
            cluster.run(TICK_MS);
        }
        let is_made = |it: &_| matches!(it, Ok(Reply::Snapshots(it)) if matches!(**it, Managed::Created(..)));
        assert!(results.iter().all(is_made), "{results:?}");
        // Only the ranges remember the last epoch.
        cluster.voters().into_iter().for_each(|node| cluster.restart(node));
        cluster.run(3_000);
    }
}

#[test]
fn a_driver_that_never_lets_routers_resume_gets_a_fifth_of_their_time() {
    let mut cluster = cluster();
    cluster.lose(|sent| has_word(sent, Word::Paused) || is_list(sent));
    let (began_ms, mut waited_ms) = (cluster.now_ms(), 0);
    while cluster.now_ms() < began_ms + 20_000 {
        begin(&mut cluster);
        drive_until(&mut cluster, is_list);
        let lists = std::mem::take(&mut cluster.lost);
        cluster.submit(0, set("a", "enrols"));
        drive(&mut cluster, 2 * TICK_MS);
        cluster.deliver_again(&lists);
        drive(&mut cluster, 2 * TICK_MS);
        let paused_ms = cluster.now_ms();
        cluster.submit(0, set("a", "waits"));
        assert_eq!([(); 2].map(|()| cluster.await_result(0)), [OK, OK]);
        waited_ms += cluster.now_ms() - paused_ms;
        // It begins anew at once.
        let driver = cluster.client_id(DRIVER);
        let attempt = lists.iter().find_map(|it| match &it.message {
            Message::Client(ClientMessage::AttemptToDriver(it)) => Some(it.0),
            _ => None,
        });
        for to in cluster.with_role(Role::Node) {
            let message = ClientMessage::AttemptToNode((attempt.unwrap(), ToNode::End).into()).into();
            cluster.deliver(Sent { from: driver.into(), to, message });
        }
        cluster.restart(driver);
    }
    assert!((2_000..=5_200).contains(&waited_ms), "{waited_ms} ms");
}

fn with_many_members(ranges: usize) -> Cluster {
    let mut genesis = testbed::genesis(3, 3, ranges);
    let routers = (2..230).map(|number| testbed::member(format!("r{number}"), Role::Router, String::new()));
    genesis.charter.members.extend(routers);
    Cluster::found(genesis, 0)
}

#[test]
fn a_large_clusters_driver_asks_for_a_list_again_only_once_no_others_come() {
    let mut cluster = with_many_members(3);
    let [.., late] = cluster.voters();
    cluster.lose(move |sent| is_list(sent) && sent.from.id == late);
    begin(&mut cluster);
    drive_until(&mut cluster, is_list);
    let lists = [360, 200].map(|duration_ms| {
        drive(&mut cluster, duration_ms);
        cluster.lost.len()
    });
    assert_eq!(lists, [1, 2]);
}

#[test]
fn it_fills_its_window_over_several_turns() {
    let mut cluster = with_many_members(3_600);
    let before = cluster.router(DRIVER).counters().submitted;
    cluster.submit_command(DRIVER, Command::Snapshots(Manage::List.into()));
    assert_eq!(cluster.poll_result(DRIVER), None);
    let first = cluster.router(DRIVER).counters().submitted - before;
    assert!((2_000..2_600).contains(&first), "{first}");
    assert_eq!(cluster.await_result(DRIVER), Ok(Reply::Snapshots(Managed::Listed(Vec::new()).into())));
    assert_eq!(cluster.router(DRIVER).counters().submitted - before, 3_600);
}
