//! Every way in which the rules say no.

use countersign_types::order::Cause;
use countersign_types::report::Kind;
use countersign_types::{Height, RangeId, Version};
use serde::{Deserialize, Serialize};

use crate::CharterError;
use crate::bounds::{MAX_BATCH_BYTES, MAX_BATCH_COMMANDS};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    // Blocks.
    #[error("the next block has height {expected}")]
    WrongHeight { expected: Height },
    #[error("the block is older than its parent")]
    TimeRunsBack,

    // Entries.
    #[error("the signer's role may not sign this")]
    WrongSigner,
    #[error("the signature is not valid for this cluster")]
    BadSignature,
    #[error("it is meant for another cluster")]
    OtherCluster,
    #[error("it says nothing that the log does not already show")]
    NothingNew,
    #[error("a batch may hold {MAX_BATCH_COMMANDS} commands and {MAX_BATCH_BYTES} bytes")]
    BatchTooLarge,
    #[error("the coordinator has used up its quota of refused commands")]
    OverQuota,
    #[error("a batch of this number is already in the log")]
    AlreadyLogged,
    #[error("the batch was settled earlier, or names a head that is many seconds old")]
    ReplayedBatch,
    #[error("the coordinator's next batch has number {expected}")]
    WrongBatchNumber { expected: u64 },
    #[error("it names a head that is not on this chain")]
    UnknownHead,
    #[error("the testimony's time is too far from the block's")]
    ExpiredTestimony,
    #[error("the testimony names more nodes than there are")]
    TestimonyTooLarge,
    #[error("a draw needs genuine shares from three approvers")]
    BadDraw,

    // Operators' decisions.
    #[error("R10: too few operators signed it")]
    Unendorsed,
    #[error("R10: the next charter has number {expected}, and this one is older")]
    ReplayedAmendment { expected: u32 },
    #[error("R10: the next charter has number {expected}, and this one is later")]
    AmendmentTooEarly { expected: u32 },
    #[error("R10: {0}")]
    BadCharter(CharterError),
    #[error("R1: {node} is alive and holds {copies} copies; drain it before retiring it")]
    StillHoldsCopies { node: String, copies: u32 },
    #[error("a range can be split only inside its span, and not inside a tag")]
    BadBoundary,
    #[error("a rebuild lists each range once, in ascending order")]
    UnorderedRebuild,
    #[error("range {0} could still reach a majority; retire its lost nodes before rebuilding it")]
    RangeNotLost(RangeId),
    #[error("the survivor named for range {0} holds no copy of it, or is dead or retired")]
    NoSurvivor(RangeId),
    #[error("too few live nodes are left to rebuild range {0}")]
    NoRoomToRebuild(RangeId),

    // Commands that no coordinator may give.
    #[error("R1: no command deletes a range")]
    DeletesRange,
    #[error("R4: ranges are created only by splits and rebuilds")]
    CreatesRange,
    #[error("R10: operators submit amendments themselves")]
    RelayedAmendment,
    #[error("the signer is not the active coordinator")]
    NotActive,

    // Moves.
    #[error("R1: the range would have fewer than three voters")]
    TooFewVoters,
    #[error("R2: a move changes exactly one copy")]
    NotOneCopy,
    #[error("R2: the range already has a change under way")]
    ChangeUnderWay,
    #[error("R3: it would remove a healthy copy, or add one, while another is down")]
    OtherCopyDown,
    #[error("R3: the range has no live majority")]
    NoMajority,
    #[error("R4: range {0} does not exist")]
    UnknownRange(RangeId),
    #[error("R4: replay: the range has moved on to version {current}")]
    OldVersion { current: Version },
    #[error("R4: the range is only at version {current}")]
    FutureVersion { current: Version },
    #[error("R4: the node to remove is not a voter")]
    NotAVoter,
    #[error("R4: the destination already holds a copy")]
    AlreadyAVoter,
    #[error("R5: two copies would share a rack")]
    SharedRack,
    #[error("R6: the destination is outside the range's window")]
    OutsideWindow,
    #[error("R6: the destination would hold too much more than its fair share")]
    OverCap,
    #[error("R6: two nodes would have too many ranges in common")]
    OverPairCap,
    #[error("R7: the stated cause, {0:?}, does not hold")]
    FalseCause(Cause),
    #[error("R8: the budget for balance moves is used up")]
    OverBudget,
    #[error("R8: the range moved too recently")]
    Resting,
    #[error("R8: balance waits while repair is due")]
    RepairFirst,
    #[error("R8: the range has a misplaced copy, which must move first")]
    StrayFirst,
    #[error("R8: balance is stopped by the drift warning")]
    Drifting,
    #[error("the move favours a full node, and was planned on an outdated map")]
    Leaning,
    #[error("R10: the charter does not call for this number of copies")]
    WrongCopyCount,

    // Deaths.
    #[error("R9: it names no serving node")]
    UnknownNode,
    #[error("R9: the node is dead already, or has been revived since")]
    WrongLife,
    #[error("R9: three approvers have not found the node silent")]
    NoEvidence,
    #[error("R9: operators have put the node in maintenance")]
    InMaintenance,
    #[error("R9: so many deaths need operators' signatures")]
    TooManyDeaths,

    // Since version 2.
    #[error("R6: the range skips a stalled node, and this is not the nearest destination that has room")]
    NeedlessSkip,
    #[error("R8: the range is about to merge")]
    Merging,
    #[error("range {0} is in the middle of a merge, and must be rebuilt together with its partner")]
    HalfAMerge(RangeId),
    #[error("ranges merge only under version 2 of the rules; see `draft upgrade`")]
    NoMergesYet,

    // Since version 3.
    #[error("replay: the log holds these statements already, or later ones from their signer")]
    RepeatedStatements,
    #[error("replay: the statements name no head, or one that is many seconds old")]
    LapsedStatements,
    #[error("this needs version 3 of the rules; see `draft upgrade`")]
    BeforeThirdRules,

    // Since version 4.
    #[error("operators have not signed this rebuild for the charter that is in force")]
    RebuildOfOtherCharter,

    // Since version 5.
    #[error("R5: one site would hold too many of the range's copies")]
    SharedSite,
    #[error("R9: the node's site is down, so its death needs operators' signatures")]
    SiteDown,

    // Since version 7.
    #[error("R8: the cells have changed, and the dial has yet to reach this range")]
    AheadOfDial,
}

pub(crate) fn require(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(refusal) }
}

impl Refusal {
    /// Whether an honest sender's entry can meet this refusal merely by coming late, early or twice.
    pub fn is_benign(&self) -> bool {
        use Refusal::*;
        matches!(
            self,
            NothingNew | AlreadyLogged | WrongBatchNumber { .. } | UnknownHead | ExpiredTestimony | OverQuota
        )
    }

    /// The kind of report for an entry that is refused, or for a command that proves guilt.
    pub fn kind(&self) -> Kind {
        use Refusal::*;
        match self {
            RepeatedStatements | LapsedStatements => Kind::LateStatement,
            ReplayedBatch
            | ReplayedAmendment { .. }
            | OldVersion { .. }
            | WrongLife
            | OtherCluster
            | RebuildOfOtherCharter => Kind::Replay,
            Unendorsed => Kind::Unendorsed,
            WrongSigner => Kind::WrongRole,
            BadSignature | BatchTooLarge | TestimonyTooLarge | BadDraw => Kind::Malformed,
            OverQuota => Kind::Flood,
            NoEvidence => Kind::FalseDeath,
            _ => Kind::IllegalCommand,
        }
    }
}
