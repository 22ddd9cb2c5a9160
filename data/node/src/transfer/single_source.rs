//! A copy that can get its data from only one other waits, until a second can give it or operators sign for the one.
//!
//! The two would confirm each other's answers, so a wrong row on the source would be served. No time ends that wait.

use countersign_raft::{Environment, Position};
use countersign_types::Millis;
use countersign_types::order::Seat;
use countersign_types::vouch::{self, Ticket};

use super::round::Round;
use crate::env::Env;
use crate::range::state::State;

/// Each round has the source hash the range and takes a turn from other repairs, so a copy rests this many times as long.
const REST_FACTOR: u64 = 20;
const LONGEST_REST_MS: Millis = 20_000;

pub struct Wait {
    pub source: Seat,
    /// How long the node had been running when it began.
    pub since_ms: Millis,
    /// The end of the copy's log. If that moves, this need is over.
    pub last: Position,
    /// Such a copy may take entries meanwhile, and needs an image all the same.
    lacks_data: bool,
    /// How many other copies it heard in its latest round, and when it asks again if that stays so.
    heard: usize,
    rests_until: Millis,
}

impl Wait {
    /// For a copy that needs no image, but entries that only `source` holds and that it cannot check.
    pub fn for_entries(copy: &State, source: Seat, env: &Env) -> Self {
        let (since_ms, last) = (env.now() - env.local.started_at, copy.raft.log().last());
        Self { lacks_data: !copy.is_whole(), source, since_ms, last, heard: 0, rests_until: 0 }
    }

    /// The round has found only this source. Returns whether that is news.
    pub fn note(wait: &mut Option<Box<Self>>, copy: &State, source: Seat, round: &Round, env: &Env) -> bool {
        let (now, last) = (env.now(), copy.raft.log().last());
        let earlier = wait
            .take()
            .filter(|it| it.source == source && it.lasts(copy) && it.has_source(env))
            .map(|it| it.since_ms);
        let rests_until = now + (REST_FACTOR * (now - round.began_at)).min(LONGEST_REST_MS);
        let (since_ms, heard) = (earlier.unwrap_or(now - env.local.started_at), Round::heard(copy, env));
        *wait =
            Some(Box::new(Self { lacks_data: !copy.is_whole(), source, since_ms, last, heard, rests_until }));
        earlier.is_none()
    }

    pub fn lasts(&self, copy: &State) -> bool {
        self.last == copy.raft.log().last() || (self.lacks_data && !copy.is_whole())
    }

    /// Operators are shown no wait for a source that is silent, so a silence ends the wait. Otherwise their signature for
    /// a later one would cover it.
    pub fn has_source(&self, env: &Env) -> bool {
        env.has_heard_since(self.source.node, self.since_ms)
    }

    pub fn is_permitted(&self, env: &Env) -> bool {
        self.has_source(env) && env.local.permit.covers(self.since_ms)
    }

    pub fn is_unsigned(&self, env: &Env) -> bool {
        self.has_source(env) && !self.is_permitted(env)
    }

    pub fn rests(&self, copy: &State, env: &Env) -> bool {
        !self.is_permitted(env) && env.now() < self.rests_until && Round::heard(copy, env) == self.heard
    }
}

/// What operators sign for the waits that began at these running times, and how many they are.
pub fn ticket(waits: impl Iterator<Item = Millis>, env: &Env) -> Option<(Ticket, u32)> {
    let (latest, count) = waits.fold((None, 0), |(latest, count), it| (latest.max(Some(it)), count + 1));
    Some((vouch::ticket(env.starts.saved.history.first_id(), latest?), count))
}
