//! A leader opens the snapshots whose moments have passed, just before the next entry that could change its range.
//!
//! A driver has every node hold, waits for their replies, and then has those that replied resume. The snapshot's
//! moment is the instant between. It can be opened only with what the resume brings, and only while the range's last
//! change is one that some node named at its hold. Every copy [checks both](countersign_types::moment). So every write
//! before the opening entry was sent before the moment, and every write after it is acknowledged after the moment.
//! That is so whichever copy led at the time, and no clock takes part.
//!
//! A snapshot may thus hold a write that has not committed at its moment, and no later read may lack that write. Only the
//! leader knows of such writes, and it may lie. So from its node's hold a copy answers no read outside the log, until the
//! opening entry has passed. The reads are logged meanwhile, behind all that the snapshot holds.

use countersign_kv::snapshot::List;
use countersign_kv::{self as kv};
use countersign_raft::{Environment, Index};
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::moment::{Digest, Proof};
use countersign_types::snapshot::{MAX_OPEN, SnapshotId};
use countersign_types::wire::replica::{Cursor, Job, Meaning, Summary};
use countersign_types::{Millis, RulesVersion};

use super::ahead::{Ahead, Newest};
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
        if let Payload::Work(Work { job: Job::Open(id), .. }) = payload {
            self.note_opened(*id, index, env);
        }
    }
}

impl State {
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

/// For the entry that a copy is about to work out: puts the snapshot's id in the place of its proof.
#[inline]
pub fn name(mut payload: Payload, copy: &State) -> Payload {
    if let Payload::Work(Work { job, .. }) = &mut payload
        && let Job::OpenBy(proof) = job
        && let Some(id) = opened_by(proof, copy)
    {
        *job = Job::Open(id);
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
    pub fn is_due(&self, env: &Env) -> bool {
        self.seen != env.local.cuts.last_event()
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
        for proof in env.local.cuts.proofs_after(self.seen, copy.last_change(), env.now()) {
            let Some(id) = opened_by(&proof, copy) else { continue };
            if copy.ahead.opened.iter().any(|(opened, _)| *opened == id) || is_in_dispute(copy) {
                continue;
            }
            let (clock, bounds) = (clock::now(copy, env), &copy.latest().span);
            let quiet_ms =
                RENEWED_WITHIN_MS.0 + RENEWED_WITHIN_MS.1 * env.chain.map().range_count() as Millis;
            let open = |newest: &mut Newest| match List::load(bounds, newest)?
                .would_end_running(id, quiet_ms, clock)
            {
                true => Ok(Vec::new()),
                false => kv::snapshot::open(id, bounds, clock, newest),
            };
            match evaluate::on_newest(&copy.ahead, store, (Class::Light, usize::MAX, may_wait), env, open)? {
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
