//! A coordinator and an approver whose keys an attacker holds.
//!
//! Each runs the honest program, which keeps it well informed, and the attacker drops, rewrites and adds to
//! what that program sends.

mod approver;
mod coordinator;
mod garble;

use countersign_types::block::Block;
use countersign_types::{Bytes, Message, Peer, ProcessId};

use crate::world::World;

/// What the liars have seen, and may use again.
#[derive(Default)]
pub struct Lies {
    batches: Vec<Bytes>,
    proposals: Vec<std::sync::Arc<Block>>,
}

impl World<'_> {
    /// Returns what is sent in place of `message`, if anything.
    pub fn twist(&mut self, from: ProcessId, to: Peer, message: Message) -> Option<Message> {
        self.overhear(&message);
        if self.scenario.lying_approver == Some(from) {
            self.twist_as_approver(from, to, message)
        } else if self.scenario.lying_coordinator == Some(from) && self.harm.storming {
            self.twist_as_coordinator(from, message)
        } else {
            Some(message)
        }
    }
}
