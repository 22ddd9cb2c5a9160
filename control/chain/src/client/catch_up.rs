//! Asking for blocks, or a checkpoint, from whoever is ahead.
//!
//! A claim to be ahead is only a lead. One source is asked at first, and another as well whenever the last has taken
//! too long, so a slow one costs that wait and no more. The first answer that holds is taken.
//!
//! A checkpoint skips the rules and rests on approvers' signatures alone. So a process takes one only while it
//! starts, a node only if it has neither a chain nor data, and otherwise only when operators have voided its
//! chain. An approver takes one only if it started with no log, and then checks what it skipped in `backfill`.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::report::{Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Millis, Outbox, Peer, ProcessId, Role};

use super::store::Store;
use crate::limits::*;
use crate::pace::Pace;
use crate::{Allowance, Claim, Denial, Excuse, Handled, Ledger};

#[derive(Clone, Copy)]
pub(super) struct Lead {
    pub peer: Peer,
    pub height: Height,
    pub due_ms: Millis,
}

/// A checkpoint's height and length.
type OfferId = (Height, u64);

enum Stage {
    Blocks,
    /// With its parts so far.
    Checkpoint(OfferId, Vec<u8>, Allowance),
    /// The answer has come, and is being checked.
    Answered,
}

struct Request {
    lead: Lead,
    started_ms: Millis,
    until_ms: Millis,
    stage: Stage,
    /// Whether a checkpoint that was asked for well after this one has come first.
    is_overtaken: bool,
}

#[derive(Default)]
pub(super) struct CatchUp {
    leads: VecDeque<Lead>,
    requests: BTreeMap<ProcessId, Request>,
    pace: Pace,
    /// When each source lately gave a checkpoint that others have not confirmed. It is asked only for blocks.
    unconfirmed_ms: BTreeMap<ProcessId, Millis>,
    /// What has been found against sources, for the client to take.
    pub denials: Vec<(ProcessId, Denial)>,
    /// Whether the head has ever been fresh since the process started.
    pub has_arrived: bool,
    /// Set for a node that holds data, and for a node or an approver that started with a log.
    pub must_replay: bool,
    /// Whether this process holds proof against the approvers.
    pub is_halted: bool,
}

impl CatchUp {
    pub fn forget(&mut self, peer: Peer) {
        self.requests.retain(|_, request| request.lead.peer != peer);
        self.leads.retain(|lead| lead.peer != peer);
    }

    /// Notes that `peer` claims a chain of this height.
    pub fn note_lead(&mut self, now_ms: Millis, peer: Peer, height: Height, store: &Store, out: &mut Outbox) {
        let is_far = height > store.head().height + APPROVER_SKIP_BLOCKS;
        let grace_ms = match store.role {
            // Only another approver can spare it the replay, and it hears of one within a poll.
            Role::Approver if is_far && self.may_skip(store) && !store.approvers.contains(&peer.id) => {
                POLL_MS
            }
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
        self.may_skip(store)
            && (store.role != Role::Approver || store.approvers.contains(&lead.peer.id))
            && !self.unconfirmed_ms.contains_key(&lead.peer.id)
            && self.unconfirmed_ms.len() < MAX_UNCONFIRMED
    }

    fn may_skip(&self, store: &Store) -> bool {
        match store.role {
            // Other approvers with no log may have made its empty one fresh.
            Role::Approver => {
                !(self.must_replay || self.is_halted || (self.has_arrived && store.head().height > 0))
            }
            _ if store.stranded => true,
            _ if self.is_halted || self.has_arrived => false,
            Role::Node => !self.must_replay,
            Role::Coordinator | Role::Router | Role::Observer | Role::Reader => true,
        }
    }

    pub fn fetch_if_behind(&mut self, now_ms: Millis, store: &Store, out: &mut Outbox) {
        let (own_height, may_skip) = (store.head().height, self.may_skip(store));
        let is_over = |request: &Request| {
            now_ms >= request.until_ms || (matches!(request.stage, Stage::Checkpoint(..)) && !may_skip)
        };
        let over: Vec<_> = self.requests.values().filter(|it| is_over(it)).map(|it| it.lead).collect();
        over.into_iter().for_each(|lead| self.give_up(now_ms, lead));

        self.unconfirmed_ms.retain(|_, since_ms| now_ms < *since_ms + UNCONFIRMED_REST_MS && !store.stranded);
        if self.unconfirmed_ms.values().any(|since_ms| now_ms < since_ms + BLOCKS_HEDGE_MS) {
            return;
        }
        self.leads.retain(|lead| lead.height > own_height || store.stranded);
        let is_due = |lead: &Lead| now_ms >= lead.due_ms && !self.requests.contains_key(&lead.peer.id);
        let is_replaying = self.unconfirmed_ms.len() >= MAX_UNCONFIRMED;
        let rank = |lead: &Lead| {
            (self.unconfirmed_ms.contains_key(&lead.peer.id) && !is_replaying, self.pace.rank(lead.peer.id))
        };
        let Some(lead) = self.leads.iter().copied().filter(is_due).min_by_key(rank) else { return };
        let far = if store.role == Role::Approver { APPROVER_SKIP_BLOCKS } else { SKIP_BLOCKS };
        let skips = self.may_skip_to(lead, store) && (store.stranded || lead.height - own_height > far);
        let hedge_ms = if skips { CHECKPOINT_HEDGE_MS } else { BLOCKS_HEDGE_MS };
        // A source that has been slower lately is not waited for at all.
        let is_awaited = |it: &Request| now_ms < it.started_ms + hedge_ms && rank(&it.lead) <= rank(&lead);
        if self.requests.values().any(is_awaited) {
            return;
        }
        self.leads.retain(|other| other.peer != lead.peer);
        if skips {
            self.request_checkpoint(now_ms, lead, out);
        } else {
            out.send(lead.peer, ChainMessage::Fetch { after: own_height });
            self.start(now_ms, lead, BLOCKS_TIMEOUT_MS, Stage::Blocks);
        }
    }

    /// Ends the request that brought a checkpoint which has yet to be confirmed, and may never be.
    pub fn replay_meanwhile(&mut self, now_ms: Millis, lead: Lead, store: &Store) {
        self.unconfirmed_ms.insert(lead.peer.id, now_ms);
        self.note_winner(lead);
        self.finish(now_ms, lead.peer.id);
        self.queue(lead, store);
    }

    pub fn request_checkpoint(&mut self, now_ms: Millis, lead: Lead, out: &mut Outbox) {
        out.send(lead.peer, ChainMessage::FetchMap { height: 0, offset: 0 });
        self.start(
            now_ms,
            lead,
            PART_TIMEOUT_MS,
            Stage::Checkpoint((0, 0), Vec::new(), Allowance::default()),
        );
    }

    fn start(&mut self, now_ms: Millis, lead: Lead, timeout_ms: Millis, stage: Stage) {
        let request =
            Request { lead, started_ms: now_ms, until_ms: now_ms + timeout_ms, stage, is_overtaken: false };
        self.requests.insert(lead.peer.id, request);
    }

    /// Ends the request to this source, however it went.
    pub fn finish(&mut self, now_ms: Millis, source: ProcessId) {
        if let Some(request) = self.requests.remove(&source) {
            self.pace.note(now_ms, source, now_ms - request.started_ms);
        }
    }

    /// Ends a request that brought nothing. Its source is named if it was overtaken, or the log is not as long as it said.
    pub fn give_up(&mut self, now_ms: Millis, Lead { peer, height, .. }: Lead) {
        if let Some(slow) = self.requests.get(&peer.id).filter(|it| it.is_overtaken) {
            let detail = format!("had not given its checkpoint after {} ms", now_ms - slow.started_ms);
            self.denials.push((peer.id, Denial::of(Kind::SlowSource, peer.id, detail)));
        }
        self.finish(now_ms, peer.id);
        let detail = format!("claims a log of {height} blocks, and does not give it");
        let report = Report::observed(Kind::RivalHead, peer.id, None, detail);
        self.denials.push((peer.id, Denial::unless(Claim::Height(height), report)));
    }

    /// Returns whether blocks were asked of this peer. If so, call [`Self::finish`] once they are dealt with.
    pub fn note_blocks(&mut self, from: Peer) -> bool {
        let request = self.requests.get_mut(&from.id);
        let asked = request.filter(|it| it.lead.peer == from && matches!(it.stage, Stage::Blocks));
        asked.map(Request::answered).is_some()
    }

    /// Returns the checkpoint once it is whole. Call [`Self::finish`] once that is dealt with.
    pub fn receive_part(
        &mut self,
        now_ms: Millis,
        from: Peer,
        (id, offset, part): (OfferId, u64, &[u8]),
        store: &Store,
        out: &mut Outbox,
    ) -> Handled<Option<(Lead, Vec<u8>)>> {
        let request =
            self.requests.get_mut(&from.id).filter(|it| it.lead.peer == from).ok_or(Excuse::Late)?;
        let Stage::Checkpoint(wanted, held, allowance) = &mut request.stage else {
            return Err(Excuse::Late.into());
        };
        if offset != if *wanted == id { held.len() as u64 } else { 0 } {
            return Err(Excuse::Late.into());
        }
        // A sender may start over with a newer checkpoint, but its time runs on.
        *wanted = id;
        held.truncate(offset as usize);
        held.extend_from_slice(part);
        let is_approver = store.approvers.contains(&from.id);
        let limit_bytes = if is_approver { MAX_CHECKPOINT_BYTES } else { MAX_PEER_CHECKPOINT_BYTES };
        let denial = if !allowance.admits(store.todays_lineage(), held, id.1, limit_bytes) {
            Denial::of(Kind::Flood, from.id, format!("offered a checkpoint of {} bytes", id.1))
        } else if held.len() as u64 >= id.1 {
            let whole = std::mem::take(held);
            request.answered();
            return Ok(Some((request.lead, whole)));
        } else if part.len() >= PART_BYTES {
            out.send(from, ChainMessage::FetchMap { height: id.0, offset: held.len() as u64 });
            request.until_ms = now_ms + PART_TIMEOUT_MS;
            return Ok(None);
        } else {
            Denial::of(Kind::UncertifiedChain, from.id, "sent a checkpoint of the map that ends early")
        };
        self.finish(now_ms, from.id);
        Err(denial)
    }

    /// Takes a checkpoint's ledger, which today's approvers stand behind, unless it has been overtaken.
    pub fn install(&mut self, lead: Lead, ledger: Ledger, store: &mut Store) -> Handled {
        let charter = ledger.map().charter().number;
        let is_newer = if store.stranded {
            !ledger.lineage().is_superseded(charter)
        } else {
            ledger.head().height > store.head().height && charter >= store.ledger.map().charter().number
        };
        let is_void =
            ledger.certified.as_ref().is_none_or(|certified| store.lineage().is_void(&certified.header));
        if is_void || !is_newer || !self.may_skip(store) {
            return Err(Excuse::Late.into());
        }
        store.install(ledger);
        self.unconfirmed_ms.remove(&lead.peer.id);
        self.note_winner(lead);
        self.queue(lead, store);
        Ok(())
    }

    /// The other transfers go on until the head is fresh, since a liar can be quick with an old checkpoint.
    fn note_winner(&mut self, lead: Lead) {
        let winner_ms = self.requests.get(&lead.peer.id).map_or(0, |it| it.started_ms);
        self.requests
            .values_mut()
            .for_each(|it| it.is_overtaken |= it.started_ms + CHECKPOINT_HEDGE_MS <= winner_ms);
    }
}

impl Request {
    fn answered(&mut self) {
        (self.stage, self.until_ms) = (Stage::Answered, Millis::MAX);
    }
}
