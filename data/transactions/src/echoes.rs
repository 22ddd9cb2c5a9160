//! A leader often names a transaction just as it ends, and the more so the longer its queue is. To clear those away would add to
//! that queue. So a driver heeds a hint of a transaction that it has itself ended only once that comes again.

use std::collections::BTreeMap;

use countersign_types::Millis;

use crate::limits::{ECHO_KEPT_MS, ECHO_MS, MAX_ECHOES};

/// When each of those numbers was first named.
#[derive(Default)]
pub struct Echoes(BTreeMap<u64, Millis>);

impl Echoes {
    pub fn is_echo(&mut self, number: u64, now_ms: Millis) -> bool {
        if self.0.len() >= MAX_ECHOES {
            self.0.pop_last();
        }
        now_ms < *self.0.entry(number).or_insert(now_ms) + ECHO_MS
    }

    pub fn review(&mut self, now_ms: Millis) {
        while let Some(first) = self.0.first_entry().filter(|it| now_ms >= it.get() + ECHO_KEPT_MS) {
            first.remove();
        }
    }
}
