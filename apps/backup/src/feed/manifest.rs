//! What the archive says of one beat. It holds the hash of each piece and of the manifest before, so its signature
//! stands for all that came earlier.

use anyhow::Result;
use countersign_feeder::Fence;
use countersign_resp::feed::EntryId;
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Bytes, Hash, Millis, PublicKey, Signable};
use serde::{Deserialize, Serialize};

use super::signed::{Opened, Signer, Trusted};

/// The heading of an [`Extended`] manifest.
const EXTENDED: &[u8] = b"countersign feed 2\n";
/// The heading of a [`Chartered`] one.
const CHARTERED: &[u8] = b"countersign feed 3\n";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Counts the archive's manifests from 0. Beats have gaps between them, since most idle ones get none.
    pub number: u64,
    /// Of the stored bytes of the manifest before.
    pub previous: Hash,
    /// The id of that one's mark. A consumer that has read it has missed nothing, even if it has been pruned.
    pub after: EntryId,
    pub beat: u64,
    /// Every write that was acknowledged before this is in an earlier manifest.
    pub opened_ms: Millis,
    /// Every write that was acknowledged before this is in this manifest or an earlier one.
    pub closed_ms: Millis,
    /// No write that was sent after this is.
    pub fixed_ms: Millis,
    /// Every write that was acknowledged before the archive had this earlier beat is in this manifest or an earlier one.
    /// That holds whatever any clock says. It is stored as [`Extended`], and is 0 in the manifests of earlier releases.
    #[serde(skip)]
    pub closed_after: u64,
    /// This and the next are stored as [`Chartered`], unless both have their defaults, as they do under the sixth rules.
    #[serde(skip)]
    pub fence: Fence,
    /// The feeders' keys that may sign no later manifest.
    #[serde(skip)]
    pub ended_keys: Vec<PublicKey>,
    /// Names the order from which feeders go on, while this is the newest manifest.
    pub order: Hash,
    /// The public keys to which the pieces are encrypted.
    pub recipients: Vec<String>,
    pub shares: Vec<Share>,
}

/// One feeder's records of a beat, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub pieces: Vec<Piece>,
    /// The backups' snapshots that open among them.
    pub snapshots: Vec<SnapshotId>,
    /// Which records are missing and why, in words.
    pub gaps: Vec<String>,
}

/// A list of records, compressed with LZ4 and then encrypted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub records: u64,
    pub plain_bytes: u64,
    pub stored_bytes: u64,
    pub hash: Hash,
    /// `None` if it is an object of its own.
    pub inline: Option<Bytes>,
}

impl Signable for Manifest {
    const PURPOSE: &'static str = "feed-manifest";
}

/// A manifest, and then its `closed_after`.
#[derive(Serialize, Deserialize)]
struct Extended<M>(M, u64);

impl<M: Serialize> Signable for Extended<M> {
    const PURPOSE: &'static str = "feed-manifest-2";
}

/// The same, and then what it says of the charter: its `fence` and its `ended_keys`.
#[derive(Serialize, Deserialize)]
struct Chartered<M>(M, u64, Fence, Vec<PublicKey>);

impl<M: Serialize> Signable for Chartered<M> {
    const PURPOSE: &'static str = "feed-manifest-3";
}

impl Manifest {
    pub fn signed(&self, signer: &Signer) -> Vec<u8> {
        match (self.fence, &self.ended_keys[..]) {
            (Fence::Off, []) => signer.sign_under(EXTENDED, &Extended(self, self.closed_after)),
            (fence, ended) => {
                signer.sign_under(CHARTERED, &Chartered(self, self.closed_after, fence, ended.into()))
            }
        }
    }

    pub fn open(bytes: &[u8], trusted: &Trusted) -> Result<Opened<Self>> {
        if bytes.starts_with(CHARTERED) {
            let Opened { value: Chartered(manifest, closed_after, fence, ended_keys), cluster, signer } =
                trusted.open_under(CHARTERED, bytes)?;
            return Ok(Opened {
                value: Self { closed_after, fence, ended_keys, ..manifest },
                cluster,
                signer,
            });
        }
        if !bytes.starts_with(EXTENDED) {
            return trusted.open(bytes);
        }
        let Opened { value: Extended(manifest, closed_after), cluster, signer } =
            trusted.open_under(EXTENDED, bytes)?;
        Ok(Opened { value: Self { closed_after, ..manifest }, cluster, signer })
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.shares.iter().flat_map(|share| &share.pieces)
    }

    pub fn records(&self) -> u64 {
        self.pieces().map(|piece| piece.records).fold(0, u64::saturating_add)
    }

    pub fn plain_bytes(&self) -> u64 {
        self.pieces().map(|piece| piece.plain_bytes).fold(0, u64::saturating_add)
    }

    /// The id of the entry that follows its records.
    pub fn mark(&self) -> EntryId {
        EntryId { beat: self.beat, place: self.records().saturating_add(1) }
    }

    /// The first reason why it may lack records.
    pub fn gap(&self) -> Option<&str> {
        self.shares.iter().flat_map(|share| &share.gaps).next().map(String::as_str)
    }

    /// As the commands that end with it print it.
    pub fn figures(&self) -> serde_json::Value {
        serde_json::json!({ "beat": self.beat, "time_ms": self.fixed_ms, "closed_ms": self.closed_ms })
    }

    pub fn has_marks_of(&self, snapshot: SnapshotId) -> bool {
        self.shares.iter().any(|share| share.snapshots.contains(&snapshot))
    }

    /// The later of its dates. They are out of order if the feeder's was set back between them.
    pub fn latest_ms(&self) -> Millis {
        self.fixed_ms.max(self.closed_ms)
    }

    pub fn is_idle(&self) -> bool {
        self.records() == 0 && self.gap().is_none()
    }
}

pub fn hash(stored: &[u8]) -> Hash {
    Hash(blake3::hash(stored).into())
}
