//! The driver's bounds.

use countersign_types::Millis;

/// Each command under way has something to ask of every range.
pub const MAX_COMMANDS: usize = 8;
/// The router also serves clients, so the driver takes a sixteenth of its room.
pub const MAX_REQUESTS: usize = 16_384;
/// No attempt at a snapshot begins later than this, so that the answer comes within the usual 4 s.
pub const ATTEMPTS_WITHIN_MS: Millis = 2_500;
/// Added to the leaders' rest, since their pauses began and ended a little apart.
pub const REST_MARGIN_MS: Millis = 20;
