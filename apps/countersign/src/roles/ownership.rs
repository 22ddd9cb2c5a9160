//! Makes sure that a data folder is the process's own, and that it has the folder's keys, before any of it is opened.
//! Also `countersign adopt`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use countersign_chain::Start;
use countersign_chain::ownership::{self, ClaimError};
use countersign_credentials::find_disk_keys;
use countersign_disk::{DataDir, Disk};
use countersign_types::disk::DiskError;
use countersign_types::encryption::DiskKeys;
use countersign_types::folder::DataFolder;

use crate::output::say;

/// What says whose a folder is, and opens it.
#[derive(Debug, clap::Args)]
pub struct FolderArgs {
    /// The process's secret key, by which the charter knows it
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    /// The cluster's charter file
    #[arg(long, value_name = "FILE")]
    pub charter: PathBuf,
    /// Where the process keeps the charters that it learns beyond that file. Keep it off the data disk [default: --key with .charter added]
    #[arg(long, value_name = "FILE", env = "COUNTERSIGN_OWN_CHARTER")]
    pub own_charter: Option<PathBuf>,
    /// Where the process keeps its data. It makes the folder if that is missing
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The key that encrypts that folder. Keep it on another disk [default: NAME.disk-key beside --key, if it exists]
    #[arg(long, value_name = "FILE")]
    pub disk_key: Option<PathBuf>,
}

type Verdict = fn(&mut dyn DataFolder, &Start) -> Result<(), ClaimError>;

impl FolderArgs {
    pub fn claim(&self, start: &Start) -> Result<Disk> {
        self.take(start, ownership::claim)
    }

    fn take(&self, start: &Start, verdict: Verdict) -> Result<Disk> {
        let keys =
            find_disk_keys(&self.key, start.charter.name(start.identity.id), self.disk_key.as_deref())?;
        self.check_kept_apart(&keys)?;
        let disk = Disk::from(&self.data_dir).with_keys(keys);
        let mut folder = DataDir::lock(&disk)?;
        let outcome = match (disk.check_keys(), ownership::check(&folder, start)) {
            (Ok(()), _) => verdict(&mut folder, start),
            // Someone else's folder has another key too, and that is not what the operator needs to hear.
            (_, Err(error @ (ClaimError::OtherCluster { .. } | ClaimError::OtherMember { .. }))) => {
                Err(error)
            }
            (Err(error), _) => Err(error.into()),
        };
        outcome.map(|()| disk).map_err(|error| refusal(&self.data_dir, error))
    }

    /// Whoever takes the disk must not get its key with it.
    fn check_kept_apart(&self, keys: &DiskKeys) -> Result<()> {
        let file = Path::new(&keys.source);
        let Some(id) = keys.newest_id() else {
            tracing::warn!(missing = %file.display(), "it has no disk key, so it stores its data unencrypted");
            return Ok(());
        };
        if let (Ok(file), Ok(folder)) = (file.canonicalize(), self.data_dir.canonicalize())
            && file.starts_with(&folder)
        {
            bail!(
                "the disk key {} lies in the data folder; move it to another disk, and give --disk-key",
                keys.source
            );
        }
        let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
        tracing::info!(%id, file = %file.display(), "read its disk key");
        if device(file) == device(&std::path::absolute(&self.data_dir)?) {
            tracing::warn!(
                "its disk key is on the same file system as its data; in production, keep it on another disk"
            );
        }
        Ok(())
    }
}

pub fn run_adopt(args: FolderArgs) -> Result<()> {
    let (start, folder) = (args.credentials()?.start(), args.data_dir.display());
    ensure!(args.data_dir.is_dir(), "{folder} is not a folder");
    args.take(&start, ownership::adopt)?;
    let (name, cluster) = (start.charter.name(start.identity.id), start.identity.cluster);
    say(format_args!("{folder} now belongs to {name} of cluster {cluster}"));
    Ok(())
}

fn refusal(path: &Path, error: ClaimError) -> anyhow::Error {
    let refused = |cause: &dyn std::fmt::Display, next| {
        anyhow!("refused the data folder {}, and left it as it was: {cause}. {next}", path.display())
    };
    match error {
        ClaimError::Disk(DiskError::WrongKey(_, wrong)) => refused(
            &wrong,
            "Put the file with that key back, or name it with --disk-key. If the key is lost for good, empty the \
             folder and make a new key with `countersign disk-key new`",
        ),
        ClaimError::Disk(error) => error.into(),
        ClaimError::Unproven(_) => refused(
            &error,
            "If you are sure that it is this process's own, say so once with `countersign adopt` and the same \
             --key, --charter and --data-dir",
        ),
        _ => refused(&error, "Give the process its own folder, or an empty one"),
    }
}
