//! Ties a snapshot's id to the state that each range had at its moment.
//!
//! Each copy knows its *last change*: the hash of its log through the last entry that changed its data. When a driver
//! holds a node, the node replies with the root of a [`Tree`] over its copies' last changes. The driver builds a tree
//! over those roots and adds a secret, and the result is the snapshot's id. The moment is when it lets the secret out.
//!
//! An entry that opens a snapshot does not name it. It holds a [`Proof`], from which every copy works out the id with its
//! own last change. No leader can make the proof before the moment, since it lacks the secret. And after one more change
//! the proof gives another id, which the driver then does not find. So no leader's word decides the moment.

use serde::{Deserialize, Serialize};

use crate::snapshot::{Owner, SnapshotId};
use crate::{Hash, Identity, codec};

/// Far more than the trees of any node and any cluster are deep together.
pub const MAX_PATH: usize = 64;

/// Half a hash. A liar must commit to its root before it sees the writes that it would fit in, so it gains nothing
/// from finding collisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "codec::raw")] [u8; 16]);

impl From<Hash> for Digest {
    fn from(Hash(hash): Hash) -> Self {
        Self(std::array::from_fn(|at| hash[at]))
    }
}

impl Digest {
    /// What a driver keeps to itself until the moment of this attempt.
    pub fn secret(Identity { key, cluster, .. }: &Identity, attempt: SnapshotId) -> Self {
        Hash::of("snapshot-secret", &(key.agree(cluster, &key.public()), attempt)).into()
    }

    /// The order does not matter, so a path need not say on which side each step lies.
    fn with(self, other: Self) -> Self {
        Hash(blake3::hash([self.min(other).0, self.max(other).0].as_flattened()).into()).into()
    }
}

/// A Merkle tree, from its sorted leaves up to its root.
pub struct Tree(Vec<Vec<Digest>>);

impl FromIterator<Digest> for Tree {
    fn from_iter<I: IntoIterator<Item = Digest>>(leaves: I) -> Self {
        let mut leaves = Vec::from_iter(leaves);
        leaves.sort_unstable();
        leaves.dedup();
        let parent = |pair: &[Digest]| pair.get(1).map_or(pair[0], |&other| pair[0].with(other));
        let above = |level: &Vec<_>| (level.len() > 1).then(|| level.chunks(2).map(parent).collect());
        Self(std::iter::successors(Some(leaves), above).collect())
    }
}

impl Tree {
    pub fn root(&self) -> Digest {
        self.0.last().and_then(|top| top.first().copied()).unwrap_or_default()
    }

    /// What leads from this leaf to the root, if the tree has it.
    pub fn path(&self, leaf: Digest) -> Option<impl Iterator<Item = Digest>> {
        let at = self.0[0].binary_search(&leaf).ok()?;
        Some(
            self.0.iter().enumerate().filter_map(move |(height, level)| level.get(at >> height ^ 1).copied()),
        )
    }
}

/// Leads from a leaf to a snapshot's id. The path ends with the driver's secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub owner: Owner,
    pub path: Vec<Digest>,
}

impl Proof {
    pub fn id(&self, leaf: Digest) -> SnapshotId {
        let Digest(top) = self.path.iter().fold(leaf, |digest, &other| digest.with(other));
        SnapshotId::new(self.owner, u128::from_be_bytes(top))
    }

    /// The proof for a leaf of `tree`, given this one for its root.
    pub fn through(&self, tree: &Tree, leaf: Digest) -> Option<Self> {
        Some(Self { owner: self.owner, path: tree.path(leaf)?.chain(self.path.iter().copied()).collect() })
    }
}

#[test]
fn every_leaf_leads_to_one_id_and_nothing_else_does() {
    let digest = |number: usize| Digest::from(Hash::of("test", &number));
    let secret = Proof { owner: Owner::BACKUP, path: vec![digest(1000)] };
    for count in 1..40 {
        let tree = Tree::from_iter((0..count).map(digest));
        let id = secret.id(tree.root());
        for leaf in (0..count).map(digest) {
            let proof = secret.through(&tree, leaf).unwrap();
            assert!(proof.id(leaf) == id && proof.id(digest(count)) != id && id.is_backups());
        }
        assert_eq!(secret.through(&tree, digest(count)), None);
    }
}
