//! A run of log entries that stays encoded.
//!
//! A leader encodes each entry once. The same bytes then go to the followers, into every copy's write-ahead
//! log, and into the log in memory. They are read in place, so that a follower allocates once for a run and
//! not four times for each write.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::MAX_MESSAGE_FIELDS;
use super::replica::Entry;
use crate::command::{Effect, Reply};
use crate::sessions::Ticket;
use crate::{Millis, codec};

/// The encodings of [`Entry`]s, one after another. Those from another process may be anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// A [`Written`](super::replica::Written) whose keys and values lie in its encoding.
#[derive(Debug, Deserialize)]
pub struct WrittenView<'a> {
    pub client: Option<(Ticket, Reply)>,
    pub clock_ms: Millis,
    #[serde(borrow)]
    pub effects: SmallVec<[Effect<&'a [u8]>; 1]>,
}

pub type EntryView<'a> = Entry<WrittenView<'a>>;

impl Entries {
    /// Each entry with its encoding, up to the first that is malformed or passes a message's bound on memory.
    pub fn views(&self) -> impl Iterator<Item = (EntryView<'_>, &[u8])> {
        codec::take_each(&self.0, MAX_MESSAGE_FIELDS)
    }
}

impl From<Vec<Entry>> for Entries {
    fn from(entries: Vec<Entry>) -> Self {
        Self(entries.iter().flat_map(codec::encode).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::disk::Space;
    use crate::wire::replica::{Action, Written};

    fn write(effects: usize) -> Entry {
        let effects = vec![Effect { space: Space::Data, key: "key".into(), value: None }; effects];
        Entry { term: 3, action: Action::Write(Arc::new(Written { client: None, clock_ms: 7, effects })) }
    }

    #[test]
    fn reading_stops_at_a_malformed_entry() {
        let mut entries = Entries::from(vec![write(1), write(2), write(1)]);
        entries.0.pop();
        let read: Vec<Entry> = entries.views().map(|(_, bytes)| codec::decode(bytes).unwrap()).collect();
        assert_eq!(read, [write(1), write(2)]);
    }

    #[test]
    fn a_run_cannot_swell_in_memory_beyond_what_a_message_may() {
        let entries = Entries::from(vec![write(MAX_MESSAGE_FIELDS / 8); 3]);
        assert_eq!(entries.views().count(), 2);
    }
}
