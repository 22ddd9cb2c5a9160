//! The driver's bounds.

use countersign_types::Millis;

/// Each command under way has something to ask of every range.
pub const MAX_COMMANDS: usize = 8;
/// A node gets its requests together, up to this many, so that its ranges share their messages and syncs.
pub const BATCH_REQUESTS: usize = 512;
/// Clients' requests queue behind the driver's, so it sends the next batch only when few are unanswered.
pub const REQUESTS_PER_MEMBER: usize = 4;
pub const LEAST_REQUESTS: usize = 128;
pub const MAX_REQUESTS: usize = 4_096;
/// A node that has not replied is asked again this often.
pub const RESEND_MS: Millis = 100;
/// A round goes on without the nodes that are left once none has replied for this long.
pub const NODES_SILENT_MS: Millis = 400;
/// A command is answered this long after its router's own deadline, by which time silent ranges have failed.
pub const ANSWER_MARGIN_MS: Millis = 100;
