//! What can happen to a range between the moment of a snapshot and the entry that opens it.
//!
//! UNTIL-SIGNED: the tests that have nodes hold.

use std::cell::RefCell;
use std::rc::Rc;

use countersign_node::Options;
use countersign_types::command::{Command, Fault, Op, Reply, Value, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::{Inquiry, Settlement};
use countersign_types::machine::TICK_MS;
use countersign_types::moment::{Proof, Tree};
use countersign_types::report::Kind;
use countersign_types::snapshot::{
    CutReply, CutRequest, LEASE_MS, Manage, Managed, Owner, Phase, RangeStep, Refusal, SnapshotId,
};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Failure, Message, ProcessId, Role, RulesVersion, Span};

use crate::altered::{bodies, has_manifest};
use crate::cluster::{Cluster, FIRST, Sent, bytes, found};
use crate::disputes;

const ATTEMPT: SnapshotId = SnapshotId(7);
pub const GONE: Result<Reply, Failure> = Ok(Reply::One(Value::Fault(Fault::NoSnapshot)));

pub fn ask(cluster: &mut Cluster, requests: &[(ProcessId, CutRequest)]) -> Vec<(ProcessId, CutReply)> {
    requests.iter().for_each(|(node, request)| cluster.router(0).send_cut(*node, ATTEMPT, request.clone()));
    cluster.run(20);
    std::iter::from_fn(|| cluster.router(0).poll_cut()).map(|(node, _, reply)| (node, reply)).collect()
}

pub fn hold(cluster: &mut Cluster) -> Vec<(ProcessId, CutRequest)> {
    hold_only(cluster, &cluster.with_role(Role::Node))
}

/// Returns what resumes each node.
pub fn hold_only(cluster: &mut Cluster, nodes: &[ProcessId]) -> Vec<(ProcessId, CutRequest)> {
    let holds: Vec<_> = nodes.iter().map(|&node| (node, CutRequest::Hold)).collect();
    let root = |(node, reply)| match reply {
        CutReply::Held { root } => (node, root),
        other => panic!("{other:?}"),
    };
    let roots: Vec<_> = ask(cluster, &holds).into_iter().map(root).collect();
    let tree: Tree = roots.iter().map(|(_, root)| *root).collect();
    let resume = |(node, root)| {
        (node, CutRequest::Resume { root, proof: Proof::default().through(&tree, root).unwrap() })
    };
    roots.into_iter().map(resume).collect()
}

/// The snapshot that these resumes are for.
fn id(resumes: &[(ProcessId, CutRequest)]) -> SnapshotId {
    let CutRequest::Resume { root, proof } = &resumes[0].1 else { panic!("it is no resume") };
    proof.id(*root)
}

fn call(cluster: &mut Cluster, command: Command) -> Result<Reply, Failure> {
    cluster.submit_command(0, command);
    cluster.await_result(0)
}

/// Keeps the snapshot, as its driver would, and reads it.
pub fn get_then(
    cluster: &mut Cluster,
    resumes: &[(ProcessId, CutRequest)],
    key: &str,
) -> Result<Reply, Failure> {
    let (span, phase) = (Span { start: bytes(key), end: None }, Phase::Keep { life_ms: 60_000 });
    call(cluster, Command::Snapshot(Box::new(RangeStep { span, snapshot: id(resumes), phase }))).unwrap();
    call(cluster, Command::One(Op::Get { key: bytes(key) }).at(Some(id(resumes))))
}

fn cluster_with(key: &str) -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.set(key, "before");
    cluster.settle();
    cluster
}

#[test]
fn a_hold_stops_writes_and_not_reads() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("after") });
    cluster.submit(0, Op::Get { key: bytes("a") });
    cluster.run(100);
    assert_eq!([(); 2].map(|()| cluster.poll_result(0)), [Some(found("before")), None]);

    ask(&mut cluster, &resumes);
    assert_eq!(cluster.poll_result(0), Some(Ok(Reply::One(Value::Ok))));
    assert_eq!(get_then(&mut cluster, &resumes, "a"), found("before"));
}

#[test]
fn a_follower_opens_the_snapshot_that_its_dead_leader_never_logged() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    cluster.crash(cluster.voters()[0]);
    cluster.set("a", "after");
    assert_eq!(get_then(&mut cluster, &resumes, "a"), found("before"));
}

#[test]
fn both_halves_of_a_split_open_the_snapshot() {
    let mut cluster = cluster_with("z");
    let resumes = hold(&mut cluster);
    // The pause lapses, and the range splits before any node knows that the moment has passed.
    cluster.split("m");
    ask(&mut cluster, &resumes);
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "after"));
    assert_eq!(get_then(&mut cluster, &resumes, "z"), found("before"));
    assert_eq!(get_then(&mut cluster, &resumes, "a"), Ok(Reply::One(Value::Nil)));
}

#[test]
fn a_range_that_was_written_before_a_late_resume_does_not_open_the_snapshot() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    cluster.set("a", "after");
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "a"), GONE);
}

#[test]
fn nor_does_it_if_the_hold_comes_again_after_the_write() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    cluster.set("a", "after");
    hold(&mut cluster);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "a"), GONE);
}

#[test]
fn a_follower_does_not_open_the_snapshot_over_a_write_of_a_leader_that_never_held() {
    let mut cluster = cluster_with("a");
    let [leader, followers @ ..] = cluster.voters();
    let resumes = hold_only(&mut cluster, &followers);
    cluster.set("a", "after");
    cluster.crash(leader);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "a"), GONE);
}

#[test]
fn a_copy_gets_the_right_old_value_from_a_source_that_goes_back_between_two_pieces() {
    let mut cluster = cluster_with("k");
    let voters @ [source, third, behind] = cluster.voters();
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "k"), found("before"));
    // The key comes in the second piece, and its old value in the third.
    for (node, key) in voters.into_iter().flat_map(|node| [(node, "a"), (node, "l")]) {
        let filler = vec![0; Options::default().piece_bytes].into();
        cluster.disk(node).store().put(Space::Data, bytes(key), Some(filler));
    }
    // A tick of the range's clock would take the image past the third voter's view, and leave it one source.
    let asks_time = |sent: &Sent| bodies(sent).iter().any(|body| matches!(body, Body::AskElapsed(_)));
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("z");
    let is_piece = |sent: &Sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)));
    let is_copying = move |sent: &Sent| sent.from.id == behind && matches!(sent.message, Message::Replica(_));
    let give_a_piece = |cluster: &mut Cluster, is_lost: fn(&Sent, [ProcessId; 3]) -> bool| {
        let seen = cluster.history.len();
        // A copy may ask for two pieces at once.
        let given = std::cell::Cell::new(false);
        cluster.lose(move |sent| {
            asks_time(sent) || is_lost(sent, voters) || (is_piece(sent) && given.replace(true))
        });
        cluster.run_until("a piece was sent", |cluster| cluster.history[seen..].iter().any(is_piece));
        cluster.lose(move |sent| asks_time(sent) || is_copying(sent) || is_piece(sent));
        cluster.run(100);
    };
    give_a_piece(&mut cluster, |_, _| false);
    let backup = cluster.back_up(source);
    cluster.set("k", "after");
    give_a_piece(&mut cluster, |_, _| false);
    cluster.crash(source);
    cluster.disk(source).restore(&backup);
    cluster.start(source);
    give_a_piece(&mut cluster, |sent, [_, third, _]| sent.touches(third));

    cluster.lose(asks_time);
    cluster.run_until("it had its image", |it| {
        it.copy(behind, FIRST).is_some_and(|it| it.ready && it.imaged_at > 0)
    });
    // The image is of an entry before the write, and no second one may mend it.
    let imaged_at = cluster.copy(behind, FIRST).unwrap().imaged_at;
    cluster.run_until("both had applied the write", |it| {
        [behind, third].iter().all(|&node| it.disk(node).contents(Space::Data)[&b"k"[..]] == "after")
    });
    assert!(cluster.copy(behind, FIRST).is_some_and(|it| it.checked && it.imaged_at == imaged_at));
    assert_eq!(cluster.disk(behind).contents(Space::Past), cluster.disk(third).contents(Space::Past));
    cluster.heal();
    cluster.run(3_000);
    assert!(!cluster.reported.contains(&Kind::CopyDiverged));
}

#[test]
fn a_purge_keeps_the_old_value_of_a_key_whose_write_is_not_applied_yet() {
    let mut cluster = cluster_with("a");
    cluster.set("b", "before");
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "a"), found("before"));
    let [leader, ..] = cluster.voters();
    cluster.lose(move |sent| sent.from.id == leader && matches!(sent.message, Message::Replica(_)));
    let last = cluster.copy(leader, FIRST).unwrap().last.index;
    cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("after") });
    cluster.submit_command(0, Command::Purge { span: Span { start: bytes("a"), end: Some(bytes("c")) } });
    cluster.run_until("both are logged", |it| it.copy(leader, FIRST).unwrap().last.index >= last + 2);
    cluster.heal();
    assert!(cluster.await_result(0).is_ok() && cluster.await_result(0).is_ok());
    assert_eq!(
        ["a", "b"].map(|key| get_then(&mut cluster, &resumes, key)),
        [found("before"), found("before")]
    );
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}

#[test]
fn a_copy_is_rebuilt_if_what_it_remembers_of_its_snapshots_is_wrong_and_its_rows_are_right() {
    let mut cluster = cluster_with("k");
    let [leader, _, altered] = cluster.voters();
    // Its list is missing when the snapshot is dropped. Then that comes right, as does the reply that it remembers.
    cluster.lose(move |sent| has_manifest(sent, leader));
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "k"), found("before"));
    cluster.run(1_000);
    cluster.disk(altered).store().put(Space::Past, bytes(""), None);
    let step = RangeStep { span: Span::default(), snapshot: id(&resumes), phase: Phase::Drop };
    call(&mut cluster, Command::Snapshot(Box::new(step))).unwrap();
    cluster.run(1_000);
    let list = cluster.disk(leader).contents(Space::Past).remove(&bytes(""));
    cluster.disk(altered).store().put(Space::Past, bytes(""), list);
    *cluster.sessions(altered) = cluster.sessions(leader).clone();
    assert!(cluster.copy(altered, FIRST).unwrap().keeping.is_some());

    cluster.heal();
    cluster.run_until("it was rebuilt", |it| it.copy(altered, FIRST).unwrap().keeping.is_none());
}

#[test]
fn a_leader_opens_no_snapshot_on_a_list_that_a_settlement_is_about_to_replace() {
    let mut cluster = Cluster::new(4, 1);
    let voters @ [leader, _, drained] = cluster.voters();
    let dispute = disputes::dispute(&mut cluster, Space::Past, b"");
    // A leader with an open order opens a snapshot without waiting for a write.
    cluster.drain(drained);
    cluster.run(1_000);
    let rulings = vec![(dispute, Some(bytes("\x09\0")))];
    let settlement = Settlement { charter: cluster.map().charter().number, rulings };
    cluster.inquire(&Inquiry::Settle(cluster.keys.endorse(settlement)));
    // An empty entry comes before the settlement.
    let index = cluster.copy(leader, FIRST).unwrap().last.index + 2;
    cluster.run_until("it logged the settlement", |it| it.copy(leader, FIRST).unwrap().last.index == index);
    cluster.lose(move |sent| sent.to == leader && matches!(sent.message, Message::Replica(_)));
    cluster.deliver_all();
    assert_eq!(cluster.copy(leader, FIRST).unwrap().applied.index, index - 1);
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    cluster.run(100);
    cluster.heal();
    cluster.write("k");
    cluster.run(1_000);
    assert!(cluster.copy(voters[1], FIRST).unwrap().keeping.is_some());
    assert!(!cluster.reported.contains(&Kind::AnswersDiffer));
}

#[test]
fn a_large_cluster_pauses_again_after_a_late_hold_without_asking_its_ranges_in_vain() {
    let mut cluster = Cluster::under(RulesVersion::SHARED, 3, 6_000);
    cluster.set("a", "before");
    let (slow, holds) = (cluster.with_role(Role::Node)[0], Rc::new(RefCell::new(Vec::new())));
    let noted = holds.clone();
    cluster.lose(move |sent| match sent.message {
        Message::Client(ClientMessage::CutReply(id, CutReply::Held { .. })) => {
            noted.borrow_mut().push(id);
            sent.from.id == slow && id == noted.borrow()[0]
        }
        _ => false,
    });
    let submitted = cluster.router(0).counters().submitted;
    let reply = cluster
        .ask(0, Command::Snapshots(Box::new(Manage::Create { life_ms: 60_000, owner: Default::default() })));
    let Ok(Reply::Snapshots(managed)) = reply else { panic!("{reply:?}") };
    assert!(matches!(*managed, Managed::Created(..)), "{managed:?}");
    assert!(holds.borrow().iter().any(|id| *id != holds.borrow()[0]), "it paused only once");
    assert_eq!(cluster.router(0).counters().submitted - submitted, 6_000);
}

#[test]
fn nodes_forget_a_lost_attempt_at_once_although_some_ranges_are_silent() {
    let mut cluster = Cluster::under(RulesVersion::SHARED, 3, 30);
    let silent = cluster.voters()[0];
    let is_forget = |sent: &Sent| {
        matches!(sent.message, Message::Client(ClientMessage::CutRequest(_, CutRequest::Forget)))
    };
    cluster.lose(move |sent| match sent.message {
        Message::Client(ClientMessage::CutRequest(_, CutRequest::Resume { .. })) => true,
        Message::Client(ClientMessage::Writes { .. }) => sent.to == silent,
        _ => is_forget(sent),
    });
    let create = Manage::Create { life_ms: 60_000, owner: Owner::default() };
    cluster.submit_command(0, Command::Snapshots(create.into()));
    for _ in 0..1_000 / TICK_MS {
        assert_eq!(cluster.poll_result(0), None);
        cluster.run(TICK_MS);
    }
    assert_eq!(cluster.lost.iter().filter(|sent| is_forget(sent)).count(), 3);
}

#[test]
fn a_backups_snapshot_of_more_ranges_than_are_sorted_at_once_names_each_key_once() {
    let mut cluster = Cluster::new(3, 17_000);
    let create = Manage::Create { life_ms: LEASE_MS, owner: Owner::BACKUP };
    let Ok(Reply::Snapshots(managed)) = cluster.ask(0, Command::Snapshots(create.into())) else { panic!() };
    let Managed::Created(_, mut spans) = *managed else { panic!("{managed:?}") };
    spans.sort_by(|one, other| one.start.cmp(&other.start));
    assert!(spans.into_iter().eq(cluster.map().ranges().filter_map(|range| cluster.map().span(range))));
}

/// Otherwise a leader could work the id out from the holds, and open the snapshot before its moment.
#[test]
fn the_same_holds_give_each_snapshot_another_id() {
    let mut cluster = Cluster::under(RulesVersion::SHARED, 3, 1);
    let mut create = || {
        cluster.run(1_000);
        let create = Manage::Create { life_ms: 60_000, owner: Default::default() };
        match cluster.ask(0, Command::Snapshots(create.into())) {
            Ok(Reply::Snapshots(managed)) if let Managed::Created(id, _) = *managed => id,
            other => panic!("{other:?}"),
        }
    };
    assert_ne!(create(), create());
}

#[test]
fn a_range_that_has_merged_since_the_hold_does_not_open_the_snapshot() {
    let mut cluster = cluster_with("a");
    let upper = cluster.split("m");
    cluster.settle();
    let resumes = hold(&mut cluster);
    cluster.set("z", "after");
    cluster.order_merge();
    cluster.run_until("the ranges merged", |cluster| cluster.map().is_merged(upper));
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, &resumes, "z"), GONE);
}

#[test]
fn nor_does_one_that_has_merged_since_the_hold_while_that_still_stands() {
    let mut cluster = cluster_with("a");
    let upper = cluster.split("m");
    cluster.settle();
    cluster.order_merge();
    let is_note = |sent: &Sent| matches!(sent.message, Message::Replica(_));
    cluster.lose(is_note);
    let resumes = hold(&mut cluster);
    cluster.heal();
    cluster.run_until("the ranges merged", |cluster| cluster.map().is_merged(upper));
    assert!(ask(&mut cluster, &resumes).iter().all(|(_, reply)| *reply == CutReply::Resumed));
    assert_eq!(get_then(&mut cluster, &resumes, "z"), GONE);
}

#[test]
fn full_disks_refuse_a_clients_snapshot_but_keep_a_backups() {
    let mut cluster = cluster_with("a");
    cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    let mut create = |owner| {
        let create = Manage::Create { life_ms: LEASE_MS, owner };
        let Ok(Reply::Snapshots(managed)) = cluster.ask(0, Command::Snapshots(create.into())) else {
            panic!()
        };
        *managed
    };
    assert_eq!(create(Owner::default()), Managed::Refused(Refusal::DiskFull));
    let Managed::Created(id, _) = create(Owner::BACKUP) else { panic!("a backup was refused") };
    cluster.run(10_000);
    assert_eq!(call(&mut cluster, Command::One(Op::Get { key: bytes("a") }).at(Some(id))), found("before"));
}

#[test]
fn old_values_that_a_dispute_kept_from_the_sweep_go_once_it_is_settled() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    cluster.set("a", "after");
    assert_eq!(get_then(&mut cluster, &resumes, "a"), found("before"));
    let keeps_old_value = |cluster: &Cluster| {
        let mut rows = cluster.voters().into_iter().flat_map(|node| cluster.disk(node).contents(Space::Past));
        rows.any(|(key, _)| countersign_kv::snapshot::epoch_of(&key).is_some())
    };

    let dispute = disputes::dispute(&mut cluster, Space::Data, b"k");
    let step =
        RangeStep { span: Span { start: bytes(""), end: None }, snapshot: id(&resumes), phase: Phase::Drop };
    call(&mut cluster, Command::Snapshot(Box::new(step))).unwrap();
    cluster.run(5_000);
    assert!(keeps_old_value(&cluster));
    let settlement = disputes::ruling(&cluster, &dispute, None);
    disputes::settle(&mut cluster, settlement);
    cluster.run_until("the old value was swept", |cluster| !keeps_old_value(cluster));
}

#[test]
fn a_snapshot_that_was_refused_in_an_outage_is_dropped_after_it() {
    let mut cluster = cluster_with("a");
    let (router, now) = (cluster.with_role(Role::Router)[0], cluster.now);
    let submitted = cluster.router(0).counters().submitted;
    let create = Manage::Create { life_ms: 600_000, owner: Owner::default() };
    cluster.dispatcher(0).submit(now, 0, Command::Snapshots(create.into()));
    let mut results = Vec::new();
    let mut drive = |cluster: &mut Cluster, is_done: &dyn Fn(&mut Cluster) -> bool| loop {
        results.extend(cluster.poll_result(0));
        if is_done(cluster) {
            break;
        }
        cluster.run(TICK_MS);
    };
    // The range keeps it, but the router is cut off before it hears that.
    drive(&mut cluster, &|cluster| cluster.router(0).counters().submitted > submitted);
    cluster.lose(move |sent| sent.to == router);
    cluster.run(100);
    cluster.lose(move |sent| sent.touches(router));
    drive(&mut cluster, &|cluster| cluster.now_ms() > now.steady_ms + 40_000);
    cluster.heal();
    drive(&mut cluster, &|cluster| cluster.now_ms() > now.steady_ms + 50_000);
    assert!(matches!(&results[..], [Ok(Reply::Snapshots(it))] if matches!(**it, Managed::Refused(_))));
    let listed = cluster.ask(0, Command::Snapshots(Manage::List.into()));
    assert_eq!(listed, Ok(Reply::Snapshots(Managed::Listed(Vec::new()).into())));
}

#[test]
fn a_leader_that_was_not_told_to_forget_a_snapshot_does_not_open_it_again_once_it_is_dropped() {
    for later_snapshots in [0, 20] {
        let mut cluster = cluster_with("a");
        let resumes = hold(&mut cluster);
        ask(&mut cluster, &resumes);
        assert_eq!(get_then(&mut cluster, &resumes, "a"), found("before"));
        let drop = RangeStep { span: Span::default(), snapshot: id(&resumes), phase: Phase::Drop };
        call(&mut cluster, Command::Snapshot(drop.into())).unwrap();
        for _ in 0..later_snapshots {
            let Managed::Created(id, _) = manage(&mut cluster, CREATE) else { panic!("it was refused") };
            manage(&mut cluster, Manage::Drop(id));
        }
        cluster.crash(cluster.voters()[0]);
        assert_eq!(get_then(&mut cluster, &resumes, "a"), GONE, "after {later_snapshots} more");
    }
}

const CREATE: Manage = Manage::Create { life_ms: 60_000, owner: Owner::BACKUP };

fn manage(cluster: &mut Cluster, manage: Manage) -> Managed {
    match cluster.ask(1, Command::Snapshots(manage.into())) {
        Ok(Reply::Snapshots(managed)) => *managed,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_snapshot_that_is_repeated_at_once_in_an_outage_blames_only_the_ranges_that_are_down() {
    let mut cluster = Cluster::new(6, 400);
    let lost = cluster.with_role(Role::Node)[..3].to_vec();
    let map = cluster.map();
    let is_down = |&range: &_| map.voters(range).iter().filter(|seat| lost.contains(&seat.node)).count() > 1;
    let down = map.overlapping(&Span::default()).filter(is_down).count() as u64;
    lost.into_iter().for_each(|node| cluster.crash(node));
    cluster.run(8_000);
    for repeat in 0..4 {
        let refusal = manage(&mut cluster, CREATE);
        let is_right =
            matches!(refusal, Managed::Refused(Refusal::Unanswered { ranges, .. }) if ranges == down);
        assert!(is_right, "{down} ranges are down, and repeat {repeat} got {refusal:?}");
    }
}

#[test]
fn a_copy_on_which_the_last_write_changed_nothing_opens_the_same_snapshot_as_its_leader() {
    let mut cluster = cluster_with("a");
    let [leader, altered, _] = cluster.voters();
    cluster.run(1_000);
    cluster.disk(altered).store().put(Space::Data, bytes("a"), None);
    cluster.lose(move |sent| has_manifest(sent, leader));
    call(&mut cluster, Command::One(Write::Delete { keys: vec![bytes("a")] }.into())).unwrap();
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    get_then(&mut cluster, &resumes, "a").unwrap();
    cluster.run(1_000);
    assert_eq!(cluster.disk(altered).contents(Space::Past), cluster.disk(leader).contents(Space::Past));
}
