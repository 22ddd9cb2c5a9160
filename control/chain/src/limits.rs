//! The bounds and timeouts of the log and its clients, each with its reason.

use std::ops::RangeInclusive;

use countersign_rules::bounds::MAX_BATCH_BYTES;
use countersign_types::rate::{Backoff, Rate};
use countersign_types::{Height, Millis};

// Blocks.

/// Room for the largest charter or batch. Proposers aim far lower.
pub const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Most entries cost a signature check of about 50 µs, so this many keep a replay near 5 ms.
pub const MAX_BLOCK_ENTRIES: usize = 96;
/// A batch with its signer and signature.
pub const MAX_SIGNED_BATCH_BYTES: usize = MAX_BATCH_BYTES + 128;
/// What one entry may take once decoded: several times the largest charter, batch or list of statements.
pub const MAX_ENTRY_MEMORY: usize = 8 << 20;
/// What a block is taken to weigh beyond its entries, in memory and in a reply.
pub const HEADER_BYTES: usize = 1 << 10;
/// The latest blocks are kept in memory: ten seconds of the heaviest flood of moves.
pub const RECENT_BYTES: usize = 4 << 20;
/// Past this many changed ranges, "all of them" is cheaper to pass on.
pub const MAX_TOUCHED: usize = 1 << 16;

// Freshness.

pub const POLL_MS: Millis = 1_000;
/// The interval between polls while the head is not known to be fresh.
pub const EAGER_POLL_MS: Millis = 400;
/// How long an approver's answer counts, from the time of the poll.
pub const FRESH_MS: Millis = 5_000;
/// A head that is stale for this much longer is reported: 7 s in all, of the 10 s promised.
pub const STALE_GRACE_MS: Millis = 2_000;

// Catching up.

/// How long a pushed block may take to arrive before it is fetched instead.
pub const PUSH_GRACE_MS: Millis = 250;
/// An approver that lacks a block is probably holding up the next one.
pub const APPROVER_GRACE_MS: Millis = 20;
pub const BLOCKS_TIMEOUT_MS: Millis = 500;
pub const PART_TIMEOUT_MS: Millis = 3_000;
/// A second source is asked as well if the first has not given its blocks, or its whole checkpoint, by then.
pub const BLOCKS_HEDGE_MS: Millis = 100;
pub const CHECKPOINT_HEDGE_MS: Millis = 1_000;
/// A source that is always slow then takes a ninth of the time at most.
pub const SOURCE_REST_FACTOR: u64 = 8;
pub const MAX_SOURCE_REST_MS: Millis = 10_000;
/// What approvers have not confirmed by then is fetched again.
pub const CONFIRM_WITHIN_MS: Millis = 2_000;
/// A liar can give a checkpoint that is too old for nodes to confirm. If this many sources' have gone unconfirmed, it is
/// the nodes that are down, and a router only replays blocks for a while.
pub const MAX_UNCONFIRMED: usize = 3;
pub const UNCONFIRMED_REST_MS: Millis = 5_000;
/// A coordinator that only one approver has answered for this long takes that one's word for a lapsed epoch.
pub const FORSAKEN_MS: Millis = 60_000;
/// Peers other than approvers that wait to be fetched from.
pub const MAX_LEADS: usize = 4;
/// A newcomer replays this many blocks rather than take a checkpoint.
pub const SKIP_BLOCKS: Height = 16;
/// A range takes about 100 bytes if its first key has 50. So an approver may send the map of five million, and anyone else
/// that of two million. Genuine charters come on top: see [`Allowance`](crate::Allowance).
pub const MAX_CHECKPOINT_BYTES: u64 = 512 << 20;
pub const MAX_PEER_CHECKPOINT_BYTES: u64 = 192 << 20;
/// A map must be decoded before its digest can be checked. Its first bytes may then take this many times their size, and
/// the rest only the second, which is what charters need. Ranges with real keys need less.
pub const CHECKPOINT_SWELL: (usize, usize) = (16, 4);
pub const SWELLING_BYTES: usize = 32 << 20;
/// About 25,000 changed members. Once decoded they take up to four times this, which a message of charters allows.
pub const CHARTERS_PAGE_BYTES: usize = 2_000_000;
/// Messages with certificates to check, from one process other than an approver. Checking a forgery costs far
/// more than sending it, and this many take about a tenth of the time.
pub const PROOFS: Rate = Rate { per_s: 800, burst: 32 };
/// One process is sent a certified header, a fork or an epoch this often.
pub const CORRECTIONS: Rate = Rate { per_s: 1, burst: 1 };
/// The nodes that are asked about a lapsed epoch at a time. A process may not be linked to any of them yet.
pub const WITNESSES_ASKED: usize = 8;
/// The branches of a fork that are compared. Stolen keys can certify any number.
pub const MAX_BRANCHES: usize = 16;

// Serving.

/// Outlasts one lost poll.
pub const SUBSCRIPTION_MS: Millis = 5 * POLL_MS / 2;
/// Clients may share a key, so the charter alone does not bound them.
pub const MAX_SUBSCRIBERS: usize = 8_192;
/// A reply of several blocks weighs no more, which bounds the receiver's pause as well as the message.
pub const REPLY_BYTES: usize = 64 << 10;
pub const PART_BYTES: usize = 4 << 20;
/// An encoded checkpoint is shared by all who ask within this time of the last request...
pub const CHECKPOINT_IDLE_MS: Millis = 2_000;
/// ...but newcomers are not given one that is older than this.
pub const CHECKPOINT_AGE_MS: Millis = 10_000;

// Saving and scrubbing.

/// A checkpoint's cost grows with the ranges, and so does the wait between two: 3 to 6 minutes at 180,000.
pub const SAVE_MS_PER_RANGE: Millis = 1;
pub const MIN_SAVE_MS: Millis = 500;
/// Empty blocks are cheap to replay, so only this many are worth a checkpoint.
pub const EMPTY_BLOCKS_PER_SAVE: u64 = 1_024;
/// Reports, alerts and disk marks are written at most this often.
pub const SAVE_MS: Millis = 1_000;
/// The weight of old blocks that an approver checks again: 128 empty ones a second, or 2% of a core.
pub const SCRUB_BYTES: Rate = Rate { per_s: 128 << 10, burst: 4 << 10 };
/// After a pass over the log it rests this many times as long as the pass took, and this long at least.
pub const SCRUB_REST_FACTOR: u64 = 10;
pub const MIN_SCRUB_REST_MS: Millis = 5_000;
/// Damaged blocks that are known at once. A later pass finds the rest again.
pub const MAX_DAMAGED: usize = 1 << 16;
/// Each takes two syncs on the event loop.
pub const REPAIRS_PER_MESSAGE: usize = 4;
pub const REFETCH_MS: Millis = 100;

// Checkpoints.

/// A volume has this many empty blocks, or fewer full ones: up to a day of a quiet log, and 2 s of replay.
pub const VOLUME_BLOCKS: RangeInclusive<u64> = 64..=16_384;
/// A young log's volumes are this part of it.
pub const VOLUMES_WHILE_YOUNG: u64 = 8;
/// A large map's volumes are longer, which keeps checkpoints to a third of the blocks' size.
pub const RANGES_PER_VOLUME_BLOCK: u64 = 3;
pub const CHECKPOINT_PART_BYTES: usize = 1 << 20;
/// An approver with an empty log replays this many blocks rather than take a checkpoint.
pub const APPROVER_SKIP_BLOCKS: Height = 64;
/// The weight of the earlier blocks that it then checks: a year's in an hour, on a third of a core.
pub const BACKFILL_BYTES: Rate = Rate { per_s: 2 << 20, burst: 64 << 10 };
/// If all the others have archived those blocks, it asks in vain for good.
pub const BACKFILL_RETRY: Backoff = Backoff { first_ms: BLOCKS_TIMEOUT_MS, most_ms: 10_000 };
/// Each of the others is asked twice before their checkpoint is given up.
pub const BACKFILL_ATTEMPTS: u32 = 7;
/// What one auditor's key may read beyond the usual size of a reply. The burst takes about 2 ms to read.
pub const AUDIT_BYTES: Rate = Rate { per_s: 100 << 20, burst: 1 << 20 };

// Reports.

/// A round ends only once three approvers have voted in it, and a block that three have signed is soon known. So no honest
/// approver gets further than this past the round that decides.
pub const ROUNDS_APART: u32 = 8;
/// Reports of one kind and culprit that are further apart than this are of different incidents.
pub const INCIDENT_MS: Millis = 10_000;
pub const MAX_DETAIL_BYTES: usize = 512;
/// Room for a membership entry with the longest keys. Only a coordinator's batch may be larger.
pub const MAX_EVIDENCE_BYTES: usize = 16 << 10;
/// Further culprits of a kind are counted together, under no name.
pub const MAX_CULPRITS_PER_KIND: usize = 16;
/// A group of reports is sent at most this often, however fast it grows.
pub const NOTICE_RESEND_MS: Millis = 500;
/// Keeps a message under a block's size, even if each notice holds a batch.
pub const NOTICES_PER_MESSAGE: usize = 4;
/// An approver that has answered no poll for this long is sent no reports until it does.
pub const REACHABLE_MS: Millis = 3 * POLL_MS;
/// One of them is honest. A lone approver that answers may be the one that has cut this process off.
pub const ENOUGH_APPROVERS: usize = 2;
/// One of them is honest.
pub const ENOUGH_NODES: usize = 2;
/// How long a claim has to come true. By then, only polls sent after it was made can make a head fresh.
pub const CLAIM_MS: Millis = FRESH_MS + POLL_MS;
pub const MAX_CLAIMS_PER_SENDER: usize = 16;
/// More draws than a log makes while a claim waits.
pub const REMEMBERED_DRAWS: usize = 1_024;
/// An answer that comes later than this is reported like one that was never asked for.
pub const ANSWER_WITHIN_MS: Millis = 10_000;

/// After its start an approver waits this long at most to be shown a longer log. Others dial it twice a second.
pub const LISTEN_MS: Millis = 3 * POLL_MS;

/// An act is recorded once no part of it has come for this long, or else this long after its first part.
pub const ACT_ENDED_MS: Millis = 1_000;
pub const LONG_ACT_MS: Millis = 60_000;
/// Further acts are only counted, by key, until there is room.
pub const MAX_WAITING_ACTS: usize = 1_024;
/// Acts that wait for room in the log are reported this often, with the names of so many users.
pub const REPORT_DELAY_MS: Millis = 10_000;
pub const DELAYED_USERS_NAMED: usize = 8;
/// A record is closed at this size, and costs the log a signature and a block besides.
pub const RECORD_BYTES: usize = 16 << 10;
/// Once the log's room is used up, records are this small, so that the next can follow in a minute or two.
pub const LEAST_RECORD_BYTES: usize = 2 << 10;
pub const RECORD_OVERHEAD_BYTES: usize = 700;
/// Half of what approvers let a process add to the log beyond real events.
pub const RECORDS: Rate = Rate { per_s: 32, burst: 256 << 10 };
/// What a process takes to be left of that once it has lost its account. The other half has room for this a few times.
pub const RECORD_BYTES_AFTER_LOSS: u64 = RECORDS.burst / 8;
