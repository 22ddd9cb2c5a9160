//! How far apart a loop's turns begin.
//!
//! A wake-up, a sync and a packet each cost more than the request that they carry. So a loop that many links keep busy turns
//! in *rounds*: it sleeps on the clock, and then serves all that has come, with one packet for each link.
//!
//! A round delays each hop, so it is only as long as pays: about as long as the network takes anyway, or as long as it takes
//! to keep the machine's cores from being crowded. `journal/decisions/rounds.md` has the figures.

use std::time::Duration;

use crate::limits::*;

pub(crate) struct Rounds {
    /// A moving average of what the last rounds called for.
    length: Duration,
    /// The time within which a quarter of all probes are answered.
    round_trip: Duration,
    /// The length at which the loop waits for a core for [`CROWDED_SHARE`] of the time.
    relief: Duration,
}

impl Default for Rounds {
    fn default() -> Self {
        Self { length: Duration::ZERO, round_trip: *FULL_ROUND.start(), relief: *FULL_ROUND.start() }
    }
}

impl Rounds {
    /// `None` while the loop should answer at once.
    pub fn length(&self) -> Option<Duration> {
        Some(self.length).filter(|&length| length >= LEAST_ROUND)
    }

    /// Whether more links have lately been ready at once than one request explains.
    pub fn is_stirred(&self) -> bool {
        !self.length.is_zero()
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// A round has read this many links, and then the loop had nothing to do for `idle`.
    ///
    /// A longer round finds more links ready only if their senders do not wait for each other's answers. So rounds begin when
    /// the loop falls behind, hold under such load, and end with it.
    pub fn note_round(&mut self, heard_links: u32, idle: Duration) {
        let full = self.round_trip.max(self.relief);
        let wanted = full * heard_links.saturating_sub(FREE_LINKS).min(FULL_LINKS) / FULL_LINKS;
        let last = if idle < self.relief.max(*FULL_ROUND.end()) { self.length } else { Duration::ZERO };
        self.length = (7 * last + wanted) / 8;
    }

    /// Whether a probe was answered within [`Self::round_trip`].
    ///
    /// A probe also waits for its peer's round. But a quarter of them wait for under a quarter of it, so rounds that follow
    /// those settle at four thirds of the rest of the trip, and do not lengthen each other without end.
    pub fn note_probe(&mut self, was_timely: bool) {
        let step = if was_timely { -3.0 * PROBE_STEP } else { PROBE_STEP };
        self.round_trip = bounded(self.round_trip, step, *FULL_ROUND.end());
    }

    /// The loop has waited for a core for this share of the time since the last call.
    pub fn note_crowding(&mut self, share: f32) {
        let bearable = if self.relief < *FULL_ROUND.end() { CROWDED_SHARE } else { SATURATED_SHARE };
        self.relief = bounded(self.relief, CROWDING_STEP * (share / bearable - 1.0).min(1.0), LONGEST_ROUND);
    }
}

fn bounded(length: Duration, step: f32, most: Duration) -> Duration {
    length.mul_f32(step.exp()).clamp(*FULL_ROUND.start(), most)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn length_us(rounds: &Rounds) -> u128 {
        rounds.length().unwrap_or_default().as_micros()
    }

    /// On a slow network, and with many links ready in each round.
    fn busy() -> Rounds {
        let mut rounds = Rounds { round_trip: *FULL_ROUND.end(), ..Rounds::default() };
        (0..200).for_each(|_| rounds.note_round(20, Duration::ZERO));
        rounds
    }

    #[test]
    fn one_request_at_a_time_starts_no_rounds_on_any_network_or_machine() {
        let mut rounds = Rounds::default();
        for _ in 0..1_000 {
            rounds.note_probe(false);
            rounds.note_crowding(0.9);
            rounds.note_round(3, Duration::ZERO);
            assert_eq!(rounds.length(), None);
        }
    }

    #[test]
    fn rounds_hold_only_under_a_load_that_fills_them() {
        let settled = |reads_per_ms: u128| {
            let mut rounds = busy();
            for _ in 0..200 {
                rounds.note_round((reads_per_ms * length_us(&rounds) / 1000) as u32, Duration::ZERO);
            }
            length_us(&rounds)
        };
        assert_eq!([0, 1, 3, 500].map(settled), [0, 0, 3_999, 3_999]);
    }

    #[test]
    fn a_rested_loop_answers_at_once() {
        let mut rounds = busy();
        rounds.note_round(1, *FULL_ROUND.end());
        assert!(rounds.length().is_none() && !rounds.is_stirred());
    }

    #[test]
    fn rounds_follow_the_network_and_not_their_peers_rounds() {
        // The mean, from the longest possible, among peers whose rounds are as long as its own.
        let settled = |network_us: u64| {
            let mut rounds = busy();
            let lengths = (0..10_100).map(|probe| {
                let peers_wait = rounds.round_trip * (probe * 37 % 100) / 100;
                rounds.note_probe(Duration::from_micros(network_us) + peers_wait < rounds.round_trip);
                rounds.round_trip
            });
            (lengths.skip(100).sum::<Duration>() / 10_000).as_micros()
        };
        let [loopback, near, far] = [50, 2_000, 30_000].map(settled);
        assert!(loopback < 350 && (2_400..3_000).contains(&near) && far == 4_000, "{loopback} {near} {far}");
    }

    #[test]
    fn rounds_lengthen_until_the_cores_are_not_crowded_and_shorten_with_the_load() {
        let mut rounds = Rounds::default();
        // On a machine where the wait falls as rounds lengthen, and is just bearable at this length.
        let settled = [1_500., 600., 10., 6_000., 12_800., 1e6].map(|bearable_us: f32| {
            for _ in 0..200 {
                rounds.note_round(20, Duration::ZERO);
                rounds.note_crowding(CROWDED_SHARE * bearable_us / length_us(&rounds).max(1) as f32);
            }
            (length_us(&rounds) + 50) / 100
        });
        assert_eq!(settled, [15, 6, 3, 41, 80, 160]);
    }
}
