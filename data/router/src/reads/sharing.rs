//! Lets reads of one key share a request.
//!
//! No split can divide a hot key's load. A request that has not left yet is answered after every read that has joined it began, so its reply is right for all.

use std::hash::BuildHasher;

use countersign_types::Millis;
use countersign_types::encoded::{EncodedCommand, Form};

use crate::Router;
use crate::limits::{SHARED_BYTES, SHARED_KEYS};
use crate::table::{Stage, charge};

/// For each group of keys, some bits of the hash of the key that was read last, and the low bits of that read's number.
pub struct LatestReads(Vec<(u16, u16)>);

impl Default for LatestReads {
    fn default() -> Self {
        Self(vec![(0, 0); SHARED_KEYS])
    }
}

impl Router {
    /// Returns whether the command has joined a request. If not, it must be the next to enter the table.
    #[inline]
    pub(crate) fn join(&mut self, tag: u64, command: &EncodedCommand, deadline_ms: Millis) -> bool {
        if command.form != Form::Get {
            return false;
        }
        let (hash, next) = (hash_of(command), self.table.next_number());
        let (mark, latest) = &mut self.latest_reads.0[(hash >> u16::BITS) as usize % SHARED_KEYS];
        let recent = next.wrapping_sub((next as u16).wrapping_sub(*latest).into());
        let recent = (*mark == hash as u16 && recent >= self.flushed).then_some(recent);
        let (waiting, bytes) = (self.convoys.waiting(hash), charge(command));
        if let Some(number) = waiting.or(recent)
            && let Some(first) = self.table.get_mut(number)
            && (waiting.is_some() || matches!(first.stage, Stage::Queued(_)))
            && !first.has_left
            && first.bytes + bytes <= SHARED_BYTES
            && first.deadline_ms <= deadline_ms
            && *first.command == **command
        {
            // It is charged as if it were sent, since its client needs as much room for the reply.
            if let Stage::Queued(node) = first.stage {
                self.links[node][first.size].held_bytes += bytes;
            }
            self.table.share(number, tag, bytes);
            return true;
        }
        (*mark, *latest) = (hash as u16, next as u16);
        false
    }
}

#[inline]
pub fn hash_of(command: &EncodedCommand) -> u64 {
    foldhash::fast::FixedState::default().hash_one(command.key())
}
