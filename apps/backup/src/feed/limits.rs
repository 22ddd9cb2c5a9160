//! Every bound on feeders and their archive, with its reason.

use std::time::Duration;

use countersign_types::Millis;

// The archive.

/// A piece holds about this much before it is compressed. A reader holds one of each share.
pub const PIECE_BYTES: usize = 2 << 20;
/// A share that is no larger lies inside its manifest, which saves a file and a round trip for each beat.
pub const INLINE_BYTES: usize = 32 << 10;
/// Enough to fill a fast link to a store that takes 100 ms to answer.
pub const PIECES_IN_FLIGHT: usize = 8;
/// A replay fetches this many of a share's pieces at once, for the same reason.
pub const PIECES_AHEAD: usize = 8;
/// Room for the pieces of a beat of several terabytes, or for the cut of several million ranges.
pub const MAX_SIGNED_BYTES: u64 = 256 << 20;
/// Manifests are small, so reading them is all waiting.
pub const MANIFESTS_AT_ONCE: usize = 32;
/// An idle cluster gets a manifest this often, to show that nothing happened. After a write they come sooner.
pub const MAX_IDLE_MS: Millis = 60_000;
/// A listing that misses a claim as that is written must not also miss all the older ones as they are deleted.
pub const CLAIMS_KEPT: usize = 8;

// Feeders.

/// A record waits half a beat on average, and each beat costs the store a few writes.
pub const BEAT_MS: Millis = 1_000;
/// While the store is slow, the rest of a beat waits in the nodes.
pub const EVENTS_QUEUED: usize = 4;
/// How often feeders that share the work look for each other's objects. A beat waits about this long in all.
pub const LOOK_AT_WORK_EVERY: Duration = Duration::from_millis(50);
/// A first feeder that another has displaced takes over again once the archive has stood still for this long.
pub const TAKE_OVER_AFTER: Duration = Duration::from_secs(10);
/// So the one at work shows this often that it is busy with a long beat, and the other looks this often.
pub const SHOW_BUSY_EVERY: Duration = Duration::from_secs(2);
pub const LOOK_AT_OTHERS_EVERY: Duration = Duration::from_millis(500);
/// After the store has failed.
pub const START_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A feeder that has finished no beat for this long is not ready, and says why in its log.
pub const STALLED_AFTER: Duration = Duration::from_secs(10);

// Consumers.

/// A feeder that serves consumers looks this often for manifests that another has written.
pub const LOOK_AT_END_EVERY: Duration = Duration::from_millis(100);
/// And this often it lists the archive, which may have been pruned past the last manifest that it knows.
pub const LIST_EVERY: Duration = Duration::from_secs(10);
/// Decoded records, for a few seconds of a busy cluster. Consumers that keep up share them.
pub const CACHED_PIECE_BYTES: u64 = 512 << 20;
pub const CACHED_MANIFESTS: usize = 1_024;
/// One for each stream of each consumer, which says where in each share its last read ended.
pub const CACHED_POSITIONS: usize = 16 << 10;
pub const MAX_CONSUMERS: usize = 1_024;
/// Each holds a decoded piece of each share, cached or not.
pub const SCANS_AT_ONCE: usize = 16;
/// A scan lets others run after this many records, which take about a millisecond.
pub const RECORDS_PER_TURN: u64 = 2_048;
/// An `XREAD` that has searched for this long returns at the end of a beat, with that beat's mark at least.
pub const SEARCH_FOR: Duration = Duration::from_secs(1);
/// A reply ends with the entry that takes it past this.
pub const REPLY_BYTES: usize = 32 << 20;
/// What all large replies may hold, until consumers have taken them. Others are small meanwhile, or wait.
pub const UNSENT_BYTES: usize = 256 << 20;
pub const SMALL_REPLY_BYTES: usize = 256 << 10;
/// A consumer that takes none of its reply for this long is dropped.
pub const TAKE_REPLY_WITHIN: Duration = Duration::from_secs(60);
/// What is read from a consumer at a time, and the most that may queue behind a read that waits.
pub const INPUT_BYTES: usize = 16 << 10;

// Restores.

/// A restore ends with a beat, and so lacks the writes of the next: a second's, and as many again while that is being fixed.
/// It refuses to lack more.
pub const MAX_EARLY_MS: Millis = 2 * BEAT_MS;
/// A planned switch gives up if a manifest is this late. It waits less if the dates suggest that the feeders were stopped on purpose.
pub const MANIFEST_WITHIN: Duration = Duration::from_secs(120);
pub const CONFIRMED_WITHIN: Duration = Duration::from_secs(20);
/// A cluster that runs shows that this soon. A promotion after its loss waits that long to see nothing.
pub const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_secs(3);
/// Spread over the charter. Each takes a thread.
pub const NODES_ASKED: usize = 64;
/// Well within the time for which an alert counts in `health`.
pub const REPORT_PLAIN_EVERY: Duration = Duration::from_secs(120);
/// A message offers no more beats than this to choose from.
pub const BEATS_NAMED: usize = 8;
