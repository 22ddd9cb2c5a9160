//! Keeps one connection's commands in order within each group of keys.
//!
//! Each group has a lane, with at most one command in flight. Lanes run side by side, so a pipeline over many
//! keys takes one round trip. What queues in a lane meanwhile leaves as one [`Command::Atomic`], so a pipeline
//! on one hot key costs one log entry per round trip, however deep it is.
//!
//! When a command fails, those queued behind it fail too, unsent. They may have relied on it, and sending them
//! to a range in trouble would turn a certain `TRYAGAIN` into an `UNKNOWN`.

use crate::limits::{
    FIRST_VALUES_IN_FLIGHT, IN_FLIGHT_BYTES, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS, MAX_IN_FLIGHT,
};
use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::hash::BuildHasher;

use countersign_kv::{MAX_COMMAND_KEYS, MAX_REPLY_BYTES, command_bytes, command_keys};
use countersign_types::Failure;
use countersign_types::command::{Command, Fault, Op, Reply, Route, Value, Write};
use countersign_types::keys::{MAX_VALUE_BYTES, group};
use countersign_types::snapshot::Read;
use foldhash::quality::FixedState;
use smallvec::SmallVec;

/// Roughly what a command costs in a lane of its own, beyond its keys and values.
pub(crate) const QUEUED_BYTES: usize = size_of::<Lane>() + size_of::<(Owner, Command)>() + size_of::<Write>();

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
    max_batch_commands: usize,
}

#[derive(Debug)]
struct InFlight {
    lane: LaneId,
    owners: SmallVec<[Owner; 1]>,
    /// The commands of a batch, in case it has to be sent again in smaller ones. Otherwise empty.
    batch: Vec<Command>,
    /// How many of the largest values its reply could hold, and at least 1.
    weight: usize,
    reads_values: bool,
    written_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Lanes {
    /// A lane exists while it is in exactly one of `fresh`, `ready` and `flights`. Most never hold a second
    /// command, and have no queue.
    lanes: HashMap<LaneId, Option<Box<Lane>>, FixedState>,
    /// The commands that opened their lanes. Like `ready` it gives the oldest request first, since that one's
    /// reply is what all others wait for.
    fresh: VecDeque<(Owner, LaneId, Command)>,
    ready: BinaryHeap<Reverse<(u64, LaneId)>>,
    flights: Vec<Option<InFlight>>,
    free_tickets: Vec<Ticket>,
    /// What the flights count for together.
    weight: usize,
    written_bytes: usize,
    /// The weight of the flights that read values, and of those that have ended.
    reading: usize,
    read: usize,
    /// A moving average of the size of results.
    pub(crate) usual_reply_bytes: usize,
}

impl Lanes {
    pub(crate) fn new(hasher: FixedState) -> Self {
        let (fresh, ready, flights, free_tickets, weight, written_bytes, reading, read, usual_reply_bytes) =
            Default::default();
        let lanes = HashMap::with_hasher(hasher);
        Self {
            lanes,
            fresh,
            ready,
            flights,
            free_tickets,
            weight,
            written_bytes,
            reading,
            read,
            usual_reply_bytes,
        }
    }

    pub(crate) fn push(&mut self, owner: Owner, command: Command) {
        let id = self.lanes.hasher().hash_one(group_of(&command));
        let lane = match self.lanes.entry(id) {
            Entry::Occupied(lane) => lane.into_mut(),
            Entry::Vacant(lane)
                if self.fresh.back().is_none_or(|(last, ..)| last.request <= owner.request) =>
            {
                lane.insert(None);
                return self.fresh.push_back((owner, id, command));
            }
            Entry::Vacant(lane) => {
                self.ready.push(Reverse((owner.request, id)));
                lane.insert(None)
            }
        };
        lane.get_or_insert_default().queue.push_back((owner, command));
    }

    pub(crate) fn is_ready(&self, newest: u64) -> bool {
        let (fresh, ready) = (self.fresh.front().map(|it| it.0.request), self.ready.peek().map(|it| it.0.0));
        fresh.into_iter().chain(ready).any(|request| request <= newest)
            && self.weight < MAX_IN_FLIGHT
            && self.written_bytes + self.weight * self.usual_reply_bytes < IN_FLIGHT_BYTES
            && self.reading < FIRST_VALUES_IN_FLIGHT + self.read
    }

    /// Takes the next command, if a request up to `newest` has one ready, and tells `sent` whose it is. The
    /// commands of requests before `oldest` are dropped, since their client has been told that time ran out.
    pub(crate) fn poll(
        &mut self,
        oldest: u64,
        newest: u64,
        sent: impl FnMut(Owner),
    ) -> Option<(Ticket, Command)> {
        if !self.is_ready(newest) {
            return None;
        }
        let (flight, command) = self.take_next(oldest, newest)?;
        flight.owners.iter().copied().for_each(sent);
        self.weight += flight.weight;
        self.reading += if flight.reads_values { flight.weight } else { 0 };
        self.written_bytes += flight.written_bytes;
        let ticket = self.free_tickets.pop().unwrap_or_else(|| {
            self.flights.push(None);
            Ticket(self.flights.len() as u16 - 1)
        });
        self.flights[usize::from(ticket.0)] = Some(flight);
        Some((ticket, command))
    }

    /// Returns the result of a command that had its lane to itself. Otherwise appends to `results` the result of each
    /// part that this one settles.
    #[inline]
    pub(crate) fn complete(
        &mut self,
        ticket: Ticket,
        result: Result<Reply, Failure>,
        results: &mut Vec<(Owner, Result<Reply, Failure>)>,
    ) -> Option<(Owner, Result<Reply, Failure>)> {
        let flight = self.flights.get_mut(usize::from(ticket.0))?.take()?;
        self.free_tickets.push(ticket);
        self.weight -= flight.weight;
        if flight.reads_values {
            self.reading -= flight.weight;
            self.read = MAX_IN_FLIGHT.min(self.read + flight.weight);
        }
        self.written_bytes -= flight.written_bytes;
        let id = flight.lane;
        let Entry::Occupied(mut entry) = self.lanes.entry(id) else { return None };
        let Some(lane) = entry.get_mut() else {
            entry.remove();
            return Some((flight.owners[0], result));
        };
        lane.settle(flight, result, results);
        self.release(id);
        None
    }

    pub(crate) fn shrink(&mut self) {
        if self.lanes.is_empty() {
            *self = Self {
                read: self.read,
                usual_reply_bytes: self.usual_reply_bytes,
                ..Self::new(self.lanes.hasher().clone())
            };
        }
    }

    fn take_next(&mut self, oldest: u64, newest: u64) -> Option<(InFlight, Command)> {
        loop {
            let ready =
                self.ready.peek().map(|&Reverse((request, _))| request).filter(|&request| request <= newest);
            let is_next = |(owner, ..): &mut (Owner, _, _)| owner.request <= ready.unwrap_or(newest);
            let (id, lane) = if let Some((owner, id, command)) = self.fresh.pop_front_if(is_next) {
                rewind(&mut self.fresh);
                let lane = self.lanes.get_mut(&id)?;
                if lane.is_none() && owner.request >= oldest {
                    return Some(InFlight::lone(id, owner, command));
                }
                let lane = lane.get_or_insert_default();
                lane.queue.push_front((owner, command));
                (id, lane)
            } else {
                let Reverse((_, id)) = ready.and_then(|_| self.ready.pop())?;
                (id, self.lanes.get_mut(&id)?.as_mut()?)
            };
            if lane.queue.pop_front_if(|(owner, _)| owner.request < oldest).is_none() {
                return lane.take_next(id, newest, self.usual_reply_bytes);
            }
            self.release(id);
        }
    }

    fn release(&mut self, id: LaneId) {
        let Entry::Occupied(lane) = self.lanes.entry(id) else { return };
        match lane.get().as_ref().and_then(|lane| lane.queue.front()) {
            Some((owner, _)) => self.ready.push(Reverse((owner.request, id))),
            None => drop(lane.remove()),
        }
    }
}

impl InFlight {
    fn new(
        lane: LaneId,
        owners: SmallVec<[Owner; 1]>,
        batch: Vec<Command>,
        command: Command,
    ) -> (Self, Command) {
        let ops = match &command {
            Command::At(at) if let Read::One(op) = &at.read => std::slice::from_ref(op),
            command => command.ops(),
        };
        let values = ops.iter().map(|op| match op {
            Op::Get { .. } => 1,
            Op::GetMany { keys } => keys.len(),
            _ => 0,
        });
        let values = values.sum::<usize>();
        let weight = values.clamp(1, MAX_REPLY_BYTES / MAX_VALUE_BYTES);
        let written_bytes = if command.writes() { command_bytes(&command) } else { 0 };
        (Self { lane, owners, batch, weight, reads_values: values > 0, written_bytes }, command)
    }

    fn lone(lane: LaneId, owner: Owner, command: Command) -> (Self, Command) {
        Self::new(lane, SmallVec::from_buf([owner]), Vec::new(), command)
    }
}

impl Default for Lane {
    fn default() -> Self {
        Self { queue: VecDeque::new(), max_batch_commands: MAX_BATCH_COMMANDS }
    }
}

impl Lane {
    fn take_next(&mut self, id: LaneId, newest: u64, reply_bytes: usize) -> Option<(InFlight, Command)> {
        let count = self.batch_size(newest, reply_bytes);
        if count < 2 {
            let (owner, command) = self.queue.pop_front()?;
            return Some(InFlight::lone(id, owner, command));
        }
        let (owners, batch): (_, Vec<Command>) = self.queue.drain(..count).unzip();
        let ops = batch.iter().flat_map(batchable_ops).cloned().collect();
        Some(InFlight::new(id, owners, batch, Command::Atomic { watches: Vec::new(), ops }))
    }

    /// How many commands at the front of the queue can leave together, if each read brings `reply_bytes`.
    fn batch_size(&self, newest: u64, reply_bytes: usize) -> usize {
        let (Some((_, first)), 2..) = (self.queue.front(), self.queue.len()) else { return 1 };
        let (mut bytes, mut keys) = (0, 0);
        let fits = |(owner, command): &&(Owner, Command)| {
            bytes += command_bytes(command) + if command.writes() { 0 } else { reply_bytes };
            keys += command_keys(command);
            owner.request <= newest
                && !batchable_ops(command).is_empty()
                && bytes <= MAX_BATCH_BYTES
                && keys <= MAX_COMMAND_KEYS
                && group_of(command) == group_of(first)
        };
        self.queue.iter().take(self.max_batch_commands).take_while(fits).count()
    }

    fn settle(
        &mut self,
        flight: InFlight,
        result: Result<Reply, Failure>,
        results: &mut Vec<(Owner, Result<Reply, Failure>)>,
    ) {
        let count = flight.batch.len();
        match result {
            Ok(reply) if count == 0 => results.push((flight.owners[0], Ok(reply))),
            // The client did not ask for a batch, so it must not suffer for one. A batch that one command
            // aborted is divided, and one that a full disk refused may hold reads and deletes that it allows.
            Ok(Reply::Each(values)) if let Some(fault) = values.first().and_then(Value::aborts_command) => {
                let parts =
                    if fault == Fault::ReplyTooLarge { 2 * MAX_REPLY_BYTES / MAX_BATCH_BYTES } else { 2 };
                self.requeue(flight, count / parts);
            }
            Err(Failure::DiskFull | Failure::TagFull | Failure::Disputed(_)) if count > 0 => {
                self.requeue(flight, 1)
            }
            Ok(Reply::Each(values))
                if values.len() == flight.batch.iter().flat_map(batchable_ops).count() =>
            {
                let mut values = values.into_iter();
                let replies = flight.batch.iter().filter_map(|command| match command {
                    Command::Atomic { ops, .. } => {
                        Some(Reply::Each(values.by_ref().take(ops.len()).collect()))
                    }
                    _ => values.next().map(Reply::One),
                });
                results.extend(flight.owners.into_iter().zip(replies.map(Ok)));
            }
            Ok(_) => self.fail(flight, Failure::Unknown, results),
            Err(failure) => self.fail(flight, failure, results),
        }
    }

    fn requeue(&mut self, flight: InFlight, max_batch_commands: usize) {
        self.max_batch_commands = max_batch_commands;
        for queued in flight.owners.into_iter().zip(flight.batch).rev() {
            self.queue.push_front(queued);
        }
    }

    fn fail(
        &mut self,
        flight: InFlight,
        failure: Failure,
        results: &mut Vec<(Owner, Result<Reply, Failure>)>,
    ) {
        results.extend(flight.owners.into_iter().map(|owner| (owner, Err(failure.clone()))));
        let behind = match failure {
            Failure::Unavailable | Failure::Unknown => Failure::Unavailable,
            Failure::Overloaded | Failure::Restoring | Failure::Unproved => failure,
            Failure::DiskFull | Failure::TagFull | Failure::Disputed(_) | Failure::Invalid(_) => return,
        };
        results.extend(self.queue.drain(..).map(|(owner, _)| (owner, Err(behind.clone()))));
    }
}

/// Has an empty queue fill its first places next. Left alone, it goes round all the room that a burst once made it take,
/// and every place has left the processor's cache by the time that it is used again.
pub(crate) fn rewind<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
}

fn group_of(command: &Command) -> &[u8] {
    group(match (command, command.route()) {
        (Command::Page { span, .. }, _) => &span.start,
        (_, Route::At(key)) => key,
        (_, Route::Below(key)) => key.unwrap_or_default(),
    })
}

/// Empty if the command must travel alone. A transaction stays atomic inside a batch, but its watches would
/// abort its neighbours too.
fn batchable_ops(command: &Command) -> &[Op] {
    match command {
        Command::One(op) => std::slice::from_ref(op),
        Command::Atomic { watches, ops } if watches.is_empty() => ops,
        _ => &[],
    }
}
