//! A second copy of a backup's manifest and signature, under a name that no other backup has.
//!
//! The last writes of a run can be held up until its place has been emptied and holds another backup, and not every store
//! can be made to refuse them. Whoever has that backup's digest then still finds it here.

use anyhow::{Context, Result};
use countersign_types::{Bytes, codec};

use super::limits::*;
use super::vault::Vault;

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Spare {
    pub manifest: Bytes,
    pub signature: Bytes,
}

fn name(digest: &str) -> String {
    format!("spares/{digest}")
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
        spare.with_context(|| format!("{} of {vault} is damaged", name(&digest)))
    }
}
