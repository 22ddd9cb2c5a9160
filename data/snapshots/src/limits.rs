//! The driver's bounds.

use std::ops::RangeInclusive;

use countersign_types::Millis;

/// Each command under way has something to ask of every range.
pub const MAX_COMMANDS: usize = 8;
/// A node gets its requests together, up to this many, so that its ranges share their messages and syncs.
pub const BATCH_REQUESTS: usize = 512;
/// Clients' requests queue behind the driver's, so it sends the next batch only when few are unanswered. How few
/// begins at the first of these for each member, and grows towards the second while replies are prompt.
pub const REQUESTS_PER_MEMBER: RangeInclusive<usize> = 16..=32;
pub const REQUESTS: RangeInclusive<usize> = 128..=32_768;
/// A turn of the router sends about so many at most. Its clients wait for those, and later for as many replies.
pub const REQUESTS_AT_ONCE: usize = 2_048;
/// A reply is prompt if it takes at most this many times as long as those in the smallest window did.
pub const PROMPT_FACTOR: Millis = 2;
/// The bounds on that. A request and its entry cross four links, each of which may gather its writes for 32 ms. And a
/// router that waits for 500 ms sends its clients' requests again.
pub const PROMPT_MS: RangeInclusive<Millis> = 150..=400;
/// That many prompt replies make room for one more request, and each late one for one fewer.
pub const REPLIES_PER_REQUEST: usize = 2;
/// While requests wait for room, the driver looks this often for those that hold theirs in vain.
pub const REVIEW_MS: Millis = 100;
/// Ranges that failed a request are asked again after this long.
pub const ASK_AGAIN_MS: Millis = 200;
/// A command that has had its answer asks only so many of them, so that all such fill half of the smallest window.
pub const LINGERING_REQUESTS: usize = *REQUESTS.start() / MAX_COMMANDS;
/// A round sorts so many of the map's ranges by leader, and the next ones once it has sent their requests.
pub const SORTED_AT_ONCE: usize = 16_384;
/// A turn checks so many ranges for voters that are not armed.
pub const CHECKED_AT_ONCE: usize = 32_768;
/// Busy sessions have this long to enrol before nodes are armed. It grows by a large cluster's `slow_pause_factor`.
pub const INVITE_MS: Millis = 20;
/// Sessions pause for at most this long in a command's first attempt. It grows by `pause_factor`.
pub const PAUSE_MS: Millis = 220;
/// A driver whose epoch was too low tries again within this time.
pub const OVERTAKEN_MS: Millis = 60;
/// A node that has not heard of a lost attempt's end by then has disarmed by itself.
pub const END_MS: Millis = 3_000;
/// While several nodes are silent, the driver checks this often whether any range depends on them. That grows likewise.
pub const CHECK_EVERY_MS: Millis = 100;
/// A node that has not replied is asked again this often.
pub const RESEND_MS: Millis = 100;
/// A round goes on without the nodes that are left once none has replied for this long.
pub const NODES_SILENT_MS: Millis = 400;
/// It waits this many times as long in a command that has time to spare.
pub const PATIENT_FACTOR: Millis = 4;
/// A node pauses writes for 230 ms at most. A resume that is sent later than this is likely to come after that.
/// Both grow by a large cluster's `pause_factor`.
pub const HOLD_ROUND_MS: Millis = 150;
/// The same for its pause of transactions, which must last until the hold has arrived. It grows by `slow_pause_factor`.
pub const DRAIN_ROUND_MS: Millis = 150;
/// So does this, for the drain and the slow nodes' hold together, since the others get their holds only after both.
pub const EARLY_ROUNDS_MS: Millis = 210;
/// A large cluster drops so many lost attempts only after the command's answer. Each takes a place in the ranges' lists.
pub const LOST_ATTEMPTS: usize = 3;
