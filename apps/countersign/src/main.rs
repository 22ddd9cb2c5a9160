//! The `countersign` program.

use std::process::ExitCode;

use clap::Parser;
use countersign_credentials::holds_secret_key;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    countersign::output::exit_status(run())
}

fn run() -> anyhow::Result<()> {
    // The parser's errors quote arguments, and so do many others.
    anyhow::ensure!(
        !std::env::args_os().any(|argument| holds_secret_key(&argument.to_string_lossy())),
        "an argument holds a secret key; give the name of its file, except that --encrypt-to takes an age public key"
    );
    countersign::Cli::parse().run()
}
