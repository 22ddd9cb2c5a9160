//! Operators who name a survivor sign for it as the source of a rebuilt range's second copy, and of no later one.
//!
//! The map goes on naming it after the range has served, and only the other voters can show that it has not. So a copy
//! takes the survivor's image alone if too few of them can have had the range to make a quorum.
//!
//! One of three may also pass a fellow that is dead. That fellow can have begun only on this copy's word that it had
//! nothing, or while this node was dead itself, and this copy knows of both. So at most one of the two passes the other.

use countersign_raft::{Environment, Term};
use countersign_types::order::Seat;

use crate::env::Env;
use crate::range::state::State;

/// The term in which a rebuilt range begins. Its first leader has a later one.
pub const REBUILT_TERM: Term = 1;

pub fn is_survivor(copy: &State, seat: Seat, env: &Env) -> bool {
    env.chain.map().rebuilt_from(copy.range()).is_some_and(|(_, survivor)| survivor == seat.node)
}

/// Whether it is one of the first voters beside the survivor. A repair's learner asks for images too, but cannot begin.
pub fn is_fellow(copy: &State, seat: Seat, env: &Env) -> bool {
    let voters = env.recorded_voters(copy.range());
    voters.is_none_or(|(_, voters)| voters.iter().any(|it| it.node == seat.node))
        && !is_survivor(copy, seat, env)
}

/// Whether it is one of a rebuilt range's first voters, and has never had a part in that range.
pub fn is_unborn(copy: &State, env: &Env) -> bool {
    env.chain.map().rebuilt_from(copy.range()).is_some()
        && copy.raft.log().last().term <= REBUILT_TERM
        && !env.starts.is_fenced(copy.range())
        && env.recorded_voters(copy.range()).is_some_and(|(_, voters)| voters.contains(&copy.raft.me()))
}

/// Whether the range cannot have served. The `unborn` have just said that they have had no part in it.
pub fn has_not_begun(copy: &State, unborn: &[Seat], env: &Env) -> bool {
    let Some((_, voters)) = env.recorded_voters(copy.range()) else { return false };
    let may_pass_the_dead = voters.len() == 3
        && !copy.has_let_another_begin
        && env.local.presence.covers(copy.range(), &env.chain);
    let is_dead = |seat: Seat| env.is_dead(seat.node) || env.role(seat.node).is_none();
    let has_had_no_part =
        |seat: Seat| seat == copy.raft.me() || unborn.contains(&seat) || (may_pass_the_dead && is_dead(seat));
    let possible = voters.iter().filter(|&&seat| is_survivor(copy, seat, env) || !has_had_no_part(seat));
    is_unborn(copy, env) && 2 * possible.count() <= voters.len()
}
