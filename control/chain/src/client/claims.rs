//! Reports that wait to see whether the log bears a sender out.
//!
//! Whatever an honest sender's log holds was certified before it spoke. So a head that is fresh some seconds
//! later, on a log that has grown meanwhile, includes it. If it does not, the claim was false.

use std::collections::BTreeMap;

use countersign_types::block::Head;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, ProcessId};

use super::store::Store;
use crate::Claim;
use crate::limits::{CLAIM_MS, MAX_CLAIMS_PER_SENDER, POLL_MS, ROUNDS_APART};

struct Pending {
    claim: Claim,
    since_ms: Millis,
    report: Report,
}

#[derive(Default)]
pub(super) struct Claims {
    pending: BTreeMap<ProcessId, Vec<Pending>>,
    /// When the latest block came.
    pub grew_ms: Millis,
}

fn holds(claim: Claim, store: &mut Store) -> bool {
    let map = store.ledger.map();
    match claim {
        // A lower number that is unknown may be from a branch that an epoch has passed.
        Claim::Charter(number) => number <= store.lineage().newest().number,
        Claim::Block(head) => {
            // A checkpoint may have skipped it.
            store.hash_at(head.height).map_or(head.height < store.head().height, |hash| hash == head.hash)
        }
        Claim::Draw { round, since } => {
            map.draw_due() == Some(round) || store.draws.get(&round).is_some_and(|&last| last >= since)
        }
        Claim::Life(life) => map.has_reached(life),
        Claim::Term(term) => term <= map.term(),
        Claim::Round(height, round) => store
            .header_at(height)
            .is_none_or(|it| round <= it.certificate.round.saturating_add(ROUNDS_APART)),
        Claim::Height(height) => height <= store.head().height,
        Claim::Version(range, version) => {
            range < map.next_range_id() && map.version(range).is_none_or(|reached| reached >= version)
        }
    }
}

impl Claims {
    /// A sender can crowd out a claim only with others that are false so far, and those are reported instead.
    pub fn add(&mut self, now_ms: Millis, from: ProcessId, claim: Claim, report: Report, store: &mut Store) {
        let pending = self.pending.entry(from).or_default();
        if pending.len() == MAX_CLAIMS_PER_SENDER {
            pending.retain(|pending| !holds(pending.claim, store));
        }
        let is_new = |other: &Pending| (other.claim, other.report.kind) != (claim, report.kind);
        if pending.len() < MAX_CLAIMS_PER_SENDER && pending.iter().all(is_new) {
            pending.push(Pending { claim, since_ms: now_ms, report });
        }
    }

    /// For a head beyond this chain's.
    pub fn add_head(&mut self, now_ms: Millis, from: ProcessId, head: Head, store: &mut Store) {
        let detail = format!("names a block {} that the log does not hold", head.height);
        self.add(
            now_ms,
            from,
            Claim::Block(head),
            Report::observed(Kind::RivalHead, from, None, detail),
            store,
        );
    }

    /// Call it only while the head is fresh.
    pub fn take_false(&mut self, now_ms: Millis, store: &mut Store) -> Vec<Report> {
        let is_due = |pending: &mut Pending| {
            // A block may be certified before three approvers know it, but its charter is older than it is.
            let has_grown =
                matches!(pending.claim, Claim::Charter(_)) || self.grew_ms >= pending.since_ms + POLL_MS;
            now_ms >= pending.since_ms + CLAIM_MS && has_grown
        };
        let due = self.pending.values_mut().flat_map(|pending| pending.extract_if(.., is_due));
        let reports = due.filter(|due| !holds(due.claim, store)).map(|due| due.report).collect();
        self.pending.retain(|_, pending| !pending.is_empty());
        reports
    }
}
