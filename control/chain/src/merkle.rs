//! Merkle trees, so that one certificate covers a block's every order and each can be shown alone.
//!
//! Leaves and inner nodes are hashed for different purposes, and a lone node is paired with the zero hash
//! rather than with itself, so no two lists share a root.

use countersign_types::Hash;
use serde::Serialize;

pub(crate) struct Tree {
    /// From the leaves up to the root.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn of<T: Serialize>(items: &[T]) -> Self {
        let mut levels = vec![items.iter().map(leaf).collect::<Vec<_>>()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let above = level.chunks(2).map(|pair| join(pair[0], pair.get(1).copied().unwrap_or_default()));
            levels.push(above.collect());
        }
        Self { levels }
    }

    /// The zero hash if there are no items.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    pub fn path(&self, position: u32) -> Vec<Hash> {
        let below_root = self.levels[..self.levels.len() - 1].iter().enumerate();
        let sibling =
            |(depth, level): (usize, &Vec<Hash>)| level.get((position as usize >> depth) ^ 1).copied();
        below_root.map(|level| sibling(level).unwrap_or_default()).collect()
    }
}

/// Whether `path` leads from `item`, at exactly this position, to `root`.
pub(crate) fn includes<T: Serialize>(root: Hash, item: &T, position: u32, path: &[Hash]) -> bool {
    let climb = |(hash, position): (Hash, u32), &sibling: &Hash| {
        (if position % 2 == 0 { join(hash, sibling) } else { join(sibling, hash) }, position / 2)
    };
    path.len() <= u32::BITS as usize && path.iter().fold((leaf(item), position), climb) == (root, 0)
}

fn leaf<T: Serialize>(item: &T) -> Hash {
    Hash::of("merkle-leaf", item)
}

fn join(left: Hash, right: Hash) -> Hash {
    Hash::of("merkle-node", &(left, right))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_path_proves_its_own_item_and_position_only(count in 1..70_u32, other in 0..200_u32) {
            let items: Vec<u32> = (0..count).collect();
            let tree = Tree::of(&items);
            for item in items {
                let path = tree.path(item);
                prop_assert!(includes(tree.root(), &item, item, &path));
                prop_assert_eq!(includes(tree.root(), &other, item, &path), other == item);
                prop_assert_eq!(includes(tree.root(), &item, other, &path), other == item);
            }
        }
    }

    #[test]
    fn repeating_the_last_item_changes_the_root() {
        assert_ne!(Tree::of(&[1, 2, 3]).root(), Tree::of(&[1, 2, 3, 3]).root());
    }
}
