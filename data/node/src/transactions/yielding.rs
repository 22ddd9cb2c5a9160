//! Tells background transactions' routers which of their locks others wait for.
//!
//! It goes by the steps that it has been asked to run, since a lock that has only just been logged is in no row yet. A new leader
//! knows of none, and then a waiter has only to outlast the transaction.

use std::collections::BTreeMap;

use countersign_kv::locks::tag_of;
use countersign_types::command::Command;
use countersign_types::disk::Space;
use countersign_types::transaction::{Ask, Manner, Name};
use countersign_types::wire::transactions::TransactionMessage;
use countersign_types::{Bytes, Millis, Outbox, Peer};

use crate::limits::{ABANDONED_AFTER_MS, MAX_YIELDING_LOCKS, REMIND_EVERY_MS};
use crate::range::call::Call;

#[derive(Default)]
pub struct Yielding {
    /// Each with its router, and when it came.
    holders: BTreeMap<(Bytes, Name), (Peer, Millis)>,
    swept_ms: Millis,
}

impl Yielding {
    /// Sees each call before it runs.
    #[inline]
    pub fn note(&mut self, call: &Call, now_ms: Millis) {
        let Command::Across(step) = &call.command else { return };
        match &step.ask {
            Ask::Lock(lock)
                if Manner::of(lock.since) != Manner::Plain && self.holders.len() < MAX_YIELDING_LOCKS =>
            {
                self.holders.insert((step.tag.clone(), lock.name), (call.from, now_ms));
            }
            Ask::Finish(finish) if !self.holders.is_empty() => {
                self.holders.remove(&(step.tag.clone(), finish.name));
            }
            _ => {}
        }
        if !self.holders.is_empty() && now_ms >= self.swept_ms + REMIND_EVERY_MS {
            self.swept_ms = now_ms;
            self.holders.retain(|_, (_, came_ms)| now_ms < *came_ms + ABANDONED_AFTER_MS);
        }
    }

    /// For a command that must wait after all.
    pub fn note_waiting(&mut self, waiter: &Command, stopped_by: Option<&Bytes>, out: &mut Outbox) {
        if self.holders.is_empty() {
            return;
        }
        let mut tag = stopped_by.map(|lock| Bytes::copy_from_slice(&tag_of(Space::Locks, lock)));
        if let Command::Across(step) = waiter
            && let Ask::Lock(lock) = &step.ask
        {
            self.holders.remove(&(step.tag.clone(), lock.name));
            // The one that it queues behind may be one that the holder does not give way to.
            tag.get_or_insert_with(|| step.tag.clone());
        }
        let Some(tag) = tag else { return };
        let holders = self.holders.range((tag.clone(), Name::default())..).take_while(|(it, _)| it.0 == tag);
        for (&(_, name), &(router, _)) in holders {
            // A holder gives way to its own age. Drivers break ties, as in the queue, or two would give way to each other for ever.
            let since = waiter
                .seniority()
                .map(|(age, driver)| waiter.manner().mark(age + u64::from(driver >= name.driver)));
            out.send(router, TransactionMessage::Wanted { name, tag: tag.clone(), since });
        }
    }
}
