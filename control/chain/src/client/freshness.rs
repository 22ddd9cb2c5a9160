//! Whether this process's head is current.
//!
//! Old blocks stay valid for ever, so a frozen log looks like a quiet one. The client therefore polls every
//! approver with a random nonce. An answer is no older than its poll, by the client's own steady clock, and
//! counts once the client's chain includes the head that it names. Each poll also asks one approver, the
//! source, to push new blocks.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::block::{Head, QUORUM};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Millis, Outbox, ProcessId, Role};

use super::store::Store;
use crate::limits::{EAGER_POLL_MS, FORSAKEN_MS, FRESH_MS, POLL_MS, SKIP_BLOCKS, STALE_GRACE_MS};

#[derive(Default)]
struct Voucher {
    /// The latest poll that it answered.
    answered_ms: Option<Millis>,
    /// The latest poll whose answer our chain includes.
    confirmed_ms: Option<Millis>,
    /// Answers that are ahead of our chain, by the time of their poll. A client that trails a busy log reaches
    /// only the earlier ones.
    ahead: BTreeMap<Millis, Head>,
}

#[derive(Default)]
pub(super) struct Freshness {
    polls: VecDeque<(u64, Millis)>,
    vouchers: BTreeMap<ProcessId, Voucher>,
    /// One fewer than a quorum at an approver, which is its own voucher.
    needed: usize,
    /// Picks the source among the approvers.
    source: usize,
    /// When the present spell of staleness is next reported. The first begins with the first poll, since opening
    /// a large map on a busy machine can itself take seconds.
    report_at_ms: Option<Millis>,
    was_fresh: bool,
    first_poll_ms: Option<Millis>,
}

impl Freshness {
    pub fn new(store: &Store) -> Self {
        let needed = QUORUM - usize::from(store.role == Role::Approver);
        Self { needed, source: usize::from(store.me.0), ..Self::default() }
    }

    pub fn is_poll_due(&self, now_ms: Millis) -> bool {
        let interval_ms = if self.is_fresh(now_ms) { POLL_MS } else { EAGER_POLL_MS };
        self.polls.back().is_none_or(|&(_, sent_ms)| now_ms >= sent_ms + interval_ms)
    }

    /// The source, if it has answered the last poll.
    pub fn live_source(&self, store: &Store) -> Option<ProcessId> {
        let (_, polled_ms) = self.polls.back()?;
        self.source(store).filter(|&source| self.has_answered(source, *polled_ms))
    }

    fn source(&self, store: &Store) -> Option<ProcessId> {
        store.approvers.get(self.source.checked_rem(store.approvers.len())?).copied()
    }

    pub fn change_source(&mut self) {
        self.source += 1;
    }

    /// Polls on schedule, and gives up a source that did not answer last time.
    pub fn poll_in_turn(&mut self, now_ms: Millis, nonce: u64, store: &Store, out: &mut Outbox) {
        if self.polls.is_empty() {
            self.report_at_ms = Some(now_ms + FRESH_MS + STALE_GRACE_MS);
        } else if self.live_source(store).is_none() {
            self.change_source();
        }
        self.poll(now_ms, nonce, store, out);
    }

    pub fn poll(&mut self, now_ms: Millis, nonce: u64, store: &Store, out: &mut Outbox) {
        self.polls.retain(|&(_, sent_ms)| now_ms < sent_ms + FRESH_MS);
        self.polls.push_back((nonce, now_ms));
        self.first_poll_ms.get_or_insert(now_ms);
        let (head, charter) = (store.head(), store.lineage().newest().number);
        for &approver in &store.approvers {
            // Approvers have their blocks from each other's proposals.
            let subscribe = self.source(store) == Some(approver) && store.role != Role::Approver;
            out.send(approver, ChainMessage::Poll { nonce, head, charter, subscribe });
        }
    }

    /// Call [`Self::confirm`] next.
    pub fn answered(&mut self, approver: ProcessId, nonce: u64, head: Head) {
        let is_answered = |(sent, _): &&(u64, Millis)| *sent == nonce;
        let Some(&(_, sent_ms)) = self.polls.iter().rfind(is_answered) else { return };
        let voucher = self.vouchers.entry(approver).or_default();
        voucher.answered_ms = voucher.answered_ms.max(Some(sent_ms));
        voucher.ahead.retain(|&earlier_ms, _| sent_ms < earlier_ms + FRESH_MS);
        voucher.ahead.insert(sent_ms, head);
    }

    pub fn confirm(&mut self, store: &mut Store) {
        // Approvers that have all lost their disks, or gone back to old ones, agree on an old head.
        if store.unreached_charter().is_some() {
            return;
        }
        let own = store.head().height;
        // A head from just before a checkpoint cannot be compared. One from long before vouches for nothing: the
        // checkpoint may be a false one, of a height that the true log will not reach for years.
        let mut is_on_chain = |head: &Head| match store.hash_at(head.height) {
            Some(hash) if head.height > 0 || own == 0 => hash == head.hash,
            _ => own.checked_sub(head.height).is_some_and(|behind| behind <= SKIP_BLOCKS),
        };
        for voucher in self.vouchers.values_mut() {
            let reached = voucher.ahead.iter().rfind(|(_, head)| is_on_chain(head)).map(|(&ms, _)| ms);
            voucher.ahead.retain(|&sent_ms, _| Some(sent_ms) > reached);
            voucher.confirmed_ms = voucher.confirmed_ms.max(reached);
        }
    }

    pub fn keep_only(&mut self, approvers: &[ProcessId]) {
        self.vouchers.retain(|id, _| approvers.contains(id));
    }

    fn vouching(&self, now_ms: Millis) -> usize {
        self.vouchers.values().filter(|w| w.confirmed_ms.is_some_and(|ms| now_ms < ms + FRESH_MS)).count()
    }

    pub fn is_fresh(&self, now_ms: Millis) -> bool {
        self.vouching(now_ms) >= self.needed
    }

    /// The time of the latest poll that enough approvers have confirmed.
    pub fn confirmed_ms(&self) -> Option<Millis> {
        let mut times: Vec<_> = self.vouchers.values().filter_map(|voucher| voucher.confirmed_ms).collect();
        times.sort_unstable();
        times.into_iter().nth_back(self.needed - 1)
    }

    /// Whether the approver answered a poll that was sent at or after `since_ms`.
    pub fn has_answered(&self, approver: ProcessId, since_ms: Millis) -> bool {
        self.vouchers.get(&approver).is_some_and(|voucher| voucher.answered_ms >= Some(since_ms))
    }

    /// Whether this is a coordinator that no approver but this one has answered for long.
    pub fn is_forsaken(&self, approver: ProcessId, now_ms: Millis, store: &Store) -> bool {
        let since_ms = now_ms.saturating_sub(FORSAKEN_MS);
        store.role == Role::Coordinator
            && self.first_poll_ms.is_some_and(|first_ms| first_ms < since_ms)
            && store.approvers.iter().all(|&other| other == approver || !self.has_answered(other, since_ms))
    }

    /// Call it on every tick. The report is repeated while the spell lasts, so its age tells an operator whether
    /// the spell is over.
    pub fn report_if_stale(&mut self, now_ms: Millis, store: &Store) -> Option<Report> {
        let fresh = self.is_fresh(now_ms);
        if fresh != std::mem::replace(&mut self.was_fresh, fresh) {
            self.report_at_ms = (!fresh).then_some(now_ms + STALE_GRACE_MS);
        }
        *self.report_at_ms.as_mut().filter(|at_ms| now_ms >= **at_ms)? = now_ms + FRESH_MS;
        let why = match store.unreached_charter() {
            Some(number) => format!("is older than charter {number} of its charter file"),
            None => format!("only {} approvers have confirmed lately", self.vouching(now_ms)),
        };
        let detail =
            format!("{} is at block {}, which {why}", store.charter.name(store.me), store.head().height);
        Some(Report {
            kind: Kind::StaleHead,
            culprit: None,
            range: None,
            detail,
            evidence: Evidence::Observed,
        })
    }
}
