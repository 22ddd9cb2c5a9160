//! `WATCH`, `MULTI` and `EXEC`.
//!
//! Nodes keep nothing for a connection. `WATCH` fetches a [`Mark`] for each tag, the router queues the commands, and `EXEC`
//! sends marks and commands as one [`Command::Atomic`]. So every copy can judge it, and a client that vanishes
//! holds nothing up.
//!
//! Two rules keep a transaction from running without the watches that its client relies on:
//!
//! 1. An error from `WATCH`, or from the cluster while keys are watched, loses the watches. The next `EXEC` aborts, unless
//!    `UNWATCH` comes first. It gets nil only if a `WATCH` has succeeded since. Otherwise the client may have given up at
//!    the error and be sending something else, and redis-rs takes nil for success unless it is watching.
//! 2. A watched `EXEC` never asks for a repeat, which would come without its watches. It gets `EXECABORT` with the cause.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use countersign_kv::{MAX_COMMAND_BYTES, check_key_count, item_bytes, op_bytes};
use countersign_types::Bytes;
use countersign_types::command::{Command, Mark, Op};
use countersign_types::keys::group;

use crate::frame::Frame;
use crate::limits::MAX_WATCHED_KEYS;
use crate::user::{Denial, User};

/// The commands since `MULTI`.
#[derive(Debug, Default)]
struct Queue {
    ops: Vec<Op>,
    /// One for each command: its reply, or `None` if that is the result of the next of `ops`.
    replies: Vec<Option<Frame>>,
    /// Those that `ops` name.
    keys: usize,
    doomed: bool,
    /// Set if its user has meanwhile lost the right to make it.
    denial: Option<Denial>,
    /// Whether it has lost that right, or its login.
    has_lapsed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Transaction {
    watches: BTreeMap<Bytes, Mark>,
    /// The new keys of the last `WATCH`, until it has its mark. It runs alone.
    unmarked: BTreeSet<Bytes>,
    has_lost_watches: bool,
    /// The entry of the last `EXEC` that had watches, until it is answered. `WATCH` runs alone, so there is only one.
    watched_exec: Option<u32>,
    queue: Option<Queue>,
    bytes: usize,
}

/// What `EXEC` comes to.
pub(crate) enum Execution {
    Reply(Frame),
    Send { command: Command, replies: Vec<Option<Frame>> },
}

impl Transaction {
    pub(crate) fn is_open(&self) -> bool {
        self.queue.is_some()
    }

    pub(crate) fn is_watching(&self) -> bool {
        !self.watches.is_empty()
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.bytes
    }

    /// Notes the keys, and returns those that need a mark, in order.
    pub(crate) fn watch(&mut self, keys: Vec<Bytes>) -> Result<Vec<Bytes>, Frame> {
        keys.into_iter().try_for_each(|key| self.add_watch(key))?;
        Ok(self.unmarked.iter().cloned().collect())
    }

    /// The keys go too, so a key is watched only if a `WATCH` has succeeded since.
    pub(crate) fn lose_watches(&mut self) {
        let keys = std::mem::take(&mut self.watches).into_keys().chain(std::mem::take(&mut self.unmarked));
        self.bytes -= keys.map(|key| item_bytes(&key)).sum::<usize>();
        self.has_lost_watches = true;
    }

    /// Sees each reply as it is given, and returns what the client gets.
    #[inline]
    pub(crate) fn note_reply(&mut self, number: u32, frame: Frame) -> Frame {
        if self.watched_exec.take_if(|exec| *exec == number).is_some() {
            let cause = frame.cause().and(frame.error_text()).filter(|text| !text.starts_with("UNKNOWN "));
            return cause
                .map(|cause| discarded_for(format_args!("{cause}. Begin again at WATCH")))
                .unwrap_or(frame);
        }
        if !self.unmarked.is_empty() || (self.is_watching() && frame.cause().is_some()) {
            self.lose_watches();
        }
        frame
    }

    /// Takes a mark for each tag of the last `WATCH`, in order. A key that is left without one loses the watches.
    pub(crate) fn mark(&mut self, marks: &[Mark]) {
        let keys = Vec::from_iter(std::mem::take(&mut self.unmarked));
        let mut tags = keys.chunk_by(|one, other| group(one) == group(other));
        for (&mark, keys) in marks.iter().zip(&mut tags) {
            self.watches.extend(keys.iter().map(|key| (key.clone(), mark)));
        }
        self.unmarked.extend(tags.flatten().cloned());
    }

    pub(crate) fn begin(&mut self) {
        self.queue = Some(Queue::default());
    }

    /// Forgets the watches and the queue.
    pub(crate) fn discard(&mut self) {
        *self = Self { watched_exec: self.watched_exec, ..Self::default() };
    }

    /// The same for want of a login or a right. The client may log in and send the queue again, which must not run unguarded.
    pub(crate) fn lapse(&mut self) {
        let has_lost_watches = self.has_lost_watches || self.is_watching();
        self.discard();
        self.has_lost_watches = has_lost_watches;
    }

    pub(crate) fn queue_op(&mut self, op: Op) -> Result<Frame, Frame> {
        let queue = self.queue.get_or_insert_default();
        queue.keys += op.keys().count();
        check_key_count(self.watches.len() + queue.keys).map_err(|broken| Frame::error("ERR", broken))?;
        self.reserve(op_bytes(&op))?;
        Ok(self.push(Some(op), None))
    }

    pub(crate) fn queue_constant(&mut self, reply: Frame) -> Result<Frame, Frame> {
        self.reserve(reply.bytes())?;
        Ok(self.push(None, Some(reply)))
    }

    /// Makes `EXEC` fail, if a transaction is open.
    pub(crate) fn doom(&mut self) {
        if let Some(queue) = &mut self.queue {
            queue.doomed = true;
        }
    }

    /// Holds what is queued to its user's new rights. If they forbid it, `EXEC` fails.
    pub(crate) fn authorize_again(&mut self, user: Option<&User>) {
        let Some(queue) = &mut self.queue else { return };
        match user.map(|user| queue.ops.iter().map(|op| user.authorize(unrestricted(op.clone()))).collect()) {
            Some(Ok(ops)) => queue.ops = ops,
            refusal => {
                queue.has_lapsed = true;
                queue.denial = refusal.and_then(Result::err);
            }
        }
    }

    /// Why this user may not run it, if so. `EXEC` would tell whether a watched key has changed, so it counts as a read of those.
    pub(crate) fn take_denial(&mut self, user: &User) -> Option<Denial> {
        let queue = self.queue.as_mut()?;
        let denial =
            queue.denial.take().or_else(|| self.watches.keys().find_map(|key| user.check_key(key).err()));
        denial.inspect(|_| queue.has_lapsed = true)
    }

    /// For the `EXEC` whose entry will have this `number`.
    pub(crate) fn execute(&mut self, number: u32) -> Execution {
        if self.queue.as_ref().is_some_and(|queue| queue.has_lapsed) {
            self.lapse();
            return Execution::Reply(discarded());
        }
        let Self { watches, queue, has_lost_watches, watched_exec, .. } = std::mem::take(self);
        let is_watching = !watches.is_empty();
        self.watched_exec = if is_watching { Some(number) } else { watched_exec };
        let Queue { ops, replies, doomed, .. } = queue.unwrap_or_default();
        if doomed {
            return Execution::Reply(discarded());
        }
        if has_lost_watches {
            Execution::Reply(if is_watching { Frame::NullArray } else { unguarded() })
        } else if watches.is_empty() && ops.is_empty() {
            Execution::Reply(Frame::Array(replies.into_iter().flatten().collect()))
        } else {
            Execution::Send { command: Command::transaction(watches.into_iter().collect(), ops), replies }
        }
    }

    fn add_watch(&mut self, key: Bytes) -> Result<(), Frame> {
        if self.watches.contains_key(&key) || self.unmarked.contains(&key) {
            return Ok(());
        }
        if self.watches.len() + self.unmarked.len() == MAX_WATCHED_KEYS {
            return Err(Frame::error("ERR", format_args!("at most {MAX_WATCHED_KEYS} keys can be watched")));
        }
        self.reserve(item_bytes(&key))?;
        self.unmarked.insert(key);
        Ok(())
    }

    fn push(&mut self, op: Option<Op>, reply: Option<Frame>) -> Frame {
        let queue = self.queue.get_or_insert_default();
        queue.ops.extend(op);
        queue.replies.push(reply);
        Frame::Status("QUEUED")
    }

    fn reserve(&mut self, bytes: usize) -> Result<(), Frame> {
        if self.bytes + bytes > MAX_COMMAND_BYTES {
            let message =
                format_args!("the transaction is too large: the limit is {MAX_COMMAND_BYTES} bytes");
            return Err(Frame::error("ERR", message));
        }
        self.bytes += bytes;
        Ok(())
    }
}

/// The operation as its client sent it.
fn unrestricted(op: Op) -> Op {
    let Op::AddOnly(add) = op else { return op };
    match add.id {
        Some(id) => Op::Once { id, write: add.write.into() },
        None => add.write.into(),
    }
}

fn discarded() -> Frame {
    Frame::error("EXECABORT", "Transaction discarded because of previous errors.")
}

pub(crate) fn discarded_for(cause: impl Display) -> Frame {
    Frame::error("EXECABORT", format_args!("Transaction discarded because of: {cause}"))
}

fn unguarded() -> Frame {
    discarded_for(
        "an earlier error, from WATCH or while keys were watched; nothing was written. Begin again at WATCH, or at \
         MULTI if it needs none",
    )
}
