//! Decides when each copy is called for each of its duties.
//!
//! No copy has a timer, so an idle one costs nothing. A copy with something to do asks for a [`Duty`], and joins
//! that duty's queue. Background duties each have a rate, and all slow down by how late the event loop runs.

use std::collections::VecDeque;

use countersign_liveness::Scale;
use countersign_types::machine::TICK_MS;
use countersign_types::rate::{Bucket, Rate};
use countersign_types::{Millis, RangeId};

use crate::limits::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// At the next tick.
    Tick,
    /// After [`LATER_MS`].
    TickLater,
    /// The same, or later still where notices of commits are rare.
    TickForNotice,
    /// It waits for another copy's promise or answer. Unless that is overdue at the next tick, nothing comes of this.
    Review,
    /// A leader has entries to write at the end of this turn.
    Flush,
    /// It has committed entries that an earlier turn had no room to apply.
    Apply,
    /// Its state belongs in the next checkpoint.
    Save,
    /// It waits for a checkpoint to be durable.
    AwaitSave,
    /// A leader has served something in this second.
    CountLoad,
    /// It may have a statement for the command log.
    Tell,

    // The rest are background work.
    /// Come a piece's worth closer to comparing the range's copies.
    Scrub,
    /// Measure the next piece of the range.
    Survey,
    /// See whether the range might merge.
    ConsiderMerge,
    /// Measure the next piece of it.
    Gauge,
    /// See whether the range's `ONCE` ids are due for a pass.
    CheckExpiry,
    /// Look through the next piece of them.
    Expire,
    /// Look through the next piece of the old values that snapshots kept.
    SweepPast,
    HandOver,
    /// Let a move that no lost copy makes urgent join those that wait to start.
    AdmitMove,
    /// A tick for the leader of an order that is under way. Copies take [turns](Scheduler::polls_per_tick) at these three.
    PollOrder,
    /// The same for a move that still takes up room in the node's [window](Scheduler::starting_window).
    PollStart,
    /// The same for a copy that is no voter.
    PollLearner,
    /// Answer the leader's request for a consent, as far as the node has [steps](Scheduler::steps_per_tick) left.
    Consent,
    /// The same for a move's first step. These come last, so that moves end before more begin.
    ConsentToStart,
    /// Start the move of a range that one more failure would stop. These go before all others.
    StartRepair,
    StartMove,
}

const DUTIES: usize = Duty::StartMove as usize + 1;

impl Duty {
    /// The rate of a background duty, and what each step takes of it.
    fn pace(self) -> Option<(Rate, u64)> {
        Some(match self {
            Self::Scrub => (SCRUBS, SCRUB_COST),
            Self::Survey | Self::CheckExpiry | Self::ConsiderMerge => (ONCE_A_TICK, 1),
            Self::Gauge => (GAUGES, 1),
            Self::Expire | Self::SweepPast => (SWEEP_BYTES, WALK_BYTES as u64),
            Self::HandOver => (HANDOVERS, 1),
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Duties(u32);

impl Duties {
    pub fn insert(&mut self, duty: Duty) {
        self.0 |= 1 << duty as u32;
    }

    pub fn remove(&mut self, duty: Duty) {
        self.0 &= !(1 << duty as u32);
    }

    pub fn contains(self, duty: Duty) -> bool {
        self.0 & 1 << duty as u32 != 0
    }
}

#[derive(Default)]
pub struct Scheduler {
    /// For each duty, the ranges that asked for it and when.
    queues: [VecDeque<(RangeId, Millis)>; DUTIES],
    buckets: [Bucket; DUTIES],
    /// Of [`LOAD_PARTS`], those that background work gives up. One is always left.
    yielded_parts: u64,
    late_ms: f64,
    now: Millis,
    scale: Scale,
    pub notice_ms: Millis,
    /// Ticks since a move's first step last went ahead of later ones.
    unstarted_ticks: u8,
    images: Bucket,
    /// How long images have been giving way, unless there are none to take.
    yielded_ms: Option<Millis>,
}

impl Scheduler {
    /// Queues the range for each of the `wanted` duties for which it is not `queued` already.
    #[inline]
    pub fn request(&mut self, range: RangeId, wanted: Duties, queued: &mut Duties, now: Millis) {
        let mut new = wanted.0 & !queued.0;
        queued.0 |= new;
        while new != 0 {
            self.queues[new.trailing_zeros() as usize].push_back((range, now));
            new &= new - 1;
        }
    }

    /// A rate of requests cannot show how much is to spare, as machines differ, and nor can busy time, which background
    /// work itself fills. What shows it is how long a request waits for its turn: `late_ms`.
    pub fn begin_turn(&mut self, now: Millis, late_ms: f64, scale: Scale) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        (self.scale, self.late_ms) = (scale, late_ms);
        self.yielded_parts = (((late_ms - PROMPT_MS) / LATE_MS_PER_PART) as u64).min(LOAD_PARTS - 1);
        if let Some(yielded_ms) = self.yielded_ms.as_mut().filter(|_| self.yielded_parts > LOAD_PARTS / 2) {
            *yielded_ms += elapsed.min(IMAGE_BURST_MS);
        }
    }

    pub fn waiting(&self, duty: Duty) -> usize {
        self.queues[duty as usize].len()
    }

    /// The range that is this many places from the front of the duty's queue.
    #[inline]
    pub fn peek(&self, duty: Duty, places: usize) -> Option<RangeId> {
        Some(self.queues[duty as usize].get(places)?.0)
    }

    /// The next range whose duty is due.
    pub fn pop(&mut self, duty: Duty) -> Option<RangeId> {
        let &(range, since) = self.queues[duty as usize].front()?;
        let wait_ms = match duty {
            Duty::TickLater => LATER_MS,
            Duty::TickForNotice => LATER_MS.max(self.notice_ms / 4),
            _ => 0,
        };
        let is_due = (wait_ms == 0 || self.now >= since + wait_ms) && self.allows(duty);
        is_due.then(|| self.queues[duty as usize].pop_front()).map(|_| range)
    }

    /// Whether a step of the duty may be taken now, which is then charged. A busy node halves each rate at
    /// most, since it must go on splitting, expiring and comparing.
    pub fn allows(&mut self, duty: Duty) -> bool {
        duty.pace().is_none_or(|(rate, cost)| {
            let rate = self.slowed(rate, LOAD_PARTS / 2);
            self.buckets[duty as usize].take(self.now, rate, cost)
        })
    }

    /// How many moves the node may be starting at once. Each that ends makes room for the next, so moves start as fast as
    /// the network, the disks and the other nodes get them done, whichever of those is short.
    pub fn starting_window(&self) -> usize {
        self.scale.starting_moves().map_or(usize::MAX, |moves| {
            let window = (moves.end() * (LOAD_PARTS - self.yielded_parts) / LOAD_PARTS).max(*moves.start());
            self.unless_swamped(window as usize).max(*STARTING_MOVES.start() as usize)
        })
    }

    /// How many steps of moves the node consents to between two ticks. No step is taken without a consent, so this bounds
    /// what moves add to any turn, whoever leads them. A late loop also has fewer ticks, down to a floor in time.
    pub fn steps_per_tick(&self) -> usize {
        let steps = *STEPS_PER_TICK.end() as f64 * (PROMPT_MS / self.late_ms.max(PROMPT_MS)).powi(2);
        let floor = (TICK_MS + self.late_ms as Millis) * LEAST_STEPS_PER_S / 1000;
        (steps as usize).max(*STEPS_PER_TICK.start()).max(floor as usize)
    }

    /// For each tick. So no stream of later steps keeps a repair from beginning.
    pub fn lets_one_start_first(&mut self) -> bool {
        self.unstarted_ticks = (self.unstarted_ticks + 1) % TICKS_PER_FIRST_START;
        self.unstarted_ticks == 0
    }

    /// Moves go on as their notes come, so most ticks find nothing to do. Hundreds that wait must not cost more than a few.
    pub fn polls_per_tick(&self) -> usize {
        self.steps_per_tick().max(LEAST_POLLS_PER_TICK)
    }

    /// How much longer new copies gather for a checkpoint, which saves every copy that has changed.
    pub fn extra_checkpoint_ms(&self) -> Millis {
        let late_ms = if self.waiting(Duty::PollLearner) > 1 { self.late_ms - PROMPT_MS } else { 0.0 };
        ((late_ms * CHECKPOINT_MS_PER_LATE_MS) as Millis).min(MOST_EXTRA_CHECKPOINT_MS)
    }

    pub fn is_swamped(&self) -> bool {
        self.late_ms > SWAMPED_MS
    }

    /// Many moves at once save round trips. But where cores are what is short, they only make clients wait.
    pub fn unless_swamped(&self, at_once: usize) -> usize {
        (at_once as f64 * SWAMPED_MS / self.late_ms.max(SWAMPED_MS)) as usize
    }

    pub fn refund(&mut self, duty: Duty, cost: u64) {
        self.buckets[duty as usize].refund(cost);
    }

    /// Takes back the charge for a step that had nothing to do.
    pub fn refund_step(&mut self, duty: Duty) {
        self.refund(duty, duty.pace().map_or(0, |(_, cost)| cost));
    }

    fn slowed(&self, rate: Rate, most_parts: u64) -> Rate {
        Rate {
            per_s: (rate.per_s.min(1 << 48) * (LOAD_PARTS - self.yielded_parts.min(most_parts)) / LOAD_PARTS)
                .max(1),
            ..rate
        }
    }

    /// Images give way the most, but not for so long that a learner would look stalled: its leader gives up
    /// on one that falls behind half the charter's rate by more than its patience.
    fn image_rate(&self, bytes_per_s: u64, patience_ms: Millis) -> Rate {
        let most_parts = if self.yielded_ms < Some(patience_ms / 2) { LOAD_PARTS } else { LOAD_PARTS / 2 };
        let per_s = self.slowed(Rate { per_s: bytes_per_s, burst: 0 }, most_parts).per_s;
        Rate { per_s, burst: (per_s * IMAGE_BURST_MS / 1000).max(1) }
    }

    /// The bytes of images that may be asked for now. `received` came since the last call.
    pub fn image_allowance(&mut self, received: u64, bytes_per_s: u64, patience_ms: Millis) -> u64 {
        self.yielded_ms.get_or_insert(0);
        let rate = self.image_rate(bytes_per_s, patience_ms);
        self.images.charge(self.now, rate, received);
        self.images.available(self.now, rate)
    }

    pub fn note_no_images(&mut self) {
        self.yielded_ms = None;
    }

    /// A busy node asks for smaller pieces, which hold up its clients for less long.
    pub fn piece_bytes(&self, most_bytes: usize) -> usize {
        let share = most_bytes * (LOAD_PARTS - self.yielded_parts) as usize / LOAD_PARTS as usize;
        share.max(WALK_BYTES).min(most_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `step` yields in each second, among turns of 5 ms.
    fn by_second(seconds: u64, late_ms: f64, mut step: impl FnMut(&mut Scheduler) -> u64) -> Vec<u64> {
        let mut scheduler = Scheduler::default();
        let mut turn = |now: Millis| {
            scheduler.begin_turn(now + 5, late_ms, Scale { members: 450, nodes: 449, partners: 449 });
            step(&mut scheduler)
        };
        (0..seconds).map(|second| (0..200).map(|at| turn(second * 1000 + at * 5)).sum()).collect()
    }

    /// The sixteenths of the charter's rate that images get in each second.
    fn sixteenths(seconds: u64, late_ms: f64) -> Vec<u64> {
        let mut pulled = 0;
        let pull = |scheduler: &mut Scheduler| {
            pulled = scheduler.image_allowance(pulled, 16_000_000, 10_000).min(100_000);
            pulled
        };
        by_second(seconds, late_ms, pull).iter().map(|bytes| (bytes + 500_000) / 1_000_000).collect()
    }

    #[test]
    fn images_give_way_as_far_as_the_loop_is_late() {
        assert_eq!([2.0, 4.0, 30.0].map(|late_ms| sixteenths(2, late_ms)[1]), [16, 8, 1]);
    }

    #[test]
    fn images_never_give_way_for_so_long_that_they_look_stalled() {
        assert_eq!(sixteenths(7, 30.0)[1..], [1, 1, 1, 1, 8, 8]);
    }

    #[test]
    fn other_duties_keep_half_their_rate_however_busy_the_node_is() {
        let surveys = |late_ms| by_second(3, late_ms, |scheduler| scheduler.allows(Duty::Survey).into())[2];
        assert_eq!((surveys(0.0), surveys(30.0)), (50, 25));
    }

    #[test]
    fn a_busy_node_starts_fewer_moves_at_once() {
        let window = |late_ms| by_second(1, late_ms, |scheduler| scheduler.starting_window() as u64)[0] / 200;
        assert_eq!(window(30.0)..=window(0.0), STARTING_MOVES);
    }

    #[test]
    fn a_swamped_node_of_a_cell_starts_fewer_still() {
        let window = |late_ms| {
            let mut scheduler = Scheduler::default();
            scheduler.begin_turn(0, late_ms, Scale { members: 450, nodes: 449, partners: 14 });
            scheduler.starting_window()
        };
        assert_eq!([0.0, 8.0, 40.0, 400.0].map(window), [336, 112, 28, 4]);
    }

    #[test]
    fn a_late_node_takes_fewer_steps_of_moves_but_never_stops() {
        let per_s = |late_ms: Millis| {
            let scheduler = Scheduler { late_ms: late_ms as f64, ..Scheduler::default() };
            scheduler.steps_per_tick() as u64 * 1000 / (TICK_MS + late_ms)
        };
        assert_eq!([0, 5, 10, 20, 60, 380].map(per_s), [1600, 200, 33, 50, 50, 50]);
    }

    #[test]
    fn a_range_waits_in_a_queue_once() {
        let (mut scheduler, mut wanted, mut queued) = <(Scheduler, Duties, Duties)>::default();
        [Duty::Tick, Duty::TickLater].into_iter().for_each(|duty| wanted.insert(duty));
        (0..2).for_each(|_| scheduler.request(RangeId(7), wanted, &mut queued, 0));
        let mut pop = |duty| scheduler.pop(duty);
        assert_eq!([Duty::Tick, Duty::Tick, Duty::TickLater].map(&mut pop), [Some(RangeId(7)), None, None]);
    }
}
