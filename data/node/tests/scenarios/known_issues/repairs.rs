//! Ranges that serve, but stay short of a copy.

use countersign_types::disk::Space;
use countersign_types::dispute::MAX_DISPUTES;

use crate::cluster::{Cluster, FIRST, bytes};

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

#[test]
#[should_panic(expected = "the voter got its image")]
fn known_issue_a_voter_gets_its_image_from_holders_that_differ_in_more_rows_than_can_be_disputed() {
    for count in [MAX_DISPUTES, MAX_DISPUTES + 1] {
        let mut cluster = Cluster::new(3, 1);
        let [_, altered, behind] = cluster.voters();
        cluster.lose(move |sent| sent.touches(behind));
        cluster.outrun_the_logs("a");
        for key in 0..count {
            cluster.node_mut(altered).store_mut().put(
                Space::Data,
                bytes(&format!("k{key}")),
                Some(bytes("?")),
            );
        }
        cluster.heal();
        let what = if count > MAX_DISPUTES { "the voter got its image" } else { "fewer rows were disputed" };
        cluster
            .run_until(what, |it| it.copy(behind, FIRST).is_some_and(|it| it.consistent && it.imaged_at > 0));
    }
}
