//! Shows that a backup is the one that was taken. Whoever can edit a backup can mend its hashes, so the proof must
//! come from elsewhere: the digest that was noted, or the public key of whoever took it.

use anyhow::{Context, Result, ensure};
use countersign_types::{PublicKey, SecretKey, Signature, codec};

use super::limits::*;
use super::manifest::{Loaded, Manifest};
use super::vault::Vault;

const NAME: &str = "signature";
const HEADING: &[u8] = b"countersign backup signature 1\n";

#[derive(Debug, clap::Args)]
pub struct Origin {
    /// Require the digest that `backup create` printed
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
    /// Require the signature of this public key, which `charter` lists for whoever takes backups
    #[arg(long, value_name = "KEY")]
    signed_by: Option<PublicKey>,
}

pub async fn sign(vault: &Vault, manifest: &Manifest, key: &SecretKey) -> Result<()> {
    let mut bytes = HEADING.to_vec();
    codec::encode_into(&key.sign(&manifest.cluster, manifest), &mut bytes);
    vault.write(NAME, bytes).await
}

impl Origin {
    pub fn is_given(&self) -> bool {
        self.digest.is_some() || self.signed_by.is_some()
    }

    /// Reads the manifest, and checks it against whatever was given.
    pub async fn load(&self, vault: &Vault) -> Result<Loaded> {
        let loaded = Loaded::require(vault).await?;
        ensure!(
            self.digest
                .as_ref()
                .is_none_or(|wanted| wanted.trim().eq_ignore_ascii_case(&loaded.digest_text())),
            "{vault} does not have that digest: it is another backup, or was altered"
        );
        if let Some(signer) = self.signed_by {
            check_signature(vault, &loaded, signer).await?;
        }
        Ok(loaded)
    }
}

pub async fn check_signature(vault: &Vault, loaded: &Loaded, signer: PublicKey) -> Result<()> {
    let bytes = vault.read(NAME, MAX_SIGNATURE_BYTES).await?;
    let bytes = bytes.with_context(|| format!("{vault} has no signature; give its --digest"))?;
    let signature = bytes.strip_prefix(HEADING).and_then(|body| codec::decode::<Signature>(body).ok());
    ensure!(
        signature.is_some_and(|signature| loaded.is_signed(signer, &signature)),
        "{vault} was not signed by that key: someone else took it, or it was altered"
    );
    Ok(())
}
