//! A storage node that the drill plays: the real logic, with the node's key, at the node's address.
//!
//! The drill ends the node's process, and runs in its place on an empty disk in memory, which the other nodes fill. So
//! nothing that the drill does reaches the node's own disk. Afterwards the process starts again, finds that its disk is
//! old, and catches up.
//!
//! The drill runs two *twins* of the logic. They get the same inputs, and so stay the same, and only the first is heard.
//! A [`Fork`] parts them, and each then tells its own side of one range what an honest node would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use countersign_chain::ownership;
use countersign_credentials::Credentials;
use countersign_memory::MemoryDisk;
use countersign_net::{Network, now};
use countersign_node::{CopyView, Disks, Node};
use countersign_types::disk::DiskError;
use countersign_types::starts::Between;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::history::Answer;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Charter, Machine, Message, Now, Outbox, Peer, ProcessId, RangeId, Role};

use crate::rig::Rig;

const CHECKPOINT_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Twin {
    First,
    Second,
}

/// Who talks with which twin. In all other ranges, and with approvers, the first speaks.
pub struct Fork {
    pub range: RangeId,
    /// A voter that is not listed hears nothing more about the range.
    pub sides: BTreeMap<ProcessId, Twin>,
    pub routers: Twin,
}

/// Returns what is sent in place of a message, if anything.
pub type Rewrite = Box<dyn FnMut(Peer, Message) -> Option<Message>>;

/// Returns what the twins hear in place of a message, if anything. It may answer the message itself.
pub type Overhear = Box<dyn FnMut(Peer, Message, &mut Outbox) -> Option<Message>>;

pub struct Played {
    network: Network,
    pub twins: Twins,
}

pub struct Twins {
    nodes: [(Node, MemoryDisk, Outbox); 2],
    pub fork: Option<Fork>,
    pub rewrite: Rewrite,
    pub overhear: Overhear,
    /// The drill answers the twins' pings for these nodes, so that they do not notice when those are paused.
    pub covers_for: Vec<ProcessId>,
    /// Each node's last answer to a ping, and how the first twin last addressed it.
    pongs: BTreeMap<ProcessId, Message>,
    starts: BTreeMap<ProcessId, Between>,
    /// How each node last addressed the twins.
    their_starts: BTreeMap<ProcessId, Between>,
}

impl Rig<'_> {
    /// Plays the node for the length of `act`, which begins once the cluster is healthy with it.
    pub fn play(&mut self, node: ProcessId, act: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        ensure!(
            !self.options.outside,
            "this drill takes a node's address, so the cluster must run on this machine"
        );
        let acted = self.end(node).and_then(|()| {
            self.played = Some(Played::open(self, node)?);
            self.until("the played node has its copies", |rig| {
                let twin = rig.played()?.twins.node(Twin::First);
                let whole = twin.copies().filter(|copy| copy.ready && copy.checked).count();
                Ok((whole > 0 && whole == rig.map().copies_on(node) as usize).then_some(()))
            })?;
            self.settle()?;
            act(self)
        });
        self.played = None;
        self.start_again(node).and(acted)
    }

    pub fn played(&mut self) -> Result<&mut Played> {
        self.played.as_mut().context("the drill plays no node")
    }
}

impl Played {
    fn open(rig: &Rig, node: ProcessId) -> Result<Self> {
        let start = Credentials { identity: rig.identity(node)?, charters: rig.charters.clone() }.start();
        let address = rig.process(node)?.address.context("cluster.json has no address for the node")?;
        let network = Network::new(start.identity.clone(), start.charter.clone(), Some(address))
            .with_context(|| format!("cannot listen on {address}"))?;
        let began = now();
        let twin = || -> Result<_> {
            let mut disk = MemoryDisk::new(CHECKPOINT_BYTES);
            ownership::claim(&mut disk, &start)?;
            let (wal, store, files) = (Box::new(disk.wal()), Box::new(disk.store()), Box::new(disk.files()));
            let disks = Disks { wal, store, files, page: None };
            Ok((Node::open(start.clone(), disks, Default::default(), began)?, disk, Outbox::default()))
        };
        let twins = Twins {
            nodes: [twin()?, twin()?],
            fork: None,
            rewrite: Box::new(|_, message| Some(message)),
            overhear: Box::new(|_, message, _| Some(message)),
            covers_for: Vec::new(),
            pongs: BTreeMap::new(),
            starts: BTreeMap::new(),
            their_starts: BTreeMap::new(),
        };
        Ok(Self { network, twins })
    }

    pub fn turn(&mut self) -> Result<()> {
        Ok(self.network.turn(&mut self.twins, Duration::ZERO, &mut |_, _| {})?)
    }

    /// Sends notes that neither twin has made.
    pub fn say(&mut self, to: ProcessId, notes: Vec<Note>) -> Result<()> {
        let starts = *self.twins.starts.get(&to).context("the played node has never spoken to that one")?;
        let head = self.twins.node(Twin::First).chain().head();
        self.network
            .outbox()
            .send(to, ReplicaMessage::Notes { head, starts, notes: notes.into(), beat: Default::default() });
        Ok(())
    }
}

impl Twins {
    pub fn node(&self, twin: Twin) -> &Node {
        &self.nodes[twin as usize].0
    }

    pub fn copy(&self, twin: Twin, range: RangeId) -> Result<CopyView<'_>> {
        self.node(twin).copy(range).context("the played node has lost its copy")
    }

    /// The part of a message that passes between a twin and a peer. The twin is sending it, or else `is_hearing` it.
    fn part(&self, twin: Twin, peer: ProcessId, mut message: Message, is_hearing: bool) -> Option<Message> {
        let is_usual = is_hearing || twin == Twin::First;
        let Some(Fork { range, sides, routers }) = &self.fork else { return is_usual.then_some(message) };
        let passes = |of: RangeId| if of == *range { sides.get(&peer) == Some(&twin) } else { is_usual };
        let passes = match &mut message {
            Message::Replica(ReplicaMessage::Notes { notes, .. }) => {
                *notes = notes.iter().filter(|note| passes(note.range)).collect();
                !notes.bytes().is_empty()
            }
            Message::Replica(ReplicaMessage::Piece(piece)) => passes(piece.range),
            // Approvers remember how long the first one's log is, and the second would take its own disk for old.
            Message::Health(HealthMessage::HeartbeatAck { your_mark, .. }) if twin == Twin::Second => {
                *your_mark = None;
                true
            }
            // The second must not learn of a later start of the first.
            Message::Health(HealthMessage::Witnessed(_)) => twin == Twin::First,
            _ if self.charter().role(peer) == Some(Role::Router) => twin == *routers,
            _ => is_usual,
        };
        passes.then_some(message)
    }

    /// No one hears the second twin's pings. Left unanswered, it would shut its peers out, and then take a new start id
    /// that no one records.
    fn answer_ping(&mut self, now: Now, twin: Twin, peer: Peer, message: &Message) {
        let is_unheard = (twin == Twin::Second && self.fork.is_some()) || self.covers_for.contains(&peer.id);
        if let Some(pong) = self.pongs.get(&peer.id)
            && is_unheard
            && matches!(message, Message::Health(HealthMessage::Ping { .. }))
        {
            let (node, _, out) = &mut self.nodes[twin as usize];
            node.handle_message(now, peer, pong.clone(), out);
        }
    }

    /// Gives a twin the notes that it asks of a voter on the other side, so that it takes that voter for a laggard.
    fn answer_for_the_other_side(&mut self, now: Now, twin: Twin, peer: Peer, message: &Message) {
        let (Some(fork), Message::Replica(ReplicaMessage::Notes { head, notes, .. })) = (&self.fork, message)
        else {
            return;
        };
        let is_cut_off = fork.sides.get(&peer.id) != Some(&twin);
        let Some(&starts) = self.their_starts.get(&peer.id).filter(|_| is_cut_off) else { return };
        let answer = |Note { range, from, to, term, body }| {
            let Body::Raft(RaftMessage::Ask(ask)) = body else { return None };
            let noted = ask.claim.asked.unwrap_or(ask.claim.passed);
            let answer = Answer { nonce: ask.nonce, noted, claimed: noted.at.index, ..Answer::default() };
            Some(Note {
                range,
                from: to,
                to: from,
                term,
                body: Body::Raft(RaftMessage::Answer(answer.into())),
            })
        };
        let notes = notes.iter().filter(|note| note.range == fork.range).filter_map(answer).collect();
        let (node, _, out) = &mut self.nodes[twin as usize];
        node.handle_message(
            now,
            peer,
            ReplicaMessage::Notes { head: *head, starts, notes, beat: Default::default() }.into(),
            out,
        );
    }
}

impl Machine for Twins {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        let Some(message) = (self.overhear)(from, message, out) else { return };
        if matches!(message, Message::Health(HealthMessage::Pong { .. })) {
            self.pongs.insert(from.id, message.clone());
        }
        if let Message::Replica(ReplicaMessage::Notes { starts, .. }) = &message {
            self.their_starts.insert(from.id, *starts);
        }
        for twin in [Twin::First, Twin::Second] {
            if let Some(message) = self.part(twin, from.id, message.clone(), true) {
                let (node, _, out) = &mut self.nodes[twin as usize];
                node.handle_message(now, from, message, out);
            }
        }
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, _: &mut Outbox) {
        self.nodes.iter_mut().for_each(|(node, _, out)| node.handle_link_down(now, peer, out));
    }

    fn handle_tick(&mut self, now: Now, _: &mut Outbox) {
        self.nodes.iter_mut().for_each(|(node, _, out)| node.handle_tick(now, out));
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        for twin in [Twin::First, Twin::Second] {
            let (node, disk, said) = &mut self.nodes[twin as usize];
            node.flush(now, said)?;
            if disk.complete_all() {
                node.flush(now, said)?;
            }
            for (to, message) in std::mem::take(&mut said.messages) {
                if let (Twin::First, Message::Replica(ReplicaMessage::Notes { starts, .. })) =
                    (twin, &message)
                {
                    self.starts.insert(to.id, *starts);
                }
                self.answer_for_the_other_side(now, twin, to, &message);
                self.answer_ping(now, twin, to, &message);
                let message = self.part(twin, to.id, message, false);
                out.send_any(to, message.and_then(|message| (self.rewrite)(to, message)));
            }
        }
        Ok(())
    }

    fn charter(&self) -> &Arc<Charter> {
        self.node(Twin::First).charter()
    }
}
