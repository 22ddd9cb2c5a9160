//! What a node tells the log just after a restart.

use countersign_types::Message;
use countersign_types::report::Kind;

use crate::cluster::{Cluster, FIRST};

#[test]
fn a_node_that_restarts_on_an_older_map_is_not_taken_to_replay_its_statements() {
    for pause_ms in [1_000, 2_000, 4_000, 8_000, 16_000] {
        let mut cluster = Cluster::new(3, 1);
        // The nodes save a map in which the order is still open.
        cluster.lost_receipts = Some(FIRST);
        let child = cluster.split("m");
        cluster.run(pause_ms);
        cluster.heal();
        cluster.run_until("the map has the child", |it| it.map().version(child).is_some());
        let voters = cluster.voters();
        cluster.lose(move |sent| voters.contains(&sent.to) && matches!(sent.message, Message::Chain(_)));
        voters.into_iter().for_each(|node| cluster.restart(node));
        cluster.run(1_000);
        cluster.heal();
        cluster.run(10_000);
        assert!(!cluster.reported.contains(&Kind::LateStatement), "after {pause_ms} ms");
    }
}
