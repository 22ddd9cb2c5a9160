//! Encodes a write once, and seals those bytes for every copy.

use countersign_types::sessions::Ticket;
use countersign_types::wire::Packed;
use countersign_types::wire::client::Wanted;
use countersign_types::wire::write::{InPlace, Sealed, SealedWrite, WriteRequest, push_tag};
use countersign_types::{ProcessId, codec};

use super::offers;
use crate::Router;

impl Router {
    /// Adds an attempt of a write to the `writes` for its leader: the write itself, its offer or its cancellation.
    #[inline(always)]
    pub(crate) fn push_write(
        &mut self,
        (node, number): (ProcessId, u64),
        floor: u64,
        writes: &mut Packed<WriteRequest>,
    ) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (range, reply_room, session) = (pending.range, pending.room.bytes() as u32, self.session);
        let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
        let welcome = self.leaders.welcome(range);
        let members = self.leaders.members(map, range);
        if offers::is_due((pending, node), members, welcome, &self.links, self.ticks) {
            self.counters.offers += 1;
        } else {
            pending.seal(node);
        }
        let (ticket, trouble) = (Ticket { session, number, floor }, pending.trouble());
        let stand_in = offers::stand_in(pending, welcome);
        let cancellation = trouble.cancellation.as_ref().map(|it| &it.command);
        let command = cancellation.or(stand_in.as_ref()).unwrap_or(&pending.command);
        let copies = members.0.iter().chain(&trouble.unmapped).filter(|_| pending.is_sealed);
        let passed_over = if let Wanted::AgreedWithout(node) = pending.wanted { Some(node) } else { None };
        codec::with_buffer(|bytes| {
            codec::encode_into(&Sealed::new(ticket, trouble.former, ()), bytes);
            bytes.extend_from_slice(command);
            codec::encode_into(&self.stamp, bytes);
            if let Some(marking) = &self.enrolment.marking {
                codec::encode_into(marking, bytes);
            }
            self.tags.clear();
            for &copy in copies {
                if let Some(key) = self.keys.with(copy, identity, charter) {
                    push_tag(&mut self.tags, copy, key.seal(bytes));
                }
            }
            let (charter, tags) = (charter.number, self.tags[..].into());
            let write = SealedWrite::<InPlace> { charter, tags, bytes: bytes[..].into() };
            writes.push(&WriteRequest { range, reply_room, passed_over, write });
        });
    }
}
