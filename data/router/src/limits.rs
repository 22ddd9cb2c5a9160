//! The router's bounds in time and memory.

use countersign_kv::MAX_REPLY_BYTES;
use countersign_types::Millis;
use countersign_types::machine::TICK_MS;
use countersign_types::rate::{Backoff, Rate};
use countersign_types::wire::health::{COMPLAINT_MS, HEARTBEAT_MS, LEASE_MS};
use countersign_types::wire::{MAX_BATCH_ITEMS, MAX_MESSAGE_BYTES};

/// By default every command has its result by then. Stock clients resend after 5 s, and 4 s is the promise.
pub const DEADLINE_MS: Millis = 3_500;
/// How long an attempt may go unanswered, by the number of earlier ones that did.
pub const RESEND: Backoff = Backoff { first_ms: 500, most_ms: 2_000 };
/// Any wait for an answer grows by three times what its node's slowest recent one took, but by no more than this.
pub const MAX_STRETCH_MS: Millis = 1_500;
/// A request this old is given a timer. Younger ones need none.
pub const STRAGGLE_MS: Millis = 400;
/// Redirects that a request follows at once. Nodes that point at each other get no more than that.
pub const MAX_HOPS: u8 = 3;
/// The ranges for which a process's threads tell each other of redirects, in 2 MiB.
pub const SHARED_LEADERS: usize = 1 << 20;

/// A write is sealed for at most this many copies that the map does not show.
pub const EXTRA_TAGS: usize = 6;

/// How long a leader's claim waits for the followers' opinions, at least, and how long after it was asked for at most.
/// A failover slows the leader's answers, and must not also make it wait for a dead follower.
pub const OPINION_MS: Millis = 30;
pub const MAX_OPINION_MS: Millis = 600;
/// Two copies answer at different moments, so a write can come between them. They are asked this many times in all.
pub const READ_TRIES: u8 = 4;
/// One miss is usual for a key that is being written. After a second, its later reads go in convoys for this long.
pub const CONTESTED_MISSES: u8 = 2;
pub const LOGGED_KEY_MS: Millis = 1_000;
/// But only if that read has taken this long. Where copies answer quickly, asking again is quicker than waiting for two
/// syncs (journal/decisions/convoys.md).
pub const CONTESTED_MS: Millis = 50;
/// No read waits longer for the convoy ahead, so that two slow ones in a row still meet a deadline.
pub const CONVOY_WAIT_MS: Millis = 100;
/// Each turn looks at them all. A few keys are enough to fill a node, and those are the first to miss.
pub const MAX_CONVOYS: usize = 128;
/// A read takes a confirmation of any of its last so many attempts. A false confirmation costs a MAC for each.
pub const KEPT_CHALLENGES: usize = 32;
/// A node that is being sent reads is asked for a new lease this long before the last ends. So a busy link needs no
/// packet for leases alone.
pub const LEASE_RENEWAL_MS: Millis = LEASE_MS / 2;
/// Reads wait for the lease of a node that is down, if its last one ended within this time.
pub const LESSOR_MS: Millis = 1_000;
/// Leases are waived for a node for this long after its link has closed. By then its peers wait for none.
pub const WAIVER_MS: Millis = 2 * LEASE_MS;
/// No honest opinion has more.
pub const MAX_VERSIONS: usize = 8;
/// A follower that could give no opinion of a range is not asked about it for this long, unless there is no other.
pub const PASS_OVER_TICKS: u32 = ticks(2_000);
/// With its largest last request, such a batch still fits in a message.
pub const OPINION_BATCH_BYTES: usize = 1 << 20;

/// Reads of one key share a request if no read of another key in its group came between them, and it has room.
pub const SHARED_KEYS: usize = 1024;
pub const SHARED_BYTES: usize = LARGE_BYTES / 2;

/// With no more than this waiting for a node, refusing saves nothing, however slow the node is.
pub const CROWD_REQUESTS: usize = 256;
/// Once a crowded node's queue has stood this long, new commands for it are refused at once.
pub const STANDING_QUEUE_MS: Millis = 250;
/// How long a command waits for a crowded node before it is refused.
pub const OVERLOAD_WAIT_MS: Millis = 700;
/// Nodes with full windows are the cluster's bottleneck if they give at least one reply in this many.
pub const BOTTLENECK_SHARE: u64 = 8;
/// The pause before asking again a node that said it was overloaded.
pub const REST_MS: Millis = 40;

/// A sealed write that waits in a queue is looked at this often, so that there is time to cancel it.
pub const SEALED_CHECK_MS: Millis = 100;
/// Writes are offered before they are sealed unless a quorum of their range's voters was heard this recently. A leader
/// takes longer to miss its followers, and logs a write until then, so that an offer would not be refused anyway.
pub const FRESH_TICKS: u32 = ticks(300);
/// They are also offered to a node for this long after one of its ranges was found to be down, which is longer than a
/// client's next failure takes.
pub const WARY_TICKS: u32 = ticks(OUTAGE_OVER_MS);
/// But none is offered to a range for this long after its leader has asked for a seal.
pub const WELCOME_TICKS: u32 = FRESH_TICKS;

/// What a request is charged beyond its keys and values, so that bounds in bytes also bound counts.
pub const REQUEST_OVERHEAD_BYTES: usize = 1 << 10;
/// The charge for all unsettled requests together.
pub const HELD_BYTES: usize = 256 << 20;
/// The charge for one node's unanswered requests of one size, and their replies: some 4,000 small requests.
pub const WINDOW_BYTES: usize = 6 << 20;
/// Small requests wait behind the large ones, so for this long after one was answered those have only this much.
/// A large request that has queued for the last of these gets the whole window, so that it still meets its deadline.
pub const SHARED_TICKS: u32 = ticks(100);
pub const SHARED_WINDOW_BYTES: usize = 3 << 19;
pub const YIELD_MS: Millis = 1_000;
/// Everyone's writes wait for the sync of one this large. If it takes longer than the brisk time, the next one rests for
/// so many times the excess, up to the most, while small requests are about.
pub const HEAVY_WRITE_BYTES: usize = 512 << 10;
pub const BRISK_WRITE_MS: Millis = 10;
pub const WRITE_REST_FACTOR: u64 = 10;
pub const MAX_WRITE_REST_MS: Millis = 100;
/// Above this a request with its reply is large. Sending it takes about as long as a round trip.
pub const LARGE_BYTES: usize = 64 << 10;
/// Further room for one node's replies, shared among its requests. While those are few, a reply of a size that
/// nobody foresaw needs no second attempt.
pub const SPARE_REPLY_BYTES: usize = 4 << 20;
/// A piece of a backup ends with the row that takes it past 512 KiB.
pub const PIECE_ROOM_BYTES: usize = 576 << 10;

/// Silence is counted in ticks rather than by the clock, so that a paused router blames no one.
pub const PING_TICKS: u32 = ticks(60);
pub const DOWN_TICKS: u32 = ticks(280);
/// When nodes in general are slow to show life, that grows by four times their usual silence, up to this much. A node on
/// probation gets it all: no failover waits for that, and without it the reads that need it would take the log.
pub const MAX_DOWN_STRETCH_TICKS: u32 = ticks(720);
/// A node whose answers trail others' by this much is down too. A write there would hardly meet its deadline.
pub const FAR_BEHIND_MS: Millis = 1_200;
/// After this long, a down node or a leaderless range is asked less often.
pub const EAGER_TICKS: u32 = ticks(3_000);
pub const SLOW_PING_TICKS: u32 = ticks(500);
pub const SLOW_SEARCH_TICKS: u32 = ticks(100);
/// How many nodes a router pings to see whether it is ready: enough for a few in each of three sites.
pub const SCOUTS: usize = 9;
/// How often one node is told that another is unreachable.
pub const HINT_TICKS: u32 = ticks(200);

/// A node that has been down for this long is told so. A reset link or a short pause then moves no leader, and
/// a request that met the trouble first is still served by its deadline.
pub const COMPLAIN_AFTER_TICKS: u32 = ticks(1_000);
pub const COMPLAINT_TICKS: u32 = ticks(COMPLAINT_MS);
/// Enough to keep up the complaints about two large racks. A router that misses more is itself the one cut off.
pub const COMPLAINTS: Rate = Rate { per_s: 128, burst: 128 };

pub const REPORT_TICKS: u32 = ticks(HEARTBEAT_MS);
/// An approver that has been quiet for the first of these is asked as often as the second, and is away after the third.
pub const APPROVER_QUIET_TICKS: u32 = ticks(300);
pub const ASK_APPROVER_TICKS: u32 = ticks(100);
pub const APPROVER_AWAY_TICKS: u32 = ticks(700);
/// A range that has failed requests for this long is reported. One client's second failure in a row is enough,
/// and operators see it within 10 s.
pub const OUTAGE_AFTER_MS: Millis = 2 * DEADLINE_MS;
/// It is over after a success and this long without a failure. A client's failures may be a deadline apart.
pub const OUTAGE_OVER_MS: Millis = DEADLINE_MS + 1_500;
/// Without any request to go by, it is forgotten after this long.
pub const OUTAGE_FORGOTTEN_MS: Millis = 15_000;

/// How often request numbers catch up with the clock. Each time costs the requests in flight a timer.
pub const NUMBER_TICKS: u32 = ticks(1_000);

/// One thread's part of the bounds on a process's requests.
#[derive(Clone, Copy, Default)]
pub struct Share {
    pub other_threads: usize,
}

impl Share {
    /// With less than an eighth of [`HELD_BYTES`], the largest command might find no room.
    pub fn of(self, bytes: usize) -> usize {
        bytes / (1 + self.other_threads).min(8)
    }
}

pub const fn ticks(duration: Millis) -> u32 {
    (duration / TICK_MS) as u32
}

const _: () = assert!(STRAGGLE_MS <= RESEND.first_ms && STRAGGLE_MS <= OVERLOAD_WAIT_MS);
// A link queues as much as one message may hold, and drops the rest. The last request may overfill a window.
const _: () = assert!(2 * WINDOW_BYTES + SPARE_REPLY_BYTES + 2 * MAX_REPLY_BYTES <= MAX_MESSAGE_BYTES);
const _: () = assert!(WINDOW_BYTES / REQUEST_OVERHEAD_BYTES < MAX_BATCH_ITEMS);

/// The least time between two records for the command log, and the time after which one that it lacks is sent again.
pub const RECORD_SPACING_MS: Millis = 500;
pub const RECORD_REPEAT_MS: Millis = 2_000;
/// With so many acts waiting for the log, further changes to the users are summed up once there is room.
pub const MAX_WAITING_USERS: usize = 16_384;
/// Of one user's name or rights.
pub const MAX_RECORDED_TEXT_BYTES: usize = 16 << 10;

/// A session that waits for a snapshot's driver writes to it again this often.
pub const JOIN_AGAIN_MS: Millis = 60;
/// It marks its requests for no longer than this, which is longer than any driver takes to arm the nodes.
pub const MARKING_MS: Millis = 15_000;
/// For this long after an attempt has ended, it tells each node how.
pub const TELLING_MS: Millis = 5_000;
