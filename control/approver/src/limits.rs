//! An approver's bounds and timeouts, each with its reason. None decides whether a block is valid, so approvers
//! need not agree on them.

use countersign_types::rate::{Backoff, Rate};
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::{Height, Millis};

/// How often liveness, due work and waiting batches are looked at.
pub const REVIEW_MS: Millis = 100;
/// A gap between ticks of this length means that the process was paused.
pub const PAUSE_MS: Millis = 500;

// Voting.

/// Budgets and expiries run on block time, so a quiet log still gets an empty block this often.
pub const QUIET_BLOCK_MS: Millis = 5_000;
/// Every member checks every block's certificate, so a larger cluster gathers entries for longer: 200 ms at
/// 500 members. A batch, testimony, or this many bytes do not wait.
pub const GATHER_US_PER_MEMBER: u64 = 400;
pub const PRESSING_BYTES: usize = 16 << 10;
/// Timeouts in the first round. Each further round adds as much again, so a slow network is outlasted.
pub const PROPOSAL_TIMEOUT_MS: Millis = 400;
pub const VOTE_TIMEOUT_MS: Millis = 100;
pub const MAX_TIMEOUT_FACTOR: u32 = 20;
/// How often an undecided height's messages are repeated.
pub const REPEAT_MS: Millis = 100;
/// A restarted approver listens this long for echoes of its own votes, in case its disk is old.
pub const ECHO_MS: Millis = 2 * REPEAT_MS;
/// Both phases of five rounds from four seats, and some of a liar's second votes.
pub const MAX_VOTES_PER_MESSAGE: usize = 64;
/// Messages for the next height that are kept from one sender: a proposal and a few of votes.
pub const MAX_EARLY_MESSAGES: usize = 4;
/// Votes are kept for ten seconds of a log that grows by 25 blocks in each.
pub const HEIGHTS_KEPT: Height = 256;
/// For each decided height and signer: both phases of eight rounds.
pub const MAX_LATE_VOTES: usize = 16;
/// How far a block's time may be from a voter's date.
pub const SKEW_MS: Millis = 3_000;
/// Approvers learn of a block at slightly different moments.
pub const JITTER_MS: Millis = 10;

// The pool.

/// A block is closed once it is this large: about 3,500 receipts, which keeps a replay near 10 ms.
pub const TARGET_BLOCK_BYTES: usize = 64 << 10;
pub const MAX_QUEUE_ENTRIES: usize = 32;
/// A sender's queue of statements or reports takes one more while it holds less than this.
pub const MAX_QUEUE_BYTES: usize = 128 << 10;
/// An entry that no block has taken by then is given up.
pub const POOLED_MS: Millis = 10_000;

// The log's growth, in bytes a second of block time.

/// What a block costs beyond its entries, rounded up. Each entry is charged it, as each may cause a block.
pub const BLOCK_BYTES: usize = 512;
/// Blocks with no entry: one in 2 s. An entry that one approver alone holds takes up to three of them.
pub const EMPTY_BLOCKS: Rate = Rate { per_s: 256, burst: 16 << 10 };
/// One coordinator's batches that are empty or out of turn, and again those that end its turn by their guilt.
/// They are evidence, of which a few minutes' worth is plenty. Later ones are reported and not logged.
pub const FUTILE_BATCHES: Rate = Rate { per_s: 32, burst: 128 << 10 };
/// One approver's testimony, with a byte more for each member. An honest one repeats it every 3 s at most.
pub const TESTIMONY: Rate = Rate { per_s: 512, burst: 64 << 10 };
/// One node's statements: about 2,000 receipts a second, and 30,000 at once.
pub const STATEMENTS: Rate = Rate { per_s: 64_000, burst: 1 << 20 };
/// The same, less what real events have earned: about one short entry in 10 s, and 800 at once.
pub const UNEARNED_STATEMENTS: Rate = Rate { per_s: 64, burst: 512 << 10 };
/// What each voter earns when an order of its range ends. That pays for a wish, a receipt and two opinions of the
/// range's size, each in a block of its own.
pub const EARNED_BYTES: u64 = 3 << 10;
/// The first report of each accusation. Alerts do not wait for these.
pub const FIRST_REPORTS: Rate = Rate { per_s: 128, burst: 256 << 10 };
/// Any other report. Only a proposer that forgot in a crash what it had logged offers one honestly.
pub const REPEATED_REPORTS: Rate = Rate { per_s: 8, burst: 4 << 10 };

// What one sender may cost, in microseconds.

/// A quarter of the approver's time, and two seconds' worth of that at once.
pub const WORK: Rate = Rate { per_s: 250_000, burst: 500_000 };
pub const SIGNATURE_US: u64 = 50;
pub const BYTES_PER_US: u64 = 50;
pub const SIGN_OF_LIFE_US: u64 = 50;
/// For a message of parcels.
pub const DEPOSITING_US: u64 = 10;
pub const DEPOSITS_PER_US: u64 = 4;
/// A full batch takes about 5 ms to judge.
pub const JUDGED_BYTES_PER_US: u64 = 25;
/// Taking one range back to an earlier head, and forward again.
pub const RANGE_REVISITED_US: u64 = 10;
/// Keeps one node's entry within a few milliseconds of replay.
pub const MAX_STATEMENTS: usize = 8_192;
/// A node sends a few messages a second with fewer statements than this, and the rest in full ones.
pub const FEW_STATEMENTS: usize = 256;
pub const SHORT_STATEMENT_MESSAGES: Rate = Rate { per_s: 10, burst: 100 };
/// Each is refused, but only after its signatures have been checked, by every process that replays it.
pub const MAX_RELAYED_AMENDMENTS: usize = 4;
/// Each may take several signature checks.
pub const MAX_NOTICES_PER_MESSAGE: usize = 64;

// Batches.

/// How far a coordinator may number ahead of the log.
pub const MAX_BATCHES_AHEAD: u64 = 4;
/// For each coordinator: 8 MiB at most. An honest one has a single batch under way.
pub const MAX_WAITING_BATCHES: usize = 64;
/// Longer than a block takes, even if its first proposer is down. An illegal batch is reported after this.
pub const STUCK_MS: Millis = 600;
/// Any other batch that is not logged is reported after this, within the 10 s promised.
pub const UNLOGGED_MS: Millis = 6_000;
/// A batch's first copy can reach one approver this long after the others have logged it, if a packet is lost.
pub const SLOW_LINK_MS: Millis = 600;
/// A coordinator hears of each block within a poll, so a race that it lost longer ago than this is no race.
pub const RACE_MS: Millis = 2_000;
/// For each coordinator. An older batch is taken to have been logged no earlier than the oldest of these.
pub const MAX_LOGGED_BATCHES: u64 = 64;

// Neglect.

/// How long a coordinator may leave a piece of feasible work unproposed.
pub const IDLE_MS: Millis = 5_000;
/// One that has let a death or a repair wait this long gets no longer for the next, until all is repaired. A repair
/// can take three steps: the death, a destination that turns out to be down, and another.
pub const PROMPT_MS: Millis = 2_500;
/// Each of this many due moves that it orders earns it as long again for the rest.
pub const BUSY_MOVES: u64 = 6_000;
/// But only the log's own slowness keeps its turn past this, from a death to the last repair. The standby needs the rest
/// of 15 s.
pub const MAX_REPAIR_WAIT_MS: Millis = 12_000;
/// The longest that counts as the log's time for one batch.
pub const MAX_LOGGING_MS: Millis = 2_000;
/// After a block that took longer, no coordinator is called idle for this long.
pub const CRAWLED_MS: Millis = 15_000;
/// Once a repair has waited this long under any coordinator, any legal node will do, in case approvers are wrong.
pub const ANY_DESTINATION_MS: Millis = 30_000;
/// A longer gap in the approver's own running counts against the coordinator as only this.
pub const MAX_COUNTED_GAP_MS: Millis = 1_000;
/// After a halt of the log, the coordinator gets this long to catch up.
pub const RESUME_MS: Millis = 2_000;

// Liveness.

/// A node that misses two heartbeats is a suspect, and the others are asked to probe it.
pub const SUSPECT_MS: Millis = 5 * HEARTBEAT_MS / 2;
/// No copy goes to a node that most have not heard for this long. Coordinators have had the hint for a while by then.
pub const DOWN_MS: Millis = 2_000;
/// Every process polls each second.
pub const HEARD_MS: Millis = 2_500;
/// A bound on what a node may say of itself.
pub const MAX_HOT: usize = 32;
/// From each approver: more than an honest one signs before the first is too old to count.
pub const REMEMBERED_TESTIMONIES: usize = 256;
/// Testimony or a share that is not in the log by then is sent again.
pub const RESEND_MS: Millis = 1_000;

// The depot.

/// A receipt that waits this long for its sync is preceded by word that the parcel is held.
pub const SLOW_RECEIPT_MS: Millis = 4;
/// Over a second's worth of a lost site's deposits.
pub const MAX_UNSYNCED_BYTES: u64 = 128 << 20;
/// The log grows to this, and twice what the depot holds.
pub const DEPOT_LOG_BYTES: u64 = 4 << 20;
/// How many a tick may log again, or sweep: less than a millisecond's work.
pub const WALKED_DEPOSITS: usize = 1_024;
/// From the end of one sweep to the next.
pub const SWEEP_MS: Millis = 1_000;
// UNTIL-SIGNED: the file of parcels is saved this often, and a millisecond later for each few deposits.
pub const PARCELS_SAVE_MS: Millis = 1_000;
pub const SAVED_DEPOSITS_PER_MS: usize = 10;

// Alerts and operators.

/// Larger notices hold a batch, which the log has already.
pub const MAX_LOGGED_NOTICE_BYTES: usize = 20 << 10;
/// Keeps the answer to an observer within one message. It is some 1,500 alerts of the usual size.
pub const SHOWN_BYTES_PER_KIND: usize = 384 << 10;
/// New alerts are synced at most this often, so that a rack's worth of them holds up no vote.
pub const ALERT_SYNC_MS: Millis = 250;
/// How soon an approver that has caught up asks again for the others' alerts, while one has not answered.
pub const HANDOVER_RETRY: Backoff = Backoff { first_ms: 1_000, most_ms: 300_000 };
pub const REMEMBERED_DECISIONS: usize = 1_024;

// Status.

/// The pace of moves is measured over this long.
pub const PACE_MS: Millis = 10_000;
/// Even a quiet log would have grown twice in this time.
pub const STUCK_LOG_MS: Millis = 3 * QUIET_BLOCK_MS;
/// After a gap this long in its own running, what the approver had heard is too old to judge by.
pub const DEAF_MS: Millis = 1_500;
/// A range that can act has given up a silent destination this long after its node could have been declared dead.
pub const GIVEN_UP_MS: Millis = 10_000;
/// A router is slower than an approver to notice that a node is back, by up to a ping and a dial.
pub const UNREACHABLE_MS: Millis = 3_000;
/// A router's report counts for this long, so that a few may be lost.
pub const REPORT_MS: Millis = 2_500;
/// Embedded clients may share a key. Reports are kept from this many of them, if they have anything to say.
pub const MAX_REPORTS_PER_KEY: usize = 32;
/// A node is slow if its syncs take this long, or if it is held up for this share of the time,
pub const SLOW_SYNC_MS: Millis = 100;
pub const SLOW_PAUSED_PERCENT: u64 = 10;
/// and that is this many times the median node's figure. When all are slow, none is the one to look at.
pub const SLOW_FACTOR: u64 = 4;
/// The nodes of a site that loses its power or its network are all found silent within this time of one another.
pub const SITE_FAILS_WITHIN_MS: Millis = 30_000;
