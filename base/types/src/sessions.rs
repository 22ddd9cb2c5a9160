//! A range's memory of the writes that routers may still retry.
//!
//! It is part of the replicated state, so it follows the range through elections, splits and moves. It is
//! bounded without a clock: whatever it drops, it remembers having dropped, and never applies again.

use std::collections::VecDeque;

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

fn cost(reply: &Reply) -> usize {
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

    /// Whether the ticket's own router has said that it is done with it. A floor that is no higher than the common
    /// one may only have been taken over from a session that was dropped.
    pub fn is_settled(&self, ticket: Ticket) -> bool {
        let session = self.sessions.iter().find(|session| session.id == ticket.session);
        session.is_some_and(|session| session.floor > ticket.number.max(self.floor))
    }

    /// Loads what the next few writes will need into the processor's cache.
    pub fn touch(&self) {
        for session in self.sessions.iter().take(TOUCHED_SESSIONS) {
            std::hint::black_box(session.replies.front().map(|(number, _)| *number));
        }
    }

    pub fn record(&mut self, ticket: Ticket, reply: Reply) {
        let at = self.sessions.iter().position(|s| s.id == ticket.session).unwrap_or_else(|| {
            self.sessions.reserve_exact(1);
            let replies = VecDeque::with_capacity(1);
            self.sessions.push(Session { id: ticket.session, floor: self.floor, highest: 0, replies });
            self.sessions.len() - 1
        });
        let session = &mut self.sessions[at];
        session.floor = session.floor.max(ticket.floor);
        session.highest = session.highest.max(ticket.number);
        while let Some((_, settled)) = session.replies.pop_front_if(|(number, _)| *number < session.floor) {
            self.reply_bytes = self.reply_bytes.saturating_sub(cost(&settled));
        }
        self.reply_bytes = self.reply_bytes.saturating_add(cost(&reply));
        session.replies.push_back((ticket.number, reply));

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
    fn replies_with_many_empty_values_stay_within_one_message() {
        let mut sessions = Sessions::default();
        for number in 0..100 {
            sessions.record(ticket(1, number, 0), Reply::Each(vec![Value::List(vec![None; 100_000])]));
            let memory_bytes = crate::wire::policy::MessageKind::Piece.max_memory_bytes();
            assert!(codec::decode_within::<Sessions>(&codec::encode(&sessions), memory_bytes).is_ok());
        }
    }
}
