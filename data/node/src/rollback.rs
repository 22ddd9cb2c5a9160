//! The best-effort test of whether this node's disk is older than it once was.
//!
//! Recovery does not depend on it while all of a range's voters answer. It decides only whether a copy may
//! go on without a voter that has long been silent.

use std::collections::BTreeSet;

use countersign_types::disk::Lsn;
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::health::DiskMark;
use countersign_types::{Millis, ProcessId, Role, Signed};

use crate::Node;
use crate::host::Host;
use crate::record::{DiskState, Record};

/// Gives peers time to answer too, since their memory may be newer than the approvers'.
const LEAST_TEST_MS: Millis = 500;
const ENOUGH_APPROVERS: usize = 3;
/// One of these is honest, and would not answer a retired key. Peers' answers cannot show that: two racks that
/// return after a rebuild would vouch for each other, and serve ranges that have been replaced.
const FEWEST_APPROVERS: usize = 2;
/// Signing a mark for every ping would cost more than the ping.
const RESIGN_MS: Millis = 200;

#[derive(Default)]
pub struct RollbackTest {
    pub state: DiskState,
    /// When the test began, or the disk came into doubt.
    since: Millis,
    approvers: BTreeSet<ProcessId>,
    /// The end of the record that says that the test is over.
    passed_at: Lsn,
    signed: Option<(Millis, Signed<DiskMark>)>,
}

impl RollbackTest {
    pub fn begin(mut state: DiskState, end: Lsn, now: Millis) -> Self {
        state.untested.get_or_insert(DiskMark { epoch: state.epoch, synced: end });
        Self { state, since: now, ..Self::default() }
    }

    pub fn has_passed(&self) -> bool {
        self.state.untested.is_none()
    }
}

impl Host {
    pub fn log_disk_state(&mut self) {
        self.append(&Record::Disk(self.rollback.state));
    }

    /// The mark for others to keep. There is none during the test, lest it be taken for an older one,
    /// nor until the test's end is durable, since a crash before that resumes the test.
    pub fn disk_mark(&mut self) -> Option<Signed<DiskMark>> {
        let (now, test) = (self.now.steady_ms, &mut self.rollback);
        let mark = DiskMark { epoch: test.state.epoch, synced: self.synced };
        let stale = |(at, old): &(Millis, Signed<DiskMark>)| old.value != mark && now - at >= RESIGN_MS;
        if test.has_passed() && self.synced >= test.passed_at && test.signed.as_ref().is_none_or(stale) {
            test.signed = Some((now, self.chain.identity().sign(mark)));
        }
        test.signed.as_ref().map(|(_, signed)| signed.clone())
    }

    pub fn tick_rollback_test(&mut self) {
        let (elapsed, patience) = (self.time() - self.rollback.since, self.limits().dead_after_ms);
        let test = &mut self.rollback;
        let needed = if elapsed < patience { ENOUGH_APPROVERS } else { FEWEST_APPROVERS };
        let heard_enough = test.approvers.len() >= needed;
        if !test.has_passed() && heard_enough && elapsed >= LEAST_TEST_MS {
            test.state.untested = None;
            self.log_disk_state();
            self.rollback.passed_at = self.wal.end();
        }
    }
}

impl Node {
    /// Takes in what another process remembers of this disk.
    pub(crate) fn compare_mark(&mut self, from: ProcessId, remembered: Option<Signed<DiskMark>>) {
        let host = &mut self.host;
        let test = &mut host.rollback;
        if host.chain.charter().role(from) == Some(Role::Approver) {
            test.approvers.insert(from);
        }
        let own = test.state.untested.unwrap_or(DiskMark { epoch: test.state.epoch, synced: host.synced });
        let Some(mark) = remembered.filter(|mark| mark.value > own && mark.signer == host.me) else { return };
        if mark.is_authentic(&host.chain.identity().cluster, host.chain.charter()) {
            test.state.epoch = test.state.epoch.max(mark.value.epoch.saturating_add(1));
            test.state.untested = None;
            let detail = format!("its log ends at {}, but once reached {}", own.synced, mark.value.synced);
            host.report(Kind::DiskOld, host.me, None, detail);
            self.doubt_disk();
        }
    }

    /// Stops doubting new copies, once every copy that the disk may have forgotten exists and is doubted.
    pub(crate) fn end_doubt_if_due(&mut self) {
        let (host, map) = (&self.host, self.host.chain.map());
        let elapsed = host.time() - host.rollback.since;
        if !host.rollback.state.doubted || elapsed < LEAST_TEST_MS || !host.chain.is_fresh(host.now) {
            return;
        }
        // An open order may have added a copy or a child that the map does not show yet.
        let is_accounted_for = |range| {
            let copy = self.copies.get(range).map(|replica| replica.copy);
            map.order(range).is_none()
                && copy.is_some_and(|copy| host.map_seats(range, Seat { node: host.me, copy }))
        };
        if elapsed >= 2 * host.limits().dead_after_ms
            || map.ranges_on(host.me).into_iter().all(is_accounted_for)
        {
            self.host.rollback.state.doubted = false;
            self.host.log_disk_state();
        }
    }

    /// Fences every copy that has not recovered, until it has heard from all of its range's voters.
    pub(crate) fn doubt_disk(&mut self) {
        self.host.rollback.state.doubted = true;
        self.host.rollback.state.doubts += 1;
        self.host.rollback.since = self.host.time();
        self.host.log_disk_state();
        // Until a checkpoint says which copies had recovered already, a restart must fence them all.
        self.host.save_soon();
        for replica in self.copies.all_mut() {
            replica.doubt(&mut self.host);
        }
    }
}
