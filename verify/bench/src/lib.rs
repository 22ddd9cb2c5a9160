//! A load generator for any RESP server, which checks every answer.
//!
//! Each thread owns a [`Session`], which decides what to send and when, judges the answers and keeps the
//! figures. A [`Driver`] only carries the session's operations to a server and back, so another protocol
//! gets the same workload, checks and clock by supplying another driver to [`run_with`].

mod accounts;
mod args;
mod connection;
mod cpu;
mod judge;
mod keys;
mod op;
mod oracle;
mod report;
mod resp;
mod session;
mod stream;
mod target;
mod transfers;
mod trial;
mod values;
mod worker;

use anyhow::{Context, Result, ensure};

pub use args::{Args, Workload};
pub use op::{Answer, Kind, Op};
pub use session::{Micros, Session};
pub use trial::Driver;

use report::Report;
use target::Target;
use trial::Trials;

/// Each step of the search halves the gap between a rate that held and one that did not.
const SEARCH_STEPS: usize = 7;
/// Batches form better in an open loop, so it may beat the closed loop's rate by a little.
const SEARCH_HEADROOM: f64 = 1.1;

/// Runs against RESP servers and prints the result. Fails if any answer was wrong.
pub fn run(args: Args) -> Result<()> {
    if !args.merge.is_empty() {
        return finish(&args, &Report::merge_files(&args.merge)?);
    }
    args.validate()?;
    let target = Target::find(&args)?;
    // Every connection takes a descriptor, and the usual soft limit is 1,024.
    let mut descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    descriptors.current = descriptors.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, descriptors)?;
    let connected = worker::Connected::default();
    run_with(&args, &target.pids, &|session| worker::drive(&target, &connected, session))
}

/// Runs through any driver, and charges the CPU time of `server_pids` to the servers.
pub fn run_with(args: &Args, server_pids: &[u32], driver: Driver<'_>) -> Result<()> {
    let trials = Trials::new(args, server_pids, driver)?;
    if args.preload {
        trials.preload()?;
    }
    if args.duration.is_zero() {
        return Ok(());
    }
    let mut report = if args.search { search(args, &trials)? } else { trials.measure(args.rate)? };
    if args.has_transfers() {
        trials.audit(&mut report)?;
    }
    finish(args, &report)
}

/// The highest open-loop rate that keeps within the latency limit, or the first trial with a wrong answer.
fn search(args: &Args, trials: &Trials<'_>) -> Result<Report> {
    let peak = trials.measure(None)?;
    eprintln!("{}", peak.headline());
    if peak.is_wrong() {
        return Ok(peak);
    }
    let (mut holds, mut fails, mut best) = (0.0, peak.ops_per_s() * SEARCH_HEADROOM, None);
    for _ in 0..SEARCH_STEPS {
        let rate = f64::midpoint(holds, fails).max(1.0);
        let report = trials.measure(Some(rate as u64))?;
        eprintln!("{}", report.headline());
        if report.is_wrong() {
            return Ok(report);
        } else if report.keeps_within(args.p99) {
            (holds, best) = (rate, Some(report));
        } else {
            fails = rate;
        }
    }
    best.with_context(|| {
        format!("p99 was over {:?} at every rate tried, down to {fails:.0} a second", args.p99)
    })
}

fn finish(args: &Args, report: &Report) -> Result<()> {
    use std::io::Write;
    let text = if args.json { report.to_json(args.p99).to_string() } else { report.to_text(args.timeline) };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(
        !report.is_wrong(),
        "{} answers were wrong, such as:\n{}",
        report.wrong,
        report.examples.join("\n")
    );
    ensure!(report.served > 0, "no operation succeeded; the last error was: {}", report.last_error);
    Ok(())
}
