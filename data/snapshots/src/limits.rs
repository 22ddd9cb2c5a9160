//! The driver's bounds.

use countersign_types::Millis;
use countersign_types::rate::Backoff;

/// Each command under way has a request out to every range.
pub const MAX_COMMANDS: usize = 8;
/// No attempt at a snapshot begins later than this, so that the answer comes within the usual 4 s.
pub const ATTEMPTS_WITHIN_MS: Millis = 2_500;
/// A leader rests for up to a second after a pause, and an attempt that it interrupts pauses the others in vain.
pub const BETWEEN_ATTEMPTS: Backoff = Backoff { first_ms: 20, most_ms: 1_000 };
/// The driver's own requests take the highest tags, this many of them.
pub const OWN_TAGS: u64 = 1 << 26;
