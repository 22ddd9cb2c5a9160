//! Gives a place to one backup, however many are started at once.
//!
//! Each writes a claim under a name of its own and then lists the place. It goes on only if that claim is all
//! that it sees, and of two the later listing sees both. This needs no conditional write, which some S3-compatible
//! stores accept and ignore.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::limits::*;
use super::vault::Vault;

const PREFIX: &str = "claim-";

/// The claim stays with the backup, so that a listing can never fall between it and the parts.
pub async fn claim(vault: &Vault) -> Result<Path> {
    let taken = || format!("{vault} is not empty; give each backup a folder or prefix of its own");
    ensure!(vault.list_some("", MAX_LISTED).await?.is_empty(), taken());
    let own = format!("{PREFIX}{}", hex::encode(countersign_credentials::random::<16>()));
    vault.write(&own, Vec::new()).await?;

    let started = Instant::now();
    loop {
        let found = vault.list_some("", MAX_LISTED).await?;
        if found.iter().eq([&own]) {
            return Ok(own.into());
        }
        let is_lowest = found.iter().all(|name| name.starts_with(PREFIX) && *name >= own);
        if !is_lowest || started.elapsed() > WITHDRAWN_WITHIN {
            vault.store.delete(&own.into()).await.with_context(taken)?;
            bail!("another backup has just begun: {}", taken());
        }
        tokio::time::sleep(LOOK_AT_CLAIMS_EVERY).await;
    }
}
