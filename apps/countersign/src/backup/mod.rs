//! `countersign backup` and `countersign restore`.
//!
//! A backup is one object, a *part*, for each range, and a manifest that is written last. A part holds the
//! pieces that the range's leader gave, which add up to the range's keys and `ONCE` ids at one moment. Memory
//! is bounded by one piece and one upload buffer for each part in progress.

mod claim;
mod cluster;
mod create;
mod manifest;
mod origin;
mod part;
mod progress;
pub mod restore;
mod vault;
mod verify;

use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Copy every key and kept ONCE id out of a live cluster. Each range is copied as it was at one moment
    Create(create::Args),
    /// Read a whole backup and check it, without a cluster
    Verify(verify::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Create(args) => crate::http::run(create::run(args)),
            Command::Verify(args) => crate::http::run(verify::run(args)),
        }
    }
}

/// The options that all three commands take.
#[derive(Debug, clap::Args)]
struct Common {
    /// How many ranges to work on at once
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    s3: vault::S3,
}
