//! The driver's bounds.

use countersign_types::Millis;

/// Each command under way has something to ask of every range.
pub const MAX_COMMANDS: usize = 8;
/// The router also serves clients, so the driver takes a sixty-fourth of its room.
pub const MAX_REQUESTS: usize = 4_096;
/// Clients' requests queue behind the driver's, so it keeps few at each node, though enough for long round trips.
pub const REQUESTS_PER_MEMBER: usize = 8;
pub const LEAST_REQUESTS: usize = 256;
/// A node that has not replied is asked again this often.
pub const RESEND_MS: Millis = 100;
/// A round goes on without the nodes that are left once none has replied for this long.
pub const NODES_SILENT_MS: Millis = 400;
/// No attempt at a snapshot begins later than this, so that the answer comes within the usual 4 s.
pub const ATTEMPTS_WITHIN_MS: Millis = 2_000;
/// From then on, a command fails once no range has answered for a while. A large cluster may need longer to answer.
pub const ANSWER_WITHIN_MS: Millis = 3_600;
pub const RANGES_SILENT_MS: Millis = 1_000;
