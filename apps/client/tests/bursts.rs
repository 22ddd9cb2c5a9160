//! More calls at once than the nodes can take.

use countersign_client::{Client, Options, Writer};
use countersign_testkit::{Cluster, PATIENCE, Spec};

#[test]
fn a_burst_is_slowed_and_not_refused_and_each_call_applies_once() {
    const CALLS: usize = 600;
    let cluster = Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, ..Spec::default() });
    let (charter, key) = cluster.credentials(&cluster.with_role("router")[0]);
    let options = Options::new(charter, key, cluster.scratch().join("client"));
    let client = Client::connect(Options { patience: 10 * PATIENCE, ..options }).unwrap();
    client.set("count", "0").wait().unwrap();

    // They are more than a router holds for one node.
    let value = vec![7; 256 << 10];
    let calls: Vec<_> = (0..CALLS)
        .map(|at| (client.set(format!("k{}", at % 4), &value), client.increment("count", 1)))
        .collect();
    for (set, increment) in calls {
        assert_eq!((set.wait(), increment.wait().map(drop)), (Ok(()), Ok(())));
    }
    assert_eq!(client.increment("count", 0).wait(), Ok(CALLS as i64));
}
