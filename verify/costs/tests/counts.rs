//! Holds what the hot path has gained. A count is for a router and three nodes together.

use std::process::Command;

use countersign_costs::{Cluster, Traffic, Workload};

const COMMANDS: usize = 16_000;

/// What `count` finds for one read and for one write, in a cluster that is warm.
fn for_each_command(count: impl Fn(&mut dyn FnMut()) -> u64) -> [f64; 2] {
    let mut cluster = Cluster::new(1_200);
    [Workload::Reads, Workload::Writes].map(|workload| {
        let mut traffic = Traffic::new(64);
        cluster.serve(&traffic.pipelines(workload, COMMANDS));
        let pipelines = traffic.pipelines(workload, COMMANDS);
        count(&mut || cluster.serve(&pipelines)) as f64 / COMMANDS as f64
    })
}

#[test]
fn a_read_and_a_write_allocate_little() {
    let [read, write] = for_each_command(|serve| allocation_counter::measure(serve).count_total);
    println!("allocations: {read:.2} for a read, {write:.2} for a write");
    assert!(read < 0.3 && write < 9.0);
}

/// A pass that only measures a size counts too.
#[cfg(debug_assertions)]
#[test]
fn a_read_and_a_write_are_encoded_few_times() {
    use countersign_types::codec::ENCODES;

    let [read, write] = for_each_command(|serve| {
        ENCODES.set(0);
        serve();
        ENCODES.get()
    });
    println!("encodes: {read:.2} for a read, {write:.2} for a write");
    assert!(read < 4.5 && write < 26.0);
}

/// All that a run gives to `memcpy` and its like, the store's threads included.
fn copied_bytes(workload: &str, commands: usize) -> f64 {
    let run = Command::new("valgrind")
        .args([
            "--tool=dhat",
            "--mode=copy",
            "--dhat-out-file=/dev/null",
            env!("CARGO_BIN_EXE_countersign-costs"),
        ])
        .args([workload, "--commands", &commands.to_string()])
        .output()
        .expect("Valgrind is installed");
    let report = String::from_utf8_lossy(&run.stderr);
    let total = report.split_whitespace().skip_while(|word| *word != "Total:").nth(1);
    total.filter(|_| run.status.success()).and_then(|it| it.replace(',', "").parse().ok()).expect(&report)
}

#[test]
#[ignore = "needs Valgrind and an optimised build; .ci/costs runs it"]
fn a_read_and_a_write_copy_little() {
    let start = copied_bytes("reads", 64);
    // A run first warms up with a quarter as many again.
    let [read, write] =
        ["reads", "writes"].map(|it| (copied_bytes(it, 4 * COMMANDS) - start) / (5 * COMMANDS) as f64);
    println!("bytes copied: {read:.0} for a read, {write:.0} for a write");
    assert!(read < 6_000.0 && write < 24_000.0);
}
