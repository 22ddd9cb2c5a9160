//! The budget for dialling peers whose last link went unanswered.
//!
//! A congested network makes every peer look silent. If each were dialled again at once, the handshakes
//! alone would keep it congested, and none would finish in time. So such dials are paid for: slowly by the
//! passing of time, and quickly by links that open. After an outage the rate therefore doubles with each
//! round of handshakes, while under congestion it falls until half of them succeed.

use countersign_types::Millis;

/// While no link opens, one redial is earned in this time.
const MS_PER_REDIAL: Millis = 125;
/// The most that can be saved up: several tries at each node of a lost rack.
const MAX_SAVED_REDIALS: Millis = 64;
const REDIALS_PER_OPENED_LINK: Millis = 2;

#[derive(Default)]
pub(super) struct Redials {
    /// When those made so far will have been paid for.
    repaid_at: Millis,
}

impl Redials {
    /// Spends one, if there is one.
    pub fn take(&mut self, now: Millis) -> bool {
        let repaid_at = self.repaid_at.max(now) + MS_PER_REDIAL;
        let is_affordable = repaid_at <= now + MAX_SAVED_REDIALS * MS_PER_REDIAL;
        if is_affordable {
            self.repaid_at = repaid_at;
        }
        is_affordable
    }

    /// A peer that had been silent has a link again.
    pub fn reward(&mut self) {
        self.repaid_at = self.repaid_at.saturating_sub(REDIALS_PER_OPENED_LINK * MS_PER_REDIAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(redials: &mut Redials, now: Millis) -> usize {
        std::iter::from_fn(|| redials.take(now).then_some(())).count()
    }

    #[test]
    fn redials_slow_down_while_none_succeeds_and_double_once_they_do() {
        let mut redials = Redials::default();
        assert_eq!(take_all(&mut redials, 0), 64);
        assert_eq!(take_all(&mut redials, 1_000), 8);
        (0..8).for_each(|_| redials.reward());
        assert_eq!(take_all(&mut redials, 1_000), 16);
        assert_eq!(take_all(&mut redials, 3_600_000), 64);
    }
}
