//! Keeps waits for locks from feeding on themselves.
//!
//! A transaction that waits for one busy key holds others, so more come to wait for those. Soon hundreds do, and each lock passes
//! to one payment at a time. A node's window does not see that, since the node is not what they wait for.
//!
//! So the keys of a blocked attempt count as *jammed* for a while, and all commands that name any such key share one
//! [line](crate::lines). A driver then has a single transaction contending for them, which makes many payments each time that it
//! has its locks. Commands that need a tag which is *stuck* share another line, since they would hold up the first for nothing.
//! One with watches cannot run with others, so those take turns in a line for each such key.
//!
//! A transaction has one home, so running the payments of several banks together would lock banks that no one locks otherwise. All
//! their other payments would block, and keep the keys jammed. So commands that are [anchored](crate::plan::Plan::is_anchored)
//! have such lines for each home. One that locks a single tag forms no chain, and stays out.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use countersign_types::{Bytes, Millis, keys};
use foldhash::fast::FixedState;

use crate::attempt::Attempt;
use crate::call::Call;
use crate::limits::{JAM_LASTS_MS, JAMMED_AFTER_MS, STUCK_AFTER_MS};

/// The lines of jams have even names, and all others odd ones.
const JAMMED_LINE: u64 = 0;
const STUCK_LINE: u64 = 2;

pub fn is_shared(line: u64) -> bool {
    line.is_multiple_of(2)
}

/// By hash, with the time at which each stops counting.
#[derive(Default)]
pub struct Jams {
    keys: BTreeMap<u64, Millis>,
    tags: BTreeMap<u64, Millis>,
}

fn hash(name: &Bytes) -> u64 {
    FixedState::default().hash_one(name)
}

impl Jams {
    /// An attempt is blocked if a node has answered far later steps than its own. So one that is merely slow or far away jams nothing.
    pub fn review<'a>(
        &mut self,
        attempts: impl Iterator<Item = &'a Attempt>,
        answered_through_ms: impl Fn(&[u8]) -> Millis,
        now_ms: Millis,
    ) {
        [&mut self.keys, &mut self.tags]
            .into_iter()
            .for_each(|it| it.retain(|_, until_ms| now_ms < *until_ms));
        let lasting = |hash| (hash, now_ms + JAM_LASTS_MS);
        for attempt in attempts {
            let is_old = |it: &(_, Millis)| it.1 + JAMMED_AFTER_MS <= now_ms;
            let Some((call, round_ms)) = attempt.round().filter(is_old) else { continue };
            let mut blocking = BTreeSet::new();
            for tag in attempt.awaited_tags() {
                let passed_ms = answered_through_ms(tag).saturating_sub(round_ms);
                blocking.extend((passed_ms >= JAMMED_AFTER_MS).then_some(&tag[..]));
                self.tags.extend((passed_ms >= STUCK_AFTER_MS).then(|| lasting(hash(tag))));
            }
            if !blocking.is_empty() {
                let wanted = call.keys().filter(|key| blocking.contains(keys::group(key)));
                self.keys.extend(call.claims(1).chain(wanted.map(hash)).map(lasting));
            }
        }
    }

    /// The line that a call must wait in, if it needs anything that is jammed.
    pub fn line(&self, call: &Call) -> Option<u64> {
        if self.keys.is_empty() || (call.plan.is_anchored && call.plan.width() == 1) {
            return None;
        }
        let stuck = call.plan.tags().map(hash).filter(|tag| self.tags.contains_key(tag)).min();
        let jammed = || call.keys().map(hash).filter(|key| self.keys.contains_key(key)).min();
        let (name, line) = stuck.map(|tag| (tag, STUCK_LINE)).or_else(|| Some((jammed()?, JAMMED_LINE)))?;
        let line = if call.plan.is_anchored { hash(&call.plan.home) ^ line } else { line };
        Some(if call.has_watches { name } else { line } & !1)
    }
}
