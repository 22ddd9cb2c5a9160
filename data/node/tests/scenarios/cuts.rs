//! What can happen to a range between the moment of a snapshot and the entry that opens it.

use countersign_types::command::{Command, Fault, Op, Reply, Value};
use countersign_types::snapshot::{CutReply, CutRequest, Phase, RangeStep, SnapshotId};
use countersign_types::{Failure, ProcessId, Role, Span};

use crate::cluster::{Cluster, bytes, found};

const ID: SnapshotId = SnapshotId(7);
const GONE: Result<Reply, Failure> = Ok(Reply::One(Value::Fault(Fault::NoSnapshot)));

fn ask(cluster: &mut Cluster, requests: &[(ProcessId, CutRequest)]) -> Vec<(ProcessId, CutReply)> {
    requests.iter().for_each(|&(node, request)| cluster.router(0).send_cut(node, ID, request));
    cluster.run(20);
    std::iter::from_fn(|| cluster.router(0).poll_cut()).map(|(node, _, reply)| (node, reply)).collect()
}

fn hold(cluster: &mut Cluster) -> Vec<(ProcessId, CutRequest)> {
    hold_only(cluster, &cluster.with_role(Role::Node))
}

/// Returns what resumes each node.
fn hold_only(cluster: &mut Cluster, nodes: &[ProcessId]) -> Vec<(ProcessId, CutRequest)> {
    let holds: Vec<_> = nodes.iter().map(|&node| (node, CutRequest::Hold)).collect();
    let resume = |(node, reply)| match reply {
        CutReply::Held { hold } => (node, CutRequest::Resume { hold }),
        other => panic!("{other:?}"),
    };
    ask(cluster, &holds).into_iter().map(resume).collect()
}

fn call(cluster: &mut Cluster, command: Command) -> Result<Reply, Failure> {
    cluster.submit_command(0, command);
    cluster.await_result(0)
}

/// Keeps the snapshot, as its driver would, and reads it.
fn get_then(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    let (span, phase) = (Span { start: bytes(key), end: None }, Phase::Keep { life_ms: 60_000 });
    call(cluster, Command::Snapshot(Box::new(RangeStep { span, snapshot: ID, phase }))).unwrap();
    call(cluster, Command::One(Op::Get { key: bytes(key) }).at(Some(ID)))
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
    assert_eq!(get_then(&mut cluster, "a"), found("before"));
}

#[test]
fn a_follower_opens_the_snapshot_that_its_dead_leader_never_logged() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    cluster.crash(cluster.voters()[0]);
    cluster.set("a", "after");
    assert_eq!(get_then(&mut cluster, "a"), found("before"));
}

#[test]
fn both_halves_of_a_split_open_the_snapshot() {
    let mut cluster = cluster_with("z");
    let resumes = hold(&mut cluster);
    // The pause lapses, and the range splits before any node knows that the moment has passed.
    cluster.split("m");
    ask(&mut cluster, &resumes);
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "after"));
    assert_eq!(get_then(&mut cluster, "z"), found("before"));
    assert_eq!(get_then(&mut cluster, "a"), Ok(Reply::One(Value::Nil)));
}

#[test]
fn a_range_that_was_written_before_a_late_resume_does_not_open_the_snapshot() {
    let mut cluster = cluster_with("a");
    let resumes = hold(&mut cluster);
    cluster.set("a", "after");
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, "a"), GONE);
}

#[test]
fn a_follower_does_not_open_the_snapshot_over_a_write_of_a_leader_that_never_held() {
    let mut cluster = cluster_with("a");
    let [leader, followers @ ..] = cluster.voters();
    let resumes = hold_only(&mut cluster, &followers);
    cluster.set("a", "after");
    cluster.crash(leader);
    ask(&mut cluster, &resumes);
    assert_eq!(get_then(&mut cluster, "a"), GONE);
}
