//! Makes sure that a data folder is the process's own before any of it is opened, and `countersign adopt`.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use countersign_chain::Start;
use countersign_chain::ownership::{self, ClaimError};
use countersign_credentials::Credentials;
use countersign_disk::DataDir;

use crate::output::say;

#[derive(Debug, clap::Args)]
pub struct AdoptArgs {
    /// The secret key of the process whose folder it is
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The cluster's charter file
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The folder. If it is really another cluster's, its data can overwrite this cluster's
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

pub fn claim(path: &Path, start: &Start) -> Result<()> {
    ownership::claim(&mut DataDir::lock(path)?, start).map_err(|error| refusal(path, error))
}

pub fn run_adopt(AdoptArgs { key, charter, data_dir }: AdoptArgs) -> Result<()> {
    let start = Credentials::load(&key, &charter)?.start();
    anyhow::ensure!(data_dir.is_dir(), "{} is not a folder", data_dir.display());
    ownership::adopt(&mut DataDir::lock(&data_dir)?, &start).map_err(|error| refusal(&data_dir, error))?;
    let (name, cluster) = (start.charter.name(start.identity.id), start.identity.cluster);
    say(format_args!("{} now belongs to {name} of cluster {cluster}", data_dir.display()));
    Ok(())
}

fn refusal(path: &Path, error: ClaimError) -> anyhow::Error {
    let next = match error {
        ClaimError::Disk(error) => return error.into(),
        ClaimError::Unproven(_) => {
            "If you are sure that it is this process's own, say so once with `countersign adopt` and the same \
             --key, --charter and --data-dir"
        }
        _ => "Give the process its own folder, or an empty one",
    };
    anyhow!("refused the data folder {}, and left it as it was: {error}. {next}", path.display())
}
