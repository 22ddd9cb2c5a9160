//! The leader sweeps out the `ONCE` ids that have been kept for long enough.

use countersign_kv as kv;
use countersign_types::Bytes;
use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::wire::replica::{Cursor, Written};

use super::Replica;
use crate::host::Host;
use crate::walk;

const SWEEP_BYTES: usize = 256 << 10;

impl Replica {
    /// Deletes the expired ids in the next piece. While it finds any, it goes on at the next tick.
    pub fn sweep_expired(&mut self, host: &mut Host) {
        let (clock, span) = (self.clock(host), self.shape().span.clone());
        let may_write = self.serves() && self.proposed.is_empty() && !self.is_handing_over();
        let Some(leader) = self.leader_mut().filter(|_| may_write) else { return };
        let from = leader.sweep.take().unwrap_or(Cursor { space: Space::Once, key: Bytes::new() });
        let mut effects = Vec::new();
        let next = walk::piece(&mut *host.store, &span, &from, SWEEP_BYTES, |space, key, value| {
            if kv::is_expired(space, value, clock) && !leader.writes.touches(space, key) {
                effects.push(Effect { space, key: Bytes::copy_from_slice(key), value: None });
            }
        });
        leader.sweep = host.checked(next).flatten();
        if !effects.is_empty() {
            host.lists.expiring.insert(self.range());
            self.log_write(host, None, Written { client: None, clock_ms: clock.now_ms, effects });
        }
    }
}
