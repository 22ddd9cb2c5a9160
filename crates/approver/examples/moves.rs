//! Measures how many moves a minute are planned, approved, certified, verified and closed by receipts, at 450
//! nodes and 180,000 ranges with one approver down.
//!
//! `cargo run --release -p countersign-approver --example moves`
//!
//! Operators drain ten racks at once. Three approvers with real files and syncs, the coordinator, one follower
//! that checks every warrant, and the signing of all nodes' receipts share a single thread, on the wall
//! clock. Messages are encoded and decoded, but cross no socket.

#[path = "../tests/log/harness.rs"]
mod harness;

use std::time::Instant;

use countersign_disk::DirFiles;
use countersign_rules::Entry;
use countersign_types::{Millis, Standing};
use harness::Cluster;

const NODES: usize = 450;
const RACKS: usize = 30;
const RANGES: usize = 180_000;
const DRAINED_RACKS: usize = 10;

fn main() {
    let mut cluster = Cluster::new(NODES, RACKS, RANGES, 0);
    cluster.max_delay_ms = 0;
    let folder = tempfile::tempdir().expect("a temporary folder");
    for id in cluster.approvers[1..].to_vec() {
        let files = DirFiles::open(&folder.path().join(id.0.to_string())).expect("an approver's folder");
        cluster.start_on(id, Box::new(files));
    }
    cluster.start(cluster.coordinators[0]);
    cluster.start(cluster.routers[0]);

    let clock = Instant::now();
    let run_until = |cluster: &mut Cluster, is_done: &dyn Fn(&Cluster) -> bool| {
        while !is_done(cluster) {
            cluster.advance_to(clock.elapsed().as_millis() as Millis);
        }
    };
    run_until(&mut cluster, &|cluster| cluster.map().height() > 0);

    let is_drained = |node: usize| node % RACKS < DRAINED_RACKS;
    let drained: Vec<_> = (0..NODES).filter(|&node| is_drained(node)).collect();
    let drain = cluster.keys.amendment(|charter| {
        drained.iter().for_each(|&node| charter.members[node].standing = Standing::Draining);
    });
    let (began, first_block) = (Instant::now(), cluster.map().height());
    cluster.submit(&Entry::Amendment(drain));
    let is_empty = |cluster: &Cluster, node: usize| {
        cluster.map().copies_on(countersign_types::ProcessId(node as u16)) == 0
    };
    run_until(&mut cluster, &|cluster| drained.iter().all(|&node| is_empty(cluster, node)));

    let (seconds, moves) = (began.elapsed().as_secs_f64(), cluster.map().moves_done());
    let (blocks, rate) = (cluster.map().height() - first_block, moves as f64 * 60.0 / seconds);
    println!("{moves} moves in {blocks} blocks and {seconds:.1} s: {rate:.0} a minute");
}
