//! A copy works out each entry that another made, and says whether it got the same result.
//!
//! It stores its own result either way. So a leader whose data is wrong changes nothing on the sound copies, and
//! gets no quorum for its answer.

use countersign_kv as kv;
use countersign_raft::{Entry, Environment, Index, Position};
use countersign_types::command::{Command, Effect, Reply, Route};
use countersign_types::disk::{DiskError, Queue, Space, Store};
use countersign_types::feed::Stamp;
use countersign_types::order::{Seat, Step};
use countersign_types::report::{Kind, Report};
use countersign_types::seal::Tag;
use countersign_types::sessions::Recall;
use countersign_types::wire::image::ImageNote;
use countersign_types::wire::replica::{
    Action as Entered, Body, Job, Matched, Summary, Written, confirmed_index, spell_confirmation,
};
use countersign_types::{Hash, Millis, ProcessId, Span};
use serde::Serialize;
use smallvec::SmallVec;

use super::ahead::{Ahead, Newest, Outcome};
use super::payload::{Payload, Work};
use super::purge::{self, Listed};
use super::stamps::{self, Fed};
use super::state::{State, altered};
use super::{evaluate, expiry, opening, past};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::memory;
use crate::trust::{clock, seals};
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};
use crate::work::scheduler::Duty;

type Confirmations = SmallVec<[[u8; 16]; 2]>;

#[derive(Default)]
pub struct Checker {
    /// The rows of the entries through this one have been brought into the caches.
    fetched_through: Position,
    /// And their pages of remembered replies, through this row.
    fetched_page: u64,
    is_fetching: bool,
    /// That is for entries which the log has dropped since. Others may have the same positions.
    is_fetch_void: bool,
    /// The log's count of cuts when it last worked out entries.
    cuts: u32,
    /// The keys for the purge that it is about to work out.
    listed: Option<Box<Listed>>,
    /// It works out nothing more until this entry is applied.
    waits_for: Index,
    /// It has got the leader's result for every entry since this one, and has told the leader of `told`.
    matched_after: Index,
    told: Index,
    confirmations: Confirmations,
    /// The writes among those, each with its router and its stamp, once the change feed has begun.
    unstamped: Vec<(Index, ProcessId, Stamp)>,
    /// A leader that lies can make it dissent at will, so it drops its cached rows for that no sooner than this.
    forgets_at: Millis,
    /// It has dissented in a replay, when it knew of no leader to tell.
    has_untold_dissent: bool,
}

/// The last entry whose rows are in the caches, and its keys if it is a purge that needs them.
pub type Fetched = (Position, Option<Box<Listed>>);

impl Checker {
    /// Evaluates the entries that are new in the log, as far as this turn has room and their rows are at hand.
    pub fn check(
        &mut self,
        copy: &mut State,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Option<Task<Fetched>>, DiskError> {
        if !copy.is_whole() || self.has_missed_a_cut(copy) || !copy.raft.log().holds(copy.ahead.through) {
            self.cuts = copy.raft.log().cuts();
            (self.fetched_through, self.is_fetch_void) = (Position::default(), self.is_fetching);
            copy.ahead =
                if copy.is_whole() { copy.ahead.anew(&copy.summary) } else { Ahead::after(&copy.summary) };
            (self.waits_for, self.listed, self.confirmations) = (0, None, SmallVec::new());
            self.unstamped.clear();
            // Decoded entries are numbered back from the end of the log, which the cut may have moved.
            out.decoded.clear();
            (self.matched_after, self.told) = (copy.applied(), copy.applied());
        }
        // Before a restart it may have dissented.
        if env.local.is_replaying {
            self.matched_after = self.matched_after.max(copy.applied());
        }
        if !copy.has_unchecked() || self.is_fetching {
            return Ok(None);
        }
        let is_awaited = !copy.raft.leads() && !env.local.is_replaying;
        let (after, mut fetch) = (copy.ahead.through.index, None);
        for (index, entry) in (after + 1..).zip(copy.raft.log().entries_after(after)) {
            // That entry may be one that the copy logged itself, while it led.
            if copy.applied() < copy.ahead.barrier {
                self.waits_for = self.waits_for.max(copy.ahead.barrier);
            }
            if copy.applied() < self.waits_for {
                break;
            }
            if !env.budgets.allows(Class::Check) && !env.local.is_replaying {
                out.need(Duty::Apply);
                break;
            }
            let mut deleted = None;
            let payload = out.decoded.take(index).map_or_else(|| decode(copy, index, &entry), Ok)?;
            let (mut payload, mut meaning) = (opening::name(payload, copy), kv::FIRST_MEANING);
            if let Payload::Work(work) = &mut payload {
                meaning = copy.ahead.meaning_for(work.meaning);
                work.meaning = meaning;
            }
            copy.ahead.note_if_opening(&payload, index, env);
            let outcome = match payload {
                Payload::Other(action) => match *action {
                    // It is applied on its own, since the keys that it brings may turn out not to be here.
                    Entered::Change(change) if change.step == Step::Absorb => {
                        let is_next = copy.applied() + 1 == index;
                        self.waits_for = if is_next { index } else { index - 1 };
                        if is_next { Outcome::Step } else { break }
                    }
                    Entered::Change(_) => Outcome::Step,
                    Entered::Inspect(inspection) => Outcome::Inspect(inspection),
                    Entered::Query(query) => Outcome::Query(query),
                    Entered::Dispute(step) => Outcome::Dispute(step),
                    ref action @ (Entered::Tick(ref tick) | Entered::Leap(ref tick)) => {
                        Outcome::Tick { elapsed: tick.elapsed, is_leap: matches!(action, Entered::Leap(_)) }
                    }
                    // An earlier entry may make the range forget the write, and its leader may have applied that first.
                    Entered::Disclaim(write)
                        if copy.applied() + 1 < index && !seals::has_forgotten(copy, write.ticket) =>
                    {
                        self.waits_for = copy.applied() + 1;
                        break;
                    }
                    Entered::Disclaim(write) => {
                        let is_asked = is_awaited && entry.term == copy.raft.term();
                        let tag = is_asked.then(|| seals::disclaimer(copy, &write, env)).flatten();
                        self.confirmations.extend(tag.map(|tag| spell_confirmation(index, tag)));
                        Outcome::Nothing
                    }
                    Entered::Doubt(since) => Outcome::Doubt(since),
                    Entered::Write(written) => Outcome::Write(written, Fed::default()),
                    _ => Outcome::Nothing,
                },
                Payload::Work(_) if meaning > kv::MEANING => return Err(too_new(copy, index)),
                // Only an earlier release took such a write, and its range has since dropped the session.
                Payload::Work(work) if meaning > kv::FIRST_MEANING && work.is_unowned() => {
                    self.matched_after = index;
                    Outcome::Nothing
                }
                // The rows that it would read are newer than the entry.
                Payload::Work(work) if index <= copy.consistent_at => {
                    (self.matched_after, copy.is_unchecked) = (index, true);
                    let (may_change, stated) = (work.may_change(), work.stated.map(|it| it.0));
                    let reply = stated.as_ref().and_then(|it| it.client.as_ref()).map(|(_, reply)| reply);
                    deleted = purge::deleted(&work.job, &copy.raft.members().as_of(index).span, reply);
                    let nothing = || Written { client: None, clock_ms: 0, effects: Vec::new() };
                    let fed = Fed {
                        stamp: meaning.limit(copy.next_stamp(work.stamp)),
                        records: None,
                        may_change,
                        marking: work.marking,
                    };
                    let written = stated.or(work.stamp.map(|_| nothing()));
                    written.map_or(Outcome::Nothing, |written| outcome(&work.job, written, fed))
                }
                Payload::Work(ref work) if let Job::EndIds(permit) = &work.job => {
                    expiry::cutoff(permit, work.clock, copy)
                }
                // Its leader went by all that it had applied, which may be more than this copy knows to be committed.
                Payload::Work(Work { former, ticket: Some(ticket), .. })
                    if copy.applied() + 1 < index
                        && (copy.ahead.may_shed(&copy.summary.sessions)
                            || !seals::is_rid_of(former, ticket, (&copy.summary, meaning))) =>
                {
                    self.waits_for = copy.applied() + 1;
                    break;
                }
                Payload::Work(ref work) => {
                    let has_page = |ticket| copy.summary.sessions.newest_page(ticket) <= self.fetched_page;
                    let is_fetched = index <= self.fetched_through.index
                        && copy.raft.log().holds(self.fetched_through)
                        && work.ticket.is_none_or(has_page);
                    let limits = (Class::Check, usize::MAX, is_fetched || env.local.is_replaying);
                    let bounds = &copy.raft.members().as_of(index).span;
                    if let Some(piece) = purge::piece_of(&work.job)
                        && !self.listed.as_ref().is_some_and(|it| {
                            it.is_of(piece) && self.fetched_through == Position { term: entry.term, index }
                        })
                    {
                        self.waits_for = index - 1;
                        if copy.applied() < self.waits_for || !env.local.is_replaying {
                            fetch = (copy.applied() == self.waits_for).then_some(index);
                            break;
                        }
                        self.listed = Some(Listed::of((copy.range(), bounds), piece, store)?);
                    }
                    let listed = self.listed.take().filter(|_| purge::piece_of(&work.job).is_some());
                    let piece = listed.as_ref().and_then(|listed| listed.piece(copy.range()));
                    let mut effects = out.spare.take();
                    let mut records = work
                        .job
                        .command()
                        .filter(|it| stamps::had_record(it, work.meaning))
                        .and_then(|it| stamps::blank(it, env));
                    let work_out = |newest: &mut Newest| {
                        newest.taping(&mut records, |newest| {
                            work_out(&copy.summary, work, (bounds, piece), newest, &mut effects, &mut deleted)
                        })
                    };
                    let Ok(reply) = evaluate::on_newest(&copy.ahead, store, limits, env, work_out)? else {
                        fetch = Some(index);
                        break;
                    };
                    let records = match work.job {
                        Job::Open(_) | Job::OpenAt(_) => stamps::opening(&effects, bounds),
                        _ => stamps::filled(records, &effects),
                    };
                    let fed = Fed {
                        stamp: meaning.limit(copy.next_stamp(work.stamp)),
                        records,
                        may_change: work.may_change(),
                        marking: work.marking,
                    };
                    let own = work.claim_of(reply.as_ref(), &effects);
                    if own != work.claim {
                        self.matched_after = index;
                        self.dissent(copy, work, env, out);
                        if env.now() >= self.forgets_at {
                            self.forgets_at = env.now() + ROUND_RETRY.most_ms;
                            out.push(Action::ForgetCached);
                        }
                        // Only the size that the leader claimed was weighed when the entry was taken.
                        if memory::entry_weight(own.bytes as usize, effects.len()) > LEAST_RANGE_BYTES {
                            self.waits_for = index;
                        }
                    } else if let Some(reply) =
                        reply.as_ref().filter(|_| is_awaited && entry.term == copy.raft.term())
                    {
                        let tag = seals::confirmation(work, reply, env).filter(|_| match &work.job {
                            Job::Read(read, _, ticket) => copy.may_confirm((read, ticket.floor), index, env),
                            _ => true,
                        });
                        self.confirmations.extend(tag.map(|tag| spell_confirmation(index, tag)));
                        if (work.ticket.is_some() || work.readers_ticket.is_some())
                            && env.local.beats.pulse.is_some()
                        {
                            self.unstamped.push((index, work.sender, fed.stamp.max(copy.newest_stamp())));
                        }
                    }
                    outcome(
                        &work.job,
                        Written { client: work.ticket.zip(reply), clock_ms: work.clock.now_ms, effects },
                        fed,
                    )
                }
            };
            let (rows, ticket) = match &outcome {
                Outcome::Write(it, _) => (it.effects.len(), it.client.as_ref().map(|(ticket, _)| *ticket)),
                _ => (0, None),
            };
            let searched = ticket.map_or(0, |ticket| copy.ahead.search_work(ticket));
            env.budgets
                .charge(Class::Check, 1 + rows * WRITE_WORK + bytes_work(entry.payload.len()) + searched);
            copy.ahead.push(entry.term, outcome);
            copy.ahead.push_meaning(meaning);
            deleted.into_iter().for_each(|span| copy.ahead.push_purge(span));
        }
        self.is_fetching = fetch.is_some();
        if self.is_fetching {
            self.fetched_page = copy.summary.sessions.pages.iter().fold(0, |row, page| page.row.max(row));
        }
        Ok(fetch.map(|index| fetch_rows(copy, index)))
    }

    /// A replay reports it too. The copy may have matched its leader before the restart, and so have had the result
    /// acknowledged.
    #[cold]
    fn dissent(&mut self, copy: &State, work: &Work, env: &Env, out: &mut Actions) {
        // A copy that has applied more than its leader had may have dropped the session, and cannot judge a repeat.
        let is_forgotten = |ticket| copy.summary.sessions.forgotten(ticket).is_some();
        if work.job.is_repeat() && work.ticket.is_some_and(is_forgotten) {
            return;
        }
        let when = if env.local.is_replaying { ", as the replay of this node's log shows" } else { "" };
        differ(copy, &(subject(work) + when), out);
        self.has_untold_dissent |= env.local.is_replaying;
    }

    /// Whether the copy should compare itself with the others, unasked.
    #[inline]
    pub fn take_untold_dissent(&mut self) -> bool {
        std::mem::take(&mut self.has_untold_dissent)
    }

    /// Whether what it has worked out may be of entries that the log has dropped since.
    #[inline]
    pub fn has_missed_a_cut(&self, copy: &State) -> bool {
        self.cuts != copy.raft.log().cuts()
    }

    pub fn handle_fetched(&mut self, (through, listed): Fetched) {
        self.is_fetching = false;
        if !std::mem::take(&mut self.is_fetch_void) {
            (self.fetched_through, self.listed) = (through, listed);
        }
    }

    /// Whether the entry that it waited for has just been applied.
    pub fn may_go_on(&mut self, copy: &State) -> bool {
        (1..=copy.applied()).contains(&self.waits_for) && std::mem::take(&mut self.waits_for) > 0
    }

    /// The leader has sent nothing new, perhaps because the last word on them was lost.
    pub fn repeat(&mut self) {
        self.told = 0;
    }

    /// What it has yet to tell its leader of the entries that it has both worked out and passed.
    #[inline]
    pub fn news(&mut self, copy: &State, env: &Env) -> Option<(Seat, Matched<Confirmations>)> {
        if copy.raft.leads() || copy.ahead.through.index <= self.told {
            return None;
        }
        // Only an entry of the present term shows that the log so far is this leader's.
        let through = copy.ahead.through.index.min(copy.raft.passed());
        let is_news = through > self.told
            && copy.raft.log().term_at(through) == Some(copy.raft.term())
            && copy.raft.may_answer();
        let leader = copy.raft.known_leader().filter(|_| is_news)?;
        let passed = self.confirmations.partition_point(|it| confirmed_index(it) <= through);
        if !self.unstamped.is_empty() {
            self.stamp_confirmations(through, env);
        }
        let confirmations = match passed == self.confirmations.len() {
            true => std::mem::take(&mut self.confirmations),
            false => self.confirmations.drain(..passed).collect(),
        };
        self.told = through;
        let after = self.matched_after.min(through);
        (after < through || passed > 0)
            .then_some((leader, Matched { after, through, appended: None, confirmations }))
    }

    /// It does this only as they leave. A beat that the node has closed meanwhile may have been cut without them.
    fn stamp_confirmations(&mut self, through: Index, env: &Env) {
        let (count, open) = (self.unstamped.partition_point(|it| it.0 <= through), env.local.beats.open());
        for (index, router, stamp) in self.unstamped.drain(..count) {
            let at = self.confirmations.binary_search_by_key(&index, confirmed_index);
            let Some((at, key)) = at.ok().zip(env.key_with(router)) else { continue };
            let plain = Tag(self.confirmations[at].as_chunks().0[1]);
            self.confirmations[at] =
                spell_confirmation(index, key.stamped(plain, stamp.max(Stamp::start_of(open))));
        }
        self.unstamped.shrink_to(super::ahead::KEPT_PLACES.max(2 * count));
    }
}

pub fn decode(copy: &State, index: Index, entry: &Entry<&[u8]>) -> Result<Payload, DiskError> {
    let payload = entry.is_intact(index).then(|| Payload::of(entry.payload));
    payload.flatten().ok_or_else(|| altered(copy.range(), index))
}

/// Only a later release can have put such an entry in this node's log. Passing over it could lose an acknowledged write.
#[cold]
fn too_new(copy: &State, index: Index) -> DiskError {
    DiskError::Failed(format!(
        "entry {index} of range {} is of a later release, so run that one",
        copy.range()
    ))
}

fn outcome(job: &Job, written: Written, fed: Fed) -> Outcome {
    if matches!(job, Job::Read(..)) || job.is_repeat() {
        Outcome::of_reply(job)
    } else {
        Outcome::Write(written, fed)
    }
}

/// Returns its reply, if it has one.
#[inline]
pub fn work_out(
    summary: &Summary,
    work @ &Work { ticket, .. }: &Work,
    (bounds, piece): (&Span, Option<&kv::purge::Piece>),
    newest: &mut Newest,
    effects: &mut Vec<Effect>,
    deleted: &mut Option<Span>,
) -> Result<Option<Reply>, DiskError> {
    // A write that may have run already must not run again, whatever the leader remembers.
    if let Some(ticket) = ticket {
        match summary.sessions_for(work.meaning).recall(ticket, newest)? {
            Recall::Forgotten(_) => return Ok(None),
            _ if ticket.number < newest.0.floor(ticket) => return Ok(None),
            Recall::Applied(reply) => return Ok(Some(reply)),
            Recall::New if let Some(reply) = newest.0.recall(ticket) => return Ok(Some(reply.clone())),
            Recall::New if !seals::is_rid_of(work.former, ticket, (summary, work.meaning)) => {
                return Ok(None);
            }
            Recall::New => {}
        }
    }
    // A split that is not yet applied may give closed keys away, and they are then opened in another range's log.
    let closed = &kv::restore::within(bounds, &summary.closed);
    let clock = clock::of_entry(summary, work.clock);
    let reply = match &work.job {
        Job::Write(command) | Job::Read(command, ..) if kv::restore::refuses(closed, command) => None,
        Job::Write(command) | Job::Read(command, ..) => {
            Some(evaluate::command(command, (bounds, summary), clock, newest, effects)?)
        }
        Job::Purge(purge) if closed.iter().any(|it| it.span.overlaps(&purge.span)) => None,
        Job::Purge(purge) => {
            // If this copy's snapshots are not the leader's, it deletes nothing that they need, and so dissents.
            let chosen = purge.piece.as_ref().filter(|_| purge.deletes_piece);
            let through = chosen.and_then(|chosen| kv::purge::through(chosen, &purge.span, bounds));
            let reply = kv::purge::run(
                &purge.span,
                through.as_ref().unwrap_or(bounds),
                clock,
                piece,
                newest,
                effects,
            )?;
            *deleted = purge::deleted(&work.job, bounds, reply.as_ref());
            Some(reply.unwrap_or_else(|| kv::purge::unfinished(&purge.span)))
        }
        Job::Abort(_) => Some(Reply::Aborted),
        Job::Expire => {
            let clock = if summary.clock.is_agreed() { clock::for_ids(clock) } else { clock };
            *effects = expiry::confirm(work.rows(), (closed, work.meaning), clock, newest)?;
            None
        }
        Job::ExpireBy(permit) => {
            *effects = expiry::confirm(
                work.rows(),
                (closed, work.meaning),
                clock.ending(permit.outlived.before_ms),
                newest,
            )?;
            None
        }
        Job::Open(id) => {
            *effects = kv::snapshot::open(*id, bounds, clock, newest)?;
            None
        }
        Job::OpenAt(opening) => {
            *effects = opening::effects(opening, (bounds, clock), newest)?;
            None
        }
        Job::Sweep => {
            *effects = past::confirm(work.rows(), bounds, clock, newest)?;
            None
        }
        Job::Set | Job::Import | Job::Repeat | Job::RepeatAt(_) | Job::OpenBy(_) | Job::EndIds(_) => None,
    };
    // Its leader should have had it wait. It has no effect here, and gets no confirmation.
    Ok(if matches!(reply, Some(Reply::Locked(_))) { None } else { reply })
}

/// What stands for a logged read's reply.
pub fn hash(result: impl Serialize) -> Hash {
    Hash::of("result", &result)
}

/// Names what a job is about, for operators.
fn subject(work: &Work) -> String {
    match (&work.job, work.rows().first()) {
        (job, _) if let Some(command) = job.command() => command_subject(command),
        (Job::Purge(purge), _) => kv::describe_row(Space::Data, &purge.span.start),
        (Job::RepeatAt(key), _) => kv::describe_row(Space::Data, key),
        (_, Some(effect)) => kv::describe_row(effect.space, &effect.key),
        (_, None) => "a repeated write".into(),
    }
}

pub fn command_subject(command: &Command) -> String {
    let (Route::At(key) | Route::Below(Some(key))) = command.route() else { return "the last keys".into() };
    kv::describe_row(Space::Data, key)
}

pub fn difference(copy: &State, subject: &str) -> Report {
    copy.report(Kind::AnswersDiffer, None, format!("its copies answer differently for {subject}"))
}

/// Reports that at once. The leader then compares the copies, to find the one at fault.
pub fn differ(copy: &State, subject: &str, out: &mut Actions) {
    out.report(difference(copy, subject));
    copy.raft.known_leader().into_iter().for_each(|leader| out.send(leader, Body::Image(ImageNote::Differ)));
}

/// Brings the rows of the entry at `index`, and of some that follow it, into the caches.
fn fetch_rows(copy: &State, index: Index) -> Task<Fetched> {
    let (range, is_next) = (copy.range(), copy.applied() + 1 == index);
    let entries = copy.raft.log().slice(index - 1, Index::MAX, FETCHED_LOG_BYTES, 0).0.entries;
    let bounds = copy.shape().span.clone();
    let pages = copy.summary.sessions.pages.clone();
    Task::new(Queue::Lookup, move |rows| {
        let mut through = Position { term: 0, index: index - 1 };
        for entry in entries.iter().take(FETCHED_ENTRIES) {
            if let Some(Payload::Work(work)) = Payload::of(&entry.payload) {
                let mut pages = pages.iter().filter(|page| work.ticket.is_some_and(|it| page.may_hold(it)));
                pages.try_for_each(|page| page.read(rows).map(drop))?;
                match &work.job {
                    Job::Write(command) | Job::Read(command, ..) => {
                        evaluate::rehearse(command, &bounds, rows)?
                    }
                    Job::Purge(purge) => {
                        evaluate::rehearse(&Command::Purge { span: purge.span.clone() }, &bounds, rows)?;
                        match &purge.piece {
                            Some(piece) if is_next && through.index + 1 == index => {
                                return Ok((
                                    Position { term: entry.term, index },
                                    Some(Listed::of((range, &bounds), piece, rows)?),
                                ));
                            }
                            Some(_) => break,
                            None => {}
                        }
                    }
                    _ => {
                        rows.get(Space::Past, &kv::snapshot::list_key(&bounds))?;
                        work.rows().iter().try_for_each(|row| rows.get(row.space, &row.key).map(drop))?
                    }
                }
            }
            through = Position { term: entry.term, index: through.index + 1 };
        }
        Ok((through, None))
    })
}
