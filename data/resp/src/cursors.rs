//! `SCAN` cursors.
//!
//! A scan resumes at a key of up to 4 KiB, but clients want a 64-bit integer, and a pool may send it on any
//! connection. So the router keeps the keys and hands out their numbers. Numbers start at a random point: a
//! cursor from another router, or from before a restart, is refused and not mistaken for one of ours.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use countersign_kv::item_bytes;
use countersign_types::Bytes;

use crate::limits::MAX_CURSOR_BYTES;

/// Leaves room to count up and stay below 2^53, where JavaScript's numbers stop being exact.
const MAX_FIRST_NUMBER: u64 = 1 << 52;

/// Clones share their cursors.
#[derive(Clone, Debug)]
pub(crate) struct Cursors(Arc<Mutex<Kept>>);

#[derive(Debug)]
struct Kept {
    first_number: u64,
    keys: VecDeque<Bytes>,
    bytes: usize,
}

impl Cursors {
    pub(crate) fn new(random: u64) -> Self {
        let kept = Kept { first_number: 1 + random % MAX_FIRST_NUMBER, keys: VecDeque::new(), bytes: 0 };
        Self(Arc::new(Mutex::new(kept)))
    }

    /// Returns a cursor, never 0, that resumes at `key`.
    pub(crate) fn save(&self, key: Bytes) -> u64 {
        let mut kept = self.lock();
        kept.bytes += item_bytes(&key);
        while kept.bytes > MAX_CURSOR_BYTES
            && let Some(oldest) = kept.keys.pop_front()
        {
            kept.bytes -= item_bytes(&oldest);
            kept.first_number += 1;
        }
        kept.keys.push_back(key);
        kept.first_number + kept.keys.len() as u64 - 1
    }

    /// A cursor may be used any number of times, since a client resends a request whose reply it lost.
    pub(crate) fn resume_at(&self, cursor: u64) -> Option<Bytes> {
        if cursor == 0 {
            return Some(Bytes::new());
        }
        let kept = self.lock();
        kept.keys.get(usize::try_from(cursor.checked_sub(kept.first_number)?).ok()?).cloned()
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
        let oldest = cursors.save(key.clone());
        for _ in 0..MAX_CURSOR_BYTES / key.len() {
            cursors.save(key.clone());
        }
        let newest = cursors.save("last".into());

        assert_eq!(cursors.resume_at(oldest), None);
        assert_eq!(cursors.resume_at(newest), Some("last".into()));
        assert_eq!(cursors.resume_at(newest + 1), None);
        assert!(cursors.lock().bytes <= MAX_CURSOR_BYTES);
    }
}
