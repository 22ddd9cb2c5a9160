//! Admits a router's request, and hands it to the copy that leads its key.

use countersign_kv as kv;
use countersign_types::command::{Command, Op};
use countersign_types::sessions::Ticket;
use countersign_types::wire::Packed;
use countersign_types::wire::client::{Outcome, Request};
use countersign_types::{Peer, RangeId, Role};

use crate::Node;
use crate::backlog::loop_work;
use crate::copies::PREFETCHED_ITEMS;
use crate::replica::{Admission, Attempt, Call};
use crate::work::{Blocked, Class};

impl Node {
    pub(crate) fn serve(&mut self, from: Peer, session: u64, floor: u64, requests: &Packed<Request>) {
        let may_write = self.host.chain.charter().role(from.id) == Some(Role::Router);
        let (mut requests, mut chunk) = (requests.iter().peekable(), Vec::with_capacity(PREFETCHED_ITEMS));
        while requests.peek().is_some() {
            chunk.extend(requests.by_ref().take(PREFETCHED_ITEMS));
            self.prefetch(&chunk);
            for Request { number, range, reply_room, command } in chunk.drain(..) {
                let ticket = Ticket { session, number, floor };
                match kv::check(&command) {
                    Ok(()) if command.writes() && !may_write => {
                        self.host.post.respond(
                            from,
                            number,
                            Outcome::Invalid("this key may only read".into()),
                        );
                    }
                    Ok(()) => {
                        let is_light = loop_work(&command) <= self.host.budgets.step_work(Class::Light);
                        let class = if is_light { Class::Light } else { Class::Heavy };
                        let call = Call {
                            from,
                            ticket,
                            reply_room,
                            command,
                            class,
                            is_counted: false,
                            is_fetched: false,
                        };
                        self.submit(range, call);
                    }
                    Err(reason) => self.host.post.respond(from, number, Outcome::Invalid(reason)),
                }
            }
        }
    }

    fn prefetch(&mut self, requests: &[Request]) {
        if requests.len() == 1 {
            return;
        }
        self.copies.prefetch(requests.iter().map(|request| (request.range, request.command.writes())));
        self.host.store.prefetch(&mut requests.iter().filter_map(|request| match &request.command {
            Command::One(Op::Get { key }) => Some(&key[..]),
            _ => None,
        }));
    }

    /// Retries the requests that were queued while `range` was between leaders.
    pub(crate) fn serve_waiting(&mut self, range: RangeId) {
        let Some(replica) = self.copies.get_mut(range) else { return };
        for call in replica.take_waiting(&mut self.host) {
            self.submit(range, call);
        }
    }

    pub(crate) fn dispatch(&mut self, hint: RangeId, mut call: Call) {
        let (host, from, number) = (&mut self.host, call.from, call.ticket.number);
        host.budgets.charge(call.class, 1);
        let Some(replica) = self.copies.route(hint, call.command.route()) else {
            return host.post.respond(from, number, Outcome::NotHere);
        };
        let (range, writes) = (replica.range(), call.command.writes());
        let outcome = match replica.admit(host, &mut call, writes) {
            Admission::Refuse(outcome) => Some(outcome),
            Admission::Wait => replica.queue(host, call),
            Admission::Serve if writes => match replica.write(host, &mut call) {
                Attempt::Logged => None,
                Attempt::Answered(outcome) => Some(outcome),
                Attempt::Blocked(Blocked::Cold) => return self.fetch(range, call),
                Attempt::Blocked(Blocked::Costly) => return self.postpone(range, call),
            },
            Admission::Serve if self.reads.is_full() => Some(Outcome::Overloaded),
            Admission::Serve => return self.query(range, call),
        };
        if let Some(outcome) = outcome {
            self.respond(from, number, outcome);
        }
    }

    pub(crate) fn respond(&mut self, to: Peer, number: u64, outcome: Outcome) {
        self.host.stats.refused +=
            u64::from(!matches!(outcome, Outcome::Done(_) | Outcome::NotLeader(_) | Outcome::NeedsRoom(_)));
        self.host.post.respond(to, number, outcome);
    }
}
