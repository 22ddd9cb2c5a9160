//! When to save the copies' state together with their data, which lets the write-ahead log be reused.
//!
//! A checkpoint is taken between turns and is atomic, so an applied index is never ahead of its data. Encoding a
//! thousand copies would hold the loop up for milliseconds, so most go into the store's buffer over the turns before it.

use countersign_types::Millis;
use countersign_types::disk::{DiskError, Lsn, Pressure, Store};

use crate::env::Env;
use crate::limits::*;

/// Checkpoints are counted since the node started.
#[derive(Default)]
pub struct Checkpoints {
    started: u64,
    pub durable: u64,
    /// The store's number for the one that is running.
    running: Option<u64>,
    started_at: Millis,
    /// A copy is waiting for the next one.
    is_wanted: bool,
    /// While the next one is due and has yet to begin, how many more copies may be saved ahead of it.
    saves_left: Option<usize>,
    pub extra_spacing_ms: Millis,
    is_staggered: bool,
    /// The node's count of lookups that had to wait for the disk, when the latest one began.
    lookups: u64,
    ends_slow_replay: bool,
    /// Where replay starts from the latest one.
    pub replay_from: Lsn,
    /// The store's count of progress, and since when that has stood still with writes waiting for it.
    stall: Option<(u64, Millis)>,
}

impl Checkpoints {
    /// Returns the checkpoint that will hold the present state, and hastens it.
    pub fn request(&mut self) -> u64 {
        self.is_wanted = true;
        self.started + 1
    }

    /// Whether the running one has just become durable.
    pub fn poll(&mut self, store: &mut dyn Store) -> Result<bool, DiskError> {
        let durable = store.checkpointed()?;
        let has_ended = self.running.take_if(|running| durable >= *running).is_some();
        self.durable += u64::from(has_ended);
        Ok(has_ended)
    }

    /// Since when the store has had no room for writes, and has written nothing to make some. A full disk has its own rules.
    pub fn stuck_since(&mut self, store: &dyn Store, now: Millis) -> Option<Millis> {
        let is_stalled =
            self.running.is_some() && store.pressure() == Pressure::Stalled && !store.nearly_full();
        let progress = is_stalled.then(|| store.write_progress());
        self.stall =
            progress.map(|count| self.stall.filter(|stall| stall.0 == count).unwrap_or((count, now)));
        self.stall.map(|(_, since)| since)
    }

    fn has_spent_allowance(&self, log_end: Lsn, env: &Env) -> bool {
        env.local.log_allowance.is_some_and(|allowance| log_end - self.replay_from >= allowance)
    }

    /// Whether a nearly full disk's log should wait for the next one to begin.
    pub fn holds_log_back(&self, log_end: Lsn, env: &Env) -> bool {
        let is_stuck = self.running.is_some() && env.clock.steady_ms - self.started_at >= FULL_LOG_WAIT_MS;
        self.has_spent_allowance(log_end, env) && !is_stuck
    }

    fn is_slow_to_replay(&self, log_end: Lsn, lookups: u64) -> bool {
        log_end - self.replay_from >= COLD_REPLAY_BYTES && lookups - self.lookups >= COLD_REPLAY_LOOKUPS
    }

    /// Whether a node that is stopping should wait for the running one, which spares its next start a slow replay.
    pub fn is_worth_awaiting(&self) -> bool {
        self.running.is_some() && self.ends_slow_replay
    }

    pub fn is_due(&mut self, pressure: Pressure, (log_end, lookups): (Lsn, u64), env: &Env) -> bool {
        let (node, now) = (env.me, env.clock.steady_ms);
        // A full buffer does not wait, or a small one would cap the rate of writes.
        let is_early = now - self.started_at < CHECKPOINT_SPACING_MS && pressure == Pressure::Low;
        if self.is_preparing() {
            return true;
        } else if self.running.is_some() || is_early {
            return false;
        }
        let replay_bytes = log_end - self.replay_from;
        let first_bytes = STAGGER_BYTES * (1 + Lsn::from(node.0) % STAGGER_STEPS);
        (self.is_wanted && now - self.started_at >= CHECKPOINT_SPACING_MS + self.extra_spacing_ms)
            || pressure > Pressure::Low
            || (self.is_slow_to_replay(log_end, lookups)
                && (now - self.started_at >= COLD_REPLAY_MS || env.local.is_stopping))
            || self.has_spent_allowance(log_end, env)
            || replay_bytes >= REPLAY_BYTES.min(env.options.pending_bytes as Lsn / 2)
            || (replay_bytes >= first_bytes && !std::mem::replace(&mut self.is_staggered, true))
    }

    /// Whether a turn should save `most` of the `waiting` copies, and leave the checkpoint to a later one. Copies that change
    /// as fast as they are saved do not put it off for good.
    pub fn may_save_ahead(&mut self, waiting: usize, most: usize) -> bool {
        let left = self.saves_left.unwrap_or(SAVING_PASSES * waiting);
        self.saves_left = left.checked_sub(most).filter(|_| waiting > most);
        self.is_preparing()
    }

    pub fn is_preparing(&self) -> bool {
        self.saves_left.is_some()
    }

    /// The store must hold every copy's state by now.
    pub fn begin(&mut self, store: &mut dyn Store, (log_end, lookups): (Lsn, u64), now: Millis) {
        (self.ends_slow_replay, self.lookups) = (self.is_slow_to_replay(log_end, lookups), lookups);
        (self.running, self.started_at, self.replay_from) = (Some(store.checkpoint()), now, log_end);
        (self.started, self.is_wanted, self.saves_left) = (self.started + 1, false, None);
    }
}
