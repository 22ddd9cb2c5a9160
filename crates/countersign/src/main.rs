//! The `countersign` program.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    // `countersign node ... --and countersign router ...` runs both in one process.
    let words: Vec<_> = std::env::args_os().collect();
    let mut commands = words.split(|word| word == "--and").map(countersign::Cli::parse_from);
    let first = commands.next().expect("a split has a part");
    commands.for_each(|other| drop(std::thread::spawn(move || other.run())));
    countersign::output::exit_status(first.run())
}
