//! `countersign backup` and `countersign restore`.
//!
//! A backup reads one snapshot of the cluster. It is a *part* for each range, and a manifest that is written last.
//!
//! | Job | Modules |
//! |---|---|
//! | The commands | `create`, `verify`, `restore`, `give_up`, `standby` |
//! | Work that is under way | `claim`, `plan`, `agreement`, `closure`, `trail`, `share`, `threads`, `selection`, `progress` |
//! | What a backup is | `chain`, `manifest`, `first_format`, `origin`, `fingerprints`, `frames`, `packing`, `cipher`, `secrecy` |
//! | From a backup to a later moment | `sequel`, `fold`, `replay` |
//! | The two ends | `cluster`, `turns`, `vault` |
//!
//! | Object in a backup's place | Holds |
//! |---|---|
//! | `manifest`, `signature` | The format's version, the base, the recipients, and each part's span, size and BLAKE3 hash |
//! | `parts/NUMBER-RUN` | One range's keys and ids, or those that the base lacks. Each piece of up to 512 KiB is compressed, and then encrypted as an age file |
//! | `fingerprints/NUMBER-RUN` | 16 bytes for each item, by which the next backup finds what changed, and a restore checks the item |
//! | `spares/DIGEST` | A copy of the manifest and its signature, which a restore reads if the manifest is another backup's |
//! | `claim-RANDOM`, `plan`, `receipts/NUMBER`, `drafts/` | The progress of an unfinished backup, and how its runs agree on one manifest |

mod agreement;
mod chain;
pub mod cipher;
mod claim;
mod closure;
mod cluster;
mod create;
mod fingerprints;
mod first_format;
mod fold;
mod frames;
mod give_up;
mod limits;
mod manifest;
mod origin;
mod packing;
mod plan;
mod progress;
mod replay;
pub mod restore;
pub mod secrecy;
mod selection;
pub(crate) mod sequel;
pub mod share;
mod spare;
pub mod standby;
mod threads;
mod trail;
mod turns;
pub mod vault;
mod verify;

use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Copy every key and kept ONCE id out of a live cluster, as they all were at one moment
    Create(create::Args),
    /// Read a whole backup and check it, without a cluster
    Verify(verify::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Create(args) => countersign_tools::http::run_with_threads(create::run(args)),
            Command::Verify(args) => countersign_tools::http::run_with_threads(verify::run(args)),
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
