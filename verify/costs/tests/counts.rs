//! Holds what the hot path has gained. A count is for a router and three nodes together.

use countersign_costs::{Cluster, Traffic, Workload};

const COMMANDS: usize = 16_000;

fn allocations(cluster: &mut Cluster, workload: Workload) -> f64 {
    let mut traffic = Traffic::new(64);
    cluster.serve(&traffic.pipelines(workload, COMMANDS));
    let pipelines = traffic.pipelines(workload, COMMANDS);
    allocation_counter::measure(|| cluster.serve(&pipelines)).count_total as f64 / COMMANDS as f64
}

#[test]
fn a_read_and_a_write_allocate_little() {
    let cluster = &mut Cluster::new(1_200);
    let (read, write) = (allocations(cluster, Workload::Reads), allocations(cluster, Workload::Writes));
    println!("allocations: {read:.2} for a read, {write:.2} for a write");
    assert!(read < 3.0 && write < 30.0);
}
