//! Chooses a transaction's home. Its keys are never locked, so it should hold the busiest. A poor choice only costs time.

use std::hash::BuildHasher;

use countersign_kv::locks::tag_of;
use countersign_types::disk::Space;
use countersign_types::transaction::{Mode, Want};
use countersign_types::{Bytes, keys};
use foldhash::fast::FixedState;

use crate::limits::*;

/// About how often each key has lately been written by this driver's transactions.
#[derive(Default)]
pub struct Heat {
    counts: Vec<u16>,
    writes: u32,
}

fn slot(key: &[u8]) -> usize {
    FixedState::default().hash_one(key) as usize % HEAT_COUNTERS
}

fn is_written(want: &&Want) -> bool {
    want.space == Space::Data && want.mode != Mode::Read
}

impl Heat {
    /// Every use counts, so that in a batch of payments the bank stands out from its busiest customers.
    pub fn note<'a>(&mut self, written: impl Iterator<Item = &'a Bytes>) {
        written.for_each(|key| self.add(key));
    }

    fn add(&mut self, key: &[u8]) {
        self.counts.resize(HEAT_COUNTERS, 0);
        self.counts[slot(key)] += 1;
        self.writes += 1;
        if self.writes >= HEAT_PERIOD {
            self.writes = 0;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
    }

    pub fn count(&self, want: &Want) -> u16 {
        self.counts.get(slot(&want.key)).filter(|_| want.space == Space::Data).copied().unwrap_or(0)
    }

    /// 0 unless the row is a hot key.
    pub fn of(&self, want: &Want) -> u16 {
        Some(self.count(want)).filter(|&count| count >= HOT_COUNT).unwrap_or(0)
    }

    /// The key whose tag is to be the home: the last of the hottest written ones. A hot key that needs a lock to itself
    /// goes before a hotter one that an `ADD` can share.
    ///
    /// Of two tags with no hot key it is the one that has been written most. Among equals, a tag that keeps an id is taken for a
    /// customer's. So even a driver's first payment need not lock its bank.
    pub fn home<'a>(&self, wants: &'a [Want]) -> Option<&'a Want> {
        let is_exclusive = |want: &Want| want.mode == Mode::Write && self.of(want) > 0;
        let has_exclusive = wants.iter().any(is_exclusive);
        let candidates =
            || wants.iter().filter(is_written).filter(move |it| !has_exclusive || is_exclusive(it));
        let least = candidates().map(|want| self.of(want)).max().unwrap_or(0).div_ceil(HEAT_TOLERANCE);
        let id = wants.iter().find(|it| (it.space, it.mode) == (Space::Once, Mode::Write));
        let keeps_id =
            |want: &Want| id.is_some_and(|id| *tag_of(id.space, &id.key) == *keys::group(&want.key));
        let tags = wants
            .chunk_by(|one, next| (one.space, keys::group(&one.key)) == (next.space, keys::group(&next.key)));
        let written = match least {
            0 if tags.filter(|rows| rows[0].space == Space::Data).count() == 2 => {
                candidates().max_by_key(|want| (self.count(want), !keeps_id(want)))
            }
            _ => candidates().rfind(|want| self.of(want) >= least),
        };
        written.or_else(|| {
            wants.iter().filter(|want| want.space == Space::Data).max_by_key(|want| self.of(want))
        })
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::transaction::Need;

    use super::*;

    const ADD: Mode = Mode::Add { debits: 0, credits: 1, floor: None };

    fn wants(rows: &[(&str, Mode)]) -> Vec<Want> {
        let want = |&(key, mode): &(&str, Mode)| Want {
            space: Space::Data,
            key: key.into(),
            mode,
            need: Need::Value,
        };
        rows.iter().map(want).collect()
    }

    #[test]
    fn the_home_is_where_a_lock_would_cost_most() {
        let mut heat = Heat::default();
        for payment in 0..20_000 {
            let bank = ["a", "a", "a", "b", "b", "c"][payment % 6];
            let bank = if bank == "c" && payment % 60 != 5 { "a" } else { bank };
            heat.note([bank.into(), format!("z{payment}").into()].iter());
        }
        let home = |rows: &[(&str, Mode)]| heat.home(&wants(rows)).unwrap().key.clone();
        assert_eq!(home(&[("a", ADD), ("y", Mode::Write)]), "a", "a bank goes before its customer");
        assert_eq!(home(&[("a", ADD), ("c", ADD)]), "a", "one that is far busier goes first");
        assert_eq!(home(&[("a", ADD), ("b", ADD)]), "b", "among equals the last goes first");
        assert_eq!(home(&[("a", ADD), ("c", Mode::Write)]), "c", "an exact balance cannot be shared");
        assert_eq!(home(&[("a", Mode::Read), ("x", Mode::Write), ("y", Mode::Read)]), "x");
        assert_eq!(home(&[("a", Mode::Read), ("y", Mode::Read)]), "a");
    }
}
