//! Lets reads of one key share a request.
//!
//! No split can divide a hot key's load. A request that has not left yet is answered after every read that has joined it began, so its reply is right for all.

use std::hash::BuildHasher;

use countersign_types::command::{Command, Op};

use crate::Router;
use crate::limits::{SHARED_BYTES, SHARED_KEYS};
use crate::table::{Pending, Stage};

/// For each group of keys, the number of the latest read.
pub struct LatestReads(Vec<u64>);

impl Default for LatestReads {
    fn default() -> Self {
        Self(vec![0; SHARED_KEYS])
    }
}

impl Router {
    /// Returns whether the command has joined a request. If not, it must be the next to enter the table.
    #[inline]
    pub(crate) fn join(&mut self, new: &Pending) -> bool {
        let Command::One(Op::Get { key }) = &new.command else { return false };
        let group = foldhash::fast::FixedState::default().hash_one(key) as usize % SHARED_KEYS;
        let latest = &mut self.latest_reads.0[group];
        if let Some(first) = self.table.get_mut(*latest)
            && let Stage::Queued(node) = first.stage
            && !first.has_left
            && first.bytes + new.bytes <= SHARED_BYTES
            && first.deadline_ms <= new.deadline_ms
            && first.command == new.command
        {
            // It is charged as if it were sent, since its client needs as much room for the reply.
            self.links[node][first.size].held_bytes += new.bytes;
            self.table.share(*latest, new);
            return true;
        }
        *latest = self.table.next_number();
        false
    }
}
