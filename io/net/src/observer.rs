//! A blocking client, for commands that ask the cluster something and exit.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_types::{Charter, Identity, Machine, Message, Now, Outbox, Peer, ProcessId};

use crate::{LinkError, Network};

/// It is bounded, since a peer may never stop sending.
const CATCH_UP_TURNS: usize = 16;

#[derive(Debug)]
pub enum Heard {
    Message(ProcessId, Message),
    /// What was sent to this process and not yet answered may be lost.
    LinkDown(ProcessId, LinkError),
}

/// Dials nodes and approvers as a guest, with any key of the charter.
pub struct Observer {
    network: Network,
    inbox: Inbox,
}

impl Observer {
    pub fn new(identity: Identity, charter: Arc<Charter>) -> io::Result<Self> {
        let network = Network::new(identity, charter.clone(), None)?;
        Ok(Self { network, inbox: Inbox { charter, heard: VecDeque::new() } })
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.inbox.charter
    }

    /// Takes keys and addresses from a newer charter, which the caller has verified.
    pub fn adopt(&mut self, charter: Arc<Charter>) {
        self.inbox.charter = charter;
    }

    /// Queues a message. It leaves during a later call to [`Observer::hear`].
    pub fn send(&mut self, to: ProcessId, message: impl Into<Message>) {
        self.network.outbox().send(to, message);
    }

    /// Waits for the next message or lost link. Returns `None` at the deadline.
    pub fn hear(&mut self, deadline: Instant) -> Option<Heard> {
        while self.inbox.heard.is_empty() {
            let wait = deadline.checked_duration_since(Instant::now())?;
            self.turn(wait);
        }
        self.inbox.heard.pop_front()
    }

    /// Discards what has come so far, so that a link lost during a pause is not blamed on the next message.
    pub fn forget_earlier(&mut self) {
        // The end of a link shows only in the turn after its last bytes, such as a probe that went unanswered.
        for _ in 0..CATCH_UP_TURNS {
            self.turn(Duration::ZERO);
            if !self.network.is_busy() {
                break;
            }
        }
        self.inbox.heard.clear();
    }

    fn turn(&mut self, max_wait: Duration) {
        self.network.turn(&mut self.inbox, max_wait, &mut |_, _| {}).expect("an inbox has no disk");
        let lost = self.network.lost.drain(..);
        self.inbox.heard.extend(lost.map(|(peer, error)| Heard::LinkDown(peer.id, error)));
    }
}

struct Inbox {
    charter: Arc<Charter>,
    heard: VecDeque<Heard>,
}

impl Machine for Inbox {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, _: &mut Outbox) {
        self.heard.push_back(Heard::Message(from.id, message));
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}
