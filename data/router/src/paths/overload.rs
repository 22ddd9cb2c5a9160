//! Judges whether nodes are overloaded, from the crowd that waits for each.
//!
//! A caller that can leave its input unread asks [`Router::is_saturated`], and then seldom meets these refusals.

use countersign_types::{Failure, Millis, ProcessId};

use crate::Router;
use crate::limits::{
    BOTTLENECK_SHARE, CROWD_REQUESTS, HELD_BYTES, OVERLOAD_WAIT_MS, STANDING_QUEUE_MS, WINDOW_BYTES,
};
use crate::paths::link::Link;
use crate::paths::queue::Size;
use crate::table::Pending;

impl Router {
    /// Whether more commands would only queue, because nodes that do much of the work have all they can take.
    /// A stuck node does none, so it does not keep commands from the others.
    pub fn is_saturated(&self) -> bool {
        let is_full = |link: &&Link| link.holds_over(self.share.of(WINDOW_BYTES));
        let full = self.backlog.iter().map(|&node| &self.links[node]).filter(is_full);
        full.map(|link| link.recent_replies).reduce(|a, b| a + b).is_some_and(|replies| {
            let all: u64 = self.links.nodes().map(|node| self.links[node].recent_replies).sum();
            replies * BOTTLENECK_SHARE >= all
        })
    }

    /// Why a new command is refused, if it is. No node may hold more than is still free, and leaderless ranges take
    /// only from the first half. So however many are stuck, there is room left for the healthy.
    #[inline]
    pub(crate) fn refusal(
        &self,
        now_ms: Millis,
        node: Option<ProcessId>,
        bytes: usize,
        frees_locks: bool,
    ) -> Option<Failure> {
        let most = self.share.of(HELD_BYTES);
        let (free, size) = (most.saturating_sub(self.table.bytes()), Size::of(bytes));
        // Without a node to ask, room is short only because the range is down.
        let Some(link) = node.map(|node| &self.links[node]) else {
            return (most / 2 + bytes > free).then_some(Failure::Unavailable);
        };
        // A queue that soon drains absorbs a burst. One that stands only adds delay.
        let is_backed_up =
            !frees_locks && link.is_crowded(size) && link[size].has_stood(STANDING_QUEUE_MS, now_ms);
        (is_backed_up || link.held_bytes() + bytes > free).then(|| link.lack(now_ms))
    }
}

impl Link {
    #[inline]
    pub fn is_pressed(&self) -> bool {
        self.holds_over(self.share.of(WINDOW_BYTES) / 2)
    }

    /// Large replies do not count: to stop reading clients' input for them would hold up everyone's.
    #[inline]
    fn holds_over(&self, bytes: usize) -> bool {
        let fills = |size, reply_bytes| {
            self.is_crowded(size) && self[size].held_bytes + self[size].requests() * reply_bytes > bytes
        };
        fills(Size::Small, 2 * self.usual_reply_bytes) || fills(Size::Large, 0)
    }

    /// Whether a request has waited long enough in a crowd. A write in doubt never has, since it may be about to be answered.
    pub fn sheds(&self, pending: &Pending, now_ms: Millis) -> bool {
        self.is_crowded(pending.size)
            && now_ms >= pending.submitted_ms + OVERLOAD_WAIT_MS
            && !pending.frees_locks
            && !pending.in_doubt()
            && !pending.is_cancelling()
    }

    /// Whether to stop sending a request that finds no room. Crowd or not, a sealed write does not wait for long, or
    /// until it is too late to cancel it. It can go on waiting unsealed.
    pub fn turns_away(&self, pending: &Pending, now_ms: Millis) -> bool {
        let since_ms = pending.submitted_ms.max(pending.trouble().renewed_ms);
        let is_due = now_ms + self.timeout_ms(OVERLOAD_WAIT_MS) >= pending.deadline_ms
            || (now_ms >= since_ms + OVERLOAD_WAIT_MS && !pending.in_doubt() && !pending.frees_locks);
        self.sheds(pending, now_ms) || (is_due && pending.may_run() && !pending.is_cancelling())
    }

    /// Whether a write that is still unsealed should stay so, since this slow node might neither answer nor cancel it in
    /// time. It has at least the first half of its time.
    #[inline]
    pub fn is_too_late_to_seal(&self, pending: &Pending, now_ms: Millis) -> bool {
        let margin_ms = self.timeout_ms(0).min((pending.deadline_ms - pending.submitted_ms) / 2);
        now_ms + margin_ms > pending.deadline_ms && !pending.is_sealed && pending.command.changes_data()
    }

    /// What to call a lack of room here. A node that responds to nothing is stuck, and less work would not help.
    pub fn lack(&self, now_ms: Millis) -> Failure {
        let is_stuck = self.asked_ms.is_some_and(|asked_ms| now_ms >= asked_ms + OVERLOAD_WAIT_MS);
        if is_stuck { Failure::Unavailable } else { Failure::Overloaded }
    }

    fn is_crowded(&self, size: Size) -> bool {
        self[size].requests() > CROWD_REQUESTS
    }
}
