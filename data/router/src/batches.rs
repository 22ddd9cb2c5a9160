//! Turns the requests that wait for a node into one message of reads and one of writes.

use countersign_types::wire::Packed;
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Failure, Now, Outbox, ProcessId};

use crate::Router;
use crate::limits::RESEND;
use crate::paths::queue::Size;
use crate::table::Stage;

impl Router {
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
            if pending.command.writes {
                self.push_write((node, number), floor, &mut writes);
            } else {
                pending.note_challenge(*challenge.get_or_insert_with(|| {
                    self.challenges += 1;
                    let drawn = self.own_key.challenge(session, self.challenges);
                    self.enrolment.marking.map_or(drawn, |it| it.challenge(drawn))
                }));
                self.push_read(now, (node, number), &mut requests, out);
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
