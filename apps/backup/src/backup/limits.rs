//! Every bound on backups and restores, with its reason.

use std::time::Duration;

// What a backup holds.

/// A backup reads the fingerprints of its whole chain, and a restore reads all of it.
pub const MAX_CHAIN_LENGTH: usize = 400;
/// Room for several million ranges.
pub const MAX_MANIFEST_BYTES: u64 = 1 << 30;
/// A key and a signature take a fraction of this.
pub const MAX_SIGNATURE_BYTES: u64 = 1 << 10;
/// A frame is held whole while it is written or read.
pub const FINGERPRINTS_PER_FRAME: usize = 1 << 16;

// The place that holds it.

/// An object that is larger is uploaded in chunks of this size. S3 wants at least 5 MiB.
pub const CHUNK_BYTES: usize = 8 << 20;
/// One chunk travels while the next is filled.
pub const CHUNKS_IN_FLIGHT: usize = 2;
/// Each read of a file goes to another thread and back.
pub const FILE_READ_BYTES: u64 = 1 << 20;
/// Completions are small, so reading them is all waiting.
pub const COMPLETIONS_AT_ONCE: usize = 64;
/// A connection that takes longer is tried afresh.
pub const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// A part is read in one request, as slowly as the cluster takes it in. So only silence times out.
pub const MAX_SILENCE: Duration = Duration::from_secs(120);
/// A request that fails, or that the store answers with an error of its own, is repeated for this long.
pub const RETRY_FOR: Duration = Duration::from_secs(120);
pub const RETRY_AT_LEAST_EVERY: Duration = Duration::from_secs(5);
/// When claims meet, all but the lowest are withdrawn. One that stays this long had won before they met.
pub const WITHDRAWN_WITHIN: Duration = Duration::from_secs(5);
pub const LOOK_AT_CLAIMS_EVERY: Duration = Duration::from_millis(50);
/// While a store has yet to list what has just been written.
pub const LOOK_AT_DRAFTS_EVERY: Duration = Duration::from_millis(250);
/// A place that is taken may hold very many objects, and any of them shows that.
pub const MAX_LISTED: usize = 100;
/// The first machine may have its share of a large backup to verify before it begins.
pub const WAIT_FOR_FIRST: Duration = Duration::from_secs(3_600);
pub const LOOK_FOR_FIRST_EVERY: Duration = Duration::from_millis(250);

// The cluster.

/// A backup's parts follow the ranges of its map, which begins as the cluster's first. An old map only makes poor
/// parts, so it does not wait long for the present one.
pub const MAP_WITHIN: Duration = Duration::from_secs(10);
pub const LOOK_AT_MAP_EVERY: Duration = Duration::from_millis(10);
/// One command is repeated for this long, which outlasts any election or restart.
pub const PATIENCE: Duration = Duration::from_secs(120);
pub const REST: Duration = Duration::from_millis(200);
/// Long enough for any range to see that another backup has stopped.
pub const WAIT_FOR_ROOM: Duration = Duration::from_secs(600);
/// A backup renews its snapshot's lease this often. In a large cluster it rests for several times as long as that took.
pub const RENEW_EVERY: Duration = Duration::from_secs(2);
pub const RENEW_AT_LEAST_EVERY: Duration = Duration::from_secs(45);
pub const REST_PER_RENEWAL: u32 = 4;
/// One batch holds about this much, so that a restore takes turns with the range's other work.
pub const BATCH_BYTES: usize = 512 << 10;
/// After a batch has failed, they go one at a time until so many have taken less than this. Eight such together are still
/// within a router's deadline.
pub const PROMPT_BATCHES_NEEDED: u32 = 32;
pub const PROMPT_BATCH: Duration = Duration::from_millis(200);
/// Small commands go in groups, since each alone would wait for a round trip.
pub const CHECKS_AT_ONCE: usize = 128;
/// The same for those that only change a stage, and wait for the nodes' disks.
pub const STEPS_AT_ONCE: usize = 1_024;
/// Each holds a piece of a range in memory.
pub const ERASURES_AT_ONCE: usize = 16;
/// A message names no more spans than this.
pub const SPANS_NAMED: usize = 8;

// The feed.

/// A replay folds about this much of the feed at a time, in up to ten times as much memory. A restore that is resumed needs the same value.
pub const STRETCH_BYTES: u64 = 64 << 20;
/// A restore waits for a fresh backup's marks until the backup is this old. A sound feed needs about a tenth of that.
pub const MARKS_ARCHIVED_WITHIN_MS: u64 = 20_000;
/// Most of a replay's steps are small, so it works on this many times as many ranges as a load does.
pub const REPLAYS_PER_LOAD: usize = 4;
/// A standby tells all its ranges how far it is this often, but no more than a thousand of them a second.
pub const SWEEP_EVERY: Duration = Duration::from_secs(2);
pub const SWEEP_PER_RANGE: Duration = Duration::from_millis(1);
/// It does so sooner after this many records for each range, since a promotion reads again all that some range has not heard of.
pub const RECORDS_PER_SWEEP: u64 = 32;
/// One pass over a standby's ranges takes up to this much of the feed. A command costs the nodes as much as about ten of the
/// writes in it, and this is room for twenty of the design's.
pub const WINDOW_BYTES_PER_RANGE: u64 = 6 << 10;
pub const LEAST_WINDOW_BYTES: u64 = 128 << 20;
pub const BEATS_IN_WINDOW: u64 = 128;
pub const FREEING_THREADS: usize = 4;
/// Memory is reserved in these.
pub const ROOM_UNIT: u64 = 1 << 10;
/// A beat with more stretches is read twice: once to check it, and then so many at a time.
pub const STRETCHES_HELD_BACK: usize = 4;
/// For each of a standby's threads. With eight, that allows 50,000 commands a second at 20 ms each.
pub const MOVES_AT_ONCE: usize = 128;
/// A follower starts further routers once a pass has this many records.
pub const RECORDS_FOR_ONE_ROUTER: u64 = 100_000;
/// Each has a copy of the map, and a link to every node.
pub const MAX_ROUTERS: usize = 4;
/// Every share reads the whole archive, so more would gain nothing. A run's label has room for no more.
pub const MAX_STANDBY_SHARES: usize = 16;
/// A follower takes the ranges back from an undecided promotion that has changed none for this long, and twice that the next time.
pub const PROMOTION_STILL_FOR: Duration = Duration::from_secs(10);
