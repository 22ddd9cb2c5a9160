//! A leader opens the snapshots whose [moments](countersign_types::attempt) have passed, just before its next entry.
//!
//! Each copy notes its own last unmarked change in the opening, and the driver proves later that some node had listed it. So
//! every write before the opening was sent before the moment, and every write after it is acknowledged after the moment. That is
//! so whichever copy led at the time, and no clock takes part.
//!
//! A snapshot may thus hold a write that has not committed at its moment, and no later read may lack that write. Only the leader
//! knows of such writes, and it may lie. So no copy on an armed node vouches for an unmarked read until the opening has passed.
//!
//! UNTIL-SIGNED: a driver has every node [hold](crate::cuts) and resume instead. A snapshot can then be opened only with what the
//! resume brings, and only while the range's last change is one that a node [named](countersign_types::moment) at its hold.

use countersign_kv::snapshot::List;
use countersign_kv::{self as kv, Clock};
use countersign_raft::{Environment, Index};
use countersign_types::attempt::{Attempt, LastChange, Marking, Opening};
use countersign_types::command::{Command, Effect};
use countersign_types::disk::{DiskError, Rows, Space, Store};
use countersign_types::moment::{Digest, Proof};
use countersign_types::snapshot::{MAX_OPEN, SnapshotId};
use countersign_types::wire::client::Outcome;
use countersign_types::wire::replica::{Cursor, Job, Meaning, Summary};
use countersign_types::{Millis, ProcessId, RangeId, RulesVersion, Span};

use super::ahead::{Ahead, Newest};
use super::call::Call;
use super::payload::{Payload, Work};
use super::state::State;
use super::writes::Writes;
use super::{evaluate, owed};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::trust::clock;
use crate::work::budget::{Blocked, Class};

/// More than honest drivers can open while a hold waits for its resume. It bounds what a liar can have a copy list.
const MOST_OPENED: usize = 1 << 10;
/// For one copy. Busy routers mark their writes by the time that it lists them, so most have one.
const LISTED_CHANGES: usize = 8;

impl Ahead {
    /// An older one stays for as long as the node has, or may yet get, the proof that would open it again.
    fn note_opened(&mut self, id: SnapshotId, index: Index, env: &Env) {
        self.opened.retain(|it| *it != (id, index));
        let mut older = self.opened.len().saturating_sub(MAX_OPEN - 1);
        self.opened.retain(|&(id, _)| {
            let is_recent = older == 0;
            older = older.saturating_sub(1);
            is_recent || env.local.cuts.under_way(env.now()).any(|it| it.is_none_or(|it| it == id))
        });
        self.opened.drain(..self.opened.len().saturating_sub(MOST_OPENED - 1));
        self.opened.push((id, index));
    }

    /// Begins again after the summary's entry. A drop leaves no other trace of the snapshots that were opened before.
    pub fn anew(&self, summary: &Summary) -> Self {
        let mut ahead = Self::after(summary);
        ahead.opened.extend(self.opened.iter().filter(|(_, index)| *index <= summary.applied.index));
        ahead
    }

    /// For an entry that has been [named](name).
    #[inline]
    pub fn note_if_opening(&mut self, payload: &Payload, index: Index, env: &Env) {
        match payload {
            Payload::Work(Work { job: Job::Open(id), .. }) => self.note_opened(*id, index, env),
            Payload::Work(Work { job: Job::OpenAt(opening), .. }) => {
                self.note_opened(opening.moment.attempt().snapshot, index, env)
            }
            _ => {}
        }
    }
}

impl State {
    /// Whether an entry through this one has opened the attempt's snapshot, or has made sure that none will.
    #[inline]
    fn has_entered(&self, attempt: Attempt, through: Index) -> bool {
        self.summary.keeping >= Some(attempt.epoch)
            || self.ahead.opened.iter().any(|&(id, index)| id == attempt.snapshot && index <= through)
    }

    /// Whether an unmarked change would now spoil an attempt.
    pub fn awaits_opening(&self, env: &Env) -> bool {
        env.local.attempts.armed().any(|(attempt, ..)| !self.has_entered(attempt, Index::MAX))
    }

    #[inline]
    fn is_in_order(&self, challenge: u64, through: impl Fn() -> Index, env: &Env) -> bool {
        let mut armed = env.local.attempts.armed();
        armed.all(|(attempt, marking, _)| self.has_entered(attempt, through()) || marking.is_in(challenge))
    }

    /// Whether a read of the present with this challenge may be answered outside the log.
    #[inline]
    pub fn may_show(&self, challenge: u64, env: &Env) -> bool {
        self.is_in_order(challenge, || owed::passed(self), env)
    }

    /// The same for any read. A late `Finish` changes a snapshot only as it is applied.
    #[inline]
    pub fn may_answer(&self, read: &Command, challenge: u64, env: &Env) -> bool {
        match read {
            Command::At(_) => self.ahead.late_at <= self.applied(),
            _ => self.may_show(challenge, env),
        }
    }

    /// For the read that is logged at `index`.
    pub fn may_confirm(&self, (read, challenge): (&Command, u64), index: Index, env: &Env) -> bool {
        matches!(read, Command::At(_)) || self.is_in_order(challenge, || index, env)
    }

    /// For an entry that lacks confirmations, as when followers were armed or restarted while it was on its way: whether no more will
    /// come, since a quorum has got its result, with every voter that is heard. Its router must then ask again.
    pub fn is_declined(&self, has_matched: impl Fn(ProcessId) -> bool, env: &Env) -> bool {
        self.latest().is_quorum(&has_matched)
            && self.latest().voters.iter().all(|it| has_matched(it.node) || !env.hears(it.node))
    }

    /// Each that may turn out to be the last, newest first. An election can drop any entry that is not applied.
    fn unmarked(&self, marking: Marking) -> impl Iterator<Item = LastChange> {
        let unapplied = self.ahead.unmarked(marking).filter_map(|index| self.raft.log().hash_at(index));
        unapplied.map(LastChange::from).chain([LastChange::without(marking, self.summary.changed)])
    }

    /// Among the entries that it has worked out.
    fn last_unmarked(&self, marking: Marking) -> LastChange {
        self.unmarked(marking).next().expect("the summary has one")
    }

    /// Whether it [owes](owed) or has applied every write that a snapshot under way can hold.
    #[inline]
    pub fn knows_snapshots(&self, env: &Env) -> bool {
        env.local.cuts.under_way(env.now()).all(|snapshot| {
            self.ahead.opened.iter().any(|&(id, index)| Some(id) == snapshot && index <= owed::passed(self))
        })
    }

    /// Among the entries that it has worked out.
    fn last_change(&self) -> Digest {
        let unapplied = Some(self.ahead.changed_at).filter(|&index| index > self.applied());
        unapplied.and_then(|index| self.raft.log().hash_at(index)).unwrap_or(self.summary.changed).into()
    }
}

/// Called for every copy as its node is armed. Followers too, since one may be elected before the snapshot is open.
/// `is_alone` says that no other snapshot is under way.
pub fn list(copy: &mut State, marking: Marking, is_alone: bool, changes: &mut Vec<(RangeId, LastChange)>) {
    if is_alone {
        copy.ahead.opened.clear();
    }
    copy.ahead.is_still |= copy.is_whole();
    let listed = copy.unmarked(marking).take(if copy.is_whole() { LISTED_CHANGES } else { 0 });
    changes.extend(listed.map(|it| (copy.range(), it)));
}

/// What a leader that has opened all that it can says to a request that would spoil an attempt, or that followers would not confirm.
#[inline]
pub fn refusal(copy: &State, call: &Call, env: &Env) -> Option<Outcome> {
    let is_unmarked = |marking: Marking| match &call.command {
        Command::At(_) => false,
        command if command.writes() => command.changes_data() && call.marking != Some(marking),
        _ => !marking.is_in(call.ticket.floor),
    };
    let mut armed = env.local.attempts.armed();
    let (attempt, _, terms) = armed.find(|it| !copy.has_entered(it.0, Index::MAX) && is_unmarked(it.1))?;
    Some(Outcome::Unmarked((attempt, terms).into()))
}

pub fn effects(
    opening: &Opening,
    range: (&Span, Clock),
    rows: &mut dyn Rows,
) -> Result<Vec<Effect>, DiskError> {
    let open = |after| kv::snapshot::open_at(opening.moment.attempt(), after, range, rows);
    opening.after.map_or(Ok(Vec::new()), open)
}

/// Called for every copy at a hold, and returns its last change. Followers too, since one may be elected before the
/// snapshot is open. But a follower names only a change that has passed, since a leader that missed the hold may answer
/// reads without any other. `is_alone` says that no other snapshot is under way.
pub fn mark(copy: &mut State, is_alone: bool) -> Option<Digest> {
    if is_alone {
        copy.ahead.opened.clear();
    }
    copy.ahead.is_still |= copy.is_whole();
    let may_name = copy.raft.leads() || copy.ahead.changed_at <= owed::passed(copy);
    (copy.is_whole() && may_name).then(|| copy.last_change())
}

/// The snapshot that a proof opens as the copy's next entry. None opens while keys are closed, since one that held part
/// of a restore could be read after the restore has ended.
fn opened_by(proof: &Proof, copy: &State) -> Option<SnapshotId> {
    (!copy.has_closed_keys()).then(|| proof.id(copy.last_change()))
}

/// Whether an opening would read a row on which the copies differ. Those without an outcome could make a snapshot that
/// holds half of its transaction.
fn is_in_dispute(copy: &State) -> bool {
    copy.summary.disputes.iter().any(|dispute| match &dispute.row {
        Cursor { space: Space::Locks, key } => kv::locks::rows::is_outcome(key),
        Cursor { space: Space::Past, key } => **key == *kv::snapshot::list_key(&copy.shape().span),
        _ => false,
    })
}

/// For the entry that a copy is about to work out: puts in what the copy itself knows of the range's last change.
#[inline]
pub fn name(mut payload: Payload, copy: &State) -> Payload {
    if let Payload::Work(Work { job, .. }) = &mut payload
        && let Job::OpenBy(proof) = job
        && let Some(id) = opened_by(proof, copy)
    {
        *job = Job::Open(id);
    } else if let Payload::Work(Work { job: Job::OpenAt(opening), .. }) = &mut payload {
        let own = |_| copy.last_unmarked(opening.moment.attempt().marking());
        opening.after = opening.after.filter(|_| !copy.has_closed_keys()).map(own);
    }
    payload
}

#[derive(Default)]
pub struct Opener {
    /// The last of the node's resumes that it has dealt with.
    seen: u64,
    pub written_ms: Millis,
}

impl Opener {
    #[inline]
    pub fn is_due(&self, copy: &State, env: &Env) -> bool {
        self.seen != env.local.cuts.last_event()
            || env.local.attempts.moments().any(|(it, _)| !copy.has_entered(it, Index::MAX))
    }

    /// Whether it should open a snapshot at the resume, since the next leader could not: followers may not have [named](mark)
    /// the last change. A large cluster has elections before its driver has asked every range.
    pub fn is_urgent(&self, env: &Env) -> bool {
        env.local.cuts.is_on_probation || env.local.cuts.paused_ms() < self.written_ms + JUST_WRITTEN_MS
    }

    /// The leader must be able to log. Unless it `may_wait` for the disk, it can be blocked.
    pub fn open(
        &mut self,
        copy: &mut State,
        writes: &mut Writes,
        may_wait: bool,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Result<Result<(), Blocked>, DiskError> {
        let quiet_ms = RENEWED_WITHIN_MS.0 + RENEWED_WITHIN_MS.1 * env.chain.map().range_count() as Millis;
        let limits = (Class::Light, usize::MAX, may_wait);
        for (attempt, moment) in env.local.attempts.moments() {
            if copy.has_entered(attempt, Index::MAX) {
                continue;
            }
            let (clock, bounds) = (clock::now(copy, env), &copy.latest().span);
            let open = |newest: &mut Newest| {
                let list = List::load(bounds, newest)?;
                let is_fit = !is_in_dispute(copy)
                    && !copy.has_closed_keys()
                    && !list.would_end_running(attempt.snapshot, quiet_ms, clock);
                env.local.attempts.note_epoch(list.epoch());
                let opening =
                    Opening { moment, after: is_fit.then(|| copy.last_unmarked(attempt.marking())) };
                Ok((opening, effects(&opening, (bounds, clock), newest)?))
            };
            match evaluate::on_newest(&copy.ahead, store, limits, env, open)? {
                Ok((opening, effects)) => {
                    writes.log_upkeep(copy, Job::OpenAt(opening.into()), clock, effects, out)
                }
                Err(blocked) => return Ok(Err(blocked)),
            }
            copy.ahead.note_opened(attempt.snapshot, copy.ahead.through.index, env);
        }
        // UNTIL-SIGNED: the rest.
        for proof in env.local.cuts.proofs_after(self.seen, copy.last_change(), env.now()) {
            let Some(id) = opened_by(&proof, copy) else { continue };
            if copy.ahead.opened.iter().any(|(opened, _)| *opened == id) || is_in_dispute(copy) {
                continue;
            }
            let (clock, bounds) = (clock::now(copy, env), &copy.latest().span);
            let open = |newest: &mut Newest| match List::load(bounds, newest)?
                .would_end_running(id, quiet_ms, clock)
            {
                true => Ok(Vec::new()),
                false => kv::snapshot::open(id, bounds, clock, newest),
            };
            match evaluate::on_newest(&copy.ahead, store, limits, env, open)? {
                Ok(effects) if effects.is_empty() => {}
                Ok(effects) => {
                    writes.log_upkeep(copy, Job::OpenBy(proof.into()), clock, effects, out);
                    copy.ahead.note_opened(id, copy.ahead.through.index, env);
                }
                Err(blocked) => return Ok(Err(blocked)),
            }
        }
        self.seen = env.local.cuts.last_event();
        Ok(Ok(()))
    }
}

/// Whether the copy takes from one holder an opening that names its snapshot, as those before format 6 do. It must be
/// recovering, and so have confirmed nothing, and its log must have nothing of this release, which begins with any write
/// that today's routers send.
#[inline]
pub fn takes_named(copy: &State, env: &Env) -> bool {
    let is_old =
        |payload: Option<Payload>| !matches!(payload, Some(Payload::Work(it)) if it.meaning > Meaning::FIRST);
    !copy.raft.has_recovered()
        && copy.is_whole()
        && copy.summary.meaning == Meaning::FIRST
        && env.chain.ledger().lineage().first().rules < RulesVersion::V5
        && copy.payloads_after(copy.applied().max(copy.raft.log().base().index)).all(is_old)
}
