//! Turns the requests that wait for a node into one message of reads and one of writes, and seals the writes.

use countersign_types::seal::Sealable;
use countersign_types::sessions::Ticket;
use countersign_types::wire::Packed;
use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::wire::write::{InPlace, Sealed, SealedWrite, WriteRequest, push_tag};
use countersign_types::{Now, Outbox, ProcessId, codec};

use crate::Router;
use crate::limits::{LARGE_BYTES, RESEND};
use crate::queue::Size;
use crate::table::Stage;

impl Router {
    /// Sends `node` as much of one queue as its window allows.
    pub(crate) fn send_batch(&mut self, now: Now, node: ProcessId, size: Size, floor: u64, out: &mut Outbox) {
        if self.links[node][size].waiting.is_empty() {
            return;
        }
        let (mut requests, mut writes) = (Packed::reused(), Packed::reused());
        let lent = self.links[node].spare_bytes_each();
        while let Some(&(number, _)) = self.links[node][size].waiting.front() {
            let link = &mut self.links[node];
            let pending =
                self.table.get_mut(number).filter(|it| it.stage == Stage::Queued(node) && it.size == size);
            if pending.as_ref().is_some_and(|pending| !link.has_room(pending, now.steady_ms)) {
                break;
            }
            link[size].waiting.pop_front();
            let Some(pending) = pending else { continue };
            link.send(pending, lent);
            self.counters.attempts += 1;
            (pending.has_left, pending.sent_ms) = (true, now.steady_ms);
            let due_ms = pending.enter(Stage::Sent(node), now.steady_ms, RESEND.first_ms);
            let (range, reply_room) = (pending.range, pending.room.bytes() as u32);
            if pending.writes {
                let (ticket, trouble) = (Ticket { session: self.session, number, floor }, pending.trouble());
                let (identity, charter, buffer) =
                    (self.chain.identity(), self.chain.charter(), &mut self.sealing);
                buffer.clear();
                codec::encode_into(&Sealed::new(ticket, trouble.former, &pending.command), buffer);
                let (sealable, mut tags) = (Sealable::new(buffer), smallvec::SmallVec::<[u8; 64]>::new());
                for &copy in self.leaders.members(self.chain.map(), range).0.iter().chain(&trouble.unmapped) {
                    if let Some(key) = self.keys.with(copy, identity, charter) {
                        push_tag(&mut tags, copy, key.seal_shared(&sealable));
                    }
                }
                let write = SealedWrite::<InPlace> {
                    charter: charter.number,
                    tags: tags[..].into(),
                    bytes: buffer[..].into(),
                };
                let passed_over =
                    if let Wanted::AgreedWithout(node) = pending.wanted { Some(node) } else { None };
                writes.push(&WriteRequest { range, reply_room, passed_over, write });
            } else {
                self.ask_opinions(number, node, out);
                let pending = self.table.get(number).expect("it has just been sent");
                requests.push(&Request {
                    number,
                    range,
                    reply_room,
                    wanted: pending.wanted,
                    command: &pending.command,
                });
            }
            self.table.set_timer(number, due_ms);
        }
        if self.sealing.capacity() > LARGE_BYTES {
            self.sealing = Vec::new();
        }
        let (head, session) = (self.chain.head(), self.session);
        if !writes.is_empty() {
            out.send(node, ClientMessage::Writes { head, writes });
        }
        if !requests.is_empty() {
            out.send(node, ClientMessage::Requests { head, session, floor, requests });
        }
    }
}
