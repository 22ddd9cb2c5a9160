//! Holds what a node has backed without a peer, until that peer has collected it.
//!
//! A node backs nothing alone before a quorum of approvers hold it, and no approver takes its parcel while it holds one the other
//! way. So whichever of two nodes comes second knows what the first has backed, even if that has since failed. No time ends that.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{PARCEL_DEPOSITS, Parcel};
use countersign_types::{ProcessId, RangeId, Signed, prefetch};
use foldhash::HashMap;

/// A node has room for this many ranges beyond those that the map gives it: new ones, and those that have moved away.
const SPARE_RANGES: usize = 2_048;

/// A recipient and a depositor.
pub type Pair = (ProcessId, ProcessId);
pub const FIRST_PAIR: Pair = (ProcessId(0), ProcessId(0));

struct Stored {
    parcel: Signed<Parcel>,
    /// How many ranges' latest deposits it has.
    latest: usize,
    /// Its place on its pair's shelf.
    place: usize,
}

/// Nothing walks through the two hash tables, so their order decides nothing.
#[derive(Default)]
pub struct Depot {
    parcels: HashMap<u64, Stored>,
    /// The number of the parcel with a range's latest deposit, and its place in that.
    latest: HashMap<(Pair, RangeId), (u64, usize)>,
    /// The numbers of each pair's parcels. No shelf is empty.
    shelves: BTreeMap<Pair, Vec<u64>>,
    /// How many deposits each node's parcels have.
    counts: BTreeMap<ProcessId, usize>,
    number: u64,
}

fn pair_of(parcel: &Signed<Parcel>) -> Pair {
    (parcel.value.peer, parcel.signer)
}

impl Depot {
    /// The `seed` sets its numbers apart from those of its earlier starts.
    pub fn new(seed: u64) -> Self {
        Self { number: seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1, ..Self::default() }
    }

    pub fn holds(&self, from: ProcessId, to: ProcessId) -> bool {
        self.shelves.contains_key(&(to, from))
    }

    pub fn deposits(&self) -> usize {
        self.counts.values().sum()
    }

    /// Whether it may take the parcel of a node that has so many copies. Its recipient checks the signature.
    pub fn admits(&self, parcel: &Signed<Parcel>, copies: u32) -> bool {
        let room = PARCEL_DEPOSITS * (2 * copies as usize + SPARE_RANGES);
        parcel.value.deposits.len() <= PARCEL_DEPOSITS
            && self.counts.get(&parcel.signer).is_none_or(|&count| count < room)
            && !self.holds(parcel.value.peer, parcel.signer)
    }

    /// Asks for the memory that these parcels will touch. Shelving is mostly a chain of waits for it, and these overlap.
    pub fn prefetch(&self, parcels: &[Signed<Parcel>]) {
        let keys = parcels.iter().flat_map(|it| it.value.deposits.iter().map(|d| (pair_of(it), d.range)));
        let outdated = Vec::from_iter(keys.take(MESSAGE_DEPOSITS).filter_map(|key| self.latest.get(&key)));
        let outdated =
            Vec::from_iter(outdated.into_iter().filter_map(|it| Some((self.parcels.get(&it.0)?, it.1))));
        outdated.iter().for_each(|(it, at)| prefetch::value(&it.parcel.value.deposits[*at]));
        for (it, _) in outdated {
            prefetch::value(&self.shelves[&pair_of(&it.parcel)][it.place]);
        }
    }

    /// Returns the parcel and its number, unless the depot held all that it says already.
    pub fn take(&mut self, parcel: Signed<Parcel>) -> Option<(u64, &Signed<Parcel>)> {
        self.number += 1;
        let number = self.number;
        self.shelve(number, parcel);
        self.parcels.get(&number).map(|it| (number, &it.parcel))
    }

    /// Each deposit costs two lookups, and each parcel that it outdates is dropped once.
    pub fn shelve(&mut self, number: u64, parcel: Signed<Parcel>) {
        if self.parcels.contains_key(&number) {
            return;
        }
        let (pair, deposits, mut latest, mut outdated) =
            (pair_of(&parcel), &parcel.value.deposits, 0, vec![]);
        for (at, deposit) in deposits.iter().enumerate() {
            let mut entry = match self.latest.entry((pair, deposit.range)) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => {
                    entry.insert((number, at));
                    latest += 1;
                    continue;
                }
            };
            let (old_number, old_at) = *entry.get();
            // It is not there if this very parcel names the range twice.
            let old = self.parcels.get_mut(&old_number);
            if old.as_ref().map_or(deposits, |it| &it.parcel.value.deposits)[old_at].rank() < deposit.rank() {
                entry.insert((number, at));
                if let Some(old) = old {
                    (latest, old.latest) = (latest + 1, old.latest - 1);
                    outdated.extend((old.latest == 0).then_some(old_number));
                }
            }
        }
        if latest > 0 {
            *self.counts.entry(parcel.signer).or_default() += deposits.len();
            let shelf = self.shelves.entry(pair).or_default();
            self.parcels.insert(number, Stored { parcel, latest, place: shelf.len() });
            shelf.push(number);
        }
        outdated.into_iter().for_each(|number| self.remove(number));
    }

    pub fn remove(&mut self, number: u64) {
        let Some(Stored { parcel, latest, place }) = self.parcels.remove(&number) else { return };
        let (pair, deposits) = (pair_of(&parcel), &parcel.value.deposits);
        self.counts.entry(parcel.signer).and_modify(|count| *count -= deposits.len());
        for key in deposits.iter().map(|it| (pair, it.range)).take_while(|_| latest > 0) {
            if self.latest.get(&key).is_some_and(|it| it.0 == number) {
                self.latest.remove(&key);
            }
        }
        let shelf = self.shelves.get_mut(&pair).expect("every parcel is on a shelf");
        shelf.swap_remove(place);
        if let Some(moved) = shelf.get(place) {
            self.parcels.get_mut(moved).expect("a shelf names only parcels").place = place;
        } else if shelf.is_empty() {
            self.shelves.remove(&pair);
        }
    }

    pub fn is_for(&self, number: u64, node: ProcessId) -> bool {
        self.parcels.get(&number).is_some_and(|it| it.parcel.value.peer == node)
    }

    /// A message's worth of what it holds for the node. Depositors take turns, so that a liar's parcels hold up no other's.
    pub fn offer(&self, node: ProcessId) -> Option<HealthMessage> {
        let shelves = self.shelves.range((node, ProcessId(0))..=(node, ProcessId(u16::MAX)));
        let each = shelves.flat_map(|(_, shelf)| shelf.iter().take(MESSAGE_DEPOSITS).enumerate());
        let (mut all, mut count) = (Vec::from_iter(each), 0);
        all.sort_by_key(|(turn, _)| *turn);
        let fitting = all.into_iter().map_while(|(_, &number)| {
            let parcel = &self.parcels[&number].parcel;
            count += 1 + parcel.value.deposits.len();
            (count <= MESSAGE_DEPOSITS).then(|| (number, parcel.clone()))
        });
        Some(Vec::from_iter(fitting)).filter(|it| !it.is_empty()).map(HealthMessage::Parcels)
    }

    /// Visits whole shelves from this pair's on, until it has seen `most` deposits. Returns where to go on.
    pub fn walk<'a>(
        &'a self,
        from: Pair,
        most: usize,
        mut visit: impl FnMut(u64, &'a Signed<Parcel>),
    ) -> Option<Pair> {
        let mut seen = 0;
        for (&pair, shelf) in self.shelves.range(from..) {
            if seen >= most {
                return Some(pair);
            }
            for &number in shelf {
                let parcel = &self.parcels[&number].parcel;
                seen += parcel.value.deposits.len();
                visit(number, parcel);
            }
        }
        None
    }
}
