//! Getting reports to the approvers: directly, or through a node when this process is cut off from them.
//! Notices are signed, so the node can lose them but not alter them.

use std::collections::BTreeMap;

use countersign_types::report::Notice;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Millis, Now, Outbox, Peer, Role, Signed};

use super::{ChainClient, POLL_MS};

/// An approver that has answered no poll for this long is sent no reports until it does.
const REACHABLE_MS: Millis = 3 * POLL_MS;
/// One of them is honest. A lone approver that answers may be the one that has cut this process off.
const ENOUGH_APPROVERS: usize = 2;
/// With the largest evidence, this many fit in a message. A node passes on no more of one.
const NOTICES_PER_MESSAGE: usize = 15;

impl ChainClient {
    pub(super) fn deliver_reports(&mut self, now: Now, out: &mut Outbox) {
        let since_ms = now.steady_ms.saturating_sub(REACHABLE_MS);
        let is_reachable = |id: &_| self.freshness.has_answered(*id, since_ms);
        let mut targets: Vec<_> = self.approvers.iter().copied().filter(is_reachable).collect();
        let relay = self.relay.filter(|_| targets.len() < ENOUGH_APPROVERS);
        targets.extend(relay.map(|node| node.id));
        // An approver hands its own reports to itself, by way of the outbox.
        targets.extend((self.role == Role::Approver).then_some(self.identity.id));

        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (notice, owed) in self.reports.poll_due(now.steady_ms, &self.identity, &targets) {
            owed.into_iter().for_each(|id| messages.entry(id).or_default().push(notice.clone()));
        }
        for (id, notices) in messages {
            // Each attempt goes through the next node that is heard from.
            let to = self.relay.take_if(|node| node.id == id).unwrap_or(id.into());
            for some in notices.chunks(NOTICES_PER_MESSAGE) {
                out.send(to, ChainMessage::Notices(some.to_vec()));
            }
        }
    }

    pub(super) fn pass_on(&mut self, from: Peer, mut notices: Vec<Signed<Notice>>, out: &mut Outbox) {
        notices.retain(|notice| {
            notice.signer == from.id && crate::evidence::fits(&notice.value.report.evidence)
        });
        notices.truncate(NOTICES_PER_MESSAGE);
        if self.role == Role::Node && !notices.is_empty() {
            for &approver in &self.approvers {
                out.send(approver, ChainMessage::Notices(notices.clone()));
            }
        }
    }
}
