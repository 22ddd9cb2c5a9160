//! What the copies of a range tell each other directly, so that no leader can keep two histories. The Raft crate's
//! `accounts` has the protocol.

use serde::{Deserialize, Serialize};

use super::raft::{Index, Link, Position, Term};
use crate::starts::StartId;
use crate::{CopyId, ProcessId, RangeId, Signable};

/// The sender's disk holds the log through `link`, and drops none of it unless the receiver releases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub link: Link,
}

/// How far the sender may back answers. The receiver backs no other history from then on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub passed: Link,
    /// Its disk has that, so it stands for a promise.
    pub is_synced: bool,
    /// It will pass as far as this once the other voters have noted it.
    pub asked: Option<Link>,
    /// It has restarted, and may have passed as far as this before.
    pub doubt: Option<Position>,
    /// What the receiver once noted for it, and it may have relied on: before it restarted, or to apply entries.
    pub entrusted: Option<Link>,
    /// It has yet to meet the receiver. It may have forgotten its promises, its notes and its earlier claims.
    pub has_forgotten: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    pub nonce: u64,
    pub claim: Claim,
    /// The first entry that it has promised and that its leader would have it drop.
    pub would_drop: Option<Link>,
    /// It would like to know whether the receiver has passed the very entries that it holds through here.
    pub to_witness: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: u64,
    pub claim: Claim,
    /// As much of the asker's claim as the sender is now bound by.
    pub noted: Link,
    /// For an asker that has yet to meet the sender, or has a doubt: the last entry that it may have passed on the
    /// sender's promise, and that the sender has not passed itself.
    pub promised: Option<Link>,
    /// How far the question claimed. Whatever is noted beyond that is left from an earlier one, and may yet be lowered.
    pub claimed: Index,
    /// The asker has passed nothing later than this on the sender's word.
    pub owed: Position,
    /// The sender owes nothing that it lacks, and has another entry in the place of this one of the asker's. No deposit of
    /// that entry waits for it, or can still be made.
    pub overruled: Option<Link>,
    /// What it had noted for the asker when operators gave the asker's node or key up.
    pub waived: Option<Link>,
    /// The entry nearest to [`Ask::to_witness`] among those that the sender has passed and still holds.
    pub witness: Link,
}

/// As the signer's copy stood or voted in `term`, no other could have passed an entry beyond `last` on its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Affidavit {
    pub range: RangeId,
    pub copy: CopyId,
    pub start: StartId,
    pub term: Term,
    pub last: Position,
}

impl Signable for Affidavit {
    const PURPOSE: &'static str = "affidavit";
}

/// How far one copy may back answers, for another that it cannot ask. It binds that copy as a [`Claim`] would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit {
    pub range: RangeId,
    pub from: CopyId,
    pub to: CopyId,
    pub term: Term,
    pub passed: Link,
    /// No less than that.
    pub link: Link,
}

impl Deposit {
    /// Of two between the same nodes in one range, the greater stands for both. A copy backs answers only once it has passed
    /// an entry of its present term, which is greater than any that it has dropped.
    pub fn rank(&self) -> (CopyId, CopyId, Position, Position, Term) {
        (self.to, self.from, self.link.at, self.passed.at, self.term)
    }
}

/// How a copy is bound to another's [`Deposit`], or to what it keeps of its own words in that form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bond {
    /// A quorum has synced those entries.
    Debt,
    /// It made this deposit itself, which the other may have yet to collect when the two meet. Or, for its own node, it has
    /// spoken this far ahead of its disk.
    Claim,
}

/// An approver keeps a whole parcel for as long as any deposit in it is the latest.
pub const PARCEL_DEPOSITS: usize = 32;

/// What a node leaves with the approvers for one peer. It is signed, or one approver could stop any range with a false debt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub peer: ProcessId,
    pub id: ParcelId,
    pub deposits: Vec<Deposit>,
}

/// Counts one start's parcels.
pub type ParcelId = (StartId, u64);

impl Signable for Parcel {
    const PURPOSE: &'static str = "parcel";
}
