//! The commands that wait for locks. They are not logged, and have had no effect.
//!
//! Two rules keep transactions from starving and from waiting for each other for ever:
//!
//! - No new lock passes an older command that waits for the same row.
//! - A transaction that is [`PATIENCE_FOR_YOUNGER_MS`] old has its router resolve the younger ones in its way.
//!
//! A lock that [yields](super::yielding) queues behind others, and has none resolved.
//!
//! A command of one tag holds no locks, so it goes before all transactions, and has none resolved. If it is sent back to its
//! router, its rows stay reserved until it comes again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Excluded, Unbounded};

use countersign_kv::locks::rows::{self, Holder, lock_key};
use countersign_kv::locks::{awaited_span, holds_any, tag_of, wanted_by};
use countersign_types::command::Command;
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::transaction::{Ask, Lock, Manner, Mode, Since, age};
use countersign_types::wire::transactions::{Hint, MAX_HINTS, TransactionMessage};
use countersign_types::{Bytes, Millis, RangeId, Span, keys};

use crate::executor::Executor;
use crate::limits::*;
use crate::range::call::{Call, Place};

struct Waiter {
    range: RangeId,
    call: Call,
    /// The keys of the locks on all rows that it names, and of the one that stopped it.
    locks: Vec<Bytes>,
    /// `None` if it waits only behind an older command.
    stopped_by: Option<Bytes>,
}

#[derive(Default)]
pub struct Waiting {
    waiters: BTreeMap<Place, Waiter>,
    by_lock: BTreeMap<Bytes, BTreeSet<Place>>,
    /// For the waiters that need whole spans free, such as a purge.
    spans: BTreeMap<Place, Span>,
    /// The locks whose waiters are to be tried again, and how far that has come.
    woken: BTreeMap<Bytes, Bound<Place>>,
    /// Each with the time at which that ends.
    reserved: BTreeMap<Bytes, Millis>,
    /// The age of the youngest transaction that has lately asked for a lock, and when it did.
    youngest: (Since, Millis),
    arrivals: u64,
    reviewed_ms: Millis,
    pub bytes: usize,
    /// The calls that have had to wait since the node started.
    pub waits: u64,
}

/// A waiter that has left the queue to be tried again. [`Waiting::tried`] must follow.
pub struct Trial {
    place: Place,
    woken_by: Bytes,
    locks: Vec<Bytes>,
    had_span: bool,
}

impl Waiting {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty() && self.reserved.is_empty()
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    /// Sees each call before it runs, and says whether it must let an older command go first.
    #[inline]
    pub fn must_yield(&mut self, call: &Call, executor: &mut Executor) -> Result<bool, DiskError> {
        let now_ms = executor.env.clock.steady_ms;
        let Some((since, _)) = call.command.seniority() else {
            if !self.reserved.is_empty() {
                locks_of(&call.command).into_iter().for_each(|lock| self.end_reservation(lock));
            }
            return Ok(false);
        };
        if since > self.youngest.0 || now_ms >= self.youngest.1 + LOCK_WAIT_MS {
            self.youngest = (since, now_ms);
        }
        // Those in the queue may be waiting for the very lock that a repeat was granted before.
        Ok(!self.is_empty()
            && self.is_behind_older(call)
            && !is_granted(&call.command, &mut *executor.services.store)?)
    }

    fn end_reservation(&mut self, lock: Bytes) {
        if self.reserved.remove(&lock).is_some() {
            self.wake(lock);
        }
    }

    /// Whether the call would take a lock that an older command waits for.
    fn is_behind_older(&self, call: &Call) -> bool {
        let Command::Across(step) = &call.command else { return false };
        let Ask::Lock(Lock { since, name, wants, .. }) = &step.ask else { return false };
        let (place, since) = (
            call.place.as_deref().copied(),
            if call.command.manner() == Manner::Yielding { Since::MAX } else { age(*since) },
        );
        let place = place.unwrap_or(Place { since, driver: name.driver, arrival: u64::MAX, arrived_ms: 0 });
        let is_awaited = |lock: &[u8]| {
            self.reserved.contains_key(lock)
                || self.by_lock.get(lock).is_some_and(|places| places.first() < Some(&place))
        };
        let tag = keys::span_of_group(&step.tag);
        wants.iter().any(|want| is_awaited(&lock_key(want.space, &want.key)))
            || self.spans.range(..place).any(|(_, span)| span.overlaps(&tag))
    }

    /// A call that has waited before gets its old place back.
    pub fn add(
        &mut self,
        executor: &mut Executor,
        range: RangeId,
        mut call: Call,
        stopped_by: Option<Bytes>,
    ) -> Result<(), DiskError> {
        let (command, now) = (&call.command, executor.env.clock);
        let span = match command {
            Command::Page { .. } => {
                stopped_by.as_ref().map(|lock| keys::span_of_group(&tag_of(Space::Locks, lock)))
            }
            _ => executor.replicas.state(range).and_then(|copy| awaited_span(command, &copy.shape().span)),
        };
        // Transactions that are under way may need more locks in the span before they can free it.
        let plain_since = if span.is_some() { self.youngest.0.saturating_add(1) } else { 0 };
        let (since, driver) = command.seniority().unwrap_or((plain_since, 0));
        let since = if command.manner() == Manner::Yielding {
            (now.unix_ms + YIELDING_DEFERRED_MS) * 1_000
        } else {
            since
        };
        let mut locks = if span.is_some() { Vec::new() } else { locks_of(command) };
        locks.extend(stopped_by.clone().filter(|lock| !locks.contains(lock)));
        self.arrivals += 1;
        self.waits += u64::from(call.place.is_none());
        let new = Place { since, driver, arrival: self.arrivals, arrived_ms: now.steady_ms };
        let place = **call.place.get_or_insert_with(|| new.into());
        locks.iter().for_each(|lock| _ = self.by_lock.entry(lock.clone()).or_default().insert(place));
        self.spans.extend(span.map(|span| (place, span)));
        let is_plain = command.manner() == Manner::Plain;
        // Its rows may have left the caches by the time that it runs.
        call.is_fetched = false;
        self.bytes += call.weight();
        self.waiters.insert(place, Waiter { range, call: call.kept(), locks, stopped_by });
        // In a crowd, a wait at each step would add up. A background transaction is old by its own choice.
        let has_waited = is_plain && since / 1_000 + PATIENCE_FOR_YOUNGER_MS <= now.unix_ms;
        if has_waited { self.clear_way(place, executor) } else { Ok(()) }
    }

    /// A step has freed the lock in this row, or taken a holder off it. A packed holder may have had any lock of its tag.
    pub fn note_freed(&mut self, row: Bytes) {
        if !rows::is_packed(&row) {
            return self.wake(row);
        }
        let tag = rows::stored_tag(&row);
        let locks = self.by_lock.range::<[u8], _>((Bound::Included(tag), Unbounded)).map(|(lock, _)| lock);
        self.woken
            .extend(locks.take_while(|it| rows::stored_tag(it) == tag).map(|it| (it.clone(), Unbounded)));
    }

    fn wake(&mut self, lock: Bytes) {
        if self.by_lock.contains_key(&lock) {
            self.woken.insert(lock, Unbounded);
        }
    }

    fn take(&mut self, place: Place, woken_by: Bytes) -> (RangeId, Call, Trial) {
        let Waiter { range, call, locks, .. } = self.waiters.remove(&place).expect("it waits");
        for lock in &locks {
            if self.by_lock.get_mut(lock).is_some_and(|places| places.remove(&place) && places.is_empty()) {
                self.by_lock.remove(lock);
            }
        }
        self.bytes -= call.weight();
        (range, call, Trial { place, woken_by, locks, had_span: self.spans.remove(&place).is_some() })
    }

    /// The next waiter that may be able to run.
    pub fn next(&mut self) -> Option<(RangeId, Call, Trial)> {
        loop {
            let (lock, from) = self.woken.pop_first()?;
            if let Some(&place) = self.by_lock.get(&lock).and_then(|it| it.range((from, Unbounded)).next()) {
                return Some(self.take(place, lock));
            }
        }
    }

    /// Goes on to the waiters behind that one, unless the same lock would stop them too. So freeing a busy key costs
    /// the same however many wait for it.
    pub fn tried(&mut self, Trial { place, woken_by, locks, had_span }: Trial) {
        match self.waiters.get(&place) {
            // A holder that does not give way to a background transaction must still hear of those behind that.
            Some(Waiter { stopped_by, call, .. })
                if stopped_by.as_ref().is_some_and(|other| *other != woken_by)
                    || call.command.manner() != Manner::Plain =>
            {
                _ = self.woken.entry(woken_by).or_insert(Excluded(place))
            }
            Some(_) => {}
            None if had_span => {
                self.woken = self.by_lock.keys().map(|lock| (lock.clone(), Unbounded)).collect()
            }
            None => locks.into_iter().for_each(|lock| self.wake(lock)),
        }
    }

    /// Asks for the transactions that are in an older one's way to be resolved. Returns the calls that must leave, each
    /// with whether that is because it has waited for too long. The others' ranges are no longer led here.
    pub fn review(&mut self, executor: &mut Executor) -> Result<Vec<(RangeId, Call, bool)>, DiskError> {
        let (now_ms, mut leaving) = (executor.env.clock.steady_ms, Vec::new());
        if now_ms < self.reviewed_ms + PATIENCE_FOR_YOUNGER_MS {
            return Ok(Vec::new());
        }
        self.reviewed_ms = now_ms;
        let ended = self.reserved.iter().filter(|(_, until_ms)| now_ms >= **until_ms);
        Vec::from_iter(ended.map(|(lock, _)| lock.clone()))
            .into_iter()
            .for_each(|lock| self.end_reservation(lock));
        for (&place, Waiter { range, call, .. }) in &self.waiters {
            let waited_ms = now_ms - place.arrived_ms;
            let is_led = executor
                .replicas
                .state(*range)
                .is_some_and(|it| it.serves() && it.holds(call.command.route()));
            if !is_led || waited_ms >= LOCK_WAIT_MS {
                leaving.push((place, is_led));
            } else if waited_ms >= PATIENCE_FOR_YOUNGER_MS {
                self.clear_way(place, executor)?;
            }
        }
        let leave = |(place, is_late)| {
            let (range, call, trial) = self.take(place, Bytes::new());
            if is_late && !trial.had_span && call.command.seniority().is_none() {
                self.reserved.extend(trial.locks.iter().map(|lock| (lock.clone(), now_ms + RESERVED_MS)));
            }
            self.tried(trial);
            (range, call, is_late)
        };
        Ok(leaving.into_iter().map(leave).collect())
    }

    /// Has the waiter's router resolve the younger transactions that it waits for.
    fn clear_way(&self, place: Place, Executor { services, .. }: &mut Executor) -> Result<(), DiskError> {
        let waiter = &self.waiters[&place];
        if self.is_foremost(place, waiter) {
            // A command of one tag has no one resolved, so whoever is in its way is in the way of those behind it.
            // Those lead each queue or wait for spans, so the crowd of transactions between need not be looked at.
            let is_plain = |other: &&Waiter| other.call.command.seniority().is_none();
            let queues = waiter.locks.iter().map(|lock| &self.by_lock[lock]);
            let ahead = queues.flat_map(|queue| {
                let for_spans = self.spans.range(..place).map(|(it, _)| it).filter(|it| queue.contains(it));
                queue.range(..place).take_while(|it| it.since == 0).chain(for_spans)
            });
            let ahead = BTreeSet::from_iter(ahead).into_iter().map(|it| &self.waiters[it]).filter(is_plain);
            let awaited = ahead.chain([waiter]).flat_map(|it| &it.locks).map(|lock| &lock[..]).collect();
            let hints = in_the_way(&waiter.call.command, &awaited, &mut *services.store)?;
            let message = (!hints.is_empty()).then_some(TransactionMessage::InTheWay(hints));
            services.outgoing.out.send_any(waiter.call.from, message);
        }
        Ok(())
    }

    /// Whether it is the oldest that waits for one of its rows while it may hold others. Those behind it need not ask too.
    fn is_foremost(&self, place: Place, waiter: &Waiter) -> bool {
        let is_transaction = |place: &&Place| may_hold_locks(&self.waiters[place].call.command);
        is_transaction(&&place)
            && waiter.locks.iter().any(|lock| self.by_lock[lock].iter().find(is_transaction) == Some(&place))
    }
}

/// An id that it only looks for is left out. No other command names that, so each waiter would be the first in some queue.
fn locks_of(command: &Command) -> Vec<Bytes> {
    let wants = wanted_by(command);
    let queued = wants.iter().filter(|it| (it.space, it.mode) != (Space::Once, Mode::Read));
    queued.map(|it| Bytes::from(&lock_key(it.space, &it.key)[..])).collect()
}

fn is_granted(command: &Command, store: &mut dyn Rows) -> Result<bool, DiskError> {
    let Command::Across(step) = command else { return Ok(false) };
    let Ask::Lock(lock) = &step.ask else { return Ok(false) };
    holds_any(&step.tag, lock, store)
}

fn may_hold_locks(command: &Command) -> bool {
    let is_first = matches!(command, Command::Across(step) if matches!(step.ask, Ask::Lock(Lock { is_only_one: true, .. })));
    // One that yields keeps no one waiting, so it is in no deadlock.
    command.seniority().is_some() && !is_first && command.manner() != Manner::Yielding
}

/// The younger transactions that hold one of these locks. One that could share the row counts too, since it
/// may be holding up a command that this one must not pass.
fn in_the_way(
    command: &Command,
    awaited: &BTreeSet<&[u8]>,
    store: &mut dyn Rows,
) -> Result<Vec<Hint>, DiskError> {
    let (Command::Across(step), Some(own)) = (command, command.seniority()) else { return Ok(Vec::new()) };
    let mut hints = Vec::new();
    let mut note = |key: &[u8], value: Option<&[u8]>| {
        if let Some((tag, name, Holder { since, home, locks, .. })) =
            value.and_then(|it| rows::holder_in(key, it))
            && (age(since), name.driver) > own
            && locks.iter().any(|(space, key, _)| awaited.contains(&lock_key(*space, key)[..]))
        {
            hints.push(Hint { name, home, tag: Some(tag) });
        }
        hints.len() < MAX_HINTS
    };
    let packed = rows::packed_key(&step.tag);
    note(&packed, store.get(Space::Locks, &packed)?.as_deref());
    store.scan(Space::Locks, &Span::prefixed(&rows::holders_prefix(&step.tag)), false, &mut note)?;
    Ok(hints)
}
