//! Asks a read's leader for its claim, and followers for their opinions.
//!
//! A read is encoded once, and the followers get the same bytes. If there is no one to ask, it goes through the log.

use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::wire::{MAX_BATCH_ITEMS, Packed};
use countersign_types::{Now, Outbox, ProcessId, codec};

use crate::Router;
use crate::limits::OPINION_BATCH_BYTES;
use crate::paths::leaders::Candidates;
use crate::table::Pending;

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
        if self.enrolment.is_paused {
            return;
        }
        let (head, session, challenge) = (self.chain.head(), self.session, self.enrolment.plain_challenge());
        for node in self.consulted.drain(..) {
            self.leases.renew(node, now.steady_ms);
            if let Some(Opinions { requests, .. }) = self.links[node].opinions.take() {
                out.send(node, ClientMessage::Requests { head, session, challenge, requests });
            }
        }
    }

    /// Adds an attempt of a read to the `requests` for its leader.
    #[inline(always)]
    pub(crate) fn push_read(
        &mut self,
        now: Now,
        (node, number): (ProcessId, u64),
        requests: &mut Packed<Request>,
        out: &mut Outbox,
    ) {
        let Some(pending) = self.table.get_mut(number) else { return };
        let (range, reply_room) = (pending.range, pending.room.bytes() as u32);
        let (map, session) = (self.chain.map(), self.session);
        let mut seconds = Candidates::new();
        if self.enrolment.is_telling() {
            self.leaders.members(map, range).0.iter().for_each(|&copy| self.enrolment.tell(copy, out));
        }
        if pending.wanted == Wanted::Claim {
            self.leaders.seconds(map, (range, node), self.ticks, &self.links, &mut seconds);
            if seconds.is_empty() {
                pending.wanted = Wanted::Agreed;
                self.counters.reads_through_log += 1 + pending.sharers.len() as u64;
            }
            // Most attempts of a search find no leader, and a slow follower is needed to elect one.
            if self.searches.covers(range) {
                seconds.retain(|second| !self.links[*second].on_probation);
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
                let (head, challenge) = (self.chain.head(), self.enrolment.plain_challenge());
                out.send(second, ClientMessage::Requests { head, session, challenge, requests });
            }
        }
    }
}
