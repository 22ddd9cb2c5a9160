//! Warrants: proofs that an order is in a certified block, made for the leader and checked by every copy.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use countersign_rules::Map;
use countersign_types::block::{CertifiedHeader, Warrant};
use countersign_types::order::Order;
use countersign_types::{Hash, RangeId};

use crate::lineage::{CertificateError, Lineage};
use crate::merkle::{self, Tree};

/// How many checked certificates are remembered. The orders of a rack's repair lie in a few dozen blocks.
const REMEMBERED_HEADERS: usize = 128;

/// A value that approvers have certified. Only the check of a warrant makes one.
#[derive(Clone, Copy, Debug)]
pub struct Certified<'a, T>(&'a T);

impl<T> Deref for Certified<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WarrantError {
    /// The warrant may be genuine. Try again when the log has caught up.
    #[error("the warrant names a charter that is not known here yet")]
    Unknown,
    #[error("the warrant is forged: {0}")]
    Forged(String),
}

/// Checks warrants, and spares the signature checks of a certified header that it has seen.
#[derive(Default)]
pub(crate) struct Verifier {
    headers: RefCell<VecDeque<Hash>>,
}

impl Verifier {
    /// A block that an epoch made void still counts here: a range may have committed its steps already.
    pub fn verify<'a>(
        &self,
        lineage: &Lineage,
        warrant: &'a Warrant,
    ) -> Result<Certified<'a, Order>, WarrantError> {
        let Warrant { order, header, certificate, position, path } = warrant;
        // The certificate is part of the key, so that every copy reaches the same answer whatever it has seen.
        let certified = Hash::of("certified header", &(header, certificate));
        let mut headers = self.headers.borrow_mut();
        if !headers.contains(&certified) {
            lineage.verify(header, certificate).map_err(|error| match error {
                CertificateError::UnknownCharter(_) => WarrantError::Unknown,
                error => WarrantError::Forged(error.to_string()),
            })?;
            headers.truncate(REMEMBERED_HEADERS - 1);
            headers.push_front(certified);
        }
        if !merkle::includes(header.orders_root, order, *position, path) {
            return Err(WarrantError::Forged("the order is not in the block".into()));
        }
        Ok(Certified(order))
    }
}

/// One block's orders.
pub(crate) struct Issue {
    pub certified: CertifiedHeader,
    pub orders: Vec<Order>,
    pub tree: Tree,
}

/// What is needed to make the warrant of every open order. A block's orders go when its last one ends.
#[derive(Clone, Default)]
pub(crate) struct Warrants {
    open: BTreeMap<RangeId, (Arc<Issue>, u32)>,
}

impl Warrants {
    pub fn add(&mut self, issue: Issue, map: &Map) {
        let issue = Arc::new(issue);
        for (position, order) in (0..).zip(&issue.orders) {
            if map.order(order.range) == Some(order) {
                self.open.insert(order.range, (issue.clone(), position));
            }
        }
    }

    /// Forgets the orders of these ranges that have ended.
    pub fn prune(&mut self, touched: &[RangeId], map: &Map) {
        for range in touched.iter().filter(|&&range| map.order(range).is_none()) {
            self.open.remove(range);
        }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn warrant(&self, range: RangeId) -> Option<Warrant> {
        let (issue, position) = self.open.get(&range)?;
        Some(Warrant {
            order: issue.orders[*position as usize].clone(),
            header: issue.certified.header.clone(),
            certificate: issue.certified.certificate.clone(),
            position: *position,
            path: issue.tree.path(*position),
        })
    }

    /// The blocks with open orders, by height.
    pub fn issues(&self) -> impl Iterator<Item = &Issue> {
        let by_height = self.open.values().map(|(issue, _)| (issue.certified.header.height, &**issue));
        by_height.collect::<BTreeMap<_, _>>().into_values()
    }
}
