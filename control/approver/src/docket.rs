//! Batches that have come, and that no block holds yet.
//!
//! A batch in the log is judged there. But an attacker can keep its batch out: by giving it a number that is
//! taken or out of reach, by replacing it, or by sending it while there is no quorum. Whatever stays here for a
//! moment is therefore judged alone, at the head that it names.

use std::collections::{BTreeMap, VecDeque};

use countersign_rules::Batch;
use countersign_types::block::Head;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::{Bytes, Millis, Now, ProcessId, Signature, Signed, codec};

use crate::Approver;

/// Longer than a block takes, even if its first proposer is down.
const STUCK_MS: Millis = 600;
/// A head that a fresh approver still lacks after this long is not of this log.
const UNKNOWN_HEAD_MS: Millis = 6_000;
/// For each coordinator: 8 MiB at most. An honest one has a single batch under way.
const MAX_CASES: usize = 64;

struct Case {
    /// Still encoded, which takes a fraction of the memory.
    batch: Bytes,
    signature: Signature,
    head: Head,
    since_ms: Millis,
}

#[derive(Default)]
pub struct Docket(BTreeMap<ProcessId, VecDeque<Case>>);

impl Docket {
    pub fn remove_logged(&mut self, batch: &Signed<Batch>) {
        self.0.entry(batch.signer).or_default().retain(|case| case.signature != batch.signature);
    }
}

impl Approver {
    /// The caller has checked the signature.
    pub(crate) fn put_on_docket(&mut self, now: Now, batch: &Signed<Batch>, encoded: Bytes) {
        let cases = self.docket.0.entry(batch.signer).or_default();
        if cases.iter().any(|case| case.signature == batch.signature) {
            return;
        }
        if cases.len() < MAX_CASES {
            let (signature, head) = (batch.signature, batch.value.head);
            cases.push_back(Case { batch: encoded, signature, head, since_ms: now.steady_ms });
        } else if cases[0].head.height <= self.chain.head().height {
            // Otherwise this approver may just be behind. If it is not, the first case will show that.
            self.refuse(now, Kind::Flood, batch.signer, "sent more batches than the log could hold".into());
        }
    }

    pub(crate) fn review_docket(&mut self, now: Now) {
        let mut docket = std::mem::take(&mut self.docket);
        for (&coordinator, cases) in &mut docket.0 {
            cases.retain(|case| {
                now.steady_ms < case.since_ms + STUCK_MS || !self.try_case(now, coordinator, case)
            });
        }
        self.docket = docket;
    }

    /// Returns whether the case is closed.
    fn try_case(&mut self, now: Now, coordinator: ProcessId, case: &Case) -> bool {
        let distance = self.chain.ledger().distance(case.head);
        if distance.is_none() && now.steady_ms < case.since_ms + UNKNOWN_HEAD_MS {
            return false;
        }
        if let Some(distance) = distance {
            if self.may_look_back(now, coordinator, distance)
                && let Ok(batch) = codec::decode(&case.batch)
                && let Some(verdict) = self.chain.judge(&batch)
            {
                self.report_guilt(now, &batch, &verdict);
            }
        } else if self.chain.is_fresh(now) && !self.chain.has_replayed(case.head) {
            // An honest coordinator may have been on a branch that an epoch has made void.
            let detail = format!("a batch names a block {} that is not in this log", case.head.height);
            let evidence = Evidence::Batch(case.batch.clone());
            let report = Report { evidence, ..Report::observed(Kind::LateBatch, coordinator, None, detail) };
            self.chain.report(now, report);
        }
        true
    }

    /// Charges the sender for judging its message at an earlier head. One that is in debt is reported for that.
    pub(crate) fn may_look_back(&mut self, now: Now, from: ProcessId, distance: usize) -> bool {
        let is_allowed = self.quota.allows_hindsight(now.steady_ms, from, distance);
        if !is_allowed {
            self.refuse(now, Kind::Flood, from, "sent more out of turn than an approver examines".into());
        }
        is_allowed
    }
}
