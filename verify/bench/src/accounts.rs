//! The realistic workload: accounts with a balance and four documents each, and what is done to them.

use std::io::Write;

use rand::RngExt;
use rand_xoshiro::Xoshiro256PlusPlus;
use smallvec::{SmallVec, smallvec};

use crate::Kind;
use crate::keys::Key;

/// In key order, so that keys sort by index.
const FIELDS: [&str; 5] = ["balance", "limits", "profile", "settings", "statement"];
pub const KEYS_PER_ACCOUNT: u64 = FIELDS.len() as u64;

pub fn is_balance(key: u64) -> bool {
    key.is_multiple_of(KEYS_PER_ACCOUNT)
}

/// Every name has the same long prefix, so all begin in one range of a new cluster.
pub fn name(key: u64) -> Key {
    let (account, field) = (key / KEYS_PER_ACCOUNT, FIELDS[(key % KEYS_PER_ACCOUNT) as usize]);
    let mut name = Key::new();
    write!(name, "{{eu:retail:account:{account:09}}}:{field}").expect("memory takes any write");
    name
}

/// The size of a value, given a random number. The mean is 336 bytes.
pub fn value_bytes(random: u64) -> usize {
    match random % 100 {
        0..50 => 64,
        50..85 => 256,
        85..98 => 1024,
        _ => 4096,
    }
}

/// An operation and its keys. `account` draws an account.
pub fn choose(
    writes: bool,
    random: &mut Xoshiro256PlusPlus,
    account: impl Fn(&mut Xoshiro256PlusPlus) -> u64,
) -> (Kind, SmallVec<[u64; 4]>) {
    let balance = account(random) * KEYS_PER_ACCOUNT;
    let document = random.random_range(1..KEYS_PER_ACCOUNT);
    match (writes, random.random_range(..8u8)) {
        (false, 0) => {
            let payee = account(random) * KEYS_PER_ACCOUNT;
            (Kind::GetMany, smallvec![balance, balance + document, payee, payee + document])
        }
        (false, 1..3) => (Kind::Get, smallvec![balance]),
        (false, _) => (Kind::Get, smallvec![balance + document]),
        (true, 0..2) => (Kind::Post, smallvec![balance]),
        (true, 2..4) => (Kind::SetIfEqual, smallvec![balance + document]),
        (true, _) => (Kind::Set, smallvec![balance + document]),
    }
}
