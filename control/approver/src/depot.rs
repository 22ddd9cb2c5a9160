//! Holds what a node has backed without a peer, until that peer has collected it.
//!
//! A node backs nothing alone before three approvers hold it, and no approver takes its parcel while it holds one the other
//! way. So whichever of two nodes comes second knows what the first has backed, even if that has since failed. No time ends that.

use std::collections::BTreeMap;

use countersign_rules::Map;
use countersign_types::disk::Files;
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::{PARCEL_DEPOSITS, Parcel};
use countersign_types::{Millis, ProcessId, RangeId, Signed, codec};

const FILE: &str = "parcels";
/// It saves them in the background, this often, and a millisecond later for each few deposits.
const SAVE_MS: Millis = 1_000;
const DEPOSITS_PER_MS: usize = 10;
/// A node has room for this many ranges beyond those that the map gives it: new ones, and those that have moved away.
const SPARE_RANGES: usize = 2_048;

/// What one node has left for another.
#[derive(Default)]
struct Shelf {
    /// By number, each with how many ranges' latest deposits it has.
    parcels: BTreeMap<u64, (usize, Signed<Parcel>)>,
    /// The parcel with a range's latest deposit, and its place in that.
    latest: BTreeMap<RangeId, (u64, usize)>,
}

#[derive(Default)]
pub struct Depot {
    /// By recipient and depositor.
    shelves: BTreeMap<(ProcessId, ProcessId), Shelf>,
    /// How many deposits each node's parcels have.
    counts: BTreeMap<ProcessId, usize>,
    number: u64,
    is_changed: bool,
    save_at_ms: Millis,
}

impl Depot {
    /// The `seed` sets its numbers apart from those of its earlier starts.
    pub fn open(seed: u64, files: &mut dyn Files) -> Self {
        let mut depot = Self { number: seed >> 1, ..Self::default() };
        let saved: Option<Vec<_>> = files.read(FILE).ok().flatten().and_then(|it| codec::decode(&it).ok());
        saved.into_iter().flatten().for_each(|parcel| depot.shelve(parcel));
        depot
    }

    pub fn holds(&self, from: ProcessId, to: ProcessId) -> bool {
        self.shelves.contains_key(&(to, from))
    }

    /// Returns whether it now holds all that the parcel says. Its recipient checks the signature.
    pub fn take(&mut self, parcel: Signed<Parcel>, map: &Map) -> bool {
        let (node, Parcel { peer, deposits, .. }) = (parcel.signer, &parcel.value);
        let room = PARCEL_DEPOSITS * (2 * map.copies_on(node) as usize + SPARE_RANGES);
        let is_taken = deposits.len() <= PARCEL_DEPOSITS
            && self.counts.get(&node).is_none_or(|&count| count < room)
            && !self.holds(*peer, node);
        if is_taken {
            self.shelve(parcel);
        }
        is_taken
    }

    fn shelve(&mut self, parcel: Signed<Parcel>) {
        let (key, deposits) = ((parcel.value.peer, parcel.signer), parcel.value.deposits.clone());
        self.number += 1;
        *self.counts.entry(parcel.signer).or_default() += deposits.len();
        let (Shelf { parcels, latest }, mut touched) =
            (self.shelves.entry(key).or_default(), vec![self.number]);
        parcels.insert(self.number, (0, parcel));
        for (place, deposit) in deposits.iter().enumerate() {
            let old = latest.get(&deposit.range).copied();
            if old.is_none_or(|(number, at)| parcels[&number].1.value.deposits[at].rank() < deposit.rank()) {
                latest.insert(deposit.range, (self.number, place));
                parcels.entry(self.number).and_modify(|it| it.0 += 1);
                old.iter().for_each(|(number, _)| _ = parcels.entry(*number).and_modify(|it| it.0 -= 1));
                touched.extend(old.map(|(number, _)| number));
                self.is_changed = true;
            }
        }
        touched.retain(|number| parcels[number].0 == 0);
        self.remove(key, &touched);
    }

    fn remove(&mut self, key: (ProcessId, ProcessId), numbers: &[u64]) {
        let Some(Shelf { parcels, latest }) = self.shelves.get_mut(&key) else { return };
        for (number, (_, parcel)) in numbers.iter().filter_map(|number| parcels.remove_entry(number)) {
            self.counts.entry(key.1).and_modify(|count| *count -= parcel.value.deposits.len());
            for deposit in parcel.value.deposits {
                if latest.get(&deposit.range).is_some_and(|it| it.0 == number) {
                    latest.remove(&deposit.range);
                    self.is_changed = true;
                }
            }
        }
        if parcels.is_empty() {
            self.shelves.remove(&key);
        }
    }

    fn shelves_for(&self, node: ProcessId) -> impl Iterator<Item = (&(ProcessId, ProcessId), &Shelf)> {
        self.shelves.range((node, ProcessId(0))..=(node, ProcessId(u16::MAX)))
    }

    /// A message's worth of what it holds for the node. Depositors take turns, so that a liar's parcels hold up no other's.
    pub fn offer(&self, node: ProcessId) -> Option<HealthMessage> {
        let each =
            self.shelves_for(node).flat_map(|(_, it)| it.parcels.iter().take(MESSAGE_DEPOSITS).enumerate());
        let (mut all, mut count) = (Vec::from_iter(each), 0);
        all.sort_by_key(|(turn, _)| *turn);
        let fitting = all.into_iter().map_while(|(_, (&number, (_, parcel)))| {
            count += 1 + parcel.value.deposits.len();
            (count <= MESSAGE_DEPOSITS).then(|| (number, parcel.clone()))
        });
        Some(Vec::from_iter(fitting)).filter(|it| !it.is_empty()).map(HealthMessage::Parcels)
    }

    pub fn hand_over(&mut self, node: ProcessId, numbers: &[u64]) {
        let keys = Vec::from_iter(self.shelves_for(node).map(|(&key, _)| key));
        keys.into_iter().for_each(|key| self.remove(key, &numbers[..numbers.len().min(MESSAGE_DEPOSITS)]));
    }

    /// Drops what no one needs: the word of a node that operators have given up, and that for copies which have been removed.
    fn sweep(&mut self, map: &Map) {
        let is_given_up = |node| map.charter().has_given_up(node);
        for key @ (to, from) in Vec::from_iter(self.shelves.keys().copied()) {
            let is_void = |parcel: &Parcel| {
                is_given_up(to)
                    || is_given_up(from)
                    || parcel.deposits.iter().all(|it| map.has_removed(it.range, it.to))
            };
            let void = self.shelves[&key].parcels.iter().filter(|(_, (_, it))| is_void(&it.value));
            self.remove(key, &Vec::from_iter(void.map(|(&number, _)| number)));
        }
    }

    /// What to save, if that is due.
    pub fn review(&mut self, now_ms: Millis, map: &Map) -> Option<(&'static str, Vec<u8>)> {
        (now_ms >= self.save_at_ms).then_some(())?;
        self.save_at_ms =
            now_ms + SAVE_MS + (self.counts.values().sum::<usize>() / DEPOSITS_PER_MS) as Millis;
        self.sweep(map);
        std::mem::take(&mut self.is_changed).then(|| self.file())
    }

    pub fn file(&self) -> (&'static str, Vec<u8>) {
        let parcels = self.shelves.values().flat_map(|it| it.parcels.values()).map(|(_, parcel)| parcel);
        (FILE, codec::encode(&Vec::from_iter(parcels)))
    }
}
