//! Where the command log meets a range: the orders that it certifies, the steps by which a range carries
//! them out, and what nodes tell the log in return.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::acts::Record;
use crate::block::{Head, Warrant};
use crate::{Bytes, CopyId, Hash, Height, ProcessId, RangeId, Signable, Signature, Span, Version};

/// One copy of a range, and the node that holds it. A node holds at most one copy of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub node: ProcessId,
    pub copy: CopyId,
}

/// Sorted by node.
pub type Voters = SmallVec<[Seat; 4]>;

/// A range's keys and members at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredShape", into = "StoredShape")]
pub struct Shape {
    pub range: RangeId,
    pub version: Version,
    pub span: Span,
    pub voters: Voters,
    pub learner: Option<Seat>,
    /// Never beside a learner.
    pub joint: Option<Joint>,
    /// Midway through a [`Task::Resize`], the voters beyond three. Two have half a vote each, and one alone has none. So
    /// every quorum holds two of the other three, and with two it is a majority of all five as well.
    pub minors: [Option<ProcessId>; 2],
    /// It answers nothing, since the range below may have taken over its keys.
    pub is_frozen: bool,
}

/// Raft's joint consensus, while both ends of a move are voters. A quorum is a majority of the voters before the
/// move and also of those after it, which comes to giving each end half a vote.
///
/// A plain majority would be three of four, and so would not outlast a rack that holds both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Joint {
    pub leaving: Seat,
    pub joining: Seat,
}

/// Shapes that were stored before there was a [`Joint`] end in an optional learner, which is encoded like the
/// first two of [`Midway`].
#[derive(Serialize, Deserialize)]
struct StoredShape(RangeId, Version, Span, Voters, Midway);

#[derive(Serialize, Deserialize)]
enum Midway {
    No,
    Learner(Seat),
    Joint(Joint),
    Frozen,
    Resizing(Option<Seat>, [Option<ProcessId>; 2]),
}

impl From<Shape> for StoredShape {
    fn from(Shape { range, version, span, voters, learner, joint, minors, is_frozen }: Shape) -> Self {
        if minors != [None; 2] {
            return Self(range, version, span, voters, Midway::Resizing(learner, minors));
        }
        let otherwise = if is_frozen { Midway::Frozen } else { Midway::No };
        let midway = learner.map(Midway::Learner).or(joint.map(Midway::Joint)).unwrap_or(otherwise);
        Self(range, version, span, voters, midway)
    }
}

impl From<StoredShape> for Shape {
    fn from(StoredShape(range, version, span, voters, midway): StoredShape) -> Self {
        let plain = Self { range, version, span, voters, ..Self::default() };
        match midway {
            Midway::No => plain,
            Midway::Learner(seat) => Self { learner: Some(seat), ..plain },
            Midway::Joint(joint) => Self { joint: Some(joint), ..plain },
            Midway::Frozen => Self { is_frozen: true, ..plain },
            Midway::Resizing(learner, minors) => Self { learner, minors, ..plain },
        }
    }
}

impl Shape {
    pub fn members(&self) -> impl Iterator<Item = Seat> {
        self.voters.iter().copied().chain(self.learner)
    }

    pub fn seat_of(&self, node: ProcessId) -> Option<Seat> {
        self.members().find(|seat| seat.node == node)
    }

    pub fn has_voter(&self, node: ProcessId) -> bool {
        self.voters.iter().any(|seat| seat.node == node)
    }

    /// Whether all voters count the same.
    #[inline]
    pub fn has_equal_votes(&self) -> bool {
        self.joint.is_none() && self.minors == [None; 2]
    }

    /// A voter's weight in a quorum.
    #[inline]
    pub fn half_votes(&self, voter: ProcessId) -> usize {
        match self.joint {
            Some(Joint { leaving, joining }) if [leaving.node, joining.node].contains(&voter) => 1,
            _ if self.minors.contains(&Some(voter)) => usize::from(!self.minors.contains(&None)),
            _ => 2,
        }
    }

    /// The [half votes](Self::half_votes) that make a quorum.
    #[inline]
    pub fn quorum(&self) -> usize {
        let minors = self.minors.iter().flatten().count();
        let whole = self.voters.len().saturating_sub(usize::from(self.joint.is_some()) + minors);
        2 * (whole / 2 + 1) + minors / 2
    }

    /// Whether the voters for which `counts` holds can elect, commit or confirm a read.
    #[inline]
    pub fn is_quorum(&self, counts: impl Fn(ProcessId) -> bool) -> bool {
        let mut lacking = self.quorum();
        self.voters.iter().filter(|seat| counts(seat.node)).any(|seat| {
            lacking = lacking.saturating_sub(self.half_votes(seat.node));
            lacking == 0
        })
    }

    /// The voters in the order in which they should lead, which spreads leadership with no coordination.
    pub fn succession(&self) -> impl Iterator<Item = ProcessId> {
        let count = self.voters.len();
        (0..count).map(move |rank| self.voters[(self.range.0 as usize + rank) % count].node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    Repair,
    Drain,
    Resize,
    Stray,
    Balance,
}

/// A change that the rules have approved for one exact version of one range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub range: RangeId,
    pub version: Version,
    pub task: Task,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Adds a copy, then removes one. Only a resize leaves out either half.
    Move {
        add: Option<Seat>,
        remove: Option<Seat>,
        cause: Cause,
        /// Dead nodes without whose death the move would be illegal.
        relies_on: SmallVec<[ProcessId; 4]>,
    },
    /// The keys from `at` up become the range `child`, with the same seats.
    Split { at: Bytes, child: RangeId },
    /// The upper range's part in a merge: to stand still until the `lower` one has decided.
    Freeze { lower: Partner },
    /// The lower range's part: to take over the keys of the `upper` one, which reach to `end`.
    Absorb { upper: Partner, end: Option<Bytes> },
    /// Goes from three voters to five, or back, where four equal ones would depend on one site or rack. The `pair` joins
    /// or leaves a copy at a time, as [minors](Shape::minors).
    Resize { pair: [Seat; 2], grows: bool, relies_on: SmallVec<[ProcessId; 4]> },
}

impl Task {
    /// The copies that it adds.
    pub fn arriving(&self) -> &[Seat] {
        match self {
            Self::Move { add, .. } => add.as_slice(),
            Self::Resize { pair, grows: true, .. } => pair,
            _ => &[],
        }
    }

    /// The copies that it is to remove.
    pub fn leaving(&self) -> &[Seat] {
        match self {
            Self::Move { remove, .. } => remove.as_slice(),
            Self::Resize { pair, grows: false, .. } => pair,
            _ => &[],
        }
    }

    /// `None` unless it moves copies.
    pub fn cause(&self) -> Option<Cause> {
        match self {
            Self::Move { cause, .. } => Some(*cause),
            Self::Resize { .. } => Some(Cause::Resize),
            _ => None,
        }
    }

    pub fn relies_on(&self) -> &[ProcessId] {
        match self {
            Self::Move { relies_on, .. } | Self::Resize { relies_on, .. } => relies_on,
            _ => &[],
        }
    }

    /// What it makes of these voters, if it goes as ordered.
    pub fn outcome(&self, voters: &[Seat]) -> Voters {
        let staying = voters.iter().filter(|seat| !self.leaving().contains(seat));
        let mut voters: Voters = staying.chain(self.arriving()).copied().collect();
        voters.sort_unstable();
        voters
    }
}

/// The other range of a merge, which is on the same nodes, and the version that its order is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partner {
    pub range: RangeId,
    pub version: Version,
}

impl Order {
    pub fn partner(&self) -> Option<Partner> {
        match self.task {
            Task::Freeze { lower: partner } | Task::Absorb { upper: partner, .. } => Some(partner),
            Task::Move { .. } | Task::Resize { .. } | Task::Split { .. } => None,
        }
    }

    /// Whether the two are the parts of one merge.
    pub fn is_paired_with(&self, other: &Order) -> bool {
        let names = |one: &Order, Order { range, version, .. }: &Order| {
            one.partner() == Some(Partner { range: *range, version: *version })
        };
        names(self, other) && names(other, self)
    }
}

/// One membership entry's part of an order. Each advances the version by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    AddLearner,
    /// Makes the learner a voter like any other, or in a [`Task::Resize`] a minor.
    Promote,
    /// `failed` says that the consenting voters found the copy dead or unreachable.
    Remove {
        seat: Seat,
        failed: bool,
    },
    Split,
    /// Ends the order and drops its learner. `stalled` blames the learner.
    Abandon {
        stalled: bool,
    },
    /// Makes the learner a voter, [`Joint`] with the one that it is to replace. Taken again, it names another.
    Join {
        leaving: Seat,
    },
    Freeze,
    Absorb,
    /// Gives two minors whole votes, or makes minors of two voters that are to leave.
    Reweigh,
}

/// What a voter signs to allow a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    pub order: Hash,
    pub version: Version,
    pub step: Step,
}

impl Consent {
    pub fn to(order: &Order, version: Version, step: Step) -> Self {
        Self { order: Hash::of("order", order), version, step }
    }
}

impl Signable for Consent {
    const PURPOSE: &'static str = "consent";
}

/// A membership entry: all that a copy needs to check a step for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub warrant: Arc<Warrant>,
    /// The version that this step changes.
    pub version: Version,
    pub step: Step,
    pub consents: Vec<(ProcessId, Signature)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Moved,
    Split { at: Bytes, child: RangeId },
    Abandoned { stalled: bool },
    Merged { upper: RangeId },
}

/// What a node tells the log about a copy that it holds. It repeats a statement until the map shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// The order for `ordered` has ended in a committed entry, which left this version and these voters.
    /// The same statement from a majority of them is the order's receipt.
    Finished { range: RangeId, ordered: Version, version: Version, voters: Voters, ending: Ending },
    /// From the leader. The voters consent when the split is carried out.
    WantSplit { range: RangeId, version: Version, at: Bytes },
    /// This voter cannot be reached, although it is not dead. From a majority, it is a cause for repair.
    Stalled { range: RangeId, version: Version, seat: Seat },
    /// A wish to split that claims much data below `at`. Each voter measures that before it consents.
    Outgrown { range: RangeId, version: Version, at: Bytes },
    /// Whether this voter finds its copy small and cold. It stands until the voter or the version says otherwise.
    Small { range: RangeId, version: Version, is_small: bool },
    /// The range may now join the one below it.
    WantMerge { range: RangeId, version: Version },
    /// After an epoch: a range has come further than the map shows.
    Knows(Box<Outline>),
    /// This voter's range has gone no further than this version. So `ended`, which a node outlines among its keys, is
    /// a range of the past.
    Outlives { range: RangeId, version: Version, ended: RangeId },
    /// On the discarded branch, a merge or a move was giving some of this range's keys to these voters. They know where
    /// those have gone since.
    Refers { range: RangeId, to: Voters },
}

/// All that the map needs in order to list a range that it has lost track of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub range: RangeId,
    pub version: Version,
    pub span: Span,
    pub voters: Voters,
    /// The order for this version, if the range is partway through it.
    pub begun: Option<Order>,
}

impl Outline {
    /// Of two that begin at one key, the later has the higher rank.
    pub fn rank(&self) -> (RangeId, Version, bool) {
        (self.range, self.version, self.begun.is_some())
    }
}

/// For a shape between two orders.
impl From<Shape> for Outline {
    fn from(Shape { range, version, span, voters, .. }: Shape) -> Self {
        Self { range, version, span, voters, begun: None }
    }
}

/// Under the first two versions of the rules, where nothing shows when they were signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statements(pub Vec<Statement>);

impl Signable for Statements {
    const PURPOSE: &'static str = "statements";
}

/// A node's statements since version 3 of the rules. The log takes them once, and only while their head is recent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedStatements {
    /// The signer's head.
    pub head: Head,
    /// Orders all that it signs at one head.
    pub part: u32,
    pub statements: Vec<Statement>,
    pub record: Option<Record>,
}

impl DatedStatements {
    /// It rises with everything that a node signs.
    pub fn date(&self) -> (Height, u32) {
        (self.head.height, self.part)
    }
}

impl Signable for DatedStatements {
    const PURPOSE: &'static str = "dated-statements";
}
