//! Whether a node that has been on probation is likely to be so again. Its ranges then stay with their present leaders.
//!
//! In a large cluster some node is always near the limit. Each time that it went on probation and came back, hundreds of
//! ranges would have two elections.

use countersign_types::Millis;

use crate::limits::{RELAPSE_MEMORY_MS, UNSETTLED};

#[derive(Default)]
pub struct Relapses {
    probations: u32,
    is_on_probation: bool,
    unsettled_until: Millis,
}

impl Relapses {
    /// `crowding` is 1 in a small cluster. That needs every node to lead, so there a first probation has no such sequel.
    pub fn is_unsettled(&mut self, now: Millis, is_on_probation: bool, crowding: u64) -> bool {
        if !std::mem::replace(&mut self.is_on_probation, is_on_probation) && is_on_probation {
            let is_relapse = now < self.unsettled_until + RELAPSE_MEMORY_MS;
            self.probations = if is_relapse { self.probations + 1 } else { 1 };
        }
        if is_on_probation {
            let earlier = (self.probations + u32::from(crowding > 1)).checked_sub(2);
            self.unsettled_until = now + earlier.map_or(0, |count| UNSETTLED.wait_ms(count));
        }
        now < self.unsettled_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which a node takes its ranges back, if it is on probation for ten from each of these.
    fn returns(begins: &[Millis], crowding: u64) -> Vec<Millis> {
        let (mut relapses, mut leads) = (Relapses::default(), true);
        let returns = (0..10_000).filter(|second| {
            let is_on_probation = begins.iter().any(|&begin| (begin..begin + 10).contains(second));
            let may_lead =
                !relapses.is_unsettled(1_000 * second, is_on_probation, crowding) && !is_on_probation;
            !std::mem::replace(&mut leads, may_lead) && may_lead
        });
        returns.collect()
    }

    #[test]
    fn each_relapse_doubles_the_wait_until_a_long_calm() {
        assert_eq!(returns(&[0, 100, 800, 5_000], 1), [10, 709, 2_009, 5_010]);
    }

    #[test]
    fn a_large_cluster_waits_after_the_first_probation_too() {
        assert_eq!(returns(&[0], 2), [609]);
    }
}
