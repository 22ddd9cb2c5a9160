//! A restore's batches, which copies check with one listing and store in one piece.

use countersign_types::command::{Command, Fault, Item, Op, Reply, Value};

use crate::cluster::{Cluster, bytes, found};

fn key(number: usize) -> String {
    format!("k{number:04}")
}

fn import(numbers: std::ops::Range<usize>) -> Command {
    let item = |number| Item { key: bytes(&key(number)), id: None, value: Some(bytes("restored")) };
    Command::Import { items: numbers.map(item).collect() }
}

#[test]
fn an_import_stops_at_a_live_key_whether_or_not_its_write_is_applied() {
    let mut cluster = Cluster::new(3, 1);
    cluster.set(&key(300), "live");
    cluster.settle();
    cluster.submit(0, Op::Set { key: bytes(&key(700)), value: bytes("live") });
    [0..900, 301..900, 700..900].into_iter().for_each(|numbers| cluster.submit_command(0, import(numbers)));
    let replies = [(); 4].map(|()| cluster.await_result(0));
    for value in [Value::Ok, Value::Integer(300), Value::Integer(399), Value::Fault(Fault::Present)] {
        assert!(replies.contains(&Ok(Reply::One(value))), "{replies:?}");
    }
    for (number, value) in [(0, "restored"), (300, "live"), (699, "restored"), (700, "live")] {
        cluster.submit(0, Op::Get { key: bytes(&key(number)) });
        assert_eq!(cluster.await_result(0), found(value));
    }
    cluster.settle();
    assert!(cluster.reported.is_empty(), "{:?}", cluster.reported);
}
