//! Lets wide transactions that share busy keys overlap.
//!
//! Any two of them want some of the same keys, so they must not ask for their locks together. Taking a busy key first would see to
//! that, but the second could then ask for nothing until the first had finished. So they agree on a home, and take a lock there that
//! guards no data: its *turn*. The holder asks for all its locks at once, and gives up the turn when it has them.
//!
//! ```text
//! first:    turn ── Lock ──── Decide ──── Finish
//! second:                     turn ── Lock ───────── Decide ──── Finish
//! ```
//!
//! A turn only saves time. An attempt that waits too long for one goes on without it.

use countersign_kv::once;
use countersign_types::disk::Space;
use countersign_types::transaction::{Lock, Mode, Name, Need, Since, Want};
use countersign_types::{Bytes, keys};

use crate::heat::Heat;
use crate::limits::{CROWDED_TAGS, TURN_TAGS};

/// The low bits of the numbers of attempts that take turns, and of no others.
const MARK: u64 = 7;

/// The home at which a transaction with these rows is to take turns, if it is wide and has several busy keys. One of them must stand
/// out, since holders of different turns would meet, and the younger would lose all its locks.
pub fn home(wants: &[Want], heat: &Heat) -> Option<Bytes> {
    let keys = &wants[..wants.partition_point(|it| it.space == Space::Data)];
    let mut tags = keys.chunk_by(|one, next| keys::group(&one.key) == keys::group(&next.key));
    let is_crowded = tags.nth(TURN_TAGS).is_some() && heat.rivals(keys).len() >= CROWDED_TAGS;
    is_crowded.then(|| heat.busiest_tag(keys))?.map(Bytes::from)
}

/// The first number from `least` that suits an attempt. One that takes turns needs the number below its own too.
pub fn number(least: u64, takes_turns: bool) -> u64 {
    match takes_turns {
        true => least.saturating_add(1) | MARK,
        false => least.saturating_add((least & MARK == MARK).into()),
    }
}

pub fn are_taken_by(name: Name) -> bool {
    name.number & MARK == MARK
}

/// The lock on an empty id, which no client can use. It is a transaction of its own that never commits, and is cleared away like
/// any other. So it needs another of the attempt's tags as its home.
pub fn lock(name: Name, since: Since, home: &[u8], other: Bytes) -> Lock {
    Lock {
        name: Name { number: name.number - 1, ..name },
        since,
        home: other,
        wants: vec![Want {
            space: Space::Once,
            key: once::key(home, &[]),
            mode: Mode::Write,
            need: Need::Nothing,
        }],
        watches: Vec::new(),
        adds_nothing: true,
        is_only_one: true,
    }
}
