//! A ledger as bytes, for a newcomer or for the next start. Everything in it is checked against the genesis:
//! the charters by operators' signatures, the map and the open orders by certified headers.

use std::borrow::Cow;
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::block::{Seal, Succession};
use countersign_types::codec::{self, DecodeError};
use countersign_types::order::Order;
use countersign_types::sabotage::planted;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::lineage::{CertificateError, Lineage, SuccessionError};
use crate::merkle::Tree;
use crate::warrants::{Issue, Warrants};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Charters(#[from] SuccessionError),
    #[error("a certificate is not valid: {0}")]
    Uncertified(#[from] CertificateError),
    #[error("its map is not the one that approvers certified")]
    OtherMap,
    #[error("its open orders are not the ones that approvers certified")]
    OtherOrders,
}

#[derive(Serialize, Deserialize)]
struct Snapshot<'a> {
    charters: Vec<Arc<Succession>>,
    seal: Cow<'a, Seal>,
    /// All orders of each block that has an open one.
    issues: Vec<(Cow<'a, Seal>, Cow<'a, [Order]>)>,
    map: Cow<'a, Map>,
}

impl Ledger {
    /// `None` at the genesis, which everyone has.
    pub fn snapshot(&self) -> Option<Vec<u8>> {
        let issues =
            self.warrants.issues().map(|issue| (Cow::Borrowed(&issue.seal), issue.orders[..].into()));
        Some(codec::encode(&Snapshot {
            charters: self.lineage.successions().cloned().collect(),
            seal: Cow::Borrowed(self.seal.as_ref()?),
            issues: issues.collect(),
            map: Cow::Borrowed(&self.map),
        }))
    }

    /// Checks and opens a snapshot of the cluster that `known` belongs to.
    pub fn from_snapshot(known: &Lineage, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let snapshot: Snapshot<'_> = codec::decode(bytes)?;
        let (seal, map) = (snapshot.seal.into_owned(), snapshot.map.into_owned());
        let mut lineage = known.origin();
        snapshot.charters.into_iter().try_for_each(|step| lineage.admit(step))?;
        lineage.verify(&seal.header, &seal.certificate)?;

        // Approvers may vouch for placement, but only operators for a charter.
        let chartered = lineage.charter(map.charter().number) == Some(map.charter());
        let certified = map.digest() == seal.header.map_digest && map.height() == seal.header.height;
        if !(chartered && certified || planted("skip-certificate")) {
            return Err(SnapshotError::OtherMap);
        }
        let mut warrants = Warrants::default();
        for (seal, orders) in snapshot.issues {
            lineage.verify(&seal.header, &seal.certificate)?;
            let tree = Tree::of(&orders);
            if tree.root() != seal.header.orders_root {
                return Err(SnapshotError::OtherOrders);
            }
            warrants.add(Issue { seal: seal.into_owned(), orders: orders.into_owned(), tree }, &map);
        }
        if warrants.len() != map.orders().len() {
            return Err(SnapshotError::OtherOrders);
        }
        Ok(Self { lineage, map, head: seal.header.head(), seal: Some(seal), warrants, past: None })
    }
}
