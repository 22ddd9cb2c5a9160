//! Has routers clear away the locks and outcomes that their owners have left behind.
//!
//! A leader first names an old row to the router that drives its transaction, which shows by answering that it is alive.
//! So a transaction that is merely slow is left alone. The other routers get it, in turn, once that one is silent.
//!
//! Between distant or busy machines every row outlasts a sweep, and to name them all would make them slower still. So a row of a usual
//! age is named only to a router that has gone quiet.

use std::collections::BTreeMap;

use countersign_kv::locks::rows::{Subject, holder_in, own_key, subject};
use countersign_types::command::{Command, Route};
use countersign_types::disk::{DiskError, Space};
use countersign_types::wire::transactions::{Hint, MAX_HINTS, TransactionMessage};
use countersign_types::{Bytes, Millis, Peer, RangeId, Span};
use foldhash::HashMap;

use crate::executor::Executor;
use crate::limits::*;

#[derive(Default)]
pub struct Reminders {
    /// The routers that have a link to this node, and when each was last heard.
    routers: BTreeMap<Peer, Millis>,
    /// The router of each driver, and when that last began something here.
    owners: BTreeMap<u64, (Peer, Millis)>,
    /// When each holder and outcome was first seen, and last named to a router.
    seen: HashMap<Bytes, Seen>,
    /// Younger rows are likely to end by themselves.
    usual_ms: Millis,
    swept_ms: Millis,
    sweeps: usize,
    /// For operators: the age of the oldest row that this node leads, its range, and the range of its home.
    pub oldest: Option<(Millis, [RangeId; 2])>,
}

#[derive(Clone, Copy)]
struct Seen {
    since_ms: Millis,
    named_ms: Millis,
    swept_ms: Millis,
    /// Once it has outlasted a sweep.
    driver: Option<u64>,
}

impl Reminders {
    pub fn hear(&mut self, router: Peer, now_ms: Millis) {
        if self.routers.insert(router, now_ms).is_none() && self.routers.len() > REMEMBERED_ROUTERS {
            let quietest = self.routers.iter().min_by_key(|(_, heard_ms)| **heard_ms).map(|(peer, _)| *peer);
            self.routers.retain(|peer, _| Some(*peer) != quietest);
        }
    }

    pub fn lose(&mut self, router: Peer) {
        self.routers.remove(&router);
    }

    #[inline]
    pub fn note(&mut self, from: Peer, command: &Command, now_ms: Millis) {
        let Command::Across(step) = command else { return };
        if let Some(driver) =
            command.seniority().map(|it| it.1).or(step.decisions().first().map(|it| it.name.driver))
        {
            self.owners.insert(driver, (from, now_ms));
        }
    }

    pub fn tick(&mut self, executor: &mut Executor) -> Result<(), DiskError> {
        let now_ms = executor.env.clock.steady_ms;
        if now_ms < self.swept_ms + REMIND_EVERY_MS {
            return Ok(());
        }
        (self.swept_ms, self.sweeps) = (now_ms, self.sweeps + 1);
        self.owners.retain(|_, (_, since_ms)| now_ms < *since_ms + ABANDONED_AFTER_MS);
        let (mut old, helper) = (self.sweep(executor)?, self.helper(now_ms));
        self.oldest = old.iter().min_by_key(|(row, _)| self.seen[row].since_ms).map(|(row, hint)| {
            let tags = [hint.tag.as_ref().unwrap_or(&hint.home), &hint.home];
            (now_ms - self.seen[row].since_ms, tags.map(|tag| executor.env.chain.map().route(Route::At(tag))))
        });
        // A home that is down leaves more than one message holds, and those must not crowd out the others.
        old.sort_by_cached_key(|(row, _)| self.seen[row].named_ms);
        let mut messages = BTreeMap::<Peer, Vec<Hint>>::new();
        for (row, hint) in old {
            let Some(router) = self.router_for(&hint, now_ms - self.seen[&row].since_ms, helper, now_ms)
            else {
                continue;
            };
            let hints = messages.entry(router).or_default();
            if hints.len() < MAX_HINTS * REMINDERS_AT_ONCE {
                hints.push(hint);
                self.seen.entry(row).and_modify(|seen| seen.named_ms = now_ms);
            }
        }
        for (router, hints) in messages {
            let out = &mut executor.services.outgoing.out;
            hints
                .chunks(MAX_HINTS)
                .for_each(|hints| out.send(router, TransactionMessage::Old(hints.to_vec())));
        }
        Ok(())
    }

    /// Returns the rows that the last sweep saw too, in the ranges that this node leads, unless they need no word yet.
    fn sweep(
        &mut self,
        Executor { env, replicas, services, .. }: &mut Executor,
    ) -> Result<Vec<(Bytes, Hint)>, DiskError> {
        let (now_ms, mut old) = (env.clock.steady_ms, Vec::new());
        let is_talking = |driver: u64| {
            let heard_ms = self.owners.get(&driver).and_then(|(owner, _)| self.routers.get(owner));
            heard_ms.is_some_and(|heard_ms| now_ms < heard_ms + REMIND_EVERY_MS)
        };
        services.store.scan(Space::Locks, &Span::default(), false, &mut |key, value| {
            let Some((value, row)) = value.and_then(|it| Some((it, own_key(key, it)?))) else { return true };
            let Some(seen) = self.seen.get_mut(&row[..]) else {
                self.seen.insert(
                    row[..].into(),
                    Seen { since_ms: now_ms, named_ms: 0, swept_ms: now_ms, driver: None },
                );
                return true;
            };
            seen.swept_ms = now_ms;
            seen.driver = seen.driver.or_else(|| Some(hint(key, value)?.name.driver));
            if now_ms < seen.since_ms + self.usual_ms && seen.driver.is_some_and(is_talking) {
                return true;
            }
            let is_led = |hint: &Hint| {
                let route = Route::At(hint.tag.as_ref().unwrap_or(&hint.home));
                let range = replicas.route(env.chain.map().route(route), route);
                range.and_then(|range| replicas.state(range)).is_some_and(|copy| copy.serves())
            };
            old.extend(hint(key, value).filter(is_led).map(|hint| (row[..].into(), hint)));
            true
        })?;
        let ended = self.seen.extract_if(|_, it| it.swept_ms != now_ms);
        let mut ages_ms = Vec::from_iter(ended.map(|(_, it)| it.swept_ms - it.since_ms));
        self.seen.shrink_to(2 * self.seen.len());
        self.usual_ms = match ages_ms.len() {
            ..USUAL_ROWS => 0,
            count => OLDEST_USUAL_MS.min(2 * *ages_ms.select_nth_unstable(count * 9 / 10).1),
        };
        Ok(old)
    }

    /// `None` if it is too early to name the row to anyone.
    fn router_for(&self, hint: &Hint, age_ms: Millis, helper: Option<Peer>, now_ms: Millis) -> Option<Peer> {
        let Some(&(owner, _)) = self.owners.get(&hint.name.driver) else {
            return helper.filter(|_| age_ms >= ORPHANED_AFTER_MS);
        };
        // An owner whose link has closed is not waited for.
        let is_alive =
            |heard_ms: &Millis| age_ms < ORPHANED_AFTER_MS || now_ms < heard_ms + ORPHANED_AFTER_MS;
        let is_driven = self.routers.get(&owner).is_some_and(is_alive) && age_ms < ABANDONED_AFTER_MS;
        if is_driven { Some(owner) } else { helper }
    }

    /// Each of the routers in turn. A dead one may seem to have a link, so those that were heard lately get most turns.
    fn helper(&self, now_ms: Millis) -> Option<Peer> {
        let is_recent = |heard_ms: Millis| now_ms < heard_ms + ORPHANED_AFTER_MS;
        let is_any_recent =
            self.routers.values().copied().any(is_recent) && !self.sweeps.is_multiple_of(IDLE_ROUTERS_TURN);
        let routers = self.routers.iter().filter(|(_, heard_ms)| !is_any_recent || is_recent(**heard_ms));
        let routers = Vec::from_iter(routers.map(|(peer, _)| *peer));
        routers.get(self.sweeps.checked_rem(routers.len())?).copied()
    }
}

fn hint(key: &[u8], value: &[u8]) -> Option<Hint> {
    match subject(key)? {
        Subject::Outcome(home, name) => Some(Hint { name, home, tag: None }),
        _ => {
            holder_in(key, value).map(|(tag, name, holder)| Hint { name, home: holder.home, tag: Some(tag) })
        }
    }
}
