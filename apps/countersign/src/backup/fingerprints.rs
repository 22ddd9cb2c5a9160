//! What lets a backup leave out whatever an earlier one holds.
//!
//! Every item has a fingerprint, which covers its key and its value. A part records how the set of its fingerprints
//! differs from its base's, and holds only the items that are new. A restore takes from the whole chain exactly the
//! items in the newest set, in any order, so nothing is ever overwritten or deleted.
//!
//! Fingerprints are not encrypted, so that a backup can build on one that its taker cannot read. They are keyed,
//! or anyone could find a balance by guessing.

use std::collections::HashSet;

use anyhow::Result;
use countersign_types::command::Item;
use countersign_types::{Hash, SecretKey, codec};
use serde::{Deserialize, Serialize};

pub type Fingerprint = [u8; 16];
pub type Fingerprints = HashSet<Fingerprint, foldhash::fast::RandomState>;

/// One frame of a part's fingerprints.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Added(Vec<Fingerprint>),
    Removed(Vec<Fingerprint>),
}

#[derive(Clone, Copy, Default)]
pub struct FingerprintKey(Hash);

impl FingerprintKey {
    /// A backup holds this key, so one that is not encrypted must not give away that of one that is.
    pub fn derive(taker: &SecretKey, is_encrypted: bool) -> Self {
        Self(Hash::of("backup fingerprints", &(taker.seed(), is_encrypted)))
    }

    pub fn encode(self) -> Vec<u8> {
        codec::encode(&self.0)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(Self(codec::decode(bytes)?))
    }

    /// Tells keys apart without giving them away.
    pub fn name(self) -> Hash {
        Hash::of("backup fingerprint key", &self.0)
    }

    pub fn of(self, item: &Item) -> Fingerprint {
        let hash = blake3::keyed_hash(&self.0.0, &codec::encode(item));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
