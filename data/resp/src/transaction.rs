//! `WATCH`, `MULTI` and `EXEC`.
//!
//! Nodes keep nothing for a transaction. `WATCH` fetches a [`Mark`], the router queues the commands, and `EXEC`
//! sends marks and commands as one [`Command::Atomic`]. So any leader can judge it, and a client that vanishes
//! leaves nothing behind.
//!
//! A `WATCH` that gets no mark aborts the next transaction on its tag. One on another tag could never have been
//! its own: a pool has lent the connection again, and stock clients send no `UNWATCH` after a `WATCH` that failed.
//!
//! An `EXEC` that fails uses up its watches too. If its client sends it again without them, [it aborts](crate::lost_watches).
//!
//! Only a transaction that has watches is aborted with nil. Any other gets an error, since redis-rs takes nil for success
//! unless it is watching.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use countersign_kv::{MAX_COMMAND_BYTES, check_key_count, item_bytes, op_bytes};
use countersign_types::command::{Command, Mark, Op};
use countersign_types::keys::group;
use countersign_types::{Bytes, codec};
use foldhash::fast::FixedState;

use crate::frame::Frame;
use crate::limits::MAX_WATCHED_KEYS;
use crate::lost_watches::{Hearing, LostWatches, Print};

/// The commands since `MULTI`.
#[derive(Debug, Default)]
struct Queue {
    ops: Vec<Op>,
    /// One for each command: its reply, or `None` if that is the result of the next of `ops`.
    replies: Vec<Option<Frame>>,
    /// Those that `ops` name.
    keys: usize,
    doomed: bool,
    /// Whether its user has changed meanwhile.
    has_lapsed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Transaction {
    watches: BTreeMap<Bytes, Mark>,
    /// The new keys of the last `WATCH`, until it has its mark. It runs alone, so at any later request it has failed.
    unmarked: BTreeSet<Bytes>,
    /// Hashes of the tags of such failures.
    failed_tags: BTreeSet<u64>,
    /// Whether the next `EXEC` aborts, whatever its tag.
    watch_refused: bool,
    pub(crate) lost: LostWatches,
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
        self.bytes + self.lost.bytes()
    }

    /// Notes the keys, and returns one that needs a mark, if any does. They share a range, so one mark serves all.
    pub(crate) fn watch(&mut self, keys: Vec<Bytes>) -> Result<Option<Bytes>, Frame> {
        self.drop_unmarked();
        keys.into_iter().try_for_each(|key| self.add_watch(key))?;
        Ok(self.unmarked.first().cloned())
    }

    /// A client that pipelines has sent `EXEC` before it hears that `WATCH` was refused, so `EXEC` aborts rather than
    /// run unguarded. That holds whatever its tag if the `WATCH` added to others, or its `tags` are unknown or too many.
    pub(crate) fn refuse_watch(&mut self, tags: &[u64]) {
        if tags.is_empty()
            || !self.watches.is_empty()
            || self.failed_tags.len() + tags.len() > MAX_WATCHED_KEYS
        {
            self.watch_refused = true;
            // They guard nothing now. If a pool's earlier borrower left them, they would refuse every later `WATCH`.
            self.bytes -= std::mem::take(&mut self.watches).keys().map(|key| item_bytes(key)).sum::<usize>();
        } else {
            self.failed_tags.extend(tags);
        }
    }

    pub(crate) fn mark(&mut self, mark: Mark) {
        self.watches.extend(std::mem::take(&mut self.unmarked).into_iter().map(|key| (key, mark)));
    }

    /// It `is_pipelined` if its client cannot yet have heard that a `WATCH` failed, which is then surely its own.
    pub(crate) fn begin(&mut self, is_pipelined: bool) {
        self.drop_unmarked();
        self.watch_refused |= is_pipelined && !self.failed_tags.is_empty();
        self.queue = Some(Queue::default());
    }

    /// Forgets the watches and the queue.
    pub(crate) fn discard(&mut self) {
        *self = Self { lost: std::mem::take(&mut self.lost), ..Self::default() };
    }

    /// Forgets the queue, but leaves the watches to guard the client's next try.
    pub(crate) fn discard_queue(&mut self) {
        self.drop_unmarked();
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

    /// The same, because its user has changed. The same commands may be sent again, so that `EXEC` leaves the watches on.
    pub(crate) fn lapse(&mut self) {
        if let Some(queue) = &mut self.queue {
            queue.has_lapsed = true;
        }
    }

    /// For the `EXEC` whose entry will have this `number`.
    pub(crate) fn execute(&mut self, number: u32, hearing: Hearing) -> Execution {
        if self.queue.as_ref().is_some_and(|queue| queue.has_lapsed) {
            self.discard_queue();
            return Execution::Reply(discarded());
        }
        let tag = self.first_key().map(tag_hash);
        let is_unguarded = self.watch_refused
            || (!self.failed_tags.is_empty()
                && self.first_key().is_none_or(|key| self.failed_tags.contains(&tag_hash(key))));
        let Self { watches, queue, lost, .. } = std::mem::take(self);
        self.lost = lost;
        let Queue { ops, replies, doomed, .. } = queue.unwrap_or_default();
        if doomed {
            return Execution::Reply(discarded());
        }
        let hash = || FixedState::default().hash_one(codec::encode(&ops));
        let is_watching = !watches.is_empty();
        let has_lost_watches = self.lost.is_repeat((tag, ops.is_empty()), hash, is_watching, hearing);
        if let Some(tag) = tag.filter(|_| is_watching) {
            self.lost.await_reply(number, Print { tag, ops: hash() });
        }
        if is_unguarded || has_lost_watches {
            Execution::Reply(if is_watching { Frame::NullArray } else { unguarded() })
        } else if watches.is_empty() && ops.is_empty() {
            Execution::Reply(Frame::Array(replies.into_iter().flatten().collect()))
        } else {
            Execution::Send {
                command: Command::Atomic { watches: watches.into_iter().collect(), ops },
                replies,
            }
        }
    }

    fn drop_unmarked(&mut self) {
        let keys = std::mem::take(&mut self.unmarked);
        self.bytes -= keys.iter().map(|key| item_bytes(key)).sum::<usize>();
        if let Some(key) = keys.first() {
            self.refuse_watch(&[tag_hash(key)]);
        }
    }

    fn add_watch(&mut self, key: Bytes) -> Result<(), Frame> {
        check_same_group(self.first_key().unwrap_or(&key), &key)?;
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

    /// Whether it is a write that must stay behind those that found no room, which name the keys that are `is_refused`.
    pub(crate) fn needs_room(&self, is_refused: impl Fn(&[u8]) -> bool) -> bool {
        let ops = self.queue.as_ref().map_or(&[][..], |queue| &queue.ops);
        let mut keys = ops.iter().flat_map(Op::keys).chain(self.watches.keys());
        ops.iter().any(Op::writes)
            && (!ops.iter().all(countersign_kv::adds_nothing) || keys.any(|key| is_refused(key)))
    }

    pub(crate) fn first_key(&self) -> Option<&[u8]> {
        let watched = self.watches.keys().next().or(self.unmarked.first()).map(|key| &key[..]);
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

fn discarded() -> Frame {
    Frame::error("EXECABORT", "Transaction discarded because of previous errors.")
}

fn unguarded() -> Frame {
    Frame::error(
        "EXECABORT",
        "Transaction discarded because it may depend on an earlier WATCH, which failed or was used up by an \
         EXEC that failed; nothing was written. Begin again at WATCH, or send UNWATCH if it needs none",
    )
}

pub(crate) fn tag_hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(group(key))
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
