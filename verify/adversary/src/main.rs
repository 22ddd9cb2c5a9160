use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use countersign_adversary::tactics;

/// Runs a misbehaving coordinator against test clusters that it starts itself
#[derive(Parser)]
enum Arguments {
    /// Name every tactic
    List,
    /// Try tactics, each on a new cluster. Fails if one breaks a promise or cannot be set up
    Run {
        /// Tactics, or the beginnings of their names [default: all]
        names: Vec<String>,
        /// The build of `countersign` to try [default: this workspace's]
        #[arg(long, value_name = "FILE")]
        program: Option<PathBuf>,
        /// Clusters to run at once
        #[arg(long, default_value = "1")]
        jobs: std::num::NonZeroUsize,
    },
}

fn main() -> ExitCode {
    let mut tactics = tactics();
    let Arguments::Run { names, program, jobs } = Arguments::parse() else {
        tactics.iter().for_each(|tactic| println!("{:28} {}", tactic.name, tactic.about));
        return ExitCode::SUCCESS;
    };
    if let Some(name) = names.iter().find(|name| !tactics.iter().any(|known| known.name.starts_with(*name))) {
        eprintln!("no tactic's name begins with {name:?}; `list` shows them all");
        return ExitCode::FAILURE;
    }
    tactics.retain(|tactic| names.is_empty() || names.iter().any(|name| tactic.name.starts_with(name)));

    let (queue, failed) = (Mutex::new(tactics.iter()), AtomicBool::new(false));
    let next = || queue.lock().expect("taking a tactic cannot panic").next();
    let work = || {
        while let Some(tactic) = next() {
            let result = tactic.run(program.as_deref());
            failed.fetch_or(!result.as_ref().is_ok_and(|seen| !seen.breaks_a_promise()), Ordering::Relaxed);
            let seen = result.map_or_else(|error| format!("Not set up: {error:#}"), |seen| seen.to_string());
            println!("{:28} {seen} [load {}]", tactic.name, load_average());
        }
    };
    std::thread::scope(|scope| (0..jobs.get()).for_each(|_| drop(scope.spawn(work))));
    if failed.into_inner() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

fn load_average() -> String {
    let averages = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    averages.split_whitespace().next().unwrap_or("unknown").to_owned()
}
