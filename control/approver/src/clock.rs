//! The log's time, which budgets and expiries run on.
//!
//! It follows approvers' dates, and never goes back. If the dates fall behind it, because they were wrong and
//! have been corrected, it runs on at half speed until they catch up. A proposal's time is accepted if it is
//! near the voter's own date, or else has advanced at a plausible pace by the voter's steady clock. So a liar
//! cannot hurry the log, and the approver with the earliest date can always get a block accepted.

use countersign_rules::bounds::APPROVERS;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, Now, ProcessId};

use crate::limits::{JITTER_MS, QUIET_BLOCK_MS, SKEW_MS};

/// The head's time, and when this approver came to have that head.
#[derive(Clone, Copy)]
pub struct LogClock {
    head_ms: Millis,
    since_ms: Millis,
    is_compared: bool,
}

impl LogClock {
    pub fn new(now: Now, head_ms: Millis) -> Self {
        Self { head_ms, since_ms: now.steady_ms, is_compared: false }
    }

    pub fn elapsed_ms(self, now: Now) -> Millis {
        now.steady_ms - self.since_ms
    }

    /// Whether even a quiet log would have grown by now.
    pub fn has_stopped(self, now: Now) -> bool {
        self.elapsed_ms(now) >= 2 * QUIET_BLOCK_MS
    }

    /// Once for each head, tells operators if the log's time is ahead of this approver's date. Each date may be off
    /// by the allowed skew.
    pub fn report_if_ahead(&mut self, now: Now, me: ProcessId) -> Option<Report> {
        let ahead_ms = self.head_ms.saturating_sub(now.unix_ms);
        (!std::mem::replace(&mut self.is_compared, true) && ahead_ms > 2 * SKEW_MS).then(|| {
            let detail = format!(
                "its date is {} s behind the log's time, which may run at half speed",
                ahead_ms / 1_000
            );
            Report::observed(Kind::ClockSkew, me, None, detail)
        })
    }

    /// The log's present time, whatever this approver's date is.
    pub fn estimate(self, now: Now) -> Millis {
        self.head_ms.saturating_add(self.elapsed_ms(now))
    }

    pub fn to_propose(self, now: Now) -> Millis {
        now.unix_ms.max(self.head_ms.saturating_add(self.elapsed_ms(now) / 2))
    }

    /// An approver that has restarted cannot know how long the log has stood. So once each has had its turn to propose, a
    /// block need no longer make up for that time.
    pub fn accepts(self, now: Now, time_ms: Millis, round: u32) -> bool {
        let owed_ms = if (round as usize) < APPROVERS { self.elapsed_ms(now) / 4 } else { 0 };
        let slowest_ms = self.head_ms.saturating_add(owed_ms);
        let earliest_ms = now.unix_ms.min(slowest_ms).saturating_sub(SKEW_MS);
        let latest_ms = (now.unix_ms + SKEW_MS).max(self.estimate(now).saturating_add(JITTER_MS));
        (earliest_ms..=latest_ms).contains(&time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: Millis = 86_400_000;

    fn after(elapsed_ms: Millis, unix_ms: Millis) -> (LogClock, Now) {
        (LogClock::new(Now::default(), 10 * DAY_MS), Now { steady_ms: elapsed_ms, unix_ms })
    }

    #[test]
    fn a_time_far_ahead_is_refused() {
        let (clock, now) = after(100, 10 * DAY_MS + 100);
        assert!(clock.accepts(now, now.unix_ms + SKEW_MS, 0));
        assert!(!clock.accepts(now, now.unix_ms + SKEW_MS + 1, 0));
    }

    #[test]
    fn after_a_long_halt_the_time_must_move_on() {
        let (clock, now) = after(DAY_MS, 11 * DAY_MS);
        assert!(!clock.accepts(now, 10 * DAY_MS + 60_000, 0));
    }

    #[test]
    fn the_earliest_date_is_accepted_by_all() {
        let (clock, slow) = after(400, 9 * DAY_MS);
        for unix_ms in [9 * DAY_MS, 10 * DAY_MS, 12 * DAY_MS] {
            assert!(clock.accepts(Now { unix_ms, ..slow }, clock.to_propose(slow), 0));
        }
    }
}
