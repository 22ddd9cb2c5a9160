//! `SCAN` cursors.
//!
//! A scan resumes at a key of up to 4 KiB, but clients want a 64-bit integer, and a pool may send it on any
//! connection. So the router keeps the keys and hands out their numbers. Numbers start at a random point: a
//! cursor from another router, or from before a restart, is refused and not mistaken for one of ours.
//!
//! When room runs out, the user who holds the most loses its oldest, so that no user can end another's scans.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use countersign_kv::item_bytes;
use countersign_types::Bytes;
use foldhash::HashMap;

use crate::limits::MAX_CURSOR_BYTES;

/// Leaves room to count up and stay below 2^53, where JavaScript's numbers stop being exact.
const MAX_FIRST_NUMBER: u64 = 1 << 52;

/// Clones share their cursors.
#[derive(Clone, Debug)]
pub(crate) struct Cursors(Arc<Mutex<Kept>>);

#[derive(Debug)]
struct Kept {
    next_number: u64,
    users: HashMap<String, Share>,
    bytes: usize,
}

/// One user's cursors, in the order of their numbers.
#[derive(Debug, Default)]
struct Share {
    keys: VecDeque<(u64, Bytes)>,
    bytes: usize,
}

impl Cursors {
    pub(crate) fn new(random: u64) -> Self {
        let kept = Kept { next_number: 1 + random % MAX_FIRST_NUMBER, users: HashMap::default(), bytes: 0 };
        Self(Arc::new(Mutex::new(kept)))
    }

    /// Returns a cursor, never 0, that resumes at `key`.
    pub(crate) fn save(&self, user: &str, key: Bytes) -> u64 {
        let kept = &mut *self.lock();
        let (number, own) = (kept.next_number, kept.users.entry(user.to_owned()).or_default());
        kept.next_number += 1;
        kept.bytes += item_bytes(&key);
        own.bytes += item_bytes(&key);
        own.keys.push_back((number, key));
        while kept.bytes > MAX_CURSOR_BYTES
            && let Some(largest) = kept.users.values_mut().max_by_key(|share| share.bytes)
            && let Some((_, oldest)) = largest.keys.pop_front()
        {
            largest.bytes -= item_bytes(&oldest);
            kept.bytes -= item_bytes(&oldest);
        }
        number
    }

    /// A cursor may be used any number of times, since a client resends a request whose reply it lost. It serves only
    /// its own user, since it stands for a key.
    pub(crate) fn resume_at(&self, user: &str, cursor: u64) -> Option<Bytes> {
        if cursor == 0 {
            return Some(Bytes::new());
        }
        self.lock().users.get(user).and_then(|Share { keys, .. }| {
            keys.binary_search_by_key(&cursor, |(number, _)| *number).ok().map(|at| keys[at].1.clone())
        })
    }

    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_cursors_are_forgotten_and_their_numbers_never_reused() {
        let cursors = Cursors::new(7);
        let key = Bytes::from(vec![b'k'; 4096]);
        let anothers = cursors.save("bob", "his".into());
        let oldest = cursors.save("ann", key.clone());
        for _ in 0..MAX_CURSOR_BYTES / key.len() {
            cursors.save("ann", key.clone());
        }
        let newest = cursors.save("ann", "last".into());

        assert_eq!(cursors.resume_at("ann", oldest), None);
        assert_eq!(cursors.resume_at("bob", anothers), Some("his".into()));
        assert_eq!(cursors.resume_at("ann", anothers), None);
        assert_eq!(cursors.resume_at("ann", newest), Some("last".into()));
        assert_eq!(cursors.resume_at("ann", newest + 1), None);
        assert!(cursors.lock().bytes <= MAX_CURSOR_BYTES);
    }
}
