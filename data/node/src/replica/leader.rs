//! The jobs that a copy has only while it leads. They begin afresh in each term.

use countersign_raft::{Environment, Index, Term};
use countersign_types::command::{Command, Op};
use countersign_types::disk::{DiskError, Store};
use countersign_types::order::{Seat, Step};
use countersign_types::snapshot::Phase;
use countersign_types::wire::client::{Outcome, Wanted};
use countersign_types::wire::replica::{Action, Job, Written};

use super::turn::{Tenure, Turn};
use crate::action::Actions;
use crate::env::Env;
use crate::leadership::{Leadership, Reason};
use crate::membership::consent::Consents;
use crate::membership::driver::{Driver, Next};
use crate::merge;
use crate::range::ahead::Newest;
use crate::range::call::Call;
use crate::range::evaluate;
use crate::range::expiry::{self, Due, Expired, Expiry};
use crate::range::gate::{self, Service};
use crate::range::opening::{self, Opener};
use crate::range::past::{self, Sweeper, Swept};
use crate::range::query::{self, Query, Read};
use crate::range::state::{State, Verified};
use crate::range::writes::{self, Attempt, Writes};
use crate::scrub::disputes::Disputes;
use crate::scrub::results::Results;
use crate::split::Splits;
use crate::trust::clock::{self, Ticker};
use crate::work::budget::{Blocked, Class};
use crate::work::scheduler::Duty;

/// What came of offering a copy a request.
pub enum Served {
    Refused(Outcome),
    /// The copy is about to lead, or about to know who does.
    Wait,
    Write(Attempt),
}

/// The jobs that no write needs are boxed, so that the others share a few cache lines.
pub struct Leader {
    pub term: Term,
    absorbed_at: Index,
    pub writes: Writes,
    pub splits: Splits,
    pub driver: Box<Driver>,
    pub results: Results,
    pub disputes: Disputes,
    pub expiry: Box<Expiry>,
    pub ticker: Ticker,
    pub opener: Opener,
    pub sweeper: Box<Sweeper>,
    leadership: Leadership,
    /// As the copy's comparison last said: a quorum of the others have got other results, or any has.
    pub is_outvoted: bool,
    pub is_comparing: bool,
}

impl Leader {
    pub fn new(copy: &State, turn: &mut Turn) -> Self {
        [Duty::Tick, Duty::CountLoad, Duty::Scrub, Duty::CheckExpiry]
            .into_iter()
            .for_each(|duty| turn.out.need(duty));
        turn.out.stats.elections += 1;
        Self {
            term: copy.raft.term(),
            absorbed_at: 0,
            writes: Writes::new(copy),
            splits: Splits::default(),
            driver: Box::default(),
            results: Results::default(),
            disputes: Disputes::default(),
            expiry: Box::default(),
            ticker: Ticker::default(),
            opener: Opener::default(),
            sweeper: Box::default(),
            leadership: Leadership::new(turn.env.now()),
            is_outvoted: false,
            is_comparing: false,
        }
    }

    pub fn tenure(&self) -> Tenure {
        (self.term, self.absorbed_at)
    }

    /// What its jobs know is of another span, and by another clock.
    pub fn follow_merge(&mut self, copy: &State) {
        (self.absorbed_at, self.splits, self.expiry, self.sweeper) =
            (copy.applied(), Splits::default(), Box::default(), Box::default());
    }

    /// Whether a read that it is unfit for must wait or be refused is for [`Self::serve`] to say.
    pub fn claim(
        &mut self,
        copy: &State,
        read: &Read,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Query, DiskError> {
        let disputes = Some(&self.disputes);
        let is_refused = || {
            !gate::refuses_nothing(copy, disputes) && gate::refusal(copy, disputes, read.command).is_some()
        };
        if !copy.may_serve(Service::Claim, env) || is_refused() {
            return Ok(Query::Unfit);
        }
        let keys = read.command.ops().iter().flat_map(Op::keys).map(|key| &key[..]);
        let (indexes, before) = ((self.writes.changed_at(copy, keys), read.after), env.budgets.total());
        let unapplied = || Some(query::unapplied(copy, read.command, env));
        let Some(basis) = query::claim_basis(copy, indexes, unapplied, env) else { return Ok(Query::Unfit) };
        let query = query::query(copy, read, &[], basis, store, env)?;
        if !read.is_fetched {
            let least =
                if matches!(query, Query::Slow(..)) { env.budgets.step_work(Class::Light) } else { 0 };
            self.splits.count_request(
                read.command.route(),
                (env.budgets.total() - before).max(least as u64),
                out,
            );
        }
        Ok(query)
    }

    /// Takes a command through the log.
    pub fn serve(&mut self, copy: &mut State, call: &mut Call, turn: &mut Turn) -> Result<Served, DiskError> {
        let (env, writes) = (turn.env, call.command.writes());
        // Routers then keep the range's requests apart, where they take no room from the node's other ranges.
        if !copy.raft.expects_majority(env) || self.writes.answers.is_stalled(copy, env) {
            return Ok(Served::Refused(Outcome::NotLeader(None)));
        }
        let changes_data = call.command.changes_data();
        if !copy.may_serve(if changes_data { Service::Change } else { Service::Entry }, env) {
            return Ok(Served::Wait);
        }
        if call.wanted == Wanted::Claim && env.local.cuts.puts_off_read(env.now()) {
            return Ok(Served::Wait);
        }
        if let Some(refusal) = gate::refusal(copy, Some(&self.disputes), &call.command) {
            return Ok(Served::Refused(refusal));
        }
        let route = call.command.route();
        if self.opener.is_due(copy, env)
            && let Err(blocked) = self.open_snapshots(copy, call.is_fetched, turn)?
        {
            return Ok(Served::Write(Attempt::Blocked(blocked)));
        }
        if let Some(refusal) = opening::refusal(copy, call, env) {
            return Ok(Served::Refused(refusal));
        }
        if !writes {
            return self.log_read(copy, call, turn).map(Served::Write);
        }
        let Turn { env, store, out, .. } = turn;
        self.opener.written_ms = env.now();
        // A restore brings only what its first cluster has taken, and cannot leave any of that out.
        let is_restore = matches!(call.command, Command::Restore(_));
        let is_tag_full = self.splits.is_full(route, env) && changes_data && !is_restore;
        let attempt = self.writes.write(copy, (call, is_tag_full), *store, env, out)?;
        if let (Command::Snapshot(step), Attempt::Logged) = (&call.command, &attempt) {
            self.sweeper.note_step(copy);
            if step.phase.keeps() || step.phase == Phase::Renew {
                self.ticker.note_renewal(copy);
            }
        }
        Ok(Served::Write(attempt))
    }

    fn open_snapshots(
        &mut self,
        copy: &mut State,
        may_wait: bool,
        Turn { env, store, out, .. }: &mut Turn,
    ) -> Result<Result<(), Blocked>, DiskError> {
        let opened = self.opener.open(copy, &mut self.writes, may_wait, *store, env, out);
        self.sweeper.note_step(copy);
        self.ticker.note_renewal(copy);
        opened
    }

    /// Before a step or a handover, since the next leader may not know that the range has not changed.
    pub fn is_free_of_cuts(&mut self, copy: &mut State, turn: &mut Turn) -> bool {
        if self.opener.is_due(copy, turn.env)
            && copy.may_log_upkeep(turn.env)
            && let Err(error) = self.open_snapshots(copy, true, turn)
        {
            turn.out.push(crate::action::Action::Halt(error));
        }
        !turn.env.local.cuts.is_pausing(turn.env.now())
    }

    fn log_read(
        &mut self,
        copy: &mut State,
        call: &Call,
        Turn { env, store, out, .. }: &mut Turn,
    ) -> Result<Attempt, DiskError> {
        if self.writes.is_overloaded(call, 0, *store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        if evaluate::reads_single_keys(&call.command) {
            match self.writes.run(copy, call, *store, env, out)? {
                Attempt::Blocked(Blocked::Costly) if call.command.is_comparable() => {}
                attempt => return Ok(attempt),
            }
        }
        if let Some(locked) = writes::lock_in_the_way(copy, call, *store, env)? {
            return Ok(locked);
        }
        let is_logged = self.results.ask(copy, call, env, out);
        Ok(if is_logged { Attempt::Logged } else { Attempt::Answered(Outcome::Overloaded) })
    }

    /// Answers whoever waits for this leader.
    pub fn interrupt(mut self, Turn { out, .. }: &mut Turn) {
        self.writes.answers.interrupt_all(out);
        self.results.interrupt_all(out);
    }

    /// Goes on with the range's open order, if it has one.
    pub fn drive(&mut self, copy: &mut State, consents: &mut Consents, turn: &mut Turn) {
        if copy.open_order(turn.env).is_some() && !self.is_free_of_cuts(copy, turn) {
            return turn.out.need(Duty::Tick);
        }
        let Turn { env, store, out, .. } = turn;
        match merge::steps::keeps_snapshots(copy, *store, env) {
            Ok(keeps) => self.driver.keeps_snapshots = keeps,
            Err(error) => return out.push(crate::action::Action::Halt(error)),
        }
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
        let is_unfit =
            |node| (node == env.me && self.is_outvoted) || self.driver.should_not_lead(copy, node, env);
        let better = self.leadership.better_leader(copy, is_unfit, env);
        better.filter(|(_, reason)| *reason != Reason::Balance || !self.is_comparing)
    }

    /// Steps down or hands over, if it should. For balance alone, it waits until the scheduler `allows` it.
    pub fn give_way(&mut self, copy: &mut State, allows: bool, turn: &mut Turn) {
        let Turn { env, out, .. } = turn;
        if Leadership::should_resign(copy, env, out) {
            return copy.raft.resign(*env, &mut out.raft);
        }
        if let Some(to) = self.leadership.rescuer(copy, env, out) {
            return copy.raft.urge_to_stand(to, *env, &mut out.raft);
        }
        let Some((to, reason)) = self.better_leader(copy, env) else { return };
        out.need(Duty::Tick);
        let is_free = self.is_free_of_cuts(copy, turn);
        let Turn { env, out, .. } = turn;
        if !is_free || !self.leadership.may_hand_over(copy, to.node, reason, env, out) {
            return;
        }
        if allows || reason != Reason::Balance {
            self.leadership.note_attempt(env.now());
            copy.raft.transfer_leadership(to, *env, &mut out.raft);
        } else {
            out.need(Duty::HandOver);
        }
    }

    /// Nothing is swept while rows are in dispute, since it may be one of their versions.
    pub fn delete_expired(&mut self, copy: &mut State, expired: Expired, turn: &mut Turn) {
        // Dating an id changes the range, so the snapshots that are due come first.
        let may_log =
            expired.is_empty() || (self.is_free_of_cuts(copy, turn) && !copy.awaits_opening(turn.env));
        let Turn { env, store, out, .. } = turn;
        let found = self.expiry.finish(copy, expired, may_log, env, out);
        let Some((found, permit)) = found.filter(|_| !self.disputes.is_any(copy)) else { return };
        let found = match found {
            Due::Listed(found) => found,
            Due::AllBefore(before_ms) => {
                let clock = clock::now(copy, env).ending(before_ms);
                return self.writes.log_upkeep(copy, Job::EndIds(permit.into()), clock, Vec::new(), out);
            }
        };
        let clock = clock::now(copy, env).ending(permit.outlived.before_ms);
        let confirm = |newest: &mut Newest| {
            expiry::confirm(&found, (&copy.summary.closed, countersign_kv::MEANING), clock, newest)
        };
        match evaluate::on_newest(&copy.ahead, *store, (Class::Upkeep, usize::MAX, true), env, confirm) {
            Ok(effects) => self.writes.log_upkeep(
                copy,
                Job::ExpireBy(permit.into()),
                clock,
                effects.unwrap_or_default(),
                out,
            ),
            Err(error) => out.push(crate::action::Action::Halt(error)),
        }
    }

    pub fn delete_past(&mut self, copy: &mut State, swept: Swept, Turn { env, store, out, .. }: &mut Turn) {
        let Some(found) = self.sweeper.finish(copy, swept, env, out) else { return };
        if self.disputes.is_any(copy) {
            return self.sweeper.start_over();
        }
        let clock = clock::now(copy, env);
        let confirm = |newest: &mut Newest| past::confirm(&found, &copy.shape().span, clock, newest);
        match evaluate::on_newest(&copy.ahead, *store, (Class::Upkeep, usize::MAX, true), env, confirm) {
            Ok(effects) => self.writes.log_upkeep(copy, Job::Sweep, clock, effects.unwrap_or_default(), out),
            Err(error) => out.push(crate::action::Action::Halt(error)),
        }
    }
}
