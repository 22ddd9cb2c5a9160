//! What an aged node holds: ranges of accounts that are overwritten and moved, and streams of records that are
//! appended and purged. It knows every row that the store should have.

use std::ops::Range;

use countersign_types::{Bytes, Span};
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

const KEY_BYTES: usize = 32;
const VALUE_BYTES: usize = 256;
pub const ROW_BYTES: u64 = (KEY_BYTES + VALUE_BYTES) as u64;
pub const ACCOUNT_RANGES: usize = 48;
pub const STREAMS: usize = 4;
/// Multiplying by it scatters the numbers below 2^16, so that a new range lands between old ones.
const SCATTER: u16 = 40_503;

const TEMPLATE: &[u8; VALUE_BYTES] = br#"{"id":"????????-????-????-????-????????????","debtor":"GB??TIDE??????????????","creditor":"DE????????????????????","amount":"??????.??","currency":"EUR","status":"SETTLED","booked":"2027-01-??T??:??:??Z","scheme":"SEPA_CREDIT_TRANSFER","ref":"INV-???????"}"#;

/// Names one row in one version.
#[derive(Clone, Copy)]
pub struct RowId {
    kind: &'static str,
    group: u16,
    number: u64,
    version: u8,
}

impl RowId {
    pub fn key(self) -> Bytes {
        let mut key = [b'0'; KEY_BYTES];
        key[..8].copy_from_slice(self.kind.as_bytes());
        key[13] = b'/';
        for (digits, mut number) in [(8..13, u64::from(self.group)), (14..KEY_BYTES, self.number)] {
            for digit in key[digits].iter_mut().rev() {
                (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
            }
        }
        Bytes::copy_from_slice(&key)
    }

    /// Noise, or a JSON record with random digits.
    pub fn value(self, is_text: bool) -> Bytes {
        let seed = self.number << 24 | u64::from(self.group) << 8 | u64::from(self.version);
        let mut value = vec![0; VALUE_BYTES];
        SplitMix64::seed_from_u64(seed).fill_bytes(&mut value);
        if is_text {
            for (byte, &fixed) in value.iter_mut().zip(TEMPLATE) {
                *byte = if fixed == b'?' { b'0' + *byte % 10 } else { fixed };
            }
        }
        value.into()
    }

    pub fn span_to(self, end: Self) -> Span {
        Span { start: self.key(), end: Some(end.key()) }
    }
}

pub struct Ledger {
    pub range_rows: u64,
    /// Each range's name, and each of its accounts' versions.
    ranges: Vec<(u16, Vec<u8>)>,
    ranges_made: u16,
    /// The numbers of each stream's live records.
    pub streams: [Range<u64>; STREAMS],
}

impl Ledger {
    /// Accounts take half of `live_bytes`. The streams begin empty.
    pub fn new(live_bytes: u64) -> Self {
        let range_rows = live_bytes / 2 / ROW_BYTES / ACCOUNT_RANGES as u64;
        let ranges = vec![(0, vec![0; range_rows as usize]); ACCOUNT_RANGES];
        let mut ledger = Self { range_rows, ranges, ranges_made: 0, streams: Default::default() };
        (0..ACCOUNT_RANGES).for_each(|range| ledger.replace_range(range));
        ledger
    }

    pub fn accounts(&self) -> u64 {
        self.range_rows * ACCOUNT_RANGES as u64
    }

    pub fn rows(&self) -> u64 {
        self.accounts() + self.streams.iter().map(|stream| stream.end - stream.start).sum::<u64>()
    }

    /// A number past the range's last names its end.
    pub fn account(&self, range: usize, number: u64) -> RowId {
        let (group, versions) = &self.ranges[range];
        let version = versions.get(number as usize).copied().unwrap_or(0);
        RowId { kind: "account/", group: *group, number, version }
    }

    pub fn record(stream: usize, number: u64) -> RowId {
        RowId { kind: "settled/", group: stream as u16, number, version: 0 }
    }

    pub fn overwrite(&mut self, range: usize, number: u64) -> RowId {
        let version = &mut self.ranges[range].1[number as usize];
        *version = version.wrapping_add(1);
        self.account(range, number)
    }

    pub fn append(&mut self, stream: usize) -> RowId {
        self.streams[stream].end += 1;
        Self::record(stream, self.streams[stream].end - 1)
    }

    pub fn replace_range(&mut self, range: usize) {
        self.ranges_made += 1;
        self.ranges[range].0 = self.ranges_made.wrapping_mul(SCATTER);
    }

    /// Every live row, in key order.
    pub fn in_order(&self) -> impl Iterator<Item = RowId> {
        let mut ranges: Vec<_> = (0..ACCOUNT_RANGES).collect();
        ranges.sort_by_key(|&range| self.ranges[range].0);
        let accounts = move |range| (0..self.range_rows).map(move |number| self.account(range, number));
        let records =
            |stream: usize| self.streams[stream].clone().map(move |number| Self::record(stream, number));
        ranges.into_iter().flat_map(accounts).chain((0..STREAMS).flat_map(records))
    }
}
