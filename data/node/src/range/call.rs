//! A router's request, on its way through the node.

use countersign_kv as kv;
use countersign_raft::Index;
use countersign_types::attempt::Marking;
use countersign_types::command::{Command, Reply};
use countersign_types::sessions::Ticket;
use countersign_types::spent::{AtNode, Phase, Stopwatch};
use countersign_types::transaction::Since;
use countersign_types::wire::client::{Outcome, Wanted};
use countersign_types::wire::write::SealedWrite;
use countersign_types::{Millis, Peer, ProcessId};

use super::purge::Listed;
use crate::env::Env;
use crate::work::budget::{Class, LOOKUP_WORK, WRITE_WORK, bytes_work};

pub struct Call {
    pub from: Peer,
    pub ticket: Ticket,
    pub reply_room: u32,
    pub wanted: Wanted,
    /// For a read: the entry that it waits for, or 0.
    pub after: Index,
    pub command: Command,
    /// For a write: what its router sent, and the numbers that it has had before.
    pub sealed: Option<SealedWrite>,
    pub former: Option<(u64, u64)>,
    pub stamp: Option<countersign_types::feed::Stamp>,
    pub marking: Option<Marking>,
    /// For a write: its key may only read.
    pub is_readers: bool,
    pub class: Class,
    /// It has counted towards its range's load.
    pub is_counted: bool,
    /// A background task has read its rows.
    pub is_fetched: bool,
    /// And its pages of remembered replies, through this row.
    pub fetched_page: u64,
    pub listed: Option<Box<Listed>>,
    /// If it has had to wait for a lock.
    pub place: Option<Box<Place>>,
    pub watch: Stopwatch,
}

/// A call's place among those that wait for locks. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub since: Since,
    pub driver: u64,
    pub arrival: u64,
    pub arrived_ms: Millis,
}

impl Call {
    pub fn new(
        from: Peer,
        ticket: Ticket,
        reply_room: u32,
        wanted: Wanted,
        command: Command,
        env: &Env,
    ) -> Self {
        let class = if loop_work(&command) <= env.budgets.step_work(Class::Light) {
            Class::Light
        } else {
            Class::Heavy
        };
        Self {
            from,
            ticket,
            reply_room,
            wanted,
            after: 0,
            command,
            sealed: None,
            former: None,
            stamp: None,
            marking: None,
            is_readers: false,
            class,
            is_counted: false,
            is_fetched: false,
            fetched_page: 0,
            listed: None,
            place: None,
            watch: Stopwatch::start(Phase::Node, env.clock.steady_ms),
        }
    }

    /// For a call that must wait, so that it does not keep the message that it came in.
    pub fn kept(mut self) -> Self {
        self.sealed.iter_mut().for_each(|write| write.bytes = write.bytes.kept());
        self
    }

    /// About the memory that it takes while it waits.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + kv::command_bytes(&self.command)
            + self.sealed.as_ref().map_or(0, |it| it.bytes.len())
    }

    /// Whether it is a write without its seal, whose router asks only whether it would be taken.
    pub fn is_offer(&self) -> bool {
        self.sealed.as_ref().is_some_and(|write| write.tags.is_empty())
    }

    /// Where its time here has gone so far. A router times its leader only.
    #[inline]
    pub fn spent(&self, env: &Env) -> AtNode {
        if self.wanted == Wanted::Opinion {
            AtNode::default()
        } else {
            self.watch.at_node(env.clock.steady_ms)
        }
    }

    pub fn cancels(&self) -> bool {
        matches!(self.command, Command::Cancel { .. })
    }

    /// A follower refuses by giving no opinion.
    pub fn refusal(&self, reason: Outcome) -> Outcome {
        if self.wanted == Wanted::Opinion { Outcome::Opinion(Default::default()) } else { reason }
    }

    /// The follower whose agreement its router does not want.
    pub fn passed_over(&self) -> Option<ProcessId> {
        if let Wanted::AgreedWithout(node) = self.wanted { Some(node) } else { None }
    }
}

/// Refuses a reply for which the router has set too little aside, so that its window is a true bound.
#[inline]
pub fn needs_room(reply: &Reply, room: u32) -> Option<Outcome> {
    let bytes = u32::try_from(kv::reply_bytes(reply)).unwrap_or(u32::MAX);
    if bytes > room { Some(Outcome::NeedsRoom(bytes)) } else { None }
}

/// The most work that a command makes the loop do. A read that turns out to be large goes to the background.
fn loop_work(command: &Command) -> usize {
    if command.is_comparable() {
        return 0;
    }
    // While a snapshot is open, it keeps as many old values as one step may.
    if matches!(command, Command::Purge { .. }) {
        return usize::MAX;
    }
    kv::command_keys(command) * (LOOKUP_WORK + WRITE_WORK) + bytes_work(kv::command_bytes(command))
}
