//! The bounds on background work. `journal/decisions/payments-before-batch-jobs.md` has what each gains.

use countersign_types::Millis;

/// The requests that a node may have. The most grows by the least for each millisecond of its round trip.
pub const LEAST_WINDOW: f32 = 2.0;
pub const MOST_WINDOW: f32 = 8.0;
/// An answer has queued if it is later than the quickest by more than this, which is one step of the clock. Any other adds the gain.
pub const QUEUED_MS: u16 = 1;
pub const WINDOW_GAIN: f32 = 0.125;
/// Each answer that has queued takes this much off the window.
pub const WINDOW_LOSS: f32 = 0.5;
/// The least time that a node's requests have taken is remembered for one to two of these.
pub const BASE_PERIOD_MS: Millis = 2_000;
/// A request that is this much later than usual waits for a lock or for a range that is down, and leaves its window.
pub const STUCK_MS: Millis = 50;
/// The keys and the bytes that weigh as much as one more request, and the weight of one that names no keys.
pub const KEYS_PER_WEIGHT: u32 = 8;
pub const BYTES_PER_WEIGHT: u32 = 4 << 10;
pub const UNNAMED_WEIGHT: u32 = 16;

/// However busy or far the nodes are, the locks of one pass are asked for within the first time, and freed within the second.
/// A snapshot waits for that.
pub const LOCKING_MS: Millis = 500;
pub const FINISHING_MS: Millis = 250;
/// A transaction stops yielding when it has less time than this left, which is enough for a pass and its commit.
pub const FIRM_WITH_MS: Millis = 1_300;

/// So it does once its passes have taken this long, after the most passes, or after a few if it still lacks more than a few locks.
pub const YIELDING_MS: Millis = 250;
pub const MOST_PASSES: u32 = 16;
pub const FEW_PASSES: u32 = 3;
pub const FEW_LOCKS: usize = 8;
/// A firm one has younger ones resolved once it has waited for 10 ms. If it still gave way to those, neither would ever end.
pub const POLITE_MS: Millis = 10;
/// Routers' dates may differ by this much.
pub const DATE_SLACK_MS: Millis = 2;
/// The next transaction waits for so many times as long as a firm one has kept others waiting, and for so long for each command that
/// has met a lock. With the most, four connections still have their turns in time.
pub const REST_FACTOR: Millis = 100;
pub const REST_PER_WAITER_MS: Millis = 12;
pub const LONGEST_REST_MS: Millis = 350;

/// No further transaction begins while those that run name this many keys.
pub const RUNNING_KEYS: usize = 64;
/// One that has run for this long no longer counts. It may be waiting for a range that is down.
pub const COUNTED_MS: Millis = 1_000;
/// An ordinary user's read that has not begun when it has used this much of its time takes plain locks.
pub const READ_WAITS_MS: Millis = 1_400;
/// The most keys and bytes of the reads that take their locks together.
pub const JOINED_KEYS: usize = 4_900;
pub const JOINED_BYTES: usize = 1 << 20;
