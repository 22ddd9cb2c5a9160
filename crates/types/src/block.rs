//! The command log's blocks and certificates.

use serde::{Deserialize, Serialize};

use crate::order::Order;
use crate::{ClusterId, Hash, Height, Millis, ProcessId, Signature};

/// The tip of someone's chain. At height 0 the hash is the cluster id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub height: Height,
    pub hash: Hash,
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

/// Approvers' signatures that commit a header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub round: u32,
    pub signatures: Vec<(ProcessId, Signature)>,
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
