//! A leader whose log begins after a `WATCH`, as after a move or a restart, asks the other voters about the entries between.
//!
//! It moves the transaction's marks up only as far as two of them have found its keys unchanged. So no follower's word
//! alone lets a transaction run. If they cannot tell either, or are late, it aborts.

use countersign_raft::{Environment, Index};
use countersign_types::command::{Command, Mark};
use countersign_types::order::Seat;
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::Body;
use countersign_types::{Bytes, Millis, ProcessId};
use smallvec::SmallVec;

use super::call::Call;
use super::state::State;
use super::watch::{self, Watched};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::work::budget::Class;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Lookback {
    questions: Vec<Question>,
    pub bytes: usize,
}

struct Question {
    nonce: u64,
    call: Call,
    ends_at: Millis,
    awaited: SmallVec<[ProcessId; 2]>,
    /// How far each voter that has answered found the keys unchanged.
    found: SmallVec<[Index; 2]>,
}

fn oldest(watches: &[(Bytes, Mark)]) -> Index {
    watches.iter().map(|(_, mark)| mark.index).min().unwrap_or(Index::MAX)
}

fn asked<'a>(copy: &'a State, env: &'a Env) -> impl Iterator<Item = &'a Seat> {
    copy.latest().voters.iter().filter(|seat| seat.node != env.me && env.hears(seat.node))
}

/// Whether the leader should ask before it judges this transaction.
pub fn is_needed(copy: &State, call: &Call, env: &Env) -> bool {
    matches!(&call.command, Command::Atomic { watches, .. }
        if oldest(watches) < copy.raft.log().base().index
            && !call.has_looked_back
            && watches.iter().all(|(_, mark)| mark.range == copy.range())
            && asked(copy, env).count() >= 2)
}

/// For a follower: the entry through which none of the keys has changed, or 0.
pub fn answer(copy: &State, mut watches: Vec<(Bytes, Mark)>, env: &Env, out: &mut Actions) -> Index {
    let worked = env.budgets.total();
    let is_unchanged = oldest(&watches) <= copy.applied()
        && !matches!(
            watch::check(copy, &mut watches, |_| false, &env.budgets, Class::Light),
            Watched::MayHaveChanged
        );
    out.work += watches.len() + (env.budgets.total() - worked) as usize;
    if is_unchanged { oldest(&watches) } else { 0 }
}

impl Question {
    fn is_over(&self, env: &Env) -> bool {
        self.found.len() >= 2 || self.awaited.is_empty() || env.now() >= self.ends_at
    }

    /// One answer covers one step's worth of entries, so the call may be asked about again if it has got further.
    fn into_call(mut self) -> Call {
        let through = if let [one, other] = self.found[..] { one.min(other) } else { 0 };
        if let Command::Atomic { watches, .. } = &mut self.call.command {
            self.call.has_looked_back = through <= oldest(watches);
            watches.iter_mut().for_each(|(_, mark)| mark.index = mark.index.max(through));
        }
        self.call
    }
}

impl Lookback {
    pub fn ask(&mut self, copy: &State, call: Call, env: &Env, out: &mut Actions) {
        let Command::Atomic { watches, .. } = &call.command else {
            unreachable!("only a transaction watches")
        };
        if !env.may_hold(self.bytes, call.weight()) {
            return out.push(Action::Respond(call.from, call.ticket.number, Outcome::Overloaded));
        }
        let (nonce, ends_at) = (env.random(), env.now() + env.peers.patience(ASK_HOLD_MS));
        asked(copy, env).for_each(|&seat| out.send(seat, Body::AskUnchanged(nonce, watches.clone())));
        let awaited = asked(copy, env).map(|seat| seat.node).collect();
        self.bytes += call.weight();
        self.questions.push(Question { nonce, call: call.kept(), ends_at, awaited, found: SmallVec::new() });
        out.need(Duty::Tick);
    }

    /// Returns the call, if this answer ends its wait.
    pub fn note(&mut self, from: ProcessId, nonce: u64, through: Index, env: &Env) -> Option<Call> {
        let at = self.questions.iter().position(|it| it.nonce == nonce && it.awaited.contains(&from))?;
        let question = &mut self.questions[at];
        question.awaited.retain(|node| *node != from);
        question.found.extend((through > 0).then_some(through));
        let question = question.is_over(env).then(|| self.questions.swap_remove(at))?;
        self.bytes -= question.call.weight();
        Some(question.into_call())
    }

    /// Gives back the calls whose answers are late.
    pub fn tick(&mut self, released: &mut Vec<Call>, env: &Env, out: &mut Actions) {
        for question in self.questions.extract_if(.., |it| it.is_over(env)) {
            self.bytes -= question.call.weight();
            released.push(question.into_call());
        }
        if !self.questions.is_empty() {
            out.need(Duty::Tick);
        }
    }

    /// For a leader that has lost its place.
    pub fn into_calls(self) -> impl Iterator<Item = Call> {
        self.questions.into_iter().map(|question| question.call)
    }
}
