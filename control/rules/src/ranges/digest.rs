//! A Merkle tree over the ranges, so that a block costs hashing in proportion to what it changed.
//!
//! A sum of the ranges' hashes would be cheaper still, but whoever serves a checkpoint could then solve for a
//! false map with the true digest.

use countersign_types::{Hash, RangeId};

use super::range::Range;

/// Ranges in a leaf, and children of every other node.
const FAN_OUT: usize = 8;

/// Each level's hashes, from the leaves up to the single root.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tree(Vec<Vec<Hash>>);

impl Tree {
    pub fn new(ranges: &[Range]) -> Self {
        let mut tree = Self::default();
        tree.update(ranges, (0..ranges.len() as u32).step_by(FAN_OUT).map(RangeId));
        tree
    }

    pub fn root(&self) -> Hash {
        self.0.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// `changed` must include every range that was added or removed at the end.
    pub fn update(&mut self, ranges: &[Range], changed: impl Iterator<Item = RangeId>) {
        let mut dirty: Vec<usize> = changed.map(|id| id.0 as usize).collect();
        dirty.sort_unstable();
        let mut levels = std::mem::take(&mut self.0).into_iter();
        self.0.push(rehash("map-leaf", ranges, levels.next(), &mut dirty));
        while let Some(below) = self.0.last().filter(|level| level.len() > 1) {
            let level = rehash("map-branch", below, levels.next(), &mut dirty);
            self.0.push(level);
        }
    }
}

/// Brings the level above `children` up to date, and turns `dirty` from their positions into its own.
fn rehash<T: serde::Serialize>(
    purpose: &str,
    children: &[T],
    level: Option<Vec<Hash>>,
    dirty: &mut Vec<usize>,
) -> Vec<Hash> {
    let length = children.len().div_ceil(FAN_OUT);
    match level {
        Some(_) => dirty.iter_mut().for_each(|position| *position /= FAN_OUT),
        None => *dirty = (0..length).collect(),
    }
    dirty.dedup();
    let mut level = level.unwrap_or_default();
    level.resize(length, Hash::default());
    for &position in dirty.iter() {
        if let Some(family) = children.chunks(FAN_OUT).nth(position) {
            level[position] = Hash::of(purpose, family);
        }
    }
    level
}
