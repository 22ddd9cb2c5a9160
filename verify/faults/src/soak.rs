//! Random faults, one rack's at a time, with other roles failing alongside.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use countersign_faults::{Fault, Rig};
use countersign_testkit::{Load, LoadSpec, Spec};
use rand::RngExt;
use rand::seq::IndexedRandom;

/// What can befall a process that holds no copies.
const OTHER_ROLES_FAULTS: [Fault; 5] =
    [Fault::Kill, Fault::Pause, Fault::Isolate, Fault::DateForward, Fault::DateBackward];

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Decides the faults. The processes' timing differs from run to run all the same
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    #[arg(long, default_value_t = 6)]
    racks: usize,
    /// The faults to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Each of 16 clients' rest between pipelines of 64 operations
    #[arg(long, default_value = "8ms", value_parser = humantime::parse_duration)]
    rest: Duration,
}

pub fn run(args: &Args) {
    // Small ranges split often, and slow copying keeps moves open.
    let limits = ["--range-bytes=400000", "--repair-bytes-per-s=8000000", "--delete-after=5s"];
    let arguments = limits.map(String::from).into();
    let spec = Spec { nodes: args.nodes, racks: args.racks, routers: 2, arguments, ..Spec::default() };
    let load = LoadSpec {
        keys: 200_000,
        clients: 16,
        pipeline: 64,
        rest: args.rest,
        write_share: 0.2,
        ..LoadSpec::default()
    };
    let mut rig = Rig::start(spec, load, args.seed);
    rig.pay_across_tags();
    rig.note(format_args!("seed {}, cluster in {}", args.seed, rig.cluster.dir().display()));
    // New keys, at about 40 kB a second, keep ranges splitting to the end.
    let rest = Duration::from_millis(25);
    let growth = LoadSpec {
        name: "growth",
        keys: 500_000,
        value_bytes: 1200,
        clients: 1,
        pipeline: 1,
        rest,
        write_share: 1.0,
        ..LoadSpec::default()
    };
    let growth = Load::start(&rig.cluster, growth);
    let faults = if args.faults.is_empty() { Fault::value_variants() } else { &args.faults };
    let (began, mut tally) = (Instant::now(), BTreeMap::<Fault, u32>::new());
    while began.elapsed() < args.duration {
        let fault = *faults.choose(&mut rig.random).expect("there are faults");
        let rack = rig.cluster.rack(&format!("r{}", rig.random.random_range(1..=args.racks)));
        let (fault, victims) = match rig.random.random_ratio(1, 30) {
            false if rig.can_inject(fault, &rack) => (fault, rack),
            _ => (Fault::Kill, rig.cluster.names(|_| true)),
        };
        if args.nodes > args.racks {
            rig.wait_until_spread();
        }
        *tally.entry(fault).or_default() += 1;
        round(&mut rig, fault, victims);
        let (counts, status) = (rig.load.counts(), rig.cluster.status());
        rig.note(format_args!(
            "{} s, {} operations checked, {} ranges, {} moves done, {} open, {counts:?}",
            began.elapsed().as_secs(),
            counts.reads + counts.writes,
            status.ranges,
            status.moves_done,
            status.moves_open
        ));
    }
    growth.finish();
    let findings = rig.finish();
    println!("faults: {tally:?}\n{findings:?}\npassed");
}

fn round(rig: &mut Rig, fault: Fault, victims: Vec<String>) {
    let mut faults = vec![(fault, victims)];
    // The first router stays, since progress is probed through it.
    let first_router = rig.cluster.with_role("router").remove(0);
    let others = rig.cluster.names(|member| member.role != "node" && member.name != first_router);
    let other = others.choose(&mut rig.random).cloned().expect("there are other roles");
    let everything_dies = faults[0].1.contains(&other);
    if rig.random.random_ratio(1, 3) && !everything_dies {
        faults.push((*OTHER_ROLES_FAULTS.choose(&mut rig.random).expect("there are faults"), vec![other]));
    }
    faults.iter().for_each(|(fault, victims)| rig.inject(*fault, victims));
    if !everything_dies {
        let injected = Instant::now();
        rig.write_everywhere();
        rig.note(format_args!("every range took a write after {} ms", injected.elapsed().as_millis()));
    }
    // About half of the faults last until a death has been certified and repair has begun.
    thread::sleep(rig.cluster.spec().dead_after.mul_f64(rig.random.random_range(0.0..2.0)));
    faults.iter().for_each(|(fault, victims)| rig.heal(*fault, victims));
    rig.wait_until_healthy();
}
