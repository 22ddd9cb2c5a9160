//! The router's bounds in time and memory.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;
use countersign_types::wire::MAX_MESSAGE_BYTES;

/// By default every command has its result by then. Stock clients resend after 5 s, and 4 s is the promise.
pub const DEADLINE_MS: Millis = 3_500;
/// How long the first attempt may go unanswered. Each timeout adds as much again to the next.
pub const RESEND_MS: Millis = 500;
/// It may wait longer by twice what its node's slowest recent answer took, but by no more than this.
pub const MAX_RESEND_STRETCH_MS: Millis = 1_500;
pub const MAX_RESEND_STEPS: u8 = 3;
/// A request this old is given a timer. Younger ones need none.
pub const STRAGGLE_MS: Millis = 400;
/// Redirects that a request follows at once. Nodes that point at each other get no more than that.
pub const MAX_HOPS: u8 = 3;

/// With no more than this waiting for a node, refusing saves nothing, however slow the node is.
pub const CROWD_REQUESTS: usize = 256;
/// Once a crowded node's queue has stood this long, new commands for it are refused at once.
pub const STANDING_QUEUE_MS: Millis = 250;
/// How long a command waits for a crowded node before it is refused.
pub const OVERLOAD_WAIT_MS: Millis = 700;
/// Nodes with full windows are the cluster's bottleneck if they give at least one reply in this many.
pub const BOTTLENECK_SHARE: u64 = 8;
/// The pause before asking again a node that said it was overloaded.
pub const REST_MS: Millis = 40;

/// What a request is charged beyond its keys and values, so that bounds in bytes also bound counts.
pub const REQUEST_OVERHEAD_BYTES: usize = 1 << 10;
/// The charge for all unsettled requests together.
pub const HELD_BYTES: usize = 256 << 20;
/// The charge for one node's unanswered requests and their expected replies: some 4,000 small requests.
pub const WINDOW_BYTES: usize = 6 << 20;

/// Silence is counted in ticks rather than by the clock, so that a paused router blames no one.
pub const PING_TICKS: u32 = ticks(60);
pub const DOWN_TICKS: u32 = ticks(280);
/// When nodes in general are slow to show life, that grows by four times their usual silence, up to this much.
pub const MAX_DOWN_STRETCH_TICKS: u32 = ticks(720);
/// After this long, a down node or a leaderless range is asked less often.
pub const EAGER_TICKS: u32 = ticks(3_000);
pub const SLOW_PING_TICKS: u32 = ticks(500);
pub const SLOW_SEARCH_TICKS: u32 = ticks(100);
/// How often one node is told that another is unreachable.
pub const HINT_TICKS: u32 = ticks(200);

/// Request numbers follow the Unix time in microseconds. A node may push them a century ahead of this
/// router's clock, which allows for any wrong date, but not so far that they overflow.
pub const NUMBER_LEAD_US: u64 = 100 * 365 * 86_400 * 1_000_000;

const fn ticks(duration: Millis) -> u32 {
    (duration / TICK_MS) as u32
}

const _: () = assert!(STRAGGLE_MS <= RESEND_MS && STRAGGLE_MS <= OVERLOAD_WAIT_MS);
const _: () = assert!(WINDOW_BYTES * 4 <= MAX_MESSAGE_BYTES);
