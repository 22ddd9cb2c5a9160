//! Turns the requests that wait for a node into one message of reads and one of writes.
//!
//! Each is encoded once. A write's bytes are sealed for every copy, and a read's also go to the followers whose opinions
//! it needs. If there is no one to ask, the read goes through the log.

use countersign_types::sessions::Ticket;
use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::wire::write::{InPlace, Sealed, SealedWrite, WriteRequest, push_tag};
use countersign_types::wire::{MAX_BATCH_ITEMS, Packed};
use countersign_types::{Failure, Now, Outbox, ProcessId, codec};

use crate::Router;
use crate::leaders::Candidates;
use crate::limits::{OPINION_BATCH_BYTES, RESEND};
use crate::offers;
use crate::queue::Size;
use crate::table::{Pending, Stage};

/// The requests for opinions that will go to one node at the end of this turn.
pub struct Opinions {
    requests: Packed<Request>,
    count: usize,
}

impl Opinions {
    fn new(node: ProcessId, consulted: &mut Vec<ProcessId>) -> Self {
        consulted.push(node);
        Self { requests: Packed::reused(), count: 0 }
    }

    /// Takes the encoding of the request for the `claim`, whose first byte says what is wanted.
    fn add(&mut self, claim: &[u8]) {
        self.requests.push(&Wanted::Opinion);
        self.requests.extend_encoded(&claim[1..]);
        self.count += 1;
    }

    fn is_full(&self) -> bool {
        self.count >= MAX_BATCH_ITEMS || self.requests.bytes().len() >= OPINION_BATCH_BYTES
    }
}

impl Router {
    /// Asks for one more opinion of a read. If the turn's batch is full, that opinion is late like a lost one.
    pub(crate) fn ask_follower(&mut self, number: u64, node: ProcessId) {
        let Some(Pending { range, room, command, tally, .. }) = self.table.get(number) else { return };
        let opinions =
            self.links[node].opinions.get_or_insert_with(|| Opinions::new(node, &mut self.consulted));
        let request = Request {
            wanted: Wanted::Claim,
            number,
            range: *range,
            reply_room: room.bytes() as u32,
            after: tally.awaited_index(*range),
            command: (),
        };
        if !opinions.is_full() {
            opinions.add(&[&codec::encode(&request)[..], command].concat());
        }
    }

    pub(crate) fn send_opinions(&mut self, now: Now, out: &mut Outbox) {
        let (head, session) = (self.chain.head(), self.session);
        for node in self.consulted.drain(..) {
            self.leases.renew(node, now.steady_ms);
            if let Some(Opinions { requests, .. }) = self.links[node].opinions.take() {
                out.send(node, ClientMessage::Requests { head, session, challenge: 0, requests });
            }
        }
    }

    /// Sends `node` as much of one queue as its window allows.
    pub(crate) fn send_batch(&mut self, now: Now, node: ProcessId, size: Size, floor: u64, out: &mut Outbox) {
        if self.links[node][size].waiting.is_empty() {
            return;
        }
        let (mut requests, mut writes) = (Packed::reused(), Packed::reused());
        let (head, session) = (self.chain.head(), self.session);
        self.links[node].asked_ms.get_or_insert(now.steady_ms);
        let mut challenge = None;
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
            // A leader that has lost a voter was slow because it waited for the others, and may well be quick now.
            let is_down = |&voter: &ProcessId| self.links[voter].down;
            if self.links[node].is_too_late_to_seal(pending, now.steady_ms)
                && !self.leaders.members(self.chain.map(), pending.range).0.iter().any(is_down)
            {
                self.give_up(now, number, Failure::Overloaded);
                continue;
            }
            self.links[node].send(pending, lent);
            self.counters.attempts += 1;
            (pending.has_left, pending.sent_ms) = (true, now.steady_ms);
            let due_ms = pending.enter(Stage::Sent(node), now.steady_ms, RESEND.first_ms);
            let (range, reply_room) = (pending.range, pending.room.bytes() as u32);
            let (map, identity, charter) = (self.chain.map(), self.chain.identity(), self.chain.charter());
            if pending.command.writes {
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
                let passed_over =
                    if let Wanted::AgreedWithout(node) = pending.wanted { Some(node) } else { None };
                codec::with_buffer(|bytes| {
                    codec::encode_into(&Sealed::new(ticket, trouble.former, ()), bytes);
                    bytes.extend_from_slice(command);
                    codec::encode_into(&self.stamp, bytes);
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
            } else {
                pending.note_challenge(*challenge.get_or_insert_with(|| {
                    self.challenges += 1;
                    self.own_key.challenge(session, self.challenges)
                }));
                let mut seconds = Candidates::new();
                if pending.wanted == Wanted::Claim {
                    self.leaders.seconds(map, (range, node), self.ticks, &self.links, &mut seconds);
                    if seconds.is_empty() {
                        pending.wanted = Wanted::Agreed;
                        self.counters.reads_through_log += 1 + pending.sharers.len() as u64;
                    }
                    pending.tally.begun_ms.get_or_insert(now.steady_ms);
                    self.leaders
                        .members(map, range)
                        .0
                        .iter()
                        .for_each(|&voter| self.leases.need(voter, now.steady_ms));
                }
                let (start, wanted) = (requests.bytes().len(), pending.wanted);
                let after = pending.tally.awaited_index(range);
                requests.push(&Request { wanted, number, range, reply_room, after, command: () });
                requests.extend_encoded(&pending.command);
                pending.tally.forget_silent();
                for &second in seconds.iter().filter(|&&second| pending.tally.ask(second)) {
                    let batch = &mut self.links[second].opinions;
                    let opinions = batch.get_or_insert_with(|| Opinions::new(second, &mut self.consulted));
                    opinions.add(&requests.bytes()[start..]);
                    if let Some(Opinions { requests, .. }) = batch.take_if(|it| it.is_full()) {
                        out.send(second, ClientMessage::Requests { head, session, challenge: 0, requests });
                    }
                }
            }
            self.table.set_timer(number, due_ms);
        }
        if !writes.is_empty() {
            out.send(node, ClientMessage::Writes { head, writes });
        }
        if let Some(challenge) = challenge {
            self.leases.renew(node, now.steady_ms);
            out.send(node, ClientMessage::Requests { head, session, challenge, requests });
        }
    }
}
