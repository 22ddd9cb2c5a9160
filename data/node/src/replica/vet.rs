//! Data that came in a snapshot is compared with the other copies before it counts as a witness of its own.
//!
//! Until then the copy names its ancestors in every digest, and [`verdict`](super::verdict) does not let it
//! confirm them. It asks the leader for one piece after another, so its pass outlasts any change of leader.
//!
//! A learner finishes the pass before it consents to its promotion, since a sound copy is about to be deleted.
//! A repair is not held up, and its copy is compared afterwards, slowly.

use std::collections::VecDeque;

use countersign_types::order::{Cause, Task};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Body, Cursor, Index};
use countersign_types::{CopyId, Millis};

use super::Replica;
use crate::host::Host;
use crate::record::Record;

/// A piece on which no verdict has come by then is compared again.
const RETRY_MS: Millis = 500;
/// A dispute lasts until operators end it, so there is no hurry.
const DISPUTED_RETRY_MS: Millis = 5000;
/// After this many requests without a verdict, a learner stops waiting for a voter whose disk is full.
const PATIENT_ASKS: u32 = 6;
/// It takes as many snapshots in a row, each from a copy that was never compared, to lose an ancestor.
pub const MAX_ANCESTORS: usize = 64;
const MAX_COMPARED: usize = 16;

struct Compared {
    index: Index,
    is_hashed: bool,
    /// Where the piece ended, if it is hashed.
    next: Option<Cursor>,
}

/// A copy's pass over data that it has from others.
pub struct Vetting {
    ancestors: Vec<CopyId>,
    /// All before this has agreed.
    from: Cursor,
    /// The entries that compared the piece at `from`. A slow voter's verdict may be on any of them.
    compared: VecDeque<Compared>,
    ask_at: Millis,
    /// Requests since the last verdict.
    unanswered: u32,
}

impl Replica {
    /// The copies whose faults this one's data may share.
    pub(super) fn ancestors(&self) -> &[CopyId] {
        self.vetting.as_ref().map_or(&[], |vetting| &vetting.ancestors)
    }

    /// Notes that some of the data came from these copies, and starts the pass again.
    pub(super) fn descend_from(&mut self, host: &mut Host, sources: &[CopyId]) {
        let mut ancestors = self.vetting.take().map_or(Vec::new(), |vetting| vetting.ancestors);
        for source in sources.iter().take(MAX_ANCESTORS) {
            if !ancestors.contains(source) && ancestors.len() < MAX_ANCESTORS {
                ancestors.push(*source);
            }
        }
        if !ancestors.is_empty() {
            let vetting = Vetting {
                ancestors,
                from: Cursor::START,
                compared: VecDeque::new(),
                ask_at: 0,
                unanswered: 0,
            };
            self.vetting = Some(Box::new(vetting));
            host.lists.unvetted.insert(self.range());
        }
    }

    /// Asks for the next piece to be compared, if that is due.
    pub fn vet(&mut self, host: &mut Host) {
        let is_ready = self.is_ready();
        let Some(vetting) = &mut self.vetting else { return };
        host.lists.unvetted.insert(self.summary.shape.range);
        if !is_ready || host.time() < vetting.ask_at {
            return;
        }
        vetting.ask_at = host.time() + host.peers.patience(RETRY_MS);
        vetting.unanswered = vetting.unanswered.saturating_add(1);
        let from = vetting.from.clone();
        match self.leader_seat(host) {
            Some(leader) => self.send(host, leader, Body::Compare { from }),
            None => self.compare(host, from),
        }
    }

    /// Whether this is a learner that must finish its pass before it may be promoted.
    pub(super) fn awaits_vetting(&self, host: &Host) -> bool {
        let (shape, map) = (self.shape(), host.chain.map());
        let is_repair = |task: &Task| matches!(task, Task::Move { cause: Cause::Repair, .. });
        // A full disk applies nothing, and the other voters may be kin. Moving off it is the remedy.
        let is_hopeless = |vetting: &Vetting| {
            vetting.unanswered > PATIENT_ASKS && shape.voters.iter().any(|seat| host.is_full(seat.node))
        };
        self.vetting.as_ref().is_some_and(|vetting| !is_hopeless(vetting))
            && shape.learner.is_some_and(|seat| seat.copy == self.copy)
            && !map.order(shape.range).is_some_and(|order| is_repair(&order.task))
            // Any move whose range has a dead voter ends by removing that one.
            && !shape.voters.iter().any(|seat| map.is_dead(seat.node))
            && !planted("skip-vetting")
    }

    /// The entry just applied compares the piece that begins at `from`.
    pub(super) fn note_comparing(&mut self, from: &Cursor) {
        let index = self.applied();
        if let Some(vetting) = self.vetting.as_mut().filter(|vetting| vetting.from == *from) {
            vetting.compared.truncate(MAX_COMPARED - 1);
            vetting.compared.push_front(Compared { index, is_hashed: false, next: None });
        }
    }

    pub(super) fn note_compared(&mut self, index: Index, next: Option<&Cursor>) {
        let mut entries = self.vetting.iter_mut().flat_map(|vetting| &mut vetting.compared);
        if let Some(compared) = entries.find(|compared| compared.index == index) {
            *compared = Compared { index, is_hashed: true, next: next.cloned() };
        }
    }

    pub(super) fn handle_agreed(&mut self, host: &mut Host, index: Index) {
        let Some(vetting) = &mut self.vetting else { return };
        let is_meant = |compared: &&Compared| compared.index == index && compared.is_hashed;
        let Some(next) = vetting.compared.iter().find(is_meant).map(|compared| compared.next.clone()) else {
            return;
        };
        vetting.compared.clear();
        let Some(next) = next else {
            host.append(&Record::Vetted { range: self.range(), copy: self.copy });
            return self.end_vetting(host);
        };
        (vetting.from, vetting.ask_at, vetting.unanswered) = (next, 0, 0);
        if self.awaits_vetting(host) {
            self.vet(host);
        }
    }

    pub fn end_vetting(&mut self, host: &mut Host) {
        self.vetting = None;
        self.mark_unsaved(host);
    }

    pub(super) fn handle_disputed(&mut self, host: &Host) {
        self.lists_rows = true;
        if let Some(vetting) = &mut self.vetting {
            (vetting.ask_at, vetting.unanswered) = (host.time() + DISPUTED_RETRY_MS, 0);
        }
    }
}
