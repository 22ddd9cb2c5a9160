//! What the drivers of snapshots and transactions need of the router. Messages to and from whole nodes are not retried here.

use std::collections::VecDeque;

use countersign_types::attempt::Attempt;
use countersign_types::command::Route;
use countersign_types::seal::Key;
use countersign_types::snapshot::{CutReply, CutRequest, SnapshotId};
use countersign_types::wire::attempts::{ToDriver, ToNode};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Bytes, Millis, Outbox, ProcessId};

use crate::Router;
use crate::limits::HELD_BYTES;
use crate::paths::leaders::candidates;

/// More than the largest cluster can owe, so only replies that no one collects are dropped.
const MAX_REPLIES: usize = 1 << 16;

#[derive(Default)]
pub struct CutMail {
    requests: Vec<(ProcessId, ClientMessage)>,
    answers: VecDeque<(ProcessId, Attempt, ToDriver)>,
    replies: VecDeque<(ProcessId, SnapshotId, CutReply)>,
}

impl CutMail {
    pub fn send(&mut self, out: &mut Outbox) {
        self.requests.drain(..).for_each(|(node, request)| out.send(node, request));
    }

    /// Each node's list of its copies can be large, so only one is kept.
    pub fn receive_answer(&mut self, from: ProcessId, (attempt, answer): (Attempt, ToDriver)) {
        let is_list = |it: &ToDriver| matches!(it, ToDriver::Armed { .. });
        if is_list(&answer) {
            self.answers.retain(|(node, _, earlier)| *node != from || !is_list(earlier));
        }
        self.answers.extend((self.answers.len() < MAX_REPLIES).then_some((from, attempt, answer)));
    }

    pub fn receive(&mut self, from: ProcessId, id: SnapshotId, reply: CutReply) {
        self.replies.extend((self.replies.len() < MAX_REPLIES).then_some((from, id, reply)));
    }
}

impl Router {
    /// It leaves at the next flush.
    pub fn send_cut(&mut self, node: ProcessId, id: SnapshotId, request: CutRequest) {
        self.cut_mail.requests.push((node, ClientMessage::CutRequest(id, request)));
    }

    /// So does this, ahead of any request.
    pub fn send_attempt(&mut self, node: ProcessId, attempt: Attempt, message: ToNode) {
        self.cut_mail.requests.push((node, ClientMessage::AttemptToNode((attempt, message).into())));
    }

    pub fn poll_attempt(&mut self) -> Option<(ProcessId, Attempt, ToDriver)> {
        self.cut_mail.answers.pop_front()
    }

    /// The key that it shares with a member.
    pub fn key_with(&mut self, member: ProcessId) -> Option<Key> {
        self.keys.with(member, self.chain.identity(), self.chain.charter())
    }

    pub fn patience_ms(&self) -> Millis {
        self.patience_ms
    }

    /// Whether the range that holds this key is being searched for, or has failed its last request.
    pub fn lacks_leader(&self, key: &[u8]) -> bool {
        let range = self.chain.map().route(Route::At(key));
        self.searches.covers(range) || self.outages.is_failing(range)
    }

    /// The node that a request for this key would go to, if any of its range's is up.
    pub fn likely_leader(&self, key: &[u8]) -> Option<ProcessId> {
        let (map, is_up) = (self.chain.map(), |&node: &ProcessId| !self.links[node].down);
        let range = map.route(Route::At(key));
        self.leaders.guess(range).filter(is_up).or_else(|| candidates(map, range).into_iter().find(is_up))
    }

    /// For the range that holds this key and the next ones: the node that its requests would go to, and where it ends.
    pub fn leaders_from(&mut self, key: &Bytes, most: usize) -> Vec<(Option<ProcessId>, Option<Bytes>)> {
        let ends =
            self.chain.map().onward_from(key).skip(1).map(|(_, start)| Some(Bytes::copy_from_slice(start)));
        let ranges = Vec::from_iter(
            self.chain.map().onward_from(key).map(|it| it.0).zip(ends.chain([None])).take(most),
        );
        ranges.into_iter().map(|(range, end)| (self.choose(range), end)).collect()
    }

    /// Whether its requests take so little of its memory that more would have no client's refused.
    pub fn has_room_to_spare(&self) -> bool {
        self.table.bytes() < self.share.of(HELD_BYTES) / 3
    }

    pub fn poll_cut(&mut self) -> Option<(ProcessId, SnapshotId, CutReply)> {
        self.cut_mail.replies.pop_front()
    }
}
