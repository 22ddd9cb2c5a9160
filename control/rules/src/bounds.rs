//! The fixed numbers in the rules. Every process must agree on them, so none is a setting.

use countersign_types::{Millis, Version};

const DAY_MS: Millis = 24 * 3_600_000;

/// R1.
pub const MIN_VOTERS: usize = 3;
/// Five copies, and one more during a move or a resize.
pub const MAX_VOTERS: usize = 6;
/// The membership entries that one order may take: three, and one more each time that another voter dies.
pub const MAX_STEPS: Version = 8;
pub const APPROVERS: usize = 4;
/// Retired members count. The map keeps a counter for each pair of members, 32 MiB at this size.
pub const MAX_MEMBERS: usize = 4_096;
/// Once a charter lists this many former keys, a member need keep only its share of them. So there are never many more than
/// twice as many, which is half of a block.
pub const FORMER_KEYS: usize = 2 * MAX_MEMBERS;
/// A member's site is found by looking through all of them.
pub const MAX_SITES: usize = 16;
pub const MAX_WEIGHT: u32 = 1_000_000;
/// That of all nodes together, in the hundredths that cells count in.
pub const MAX_CELL_WEIGHT: u64 = 100 * MAX_WEIGHT as u64 * MAX_MEMBERS as u64;

/// A rack's 18,000 repairs fit in five batches, and no batch holds up an event loop for long.
pub const MAX_BATCH_COMMANDS: usize = 4_096;
/// Room for that many moves, at under 32 bytes each.
pub const MAX_BATCH_BYTES: usize = 32 * MAX_BATCH_COMMANDS;
/// How many refusals a verdict spells out, for the stale and the guilty each. The rest are only counted.
pub const MAX_REFUSALS_LISTED: usize = 64;
/// The log space that one coordinator may fill with commands that come to nothing.
pub const WASTE_BYTES_PER_MS: u64 = 16;
/// How far a coordinator may run ahead of that rate: four full batches.
pub const WASTE_BURST_MS: Millis = 4 * MAX_BATCH_BYTES as u64 / WASTE_BYTES_PER_MS;

/// A batch may name a head for this long after the next block.
pub const HEAD_LIFETIME_MS: Millis = 10_000;
pub const MAX_RECENT_HEADS: usize = 512;

/// Testimony counts while block time is within this of its own.
pub const TESTIMONY_LIFETIME_MS: Millis = 10_000;
/// Testimony that still holds is repeated this often, so that it does not lapse.
pub const TESTIMONY_REFRESH_MS: Millis = 3_000;
/// A statement waits this long for the rest of its majority.
pub const VOTE_LIFETIME_MS: Millis = 60_000;
/// After an epoch block, copies take the other branch's steps on replaced keys for this long. Before version 4 of the
/// rules, the map also adopts memberships only for this long.
pub const ADOPTION_MS: Millis = 3_600_000;
/// An epoch leaves this many range ids to the other branch, for each number by which it raises the charter's.
pub const IDS_SKIPPED_PER_NUMBER: u32 = 4_096;
/// Each id takes about 100 bytes in every process, whether or not a range has it.
pub const MAX_IDS_SKIPPED: u32 = 1 << 18;

/// R6: a node's cap, in percent of its fair share.
pub const CAP_PERCENT: u64 = 110;
/// R6: the cap on the ranges that two nodes have in common, in percent of what chance gives them.
pub const PAIR_CAP_PERCENT: u64 = 125;
/// R6: the same for their target. As a cap it would hold up half the repairs whose first destination stalls.
pub const PAIR_TARGET_PERCENT: u64 = 105;
/// Of a node's cap, past which its ranges take in no others. A coordinator that does not balance leaves many honest
/// nodes just over the cap itself, and merges would then favour its own.
pub const ABSORBING_PERCENT: u32 = 125;
/// R6: the room that each cap leaves where shares are tiny.
pub const SLACK_COPIES: u32 = 2;
/// R8: a range's rest, and the time for which it skips a stalled node, as multiples of the charter's
/// `dead_after_ms`. Ten minutes by default.
pub const REST_FACTOR: u64 = 10;
/// R6: how many stalled destinations a range skips at once. Each lets one more node near its window.
pub const MAX_SKIPS: usize = 2;
/// R6: how many nodes a repair passes over for being skipped or at a cap, before it takes the cluster to be full.
pub const MAX_PASSED_OVER: usize = 16;
/// R6: for this long after a hold, a repair that passes over its node may have been planned during it. A wrong date can
/// move block time on by hours at once. Version 5 allows such a repair, and later ones only do not blame it.
pub const ENDED_HOLD_MS: Millis = DAY_MS;
/// R9: the share of nodes that may be dead without operators' leave, unless two racks hold more.
pub const DEAD_PERCENT: usize = 15;
/// How many deaths a cell repairs by itself, unless two of its racks hold more. Further ones send ranges to other cells.
pub const DEATHS_WITHIN_CELL: usize = 4;
/// The most ranges that a step of the dial passes. Every process works out their windows, which takes a few milliseconds.
pub const RANGES_PER_STEP: usize = 8_192;
pub const LEAST_STEP_MS: Millis = 1_000;
/// The dial goes on once no more than one in this many of a step's ranges have yet to arrive.
pub const STEP_LEFT_OVER: u32 = 8;

/// The cluster's budget of splits that ranges ask for. A minute's worth may come at once.
pub const SPLITS_PER_MINUTE: u32 = 1_200;
/// How many new seeds a key can draw in quick succession. Each is one more throw for an attacker.
pub const DRAW_BURST: u64 = 8;
/// The time in which a lineage earns one more draw.
pub const DRAW_INTERVAL_MS: Millis = 7 * DAY_MS;

/// A node is full above this percentage of its fair share. Honest placement stays well under it.
pub const FULL_PERCENT: u64 = 103;
/// This many leaning moves raise the drift warning. An honest coordinator makes none.
pub const DRIFT_MOVES: usize = 16;
/// How long the warning stops balance moves, unless an amendment ends it sooner.
pub const DRIFT_PAUSE_MS: Millis = 7 * DAY_MS;

const _: () = assert!(2 * TESTIMONY_REFRESH_MS < TESTIMONY_LIFETIME_MS);
const _: () = assert!(FULL_PERCENT < CAP_PERCENT);
