//! What the map and the rules cost one thread, from genesis through the loss of a rack.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_coordinator::{Outlook, Planner};
use countersign_rules::{Entry, Map};
use countersign_testbed::Testbed;
use countersign_types::command::Route;
use countersign_types::{ProcessId, codec};

use crate::Size;

const LOOKUPS: usize = 1_000_000;
const EMPTY_BLOCKS: usize = 100;

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn print(what: &str, time: Duration, count: usize) {
    let each =
        if count > 1 { format!(" ({:.2?} each of {count})", time / count as u32) } else { String::new() };
    println!("| {what} | {time:.1?}{each} |");
}

fn report<T>(what: &str, count: usize, work: impl FnOnce() -> T) -> T {
    let mut time = Duration::ZERO;
    let result = timed(&mut time, work);
    print(what, time, count);
    result
}

fn resident_bytes() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status").context("measuring memory needs Linux")?;
    let line =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("the kernel gave no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse::<f64>()? * 1024.0)
}

pub fn run(size: Size) -> Result<()> {
    println!("| {} nodes, {} ranges | |\n|---|---|", size.nodes, size.ranges);
    let genesis = size.genesis();
    let before = resident_bytes()?;
    let mut log = report("Genesis", 1, || Testbed::from_genesis(&genesis));
    println!("| Memory for the map | {:.1} MB |", (resident_bytes()? - before) / 1e6);

    let snapshot = report("Encode a snapshot", 1, || codec::encode(&log.map));
    println!("| Snapshot | {:.1} MB |", snapshot.len() as f64 / 1e6);
    let digest = report("Decode and hash it", 1, || codec::decode::<Map>(&snapshot))?.digest();
    ensure!(digest == log.map.digest(), "the snapshot has another digest");

    let keys: Vec<String> = (0..LOOKUPS).map(|i| format!("k{:09}x", i * 104_729 % size.ranges)).collect();
    report("Route scattered keys", LOOKUPS, || {
        keys.iter().for_each(|key| _ = black_box(log.map.route(Route::At(key.as_bytes()))));
    });
    report("Replay empty blocks", EMPTY_BLOCKS, || (0..EMPTY_BLOCKS).for_each(|_| drop(log.wait(0))));
    lose_rack(size, log)
}

fn lose_rack(size: Size, mut log: Testbed) -> Result<()> {
    let rack: Vec<ProcessId> = (0..size.nodes as u16).step_by(size.racks).map(ProcessId).collect();
    report("Replay a rack's deaths", 1, || log.kill(&rack));
    let degraded = log.map.degraded().len();
    let mut planner = Planner::default();
    report("Check every range for due work", size.ranges, || while !planner.backlog.refresh(&log.map) {});

    let (mut planning, mut replaying) = (Duration::ZERO, Duration::ZERO);
    while planner.backlog.due().len() > 0 {
        let commands = timed(&mut planning, || planner.plan(log.map.dry_run(), &Outlook::default()));
        let batch = Entry::Batch(log.batch_by(log.map.coordinator(), commands));
        let applied = timed(&mut replaying, || log.block(&[batch]))?;
        ensure!(!applied.orders.is_empty(), "repair is stuck: {:?}", applied.verdicts);
        planner.backlog.note(&applied.touched);
    }
    print("Plan the repairs", planning, degraded);
    print("Replay them", replaying, degraded);
    let receipts = log.receipts(log.map.orders().map(|order| log.done(order)));
    report("Replay their receipts", degraded, || log.block(&receipts))?;
    ensure!(log.map.degraded().len() == 0, "some ranges were not repaired");
    Ok(())
}
