//! The console's bounds, with their reasons.

use std::time::Duration;

// Readings

/// Nodes report twice a second, so asking more often would show little more.
pub const READ_EVERY: Duration = Duration::from_secs(1);
/// An approver that takes longer is left out of a reading, so that it cannot hold up the others' news.
pub const APPROVER_PATIENCE: Duration = Duration::from_secs(2);
/// An older reading is no longer shown as the cluster's state. This leaves room for one approver to hang.
pub const CURRENT_FOR: Duration = Duration::from_secs(5);
const _: () = assert!(READ_EVERY.as_secs() + APPROVER_PATIENCE.as_secs() < CURRENT_FOR.as_secs());
pub const READ_LOG_EVERY: Duration = Duration::from_millis(500);

// Trends

/// Counters arrive with heartbeats, so over a shorter window a steady rate would seem to swing.
pub const RATE_READINGS: usize = 4;
/// About five minutes.
pub const HISTORY_READINGS: usize = 300;
/// A busy repair logs a few blocks a second, and a map this far behind still shows how its work is spread.
pub const FORECAST_LAG_BLOCKS: u64 = 50;
/// The pace of copying is the mean of this many readings.
pub const PACE_READINGS: usize = 12;
/// The time left is shown once this many forecasts in a row name the same end, give or take the slack.
pub const AGREEING_FORECASTS: usize = 3;
/// Bytes arrive a piece at a time, so at a low repair rate the bytes left fall in steps of some seconds.
pub const FORECAST_SLACK: Duration = Duration::from_secs(4);
pub const FORECAST_SLACK_SHARE: f64 = 0.25;
/// Long enough for an election and a fresh attempt.
pub const STALLED_AFTER: Duration = Duration::from_secs(15);
/// A lock outlasts a failover and its router's death by a second or two. One that lasts this long waits for a repair.
pub const STUCK_LOCK_MS: u64 = 10_000;
/// Time for a renewal that needs someone's approval.
pub const CERTIFICATE_WARNING: Duration = Duration::from_secs(14 * 24 * 3_600);

// The view, whose size should depend only on the number of nodes

pub const NAMES_LISTED: usize = 8;
pub const MAX_VERSION_BYTES: usize = 64;
pub const RANGES_AT_RISK_SHOWN: usize = 100;
pub const HOT_RANGES_SHOWN: usize = 8;
pub const ALERTS_SHOWN: usize = 100;
pub const BLOCKS_SHOWN: usize = 30;
/// A repair logs several blocks of receipts a second, which must not push out the decisions behind it.
pub const RECEIPT_BLOCKS_SHOWN: usize = 5;
pub const RECORDS_PER_PAGE: usize = 100;

// The server

/// Guesses are not limited, so the password must be too long to guess.
pub const MIN_PASSWORD_BYTES: usize = 16;

// The webhook

pub const WEBHOOK_PATIENCE: Duration = Duration::from_secs(5);
/// The least time between calls, which gathers a burst of changes into one message.
pub const WEBHOOK_PAUSE: Duration = Duration::from_secs(2);
/// A problem that returns so many times, each within this time, is held open until it has stayed away for as long.
/// An ordinary restart can cause one return.
pub const FLAPPING_RETURNS: u32 = 2;
pub const FLAPPING_WITHIN: Duration = Duration::from_secs(60);
/// What fits in a chat message. The JSON beside the text is never cut short.
pub const WEBHOOK_PROBLEMS_IN_TEXT: usize = 8;
/// Several times the longest wait between two dials.
pub const OLD_KEY_QUIET: Duration = Duration::from_secs(30);

/// It outlasts a failover, and a spare feeder's wait before it takes over.
pub const FEED_BEHIND_MS: u64 = 30_000;
/// An idle archive has a manifest each minute, and a large standby's idle ranges learn of that within three.
pub const STANDBY_BEHIND_MS: u64 = 300_000;
