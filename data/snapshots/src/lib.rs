//! Makes, lists and drops snapshots, as a client of a [`Router`]. It does no I/O.
//!
//! A [`Driver`] carries out [`Command::Snapshots`]. An `attempt` fixes a snapshot's moment with nodes and routers, and a `round`
//! asks every range to prove it, or to list or drop snapshots.
//!
//! Requests pause only for one round trip among the routers, however many ranges there are and however slow their nodes. A driver
//! that dies leaves nothing that lasts: a pause ends by itself, and so does a snapshot that was opened but not proved.

mod attempt;
mod check;
mod cut;
mod limits;
mod listed;
mod operation;
mod round;
mod walk;
mod window;

use std::collections::VecDeque;

use countersign_router::Router;
use countersign_types::command::{Command, Reply};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Failure, Hash, Millis, Now, Span};
use slab::Slab;

use limits::{BATCH_REQUESTS, MAX_COMMANDS, PROMPT_MS, REQUESTS, REQUESTS_AT_ONCE, REVIEW_MS};
pub use operation::extra_ms;
use operation::{Next, Operation};
use window::Window;

const FIRST_OWN_TAG: u64 = u64::MAX - (*REQUESTS.end() + BATCH_REQUESTS) as u64;

struct Request {
    /// Its operation's.
    place: usize,
    /// The keys that it should reach.
    span: Span,
    since_ms: Millis,
    /// It waits in the router for a range that has no leader. That costs no node anything, so it leaves the window.
    is_stuck: bool,
}

pub struct Driver {
    seed: u64,
    ids_drawn: u64,
    /// Each with its caller's tag.
    operations: Slab<(u64, Operation)>,
    requests: Slab<Request>,
    /// How many of those are stuck, and when they were last looked at.
    stuck: usize,
    reviewed_ms: Millis,
    window: Window,
    /// The time of the last turn in which it sent requests, and how many those were.
    burst: (Millis, usize),
    /// The batches that wait for room.
    unsent: VecDeque<(usize, Vec<Span>)>,
    done: VecDeque<(u64, Result<Reply, Failure>)>,
}

impl Driver {
    /// `seed` must differ from every other driver's, since snapshots are named from it.
    pub fn new(seed: u64) -> Self {
        let (operations, requests, window, burst, unsent, done) = Default::default();
        Self {
            seed,
            ids_drawn: 0,
            operations,
            requests,
            stuck: 0,
            reviewed_ms: 0,
            window,
            burst,
            unsent,
            done,
        }
    }

    /// As [`Router::submit`]. The top 48 bits of `tag` must not all be set.
    pub fn submit(&mut self, router: &mut Router, now: Now, tag: u64, command: Command) {
        assert!(tag < FIRST_OWN_TAG, "the tag is one of the driver's own");
        match command {
            Command::Snapshots(_) if self.operations.len() >= MAX_COMMANDS => {
                self.done.push_back((tag, Err(Failure::Overloaded)))
            }
            Command::Snapshots(manage) => {
                // The cluster's load may have changed since the last command.
                if self.operations.is_empty() {
                    self.window = Window::default();
                }
                let place = self.operations.insert((tag, Operation::new(*manage, now.steady_ms)));
                self.advance(router, now, place);
                self.send(router, now);
            }
            command => router.submit(now, tag, command),
        }
    }

    /// As [`Router::poll_done`]. It may submit requests, so drain it before each flush, and at least once a tick.
    pub fn poll_done(&mut self, router: &mut Router, now: Now) -> Option<(u64, Result<Reply, Failure>)> {
        while let Some((tag, result)) = router.poll_done() {
            if !Self::owns(tag) {
                return Some((tag, result));
            }
            self.absorb(router, now, tag, result);
        }
        self.poll(router, now)
    }

    /// Whether a router's result is for [`Self::absorb`]. A caller that sorts them needs the driver for no other command.
    #[inline]
    pub fn owns(tag: u64) -> bool {
        tag >= FIRST_OWN_TAG
    }

    pub fn absorb(&mut self, router: &Router, now: Now, tag: u64, result: Result<Reply, Failure>) {
        let Request { place, span, since_ms, is_stuck } =
            self.requests.remove((tag - FIRST_OWN_TAG) as usize);
        self.stuck -= usize::from(is_stuck);
        self.window.note_reply(now.steady_ms - since_ms, router.log().charter().members.len());
        // The range has split since the span was learnt, or needs another proof.
        if let Some(rest) = self.operations[place].1.absorb(span, result, router) {
            self.unsent.push_back((place, vec![rest]));
        }
        let unsent = self.unsent.iter_mut().filter(|(of, _)| *of == place);
        self.operations[place].1.cut_short(|| unsent.map(|(_, spans)| std::mem::take(spans).len()).sum());
    }

    /// The part of [`Self::poll_done`] that gives its own results.
    pub fn poll(&mut self, router: &mut Router, now: Now) -> Option<(u64, Result<Reply, Failure>)> {
        while let Some((node, id, answer)) = router.poll_attempt() {
            let mut attempts = self.operations.iter_mut().filter_map(|(_, (_, it))| it.attempt());
            if let Some(attempt) = attempts.find(|it| it.id == id) {
                attempt.absorb(router, node, answer, now.steady_ms);
            }
        }
        while let Some((node, id, reply)) = router.poll_cut() {
            self.operations.iter_mut().for_each(|(_, (_, it))| it.absorb_cut(node, id, reply, now.steady_ms));
        }
        for place in 0..self.operations.capacity() {
            self.advance(router, now, place);
        }
        self.send(router, now);
        self.done.pop_front()
    }

    /// Takes an operation as far as it can go now.
    fn advance(&mut self, router: &mut Router, now: Now, place: usize) {
        // A range that stays down must leave room for new commands.
        let may_linger = self.operations.len() <= MAX_COMMANDS / 2;
        while let Some((tag, operation)) = self.operations.get_mut(place) {
            let fresh_id = |owner| {
                self.ids_drawn += 1;
                let Hash(hash) = Hash::of("snapshot", &(self.seed, now.unix_ms, self.ids_drawn));
                SnapshotId::new(owner, u128::from_be_bytes(std::array::from_fn(|index| hash[index])))
            };
            let unsent = self.unsent.iter().filter_map(|(of, spans)| Some((*of, spans.first()?)));
            let awaited = self.requests.iter().map(|(_, it)| (it.place, &it.span)).chain(unsent);
            let first_awaited =
                || awaited.filter(|(of, _)| *of == place).map(|(_, span)| span.start.clone()).next();
            let is_unsent = self.unsent.iter().any(|(of, _)| *of == place);
            match operation.next(router, (now, may_linger, is_unsent), fresh_id, first_awaited) {
                Next::Wait => return,
                Next::Ask(groups) => self.unsent.extend(groups.into_iter().map(|spans| (place, spans))),
                Next::Answer(managed) => self.done.push_back((*tag, Ok(Reply::Snapshots(Box::new(managed))))),
                Next::End => _ = self.operations.remove(place),
            }
        }
    }

    fn send(&mut self, router: &mut Router, now: Now) {
        let members = router.log().charter().members.len();
        if !self.unsent.is_empty() && now.steady_ms >= self.reviewed_ms + REVIEW_MS {
            self.find_stuck(router, now.steady_ms);
        }
        if self.burst.0 != now.steady_ms {
            self.burst = (now.steady_ms, 0);
        }
        while !self.unsent.is_empty()
            && self.burst.1 < REQUESTS_AT_ONCE
            && self.requests.len() < (self.window.requests(members) + self.stuck).min(*REQUESTS.end())
            && (self.requests.len() < *REQUESTS.start() || router.has_room_to_spare())
        {
            // What a command clears away after its answer can wait.
            let is_awaited =
                |(place, _): &(usize, _)| self.operations.get(*place).is_some_and(|(_, it)| !it.is_answered);
            let next = self.unsent.iter().position(is_awaited).unwrap_or(0);
            let (place, spans) = &mut self.unsent[next];
            for span in spans.drain(spans.len().saturating_sub(BATCH_REQUESTS)..) {
                let step = self.operations[*place].1.step(span.clone(), router);
                let request = Request { place: *place, span, since_ms: now.steady_ms, is_stuck: false };
                let tag = FIRST_OWN_TAG + self.requests.insert(request) as u64;
                router.submit(now, tag, Command::Snapshot(Box::new(step)));
                self.burst.1 += 1;
            }
            if spans.is_empty() {
                self.unsent.remove(next);
            }
        }
    }

    fn find_stuck(&mut self, router: &Router, now_ms: Millis) {
        self.reviewed_ms = now_ms;
        for (_, it) in self.requests.iter_mut().filter(|(_, it)| !it.is_stuck) {
            it.is_stuck = now_ms >= it.since_ms + PROMPT_MS.end() && router.lacks_leader(&it.span.start);
            self.stuck += usize::from(it.is_stuck);
        }
    }
}
