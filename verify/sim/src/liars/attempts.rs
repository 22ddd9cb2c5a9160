//! What a lying node does in an attempt at a snapshot.

use countersign_types::attempt::Attempt;
use countersign_types::wire::attempts::{ToDriver, ToNode};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Peer, ProcessId};
use rand::RngExt;

use crate::world::World;

impl World<'_> {
    /// It disarms at once, and so serves unmarked reads and writes, but says that it has stayed armed. It may also give each
    /// range's change as another's.
    pub(super) fn twist_attempt(
        &mut self,
        liar: ProcessId,
        (attempt, mut message): (Attempt, ToDriver),
    ) -> (Attempt, ToDriver) {
        match &mut message {
            ToDriver::Armed { arming, changes } if self.tells_any("lie: false arming") => {
                self.lies.arming = Some(*arming);
                let defiance = ClientMessage::AttemptToNode((attempt, ToNode::Defy).into());
                self.deliver(0, Peer { id: attempt.driver, guest: u32::MAX }, liar.into(), defiance.into());
                if let [(one, _), .., (other, _)] = &mut changes[..]
                    && self.random.random()
                {
                    std::mem::swap(one, other);
                }
            }
            ToDriver::Ended(arming @ None) => *arming = self.lies.arming,
            _ => {}
        }
        (attempt, message)
    }
}
