//! Keeps a write unsealed while its range may be unable to take it.
//!
//! Only a range that commits can [cancel](crate::writes::cancel) a sealed write. So on any sign of trouble the router first
//! *offers* the write: it sends it with no tags, and no honest copy runs such a write. The leader refuses it as it would
//! a sealed one, or asks for the seal. A refused or unanswered offer certainly has no effect, whoever lies.
//!
//! Safety rests on none of these signs. A write that is sealed too soon only risks an unknown outcome.

use countersign_types::encoded::EncodedCommand;
use countersign_types::{Failure, Now, ProcessId, RangeId};

use crate::Router;
use crate::limits::{WARY_TICKS, WELCOME_TICKS};
use crate::paths::leaders::candidates;
use crate::paths::link::Links;
use crate::paths::queue::Size;
use crate::table::Pending;
use crate::writes::cancel;

/// What a range has lately said to writes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Welcome {
    #[default]
    Untold,
    /// It has refused one, or its leader is in doubt, and it has asked for no seal since.
    Refused,
    /// Its leader asked for a seal at this tick.
    At(u32),
}

/// Whether the next attempt, which goes to `node`, should be an offer. `members` are the range's candidates, with
/// the number of its voters.
#[inline]
pub fn is_due(
    (pending, node): (&Pending, ProcessId),
    (members, voters): (&[ProcessId], usize),
    welcome: Welcome,
    links: &Links,
    tick: u32,
) -> bool {
    if pending.is_sealed || !pending.command.changes_data() || pending.trouble().is_wanted_sealed {
        return false;
    }
    match welcome {
        Welcome::Refused => true,
        Welcome::At(at) if tick.wrapping_sub(at) < WELCOME_TICKS => false,
        // A router that has been idle would not know of an outage.
        _ => {
            links[node].wary_ticks > 0
                || 2 * members.iter().filter(|&&it| links[it].is_fresh()).count() <= voters
        }
    }
}

/// A short command to offer in place of a large write, which would otherwise cross a slow link twice. It shows only
/// whether the range commits, so one that has refused a write is offered the real one.
#[inline]
pub fn stand_in(pending: &Pending, welcome: Welcome) -> Option<EncodedCommand> {
    let is_wanted = !pending.is_sealed && pending.size == Size::Large && welcome != Welcome::Refused;
    is_wanted.then(|| cancel::command_for(pending))
}

impl Router {
    /// The leader would take the write that it was offered.
    pub(crate) fn handle_welcome(&mut self, now: Now, leader: ProcessId, number: u64) {
        let Some(pending) = self.table.get_mut(number) else { return };
        pending.trouble_mut().is_wanted_sealed = true;
        let (range, hops) = (pending.range, pending.hops);
        self.leaders.set_welcome(range, Welcome::At(self.ticks));
        self.leaders.believe(self.chain.map(), range, leader);
        self.dispatch(now, number, hops);
        self.found_leader(now, range, leader);
    }

    /// What stops one range mostly stops others on the same nodes, and each of those would cost a write its outcome.
    pub(crate) fn note_failure(&mut self, range: RangeId, failure: &Failure) {
        if matches!(failure, Failure::Unavailable | Failure::Unproved) {
            self.leaders.set_welcome(range, Welcome::Refused);
            for node in candidates(self.chain.map(), range) {
                self.links[node].wary_ticks = WARY_TICKS;
            }
        }
    }
}
