//! The part of an approver that writes wait for: it answers claims and deposits, and passes all else on.
//!
//! It has the approver's links and a loop to itself. It never waits for a disk or reads the map, so no vote, block or `status`
//! holds it up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_types::disk::{DiskError, Wal};
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::Parcel;
use countersign_types::{
    Charter, Feature, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role, Signed,
};

use crate::Approver;
use crate::claims::Register;
use crate::depot::{Depot, FIRST_PAIR, Pair};
use crate::depot_log::DepotLog;
use crate::limits::*;
use crate::post::{Errand, Label, Marks, News, Terms};
use crate::quota::Quota;
use crate::receipts::Receipts;

pub struct Desk {
    terms: Terms,
    quota: Quota,
    claims: Register,
    depot: Depot,
    log: DepotLog,
    receipts: Receipts,
    /// Those that the other loop has yet to be given.
    marks: Marks,
    /// When each node's link last brought anything.
    heard_ms: BTreeMap<ProcessId, Millis>,
    /// The nodes whose last heartbeats say that their loops are often held up.
    starved: BTreeSet<ProcessId>,
    /// When and where to look on for parcels that no one needs. `None` while the other loop is at it.
    sweep_at_ms: Option<Millis>,
    sweep_from: Option<Pair>,
    ticked_ms: Millis,
    /// For the runtime to give to [`Approver::run_errand`].
    pub errands: Vec<Errand>,
}

impl Desk {
    /// `seed` is that of the approver's start.
    pub fn open(approver: &mut Approver, wal: Box<dyn Wal>, seed: u64, now: Now) -> Result<Self, DiskError> {
        let (chain, mut depot) = (approver.chain_mut(), Depot::new(seed));
        let log = DepotLog::open(wal, chain.files(), &mut depot)?;
        let mut desk = Self {
            terms: Terms::of(chain),
            quota: Quota::default(),
            claims: Register::open(seed, chain.head().height == 0, chain.files(), now.steady_ms),
            marks: log.marks.clone(),
            depot,
            log,
            receipts: Receipts::default(),
            heard_ms: BTreeMap::new(),
            starved: BTreeSet::new(),
            sweep_at_ms: Some(0),
            sweep_from: None,
            ticked_ms: now.steady_ms,
            errands: Vec::new(),
        };
        desk.receipts.synced = desk.log.submit()?;
        desk.take_news(now, News::Terms(desk.terms.clone()));
        Ok(desk)
    }

    /// Whether it should be flushed again within a millisecond or two, though nothing happens.
    pub fn is_timing_its_disk(&self) -> bool {
        self.receipts.has_untold()
    }

    /// Returns what is left to do before a clean stop.
    pub fn close(mut self) -> Vec<Errand> {
        self.pass_marks();
        self.errands.extend(self.log.save(&self.depot));
        self.errands
    }

    pub fn take_news(&mut self, now: Now, news: News) {
        match news {
            News::Terms(terms) => {
                if terms.in_force.has(Feature::SyncedDeposits) {
                    self.log.switch_on(&self.depot);
                }
                self.terms = terms;
            }
            News::LongGrantsMarked => self.claims.note_marked(),
            News::Trimmed(start) => self.log.note_trimmed(start),
            News::Void(labels) => {
                self.remove_void(&labels);
                self.sweep_at_ms = Some(now.steady_ms + self.sweep_from.map_or(SWEEP_MS, |_| 0));
            }
        }
    }

    fn serve(&mut self, now_ms: Millis, from: Peer, message: HealthMessage, out: &mut Outbox) {
        let charter = &self.terms.newest;
        match message {
            HealthMessage::Claims(mut claims) => {
                claims.peers.retain(|&peer, _| charter.member(peer).is_some());
                claims.lasts_ms = self.claims.allow(claims.lasts_ms, now_ms, &mut self.errands);
                let is_new = |&peer: &ProcessId| {
                    self.depot.holds(peer, from.id) && !self.claims.is_claiming(from.id, peer)
                };
                let must_collect = self.starved.contains(&from.id) && claims.peers.keys().any(is_new);
                out.send_any(from, self.claims.note(from.id, claims, &self.depot, now_ms));
                out.send_any(from, must_collect.then(|| self.offer(from.id)).flatten());
            }
            HealthMessage::AskRivals => out.send(from, self.claims.tell(from.id, &self.depot, now_ms)),
            HealthMessage::Deposit(parcels, mark) if self.receipts.has_room(self.log.end()) => {
                if let Some(mark) = mark {
                    self.log.note_mark(from.id, &mark);
                    if self.marks.get(&from.id).is_none_or(|kept| kept.value < mark.value) {
                        self.marks.insert(from.id, *mark);
                    }
                }
                self.depot.prefetch(&parcels);
                self.take(now_ms, from, parcels);
            }
            HealthMessage::AskUncollected => {
                let peers = charter.with_role(Role::Node).filter(|&peer| self.depot.holds(from.id, peer));
                out.send(from, HealthMessage::Uncollected(peers.collect()))
            }
            HealthMessage::Collected(mut numbers) => {
                numbers.truncate(MESSAGE_DEPOSITS);
                self.remove(from.id, numbers);
                self.claims.untold.insert(from.id);
                out.send_any(from, self.offer(from.id));
            }
            _ => {}
        }
    }

    /// A starved node gets no parcels of the peers that still go on without it, unless it needs a grant against one. Later ones
    /// will replace those, and checking each write's would take more of its time than the write itself.
    fn offer(&self, node: ProcessId) -> Option<HealthMessage> {
        let is_pressing = |peer| !self.claims.is_claiming(peer, node) || self.claims.is_claiming(node, peer);
        self.depot.offer(node, |peer| !self.starved.contains(&node) || is_pressing(peer))
    }

    fn take(&mut self, now_ms: Millis, from: Peer, parcels: Vec<Signed<Parcel>>) {
        let (copies, mut ids) = (self.terms.copies.get(&from.id).copied().unwrap_or(0), Vec::new());
        for parcel in parcels.into_iter().take(MESSAGE_DEPOSITS).filter(|it| it.signer == from.id) {
            let Parcel { peer, id, .. } = parcel.value;
            if self.terms.newest.member(peer).is_some()
                && !self.claims.has_granted(peer, from.id, now_ms)
                && self.depot.admits(&parcel, copies)
            {
                let number = self.depot.next_number();
                self.log.note_shelved(number, &parcel);
                self.depot.shelve(number, parcel);
                ids.push(id);
            }
        }
        self.receipts.add(self.log.end(), from, ids, now_ms);
    }

    fn remove(&mut self, node: ProcessId, numbers: Vec<u64>) {
        self.log.note_removed(node, self.depot.remove(node, numbers));
    }

    fn remove_void(&mut self, labels: &[Label]) {
        for labels in labels.chunk_by(|a, b| a.0 == b.0) {
            self.remove(labels[0].0, labels.iter().map(|it| it.1).collect());
        }
    }

    /// Drops what no one needs: the word of a node that operators have given up, and that for copies which have been removed.
    fn sweep(&mut self, now_ms: Millis) {
        let (mut void, mut copies, charter) = (Vec::new(), Vec::new(), &self.terms.in_force);
        let from = self.sweep_from.unwrap_or(FIRST_PAIR);
        self.sweep_from = self.depot.walk(from, WALKED_DEPOSITS, |number, Signed { signer, value, .. }| {
            if charter.has_given_up(*signer) || charter.has_given_up(value.peer) {
                void.push((value.peer, number));
            } else {
                copies.extend(value.deposits.iter().map(|it| ((value.peer, number), it.range, it.to)));
            }
        });
        self.remove_void(&void);
        if copies.is_empty() {
            self.sweep_at_ms = Some(now_ms + SWEEP_MS);
        } else {
            self.errands.push(Errand::FindVoid(copies));
        }
    }

    fn pass_marks(&mut self) {
        let marks = std::mem::take(&mut self.marks);
        self.errands.extend(marks.into_iter().map(|(node, mark)| Errand::Mark(node, mark.into())));
    }
}

impl Machine for Desk {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        use HealthMessage::{AskRivals, AskUncollected, Claims, Collected, Deposit, Heartbeat};
        if self.terms.newest.role(from.id) != Some(Role::Node) {
            return self.errands.push(Errand::Message(from, message));
        }
        self.heard_ms.insert(from.id, now.steady_ms);
        match message {
            Message::Health(
                message @ (Claims(_) | AskRivals | Deposit(..) | AskUncollected | Collected(_)),
            ) => match self.quota.charge_at_desk(now.steady_ms, from.id, &message) {
                Ok(()) => self.serve(now.steady_ms, from, message, out),
                Err(denial) => self.errands.push(Errand::Refused(from.id, denial)),
            },
            Message::Health(ref heartbeat @ Heartbeat(ref beat)) => {
                // Both come before the answer, whose record of the node's start lets its copies recover.
                if self.quota.charge_at_desk(now.steady_ms, from.id, heartbeat).is_ok() {
                    match u64::from(beat.stats.paused_percent) >= SLOW_PAUSED_PERCENT {
                        true => self.starved.insert(from.id),
                        false => self.starved.remove(&from.id),
                    };
                    out.send_any(from, self.offer(from.id));
                }
                self.errands.extend(self.marks.remove(&from.id).map(|it| Errand::Mark(from.id, it.into())));
                self.errands.push(Errand::Message(from, message));
            }
            _ => self.errands.push(Errand::Message(from, message)),
        }
    }

    fn handle_link_event(&mut self, _: Now, peer: Peer, event: LinkEvent) {
        self.errands.push(Errand::Link(peer, event));
    }

    fn handle_link_down(&mut self, _: Now, peer: Peer, _: &mut Outbox) {
        if peer.guest == 0 {
            self.heard_ms.remove(&peer.id);
        }
        self.errands.push(Errand::LinkDown(peer));
    }

    fn handle_tick(&mut self, Now { steady_ms: now_ms, .. }: Now, out: &mut Outbox) {
        let ticked_ms = std::mem::replace(&mut self.ticked_ms, now_ms);
        if now_ms - ticked_ms >= PAUSE_MS {
            self.claims.note_pause(now_ms, now_ms - ticked_ms);
        }
        let hears = |node| self.heard_ms.get(&node).is_some_and(|at_ms| now_ms - at_ms < HEARD_MS);
        self.claims.poll(&self.depot, now_ms, hears).into_iter().for_each(|(node, it)| out.send(node, it));
        self.claims.review_mark(now_ms, &mut self.errands);
        if now_ms / REVIEW_MS != ticked_ms / REVIEW_MS {
            self.pass_marks();
        }
        if self.sweep_at_ms.take_if(|at_ms| now_ms >= *at_ms).is_some() {
            self.sweep(now_ms);
        }
        self.log.tick(now_ms, self.receipts.synced, &self.depot, &mut self.errands);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.log.submit().map(|synced| self.receipts.send(synced, now.steady_ms, out))
    }

    fn charter(&self) -> &Arc<Charter> {
        &self.terms.newest
    }
}
