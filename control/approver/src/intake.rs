//! What coordinators and nodes send for the log: checked, then pooled or refused.

use std::collections::{BTreeMap, VecDeque};

use countersign_rules::bounds::MAX_BATCH_BYTES;
use countersign_rules::{Batch, Entry, Refusal};
use countersign_types::block::Head;
use countersign_types::order::Statements;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::{Bytes, Height, Millis, Now, ProcessId, Signable, Signature, Signed, codec};

use crate::{Approver, pool};

/// The signer and signature around a batch.
const ENVELOPE_BYTES: usize = 128;
/// How far a coordinator may number ahead of the log.
const MAX_BATCHES_AHEAD: u64 = 4;
/// Keeps one node's entry within a few milliseconds of replay.
const MAX_STATEMENTS: usize = 8_192;
/// A coordinator that is in touch has seen a verdict by then, and no longer repeats its batch.
const RETRANSMISSION_MS: Millis = 3_000;
/// For each coordinator. An older batch is taken to have been settled no earlier than the oldest of these.
const MAX_SETTLED: u64 = 64;

struct Settled {
    number: u64,
    signature: Signature,
    height: Height,
    at_ms: Millis,
}

/// Each coordinator's latest logged batches, by which a replay is told from a retransmission.
pub struct Settlements {
    latest: BTreeMap<ProcessId, VecDeque<Settled>>,
    /// The head at the start, at or below which lie the batches of a coordinator that is missing here.
    opened_at: Height,
}

impl Settlements {
    pub fn new(opened_at: Height) -> Self {
        Self { latest: BTreeMap::new(), opened_at }
    }

    pub fn note(&mut self, now: Now, batch: &Signed<Batch>, height: Height) {
        let (number, signature) = (batch.value.number, batch.signature);
        let latest = self.latest.entry(batch.signer).or_default();
        // An epoch can take the log back to lower numbers.
        latest.retain(|settled| settled.number < number && number - settled.number < MAX_SETTLED);
        latest.push_back(Settled { number, signature, height, at_ms: now.steady_ms });
    }

    /// The first that is remembered from this batch's number on.
    fn since(&self, batch: &Signed<Batch>) -> Option<&Settled> {
        self.latest.get(&batch.signer)?.iter().find(|settled| settled.number >= batch.value.number)
    }
}

impl Approver {
    pub(crate) fn receive_batch(&mut self, now: Now, from: ProcessId, bytes: Bytes, sender_head: Head) {
        if bytes.len() > MAX_BATCH_BYTES + ENVELOPE_BYTES {
            return self.refuse(now, Kind::Malformed, from, format!("sent a batch of {} bytes", bytes.len()));
        }
        let batch: Signed<Batch> = match codec::decode(&bytes) {
            Ok(batch) => batch,
            Err(error) => {
                return self.refuse(now, Kind::Malformed, from, format!("sent a batch with {error}"));
            }
        };
        let (map, number) = (self.chain.map(), batch.value.number);
        if batch.signer != from {
            // The sender is to blame, not the signer, whose old words anyone can repeat.
            let detail = format!("sent batch {number} in the name of {}", map.charter().name(batch.signer));
            return self.refuse(now, Kind::Replay, from, detail);
        }
        let last = map.last_batch(from);
        let entry = Entry::Batch(batch.clone());
        let refusal = match map.admit(self.clock.estimate(now), &entry) {
            Err(refusal) if !pool::is_early(&refusal) => refusal,
            _ => {
                if number <= last + MAX_BATCHES_AHEAD {
                    self.pool.add(now.steady_ms, from, entry);
                }
                return self.put_on_docket(now, &batch, bytes);
            }
        };
        let settled = self.settlements.since(&batch);
        let settled_at = settled.map_or(self.settlements.opened_at, |settled| settled.height);
        let kind = match refusal {
            Refusal::AlreadyLogged | Refusal::ReplayedBatch
                if number <= last && sender_head.height >= settled_at =>
            {
                Kind::Replay
            }
            Refusal::AlreadyLogged => match settled.filter(|settled| settled.signature == batch.signature) {
                Some(settled) if now.steady_ms < settled.at_ms + RETRANSMISSION_MS => return,
                Some(_) => Kind::LateBatch,
                None => return self.put_on_docket(now, &batch, bytes),
            },
            Refusal::ReplayedBatch => Kind::LateBatch,
            Refusal::BadSignature | Refusal::WrongSigner if self.may_be_rekeyed(&batch) => return,
            _ => refusal.kind(),
        };
        let is_own = self.chain.ledger().lineage().was_signed(&batch);
        let evidence = if is_own { Evidence::Batch(bytes) } else { Evidence::Observed };
        let detail = format!("batch {number} was refused: {refusal}");
        self.chain.report(now, Report { kind, culprit: Some(from), range: None, detail, evidence });
    }

    pub(crate) fn receive_statements(&mut self, now: Now, from: ProcessId, statements: Signed<Statements>) {
        if statements.signer != from || statements.value.0.len() > MAX_STATEMENTS {
            let detail = format!("sent statements that are not its own, or more than {MAX_STATEMENTS}");
            return self.refuse(now, Kind::Malformed, from, detail);
        }
        let entry = Entry::Statements(statements);
        match (self.chain.map().admit(self.clock.estimate(now), &entry), &entry) {
            (Ok(()), _) if self.quota.allows_logging(now.steady_ms, from, codec::size(&entry)) => {
                self.pool.add(now.steady_ms, from, entry)
            }
            (Ok(()), _) => self.refuse(
                now,
                Kind::Flood,
                from,
                "sent more statements than the log takes from one node".into(),
            ),
            (Err(refusal), Entry::Statements(signed))
                if !refusal.is_benign() && !self.may_be_rekeyed(signed) =>
            {
                self.refuse(now, refusal.kind(), from, format!("its statements were refused: {refusal}"));
            }
            (Err(_), _) => {}
        }
    }

    /// Whether a signature can have failed only because an amendment was on its way.
    fn may_be_rekeyed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.chain.charter().number > self.chain.map().charter().number
            || self.chain.ledger().lineage().was_signed(signed)
    }

    pub(crate) fn refuse(&mut self, now: Now, kind: Kind, culprit: ProcessId, detail: String) {
        self.chain.report(now, Report::observed(kind, culprit, None, detail));
    }
}
