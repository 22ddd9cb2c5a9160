//! One attempt at a snapshot, as routers, nodes and ranges know it. `journal/decisions/snapshots-by-epochs.md` has the design.
//!
//! Routers that have enrolled put the attempt's [`Marking`] on all that they send. They stop once they pause, and the driver
//! lets its secret out only when all have paused. That instant is the snapshot's [`Moment`]. So whatever is marked was sent
//! before it, and whatever follows an entry that holds the secret is answered after it.
//!
//! A range's opening is thus exact if every change before it is marked, back to a [`LastChange`] that some node has named
//! before the moment. No node can name a hash in advance, so the word of any one is enough.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::moment::Digest;
use crate::snapshot::{Owner, SnapshotId};
use crate::{Charter, Feature, Hash, Millis, ProcessId};

/// Orders snapshots alike in every range. Lower numbers than [`FIRST_EPOCH`] are a range's own count, as earlier releases kept it.
pub type Epoch = u64;

const CHARTER_SHIFT: u32 = 40;
pub const FIRST_EPOCH: Epoch = 1 << CHARTER_SHIFT;

/// Each amendment begins above all earlier epochs, so a stolen key cannot use up those that follow its revocation.
pub fn epochs(charter: u32) -> std::ops::Range<Epoch> {
    let first = Epoch::from(charter.min((1 << 23) - 1) + 1) << CHARTER_SHIFT;
    first..first + FIRST_EPOCH
}

/// Most likely above every epoch so far. Nodes that know of a higher one say so.
pub fn epoch_at(charter: u32, unix_ms: Millis) -> Epoch {
    epochs(charter).start + (unix_ms / 16).min(FIRST_EPOCH / 2)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub snapshot: SnapshotId,
    pub driver: ProcessId,
    pub epoch: Epoch,
}

impl Attempt {
    /// It covers the driver, since any other key can repeat the rest.
    pub fn marking(&self) -> Marking {
        let Hash(hash) = Hash::of("snapshot-marking", self);
        Marking(std::array::from_fn(|at| hash[at]))
    }

    /// If not, its sender has a later charter, or lies.
    pub fn is_possible(&self, charter: &Charter) -> bool {
        charter.has(Feature::SnapshotEpochs)
            && (FIRST_EPOCH..epochs(charter.number).end).contains(&self.epoch)
    }
}

/// Shows that an attempt's moment has passed, since the snapshot's id is its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub owner: Owner,
    pub driver: ProcessId,
    pub epoch: Epoch,
    pub secret: Digest,
}

impl Moment {
    pub fn attempt(&self) -> Attempt {
        let Hash(hash) = Hash::of("snapshot-moment", self);
        let snapshot = SnapshotId::new(self.owner, u128::from_be_bytes(hash.as_chunks().0[0]));
        Attempt { snapshot, driver: self.driver, epoch: self.epoch }
    }
}

/// Says that a request was sent before an attempt's moment. A write has it under its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marking([u8; 6]);

impl Marking {
    /// A read has it in its challenge, which followers' confirmations cover. Half of that stays as it was drawn.
    pub fn challenge(self, drawn: u64) -> u64 {
        let kept = drawn as u32;
        xxh3_64(&[&self.0[..], &kept.to_le_bytes()].concat()) << u32::BITS | u64::from(kept)
    }

    pub fn is_in(self, challenge: u64) -> bool {
        self.challenge(challenge) == challenge
    }
}

/// The start of the hash of a range's log, through an entry that changed its data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastChange([u8; 10]);

impl From<Hash> for LastChange {
    fn from(Hash(hash): Hash) -> Self {
        Self(std::array::from_fn(|at| hash[at]))
    }
}

/// A summary's `changed` is the log's hash through the last change. If that was marked, the second half gives way:
///
/// ```text
/// the last change (16 bytes) | the last one without this marking (10) | the marking (6)
/// ```
impl LastChange {
    /// The last one that did not have this marking.
    pub fn without(Marking(marking): Marking, Hash(changed): Hash) -> Self {
        let from = if changed[26..] == marking { 16 } else { 0 };
        Self(std::array::from_fn(|at| changed[from + at]))
    }

    /// What `changed` becomes by a change at which the log has this hash.
    #[inline]
    pub fn note(changed: &mut Hash, mut log: Hash, marking: Option<Marking>) {
        if let Some(marking) = marking {
            log.0[16..26].copy_from_slice(&Self::without(marking, *changed).0);
            log.0[26..].copy_from_slice(&marking.0);
        }
        *changed = log;
    }
}

/// The entry that opens a snapshot in a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub moment: Moment,
    /// The last unmarked change, for which each copy puts in its own. With none the range declines. That counts as a change, so
    /// it cannot open the snapshot later.
    pub after: Option<LastChange>,
}

#[test]
fn a_run_of_marked_changes_keeps_the_change_before_it_for_that_marking_alone() {
    let attempt = |epoch| Attempt { snapshot: SnapshotId(1), driver: ProcessId(1), epoch };
    let ([one, other], hash) = ([1, 2].map(|it| attempt(it).marking()), |it: u8| Hash::of("test", &it));
    let mut changed = hash(0);
    let mut after = |entry, marking| {
        LastChange::note(&mut changed, hash(entry), marking);
        assert_eq!(Digest::from(changed), hash(entry).into());
        [one, other].map(|it| LastChange::without(it, changed))
    };
    let entries = [after(1, Some(one)), after(2, Some(one)), after(3, Some(other)), after(4, None)];
    assert_eq!(entries, [[0, 1], [0, 2], [3, 2], [4, 4]].map(|it| it.map(|it| hash(it).into())));
    assert!(one.is_in(one.challenge(7)) && !other.is_in(one.challenge(7)) && !one.is_in(0));
}
