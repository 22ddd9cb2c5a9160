//! All that Raft learns from its owner, and all that it asks for.

use countersign_types::order::{Seat, Voters};
use countersign_types::wire::history::{Affidavit, Bond, Deposit};
use countersign_types::wire::raft::{Index, Link, Memory, Position, RaftMessage, Slice, SliceView, Term};
use countersign_types::{CopyId, Millis, ProcessId, RangeId, Signed, Version};

use crate::limits::Timer;

/// What the node knows, and all its copies share.
pub trait Environment {
    /// A steady clock.
    fn now(&self) -> Millis;

    fn random(&self) -> u64;

    /// Whether `node` answers and is healthy. The copy's own node is asked about too.
    fn hears(&self, node: ProcessId) -> bool;

    /// Whether `node` is heard, or has a habit of pausing and is likely to be heard again in a moment.
    fn expects(&self, node: ProcessId) -> bool {
        self.hears(node)
    }

    /// Whether the copy may back answers without a promise from `node`. That takes more than not hearing it: the copy's
    /// own node must have found it silent or been told that it sits out, and have let routers know.
    fn is_out(&self, _node: ProcessId) -> bool {
        false
    }

    /// Whether `node` is out and may return, so that approvers must hold for it whatever is backed without it.
    fn deposits_for(&self, _node: ProcessId) -> bool {
        false
    }

    /// What binds the range's copy toward `node` from outside its memory: a deposit, or a word of an earlier start.
    fn kept(&self, _range: RangeId, _node: ProcessId, _bond: Bond) -> Option<Deposit> {
        None
    }

    /// False only if those two give nothing for any node.
    fn is_apart(&self) -> bool {
        false
    }

    /// Signs that the copy's log ends at `last` in this term, if the cluster has affidavits.
    fn swear(&self, _copy: (RangeId, CopyId), _term: Term, _last: Position) -> Option<Signed<Affidavit>> {
        None
    }

    /// Whether it is authentic, and no later start of its signer has been listened to, before this node's own start or since.
    fn is_standing(&self, _affidavit: &Signed<Affidavit>) -> bool {
        false
    }

    /// Whether the range's copy has yet to recover from a disk that was old or emptied. A restart does not end that.
    fn has_lost_disk(&self, _range: RangeId) -> bool {
        false
    }

    /// Whether an earlier start had found that already, and may have taken entries since.
    fn resumes_recovery(&self) -> bool {
        false
    }

    /// Whether operators have let a copy on `node` go on without what its range may have lost. They may have long ago.
    fn is_vouched(&self, _node: ProcessId) -> bool {
        false
    }

    /// Whether a leader sends [`RaftMessage::Early`]. That saves a write one sync's time, for a message more to each follower.
    fn sends_early(&self) -> bool {
        false
    }

    /// Whether `node`, or else a quorum of approvers, has recorded this start, and so can vouch for no older disk.
    fn knows_of_start(&self, _node: ProcessId) -> bool {
        true
    }

    /// Whether the disk holds all that this range's copy has promised the `silent` voters. The `witnesses` have been
    /// voters for as long as the disk knows. See `recovery`.
    fn trust(&self, range: RangeId, silent: &[Seat], witnesses: &[Seat]) -> Trust;

    /// What is known of the disk under a copy that has yet to recover, and has these voters.
    fn memory(&self, _range: RangeId, _voters: &[Seat]) -> Memory {
        Memory::Kept
    }

    /// Whether operators have given up the writes that the range may have lost with a quorum of its disks.
    fn is_written_off(&self, _range: RangeId) -> bool {
        false
    }

    /// The range's voters by some record outside its log, which an old disk has not forgotten.
    fn recorded_voters(&self, range: RangeId) -> Option<(Version, Voters)>;

    /// Whether that record has this seat in the range, or an order to add it.
    fn is_seated(&self, range: RangeId, seat: Seat) -> bool {
        self.recorded_voters(range).is_some_and(|(_, voters)| voters.contains(&seat))
    }

    /// The owner lengthens timers while the network or the disk is slow, when repeats only add to the load.
    fn timeout(&self, timer: Timer) -> Millis {
        timer.usual_ms()
    }

    /// The round trip to a node whose answers are slow but still come, or else 0. It may be this copy's own.
    fn slowness_ms(&self, _node: ProcessId) -> Millis {
        0
    }

    /// How long a record may wait for the disk of a node whose syncs are slow, or else 0. It may be this copy's own.
    fn lag_ms(&self, _node: ProcessId) -> Millis {
        0
    }

    /// Whether `node` is out, and cannot keep up with what it is sent.
    fn is_overrun(&self, _node: ProcessId) -> bool {
        false
    }

    fn deadline(&self, timer: Timer) -> Millis {
        self.now() + self.timeout(timer)
    }

    /// A time between `wait_ms` and twice that from now.
    fn after_about(&self, wait_ms: Millis) -> Millis {
        self.now() + wait_ms + self.random() % (wait_ms + 1)
    }
}

/// What is known of the promises that a copy's disk may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Proved,
    /// Operators have decided to take it that there are none.
    Decided,
    Unproved,
    /// Operators cannot decide that either, at least for now.
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Send {
        to: Seat,
        term: Term,
        message: RaftMessage,
        after_sync: bool,
    },
    /// Call [`crate::Raft::synced`] with these, once the log so far is on disk.
    Sync(Term, Link),
    /// Have approvers hold this for that node, and then call [`crate::Raft::deposited`].
    Deposit(ProcessId, Box<Deposit>),
    /// This node is slow to answer, so find out whether it is there.
    Probe(ProcessId),
    /// This voter's node may answer pings, but its copy has long answered no question. The range waits until it is out.
    Unanswered(ProcessId),
    /// This node's copy has shown another history. It lies, or some leader has.
    AtOdds(ProcessId),
    /// The copy has dropped entries, so [`crate::Raft::unsaved`] may have more to keep.
    Shortened,
    /// The copy has dropped entries that it had passed, because two other voters have gone on without them.
    DroppedPassed,
    /// The copy has dropped these entries, which it may have passed, for another history. Their terms need not show that.
    Parted(Box<Slice>),
    /// Another voter has given up on this node.
    Suspect(ProcessId),
    /// This node sent what no honest copy could.
    Shun(ProcessId),
    /// The entry at this index of the copy's own log is not what its leader made.
    Altered(Index),
    /// Copy the data from this seat, and then call `finish_image` or `abandon_image`. A copy with whole data
    /// may instead be given the entries that it lacks, through `take_committed` and `end_catch_up`.
    FetchImage(Seat),
    /// The write-ahead log cannot explain the copy's state. Save all of it, and then call `handle_saved`.
    Save,
    /// The copy goes on without the status of some voter, or without a quorum's disks, on operators' word.
    RecoveredAlone,
    /// The leader's next change of membership may have become possible.
    Progress,
}

/// Where outputs go. An owner may encode entries straight from the log, and so save a copy of them for each follower.
pub trait Outputs {
    fn list(&mut self) -> &mut Vec<Output>;

    #[inline]
    fn push(&mut self, output: Output) {
        self.list().push(output);
    }

    fn early(&mut self, to: Seat, term: Term, slice: SliceView) {
        self.push(Output::Send {
            to,
            term,
            message: RaftMessage::Early(slice.to_slice()),
            after_sync: false,
        });
    }

    fn append(&mut self, to: Seat, term: Term, slice: SliceView) {
        self.push(Output::Send {
            to,
            term,
            message: RaftMessage::Append(slice.to_slice()),
            after_sync: false,
        });
    }
}

impl Outputs for Vec<Output> {
    #[inline]
    fn list(&mut self) -> &mut Vec<Output> {
        self
    }
}

/// When a copy next needs a tick. An idle one needs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NextTick {
    Never,
    /// A few times in each [`Timer::Notice`].
    ForNotice,
    /// In a few hundred milliseconds. Every range that takes writes asks for this.
    Later,
    Soon,
}
