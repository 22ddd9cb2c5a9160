//! The node's bounds in time and memory, with their reasons.

pub use countersign_liveness::limits::*;
use countersign_types::disk::{Lsn, Queue};
use countersign_types::rate::{Backoff, Rate};
use countersign_types::wire::raft::Index;
use countersign_types::{Height, Millis};

/// The bounds that follow from the node's memory.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Memory for recent entries. Older ones that a voter has missed go to the store.
    pub log_bytes: usize,
    /// The change feed's records that stay in memory, which the store's cache gives up for them.
    pub feed_bytes: usize,
    /// Memory for entries that are not yet applied or answered, and for requests that wait for a leader.
    pub pending_bytes: usize,
    /// The most that one range stores of those, if that is less than the charter allows.
    pub missed_bytes: u64,
    /// The size of one piece of an image or a survey.
    pub piece_bytes: usize,
    /// The units of work, of about half a microsecond, that each kind of work gets in one turn.
    pub turn_work: usize,
    /// In a cluster of up to this many members, leaders send entries while they sync them. That takes a sync off each write's
    /// time, and serves a tenth more. In a larger one the two added notes would mostly travel alone, and packets are what
    /// limits it. See `journal/decisions/early-entries.md`.
    pub early_members: u64,
    /// The node acts as if its cluster had at least this many nodes. So a small simulated one can run as a large one's cell.
    pub least_nodes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            log_bytes: 8 << 20,
            feed_bytes: 8 << 20,
            pending_bytes: 160 << 20,
            missed_bytes: u64::MAX,
            piece_bytes: 256 << 10,
            turn_work: 2048,
            early_members: 24,
            least_nodes: 0,
        }
    }
}

impl Options {
    /// Requests of one class that wait for a later turn, so that large ones cannot crowd out small ones.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.log_bytes.clamp(4 << 20, 32 << 20)
    }

    /// Remembered replies beyond this go to the store.
    pub(crate) fn reply_bytes(&self) -> usize {
        self.log_bytes / 2
    }

    /// Past this much memory in locks and outcomes, a leader takes no new lock. By default that is some 20,000 payments under
    /// way. It takes a `Decide` up to twice as much, since that is what frees locks.
    pub(crate) fn lock_bytes(&self) -> usize {
        self.pending_bytes / 4
    }

    /// Past this much unsynced log, a leader refuses writes and a follower drops entries.
    pub(crate) fn unsynced_bytes(&self) -> Lsn {
        self.pending_bytes as Lsn / 4
    }
}

// Requests

/// Requests and notes are handled this many at a time: enough to overlap their waits for memory, and few
/// enough that what was fetched for them is still cached when their turn comes.
pub const PREFETCHED_ITEMS: usize = 32;
pub const PREFETCHED_KEYS: usize = 2 * PREFETCHED_ITEMS;
/// The entries of one message that stay decoded until they are worked out. Any more are decoded again.
pub const DECODED_ENTRIES: usize = 1024;
/// A node keeps this many lists of effects to use again, if they are as short as a usual write makes.
pub const SPARE_LISTS: usize = 2048;
pub const SPARE_LIST_EFFECTS: usize = 4;
/// Records that go into the write-ahead log as one end at this size, while they are still in the processor's cache.
pub const GATHERED_LOG_BYTES: usize = 32 << 10;
/// A read of a few dozen keys at most waits with the single lookups.
pub const SHORT_COMMAND_BYTES: usize = 2 << 10;
/// A follower gives its opinion of a reply of this size, however little room the router has for it.
pub const ALWAYS_HASHED_BYTES: u32 = 64 << 10;
/// A reply on which no quorum has agreed this long after it was applied is given up. Its router asks again.
pub const AGREEMENT_MS: Millis = 1000;
/// The same for a long read, which every copy must first finish. Its router has given up by then.
pub const QUERY_MS: Millis = 4000;
/// Reads stop waiting for owed writes once none of those has come for this long. That outlasts a failover.
pub const OWED_WAIT_MS: Millis = 1000;
/// The long reads that one range has in its log at once.
pub const OPEN_QUERIES: usize = 256;
/// A leader remembers the last write to this many groups of keys. A follower's opinion must be only as new as that.
pub const KEY_GROUPS: usize = 16;
/// The same, once it has had more writes than that under way. Both are powers of two.
pub const BUSY_KEY_GROUPS: usize = 2048;
/// A follower that must wait for the disk fetches the rows of this many entries at once.
pub const FETCHED_ENTRIES: usize = 64;
pub const FETCHED_LOG_BYTES: usize = 256 << 10;

/// A background read holds its request, its result and an old state of the store.
pub const fn max_reads(queue: Queue) -> usize {
    match queue {
        Queue::Lookup => 4096,
        Queue::Listing => 1024,
        Queue::Walk | Queue::Export => 128,
        Queue::Image | Queue::Comparison => 256,
    }
}

// Messages

/// A batch is closed at this size, so that with its largest last item it still fits in a message.
pub const BATCH_BYTES: usize = 1 << 20;
/// What one node's notes may have this one make for it in a turn. A link would not hold much more.
pub const TURN_BYTES: usize = 16 << 20;
/// The same for runs of the log that it asks for, which it can do without end.
pub const TURN_FETCHED_BYTES: usize = 4 << 20;

// What another node can cost this one

/// The work that one node's notes may begin in a turn, and that one run of its entries may take.
pub const NOTES_WORK: usize = 16_384;
pub const NOTE_BYTES_PER_WORK: usize = 256;
/// A note that must be decoded whole, and whose sender may have to be looked up in the map.
pub const UNUSUAL_WORK: usize = 4;
/// Setting aside one entry that is being replaced.
pub const KEEP_WORK: usize = 4;
/// A step of a dispute goes through all that are open, or all the sessions.
pub const DISPUTE_WORK: usize = 512;
/// Notes that wait for a later turn.
pub const UNREAD_BATCHES: usize = 1024;
pub const UNREAD_BYTES: usize = 4 * BATCH_BYTES;
/// It lists a piece of the smallest rows, each with its hash.
pub const MAX_LISTING_BYTES: usize = 2 << 20;
/// The lists of the largest transaction with its reply and effects, once they are decoded.
pub const ENTRY_MEMORY_BYTES: usize = 6 << 20;
/// An unapplied entry lies in the log and decoded beside it, and twice more while it is sent or saved.
pub const PENDING_COPIES: usize = 4;
/// What it and each effect weigh besides. Every lookup has to pass each unapplied purge.
pub const PENDING_ROW_BYTES: usize = 256;
pub const PENDING_PURGE_BYTES: usize = 256 << 10;
/// A range may hold this part of the memory that is still free for such entries.
pub const RANGE_SHARE: usize = 4;
/// And never more than this, with one entry besides, whatever `--memory` is. So any voter can make room for a whole log.
pub const MOST_RANGE_BYTES: usize = 48 << 20;
/// It may take this much even if none is free, so that a new term can open and small commands go on.
pub const LEAST_RANGE_BYTES: usize = 16 << 10;

// The disk

/// A sync or a read that takes longer makes the node unhealthy, so that others take over its ranges.
pub const DISK_STALL_MS: Millis = 700;
/// Entries that a slow apply still needs, or that wait to be stored, are kept until the logs are this many times too large.
pub const PINNED_LOG_FACTOR: usize = 4;
/// Bounds the log that a restart replays, when overwrites keep the store's own buffer small.
pub const REPLAY_BYTES: Lsn = 128 << 20;
/// A replay reads again from the disk what the writes first had to. So a node that has made this many such reads since
/// a checkpoint, and logged about as many commands, takes the next after this time. That is about a second of replay at
/// the design's rate, and no more checkpoints than full buffers cause at the peak.
pub const COLD_REPLAY_LOOKUPS: u64 = 8192;
pub const COLD_REPLAY_BYTES: Lsn = 1 << 20;
pub const COLD_REPLAY_MS: Millis = 15_000;
/// Nodes that take the same writes would all slow down for a checkpoint at once, so that no majority is quick.
/// Each takes its first one early, by its own number of steps.
pub const STAGGER_BYTES: Lsn = 16 << 20;
pub const STAGGER_STEPS: Lsn = 3;
/// Copies that wait for a checkpoint share one, so a flood of small repairs makes few files.
pub const CHECKPOINT_SPACING_MS: Millis = 100;
/// Before a checkpoint, each copy that has changed is saved this many times on average, at most.
pub const SAVING_PASSES: usize = 2;
/// A nearly full node logs this part of its free space between two checkpoints, and a range has as much under way.
/// The log, the checkpoints that save those entries and the merge that drops them must all fit beside each other.
pub const FULL_LOG_PART: u64 = 16;
/// And this much however little is free, since only deletes can make more.
pub const LEAST_FULL_LOG_BYTES: Lsn = 256 << 10;
/// It waits no longer for a checkpoint, which may itself be waiting for space.
pub const FULL_LOG_WAIT_MS: Millis = 2_000;
/// Every process has saved its map several times by this height, which a quiet log reaches in six hours.
pub const LONG_CHAIN_BLOCKS: Height = 4 * countersign_chain::limits::EMPTY_BLOCKS_PER_SAVE;

// Liveness

/// Copies are then ticked only this often in that extra time. Nearly all would ask at every tick, for nothing.
pub const CONGESTED_TICKS: Millis = 8;
/// The most that a parcel's usual wait counts for. It sets how long deposits gather, and when parcels are sent again. A
/// thousand nodes then send an approver 5,000 messages a second.
pub const MOST_DEPOSIT_WAIT_MS: Millis = 200;
/// For each peer. They hold a deposit for each of a thousand ranges.
pub const PARCELS_IN_FLIGHT: usize = 32;
/// A node hands over the ranges that are held up once a parcel has waited for this long. Approvers that fail or restart cost less.
pub const NO_RECEIPT_MS: Millis = 2000;
/// The page is written anew once it has grown by this much.
pub const JOTTED_BYTES: usize = 1 << 20;
/// A peer may leave deposits for so many ranges that the map has yet to give this node. They are kept for so many heartbeats.
pub const SPARE_LINES: usize = 16_384;
pub const IDLE_LINE_REVIEWS: u32 = 120;
/// For so many of those, routers still hear that its peer was never told. Within those 10 s a router reports an old map.
pub const PARTED_REVIEWS: u32 = 20;
/// That peer itself answers no read once it has not known its map to be current for this long.
pub const RECENT_MS: Millis = 7_000;
/// How often a closed link is acted on before the next tick. A peer that lies can close its link at will.
pub const PROMPT_FAILOVERS: Rate = Rate { per_s: 5, burst: 16 };
/// A node that is stopping waits at most this long for its peers to go on without it.
pub const SIT_OUT_MS: Millis = 2 * SILENT_AFTER_MS;
/// Status needs no more than these to show that a node is busy.
pub const HOT_RANGES_LISTED: usize = 8;

// Leadership

/// A node must have been healthy for this long to be handed leadership, and a failed attempt rests as long.
pub const STEADY_MS: Millis = 1000;
/// A leader gives up if one voter has held up an entry for this long. A silent voter is left out in under half of that.
pub const HELD_UP_MS: Millis = 1000;
/// Each attempt pauses writes, so one that only evens out the load rests longer after each failure.
pub const BALANCE_RETRY: Backoff = Backoff { first_ms: STEADY_MS, most_ms: 64 * STEADY_MS };

// Membership

/// A copy keeps a request that it cannot answer yet. So a leader repeats one ever more rarely, unless that is to give up.
pub const ASK_CONSENT_MS: std::ops::RangeInclusive<Millis> = 100..=1000;
pub const ASK_REMOVAL_MS: Millis = 500;
/// An order whose first step finds no majority for this long is given back.
pub const REFUSED_AFTER_MS: Millis = 5000;
/// A new voter, or a repair's destination, must be silent for this long before its move is undone.
pub const UNDO_AFTER_MS: Millis = 3000;
/// A repair's destination that was silent already is tried for this long, in case it has come back.
pub const TRY_SILENT_MS: Millis = 1000;
/// A repair that has waited this long for its turn at a destination goes elsewhere, if that has said for the second of these
/// that it is slow. A node says so for less after one bad moment.
pub const STARVED_QUEUE_MS: Millis = 2000;
pub const STARVED_MS: Millis = OWN_FAILURE_MS + 1000;
/// A leader hands over if the other voters have not confirmed for this long that its learner is stalled.
pub const UNCONFIRMED_MS: Millis = 4000;
/// The least time that a learner gets, however short the charter's time for a death.
pub const LEAST_PATIENCE_MS: Millis = 10_000;
/// A learner that copies more slowly than this is stalled.
pub const SLOWEST_BYTES_PER_MS: u64 = 1000;
/// A node that answered a ping this recently is not dead.
pub const HEARD_WITHIN_MS: Millis = 1000;
/// The log revives a node within this time of its return.
pub const REVIVED_WITHIN_MS: Millis = 4_000;
/// A follower hears of writes in batches, which may hold hundreds. So a range counts as busy there at this small
/// part of the load at which it splits.
pub const BUSY_ONE_IN: u64 = 1000;
/// Time enough for a leader's wish to split to become an order.
pub const BUSY_FOR_MS: Millis = 60_000;
/// A node that gathers receipts looks this often whether its moves have all ended.
pub const GATHER_REVIEW_MS: Millis = 100;
/// What the map still does not show is repeated after this many spacings, or up to twice that.
pub const SPACINGS_PER_REPEAT: Millis = 4;
pub const STATEMENTS_PER_BATCH: usize = 256;
/// After an epoch, every node outlines the ranges that the map lacks once their voters have got no further for this long.
pub const VOTERS_OUTLINE_MS: Millis = 8_000;
/// How often a node looks through its copies for such ranges, from an hour after the epoch on.
pub const LATE_OUTLINES_MS: Millis = 10_000;
/// A node that cannot confirm its head still dates statements by it while the head is this young by the node's clock.
pub const DATABLE_HEAD_MS: Millis = 7_000;
/// A repair that takes no step for this long is reported. Each step takes well under a second.
pub const REPAIR_HELD_MS: Millis = 15_000;

// Records for auditors

// Images

pub const CONCURRENT_IMAGES: usize = 4;
/// A small image only waits for round trips, so this many share the place of a large one.
pub const SMALL_IMAGES_PER_LARGE: usize = 8;
/// A range can lose a voter while it waits, and its repair cannot be ordered until this move has ended.
pub const RERANK_MS: Millis = 500;
pub const PULL_AGAIN_MS: Millis = 1000;
/// An asker repeats its question this often, and a voter holds its image or its entries for this long after that.
pub const ASK_HOLD_MS: Millis = 200;
pub const HOLD_MS: Millis = 5000;
/// One that has its image repeats how far it has replayed. Most have caught up, and only wait to be made voters.
pub const REPEAT_REPLAYED: Backoff = Backoff { first_ms: 2 * ASK_HOLD_MS, most_ms: 4 * ASK_HOLD_MS };
/// A round ends if no voter comes closer to its index for this long. A range tries again soon, and then ever more
/// rarely, since each round has the voters read all of it.
pub const REACH_MS: Millis = 1000;
pub const ROUND_RETRY: Backoff = Backoff { first_ms: 20, most_ms: 2000 };
/// A copy says so if it has needed an image for this long and has had no piece.
pub const STALLED_IMAGE_MS: Millis = 30_000;
/// The frozen views of one node. Each keeps its range's buffered rows and tables from being freed.
pub const MAX_VIEWS: usize = 32;
/// Those of ranges up to this size are counted apart. A lost node's partners each ask for dozens at once.
pub const SMALL_VIEW_BYTES: u64 = 128 << 10;
pub const MAX_SMALL_VIEWS: usize = 256;
/// The most that an asker may choose, and how many one task hashes.
pub const PIECE_BYTES: usize = 1 << 20;
pub const PIECES_HASHED_AT_ONCE: usize = 4;
/// Writers are slowed for a copy that has not caught up this long after its image, unless it stands still this long.
pub const PACE_AFTER_MS: Millis = 1000;
pub const PACE_MS: Millis = 3000;
/// Even then they run freely for the first part of every period, which is longer than a tick.
pub const PACE_PERIOD_MS: Millis = 250;
pub const UNPACED_MS: Millis = 30;
/// Any honest piece is far smaller, and decoding takes many times the memory of the smallest items.
pub const MAX_PIECE_BYTES: usize = 12 << 20;
/// Leaves room to count on from any index that a source claims.
pub const MAX_INDEX: Index = 1 << 62;

// Catching up

/// A range keeps entries for an absent voter up to this many times the charter's size of a range. Even the largest
/// tag is then at most twice what the voter has missed.
pub const MISSED_RANGE_SIZES: u64 = TAG_LIMIT_RANGES / 2;
/// The same goes for all of a node's ranges against all its rows, which may be few and often overwritten. Up to this
/// much is kept regardless, since an image needs both other voters and entries need only one.
pub const MISSED_LEAST_BYTES: u64 = 64 << 20;
/// All ranges together keep at most this part of the disk's free space.
pub const MISSED_FREE_SHARE: u64 = 4;
pub const MISSED_ROW_BYTES: usize = 64 << 10;
/// Compressing entries takes this many times as long as moving them.
pub const COMPRESSION_COST: usize = 4;
/// While a voter is silent they are stored this often, so that a checkpoint finds few left to store.
pub const KEEP_MISSED_MS: Millis = 250;
/// A copy that catches up leaves most of what may be unsynced to clients' writes.
pub const CATCH_UP_UNSYNCED_BYTES: Lsn = 4 << 20;
/// A leader logs a settlement only this soon after it was asked to. `submit` asks again and again.
pub const SETTLE_WITHIN_MS: Millis = 1000;
/// A pausing peer that no range needs is shut out after this long, so that a reboot a second after its failure has a proof.
pub const FITFUL_SHUT_OUT_MS: Millis = 800;
/// Copies that start together wait this long for approvers to test their disks. Ranges must serve without approvers too.
pub const DISK_TEST_MS: Millis = 1500;
/// A copy whose log contradicts a debt for this long asks for operators. By then a new term has had time to mend that.
pub const OWING_MS: Millis = 5000;
/// So does one that has lacked a debt, and committed nothing, through this many terms.
pub const FRUITLESS_TERMS: u64 = 16;
/// A preview keeps a link whenever its entries weigh this much, since its copy must hold them all before it applies any.
pub const PREVIEW_LINK_BYTES: usize = 256 << 10;
/// A preview's links take as much memory as the logs, within these counts. The most take 6 MiB, and cover over 2 GiB of
/// usual entries.
pub const MIN_PREVIEW_LINKS: usize = 64;
pub const MAX_PREVIEW_LINKS: usize = 128 << 10;

// Walks through a range

/// One step of comparing, expiring or deleting, and the least that a busy node asks for of an image.
pub const WALK_BYTES: usize = 256 << 10;
/// What each item costs beyond its bytes, so that tiny items also bound a piece.
pub const ITEM_OVERHEAD_BYTES: usize = 16;
/// A tombstone is only read, so it counts for this part of its bytes.
pub const TOMBSTONE_DISCOUNT: usize = 16;
/// With the tick that ends it, a snapshot's pause of writes is within a quarter of a second. A large cluster's may be longer.
pub const MAX_PAUSE_MS: Millis = 250 - countersign_types::machine::TICK_MS;
/// Reads go through the log from a snapshot's hold, so a node waits no longer for the resume. A driver that waits out a
/// silent node takes a fifth of this.
pub const MAX_HOLD_MS: Millis = 2_000;
/// A write that is older than this at its leader's hold has passed at any follower that is fit to lead.
pub const JUST_WRITTEN_MS: Millis = 1_000;
/// A logged read costs as much as a write. A busy node that logged all its reads in a pause would be late for the resume.
pub const LOGGED_READS_PER_PAUSE: u32 = 64;
/// After a pause, a node begins no other for this many times as long. So writes run for four fifths of the time.
pub const REST_PER_PAUSE: Millis = 4;
/// How often a leader whose range has snapshots sees whether they should go, or have gone.
pub const PAST_SPACING_MS: Millis = 2_000;
/// Snapshots are dropped once a disk's free space is less than this part of what it stores.
pub const SNAPSHOT_FREE_SHARE: u64 = 16;
/// While disks are nearly full, transactions across tags may hold or log this part of the leader's free space.
pub const FULL_DISK_LOCKS_PART: u64 = 32;
/// A few short keys always fit. And the leader's own disk may be the one that is not full.
pub const FULL_DISK_LOCK_BYTES: std::ops::RangeInclusive<u64> = 16 << 10..=16 << 20;
/// A lock that returns no more than this takes about as much as its own rows, which are counted.
pub const FULL_DISK_GRANT_BYTES: usize = 512;
/// A range's ids are looked at this often in their life, so an id outlives its time by about this part of it.
pub const EXPIRY_PASSES_PER_LIFE: Millis = 16;
/// So many passes in a row may end at a cut-off. A restored id may wait as many for its date, and is kept that much longer.
pub const SHORT_EXPIRY_PASSES: u8 = 3;
pub const LEAST_EXPIRY_SPACING_MS: Millis = 1000;

// Scrubbing

/// A dispute lasts until operators end it, so there is no hurry.
pub const DISPUTED_RECHECK_MS: Millis = 5000;

/// A copy that has missed more terms than these cannot tell what became of its last entries.
pub const REMEMBERED_TERMS: usize = 32;
/// More elections than a range holds while one voter is down, and so than an old disk can have forgotten.
pub const FORGOTTEN_TERMS: u64 = 1 << 12;
/// What copies give up in one grace time is deleted in this many lots, and so may be kept for one lot longer.
pub const KEPT_LOTS: u64 = 16;
/// Deleting a lot calls for a checkpoint, and images wait for that.
pub const LEAST_LOT_MS: Millis = 1000;

// Splits

/// A request that counts no more work than this is one of the charter's operations. A scan or a large value is several.
pub const ORDINARY_WORK: u64 = 16;
/// A range must be over its load for this many seconds in a row.
pub const HOT_SECONDS: u8 = 5;
/// Its latest requests are sampled, to find the key that halves them.
pub const SAMPLE_EVERY: u64 = 61;
pub const MAX_SAMPLES: usize = 256;
/// A tag's writes are refused at this many times the size of a range.
pub const TAG_LIMIT_RANGES: u64 = 4;
/// A survey notes about this many possible split points per range's worth of data.
pub const CANDIDATES_PER_RANGE: u64 = 64;
pub const MAX_SURVEY_BYTES: usize = 1 << 20;
/// A leader calls a split one by size if it leaves this part of a full range below it. Followers ask for less, since
/// they measure later.
pub const OUTGROWN_ONE_IN: u64 = 6;
pub const CONFIRMED_ONE_IN: u64 = 8;
/// The time that they get for it, on a node where many ranges grow at once.
pub const CONFIRM_SIZE_MS: Millis = 30_000;

// Merges

/// A range is small at this part of the size at which it splits, so a merged one has room to double.
pub const SMALL_ONE_IN: u64 = 4;
/// A range that was busy must be calm for this many times the charter's `dead_after`, so that it does not split and
/// merge by turns.
pub const CALM_FACTOR: Millis = 10;
/// The lower range gives up once the upper has been frozen for this long. Requests wait meanwhile, and must still be
/// answered in time.
pub const FROZEN_MS: Millis = 1000;
/// Pieces read to see whether ranges are small: 4 MB a second.
pub const GAUGES: Rate = Rate { per_s: 16, burst: 4 };

// Background work

/// A copy whose followers lag is looked at after this long. Every range that takes writes has such followers,
/// so this must be far rarer than ticks.
pub const LATER_MS: Millis = 250;
/// Pieces compared a minute, over all the ranges that the node leads: about 35 GB a day.
pub const SCRUBS: Rate = Rate { per_s: 100, burst: SCRUB_COST };
pub const SCRUB_COST: u64 = 60;
/// Pieces of surveys, and ranges asked whether their ids are due for a pass.
pub const ONCE_A_TICK: Rate = Rate { per_s: 50, burst: 2 };
/// Bytes read to find what to delete, which keeps that to a modest part of the disk.
pub const SWEEP_BYTES: Rate = Rate { per_s: 16 << 20, burst: 1 << 20 };
/// Spreads the elections that follow a node's return, so that they do not delay clients.
pub const HANDOVERS: Rate = Rate { per_s: 1600, burst: 32 };
/// That of a range of this size counts only until it has a learner. The destination's intake then sets the pace.
pub const SLOW_TO_COPY_BYTES: u64 = 16 << 20;
/// While a node leads this many orders, moves other than repairs start only one a second.
pub const BUSY_ORDERS: usize = 128;
/// The most of the charter's repair rate that can be saved up.
pub const IMAGE_BURST_MS: Millis = 50;
/// Background work gives up one of these parts of its rate for each step by which this many ticks, on average, come
/// later than a timer's usual slack. It has given up all that it will at 6 ms.
pub const LOAD_PARTS: u64 = 16;
pub const LATE_MS_PER_PART: f64 = 0.25;
pub const PROMPT_MS: f64 = 2.0;
/// A step costs each of its copies about half a millisecond. The most are for a prompt loop, and fall with the square of its
/// lateness. A loop that is 10 ms late has nothing to spare, and has yet to replay the receipts.
pub const STEPS_PER_TICK: std::ops::RangeInclusive<usize> = 1..=32;
/// A node of the design has some 700 steps to take when its cell loses another. Moves that wait cost it time as well.
pub const LEAST_STEPS_PER_S: u64 = 50;
pub const TICKS_PER_FIRST_START: u8 = 4;
pub const LEAST_POLLS_PER_TICK: usize = 12;
pub const CHECKPOINT_MS_PER_LATE_MS: f64 = 50.0;
pub const MOST_EXTRA_CHECKPOINT_MS: Millis = 750;
/// Beyond this, the moves and the small images that a node has at once shrink in proportion.
pub const SWAMPED_MS: f64 = 10.0;

/// A tick moves a range's clock by at most this part of the time for which ids are kept, or else by the least.
pub const TICKS_PER_LIFE: Millis = 64;
pub const LEAST_TICK_MS: Millis = 1000;
/// A node with some thousands of ranges to lead gives each a turn to tick this often.
pub const LONGEST_TURN_MS: Millis = 60_000;
/// A follower that has not signed for the deletion of ids is asked again this often.
pub const ASK_PERMIT_MS: Millis = 250;
/// A running backup renews its snapshot within this time, and the second for each of the cluster's ranges.
pub const RENEWED_WITHIN_MS: (Millis, Millis) = (10_000, 4);
/// A tick is at most this much if a snapshot may have been opened or renewed since the one before.
/// Every copy applies this and the bounds on ticks above, so they are part of the log's meaning.
pub const SNAPSHOT_TICK_MS: Millis = 4000;

/// What an amendment takes from a router or an operator counts in entries for this long after the node has learned of that.
pub const LAPSE_MS: Millis = 10_000;
/// A copy waits this long for a second voter to get an entry that it cannot check, before it does without the first.
pub const SECOND_MS: Millis = 500;
/// How many such entries it compares at a time.
pub const SHOWN_ENTRIES: usize = 1024;

/// A command waits at most this long for a lock before its router is told to send it again. A router that hears nothing
/// for 500 ms looks for another leader, and holds up the range's other commands meanwhile.
pub const LOCK_WAIT_MS: Millis = 300;
/// A command of one tag then keeps its turn for this long, which is a round trip to the most distant router.
pub const RESERVED_MS: Millis = 500;
/// A row of a lock goes to the store if it outlasts this many later ones. A node with only so few locked tags saves nothing
/// by waiting, and stores each at once. A distant bank's outcomes last half a second, and 17,000 may come in each.
pub const UNSTORED_LOCKS: usize = 1 << 15;
pub const FEW_LOCKED_TAGS: usize = 4;
/// The written keys in each of the two generations that a copy lists for reads across tags. The least covers a round trip at a
/// busy range's pace, and the most a queue of a second, in 1 MiB. Each just fills a table.
pub const RECENT_KEYS: std::ops::RangeInclusive<usize> = 448..=28_672;
/// A copy stops listing them once this many generations have filled without such a read.
pub const UNASKED_GENERATIONS: u32 = 16;
/// Two transactions may be waiting for each other, and the older then has the younger start again. It first reaches this
/// age, by which a holder that is only slow has mostly finished.
pub const PATIENCE_FOR_YOUNGER_MS: Millis = 10;
/// How often a node looks for old locks and outcomes, and how many messages of them one router then gets at most.
pub const REMIND_EVERY_MS: Millis = 100;
pub const REMINDERS_AT_ONCE: usize = 4;
/// Rows are usual up to twice the age that nine tenths had, of those that have just ended. That needs so many, and has a bound.
pub const USUAL_ROWS: usize = 16;
pub const OLDEST_USUAL_MS: Millis = 2_000;
/// Other routers clear away a transaction once it is this old and its own router has been silent for as long. So a dead
/// router's locks are gone within a second.
pub const ORPHANED_AFTER_MS: Millis = 400;
/// They do so even if that one answers once it is this old, since it may be cut off from another range.
pub const ABANDONED_AFTER_MS: Millis = 5_000;
/// Far more than the threads of a cluster's routers, so that mostly dead ones are dropped.
pub const REMEMBERED_ROUTERS: usize = 1024;
/// A snapshot has nodes drain only if one has locks, or has been sent a `Decide` within this time. So a cluster that
/// runs no transactions is spared the round.
pub const DECIDED_LATELY_MS: Millis = 2_000;
/// Routers that have been silent get hints in one sweep of this many. The others may all be cut off from the home.
pub const IDLE_ROUTERS_TURN: usize = 5;

/// A page of the change feed ends with the row that takes it past this. With the largest row it fits in a message.
pub const MAX_FEED_PAGE_BYTES: usize = 4 << 20;
/// Records leave the memory this many at a time, which takes some 50 µs.
pub const FEED_CHUNK_BYTES: usize = 64 << 10;
/// The beats for which it remembers having listed its copies. An idle archive's last cut is up to 60 beats old.
pub const REMEMBERED_BEATS: usize = 256;
/// Records outlast `keep_feed` while a feeder asks for them this often, which is more than its longest pause.
pub const FEEDER_ASKS_MS: Millis = 5_000;
/// But only if it gets further this often, which is more than it waits before it goes on after a gap.
pub const FEEDER_ADVANCES_MS: Millis = 90_000;
/// Feeders' questions that may wait. Each feeder has one of each kind.
pub const MAX_FEED_QUESTIONS: usize = 256;
/// The copies that have left or taken images, and whose records it still vouches for. Each checkpoint writes this list.
/// It is more than a node holds, so one that is drained while no feeder runs forgets none.
pub const MAX_ENDED_STRETCHES: usize = 256 << 10;
/// Beats come every second, and a failover or a feeder's restart holds them up for a few.
pub const FEED_STALLED_MS: Millis = 30_000;
/// Dropping fewer records than this would cost a gap, and not help a full disk.
pub const SPARED_FEED_BYTES: u64 = 16 << 20;

/// A lock that yields queues as if it came this much later. So others pass it, but not for ever.
pub const YIELDING_DEFERRED_MS: Millis = 50;
/// Beyond so many such locks, a node asks for no more of them back.
pub const MAX_YIELDING_LOCKS: usize = 1 << 16;
