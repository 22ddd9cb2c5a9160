//! An envelope's body: a label, a message, and a tag over both under the key that origin and node share.
//!
//! An origin numbers the *ways* that it takes to a node, and each end numbers its envelopes within a way. An honest forwarder
//! keeps their order. So a number that does not rise is a repeat, and one that leaps shows a loss.

use countersign_types::seal::{Key, Keys};
use countersign_types::wire::Protocol;
use countersign_types::wire::policy::{Breach, Channel};
use countersign_types::{Charter, Identity, Message, ProcessId, Role, codec};
use serde::{Deserialize, Serialize};

use crate::Arrival;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    /// The origin's, so that no envelope serves another thread or a later start.
    #[serde(with = "codec::fixed")]
    pub session: u64,
    /// Both directions have one key.
    pub is_from_origin: bool,
    pub way: u32,
    pub serial: u64,
    /// From a node: it has missed one of this way's envelopes.
    pub has_missed: bool,
}

/// An envelope whose tag fits.
pub struct Opened<'a> {
    pub label: Label,
    kind: u8,
    message: &'a [u8],
}

impl Opened<'_> {
    /// It is held to the policy of a link between its two ends.
    #[inline]
    pub fn read(self) -> Arrival {
        let (from, to) =
            if self.label.is_from_origin { (Role::Router, Role::Node) } else { (Role::Node, Role::Router) };
        let admitted = Channel { from, to, protocol: Protocol::NEWEST }.admit(self.kind, self.message.len());
        match admitted.and_then(|it| it.decode(self.message)) {
            // Envelopes within envelopes could go to any depth.
            Ok(inner @ Message::Forward(_)) => {
                Arrival::Refused(Breach::WrongRole { kind: inner.kind(), from, to })
            }
            decoded => decoded.map_or_else(Arrival::Refused, Arrival::Message),
        }
    }
}

/// One end's keys.
pub struct Sealer {
    pub identity: Identity,
    is_origin: bool,
    keys: Keys,
}

impl Sealer {
    pub fn new(identity: Identity, is_origin: bool) -> Self {
        Self { identity, is_origin, keys: Keys::default() }
    }

    #[inline]
    fn key(&mut self, peer: ProcessId, charter: &Charter) -> Option<Key> {
        let role = if self.is_origin { Role::Node } else { Role::Router };
        (charter.role(peer) == Some(role)).then(|| self.keys.with(peer, &self.identity, charter))?
    }

    /// Gives `send` the body, unless the peer may have no link.
    #[inline]
    pub fn seal(
        &mut self,
        to: ProcessId,
        charter: &Charter,
        label: Label,
        message: &Message,
        send: impl FnOnce(&[u8]),
    ) {
        let Some(key) = self.key(to, charter) else { return };
        codec::with_buffer(|body| {
            codec::encode_into(&(label, message.kind() as u8, Protocol::NEWEST.spell(message)), body);
            body.extend_from_slice(&key.envelope(body).0);
            send(body)
        })
    }

    /// A tag that does not fit accuses no one, since the two ends' charters may differ.
    #[inline]
    pub fn open<'a>(&mut self, from: ProcessId, charter: &Charter, body: &'a [u8]) -> Option<Opened<'a>> {
        let (contents, tag) = body.split_last_chunk()?;
        let mut message = contents;
        let (label, kind): (Label, u8) = codec::take(&mut message)?;
        let fits = self.key(from, charter)?.envelope(contents).0 == *tag;
        (fits && label.is_from_origin != self.is_origin).then_some(Opened { label, kind, message })
    }
}

/// The next numbers that are due in the last two ways, by the parity of the way. What is late on the old way still counts.
#[derive(Default)]
pub struct Due([(u32, u64); 2]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Repeat,
    Next,
    Leap,
}

impl Due {
    #[inline]
    pub fn take(&mut self, &Label { way, serial, .. }: &Label) -> Order {
        let due = &mut self.0[way as usize % 2];
        if (way, serial) < *due {
            return Order::Repeat;
        }
        let next = if due.0 == way { due.1 } else { 0 };
        *due = (way, serial.saturating_add(1));
        if serial == next { Order::Next } else { Order::Leap }
    }
}
