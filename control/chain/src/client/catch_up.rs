//! Getting blocks, or a snapshot, from whoever is ahead.
//!
//! A claim to be ahead is only a lead. Leads take turns, one request at a time, so a liar wastes its own turn
//! and no more.
//!
//! A snapshot skips the rules and rests on approvers' signatures alone. So a process takes one only while it
//! starts, a node only if it has neither a chain nor data, and otherwise only when operators have voided its
//! chain.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_types::block::{Head, SealedBlock};
use countersign_types::report::{Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Millis, Now, Outbox, Peer, Role};

use super::serve::PART_BYTES;
use super::{ChainClient, Touched};
use crate::{CertificateError, Ledger, Rejection, SnapshotError};

/// How long a pushed block may take to arrive before it is fetched instead.
const PUSH_GRACE_MS: Millis = 250;
/// An approver that lacks a block is probably holding up the next one.
const APPROVER_GRACE_MS: Millis = 20;
const BLOCKS_TIMEOUT_MS: Millis = 500;
const PART_TIMEOUT_MS: Millis = 3_000;
/// Leads other than approvers.
const MAX_LEADS: usize = 4;
/// A newcomer replays this many blocks rather than take a snapshot.
pub(super) const SKIP_BLOCKS: Height = 16;
/// A snapshot is decoded before it can be checked, and may then take ten times this. An approver may send twice
/// the map of 1.8 million ranges, and anyone else five times that of 180,000.
const MAX_SNAPSHOT_BYTES: u64 = 128 << 20;
const MAX_PEER_SNAPSHOT_BYTES: u64 = 32 << 20;
/// No honest message holds more.
const MAX_BLOCKS_PER_MESSAGE: usize = 64;

#[derive(Clone, Copy)]
struct Lead {
    peer: Peer,
    height: Height,
    due_ms: Millis,
}

struct Request {
    lead: Lead,
    until_ms: Millis,
    /// For a snapshot: its height and length, and the parts so far.
    snapshot: Option<((Height, u64), Vec<u8>)>,
}

#[derive(Default)]
pub(super) struct CatchUp {
    leads: VecDeque<Lead>,
    request: Option<Request>,
    /// Whether the head has ever been fresh since the process started.
    pub has_arrived: bool,
    must_replay: bool,
}

impl CatchUp {
    pub fn forget(&mut self, peer: Peer) {
        self.request.take_if(|request| request.lead.peer == peer);
        self.leads.retain(|lead| lead.peer != peer);
    }
}

impl ChainClient {
    /// Notes that `peer` claims a chain of this height.
    pub(super) fn note_lead(&mut self, now: Now, peer: Peer, height: Height, out: &mut Outbox) {
        let grace_ms = match self.role {
            _ if !self.catch_up.has_arrived => 0,
            Role::Approver => APPROVER_GRACE_MS,
            _ => PUSH_GRACE_MS,
        };
        self.queue_lead(Lead { peer, height, due_ms: now.steady_ms + grace_ms });
        if grace_ms == 0 {
            self.fetch_if_behind(now, out);
        }
    }

    fn queue_lead(&mut self, new: Lead) {
        let (own_height, stranded) = (self.head().height, self.stranded);
        let leads = &mut self.catch_up.leads;
        leads.retain(|lead| lead.height > own_height || stranded);
        if let Some(lead) = leads.iter_mut().find(|lead| lead.peer.id == new.peer.id) {
            lead.due_ms = lead.due_ms.min(new.due_ms);
            return;
        }
        match self.charter.role(new.peer.id) {
            Some(Role::Approver) => leads.push_back(new),
            Some(Role::Node | Role::Router) if leads.len() < MAX_LEADS => leads.push_back(new),
            _ => {}
        }
    }

    /// For a node that holds data, which a false map could make it throw away.
    pub fn insist_on_replay(&mut self) {
        self.catch_up.must_replay = true;
    }

    fn may_skip(&self) -> bool {
        match self.role {
            Role::Approver => false,
            _ if self.stranded => true,
            _ if self.halt.is_some() || self.catch_up.has_arrived => false,
            Role::Node => self.head().height == 0 && !self.catch_up.must_replay,
            Role::Coordinator | Role::Router | Role::Observer | Role::Reader => true,
        }
    }

    pub(super) fn fetch_if_behind(&mut self, now: Now, out: &mut Outbox) {
        self.catch_up.request.take_if(|request| now.steady_ms >= request.until_ms);
        if self.catch_up.request.is_some() {
            return;
        }
        let (own_height, stranded) = (self.head().height, self.stranded);
        let leads = &mut self.catch_up.leads;
        leads.retain(|lead| lead.height > own_height || stranded);
        let due = leads.iter().position(|lead| now.steady_ms >= lead.due_ms);
        let Some(lead) = due.and_then(|position| leads.remove(position)) else { return };
        if self.may_skip() && (stranded || lead.height - own_height > SKIP_BLOCKS) {
            self.request_part(now, lead, (0, 0), Vec::new(), out);
        } else {
            out.send(lead.peer, ChainMessage::Fetch { after: own_height });
            self.catch_up.request =
                Some(Request { lead, until_ms: now.steady_ms + BLOCKS_TIMEOUT_MS, snapshot: None });
        }
    }

    fn request_part(&mut self, now: Now, lead: Lead, name: (Height, u64), held: Vec<u8>, out: &mut Outbox) {
        out.send(lead.peer, ChainMessage::FetchSnapshot { height: name.0, offset: held.len() as u64 });
        let until_ms = now.steady_ms + PART_TIMEOUT_MS;
        self.catch_up.request = Some(Request { lead, until_ms, snapshot: Some((name, held)) });
    }

    pub(super) fn receive_blocks(
        &mut self,
        now: Now,
        from: Peer,
        blocks: Vec<Arc<SealedBlock>>,
        head: Head,
        out: &mut Outbox,
    ) {
        let asked =
            self.catch_up.request.take_if(|request| request.lead.peer == from && request.snapshot.is_none());
        let (before, none_held) = (self.head().height, blocks.is_empty());
        // Comparing an old block may mean reading it from disk, and the last of them stands for the rest.
        let last_old = blocks.iter().rposition(|block| block.seal.header.height <= before);
        let mut blocks = blocks.into_iter().skip(last_old.unwrap_or(0)).take(MAX_BLOCKS_PER_MESSAGE);
        let sound = blocks.all(|block| self.receive_block(now, from, block, out));

        let lead = Lead { peer: from, height: head.height, due_ms: now.steady_ms };
        let is_behind = head.height > self.head().height;
        if asked.is_some() && self.head().height > before && self.catch_up.has_arrived && !is_behind {
            // The push was late. If the source is to blame, this finds a better one.
            self.source += 1;
        }
        if asked.is_some() && none_held && is_behind && self.may_skip() {
            return self.request_part(now, lead, (0, 0), Vec::new(), out);
        }
        if sound && !none_held && is_behind {
            self.queue_lead(lead);
        }
        self.fetch_if_behind(now, out);
    }

    /// Returns whether it is worth looking at the sender's further blocks.
    fn receive_block(&mut self, now: Now, from: Peer, block: Arc<SealedBlock>, out: &mut Outbox) -> bool {
        let seal = &block.seal;
        if seal.header.height <= self.head().height {
            let is_ours = self.hash_at(seal.header.height).is_none_or(|hash| hash == seal.header.hash());
            if !is_ours {
                self.compare(now, from, seal, out);
            }
            return is_ours;
        }
        let is_next = seal.header.height == self.head().height + 1;
        let Err(rejection) = self.extend(block.clone(), out) else { return true };
        match rejection {
            // After a gap a block may well be sound, and its charter unknown only for want of those before.
            Rejection::Detached | Rejection::Uncertified(CertificateError::UnknownCharter(_)) if !is_next => {
                return true;
            }
            Rejection::Uncertified(CertificateError::UnknownCharter(_)) => {
                self.show_seal(now, from, self.head().height, out)
            }
            Rejection::Uncertified(error) => self.report_uncertified(now, from, seal, &error),
            Rejection::Detached | Rejection::Void => self.compare(now, from, seal, out),
            Rejection::WrongCharter(_) | Rejection::OtherEntries => {
                let detail = format!("sent a block at height {}, but {rejection}", seal.header.height);
                self.report(now, Report::observed(Kind::UncertifiedChain, from.id, None, detail));
            }
            _ if rejection.is_unknown_rules() => {}
            _ => self.halt_on_invalid(now, seal, &rejection),
        }
        false
    }

    pub(super) fn receive_snapshot(
        &mut self,
        now: Now,
        from: Peer,
        name: (Height, u64),
        offset: u64,
        part: &[u8],
        out: &mut Outbox,
    ) {
        let is_awaited = |request: &mut Request| {
            let continues =
                |(wanted, held): &(_, Vec<u8>)| offset == if *wanted == name { held.len() as u64 } else { 0 };
            request.lead.peer == from && request.snapshot.as_ref().is_some_and(continues)
        };
        let Some(Request { lead, snapshot: Some((_, mut held)), .. }) =
            self.catch_up.request.take_if(is_awaited)
        else {
            return;
        };
        let max_bytes =
            if self.approvers.contains(&from.id) { MAX_SNAPSHOT_BYTES } else { MAX_PEER_SNAPSHOT_BYTES };
        // A sender that starts over goes to the back of the queue, so that it cannot keep the turn for ever.
        if offset != held.len() as u64 || name.1 > max_bytes {
            return self.queue_lead(lead);
        }
        held.extend_from_slice(part);
        if held.len() as u64 >= name.1 {
            self.install(now, lead, &held);
        } else if part.len() >= PART_BYTES {
            self.request_part(now, lead, name, held, out);
        }
        self.fetch_if_behind(now, out);
    }

    fn install(&mut self, now: Now, lead: Lead, snapshot: &[u8]) {
        let mut ledger = match Ledger::from_snapshot(self.ledger.lineage(), snapshot) {
            Ok(ledger) => ledger,
            Err(SnapshotError::UnknownRules(charter)) => return self.charter = charter,
            Err(error) => {
                let detail = format!("sent a snapshot of the map, but {error}");
                return self
                    .report(now, Report::observed(Kind::UncertifiedChain, lead.peer.id, None, detail));
            }
        };
        // The sender may not know of the latest epoch.
        let is_sound = ledger.learn_epoch(&self.ledger.lineage().revisions()).is_ok()
            && ledger.seal.as_ref().is_some_and(|seal| !self.ledger.lineage().is_void(&seal.header));
        let charter = ledger.map().charter().number;
        let is_newer = if self.stranded {
            !ledger.lineage().is_superseded(charter)
        } else {
            ledger.head().height > self.head().height && charter >= self.map().charter().number
        };
        if !(is_sound && is_newer && self.may_skip()) {
            return;
        }
        (self.ledger, self.stranded) = (ledger, false);
        self.history.forget_recent();
        self.touched = Touched::All;
        self.saving.note_snapshot();
        self.follow_lineage();
        self.confirm_freshness();
        self.queue_lead(lead);
    }
}
