//! Requests that wait for a later turn, or for their rows to be fetched from the disk.
//!
//! Such a request has had no effect yet, so all that its sender can see is a slow network.

use std::collections::{BTreeSet, VecDeque};

use countersign_kv::{self as kv, Clock};
use countersign_types::command::Command;
use countersign_types::disk::{Queue, Rows};
use countersign_types::wire::client::Outcome;
use countersign_types::{Peer, RangeId};

use crate::Node;
use crate::replica::{Call, Committed};
use crate::work::{Class, LOOKUP_WORK, WRITE_WORK, bytes_work};

/// For each class, so that large requests cannot crowd out small ones.
const MAX_WAITING_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Line {
    calls: VecDeque<(RangeId, Call)>,
    /// Of those calls, and of the class's calls that are with a job.
    bytes: usize,
}

#[derive(Default)]
pub struct Backlog {
    light: Line,
    heavy: Line,
    /// The reads that jobs are answering. A router sends a slow one again, which must not start it again.
    pub answering: BTreeSet<(Peer, u64)>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.light.calls.is_empty() && self.heavy.calls.is_empty()
    }

    fn line(&mut self, class: Class) -> &mut Line {
        if class == Class::Light { &mut self.light } else { &mut self.heavy }
    }

    /// Counts a call as waiting, if there is room for it.
    pub fn reserve(&mut self, call: &Call) -> bool {
        let line = self.line(call.class);
        let has_room = line.bytes < MAX_WAITING_BYTES;
        line.bytes += if has_room { weight(call) } else { 0 };
        has_room
    }

    pub fn release(&mut self, call: &Call) {
        self.line(call.class).bytes -= weight(call);
    }
}

fn weight(call: &Call) -> usize {
    size_of::<Call>() + kv::command_bytes(&call.command)
}

/// The most work that a command makes the loop do. A read that turns out to be large goes to the background.
pub fn loop_work(command: &Command) -> usize {
    let keys = match command {
        // It copies a stretch of the log.
        Command::Export(_) => return usize::MAX,
        _ if !command.writes() => return 0,
        Command::One(op) => op.keys().count(),
        Command::Atomic { watches, ops } => {
            watches.len() + ops.iter().map(|op| op.keys().count()).sum::<usize>()
        }
        Command::Import { items } => items.len(),
        _ => 0,
    };
    keys * (LOOKUP_WORK + WRITE_WORK) + bytes_work(kv::command_bytes(command))
}

impl Node {
    /// Serves a request now if this turn has room for it, and otherwise in its turn.
    pub(crate) fn submit(&mut self, hint: RangeId, call: Call) {
        if self.host.budgets.allows(call.class) && self.backlog.line(call.class).calls.is_empty() {
            self.dispatch(hint, call);
        } else if self.backlog.reserve(&call) {
            self.backlog.line(call.class).calls.push_back((hint, call));
        } else {
            self.respond(call.from, call.ticket.number, Outcome::Overloaded);
        }
    }

    /// Puts off a request that has done all that one step may. A heavy one keeps its place, since it may be
    /// racing the log.
    pub(crate) fn postpone(&mut self, hint: RangeId, mut call: Call) {
        let was_heavy = std::mem::replace(&mut call.class, Class::Heavy) == Class::Heavy;
        if !self.backlog.reserve(&call) {
            self.respond(call.from, call.ticket.number, Outcome::Overloaded);
        } else if was_heavy {
            self.backlog.heavy.calls.push_front((hint, call));
        } else {
            self.backlog.heavy.calls.push_back((hint, call));
        }
    }

    pub(crate) fn serve_backlog(&mut self) {
        for class in [Class::Light, Class::Heavy] {
            while self.host.budgets.allows(class)
                && let Some((hint, call)) = self.backlog.line(class).calls.pop_front()
            {
                self.backlog.release(&call);
                self.dispatch(hint, call);
            }
        }
    }

    /// Has a job run the command and throw the result away. That leaves its rows in the caches, where the loop
    /// then finds them for itself, so nothing that the job reads can be stale.
    pub(crate) fn fetch(&mut self, hint: RangeId, call: Call) {
        let queue = if call.class == Class::Light { Queue::Lookup } else { Queue::Listing };
        if !self.host.background.has_room(queue) || !self.backlog.reserve(&call) {
            return self.respond(call.from, call.ticket.number, Outcome::Overloaded);
        }
        let rehearse = move |rows: &mut dyn Rows| {
            let (clock, source) = (Clock { now_ms: 0, once_ms: 0 }, &mut Committed(rows));
            match &call.command {
                Command::One(op) => drop(kv::execute(op, clock, source, &mut Vec::new())?),
                Command::Atomic { ops, .. } => drop(kv::execute_all(ops, clock, source, &mut Vec::new())?),
                _ => {}
            }
            Ok(Call { is_fetched: true, ..call })
        };
        self.host.read_in_background(queue, rehearse, move |node, call| {
            node.backlog.release(&call);
            node.submit(hint, call);
        });
    }
}
