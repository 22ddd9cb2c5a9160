//! The path of a request that meets no trouble: admission, the node's queue, the batch and the reply.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use countersign_chain::{ChainClient, OpenError, Start, Touched};
use countersign_kv::{command_bytes, reply_bytes};
use countersign_types::command::{Command, Reply};
use countersign_types::disk::{DiskError, Files};
use countersign_types::wire::Packed;
use countersign_types::wire::client::{ClientMessage, Outcome, Request, Response};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{
    Charter, Failure, Hash, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role,
};

use crate::leaders::Leaders;
use crate::limits::{
    BOTTLENECK_SHARE, DEADLINE_MS, HELD_BYTES, HINT_TICKS, OVERLOAD_WAIT_MS, REQUEST_OVERHEAD_BYTES,
    RESEND_MS,
};
use crate::link::{Check, Links};
use crate::search::Searches;
use crate::table::{Pending, Stage, Table};

/// Only sizes a batch's first allocation.
const USUAL_REQUEST_BYTES: usize = 128;

/// Totals since the router opened.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub submitted: u64,
    /// Requests sent to nodes, retries included.
    pub attempts: u64,
    pub redirects: u64,
    /// Redirects to a node that the map does not allow. A map that lags causes these too.
    pub redirects_refused: u64,
    pub timeouts: u64,
    pub nodes_lost: u64,
    pub overloaded: u64,
    pub unavailable: u64,
    pub unknown: u64,
}

pub struct Router {
    pub(crate) chain: ChainClient,
    session: u64,
    patience_ms: Millis,
    pub(crate) table: Table,
    pub(crate) links: Links,
    pub(crate) leaders: Leaders,
    pub(crate) searches: Searches,
    /// The nodes whose queues are not empty.
    backlog: Vec<ProcessId>,
    /// Which node is to hear that which other is unreachable, and whether it has been told yet.
    pub(crate) hints: BTreeMap<(ProcessId, ProcessId), bool>,
    /// The nodes that were lost since the last flush, and may still have requests.
    pub(crate) lost: BTreeSet<ProcessId>,
    ticks: u32,
    done: VecDeque<(u64, Result<Reply, Failure>)>,
    pub(crate) counters: Counters,
}

impl Router {
    /// `start.seed` must differ from one start to the next, since it names the session.
    pub fn open(start: Start, files: Box<dyn Files + Send>, now: Now) -> Result<Self, OpenError> {
        let Hash([a, b, c, d, e, f, g, h, ..]) =
            Hash::of("session", &(start.seed, start.identity.id, now.unix_ms));
        let mut router = Self {
            chain: ChainClient::open(start, files)?,
            session: u64::from_le_bytes([a, b, c, d, e, f, g, h]),
            patience_ms: DEADLINE_MS,
            table: Table::starting_at(now.unix_ms * 1_000),
            links: Links::default(),
            leaders: Leaders::default(),
            searches: Searches::default(),
            backlog: Vec::new(),
            hints: BTreeMap::new(),
            lost: BTreeSet::new(),
            ticks: 0,
            done: VecDeque::new(),
            counters: Counters::default(),
        };
        router.follow_map();
        Ok(router)
    }

    /// Gives later commands this long in place of [`DEADLINE_MS`].
    pub fn set_patience(&mut self, patience_ms: Millis) {
        self.patience_ms = patience_ms;
    }

    /// Takes on a command. Exactly one result follows under `tag`, within [`DEADLINE_MS`] and a tick.
    /// Commands that are unsettled together may take effect in any order.
    pub fn submit(&mut self, now: Now, tag: u64, command: Command) {
        self.counters.submitted += 1;
        let range = self.chain.map().route(command.route());
        let node = if self.searches.covers(range) { None } else { self.choose(range) };
        let bytes = command_bytes(&command) + REQUEST_OVERHEAD_BYTES;
        if !self.admits(now, node, bytes) {
            return self.finish(tag, Err(Failure::Overloaded));
        }
        let number = self.table.insert(Pending {
            tag,
            command,
            range,
            stage: Stage::Parked,
            bytes,
            submitted_ms: now.steady_ms,
            deadline_ms: now.steady_ms.saturating_add(self.patience_ms),
            sent_ms: 0,
            due_ms: 0,
            hops: 0,
            timeouts: 0,
            unanswered: Default::default(),
        });
        self.place(now, number, node);
    }

    /// The next result and its tag.
    pub fn poll_done(&mut self) -> Option<(u64, Result<Reply, Failure>)> {
        self.done.pop_front()
    }

    /// The commands whose results have not been collected.
    pub fn unsettled(&self) -> usize {
        self.table.count() + self.done.len()
    }

    /// Whether more commands would only queue, because nodes that do much of the work have all they can take.
    /// A stuck node does none, so it does not keep commands from the others.
    pub fn is_saturated(&self) -> bool {
        let saturated = self.backlog.iter().map(|&node| &self.links[node]).filter(|link| link.is_saturated());
        saturated.map(|link| link.recent_replies).reduce(|a, b| a + b).is_some_and(|replies| {
            let all: u64 = self.links.nodes().map(|node| self.links[node].recent_replies).sum();
            replies * BOTTLENECK_SHARE >= all
        })
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn chain(&self) -> &ChainClient {
        &self.chain
    }

    /// Starts to write the map and any reports that are unsaved. Call it before a clean stop.
    pub fn save(&mut self) {
        self.chain.save();
    }

    /// The nodes that this router cannot reach.
    pub fn nodes_down(&self) -> impl Iterator<Item = ProcessId> {
        self.links.nodes().filter(|&node| self.links[node].down && self.is_node(node))
    }

    /// No node may hold more than is still free, and leaderless ranges take only from the first half. So
    /// however many are stuck, there is room left for the healthy.
    fn admits(&self, now: Now, node: Option<ProcessId>, bytes: usize) -> bool {
        let free = HELD_BYTES.saturating_sub(self.table.bytes());
        match node.map(|node| &self.links[node]) {
            Some(link) => link.held_bytes() + bytes <= free && !link.is_backed_up(now.steady_ms),
            None => HELD_BYTES / 2 + bytes <= free,
        }
    }

    /// Queues a request that is nowhere for `node`, or parks it if there is none.
    pub(crate) fn place(&mut self, now: Now, number: u64, node: Option<ProcessId>) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let Some(node) = node else {
            self.searches.park(pending.range, number);
            return self.table.enter(number, Stage::Parked, now.steady_ms, Millis::MAX);
        };
        let link = &mut self.links[node];
        if link.queue.is_empty() {
            self.backlog.push(node);
        }
        link.queue.push_back((number, now.steady_ms));
        link.queued_bytes += pending.bytes;
        self.table.enter(number, Stage::Queued(node), now.steady_ms, OVERLOAD_WAIT_MS);
    }

    /// Takes a request away from its node. The caller must place or settle it.
    pub(crate) fn withdraw(&mut self, number: u64) -> Option<&mut Pending> {
        let pending = self.table.get_mut(number)?;
        match std::mem::replace(&mut pending.stage, Stage::Parked) {
            Stage::Queued(node) => self.links[node].queued_bytes -= pending.bytes,
            Stage::Sent(node) | Stage::Resting(node) => self.links[node].leave_window(pending.bytes),
            Stage::Parked => {}
        }
        Some(pending)
    }

    pub(crate) fn settle(&mut self, number: u64, result: Result<Reply, Failure>) {
        self.withdraw(number);
        let Some(pending) = self.table.remove(number) else { return };
        let result = result.map_err(|failure| if pending.in_doubt() { Failure::Unknown } else { failure });
        self.finish(pending.tag, result);
    }

    fn finish(&mut self, tag: u64, result: Result<Reply, Failure>) {
        match result {
            Err(Failure::Overloaded) => self.counters.overloaded += 1,
            Err(Failure::Unavailable) => self.counters.unavailable += 1,
            Err(Failure::Unknown) => self.counters.unknown += 1,
            _ => {}
        }
        self.done.push_back((tag, result));
    }

    /// Sends `node` as much of its queue as its window allows, in one message.
    fn send_batch(&mut self, now: Now, node: ProcessId, out: &mut Outbox) {
        let link = &mut self.links[node];
        let mut requests = Packed::with_capacity(if link.has_room() {
            link.queue.len().min(1_024) * USUAL_REQUEST_BYTES
        } else {
            0
        });
        while let Some(&(number, _)) = link.queue.front() {
            if let Some(pending) = self.table.get_mut(number).filter(|p| p.stage == Stage::Queued(node)) {
                if !link.has_room() {
                    break;
                }
                link.queued_bytes -= pending.bytes;
                link.enter_window(pending.bytes);
                requests.push(&Request { number, range: pending.range, command: &pending.command });
                self.counters.attempts += 1;
                pending.sent_ms = now.steady_ms;
                self.table.enter(number, Stage::Sent(node), now.steady_ms, RESEND_MS);
            }
            link.queue.pop_front();
        }
        if !requests.is_empty() {
            let (head, session, floor) = (self.chain.head(), self.session, self.table.floor());
            out.send(node, ClientMessage::Requests { head, session, floor, requests });
        }
    }

    fn handle_response(&mut self, now: Now, from: ProcessId, Response { number, outcome }: Response) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (awaited, range) = (pending.stage == Stage::Sent(from), pending.range);
        match outcome {
            // A late reply to an earlier attempt is as good as any. A late refusal says nothing.
            Outcome::Done(reply) if awaited || pending.unanswered.contains(&from) => {
                self.links[from].note_reply(reply_bytes(&reply), now.steady_ms - pending.sent_ms);
                self.settle(number, Ok(reply));
                self.found_leader(now, range, from);
            }
            refusal if awaited => self.handle_refusal(now, from, number, refusal),
            _ => {}
        }
    }

    pub(crate) fn is_node(&self, id: ProcessId) -> bool {
        self.chain.charter().role(id) == Some(Role::Node)
    }

    /// Catches up with whatever the chain client has applied.
    fn follow_map(&mut self) {
        self.links.cover(self.chain.charter().members.len());
        let touched = self.chain.take_touched();
        let map = self.chain.map();
        match touched {
            Touched::Ranges(ranges) => ranges.into_iter().for_each(|range| self.leaders.recheck(map, range)),
            Touched::All => map.ranges().for_each(|range| self.leaders.recheck(map, range)),
        }
    }
}

impl Machine for Router {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        match message {
            Message::Chain(message) => {
                self.chain.handle_message(now, from, message, out);
                self.follow_map();
            }
            Message::Client(ClientMessage::Responses { head, responses }) if self.is_node(from.id) => {
                self.chain.note_head(now, from, head, out);
                self.links.hear(from.id);
                for response in responses.iter() {
                    self.handle_response(now, from.id, response);
                }
            }
            Message::Health(HealthMessage::Pong { head, healthy, .. }) if self.is_node(from.id) => {
                self.chain.note_head(now, from, head, out);
                self.links.hear(from.id);
                if healthy { self.links[from.id].set_down(false) } else { self.lose(from.id) }
            }
            _ => {}
        }
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.chain.handle_link_down(now, peer, out);
        if self.is_node(peer.id) {
            self.lose(peer.id);
        }
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.chain.handle_tick(now, out);
        self.follow_map();
        self.ticks = self.ticks.wrapping_add(1);
        if self.ticks.is_multiple_of(HINT_TICKS) {
            self.hints.clear();
        }
        for node in self.links.nodes() {
            match self.links.tick(node) {
                Check::Ping if self.is_node(node) => {
                    let head = self.chain.head();
                    out.send(node, HealthMessage::Ping { nonce: now.steady_ms, head, mark: None });
                }
                Check::Lost => self.lose(node),
                Check::Ping | Check::Fine => {}
            }
        }
        self.retry(now);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.table.advance(now.steady_ms);
        self.evacuate(now);
        for (&(voter, down), told) in self.hints.iter_mut().filter(|(_, told)| !**told) {
            out.send(voter, ClientMessage::Unreachable(down));
            *told = true;
        }
        let mut backlog = std::mem::take(&mut self.backlog);
        backlog.retain(|&node| {
            self.send_batch(now, node, out);
            !self.links[node].queue.is_empty()
        });
        self.backlog = backlog;
        self.chain.check_disk()
    }

    fn charter(&self) -> &Arc<Charter> {
        self.chain.charter()
    }
}
