//! The jobs that a copy has only while it leads. They begin afresh in each term.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::{Environment, Term};
use countersign_types::command::{Command, Effect, Route};
use countersign_types::disk::DiskError;
use countersign_types::order::{Seat, Step};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Action, Cursor, Inspection, Written};

use super::turn::Turn;
use crate::action::Actions;
use crate::env::Env;
use crate::leadership::{Leadership, Reason};
use crate::membership::consent::Consents;
use crate::membership::driver::{Driver, Next};
use crate::range::call::Call;
use crate::range::expiry::{Expired, Expiry};
use crate::range::past::{Sweeper, Swept};
use crate::range::pause::Pause;
use crate::range::query::{self, Query};
use crate::range::state::{State, Verified};
use crate::range::writes::{Attempt, Writes};
use crate::scrub::comparisons::Comparisons;
use crate::split::Splits;
use crate::work::scheduler::Duty;

/// What came of offering a copy a request.
pub enum Served {
    Refused(Outcome),
    /// The copy is about to lead, or about to know who does.
    Wait,
    Write(Attempt),
    Read(Query),
}

pub struct Leader {
    pub term: Term,
    pub writes: Writes,
    pub splits: Splits,
    pub driver: Driver,
    pub comparisons: Comparisons,
    pub expiry: Expiry,
    pub pause: Pause,
    pub sweeper: Sweeper,
    leadership: Leadership,
}

impl Leader {
    pub fn new(copy: &State, turn: &mut Turn) -> Self {
        [Duty::Tick, Duty::CountLoad, Duty::Scrub, Duty::CheckExpiry]
            .into_iter()
            .for_each(|duty| turn.out.need(duty));
        turn.out.stats.elections += 1;
        Self {
            term: copy.raft.term(),
            writes: Writes::new(copy, turn.env),
            splits: Splits::default(),
            driver: Driver::default(),
            comparisons: Comparisons::default(),
            expiry: Expiry::default(),
            pause: Pause::default(),
            sweeper: Sweeper::default(),
            leadership: Leadership::new(turn.env.now()),
        }
    }

    /// Writes wait while the leader opens its term, hands over, or splits the range.
    pub fn pauses_writes(copy: &State) -> bool {
        let is_splitting = !copy.is_settled() && copy.latest().span != copy.shape().span;
        !copy.serves() || copy.raft.is_transferring() || is_splitting
    }

    pub fn serve(&mut self, copy: &mut State, call: &mut Call, turn: &mut Turn) -> Result<Served, DiskError> {
        let (Turn { env, store, out, .. }, writes) = (turn, call.command.writes());
        if writes || !copy.serves() {
            if !copy.raft.hears_majority(*env) {
                return Ok(Served::Refused(Outcome::NotLeader(None)));
            }
            if Self::pauses_writes(copy) || self.pause.holds(&call.command, env.now()) {
                return Ok(Served::Wait);
            }
        }
        let route = call.command.route();
        if let Route::At(key) = route
            && !std::mem::replace(&mut call.is_counted, true)
        {
            self.splits.count_request(key, out);
        }
        if !writes {
            return query::query(copy, call, *store, env).map(Served::Read);
        }
        let is_tag_full = self.splits.is_full(route) && call.command.changes_data();
        let attempt = self.writes.write(copy, (call, is_tag_full), *store, env, out)?;
        if matches!((&call.command, &attempt), (Command::Snapshot(_), Attempt::Logged)) {
            self.pause.follow(&call.command, env.now());
            self.sweeper.note_step(copy);
        }
        Ok(Served::Write(attempt))
    }

    /// Goes on with the range's open order, if it has one.
    pub fn drive(&mut self, copy: &mut State, consents: &mut Consents, Turn { env, out, .. }: &mut Turn) {
        match self.driver.drive(copy, self.splits.wanted(copy.shape()), env, out) {
            Next::Wait => {}
            Next::Asked(step) => {
                if step == (Step::Abandon { stalled: true }) {
                    consents.stall = Some(copy.shape().version);
                }
                copy.raft.announce_commit(*env, &mut out.raft);
            }
            Next::Propose(step) => {
                let payload = Action::<&Written>::Change(step.change().clone()).to_payload();
                copy.raft.propose_change(&payload, Verified(*step), *env);
            }
        }
    }

    pub fn better_leader(&self, copy: &State, env: &Env) -> Option<(Seat, Reason)> {
        self.leadership.better_leader(copy, |node| self.driver.should_not_lead(copy, node, env), env)
    }

    /// Steps down or hands over, if it should. Unless it must leave, it waits until the scheduler `allows` it.
    pub fn give_way(&mut self, copy: &mut State, allows: bool, Turn { env, out, .. }: &mut Turn) {
        if Leadership::should_resign(copy, env, out) {
            return copy.raft.resign(*env, &mut out.raft);
        }
        let Some((to, reason)) = self.better_leader(copy, env) else { return };
        out.need(Duty::Tick);
        if !self.leadership.may_hand_over(copy, to.node, reason, env, out) {
            return;
        }
        if allows || reason == Reason::Leaving {
            self.leadership.note_attempt(env.now());
            copy.raft.transfer_leadership(to, *env, &mut out.raft);
        } else {
            out.need(Duty::HandOver);
        }
    }

    /// Has every copy hash the piece that begins at `from`, or else the next one of the background pass.
    pub fn compare(&mut self, copy: &mut State, from: Option<Cursor>, Turn { env, out, .. }: &mut Turn) {
        if copy.may_log_upkeep(env)
            && from.as_ref().is_none_or(|from| from.key.len() <= kv::MAX_STORED_KEY_BYTES)
        {
            let from = from.unwrap_or_else(|| self.comparisons.next_piece(copy.raft.log().last().index + 1));
            let inspection = Inspection { from, clock_ms: self.writes.clock(env).now_ms };
            copy.propose(&Action::Inspect(Arc::new(inspection)), out);
        }
    }

    pub fn delete_expired(&mut self, copy: &mut State, expired: Expired, Turn { env, out, .. }: &mut Turn) {
        let effects = self.expiry.finish(copy, expired, env, out);
        self.log_upkeep(copy, effects, env, out);
    }

    pub fn delete_past(&mut self, copy: &mut State, swept: Swept, Turn { env, out, .. }: &mut Turn) {
        let effects = self.sweeper.finish(copy, swept, env, out);
        self.log_upkeep(copy, effects, env, out);
    }

    fn log_upkeep(&mut self, copy: &mut State, effects: Option<Vec<Effect>>, env: &Env, out: &mut Actions) {
        if let Some(effects) = effects {
            let written = Written { client: None, clock_ms: self.writes.clock(env).now_ms, effects };
            self.writes.log(copy, None, written, env, out);
        }
    }
}
