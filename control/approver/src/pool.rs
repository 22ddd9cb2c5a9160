//! Entries that wait for a block.
//!
//! Each sender has its own bounded queue, and a block takes from the queues in turn, so no sender can crowd
//! out another. What is dropped here is sent again by its source, or if it is a batch, reported by `batches`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use countersign_chain::{Draft, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, Rejection};
use countersign_rules::{Entry, Map, Refusal};
use countersign_types::{Bytes, Millis, ProcessId, codec};

use crate::budget::Budget;
use crate::limits::{MAX_QUEUE_BYTES, MAX_QUEUE_ENTRIES, POOLED_MS, PRESSING_BYTES, TARGET_BLOCK_BYTES};

/// One sender has a queue for each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// Approvers' and operators' entries, which are few and go first.
    Control,
    Batch,
    Statements,
    Report,
}

impl Class {
    fn of(entry: &Entry) -> Self {
        match entry {
            Entry::Batch(_) => Self::Batch,
            Entry::Statements(_) | Entry::DatedStatements(_) => Self::Statements,
            Entry::Report(_) => Self::Report,
            _ => Self::Control,
        }
    }

    /// A queue takes one more entry while it holds less than this.
    fn queue_bytes(self) -> usize {
        match self {
            Self::Control | Self::Batch => MAX_BLOCK_BYTES,
            Self::Statements | Self::Report => MAX_QUEUE_BYTES,
        }
    }
}

struct Waiting {
    entry: Entry,
    encoded: Bytes,
    since_ms: Millis,
}

#[derive(Default)]
pub struct Pool {
    queues: BTreeMap<(Class, ProcessId), VecDeque<Waiting>>,
    /// The answer of [`Pool::has_work`], until something changes.
    has_work: Option<bool>,
}

/// Whether a batch is refused only because this approver, or an earlier batch, has yet to catch up.
pub fn is_early(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::UnknownHead | Refusal::WrongBatchNumber { .. })
}

fn number(entry: &Entry) -> Option<u64> {
    if let Entry::Batch(batch) = entry { Some(batch.value.number) } else { None }
}

impl Pool {
    /// The caller has checked the entry's signatures. A batch replaces the sender's of the same number.
    pub fn add(&mut self, now_ms: Millis, from: ProcessId, entry: Entry) {
        let (class, encoded) = (Class::of(&entry), Bytes::from(codec::encode(&entry)));
        let queue = self.queues.entry((class, from)).or_default();
        if queue.iter().any(|waiting| waiting.encoded == encoded) {
            return;
        }
        queue.retain(|waiting| match (&waiting.entry, &entry) {
            (Entry::Testimony(_), Entry::Testimony(_)) => false,
            (old, new) => number(new).is_none() || number(old) != number(new),
        });
        let bytes: usize = queue.iter().map(|waiting| waiting.encoded.len()).sum();
        if queue.len() < MAX_QUEUE_ENTRIES && bytes < class.queue_bytes() && encoded.len() <= MAX_BLOCK_BYTES
        {
            let position = queue.partition_point(|waiting| number(&waiting.entry) <= number(&entry));
            queue.insert(position, Waiting { entry, encoded, since_ms: now_ms });
            self.has_work.take_if(|has_work| !*has_work);
        }
    }

    /// The number of the last batch that waits for this coordinator, or 0.
    pub fn last_batch(&self, coordinator: ProcessId) -> u64 {
        self.queues.get(&(Class::Batch, coordinator)).and_then(|it| number(&it.back()?.entry)).unwrap_or(0)
    }

    /// Must follow every change of the head.
    pub fn remove_logged<'a>(&mut self, logged: impl Iterator<Item = &'a Bytes>) {
        let logged: BTreeSet<&Bytes> = logged.collect();
        self.retain(|waiting| !logged.contains(&waiting.encoded));
        self.has_work = None;
    }

    /// The log has not grown for `still_ms`. That time does not count for a batch, which is sent only once.
    pub fn expire(&mut self, now_ms: Millis, still_ms: Millis) {
        self.retain(|it| now_ms < it.since_ms + POOLED_MS + number(&it.entry).map_or(0, |_| still_ms));
    }

    pub fn remove_if(&mut self, mut is_unwanted: impl FnMut(&Entry) -> bool) {
        self.retain(|waiting| !is_unwanted(&waiting.entry));
    }

    fn retain(&mut self, mut keep: impl FnMut(&Waiting) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&mut keep);
            !queue.is_empty()
        });
    }

    /// Whether gathering more entries would only delay these.
    pub fn is_pressing(&self) -> bool {
        let bytes: usize = self.queues.values().flatten().map(|waiting| waiting.encoded.len()).sum();
        bytes >= PRESSING_BYTES
            || self.queues.len() >= MAX_BLOCK_ENTRIES
            || self.queues.keys().any(|(class, _)| *class <= Class::Batch)
    }

    /// Whether the next block could hold some entry. Entries that the map has overtaken, or that are over
    /// budget, are dropped.
    pub fn has_work(&mut self, map: &Map, budget: &Budget, time_ms: Millis) -> bool {
        if let Some(known) = self.has_work {
            return known;
        }
        let mut found = false;
        self.retain(|waiting| {
            found
                || budget.wants(time_ms, &waiting.entry)
                    && match map.admit(time_ms, &waiting.entry) {
                        Ok(()) => {
                            found = true;
                            true
                        }
                        Err(refusal) => is_early(&refusal),
                    }
        });
        *self.has_work.insert(found)
    }

    /// Entries stay in the pool until a committed block holds them, since this one may not be decided.
    pub fn fill(&mut self, draft: &mut Draft<'_>, mut budget: Budget, time_ms: Millis) {
        // The n-th entry of every queue comes before any queue's next. Within that, a batch does not wait behind
        // the receipts that the last one caused, and the rest go oldest first.
        let mut turns: Vec<_> = (self.queues.iter())
            .flat_map(|(&(class, _), queue)| {
                queue.iter().enumerate().map(move |(turn, waiting)| (turn, class, waiting))
            })
            .collect();
        turns.sort_by_key(|&(turn, class, waiting)| (turn, class.min(Class::Statements), waiting.since_ms));
        let (mut refused, mut target_bytes) = (BTreeSet::new(), TARGET_BLOCK_BYTES);
        for (turn, class, waiting) in turns {
            if !budget.wants(time_ms, &waiting.entry) {
                refused.insert(waiting.encoded.clone());
                continue;
            }
            let pushed = draft.push(&waiting.entry, waiting.encoded.clone());
            match pushed.inspect(|()| budget.spend(time_ms, &waiting.entry, waiting.encoded.len())) {
                Err(Rejection::Refused(refusal)) if !is_early(&refusal) => {
                    refused.insert(waiting.encoded.clone());
                }
                Err(Rejection::TooLarge) => break,
                // Nor do batches take their room.
                Ok(()) if (turn, class) == (0, Class::Batch) => target_bytes += waiting.encoded.len(),
                _ if draft.bytes() >= target_bytes => break,
                _ => {}
            }
        }
        self.remove_logged(refused.iter());
    }
}
