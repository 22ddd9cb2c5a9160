//! Holds what a node has backed without a peer, until that peer has collected it.
//!
//! A node backs nothing alone before a quorum of approvers hold it, and no approver takes its parcel while it holds one the other
//! way. So whichever of two nodes comes second knows what the first has backed, even if that has since failed. No time ends that.
//!
//! A new parcel only goes at the end of its pair's shelf. An index of ranges would cost a chain of waits for memory each time,
//! where tidying a whole shelf once it has grown by half reads it in order.

use std::collections::BTreeSet;

use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{Deposit, PARCEL_DEPOSITS, Parcel};
use countersign_types::{ProcessId, RangeId, Signed, prefetch};
use foldhash::{HashMap, HashMapExt};

/// A node has room for this many ranges beyond those that the map gives it: new ones, and those that have moved away.
const SPARE_RANGES: usize = 2_048;

/// A recipient and a depositor.
pub type Pair = (ProcessId, ProcessId);
pub const FIRST_PAIR: Pair = (ProcessId(0), ProcessId(0));

#[derive(Default)]
struct Shelf {
    /// With their numbers, oldest first. There is at least one.
    parcels: Vec<(u64, Signed<Parcel>)>,
    /// How many deposits they have, and had when it was last tidied.
    deposits: usize,
    tidied: usize,
}

impl Shelf {
    /// Drops the parcels that have no range's latest deposit. Returns how many deposits those had.
    fn tidy(&mut self) -> usize {
        self.parcels.iter().for_each(|(_, it)| it.value.deposits.iter().for_each(prefetch::value));
        // The greatest, and the one of the latest term, which its recipient must learn of. They nearly always are the same.
        let mut latest = HashMap::<RangeId, [(&Deposit, usize); 2]>::with_capacity(self.deposits);
        for (place, (_, parcel)) in self.parcels.iter().enumerate() {
            for deposit in &parcel.value.deposits {
                let [greatest, newest] = latest.entry(deposit.range).or_insert([(deposit, place); 2]);
                if greatest.0.rank() < deposit.rank() {
                    *greatest = (deposit, place);
                }
                if (newest.0.term, newest.0.rank()) < (deposit.term, deposit.rank()) {
                    *newest = (deposit, place);
                }
            }
        }
        let mut is_needed = vec![false; self.parcels.len()];
        latest.into_values().flatten().for_each(|(_, place)| is_needed[place] = true);
        let mut is_needed = is_needed.into_iter();
        let dropped = self.retain(|_| is_needed.next() == Some(true));
        self.tidied = self.deposits;
        dropped
    }

    fn retain(&mut self, mut keeps: impl FnMut(u64) -> bool) -> usize {
        let gone = self.parcels.extract_if(.., |(number, _)| !keeps(*number));
        let dropped = gone.map(|(_, it)| it.value.deposits.len()).sum();
        self.deposits -= dropped;
        self.tidied = self.tidied.min(self.deposits);
        dropped
    }
}

/// The order of its hash tables decides nothing.
#[derive(Default)]
pub struct Depot {
    shelves: HashMap<Pair, Shelf>,
    pairs: BTreeSet<Pair>,
    /// How many deposits each node's parcels have.
    counts: HashMap<ProcessId, usize>,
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
        // Each copy has two peers, and a shelf may be half as long again as it need be.
        let room = PARCEL_DEPOSITS * (3 * copies as usize + SPARE_RANGES);
        parcel.value.deposits.len() <= PARCEL_DEPOSITS
            && self.counts.get(&parcel.signer).is_none_or(|&count| count < room)
            && !self.holds(parcel.value.peer, parcel.signer)
    }

    /// Asks for the memory that these parcels will go to, so that the waits for it overlap.
    pub fn prefetch(&self, parcels: &[Signed<Parcel>]) {
        let shelves = parcels.iter().take(MESSAGE_DEPOSITS).filter_map(|it| self.shelves.get(&pair_of(it)));
        shelves.for_each(|shelf| prefetch::spare(&shelf.parcels, size_of::<(u64, Signed<Parcel>)>()));
    }

    pub fn next_number(&mut self) -> u64 {
        self.number += 1;
        self.number
    }

    pub fn shelve(&mut self, number: u64, parcel: Signed<Parcel>) {
        let (pair, deposits) = (pair_of(&parcel), parcel.value.deposits.len());
        if deposits == 0 {
            return;
        }
        let shelf = self.shelves.entry(pair).or_insert_with(|| {
            self.pairs.insert(pair);
            Shelf::default()
        });
        shelf.parcels.push((number, parcel));
        shelf.deposits += deposits;
        let dropped = if shelf.deposits > shelf.tidied * 3 / 2 { shelf.tidy() } else { 0 };
        let count = self.counts.entry(pair.1).or_default();
        *count = *count + deposits - dropped;
    }

    fn pairs_for(&self, node: ProcessId) -> impl Iterator<Item = Pair> {
        self.pairs.range((node, ProcessId(0))..=(node, ProcessId(u16::MAX))).copied()
    }

    /// Removes those of these parcels that are for the node, and returns their numbers.
    pub fn remove(&mut self, node: ProcessId, mut numbers: Vec<u64>) -> Vec<u64> {
        numbers.sort_unstable();
        let mut removed = Vec::new();
        for pair in Vec::from_iter(self.pairs_for(node).take_while(|_| !numbers.is_empty())) {
            let shelf = self.shelves.get_mut(&pair).expect("each pair has a shelf");
            let dropped = shelf.retain(|it| numbers.binary_search(&it).map(|_| removed.push(it)).is_err());
            self.counts.entry(pair.1).and_modify(|count| *count -= dropped);
            if shelf.parcels.is_empty() {
                self.shelves.remove(&pair);
                self.pairs.remove(&pair);
            }
        }
        removed
    }

    /// A message's worth of what it holds for the node, newest first. Depositors take turns, so that a liar's parcels hold up no other's.
    pub fn offer(&self, node: ProcessId, is_wanted: impl Fn(ProcessId) -> bool) -> Option<HealthMessage> {
        let shelves = self
            .pairs_for(node)
            .filter(|&(_, depositor)| is_wanted(depositor))
            .map(|pair| &self.shelves[&pair].parcels);
        let each = shelves.flat_map(|shelf| shelf.iter().rev().take(MESSAGE_DEPOSITS).enumerate());
        let (mut all, mut count) = (Vec::from_iter(each), 0);
        all.sort_by_key(|(turn, _)| *turn);
        let fitting = all.into_iter().map_while(|(_, numbered)| {
            count += 1 + numbered.1.value.deposits.len();
            (count <= MESSAGE_DEPOSITS).then(|| numbered.clone())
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
        for &pair in self.pairs.range(from..) {
            if seen >= most {
                return Some(pair);
            }
            let shelf = &self.shelves[&pair];
            seen += shelf.deposits;
            shelf.parcels.iter().for_each(|(number, parcel)| visit(*number, parcel));
        }
        None
    }
}
