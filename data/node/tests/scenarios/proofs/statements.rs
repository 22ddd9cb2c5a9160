//! What a node tells the log just after a restart.

use countersign_types::Message;
use countersign_types::report::Kind;

use crate::cluster::Cluster;

#[test]
fn a_node_that_restarts_on_an_older_map_is_not_taken_to_replay_its_statements() {
    for pause_ms in [0, 100, 500] {
        let mut cluster = Cluster::new(3, 1);
        let child = cluster.split("m");
        cluster.run_until("the map has the child", |it| it.map().version(child).is_some());
        cluster.run(pause_ms);
        let voters = cluster.voters();
        cluster.lose(move |sent| voters.contains(&sent.to) && matches!(sent.message, Message::Chain(_)));
        voters.into_iter().for_each(|node| cluster.restart(node));
        cluster.run(1_000);
        cluster.heal();
        cluster.run(10_000);
        assert!(!cluster.reported.contains(&Kind::LateStatement), "after {pause_ms} ms");
    }
}
