//! Carries the change feed's order from each confirmed write to all that the router seals afterwards.

use countersign_types::block::Head;
use countersign_types::feed::{Beat, Stamp};
use countersign_types::report::{Kind, Report};
use countersign_types::seal::{Key, Tag};
use countersign_types::wire::client::Stamped;
use countersign_types::{Hash, Machine, Now, Outbox, Peer};

use crate::Router;

/// A follower confirms a write in its leader's beat or shortly before. No attempt lasts for this many.
const BEATS_BACK: Beat = 32;

/// The stamp that a follower shows by its `tag`, if that confirms the reply whose `plain` tag this is.
#[inline]
pub fn shown(key: &Key, plain: Tag, tag: Tag, stamped: Option<&Stamped>) -> Option<Stamp> {
    let Some(Stamped { stamp, pulse }) = stamped else { return (plain == tag).then(Stamp::default) };
    let newest = pulse.as_ref().map_or(0, |it| it.value.beat);
    let later =
        (newest.saturating_sub(BEATS_BACK).max(stamp.beat)..newest).rev().map(|it| Stamp::start_of(it + 1));
    later.chain([*stamp]).find(|&it| key.stamped(plain, it) == tag)
}

impl Router {
    /// A number that no other router draws, and this one only within a tick.
    pub fn draw(&self) -> u64 {
        let Hash(hash) = Hash::of("draw", &(self.session, self.ticks));
        u64::from_le_bytes(hash.as_chunks().0[0])
    }

    /// Raises a feeder's alert.
    pub fn report_feed(&mut self, now: Now, kind: Kind, detail: String) {
        let report = Report::observed(kind, self.chain.identity().id, None, detail);
        self.chain.report(now, report, false);
    }

    /// For a head that a node has named in a message to the router's owner.
    pub fn note_head(&mut self, now: Now, from: Peer, head: Head, out: &mut Outbox) {
        self.chain.note_head(now, from, head, out);
    }

    /// The highest that has been confirmed to it.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Every write that it seals from now on gets a higher stamp than this.
    #[inline]
    pub fn raise_stamp(&mut self, stamp: Stamp) {
        self.stamp = self.stamp.max(stamp);
    }

    /// The leader may have closed a beat that the follower had not.
    #[inline]
    pub(crate) fn follow_pulse(&mut self, stamped: Option<&Stamped>) {
        if let Some(pulse) = stamped.and_then(|it| it.pulse.as_ref())
            && pulse.value.beat > self.stamp.beat
            && pulse.is_genuine(&self.chain.identity().cluster, self.charter())
        {
            self.raise_stamp(Stamp::start_of(pulse.value.beat));
        }
    }
}
