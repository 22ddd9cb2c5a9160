//! When `can-stop` says that a node can be spared, it can, at that very moment.

use std::time::{Duration, Instant};

use countersign_testkit::{Cluster, Load, LoadSpec, Reply, Spec, ran_since, spread_key};
use serde_json::Value;

const RANGES: usize = 3;
const VALUE_BYTES: usize = 16 << 10;

fn fill(cluster: &Cluster, mebibytes: usize) {
    let (mut client, mut value) = (cluster.client(), vec![0; VALUE_BYTES]);
    for number in 0..(mebibytes << 20) / VALUE_BYTES {
        rand::fill(&mut value[..]);
        let key = spread_key(number % RANGES, RANGES, &number.to_string());
        assert_eq!(client.insist(&[b"SET", key.as_bytes(), &value]), Reply::ok());
    }
}

/// Stops the node as soon as that is called safe. Every range must then answer within 2 s, and fail no command.
fn spare(cluster: &Cluster, node: &str, stop: impl FnOnce()) {
    let mut client = cluster.client();
    cluster.ask::<Value>(&["can-stop", node, "--within", "2m"]).unwrap();
    stop();
    let stopped = Instant::now();
    for range in 0..RANGES {
        let key = spread_key(range, RANGES, "probe");
        assert_eq!(client.call(&["GET", &key]).unwrap(), Reply::Nil);
        assert_eq!(client.call(&["SET", &key, "1"]).unwrap(), Reply::ok());
        assert_eq!(client.call(&["ONCE", "probe", "ADJUST", &key, "1"]).unwrap(), Reply::Integer(2));
    }
    let took = ran_since(stopped);
    assert!(took < Duration::from_secs(2), "the ranges served after {took:?}");
}

#[test]
fn a_node_is_stopped_the_moment_that_a_repair_allows() {
    let dead_after = Duration::from_secs(5);
    let arguments = vec!["--range-bytes=256MiB".into()];
    let cluster =
        Cluster::start(Spec { nodes: 4, racks: 4, ranges: RANGES, dead_after, arguments, ..Spec::default() });
    fill(&cluster, 450);
    let load = Load::start(&cluster, LoadSpec::default());
    let place = cluster.locate(&spread_key(0, RANGES, "probe"));
    let leader = place.leader.unwrap();
    let followers: Vec<_> = place.voters.into_iter().filter(|voter| *voter != leader).collect();
    cluster.kill(&followers[..1]);
    spare(&cluster, &followers[1], || cluster.terminate(&followers[1..]));
    load.finish();
}

#[test]
fn a_node_is_killed_the_moment_that_one_which_was_paused_can_stand_in() {
    let (dead_after, arguments) = (Duration::from_secs(60), vec!["--memory=128MiB".into()]);
    let cluster =
        Cluster::start(Spec { nodes: 3, racks: 3, ranges: RANGES, dead_after, arguments, ..Spec::default() });
    cluster.pause(&["n3"]);
    fill(&cluster, 300);
    cluster.resume(&["n3"]);
    spare(&cluster, "n1", || cluster.kill(&["n1"]));
}
