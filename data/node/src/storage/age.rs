//! The best-effort test of whether this node's disk is older than it once was.
//!
//! Approvers remember how far the node's log has reached, and after a start the node compares that with where it
//! stands. Passing proves nothing, since their memory lags. Failing fences the disk, so that neither a proof nor
//! operators can make a copy on it go on without a voter.

use std::collections::BTreeSet;

use countersign_types::block::QUORUM;
use countersign_types::disk::Lsn;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::health::{DiskMark, HEARTBEAT_MS};
use countersign_types::{Millis, ProcessId, Signed};

use super::record::{DiskState, Record, SavedStart};
use super::wal::SharedWal;
use crate::env::Env;
use crate::limits::*;

#[derive(Default)]
pub struct DiskAge {
    pub state: DiskState,
    /// As last logged.
    pub start: SavedStart,
    /// Those that remember nothing beyond this disk.
    approvers: BTreeSet<ProcessId>,
    /// The end of the record that says that the test is over.
    passed_at: Lsn,
    /// Where the log ends, and since when.
    idle: (Lsn, Millis),
}

impl DiskAge {
    pub fn begin_test(&mut self, end: Lsn, wal: &mut SharedWal) {
        self.state.untested.get_or_insert(DiskMark { epoch: self.state.epoch, synced: end });
        self.log(wal);
    }

    pub fn has_passed(&self) -> bool {
        self.state.untested.is_none()
    }

    pub fn log(&self, wal: &mut SharedWal) -> Lsn {
        wal.append(&Record::Disk(self.state))
    }

    /// The mark for approvers to keep. There is none during the test, lest it be taken for an older one,
    /// nor until the test's end is durable, since a crash before that resumes the test.
    pub fn mark(&self, synced: Lsn, env: &Env) -> Option<Signed<DiskMark>> {
        let mark = DiskMark { epoch: self.state.epoch, synced };
        (self.has_passed() && synced >= self.passed_at).then(|| env.chain.identity().sign(mark))
    }

    pub fn tick(&mut self, wal: &mut SharedWal, env: &Env) {
        if !self.start.had_long_chain && env.chain.head().height >= LONG_CHAIN_BLOCKS {
            self.start.had_long_chain = true;
            wal.append(&Record::Start(self.start));
        }
        if !self.has_passed() && self.approvers.len() >= QUORUM {
            self.state.untested = None;
            self.passed_at = self.log(wal);
        }
        self.exercise(wal, env);
    }

    /// Writes to a log that is idle. A disk that has hung then shows, and peers shut this node out.
    fn exercise(&mut self, wal: &mut SharedWal, env: &Env) {
        let ((end, since), now) = (self.idle, env.clock.steady_ms);
        if end != wal.end() {
            self.idle = (wal.end(), now);
        } else if now - since >= HEARTBEAT_MS * env.peers.scale().thinning()
            && wal.waiting_since.is_none()
            && !env.local.disk_full
        {
            self.idle = (self.log(wal), now);
        }
    }

    /// Takes in what an approver remembers of this disk. Returns whether that shows the disk old.
    pub fn compare(
        &mut self,
        approver: ProcessId,
        remembered: Option<Signed<DiskMark>>,
        synced: Lsn,
        env: &mut Env,
    ) -> bool {
        let own = self.state.untested.unwrap_or(DiskMark { epoch: self.state.epoch, synced });
        let Some(mark) = remembered.filter(|mark| mark.value > own) else {
            self.approvers.insert(approver);
            return false;
        };
        if !check_mark(approver, &mark, env) {
            return false;
        }
        (self.state.epoch, self.state.untested) =
            (self.state.epoch.max(mark.value.epoch.saturating_add(1)), None);
        let detail = format!("its log ends at {}, but once reached {}", own.synced, mark.value.synced);
        env.chain.report(env.clock, Report::observed(Kind::DiskOld, env.me, None, detail));
        true
    }
}

/// Whether this node signed the mark. If not, the approver that showed it is reported.
pub fn check_mark(approver: ProcessId, mark: &Signed<DiskMark>, env: &mut Env) -> bool {
    // A charter file can be ahead of the log, and only the log remembers the keys that charters have dropped.
    let is_genuine = mark.signer == env.me
        && (mark.was_ever_authentic(&env.chain.identity().cluster, env.chain.charter())
            || env.chain.ledger().lineage().was_signed(mark));
    if !is_genuine {
        let detail = "it showed a disk mark that the node never signed".into();
        env.chain.report(env.clock, Report::observed(Kind::Malformed, approver, None, detail));
    }
    is_genuine
}
