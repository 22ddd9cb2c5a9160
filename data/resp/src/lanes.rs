//! Keeps one connection's commands in order within each group of keys.
//!
//! Each group has a lane, and lanes run side by side, so a pipeline over many keys takes one round trip. Only the
//! commands at the front of a lane are in flight. They travel as one [batch](crate::batch), since two requests to a
//! range may take effect in either order.
//!
//! When a command fails, those queued behind it fail too, unsent. They may have relied on it, and sending them
//! to a range in trouble would turn a certain `TRYAGAIN` into an `UNKNOWN`.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::iter::successors;

use countersign_kv::{MAX_REPLY_BYTES, command_bytes};
use countersign_types::Failure;
use countersign_types::command::{Command, Fault, Op, Reply, Route, Write};
use countersign_types::keys::{MAX_VALUE_BYTES, group};
use countersign_types::snapshot::Read;
use foldhash::fast::FixedState;
use slab::Slab;

use crate::batch::Batch;
use crate::limits::{
    FIRST_VALUES_IN_FLIGHT, IN_FLIGHT_BYTES, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS, MAX_IN_FLIGHT,
};

/// Roughly what a command costs in a lane of its own, beyond its keys and values.
pub(crate) const QUEUED_BYTES: usize = size_of::<Queued>() + size_of::<Write>() + 32;

/// Names a command in flight. It is reused once the command's result has been handed back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub u32);

/// Whom a result is for: a request, numbered in order of arrival, and one of its parts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owner {
    pub(crate) request: u64,
    pub(crate) part: usize,
}

pub(crate) type Results = Vec<(Owner, Result<Reply, Failure>)>;

/// The hash of a group, which saves copying its key. Groups that collide merely take turns.
type LaneId = u64;

#[derive(Debug)]
struct Queued {
    owner: Owner,
    lane: LaneId,
    /// One that travels alone is given away. Those of a batch stay, in case it has to be sent again in smaller ones.
    command: Option<Command>,
    next: Option<u32>,
    /// The rest matters only at the front of a lane.
    load: Load,
    batch: Option<Box<Batch>>,
    max_batch_commands: u16,
}

/// What is in flight.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// How many of the largest values the replies could hold, and at least 1 for each.
    weight: u16,
    /// The weight of those that read values.
    reading: u16,
    written_bytes: u32,
}

#[derive(Debug)]
pub(crate) struct Lanes {
    queued: Slab<Queued>,
    /// The last command of each lane.
    ends: HashMap<LaneId, u32, FixedState>,
    /// The fronts of the lanes that have nothing in flight, by request, since all replies wait for the oldest.
    ready: VecDeque<(u64, u32)>,
    load: Load,
    /// The weight of the flights that have read values.
    read: usize,
    /// A moving average of the size of results.
    pub(crate) usual_reply_bytes: usize,
}

impl Lanes {
    pub(crate) fn new(hasher: FixedState) -> Self {
        let (queued, ready, load, read, usual_reply_bytes) = Default::default();
        Self { queued, ends: HashMap::with_hasher(hasher), ready, load, read, usual_reply_bytes }
    }

    #[inline]
    pub(crate) fn push(&mut self, owner: Owner, command: Command) {
        let lane = self.ends.hasher().hash_one(group_of(&command));
        let (command, load, max_batch_commands) = (Some(command), Load::default(), MAX_BATCH_COMMANDS as u16);
        let place = self.queued.insert(Queued {
            owner,
            lane,
            command,
            next: None,
            load,
            batch: None,
            max_batch_commands,
        });
        match self.ends.insert(lane, place as u32) {
            Some(last) => self.queued[last as usize].next = Some(place as u32),
            None => self.list(owner.request, place as u32),
        }
    }

    /// Whether a request up to `newest` has a command that may leave.
    #[inline]
    pub(crate) fn is_ready(&self, newest: impl FnOnce() -> Option<u64>) -> bool {
        let (weight, reading) = (usize::from(self.load.weight), usize::from(self.load.reading));
        self.ready.front().is_some_and(|&(request, _)| Some(request) <= newest())
            && weight < MAX_IN_FLIGHT
            && self.load.written_bytes as usize + weight * self.usual_reply_bytes < IN_FLIGHT_BYTES
            && reading < FIRST_VALUES_IN_FLIGHT + self.read
    }

    /// Takes the next command, if a request up to `newest` has one ready, and tells `sent` whose it is. The
    /// commands of requests before `oldest` are dropped, since their client has been told that time ran out.
    #[inline]
    pub(crate) fn poll(
        &mut self,
        oldest: u64,
        newest: u64,
        mut sent: impl FnMut(Owner),
    ) -> Option<(Ticket, Command)> {
        let front = loop {
            let (request, front) = self.is_ready(|| Some(newest)).then(|| self.ready.pop_front())??;
            rewind(&mut self.ready);
            if request >= oldest {
                break front;
            }
            let (_, next) = self.remove(front);
            self.list_front(next);
        };
        let batch =
            self.queued[front as usize].next.and_then(|_| self.batch(front, (oldest, newest), &mut sent));
        let first = &mut self.queued[front as usize];
        sent(first.owner);
        let command = batch.or_else(|| first.command.take())?;
        first.load = Load::of(&command);
        self.load.weight += first.load.weight;
        self.load.reading += first.load.reading;
        self.load.written_bytes += first.load.written_bytes;
        Some((Ticket(front), command))
    }

    /// Returns whose a command was, if it had its lane to itself. Any other's result goes to [`Self::settle`].
    #[inline]
    pub(crate) fn complete(&mut self, Ticket(front): Ticket) -> Option<Owner> {
        let Queued { load, next, .. } = self.queued[front as usize];
        self.load.weight -= load.weight;
        self.load.reading -= load.reading;
        self.load.written_bytes -= load.written_bytes;
        self.read = MAX_IN_FLIGHT.min(self.read + usize::from(load.reading));
        next.is_none().then(|| self.remove(front).0)
    }

    /// Appends to `results` the result of each part that this one settles.
    pub(crate) fn settle(
        &mut self,
        Ticket(front): Ticket,
        result: Result<Reply, Failure>,
        results: &mut Results,
    ) {
        let batch = self.queued[front as usize].batch.take();
        let count = batch.as_ref().map_or(1, |batch| batch.len());
        // The client did not ask for a batch, so it must not suffer for one. A batch that one command
        // aborted is divided, and one that a full disk refused may hold deletes that it allows.
        let parts = match &result {
            Ok(reply) => batch.as_ref().and_then(|batch| batch.aborted_by(reply)).map(|fault| match fault {
                Fault::ReplyTooLarge => 2 * MAX_REPLY_BYTES / MAX_BATCH_BYTES,
                _ => 2,
            }),
            Err(Failure::DiskFull | Failure::TagFull | Failure::Disputed(_)) => Some(count),
            Err(_) => None,
        };
        if let Some(parts) = parts.filter(|_| count > 1) {
            self.queued[front as usize].max_batch_commands = (count / parts) as u16;
            return self.list_front(Some(front));
        }
        let mut front = Some(front);
        let mut answer = |result| {
            let (owner, next) = self.remove(front?);
            results.push((owner, result));
            front = next;
            front
        };
        let split = |reply| match batch {
            Some(batch) => batch.split(reply, |reply| _ = answer(Ok(reply))).ok_or(Failure::Unknown),
            None => Ok(_ = answer(Ok(reply))),
        };
        if let Err(failure) = result.and_then(split) {
            (0..count).for_each(|_| _ = answer(Err(failure.clone())));
            let behind = match failure {
                Failure::Unavailable | Failure::Unknown => Some(Failure::Unavailable),
                Failure::Overloaded | Failure::Restoring | Failure::Unproved => Some(failure),
                Failure::DiskFull | Failure::TagFull | Failure::Disputed(_) | Failure::Invalid(_) => None,
            };
            while behind.clone().and_then(|behind| answer(Err(behind))).is_some() {}
        }
        self.list_front(front);
    }

    pub(crate) fn shrink(&mut self) {
        if self.queued.is_empty() {
            (self.queued, self.ready) = Default::default();
            self.ends.shrink_to_fit();
        }
    }

    /// Makes one command of those at the front of a lane, if more than one can leave.
    fn batch(
        &mut self,
        front: u32,
        (oldest, newest): (u64, u64),
        sent: impl FnMut(Owner),
    ) -> Option<Command> {
        let first = &self.queued[front as usize];
        let lane = successors(Some(first), |it| Some(&self.queued[it.next? as usize]));
        let due = lane.clone().take_while(|it| (oldest..=newest).contains(&it.owner.request));
        let group = group_of(first.command.as_ref()?);
        let commands = due.map_while(|it| it.command.as_ref().filter(|command| group_of(command) == group));
        let (batch, command) =
            Batch::of(commands.take(first.max_batch_commands.into()), self.usual_reply_bytes)?;
        lane.take(batch.len()).map(|it| it.owner).for_each(sent);
        self.queued[front as usize].batch = Some(Box::new(batch));
        Some(command)
    }

    /// Takes out the front of a lane, and returns its owner and the new front.
    #[inline]
    fn remove(&mut self, front: u32) -> (Owner, Option<u32>) {
        let Queued { owner, lane, next, max_batch_commands, .. } = self.queued.remove(front as usize);
        match next {
            Some(next) => self.queued[next as usize].max_batch_commands = max_batch_commands,
            None => _ = self.ends.remove(&lane),
        }
        (owner, next)
    }

    fn list_front(&mut self, front: Option<u32>) {
        front.into_iter().for_each(|front| self.list(self.queued[front as usize].owner.request, front));
    }

    #[inline]
    fn list(&mut self, request: u64, front: u32) {
        if self.ready.back().is_none_or(|&(last, _)| last <= request) {
            self.ready.push_back((request, front));
        } else {
            self.ready.insert(self.ready.partition_point(|&(other, _)| other < request), (request, front));
        }
    }
}

impl Load {
    #[inline]
    fn of(command: &Command) -> Self {
        let ops = match command {
            Command::One(Op::Get { .. }) => return Self { weight: 1, reading: 1, written_bytes: 0 },
            Command::At(at) if let Read::One(op) = &at.read => std::slice::from_ref(op),
            command => command.ops(),
        };
        let values = ops.iter().map(|op| match op {
            Op::Get { .. } => 1,
            Op::GetMany { keys } => keys.len(),
            _ => 0,
        });
        let reading = values.sum::<usize>().min(MAX_REPLY_BYTES / MAX_VALUE_BYTES) as u16;
        let written_bytes = if command.writes() { command_bytes(command) as u32 } else { 0 };
        Self { weight: reading.max(1), reading, written_bytes }
    }
}

/// Has an empty queue fill its first places next. Left alone, it goes round all the room that a burst once made it take,
/// and every place has left the processor's cache by the time that it is used again.
#[inline]
pub(crate) fn rewind<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
}

#[inline]
fn group_of(command: &Command) -> &[u8] {
    group(match command {
        Command::One(Op::Get { key } | Op::Set { key, .. }) => key,
        Command::Page { span, .. } => &span.start,
        _ => match command.route() {
            Route::At(key) => key,
            Route::Below(key) => key.unwrap_or_default(),
        },
    })
}
