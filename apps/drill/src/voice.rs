//! Links to the cluster under one member's key. The member's own process goes on running beside them.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use countersign_net::Network;
use countersign_types::{Charter, Identity, Machine, Message, Now, Outbox, Peer, ProcessId};

pub struct Voice {
    network: Network,
    inbox: Inbox,
}

struct Inbox {
    charter: Arc<Charter>,
    heard: Vec<(ProcessId, Message)>,
    losses: usize,
}

impl Voice {
    pub fn new(identity: Identity, charter: &Arc<Charter>) -> Result<Self> {
        Self::open(identity, charter, None)
    }

    /// Claims to be the node itself, and so gets what others send to that node. Each link that it opens
    /// displaces the real node's, which soon dials again and displaces it in turn.
    pub fn posing(identity: Identity, charter: &Arc<Charter>) -> Result<Self> {
        Self::open(identity, charter, Some((Ipv4Addr::LOCALHOST, 0).into()))
    }

    fn open(identity: Identity, charter: &Arc<Charter>, listen: Option<SocketAddr>) -> Result<Self> {
        let network =
            Network::new(identity, charter.clone(), listen).context("cannot start an event loop")?;
        Ok(Self { network, inbox: Inbox { charter: charter.clone(), heard: Vec::new(), losses: 0 } })
    }

    /// The message leaves in a later turn, once the link is open.
    pub fn send(&mut self, to: ProcessId, message: impl Into<Message>) {
        self.network.outbox().send(to, message);
    }

    /// How often a link has closed. What was on its way then may be lost.
    pub fn losses(&self) -> usize {
        self.inbox.losses
    }

    /// Sends what is queued, and returns what has come.
    pub fn turn(&mut self, max_wait: Duration) -> Vec<(ProcessId, Message)> {
        self.network.turn(&mut self.inbox, max_wait, &mut |_, _| {}).expect("an inbox has no disk");
        std::mem::take(&mut self.inbox.heard)
    }
}

impl Machine for Inbox {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, _: &mut Outbox) {
        self.heard.push((from.id, message));
    }

    fn handle_link_down(&mut self, _: Now, _: Peer, _: &mut Outbox) {
        self.losses += 1;
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}
