//! Has routers clear away the locks and outcomes that their owners have left behind.
//!
//! A leader first names an old row to the router that drives its transaction, which shows by answering that it is alive.
//! So a transaction that is merely slow is left alone. The other routers get it, in turn, once that one is silent.

use std::collections::BTreeMap;

use countersign_kv::locks::rows::{Subject, holder_in, own_key, subject};
use countersign_types::command::{Command, Route};
use countersign_types::disk::{DiskError, Space};
use countersign_types::wire::transactions::{Hint, MAX_HINTS, TransactionMessage};
use countersign_types::{Bytes, Millis, Peer, RangeId, Span};

use crate::executor::Executor;
use crate::limits::*;

#[derive(Default)]
pub struct Reminders {
    /// The routers that have a link to this node, and when each was last heard.
    routers: BTreeMap<Peer, Millis>,
    /// The router of each driver, and when that last began something here.
    owners: BTreeMap<u64, (Peer, Millis)>,
    /// When each holder and outcome was first seen, and last named to a router.
    seen: BTreeMap<Bytes, Seen>,
    swept_ms: Millis,
    sweeps: usize,
    /// For operators: the age of the oldest row that this node leads, its range, and the range of its home.
    pub oldest: Option<(Millis, [RangeId; 2])>,
}

#[derive(Clone, Copy)]
struct Seen {
    since_ms: Millis,
    named_ms: Millis,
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
        old.sort_by_key(|(row, _)| self.seen[row].named_ms);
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

    /// Returns the rows that the last sweep saw too, in the ranges that this node leads.
    fn sweep(
        &mut self,
        Executor { env, replicas, services, .. }: &mut Executor,
    ) -> Result<Vec<(Bytes, Hint)>, DiskError> {
        let (before, now_ms, mut old) = (std::mem::take(&mut self.seen), env.clock.steady_ms, Vec::new());
        services.store.scan(Space::Locks, &Span::default(), false, &mut |key, value| {
            let Some((value, row)) = value.and_then(|it| Some((it, own_key(key, it)?))) else { return true };
            let earlier = before.get(&row).copied();
            self.seen.insert(row.clone(), earlier.unwrap_or(Seen { since_ms: now_ms, named_ms: 0 }));
            let is_led = |hint: &Hint| {
                let route = Route::At(hint.tag.as_ref().unwrap_or(&hint.home));
                let range = replicas.route(env.chain.map().route(route), route);
                range.and_then(|range| replicas.state(range)).is_some_and(|copy| copy.serves())
            };
            old.extend(earlier.and_then(|_| hint(key, value)).filter(is_led).map(|hint| (row, hint)));
            true
        })?;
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
