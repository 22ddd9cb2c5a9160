//! Ages a store with overwrites, appends, purges and moves, out of the page cache, and then measures its
//! reads, its space and a large purge. Every answer is checked. Each figure is printed as `name value`.

mod driver;
mod ledger;
mod meter;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;

use driver::Driver;
use ledger::{ACCOUNT_RANGES, Ledger, ROW_BYTES, STREAMS};
use meter::Counters;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each period has overwrites and appends, and ends with a purge and a move.
const PERIODS_PER_TURNOVER: u64 = 10;
const READS_IN_FLIGHT: usize = 16;
const SPACE_TARGET: f64 = 1.25;
/// Compaction counts as finished when nothing has been written for this long.
const QUIET: Duration = Duration::from_secs(5);
const SETTLE_MAX: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Args {
    /// Where to make the store's temporary directory.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 1536)]
    memory_mib: usize,
    /// Live data, as a multiple of the memory.
    #[arg(long, default_value_t = 20)]
    times_memory: u64,
    /// How many times the live data is written again.
    #[arg(long, default_value_t = 1)]
    turnovers: u64,
    /// Values are JSON records, which compress, and not noise.
    #[arg(long)]
    text: bool,
    /// The large purge deletes each key, as `DEL` does, and not whole spans.
    #[arg(long)]
    by_key: bool,
    /// Operations a second in the mixed load, of which 80% are reads.
    #[arg(long, default_value_t = 3333.0)]
    rate: f64,
    /// How long reads are measured, and then the mixed load.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// How long the mixed load goes on after the large purge.
    #[arg(long, default_value_t = 120)]
    seconds_after_purge: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn report(name: &str, value: f64) {
    println!("{name} {value:.2}");
}

fn space(driver: &Driver, store: &Path) -> f64 {
    meter::disk_bytes(store) as f64 / (driver.ledger.rows() * ROW_BYTES) as f64
}

fn settle(driver: &mut Driver) -> Result<()> {
    driver.save()?;
    let began = Instant::now();
    loop {
        let before = meter::written_bytes()?;
        thread::sleep(QUIET);
        if meter::written_bytes()? - before < 1 << 20 || began.elapsed() >= SETTLE_MAX {
            return Ok(());
        }
    }
}

fn fill(driver: &mut Driver, store: &Path) -> Result<()> {
    let began = Counters::read(store)?;
    (0..ACCOUNT_RANGES).try_for_each(|range| driver.receive(range))?;
    report("copy_mb_per_s", driver.given_bytes as f64 / 1e6 / began.at.elapsed().as_secs_f64());
    (0..driver.ledger.accounts()).try_for_each(|_| driver.append())?;
    report("live_gb", (driver.ledger.rows() * ROW_BYTES) as f64 / 1e9);
    Ok(())
}

/// Writes flat out. What compaction does afterwards counts towards its cost.
fn age(driver: &mut Driver, store: &Path, turnovers: u64) -> Result<()> {
    settle(driver)?;
    let (began, given_before, accounts) =
        (Counters::read(store)?, driver.given_bytes, driver.ledger.accounts());
    let mut worst_space = 0_f64;
    for _ in 0..turnovers * PERIODS_PER_TURNOVER {
        (0..accounts / PERIODS_PER_TURNOVER)
            .try_for_each(|_| driver.overwrite().and_then(|()| driver.append()))?;
        driver.purge(accounts, false)?;
        driver.move_range()?;
        worst_space = worst_space.max(space(driver, store));
    }
    let writing = began.at.elapsed();
    settle(driver)?;
    let (ended, given_bytes) = (Counters::read(store)?, (driver.given_bytes - given_before) as f64);
    report("ageing_mb_per_s", given_bytes / 1e6 / writing.as_secs_f64());
    report("ageing_cpu_s_per_gb", (ended.cpu_s - began.cpu_s) / given_bytes * 1e9);
    report("write_amplification", (ended.written_bytes - began.written_bytes) as f64 / given_bytes);
    report("ageing_worst_space", worst_space);
    report("aged_space", space(driver, store));
    Ok(())
}

/// A closed loop. Returns how many reads were made.
fn read_for(driver: &mut Driver, time: Duration) -> Result<f64> {
    let (began, mut reads) = (Instant::now(), 0.0);
    while began.elapsed() < time || driver.reads_in_flight > 0 {
        while began.elapsed() < time && driver.reads_in_flight < READS_IN_FLIGHT {
            driver.spawn_read(Instant::now());
            reads += 1.0;
        }
        thread::park_timeout(Duration::from_millis(1));
        driver.turn()?;
    }
    Ok(reads)
}

fn cold_reads(driver: &mut Driver, store: &Path, time: Duration) -> Result<()> {
    read_for(driver, time / 2)?;
    let began = Counters::read(store)?;
    let reads = read_for(driver, time)?;
    let ended = Counters::read(store)?;
    report("cold_reads_per_s", reads / (ended.at - began.at).as_secs_f64());
    report("cold_read_cpu_us", (ended.cpu_s - began.cpu_s) * 1e6 / reads);
    report("read_calls_per_read", (ended.read_calls - began.read_calls) as f64 / reads);
    report("disk_reads_per_read", (ended.disk_reads - began.disk_reads) as f64 / reads);
    Ok(())
}

/// An open loop, for one second. Latency runs from when an operation was due.
fn mix(driver: &mut Driver, began: Instant, rate: f64) -> Result<()> {
    for number in 0..rate as u64 {
        let due = began + Duration::from_secs_f64(number as f64 / rate);
        while let Some(early) = due.checked_duration_since(Instant::now()) {
            thread::park_timeout(early);
            driver.turn()?;
        }
        match number % 10 {
            0 => driver.overwrite().and_then(|()| driver.note_done(due))?,
            5 => driver.append().and_then(|()| driver.note_done(due))?,
            _ => driver.spawn_read(due),
        }
    }
    Ok(())
}

/// Also says after how many seconds the space was first within its target.
fn mixed_load(driver: &mut Driver, store: &Path, name: &str, rate: f64, seconds: u64) -> Result<()> {
    driver.latencies_us.reset();
    let (began, mut reclaimed_s) = (Instant::now(), f64::INFINITY);
    for second in 0..seconds {
        if space(driver, store) <= SPACE_TARGET {
            reclaimed_s = reclaimed_s.min(second as f64);
        }
        mix(driver, began + Duration::from_secs(second), rate)?;
    }
    read_for(driver, Duration::ZERO)?;
    report(&format!("{name}_p99_ms"), driver.latencies_us.value_at_quantile(0.99) as f64 / 1e3);
    report(&format!("{name}_max_ms"), driver.latencies_us.max() as f64 / 1e3);
    report(&format!("{name}_space_met_after_s"), reclaimed_s);
    report(&format!("{name}_space"), space(driver, store));
    Ok(())
}

/// The mean over the streams.
fn listing(driver: &mut Driver, name: &str, from: impl Fn(&std::ops::Range<u64>) -> u64) -> Result<()> {
    let list = |stream| driver.list(stream, from(&driver.ledger.streams[stream]));
    let time: Duration = (0..STREAMS).map(list).sum::<Result<_>>()?;
    report(name, time.as_secs_f64() * 1e3 / STREAMS as f64);
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (dir, memory_bytes) = (tempfile::tempdir_in(&args.dir)?, args.memory_mib << 20);
    let ledger = Ledger::new(args.times_memory * memory_bytes as u64);
    let mut driver = Driver::new(dir.path(), memory_bytes, ledger, args.text, args.seed)?;
    let store = &dir.path().join("store");
    meter::keep_evicting(store.clone());

    fill(&mut driver, store)?;
    age(&mut driver, store, args.turnovers)?;
    cold_reads(&mut driver, store, Duration::from_secs(args.seconds))?;
    mixed_load(&mut driver, store, "mixed", args.rate, args.seconds)?;
    listing(&mut driver, "fresh_listing_ms", |live| live.start.midpoint(live.end))?;

    // Four fifths of the records are 40% of the data.
    let began = Instant::now();
    driver.purge(driver.ledger.accounts() / 5, args.by_key)?;
    driver.save()?;
    report("purge_s", began.elapsed().as_secs_f64());
    listing(&mut driver, "first_purged_listing_ms", |_| 0)?;
    listing(&mut driver, "second_purged_listing_ms", |_| 0)?;
    mixed_load(&mut driver, store, "purged", args.rate, args.seconds_after_purge)?;
    listing(&mut driver, "last_purged_listing_ms", |_| 0)?;

    // The ledger takes a byte for each account.
    report("peak_memory_mib", ((meter::peak_memory_bytes()? - driver.ledger.accounts()) >> 20) as f64);
    report("verified_million_rows", driver.verify(dir.path(), memory_bytes)? as f64 / 1e6);
    Ok(())
}
