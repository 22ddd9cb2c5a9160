//! Keeps an approver's old blocks sound: it reads them again in the background, and fetches any that are damaged.

use std::sync::Arc;

use countersign_types::block::{CertifiedBlock, Head};
use countersign_types::rate::Bucket;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Millis, Outbox};

use super::store::Store;
use crate::confirmation::is_signed_by_approvers_of;
use crate::limits::{
    HEADER_BYTES, MIN_SCRUB_REST_MS, REFETCH_MS, REPAIRS_PER_MESSAGE, SCRUB_BYTES, SCRUB_REST_FACTOR,
};
use crate::volumes::weight;

#[derive(Default)]
pub(super) struct Scrubber {
    /// The last height that this pass has checked, and when the pass began or will begin.
    checked: Height,
    pass_at_ms: Option<Millis>,
    pace: Bucket,
    /// The damaged height that was last asked for, and how many requests there have been.
    asked: Height,
    requests: usize,
    ask_at_ms: Millis,
}

fn is_genuine(store: &Store, block: &CertifiedBlock) -> bool {
    store.ledger.authenticate(block).is_ok() && !store.lineage().is_void(&block.certified.header)
}

impl Scrubber {
    /// Returns a report for as long as some block is damaged.
    pub fn tick(&mut self, now_ms: Millis, store: &mut Store, out: &mut Outbox) -> Option<Report> {
        self.check_some(now_ms, store);
        let damaged = &store.history.damaged;
        // Heights and approvers both take turns, so a block that one of them lacks holds up no other.
        let next = damaged.range(self.asked + 1..).next().filter(|_| self.requests.is_multiple_of(2));
        let same = damaged.get(&self.asked).filter(|_| !self.requests.is_multiple_of(2));
        let &height = next.or(same).or(damaged.first()).filter(|_| now_ms >= self.ask_at_ms)?;
        (self.asked, self.requests, self.ask_at_ms) = (height, self.requests + 1, now_ms + REFETCH_MS);
        let source = store.approvers.get(self.requests.checked_rem(store.approvers.len())?)?;
        out.send(*source, ChainMessage::Fetch { after: height - 1 });
        let detail =
            format!("block {height} of its log is damaged, and is fetched again from other approvers");
        Some(Report::observed(Kind::DiskDamaged, store.me, None, detail))
    }

    fn check_some(&mut self, now_ms: Millis, store: &mut Store) {
        while let began_ms = *self.pass_at_ms.get_or_insert(now_ms)
            && now_ms >= began_ms
            && self.pace.available(now_ms, SCRUB_BYTES) > 0
        {
            self.checked = self.checked.max(store.history.held_after());
            if self.checked >= store.head().height {
                let rest_ms = MIN_SCRUB_REST_MS.max(SCRUB_REST_FACTOR * (now_ms - began_ms));
                (self.checked, self.pass_at_ms) = (0, Some(now_ms + rest_ms));
                return;
            }
            self.checked += 1;
            let block = store.history.read(&mut *store.files, self.checked);
            self.pace.charge(now_ms, SCRUB_BYTES, block.as_deref().map_or(HEADER_BYTES, weight) as u64);
            let is_sound = |block: Arc<CertifiedBlock>| {
                block.certified.header.height == self.checked && is_genuine(store, &block)
            };
            if !block.is_some_and(is_sound) {
                store.history.note_damage(self.checked);
            }
        }
    }

    /// Writes those of the blocks that take a damaged one's place. One above the head is added like any other.
    pub fn repair(&mut self, store: &mut Store, blocks: &[Arc<CertifiedBlock>]) {
        let is_wanted = |block: &&Arc<CertifiedBlock>| {
            let height = block.certified.header.height;
            store.history.damaged.contains(&height) && height <= store.head().height
        };
        for block in blocks.iter().filter(is_wanted).take(REPAIRS_PER_MESSAGE).collect::<Vec<_>>() {
            let parent = block.certified.header.parent_head();
            // Keys that have been replaced could sign a rival, but not one that leads on to this log's later blocks.
            let mut onward =
                blocks.iter().map(|it| it.certified.header.head()).filter(|it| it.height > parent.height);
            let is_current = is_signed_by_approvers_of(&store.charter, &block.certified);
            let leads_on = |head: Head| {
                head == store.head()
                    || store.header_at(head.height + 1).is_some_and(|it| it.header.parent == head.hash)
            };
            let is_this_logs = is_current || onward.any(leads_on);
            if is_this_logs
                && is_genuine(store, block)
                && store.hash_at(parent.height).is_none_or(|h| h == parent.hash)
            {
                let written = store.history.rewrite(&mut *store.files, block);
                store.note_write(written);
                tracing::info!(height = block.certified.header.height, "replaced a damaged block");
                self.ask_at_ms = 0;
            }
        }
    }
}
