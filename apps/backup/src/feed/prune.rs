//! `countersign feed prune`.

use anyhow::{Context, Result, ensure};
use countersign_tools::output::{say, say_json};
use serde_json::json;

use super::archive::{self, Archive, MANIFESTS, PIECES};
use super::dates::Located;
use super::moment::{Moment, describe};
use super::work::WORK;
use crate::backup::vault::{S3, Vault};

/// How many manifests one folder holds.
const PER_FOLDER: u64 = 1_000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The archive: a folder, or s3://BUCKET/PREFIX
    place: String,
    /// Delete the beats that ended by this time. A backup that began earlier can then be restored only as it is
    #[arg(long, value_name = "TIME")]
    before: Moment,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    s3: S3,
}

pub async fn run(Args { place, before, json, s3 }: Args) -> Result<()> {
    let archive = Archive::new(Vault::open(&place, &s3)?, Default::default());
    let deleted = prune(&archive, before).await?;
    let oldest = archive.require(archive.ends().await?.0).await?;
    match json {
        true => say_json(
            &json!({ "deleted": deleted, "from": { "beat": oldest.beat, "time_ms": oldest.fixed_ms } }),
        ),
        false => {
            say(format_args!("deleted {deleted} beats; the archive now begins at {}", describe(&oldest)))
        }
    }
    Ok(())
}

/// Returns how many manifests it deleted. If it is interrupted, the oldest that are left may lack their pieces until it is run again.
pub async fn prune(archive: &Archive, before: Moment) -> Result<u64> {
    let (vault, (oldest, newest)) = (&archive.vault, archive.ends().await?);
    let dates = archive.dates(oldest..=newest.number, |it| it.has_just_passed(before)).await?;
    let kept = Located::new(before, &dates)
        .last()
        .context("nothing was deleted")?
        .map_or(oldest, |last| last.number + 1);
    // Feeders go on from the newest manifest, and a slip in the year must not cost all the others.
    ensure!(kept <= newest.number, "that would delete all of {vault}, which ends at {}", describe(&newest));
    for number in (oldest / PER_FOLDER..=kept / PER_FOLDER).map(|folder| folder * PER_FOLDER) {
        for kind in [PIECES, MANIFESTS] {
            let (first, bound) = (archive::name(kind, number), archive::name(kind, kept));
            let folder = first.rsplit_once('/').map_or(kind, |(folder, _)| folder);
            vault.delete(vault.list(folder).await?.into_iter().filter(|name| *name < bound)).await?;
        }
    }
    for number in vault
        .children(WORK)
        .await?
        .iter()
        .filter_map(|name| name.parse().ok())
        .filter(|&it| it < newest.number)
    {
        archive.clear_work(number).await?;
    }
    Ok(kept - oldest)
}
