//! Lets commands that want the same lock take it together.
//!
//! A lock is held for two rounds, so a second busy account could take only a few hundred payments a second one by one. So
//! while one of a driver's transactions locks a key for some home, the next ones for that key and home wait here. When it
//! lets go, they run as one transaction. The longer the wait, the more of them share the next lock.
//!
//! Commands that each lock many keys, such as pipelines' batches, mostly share a few of them. If they ran side by side, each
//! would get some of its locks and wait for the others'. So such a command joins the line whose head has any of its keys.
//! Of several such lines it joins the one with the widest head. Otherwise a backlog would keep many lines alive, whose heads
//! would stop each other again and again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use countersign_types::Millis;

use crate::call::{Call, Client};
use crate::gate::Gate;
use crate::heat::Heat;
use crate::jams;
use crate::limits::{CROWDED_TAGS, JOINING_TAGS, TOGETHER};
use crate::waits::Waits;

/// It exists for as long as some attempt is at its head.
#[derive(Default)]
struct Line {
    calls: VecDeque<Box<Call>>,
    /// Its head's [claims](Call::claims).
    claims: Vec<u64>,
    /// Its head has had no room for all who waited. Only then is any refused, since a head may be slow for reasons of its own.
    is_overloaded: bool,
}

#[derive(Default)]
pub struct Lines {
    lines: BTreeMap<u64, Line>,
    /// The line that has each claim. A wider head takes it from a narrower one.
    claimed: BTreeMap<u64, u64>,
    pub waiting: usize,
    /// The callers' tags of those.
    pub callers: BTreeSet<u64>,
}

impl Lines {
    /// Returns the call if it is now at the head of its `own` line.
    pub fn join(&mut self, own: u64, call: Box<Call>) -> Option<Box<Call>> {
        let met = call.claims(JOINING_TAGS).filter_map(|claim| self.claimed.get(&claim).copied());
        let widest = met.max_by_key(|line| self.lines[line].claims.len()).filter(|_| !jams::is_shared(own));
        let Some(line) = self.lines.get_mut(&widest.unwrap_or(own)) else {
            return Some(self.lead(own, call));
        };
        self.callers.insert(call.clients[0].tag);
        line.calls.push_back(call);
        self.waiting += 1;
        None
    }

    /// The attempt at the head has left. Returns the call that takes its place.
    pub fn advance(&mut self, line: u64, heat: &Heat, gate: &Gate, now_ms: Millis) -> Option<Box<Call>> {
        let Line { calls, claims, is_overloaded } = self.lines.get_mut(&line)?;
        for claim in claims.drain(..) {
            if self.claimed.get(&claim) == Some(&line) {
                self.claimed.remove(&claim);
            }
        }
        let Some(home) = calls.front().map(|it| it.plan.home.clone()) else {
            self.lines.remove(&line);
            return None;
        };
        let mut room = TOGETHER;
        room[0] = room[0].min(gate.room());
        let fits = |size: &[usize; 3]| {
            room.iter_mut()
                .zip(size)
                .all(|(room, &more)| room.checked_sub(more).map(|left| *room = left).is_some())
        };
        // Those whose time is up are about to be refused, and must not take others with them.
        let has_time = |call: &Call| call.most_urgent().has_time(now_ms);
        let alike = calls.iter().take_while(|it| !it.has_watches && has_time(it) == has_time(&calls[0]));
        let mut tags = BTreeSet::new();
        let count = alike.map(|it| it.size(&mut tags)).take_while(fits).count().max(1);
        calls.range(..count).for_each(|call| _ = self.callers.remove(&call.clients[0].tag));
        self.waiting -= count;
        *is_overloaded = count < calls.len();
        let next = match count {
            1 => calls.pop_front()?,
            _ => Call::of(calls.drain(..count).flat_map(|it| it.into_members()).collect(), &home, heat),
        };
        Some(self.lead(line, next))
    }

    /// Takes out those that have waited too long.
    pub fn review(&mut self, waits: &mut Waits, now_ms: Millis) -> Vec<Call> {
        let mut refused = Vec::new();
        for Line { calls, is_overloaded, .. } in self.lines.values_mut() {
            let mut is_overdue = |call: &mut Box<Call>| {
                *is_overloaded && waits.refuses(&call.clients[0], call.clients[0].submitted_ms(), now_ms)
            };
            refused.extend(std::iter::from_fn(|| calls.pop_front_if(&mut is_overdue)).map(|call| *call));
        }
        self.count_out(refused)
    }

    pub fn extract(&mut self, is_such: impl Fn(&[Client]) -> bool) -> Vec<Call> {
        let mut taken = Vec::new();
        for line in self.lines.values_mut().filter(|line| line.calls.iter().any(|it| is_such(&it.clients))) {
            let (such, others): (VecDeque<_>, _) = line.calls.drain(..).partition(|it| is_such(&it.clients));
            line.calls = others;
            taken.extend(such.into_iter().map(|call| *call));
        }
        self.count_out(taken)
    }

    fn count_out(&mut self, calls: Vec<Call>) -> Vec<Call> {
        calls.iter().for_each(|call| _ = self.callers.remove(&call.clients[0].tag));
        self.waiting -= calls.len();
        calls
    }

    fn lead(&mut self, line: u64, call: Box<Call>) -> Box<Call> {
        let claims = Vec::from_iter(call.claims(CROWDED_TAGS));
        for &claim in &claims {
            let owner = self.claimed.entry(claim).or_insert(line);
            if *owner != line && self.lines[owner].claims.len() < claims.len() {
                *owner = line;
            }
        }
        self.lines.entry(line).or_default().claims = claims;
        call
    }
}
