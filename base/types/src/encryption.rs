//! The keys that encrypt a process's data folder, and how far that has come.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Hash;
pub use crate::crypto::DiskKeyId;

/// The secret from which the key of each stored file is derived.
#[derive(Clone)]
pub struct DiskKey {
    secret: [u8; 32],
    id: DiskKeyId,
}

impl DiskKey {
    pub fn new(secret: [u8; 32]) -> Self {
        let digest = Hash::of("disk-key-id", &secret).0;
        Self { secret, id: DiskKeyId(*digest.first_chunk().expect("a digest is longer than an id")) }
    }

    pub fn secret(&self) -> &[u8; 32] {
        &self.secret
    }

    pub fn id(&self) -> DiskKeyId {
        self.id
    }
}

impl fmt::Debug for DiskKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "disk key {}", self.id)
    }
}

/// What a process's disk key file holds. With no keys, it writes plain files.
#[derive(Clone, Debug, Default)]
pub struct DiskKeys {
    /// The last encrypts all that is written. Those before it only read what has yet to be rewritten.
    pub keys: Vec<DiskKey>,
    /// Where they were found or looked for, for errors to name.
    pub source: String,
}

impl DiskKeys {
    pub fn newest(&self) -> Option<&DiskKey> {
        self.keys.last()
    }

    pub fn newest_id(&self) -> Option<DiskKeyId> {
        self.newest().map(DiskKey::id)
    }

    pub fn find(&self, id: DiskKeyId) -> Result<&DiskKey, WrongDiskKey> {
        self.keys.iter().find(|key| key.id == id).ok_or_else(|| WrongDiskKey {
            needed: id,
            held: self.keys.iter().map(DiskKey::id).collect(),
            source: self.source.clone(),
        })
    }
}

/// Stored data needs a key that the process was not given. That is no damage, so nothing may be salvaged for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrongDiskKey {
    pub needed: DiskKeyId,
    held: Vec<DiskKeyId>,
    source: String,
}

impl fmt::Display for WrongDiskKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it is encrypted under disk key {}, but ", self.needed)?;
        let held: Vec<_> = self.held.iter().map(DiskKeyId::to_string).collect();
        match (&held[..], &self.source[..]) {
            ([], "") => write!(f, "no disk key was given"),
            ([], source) => write!(f, "the disk key file {source} is missing"),
            (held, source) => {
                write!(f, "{source} is the wrong disk key file: it holds only {}", held.join(" and "))
            }
        }
    }
}

impl std::error::Error for WrongDiskKey {}

/// How a node's folder stands, for operators to see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encryption {
    /// The key under which it writes, unless it writes plain files.
    pub key: Option<DiskKeyId>,
    /// Some of its files are still plain, or under an older key.
    pub converting: bool,
    /// The tables among those.
    pub bytes_left: u64,
}
