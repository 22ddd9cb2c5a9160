//! The ranges whose requests keep failing.
//!
//! An outage begins when its first failed request was submitted. Successes alone do not end it, since a range
//! that serves reads may fail every write. With many ranges and few clients no range may be asked twice, so a
//! cause that keeps failing requests counts too, whichever ranges they are for.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countersign_types::wire::routers::{Cause, MAX_OUTAGES, MAX_RANGES_NAMED, Outage};
use countersign_types::{Millis, ProcessId, RangeId};

use crate::limits::{OUTAGE_AFTER_MS, OUTAGE_FORGOTTEN_MS, OUTAGE_OVER_MS};

/// A cause, and the node at which it struck.
pub type Why = (Cause, Option<ProcessId>);

/// A run of failures.
#[derive(Clone, Copy)]
struct Spell {
    since_ms: Millis,
    failed_ms: Millis,
}

impl Spell {
    fn length_ms(self) -> Millis {
        self.failed_ms - self.since_ms
    }
}

struct RangeSpell {
    spell: Spell,
    /// Whether a request has succeeded since the last failure.
    has_served: bool,
    why: Why,
}

#[derive(Default)]
pub struct Outages {
    ranges: BTreeMap<RangeId, RangeSpell>,
    causes: BTreeMap<Why, Spell>,
    /// Whether the last report had any trouble in it.
    pub were_told: bool,
}

impl Outages {
    pub fn note_success(&mut self, range: RangeId) {
        if let Some(range) = self.ranges.get_mut(&range) {
            range.has_served = true;
        }
    }

    /// Whether the range's last request has failed.
    pub fn is_failing(&self, range: RangeId) -> bool {
        self.ranges.get(&range).is_some_and(|range| !range.has_served)
    }

    pub fn note_failure(&mut self, range: RangeId, submitted_ms: Millis, now_ms: Millis, why: Why) {
        let spell = Spell { since_ms: submitted_ms, failed_ms: now_ms };
        self.causes.entry(why).or_insert(spell).failed_ms = now_ms;
        let range = self.ranges.entry(range).or_insert(RangeSpell { spell, has_served: false, why });
        (range.spell.failed_ms, range.has_served, range.why) = (now_ms, false, why);
    }

    /// Forgets those that are over, and gives the lasting ones by cause, the widest first.
    pub fn review(&mut self, now_ms: Millis) -> Vec<Outage> {
        self.causes.retain(|_, spell| now_ms - spell.failed_ms < OUTAGE_OVER_MS);
        self.ranges.retain(|_, range| {
            now_ms - range.spell.failed_ms
                < if range.has_served { OUTAGE_OVER_MS } else { OUTAGE_FORGOTTEN_MS }
        });
        let mut by_cause = BTreeMap::new();
        for (&id, &RangeSpell { spell, why: why @ (cause, node), .. }) in &self.ranges {
            let for_ms = spell.length_ms().max(self.causes.get(&why).map_or(0, |spell| spell.length_ms()));
            if for_ms < OUTAGE_AFTER_MS {
                continue;
            }
            let outage =
                by_cause.entry(why).or_insert(Outage { cause, node, count: 0, ranges: Vec::new(), for_ms });
            outage.count += 1;
            outage.for_ms = outage.for_ms.max(for_ms);
            if outage.ranges.len() < MAX_RANGES_NAMED {
                outage.ranges.push(id);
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
