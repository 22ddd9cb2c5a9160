//! The leader deletes the `ONCE` ids that have been kept for long enough, and dates those that a restore has brought.
//!
//! Ids lie in the order of their keys, so it makes passes over all of them. A pass outruns the writers:
//! only the reading of ids that are older than the pass and still live is paced.
//!
//! When a pass meets an expired id, one entry ends all that are as old. Only in a range with keys that a restore has
//! closed does it list them, since the ids of those keys must stay. After such an entry the rest of the pass could find
//! only undated ids, so most passes end there.

use countersign_kv::once::{self, Kept};
use countersign_kv::snapshot::List;
use countersign_kv::{self as kv, Clock};
use countersign_raft::{Environment, Index};
use countersign_types::clock::{Outlived, Permit};
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Queue, Rows, Space};
use countersign_types::order::Seat;
use countersign_types::restore::Closed;
use countersign_types::wire::replica::{Body, Cursor, Meaning};
use countersign_types::{Bytes, Millis, Signature};

use super::ahead::Outcome;
use super::state::State;
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::storage::walk::{self, Size};
use crate::trust::lives::{self, Lives};
use crate::trust::{clock, signers};
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK};
use crate::work::scheduler::Duty;

/// What a copy's own rows and clock allow of the changes that a leader's pass has found.
pub fn confirm(
    found: &[Effect],
    (closed, meaning): (&[Closed], Meaning),
    clock: Clock,
    rows: &mut dyn Rows,
) -> Result<Vec<Effect>, DiskError> {
    // Earlier releases treated a standby's ids as those of open keys.
    let counts = |it: &&Closed| meaning > Meaning::FIRST || it.stage.followed().is_none();
    let (closed, mut effects) = (&Vec::from_iter(closed.iter().filter(counts).cloned()), Vec::new());
    for Effect { key, .. } in found.iter().filter(|it| it.space == Space::Once) {
        let stored = rows.get(Space::Once, key)?;
        effects.extend(stored.and_then(|stored| once::upkeep(key, &stored, closed, clock)));
    }
    Ok(effects)
}

/// What an entry that ends ids comes to, as the copy's next. Its leader may end fewer than the permit covers, but no more.
pub fn cutoff(permit: &Permit, stated: Clock, copy: &State) -> Outcome {
    let before_ms = stated.now_ms.saturating_sub(stated.once_ms).min(permit.outlived.before_ms);
    if copy.has_closed_keys() { Outcome::Nothing } else { Outcome::EndIds(before_ms) }
}

/// What a leader is to log.
pub enum Due {
    /// These changes, once it has [confirmed](confirm) them.
    Listed(Vec<Effect>),
    AllBefore(Millis),
}

/// All times are on the range's clock.
#[derive(Default)]
pub struct Expiry {
    pass_began_ms: Option<Millis>,
    /// How many more passes may end at a cut-off. A leader's first may not, or frequent elections would leave ids undated.
    short_passes: u8,
    /// Where the pass goes on, if one is under way.
    next: Option<Cursor>,
    /// The last entry that changed ids. A piece is read after that entry is applied,
    /// and is void if there has been another since: an id that it found expired may be in use again.
    changed_at: Index,
    /// What it has asked its followers to sign for this pass, and when by the node's clock.
    asked: Option<(Outlived, Millis)>,
    permit: Option<Permit>,
}

/// What one piece holds.
pub struct Expired {
    ids: Vec<Effect>,
    /// It has met an id from before this time, and unless the pass ends, is read again once all those have been deleted.
    cutoff_ms: Option<Millis>,
    next: Option<Cursor>,
    changed_at: Index,
    /// The bytes that were neither due nor new.
    paced_bytes: usize,
}

impl Expired {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty() && self.cutoff_ms.is_none()
    }
}

impl Expiry {
    pub fn begin_if_due(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let Clock { now_ms, once_ms, .. } = clock::now(copy, env);
        let spacing_ms = (once_ms / EXPIRY_PASSES_PER_LIFE).max(LEAST_EXPIRY_SPACING_MS);
        let has_rested = now_ms.saturating_sub(self.pass_began_ms.unwrap_or(0)) >= spacing_ms;
        if self.next.is_none() && has_rested {
            self.pass_began_ms = Some(now_ms);
            self.next = Some(Cursor { space: Space::Once, key: Bytes::new() });
            (self.asked, self.permit) = (None, None);
        }
        if self.next.is_some() && self.permit_for(copy, env).is_none() && copy.may_log_upkeep(env) {
            self.ask(copy, env, out);
        }
        out.need(Duty::CheckExpiry);
    }

    /// An amendment may have replaced the keys that signed it.
    fn permit_for(&self, copy: &State, env: &Env) -> Option<Permit> {
        self.permit.filter(|it| {
            (it.outlived.version, it.charter) == (copy.shape().version, env.chain.charter().number)
        })
    }

    /// It asks for no more when it asks again, so a follower that is always a tick behind signs in the end.
    fn ask(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let mut outlived = lives::outlived(copy, env);
        if let Some((asked, at)) = self.asked.filter(|(asked, _)| asked.version == outlived.version) {
            if env.now() - at < ASK_PERMIT_MS {
                return;
            }
            outlived.before_ms = outlived.before_ms.min(asked.before_ms);
        }
        self.asked = Some((outlived, env.now()));
        signers::ask(copy.shape(), &Body::AskOutlived(outlived.into()), env, out);
    }

    /// Takes a follower's signature, with which the pass can go on.
    pub fn permit(
        &mut self,
        copy: &State,
        from: Seat,
        (outlived, signature): (Outlived, Signature),
        env: &Env,
        out: &mut Actions,
    ) {
        if self.permit_for(copy, env).is_none() && self.asked.is_some_and(|(asked, _)| asked == outlived) {
            self.permit = lives::countersign(copy, outlived, (from.node, signature), env);
            out.need(Duty::Expire);
        }
    }

    /// Starts to look through the next piece, if it can.
    pub fn read(&self, copy: &State, env: &Env, out: &mut Actions) -> Option<Task<Expired>> {
        let (began_ms, from, changed_at) = (self.pass_began_ms?, self.next.clone()?, self.changed_at);
        let permit = self.permit_for(copy, env);
        let Some(permit) = permit.filter(|_| copy.may_log_upkeep(env) && copy.applied() >= changed_at) else {
            out.push(Action::Refund(Duty::Expire, WALK_BYTES as u64));
            permit.into_iter().for_each(|_| out.need(Duty::Expire));
            return None;
        };
        let (bounds, ids_max) = (copy.shape().span.clone(), env.budgets.step_rows());
        let (closed, present, lives) =
            (copy.summary.closed.clone(), clock::now(copy, env), Lives::of(copy, env));
        // A standby's ids age only as far as it has the feed. No client can repeat a write between the first cluster's loss
        // and the promotion.
        let followed_ms = copy.followed_ms();
        let lag_ms = followed_ms.map_or(0, |ms| env.clock.unix_ms.saturating_sub(ms));
        Some(Task::new(Queue::Walk, move |rows| {
            // A backup reads the ids of its moment, and no old value is kept for one that expires.
            let backed_up = List::load(&bounds, rows)?.backed_up_at().map(|ms| lives.outlived_back_at(ms));
            let before_ms = lives.outlived_at(present.now_ms).min(permit.outlived.before_ms);
            let before_ms = before_ms.min(backed_up.unwrap_or(Millis::MAX)).saturating_sub(lag_ms);
            let (clock, mut ids, mut free_bytes, mut cutoff_ms) =
                (present.ending(before_ms), Vec::new(), 0, None);
            let walked = walk::piece(rows, &bounds, &from, Size::Stored(WALK_BYTES), |space, key, value| {
                let due = once::upkeep(key, value, &closed, clock).filter(|_| space == Space::Once);
                if closed.is_empty() && due.as_ref().is_some_and(|due| due.value.is_none()) {
                    (ids, cutoff_ms) = (Vec::new(), Some(before_ms));
                    return false;
                }
                let is_new = |kept: Kept| kept.date_ms() > Some(began_ms);
                if due.is_some() || Kept::decode(value).is_some_and(is_new) {
                    free_bytes += walk::item_bytes(key, value);
                }
                ids.extend(due);
                space == Space::Once && ids.len() < ids_max
            })?;
            // The leader looks them up again when it logs them, and must not wait for the disk then.
            ids.iter().try_for_each(|id| rows.get(id.space, &id.key).map(drop))?;
            let next = cutoff_ms.map_or(walked.next, |_| Some(from)).filter(|next| next.space == Space::Once);
            Ok(Expired { ids, cutoff_ms, next, changed_at, paced_bytes: walked.bytes - free_bytes })
        }))
    }

    /// Returns what to log as the next entry, if anything. Unless it `may_log`, the piece is read again.
    pub fn finish(
        &mut self,
        copy: &State,
        mut expired: Expired,
        may_log: bool,
        env: &Env,
        out: &mut Actions,
    ) -> Option<(Due, Permit)> {
        out.push(Action::Refund(Duty::Expire, WALK_BYTES.saturating_sub(expired.paced_bytes) as u64));
        let permit = self.permit_for(copy, env)?;
        let is_valid = may_log && copy.may_log_upkeep(env) && self.changed_at == expired.changed_at;
        if is_valid {
            self.next = expired.next.take();
            if self.next.is_none() {
                self.short_passes = SHORT_EXPIRY_PASSES;
            } else if expired.cutoff_ms.is_some() && self.short_passes > 0 {
                (self.next, self.short_passes) = (None, self.short_passes - 1);
            }
        }
        if self.next.is_some() {
            out.need(Duty::Expire);
        }
        expired.ids.retain(|id| kv::owns(&copy.shape().span, id));
        (is_valid && !expired.is_empty()).then(|| {
            self.changed_at = copy.raft.log().last().index + 1;
            env.budgets.charge(Class::Upkeep, expired.ids.len() * WRITE_WORK);
            (expired.cutoff_ms.map_or(Due::Listed(expired.ids), Due::AllBefore), permit)
        })
    }
}
