//! The leader works out a command, and logs it with its result for the other copies to check.

use countersign_kv::{self as kv, Clock};
use countersign_raft::{Environment, Index};
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::{DiskError, Store};
use countersign_types::restore::RestoreStep;
use countersign_types::seal::Seal;
use countersign_types::sessions::Recall;
use countersign_types::wire::client::{Fingerprint, Outcome};
use countersign_types::wire::replica::{Action as Payload, Job, Purge, Run, Written};
use countersign_types::{Millis, Span};

use super::ahead;
use super::answers::Answers;
use super::call::{Call, needs_room};
use super::evaluate;
use super::state::State;
use super::watch::{self, Watched};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::memory;
use crate::trust::seals;
use crate::work::budget::{Blocked, Class, WRITE_WORK, bytes_work};

/// What came of trying to log a command.
pub enum Attempt {
    /// The other copies' agreement, or the loss of leadership, answers it.
    Logged,
    Answered(Outcome),
    /// It has had no effect, and must be tried again.
    Blocked(Blocked),
}

pub struct Writes {
    /// Added to the steady clock, this gives the range's clock.
    clock_offset: Millis,
    pub answers: Answers,
    /// For each group of keys, the last entry that may have written to it on any copy.
    written_at: Vec<Index>,
    /// The entry before a purge whose keys the followers must list.
    awaited: Option<Index>,
}

fn group(key: &[u8], groups: usize) -> usize {
    use std::hash::BuildHasher;
    foldhash::fast::FixedState::default().hash_one(key) as usize & (groups - 1)
}

impl Writes {
    /// For a copy that has just been elected. The range's clock goes on from the latest entry.
    pub fn new(copy: &State, env: &Env) -> Self {
        let clocks = copy.actions_after(copy.applied()).map(|action| match action {
            Some(Payload::Write(written) | Payload::Run(written, _)) => written.clock_ms,
            Some(Payload::Inspect(inspection)) => inspection.clock_ms,
            _ => 0,
        });
        let (clock_ms, opening) =
            (clocks.fold(copy.summary.clock_ms, Millis::max), copy.raft.log().last().index);
        Self {
            clock_offset: clock_ms.wrapping_sub(env.now()),
            answers: Answers::new(opening),
            written_at: vec![opening; KEY_GROUPS],
            awaited: None,
        }
    }

    /// A merge has set the range's clock back.
    pub fn follow_clock(&mut self, copy: &State, env: &Env) {
        self.clock_offset = copy.summary.clock_ms.wrapping_sub(env.now());
    }

    pub fn clock(&self, env: &Env) -> Clock {
        Clock { now_ms: env.now().wrapping_add(self.clock_offset), once_ms: env.limits().once_ms }
    }

    /// The last applied entry that may have changed the reply to a read.
    pub fn changed_at(&self, copy: &State, command: &Command) -> Index {
        let keys = command.ops().iter().flat_map(Op::keys);
        let written_at = keys.map(|key| self.written_at[group(key, self.written_at.len())]).max();
        written_at.unwrap_or(Index::MAX).min(copy.applied())
    }

    /// Whether there is no room for an entry of about this size.
    pub fn is_overloaded(&self, bytes: usize, store: &dyn Store, env: &Env) -> bool {
        env.is_swamped(store) || !env.may_hold(self.answers.bytes, memory::entry_weight(bytes, 0))
    }

    /// `is_tag_full` says that the call's tag has outgrown a range.
    pub fn write(
        &mut self,
        copy: &mut State,
        (call, is_tag_full): (&mut Call, bool),
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        let (ticket, floor) = (call.ticket, copy.ahead.floor(call.ticket));
        let sessions = &copy.summary.sessions;
        let limits = (call.class, usize::MAX, sessions.newest_page(ticket) <= call.fetched_page);
        let Ok(recall) =
            evaluate::on_newest(&copy.ahead, store, limits, env, |it| sessions.recall(ticket, it))?
        else {
            return Ok(Attempt::Blocked(Blocked::Cold));
        };
        let first_reply = match recall {
            Recall::Forgotten(through) => return Ok(Attempt::Answered(Outcome::Forgotten(through))),
            _ if ticket.number < floor => return Ok(Attempt::Answered(Outcome::Forgotten(floor - 1))),
            Recall::Applied(reply) => Some(reply),
            Recall::New => copy.ahead.recall(ticket).cloned(),
        };
        if first_reply.is_some() && self.answers.redirect(call) {
            return Ok(Attempt::Logged);
        }
        let bytes = first_reply.as_ref().map_or_else(|| kv::command_bytes(&call.command), kv::reply_bytes);
        if self.is_overloaded(bytes, store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        if let Some(reply) = first_reply {
            self.log_call(copy, call, (Job::Repeat, reply, Vec::new()), env, out);
            return Ok(Attempt::Logged);
        }
        if let Some(refusal) = seals::refusal(copy, call, env) {
            return Ok(Attempt::Answered(refusal));
        }
        let is_disk_full = env.local.disk_full || !copy.has_room(env);
        if (is_disk_full || is_tag_full) && !kv::only_deletes(&call.command) {
            return Ok(Attempt::Answered(if is_disk_full { Outcome::DiskFull } else { Outcome::TagFull }));
        }
        if let Command::Purge { span } = &call.command {
            // For a snapshot, it would first write out all that it deletes.
            if is_disk_full && copy.summary.keeping.is_some() {
                return Ok(Attempt::Answered(Outcome::DiskFull));
            }
            return self.purge(copy, (call, span), store, env, out);
        }
        if let Command::Atomic { watches, .. } = &mut call.command {
            match watch::check(copy, watches, |index| self.answers.is_agreed(index), &env.budgets, call.class)
            {
                Watched::Unchanged => {}
                Watched::Unfinished => return Ok(Attempt::Blocked(Blocked::Costly)),
                Watched::MayHaveChanged => {
                    let job = Job::Abort(call.command.clone());
                    self.log_call(copy, call, (job, Reply::Aborted, Vec::new()), env, out);
                    return Ok(Attempt::Logged);
                }
            }
        }
        self.run(copy, call, store, env, out)
    }

    /// Evaluates a write, or a read of single keys, against the newest state.
    pub fn run(
        &mut self,
        copy: &mut State,
        call: &Call,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        // A heavy write cannot be divided, so it takes what it needs and its turn has room for no other.
        let work_max =
            if call.class == Class::Light { env.budgets.step_work(Class::Light) } else { usize::MAX };
        let (clock, bounds, mut effects) = (self.clock(env), &copy.latest().span, Vec::new());
        let limits = (call.class, work_max, call.is_fetched);
        let reply = match evaluate::on_newest(&copy.ahead, store, limits, env, |newest| {
            evaluate::command(&call.command, (bounds, &copy.summary.closed), clock, newest, &mut effects)
        })? {
            Ok(reply) => reply,
            Err(blocked) => return Ok(Attempt::Blocked(blocked)),
        };
        if let Some(refusal) = needs_room(&reply, call.reply_room) {
            return Ok(Attempt::Answered(refusal));
        }
        if self.is_overloaded(kv::reply_bytes(&reply), store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        let job = match (&call.command, &effects[..]) {
            (Command::One(Op::Set { .. }), [_, ..]) => Job::Set,
            (Command::Restore(step), _)
                if let RestoreStep::Load(id, _) = **step
                    && kv::restore::load_of(id, &effects) == call.command =>
            {
                Job::Load(id)
            }
            (command, _) if command.writes() => Job::Write(command.clone()),
            (command, _) => Job::Read(command.clone(), Fingerprint::of(Some(&reply), &[]), call.ticket),
        };
        *if matches!(job, Job::Read(..)) { &mut out.stats.reads } else { &mut out.stats.writes } += 1;
        self.log_call(copy, call, (job, reply, effects), env, out);
        Ok(Attempt::Logged)
    }

    fn purge(
        &mut self,
        copy: &mut State,
        (call, span): (&Call, &Span),
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        let (clock, bounds, mut effects) = (self.clock(env), copy.latest().span.clone(), Vec::new());
        let piece = call.listed.as_ref().and_then(|listed| listed.unchanged(copy.range(), &copy.ahead));
        let piece = piece.as_ref();
        let limits = (call.class, usize::MAX, call.is_fetched);
        let run = |newest: &mut ahead::Newest| {
            kv::purge::run(span, &bounds, clock, piece, &mut kv::Stored(newest), &mut effects)
        };
        let Ok(Some(reply)) = evaluate::on_newest(&copy.ahead, store, limits, env, run)? else {
            return Ok(Attempt::Blocked(Blocked::Cold));
        };
        let deleted = kv::purge::deleted(span, &bounds, &reply);
        let purge = Purge { span: span.clone(), piece: piece.map(|piece| piece.span.clone()) };
        self.awaited = piece.map(|_| copy.raft.log().last().index).filter(|&index| index > copy.applied());
        out.stats.writes += 1;
        self.log_call(copy, call, (Job::Purge(Box::new(purge)), reply, effects), env, out);
        deleted.into_iter().for_each(|span| copy.ahead.push_purge(span));
        Ok(Attempt::Logged)
    }

    /// Followers list a purge's keys once they know that all before it is committed, and should not wait to hear.
    pub fn hasten_listing(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        if self.awaited.take_if(|index| *index <= copy.applied()).is_some() {
            copy.raft.announce_commit(env, &mut out.raft);
        }
    }

    fn log_call(
        &mut self,
        copy: &mut State,
        call: &Call,
        (job, reply, effects): (Job, Reply, Vec<Effect>),
        env: &Env,
        out: &mut Actions,
    ) {
        let (rows, client) =
            (effects.len(), (!matches!(job, Job::Read(..))).then(|| (call.ticket, reply.clone())));
        let reply_bytes = if client.is_none() { kv::reply_bytes(&reply) } else { 0 };
        let (index, bytes) = self.log(
            copy,
            (job, call.seal.clone()),
            self.clock(env),
            Written { client, clock_ms: 0, effects },
            out,
        );
        self.answers.hold(index, call, reply, memory::entry_weight(bytes, rows) + reply_bytes, env);
        env.budgets.charge(call.class, rows * WRITE_WORK + bytes_work(bytes));
    }

    /// For the entry that is about to be logged. This copy may be the altered one, so it goes by the keys that the job
    /// names, and not by those that it has changed here.
    fn note_keys(&mut self, copy: &State, job: &Job, effects: &[Effect]) {
        let index = copy.raft.log().last().index + 1;
        if index - copy.applied() > KEY_GROUPS as Index && self.written_at.len() == KEY_GROUPS {
            self.written_at = self.written_at.repeat(BUSY_KEY_GROUPS / KEY_GROUPS);
        }
        let groups = self.written_at.len();
        match job {
            Job::Write(command) if let Some(keys) = watch::named_keys(command) => {
                keys.for_each(|key| self.written_at[group(key, groups)] = index)
            }
            Job::Write(_) | Job::Purge(_) => self.written_at.fill(index),
            _ => effects.iter().for_each(|effect| self.written_at[group(&effect.key, groups)] = index),
        }
    }

    /// Appends a job with the result that this copy got at `clock`. Returns the entry's index and size.
    pub fn log(
        &mut self,
        copy: &mut State,
        (job, seal): (Job, Seal),
        clock: Clock,
        mut written: Written,
        out: &mut Actions,
    ) -> (Index, usize) {
        written.clock_ms = clock.now_ms;
        let changes_nothing = matches!(job, Job::Read(..) | Job::Repeat);
        // A plain `SET` has no id, and a zero takes one byte.
        let once_ms = if matches!(job, Job::Set) { 0 } else { clock.once_ms };
        self.note_keys(copy, &job, &written.effects);
        let run = Run { authors: Default::default(), meaning: kv::MEANING, once_ms, job, seal };
        let (index, bytes) = copy.propose(&Payload::Run(&written, run), out);
        copy.ahead.push(
            copy.raft.term(),
            if changes_nothing { ahead::Outcome::Nothing } else { ahead::Outcome::Write(written) },
        );
        assert_eq!(copy.ahead.through.index, index, "a leader builds on all the entries in its log");
        (index, bytes)
    }
}
