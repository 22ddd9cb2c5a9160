//! The fault tests that run for long or measure time, and so are no part of `cargo test`.

mod distance;
mod failover;
mod soak;

use clap::Parser;

/// Starts a cluster of its own, and breaks it under checked load
#[derive(Parser)]
enum Command {
    /// Inject random faults for a given time
    Soak(soak::Args),
    /// Measure how soon after a fault every range takes a write
    Failover(failover::Args),
    /// Measure what the distance between three sites costs
    Distance(distance::Args),
}

fn main() {
    match Command::parse() {
        Command::Soak(args) => soak::run(&args),
        Command::Failover(args) => failover::run(&args),
        Command::Distance(args) => distance::run(&args),
    }
}
