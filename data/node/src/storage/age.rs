//! The best-effort test of whether this node's disk is older than it once was.
//!
//! Peers and approvers remember how far the node's log has reached, and after a start the node compares that with
//! where it stands. Recovery does not depend on this while all of a range's voters answer. It decides only whether
//! a copy may go on without a voter that is lost or, after a clean stop, silent.

use std::collections::BTreeSet;

use countersign_raft::Environment;
use countersign_types::disk::Lsn;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::health::DiskMark;
use countersign_types::{Millis, ProcessId, Role, Signed};

use super::record::{DiskState, Record, SavedStart};
use super::wal::SharedWal;
use crate::env::Env;
use crate::limits::*;

#[derive(Default)]
pub struct DiskAge {
    pub state: DiskState,
    /// As last logged.
    pub start: SavedStart,
    /// A stop from before this start may be unspent. Two approvers cannot spend it, so the test needs a quorum.
    pub must_announce: bool,
    /// Until the log is durable through here, a crash could leave the disk ending in its last stop again.
    pub began_at: Lsn,
    /// When the test began, or the disk was found old.
    since: Millis,
    approvers: BTreeSet<ProcessId>,
    /// The end of the record that says that the test is over.
    passed_at: Lsn,
    signed: Option<(Millis, Signed<DiskMark>)>,
}

impl DiskAge {
    pub fn begin_test(&mut self, wal: &mut SharedWal, now: Millis) {
        self.state.untested.get_or_insert(DiskMark { epoch: self.state.epoch, synced: wal.end() });
        self.since = now;
        self.log(wal);
        self.start.is_unannounced = true;
        self.began_at = wal.append(&Record::Start(self.start));
    }

    pub fn has_passed(&self) -> bool {
        self.state.untested.is_none()
    }

    pub fn log(&self, wal: &mut SharedWal) -> Lsn {
        wal.append(&Record::Disk(self.state))
    }

    /// The mark for others to keep. There is none during the test, lest it be taken for an older one,
    /// nor until the test's end is durable, since a crash before that resumes the test.
    pub fn mark(&mut self, synced: Lsn, env: &Env) -> Option<Signed<DiskMark>> {
        let (mark, now) = (DiskMark { epoch: self.state.epoch, synced }, env.now());
        let is_stale =
            |(at, old): &(Millis, Signed<DiskMark>)| old.value != mark && now - at >= MARK_SPACING_MS;
        if self.has_passed() && synced >= self.passed_at && self.signed.as_ref().is_none_or(is_stale) {
            self.signed = Some((now, env.chain.identity().sign(mark)));
        }
        self.signed.as_ref().map(|(_, signed)| signed.clone())
    }

    pub fn tick(&mut self, wal: &mut SharedWal, env: &Env) {
        let had_long_chain = self.start.had_long_chain || env.chain.head().height >= LONG_CHAIN_BLOCKS;
        let start = SavedStart { is_unannounced: !env.starts.is_announced, had_long_chain };
        if std::mem::replace(&mut self.start, start) != start {
            wal.append(&Record::Start(start));
        }
        let (elapsed, is_spent) = (env.now() - self.since, env.starts.is_announced || !self.must_announce);
        let needed =
            if elapsed < env.limits().dead_after_ms { TEST_APPROVERS } else { FEWEST_TEST_APPROVERS };
        if !self.has_passed() && self.approvers.len() >= needed && elapsed >= LEAST_TEST_MS && is_spent {
            self.state.untested = None;
            self.passed_at = self.log(wal);
        }
    }

    /// Takes in what another process remembers of this disk. Returns a report if that shows the disk old.
    pub fn compare(
        &mut self,
        from: ProcessId,
        remembered: Option<Signed<DiskMark>>,
        synced: Lsn,
        env: &Env,
    ) -> Option<Report> {
        if env.role(from) == Some(Role::Approver) {
            self.approvers.insert(from);
        }
        let own = self.state.untested.unwrap_or(DiskMark { epoch: self.state.epoch, synced });
        let mark = remembered.filter(|mark| mark.value > own && mark.signer == env.me)?;
        mark.is_authentic(&env.chain.identity().cluster, env.chain.charter()).then(|| {
            self.state.epoch = self.state.epoch.max(mark.value.epoch.saturating_add(1));
            self.state.untested = None;
            let detail = format!("its log ends at {}, but once reached {}", own.synced, mark.value.synced);
            Report::observed(Kind::DiskOld, env.me, None, detail)
        })
    }

    /// From now on new copies are fenced too, since the disk may have forgotten them whole.
    pub fn raise_fence(&mut self, wal: &mut SharedWal, now: Millis) {
        (self.state.is_fenced, self.state.fences, self.since) = (true, self.state.fences + 1, now);
        self.log(wal);
    }

    /// That ends once `all_copies_exist`, or after twice the charter's time.
    pub fn lower_fence_if_due(
        &mut self,
        wal: &mut SharedWal,
        env: &Env,
        all_copies_exist: impl FnOnce() -> bool,
    ) {
        let elapsed = env.now() - self.since;
        if self.state.is_fenced
            && elapsed >= LEAST_TEST_MS
            && env.chain.is_fresh(env.clock)
            && (elapsed >= 2 * env.limits().dead_after_ms || all_copies_exist())
        {
            self.state.is_fenced = false;
            self.log(wal);
        }
    }
}
