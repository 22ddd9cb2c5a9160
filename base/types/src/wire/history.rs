//! What the copies of a range tell each other directly, so that no leader can keep two histories. The Raft crate's
//! `accounts` has the protocol.

use serde::{Deserialize, Serialize};

use super::raft::{Link, Position};

/// The sender holds the log through `link`, and drops none of it unless the receiver releases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub link: Link,
    pub is_synced: bool,
}

/// How far the sender may back answers. The receiver backs no other history from then on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub passed: Link,
    /// It will pass as far as this once the other voters have noted it.
    pub asked: Option<Link>,
    /// It has restarted, and may have passed as far as this before.
    pub doubt: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    pub nonce: u64,
    pub claim: Claim,
    /// The sender may have forgotten its promises and notes, so the receiver must not rely on them.
    pub has_forgotten: bool,
    /// The first entry that it has promised and that its leader would have it drop.
    pub would_drop: Option<Link>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: u64,
    pub claim: Claim,
    /// As much of the asker's claim as the sender is now bound by.
    pub noted: Link,
    /// The asker has passed nothing later than this on the sender's word.
    pub owed: Position,
    /// The sender owes nothing that it lacks, and has gone on to a later term without this entry of the asker's.
    pub overruled: Option<Link>,
}
