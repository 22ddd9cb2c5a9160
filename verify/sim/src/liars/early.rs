//! A lying leader's use of the entries that it sends while it syncs them.

use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice};
use rand::RngExt;

use super::node::Lie;
use crate::world::World;

impl World<'_> {
    /// What the liar sends in place of [`RaftMessage::Early`] with this slice.
    pub(super) fn twist_early(&mut self, slice: Slice) -> Vec<RaftMessage> {
        use RaftMessage::{Append, Early};
        if !self.tells(Lie::FalseSync, "lie: false early entries") {
            return vec![Early(slice)];
        }
        let last = slice.after.index + slice.entries.iter().count() as u64;
        match self.random.random_range(0..20) {
            // That forks the range and stops it for a while, so it is seldom done.
            0 => vec![Early(reversed(&slice)), Early(slice)],
            1..5 => Vec::new(),
            5..10 => vec![Early(Slice { commit: last, held: last, ..slice })],
            // It says that its disk has them.
            _ => vec![Append(slice)],
        }
    }
}

/// The same genuine entries in another order.
fn reversed(slice: &Slice) -> Slice {
    let entries = (slice.after.index + 1..).zip(Vec::from_iter(slice.entries.iter()).into_iter().rev());
    slice.with(entries.map(|(index, it)| Entry::new(Position { term: it.term, index }, it.payload)).collect())
}
