//! Evaluates a read against all that is committed: at once if that is quick, and otherwise in the background.
//! Either way [`reads`](crate::reads) then holds the reply until it is confirmed.

use countersign_kv::{self as kv, Clock};
use countersign_types::command::{Command, Mark, Op, Reply};
use countersign_types::disk::{DiskError, Queue, Rows};
use countersign_types::wire::client::{Outcome, Response};
use countersign_types::wire::replica::Term;
use countersign_types::{RangeId, Span, codec};

use crate::replica::{Call, Committed, needs_room};
use crate::work::{Blocked, Class, Metered};
use crate::{Node, walk};

/// A read of a few dozen keys at most waits with the single lookups.
const SHORT_COMMAND_BYTES: usize = 2 << 10;

/// What a read needs to know besides the rows.
#[derive(Clone, Copy)]
struct Moment {
    clock: Clock,
    mark: Mark,
    page_tombstones: usize,
}

fn evaluate(command: &Command, at: Moment, bounds: &Span, rows: &mut dyn Rows) -> Result<Reply, DiskError> {
    match command {
        Command::One(op) => kv::execute(op, at.clock, &mut Committed(rows), &mut Vec::new()).map(Reply::One),
        Command::Atomic { ops, .. } => {
            kv::execute_all(ops, at.clock, &mut Committed(rows), &mut Vec::new()).map(Reply::Each)
        }
        Command::Watch { .. } => Ok(Reply::Mark(at.mark)),
        Command::Page { span, reverse, limit, values } => {
            kv::page(rows, bounds, span, *reverse, *limit, *values, at.page_tombstones)
        }
        Command::Export(_) | Command::Import { .. } => unreachable!("backups take other paths"),
    }
}

impl Node {
    /// The copy of `range` has admitted the call.
    pub(crate) fn query(&mut self, range: RangeId, call: Call) {
        let (host, Some(replica)) = (&mut self.host, self.copies.get_mut(range)) else { return };
        let (term, bounds) = (replica.term, &replica.shape().span);
        if let Command::Export(export) = &call.command {
            host.budgets.charge(call.class, host.budgets.step_work(call.class));
            let stretch = replica.export(export);
            return self.answer_in_background(Queue::Walk, range, term, call, |_, rows| stretch.read(rows));
        }
        let at = Moment {
            clock: replica.clock(host),
            mark: Mark { range, index: replica.applied() },
            page_tombstones: host.options.piece_bytes / walk::item_bytes(&[], &[]),
        };
        let mut rows = Metered::new(&mut *host.store, host.budgets.step_work(Class::Light), call.is_fetched);
        let reply = evaluate(&call.command, at, bounds, &mut rows);
        host.budgets.charge(call.class, rows.work);
        let is_get = matches!(call.command, Command::One(Op::Get { .. }));
        match rows.blocked {
            None => {
                let Some(reply) = host.checked(reply) else { return };
                if let Some(refusal) = needs_room(&reply, call.reply_room) {
                    return self.respond(call.from, call.ticket.number, refusal);
                }
                let response = Response { number: call.ticket.number, outcome: Outcome::Done(reply) };
                host.stats.reads += 1;
                self.reads.hold(replica, call.from, response.number, |to| codec::encode_into(&response, to));
            }
            // Only the loop's own lookup puts a row in the cache.
            Some(Blocked::Cold) if is_get => self.fetch(range, call),
            Some(_) => {
                let is_short = is_get || kv::command_bytes(&call.command) < SHORT_COMMAND_BYTES;
                let is_page = matches!(call.command, Command::Page { .. });
                let queue = if is_short && !is_page { Queue::Lookup } else { Queue::Listing };
                let bounds = bounds.clone();
                let read = move |command: &Command, rows: &mut dyn Rows| evaluate(command, at, &bounds, rows);
                self.answer_in_background(queue, range, term, call, read);
            }
        }
    }

    /// The job sees the store as it is now. A majority that confirms `term` after the job has ended shows that
    /// this copy led now, too.
    fn answer_in_background(
        &mut self,
        queue: Queue,
        range: RangeId,
        term: Term,
        call: Call,
        read: impl FnOnce(&Command, &mut dyn Rows) -> Result<Reply, DiskError> + Send + 'static,
    ) {
        let (from, number) = (call.from, call.ticket.number);
        if self.backlog.answering.contains(&(from, number)) {
            return;
        }
        if !self.host.background.has_room(queue) || !self.backlog.reserve(&call) {
            return self.respond(from, number, Outcome::Overloaded);
        }
        self.backlog.answering.insert((from, number));
        let read = move |rows: &mut dyn Rows| {
            let reply = read(&call.command, rows)?;
            let response = match needs_room(&reply, call.reply_room) {
                None => Ok(codec::encode(&Response { number, outcome: Outcome::Done(reply) })),
                Some(refusal) => Err(refusal),
            };
            Ok((call, response))
        };
        self.host.read_in_background(queue, read, move |node, (call, response)| {
            node.backlog.release(&call);
            node.backlog.answering.remove(&(from, number));
            match (node.copies.get_mut(range).filter(|replica| replica.leads_in(term)), response) {
                (None, _) => node.respond(from, number, Outcome::NotLeader(None)),
                (_, Err(refusal)) => node.respond(from, number, refusal),
                _ if node.reads.is_full() => node.respond(from, number, Outcome::Overloaded),
                (Some(replica), Ok(response)) => {
                    node.host.stats.reads += 1;
                    node.reads.hold(replica, from, number, |to| to.extend_from_slice(&response));
                }
            }
        });
    }
}
