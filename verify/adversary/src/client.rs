//! Follows the log with one member's key, and says whatever it is told to.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_chain::ChainClient;
use countersign_credentials::Credentials;
use countersign_memory::MemoryFiles;
use countersign_net::{Network, now};
use countersign_rules::{Batch, Command, Entry, Map, Move};
use countersign_types::block::{CertifiedBlock, Head};
use countersign_types::order::Cause;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{
    Charter, Machine, Message, Now, Outbox, Peer, ProcessId, RangeId, Role, Signable, Signed, codec,
};

use crate::limits::SET_UP_WITHIN;

pub struct Client {
    network: Network,
    log: Log,
    /// Every block since it started.
    pub blocks: Vec<Arc<CertifiedBlock>>,
    /// The batches in those blocks.
    pub batches: Vec<Signed<Batch>>,
    pub approvers: Vec<ProcessId>,
}

impl Client {
    /// Returns once approvers have confirmed its head.
    pub fn connect(credentials: &Credentials) -> Result<Self> {
        let start = credentials.start();
        let approvers = start.charter.with_role(Role::Approver).collect();
        let network = Network::new(start.identity.clone(), start.charter.clone(), None)?;
        let log = Log(ChainClient::open(start, Box::new(MemoryFiles::default()))?);
        let mut client = Self { network, log, blocks: Vec::new(), batches: Vec::new(), approvers };
        client.wait_until("its head is fresh", |client| client.log.0.is_fresh(now()))?;
        Ok(client)
    }

    /// Sends what is queued, and waits a few milliseconds for messages.
    pub fn turn(&mut self) {
        self.network
            .turn(&mut self.log, Duration::from_millis(5), &mut |_, _| {})
            .expect("memory cannot fail");
        self.log.0.take_touched();
        for replayed in self.log.0.take_replayed() {
            self.blocks.push(replayed.block);
            for entry in replayed.entries {
                if let Entry::Batch(batch) = entry {
                    self.batches.push(batch);
                }
            }
        }
    }

    pub fn wait(&mut self, time: Duration) {
        let end = Instant::now() + time;
        while Instant::now() < end {
            self.turn();
        }
    }

    pub fn wait_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) -> Result<()> {
        let end = Instant::now() + SET_UP_WITHIN;
        while !holds(self) {
            ensure!(Instant::now() < end, "gave up waiting until {what}");
            self.turn();
        }
        Ok(())
    }

    pub fn map(&self) -> &Map {
        self.log.0.map()
    }

    pub fn head(&self) -> Head {
        self.log.0.head()
    }

    pub fn id(&self) -> ProcessId {
        self.log.0.identity().id
    }

    pub fn last_batch(&self) -> u64 {
        self.map().last_batch(self.id())
    }

    /// With the number and head that an honest coordinator would give it.
    pub fn batch(&self, commands: Vec<Command>) -> Batch {
        Batch { cluster: self.map().cluster(), number: self.last_batch() + 1, head: self.head(), commands }
    }

    pub fn sign<T: Signable>(&self, value: T) -> Signed<T> {
        self.log.0.identity().sign(value)
    }

    /// The message says that the sender has seen nothing since the batch's own head, which is the best excuse.
    pub fn message(&self, batch: &Batch) -> Message {
        ControlMessage::Batch { batch: codec::encode(&self.sign(batch.clone())).into(), head: batch.head }
            .into()
    }

    /// `approvers` are positions in the charter's list.
    pub fn send_to(&mut self, approvers: std::ops::Range<usize>, message: impl Into<Message>) {
        let message = message.into();
        for &approver in &self.approvers[approvers] {
            self.network.outbox().send(approver, message.clone());
        }
    }

    pub fn send(&mut self, message: impl Into<Message>) {
        self.send_to(0..self.approvers.len(), message);
    }

    pub fn propose(&mut self, batch: &Batch) {
        self.send(self.message(batch));
    }

    pub fn wait_for_verdict(&mut self, batch: &Batch) -> Result<()> {
        self.wait_until("its batch has a verdict", |client| client.last_batch() >= batch.number)
    }

    /// Proposes the commands as an honest coordinator would, and waits for the verdict.
    pub fn settle(&mut self, commands: Vec<Command>) -> Result<Batch> {
        let batch = self.batch(commands);
        self.propose(&batch);
        self.wait_for_verdict(&batch).map(|()| batch)
    }

    /// Up to `most` moves that are legal together: for each range, the first of its `options` that is.
    pub fn legal_moves(&mut self, most: usize, options: impl Fn(&Map, RangeId) -> Vec<Move>) -> Vec<Command> {
        let ranges: Vec<RangeId> = self.map().ranges().collect();
        let mut dry_run = self.log.0.dry_run();
        let choose =
            |range| options(&dry_run, range).into_iter().find(|option| dry_run.try_move(option).is_ok());
        ranges.into_iter().filter_map(choose).take(most).map(Command::Move).collect()
    }

    pub fn any_legal_move(&mut self) -> Result<Command> {
        self.legal_moves(1, balance_moves).pop().context("no balance move is legal")
    }
}

/// Every way to move one of the range's copies within its window, legal or not.
pub fn balance_moves(map: &Map, range: RangeId) -> Vec<Move> {
    let (version, window) = (map.version(range).unwrap_or_default(), map.window(range));
    let pairs = window.iter().flat_map(|&from| window.iter().map(move |&to| (from, to)));
    pairs.map(|(from, to)| Move::new(range, version, from, to, Cause::Balance)).collect()
}

struct Log(ChainClient);

impl Machine for Log {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        if let Message::Chain(message) = message {
            self.0.handle_message(now, from, message, out);
        }
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.0.handle_link_down(now, peer, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.0.handle_tick(now, out);
    }

    fn charter(&self) -> &Arc<Charter> {
        self.0.charter()
    }
}
