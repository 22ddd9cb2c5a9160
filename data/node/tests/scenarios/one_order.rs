//! A snapshot holds a write from when it is logged. No read after the snapshot's moment may lack that write.
//!
//! Otherwise a client could make a second write, which the snapshot lacks, and then read the first write's old value.

use countersign_types::command::{Command, Op, Reply, Value};
use countersign_types::snapshot::{CutReply, CutRequest};
use countersign_types::{Failure, ProcessId};

use crate::cluster::{Cluster, FIRST, bytes, found};
use crate::cuts::{GONE, ask, get_then, hold, hold_only};

fn two_ranges() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.split("m");
    ["a", "z"].into_iter().for_each(|key| cluster.set(key, "old"));
    cluster.settle();
    assert_eq!(cluster.ask(1, get("a")), found("old"));
    cluster
}

fn get(key: &str) -> Command {
    Command::One(Op::Get { key: bytes(key) })
}

/// What the read gives after the moment of a snapshot that holds a write which its leader has yet to sync.
fn read_after_the_moment(read: Command) -> Result<Reply, Failure> {
    let mut cluster = two_ranges();
    let [leader, ..] = cluster.voters();
    let last = cluster.copy(leader, FIRST).unwrap().last;
    cluster.slow_logs.insert(leader);
    cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("new") });
    cluster.run_until("it was logged", |it| it.copy(leader, FIRST).unwrap().last > last);
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);

    cluster.submit_command(1, read);
    let early = (0..5).find_map(|_| {
        cluster.run(20);
        cluster.poll_result(1)
    });
    cluster.slow_logs.clear();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    assert_eq!(get_then(&mut cluster, &resumes, "a"), found("new"));
    early.unwrap_or_else(|| cluster.await_result(1))
}

#[test]
fn a_read_after_the_moment_has_a_slow_write_that_the_snapshot_holds() {
    assert_eq!(read_after_the_moment(get("a")), found("new"));
}

#[test]
fn so_has_a_read_across_tags() {
    let read = Command::Atomic {
        watches: Vec::new(),
        ops: ["a", "z"].map(|key| Op::Get { key: bytes(key) }).into(),
    };
    let values = ["new", "old"].map(|value| Value::Bytes(bytes(value)));
    assert_eq!(read_after_the_moment(read), Ok(Reply::Each(values.into())));
}

/// Whether a read of the first range is logged.
fn logs_a_read(cluster: &mut Cluster) -> bool {
    let last = |it: &Cluster| it.copy(it.voters()[0], FIRST).unwrap().last;
    let before = last(cluster);
    assert_eq!(cluster.ask(1, get("a")), found("old"));
    last(cluster) > before
}

/// To its followers and routers, a leader that lies about its hold looks like one that had none.
#[test]
fn followers_back_no_read_until_they_know_what_the_snapshot_holds() {
    let mut cluster = two_ranges();
    let [_, followers @ ..] = cluster.voters();
    let resumes = hold_only(&mut cluster, &followers);
    assert!(logs_a_read(&mut cluster));
    ask(&mut cluster, &resumes);
    cluster.run(3_000);
    assert!(logs_a_read(&mut cluster));
    ask(&mut cluster, &followers.map(|node| (node, CutRequest::Forget)));
    assert!(!logs_a_read(&mut cluster));
}

#[test]
fn only_the_first_read_after_the_moment_is_logged() {
    let mut cluster = two_ranges();
    let resumes = hold(&mut cluster);
    ask(&mut cluster, &resumes);
    assert_eq!([(); 2].map(|()| logs_a_read(&mut cluster)), [true, false]);
}

#[test]
fn nodes_give_up_on_a_driver_that_does_not_resume() {
    let mut cluster = two_ranges();
    let resumes = hold(&mut cluster);
    cluster.run(2_000);
    assert!(!logs_a_read(&mut cluster));
    let lapsed = |&(node, _): &(ProcessId, _)| (node, CutReply::Lapsed);
    assert_eq!(ask(&mut cluster, &resumes), Vec::from_iter(resumes.iter().map(lapsed)));
    assert_eq!(get_then(&mut cluster, &resumes, "a"), GONE);
}

#[test]
fn a_busy_node_logs_only_some_of_the_reads_in_a_pause_and_answers_the_others_after_it() {
    for is_resumed in [true, false] {
        let mut cluster = two_ranges();
        let last = |it: &Cluster| it.copy(it.voters()[0], FIRST).unwrap().last.index;
        let (before, mut ends) = (last(&cluster), hold(&mut cluster));
        (0..300).for_each(|key| cluster.submit_command(1, get(&format!("b{key}"))));
        cluster.run(60);
        assert!(last(&cluster) - before < 100);

        ends.iter_mut().filter(|_| !is_resumed).for_each(|(_, request)| *request = CutRequest::Forget);
        ask(&mut cluster, &ends);
        let results = Vec::from_iter(std::iter::from_fn(|| cluster.poll_result(1)));
        assert_eq!(results, vec![Ok(Reply::One(Value::Nil)); 300]);
    }
}
