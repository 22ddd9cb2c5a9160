//! Which of its unapplied writes a copy may show a reader, and which it must not hide.
//!
//! A write that has not *passed* may yet be dropped, so no answer includes it. A write that is *owed* may have been answered
//! through another copy, so the router takes no answer that lacks it. A read of a key with a write between the two waits.

use countersign_raft::Index;

use super::state::State;

/// The last entry that an opinion may include.
#[inline]
pub fn passed(copy: &State) -> Index {
    copy.raft.passed().max(copy.applied())
}

/// The last entry that its answer to a read would include now.
#[inline]
pub fn reached(copy: &State) -> Index {
    if copy.raft.leads() { copy.applied() } else { passed(copy).min(copy.ahead.through.index) }
}

/// Whether a read should wait for this entry. One that is not in the log may be a liar's invention.
#[inline]
pub fn is_awaited(copy: &State, after: Index) -> bool {
    after > copy.applied() && after > reached(copy) && after <= copy.raft.log().last().index
}

#[inline]
pub fn owes_unapplied(copy: &State) -> bool {
    copy.raft.owed() > copy.applied()
}

/// The last owed entry that may change a read's reply, or 0 if the copy has applied all such. `changes` are the unapplied ones
/// that do, oldest first, as far as `searched`.
#[inline]
pub fn last_owed<T>(copy: &State, changes: &[(Index, T)], searched: Index) -> Index {
    let owed = copy.raft.owed();
    if owed > searched {
        return owed;
    }
    changes.iter().rev().map(|(index, _)| *index).find(|&index| index <= owed).unwrap_or(0)
}
