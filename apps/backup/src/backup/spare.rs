//! A second copy of a backup's manifest and signature, under a name that no other backup has.
//!
//! The last writes of a run can be held up until its place has been emptied and holds another backup, and not every store
//! can be made to refuse them. Whoever has that backup's digest then still finds it here.

use anyhow::{Context, Result, ensure};
use countersign_types::{Bytes, codec};

use super::limits::*;
use super::manifest::Loaded;
use super::origin::{self, Form};
use super::vault::Vault;

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Spare {
    pub manifest: Bytes,
    pub signature: Bytes,
}

fn name(digest: &str) -> String {
    format!("spares/{digest}")
}

fn damaged(vault: &Vault, digest: &str) -> String {
    format!("{} of {vault} is damaged", name(digest))
}

impl Spare {
    pub async fn save(&self, vault: &Vault, digest: &str) -> Result<()> {
        vault.write(&name(digest), codec::encode(self)).await
    }

    pub async fn read(vault: &Vault, digest: &str) -> Result<Option<Self>> {
        let mut hash = [0; 32];
        let Ok(()) = hex::decode_to_slice(digest, &mut hash) else { return Ok(None) };
        let digest = hex::encode(hash);
        let bytes = vault.read(&name(&digest), MAX_MANIFEST_BYTES + 2 * MAX_SIGNATURE_BYTES).await?;
        let spare = bytes.map(|bytes| codec::decode(&bytes)).transpose();
        spare.with_context(|| damaged(vault, &digest))
    }

    /// Only for a backup whose signature names its key. The releases that signed otherwise wrote no spare.
    pub async fn check_for_damage(vault: &Vault, backup: &Loaded) -> Result<()> {
        let digest = backup.digest_text();
        let missing = || format!("{} of {vault} is missing; the backup restores without it", name(&digest));
        let Self { manifest, signature } = Self::read(vault, &digest).await?.with_context(missing)?;
        let copy = Loaded::parse(&manifest, Some(signature), vault).ok();
        let is_sound = match copy.filter(|copy| copy.digest == backup.digest) {
            Some(copy) => {
                origin::check_for_damage(vault, &copy).await.is_ok_and(|form| form == Form::WithKey)
            }
            None => false,
        };
        ensure!(is_sound, damaged(vault, &digest));
        Ok(())
    }
}
