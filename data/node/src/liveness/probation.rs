//! A node that has been in trouble is not relied on again at once, and the less so the more often it relapses.

use countersign_types::Millis;

use crate::limits::*;

#[derive(Default)]
pub struct Probation {
    until_ms: Option<Millis>,
    relapses: u32,
}

impl Probation {
    /// The trouble may last `lapse_ms` more without being noted again.
    pub fn note_trouble(&mut self, now: Millis, lapse_ms: Millis) {
        if let Some(calm_ms) = self.until_ms.and_then(|until| now.checked_sub(until)) {
            self.relapses = if calm_ms < FORGIVEN_AFTER_MS { self.relapses + 1 } else { 0 };
        }
        self.until_ms = self.until_ms.max(Some(now + lapse_ms + PROBATION.wait_ms(self.relapses)));
    }

    pub fn is_on(&self, now: Millis) -> bool {
        self.until_ms.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_doubles_the_probation_until_a_long_calm() {
        let (mut probation, mut now) = (Probation::default(), 0);
        let mut probation_after = |calm_ms| {
            now += calm_ms;
            probation.note_trouble(now, COMPLAINT_LAPSE_MS);
            probation.note_trouble(now, COMPLAINT_LAPSE_MS);
            let lapsed = now + COMPLAINT_LAPSE_MS;
            now = (lapsed..).find(|&at| !probation.is_on(at)).unwrap();
            now - lapsed
        };
        assert_eq!(
            [0, 1_000, 1_000, FORGIVEN_AFTER_MS].map(&mut probation_after),
            [4_000, 8_000, 16_000, 4_000]
        );
    }
}
