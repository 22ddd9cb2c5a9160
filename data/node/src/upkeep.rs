//! Background work. Each job takes a bounded share of a tick, however many ranges the node holds.

use std::ops::Bound;

use countersign_types::disk::Pressure;
use countersign_types::report::Kind;
use countersign_types::{Bytes, Millis, RangeId};

use crate::Node;
use crate::replica::Replica;

const HOT_RANGES_LISTED: usize = 8;
/// Copies from snapshots are compared at a piece in this time, or about 4 MB a second.
const VETTING_REST_MS: Millis = 60;
/// Entries that a snapshot in progress still needs are kept until the logs are this many times too large.
pub const PINNED_LOG_FACTOR: usize = 4;

#[derive(Default)]
pub struct Upkeep {
    pub handovers_left: u32,
    counted_at: Millis,
    inspect_at: Millis,
    /// The first key of the range that was compared last.
    inspected: Bytes,
    /// The first key of the range that was last asked whether its ids are due for a pass.
    expiry_asked: Bytes,
    vet_at: Millis,
    vetted: RangeId,
    /// Ranges that may have outgrown their size. The last is being surveyed.
    surveys: Vec<RangeId>,
}

impl Upkeep {
    /// Spreads the elections that follow a node's return, so that they do not delay client traffic.
    pub const HANDOVERS_PER_TICK: u32 = 32;
}

impl Node {
    pub(crate) fn tick_upkeep(&mut self) {
        let now = self.host.time();
        if now - self.upkeep.counted_at >= 1000 {
            self.count_load(now - self.upkeep.counted_at);
            self.upkeep.counted_at = now;
        }
        self.watch_space();
        if now >= self.upkeep.inspect_at {
            self.inspect_next();
        }
        if now >= self.upkeep.vet_at {
            self.vet_next();
        }
        if let Some(&range) = self.upkeep.surveys.last()
            && !self.copies.get_mut(range).is_some_and(|replica| replica.survey(&mut self.host))
        {
            self.upkeep.surveys.pop();
        }
        let next = self.copies.in_turn_after(&self.upkeep.expiry_asked).next();
        if let Some((range, start)) =
            next.map(|replica| (replica.range(), replica.shape().span.start.clone()))
        {
            self.upkeep.expiry_asked = start;
            self.with(range, Replica::begin_expiry);
        }
    }

    /// Starts the next piece of each walk that deletes. These go by the turn, to keep up with any writer.
    pub(crate) fn pump_sweeps(&mut self) {
        if let Some(&range) = self.host.lists.expiring.front()
            && self.host.expiry_pace.allows(self.host.time())
            && self.host.store.pressure() < Pressure::Stalled
        {
            self.host.lists.expiring.pop_front();
            self.with(range, Replica::expire);
        }
        self.sweep_trash();
    }

    fn count_load(&mut self, elapsed: Millis) {
        let mut hot = Vec::new();
        for range in std::mem::take(&mut self.host.lists.busy) {
            let Some(replica) = self.copies.get_mut(range) else { continue };
            hot.push((range, replica.count_load(&mut self.host, elapsed)));
            if replica.needs_survey(&self.host) && !self.upkeep.surveys.contains(&range) {
                self.upkeep.surveys.insert(0, range);
            }
        }
        hot.sort_unstable_by_key(|&(range, rate)| (std::cmp::Reverse(rate), range));
        hot.truncate(HOT_RANGES_LISTED);
        self.host.stats.hot = hot;
    }

    fn watch_space(&mut self) {
        let full = self.host.store.nearly_full();
        let host = &mut self.host;
        if std::mem::replace(&mut host.stats.disk_full, full) != full {
            if full {
                host.report(
                    Kind::DiskFull,
                    host.me,
                    None,
                    "it takes only deletes until space is freed".into(),
                );
            }
            self.wake_all();
        }
    }

    /// Compares the next piece of the ranges that this node leads.
    fn inspect_next(&mut self) {
        let upkeep = &mut self.upkeep;
        upkeep.inspect_at = self.host.after_about(Replica::INSPECTION_REST_MS);
        let Some(next) = self.copies.in_turn_after(&upkeep.inspected).find(|r| r.serves()) else { return };
        let (range, start) = (next.range(), next.shape().span.start.clone());
        upkeep.inspected = start;
        self.with(range, Replica::inspect);
    }

    /// Gives the next copy that came in a snapshot its turn. One that is not finished lists itself again.
    fn vet_next(&mut self) {
        let waiting = &mut self.host.lists.unvetted;
        let later = waiting.range((Bound::Excluded(self.upkeep.vetted), Bound::Unbounded));
        let Some(&range) = later.chain(waiting.first()).next() else { return };
        waiting.remove(&range);
        (self.upkeep.vetted, self.upkeep.vet_at) = (range, self.host.time() + VETTING_REST_MS);
        self.with(range, Replica::vet);
    }

    /// Drops the oldest applied entries while the logs are over their budget.
    pub(crate) fn trim_logs(&mut self) {
        let host = &mut self.host;
        let budget = host.options.log_bytes;
        let mut held_back = 0;
        while host.log_bytes > budget
            && held_back < 16
            && let Some((range, index)) = host.lists.retained.pop_front()
        {
            let force = host.log_bytes > PINNED_LOG_FACTOR * budget;
            if self.copies.get_mut(range).is_some_and(|replica| !replica.trim(host, index, force)) {
                host.lists.retained.push_back((range, index));
                held_back += 1;
            }
        }
    }
}
