//! The change feed's archive: how feeders write it, how consumers read it, and `countersign feed`.
//!
//! | Job | Modules |
//! |---|---|
//! | What an archive is | `archive`, `manifest`, `pieces`, `signed`, `ended` |
//! | Writing it | `writer`, `term`, `work`, `place` |
//! | `XREAD` and `XRANGE` | `server`, `streams` |
//! | The commands | `verify`, `prune`, `moment`, `dates`, `switch` |
//!
//! | Object in an archive's place | Holds |
//! |---|---|
//! | `beats/NUMBER` | A signed manifest: one beat's times, its pieces' hashes, and the hash of the manifest before |
//! | `pieces/NUMBER-HASH` | About 2 MiB of one feeder's records, compressed. If encrypted, it is an age file |
//! | `claims/TERM` | Nothing. The feeder with the highest adds the manifests |
//! | `places/HASH` | Nothing. Feeders have written the archive in that place |
//! | `hosts` | The nodes' addresses and keys, by which a promotion finds out whether they still run |
//! | `work/NUMBER/` | The beat that is being written, and the one from which feeders go on after a restart |

pub mod archive;
#[cfg(test)]
mod date_tests;
mod dates;
mod ended;
pub mod limits;
pub(crate) mod manifest;
pub(crate) mod moment;
mod pieces;
mod place;
mod prune;
pub mod server;
pub mod signed;
pub mod streams;
pub mod switch;
pub(crate) mod term;
#[cfg(test)]
pub(crate) mod tests;
mod verify;
mod work;
pub mod writer;

use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Read the archive and check it, and show the times that it covers. It needs no cluster
    Verify(verify::Args),
    /// Delete the archive's oldest beats. Feeders may go on meanwhile
    Prune(prune::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Verify(args) => countersign_tools::http::run(verify::run(args)),
            Command::Prune(args) => countersign_tools::http::run(prune::run(args)),
        }
    }
}
