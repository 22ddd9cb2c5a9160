//! What passes between an approver's two loops, the [`Desk`](crate::Desk) and the [`Approver`](crate::Approver).

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_chain::{ChainClient, Denial};
use countersign_types::disk::Lsn;
use countersign_types::wire::health::DiskMark;
use countersign_types::{Charter, CopyId, LinkEvent, Message, Peer, ProcessId, RangeId, Role, Signed};

pub type Marks = BTreeMap<ProcessId, Signed<DiskMark>>;

/// A parcel's recipient and its number.
pub type Label = (ProcessId, u64);

/// From the desk. Those of one [`Errand::sender`] must stay in order.
pub enum Errand {
    Message(Peer, Message),
    Link(Peer, LinkEvent),
    LinkDown(Peer),
    Refused(ProcessId, Denial),
    /// It came with a deposit.
    Mark(ProcessId, Box<Signed<DiskMark>>),
    /// Record whether a slow node may hold a long grant.
    MarkLongGrants(bool),
    /// Record that the depot's log begins here. What goes before has these marks.
    Trim(Lsn, Marks),
    SaveParcels(Vec<u8>),
    /// Which of these parcels are only for copies that have been removed? Each has a row for each deposit.
    FindVoid(Vec<(Label, RangeId, CopyId)>),
}

impl Errand {
    /// The process that has caused it, if any.
    pub fn sender(&self) -> Option<ProcessId> {
        match self {
            Self::Message(peer, _) | Self::Link(peer, _) | Self::LinkDown(peer) => Some(peer.id),
            Self::Refused(id, _) | Self::Mark(id, _) => Some(*id),
            Self::MarkLongGrants(_) | Self::Trim(..) | Self::SaveParcels(_) | Self::FindVoid(_) => None,
        }
    }
}

/// To the desk, in order.
pub enum News {
    Terms(Terms),
    LongGrantsMarked,
    Trimmed(Lsn),
    Void(Vec<Label>),
}

/// All that the desk knows of the command log.
#[derive(Clone)]
pub struct Terms {
    pub(crate) newest: Arc<Charter>,
    pub(crate) in_force: Arc<Charter>,
    pub(crate) copies: BTreeMap<ProcessId, u32>,
}

impl Terms {
    pub(crate) fn of(chain: &ChainClient) -> Self {
        let (map, in_force) = (chain.map(), chain.map().charter().clone());
        let copies = in_force.with_role(Role::Node).map(|node| (node, map.copies_on(node))).collect();
        Self { newest: chain.charter().clone(), in_force, copies }
    }
}
