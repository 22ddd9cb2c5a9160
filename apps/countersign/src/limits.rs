//! The program's waits and bounds, with their reasons. Backups and the console have their own, and `roles::memory`
//! shares out a node's memory.

use std::ops::RangeInclusive;
use std::time::Duration;

pub use countersign_tools::limits::*;
use countersign_types::Millis;
use countersign_types::wire::health::HEARTBEAT_MS;

// Starting and stopping.

/// A name that is wrong ends in an error, but so seldom that a service manager keeps starting the process again.
pub const RESOLVE_WITHIN: Duration = Duration::from_secs(300);
/// A range whose other copies are down cannot be handed over, so the node does not wait for ever.
pub const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
/// Nor for a disk that hangs.
pub const RECORD_STOP_WITHIN: Duration = Duration::from_secs(1);
/// A drained node that is told to stop waits this long to hear whether it has just been retired.
pub const HEAR_OF_RETIREMENT_WITHIN: Duration = Duration::from_secs(2);
/// A node that wakes from a long pause waits up to this long for approvers' answers. That is time to
/// dial them several times, and be refused if it has been retired.
pub const HEAR_AFTER_PAUSE_MS: Millis = 5_000;
/// A disk that salvage does not mend is left to an operator.
pub const MAX_SALVAGES_IN_A_ROW: u32 = 10;
pub const SALVAGE_HELD_AFTER: Duration = Duration::from_secs(60);
/// Longer than a node takes to hand over and to record its stop.
pub const STOP_WITHIN: Duration = Duration::from_secs(10);
/// Once every range serves, how long to wait for the last copies as well. One may be rebuilding for a while.
pub const SETTLE_WITHIN: Duration = Duration::from_secs(10);
/// A router answers within four seconds, if only with an error.
pub const ROUTER_ANSWERS_WITHIN: Duration = Duration::from_secs(5);

// Readiness.

pub const READINESS_EVERY: Duration = Duration::from_millis(HEARTBEAT_MS);
/// A loop that has not turned for this long has failed every request that it had.
pub const UNREADY_AFTER: Duration = Duration::from_secs(5);
/// Far longer than any load holds a loop up, since the process may be killed for it.
pub const HUNG_AFTER: Duration = Duration::from_secs(120);
/// Connections to the probes' port, which take descriptors that the process's links may need.
pub const MAX_PROBES: usize = 16;

// An operator's questions.

/// For commands that watch the cluster for minutes.
pub const WATCH_EVERY: Duration = Duration::from_millis(500);
/// Long enough for every running node's next heartbeat to arrive.
pub const LISTEN_FOR: Duration = Duration::from_millis(2 * HEARTBEAT_MS);
/// The same for processes that only poll.
pub const ALL_HEARD_WITHIN: Duration = Duration::from_millis(2 * countersign_chain::limits::POLL_MS);

// An operator's decisions.

/// A decision is sent again until it shows, since no one acknowledges it.
pub const SEND_EVERY: Duration = Duration::from_millis(200);
/// Several times what a range with a majority takes to abandon a move to a dead node, and to log its receipt.
pub const GIVEN_UP_WITHIN: Duration = Duration::from_secs(20);
/// A process that has just started has greeted the approvers by then.
pub const GREETED_WITHIN: Duration = Duration::from_secs(5);
/// Room for every operator's signature.
pub const SIGNATURES_BYTES: usize = 64 << 10;

// Likely slips.

/// A shorter hold ends before anyone has signed it. During a longer one a second failure becomes likely.
pub const USUAL_HOLD_MS: RangeInclusive<Millis> = 30_000..=24 * 3_600_000;
/// The disks of one fleet differ by less than this, and a stray digit changes a weight by more.
pub const MAX_WEIGHT_RATIO: u32 = 5;
/// It takes this many racks to show a pattern of names or a usual size.
pub const RACKS_IN_A_PATTERN: usize = 3;
/// A rack is suspect if the usual one is more than this many times as large.
pub const MAX_SIZE_RATIO: usize = 3;
/// Three sites hold equal parts of the data, so one that is this many times lighter than another is likely mistyped.
pub const MAX_SITE_RATIO: u64 = 2;
/// Routers check passwords with a fast hash, so a short one could be found from a leaked file.
pub const MIN_PASSWORD_BYTES: usize = 16;
pub const MAX_PASSWORD_BYTES: usize = 1 << 10;

// Reading the log.

/// A node with data, or an approver, that has been away must replay every block that it missed.
pub const KEPT_DAYS: Millis = 30;
/// A batch is judged at the head that it names, so a replay begins well before the first that is listed.
pub const LEAD_IN_MS: Millis = 60_000;

// What is printed.

/// Work that ends sooner says nothing of its progress.
pub const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// Lists and values are cut short for people. The JSON has them whole.
pub const RANGES_SHOWN: usize = 20;
pub const RANGES_NAMED: usize = 5;
/// A table shows this much of a value, and JSON all of it.
pub const SHOWN_CHARS: usize = 120;

/// `dev` shares its machine with its user's other work, so its nodes take no more than this unless they are told to.
pub const DEV_MEMORY_BYTES: usize = 1 << 30;
/// A process that could not write its own charter file tries again, and warns, this often.
pub const SAVE_CHARTER_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// What approvers tell of a live node is no older than this.
pub const STATS_AGE: Duration = Duration::from_secs(2);
/// A retirement gives the feed at least this long to archive a new beat, even if the drain has used up its time.
pub const ARCHIVE_WITHIN: Duration = Duration::from_secs(10);
