//! The date by which transactions are aged.
//!
//! Locks go to the oldest, so a router with a wrong date would win every lock or lose every one. So it goes by the date of the
//! nodes that it writes to, as two of three give it. Only fairness rests on this.

use countersign_types::{Millis, Now, ProcessId};

/// While there are transactions.
const ASK_EVERY_MS: Millis = 1_000;
/// An answer that has taken longer tells too little, and a smaller difference may be only its delay.
const PRECISION_MS: Millis = 250;

#[derive(Default)]
pub struct Date {
    /// How far the last three nodes that have answered are ahead of the steady clock, the oldest answer first.
    leads: [Option<(ProcessId, Millis)>; 3],
    ask_at_ms: Millis,
}

impl Date {
    /// Whether it is time to ask some nodes.
    pub fn is_due(&mut self, now: Now) -> bool {
        let is_due = now.steady_ms >= self.ask_at_ms;
        if is_due {
            self.ask_at_ms = now.steady_ms + ASK_EVERY_MS;
        }
        is_due
    }

    pub fn note(&mut self, now: Now, node: ProcessId, asked_ms: Millis, unix_ms: Millis) {
        if now.steady_ms.abs_diff(asked_ms) <= PRECISION_MS {
            let old = self.leads.iter().position(|it| it.is_some_and(|(id, _)| id == node)).unwrap_or(0);
            self.leads[old] = Some((node, unix_ms.saturating_sub(now.steady_ms)));
            self.leads[old..].rotate_left(1);
        }
    }

    pub fn unix_ms(&self, now: Now) -> Millis {
        let mut dates =
            self.leads.map(|it| it.map_or(now.unix_ms, |(_, lead)| now.steady_ms.saturating_add(lead)));
        dates.sort_unstable();
        if dates[1].abs_diff(now.unix_ms) > PRECISION_MS { dates[1] } else { now.unix_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_outvote_a_routers_date_but_neither_one_node_nor_a_late_answer_does() {
        let (mut date, now) = (Date::default(), Now { steady_ms: 5_000, unix_ms: 100_000 });
        for (node, asked_ms, expected) in
            [(1, 5_000, 100_000), (1, 5_000, 100_000), (2, 0, 100_000), (2, 5_000, 160_000)]
        {
            date.note(now, ProcessId(node), asked_ms, 160_000);
            assert_eq!(date.unix_ms(now), expected);
        }
    }
}
