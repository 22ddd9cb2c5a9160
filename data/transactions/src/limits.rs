//! The driver's bounds.

use countersign_types::Millis;

/// Each has requests in the router, which bounds their bytes. This bounds what waits between its steps.
pub const MAX_TRANSACTIONS: usize = 1 << 16;
/// Hints come again, so any beyond this are dropped. A node that lies can then take no more of the router than this.
pub const MAX_RECOVERIES: usize = 1 << 12;
/// Each recovery costs its home an entry, and any number of drivers may be told of the same one. So a home has so many for each step
/// of its node's window, and only the least while it seems to be down or has stalled.
pub const RECOVERIES_PER_STEP: usize = 4;
pub const LEAST_RECOVERIES: usize = 4;
/// A hint is taken for an [echo](crate::echoes) for this long after the first of its kind, and so many are remembered for so long.
pub const ECHO_MS: Millis = 400;
pub const MAX_ECHOES: usize = 1 << 16;
pub const ECHO_KEPT_MS: Millis = 10_000;
/// How long a step that no client waits for is retried. After that a leader's hint starts it again.
pub const CLEARING_PATIENCE_MS: Millis = 3_500;
/// A `Finish` is sent this many times in all, each at the review after the last has failed.
pub const FINISH_TRIES: u8 = 3;

/// A node's [window](crate::window) aims to keep steps queuing for this much beyond one more of its round trips. That is enough for
/// full batches. Locks are held while steps queue, so at 40 ms busy customers made a third fewer payments.
pub const QUEUED_MS: Millis = 20;
/// The steps that a node may have before anything is known of it, and however slow it is. Hundreds of drivers may each have the least.
pub const FIRST_WINDOW: f32 = 128.0;
pub const LEAST_WINDOW: f32 = 8.0;
/// A node that owes this many answers, one of them for twice the target, gets no more whatever its window.
pub const STALLED_STEPS: u32 = 32;
/// Each round trip adds this many steps, which evens out the windows of the drivers that share a node.
pub const WINDOW_GAIN: f32 = 2.0;
/// The base is measured afresh after this long, or so many times the target if that is more.
pub const LEAST_PERIOD_MS: Millis = 512;
pub const TARGETS_PER_PERIOD: Millis = 8;
/// A lower base than this hides no queue worth draining.
pub const DRAINED_BASE_MS: Millis = 10;
/// A command waits at the [gate](crate::gate) for this many nodes at most. A wide one might never find room at all of its nodes at once.
pub const MOST_QUEUES: u8 = 3;
/// The part of its time for which a command may [wait](crate::waits) to begin. By default that is a second.
pub const WAITING_PARTS: f32 = 2.0 / 7.0;
/// A caller that has hung up may yet be reading its replies, so its commands are dropped only once they have waited this long.
pub const FORSAKEN_MS: Millis = 200;
/// Refusals are quickest when this many times as much is offered as is served.
pub const BRISK_OVERLOAD: f32 = 3.0;
/// What is left of those counts after each review. They halve in about 700 ms.
pub const WAITS_FADE: f32 = 0.98;

/// A `Decide` that has less than one of this many parts of its command's time left is not sent. Its client then learns
/// that nothing was written, which is more use than an unknown outcome.
/// By default that is longer than one wait for a lock.
pub const LAST_PARTS: Millis = 8;
/// An attempt that has been in one round for this long gives up the head of its line, and sheds the commands that hold it up. If
/// it waits for a range that is down, it lets go of its other locks.
pub const SLOW_LOCKING_MS: Millis = 100;
/// That time grows by so much for each tag beyond the first, up to the most. A wide attempt often waits for another as wide,
/// and dividing it then would only throw its locks away.
pub const SLOW_MS_PER_TAG: Millis = 4;
pub const SLOWEST_LOCKING_MS: Millis = 500;
/// The head of a line queues for its first lock behind those of all other routers, so that round is slow only after this long.
/// A command can meet two such waits, and still has time to run.
pub const SLOW_FIRST_LOCK_MS: Millis = 1_000;
/// A pipeline's batch that has waited this long for a few of its locks is handed back, since most of its commands need none
/// of those.
pub const SLOW_BATCH_MS: Millis = 300;
/// An attempt's keys are [jammed](crate::jams) once its step has been passed by one that was sent this much later, and that tag
/// is stuck after the second time. Both count as such for the third, which spans several heads of their line.
pub const JAMMED_AFTER_MS: Millis = 60;
pub const STUCK_AFTER_MS: Millis = 450;
pub const JAM_LASTS_MS: Millis = 600;
/// How often the driver looks for those.
pub const REVIEW_MS: Millis = 20;
/// The most tags, keys and bytes of commands that run together. That is some 1,000 payments, which hold up their home's node
/// for a few milliseconds. Each operation may bring an id to lock, and all must stay within the limits on one command.
pub const TOGETHER: [usize; 3] = [countersign_kv::locks::MAX_TAGS, 4_900, 1 << 20];
/// A command within this size names at most 2,048 keys.
pub const SMALL_COMMAND_BYTES: usize = 64 << 10;

/// A read that has found its keys changed this many times takes locks, or sooner if its tries are slow. Two of its tags are then
/// busy at once. A reader's key cannot lock, and has as many tries again after each review.
pub const READ_TRIES: u32 = 16;
/// A read of this many tags takes its locks in the background, if all its tries have taken no longer than this. That needs as many
/// round trips again, which a slow cluster has no time for.
pub const WIDE_READ_TAGS: usize = 16;
pub const QUICK_TRIES_MS: Millis = 250;

/// Finished transactions are gathered for two round trips within these bounds, so that a busy home logs one `Forget` for many. A
/// snapshot waits for them, and leaders name those that grow old.
pub const FORGET_AFTER_MS: (Millis, Millis) = (10, 200);
pub const FORGOTTEN_AT_ONCE: usize = 1_000;
/// A `Forget` that fails is gathered again for this long. To clear those outcomes away would take two entries for each.
pub const FORGETTING_MS: Millis = 2 * CLEARING_PATIENCE_MS;

/// The sets of counters of how often keys are written, the counters in each, and the writes after which all are halved. So one in
/// a hundred payments of four keys each counts 20 to 40.
pub const HEAT_SETS: usize = 1 << 11;
pub const HEAT_WAYS: usize = 4;
pub const HEAT_PERIOD: u32 = 1 << 13;
pub const HOT_COUNT: u16 = 8;
/// Routers should choose the same home for the same keys, or their transactions wait for each other. So keys whose
/// counts are within this factor are equally hot.
pub const HEAT_TOLERANCE: u16 = 4;
/// A range's point serves further reads for this long. The older a point is, the likelier a key is to have changed since.
pub const POINT_USED_MS: Millis = 15;
/// A second look at values of up to this size fetches them again, since nodes answer a `GET` quickest.
pub const READ_TWICE_BYTES: usize = 16 << 10;
/// After this many looks that a range could not answer, its keys are read tag by tag, and then wait their turn.
pub const REFUSED_LOOKS: u32 = 2;
/// A transaction with at least this many hot tags locks the hottest first, and by itself. One that locks so many tags of
/// any kind is *wide*: others that want its keys wait in its line.
pub const CROWDED_TAGS: usize = 3;
/// One with that many hot keys takes [turns](crate::turns) if it locks at least this many tags. A turn costs two entries.
pub const TURN_TAGS: usize = 8;
/// The holder of a turn waits this long for the one before, however old it is. That one has all its locks, and is about to finish.
pub const TURN_PATIENCE_MS: Millis = 100;
/// A command that locks fewer tags than this holds none while it waits. It can stop no wide one, and so stays out of its line.
pub const JOINING_TAGS: usize = 2;
/// The most keys and bytes of the transactions that share one entry of their home. Any that has more goes by itself.
pub const SHARED_ENTRY_KEYS: usize = 200;
pub const SHARED_ENTRY_BYTES: usize = 48 << 10;
/// A busy home gets about this many entries of one driver in each of its round trips, and one at least so often.
pub const ENTRIES_PER_TRIP: Millis = 2;
pub const LONGEST_GATHERING_MS: Millis = 200;
/// Those that share an entry all have the least time that any of them has left. None loses more than one in so many parts of that.
pub const SHARED_DEADLINE_PARTS: Millis = 6;
/// Commands of one millisecond get ages a microsecond apart, which may run ahead of the date by this many.
pub const MOST_AGES_AHEAD: u64 = MAX_TRANSACTIONS as u64;
/// An unknown outcome that no one has asked about for so many reviews is forgotten. That is no time, since a router may be paused.
pub const DOUBT_KEPT_REVIEWS: u32 = 500;
