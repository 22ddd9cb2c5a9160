//! Runs work so that it holds up no other: all of a background user's, and anyone's wide read that needs locks and has time to spare.
//!
//! It has a driver of its own, so no payment ever waits in a line behind it, or shares a window with it. Its requests
//! [trickle] to the nodes, and its [locks] yield.

mod limits;
mod locks;
mod trickle;

use std::collections::{BTreeSet, VecDeque};

use countersign_kv as kv;
use countersign_router::Router;
use countersign_transactions::Driver;
use countersign_types::command::Op;
use countersign_types::encoded::{EncodedCommand, EncodedReply};
use countersign_types::keys::group;
use countersign_types::transaction::{Name, Since};
use countersign_types::{Bytes, Failure, Millis, Now};

use crate::wide::Submitted;
use crate::{Done, FIRST_OWN_TAG, Steps};
use limits::*;
use locks::Locks;
pub use locks::Yielding;
use trickle::{Kind, Request};

/// Its driver's requests have these tags. One that gives a lock back has that lock's, and the second bit.
const TAGS: u64 = FIRST_OWN_TAG | 1 << 32;
const FREEING: u32 = 1 << 31;

pub struct Background {
    pub driver: Driver,
    locks: Locks,
    /// Commands across tags, each with whether it is a read that has already found its keys changing.
    waiting: VecDeque<(Submitted, bool)>,
    /// Each with its keys, and until when it counts.
    running: Vec<(u64, usize, Millis)>,
    refused: VecDeque<u64>,
    /// A background user's commands may be under way until then.
    jobs_until_ms: Millis,
}

impl Background {
    pub fn new(id: u64) -> Self {
        let (locks, waiting, running, refused, jobs_until_ms) = Default::default();
        Self { driver: Driver::for_background(id), locks, waiting, running, refused, jobs_until_ms }
    }

    #[inline]
    pub fn owns(tag: u64) -> bool {
        tag >> u32::BITS == TAGS >> u32::BITS
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.refused.is_empty() && self.locks.is_idle() && self.driver.is_idle()
    }

    /// The locks that it has given back.
    pub fn yielded(&self) -> u64 {
        self.locks.yielded
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len() + self.driver.waiting()
    }

    /// For a command of one range. Its result comes from the router, and [`Self::note_result`] must see it.
    pub fn submit(
        &mut self,
        router: &mut Router,
        now: Now,
        (tag, since_ms): (u64, Millis),
        command: EncodedCommand,
    ) {
        let (deadline_ms, due_ms) =
            (since_ms + router.patience_ms(), since_ms + crate::longest_wait_ms(router));
        self.jobs_until_ms = self.jobs_until_ms.max(deadline_ms);
        self.locks.trickle.add(
            router,
            now,
            tag,
            Request { command, deadline_ms, kind: Kind::Command, due_ms },
        );
    }

    pub fn submit_across(&mut self, submitted: Submitted, must_lock: bool) {
        if !must_lock {
            self.jobs_until_ms = self.jobs_until_ms.max(submitted.since_ms + submitted.patience_ms);
        }
        self.waiting.push_back((submitted, must_lock));
    }

    /// An ordinary user's read that must not wait here: it would share a job's line and pace, or has waited enough.
    pub fn poll_pressed_read(&mut self, router: &Router, now: Now) -> Option<Submitted> {
        let is_pressed = |it: &Submitted| {
            now.steady_ms < self.jobs_until_ms
                || it.since_ms + it.patience_ms + READ_WAITS_MS <= now.steady_ms + router.patience_ms()
        };
        let at = self.waiting.iter().position(|(it, must_lock)| *must_lock && is_pressed(it))?;
        self.waiting.remove(at).map(|(read, _)| read)
    }

    #[inline]
    pub fn note_result(&mut self, router: &Router, now: Now, tag: u64) {
        if !self.locks.trickle.is_idle() {
            self.locks.trickle.note_result(tag, &router.spent(), now.steady_ms);
        }
    }

    pub fn absorb(&mut self, router: &mut Router, now: Now, tag: u64, result: Result<EncodedReply, Failure>) {
        self.locks.absorb(router, now, tag as u32, result);
    }

    pub fn handle_wanted(&mut self, router: &mut Router, now: Now, lock: (Name, Bytes), by: Option<Since>) {
        self.locks.handle_wanted(router, now, lock, by);
    }

    pub fn drive<T>(&mut self, router: &mut Router, work: impl FnOnce(&mut Driver, &mut Yielding) -> T) -> T {
        work(&mut self.driver, &mut Yielding(Steps(router), &mut self.locks))
    }

    /// Refuses the commands across tags that have yet to begin, if they are such.
    pub fn refuse(&mut self, is_such: impl Fn(&Submitted) -> bool) {
        self.refused.extend(self.waiting.iter().filter(|it| is_such(&it.0)).map(|it| it.0.tag));
        self.waiting.retain(|it| !is_such(&it.0));
    }

    /// Sends what is due. Call it at the end of each turn.
    pub fn advance(&mut self, router: &mut Router, now: Now) {
        self.admit(router, now);
        loop {
            while let Some((request, result, spent)) = self.locks.results.pop_front() {
                self.driver.timing.step = spent;
                self.drive(router, |driver, ranges| driver.absorb(ranges, now, request, result));
            }
            self.drive(router, |driver, ranges| driver.advance(ranges, now));
            self.locks.advance(router, now, &self.driver);
            if self.locks.results.is_empty() {
                return self.refused.extend(self.locks.trickle.advance(router, now));
            }
        }
    }

    /// Wide transactions run one at a time, and each only when the last one's steps have left. So they hold few locks, and briefly.
    fn admit(&mut self, router: &mut Router, now: Now) {
        let longest_ms = crate::longest_wait_ms(router);
        self.running.retain(|it| now.steady_ms < it.2);
        while let Some((first, _)) = self.waiting.front() {
            let is_late = now.steady_ms >= first.since_ms + longest_ms;
            let may_begin = self.running.iter().map(|it| it.1).sum::<usize>() < RUNNING_KEYS
                && self.locks.trickle.steps == 0
                && now.steady_ms >= self.locks.rests_until_ms;
            let Some((first, must_lock)) = self.waiting.pop_front_if(|_| is_late || may_begin) else {
                return;
            };
            if is_late {
                self.refused.push_back(first.tag);
                continue;
            }
            self.running.push((first.tag, kv::command_keys(&first.command), now.steady_ms + COUNTED_MS));
            if must_lock {
                let reads = self.join_reads(first);
                self.drive(router, |driver, ranges| driver.submit_with_locks(ranges, now, reads));
                continue;
            }
            let Submitted { tag, command, is_batch, since_ms, patience_ms } = first;
            let caller = (tag, (since_ms + patience_ms).saturating_sub(now.steady_ms));
            self.drive(router, |driver, ranges| match is_batch {
                true => driver.submit_batch(ranges, now, caller, command),
                false => driver.submit(ranges, now, caller, command),
            });
        }
    }

    /// The reads that wait share the first one's locks, as far as they fit. So a crowd of readers costs payments little more than one.
    fn join_reads(&mut self, first: Submitted) -> Vec<Submitted> {
        let (mut tags, mut keys, mut bytes) = (BTreeSet::new(), 0, 0);
        let mut fits = |Submitted { command, .. }: &Submitted| {
            tags.extend(command.ops().iter().flat_map(Op::keys).map(|key| Bytes::from(group(key))));
            (keys, bytes) = (keys + kv::command_keys(command), bytes + kv::command_bytes(command));
            tags.len() <= kv::locks::MAX_TAGS && keys <= JOINED_KEYS && bytes <= JOINED_BYTES
        };
        let (mut has_room, mut reads) = (fits(&first), vec![first]);
        for (next, must_lock) in std::mem::take(&mut self.waiting) {
            has_room = has_room && (!must_lock || fits(&next));
            if has_room && must_lock { reads.push(next) } else { self.waiting.push_back((next, must_lock)) }
        }
        reads
    }

    pub fn poll_done(&mut self, now: Now) -> Option<Done> {
        let refused = self.refused.pop_front().map(|tag| (tag, Err(Failure::Overloaded)));
        let (tag, result) = refused.or_else(|| self.driver.poll_done())?;
        self.running.retain(|it| it.0 != tag);
        // One of a single range has done nothing but queue.
        Some((tag, result, Some(self.driver.timing.stop(tag, now.steady_ms).unwrap_or_default())))
    }
}
