//! Chooses a transaction's home. Its keys are never locked, so it should hold the busiest. A poor choice only costs time.

use std::hash::BuildHasher;

use countersign_kv::locks::tag_of;
use countersign_types::disk::Space;
use countersign_types::transaction::{Mode, Want};
use countersign_types::{Bytes, keys};
use foldhash::fast::FixedState;

use crate::limits::*;

/// About how often each key has lately been written by this driver's transactions.
///
/// A counter says whose it is. A batch names thousands of cold keys, and one that passed for a bank would be locked first, or be
/// the home. Then no two batches would agree on an order.
#[derive(Default)]
pub struct Heat {
    sets: Vec<[Counter; HEAT_WAYS]>,
    writes: u32,
}

#[derive(Clone, Copy, Default)]
struct Counter {
    owner: u32,
    count: u16,
}

fn set_and_owner(key: &[u8]) -> (usize, u32) {
    let hash = FixedState::default().hash_one(key);
    (hash as usize % HEAT_SETS, (hash >> 32) as u32)
}

/// Whether all drivers are likely to find the first the busier.
pub fn stands_out(count: u16, next: u16) -> bool {
    2 * u32::from(count) >= 3 * u32::from(next)
}

fn is_written(want: &&Want) -> bool {
    want.space == Space::Data && want.mode != Mode::Read
}

impl Heat {
    /// Every use counts, so that in a batch of payments the bank stands out from its busiest customers.
    pub fn note<'a>(&mut self, written: impl Iterator<Item = &'a Bytes>) {
        written.for_each(|key| self.add(key));
    }

    /// A key with no counter wears down the least of its set, until it can have that.
    fn add(&mut self, key: &[u8]) {
        self.sets.resize(HEAT_SETS, Default::default());
        let (set, owner) = set_and_owner(key);
        let counter = self.sets[set].iter_mut().min_by_key(|it| (it.owner != owner, it.count));
        let counter = counter.expect("a set has counters");
        *counter = match *counter {
            it if it.owner == owner => Counter { owner, count: it.count + 1 },
            it if it.count > 1 => Counter { count: it.count - 1, ..it },
            _ => Counter { owner, count: 1 },
        };
        self.writes += 1;
        if self.writes >= HEAT_PERIOD {
            self.writes = 0;
            self.sets.iter_mut().flatten().for_each(|it| it.count /= 2);
        }
    }

    fn count_of(&self, key: &[u8]) -> u16 {
        let (set, owner) = set_and_owner(key);
        self.sets.get(set).and_then(|set| set.iter().find(|it| it.owner == owner)).map_or(0, |it| it.count)
    }

    pub fn count(&self, want: &Want) -> u16 {
        if want.space == Space::Data { self.count_of(&want.key) } else { 0 }
    }

    /// The counts of the hot keys among these that need a lock to themselves, highest first.
    pub fn rivals<'a>(&self, wants: impl IntoIterator<Item = &'a Want>) -> Vec<u16> {
        let exclusive = wants.into_iter().filter(|it| it.mode == Mode::Write);
        let mut counts = Vec::from_iter(exclusive.map(|it| self.of(it)).filter(|&count| count > 0));
        counts.sort_unstable_by(|one, other| other.cmp(one));
        counts
    }

    /// 0 unless the row is a hot key.
    pub fn of(&self, want: &Want) -> u16 {
        Some(self.count(want)).filter(|&count| count >= HOT_COUNT).unwrap_or(0)
    }

    /// The tag of the busiest written key, if all drivers are likely to find the same.
    pub fn busiest_tag<'a>(&self, wants: &'a [Want]) -> Option<&'a [u8]> {
        let counts = wants.iter().filter(is_written).map(|want| (self.of(want), keys::group(&want.key)));
        let hot = Vec::from_iter(counts.filter(|(count, _)| *count > 0));
        let &(top, tag) = hot.iter().max()?;
        hot.iter().all(|&(count, other)| other == tag || stands_out(top, count)).then_some(tag)
    }

    /// The key whose tag is to be the home: the last of the hottest written ones. A hot key that needs a lock to itself
    /// goes before a hotter one that an `ADD` can share.
    ///
    /// Transactions with many hot keys must all lock the same one first, so the busiest is left for that unless it is far busier.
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
        let first_lock = match self.rivals(wants)[..] {
            [top, next, _, ..] if stands_out(top, next) && next >= least => top,
            _ => 0,
        };
        let written = match least {
            0 if tags.filter(|rows| rows[0].space == Space::Data).count() == 2 => {
                candidates().max_by_key(|want| (self.count(want), !keeps_id(want)))
            }
            _ => candidates()
                .rfind(|want| self.of(want) >= least && (first_lock == 0 || self.of(want) < first_lock)),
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

    #[test]
    fn no_cold_key_passes_for_a_bank_and_batches_leave_the_busiest_of_several_to_be_locked_first() {
        let mut heat = Heat::default();
        for payment in 0..20_000 {
            let bank = ["z", "z", "z", "z", "b", "b", "a"][payment % 7];
            heat.note([bank.into(), format!("customer{payment}").into()].iter());
        }
        assert!((0..200_000).all(|other| heat.count_of(format!("other{other}").as_bytes()) < HOT_COUNT));
        assert_eq!(heat.home(&wants(&["a", "b", "z"].map(|it| (it, Mode::Write)))).unwrap().key, "b");
    }

    #[test]
    fn the_first_payments_do_not_lock_their_bank() {
        let (mut heat, rows) = (Heat::default(), wants(&[("{bank}", Mode::Write), ("{zoe}", Mode::Write)]));
        let id =
            Want { space: Space::Once, key: countersign_kv::once::key(b"{zoe}", b"1"), ..rows[0].clone() };
        assert_eq!(heat.home(&[&rows[..], &[id]].concat()).unwrap().key, "{bank}");
        heat.note(["{bank}", "{yves}", "{bank}", "{zoe}"].map(Bytes::from).iter());
        assert_eq!(heat.home(&rows).unwrap().key, "{bank}");
    }
}
