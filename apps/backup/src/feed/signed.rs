//! The form of each of an archive's objects but the pieces: a heading, a value, a feeder's public key and its signature.

use std::sync::RwLock;

use anyhow::{Context, Result, ensure};
use countersign_types::{ClusterId, PublicKey, SecretKey, Signable, Signature, codec};
use serde::de::DeserializeOwned;

/// The number is the object's format.
const HEADING: &[u8] = b"countersign feed 1\n";

#[derive(Clone)]
pub struct Signer {
    pub cluster: ClusterId,
    pub key: SecretKey,
}

/// An object whose signature is sound, whoever made it.
pub struct Opened<T> {
    pub value: T,
    pub cluster: ClusterId,
    pub signer: PublicKey,
}

/// The keys whose objects are believed. With `None` any key's are, which finds damage but not a deliberate change.
#[derive(Default)]
pub struct Trusted(RwLock<Option<(ClusterId, Vec<PublicKey>)>>);

impl Signer {
    pub fn sign<T: Signable>(&self, value: &T) -> Vec<u8> {
        self.sign_under(HEADING, value)
    }

    pub fn sign_under<T: Signable>(&self, heading: &[u8], value: &T) -> Vec<u8> {
        let (Self { cluster, key }, mut bytes) = (self, heading.to_vec());
        codec::encode_into(&(value, cluster, key.public(), key.sign(cluster, value)), &mut bytes);
        bytes
    }
}

impl Trusted {
    pub fn set(&self, cluster: ClusterId, keys: Vec<PublicKey>) {
        *self.0.write().expect("no thread panics with the lock") = Some((cluster, keys));
    }

    /// An error says what is wrong with "it".
    pub fn open<T: Signable + DeserializeOwned>(&self, bytes: &[u8]) -> Result<Opened<T>> {
        self.open_under(HEADING, bytes)
    }

    pub fn open_under<T: Signable + DeserializeOwned>(
        &self,
        heading: &[u8],
        bytes: &[u8],
    ) -> Result<Opened<T>> {
        let body = bytes.strip_prefix(heading).context("it is damaged, or from a newer version")?;
        let (value, cluster, signer, signature): (T, ClusterId, PublicKey, Signature) =
            codec::decode(body).context("it is damaged")?;
        ensure!(signer.verifies(&cluster, &value, &signature), "it is damaged: its signature is wrong");
        if let Some((own, keys)) = &*self.0.read().expect("no thread panics with the lock") {
            ensure!(
                cluster == *own,
                "it is of the cluster {cluster}; give each cluster an archive of its own"
            );
            ensure!(keys.contains(&signer), "it was signed by {signer}, which the charter gives no reader");
        }
        Ok(Opened { value, cluster, signer })
    }
}
