//! The ranges whose requests keep failing.
//!
//! An outage begins when its first failed request was submitted. Successes alone do not end it, since a range
//! that serves reads may fail every write.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countersign_types::wire::routers::{Cause, MAX_OUTAGES, MAX_RANGES_NAMED, Outage};
use countersign_types::{Millis, ProcessId, RangeId};

use crate::limits::{OUTAGE_AFTER_MS, OUTAGE_FORGOTTEN_MS, OUTAGE_OVER_MS};

struct Spell {
    since_ms: Millis,
    failed_ms: Millis,
    /// Whether a request has succeeded since the last failure.
    has_served: bool,
    why: (Cause, Option<ProcessId>),
}

#[derive(Default)]
pub struct Outages(BTreeMap<RangeId, Spell>);

impl Outages {
    pub fn note_success(&mut self, range: RangeId) {
        if let Some(spell) = self.0.get_mut(&range) {
            spell.has_served = true;
        }
    }

    pub fn note_failure(
        &mut self,
        range: RangeId,
        submitted_ms: Millis,
        now_ms: Millis,
        why: (Cause, Option<ProcessId>),
    ) {
        let spell = Spell { since_ms: submitted_ms, failed_ms: now_ms, has_served: false, why };
        self.0
            .entry(range)
            .and_modify(|old| *old = Spell { since_ms: old.since_ms, ..spell })
            .or_insert(spell);
    }

    /// Forgets those that are over, and gives the lasting ones by cause, the widest first.
    pub fn review(&mut self, now_ms: Millis) -> Vec<Outage> {
        self.0.retain(|_, spell| {
            now_ms - spell.failed_ms < if spell.has_served { OUTAGE_OVER_MS } else { OUTAGE_FORGOTTEN_MS }
        });
        let mut by_cause = BTreeMap::new();
        for (&range, spell) in &self.0 {
            let ((cause, node), for_ms) = (spell.why, spell.failed_ms - spell.since_ms);
            if for_ms < OUTAGE_AFTER_MS {
                continue;
            }
            let empty = Outage { cause, node, count: 0, ranges: Vec::new(), for_ms: 0 };
            let outage = by_cause.entry(spell.why).or_insert(empty);
            outage.count += 1;
            outage.for_ms = outage.for_ms.max(for_ms);
            if outage.ranges.len() < MAX_RANGES_NAMED {
                outage.ranges.push(range);
            }
        }
        let mut outages: Vec<_> = by_cause.into_values().collect();
        outages.sort_by_key(|outage| Reverse(outage.count));
        // The last entry stands for all that do not fit, so that the counts still add up.
        if outages.len() > MAX_OUTAGES {
            let left_out: u32 = outages.drain(MAX_OUTAGES..).map(|outage| outage.count).sum();
            let last = &mut outages[MAX_OUTAGES - 1];
            (last.count, last.node) = (last.count + left_out, None);
        }
        outages
    }
}
