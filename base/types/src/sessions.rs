//! A range's memory of the writes that routers may still retry.
//!
//! It is part of the replicated state, so it follows the range through elections, splits and moves. It is
//! bounded without a clock: whatever it drops, it remembers having dropped, and never applies again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::command::{Reply, Value};

/// Far more than the routers of one cluster, so that only those of the past are dropped.
const MAX_SESSIONS: usize = 256;
/// Keeps a snapshot's summary well inside one message.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// What a kept reply, and each value in it, costs beyond its encoding.
const REPLY_OVERHEAD_BYTES: usize = 64;
const VALUE_OVERHEAD_BYTES: usize = 32;
/// Copies differ in a few sessions at most, and each one that is named costs a search.
const MAX_FORGOTTEN: usize = 2 * MAX_SESSIONS;
const TOUCHED_SESSIONS: usize = 4;

/// Identifies a write across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub session: u64,
    pub number: u64,
    /// The session's requests below this are settled.
    pub floor: u64,
}

impl Ticket {
    /// Whether both are of one write. Its attempts differ in their floors.
    pub fn is_same(self, other: Self) -> bool {
        (self.session, self.number) == (other.session, other.number)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Recall<'a> {
    New,
    Applied(&'a Reply),
    /// Requests up to this number may or may not have been applied.
    Forgotten(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Session {
    id: u64,
    floor: u64,
    highest: u64,
    replies: VecDeque<(u64, Reply)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sessions {
    sessions: Vec<Session>,
    /// The floor of every session that is not listed.
    floor: u64,
    reply_bytes: usize,
}

/// Numbers below which nothing is remembered: each session's by its id, and that of all other sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    sessions: BTreeMap<u64, u64>,
    others: u64,
}

impl Floors {
    /// No reply at or above this number is forgotten on their account.
    pub fn highest(&self) -> u64 {
        self.sessions.values().copied().max().unwrap_or(0)
    }

    /// Takes in another copy's.
    pub fn raise(&mut self, other: &Self) {
        self.others = self.others.max(other.others);
        for (&id, &floor) in other.sessions.iter().take(MAX_SESSIONS) {
            self.sessions.entry(id).and_modify(|own| *own = floor.max(*own)).or_insert(floor);
        }
    }
}

/// What it takes to remember a reply, in bytes.
pub fn cost(reply: &Reply) -> usize {
    let count = |value: &Value| match value {
        Value::List(items) => items.len(),
        Value::Balances(balances) => balances.len().max(1),
        _ => 1,
    };
    let values = match reply {
        Reply::Each(values) => values.iter().map(count).sum(),
        Reply::One(balances @ Value::Balances(_)) => count(balances),
        _ => 0,
    };
    codec::size(reply) + REPLY_OVERHEAD_BYTES + values * VALUE_OVERHEAD_BYTES
}

impl Sessions {
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.sessions.iter().map(|session| session.id)
    }

    pub fn recall(&self, ticket: Ticket) -> Recall<'_> {
        let session = self.sessions.iter().find(|session| session.id == ticket.session);
        let floor = session.map_or(self.floor, |session| session.floor);
        if ticket.number < floor {
            return Recall::Forgotten(floor - 1);
        }
        session
            .filter(|session| ticket.number <= session.highest)
            .and_then(|session| session.replies.iter().rfind(|(number, _)| *number == ticket.number))
            .map_or(Recall::New, |(_, reply)| Recall::Applied(reply))
    }

    /// Whether recording writes of these sessions, with replies that [`cost`] this much, could make it drop a session.
    pub fn may_shed(&self, writes: &[Ticket], reply_bytes: usize) -> bool {
        let new = || writes.iter().filter(|ticket| self.ids().all(|id| id != ticket.session)).count();
        let room = MAX_SESSIONS.saturating_sub(self.sessions.len());
        (reply_bytes > 0 && self.reply_bytes + reply_bytes > MAX_REPLY_BYTES)
            || (writes.len() > room && new() > room)
    }

    /// Loads what the next few writes will need into the processor's cache.
    pub fn touch(&self) {
        for session in self.sessions.iter().take(TOUCHED_SESSIONS) {
            std::hint::black_box(session.replies.front().map(|(number, _)| *number));
        }
    }

    /// The floors that lie above all that it remembers.
    pub fn ceilings(&self) -> Floors {
        let ceiling = |it: &Session| {
            let highest = it.replies.iter().map(|(number, _)| *number).fold(it.highest, u64::max);
            (it.id, it.floor.max(highest.saturating_add(1)))
        };
        Floors { sessions: self.sessions.iter().map(ceiling).collect(), others: self.floor }
    }

    /// Copies that differed only below these floors are alike afterwards. A retry of what they forget has an unknown
    /// outcome, and is not applied again.
    pub fn forget(&mut self, floors: &Floors) {
        self.floor = self.floor.max(floors.others);
        for (&id, &floor) in floors.sessions.iter().take(MAX_FORGOTTEN) {
            let at = self.find_or_add(id);
            let session = &mut self.sessions[at];
            session.floor = session.floor.max(floor).max(self.floor);
            session.highest = session.highest.max(floor.saturating_sub(1));
            session.replies.retain(|(number, _)| *number >= session.floor);
        }
        self.sessions.sort_unstable_by_key(|session| session.id);
        self.reply_bytes =
            self.sessions.iter().flat_map(|it| &it.replies).map(|(_, reply)| cost(reply)).sum();
        self.shed();
    }

    fn find_or_add(&mut self, id: u64) -> usize {
        self.sessions.iter().position(|session| session.id == id).unwrap_or_else(|| {
            self.sessions.reserve_exact(1);
            self.sessions.push(Session {
                id,
                floor: self.floor,
                highest: 0,
                replies: VecDeque::with_capacity(1),
            });
            self.sessions.len() - 1
        })
    }

    pub fn record(&mut self, ticket: Ticket, reply: Reply) {
        let at = self.find_or_add(ticket.session);
        let session = &mut self.sessions[at];
        session.floor = session.floor.max(ticket.floor);
        session.highest = session.highest.max(ticket.number);
        while let Some((_, settled)) = session.replies.pop_front_if(|(number, _)| *number < session.floor) {
            self.reply_bytes = self.reply_bytes.saturating_sub(cost(&settled));
        }
        self.reply_bytes = self.reply_bytes.saturating_add(cost(&reply));
        session.replies.push_back((ticket.number, reply));
        self.shed();
    }

    /// Takes in those of a range that merges into this one. What either has forgotten stays so.
    pub fn absorb(&mut self, other: &Sessions) {
        for theirs in &other.sessions {
            let at = self.find_or_add(theirs.id);
            let own = &mut self.sessions[at];
            own.highest = own.highest.max(theirs.highest);
            own.replies.extend(theirs.replies.iter().cloned());
        }
        for own in &mut self.sessions {
            let theirs = other.sessions.iter().find(|theirs| theirs.id == own.id);
            own.floor = own.floor.max(theirs.map_or(other.floor, |theirs| theirs.floor));
            // Both halves of a split have the replies from before it.
            let mut seen = BTreeSet::new();
            own.replies.retain(|(number, _)| *number >= own.floor && seen.insert(*number));
        }
        self.floor = self.floor.max(other.floor);
        self.reply_bytes =
            self.sessions.iter().flat_map(|own| &own.replies).map(|(_, reply)| cost(reply)).sum();
        self.shed();
    }

    fn shed(&mut self) {
        while self.sessions.len() > MAX_SESSIONS || self.reply_bytes > MAX_REPLY_BYTES {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let Some(oldest) = (0..self.sessions.len()).min_by_key(|&at| self.sessions[at].highest) else {
            self.reply_bytes = 0;
            return;
        };
        let session = self.sessions.swap_remove(oldest);
        self.floor = self.floor.max(session.highest.saturating_add(1)).max(session.floor);
        let freed = session.replies.iter().map(|(_, reply)| cost(reply)).sum();
        self.reply_bytes = self.reply_bytes.saturating_sub(freed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticket(session: u64, number: u64, floor: u64) -> Ticket {
        Ticket { session, number, floor }
    }

    #[test]
    fn a_retry_gets_the_first_reply_until_its_router_settles_it() {
        let mut sessions = Sessions::default();
        let reply = Reply::One(Value::Integer(4));
        sessions.record(ticket(1, 11, 10), reply.clone());
        assert_eq!(sessions.recall(ticket(1, 11, 10)), Recall::Applied(&reply));
        assert_eq!(sessions.recall(ticket(1, 10, 10)), Recall::New);
        assert_eq!(sessions.recall(ticket(2, 11, 10)), Recall::New);
        sessions.record(ticket(1, 12, 12), Reply::Aborted);
        assert_eq!(sessions.recall(ticket(1, 11, 10)), Recall::Forgotten(11));
    }

    #[test]
    fn a_dropped_session_is_never_taken_for_new_even_after_it_returns() {
        let mut sessions = Sessions::default();
        for session in 0..=MAX_SESSIONS as u64 {
            sessions.record(ticket(session, 100 + session, 0), Reply::Aborted);
        }
        assert_eq!(sessions.recall(ticket(0, 100, 0)), Recall::Forgotten(100));
        sessions.record(ticket(0, 5000, 0), Reply::Aborted);
        assert_eq!(sessions.recall(ticket(0, 100, 0)), Recall::Forgotten(100));
    }

    #[test]
    fn copies_that_differ_are_alike_once_they_forget_what_either_knew() {
        let (mut one, mut other) = (Sessions::default(), Sessions::default());
        one.record(ticket(2, 7, 5), Reply::One(Value::Integer(4)));
        one.record(ticket(1, 30, 30), Reply::Aborted);
        other.record(ticket(2, 9, 0), Reply::One(Value::Nil));
        let mut floors = one.ceilings();
        floors.raise(&other.ceilings());
        for sessions in [&mut one, &mut other] {
            sessions.record(ticket(2, 12, 0), Reply::Aborted);
            sessions.forget(&floors);
        }
        assert_eq!(one, other);
        assert_eq!(other.recall(ticket(1, 30, 0)), Recall::Forgotten(30));
        assert_eq!(one.recall(ticket(2, 9, 0)), Recall::Forgotten(9));
        assert_eq!(one.recall(ticket(2, 12, 0)), Recall::Applied(&Reply::Aborted));
    }

    #[test]
    fn a_merged_range_takes_no_write_of_either_half_for_new() {
        let (mut lower, mut upper) = (Sessions::default(), Sessions::default());
        lower.record(ticket(0, 90, 0), Reply::Aborted);
        lower.record(ticket(7, 901, 0), Reply::Aborted);
        // The upper half forgets session 0.
        for session in 0..=MAX_SESSIONS as u64 {
            upper.record(ticket(session, 100 + session, 0), Reply::One(Value::Ok));
        }
        lower.absorb(&upper);
        assert!(matches!(lower.recall(ticket(0, 100, 0)), Recall::Forgotten(_)));
        assert_eq!(lower.recall(ticket(7, 107, 0)), Recall::Applied(&Reply::One(Value::Ok)));
        assert_eq!(lower.recall(ticket(7, 901, 0)), Recall::Applied(&Reply::Aborted));
        assert_eq!(lower.recall(ticket(7, 902, 0)), Recall::New);
    }

    #[test]
    fn replies_with_many_empty_values_stay_within_one_message() {
        let mut sessions = Sessions::default();
        for number in 0..100 {
            sessions.record(ticket(1, number, 0), Reply::Each(vec![Value::List(vec![None; 100_000])]));
            let memory_bytes = crate::wire::policy::MessageKind::Piece.max_memory_bytes();
            assert!(codec::decode_within::<Sessions>(&codec::encode(&sessions), memory_bytes).is_ok());
        }
    }
}
