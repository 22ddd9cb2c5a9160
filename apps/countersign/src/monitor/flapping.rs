//! Keeps a problem that comes and goes from calling the webhook each time.

use std::time::Instant;

use super::limits::{FLAPPING_RETURNS, FLAPPING_WITHIN};
use super::problem::{Health, Problem};

struct Sighting {
    problem: Problem,
    last: Instant,
    is_present: bool,
    returns: u32,
}

#[derive(Default)]
pub struct Flapping(Vec<Sighting>);

impl Flapping {
    /// Returns `present`, and as unconfirmed each problem that keeps coming back and is not long gone. A critical
    /// problem is never held open, so its every return is news.
    pub fn steady(&mut self, now: Instant, present: &[Problem]) -> Vec<Problem> {
        self.0.retain(|seen| now - seen.last < FLAPPING_WITHIN);
        let mut earlier = std::mem::take(&mut self.0);
        for problem in present {
            let before = earlier.extract_if(.., |seen| seen.problem.is_same(problem)).next();
            let returns = before.map_or(0, |seen| seen.returns + u32::from(!seen.is_present));
            self.0.push(Sighting { problem: problem.clone(), last: now, is_present: true, returns });
        }
        let held = earlier
            .iter()
            .filter(|seen| seen.returns >= FLAPPING_RETURNS && seen.problem.severity != Health::Critical);
        let held = held.map(|seen| Problem { confirmed: false, ..seen.problem.clone() });
        let steadied = present.iter().cloned().chain(held).collect();
        self.0.extend(earlier.into_iter().map(|seen| Sighting { is_present: false, ..seen }));
        steadied
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::monitor::meanings::{NO_MAJORITY, NODES_SLOW};

    /// The seconds at which the problem begins or ends, if it is present in every other one of the first twenty.
    fn changes(problem: Problem) -> Vec<u64> {
        let (mut flapping, start, mut was_open) = (Flapping::default(), Instant::now(), false);
        let changed = |&second: &u64| {
            let present = Vec::from_iter((second < 20 && second % 2 == 0).then(|| problem.clone()));
            let is_open = !flapping.steady(start + Duration::from_secs(second), &present).is_empty();
            std::mem::replace(&mut was_open, is_open) != is_open
        };
        (0..200).filter(changed).collect()
    }

    #[test]
    fn a_warning_that_returns_stays_open_until_it_has_stayed_away_but_an_outage_does_not() {
        assert_eq!(changes(NODES_SLOW.found("")), [0, 1, 2, 3, 4, 18 + FLAPPING_WITHIN.as_secs()]);
        assert_eq!(changes(NO_MAJORITY.found("")), Vec::from_iter(0..20));
    }
}
