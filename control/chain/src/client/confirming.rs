//! Holds what a source has sent until today's approvers, or the nodes, have [confirmed](crate::Confirmation) it, and gives
//! this process's own answer to such a question.

use std::sync::Arc;

use countersign_types::block::CertifiedBlock;
use countersign_types::report::Kind;
use countersign_types::wire::chain::{Assertion, ChainMessage};
use countersign_types::{Charter, Millis, Outbox, Peer, ProcessId, Role};

use super::catch_up::Lead;
use super::store::Store;
use crate::limits::{BLOCKS_TIMEOUT_MS, CONFIRM_WITHIN_MS, MAX_CLAIMS_PER_SENDER, PUSH_GRACE_MS};
use crate::{Confirmation, Denial, Handled, Ledger};

pub(super) enum Fetched {
    Blocks(Vec<Arc<CertifiedBlock>>),
    Map(Box<Ledger>),
    /// One whose rules are newer than this program, so that the map behind it cannot be read.
    Charter(Arc<Charter>),
}

pub(super) struct Held {
    pub lead: Lead,
    /// `None` if nothing waits but the report against a sender who has shown a false block.
    pub fetched: Option<Fetched>,
    pub confirmation: Confirmation,
    ask_at_ms: Millis,
    until_ms: Millis,
}

#[derive(Default)]
pub(super) struct Confirming(Vec<Held>);

impl Confirming {
    /// One thing at most is held from each source, and only in answer to a request.
    pub fn hold(&mut self, now_ms: Millis, lead: Lead, fetched: Fetched, confirmation: Confirmation) {
        self.0.retain(|held| held.lead.peer.id != lead.peer.id || held.fetched.is_none());
        self.ask(now_ms, lead, Some(fetched), confirmation);
    }

    /// Asks about a block that is older than any that this process remembers.
    pub fn doubt(&mut self, now_ms: Millis, peer: Peer, confirmation: Confirmation) -> Handled {
        if self.0.iter().filter(|held| held.lead.peer.id == peer.id).count() >= MAX_CLAIMS_PER_SENDER {
            return Err(Denial::of(
                Kind::Flood,
                peer.id,
                "sent more old blocks than approvers are asked about",
            ));
        }
        self.ask(now_ms, Lead { peer, height: 0, due_ms: now_ms }, None, confirmation);
        Ok(())
    }

    fn ask(&mut self, now_ms: Millis, lead: Lead, fetched: Option<Fetched>, confirmation: Confirmation) {
        let until_ms = now_ms + CONFIRM_WITHIN_MS;
        self.0.push(Held { lead, fetched, confirmation, ask_at_ms: now_ms, until_ms });
    }

    pub fn note(
        &mut self,
        (judge, role): (ProcessId, Option<Role>),
        assertion: Assertion,
        verdict: Option<bool>,
    ) {
        let open = self.0.iter_mut().map(|held| &mut held.confirmation);
        let asked = open.filter(|it| it.assertion == assertion && Some(it.judges) == role);
        asked.for_each(|confirmation| match verdict {
            Some(is_true) => confirmation.note(judge, is_true),
            None => confirmation.note_doubt(judge),
        });
    }

    /// Asks what is still open, and returns what has been decided or has waited in vain.
    pub fn take_over(&mut self, now_ms: Millis, store: &Store, out: &mut Outbox) -> Vec<Held> {
        for held in self.0.iter_mut().filter(|held| now_ms >= held.ask_at_ms) {
            let role = held.confirmation.judges;
            // Time in which this process did not listen must not count. Nodes' silence lets a map pass, and opening a large
            // map takes longer than approvers get to confirm it.
            held.until_ms += now_ms - held.ask_at_ms;
            held.ask_at_ms = now_ms + if role == Role::Node { PUSH_GRACE_MS } else { BLOCKS_TIMEOUT_MS };
            for judge in store.charter.with_role(role).filter(|&id| id != store.me) {
                if judge == held.lead.peer.id {
                    held.confirmation.note(judge, true);
                } else if !held.confirmation.has_heard(judge) {
                    out.send(judge, ChainMessage::Confirm(held.confirmation.assertion));
                }
            }
        }
        let is_over = |held: &mut Held| held.confirmation.verdict().is_some() || now_ms >= held.until_ms;
        self.0.extract_if(.., is_over).collect()
    }
}

/// A router holds a node's doubt against a map. So one that has not caught up since its start, and may have saved its own
/// map long before the log's end, says nothing unless it can tell.
pub(super) fn answer(assertion: Assertion, has_arrived: bool, store: &mut Store) -> Option<ChainMessage> {
    let verdict = judge(assertion, store);
    let abstains = verdict.is_none() && store.role == Role::Node && !has_arrived;
    (!abstains).then_some(ChainMessage::Confirmed(assertion, verdict))
}

/// `None` if this process's log does not reach that far, or that far back.
fn judge(Assertion { block, charters }: Assertion, store: &mut Store) -> Option<bool> {
    let block = block.map_or(Some(true), |(charter, head)| {
        let is_out_of_office =
            head.height > store.head().height && charter < store.ledger.map().charter().number;
        let verdict = store.hash_at(head.height).map(|hash| hash == head.hash);
        // An honest process may have been left on a branch that an epoch made void.
        let is_fair = |is_true: &bool| *is_true || !store.lineage().is_superseded(charter);
        verdict.or(is_out_of_office.then_some(false)).filter(is_fair)
    });
    let charters =
        charters.map_or(Some(true), |(number, digest)| Some(store.lineage().digest(number)? == digest));
    if block == Some(false) { block } else { charters.filter(|is_true| !is_true || block.is_some()) }
}
