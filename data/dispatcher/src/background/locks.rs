//! Gathers a background transaction's locks, and gives each back as soon as another command waits for it.
//!
//! ```text
//! Asked ──> Held ──> Freeing ──> Missing
//!   ^                               │
//!   └────────── next pass ──────────┘
//! ```
//!
//! The driver hears of no lock until all are held at once, so to it they are one slow round, and nothing that it has been given
//! is ever taken back. A lock is asked for again only when its range has confirmed that it was freed.
//!
//! Each pass asks for those that are missing. If others never leave it all its keys at once, it turns *firm*: for a moment it still gives way
//! to the transactions that were under way by then, since those may hold what it needs, and then only to older ones. Once it has committed, the tags that others
//! wait for are finished first.

use std::collections::{BTreeMap, VecDeque};

use countersign_router::Router;
use countersign_transactions::{Driver, Ranges};
use countersign_types::command::{Command, Reply};
use countersign_types::encoded::EncodedReply;
use countersign_types::spent::Spent;
use countersign_types::transaction::{Ask, Finish, Lock, Manner, Name, Since, TagStep, Told, age};
use countersign_types::{Bytes, Failure, Feature, Millis, Now, ProcessId, RangeId};

use super::limits::*;
use super::trickle::{Kind, Request, Trickle, send};
use super::{FREEING, TAGS};
use crate::Steps;

type Outcome = Result<EncodedReply, Failure>;

enum State {
    Missing,
    Asked,
    Held(EncodedReply),
    Freeing,
    /// The driver has its result.
    Told,
    /// By the driver's request of this number.
    Finishing(u32),
}

struct Tag {
    /// The driver's number for it, and what it asks.
    request: u32,
    lock: Lock,
    state: State,
    /// Whether a command waits for it, and whether that one goes first.
    is_wanted: bool,
    must_go: bool,
}

#[derive(Default)]
struct Gathering {
    tags: BTreeMap<Bytes, Tag>,
    deadline_ms: Millis,
    began_ms: Millis,
    passes: u32,
    /// The tags that are asked for or being freed.
    awaited: usize,
    missing: usize,
    /// How often a command has waited for one of its locks.
    waiters: Millis,
    /// When it turned firm, by the cluster's date and by its own clock.
    firm: Option<(Since, Millis)>,
    /// Since when it has kept a command waiting for that reason.
    imposed_ms: Option<Millis>,
    /// The driver has been told, or is told as results come.
    is_over: bool,
}

#[derive(Default)]
pub struct Locks {
    gatherings: BTreeMap<Name, Gathering>,
    /// What each request for a lock is of, until the driver has its result.
    owners: BTreeMap<u32, (Name, Bytes)>,
    pub trickle: Trickle,
    /// For the driver.
    pub results: VecDeque<(u32, Outcome, Spent)>,
    /// The locks that it has given back.
    pub yielded: u64,
    /// No transaction begins until then, so that few commands ever meet a firm one.
    pub rests_until_ms: Millis,
}

fn step(tag: &Bytes, ask: Ask) -> Command {
    Command::Across(TagStep { tag: tag.clone(), ask }.into())
}

impl Locks {
    pub fn is_idle(&self) -> bool {
        self.gatherings.is_empty() && self.results.is_empty() && self.trickle.is_idle()
    }

    /// A node says that a command waits for this lock.
    pub fn handle_wanted(
        &mut self,
        router: &mut Router,
        now: Now,
        (name, key): (Name, Bytes),
        by: Option<Since>,
    ) {
        let Some(gathering) = self.gatherings.get_mut(&name) else { return };
        let Some(tag) = gathering.tags.get_mut(&key) else { return };
        // Of two background transactions exactly one gives way: one that yields to a firm one, and otherwise the younger.
        let goes_first = match (by.map(|since| (Manner::of(since), age(since))), gathering.firm) {
            (Some((Manner::Yielding, _)), Some(_)) => false,
            (Some((Manner::Plain, since)), Some((firm, at_ms))) if now.steady_ms < at_ms + POLITE_MS => {
                since < firm
            }
            (Some((Manner::Yielding, since)), _) | (Some((_, since)), Some(_)) => {
                since <= age(tag.lock.since)
            }
            (_, firm) => firm.is_none(),
        };
        if !goes_first && gathering.firm.is_some() {
            gathering.imposed_ms.get_or_insert(now.steady_ms);
        }
        gathering.waiters += 1;
        (tag.is_wanted, tag.must_go) = (true, tag.must_go || goes_first);
        match tag.state {
            State::Finishing(request) => self.trickle.hurry(router, now, TAGS | u64::from(request)),
            _ => self.give_back(router, now, name, &key),
        }
    }

    fn give_back(&mut self, router: &mut Router, now: Now, name: Name, key: &Bytes) {
        let gathering = self.gatherings.get_mut(&name).expect("it is there");
        let tag = gathering.tags.get_mut(key).expect("it is there");
        if tag.must_go && matches!(tag.state, State::Held(_)) {
            (tag.state, gathering.awaited, self.yielded) =
                (State::Freeing, gathering.awaited + 1, self.yielded + 1);
            let finish =
                step(key, Ask::Finish(Finish { name, home: tag.lock.home.clone(), changes: Vec::new() }));
            let patience_ms = gathering.deadline_ms.saturating_sub(now.steady_ms);
            router.submit_within(now, TAGS | u64::from(FREEING | tag.request), finish, patience_ms, true);
        }
    }

    /// Takes the result of a request that the driver has made, or of one that gives a lock back.
    pub fn absorb(&mut self, router: &mut Router, now: Now, number: u32, result: Outcome) {
        let (request, spent) = (number & !FREEING, router.spent());
        let Some((name, key)) = self.owners.get(&request).cloned() else {
            return self.results.push_back((request, result, spent));
        };
        let gathering = self.gatherings.get_mut(&name).expect("it lasts while results are owed");
        let tag = gathering.tags.get_mut(&key).expect("it was asked for");
        let told = match result.as_ref().ok().and_then(EncodedReply::decode) {
            Some(Reply::Across(told)) => Some(*told),
            _ => None,
        };
        gathering.awaited -= 1;
        let result = match (number & FREEING != 0, told, result) {
            (false, Some(Told::Granted(_)), Ok(reply)) if !gathering.is_over => {
                tag.state = State::Held(reply);
                return self.give_back(router, now, name, &key);
            }
            (false, _, result) => result,
            (true, Some(Told::Done), _) if !gathering.is_over => {
                return (tag.state, gathering.missing) = (State::Missing, gathering.missing + 1);
            }
            // The lock may still be there, or go at any time. So the attempt ends, and finishes this tag again.
            (true, ..) => Err(Failure::Unknown),
        };
        tag.state = State::Told;
        self.owners.remove(&request);
        self.results.push_back((request, result, spent));
        self.end(name);
    }

    /// Gives the driver the results that need not be waited for.
    fn end(&mut self, name: Name) {
        let Some(gathering) = self.gatherings.get_mut(&name).filter(|it| !it.is_over) else { return };
        gathering.is_over = true;
        for tag in gathering.tags.values_mut() {
            let result = match std::mem::replace(&mut tag.state, State::Told) {
                State::Held(reply) => Ok(reply),
                State::Missing => Err(Failure::Overloaded),
                State::Asked if self.trickle.withdraw(TAGS | u64::from(tag.request)).is_some() => {
                    gathering.awaited -= 1;
                    Err(Failure::Overloaded)
                }
                other => {
                    tag.state = other;
                    continue;
                }
            };
            self.owners.remove(&tag.request);
            self.results.push_back((tag.request, result, Spent::default()));
        }
    }

    pub fn advance(&mut self, router: &mut Router, now: Now, driver: &Driver) {
        self.gatherings.retain(|&name, it| !it.is_over || driver.is_locking(name).is_some());
        let date = (now.unix_ms.saturating_sub_signed(driver.date_error_ms) + DATE_SLACK_MS) * 1_000;
        let mut ended = Vec::new();
        for (&name, gathering) in self.gatherings.iter_mut().filter(|(_, it)| !it.is_over) {
            let is_late = now.steady_ms + FIRM_WITH_MS >= gathering.deadline_ms;
            // It turns firm only between passes. A yielding lock that still queued would have no one resolved, and could be in deadlock.
            let is_due = gathering.awaited == 0 || (gathering.firm.is_some() && gathering.missing > 0);
            if driver.is_locking(name) != Some(true) || gathering.awaited + gathering.missing == 0 {
                ended.push(name);
                let imposed_ms =
                    gathering.imposed_ms.map_or(0, |since_ms| 1 + now.steady_ms.saturating_sub(since_ms));
                self.rests_until_ms = self.rests_until_ms.max(
                    now.steady_ms
                        + LONGEST_REST_MS
                            .min(REST_FACTOR * imposed_ms + REST_PER_WAITER_MS * gathering.waiters),
                );
            } else if is_due {
                let is_hopeless = gathering.passes >= MOST_PASSES
                    || now.steady_ms >= gathering.began_ms + YIELDING_MS
                    || (gathering.passes >= FEW_PASSES && gathering.missing > FEW_LOCKS);
                gathering.firm = gathering.firm.or((is_late || is_hopeless).then_some((date, now.steady_ms)));
                gathering.pass(&mut self.trickle, router, now);
            }
        }
        ended.into_iter().for_each(|name| self.end(name));
    }

    fn submit(&mut self, router: &mut Router, now: Now, number: u32, command: Command, patience_ms: Millis) {
        let (own, deadline_ms) = (TAGS | u64::from(number), now.steady_ms + patience_ms);
        let Command::Across(step) = command else {
            return router.submit_within(now, own, command, patience_ms, false);
        };
        match step.ask {
            Ask::Lock(lock) => {
                let new = || Gathering { began_ms: now.steady_ms, ..Gathering::default() };
                let gathering = self.gatherings.entry(lock.name).or_insert_with(new);
                self.owners.insert(number, (lock.name, step.tag.clone()));
                (gathering.deadline_ms, gathering.missing) = (deadline_ms, gathering.missing + 1);
                gathering.tags.insert(
                    step.tag,
                    Tag { request: number, lock, state: State::Missing, is_wanted: false, must_go: false },
                );
            }
            Ask::Finish(Finish { name, .. })
                if let Some(tag) =
                    self.gatherings.get_mut(&name).and_then(|it| it.tags.get_mut(&step.tag))
                    && Manner::of(tag.lock.since) != Manner::Plain
                    && !tag.is_wanted =>
            {
                tag.state = State::Finishing(number);
                let (command, due_ms) = (Command::Across(step).into(), now.steady_ms + FINISHING_MS);
                self.trickle.add(
                    router,
                    now,
                    own,
                    Request { command, deadline_ms, kind: Kind::Finish, due_ms },
                );
            }
            _ => router.submit_within(now, own, Command::Across(step), patience_ms, true),
        }
    }
}

impl Gathering {
    /// Asks for the locks that are missing.
    fn pass(&mut self, trickle: &mut Trickle, router: &mut Router, now: Now) {
        let manner = match self.firm {
            // UNTIL-SIGNED: no node would ask for a lock back, so they are held for as short a time as can be.
            _ if !router.log().charter().has(Feature::YieldingLocks) => Manner::Plain,
            Some(_) => Manner::Firm,
            None => Manner::Yielding,
        };
        (self.passes, self.missing) = (self.passes + 1, 0);
        let (deadline_ms, due_ms) = (self.deadline_ms, now.steady_ms + LOCKING_MS);
        for (key, tag) in &mut self.tags {
            let own = TAGS | u64::from(tag.request);
            if let State::Missing = tag.state {
                (tag.lock.since, tag.must_go) = (manner.mark(tag.lock.since), false);
                (tag.state, tag.is_wanted, self.awaited) = (State::Asked, false, self.awaited + 1);
                let command = step(key, Ask::Lock(tag.lock.clone())).into();
                let request = Request { command, deadline_ms, kind: Kind::Lock, due_ms };
                if manner != Manner::Yielding {
                    send(router, now, own, request)
                } else {
                    trickle.add(router, now, own, request)
                }
            }
        }
    }
}

/// The router, as the background's driver uses it.
pub struct Yielding<'a>(pub Steps<'a>, pub &'a mut Locks);

impl Ranges for Yielding<'_> {
    fn submit(&mut self, now: Now, request: u32, command: Command, patience_ms: Millis) {
        self.1.submit(self.0.0, now, request, command, patience_ms);
    }

    fn is_doubted(&self, key: &[u8]) -> bool {
        self.0.is_doubted(key)
    }

    /// The driver would take each slow round for a slow node, so it is given none to keep a window for.
    fn leader_of(&self, _: &[u8]) -> Option<ProcessId> {
        None
    }

    fn range_of(&self, key: &[u8]) -> RangeId {
        self.0.range_of(key)
    }

    fn may_lock(&self) -> bool {
        self.0.may_lock()
    }

    fn has(&self, feature: Feature) -> bool {
        self.0.has(feature)
    }
}
