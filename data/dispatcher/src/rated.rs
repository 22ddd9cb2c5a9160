//! Holds commands back until their users' rates allow them, and spaces wide reads out while there are payments.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use countersign_types::Millis;
use countersign_types::command::Command;
use countersign_types::encoded::EncodedCommand;
use countersign_types::rate::{Allowance, SharedBucket};

/// What a command costs that names no keys, such as a page of a listing.
const UNNAMED_KEYS: u64 = 100;

/// A read across tags is wide if it has this many keys for each of its commands.
const WIDE_KEYS: u16 = 64;
/// Such reads share this, which takes about a fifth of a thread.
pub const WIDE_KEYS_PER_S: NonZeroU32 = NonZeroU32::new(50_000).unwrap();
/// Payments count as going on for this long after the last.
const PAYING_MS: Millis = 1_000;

/// A few clients that send them back to back would take all of a thread's time, and each step of a payment would wait behind them.
#[derive(Default)]
pub struct WideReads {
    paying_until_ms: Millis,
    pub bucket: SharedBucket,
}

impl WideReads {
    /// For each command across tags that is no background user's.
    pub fn note(&mut self, command: &Command, now_ms: Millis) {
        if command.writes() {
            self.paying_until_ms = now_ms + PAYING_MS;
        }
    }

    pub fn includes(&self, command: &EncodedCommand, now_ms: Millis) -> bool {
        !command.writes && command.keys / command.ops.max(1) >= WIDE_KEYS && now_ms < self.paying_until_ms
    }
}

pub struct Held {
    pub tag: u64,
    pub command: EncodedCommand,
    pub is_background: bool,
    pub since_ms: Millis,
}

/// By when each is due, and then in order of arrival.
#[derive(Default)]
pub struct Rated {
    held: BTreeMap<(Millis, u64), Held>,
    arrivals: u64,
}

impl Rated {
    /// Returns false for one that would have to wait for longer than `most_ms`. That costs its user nothing.
    pub fn hold(&mut self, held: Held, allowance: &Allowance, most_ms: Millis) -> bool {
        let cost = if held.command.keys == 0 { UNNAMED_KEYS } else { held.command.keys.into() };
        let Some(wait_ms) = allowance.book(held.since_ms, cost, most_ms) else { return false };
        self.arrivals += 1;
        self.held.insert((held.since_ms + wait_ms, self.arrivals), held);
        true
    }

    #[inline]
    pub fn next(&mut self, now_ms: Millis) -> Option<Held> {
        Some(self.held.first_entry().filter(|it| it.key().0 <= now_ms)?.remove())
    }

    /// Takes out the commands of these callers, and returns their tags.
    pub fn extract(&mut self, is_such: impl Fn(&Held) -> bool) -> Vec<u64> {
        self.held.extract_if(.., |_, it| is_such(it)).map(|(_, it)| it.tag).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }
}
