//! Whether the active coordinator leaves feasible work undone.
//!
//! Only the outcome counts: how long the oldest piece of work has waited. Deaths and repairs are timed apart from
//! all other moves, so that no other work excuses them. The time is this approver's steady clock while the log was
//! able to grow. It is never put back, and neither a date nor block time has a part in it.
//!
//! No standby could send more than one full batch at a time. So a coordinator that does is excused the time that the log
//! takes over each, and as long again to replay that block and plan the next.

use countersign_chain::Touched;
use countersign_rules::{Backlog, Map, full_batch};
use countersign_types::order::{Cause, Order};
use countersign_types::{Height, Millis};

use crate::limits::{
    ANY_DESTINATION_MS, BUSY_MOVES, CRAWLED_MS, IDLE_MS, MAX_COUNTED_GAP_MS, MAX_LOGGING_MS,
    MAX_REPAIR_WAIT_MS, PROMPT_MS, RESUME_MS,
};

/// A stretch of one coordinator's term in which some work has been due without a break.
#[derive(Default)]
struct Stretch {
    lasted_ms: Millis,
    ordered: u64,
    excused_ms: Millis,
}

impl Stretch {
    fn is_overdue(&mut self, oldest_ms: Option<Millis>, patience_ms: Millis, longest_ms: Millis) -> bool {
        let Some(oldest_ms) = oldest_ms else {
            *self = Self::default();
            return false;
        };
        let (waited_ms, earned_ms) = (oldest_ms.min(self.lasted_ms), IDLE_MS * self.ordered / BUSY_MOVES);
        waited_ms >= patience_ms + earned_ms.max(self.excused_ms)
            || (waited_ms >= IDLE_MS && self.lasted_ms.saturating_sub(self.excused_ms) >= longest_ms)
    }

    fn note_orders(&mut self, count: usize, logging_ms: Millis, full: usize) {
        self.ordered += count as u64;
        self.excused_ms += 2 * logging_ms.min(MAX_LOGGING_MS) * count.min(full) as u64 / full as u64;
    }
}

#[derive(Default)]
pub struct Neglect {
    pub backlog: Backlog,
    term: u32,
    /// How long the log has moved since it last halted.
    moving_ms: Millis,
    /// Of any death or repair, as of the last review.
    longest_wait_ms: Option<Millis>,
    /// Whether the death or repair that has waited longest is late, and whether an earlier one was done late.
    is_late: bool,
    has_been_late: bool,
    repair: Stretch,
    all: Stretch,
    /// The head on which the log has had work, and since when.
    working: Option<(Height, Millis)>,
    crawled_until_ms: Millis,
}

impl Neglect {
    pub fn note_touched(&mut self, touched: Touched) {
        match touched {
            Touched::Ranges(ranges) => self.backlog.note(&ranges),
            Touched::All => self.backlog.note_all(),
        }
    }

    /// `logging_ms` is how long the block's batch had waited here.
    pub fn note_orders(&mut self, orders: &[Order], logging_ms: Millis, map: &Map) {
        let cause = |order: &Order| order.task.cause();
        let (causes, full) = (|| orders.iter().filter_map(cause), full_batch(map.charter()));
        self.repair.note_orders(causes().filter(|&it| it == Cause::Repair).count(), logging_ms, full);
        self.all.note_orders(causes().filter(|&it| it != Cause::Balance).count(), logging_ms, full);
    }

    pub fn tick(&mut self, gap_ms: Millis, is_log_moving: bool, map: &Map) {
        let counted_ms = if is_log_moving { gap_ms.min(MAX_COUNTED_GAP_MS) } else { 0 };
        self.moving_ms = if is_log_moving { self.moving_ms + counted_ms } else { 0 };
        self.repair.lasted_ms += counted_ms;
        self.all.lasted_ms += counted_ms;
        self.backlog.age(counted_ms);
        self.backlog.refresh(map);
    }

    /// `working_on` is the head's height while the log could grow and has something to add.
    pub fn note_pace(&mut self, now_ms: Millis, working_on: Option<Height>) {
        self.working.take_if(|(height, _)| Some(*height) != working_on);
        let since_ms = working_on.map(|height| self.working.get_or_insert((height, now_ms)).1);
        if since_ms.is_some_and(|since_ms| now_ms > since_ms + MAX_LOGGING_MS) {
            self.crawled_until_ms = now_ms + CRAWLED_MS;
        }
    }

    /// A coordinator then loses its turn all the same, since it may have slowed the log itself. But that shows no neglect.
    pub fn has_log_crawled(&self, now_ms: Millis) -> bool {
        now_ms < self.crawled_until_ms
    }

    /// Whether approvers may still be choosy about destinations.
    pub fn is_recent(&self) -> bool {
        self.longest_wait_ms.is_none_or(|waited_ms| waited_ms < ANY_DESTINATION_MS)
    }

    /// Call it at every review.
    pub fn is_overdue(&mut self, map: &Map) -> bool {
        if std::mem::replace(&mut self.term, map.term()) != map.term() {
            (self.repair, self.all, self.is_late, self.has_been_late) = Default::default();
        }
        let wait_ms = self.backlog.longest_wait_ms(true);
        let has_progressed = wait_ms < std::mem::replace(&mut self.longest_wait_ms, wait_ms);
        self.has_been_late |= has_progressed && self.is_late;
        self.has_been_late &= wait_ms.is_some() || map.degraded().len() > 0;
        self.is_late = self.repair.is_overdue(wait_ms, PROMPT_MS, MAX_REPAIR_WAIT_MS);
        let repair = self.is_late
            && (self.has_been_late || self.repair.is_overdue(wait_ms, IDLE_MS, MAX_REPAIR_WAIT_MS));
        let all = self.all.is_overdue(self.backlog.longest_wait_ms(false), IDLE_MS, Millis::MAX);
        (repair || all) && self.moving_ms >= RESUME_MS
    }
}
