//! The driver's bounds.

use countersign_types::Millis;

/// Each has requests in the router, which bounds their bytes. This bounds what waits between its steps.
pub const MAX_TRANSACTIONS: usize = 1 << 16;
/// Hints come again, so any beyond this are dropped. A node that lies can then take no more of the router than this.
pub const MAX_RECOVERIES: usize = 1 << 12;
/// How long a step that no client waits for is retried. After that a leader's hint starts it again.
pub const CLEARING_PATIENCE_MS: Millis = 3_500;
/// A `Decide` that has less than one of this many parts of its command's time left is not sent. Its client then learns
/// that nothing was written, which is more use than an unknown outcome.
pub const LAST_PARTS: Millis = 16;

/// Finished transactions are gathered for this long, so that a busy home logs one `Forget` for many. A snapshot waits
/// for them, so it is short.
pub const FORGET_AFTER_MS: Millis = 10;
pub const FORGOTTEN_AT_ONCE: usize = 1_000;

/// The counters of how often keys are written, and the writes after which all are halved. So a key that is written once
/// mostly counts 1 or 2, and one in a hundred payments of four keys each counts 20 to 40.
pub const HEAT_COUNTERS: usize = 1 << 14;
pub const HEAT_PERIOD: u32 = 1 << 13;
pub const HOT_COUNT: u16 = 8;
/// Routers should choose the same home for the same keys, or their transactions wait for each other. So keys whose
/// counts are within this factor are equally hot.
pub const HEAT_TOLERANCE: u16 = 4;
