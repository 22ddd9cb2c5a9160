//! Whom to ask next, so that no one source sets the pace.

use std::collections::BTreeMap;

use countersign_types::{Millis, ProcessId};

use crate::limits::{MAX_SOURCE_REST_MS, SOURCE_REST_FACTOR};

/// A source that has taken some time over an answer comes after the others for several times as long. So a slow one
/// gets a small share of the time, whatever it claims to have, and one that was slow once is not shut out for good.
#[derive(Default)]
pub(crate) struct Pace(BTreeMap<ProcessId, Millis>);

impl Pace {
    /// The lowest is asked first.
    pub fn rank(&self, source: ProcessId) -> Millis {
        self.0.get(&source).copied().unwrap_or(0)
    }

    pub fn note(&mut self, now_ms: Millis, source: ProcessId, taken_ms: Millis) {
        self.0.insert(source, now_ms + (taken_ms * SOURCE_REST_FACTOR).min(MAX_SOURCE_REST_MS));
    }
}
