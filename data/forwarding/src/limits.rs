//! The bounds on forwarding, with their reasons.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;
use countersign_types::rate::Rate;

/// With fewer in a site, a node has too few links from routers for the two more hops to pay. Four saved a sixth of the CPU,
/// and nearly doubled the median. See `journal/decisions/forwarders.md`.
pub const LEAST_FORWARDERS: usize = 8;
/// Where a site has this many forwarders for each cell, or a multiple, its origins are divided among as many pairs. One
/// thread then never carries more than a few routers' load.
pub const FORWARDERS_PER_PAIR: usize = 2;
/// A forwarder's cells are divided among this many others when it fails. With more, a roll could restart no two together.
pub const SECONDS: usize = 2;

/// A message takes no more envelopes once it is this long.
pub const FULL_BYTES: usize = 256 << 10;

/// A forwarder is probed at each tick in which it is used, and otherwise this often while its cell is.
pub const STANDBY_PROBE_TICKS: u32 = ticks(100);
/// While a probe is unanswered for this long, and twice the usual time, its nodes' silence is not theirs.
pub const OVERDUE_MS: f32 = 40.0;
/// A forwarder's pace is a mean over about this many ticks.
pub const MEAN_TICKS: f32 = 128.0;
/// A wait of this long, and so many times the usual, counts in full at once. A sound machine of a full network stalls for less.
pub const STALL_MS: f32 = 250.0;
pub const STALL_FACTOR: f32 = 10.0;
/// After this long it is down. With both down an origin goes direct, which leaves a request over half of its time.
pub const DOWN_MS: Millis = 1_500;
/// If most forwarders take this long, and at least so many, the trouble is the origin's own or everyone's. Direct links would
/// add to it, so none is then down until its link closes.
pub const SHARED_LAG_MS: f32 = 500.0;
pub const SHARING_FORWARDERS: usize = 5;
/// An origin leaves a cell's first forwarder if that takes so many times as long as the second and as the usual, and this much
/// more. It returns at the second pair of figures.
pub const LEAVE: (f32, f32) = (3.0, 20.0);
pub const RETURN: (f32, f32) = (1.5, 5.0);

/// Each has packets to itself. On 1,000 nodes, one for every late answer filled the routers' networks, and so made all late.
/// See `journal/decisions/bounded-fallback.md`.
pub const DIRECT_PINGS: Rate = Rate { per_s: 100, burst: 128 };
/// A node is due one once its answer is overdue, and again after this long. Until then it has one only while half of that burst
/// is left, so neither a busy cluster nor a lost rack uses them up.
pub const DIRECT_AGAIN_MS: Millis = 1_000;
/// A direct ping has outrun a forwarder this long after its answer, and once more the time that it took.
pub const OUTRUN_TICKS: u32 = ticks(500);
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
