//! Runs seeds on several threads, or replays one with a trace.

use std::io::Write;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use countersign_sim::{Failure, Mode, Tally};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a Countersign cluster under faults, once for each seed.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value_t = Mode::Promises)]
    mode: Mode,
    /// Turn the change feed on, and compare it with what clients were told.
    #[arg(long)]
    feed: bool,
    /// Leave out the payments across tags, so that ranges are idle more often.
    #[arg(long, conflicts_with = "feed")]
    no_payments: bool,
    /// The first seed. Those from 1000000000000 to twice that draw larger clusters, with cells.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many seeds to run at once.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Begin no more seeds after this many have failed.
    #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
    max_failures: usize,
    /// Print every message, fault and result of one seed.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

fn run(seed: u64, mode: Mode, [feed, no_payments, trace]: [bool; 3]) -> Result<Tally, Failure> {
    let run = match (feed, no_payments) {
        (true, _) => countersign_sim::run_feeding,
        (_, true) => countersign_sim::run_without_payments,
        _ => countersign_sim::run,
    };
    if !trace {
        return run(seed, mode, None);
    }
    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    // A reader that has seen enough, such as `head`, is no reason to fail.
    run(seed, mode, Some(&mut |line| drop(writeln!(out, "{line}"))))
}

fn main() -> ExitCode {
    let Arguments { mode, feed, no_payments, seed: first, count, jobs, max_failures, trace } =
        Arguments::parse();
    let (began, next) = (Instant::now(), AtomicU64::new(0));
    let results = Mutex::new((Tally::default(), 0_u64, 0_usize));
    let work = || {
        while let offset = next.fetch_add(1, Ordering::Relaxed)
            && offset < count
        {
            let result = run(first.wrapping_add(offset), mode, [feed, no_payments, trace]);
            let (total, passed, failed) = &mut *results.lock().expect("no thread panics with the lock");
            match result {
                Ok(tally) => {
                    total.merge(&tally);
                    *passed += 1;
                }
                Err(failure) => {
                    println!("{failure}");
                    *failed += 1;
                }
            }
            if *failed >= max_failures {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    let (total, passed, failed) = results.into_inner().expect("no thread panics with the lock");
    println!("{total}{passed} seeds passed and {failed} failed in {:.1} s", began.elapsed().as_secs_f64());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
