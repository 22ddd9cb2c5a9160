//! The bounds in time by which a node judges its peers and itself, with their reasons.

use countersign_types::Millis;
use countersign_types::rate::{Backoff, Rate};
use countersign_types::wire::health::{COMPLAINT_MS, HEARTBEAT_MS, LEASE_MS};

/// Copies that share a checkpoint wait this much longer for each [`MANY_NODES`], since a lost rack then brings every node dozens of copies.
pub const THINNED_CHECKPOINT_MS: Millis = 250;
/// A node that leaves pings unanswered for this long is silent.
pub const SILENT_AFTER_MS: Millis = 400;
/// The same, when a router or another voter has already waited for it in vain.
pub const SUSPECT_SILENT_AFTER_MS: Millis = 150;
/// A node that came back from a silence within the first of these is waited for through another of up to the second, by
/// the ranges that have no majority without it. Requests then still meet their deadlines.
pub const FITFUL_MS: Millis = 10_000;
pub const NEEDED_VOTER_MS: Millis = 2_000;
/// Every timeout grows by this many usual round trips. When all peers are slow, the network or this node is
/// overloaded, and elections and second questions would only add to that.
pub const ROUND_TRIPS_OF_PATIENCE: Millis = 4;
pub const MAX_ROUND_TRIP_MS: Millis = 1000;
/// The least time between two pings to one node.
pub const PROBE_MS: Millis = 100;
/// Routine pings go out at about one in this time, over all partners together.
pub const ROUTINE_PING_MS: Millis = 25;
pub const ROUTINE_PINGS_AT_ONCE: u64 = 8;
/// A partner stays one for this long after the last range that the two shared, and the node looks through its copies this often.
pub const PARTNER_LAPSE_MS: Millis = 60_000;
pub const REVIEW_PARTNERS_MS: Millis = 10_000;
/// Each step of the [`Scale`](crate::Scale). With so many partners, routine pings are too far apart to be what finds a failure.
pub const MANY_NODES: u64 = 128;
/// Timeouts stretch with that by no more than this, or a failover would outlast the requests that wait for it.
pub const MOST_CROWD_MS: Millis = 240;
/// One peer's answers move the medians at most once in this part of the time between its routine pings. So a third of the
/// peers cannot outweigh the rest, and one liar among so many partners has little effect.
pub const SAMPLE_SPACING_PERCENT: Millis = 67;
pub const MEDIAN_PARTNERS: usize = 8;
/// An answer to an older ping is ignored. A full network brings a steady stream of those, and serves no request in time.
pub const STALE_ANSWER_MS: Millis = 1000;
/// A median round trip this long comes of queues, and not of the distance between sites.
pub const FULL_NETWORK_MS: Millis = 150;
/// Pings of every kind. When a whole cluster is overloaded every peer seems silent, and probing them all would
/// keep it overloaded for good.
pub const PINGS: Rate = Rate { per_s: 125, burst: 512 };
/// A node that has been silent for long is asked this often.
pub const LONG_SILENT_PROBE_MS: Millis = 500;
/// More silent nodes than two lost racks explain suggest a congested network, which repeats would keep so.
pub const MOST_SILENT_IN_CALM: Millis = 32;
/// Racks grow with the cluster, so that is at least one in this many of its nodes.
pub const SILENT_PART_IN_CALM: u64 = 14;
/// For each silent node beyond those, every timeout grows by this much.
pub const RETRY_MS_PER_SILENT: Millis = 20;
/// So many copies can recover or stand for election at once within the usual timeouts. With more, answers would come
/// after their questions had lapsed, so timeouts grow by a millisecond for each few.
pub const MOST_BUSY_IN_CALM: u64 = 4096;
pub const BUSY_COPIES_PER_MS: u64 = 32;
/// A disk reads for this many lookups at once. Any others queue.
pub const LOOKUPS_AT_ONCE: u64 = 16;
/// A longer gap between ticks means that this node was the one not listening.
pub const OWN_PAUSE_MS: Millis = 200;
/// A node that approvers hear, and that stays silent here for this long, is cut off and not just starting.
pub const CUT_OFF_AFTER_MS: Millis = 4 * LONG_SILENT_PROBE_MS;
/// An approver's list of suspects is disregarded after this time.
pub const SUSPECTS_MS: Millis = 4 * HEARTBEAT_MS;
/// A node waits for no answer to its claims from an approver that has been silent for this long.
pub const APPROVER_SILENT_MS: Millis = 5 * HEARTBEAT_MS / 2;
/// One of them is honest. A liar alone could have every node probe every other, or shield a stalled node.
pub const ENOUGH_APPROVERS: usize = 2;
/// Bounds on how long a node goes without hearing from the cluster, before it takes itself for cut off.
pub const LEAST_TOUCH_MS: Millis = 2500;
pub const MOST_TOUCH_MS: Millis = 30_000;
/// A router's complaint lapses. Several repeats may be lost, or be given to a node that cannot pass them on.
pub const COMPLAINT_LAPSE_MS: Millis = 6 * COMPLAINT_MS;
/// A peer is listed in routers' leases for this long before it is out. That outlasts any earlier lease, unless the router's
/// clock runs slower than this node's by over a quarter.
pub const LISTED_MS: Millis = LEASE_MS * 4 / 3;
/// How many sessions' leases a node keeps track of. With more, it waits for leases to run out.
pub const MAX_LESSEES: usize = 4096;
/// So many other peers are pinged when one is listed. One of them may lie, and another be in the same lost rack.
pub const CONTROL_PINGS: usize = 3;
/// A node that has failed itself puts a silent peer out after this long, even if no approver has missed that peer. It is
/// longer than a peer takes to dial again and be heard.
pub const OWN_FAILURE_MS: Millis = 5000;
/// The same while it sits out, when its own network may hold an answer up for this long. A sound peer that it had left out
/// would have to wait for it in turn.
pub const SITTING_OUT_WAIT_MS: Millis = 15_000;
/// A peer that has ignored a copy's questions stays out for this long after the copy last said so.
pub const IGNORING_MS: Millis = 1000;
/// A node's cost is a mean over about this long. One stall, however long, leaves it just under [`SLOW_COST_MS`].
pub const COST_WINDOW_MS: Millis = 10_000;
/// A node is on probation from when its cost is this much, and so many times the usual one, until it is half that.
/// When all are slow, moving leadership would only add to the load.
pub const SLOW_COST_MS: Millis = 10;
pub const SLOW_COST_FACTOR: Millis = 4;
/// After a peer has taken much of the loop's time, waits are put down to it for this long. Its effect on round trips lingers.
pub const DEMANDING_PEER_MS: Millis = 500;
/// How long after a probation a node is given no range just to even out the load, by the number of its relapses. Those are
/// forgotten once it has then been well for [`RELAPSE_MEMORY_MS`].
pub const UNSETTLED: Backoff = Backoff { first_ms: 600_000, most_ms: 7_200_000 };
pub const RELAPSE_MEMORY_MS: Millis = 600_000;
/// The cost while any router complains. Probation outlasts one complaint by 4 s, and many by up to 18 s.
pub const UNREACHED_COST_MS: Millis = 30;
/// Statements gather for this long, since every process will verify each signed batch.
pub const STATEMENT_SPACING_MS: Millis = 500;
/// A large cluster spaces them further, so that all its nodes together sign one batch in this time.
pub const SPACING_MS_PER_MEMBER: Millis = 3;
/// A node with moves under way waits this long, or up to twice that, to tell of them all under one signature.
pub const GATHER_MS_PER_MEMBER: Millis = 8;
/// A move takes dozens of messages, and every member replays it. Thousands that start in one instant would
/// swamp the network, so in a cluster of more members than these a leader has only a few starting, and the fewest if it is busy.
pub const UNPACED_MEMBERS: u64 = 64;
pub const STARTING_MOVES: std::ops::RangeInclusive<u64> = 4..=12;
/// In a cell it has up to this many times as many. Even a busy leader then starts all of a lost node's repairs together.
pub const MOST_SHARING_MOVES: u64 = 28;
/// A move counts among those until it ends, or for this long if it is stuck.
pub const STARTING_MS: Millis = 4000;
/// The event loop's lateness and a lookup's time are means over about this many ticks.
pub const LATE_TICKS: f64 = 8.0;
/// A node is also judged by the wait of this share of its requests. Two thirds of that count as its cost, and it tells
/// its peers half. So the limit is at three times the usual tail.
pub const TAIL_PERCENT: Millis = 2;
/// Such a cost must stay at the limit for the longest of these, and for less the further it is above. Trouble that peers
/// share has raised the limit by then.
pub const ACUTE_FOR_MS: std::ops::RangeInclusive<Millis> = 400..=3_000;
/// A disk whose syncs take the first of these is waited for in proportion, up to the second. A slower one serves no request.
pub const SLOW_SYNCS_MS: std::ops::RangeInclusive<Millis> = 100..=1_000;
/// For this long after a partner has fallen silent, a node that is out gets entries only from the ranges that need it.
pub const FAILOVER_MS: Millis = 3_000;
/// So many slow answers in a row show that the queue is this node's own. One liar and one slow peer do not give them all.
pub const QUEUE_SAMPLES: usize = 4;
/// A peer's shortest round trip rises by at most this part of the time that passes, so that a distant voter soon gets its
/// entries again. While another partner is lost, it matters more that a standing queue does not pass for distance.
pub const CREEP_PART: Millis = 4;
pub const NEEDED_CREEP_PART: Millis = 32;
