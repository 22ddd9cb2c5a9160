//! The leader works out a command, and logs it with a claim to its result for the other copies to check.

use countersign_kv::{self as kv, Clock};
use countersign_raft::Index;
use countersign_types::command::{Command, Effect, Op, Reply, Route};
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::seal::Seal;
use countersign_types::sessions::{Recall, Sessions, Ticket};
use countersign_types::transaction::{Ask, TagStep, Told};
use countersign_types::wire::client::{Fingerprint, Outcome};
use countersign_types::wire::replica::{Action, ForgottenWrite, Job, Run, Written};
use countersign_types::wire::write::{Decision, Logged, SealedWrite};
use countersign_types::{Bytes, Feature, Span};
use smallvec::SmallVec;

use super::ahead;
use super::answers::Answers;
use super::call::{Call, needs_room};
use super::evaluate;
use super::fence;
use super::payload;
use super::stamps::{self, Fed, Taped};
use super::state::State;
use super::straggler::Straggler;
use super::watch::{self, Watched};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::memory;
use crate::trust::{clock, seals};
use crate::work::budget::{Blocked, Class, WRITE_WORK, bytes_work};

/// What came of trying to log a command.
pub enum Attempt {
    /// The other copies' agreement, or the loss of leadership, answers it.
    Logged,
    Answered(Outcome),
    /// It has had no effect, and must be tried again.
    Blocked(Blocked),
    /// The same, once the lock with this key has been freed.
    Locked(Box<Bytes>),
}

pub struct Writes {
    pub answers: Answers,
    /// For each group of keys, the last entry that may have written to it on any copy.
    written_at: SmallVec<[Index; KEY_GROUPS]>,
    /// The entry before a purge whose keys the followers must list.
    awaited: Option<Index>,
    straggler: Straggler,
}

fn group(key: &[u8], groups: usize) -> usize {
    use std::hash::BuildHasher;
    foldhash::fast::FixedState::default().hash_one(key) as usize & (groups - 1)
}

/// For a call that is not about to be worked out here. It reads nothing from the disk, and so can miss the lock that
/// stops an `ADD`.
pub fn lock_in_the_way(
    copy: &State,
    call: &Call,
    store: &mut dyn Store,
    env: &Env,
) -> Result<Option<Attempt>, DiskError> {
    let conflict =
        |newest: &mut ahead::Newest| kv::locks::conflict(&call.command, &copy.latest().span, newest);
    let lock = evaluate::on_newest(&copy.ahead, store, (call.class, usize::MAX, false), env, conflict)?;
    Ok(lock.ok().flatten().map(|lock| Attempt::Locked(lock.into())))
}

/// For a range whose disks are nearly full. A transaction that adds no data still logs and stores each of its keys several
/// times, and logs all that it reads. That comes out of the room which is kept for deletes.
fn room_for_transactions(store: &dyn Store) -> u64 {
    (store.usage().free_bytes / FULL_DISK_LOCKS_PART)
        .clamp(*FULL_DISK_LOCK_BYTES.start(), *FULL_DISK_LOCK_BYTES.end())
}

#[inline]
fn are_disks_full(copy: &State, env: &Env) -> bool {
    env.local.disk_full || !copy.has_room(env) || copy.needs_full_voters(env)
}

fn strains_full_disks(command: &Command, store: &dyn Store) -> bool {
    let Command::Across(step) = command else { return false };
    let (own, most) = (kv::command_bytes(command) as u64, room_for_transactions(store));
    match step.ask {
        Ask::Lock(_) => store.lock_bytes() as u64 + own > most,
        Ask::Decide(_) | Ask::DecideEach(_) => own > most,
        _ => false,
    }
}

impl Writes {
    /// For a copy that has just been elected.
    pub fn new(copy: &State) -> Self {
        let opening = copy.raft.log().last().index;
        Self {
            answers: Answers::new(opening),
            written_at: [opening; KEY_GROUPS].into(),
            awaited: None,
            straggler: Straggler::default(),
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.answers.prefetch();
    }

    /// The last applied entry that may have changed the reply to a read of these keys. None stands for any.
    #[inline]
    pub fn changed_at<'a>(&self, copy: &State, keys: impl Iterator<Item = &'a [u8]>) -> Index {
        let written_at = keys.map(|key| self.written_at[group(key, self.written_at.len())]).max();
        written_at.unwrap_or(Index::MAX).min(copy.applied())
    }

    /// Whether there is no room for the call's entry, of about this size. A cancellation does not wait for the disk to
    /// catch up, since that is what its write was refused for, and it adds nothing to the store.
    pub fn is_overloaded(&self, call: &Call, bytes: usize, store: &dyn Store, env: &Env) -> bool {
        let (own, more) = (self.answers.bytes, memory::entry_weight(bytes, 0));
        (env.is_swamped(store) && !call.cancels()) || !env.may_hold(own, more) || !env.may_log(own, more)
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
        let sessions = if call.is_readers { Sessions::NONE } else { copy.summary.sessions_for(kv::MEANING) };
        let limits = (call.class, usize::MAX, sessions.newest_page(ticket) <= call.fetched_page);
        let Ok(recall) =
            evaluate::on_newest(&copy.ahead, store, limits, env, |it| sessions.recall(ticket, it))?
        else {
            return Ok(Attempt::Blocked(Blocked::Cold));
        };
        let first_reply = match recall {
            _ if call.is_offer() => None,
            Recall::Forgotten(_) => return Ok(self.ask_for_disclaimers(copy, call, store, env, out)),
            _ if ticket.number < floor => return Ok(Attempt::Answered(Outcome::Forgotten(floor - 1))),
            Recall::Applied(reply) => Some(reply),
            Recall::New => copy.ahead.recall(ticket).cloned(),
        };
        if first_reply.is_some() && self.answers.redirect(call) {
            return Ok(Attempt::Logged);
        }
        let bytes = first_reply.as_ref().map_or_else(|| kv::command_bytes(&call.command), kv::reply_bytes);
        if self.is_overloaded(call, bytes, store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        if let Some(reply) = first_reply {
            let job = match call.command.route() {
                Route::At(key) | Route::Below(Some(key)) => Job::RepeatAt(Bytes::copy_from_slice(key)),
                Route::Below(None) => Job::Repeat,
            };
            self.log_reply(copy, call, (job, reply), env, out);
            return Ok(Attempt::Logged);
        }
        if let Some(refusal) = seals::refusal(copy, call, env) {
            return Ok(Attempt::Answered(refusal));
        }
        if let Some(refusal) = fence::refusal(&call.command, env) {
            return Ok(Attempt::Answered(refusal));
        }
        let is_disk_full = are_disks_full(copy, env);
        let mut no_room = ((is_disk_full || is_tag_full) && !kv::only_deletes(&call.command))
            .then_some(if is_disk_full { Outcome::DiskFull } else { Outcome::TagFull });
        // A repeat is logged whole, which a full disk has no room for.
        if let Some(refusal) = no_room.take_if(|_| is_disk_full || !kv::may_be_repeat(&call.command)) {
            return Ok(Attempt::Answered(refusal));
        }
        // For a snapshot, a purge would first write out all that it deletes.
        let keeps_much = || matches!(call.command, Command::Purge { .. }) && copy.summary.keeping.is_some();
        if is_disk_full && (keeps_much() || strains_full_disks(&call.command, store)) {
            return Ok(Attempt::Answered(Outcome::DiskFull));
        }
        let is_small = || self.answers.bytes + memory::entry_weight(bytes, 0) <= LEAST_RANGE_BYTES;
        if is_disk_full && !copy.has_room(env) && !is_small() && self.straggler.holds_back(copy, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        // A write that waits for a lock stays unsealed, so that its router can still say that nothing was written.
        if call.is_offer() {
            return Ok(
                lock_in_the_way(copy, call, store, env)?.unwrap_or(Attempt::Answered(Outcome::NeedsSeal))
            );
        }
        if let Command::Purge { span } = &call.command {
            return self.purge(copy, (call, span), store, env, out);
        }
        // UNTIL-SIGNED: a router that has yet to learn of the signing could make a payment again in another order.
        if env.chain.charter().has(Feature::IdsInAllTags) && kv::reordered::are_overlooked(&call.command) {
            self.log_write(copy, call, (Decision::Abort, Reply::Aborted, Vec::new(), None), env, out);
            return Ok(Attempt::Logged);
        }
        if let Command::Atomic { watches, .. } = &mut call.command
            && watches.iter().any(|(_, mark)| !mark.is_kept())
        {
            match watch::check(
                copy,
                (watches, Index::MAX),
                |index| self.answers.is_agreed(index),
                &env.budgets,
                call.class,
            ) {
                Watched::Unchanged => {}
                Watched::Unfinished => return Ok(Attempt::Blocked(Blocked::Costly)),
                Watched::MayHaveChanged => {
                    self.log_write(copy, call, (Decision::Abort, Reply::Aborted, Vec::new(), None), env, out);
                    return Ok(Attempt::Logged);
                }
            }
        }
        self.run_unless(copy, (call, no_room), store, env, out)
    }

    /// For a write whose number the range has forgotten. Its router does not take the leader's word that it never ran.
    #[cold]
    fn ask_for_disclaimers(
        &mut self,
        copy: &mut State,
        call: &Call,
        store: &dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Attempt {
        let Route::At(key) = call.command.route() else { unreachable!("only listings are routed otherwise") };
        if self.answers.redirect(call) {
            return Attempt::Logged;
        }
        if self.is_overloaded(call, key.len(), store, env) {
            return Attempt::Answered(Outcome::Overloaded);
        }
        let through = copy.forgotten(call.ticket).expect("the range has forgotten it");
        let ticket = Ticket { floor: through + 1, ..call.ticket };
        let write = ForgottenWrite { sender: call.from.id, ticket, key: Bytes::copy_from_slice(key) };
        let (index, bytes) = copy.propose(&Action::Disclaim(write.into()), out);
        copy.note_worked_out(ahead::Outcome::Nothing);
        self.answers.hold(
            (index, copy.newest_stamp()),
            call,
            Err(through),
            memory::entry_weight(bytes, 0),
            env,
        );
        env.budgets.charge(call.class, bytes_work(bytes));
        Attempt::Logged
    }

    /// Evaluates a write, a `WATCH` or a read of single keys against the newest state.
    pub fn run(
        &mut self,
        copy: &mut State,
        call: &Call,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        self.run_unless(copy, (call, None), store, env, out)
    }

    /// `no_room` is its answer if it would change anything.
    fn run_unless(
        &mut self,
        copy: &mut State,
        (call, no_room): (&Call, Option<Outcome>),
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Attempt, DiskError> {
        // A heavy write cannot be divided, so it takes what it needs and its turn has room for no other.
        let work_max =
            if call.class == Class::Light { env.budgets.step_work(Class::Light) } else { usize::MAX };
        let marks_steps = env.chain.charter().has(Feature::IdsInAllTags)
            && kv::reordered::has_steps_in_one_tag(&call.command);
        let packs_locks = env.chain.charter().has(Feature::PackedLocks)
            && matches!(&call.command, Command::Across(step) if matches!(step.ask, Ask::Lock(_)));
        let clock = kv::Clock { marks_steps, packs_locks, ..clock::now(copy, env) };
        let (bounds, mut effects) = (&copy.latest().span, out.spare.take());
        let (limits, mut records) =
            ((call.class, work_max, call.is_fetched), stamps::blank(&call.command, env));
        let reply = match evaluate::on_newest(&copy.ahead, store, limits, env, |newest| {
            newest.taping(&mut records, |newest| {
                evaluate::command(&call.command, (bounds, &copy.summary), clock, newest, &mut effects)
            })
        })? {
            Ok(Reply::Locked(lock)) => return Ok(Attempt::Locked(lock)),
            Ok(reply) => reply,
            Err(blocked) => return Ok(Attempt::Blocked(blocked)),
        };
        if let Some(refusal) =
            no_room.filter(|_| !effects.is_empty()).or_else(|| needs_room(&reply, call.reply_room))
        {
            return Ok(Attempt::Answered(refusal));
        }
        // Every copy remembers the values that a lock returns, and each checkpoint stores them.
        let reply_bytes = kv::reply_bytes(&reply);
        if matches!(&reply, Reply::Across(told) if matches!(**told, Told::Granted(_)))
            && reply_bytes > FULL_DISK_GRANT_BYTES
            && are_disks_full(copy, env)
            && (env.local.memory.replies + self.answers.bytes + reply_bytes) as u64
                > room_for_transactions(store)
        {
            return Ok(Attempt::Answered(Outcome::DiskFull));
        }
        if self.is_overloaded(call, reply_bytes, store, env) {
            return Ok(Attempt::Answered(Outcome::Overloaded));
        }
        if call.sealed.is_some() {
            out.stats.writes += u64::from(!call.cancels());
            let decision = match call.stamp.filter(|_| call.is_readers) {
                Some(stamp) => Decision::ForReader(stamp.beat),
                None if marks_steps => Decision::RunAndMarkSteps,
                None if packs_locks => Decision::RunAndPackLocks,
                None => Decision::Run,
            };
            self.log_write(copy, call, (decision, reply, effects, records), env, out);
        } else {
            out.stats.reads += 1;
            let job = Job::Read(call.command.clone(), Fingerprint::of(Some(&reply), &[]), call.ticket);
            self.log_reply(copy, call, (job, reply), env, out);
        }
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
        let (clock, bounds, mut effects) = (clock::now(copy, env), copy.latest().span.clone(), Vec::new());
        let piece = call.listed.as_ref().and_then(|listed| listed.unchanged(copy.range(), &copy.ahead));
        let piece = piece.as_ref();
        let limits = (call.class, usize::MAX, call.is_fetched);
        let through = piece.and_then(|piece| kv::purge::through(&piece.span, span, &bounds));
        let within = through.as_ref().unwrap_or(&bounds);
        let run =
            |newest: &mut ahead::Newest| kv::purge::run(span, within, clock, piece, newest, &mut effects);
        let Ok(Some(reply)) = evaluate::on_newest(&copy.ahead, store, limits, env, run)? else {
            copy.ahead.await_snapshots();
            return Ok(Attempt::Blocked(Blocked::Cold));
        };
        if let Reply::Locked(lock) = reply {
            return Ok(Attempt::Locked(lock));
        }
        let deleted = kv::purge::deleted(span, &bounds, &reply);
        let of_piece = if through.is_some() { Decision::Tags } else { Decision::Piece };
        let decision = piece.map_or(Decision::Run, |piece| of_piece(piece.span.clone().into()));
        self.awaited = piece.map(|_| copy.raft.log().last().index).filter(|&index| index > copy.applied());
        out.stats.writes += 1;
        self.log_write(copy, call, (decision, reply, effects, None), env, out);
        deleted.into_iter().for_each(|span| copy.ahead.push_purge(span));
        Ok(Attempt::Logged)
    }

    /// Followers list a purge's keys once they know that all before it is committed, and should not wait to hear.
    pub fn hasten_listing(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        if self.awaited.take_if(|index| *index <= copy.applied()).is_some() {
            copy.raft.announce_commit(env, &mut out.raft);
        }
    }

    /// Appends the bytes that the router has sealed, with a claim to this result.
    #[inline]
    fn log_write(
        &mut self,
        copy: &mut State,
        call: &Call,
        (decision, reply, effects, records): (Decision, Reply, Vec<Effect>, Option<Box<Taped>>),
        env: &Env,
        out: &mut Actions,
    ) {
        let (clock_ms, once_ms, rows) = (copy.summary.clock.ms(), env.limits().once_ms, effects.len());
        // A plain `SET` has no id, and a zero takes one byte.
        let once_ms = if matches!(call.command, Command::One(Op::Set { .. })) { 0 } else { once_ms };
        let claim = payload::claim(Some(&call.command), Some(&reply), &effects);
        let SealedWrite { charter, tags, bytes } = call.sealed.as_ref().expect("it came as a write");
        let write = SealedWrite { charter: *charter, tags, bytes };
        match &call.command {
            Command::Across(step) => self.note_step(copy, step, &effects, out),
            command => self.note_keys(copy, payload::named_keys(command)),
        }
        let logged =
            Logged { meaning: kv::MEANING, clock_ms, once_ms, decision, claim, sender: call.from.id, write };
        let (index, bytes) = copy.propose_encoded(&(<Logged>::KIND, logged), out);
        let fed = Fed {
            stamp: copy.next_stamp(call.stamp),
            records: stamps::filled(records, &effects),
            may_change: call.command.changes_data(),
            marking: call.marking,
        };
        let client = (!call.is_readers).then(|| (call.ticket, reply.clone()));
        let written = Written { client, clock_ms, effects };
        copy.note_job(ahead::Outcome::Write(written, fed));
        let bytes = bytes.max(claim.bytes as usize);
        self.answers.hold(
            (index, copy.newest_stamp()),
            call,
            Ok(reply),
            memory::entry_weight(bytes, rows),
            env,
        );
        env.budgets.charge(call.class, rows * WRITE_WORK + bytes_work(bytes));
    }

    /// Appends a read or a repeat, so that the followers give their confirmations for the reply.
    fn log_reply(
        &mut self,
        copy: &mut State,
        call: &Call,
        (job, reply): (Job, Reply),
        env: &Env,
        out: &mut Actions,
    ) {
        let outcome = ahead::Outcome::of_reply(&job);
        let client = job.is_repeat().then(|| (call.ticket, reply.clone()));
        let reply_bytes = if client.is_none() { kv::reply_bytes(&reply) } else { 0 };
        let (clock, seal) = (clock::now(copy, env), Seal { sender: call.from.id, ..Seal::default() });
        let run = Run { authors: Default::default(), meaning: kv::MEANING, once_ms: 0, job, seal };
        let written = Written { client, clock_ms: clock.now_ms, effects: Vec::new() };
        let (index, bytes) = copy.propose(&Action::Run(&written, run), out);
        copy.note_job(outcome);
        self.answers.hold(
            (index, copy.newest_stamp()),
            call,
            Ok(reply),
            memory::entry_weight(bytes, 0) + reply_bytes,
            env,
        );
        env.budgets.charge(call.class, bytes_work(bytes));
    }

    /// For the entry that is about to be logged. This copy may be the altered one, so it goes by the keys that the entry
    /// names, and not by those that it has changed here. `None` stands for all.
    #[inline]
    fn note_keys<'a>(&mut self, copy: &State, keys: Option<impl Iterator<Item = &'a Bytes>>) {
        let index = copy.raft.log().last().index + 1;
        if index - copy.applied() > KEY_GROUPS as Index && self.written_at.len() == KEY_GROUPS {
            self.written_at = self.written_at.repeat(BUSY_KEY_GROUPS / KEY_GROUPS).into();
        }
        let groups = self.written_at.len();
        match keys {
            Some(keys) => keys.for_each(|key| self.written_at[group(key, groups)] = index),
            None => self.written_at.fill(index),
        }
    }

    /// The same for a step of a transaction. Whoever waits for a lock that it frees can be logged right behind it.
    fn note_step(&mut self, copy: &State, step: &TagStep, effects: &[Effect], out: &mut Actions) {
        self.note_keys(copy, Some(kv::locks::named_keys(step).into_iter()));
        let freed = effects.iter().filter(|it| it.space == Space::Locks && step.is_ending());
        out.unlocked.extend(freed.map(|it| it.key.clone()));
    }

    /// Appends a job of the range's own upkeep, with the effects that this copy got at `clock`.
    pub fn log_upkeep(
        &mut self,
        copy: &mut State,
        job: Job,
        clock: Clock,
        effects: Vec<Effect>,
        out: &mut Actions,
    ) {
        self.note_keys(copy, Some(effects.iter().map(|effect| &effect.key)));
        let (authors, seal) = Default::default();
        let cutoff = if let Job::EndIds(permit) = &job {
            Some(super::expiry::cutoff(permit, clock, copy))
        } else {
            None
        };
        let fed = match job {
            Job::OpenBy(_) | Job::OpenAt(_) => Fed {
                stamp: copy.next_stamp(Some(Default::default())),
                records: stamps::opening(&effects, &copy.latest().span),
                may_change: job.declines_snapshot(),
                marking: None,
            },
            _ => Fed::default(),
        };
        let run = Run { authors, meaning: kv::MEANING, once_ms: clock.once_ms, job, seal };
        let written = Written { client: None, clock_ms: clock.now_ms, effects };
        copy.propose(&Action::Run(&written, run), out);
        copy.note_job(cutoff.unwrap_or(ahead::Outcome::Write(written, fed)));
    }
}
