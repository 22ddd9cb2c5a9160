//! Shows that a backup is the one that was taken. Whoever can edit a backup can mend its hashes, so the proof must
//! come from elsewhere: the digest that was noted, or the public key of whoever took it.

use anyhow::{Context, Result, bail, ensure};
use countersign_types::{PublicKey, SecretKey, Signature, codec};

use super::limits::*;
use super::manifest::{Loaded, Manifest};
use super::vault::Vault;

const NAME: &str = "signature";
const HEADING: &[u8] = b"countersign backup signature 2\n";
/// Such a signature does not name its key, so damage to it shows only to someone who has that.
const FIRST_HEADING: &[u8] = b"countersign backup signature 1\n";

#[derive(Debug, clap::Args)]
pub struct Origin {
    /// Require the digest that `backup create` printed
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
    /// Require the signature of this public key, which `charter` lists for whoever takes backups
    #[arg(long, value_name = "KEY")]
    signed_by: Option<PublicKey>,
}

pub fn signature(manifest: &Manifest, key: &SecretKey) -> Vec<u8> {
    let mut bytes = HEADING.to_vec();
    codec::encode_into(&(key.public(), key.sign(&manifest.cluster, manifest)), &mut bytes);
    bytes
}

pub async fn save(vault: &Vault, signature: Vec<u8>) -> Result<()> {
    vault.write(NAME, signature).await
}

impl Origin {
    pub fn is_given(&self) -> bool {
        self.digest.is_some() || self.signed_by.is_some()
    }

    pub fn signer(&self) -> Option<PublicKey> {
        self.signed_by
    }

    /// Reads the manifest, and checks it against whatever was given.
    pub async fn load(&self, vault: &Vault) -> Result<Loaded> {
        let mut loaded = Loaded::require(vault).await?;
        if let Some(digest) = &self.digest {
            let other = || format!("{vault} does not have that digest: it is another backup, or was altered");
            loaded = loaded.with_digest(digest.trim(), vault).await?.with_context(other)?;
        }
        if let Some(signer) = self.signed_by {
            check_signature(vault, &loaded, signer).await?;
        }
        Ok(loaded)
    }
}

/// The signature, with its key if it names that. The inner `None` stands for bytes that are neither.
async fn read(vault: &Vault, loaded: &Loaded) -> Result<Option<Option<(Option<PublicKey>, Signature)>>> {
    let decode = |bytes: &[u8]| match bytes.strip_prefix(FIRST_HEADING) {
        Some(body) => Some((None, codec::decode(body).ok()?)),
        None => {
            codec::decode(bytes.strip_prefix(HEADING)?).ok().map(|(key, signature)| (Some(key), signature))
        }
    };
    if let Some(bytes) = &loaded.spare_signature {
        return Ok(Some(decode(bytes)));
    }
    Ok(vault.read(NAME, MAX_SIGNATURE_BYTES).await?.as_deref().map(decode))
}

pub async fn check_signature(vault: &Vault, loaded: &Loaded, signer: PublicKey) -> Result<()> {
    let found =
        read(vault, loaded).await?.with_context(|| format!("{vault} has no signature; give its --digest"))?;
    ensure!(
        found.is_some_and(|(_, signature)| loaded.is_signed(signer, &signature)),
        "{vault} was not signed by that key: someone else took it, or it was altered"
    );
    Ok(())
}

/// What kind of signature a backup has, which goes by the release that took it.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Absent,
    /// It may have none, and the store does not say.
    Withheld,
    /// Only its form can be checked.
    WithoutKey,
    WithKey,
}

/// Finds damage to the signature, whoever made it.
pub async fn check_for_damage(vault: &Vault, loaded: &Loaded) -> Result<Form> {
    let damaged = |how| {
        format!(
            "the signature of {vault} is {how}, so it restores only by --digest, and nothing can build on it"
        )
    };
    // The earliest backups had none. S3 does not tell whoever may not list the bucket that an object is missing.
    let may_have_none = loaded.manifest.terms.is_none();
    let found = match read(vault, loaded).await {
        Err(error)
            if may_have_none
                && matches!(error.downcast_ref(), Some(object_store::Error::PermissionDenied { .. })) =>
        {
            return Ok(Form::Withheld);
        }
        found => found?,
    };
    match found {
        None if may_have_none => Ok(Form::Absent),
        None => bail!(damaged("missing")),
        Some(Some((None, _))) => Ok(Form::WithoutKey),
        Some(Some((Some(signer), signature))) if loaded.is_signed(signer, &signature) => Ok(Form::WithKey),
        Some(_) => bail!(damaged("damaged")),
    }
}
