//! The time from a fault until each range has acknowledged a write that was sent after it.

use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{LoadSpec, Spec};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "kill,pause", value_delimiter = ',')]
    faults: Vec<Fault>,
    /// For each fault
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// In six racks, of which one fails at a time
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// Put the racks in three sites with this round trip between them, and fail a whole site at a time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "while_recovering")]
    sites_apart: Option<Duration>,
    #[arg(long, default_value_t = 600)]
    ranges: usize,
    /// Load only four keys, so that nearly all ranges are idle
    #[arg(long)]
    idle: bool,
    /// Have another rack restart just after the fault. Its copies then wait for --dead-after to pass
    #[arg(long)]
    while_recovering: bool,
    /// With the default, no death is certified, and every run starts from the same placement
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    dead_after: Duration,
}

pub fn run(args: &Args) {
    let dead_after = args.dead_after;
    let mut spec = Spec { nodes: args.nodes, ranges: args.ranges, routers: 2, dead_after, ..Spec::default() };
    spec.arguments.extend(args.sites_apart.map(|_| "--sites=3".to_owned()));
    let keys = if args.idle { 4 } else { 20_000 };
    let mut rig = Rig::start(spec, LoadSpec { keys, clients: 16, pipeline: 16, ..LoadSpec::default() }, 0);
    args.sites_apart.into_iter().for_each(|round_trip| rig.set_sites_apart(round_trip));
    let mut lines = Vec::new();
    for &fault in &args.faults {
        let mut times_ms: Vec<_> =
            (0..args.runs as usize).map(|run| measure(&mut rig, args, fault, run)).collect();
        times_ms.sort_unstable();
        let (median, worst) = (times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1]);
        lines.push(format!("{fault:?}: median {median} ms, worst {worst} ms, of {times_ms:?}"));
    }
    rig.finish();
    println!("{}", lines.join("\n"));
}

fn measure(rig: &mut Rig, args: &Args, fault: Fault, run: usize) -> u128 {
    let rack = |number: usize| rig.cluster.rack(&format!("r{}", number % rig.cluster.spec().racks + 1));
    // The first site has the router through which ranges are tried.
    let site = args.sites_apart.map(|_| rig.cluster.site(&format!("s{}", 2 + run % 2)));
    let (victims, neighbours) = (site.unwrap_or_else(|| rack(run)), rack(run + 1));
    rig.cluster.wait_for_status("the victims lead ranges", |status| {
        status
            .nodes
            .iter()
            .filter(|node| victims.contains(&node.name))
            .all(|node| node.leaders * 5 > node.copies)
    });
    // The router is to believe in the present leaders, and the ranges are to be asleep again.
    rig.write_everywhere();
    rig.wait_until_healthy();
    let began = Instant::now();
    rig.inject(fault, &victims);
    if args.while_recovering {
        rig.inject(Fault::Kill, &neighbours);
        rig.heal(Fault::Kill, &neighbours);
    }
    rig.write_everywhere();
    let elapsed = began.elapsed();
    rig.heal(fault, &victims);
    rig.wait_until_healthy();
    elapsed.as_millis()
}
