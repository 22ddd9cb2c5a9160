//! Notes from starts that this node has yet to record. They wait, since a copy would take long to repeat them.

use std::collections::BTreeMap;

use countersign_types::starts::Between;
use countersign_types::wire::Packed;
use countersign_types::wire::replica::Note;
use countersign_types::{Height, ProcessId};

use super::starts::{Admission, Starts};

/// For each sender. A few thousand of its copies may each ask a question.
const MOST_BATCHES: usize = 32;
const MOST_BYTES: usize = 128 << 10;

pub struct Batch {
    pub starts: Between,
    /// Its sender's, in the command log.
    pub height: Height,
    pub notes: Packed<Note>,
}

#[derive(Default)]
pub struct Unrecorded(BTreeMap<ProcessId, Vec<Batch>>);

impl Unrecorded {
    /// Only the latest start's are kept, and only the first few of those.
    pub fn hold(&mut self, from: ProcessId, batch: Batch) {
        let batches = self.0.entry(from).or_default();
        batches.retain(|it| it.starts.from == batch.starts.from);
        let bytes: usize = batches.iter().chain([&batch]).map(|it| it.notes.bytes().len()).sum();
        if batches.len() < MOST_BATCHES && bytes <= MOST_BYTES {
            batches.push(batch);
        }
    }

    /// Takes the batches that need wait no longer.
    pub fn release(&mut self, starts: &Starts) -> Vec<(ProcessId, Batch)> {
        let is_settled = |&from: &ProcessId, batches: &mut Vec<Batch>| {
            batches.last().is_none_or(|it| starts.admission(from, it.starts) != Admission::Hold)
        };
        let settled = self.0.extract_if(.., is_settled);
        settled.flat_map(|(from, batches)| batches.into_iter().map(move |batch| (from, batch))).collect()
    }
}
