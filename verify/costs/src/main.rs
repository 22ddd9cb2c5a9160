//! Serves one workload, for a profiler to count. `scripts/costs` runs it under Valgrind.

use clap::Parser;
use countersign_costs::{Cluster, Pipeline, Traffic, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    workload: Workload,
    #[arg(long, default_value_t = 1_200)]
    ranges: u64,
    #[arg(long, default_value_t = 32_000)]
    commands: usize,
    /// The commands that arrive in one turn
    #[arg(long, default_value_t = 64)]
    depth: usize,
}

/// The profiler counts only within this.
#[inline(never)]
fn measured(cluster: &mut Cluster, pipelines: &[Pipeline]) {
    cluster.serve(pipelines);
}

fn main() {
    let Args { workload, ranges, commands, depth } = Args::parse();
    let (mut cluster, mut traffic) = (Cluster::new(ranges), Traffic::new(depth));
    if let Workload::Listings = workload {
        cluster.serve(&Traffic::records());
        cluster.rest();
    }
    cluster.serve(&traffic.pipelines(workload, commands / 4));
    let (bytes, logged) = (cluster.message_bytes(), cluster.reads_through_log());
    measured(&mut cluster, &traffic.pipelines(workload, commands));
    let (bytes, logged) = (cluster.message_bytes() - bytes, cluster.reads_through_log() - logged);
    println!(
        "{commands} commands, {} bytes of messages each, {logged} reads through the log",
        bytes / commands
    );
}
