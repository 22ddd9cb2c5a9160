//! The command log's blocks and certificates.

use serde::{Deserialize, Serialize};

use crate::charter::Endorsed;
use crate::order::Order;
use crate::{Bytes, Charter, ClusterId, Hash, Height, Millis, ProcessId, Signable, Signature};

/// How many of the four approvers must sign. Any two quorums share two, of whom one may lie.
pub const QUORUM: usize = 3;

/// The tip of someone's chain. At height 0 the hash is the cluster id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub height: Height,
    pub hash: Hash,
}

/// A block after which an approver has kept the whole map, so that a replay can begin there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub head: Head,
    pub time_ms: Millis,
}

impl Checkpoint {
    pub fn genesis(cluster: ClusterId) -> Self {
        Self { head: Head { height: 0, hash: cluster }, time_ms: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub cluster: ClusterId,
    pub height: Height,
    pub parent: Hash,
    pub time_ms: Millis,
    /// The number of the charter whose approvers certify this block.
    pub charter: u32,
    pub entries_root: Hash,
    /// The Merkle root of the orders that the entries gave rise to.
    pub orders_root: Hash,
    /// The digest of the map after this block.
    pub map_digest: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of("header", self)
    }

    pub fn parent_head(&self) -> Head {
        Head { height: self.height.saturating_sub(1), hash: self.parent }
    }

    pub fn head(&self) -> Head {
        Head { height: self.height, hash: self.hash() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub header: Header,
    /// Each is one encoded entry of the rules crate.
    pub entries: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    Prevote,
    Precommit,
}

/// An approver's vote for a block, or for no block, in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub charter: u32,
    pub height: Height,
    pub round: u32,
    pub phase: Phase,
    pub block: Option<Hash>,
}

impl Signable for Vote {
    const PURPOSE: &'static str = "vote";
}

/// Approvers' precommits for a header, which commit it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub round: u32,
    pub signatures: Vec<(ProcessId, Signature)>,
}

/// A header with its certificate. It proves nothing until the certificate has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHeader {
    pub header: Header,
    pub certificate: Certificate,
}

/// A block as the log stores and serves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedBlock {
    pub certified: CertifiedHeader,
    pub entries: Vec<Bytes>,
}

/// Two certified headers that cannot belong to one chain: they differ at one height, or the second is one higher and
/// names another parent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork(pub CertifiedHeader, pub CertifiedHeader);

/// The operators' way out of a fork or a lost quorum: the log goes on from `parent`, under the approvers of
/// `charter`. Whatever earlier approvers certified beyond `parent` is void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub parent: Head,
    pub charter: Charter,
}

impl Signable for Epoch {
    const PURPOSE: &'static str = "epoch";
}

/// A charter after the first, endorsed by the operators of the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Succession {
    Amendment(Endorsed<Charter>),
    Epoch(Endorsed<Epoch>),
}

impl Succession {
    pub fn charter(&self) -> &Charter {
        match self {
            Self::Amendment(amendment) => &amendment.value,
            Self::Epoch(epoch) => &epoch.value.charter,
        }
    }
}

/// Claims that an order is in a certified block, and holds what is needed to check that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub order: Order,
    pub header: Header,
    pub certificate: Certificate,
    /// The order's position under `orders_root`, and the Merkle path to it.
    pub position: u32,
    pub path: Vec<Hash>,
}
