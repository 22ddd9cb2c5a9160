//! Passes envelopes between origins and nodes. It knows no map, and keeps nothing from one turn to the next but who is linked.
//!
//! It never waits for a slow end. That one's link drops what it has no room for, and the ends see the gap.

use std::collections::BTreeSet;
use std::sync::Arc;

use countersign_types::disk::DiskError;
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::{Charter, Machine, Message, Now, Outbox, Peer, Role};

use crate::post::Post;

pub struct Forwarder {
    /// Its host keeps this up to date.
    pub charter: Arc<Charter>,
    post: Post,
    /// Those that are told when one of the other kind hangs up.
    origins: BTreeSet<Peer>,
    nodes: BTreeSet<Peer>,
}

impl Forwarder {
    pub fn new(charter: Arc<Charter>) -> Self {
        Self { charter, post: Post::default(), origins: BTreeSet::new(), nodes: BTreeSet::new() }
    }

    fn is_node(&self, peer: Peer) -> bool {
        peer.guest == 0 && self.charter.role(peer.id) == Some(Role::Node)
    }
}

impl Machine for Forwarder {
    fn handle_message(&mut self, _: Now, from: Peer, message: Message, out: &mut Outbox) {
        match message {
            Message::Forward(ForwardMessage::Pass(bag)) if self.is_node(from) => {
                for (to, body) in bag.envelopes().filter(|(to, _)| self.origins.contains(to)) {
                    self.post.add(to, from, body);
                }
            }
            Message::Forward(ForwardMessage::Pass(bag))
                if self.charter.role(from.id) == Some(Role::Router) =>
            {
                self.origins.insert(from);
                for (to, body) in bag.envelopes() {
                    if self.is_node(to) {
                        self.post.add(to, from, body);
                    }
                }
            }
            Message::Forward(ForwardMessage::Probe(sent_ms)) => out.send(from, ForwardMessage::Echo(sent_ms)),
            _ => {}
        }
    }

    fn handle_link_down(&mut self, _: Now, peer: Peer, out: &mut Outbox) {
        // What it said last goes first.
        self.send(out);
        let others = match (self.nodes.remove(&peer), self.origins.remove(&peer)) {
            (true, _) => &self.origins,
            (_, true) => &self.nodes,
            _ => return,
        };
        others.iter().for_each(|&other| out.send(other, ForwardMessage::Hangup(peer.into())));
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn flush(&mut self, _: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.send(out);
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}

impl Forwarder {
    fn send(&mut self, out: &mut Outbox) {
        self.nodes.extend(self.post.links().filter(|link| link.guest == 0));
        self.post.send(ForwardMessage::Passed, out);
    }
}
