//! The dial: how ranges follow a change of cells, a few at a time.
//!
//! First cells, a new size, a new node or a cell's heavy loss can shift nearly every window. The windows shift at once, so a
//! repair always goes where its copy will stay. But a range leaves its old nodes only once the dial has passed its seed.
//!
//! The log turns the dial by itself, from the lowest seed to the highest. No command names it, and nobody chooses a seed. A
//! coordinator that leaves a step's moves undone only keeps the dial where it is, and loses its turn for that.
//!
//! The dial remembers nothing of the cells before. Another change, or the way back, simply starts it again, and it passes
//! quickly over the ranges that are where they belong.

use countersign_types::order::{Cause, Task};
use countersign_types::status::{DialStatus, Pause};
use countersign_types::{Millis, ProcessId, RangeId};
use serde::{Deserialize, Serialize};

use crate::Map;
use crate::bounds::{LEAST_STEP_MS, RANGES_PER_STEP, STEP_LEFT_OVER};
use crate::placement::Placement;
use crate::ranges::{Draw, Range, Tie};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dial {
    /// The last step passed the seeds from the first of these, up to the second.
    from: u64,
    pub to: u64,
    /// How many of their ranges had to move.
    moving: u32,
    look_at_ms: Millis,
    /// Open orders hold it up for a time from here. Lying voters could keep one open for ever.
    waits_since_ms: Millis,
}

/// The next step: as many ranges as give no node more than the charter's pace to take in or to give up.
#[derive(Default)]
struct Step {
    /// `None` if it is the last.
    to: Option<u64>,
    ranges: u32,
    copies: u32,
    /// The most for one node.
    busiest: u32,
}

/// What is left for the dial to move, if nothing fails meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Forecast {
    pub ranges: u64,
    pub copies: u64,
    /// Those that move something.
    pub steps: u64,
    /// The sum of each step's most copies for one node, and of the least times between steps.
    pub copies_in_turn: u64,
    pub least_ms: Millis,
}

impl Dial {
    /// Whether it has yet to reach the range. One that has just drawn a seed, or is on its way to a merge, does not wait.
    pub fn is_before(&self, range: &Range) -> bool {
        range.seed >= self.to
            && !matches!(range.draw(), Draw::Fresh | Draw::WhenHome)
            && !matches!(range.tie(), Tie::Joining(..))
    }

    /// After a death, a revival or an amendment, the moves that those bring get their full time.
    pub fn wait_anew(&mut self, time_ms: Millis) {
        self.waits_since_ms = time_ms;
    }
}

impl Map {
    pub fn dial(&self) -> Option<DialStatus> {
        let per_mille = ((u128::from(self.state.dial?.to) * 1_000) >> u64::BITS) as u16;
        Some(DialStatus { per_mille, pause: self.pause() })
    }

    /// Whether the range is to move, but not before the dial reaches it.
    pub fn waits_for_dial(&self, id: RangeId) -> bool {
        let range = self.ranges.get(id).filter(|range| self.state.dial.is_some_and(|it| it.is_before(range)));
        range.is_some_and(|range| {
            let placement = Placement::new(self.shares(), range);
            self.holds_back(&placement) && placement.strays().next().is_some()
        })
    }

    /// A range that could be spread over more racks or sites does not wait.
    pub(crate) fn holds_back(&self, placement: &Placement<'_>) -> bool {
        self.state.dial.is_some_and(|dial| dial.is_before(placement.range)) && !placement.is_crowded()
    }

    pub fn forecast(&self) -> Forecast {
        let (mut forecast, mut from) = (Forecast::default(), self.state.dial.map(|dial| dial.to));
        while let Some(step) = from.map(|from| self.step_from(from)) {
            forecast.ranges += u64::from(step.ranges);
            forecast.copies += u64::from(step.copies);
            forecast.steps += u64::from(step.ranges > 0);
            forecast.copies_in_turn += u64::from(step.busiest);
            forecast.least_ms += step.to.map_or(0, |_| self.rest_after(&step));
            from = step.to;
        }
        forecast
    }

    /// To be called at the end of each block.
    pub(crate) fn turn_dial(&mut self) {
        let time_ms = self.time_ms();
        let Some(mut dial) = self.state.dial.filter(|dial| dial.look_at_ms <= time_ms) else { return };
        let is_paused = self.pause().is_some();
        if is_paused {
            dial.waits_since_ms = time_ms;
        }
        self.state.dial = if is_paused || self.is_under_way(&dial) {
            let look_at_ms = time_ms.saturating_add(self.charter.limits.dead_after_ms / 4);
            Some(Dial { look_at_ms, ..dial })
        } else {
            let step = self.step_from(dial.to);
            let look_at_ms = time_ms.saturating_add(self.rest_after(&step));
            step.to.map(|to| Dial {
                from: dial.to,
                to,
                moving: step.ranges,
                look_at_ms,
                waits_since_ms: time_ms,
            })
        };
    }

    fn pause(&self) -> Option<Pause> {
        if self.charter.seventh.cells.is_held {
            Some(Pause::Held)
        } else if self.is_repair_due() {
            Some(Pause::Repair)
        } else {
            self.silent_nodes().any(|life| self.copies_on(life.node) > 0).then_some(Pause::SilentNode)
        }
    }

    /// Whether repairs are still open, or too much is left of the last step: in all, or for one node.
    fn is_under_way(&self, dial: &Dial) -> bool {
        let (limits, pace) = (&self.charter.limits, self.charter.pace());
        let copying_ms =
            u64::from(pace).saturating_mul(1_000 * limits.range_bytes) / limits.repair_bytes_per_s;
        let patience_ms = (self.rested_ms() - self.time_ms()).saturating_add(copying_ms.saturating_mul(4));
        let is_patient = self.time_ms() < dial.waits_since_ms.saturating_add(patience_ms);
        if is_patient && self.degraded().any(|id| self.order(id).is_some()) {
            return true;
        }
        let (mut left, mut arriving) = (0, vec![0; self.charter.members.len()]);
        for (id, range) in self.seeded().filter(|(_, range)| (dial.from..dial.to).contains(&range.seed)) {
            match range.order().map(|order| &order.task) {
                Some(Task::Move { add: Some(to), cause: Cause::Stray, .. }) if is_patient => {
                    left += 1;
                    arriving[usize::from(to.node.0)] += 1;
                }
                Some(_) => {}
                None => left += u32::from(matches!(self.due(id), Some(Ok(due)) if due.cause == Cause::Stray)),
            }
        }
        left > dial.moving / STEP_LEFT_OVER || arriving.into_iter().any(|copies: u32| copies > pace / 4)
    }

    pub(crate) fn seeded(&self) -> impl Iterator<Item = (RangeId, &Range)> {
        (0..).map(RangeId).zip(self.ranges.slots()).filter(|(_, range)| range.exists())
    }

    fn step_from(&self, from: u64) -> Step {
        let ahead = self.seeded().filter(|(_, range)| range.seed >= from);
        let mut ahead = Vec::from_iter(ahead.map(|(id, range)| (range.seed, id)));
        let has_more = ahead.len() > RANGES_PER_STEP;
        if has_more {
            ahead.select_nth_unstable(RANGES_PER_STEP);
            ahead.truncate(RANGES_PER_STEP);
        }
        ahead.sort_unstable();
        let (mut step, mut work) = (Step::default(), vec![[0_u32; 2]; self.charter.members.len()]);
        for (seed, id) in ahead {
            let placement = Placement::new(self.shares(), &self.ranges.slots()[id.0 as usize]);
            let copies = placement.strays().count() as u32;
            if copies > 0 {
                let ends =
                    placement.strays().map(|node| (node, 0)).chain(placement.spares().map(|node| (node, 1)));
                let count = |(node, end): (ProcessId, usize)| {
                    work[usize::from(node.0)][end] += 1;
                    work[usize::from(node.0)][end]
                };
                let busiest = ends.map(count).fold(step.busiest, u32::max);
                if busiest > self.charter.pace() {
                    return step;
                }
                step = Step { ranges: step.ranges + 1, copies: step.copies + copies, busiest, ..step };
            }
            step.to = seed.checked_add(1);
        }
        Step { to: step.to.filter(|_| has_more), ..step }
    }

    /// A full step lasts as long as a death takes to show, so that few moves are begun toward a node that has failed.
    fn rest_after(&self, step: &Step) -> Millis {
        let rest_ms =
            self.charter.limits.dead_after_ms * u64::from(step.busiest) / u64::from(self.charter.pace());
        rest_ms.max(LEAST_STEP_MS)
    }
}
