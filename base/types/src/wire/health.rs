//! Liveness: between pairs of processes, and from nodes and routers to approvers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::history::{Parcel, ParcelId};
use super::roll::Running;
use super::routers::RouterReport;
use super::waits::Waits;
use crate::block::Head;
use crate::disk::Lsn;
use crate::dispute::Dispute;
use crate::encryption::Encryption;
use crate::holding::Holding;
use crate::snapshot::Listed;
use crate::starts::{NewStart, StartId, Witnessed};
use crate::{Bytes, Millis, ProcessId, RangeId, Signable, Signed, Span};

/// How often a node sends each approver a [`Heartbeat`].
pub const HEARTBEAT_MS: Millis = 500;
/// Most nodes probe another only once approvers have missed it, and their findings are this much late at most. So they
/// count its silence from up to this long before their first probe.
pub const PROBED_WITHIN_MS: Millis = 5 * HEARTBEAT_MS;
/// How long an approver keeps a claim that is not repeated, and the most that a slow node may ask for.
pub const GRANT_MS: Millis = 5 * HEARTBEAT_MS / 2;
pub const MOST_GRANT_MS: Millis = 2 * GRANT_MS;
/// The most deposits in one message. Each parcel counts as one more.
pub const MESSAGE_DEPOSITS: usize = 512;
/// How often a router repeats [`HealthMessage::Unreached`].
pub const COMPLAINT_MS: Millis = 500;
/// A [`Lease`] covers the reads that begin within this time of the router's asking for it.
pub const LEASE_MS: Millis = 150;
/// A router waives its leases for at most so many nodes at once, which is a large rack.
pub const MAX_WAIVED: usize = 64;
/// It also covers those that began up to this long before, which is longer than a router usually waits for an answer.
pub const LEASE_MEMORY_MS: Millis = 8_000;
/// The most nodes that an [`Isolation`] names.
pub const MAX_CUT_OFF: usize = 64;
/// The most copies in each list of [`NodeStats`].
pub const MAX_COPIES_LISTED: usize = 16_384;

/// How far a node's disk once was. Approvers keep the greatest, so that the node can detect a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskMark {
    /// Advances each time that the disk is found old.
    pub epoch: u32,
    pub synced: Lsn,
}

impl Signable for DiskMark {
    const PURPOSE: &'static str = "disk-mark";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HealthMessage {
    /// To a node, from a node or a router.
    Ping {
        nonce: u64,
        /// By the sender's steady clock. The answer echoes it, so that one which is seconds old is no sign of life.
        sent_ms: Option<Millis>,
        head: Head,
    },
    /// `healthy` is false while the node's disk makes no progress or the node is shutting down.
    Pong {
        nonce: u64,
        sent_ms: Option<Millis>,
        head: Head,
        healthy: bool,
        disk_full: bool,
        isolation: Isolation,
        /// How long a request has lately waited at the node, on average.
        cost_ms: Millis,
        /// Its memory for entries that are not yet applied.
        pending_bytes: u64,
        /// For a node that has asked.
        word: Word,
    },
    Heartbeat(Box<Heartbeat>),
    /// An approver's answer to a heartbeat. It asks the node to probe `suspects`, dead nodes included.
    HeartbeatAck {
        nonce: u64,
        head: Head,
        your_mark: Option<Signed<DiskMark>>,
        suspects: Vec<ProcessId>,
    },
    /// `router` has long had no answer from `node`. It tells another node, which passes that on to `node`.
    Unreached {
        router: ProcessId,
        node: ProcessId,
    },
    /// From a router to every approver, as often as heartbeats.
    RouterReport(Box<RouterReport>),
    /// An approver's answer to that: its estimate of the keys in the cluster.
    KeyCount(u64),
    /// To a node, from a peer or an approver. The nonce of a node's pings and heartbeats is the id of its start.
    Witnessed(Witnessed),
    NewStart(NewStart),
    /// From an operator's program to a node: which of its copies begin below this key.
    AskHoldings {
        below: Option<Bytes>,
    },
    /// A page of those, last first. The last page is empty.
    Holdings {
        below: Option<Bytes>,
        holdings: Vec<Holding>,
    },
    /// To the survivor that a rebuild names for this new range.
    AskOrigin(RangeId),
    /// The copies that it made the range from.
    Origin(RangeId, Vec<Holding>),
    /// To a voter, from a node that has a version of the row but no copy: is the dispute over? The span holds the row.
    AskDispute(Box<(Dispute, Span)>),
    /// It is. Any other answer is silence.
    DisputeEnded(Box<Dispute>),
    /// Between approvers: which starts of these nodes are on record?
    AskStarts(Vec<ProcessId>),
    Starts(Vec<(ProcessId, Witnessed)>),
    /// Between nodes: the sender's [`Word`] has changed, so ping it. Only an answer shows that a link works both ways.
    NewWord,
    /// From a router to a node. `asked_ms` is by the router's steady clock, which starts anew with its `session`.
    AskLease {
        session: u64,
        asked_ms: Millis,
        /// The router will take this lease and all earlier ones as if they listed these nodes, whose links have closed.
        waived: Vec<ProcessId>,
    },
    Lease {
        session: u64,
        lease: Lease,
    },
    /// From an operator's program to a node: has a transaction across tags ever changed a key in any of its copies?
    AskTransacted,
    Transacted(bool),
    /// From each process to every approver, as often as heartbeats. An embedded client sends none.
    Running(Running),
    /// From a node to approvers, when they change and as often as heartbeats.
    Claims(Claims),
    /// An approver's answer. It also says that unasked when it changes.
    Rivals(Box<Rivals>),
    /// From a node that has claims, to an approver that it does not hear.
    AskRivals,
    /// From a node to approvers, with how far its log has reached. A disk that loses what it has deposited then shows as old.
    Deposit(Vec<Signed<Parcel>>, Option<Box<Signed<DiskMark>>>),
    /// The approver's disk has these, and it holds nothing that their peers have left for the node.
    Deposited(Vec<ParcelId>),
    /// Some of what an approver holds for the node, each under a number of its own.
    Parcels(Vec<(u64, Signed<Parcel>)>),
    /// The node's disk has what it needs of those.
    Collected(Vec<u64>),
    /// From a node that has lost its disk.
    AskUncollected,
    /// The peers for which the approver holds parcels of that node's.
    Uncollected(BTreeSet<ProcessId>),
    /// From a router to an approver that has been quiet, for a [`HealthMessage::KeyCount`].
    AskKeyCount,
    /// From a router to nodes, as often as heartbeats: the approvers that do not answer it, if there are any.
    Unanswering(Vec<ProcessId>),
    /// From an approver whose disk is slow: what [`HealthMessage::Deposited`] says, but a crash may still take them.
    Held(Vec<ParcelId>),
    /// From a router that serves clients to every approver, with its report.
    Waits(Box<Waits>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rivals {
    /// The approver's own start.
    pub life: StartId,
    /// The start and the serial of the [`Claims`] that it had read last, and the time through which it keeps them. That is by
    /// the node's clock, if the two clocks' rates are within a quarter of each other.
    pub read: Option<(StartId, u64, Millis)>,
    /// The peers that claim the node.
    pub rivals: BTreeMap<ProcessId, Need>,
    /// Until then it takes no deposit for the node from these peers. Nor does it hold any.
    pub granted: BTreeSet<ProcessId>,
}

/// The peers that a node goes on without, or is about to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    pub start: StartId,
    /// Counts that start's changes.
    pub serial: u64,
    /// By the node's steady clock.
    pub sent_ms: Millis,
    /// How long approvers are to keep them. A grant must outlast its way to the node, or no lease could rest on it.
    pub lasts_ms: Millis,
    pub peers: BTreeMap<ProcessId, Need>,
}

/// Of the ranges that it shares with the peer, those in which the claimant would have a quorum without all its rivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    All,
    Some,
    None,
}

/// What a node tells a peer, so that each can judge whether to go on without the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub fitness: Fitness,
    /// The sender is about to go on without the receiver, or does so already.
    pub is_leaving_you: bool,
    /// It does.
    pub has_left_you_out: bool,
}

/// Whether a node's peers should wait for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    #[default]
    Fit,
    /// Its event loop or its network is far slower than its peers'.
    Slow,
    /// It is stopping, or the two have yet to record each other's starts and so drop each other's notes.
    Unfit,
}

/// A node's promise to a router that for [`LEASE_MS`] it will back no answer without telling the peers that it does not list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// From the request.
    pub asked_ms: Millis,
    /// Each peer with for how long it has been so.
    pub listed: Vec<(ProcessId, Listing, Millis)>,
}

/// Why a [`Lease`] names a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    /// The node is about to go on without it, or has yet to tell it what passed while it was out.
    Unsettled,
    Out,
    /// It is out, and has missed entries that the node has backed.
    Behind,
    /// It has been told, within the last [`LEASE_MEMORY_MS`]. What it answered before that may have been old.
    Told,
}

/// Whom a running node is cut off from, by its own account. Ranges prefer the leader that is least so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Isolation {
    /// How many routers cannot reach it.
    pub routers: u16,
    /// Whether any could not, or it was much slower than its peers, now or lately.
    pub on_probation: bool,
    /// Whether that is likely to happen again soon, or approvers take none of its deposits. No range goes back to it then.
    pub is_unsettled: bool,
    /// Nodes that approvers hear and it does not.
    pub nodes: Vec<ProcessId>,
    /// Ranges that move, and in which it applies committed entries more than `dead_after` late.
    pub lagging: Vec<RangeId>,
    /// It cannot read part of its store, and ends whenever it tries. So its ranges replace it.
    pub has_bad_sector: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    pub nonce: u64,
    pub head: Head,
    pub healthy: bool,
    pub mark: Option<Signed<DiskMark>>,
    /// For each suspect, how long this node has gone without hearing it healthy; 0 if it hears it now.
    pub silences: Vec<(ProcessId, Millis)>,
    /// Those of [`Isolation::nodes`] that have been so for seconds, and are not just starting or stopping.
    pub cut_off: Vec<ProcessId>,
    pub stats: NodeStats,
}

/// A node's own account of itself. It is shown to operators, and no rule relies on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStats {
    pub copies: u32,
    /// Ranges that it leads and can serve.
    pub leaders: u32,
    /// Voting copies that are recovering or being rebuilt.
    pub unready: Vec<RangeId>,
    /// Voters that may lack committed entries: its own, and its followers.
    pub behind: Vec<(RangeId, ProcessId)>,
    /// How many at the end of that list have trailed only for a moment and with no fault, as is usual under load.
    pub just_behind: u32,
    /// Its steady clock as it read the counters below, which run from the start of the process.
    pub counted_at_ms: Millis,
    pub reads: u64,
    pub writes: u64,
    pub refused: u64,
    pub elections: u64,
    pub copied_bytes: u64,
    /// The time from logging a write to committing it, summed over `writes`.
    pub commit_ms: u64,
    /// The commands that have had to wait for a lock, and those that wait now.
    pub lock_waits: u64,
    pub lock_waiters: u32,
    /// How long it has had the oldest lock or outcome in the ranges that it leads. Most go before they are noticed.
    pub oldest_lock_ms: Millis,
    /// The range that has that one, and the range that decides its transaction.
    pub oldest_lock_ranges: Option<[RangeId; 2]>,
    /// Its busiest ranges, with operations a second.
    pub hot: Vec<(RangeId, u32)>,
    pub disk_full: bool,
    /// What its store holds, and what its file system has left.
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub encryption: Encryption,
    /// An estimate of the keys in all its copies.
    pub keys: u64,
    /// An estimate of what the open moves of the ranges that it leads have yet to copy.
    pub bytes_to_copy: u64,
    /// The mean wait for a sync of its log in the last 10 s, or the present wait if that is longer.
    pub sync_ms: Millis,
    /// The share of the last 10 s in which its event loop was held up.
    pub paused_percent: u8,
    /// Ranges that it leads in which a restore has closed some keys.
    pub restoring: u32,
    /// In a standby, the Unix time before which those that it leads have all of the other cluster's writes.
    pub followed_ms: Option<Millis>,
    /// Whether any of its copies is a standby's, led or not. `None` while they cannot show that, as on an emptied disk.
    /// Approvers then keep its last word.
    #[serde(default)]
    pub follows: Option<bool>,
    /// How long ago the last beat in the change feed's archive ended. `None` while the feed is off.
    pub feed_lag_ms: Option<Millis>,
    /// The snapshots that are open in the ranges that it leads.
    pub snapshots: Vec<Listed>,
    /// It cannot keep its page, so a crash of its process counts as a loss of power.
    pub lacks_page: bool,
    /// Its `--memory` is too small for what it holds.
    pub lacks_memory: bool,
    /// Its start, and how many of its copies wait for a silent voter unless operators vouch for that start.
    pub unproved: Option<(StartId, u32)>,
    /// Its copies that need an image, and wait for a silent voter to be one of its two sources.
    pub short_of_sources: u32,
    /// Its copies that cannot let a voter back until more witnesses have recorded that.
    pub short_of_witnesses: u32,
    /// A [ticket](crate::vouch), and how many of its copies have only one source unless operators sign for that.
    pub single_source: Option<(u64, u32)>,
    /// The same, for copies that wait for entries which another voter has claimed and none gives.
    pub owing: Option<(u64, u32)>,
    /// The disputed rows of which it has a version.
    pub disputed_versions: u32,
    /// Whether one of its logs has a settlement that is yet to be applied.
    pub is_settling: bool,
    /// Whether it keeps writes that a range went on without, and that a client may have been told of.
    pub keeps_dropped_writes: bool,
}
