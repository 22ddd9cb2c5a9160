//! A follower that had room for only a part of its leader's slice asks for the rest, as soon as it has room again.
//!
//! An entry's size does not show its weight, so a slice may hold hundreds of times what the follower can take at once.

use countersign_raft::{Index, Term};

use super::turn::Turn;
use crate::burden::Hoard;
use crate::range::state::State;
use crate::work::scheduler::Duty;

pub struct Rest {
    pub term: Term,
    /// The index that the slice follows, and the last that was taken.
    pub taken: (Index, Index),
    /// Of the next entry.
    pub weight: usize,
    /// The slice has added to the log. The answer may say that this is committed, which makes room too.
    pub has_grown: bool,
}

impl Rest {
    /// Returns whether that is done with. Each question follows some progress or leads to some, so it never spins.
    #[cold]
    pub fn ask(&self, copy: &State, hoard: &Hoard, Turn { env, store, out, .. }: &mut Turn) -> bool {
        let Some(leader) = copy.raft.following(*env).filter(|_| copy.raft.term() == self.term) else {
            return true;
        };
        if copy.applied() < copy.raft.commit().index {
            return false;
        }
        let is_due = (self.has_grown && !env.is_swamped(*store))
            || hoard.has_room_for(self.weight, leader.node, *store, env);
        if is_due {
            copy.raft.ask_for_rest(leader, self.taken, &mut out.raft);
        } else {
            out.need(Duty::Tick);
        }
        is_due
    }
}
