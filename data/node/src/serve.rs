//! Admits a router's request, and hands it to the copy that leads its key.

use countersign_kv as kv;
use countersign_types::command::{Command, Mark, Op, Reply};
use countersign_types::disk::DiskError;
use countersign_types::sessions::Ticket;
use countersign_types::wire::Packed;
use countersign_types::wire::client::{Outcome, Request};
use countersign_types::{Peer, RangeId, Role};

use crate::Node;
use crate::copies::PREFETCHED_ITEMS;
use crate::host::Host;
use crate::replica::{Admission, Call, Committed, Replica, needs_room};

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
                    Ok(()) => self.dispatch_when_warm(range, Call { from, ticket, reply_room, command }),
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
            self.dispatch(range, call);
        }
    }

    pub(crate) fn dispatch(&mut self, hint: RangeId, call: Call) {
        let (host, from, number) = (&mut self.host, call.from, call.ticket.number);
        let Some(replica) = self.copies.route(hint, call.command.route()) else {
            return host.post.respond(from, number, Outcome::NotHere);
        };
        let writes = call.command.writes();
        let refusal = match replica.admit(host, &call.command, writes) {
            Admission::Refuse(outcome) => Some(outcome),
            Admission::Wait => replica.queue(host, call),
            Admission::Serve if writes => replica.write(host, call),
            Admission::Serve if self.reads.is_full() => Some(Outcome::Overloaded),
            Admission::Serve => {
                let reply = read(replica, host, &call.command);
                let Some(reply) = host.checked(reply) else { return };
                let refusal = needs_room(&reply, call.reply_room);
                if refusal.is_none() {
                    host.stats.reads += 1;
                    self.reads.hold(replica, from, number, reply);
                }
                refusal
            }
        };
        if let Some(outcome) = refusal {
            host.stats.refused += u64::from(!matches!(
                outcome,
                Outcome::Done(_) | Outcome::NotLeader(_) | Outcome::NeedsRoom(_)
            ));
            host.post.respond(from, number, outcome);
        }
    }
}

/// Evaluates a read at once, against all that is committed. `reads` holds the reply until it is confirmed.
fn read(replica: &Replica, host: &mut Host, command: &Command) -> Result<Reply, DiskError> {
    let clock = replica.clock(host);
    let store = &mut *host.store;
    match command {
        Command::One(op) => kv::execute(op, clock, &mut Committed(store), &mut Vec::new()).map(Reply::One),
        Command::Atomic { ops, .. } => {
            kv::execute_all(ops, clock, &mut Committed(store), &mut Vec::new()).map(Reply::Each)
        }
        Command::Watch { .. } => Ok(Reply::Mark(Mark { range: replica.range(), index: replica.applied() })),
        Command::Page { span, reverse, limit, values } => {
            kv::page(store, &replica.shape().span, span, *reverse, *limit, *values)
        }
        Command::Export(export) => replica.export(store, export),
        Command::Import { .. } => unreachable!("an import goes through the log"),
    }
}
