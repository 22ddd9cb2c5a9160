//! The bounds on memory, disk space, waits and steps of work, with their reasons. What is part of a format or of one
//! structure's layout stands beside it.

use std::time::Duration;

use countersign_types::rate::Backoff;

// The folder and its free space.

/// A killed process holds its locks until the kernel has freed its memory.
pub const LOCK_WAIT: Duration = Duration::from_secs(2);
/// An old log has thousands of lists, and each that is open takes two descriptors.
pub const MAX_OPEN_LISTS: usize = 8;
/// The margin is an eighth of the file system, up to this much.
pub const MARGIN_MAX_BYTES: u64 = 1 << 30;
/// With fewer margins free than this, deletes are in a hurry. So they still are once the first have ended the refusal of writes.
pub const TIGHT_MARGINS: u64 = 2;
/// A file system that reports no size is taken to have this much free, until a write fails.
pub const UNSIZED_FREE_BYTES: u64 = 1 << 40;
/// A buffer asks for a checkpoint at the first part of the [room](crate::reserve::Reserve::room_bytes), and takes no
/// more at the second. So does a log that long, and released segments beyond that are deleted. Two full buffers and
/// their log thus fit in what was free when they began.
pub const CHECKPOINT_ROOM_PART: u64 = 8;
pub const UNSAVED_ROOM_PART: u64 = 4;
/// Each ballast is an eighth of the stored data within these bounds, so that an empty node stays small.
pub const BALLAST_MIN_BYTES: u64 = 1 << 20;
pub const BALLAST_MAX_BYTES: u64 = 512 << 20;
/// Merges that have lost their own ballast leave this part of the other to deletes, and at least the least.
pub const UNLENT_BALLAST_PART: u64 = 4;
/// How often a write that has met a full disk tries again, and free space is measured.
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);
pub const WATCH_EVERY: Duration = Duration::from_millis(200);
/// A start opens its tables on one thread for so many, and on no more threads than keep a disk busy.
pub const TABLES_PER_OPENER: usize = 32;
pub const MOST_OPENERS: usize = 16;
/// Damage seldom comes alone, and each discovery restarts the node. So when one table is suspect, this much
/// of the others is verified too, which takes about a second.
pub const VERIFY_BYTES_MAX: u64 = 1 << 30;

// Converting a folder to its newest key.

/// After a full disk or an error, each of which is logged.
pub const CONVERSION_BACKOFF: Backoff = Backoff { first_ms: 250, most_ms: 60_000 };
/// A list is copied this much at a time, so that its owner's syncs wait for little.
pub const CONVERTED_TOGETHER_BYTES: usize = 512 << 10;
/// A finished draft is thrown away if its owner is busy for this long, since the owner may be waiting for its space.
pub const DRAFT_WAITS: Duration = Duration::from_secs(1);

// The log.

/// A buffer that holds this much takes no more records, so that a large record is never moved to make room for the next.
pub const LOG_BUFFER_BYTES: usize = 128 << 10;
/// More turns than one sync usually serves.
pub const KEPT_LOG_BUFFERS: usize = 8;
/// Released segments beyond this much are deleted. It is more than one checkpoint normally releases.
pub const FREE_MAX_BYTES: u64 = 512 << 20;
/// Each start leaves the rest of a segment unused until the next checkpoint. This much is worth one.
pub const STRANDED_MAX_BYTES: u64 = 1 << 20;

// The store's memory.

/// How the memory setting is shared out, in [`SHARES`]. Two buffers can be full at once. The rest is for
/// tables' top-level indexes, for reading and writing tables, and for what the allocator holds on to.
pub const CHECKPOINT_SHARE: usize = 3;
pub const BUFFER_SHARE: usize = 4;
pub const ROW_CACHE_SHARE: usize = 9;
pub const BLOCK_CACHE_SHARE: usize = 8;
pub const SHARES: usize = 32;
/// Filters take their room from both caches. Past the first share they are folded to half their size, and only at the
/// second any further. Filters and indexes together leave the rows a little.
pub const USUAL_SIEVES_SHARE: usize = 6;
pub const MOST_SIEVES_SHARE: usize = 10;
pub const MOST_TABLES_SHARE: usize = 14;
/// The filters of this many tables are read between two steps of a merge.
pub const SIEVES_PER_STEP: usize = 64;
/// Threads' heaps take about this much whatever the setting, so it comes off first, up to a quarter.
pub const FIXED_BYTES: usize = 32 << 20;
pub const MEMORY_MIN_BYTES: usize = 64 << 10;
/// A buffer's rows are found by 32 bits, and writes that are under way still enter a full one.
pub const BUFFER_MAX_BYTES: usize = 1 << 30;
/// A lookup hands back up to this many of the rows that it has read.
pub const FOUND_ROWS_MAX: usize = 256;
/// A listing hands back its tail too, which is kept unless the buffer has this many rows to lay over it.
pub const TAIL_WRITES_MAX: usize = 64;
/// All that lookups have yet to hand back takes at most this part of a table's size.
pub const FOUND_PART: u64 = 4;
/// A scan reads one block at first, or a walk several, and four times as much each time, up to this.
pub const READ_AHEAD_BYTES: u32 = 128 << 10;

// Checkpoints.

/// A table is as large as a checkpoint, up to this. Merging one takes about a tenth of a second.
pub const TABLE_MAX_BYTES: usize = 32 << 20;
/// A merge holds on to one table of each run until it has passed all of it, and the margin must have room for those.
pub const TABLES_PER_MARGIN: u64 = 8;
/// A step of a merge ends at this part of its room. The rest is for its last row, its table's index and the manifest.
pub const ROOM_PER_STEP: u64 = 2;
/// Every checkpoint takes a few blocks, so deletes that are in a hurry are still gathered for this long.
pub const HURRY_EVERY: Duration = Duration::from_secs(1);
/// A deleted span may free any amount, and only a checkpoint does that. An idle node would take none.
pub const ERASED_WAITS: Duration = Duration::from_secs(10);
/// So may a few rows that replace large ones.
pub const WRITTEN_WAITS: Duration = Duration::from_secs(60);
/// The disk's room for old values is looked at again after so many notes.
pub const NOTES_PER_LOOK: u64 = 64;
/// A checkpoint reads this many old values at once. Each may be a MiB.
pub const SETTLED_TOGETHER: usize = 16;
/// For each run that a space has beyond these, merging must take one more step between two checkpoints. So writers
/// slow down to the pace that merging can keep, on any disk, and never wait for a long merge to end.
pub const RUNS_UNPACED: usize = 24;
/// How often a checkpoint that waits for compaction looks again. Meanwhile the buffer fills, and holds writers back.
pub const OWED_POLL: Duration = Duration::from_millis(4);

// Merging.

/// Past this many runs, one is merged as soon as the newer ones equal it. Weights must then double from run
/// to run to escape a merge.
pub const RUNS_CROWDED: usize = 16;
/// Otherwise the newer ones must weigh this many times as much.
pub const TIER_RATIO: u64 = 3;
/// The oldest run is merged once this part of it may be dead, which keeps the store within 1.2 times its live
/// data. The second part holds unless samples show dead rows, and the third while it was merged only lately,
/// or a small, busy store would do little else.
pub const TIGHT_PART: u64 = 6;
pub const LOOSE_PART: u64 = 2;
pub const LATELY_PART: u64 = 1;
pub const LOOSE_FOR: Duration = Duration::from_secs(60);
/// Samples may miss some of what is dead, so this part is enough for the tight bound to hold.
pub const SHOWN_PART: u64 = 8;
/// This many rows are looked up in the runs that are newer than their own, at most this often, to see how much is hidden.
pub const HIDDEN_SAMPLES: u64 = 128;
pub const SAMPLE_EVERY: Duration = Duration::from_secs(5);
/// A table is rewritten by itself on a full disk if any of this many of its rows is dead.
pub const SQUEEZE_SAMPLES: u64 = 16;
/// With this part dead the store may be past its target, so a long merge stops resting.
pub const OVERDUE_PART: u64 = 5;
/// A small store's merge ends within this time anyway.
pub const RESTS_FOR: Duration = Duration::from_secs(15);
/// A step that mostly drops rows writes little, so it also ends after taking this many.
pub const STEP_ROWS_MAX: usize = 1 << 20;

// Leaving the cores and the disk to requests.

/// After writing this much, background work rests for this many times as long as that took.
pub const REST_EVERY_BYTES: u64 = 512 << 10;
pub const REST_PER_WORK: u32 = 3;
/// One slow sync must not be paid for several times over.
pub const REST_MAX: Duration = Duration::from_millis(20);
/// How long the work on an image may keep another thread waiting for its core, and how often it looks at the clock.
pub const COURTESY_BYTES: usize = 8 << 10;
pub const OFFER_CORE_EVERY: Duration = Duration::from_micros(100);
/// Once it has given its core away it keeps it for this part of that time, so that it ends however busy the machine is.
pub const MOST_YIELDED_PER_WORK: u32 = 8;
/// A table reaches the disk this much at a time, since one large sync would hold up the log's.
pub const DISK_BYTES: usize = 512 << 10;
/// A deleted table gives back this much at a time. After each step comes a pause as long as the step, up to a bound.
pub const FREED_TOGETHER_BYTES: u64 = 2 << 20;
pub const FREEING_PAUSE_MAX: Duration = Duration::from_millis(2);

const _: () = assert!(2 * BUFFER_SHARE + ROW_CACHE_SHARE + BLOCK_CACHE_SHARE < SHARES);
