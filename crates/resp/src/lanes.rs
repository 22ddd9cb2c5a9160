//! Keeps one connection's commands in order within each group of keys.
//!
//! Each group has a lane, with at most one command in flight. Lanes run side by side, so a pipeline over many
//! keys takes one round trip. What queues in a lane meanwhile leaves as one [`Command::Atomic`], so a pipeline
//! on one hot key costs one log entry per round trip, however deep it is.
//!
//! When a command fails, those queued behind it fail too, unsent. They may have relied on it, and sending them
//! to a range in trouble would turn a certain `TRYAGAIN` into an `UNKNOWN`.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::hash::BuildHasher;

use countersign_kv::op_bytes;
use countersign_types::Failure;
use countersign_types::command::{Command, Fault, Op, Reply, Value};
use countersign_types::keys::group;
use foldhash::quality::FixedState;
use smallvec::{SmallVec, smallvec};

/// How many groups one connection may have in flight.
const MAX_FLIGHTS: usize = 256;
/// A batch is one log entry, and holds up its node's other ranges while it runs.
const MAX_BATCH_OPS: usize = 1024;
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Names a command in flight. It is reused once the command's result has been handed back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub u16);

/// Whom a result is for: a request, numbered in order of arrival, and one of its parts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owner {
    pub(crate) request: u64,
    pub(crate) part: usize,
}

/// The hash of a group, which saves copying its key. Groups that collide merely take turns.
type LaneId = u64;

#[derive(Debug)]
struct Lane {
    queue: VecDeque<(Owner, Command)>,
    max_batch_ops: usize,
}

#[derive(Debug)]
struct Flight {
    lane: LaneId,
    owners: SmallVec<[Owner; 1]>,
    /// The operations of a batch, in case it has to be sent again in smaller ones. Otherwise empty.
    batch: Vec<Op>,
}

#[derive(Debug)]
pub(crate) struct Lanes {
    /// A lane exists while it is in `ready` or in `flights`, and it is never in both.
    lanes: HashMap<LaneId, Lane, FixedState>,
    /// Oldest request first, since its reply is the one that all others wait for.
    ready: BinaryHeap<Reverse<(u64, LaneId)>>,
    flights: Vec<Option<Flight>>,
    free_tickets: Vec<Ticket>,
}

impl Lanes {
    pub(crate) fn new(hasher: FixedState) -> Self {
        let lanes = HashMap::with_hasher(hasher);
        Self { lanes, ready: BinaryHeap::new(), flights: Vec::new(), free_tickets: Vec::new() }
    }

    pub(crate) fn push(&mut self, owner: Owner, command: Command) {
        let key = match &command {
            Command::One(op) => op.key(),
            Command::Atomic { watches, ops } => watches.first().map_or_else(|| ops[0].key(), |(key, _)| key),
            Command::Watch { key } => key,
            Command::Page { span, .. } => &span.start,
        };
        let id = self.lanes.hasher().hash_one(group(key));
        let lane = self.lanes.entry(id).or_insert_with(|| {
            self.ready.push(Reverse((owner.request, id)));
            Lane { queue: VecDeque::with_capacity(1), max_batch_ops: MAX_BATCH_OPS }
        });
        lane.queue.push_back((owner, command));
    }

    /// Takes the next command, if a request up to `newest` has one ready, and tells `sent` whose it is. The
    /// commands of requests before `oldest` are dropped, since their client has been told that time ran out.
    pub(crate) fn poll(
        &mut self,
        oldest: u64,
        newest: u64,
        sent: impl FnMut(Owner),
    ) -> Option<(Ticket, Command)> {
        while self.flights.len() - self.free_tickets.len() < MAX_FLIGHTS {
            self.ready.peek().filter(|Reverse((request, _))| *request <= newest)?;
            let Reverse((_, id)) = self.ready.pop()?;
            let lane = self.lanes.get_mut(&id)?;
            if lane.queue.pop_front_if(|(owner, _)| owner.request < oldest).is_some() {
                self.release(id);
                continue;
            }
            let (flight, command) = lane.depart(id)?;
            flight.owners.iter().copied().for_each(sent);
            let ticket = self.free_tickets.pop().unwrap_or_else(|| {
                self.flights.push(None);
                Ticket(self.flights.len() as u16 - 1)
            });
            self.flights[usize::from(ticket.0)] = Some(flight);
            return Some((ticket, command));
        }
        None
    }

    /// Appends to `results` the result of each part that this one settles.
    pub(crate) fn land(
        &mut self,
        ticket: Ticket,
        result: Result<Reply, Failure>,
        results: &mut Vec<(Owner, Result<Reply, Failure>)>,
    ) {
        let Some(flight) = self.flights.get_mut(usize::from(ticket.0)).and_then(Option::take) else { return };
        self.free_tickets.push(ticket);
        let id = flight.lane;
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.settle(flight, result, results);
        }
        self.release(id);
    }

    fn release(&mut self, id: LaneId) {
        let Entry::Occupied(lane) = self.lanes.entry(id) else { return };
        match lane.get().queue.front() {
            Some((owner, _)) => self.ready.push(Reverse((owner.request, id))),
            None => drop(lane.remove()),
        }
    }
}

impl Lane {
    fn depart(&mut self, id: LaneId) -> Option<(Flight, Command)> {
        let count = self.batch_size();
        if count < 2 {
            let (owner, command) = self.queue.pop_front()?;
            return Some((Flight { lane: id, owners: smallvec![owner], batch: Vec::new() }, command));
        }
        let ops = self.queue.drain(..count).filter_map(|(owner, command)| match command {
            Command::One(op) => Some((owner, op)),
            _ => None,
        });
        let (owners, batch): (_, Vec<Op>) = ops.unzip();
        let command = Command::Atomic { watches: Vec::new(), ops: batch.clone() };
        Some((Flight { lane: id, owners, batch }, command))
    }

    /// How many single operations at the front of the queue can leave together.
    fn batch_size(&self) -> usize {
        let (Some((_, Command::One(first))), 2..) = (self.queue.front(), self.queue.len()) else { return 0 };
        let mut bytes = 0;
        let fits = |(_, command): &&(Owner, Command)| {
            let Command::One(op) = command else { return false };
            bytes += op_bytes(op);
            bytes <= MAX_BATCH_BYTES && group(op.key()) == group(first.key())
        };
        self.queue.iter().take(self.max_batch_ops).take_while(fits).count()
    }

    fn settle(
        &mut self,
        flight: Flight,
        result: Result<Reply, Failure>,
        results: &mut Vec<(Owner, Result<Reply, Failure>)>,
    ) {
        let count = flight.batch.len();
        match result {
            Ok(reply) if count == 0 => results.push((flight.owners[0], Ok(reply))),
            // The client did not ask for a batch, so it must not suffer for one. A batch whose reply is too
            // large is halved, and one that a full disk refused may hold reads and deletes that it allows.
            Ok(Reply::Each(values)) if values.first() == Some(&Value::Fault(Fault::ReplyTooLarge)) => {
                self.requeue(flight, count / 2);
            }
            Err(Failure::DiskFull | Failure::TagFull) if count > 0 => self.requeue(flight, 1),
            Ok(Reply::Each(values)) if values.len() == count => {
                results.extend(flight.owners.into_iter().zip(values.into_iter().map(Reply::One).map(Ok)));
            }
            Ok(_) => self.fail(flight, Failure::Unknown, results),
            Err(failure) => self.fail(flight, failure, results),
        }
    }

    fn requeue(&mut self, flight: Flight, max_batch_ops: usize) {
        self.max_batch_ops = max_batch_ops;
        for (owner, op) in flight.owners.into_iter().zip(flight.batch).rev() {
            self.queue.push_front((owner, Command::One(op)));
        }
    }

    fn fail(&mut self, flight: Flight, failure: Failure, results: &mut Vec<(Owner, Result<Reply, Failure>)>) {
        results.extend(flight.owners.into_iter().map(|owner| (owner, Err(failure.clone()))));
        let behind = match failure {
            Failure::Unavailable | Failure::Unknown => Failure::Unavailable,
            Failure::Overloaded => Failure::Overloaded,
            Failure::DiskFull | Failure::TagFull | Failure::Invalid(_) => return,
        };
        results.extend(self.queue.drain(..).map(|(owner, _)| (owner, Err(behind.clone()))));
    }
}
