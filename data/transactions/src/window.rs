//! How many steps one node may have of one driver, going by how long it takes over them.
//!
//! The *base* is the least that a step has lately taken, and so includes the network and the disk. Whatever a step takes beyond
//! that, it has queued. The window grows while steps take less than the [target](Window::target_ms), and shrinks while they
//! take more. So it finds its size for any round trip, and for any number of drivers that share the node.

use std::collections::VecDeque;

use countersign_types::{Millis, Now};

use crate::limits::{
    DRAINED_BASE_MS, FIRST_WINDOW, LEAST_PERIOD_MS, LEAST_WINDOW, QUEUED_MS, STALLED_STEPS,
    TARGETS_PER_PERIOD, WINDOW_GAIN,
};

pub struct Window {
    size: f32,
    /// The unanswered steps, by when they were sent. Those that have been overtaken no longer count.
    sent: VecDeque<(Millis, u32)>,
    unanswered: u32,
    /// Steps that attempts under way will send here once they have their earlier locks. It fades, since some never do.
    expected: u32,
    /// The window shrinks only as answers come, so this stops a queue from growing before they do.
    is_stalled: bool,
    /// When the latest of the answered steps was sent.
    pub answered_through_ms: Millis,
    last_sent_ms: Millis,
    base_ms: Option<Millis>,
    period: Period,
}

#[derive(Default)]
struct Period {
    /// By the date, so that all drivers' periods begin together.
    start_ms: Millis,
    quickest_ms: Option<Millis>,
    most_used: u32,
    /// The steps that took most of the target, less those that did not.
    late: i64,
    /// Most of the last period's were late.
    drains: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (sent, unanswered, expected, is_stalled, base_ms, period) = Default::default();
        Self {
            size: FIRST_WINDOW,
            sent,
            unanswered,
            expected,
            is_stalled,
            answered_through_ms: 0,
            last_sent_ms: 0,
            base_ms,
            period,
        }
    }
}

impl Window {
    pub fn is_full(&self) -> bool {
        self.is_stalled || (self.unanswered + self.expected) as f32 >= self.size
    }

    /// Whether it has been sent nothing for as long as a step should take.
    pub fn is_quiet(&self, now_ms: Millis) -> bool {
        now_ms >= self.last_sent_ms + self.target_ms()
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn base_ms(&self) -> Option<Millis> {
        self.base_ms
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn expect(&mut self, steps: u32) {
        self.expected += steps;
    }

    /// Returns the time under which it has filed them. A host's turns may overlap, so `now_ms` can be a little behind.
    pub fn note_sent(&mut self, steps: u32, was_expected: bool, now_ms: Millis) -> Millis {
        let filed_ms = self.sent.back().map_or(now_ms, |&(last_ms, _)| last_ms.max(now_ms));
        match self.sent.back_mut() {
            Some((sent_ms, count)) if *sent_ms == filed_ms => *count += steps,
            _ => self.sent.push_back((filed_ms, steps)),
        }
        (self.unanswered, self.last_sent_ms) = (self.unanswered + steps, filed_ms);
        self.expected = self.expected.saturating_sub(if was_expected { steps } else { 0 });
        self.period.most_used = self.period.most_used.max(self.unanswered + self.expected);
        filed_ms
    }

    pub fn note_answered(&mut self, steps: u32, sent_ms: Millis, now: Now) {
        let took_ms = now.steady_ms.saturating_sub(sent_ms);
        self.note_time(took_ms, now.unix_ms);
        let change = (self.aim_ms(now.unix_ms) as f32 / took_ms.max(1) as f32 - 1.0).clamp(-0.5, 1.0);
        if change < 0.0 || self.size < self.most_useful() {
            self.resize(steps as f32 * (change + WINDOW_GAIN / self.size));
        }
        self.remove(steps, sent_ms);
        self.answered_through_ms = self.answered_through_ms.max(sent_ms);
        // Far older steps wait for a lock, or for a range that is down, and not for this node.
        let target_ms = self.target_ms();
        while let Some((_, count)) = self.sent.pop_front_if(|(older_ms, _)| *older_ms + target_ms < sent_ms) {
            self.unanswered -= count;
        }
        self.check_stall(now.steady_ms);
    }

    /// A refusal may come at once, so its room stays taken for a while.
    pub fn note_failed(&mut self, steps: u32, sent_ms: Millis) {
        self.remove(steps, sent_ms);
        self.expect(steps);
    }

    pub fn review(&mut self, now_ms: Millis) {
        self.expected /= 2;
        self.check_stall(now_ms);
    }

    fn check_stall(&mut self, now_ms: Millis) {
        let is_late = |&(sent_ms, _): &(Millis, u32)| sent_ms + 2 * self.target_ms() < now_ms;
        self.is_stalled = self.unanswered >= STALLED_STEPS
            && self.base_ms.is_some()
            && self.sent.front().is_some_and(is_late);
    }

    /// Twice the base keeps a node busy however far away it is.
    fn target_ms(&self) -> Millis {
        2 * self.base_ms.unwrap_or(0) + QUEUED_MS
    }

    /// A queue that never emptied would pass for the base, and grow with it. So the next period begins by draining it.
    fn aim_ms(&self, unix_ms: Millis) -> Millis {
        let target_ms = self.target_ms();
        let drains = self.period.drains && unix_ms < self.period.start_ms + 2 * target_ms;
        if drains { target_ms / 4 } else { target_ms }
    }

    fn note_time(&mut self, took_ms: Millis, unix_ms: Millis) {
        let length_ms = (TARGETS_PER_PERIOD * self.target_ms()).next_power_of_two().max(LEAST_PERIOD_MS);
        if unix_ms.wrapping_sub(self.period.start_ms) >= length_ms {
            let start_ms = unix_ms - unix_ms % length_ms;
            let next = Period {
                start_ms,
                late: 0,
                drains: self.period.late > 0 && self.base_ms > Some(DRAINED_BASE_MS),
                quickest_ms: None,
                most_used: self.unanswered,
            };
            (self.base_ms, self.size) = (self.period.quickest_ms, self.size.min(self.most_useful()));
            self.period = next;
        }
        self.period.late += if 4 * took_ms > 3 * self.target_ms() { 1 } else { -1 };
        for least in [&mut self.base_ms, &mut self.period.quickest_ms] {
            *least = Some(least.map_or(took_ms, |it| it.min(took_ms)));
        }
    }

    /// A window that is not used says nothing of what the node could take.
    fn most_useful(&self) -> f32 {
        FIRST_WINDOW.max(2.0 * self.period.most_used as f32)
    }

    fn resize(&mut self, by: f32) {
        self.size = (self.size + by).max(LEAST_WINDOW);
    }

    fn remove(&mut self, steps: u32, sent_ms: Millis) {
        let at = self.sent.partition_point(|&(at_ms, _)| at_ms < sent_ms);
        if let Some((_, count)) = self.sent.get_mut(at).filter(|(at_ms, _)| *at_ms == sent_ms) {
            let steps = steps.min(*count);
            *count -= steps;
            self.unanswered -= steps;
        }
        while self.sent.pop_front_if(|(_, count)| *count == 0).is_some() {}
    }
}
