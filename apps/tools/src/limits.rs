//! Waits and bounds, with their reasons.

use std::time::Duration;

use countersign_types::Height;
use countersign_types::rate::Rate;

// An operator's questions.

/// For what is near at hand or about to happen, such as the end of a process.
pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// An approver or a node that takes longer counts as down.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// How long the last approver gets once a quorum has answered, so that a paused one costs little.
pub const STRAGGLER_GRACE: Duration = Duration::from_millis(250);
/// For a map ten times that of 180,000 ranges, when only one approver is left to give it.
pub const MAP_WITHIN: Duration = Duration::from_secs(120);
/// For other approvers to confirm what one has shown, or for that one to prove it.
pub const CONFIRM_WITHIN: Duration = Duration::from_secs(1);
/// An approver serves one snapshot for ten seconds, in which even a flood of moves makes fewer blocks than this.
pub const MAX_CHECKPOINT_LAG: Height = 4_096;
/// The milliseconds for which one approver may keep a command waiting once the others have finished.
pub const STRAGGLING_MS: Rate = Rate { per_s: 200, burst: 1_500 };
/// Each approver has a question or two open at a time, so only a flood sends more than this meanwhile.
pub const MAX_PUT_ASIDE: usize = 32;
/// The most lines that one approver may add to a list of explanations.
pub const MAX_LINES: usize = 32;
/// For a draft that waits for the cluster to be ready for it.
pub const ASK_EVERY: Duration = Duration::from_millis(250);
/// One of this many approvers is honest, and that many can answer without the one that lies.
pub const ENOUGH_APPROVERS: usize = 2;
/// The weight of the blocks that are read, and then checked side by side, at one go.
pub const RUN_BYTES: usize = 8 << 20;
/// Questions that follow faster could use up a key's share of an approver's time, which is reported as a flood.
pub const QUESTION_SPACING: Duration = Duration::from_millis(2);
/// Fewer are not worth a thread.
pub const BLOCKS_PER_THREAD: usize = 64;
/// For work whose progress is what the operator is watching.
pub const REPORT_EVERY: Duration = Duration::from_secs(2);
pub const NAMES_LISTED: usize = 6;

// Connections that a command accepts.

/// Forty browsers with six connections each. With their buffers they take under 40 MiB.
pub const MAX_CONNECTIONS: usize = 256;
/// Room for a search for the longest key, with every byte escaped.
pub const MAX_REQUEST_BYTES: usize = 32 << 10;
/// A crowd of hosts pushes out no connection that is younger than this, which is the time for a handshake from afar.
pub const SAFE_FOR: Duration = Duration::from_millis(250);
/// A connection that has not shown the password by then is closed.
pub const LOG_IN_WITHIN: Duration = Duration::from_secs(10);
/// Longer than a usual scrape interval, so that Prometheus keeps its connection.
pub const IDLE_FOR: Duration = Duration::from_secs(75);
/// How long to wait after a failure to accept, which would otherwise repeat at once.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
