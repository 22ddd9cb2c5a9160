//! Every bound on links, with its reason. Those on single messages are in [`countersign_types::wire::policy`].

use std::ops::RangeInclusive;
use std::time::Duration;

use countersign_types::rate::{Backoff, Rate};
use countersign_types::{Millis, Role};

// One turn of the loop.

/// It doubles whenever a turn has that many.
pub const EVENTS_PER_TURN: usize = 1024;
pub const ACCEPTS_PER_TURN: usize = 64;
/// A step of a handshake costs up to about 150 µs, so a storm of them adds about 2 ms to a turn. A process that only
/// dials takes four for each millisecond of its last turn, or a router that starts under load would dial for seconds.
pub const SET_UP_STEPS_PER_TURN: RangeInclusive<usize> = 16..=256;
/// The most that one system call reads or writes.
pub const BURST_BYTES: usize = 128 << 10;
/// A turn reads one burst from each readable link until it has this much. The other links go first next time.
pub const READ_BYTES_PER_TURN: usize = 2 << 20;
/// However many links a key has, it leaves half of that to others.
pub const KEY_READ_BYTES_PER_TURN: usize = READ_BYTES_PER_TURN / 2;
/// A link between nodes may read one burst for each millisecond since the last turn began, up to this many. Otherwise a
/// peer that made turns long could make the other links back up, and pings would wait behind their notes.
pub const PEER_BURSTS_PER_TURN: Millis = (KEY_READ_BYTES_PER_TURN / BURST_BYTES) as Millis;
/// A turn writes at most this many bursts to one link.
pub const BURSTS_PER_TURN: usize = 8;
/// A turn with this much work is logged, since every request waited for it.
pub const LONG_TURN: Duration = Duration::from_millis(50);
/// How often deadlines are looked at.
pub const SWEEP_EVERY_MS: Millis = 100;
/// The least time between two warnings, so that a stranger cannot fill the log.
pub const WARNINGS: Rate = Rate { per_s: 1, burst: 1 };

// Rounds.

/// One request can make this many links ready at once, so a lone client never starts rounds.
pub const FREE_LINKS: u32 = 3;
/// With this many more, a round is as long as it may be.
pub const FULL_LINKS: u32 = 5;
/// What that length may come to. At the first, a link that is ready adds a few times what reading and answering it costs.
/// The second suited 450 nodes on a full network.
pub const FULL_ROUND: RangeInclusive<Duration> = Duration::from_micros(300)..=Duration::from_millis(4);
/// The part by which one late probe lengthens it. There is one for each sweep, so it crosses its range in a few seconds.
pub const PROBE_STEP: f32 = 0.08;
/// A loop that waits for a core for more of its time loses more by that than it would by a longer round.
pub const CROWDED_SHARE: f32 = 0.25;
/// One that waits this much even in full rounds is on a machine with no time left, where a queue would cost far more than
/// a round of up to this length.
pub const SATURATED_SHARE: f32 = 0.4;
pub const LONGEST_ROUND: Duration = Duration::from_millis(16);
/// The most by which one tick's wait changes the length, as a part of it.
pub const CROWDING_STEP: f32 = 0.125;
/// A shorter one would save less than its sleep costs.
pub const LEAST_ROUND: Duration = Duration::from_micros(150);
/// A sleep overruns by this much, so it is asked to end that much sooner.
pub const SLEEP_OVERRUN: Duration = Duration::from_micros(50);

// Links that several loops share.

/// How many loops may. Each has a bit in a mask.
pub const SEATS: usize = u16::BITS as usize;
/// A loop does the links' work for others only so often, before it returns to its own.
pub const PASSES_IN_A_ROW: usize = 2;
/// A loop is taken to wait for an answer for this long after it has sent anything.
pub const EXPECTANT_MS: Millis = 50;

// A node's carrier.

/// A smaller piece leaves in one burst, and shares its packets with notes.
pub const CARRIED_FROM_BYTES: usize = 96 << 10;
/// The pieces that may wait for the carrier to send them, and for the node to take them.
pub const CARRIER_ERRANDS: usize = 64;
pub const CARRIED_PIECES: usize = 4;
/// It ends after this long without a piece. So long, too, a peer that it could not dial is not tried again.
pub const CARRIER_IDLE_MS: Millis = 120_000;

// The gap between two writes to one link.

/// With up to this many peers there is none. Each few more allow a millisecond, which holds a loop to some 12,000 packets a
/// second. Below that, waiting would cost more time than it saves.
pub const FEW_LINKS: usize = 48;
pub const LINKS_PER_GAP_MS: usize = 10;
/// On 450 nodes whose network was full, two served more requests than one.
pub const GAP_ROUND_TRIPS: Millis = 2;
/// A lease is renewed 75 ms before its end, and the request and its answer should fit in that.
pub const MOST_GAP_MS: Millis = 40;
/// The longest gap while a loop has up to so many busy links of a kind. With more it grows, so that their packets do not.
pub struct Gap {
    pub most_ms: Millis,
    pub links: u64,
}
/// Between an origin and a forwarder. Each pair of routers has two such links, which are most of their machines' packets.
pub const ROUTERS_GAP: Gap = Gap { most_ms: 8, links: 30 };
/// Between a forwarder and a node. It is just under a full round, in which a node may write twice.
pub const CELL_GAP: Gap = Gap { most_ms: 3, links: 16 };
/// Both grow with the round trip from here on, which is further than sites are apart. A machine whose network is full then
/// sends less, and not more.
pub const QUEUED_ROUND_TRIP_MS: Millis = 40;
/// A link with this much to send gains nothing by waiting for more.
pub const GATHERED_BYTES: usize = 16 << 10;
/// One write in this many carries a probe, whose answer times the round trip.
pub const WRITES_PER_TIMING: u32 = 64;

// Congestion.

/// In a smaller cluster, a process's messages already share packets when it is busy. In a larger one some machine is always
/// short of packets, however few links its cell has.
pub const MANY_MEMBERS: usize = 128;
/// A round trip this long comes of queues, and not of the distance between sites.
pub const CONGESTED_ROUND_TRIP_MS: Millis = 150;
/// A link that has been held back is soon prompt again, though the cause may remain.
pub const CONGESTED_FOR_MS: Millis = 5_000;

// One key's share of the loop's time, in microseconds.

/// What a key may spend in one turn, apart from the message that takes it over.
const KEY_BURST_US: u64 = 5_000;
/// For clients' commands and their replication, which are what a node or a router is for.
pub const WHOLE_SHARE: Rate = Rate { per_s: 1_000_000, burst: 2 * KEY_BURST_US };
/// For a node's peers. It is as much, in turns too short to hold up the others. A burst of honest notes takes less.
pub const PEER_SHARE: Rate = Rate { per_s: WHOLE_SHARE.per_s, burst: KEY_BURST_US / 2 };
/// A key that takes more than this may be what makes the loop slow. Less adds at most 5 ms to the mean wait.
pub const MODEST_SHARE: Rate = Rate { per_s: 150_000, burst: 30_000 };
/// For an approver's peers, from which it may have years of blocks to fetch.
pub const HALF_SHARE: Rate = Rate { per_s: 500_000, burst: 2 * KEY_BURST_US };
pub const QUARTER_SHARE: Rate = Rate { per_s: 250_000, burst: KEY_BURST_US };
/// One slow message silences its key for no longer than this, so that probes are still answered in time.
pub const MAX_DEBT_MS: Millis = 1_000;
/// Work that seems to have taken longer is checked against the thread's own clock, which costs a system call.
pub const TRUSTED_WALL_TIME: Duration = Duration::from_millis(1);
/// The pace of encoding, encrypting and writing an answer.
pub const SENT_BYTES_PER_US: usize = 500;
/// A link that has been made to wait, and has not been emptied for this long, is reported.
pub const FLOOD_AFTER_MS: Millis = 2_000;

// Memory.

/// A lane that holds this much drops further messages. It may overshoot by one, so that an empty lane takes
/// a message of any legal size.
pub const LANE_BYTES: [usize; 3] = [256 << 10, 32 << 20, 16 << 20];
/// What all links together may hold before the fullest is closed. The least has room for the largest message.
pub const HELD_BYTES: RangeInclusive<usize> = 48 << 20..=256 << 20;
/// A key that carries clients' data may have this part of that queued for it.
pub const DATA_KEY_PART: usize = 4;
/// Any other key may have one part of a snapshot queued.
pub const OTHER_KEY_BYTES: usize = 4 << 20;
/// A link that holds less always takes a message, so that one stuck client does not starve all who share its key.
pub const IDLE_LINK_BYTES: usize = 16 << 10;
/// More than one TLS record, and far more than one of our handshakes.
pub const MAX_UNREAD_BYTES: usize = 20 << 10;
/// All that a stranger may send. A handshake and a hello take under 1 KiB.
pub const MAX_STRANGER_BYTES: usize = 4 << 10;
/// How much the kernel may hold that it has not yet put on the wire. An urgent frame waits behind no more
/// than this, and unlike a small send buffer it does not limit the bytes in flight on a long path.
#[cfg(target_os = "linux")]
pub const KERNEL_UNSENT_BYTES: u32 = 128 << 10;
/// The system's resolver needs little, and there may be a thread for each node.
pub const LOOKUP_STACK_BYTES: usize = 256 << 10;

// Descriptors.

/// The poller, logs, locks and small files of any role.
pub const BASIC_DESCRIPTORS: usize = 64;
/// The tables that a store is merging or writing, besides those that it keeps open.
pub const STORE_DESCRIPTORS: usize = 64;
/// Kept for each member: a link and its rival or successor, or the sockets of a look-up.
pub const DESCRIPTORS_PER_MEMBER: usize = 2;
/// Under a limit too low for the worst case, this part of it is still given out, or no one could connect.
pub const LEAST_SPARE_PART: usize = 8;
/// Enough for every node of a large cluster to dial at once.
pub const MAX_STRANGERS: usize = 1024;
/// Every node of a large cluster may dial a restarted one in the same instant.
pub const LISTEN_BACKLOG: i32 = 4096;

/// How many connections may use one key.
pub fn max_guests(role: Role) -> usize {
    match role {
        // One process has the key, though its earlier lives may have left links half open.
        Role::Node | Role::Approver | Role::Coordinator => 16,
        Role::Observer | Role::Reader => 256,
        Role::Router => 1024,
    }
}

// Dialling.

/// Covers the kernel's first repeat of a lost SYN. Its later repeats come too slowly to wait for.
pub const CONNECT_WITHIN_MS: Millis = 1_200;
/// For each answer that a dial waits for: the look-up's, TLS's and the welcome.
pub const SET_UP_WITHIN_MS: Millis = 3_000;
/// Longer than a dialler waits, so that it is the one to give up.
pub const HELLO_WITHIN_MS: Millis = 3 * SET_UP_WITHIN_MS;
/// The longest wait bounds how long a peer that has come back goes unnoticed.
pub const DIAL_BACKOFF: Backoff = Backoff { first_ms: 50, most_ms: 500 };
/// Dials of peers whose last link went unanswered. A congested network makes every peer look silent, and
/// handshakes with all of them would keep it congested. The burst is several tries at each node of a lost rack.
pub const REDIALS: Rate = Rate { per_s: 8, burst: 64 };
/// Each of those that succeeds earns this many more. After an outage the rate therefore doubles with each round
/// of handshakes, while under congestion it falls until half of them succeed.
pub const REDIALS_PER_OPENED_LINK: u64 = 2;
/// A dial uses the addresses last found, and has the name looked up again if they are older than this.
pub const LOOKUP_LIFETIME_MS: Millis = 1_000;
/// A name that has never been found is looked up this often, though no dial needs it yet.
pub const LEARN_AGAIN_MS: Millis = 10_000;

// An open link's health.

/// How long writes may go unanswered before one carries a probe.
pub const PROBE_AFTER_MS: Millis = 1_000;
/// How long the other end has to answer a probe. Long enough for a busy machine.
pub const ANSWER_WITHIN_MS: Millis = 3_000;
/// A silent guest is probed even with nothing to send, since nothing else would notice that it is gone.
pub const PROBE_IDLE_GUEST_MS: Millis = 30_000;
/// What a process sent before it stopped has been read this long after its successor has opened a link.
pub const SUCCEEDED_WITHIN_MS: Millis = 1_000;

const _: () = assert!(2 * MAX_DEBT_MS < ANSWER_WITHIN_MS);
const _: () = assert!(countersign_types::wire::MAX_MESSAGE_BYTES < *HELD_BYTES.start());
