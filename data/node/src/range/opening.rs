//! A leader opens the snapshots whose moments have passed, just before the next entry that could change its range.
//!
//! A driver has every node hold, waits for their replies, and then has those that replied resume. The snapshot's
//! moment is the instant between. A leader opens it only after its node's resume, and only if no entry has changed its
//! copy since its node's hold. So every write before the opening entry was sent before the moment, and every write
//! after it is acknowledged after the moment. That is so whichever copy led at the time, and no clock takes part.

use countersign_kv::snapshot::List;
use countersign_kv::{self as kv};
use countersign_raft::Environment;
use countersign_types::Millis;
use countersign_types::disk::{DiskError, Store};
use countersign_types::wire::replica::Job;

use super::ahead::Newest;
use super::evaluate;
use super::state::State;
use super::writes::Writes;
use crate::action::Actions;
use crate::cuts::Cuts;
use crate::env::Env;
use crate::limits::*;
use crate::trust::clock;
use crate::work::budget::{Blocked, Class};

/// Called for every copy at a hold. Followers too, since one may be elected before the snapshot is open.
pub fn mark(copy: &mut State, cuts: &Cuts) {
    if copy.is_whole() {
        copy.ahead.still_since.get_or_insert(cuts.last_event());
    }
}

#[derive(Default)]
pub struct Opener {
    /// The last of the node's holds and resumes that it has dealt with.
    seen: u64,
}

impl Opener {
    pub fn is_due(&self, env: &Env) -> bool {
        self.seen != env.local.cuts.last_event()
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
        for (id, held) in env.local.cuts.resumed_after(self.seen, env.now()) {
            // A snapshot that held part of a restore could be read after the restore has ended.
            if copy.ahead.still_since.is_none_or(|since| since > held) || !copy.summary.closed.is_empty() {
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
                Ok(effects) => writes.log_upkeep(copy, Job::Open(id), clock, effects, out),
                Err(blocked) => return Ok(Err(blocked)),
            }
        }
        self.seen = env.local.cuts.last_event();
        Ok(Ok(()))
    }
}
