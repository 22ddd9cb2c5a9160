//! A copy works out each entry that another made, and says whether it got the same result.
//!
//! It stores its own result either way. So a leader whose data is wrong changes nothing on the sound copies, and
//! gets no quorum for its answer.

use countersign_kv::{self as kv, Clock};
use countersign_raft::{Entry, Index};
use countersign_types::command::{Command, Effect, Op, Reply, Route};
use countersign_types::disk::{DiskError, Queue, Rows, Space, Store};
use countersign_types::order::Step;
use countersign_types::report::{Kind, Report};
use countersign_types::seal::Tag;
use countersign_types::sessions::Recall;
use countersign_types::wire::client::Fingerprint;
use countersign_types::wire::replica::{Action as Payload, Body, Digest, Job, Run, Written};
use countersign_types::{Hash, Span, codec};

use super::ahead::{Ahead, Newest, Outcome};
use super::purge::{self, Listed};
use super::state::{State, altered};
use super::{evaluate, past};
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::trust::seals;
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Checker {
    /// The rows of the entries through this index have been brought into the caches.
    fetched_through: Index,
    /// And their pages of remembered replies, through this row.
    fetched_page: u64,
    is_fetching: bool,
    /// The keys for the purge that it is about to work out.
    listed: Option<Box<Listed>>,
    /// It works out nothing more until this entry is applied.
    waits_for: Index,
    /// It has got the leader's result for every entry since this one, and has told the leader of `told`.
    matched_after: Index,
    told: Index,
    receipts: Vec<(Index, Tag)>,
}

/// A reply, if the job has one, and effects.
type WorkedOut = (Option<Reply>, Vec<Effect>);

/// The last entry whose rows are in the caches, and its keys if it is a purge that needs them.
pub type Fetched = (Index, Option<Box<Listed>>);

impl Checker {
    /// Evaluates the entries that are new in the log, as far as this turn has room and their rows are at hand.
    pub fn check(
        &mut self,
        copy: &mut State,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Option<Task<Fetched>>, DiskError> {
        if !copy.is_whole() || !copy.raft.log().holds(copy.ahead.through) {
            copy.ahead = Ahead::after(copy.summary.applied);
            (self.waits_for, self.listed, self.receipts) = (0, None, Vec::new());
            (self.matched_after, self.told, self.fetched_through) = (copy.applied(), copy.applied(), 0);
        }
        // Before a restart it may have dissented.
        if env.local.is_replaying {
            self.matched_after = self.matched_after.max(copy.applied());
        }
        if !copy.has_unchecked() || self.is_fetching {
            self.tell_matched(copy, copy.ahead.through.index, out);
            return Ok(None);
        }
        let is_awaited = !copy.raft.leads() && !env.local.is_replaying;
        let (mut ahead, mut fetch) = (std::mem::take(&mut copy.ahead), None);
        for (index, entry) in
            (ahead.through.index + 1..).zip(copy.raft.log().entries_after(ahead.through.index))
        {
            let mut deleted = None;
            let outcome = match out.decoded.take(index).map_or_else(|| decode(copy, index, &entry), Ok)? {
                _ if copy.applied() < self.waits_for => break,
                _ if !env.budgets.allows(Class::Check) && !env.local.is_replaying => {
                    out.need(Duty::Apply);
                    break;
                }
                Payload::Open | Payload::Unanswered(_) => Outcome::Nothing,
                // It is applied on its own, since the keys that it brings may turn out not to be here.
                Payload::Change(change) if change.step == Step::Absorb => {
                    let is_next = copy.applied() + 1 == index;
                    self.waits_for = if is_next { index } else { index - 1 };
                    if is_next { Outcome::Step } else { break }
                }
                Payload::Change(_) => Outcome::Step,
                Payload::Inspect(inspection) => Outcome::Inspect(inspection),
                Payload::Query(query) => Outcome::Query(query),
                Payload::Dispute(step) => {
                    self.waits_for = index;
                    Outcome::Dispute(step)
                }
                Payload::Doubt(since) => Outcome::Doubt(since),
                Payload::Write(written) => Outcome::Write(written),
                // The rows that it would read are newer than the entry, or this program cannot work it out.
                Payload::Run(claimed, run) if index <= copy.consistent_at || run.meaning != kv::MEANING => {
                    (self.matched_after, copy.unchecked_through) = (index, Index::MAX);
                    let reply = claimed.client.as_ref().map(|(_, reply)| reply);
                    if reply.and_then(kv::restore::changed_by).is_some() {
                        self.waits_for = index;
                    }
                    deleted = purge::deleted(&run.job, &copy.raft.members().as_of(index).span, reply);
                    outcome(&run.job, claimed)
                }
                // Its leader went by all that it had applied.
                Payload::Run(_, run)
                    if run.seal.former.is_some()
                        && copy.applied() < copy.raft.commit().index.min(index - 1) =>
                {
                    self.waits_for = copy.raft.commit().index.min(index - 1);
                    break;
                }
                Payload::Run(claimed, run) => {
                    let has_page =
                        |(ticket, _): &_| copy.summary.sessions.newest_page(*ticket) <= self.fetched_page;
                    let is_fetched =
                        index <= self.fetched_through && claimed.client.as_ref().is_none_or(has_page);
                    let limits = (Class::Check, usize::MAX, is_fetched || env.local.is_replaying);
                    let bounds = &copy.raft.members().as_of(index).span;
                    if let Some(piece) = purge::piece_of(&run.job)
                        && !self
                            .listed
                            .as_ref()
                            .is_some_and(|it| it.is_of(piece) && self.fetched_through == index)
                    {
                        self.waits_for = index - 1;
                        if copy.applied() < self.waits_for || !env.local.is_replaying {
                            fetch = (copy.applied() == self.waits_for).then_some(index);
                            break;
                        }
                        self.listed = Some(Listed::of((copy.range(), bounds), piece, store)?);
                    }
                    let listed = self.listed.take().filter(|_| purge::piece_of(&run.job).is_some());
                    let piece = listed.as_ref().and_then(|listed| listed.piece(copy.range()));
                    let work_out = |newest: &mut Newest| {
                        work_out(copy, (&claimed, &run), (bounds, piece), newest, &mut deleted)
                    };
                    let Ok((reply, effects)) = evaluate::on_newest(&ahead, store, limits, env, work_out)?
                    else {
                        fetch = Some(index);
                        break;
                    };
                    let is_matched = is_claimed(&claimed, &run.job, reply.as_ref(), &effects);
                    if !is_matched {
                        self.tell_matched(copy, ahead.through.index, out);
                        (self.matched_after, self.told) = (index, index);
                    }
                    if !is_matched && !has_lost_the_reply(copy, &claimed, &run.job) {
                        dissent(
                            copy,
                            (index, &claimed, &run.job),
                            Fingerprint::of(reply.as_ref(), &effects),
                            env,
                            out,
                        );
                    }
                    let ticket = claimed.client.map(|(ticket, _)| ticket);
                    if let Some(reply) =
                        reply.as_ref().filter(|_| is_matched && is_awaited && entry.term == copy.raft.term())
                    {
                        self.receipts
                            .extend(seals::receipt(&run, ticket, reply, env).map(|tag| (index, tag)));
                    }
                    // Only the size that the leader claimed was weighed when the entry was taken.
                    if !is_matched
                        && reply.as_ref().map_or(0, kv::reply_bytes) + codec::size(&effects)
                            > LEAST_RANGE_BYTES
                    {
                        self.waits_for = index;
                    }
                    // Later entries are judged by the keys that it closes or opens.
                    if reply.as_ref().and_then(kv::restore::changed_by).is_some() {
                        self.waits_for = index;
                    }
                    let client = ticket.zip(reply);
                    outcome(&run.job, Written { client, clock_ms: claimed.clock_ms, effects })
                }
            };
            let (rows, ticket) = match &outcome {
                Outcome::Write(it) => (it.effects.len(), it.client.as_ref().map(|(ticket, _)| *ticket)),
                _ => (0, None),
            };
            let searched = ticket.map_or(0, |ticket| ahead.search_work(ticket));
            env.budgets
                .charge(Class::Check, 1 + rows * WRITE_WORK + bytes_work(entry.payload.len()) + searched);
            ahead.push(entry.term, outcome);
            deleted.into_iter().for_each(|span| ahead.push_purge(span));
        }
        copy.ahead = ahead;
        self.tell_matched(copy, copy.ahead.through.index, out);
        self.is_fetching = fetch.is_some();
        if self.is_fetching {
            self.fetched_page = copy.summary.sessions.pages.iter().fold(0, |row, page| page.row.max(row));
        }
        Ok(fetch.map(|index| fetch_rows(copy, index)))
    }

    pub fn handle_fetched(&mut self, (through, listed): Fetched) {
        (self.fetched_through, self.listed, self.is_fetching) = (through, listed, false);
    }

    /// Whether the entry that it waited for has just been applied.
    pub fn may_go_on(&mut self, copy: &State) -> bool {
        (1..=copy.applied()).contains(&self.waits_for) && std::mem::take(&mut self.waits_for) > 0
    }

    /// The leader has sent entries again, perhaps because the last word on them was lost.
    pub fn repeat(&mut self) {
        self.told = 0;
    }

    /// It goes with the acknowledgement of the same entries.
    fn tell_matched(&mut self, copy: &State, through: Index, out: &mut Actions) {
        // Only an entry of the present term shows that the log so far is this leader's.
        if through > self.told.max(self.matched_after)
            && copy.raft.log().term_at(through) == Some(copy.raft.term())
            && !copy.raft.leads()
            && let Some(leader) = copy.raft.known_leader()
        {
            self.told = through;
            out.push(Action::Promise(
                leader,
                Body::Matched {
                    after: self.matched_after,
                    through,
                    unchecked_through: copy.unchecked_through,
                    receipts: std::mem::take(&mut self.receipts),
                },
            ));
        }
    }
}

pub fn decode(copy: &State, index: Index, entry: &Entry<&[u8]>) -> Result<Payload<Written>, DiskError> {
    let payload = entry.is_intact(index).then(|| Payload::from_payload(entry.payload).ok());
    payload.flatten().ok_or_else(|| altered(copy.range(), index))
}

/// Reads and repeats change nothing.
fn outcome(job: &Job, written: Written) -> Outcome {
    if matches!(job, Job::Read(..) | Job::Repeat) { Outcome::Nothing } else { Outcome::Write(written) }
}

fn work_out(
    copy: &State,
    (claimed, run): (&Written, &Run),
    (bounds, piece): (&Span, Option<&kv::purge::Piece>),
    newest: &mut Newest,
    deleted: &mut Option<Span>,
) -> Result<WorkedOut, DiskError> {
    let (clock, mut effects) = (Clock { now_ms: claimed.clock_ms, once_ms: run.once_ms }, Vec::new());
    let (ticket, sessions) = (claimed.client.as_ref().map(|(ticket, _)| *ticket), &copy.summary.sessions);
    // A write that may have run already must not run again, whatever the leader remembers.
    let first_reply = match ticket.zip(ticket.map(|ticket| sessions.recall(ticket, newest)).transpose()?) {
        Some((_, Recall::Forgotten(_))) => return Ok((None, effects)),
        Some((ticket, _)) if ticket.number < newest.0.floor(ticket) => return Ok((None, effects)),
        Some((_, Recall::Applied(reply))) => Some(reply),
        Some((ticket, Recall::New)) => newest.0.recall(ticket).cloned(),
        None => None,
    };
    if first_reply.is_none()
        && ticket.is_some_and(|ticket| !seals::is_rid_of(&run.seal, ticket, &copy.summary))
    {
        return Ok((None, effects));
    }
    let closed = &copy.summary.closed[..];
    let mut run_command = |command: &Command| match kv::restore::refuses(closed, command) {
        true => Ok(None),
        false => evaluate::command(command, (bounds, closed), clock, newest, &mut effects).map(Some),
    };
    let reply = match (&run.job, &claimed.effects[..]) {
        _ if first_reply.is_some() => first_reply,
        (Job::Set, [Effect { key, value: Some(value), .. }, ..]) => {
            run_command(&Command::One(Op::Set { key: key.clone(), value: value.clone() }))?
        }
        (Job::Import, rows) => run_command(&kv::backup::import_of(rows))?,
        (Job::Load(id), rows) => run_command(&kv::restore::load_of(*id, rows))?,
        (Job::Write(command) | Job::Read(command, ..), _) => run_command(command)?,
        (Job::Purge(purge), _) if closed.iter().any(|it| it.span.overlaps(&purge.span)) => None,
        (Job::Purge(purge), _) => {
            // If this copy's snapshots are not the leader's, it deletes nothing that they need, and so dissents.
            let reply =
                kv::purge::run(&purge.span, bounds, clock, piece, &mut kv::Stored(newest), &mut effects)?;
            *deleted = purge::deleted(&run.job, bounds, reply.as_ref());
            Some(reply.unwrap_or_else(|| kv::purge::unfinished(&purge.span)))
        }
        (Job::Abort(_), _) => Some(Reply::Aborted),
        (Job::Expire, ids) => {
            for Effect { space, key, .. } in ids {
                if newest.get(*space, key)?.is_some_and(|kept| kv::is_expired(*space, &kept, clock)) {
                    effects.push(Effect { space: *space, key: key.clone(), value: None });
                }
            }
            None
        }
        (Job::Open(id), _) => {
            effects = kv::snapshot::open(*id, bounds, clock, &mut kv::Stored(newest))?;
            None
        }
        (Job::Sweep, found) => {
            effects = past::confirm(found, bounds, clock, newest)?;
            None
        }
        (Job::Set | Job::Repeat, _) => None,
    };
    Ok((reply, effects))
}

fn is_claimed(claimed: &Written, job: &Job, reply: Option<&Reply>, effects: &[Effect]) -> bool {
    match job {
        Job::Read(_, fingerprint, _) => *fingerprint == Fingerprint::of(reply, effects),
        _ => claimed.client.as_ref().map(|(_, reply)| reply) == reply && claimed.effects == effects,
    }
}

/// A copy that has applied more than its leader had may have dropped the session, and cannot judge a repeat.
fn has_lost_the_reply(copy: &State, claimed: &Written, job: &Job) -> bool {
    let is_forgotten = |(ticket, _): &(_, _)| copy.summary.sessions.forgotten(*ticket).is_some();
    *job == Job::Repeat && claimed.client.as_ref().is_some_and(is_forgotten)
}

/// What stands for the leader's result when copies differ.
pub fn claimed_hash(claimed: &Written, job: &Job) -> Hash {
    match job {
        Job::Read(_, fingerprint, _) => hash(*fingerprint),
        _ => hash(Fingerprint::of(claimed.client.as_ref().map(|(_, reply)| reply), &claimed.effects)),
    }
}

pub fn hash(fingerprint: Fingerprint) -> Hash {
    Hash::of("result", &fingerprint)
}

/// Names what a job is about, for operators.
pub fn subject(claimed: &Written, job: &Job) -> String {
    match (job, claimed.effects.first()) {
        (Job::Write(command) | Job::Read(command, ..), _) => command_subject(command),
        (Job::Purge(purge), _) => kv::describe_row(Space::Data, &purge.span.start),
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

fn dissent(
    copy: &State,
    (index, claimed, job): (Index, &Written, &Job),
    own: Fingerprint,
    env: &Env,
    out: &mut Actions,
) {
    // It has said so before it restarted.
    if env.local.is_replaying {
        return;
    }
    out.report(difference(copy, &subject(claimed, job)));
    // An entry of an earlier term may not be in this leader's log.
    if let Some(leader) =
        copy.raft.known_leader().filter(|_| copy.raft.log().term_at(index) == Some(copy.raft.term()))
    {
        out.send(
            leader,
            Body::Digest(Box::new(Digest {
                index,
                hash: hash(own),
                is_checked: index > copy.unchecked_through,
                rows: None,
                receipt: None,
            })),
        );
    }
}

/// Brings the rows of the entry at `index`, and of some that follow it, into the caches.
fn fetch_rows(copy: &State, index: Index) -> Task<Fetched> {
    let (range, is_next) = (copy.range(), copy.applied() + 1 == index);
    let (entries, bounds) =
        (copy.raft.log().copy_after(index - 1, FETCHED_LOG_BYTES), copy.shape().span.clone());
    let pages = copy.summary.sessions.pages.clone();
    Task::new(Queue::Lookup, move |rows| {
        let mut through = index - 1;
        for entry in entries.iter().take(FETCHED_ENTRIES) {
            let payload = Payload::<Written>::from_payload(&entry.payload);
            if let Ok(Payload::Run(Written { client: Some((ticket, _)), .. }, _)) = &payload {
                pages
                    .iter()
                    .filter(|page| page.may_hold(*ticket))
                    .try_for_each(|page| page.read(rows).map(drop))?;
            }
            match payload {
                Ok(Payload::Run(_, Run { job: Job::Write(command) | Job::Read(command, ..), .. })) => {
                    evaluate::rehearse(&command, &bounds, rows)?
                }
                Ok(Payload::Run(_, Run { job: Job::Purge(purge), .. })) => {
                    evaluate::rehearse(&Command::Purge { span: purge.span.clone() }, &bounds, rows)?;
                    match purge.piece {
                        Some(piece) if is_next && through + 1 == index => {
                            return Ok((index, Some(Listed::of((range, &bounds), &piece, rows)?)));
                        }
                        Some(_) => break,
                        None => {}
                    }
                }
                Ok(Payload::Run(claimed, run)) if run.job != Job::Set => {
                    rows.get(Space::Past, &kv::snapshot::list_key(&bounds))?;
                    claimed.effects.iter().try_for_each(|row| rows.get(row.space, &row.key).map(drop))?
                }
                _ => {}
            }
            through += 1;
        }
        Ok((through, None))
    })
}
