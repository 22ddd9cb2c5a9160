//! Reads of rows that are being written, and of ranges that have lost a voter.

use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::wire::client::{ClientMessage, Outcome, Request, Wanted};
use countersign_types::wire::health::{HealthMessage, Listing};
use countersign_types::{Message, ProcessId, RangeId, Span};

use crate::cluster::{Cluster, Sent, bytes, found};

const KEYS: [&str; 4] = ["{t}a", "{t}b", "{t}c", "{t}d"];

fn is_between_nodes(sent: &Sent) -> bool {
    matches!(sent.message, Message::Replica(_))
}

fn asks_follower_again(sent: &Sent) -> bool {
    let Message::Client(ClientMessage::Requests { requests, .. }) = &sent.message else { return false };
    requests.iter().any(|it| it.wanted == Wanted::Opinion && it.after > 0)
}

/// Reads the keys one by one, together, in a transaction, and as a listing in each direction, and returns the replies that
/// these values would give. An empty value stands for none. Each read's tag is its place among those.
fn begin_reads(cluster: &mut Cluster, values: [&str; 4]) -> Vec<Reply> {
    let values = values.map(|value| (!value.is_empty()).then(|| bytes(value)));
    let mut replies = Vec::new();
    let mut read = |command, reply| {
        cluster.submit_tagged(0, replies.len() as u64, command);
        cluster.deliver_all();
        replies.push(reply);
    };
    for (key, value) in KEYS.into_iter().zip(&values) {
        read(Command::One(Op::Get { key: bytes(key) }), Reply::One(value.clone().into()));
    }
    read(
        Command::One(Op::GetMany { keys: KEYS.map(bytes).into() }),
        Reply::One(Value::List(values.to_vec())),
    );
    let ops = vec![Op::GetMany { keys: vec![bytes(KEYS[0])] }, Op::Get { key: bytes(KEYS[1]) }];
    let each = vec![Value::List(values[..1].to_vec()), values[1].clone().into()];
    read(Command::Atomic { watches: Vec::new(), ops }, Reply::Each(each));
    let pairs = KEYS.into_iter().zip(values).filter_map(|(key, value)| Some((bytes(key), value?)));
    for (reverse, pairs) in [(false, pairs.clone().collect()), (true, pairs.rev().collect())] {
        let span = Span { start: bytes("{t}"), end: Some(bytes("{t}z")) };
        read(Command::Page { span, reverse, limit: 9, values: true }, Reply::Page { pairs, rest: None });
    }
    replies
}

/// Checks the reads that have been answered, and returns how many those are.
#[track_caller]
fn count_right(cluster: &mut Cluster, replies: &[Reply]) -> usize {
    let results = Vec::from_iter(std::iter::from_fn(|| cluster.router(0).poll_done()));
    for (tag, result) in &results {
        assert_eq!(result.as_ref(), Ok(&replies[*tag as usize]));
    }
    results.len()
}

#[test]
fn a_read_waits_for_the_write_under_way_to_its_keys_but_not_for_those_that_follow() {
    let mut cluster = Cluster::new(3, 1);
    cluster.set("{t}b", "0");
    cluster.set("{t}c", "0");
    cluster.run(1_000);
    let replies = begin_reads(&mut cluster, ["", "0", "0", ""]);
    assert_eq!(count_right(&mut cluster, &replies), replies.len());
    assert_eq!(cluster.router(0).counters().reads_asked_again, 0);

    let set = |pairs: &[(&str, &str)]| Write::SetMany {
        pairs: pairs.iter().map(|(key, value)| (bytes(key), bytes(value))).collect(),
    };
    let leader = cluster.voters()[0];
    cluster.wake(1);
    cluster.lose(move |sent| (is_between_nodes(sent) && sent.to == leader) || asks_follower_again(sent));
    let write = |cluster: &mut Cluster, write: Write| {
        cluster.submit(1, write.into());
        cluster.deliver_all();
        std::mem::take(&mut cluster.lost)
    };
    let mut acknowledgments = write(&mut cluster, set(&[("{t}a", "1"), ("{t}b", "1")]));
    let first = cluster.copy(leader, RangeId(0)).unwrap().last.index;
    // The values after one write, how many of the reads do not depend on that, and the next write.
    for (values, untouched, next) in [
        (["1", "1", "0", ""], 2, Write::Delete { keys: vec![bytes("{t}c"), bytes("{t}a")] }),
        (["", "1", "", ""], 2, set(&[("{t}b", "3"), ("{t}d", "3")])),
        (["", "3", "", "3"], 2, set(&KEYS.map(|key| (key, "4")))),
    ] {
        let replies = begin_reads(&mut cluster, values);
        assert_eq!(count_right(&mut cluster, &replies), untouched);
        let questions = std::mem::take(&mut cluster.lost);
        let later = write(&mut cluster, next);
        cluster.deliver_again(&questions);
        cluster.deliver_all();
        assert_eq!(count_right(&mut cluster, &replies), 0);
        cluster.deliver_again(&std::mem::replace(&mut acknowledgments, later));
        cluster.deliver_all();
        assert_eq!(count_right(&mut cluster, &replies), replies.len() - untouched);
    }
    assert_eq!(cluster.copy(leader, RangeId(0)).unwrap().last.index, first + 3);
    let counters = cluster.router(0).counters();
    assert_eq!((counters.reads_asked_again, counters.reads_through_log), (18, 0));
}

#[test]
fn reads_need_no_log_once_two_copies_go_on_without_the_third_nor_when_it_returns() {
    for lost in 0..3 {
        let mut cluster = Cluster::new(3, 1);
        let node = cluster.voters()[lost];
        cluster.write("k");
        cluster.crash(node);
        let began_ms = cluster.now_ms();
        cluster.assert_holds("k");
        assert!(cluster.now_ms() - began_ms < 1_000);
        cluster.run(500);
        let logged = cluster.router(0).counters().reads_through_log;
        for round in 0..60 {
            (round == 20).then(|| cluster.start(node));
            cluster.assert_holds("k");
            cluster.run(20);
        }
        assert!(cluster.router(0).counters().reads_through_log <= logged + 3);
    }
}

#[test]
fn a_router_that_cannot_reach_the_third_copy_still_reads() {
    let mut cluster = Cluster::new(3, 1);
    let third = cluster.voters()[2];
    cluster.write("k");
    cluster.lose(move |sent| {
        sent.from.id == third && matches!(sent.message, Message::Health(HealthMessage::Lease { .. }))
    });
    cluster.submit(0, Op::Get { key: bytes("k") });
    assert_eq!(cluster.await_result(0), found("k"));
    assert_eq!(cluster.router(0).counters().reads_through_log, 1);
}

/// Without that copy's lease, only the log shows that it has not gone on alone.
#[test]
#[should_panic(expected = "reads need no log")]
fn known_issue_a_router_that_cannot_reach_the_third_copy_soon_reads_without_the_log() {
    let mut cluster = Cluster::new(3, 1);
    let (third, router) = (cluster.voters()[2], crate::transactions::first_router(&cluster));
    cluster.write("k");
    cluster.lose(move |sent| sent.touches(third) && sent.touches(router));
    cluster.run(5_000);
    let logged = cluster.router(0).counters().reads_through_log;
    cluster.assert_holds("k");
    assert_eq!(cluster.router(0).counters().reads_through_log, logged, "reads need no log");
}

/// Reads the key, and returns what `node` sends the router meanwhile, which the router never gets.
fn overhear(
    cluster: &mut Cluster,
    node: ProcessId,
    is_lost: impl Fn(&Sent) -> bool + 'static,
) -> Vec<Message> {
    let router = cluster.with_role(countersign_types::Role::Router)[0];
    let is_overheard = move |sent: &Sent| (sent.from.id, sent.to) == (node, router);
    cluster.lose(move |sent| is_overheard(sent) || is_lost(sent));
    cluster.lost.clear();
    cluster.submit(0, Op::Get { key: bytes("k") });
    cluster.deliver_all();
    cluster.lost.drain(..).filter(is_overheard).map(|sent| sent.message).collect()
}

#[test]
fn a_follower_owes_a_write_that_has_not_passed_and_does_not_show_it() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, second, third] = cluster.voters();
    cluster.write("k");
    let is_lost = move |sent: &Sent| is_between_nodes(sent) && sent.from.id == third;
    cluster.lose(is_lost);
    cluster.wake(1);
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("new") });
    cluster.deliver_all();
    let index = cluster.copy(leader, RangeId(0)).unwrap().last.index;
    let outcomes = overhear(&mut cluster, second, is_lost).into_iter().flat_map(|message| match message {
        Message::Client(ClientMessage::Responses { responses, .. }) => responses.iter().collect(),
        _ => Vec::new(),
    });
    let [Outcome::Opinion(versions)] = &Vec::from_iter(outcomes.map(|it| it.outcome))[..] else { panic!() };
    assert!(
        matches!(versions[..], [(_, basis)] if (basis.index, basis.owes) == (index - 1, index)),
        "{versions:?}"
    );
}

#[test]
fn a_node_lists_a_peer_in_its_leases_until_it_has_been_told_what_passed_without_it() {
    let mut cluster = Cluster::new(3, 1);
    let [_, second, third] = cluster.voters();
    let listing = |cluster: &mut Cluster, is_withheld: bool| {
        let is_lost = move |sent: &Sent| is_withheld && is_between_nodes(sent) && sent.to == second;
        cluster.lose(is_lost);
        cluster.run(500);
        overhear(cluster, third, is_lost).into_iter().find_map(|message| match message {
            Message::Health(HealthMessage::Lease { lease, .. }) => {
                lease.listed.iter().find(|it| it.0 == second).map(|it| it.1)
            }
            _ => None,
        })
    };
    cluster.paused.insert(second);
    cluster.write("k");
    assert_eq!(listing(&mut cluster, true), Some(Listing::Behind));
    cluster.paused.clear();
    assert_eq!(listing(&mut cluster, true), Some(Listing::Unsettled));
    assert_eq!(listing(&mut cluster, false), Some(Listing::Told));
}

/// As after a pause, when all that was sent meanwhile comes in one turn.
#[test]
fn a_read_that_waits_for_a_later_turn_is_not_looked_up_in_this_one() {
    const READS: usize = 2_000;
    // The larger value makes a read too long for the short path.
    for value_bytes in [1, 70 << 10] {
        let mut cluster = Cluster::new(3, 1);
        let leader = cluster.voters()[0];
        cluster.slow_checkpoints.insert(leader);
        KEYS.into_iter().for_each(|key| cluster.set(key, &"v".repeat(value_bytes)));
        cluster.lose(move |sent| sent.touches(leader) && matches!(sent.message, Message::Client(_)));
        cluster.submit(0, Op::GetMany { keys: KEYS.map(bytes).into() });
        let mut sent = cluster.lost.pop().unwrap();
        let Message::Client(ClientMessage::Requests { requests, .. }) = &mut sent.message else { panic!() };
        let request = requests.iter().next().unwrap();
        *requests = (0..READS as u64).map(|number| Request { number, ..request.clone() }).collect();
        let rows = cluster.rows_touched_by(sent);
        assert!((1..READS * KEYS.len()).contains(&rows), "{rows} rows");
    }
}
