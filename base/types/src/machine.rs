//! How a role's logic meets the world. The same [`Machine`] runs on sockets and in the simulator.

use std::net::IpAddr;
use std::sync::Arc;

use crate::disk::DiskError;
use crate::wire::policy::Breach;
use crate::{Build, Charter, Message, Millis, ProcessId};

/// How often a runtime calls [`Machine::handle_tick`].
pub const TICK_MS: Millis = 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never goes back, and ignores changes to the date. Starts anywhere.
    pub steady_ms: Millis,
    /// Unix time. May jump either way.
    pub unix_ms: Millis,
}

/// An authenticated sender or receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    pub id: ProcessId,
    /// 0 for the node or approver that listens at its charter address. Any other value names one
    /// connection that a process dialled, since several clients may share a key.
    pub guest: u32,
}

impl From<ProcessId> for Peer {
    fn from(id: ProcessId) -> Self {
        Self { id, guest: 0 }
    }
}

/// Messages for the runtime to send. Any of them may be lost, delayed, repeated or reordered.
#[derive(Debug, Default)]
pub struct Outbox {
    pub messages: Vec<(Peer, Message)>,
}

impl Outbox {
    pub fn send(&mut self, to: impl Into<Peer>, message: impl Into<Message>) {
        self.messages.push((to.into(), message.into()));
    }

    pub fn send_any(&mut self, to: Peer, message: Option<impl Into<Message>>) {
        self.messages.extend(message.map(|message| (to, message.into())));
    }
}

/// What a runtime has learnt about a peer, apart from its messages.
#[derive(Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// Comes before the link's first message.
    Opened(Build),
    /// One of its messages was dropped.
    Refused(Breach),
    /// For some seconds it has sent more than its key's share of this process's time can read.
    Flooded,
    /// A node has just taken a large part of another node's time. An honest one under load does so too.
    Demanding,
    /// Another process has used its key meanwhile. These are the addresses of the two hosts.
    KeyShared([IpAddr; 2]),
    /// Someone was refused a link for using a key that this member had before a rotation or its retirement.
    ReplacedKey,
    /// It says that operators have signed the upgrade to this release, which this process has yet to see. Its next message may
    /// hold what the release before cannot read.
    Upgraded,
}

/// A role's logic. It reads no clock, opens no socket and draws randomness only from a seed it was given.
pub trait Machine {
    /// `from` is authenticated, and its role may send this kind of message. Otherwise it may be any lie that decodes.
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox);

    fn handle_link_event(&mut self, _now: Now, _peer: Peer, _event: LinkEvent) {}

    /// A connection to `peer` closed or could not be made. A hint only: silent failures give none.
    fn handle_link_down(&mut self, _now: Now, _peer: Peer, _out: &mut Outbox) {}

    fn handle_tick(&mut self, now: Now, out: &mut Outbox);

    /// Called after each batch of the calls above and whenever the disk finishes something, before the
    /// runtime waits again. After an error the process must stop without sending `out`.
    fn flush(&mut self, _now: Now, _out: &mut Outbox) -> Result<(), DiskError> {
        Ok(())
    }

    /// The newest charter that it has verified: the runtime's only source of keys and addresses. The process
    /// stops if this calls for rules that it does not know.
    fn charter(&self) -> &Arc<Charter>;
}
