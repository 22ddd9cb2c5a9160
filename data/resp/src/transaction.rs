//! `WATCH`, `MULTI` and `EXEC`.
//!
//! Nodes keep nothing for a transaction. `WATCH` fetches a [`Mark`], the router queues the commands, and `EXEC`
//! sends marks and commands as one [`Command::Atomic`]. So any leader can judge it, and a client that vanishes
//! leaves nothing behind.

use std::collections::BTreeMap;

use countersign_kv::{MAX_COMMAND_BYTES, check_key_count, item_bytes, op_bytes};
use countersign_types::Bytes;
use countersign_types::command::{Command, Mark, Op};
use countersign_types::keys::group;

use crate::frame::Frame;
use crate::limits::MAX_WATCHED_KEYS;

/// The commands since `MULTI`.
#[derive(Debug, Default)]
struct Queue {
    ops: Vec<Op>,
    /// One for each command: its reply, or `None` if that is the result of the next of `ops`.
    replies: Vec<Option<Frame>>,
    /// Those that `ops` name.
    keys: usize,
    doomed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Transaction {
    /// A key has no mark until its `WATCH` succeeds.
    watches: BTreeMap<Bytes, Option<Mark>>,
    watch_refused: bool,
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

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.bytes
    }

    /// Notes the keys, and returns one that needs a mark, if any does. They share a range, so one mark serves all.
    pub(crate) fn watch(&mut self, keys: Vec<Bytes>) -> Result<Option<Bytes>, Frame> {
        keys.into_iter().try_for_each(|key| self.add_watch(key))?;
        Ok(self.watches.iter().find(|(_, mark)| mark.is_none()).map(|(key, _)| key.clone()))
    }

    /// A client that pipelines has sent `EXEC` before it hears that `WATCH` failed. So after any failure,
    /// here or in fetching a mark, `EXEC` aborts rather than run unguarded.
    pub(crate) fn refuse_watch(&mut self) {
        self.watch_refused = true;
    }

    pub(crate) fn mark(&mut self, mark: Mark) {
        self.watches.values_mut().for_each(|own| _ = own.get_or_insert(mark));
    }

    pub(crate) fn begin(&mut self) {
        self.queue = Some(Queue::default());
    }

    /// Forgets the watches and the queue.
    pub(crate) fn discard(&mut self) {
        *self = Self::default();
    }

    /// Forgets the queue, but leaves the watches to guard the client's next try.
    pub(crate) fn discard_queue(&mut self) {
        self.queue = None;
        self.bytes = self.watches.keys().map(|key| item_bytes(key)).sum();
    }

    pub(crate) fn queue_op(&mut self, op: Op) -> Result<Frame, Frame> {
        op.keys().try_for_each(|key| check_same_group(self.first_key().unwrap_or(op.key()), key))?;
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

    pub(crate) fn execute(&mut self) -> Execution {
        let Self { watches, watch_refused, queue, .. } = std::mem::take(self);
        let Queue { ops, replies, doomed, .. } = queue.unwrap_or_default();
        if doomed {
            return Execution::Reply(Frame::error(
                "EXECABORT",
                "Transaction discarded because of previous errors.",
            ));
        }
        let watches: Option<Vec<_>> = watches.into_iter().map(|(key, mark)| Some((key, mark?))).collect();
        match watches.filter(|_| !watch_refused) {
            None => Execution::Reply(Frame::NullArray),
            Some(watches) if watches.is_empty() && ops.is_empty() => {
                Execution::Reply(Frame::Array(replies.into_iter().flatten().collect()))
            }
            Some(watches) => Execution::Send { command: Command::Atomic { watches, ops }, replies },
        }
    }

    fn add_watch(&mut self, key: Bytes) -> Result<(), Frame> {
        check_same_group(self.first_key().unwrap_or(&key), &key)?;
        if self.watches.contains_key(&key) {
            return Ok(());
        }
        if self.watches.len() == MAX_WATCHED_KEYS {
            return Err(Frame::error("ERR", format_args!("at most {MAX_WATCHED_KEYS} keys can be watched")));
        }
        self.reserve(item_bytes(&key))?;
        self.watches.insert(key, None);
        Ok(())
    }

    fn push(&mut self, op: Option<Op>, reply: Option<Frame>) -> Frame {
        let queue = self.queue.get_or_insert_default();
        queue.ops.extend(op);
        queue.replies.push(reply);
        Frame::Status("QUEUED")
    }

    fn first_key(&self) -> Option<&[u8]> {
        let watched = self.watches.keys().next().map(|key| &key[..]);
        watched.or_else(|| self.queue.as_ref()?.ops.first().map(Op::key))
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

fn check_same_group(first: &[u8], other: &[u8]) -> Result<(), Frame> {
    if group(first) == group(other) { Ok(()) } else { Err(cross_slot()) }
}

pub(crate) fn cross_slot() -> Frame {
    Frame::error(
        "CROSSSLOT",
        "keys in one atomic command or transaction must begin with the same {tag}, as {alice}:balance and \
         {alice}:record:1 do. To change several tags, send one command for each under ONCE; to batch \
         commands, pipeline them without MULTI (in redis-py, pipeline(transaction=False))",
    )
}
