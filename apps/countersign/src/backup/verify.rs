//! `countersign backup verify`.

use std::path::PathBuf;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::manifest::{Manifest, Part};
use super::origin::Origin;
use super::progress::Progress;
use super::vault::Vault;
use super::{Common, part};
use crate::output::note;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    place: String,
    #[command(flatten)]
    origin: Origin,
    /// Save the first key of each range in this file, so that a new cluster can start with the same ranges
    #[arg(long, value_name = "FILE")]
    split_keys: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
}

pub async fn run(Args { place, origin, split_keys, common }: Args) -> Result<()> {
    let vault = Vault::open(&place, &common.s3)?;
    let manifest = origin.load(&vault).await?;
    check_parts(&vault, &manifest, common.parallel.into()).await?;
    if let Some(path) = split_keys {
        let starts: Vec<_> = manifest.parts.iter().skip(1).map(|part| part.span.start.clone()).collect();
        crate::setup::split_keys::write(&path, &starts)?;
    }
    manifest.show("verified", common.json);
    if !origin.is_given() {
        note("this found no damage; to rule out a deliberate change, give --digest or --signed-by");
    }
    Ok(())
}

/// Reads every part to its end.
pub async fn check_parts(vault: &Vault, manifest: &Manifest, parallel: usize) -> Result<()> {
    let progress = Progress::new("verifying", manifest.parts.len() as u64);
    let check = async |part: &Part| {
        let mut reader = part::Reader::open(vault, part).await?;
        while let Some((_, bytes)) = reader.next().await? {
            progress.add_bytes(bytes);
        }
        progress.add_range();
        Ok(())
    };
    stream::iter(&manifest.parts).map(Ok).try_for_each_concurrent(parallel, check).await
}
