//! The three kinds of storage that logic may use. No call waits for a sync unless it says so.

use std::any::Any;
use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encryption::{Encryption, WrongDiskKey};
use crate::starts::StartId;
use crate::{Bytes, Millis, Span, codec};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// Stored bytes fail their checksum. Opening the disk again salvages the rest.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// A write, read or sync failed. Nothing more may be acknowledged before a restart.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The command log has gone on under rules that this program cannot replay.
    #[error(transparent)]
    TooNew(#[from] crate::charter::UnknownRules),
    #[error("cannot read {0}: {1}")]
    WrongKey(String, WrongDiskKey),
}

/// A position in the write-ahead log. It grows with the bytes appended, across restarts too.
pub type Lsn = u64;

pub type Reread = Box<dyn FnOnce(&mut dyn FnMut(&[u8])) -> Result<(), DiskError>>;

/// A node's write-ahead log. It is read only at start.
pub trait Wal {
    /// Visits every whole record after position `from`, in order. Called once, before any append. Later
    /// appends continue after both `from` and the last record visited. Returns whether the log is intact:
    /// a torn tail is, but a gap or damage to synced records is not, and the visit ends there. Every start
    /// says so again, until a record appended after this call is durable.
    fn replay(&mut self, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> Result<bool, DiskError>;

    /// What visits the same records once more, so that the caller need not hold them all. It must be called before
    /// any append or release.
    fn reread(&mut self, from: Lsn) -> Reread;

    /// Buffers a record, and returns the position after it.
    fn append(&mut self, record: &[u8]) -> Lsn;

    /// The position after the last record.
    fn end(&self) -> Lsn;

    /// Starts to write and sync what is buffered. Records become durable in order.
    fn submit(&mut self);

    /// Everything up to this position is durable. After one error, every call fails.
    fn synced(&mut self) -> Result<Lsn, DiskError>;

    /// Records up to `through` will never be replayed again.
    fn release(&mut self, through: Lsn);
}

/// How far a start of a node has synced its log. It has promised nothing that rests on more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub start: StartId,
    /// The start before, if that left all its promises in this much of the log.
    pub follows: Option<StartId>,
    pub synced: Lsn,
}

/// A little memory that outlasts the process, and is gone when the machine restarts.
pub trait RunPage {
    /// What the last process wrote. Called before any write.
    fn read(&self) -> Option<Progress>;

    fn write(&mut self, progress: Progress) -> Result<(), DiskError>;

    /// What earlier processes have jotted. The last bytes may be missing, if their call never returned.
    fn jottings(&self) -> Vec<u8>;

    fn jot(&mut self, bytes: &[u8]) -> Result<(), DiskError>;

    /// Replaces all jottings at once.
    fn jot_anew(&mut self, bytes: &[u8]) -> Result<(), DiskError>;
}

/// Independent ordered key spaces within a [`Store`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Space {
    /// Clients' keys.
    Data,
    /// Kept `ONCE` ids.
    Once,
    /// The node's own records.
    Meta,
    /// Each range's list of snapshots, and the old values that they need.
    Past,
    /// What the node's copies have given up on others' word, until the grace time is over.
    Kept,
    /// The locks and the outcomes of transactions across tags.
    Locks,
}

impl Space {
    pub const COUNT: usize = 6;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Data, Self::Once, Self::Meta, Self::Past, Self::Kept, Self::Locks];
}

/// [`Space::Kept`] comes last, since an image uses its cursors for what follows all of a range's rows.
impl Ord for Space {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let place = |space: Self| if space == Self::Kept { u8::MAX } else { space as u8 };
        place(*self).cmp(&place(*other))
    }
}

impl PartialOrd for Space {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    Low,
    /// Enough is buffered that a checkpoint is worth its cost.
    WantsCheckpoint,
    /// Memory or compaction is at its limit: take on no new writes.
    Stalled,
}

/// How much a [`Store`] holds, for operators to see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub stored_bytes: u64,
    pub free_bytes: u64,
    /// About what the rows outside [`Space::Kept`] come to before compression.
    pub row_bytes: u64,
    /// Keys of [`Space::Data`]. Versions that were overwritten or deleted may count until they are compacted.
    pub keys: u64,
    /// Its memory is too small for its data, or for what it has been asked to [cede](Store::cede_memory).
    pub lacks_memory: bool,
}

/// What a row once held, or that it was absent.
pub mod old_value {
    use crate::Bytes;

    const ABSENT: u8 = 0;
    const PRESENT: u8 = 1;

    pub fn encode(old: Option<&[u8]>) -> Vec<u8> {
        old.map_or_else(|| vec![ABSENT], |value| [&[PRESENT], value].concat())
    }

    pub fn decode(stored: &[u8]) -> Option<Bytes> {
        stored.strip_prefix(&[PRESENT]).map(Bytes::copy_from_slice)
    }
}

/// A value of [`Space::Once`] begins with its date.
#[inline]
pub fn is_dated_before(mut value: &[u8], before_ms: Millis) -> bool {
    codec::take::<Millis>(&mut value).is_some_and(|date_ms| date_ms < before_ms)
}

/// Receives a key and its value, and returns whether to go on. `None` is a tombstone: a deleted key that the
/// store has yet to forget. Copies of the same data differ in their tombstones, and may hold millions in a row.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], Option<&[u8]>) -> bool;

/// What can be read: a store, or a store as it was at one moment. Any call may wait for the disk.
pub trait Rows {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError>;

    /// Keys in any order, among which are all that have a value in `span`. It may give none if they are more than
    /// `most`, or not at hand. So it can spare lookups, and must decide nothing else.
    fn keys_at_hand(
        &mut self,
        _: Space,
        _span: &Span,
        _most: usize,
    ) -> Result<Option<Vec<Bytes>>, DiskError> {
        Ok(None)
    }

    /// False only if [`Space::Locks`] is empty. It spares a command the search for locks, and must decide nothing else.
    fn may_have_locks(&self) -> bool {
        true
    }

    /// Where a command that runs on these rows notes its changes for the change feed, if anywhere.
    fn tape(&mut self) -> Option<&mut crate::feed::Tape> {
        None
    }
}

/// Background reads wait only for others of their own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// A few rows that a client waits for.
    Lookup,
    /// Many rows that a client waits for.
    Listing,
    /// A bounded piece of a walk through a range. It does not displace cached blocks.
    Walk,
    /// The same, but it may cross any number of tombstones.
    Image,
    /// The same, and its scans also check the parts of tables that only lookups read. On a ledger that costs as much again.
    Comparison,
    /// A piece of a backup. It is read as an image is, and keeps no repair waiting.
    Export,
}

impl Queue {
    pub const COUNT: usize = 6;
}

pub const OPEN_TABLES_MIN: usize = 256;
/// Enough for half a terabyte.
const OPEN_TABLES_MAX: usize = 16_384;

/// How many tables a store keeps open, under this limit on its process's open files.
pub fn open_tables(limit: Option<u64>) -> usize {
    limit.map_or(usize::MAX, |limit| limit as usize / 4).clamp(OPEN_TABLES_MIN, OPEN_TABLES_MAX)
}

/// A read to be made in the background. The store hands back whatever it returns.
pub type Job = Box<dyn FnOnce(&mut dyn Rows) -> Box<dyn Any + Send> + Send>;

/// Some spans of a [`Store`] as they were at one moment, until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Frozen(pub Arc<dyn Any + Send + Sync>);

/// Rows that a job writes straight into tables, which nothing reads until they are [linked](Store::link). Until then,
/// dropping this or a crash deletes them. Its calls wait for the disk. One that gives false has found the disk full, and
/// then this must be dropped.
pub trait Staged: Any + Send {
    /// Each space's keys must ascend.
    fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<bool, DiskError>;

    /// Follows the last row.
    fn seal(&mut self) -> Result<bool, DiskError>;
}

/// As [`Store::write_sorted`] takes them.
pub fn lent(rows: &[(Bytes, Bytes)]) -> Vec<(&[u8], &[u8])> {
    rows.iter().map(|(key, value)| (&key[..], &value[..])).collect()
}

/// A key's value or its absence, if that is at hand in memory.
pub type AtHand<'a> = Option<Option<&'a [u8]>>;

/// A node's ordered store. Reads see every earlier `put`. A crash returns it to exactly its state at one
/// call of `checkpoint`, no older than the last one reported durable.
pub trait Store: Rows {
    /// What [`Rows::get`] would give, if that is at hand in memory.
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>>;

    /// The same for each of these keys of [`Space::Data`], where it lies. It waits for all their rows at once, but
    /// leaves the values for the caller to prefetch.
    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]);

    /// What [`Rows::get`] would give, unless that would wait for the disk. It seldom does just after a job has
    /// made the same read.
    fn get_warm(&mut self, space: Space, key: &[u8]) -> Result<Option<Option<Bytes>>, DiskError>;

    /// A [`Rows::scan`] that stops where it would wait for the disk. Returns whether it never came to that.
    fn scan_warm(
        &mut self,
        space: Space,
        span: &Span,
        reverse: bool,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError>;

    /// Says that these keys of [`Space::Data`] are about to be read. It changes nothing but speed.
    fn prefetch(&mut self, _keys: &mut dyn Iterator<Item = &[u8]>) {}

    /// Drops any rows of this span that it keeps only for speed. A [view](Self::freeze) does not show those, so
    /// no comparison would find one that has been altered.
    fn forget_cached(&mut self, _space: Space, _span: &Span) {}

    /// Runs a job on another thread, against the store as it is now. The call takes constant time.
    fn spawn_read(&mut self, queue: Queue, job: Job);

    /// Keeps these spans as they are now, in constant time. Once its first job has begun, the view holds on to only
    /// their buffered rows and the tables that overlap them. Old values in [`Space::Past`] need their rows' spans too.
    fn freeze(&mut self, spans: &[(Space, Span)]) -> Frozen;

    /// Runs a job on another thread, against a view that this store made. It must read only the view's spans.
    fn spawn_read_at(&mut self, view: &Frozen, queue: Queue, job: Job);

    /// Lookups are handed to their threads together, and may wait for this call. It ends each turn.
    fn start_reads(&mut self) {}

    /// The results of the jobs that have ended since the last call, in any order.
    fn take_finished(&mut self) -> Vec<Box<dyn Any + Send>>;

    /// A count that grows as jobs read, and stands still while any one of them hangs.
    fn read_progress(&mut self) -> u64;

    /// A count that grows as checkpoints and merges reach the disk.
    fn write_progress(&self) -> u64;

    /// `None` deletes the key.
    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>);

    fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        self.write(space, &key, value.as_deref());
    }

    /// Puts what `key` holds now into [`Space::Past`] as an [`old_value`], unless a row is `under` that key already.
    /// It reads nothing from the disk, except where that row has just been deleted.
    fn keep_old(&mut self, space: Space, key: &[u8], under: &[u8]);

    /// Writes rows whose keys ascend. It is far cheaper than a `write` for each if none of them has been written lately.
    fn write_sorted(&mut self, space: Space, rows: &[(&[u8], &[u8])]);

    /// It has no rows yet. The call takes constant time.
    fn stage(&mut self) -> Box<dyn Staged>;

    /// Writes the rows that have been staged and sealed, at a cost that does not depend on how many there are. They must lie
    /// in these spans, one for each space, in which a scan would meet neither a row nor a tombstone. None may be a lock,
    /// and no old value may be [owed](Self::keep_old) for any.
    ///
    /// It may hand them back, if any of the spans has been deleted since the last checkpoint.
    fn link(&mut self, staged: Box<dyn Staged>, spans: &[(Space, Span)]) -> Result<(), Box<dyn Staged>>;

    /// Deletes every key in `span`, at a cost that does not depend on how many there are. Once a checkpoint holds
    /// that, nothing is left of them for a scan to cross, and their space is freed.
    fn delete_span(&mut self, space: Space, span: &Span);

    /// Deletes the rows of [`Space::Once`] in `span` that are [dated before](is_dated_before) this time, at a cost that
    /// does not depend on how many there are. Scans may meet them as tombstones.
    fn delete_older(&mut self, span: &Span, before_ms: Millis);

    /// Starts to make the present state durable, and returns a number that grows with each call. Not
    /// called again until that one is durable.
    fn checkpoint(&mut self) -> u64;

    /// For a replay. Brings the rows that the job reads into the caches, on another thread, and drops its result. It changes
    /// nothing but speed.
    fn fetch_ahead(&mut self, _job: Job) {}

    /// For a replay, in which no checkpoint can be taken. If the buffer has outgrown its memory, this moves its rows to
    /// the disk, and waits for that. A crash before the next checkpoint still loses them.
    fn spill(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Says how much of the store's memory the node needs for itself. Its cache of rows gives that up.
    fn cede_memory(&mut self, _bytes: usize) {}

    /// The newest durable checkpoint since the store was opened, or 0. Reports background failures.
    fn checkpointed(&mut self) -> Result<u64, DiskError>;

    fn pressure(&self) -> Pressure;

    /// Whether that is [`Pressure::Stalled`], which every write asks several times.
    fn is_stalled(&self) -> bool {
        self.pressure() == Pressure::Stalled
    }

    /// The memory that the rows of [`Space::Locks`] take, if it keeps them all there.
    fn lock_bytes(&self) -> usize {
        0
    }

    /// For checks that look beneath it: those rows of that space that it has not passed on yet.
    fn unstored_locks(&self) -> Vec<(Bytes, Bytes)> {
        Vec::new()
    }

    /// Whether so little space is left that only deletes should be accepted.
    fn nearly_full(&self) -> bool;

    /// Whether it still needs a file that an earlier process could not read, and this one could not as it opened.
    fn has_bad_sector(&self) -> bool;

    /// Reads nothing from the disk.
    fn usage(&self) -> Usage;

    /// Of the node's whole folder. It reads nothing from the disk.
    fn encryption(&self) -> Encryption {
        Encryption::default()
    }

    /// Spans whose contents were lost to damage. Every opening of the store reports them, until a
    /// checkpoint made after this call is durable.
    fn take_damage(&mut self) -> Vec<(Space, Span)>;
}

/// Small named files with checksums, for the command log, votes and reports.
pub trait Files {
    /// Has the release before refuse all of this process's folders, and waits until that is durable.
    fn mark_newest_format(&mut self) -> Result<(), DiskError>;

    fn read(&mut self, name: &str) -> Result<Option<Vec<u8>>, DiskError>;

    /// Replaces a file atomically, and waits until that is durable.
    fn replace(&mut self, name: &str, contents: &[u8]) -> Result<(), DiskError>;

    /// Replaces a file atomically in the background. A crash or a failure may leave the old contents.
    fn replace_later(&mut self, name: &str, contents: Vec<u8>);

    /// Whether such a replacement of this file is not durable yet. One that has failed is tried again while its owner asks.
    fn is_replacing(&mut self, name: &str) -> bool;

    /// Adds a record to a list, and waits until it is durable.
    fn push(&mut self, list: &str, record: &[u8]) -> Result<(), DiskError> {
        self.push_all(list, &[record.to_vec()])
    }

    /// The same for several, with one wait. A crash may leave some of them damaged.
    fn push_all(&mut self, list: &str, records: &[Vec<u8>]) -> Result<(), DiskError>;

    /// Puts a record in the place of one that a list has, and waits until that is durable. A crash leaves either.
    fn rewrite(&mut self, list: &str, index: u64, record: &[u8]) -> Result<(), DiskError>;

    /// The number of whole records in a list.
    fn count(&mut self, list: &str) -> Result<u64, DiskError>;

    fn record(&mut self, list: &str, index: u64) -> Result<Option<Vec<u8>>, DiskError>;

    /// Keeps the first `count` records of a list, and waits until that is durable.
    fn truncate(&mut self, list: &str, count: u64) -> Result<(), DiskError>;

    /// Deletes a list, which frees its space, and waits until that is durable.
    fn remove(&mut self, list: &str) -> Result<(), DiskError>;
}
