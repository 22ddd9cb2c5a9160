//! Carries messages between a node and a router in its process, with no encoding, TLS or socket.

use std::sync::{Arc, Mutex, OnceLock};

use countersign_types::{Message, Peer, ProcessId};
use mio::Waker;

pub(crate) const GUEST: u16 = u16::MAX;

pub(crate) struct End {
    pub peer: Peer,
    pub inbox: Mutex<Vec<Message>>,
    pub waker: Arc<Waker>,
}

/// The router's, and the node's.
pub(crate) static ENDS: [OnceLock<End>; 2] = [OnceLock::new(), OnceLock::new()];

pub(crate) fn join(id: ProcessId, listens: bool, waker: Arc<Waker>) {
    if countersign_types::trial("router-inside") {
        let peer = Peer { id, guest: if listens { 0 } else { GUEST.into() } };
        ENDS[usize::from(listens)].get_or_init(|| End { peer, inbox: Mutex::default(), waker });
    }
}
