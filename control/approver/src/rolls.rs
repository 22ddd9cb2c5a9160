//! What a rolling restart needs of an approver: the lease, and how long each process has run.

use std::collections::BTreeMap;

use countersign_types::wire::roll::{LastRoll, ROLL_LEASE_MS, Roll, RollRequest, Running};
use countersign_types::{Millis, ProcessId};

use crate::limits::HEARD_MS;

#[derive(Default)]
pub struct Rolls {
    last: Option<(Roll, ProcessId)>,
    leased_until_ms: Millis,
    /// Each process's latest word, and when that came.
    running: BTreeMap<ProcessId, (Running, Millis)>,
}

impl Rolls {
    pub fn handle(&mut self, now_ms: Millis, from: ProcessId, request: RollRequest) -> Option<LastRoll> {
        let is_own = |id| self.last.is_some_and(|(roll, by)| (roll.id, by) == (id, from));
        match request {
            RollRequest::Claim(roll) if is_own(roll.id) || now_ms >= self.leased_until_ms => {
                (self.last, self.leased_until_ms) = (Some((roll, from)), now_ms + ROLL_LEASE_MS);
            }
            RollRequest::Release { id } if is_own(id) => self.leased_until_ms = 0,
            _ => {}
        }
        self.last.map(|(roll, by)| LastRoll { roll, by, holds_lease: now_ms < self.leased_until_ms })
    }

    pub fn note_running(&mut self, now_ms: Millis, from: ProcessId, running: Running) {
        self.running.insert(from, (running, now_ms));
    }

    pub fn running(&self, now_ms: Millis) -> BTreeMap<ProcessId, Running> {
        let aged = |(&id, &(running, at_ms)): (_, &(Running, Millis))| {
            let uptime_ms = running.uptime_ms.saturating_add(now_ms - at_ms);
            (now_ms - at_ms < HEARD_MS).then_some((id, Running { uptime_ms, ..running }))
        };
        self.running.iter().filter_map(aged).collect()
    }
}

#[test]
fn the_lease_passes_on_only_when_its_holder_releases_it_or_falls_silent() {
    let mut rolls = Rolls::default();
    let mut holder = |now_ms, from, request| {
        rolls.handle(now_ms, ProcessId(from), request).filter(|it| it.holds_lease).map(|it| it.roll.id)
    };
    let claim = |id| RollRequest::Claim(Roll { id, began_ms: 0 });
    assert_eq!(holder(0, 0, claim(1)), Some(1));
    assert_eq!(holder(10, 0, claim(1)), Some(1));
    assert_eq!(holder(20, 0, RollRequest::Release { id: 2 }), Some(1));
    assert_eq!(holder(30, 1, RollRequest::Release { id: 1 }), Some(1));
    assert_eq!(holder(ROLL_LEASE_MS + 9, 0, claim(2)), Some(1));
    assert_eq!(holder(ROLL_LEASE_MS + 10, 0, claim(2)), Some(2));
    assert_eq!(holder(ROLL_LEASE_MS + 20, 0, RollRequest::Release { id: 2 }), None);
}

#[test]
fn a_resumed_roll_stays_the_last_so_that_what_it_skipped_can_follow() {
    let mut rolls = Rolls::default();
    let mut run = |(id, began_ms)| {
        rolls.handle(0, ProcessId(0), RollRequest::Claim(Roll { id, began_ms }));
        rolls.handle(0, ProcessId(0), RollRequest::Release { id }).unwrap().roll.began_ms
    };
    assert_eq!([(1, 10), (2, 20), (3, 20)].map(&mut run), [10, 20, 20]);
}

#[test]
#[should_panic(expected = "it still has the lease")]
fn known_issue_a_key_that_restarts_nothing_loses_the_lease() {
    let (mut rolls, claim) = (Rolls::default(), |id| RollRequest::Claim(Roll { id, began_ms: 0 }));
    let days_ms = 2 * 86_400_000;
    (0..days_ms).step_by(10_000).for_each(|now_ms| _ = rolls.handle(now_ms, ProcessId(0), claim(1)));
    assert_eq!(
        rolls.handle(days_ms, ProcessId(1), claim(2)).unwrap().by,
        ProcessId(1),
        "it still has the lease"
    );
}

/// `roll --resume` skips what has restarted since the roll that approvers name.
#[test]
#[should_panic(expected = "the roll that was cut short is forgotten")]
fn known_issue_a_roll_that_was_cut_short_is_remembered_after_another_has_ended() {
    let (mut rolls, desk) = (Rolls::default(), ProcessId(0));
    let [cut_short, other] = [0, ROLL_LEASE_MS].map(|began_ms| Roll { id: began_ms, began_ms });
    for roll in [cut_short, other] {
        assert_eq!(rolls.handle(roll.began_ms, desk, RollRequest::Claim(roll)).unwrap().roll, roll);
    }
    rolls.handle(other.began_ms, desk, RollRequest::Release { id: other.id });
    let named = rolls.handle(other.began_ms, desk, RollRequest::Look).unwrap().roll;
    assert_eq!(named, cut_short, "the roll that was cut short is forgotten");
}
