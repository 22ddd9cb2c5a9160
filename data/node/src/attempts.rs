//! The node's part in [attempts](countersign_types::attempt) at snapshots. It never pauses.
//!
//! It invites routers' sessions to enrol, may relay their letters, and is *armed* from before the moment until the driver has
//! heard from every range. Meanwhile its copies [answer no unmarked read](crate::range::opening) until they have opened the
//! snapshot. It is free to disarm at any time, since the driver counts only those that have not.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use countersign_types::attempt::{Attempt, Epoch, LastChange, Marking, Moment};
use countersign_types::snapshot::{MAX_OPEN, UNKEPT_LIFE_MS, arming_ms, extra_ms};
use countersign_types::wire::attempts::{
    Entrant, MAX_SESSIONS, REMIND_MS, Terms, ToDriver, ToNode, ToSession,
};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Hash, Millis, Now, Outbox, Peer, RangeId};

/// A late message does not bring back any of so many attempts that have ended.
const REMEMBERED: usize = 4 * MAX_OPEN;
/// After the moment, it stays armed for this long after its driver last spoke. Beside a leader that has restarted, and knows of no
/// moment, its copies vouch for no read until then.
const SILENT_MS: Millis = 12 * REMIND_MS;
/// A driver whose link has closed has this long to speak again.
const RELINK_MS: Millis = 2 * REMIND_MS;

struct Part {
    attempt: Attempt,
    marking: Marking,
    /// `None` if it has heard only of the moment.
    terms: Option<(Peer, Terms)>,
    arming: Option<u64>,
    /// It takes its driver for gone from then on.
    awaited_ms: Millis,
    is_defied: bool,
    /// With when it learnt of it, and until when its leaders open the snapshot.
    moment: Option<(Moment, Millis, Millis)>,
    invited: BTreeSet<Peer>,
    entrants: BTreeMap<Entrant, Peer>,
}

impl Part {
    fn is_coming(&self) -> bool {
        self.moment.is_none() && !self.is_defied
    }
}

#[derive(Default)]
pub struct Attempts {
    /// By epoch. Only one at a time has its moment still to come, since a session can mark for only one.
    parts: Vec<Part>,
    ended: VecDeque<(Attempt, Option<u64>)>,
    /// Of all that it has heard of, or found in its ranges.
    highest: Cell<Epoch>,
}

/// What an attempt needs of the node's copies.
pub trait Copies {
    /// The highest that any has open.
    fn epoch(&self) -> Epoch;

    /// `is_alone` says that no other snapshot is under way.
    fn list(&mut self, marking: Marking, is_alone: bool) -> Vec<(RangeId, LastChange)>;
}

/// How many ranges and members the cluster has.
pub type Size = (usize, u64);

impl Attempts {
    /// Those that it is armed for.
    #[inline]
    pub fn armed(&self) -> impl Iterator<Item = (Attempt, Marking, Terms)> {
        let armed = self.parts.iter().filter(|it| it.arming.is_some());
        armed.filter_map(|it| Some((it.attempt, it.marking, it.terms?.1)))
    }

    /// The moments that it knows of, by epoch.
    #[inline]
    pub fn moments(&self) -> impl Iterator<Item = (Attempt, Moment)> {
        self.parts.iter().filter_map(|it| Some((it.attempt, it.moment?.0)))
    }

    pub fn highest(&self) -> Epoch {
        self.highest.get()
    }

    pub fn note_epoch(&self, epoch: Epoch) {
        self.highest.set(self.highest.get().max(epoch));
    }

    /// Whether a driver is still asking the ranges of a large cluster. Leaders then let their ranges' clocks stand, or a
    /// snapshot that a write has opened early would end before the driver came to prove it.
    pub fn holds_clocks(&self, now_ms: Millis) -> bool {
        self.parts.iter().filter_map(|it| it.moment).any(|(_, from_ms, until_ms)| {
            (from_ms + UNKEPT_LIFE_MS / 2..until_ms - UNKEPT_LIFE_MS / 2).contains(&now_ms)
        })
    }

    /// For a session that has sent requests.
    #[inline]
    pub fn invite(&mut self, session: Peer, out: &mut Outbox) {
        for part in self.parts.iter_mut().filter(|it| it.is_coming() && it.invited.len() < MAX_SESSIONS) {
            if let Some((_, terms)) = part.terms.filter(|_| part.invited.insert(session)) {
                tell(session, part.attempt, ToSession::Invitation(terms), out);
            }
        }
    }

    pub fn tick(&mut self, now_ms: Millis) {
        self.parts.iter_mut().filter(|it| now_ms >= it.awaited_ms).for_each(|it| it.arming = None);
        let is_over = |it: &&Part| now_ms >= it.moment.map_or(it.awaited_ms, |(.., until_ms)| until_ms);
        while let Some(attempt) = self.parts.iter().find(is_over).map(|it| it.attempt) {
            self.parts.retain(|it| it.attempt != attempt);
            self.remember(attempt, None);
        }
    }

    /// An attempt whose driver has gone must not keep the next one waiting.
    pub fn lose(&mut self, peer: Peer, now_ms: Millis) {
        let driven = self.parts.iter_mut().filter(|it| it.terms.is_some_and(|(driver, _)| driver == peer));
        driven.for_each(|it| it.awaited_ms = it.awaited_ms.min(now_ms + RELINK_MS));
    }

    /// From a message, or from the driver's step for a range.
    pub fn learn(&mut self, moment: Moment, (ranges, members): Size, now_ms: Millis) {
        let attempt = moment.attempt();
        if self.get(attempt).is_none() && self.ending(attempt).is_none() {
            self.add(attempt);
        }
        if let Some(part) = self.get(attempt) {
            part.moment.get_or_insert((moment, now_ms, now_ms + UNKEPT_LIFE_MS + extra_ms(ranges, members)));
        }
    }

    pub fn handle(
        &mut self,
        (from, attempt, message): (Peer, Attempt, ToNode),
        (copies, size): (&mut impl Copies, Size),
        now: Now,
        out: &mut Outbox,
    ) {
        let is_driver = from.id == attempt.driver;
        match (message, self.get(attempt)) {
            (message @ (ToNode::Invite(terms) | ToNode::Arm(terms)), _) if is_driver => {
                let (is_alone, life_ms) =
                    (self.parts.iter().all(|it| it.attempt == attempt), 2 * arming_ms(size.1));
                let Some(part) = self.admit((from, attempt), copies, out) else { return };
                (part.terms, part.awaited_ms) = (Some((from, terms)), now.steady_ms + life_ms);
                if message == ToNode::Arm(terms) {
                    let Hash(drawn) = Hash::of("arming", &(now.steady_ms, now.unix_ms));
                    let arming = *part.arming.get_or_insert(u64::from_le_bytes(drawn.as_chunks().0[0]));
                    answer(
                        from,
                        attempt,
                        ToDriver::Armed { arming, changes: copies.list(part.marking, is_alone) },
                        out,
                    );
                }
            }
            (ToNode::Deliver(letters), Some(part)) if is_driver => {
                for letter in letters {
                    if let Some(&session) = part.entrants.get(&letter.entrant) {
                        tell(session, attempt, ToSession::Delivered(letter), out);
                    }
                }
            }
            (ToNode::Post(_), Some(&mut Part { moment: Some((moment, ..)), .. })) => {
                tell(from, attempt, ToSession::Passed(moment), out)
            }
            (ToNode::Post(letter), Some(Part { terms: Some((driver, _)), entrants, .. }))
                if letter.entrant.member == from.id
                    && (entrants.len() < MAX_SESSIONS || entrants.contains_key(&letter.entrant)) =>
            {
                entrants.insert(letter.entrant, from);
                answer(*driver, attempt, ToDriver::Posted(letter), out);
            }
            (ToNode::Post(_), None) => {
                self.ending(attempt).into_iter().for_each(|_| tell(from, attempt, ToSession::Ended, out))
            }
            (ToNode::Passed(moment), part) if moment.attempt() == attempt => {
                if let Some(part) = part.filter(|_| is_driver) {
                    part.awaited_ms = now.steady_ms + SILENT_MS;
                    let sessions = std::mem::take(&mut part.entrants).into_values();
                    sessions.for_each(|session| tell(session, attempt, ToSession::Passed(moment), out));
                }
                self.learn(moment, size, now.steady_ms);
            }
            (ToNode::Defy, Some(part)) if part.is_coming() => {
                (part.arming, part.is_defied) = (None, true);
                part.terms.into_iter().for_each(|(driver, _)| answer(driver, attempt, ToDriver::Defied, out));
            }
            (ToNode::End, _) if is_driver => {
                if self.ending(attempt).is_none() {
                    let part = self.parts.extract_if(.., |it| it.attempt == attempt).next();
                    self.remember(attempt, part.as_ref().and_then(|it| it.arming));
                    let sessions = part.into_iter().flat_map(|it| it.entrants.into_values());
                    sessions.for_each(|session| tell(session, attempt, ToSession::Ended, out));
                }
                answer(from, attempt, ToDriver::Ended(self.ending(attempt).flatten()), out)
            }
            _ => {}
        }
    }

    /// A driver that gets no answer asks again, by when the attempt before its own may have had its moment.
    fn admit(
        &mut self,
        (driver, attempt): (Peer, Attempt),
        copies: &impl Copies,
        out: &mut Outbox,
    ) -> Option<&mut Part> {
        if self.get(attempt).is_none() && self.ending(attempt).is_none() {
            self.note_epoch(copies.epoch());
            if attempt.epoch <= self.highest() {
                answer(driver, attempt, ToDriver::Behind(self.highest()), out);
            } else if !self.parts.iter().any(Part::is_coming) {
                self.add(attempt);
            }
        }
        self.get(attempt).filter(|it| it.is_coming())
    }

    /// If the attempt has ended: the arming that lasted until its driver said so, if one did.
    fn ending(&self, attempt: Attempt) -> Option<Option<u64>> {
        self.ended.iter().find(|(ended, _)| *ended == attempt).map(|(_, arming)| *arming)
    }

    fn remember(&mut self, attempt: Attempt, arming: Option<u64>) {
        self.ended.drain(..self.ended.len().saturating_sub(REMEMBERED - 1));
        self.ended.push_back((attempt, arming));
    }

    fn get(&mut self, attempt: Attempt) -> Option<&mut Part> {
        self.parts.iter_mut().find(|it| it.attempt == attempt)
    }

    fn add(&mut self, attempt: Attempt) {
        self.note_epoch(attempt.epoch);
        // Those that drivers have left behind give way.
        self.parts.drain(..self.parts.len().saturating_sub(MAX_OPEN - 1));
        let (terms, arming, awaited_ms, is_defied, moment, invited, entrants) = Default::default();
        let marking = attempt.marking();
        let part = Part { attempt, marking, terms, arming, awaited_ms, is_defied, moment, invited, entrants };
        self.parts.insert(self.parts.partition_point(|it| it.attempt.epoch < attempt.epoch), part);
    }
}

fn tell(session: Peer, attempt: Attempt, message: ToSession, out: &mut Outbox) {
    out.send(session, ClientMessage::AttemptToSession((attempt, message).into()));
}

fn answer(driver: Peer, attempt: Attempt, message: ToDriver, out: &mut Outbox) {
    out.send(driver, ClientMessage::AttemptToDriver((attempt, message).into()));
}
