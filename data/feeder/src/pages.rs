//! How large a page each node is asked for.

use std::collections::BTreeMap;

use countersign_types::{Millis, ProcessId};

use crate::limits::*;

/// For each node, the bytes that it last took [`PAGE_MS`] to send. One whose page took much longer would count as silent.
#[derive(Default)]
pub struct PageSizes(BTreeMap<ProcessId, usize>);

impl PageSizes {
    /// A page that was full has come.
    pub fn note(&mut self, node: ProcessId, bytes: usize, took_ms: Millis) {
        let in_time = bytes * PAGE_MS as usize / took_ms.max(PAGE_MS / 2) as usize;
        self.0.insert(node, in_time.max(SLOW_PAGE_BYTES));
    }

    pub fn of(&self, node: ProcessId, node_count: usize) -> u32 {
        let most = (PAGES_BYTES / node_count.max(1)).clamp(PAGE_BYTES.0, PAGE_BYTES.1);
        self.0.get(&node).map_or(most, |it| most.min(*it)) as u32
    }
}
