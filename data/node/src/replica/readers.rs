//! Reads that wait for a write to their keys, which some copy has said that it owes.
//!
//! Waiting only spares the router a third try. The router checks for itself that each answer is new enough.

use countersign_raft::{Environment, Index, Term};
use countersign_types::Millis;
use countersign_types::wire::client::Outcome;

use super::turn::Turn;
use crate::action::Action;
use crate::limits::OWED_WAIT_MS;
use crate::range::call::Call;
use crate::range::owed;
use crate::range::state::State;
use crate::work::scheduler::Duty;

pub struct Readers {
    calls: Vec<Call>,
    pub bytes: usize,
    /// The first entry that any of them waits for.
    least: Index,
    /// When the first of them came, or some last went on, and in which term.
    since: (Millis, Term),
}

impl Readers {
    pub fn add(readers: &mut Option<Box<Self>>, call: Call, copy: &State, turn: &mut Turn) {
        let since = (turn.env.now(), copy.raft.term());
        if !turn.env.may_hold(readers.as_ref().map_or(0, |it| it.bytes), call.weight()) {
            let outcome = call.refusal(Outcome::Overloaded);
            return turn.out.push(Action::Respond(call.from, call.ticket.number, outcome));
        }
        let new = || Box::new(Self { calls: Vec::new(), bytes: 0, least: Index::MAX, since });
        let readers = readers.get_or_insert_with(new);
        (readers.bytes, readers.least) = (readers.bytes + call.weight(), readers.least.min(call.after));
        readers.calls.push(call.kept());
    }

    /// Lets those go on whose entries have come. Returns whether none is left.
    pub fn review(&mut self, copy: &State, turn: &mut Turn) -> bool {
        let (reached, (since_ms, term)) = (owed::reached(copy), self.since);
        if term != copy.raft.term() || turn.env.now() - since_ms >= OWED_WAIT_MS + copy.disk_lag_ms(turn.env)
        {
            self.give_up(turn);
        } else if reached >= self.least {
            turn.spawned.released.extend(self.calls.extract_if(.., |call| call.after <= reached));
            self.bytes = self.calls.iter().map(Call::weight).sum();
            self.least = self.calls.iter().map(|call| call.after).min().unwrap_or(Index::MAX);
            self.since.0 = turn.env.now();
        }
        if !self.calls.is_empty() {
            turn.out.need(Duty::TickLater);
        }
        self.calls.is_empty()
    }

    /// They get whatever answer the copy can give now.
    pub fn give_up(&mut self, turn: &mut Turn) {
        turn.spawned.released.extend(self.calls.drain(..).map(|call| Call { after: 0, ..call }));
    }
}
