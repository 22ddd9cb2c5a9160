//! Ranges that serve, but stay short of a copy.

use crate::cluster::Cluster;

/// Comparisons look up only the keys that they scan, and no scan reads a table's dense copy of small rows.
#[test]
#[should_panic(expected = "it never happened that the copy was blamed")]
fn known_issue_a_key_that_only_lookups_find_gets_its_copy_repaired() {
    use countersign_types::command::{Op, Reply, Value};
    use countersign_types::report::Kind;

    let mut cluster = Cluster::new(3, 1);
    cluster.disk(cluster.voters()[0]).misread("invented".into(), Some("1".into()));
    cluster.submit(0, Op::Get { key: "invented".into() });
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Nil)));
    cluster.run_until("the copy was blamed", |it| it.reported.contains(&Kind::CopyDiverged));
}
