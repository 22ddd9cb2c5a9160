//! Carries routers' messages to a cell through one *forwarder*, so that links are few and each packet is full. It does no I/O.
//!
//! ```text
//!  origin ──┐               ┌── node       Ways         at the origin, the client's router: which way each message goes
//!  origin ──┼── forwarder ──┼── node       Forwarder    in each router that has an address
//!  origin ──┘               └── node       Reception    at the node, to which an origin is then an ordinary guest
//! ```
//!
//! Each message travels in an `envelope` that only origin and node can make. So a forwarder can drop it or delay it, as the
//! network can, and do nothing else. `dealing` gives each cell two forwarders, and `pace` times them.
//!
//! An origin leaves a forwarder that hangs up, is far slower than the other, loses an envelope, or is outrun by a direct ping.
//! With neither left it goes direct. `journal/decisions/forwarders.md` has the figures.

mod dealing;
mod envelope;
mod forwarder;
mod limits;
mod pace;
mod post;
mod reception;
mod ways;

use countersign_types::wire::policy::Breach;
use countersign_types::{LinkEvent, Machine, Message, Now, Outbox, Peer};
pub use dealing::{Pair, deal};
pub use forwarder::Forwarder;
pub use limits::LEAST_FORWARDERS;
pub use reception::Reception;
pub use ways::Ways;

/// What has come from a peer through a forwarder, as a link would give it.
#[derive(Debug)]
pub enum Arrival {
    Message(Message),
    Refused(Breach),
    /// A hint only, as a closed link is.
    Closed,
}

/// Hands them to a node.
pub fn deliver(
    arrivals: Vec<(Peer, Arrival)>,
    now: Now,
    machine: &mut (impl Machine + ?Sized),
    out: &mut Outbox,
) {
    for (origin, arrival) in arrivals {
        match arrival {
            Arrival::Message(message) => machine.handle_message(now, origin, message, out),
            Arrival::Refused(breach) => machine.handle_link_event(now, origin, LinkEvent::Refused(breach)),
            Arrival::Closed => machine.handle_link_down(now, origin, out),
        }
    }
}
