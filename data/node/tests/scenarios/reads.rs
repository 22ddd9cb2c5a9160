//! Reads of rows that are being written.

use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::{Message, RangeId, Span};

use crate::cluster::{Cluster, Sent, bytes};

const KEYS: [&str; 4] = ["{t}a", "{t}b", "{t}c", "{t}d"];

fn is_between_nodes(sent: &Sent) -> bool {
    matches!(sent.message, Message::Replica(_))
}

/// Reads the keys one by one, together, in a transaction, and as a listing in each direction. An empty value stands for none.
#[track_caller]
fn assert_reads(cluster: &mut Cluster, values: [&str; 4]) {
    let values = values.map(|value| (!value.is_empty()).then(|| bytes(value)));
    let mut assert = |command, reply| {
        cluster.submit_command(0, command);
        cluster.deliver_all();
        assert_eq!(cluster.poll_result(0), Some(Ok(reply)));
    };
    for (key, value) in KEYS.into_iter().zip(&values) {
        assert(Command::One(Op::Get { key: bytes(key) }), Reply::One(value.clone().into()));
    }
    assert(
        Command::One(Op::GetMany { keys: KEYS.map(bytes).into() }),
        Reply::One(Value::List(values.to_vec())),
    );
    let ops = vec![Op::GetMany { keys: vec![bytes(KEYS[0])] }, Op::Get { key: bytes(KEYS[1]) }];
    let each = vec![Value::List(values[..1].to_vec()), values[1].clone().into()];
    assert(Command::Atomic { watches: Vec::new(), ops }, Reply::Each(each));
    let pairs = KEYS.into_iter().zip(values).filter_map(|(key, value)| Some((bytes(key), value?)));
    for (reverse, pairs) in [(false, pairs.clone().collect()), (true, pairs.rev().collect())] {
        let span = Span { start: bytes("{t}"), end: Some(bytes("{t}z")) };
        assert(Command::Page { span, reverse, limit: 9, values: true }, Reply::Page { pairs, rest: None });
    }
}

#[test]
fn a_follower_vouches_for_whichever_of_the_writes_under_way_its_leader_has_applied() {
    let mut cluster = Cluster::new(3, 1);
    cluster.set("{t}b", "0");
    cluster.set("{t}c", "0");
    cluster.run(1_000);
    assert_reads(&mut cluster, ["", "0", "0", ""]);

    let set = |pairs: &[(&str, &str)]| Write::SetMany {
        pairs: pairs.iter().map(|(key, value)| (bytes(key), bytes(value))).collect(),
    };
    let steps = [
        (set(&[("{t}a", "1"), ("{t}b", "1")]), ["1", "1", "0", ""]),
        (Write::Delete { keys: vec![bytes("{t}c"), bytes("{t}a")] }, ["", "1", "", ""]),
        (set(&[("{t}b", "3"), ("{t}d", "3")]), ["", "3", "", "3"]),
    ];
    let leader = cluster.voters()[0];
    cluster.lose(move |sent| is_between_nodes(sent) && sent.to == leader);
    let acknowledged = steps.map(|(write, values)| {
        cluster.submit(1, write.into());
        cluster.deliver_all();
        (std::mem::take(&mut cluster.lost), values)
    });
    let last = cluster.copy(leader, RangeId(0)).unwrap().last;
    assert_reads(&mut cluster, ["", "0", "0", ""]);

    // The followers never hear what is committed.
    cluster.lose(move |sent| is_between_nodes(sent) && sent.from.id == leader);
    for (acknowledgments, values) in acknowledged {
        cluster.deliver_again(&acknowledgments);
        cluster.deliver_all();
        assert_reads(&mut cluster, values);
    }
    assert_eq!(cluster.copy(leader, RangeId(0)).unwrap().last, last);
    let counters = cluster.router(0).counters();
    assert_eq!((counters.reads_asked_again, counters.reads_through_log), (0, 0));
}
