//! Between a forwarder and the processes whose messages it passes on. `countersign-forwarding` says how they are used.

use serde::{Deserialize, Serialize};

use super::Packed;
use crate::{Bytes, Millis, Peer, ProcessId, codec};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ForwardMessage {
    /// To a forwarder. Each envelope names its addressee.
    Pass(Packed<Envelope>),
    /// From a forwarder. Each envelope names its sender.
    Passed(Packed<Envelope>),
    /// The forwarder's link to this peer has closed, or could not be made.
    Hangup(End),
    /// To a forwarder, with the time by the sender's steady clock.
    Probe(Millis),
    Echo(Millis),
}

/// A [`Peer`], as the forwarder knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct End(ProcessId, u32);

impl From<Peer> for End {
    fn from(Peer { id, guest }: Peer) -> Self {
        Self(id, guest)
    }
}

impl From<End> for Peer {
    fn from(End(id, guest): End) -> Self {
        Self { id, guest }
    }
}

/// Only the two ends can make or check its `body`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope<B = Bytes> {
    pub end: End,
    pub body: B,
}

impl Packed<Envelope> {
    #[inline]
    pub fn push_envelope(&mut self, end: Peer, body: &[u8]) {
        codec::encode_into(
            &Envelope { end: end.into(), body: serde_bytes::Bytes::new(body) },
            self.bytes_mut(),
        );
    }

    #[inline]
    pub fn envelopes(&self) -> impl Iterator<Item = (Peer, &[u8])> {
        self.views::<Envelope<&[u8]>>().map(|(Envelope { end, body }, _)| (end.into(), body))
    }
}
