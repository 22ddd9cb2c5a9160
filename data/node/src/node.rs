//! The node's turn: inputs, ticks, and the flush that ends each batch of them.

use std::sync::Arc;

use countersign_chain::ChainClient;
use countersign_types::block::Head;
use countersign_types::disk::DiskError;
use countersign_types::report::Kind;
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Charter, LinkEvent, Machine, Message, Now, Outbox, Peer, RangeId, Role};

use crate::backlog::Backlog;
use crate::checkpoint::Checkpoints;
use crate::copies::Copies;
use crate::heartbeat::Pulse;
use crate::host::{Gated, Host};
use crate::placement::Placement;
use crate::reads::Reads;
use crate::replica::Replica;
use crate::upkeep::Upkeep;
use crate::work::Class;

pub struct Node {
    pub(crate) host: Host,
    pub(crate) copies: Copies,
    pub(crate) reads: Reads,
    pub(crate) backlog: Backlog,
    pub(crate) pulse: Pulse,
    pub(crate) placement: Placement,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) upkeep: Upkeep,
}

impl Machine for Node {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, _: &mut Outbox) {
        self.host.now = now;
        let Some(role) = self.host.chain.charter().role(from.id) else { return };
        match (role, message) {
            _ if self.host.fault.is_some() => {}
            (
                Role::Router | Role::Reader,
                Message::Client(ClientMessage::Requests { head, session, floor, requests }),
            ) => {
                self.note_head(from, head);
                self.serve(from, session, floor, &requests);
            }
            (Role::Router | Role::Reader, Message::Client(ClientMessage::Unreachable(node))) => {
                if self.host.chain.charter().role(node) == Some(Role::Node) {
                    self.host.peers.suspect(node);
                }
            }
            (Role::Node, Message::Replica(message)) => self.handle_replica(from, message),
            (Role::Coordinator, _) => self.refuse_role(from, "a message to a node"),
            (_, Message::Health(message)) => self.handle_health(from, role, message),
            (_, Message::Chain(message)) => {
                self.host.chain.handle_message(now, from, message, &mut self.host.post.out);
                self.follow_map();
            }
            _ => self.refuse_role(from, "a message for another role"),
        }
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.host.chain.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, _: &mut Outbox) {
        self.host.now = now;
        self.host.chain.handle_link_down(now, peer, &mut self.host.post.out);
        if peer.guest == 0 && self.host.chain.charter().role(peer.id) == Some(Role::Node) {
            self.host.peers.lose(peer.id, now.steady_ms);
        }
    }

    fn handle_tick(&mut self, now: Now, _: &mut Outbox) {
        self.host.now = now;
        self.host.chain.handle_tick(now, &mut self.host.post.out);
        self.follow_map();
        self.tick_health();
        if self.host.peers.take_changed() {
            self.wake_all();
        }
        while let Some((_, range)) = self.host.lists.dozing.pop_front_if(|(at, _)| *at <= now.steady_ms) {
            self.with(range, Replica::end_doze);
        }
        self.upkeep.handovers_left = Upkeep::HANDOVERS_PER_TICK;
        for range in std::mem::take(&mut self.host.lists.awake) {
            if let Some(replica) = self.copies.get_mut(range) {
                replica.poll(&mut self.host, &mut self.upkeep.handovers_left);
                self.settle(range);
            }
        }
        self.tick_reads();
        self.tick_placement();
        self.tick_upkeep();
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.host.now = now;
        self.release_synced()?;
        self.apply_backlog();
        self.continue_background_reads();
        self.serve_backlog();
        self.pump_sweeps();
        self.pump_intake();
        while let Some(range) = self.host.lists.unsent.pop() {
            self.with(range, Replica::send_new);
        }
        self.ask_witnesses();
        self.host.wal.submit();
        if self.host.wal.end() > self.host.synced {
            self.host.waiting_since.get_or_insert(now.steady_ms);
        }
        self.trim_logs();
        self.drive_checkpoints()?;
        if let Some(fault) = &self.host.fault {
            return Err(fault.clone());
        }
        self.host.budgets.end_turn();
        self.host.post.drain_into(out);
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        self.host.chain.charter()
    }
}

impl Node {
    /// Hands leadership away and tells others that this node is unhealthy, so that stopping fails no request.
    pub fn begin_shutdown(&mut self) {
        self.host.stopping = true;
        self.wake_all();
    }

    pub fn can_stop(&self) -> bool {
        self.reads.is_empty()
            && self.backlog.is_empty()
            && !self.host.background.serves_clients()
            && !self.copies.all().any(|replica| replica.has_successor(&self.host))
    }

    /// Whether work was left for the next turn, which should therefore begin without waiting.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty() || !self.host.lists.unapplied.is_empty() || self.host.background.has_ready()
    }

    pub fn chain(&self) -> &ChainClient {
        &self.host.chain
    }

    /// Works on one copy, if it is here.
    pub(crate) fn with(&mut self, range: RangeId, work: impl FnOnce(&mut Replica, &mut Host)) {
        if let Some(replica) = self.copies.get_mut(range) {
            work(replica, &mut self.host);
            self.settle(range);
        }
    }

    /// Does what a copy cannot do for itself once it has changed: takes in the children of its splits, and
    /// serves the requests that were waiting for it.
    pub(crate) fn settle(&mut self, range: RangeId) {
        while let Some(child) = self.host.lists.born.pop() {
            self.adopt_child(child);
        }
        if self.host.held_bytes > 0 {
            self.serve_waiting(range);
        }
    }

    pub(crate) fn wake_all(&mut self) {
        self.copies.all_mut().for_each(|replica| replica.wake(&mut self.host));
    }

    pub(crate) fn note_head(&mut self, from: Peer, head: Head) {
        self.host.chain.note_head(self.host.now, from, head, &mut self.host.post.out);
    }

    pub(crate) fn refuse_role(&mut self, from: Peer, what: &str) {
        self.host.report(Kind::WrongRole, from.id, None, format!("it sent {what}"));
    }

    /// The copies take turns. One that does not finish lists itself again.
    fn apply_backlog(&mut self) {
        while self.host.budgets.allows(Class::Apply)
            && let Some(range) = self.host.lists.unapplied.pop_front()
        {
            self.with(range, Replica::resume_applying);
        }
    }

    /// Lets out what was waiting for the log to be durable.
    fn release_synced(&mut self) -> Result<(), DiskError> {
        let synced = self.host.wal.synced()?;
        if synced > self.host.synced {
            self.host.synced = synced;
            if let Some(since) = self.host.waiting_since.take() {
                self.host.slowness.note_sync(self.host.now.steady_ms - since);
            }
        }
        while let Some((_, gated)) = self.host.gated.pop_front_if(|(lsn, _)| *lsn <= synced) {
            match gated {
                Gated::Send(to, note) => self.host.post.note(to, &note),
                Gated::Logged { range, term, index } => {
                    self.with(range, |replica, host| replica.handle_logged(host, term, index));
                }
            }
        }
        Ok(())
    }
}
