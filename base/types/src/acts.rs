//! What is put on record for auditors. Nodes record uses of the keys that can destroy, read or decide data in bulk. Each
//! copy that takes part does so, so one node cannot hide it. Routers and feeders record what only they know: their users.
//!
//! No act holds a value, the name of a row, or anything that is derived from a password.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Hash, ProcessId, PublicKey, RangeId, Span};

/// The most ranges that one node lists for one act.
pub const MAX_RANGES_LISTED: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Act {
    pub kind: ActKind,
    pub ranges: BTreeSet<RangeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActKind {
    /// The earliest known step of a purge, with the session and the number of its request.
    Purge { by: ProcessId, session: u64, number: u64, span: Span },
    /// One run of a program has read with a reader's key.
    Read { by: ProcessId, session: u64 },
    /// `id` is a hash of the signatures. One of the rulings would let anyone test a guess at a value.
    Settlement { id: Hash, signers: Vec<PublicKey>, rows: u32 },
    /// Purges or reads with this key that came faster than the log takes them.
    Unlisted { by: ProcessId, count: u64 },
    /// The router has no memory of what it has recorded, as at its first start. So many `User` acts list all its users.
    Users { count: u32 },
    /// A user's rights from now on, in words. `None` if the user has been removed.
    User { name: String, rights: Option<String>, is_new: bool, has_new_password: bool },
    /// A user has asked the router for a purge.
    AskedPurge { user: String, span: Span },
    /// That user's purges which came faster than the log takes them.
    AskedPurges { user: String, count: u64 },
}

impl ActKind {
    /// Nodes record none of these, and all the others.
    pub fn is_about_users(&self) -> bool {
        matches!(
            self,
            Self::Users { .. } | Self::User { .. } | Self::AskedPurge { .. } | Self::AskedPurges { .. }
        )
    }
}

impl Act {
    pub fn new(kind: ActKind, range: RangeId) -> Self {
        Self { kind, ranges: [range].into() }
    }

    /// Takes in `other` if that is a part of the same act, and returns whether it was.
    pub fn absorb(&mut self, other: &Act) -> bool {
        use ActKind::*;
        match (&mut self.kind, &other.kind) {
            // A purge goes from range to range. Its requests share their end, and each starts above the one before.
            (
                Purge { by, session, number, span },
                Purge { by: sender, session: run, number: then, span: rest },
            ) if (*by, *session, &span.end) == (*sender, *run, &rest.end)
                && then.cmp(number) == rest.start.cmp(&span.start) =>
            {
                if then < number {
                    (*number, *span) = (*then, rest.clone());
                }
            }
            (Unlisted { by, count }, Unlisted { by: sender, count: more }) if by == sender => {
                *count = count.saturating_add(*more)
            }
            (AskedPurges { user, count }, AskedPurges { user: asker, count: more }) if user == asker => {
                *count = count.saturating_add(*more)
            }
            // Only one process records each of these, so one that is alike is a second act.
            (Users { .. } | User { .. } | AskedPurge { .. }, _) => return false,
            (own, other) if own == other => {}
            _ => return false,
        }
        self.ranges.extend(&other.ranges);
        true
    }
}

/// Some of a process's acts. The log takes it if its number follows that of the process's last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub number: u32,
    pub acts: Vec<Act>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(number: u64, start: &str, end: &str) -> Act {
        let span = Span { start: start.to_owned().into(), end: Some(end.to_owned().into()) };
        Act::new(ActKind::Purge { by: ProcessId(1), session: 1, number, span }, RangeId(number as u32))
    }

    #[test]
    fn the_steps_of_one_purge_are_one_act_in_any_order_and_its_repetition_is_another() {
        let mut act = step(2, "b", "z");
        assert!(
            act.absorb(&step(3, "c", "z"))
                && act.absorb(&step(1, "a", "z"))
                && act.absorb(&step(1, "a", "z"))
        );
        assert_eq!(act, Act { ranges: [1, 2, 3].map(RangeId).into(), ..step(1, "a", "z") });
        assert!(!act.absorb(&step(4, "a", "z")) && !act.absorb(&step(4, "d", "y")));
    }
}
