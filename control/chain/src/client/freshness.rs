//! Whether this process's head is current.
//!
//! Old blocks stay valid for ever, so a frozen log looks like a quiet one. The chain client therefore polls
//! every approver with a random nonce. An answer is no older than its poll, by the chain client's own steady
//! clock, and counts once the chain client's chain includes the head that it names.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::block::{Head, QUORUM};
use countersign_types::sabotage::planted;
use countersign_types::{Millis, ProcessId};

/// How long an approver's answer counts, from the time of the poll.
pub(super) const FRESH_MS: Millis = 5_000;
/// A head that is stale for this much longer is reported: 7 s in all, of the 10 s promised.
const GRACE_MS: Millis = 2_000;

#[derive(Default)]
struct Witness {
    /// The latest poll that it answered.
    answered_ms: Option<Millis>,
    /// The latest poll whose answer our chain includes.
    confirmed_ms: Option<Millis>,
    /// Answers that are ahead of our chain, by the time of their poll. A chain client that trails a busy log reaches
    /// only the earlier ones.
    ahead: BTreeMap<Millis, Head>,
}

pub(super) struct Freshness {
    polls: VecDeque<(u64, Millis)>,
    witnesses: BTreeMap<ProcessId, Witness>,
    /// One fewer than a quorum at an approver, which is its own witness.
    needed: usize,
    /// When the present spell of staleness is next reported. The first begins with the first poll, since opening
    /// a large map on a busy machine can itself take seconds.
    report_at_ms: Option<Millis>,
    was_fresh: bool,
}

impl Freshness {
    pub fn new(is_approver: bool) -> Self {
        Self {
            polls: VecDeque::new(),
            witnesses: BTreeMap::new(),
            needed: QUORUM - usize::from(is_approver),
            report_at_ms: None,
            was_fresh: false,
        }
    }

    pub fn polled(&mut self, now_ms: Millis, nonce: u64) {
        if self.polls.is_empty() {
            self.report_at_ms = Some(now_ms + FRESH_MS + GRACE_MS);
        }
        self.polls.retain(|&(_, sent_ms)| now_ms < sent_ms + FRESH_MS);
        self.polls.push_back((nonce, now_ms));
    }

    /// Call [`Self::confirm`] next.
    pub fn answered(&mut self, approver: ProcessId, nonce: u64, head: Head) {
        let is_answered = |(sent, _): &&(u64, Millis)| *sent == nonce || planted("skip-nonce");
        let Some(&(_, sent_ms)) = self.polls.iter().rfind(is_answered) else { return };
        let witness = self.witnesses.entry(approver).or_default();
        witness.answered_ms = witness.answered_ms.max(Some(sent_ms));
        witness.ahead.retain(|&earlier_ms, _| sent_ms < earlier_ms + FRESH_MS);
        witness.ahead.insert(sent_ms, head);
    }

    pub fn confirm(&mut self, mut is_on_chain: impl FnMut(Head) -> bool) {
        for witness in self.witnesses.values_mut() {
            let reached = witness.ahead.iter().rfind(|(_, head)| is_on_chain(**head)).map(|(&ms, _)| ms);
            witness.ahead.retain(|&sent_ms, _| Some(sent_ms) > reached);
            witness.confirmed_ms = witness.confirmed_ms.max(reached);
        }
    }

    pub fn keep_only(&mut self, approvers: &[ProcessId]) {
        self.witnesses.retain(|id, _| approvers.contains(id));
    }

    pub fn witness_count(&self, now_ms: Millis) -> usize {
        self.witnesses.values().filter(|w| w.confirmed_ms.is_some_and(|ms| now_ms < ms + FRESH_MS)).count()
    }

    pub fn is_fresh(&self, now_ms: Millis) -> bool {
        self.witness_count(now_ms) >= self.needed
    }

    /// The time of the latest poll that enough approvers have confirmed.
    pub fn confirmed_ms(&self) -> Option<Millis> {
        let mut times: Vec<_> = self.witnesses.values().filter_map(|witness| witness.confirmed_ms).collect();
        times.sort_unstable();
        times.into_iter().nth_back(self.needed - 1)
    }

    /// Whether the approver answered a poll that was sent at or after `since_ms`.
    pub fn has_answered(&self, approver: ProcessId, since_ms: Millis) -> bool {
        self.witnesses.get(&approver).is_some_and(|witness| witness.answered_ms >= Some(since_ms))
    }

    /// Whether to report staleness now. Call it on every tick. The report is repeated while the spell lasts,
    /// so its age tells an operator whether the spell is over.
    pub fn poll_stale(&mut self, now_ms: Millis) -> bool {
        let fresh = self.is_fresh(now_ms);
        if fresh != std::mem::replace(&mut self.was_fresh, fresh) {
            self.report_at_ms = (!fresh).then_some(now_ms + GRACE_MS);
        }
        let is_due = self.report_at_ms.is_some_and(|at_ms| now_ms >= at_ms);
        if is_due {
            self.report_at_ms = Some(now_ms + FRESH_MS);
        }
        is_due
    }
}
