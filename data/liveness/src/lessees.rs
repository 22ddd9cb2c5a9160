//! The routers that hold this node's leases, and the peers for which each has waived them.
//!
//! A router waives its leases for a node whose link has closed. Once all have, this node need not wait for those to run out.

use std::collections::BTreeMap;

use countersign_types::wire::health::MAX_WAIVED;
use countersign_types::{Millis, ProcessId};

use crate::limits::{LISTED_MS, MAX_LESSEES};

/// A session's latest request.
#[derive(Default)]
struct Lessee {
    /// By the router's clock.
    asked_ms: Millis,
    waived: Vec<ProcessId>,
    /// By then all its leases have run out.
    until: Millis,
}

#[derive(Default)]
pub struct Lessees {
    sessions: BTreeMap<(ProcessId, u64), Lessee>,
    /// Until then others may hold leases: from before this start, or because there was no room for them.
    unknown_until: Option<Millis>,
}

impl Lessees {
    pub fn note(&mut self, session: (ProcessId, u64), asked_ms: Millis, waived: &[ProcessId], now: Millis) {
        if self.sessions.len() >= MAX_LESSEES {
            self.unknown_until = Some(now + LISTED_MS);
            return;
        }
        let lessee = self.sessions.entry(session).or_default();
        lessee.until = now + LISTED_MS;
        if asked_ms >= lessee.asked_ms {
            (lessee.asked_ms, lessee.waived) = (asked_ms, waived[..waived.len().min(MAX_WAIVED)].to_vec());
        }
    }

    pub fn forget_ended(&mut self, now: Millis) {
        self.unknown_until.get_or_insert(now + LISTED_MS);
        self.sessions.retain(|_, lessee| now < lessee.until);
    }

    /// It takes at least one. A router's closed link also shows that the trouble is not just between these two nodes.
    pub fn have_waived(&self, peer: ProcessId, now: Millis) -> bool {
        self.unknown_until.is_some_and(|until| now >= until)
            && !self.sessions.is_empty()
            && self.sessions.values().all(|lessee| lessee.waived.contains(&peer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ProcessId = ProcessId(1);
    const ROUTER: ProcessId = ProcessId(9);

    #[test]
    fn a_waiver_counts_only_if_no_other_lease_can_be_relied_on() {
        let mut lessees = Lessees::default();
        lessees.forget_ended(0);
        let mut after = |session, asked_ms, waived: &[ProcessId], now| {
            lessees.note((ROUTER, session), asked_ms, waived, now);
            lessees.forget_ended(now);
            lessees.have_waived(PEER, now)
        };
        assert!(!after(0, 10, &[PEER], LISTED_MS - 1), "an earlier start may have given leases");
        assert!(after(0, 11, &[PEER], LISTED_MS));
        assert!(!after(0, 500, &[], 1_000));
        assert!(!after(0, 12, &[PEER], 1_001), "a late waiver does not cover a newer lease");
        assert!(!after(1, 7, &[PEER], 1_002), "nor another session's");
        assert!(after(1, 8, &[PEER], 1_001 + LISTED_MS));
    }
}
