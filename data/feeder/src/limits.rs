//! The feeder's bounds, each with its reason.

use countersign_rules::Map;
use countersign_types::Millis;

/// How long a beat waits for a node that does not answer. Leaving one out costs some safety only in a range that also has
/// a liar and a third copy that is behind. Every beat is later by this much while a node is silent.
pub const HEARING_MS: Millis = 300;
/// A node is asked again if its answer takes this long. The wait doubles each time, so that a slow node is not flooded.
pub const RESEND_MS: Millis = 500;
pub const MAX_RESEND_MS: Millis = 4_000;
/// The least time between two questions about the same trouble. Followers mostly need one round trip to catch up.
pub const AGAIN_MS: Millis = 20;
/// That time grows with the trouble's age, up to this.
pub const MAX_AGAIN_MS: Millis = 500;
/// A range whose copies have not settled by then is asked through its log.
pub const NUDGE_AFTER_MS: Millis = 150;
/// Ranges that are asked through their logs at once. It is well within what a router takes on.
pub const MAX_NUDGES: usize = 2_048;
/// Beyond this many spans a node is asked for all its copies, so that the question fits in a message.
pub const MAX_ASKED_SPANS: usize = 256;

/// The pages that all nodes together send at once, and the bounds on one. A feeder holds about twice this in memory.
pub const PAGES_BYTES: usize = 64 << 20;
pub const PAGE_BYTES: (usize, usize) = (256 << 10, 4 << 20);
/// On a slow link, pages shrink until each takes about this long, or has this size.
pub const PAGE_MS: Millis = 1_000;
pub const SLOW_PAGE_BYTES: usize = 64 << 10;
/// It asks for no pages while this many events wait for its owner.
pub const MAX_EVENTS: usize = 16;
/// The first feeder closes no more beats while this many wait to be gathered. Each takes 10 MB at 180,000 ranges.
pub const MAX_WAITING_CUTS: usize = 8;

/// A gap costs operators a new base backup, so records are still awaited for this long after the last hope for them. The
/// feeder's map may be behind.
pub const GAP_AFTER_MS: Millis = 10_000;
/// The same while some node is dead, which may come back with them.
pub const GAP_BESIDE_DEAD_MS: Millis = 60_000;
/// Both, for the beats that have queued behind such a wait. They would otherwise each wait as long again for the same nodes.
pub const NEXT_GAP_MS: Millis = 2_000;

/// How long answers may queue while the feeder goes through every node's list: 0.9 s at 180,000 ranges, or about three passes.
/// A beat waits as long after the last new node that it has heard, and makes such a pass no more often.
pub fn queueing_ms(ranges: usize) -> Millis {
    3 * (ranges as Millis / 600)
}

/// Nodes that a range has left are heard once its present members have had this long. That must come before any gap.
pub const OUTSIDERS_AFTER_MS: Millis = NEXT_GAP_MS / 2;

/// How long to wait between questions about trouble of this age.
pub fn again_ms(age_ms: Millis) -> Millis {
    (age_ms / 4).clamp(AGAIN_MS, MAX_AGAIN_MS)
}

/// A node's copies, or stretches, that are weighed at once, since that takes cubic time. A range with more is taken in parts.
/// So this many count for any one key. An honest node has one more for each image of that key that the feeder has missed.
pub const MAX_WORDS: usize = 64;
/// A beat that has waited this long says what for.
pub const STALL_MS: Millis = 2_000;
/// An item of a node's list may take this much besides its keys, which is enough for its overrulings.
pub const ITEM_MEMORY_BYTES: usize = 1 << 10;
/// A beat lists about this many gaps at most. The last one then grows to cover the rest.
pub const MAX_GAPS: usize = 64;
/// A node that is never heard in time must still drop its records some day. Its peers tell it of each beat, so what it filed this
/// many beats ago lies within the cut.
pub const UNHEARD_BEATS: u64 = 8;

/// During a long beat, a copy that was behind is asked this often whether it has caught up. One of the others may fail.
pub fn renew_ms(map: &Map) -> Millis {
    1_000 + 3 * queueing_ms(map.range_count())
}

/// A beat ends early once the busiest node should have this much of it, if the one before is archived. That fits in the
/// smallest node's memory for records, and leaves little for its checkpoints to write.
pub const NODE_BEAT_BYTES: u64 = 8 << 20;
/// Each beat takes a few objects in the archive.
pub const LEAST_BEAT_MS: Millis = 160;
/// A first feeder that has begun no beat for this long has stopped. One at work begins one each second.
pub const STOPPED_AFTER_MS: Millis = 3_000;
