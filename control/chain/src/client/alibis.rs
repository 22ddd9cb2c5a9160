//! Warrants that could not be checked, because they name a charter that this process does not know.
//!
//! An honest sender's log may simply be ahead, so nothing is reported at once. But any forger could claim the
//! same. If the charter exists, three approvers had it before the warrant was made, so a head that is fresh some
//! seconds later includes it. If it does not, the warrant was forged.

use countersign_types::report::{Evidence, Report};
use countersign_types::{Millis, Now, ProcessId};

use super::ChainClient;
use super::freshness::FRESH_MS;
use crate::evidence::fits;

/// By then, only polls that were sent after the warrant came can make a head fresh.
const PATIENCE_MS: Millis = FRESH_MS + 1_000;

pub(super) struct Alibi {
    charter: u32,
    since_ms: Millis,
    report: Report,
}

impl ChainClient {
    /// Makes the report unless this charter turns out to exist. Each sender has one such report pending at most.
    pub fn report_unless_chartered(&mut self, now: Now, sender: ProcessId, charter: u32, mut report: Report) {
        if !fits(&report.evidence) {
            report.evidence = Evidence::Observed;
        }
        self.alibis.entry(sender).or_insert(Alibi { charter, since_ms: now.steady_ms, report });
    }

    pub(super) fn check_alibis(&mut self, now: Now) {
        if self.alibis.is_empty() || !self.is_fresh(now) || self.forked() {
            return;
        }
        let due = self.alibis.extract_if(.., |_, alibi| now.steady_ms >= alibi.since_ms + PATIENCE_MS);
        for (_, Alibi { charter, report, .. }) in due.collect::<Vec<_>>() {
            // A lower number that is unknown may be from a branch that an epoch has passed.
            if charter > self.ledger.lineage().newest().number {
                self.report(now, report);
            }
        }
    }
}
