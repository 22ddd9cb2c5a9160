//! The bounds on forwarding, with their reasons.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;

/// With fewer in a site, a node has too few links from routers for the two more hops to pay.
pub const LEAST_FORWARDERS: usize = 4;
/// Where a site has this many forwarders for each cell, or a multiple, its origins are divided among as many pairs. One
/// thread then never carries more than a few routers' load.
pub const FORWARDERS_PER_PAIR: usize = 2;

/// A message takes no more envelopes once it is this long.
pub const FULL_BYTES: usize = 256 << 10;

/// A forwarder is probed at each tick in which it is used, and otherwise this often while its cell is.
pub const STANDBY_PROBE_TICKS: u32 = ticks(100);
/// One that leaves a probe unanswered for this long is down.
pub const DOWN_MS: Millis = 600;
/// An origin leaves a cell's first forwarder if that is twice as slow as the second, and this much more.
pub const LEAVE_MS: f32 = 20.0;
/// It returns once the first is no slower than this.
pub const RETURN_MS: f32 = 5.0;
/// What a tick leaves of a forwarder's slowest answer. It fades by half in about a second.
pub const FADE: f32 = 63.0 / 64.0;

/// A direct ping has outrun a forwarder this long after its answer, and once more the time that it took.
pub const OUTRUN_TICKS: u32 = ticks(60);
/// A forwarder that has failed one node is not used for it for this long. Nor is a direct link for large requests.
pub const SHUN_TICKS: u32 = ticks(10_000);

/// A node forgets an origin that has been silent for this long, and the origin begins a new way well before.
pub const FORGET_MS: Millis = 60_000;
pub const IDLE_WAY_MS: Millis = FORGET_MS / 2;
/// As many as may have links under one key.
pub const ORIGINS_PER_KEY: usize = 1024;

const fn ticks(duration: Millis) -> u32 {
    (duration / TICK_MS) as u32
}
