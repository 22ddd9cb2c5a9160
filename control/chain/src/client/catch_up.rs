//! Asking for blocks, or a snapshot, from whoever is ahead.
//!
//! A claim to be ahead is only a lead. Leads take turns, one request at a time, so a liar wastes its own turn
//! and no more.
//!
//! A snapshot skips the rules and rests on approvers' signatures alone. So a process takes one only while it
//! starts, a node only if it has neither a chain nor data, and otherwise only when operators have voided its
//! chain. An approver takes one only if it started with no log, and then checks what it skipped in `backfill`.

use std::collections::VecDeque;

use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Millis, Outbox, Peer, Role};

use super::store::Store;
use crate::limits::{
    APPROVER_GRACE_MS, APPROVER_SKIP_BLOCKS, BLOCKS_TIMEOUT_MS, MAX_LEADS, MAX_PEER_SNAPSHOT_BYTES,
    MAX_SNAPSHOT_BYTES, PART_BYTES, PART_TIMEOUT_MS, PUSH_GRACE_MS, SKIP_BLOCKS,
};
use crate::{Denial, Excuse, Handled, Ledger, SnapshotError};

#[derive(Clone, Copy)]
pub(super) struct Lead {
    pub peer: Peer,
    pub height: Height,
    pub due_ms: Millis,
}

/// A snapshot's height and length.
type SnapshotId = (Height, u64);

struct Request {
    lead: Lead,
    until_ms: Millis,
    /// For a snapshot, its parts so far.
    snapshot: Option<(SnapshotId, Vec<u8>)>,
}

#[derive(Default)]
pub(super) struct CatchUp {
    leads: VecDeque<Lead>,
    request: Option<Request>,
    /// Whether the head has ever been fresh since the process started.
    pub has_arrived: bool,
    /// Set for a node that holds data, and for an approver that started with a log.
    pub must_replay: bool,
    /// Whether this process holds proof against the approvers.
    pub is_halted: bool,
}

impl CatchUp {
    pub fn forget(&mut self, peer: Peer) {
        self.request.take_if(|request| request.lead.peer == peer);
        self.leads.retain(|lead| lead.peer != peer);
    }

    /// Notes that `peer` claims a chain of this height.
    pub fn note_lead(&mut self, now_ms: Millis, peer: Peer, height: Height, store: &Store, out: &mut Outbox) {
        let grace_ms = match store.role {
            _ if !self.has_arrived => 0,
            Role::Approver => APPROVER_GRACE_MS,
            _ => PUSH_GRACE_MS,
        };
        self.queue(Lead { peer, height, due_ms: now_ms + grace_ms }, store);
        if grace_ms == 0 {
            self.fetch_if_behind(now_ms, store, out);
        }
    }

    pub fn queue(&mut self, new: Lead, store: &Store) {
        self.leads.retain(|lead| lead.height > store.head().height || store.stranded);
        if let Some(lead) = self.leads.iter_mut().find(|lead| lead.peer.id == new.peer.id) {
            lead.due_ms = lead.due_ms.min(new.due_ms);
            return;
        }
        match store.charter.role(new.peer.id) {
            Some(Role::Approver) => self.leads.push_back(new),
            Some(Role::Node | Role::Router) if self.leads.len() < MAX_LEADS => self.leads.push_back(new),
            _ => {}
        }
    }

    pub fn may_skip_to(&self, lead: Lead, store: &Store) -> bool {
        self.may_skip(store) && (store.role != Role::Approver || store.approvers.contains(&lead.peer.id))
    }

    fn may_skip(&self, store: &Store) -> bool {
        match store.role {
            Role::Approver => !(self.must_replay || self.is_halted || self.has_arrived),
            _ if store.stranded => true,
            _ if self.is_halted || self.has_arrived => false,
            Role::Node => store.head().height == 0 && !self.must_replay,
            Role::Coordinator | Role::Router | Role::Observer | Role::Reader => true,
        }
    }

    pub fn fetch_if_behind(&mut self, now_ms: Millis, store: &Store, out: &mut Outbox) {
        self.request.take_if(|request| now_ms >= request.until_ms);
        if self.request.is_some() {
            return;
        }
        let own_height = store.head().height;
        self.leads.retain(|lead| lead.height > own_height || store.stranded);
        let due = self.leads.iter().position(|lead| now_ms >= lead.due_ms);
        let Some(lead) = due.and_then(|position| self.leads.remove(position)) else { return };
        let far = if store.role == Role::Approver { APPROVER_SKIP_BLOCKS } else { SKIP_BLOCKS };
        if self.may_skip_to(lead, store) && (store.stranded || lead.height - own_height > far) {
            self.request_part(now_ms, lead, Default::default(), out);
        } else {
            out.send(lead.peer, ChainMessage::Fetch { after: own_height });
            self.request = Some(Request { lead, until_ms: now_ms + BLOCKS_TIMEOUT_MS, snapshot: None });
        }
    }

    /// Ends the request that blocks from this peer answer. Returns whether there was one.
    pub fn note_blocks(&mut self, from: Peer) -> bool {
        self.request.take_if(|request| request.lead.peer == from && request.snapshot.is_none()).is_some()
    }

    pub fn request_part(
        &mut self,
        now_ms: Millis,
        lead: Lead,
        held: (SnapshotId, Vec<u8>),
        out: &mut Outbox,
    ) {
        out.send(lead.peer, ChainMessage::FetchSnapshot { height: held.0.0, offset: held.1.len() as u64 });
        self.request = Some(Request { lead, until_ms: now_ms + PART_TIMEOUT_MS, snapshot: Some(held) });
    }

    pub fn receive_part(
        &mut self,
        now_ms: Millis,
        from: Peer,
        (id, offset, part): (SnapshotId, u64, &[u8]),
        store: &mut Store,
        out: &mut Outbox,
    ) -> Handled {
        let is_awaited = |request: &mut Request| {
            let continues =
                |(wanted, held): &(_, Vec<u8>)| offset == if *wanted == id { held.len() as u64 } else { 0 };
            request.lead.peer == from && request.snapshot.as_ref().is_some_and(continues)
        };
        let Some(Request { lead, snapshot: Some((_, mut held)), .. }) = self.request.take_if(is_awaited)
        else {
            return Err(Excuse::Late.into());
        };
        // A sender that starts over goes to the back of the queue, so that it cannot keep the turn for ever.
        if offset != held.len() as u64 {
            self.queue(lead, store);
            return Err(Excuse::Late.into());
        }
        let is_approver = store.approvers.contains(&from.id);
        if id.1 > if is_approver { MAX_SNAPSHOT_BYTES } else { MAX_PEER_SNAPSHOT_BYTES } {
            return Err(Denial::of(Kind::Flood, from.id, format!("offered a snapshot of {} bytes", id.1)));
        }
        held.extend_from_slice(part);
        if held.len() as u64 >= id.1 {
            self.install(lead, &held, store)
        } else if part.len() >= PART_BYTES {
            self.request_part(now_ms, lead, (id, held), out);
            Ok(())
        } else {
            Err(Denial::of(Kind::UncertifiedChain, from.id, "sent a snapshot of the map that ends early"))
        }
    }

    fn install(&mut self, lead: Lead, snapshot: &[u8], store: &mut Store) -> Handled {
        let mut ledger = match Ledger::from_snapshot(store.lineage(), snapshot) {
            Ok(ledger) => ledger,
            Err(SnapshotError::UnknownRules(charter)) => {
                store.charter = charter;
                return Err(Excuse::CannotJudge.into());
            }
            Err(error) => {
                let detail = format!("sent a snapshot of the map, but {error}");
                return Err(Denial::of(Kind::UncertifiedChain, lead.peer.id, detail));
            }
        };
        // The sender may not know of the latest epoch.
        let is_sound = ledger.learn_epoch(&store.lineage().revisions()).is_ok()
            && ledger.seal.as_ref().is_some_and(|seal| !store.lineage().is_void(&seal.header));
        let charter = ledger.map().charter().number;
        let is_newer = if store.stranded {
            !ledger.lineage().is_superseded(charter)
        } else {
            ledger.head().height > store.head().height && charter >= store.ledger.map().charter().number
        };
        // Keys that have been retired must not be able to set an approver off on a false map.
        let is_in_office =
            store.role != Role::Approver || ledger.next_charter().number >= store.charter.number;
        if !(is_sound && is_newer && is_in_office && self.may_skip(store)) {
            return Err(Excuse::Late.into());
        }
        store.install(ledger);
        self.queue(lead, store);
        Ok(())
    }
}
