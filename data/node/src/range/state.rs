//! A copy's log and what has been applied of it. Every job of the copy may read this.
//!
//! An entry is first evaluated, which puts its outcome [`Ahead`], and is applied from there once it is committed.

use countersign_chain::VerifiedStep;
use countersign_raft::{Data, Environment, Index, Raft, Saved};
use countersign_rules::step::{self, Stage};
use countersign_types::Millis;
use countersign_types::clock::RangeClock;
use countersign_types::command::Route;
use countersign_types::disk::DiskError;
use countersign_types::feed::Stamp;
use countersign_types::order::{Order, Seat, Shape};
use countersign_types::report::{Kind, Report};
use countersign_types::sessions::Ticket;
use countersign_types::wire::replica::{Action, Summary, Written};
use countersign_types::{ProcessId, RangeId, Version, codec};
use serde::Serialize;

use super::ahead::{Ahead, Outcome};
use super::payload::Payload;
use super::shed::ShedWrites;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::transfer::laps::Pace;
use crate::work::scheduler::Duty;

/// Raft takes a membership entry only with this, which only the check of a warrant and its consents can make.
pub struct Verified(pub VerifiedStep);

impl countersign_raft::Change for Verified {
    fn shape(&self) -> &Shape {
        &self.0.next().shape
    }
}

/// [`inherit`](super::inherit) says what becomes of each field at a split, a merge, a rebuild and an image.
pub struct State {
    pub raft: Raft<Verified>,
    /// A copy applies entries as soon as it knows that they are committed, and a turn has room.
    pub summary: Summary,
    /// The index of its latest image, or of its latest comparison with others'. A rebuild, and 0.3.0, can leave it
    /// beyond the applied index. Some rows are then newer than that.
    pub consistent_at: Index,
    /// It may share another copy's fault: from an image that had only one source, until its data has been compared.
    pub is_unchecked: bool,
    /// The latest entry at which a leader has said that its data is wrong.
    pub accused_at: Index,
    pub ahead: Ahead,
    pub shed: ShedWrites,
    /// Keys have been deleted since this was last cleared.
    pub has_deleted: bool,
    /// It has told a voter of a rebuilt range that it has nothing, so that one may have taken the survivor's image.
    pub has_let_another_begin: bool,
    /// When it first saw its clock stand at this time, by the node's steady clock.
    pub clock_seen: Option<(RangeClock, Millis)>,
    pub ticks: Option<Ticks>,
    /// Its clock when release 0.3.0 stopped, if this is its node's first start since.
    pub upgraded_at_ms: Option<Millis>,
    /// How another copy is getting on with its image, and with the entries after it.
    pub pace: Option<Box<Pace>>,
}

/// The copy has applied every tick from `since_ms` up to `reached`, in one version, and none was larger than
/// `life_ms` allows. The life of ids was not cut meanwhile.
#[derive(Clone, Copy)]
pub struct Ticks {
    pub version: Version,
    pub since_ms: Millis,
    pub reached: RangeClock,
    pub life_ms: Millis,
    /// Time that it counted, and that snapshots kept out of those ticks. It goes into the first tick after they end.
    pub owed_ms: Millis,
}

impl State {
    pub fn new(me: Seat, summary: Summary, data: Data, env: &Env) -> Self {
        let raft = Raft::new(Saved { me, commit: summary.link(), shape: summary.shape.clone(), data });
        Self {
            ahead: Ahead::after(&summary),
            shed: ShedWrites::unknown(&summary, env.now()),
            raft,
            summary,
            consistent_at: 0,
            is_unchecked: false,
            accused_at: 0,
            has_deleted: false,
            has_let_another_begin: false,
            clock_seen: None,
            ticks: None,
            upgraded_at_ms: None,
            pace: None,
        }
    }

    pub fn range(&self) -> RangeId {
        self.summary.shape.range
    }

    /// The applied shape.
    pub fn shape(&self) -> &Shape {
        &self.summary.shape
    }

    /// The shape that decides quorums.
    pub fn latest(&self) -> &Shape {
        self.raft.members().latest()
    }

    pub fn applied(&self) -> Index {
        self.summary.applied.index
    }

    /// Among the entries that it has worked out.
    #[inline]
    pub fn newest_stamp(&self) -> Stamp {
        self.ahead.stamp.max(self.summary.stamp)
    }

    /// For the next entry, which must also follow the stamp that it was `sealed` with. One that has none gets none.
    #[inline]
    pub fn next_stamp(&self, sealed: Option<Stamp>) -> Stamp {
        sealed.map_or_else(Stamp::default, |sealed| sealed.after(self.newest_stamp()))
    }

    pub fn is_whole(&self) -> bool {
        self.raft.data() == Data::Whole
    }

    /// Whether some of its keys are a standby's.
    pub fn follows_feed(&self) -> bool {
        self.summary.closed.iter().any(|it| it.stage.followed().is_some())
    }

    /// The Unix time before which all of those have every write of the first cluster.
    pub fn followed_ms(&self) -> Option<Millis> {
        self.summary.closed.iter().filter_map(|it| Some(it.stage.followed()?.time_ms)).min()
    }

    /// Whether the copy claims its span of the store.
    pub fn owns_keys(&self) -> bool {
        self.raft.data() != Data::Absent
    }

    #[inline]
    pub fn holds(&self, route: Route<'_>) -> bool {
        self.owns_keys() && route.lies_in(&self.shape().span)
    }

    /// The number that the ticket's router must pass, if the range has forgotten the ticket's. No write is renumbered from
    /// below what a leader has had it forget.
    pub fn forgotten(&self, ticket: Ticket) -> Option<u64> {
        let through = self.summary.sessions_for(countersign_kv::MEANING).forgotten(ticket)?;
        Some(through.max(self.summary.history.forgot_below.saturating_sub(1)))
    }

    pub fn is_checked(&self) -> bool {
        !self.is_unchecked
    }

    pub fn is_accused(&self) -> bool {
        self.accused_at > self.consistent_at
    }

    /// Only a new accusation is logged, since a leader that lies can repeat one at will.
    pub fn note_accused(&mut self, index: Index, out: &mut Actions) {
        if !self.is_accused() && index > self.consistent_at {
            out.push(crate::action::Action::LogAccused);
        }
        self.accused_at = self.accused_at.max(index);
        [Duty::Tick, Duty::Save].into_iter().for_each(|duty| out.need(duty));
    }

    /// Whether it should compare its data with the voters'. An unchecked learner has just had all that they can tell.
    pub fn is_doubted(&self) -> bool {
        self.is_accused() || (!self.is_checked() && self.shape().voters.contains(&self.raft.me()))
    }

    /// Its image at `index` is the other voters' too. That may be proof that it shares no fault.
    pub fn note_compared(&mut self, index: Index, is_proof: bool, out: &mut Actions) {
        self.consistent_at = self.consistent_at.max(index);
        if is_proof && std::mem::take(&mut self.is_unchecked) {
            out.push(crate::action::Action::LogChecked);
        }
        out.need(Duty::Save);
    }

    pub fn has_unchecked(&self) -> bool {
        self.ahead.through != self.raft.log().last() && self.is_whole()
    }

    /// Whether an entry is both evaluated and committed.
    pub fn has_unapplied(&self) -> bool {
        self.applied() < self.raft.commit().index.min(self.ahead.through.index) && self.is_whole()
    }

    /// Whether it leads, and has applied an entry of its own term, and so everything committed before.
    pub fn serves(&self) -> bool {
        self.raft.leads() && self.summary.applied.term == self.raft.term()
    }

    /// Whether every membership entry in its log is applied.
    pub fn is_settled(&self) -> bool {
        self.latest().version == self.shape().version
    }

    /// Whether it serves, with no change of members or of leader under way.
    pub fn is_steady(&self) -> bool {
        self.serves() && self.is_settled() && !self.raft.is_transferring()
    }

    /// The copy that leads, which may be this one.
    pub fn leader(&self, env: &Env) -> Option<Seat> {
        self.raft.following(env).or(self.raft.leads().then(|| self.raft.me()))
    }

    /// The open order in this node's own map, if it applies to the applied shape.
    pub fn open_order<'a>(&self, env: &'a Env) -> Option<(&'a Order, Stage)> {
        let order = env.chain.map().order(self.range()).filter(|_| env.map_for(self.range()).is_some())?;
        Some((order, step::stage(self.shape(), order)?))
    }

    /// Whether a quorum of the voters have disk space.
    pub fn has_room(&self, env: &Env) -> bool {
        self.latest().is_quorum(|node| !env.is_full(node))
    }

    /// Whether, with some voter silent, there is a quorum only with those whose disks are full.
    pub fn needs_full_voters(&self, env: &Env) -> bool {
        let (shape, is_silent) = (self.latest(), |node| env.silent_for(node) >= STEADY_MS);
        shape.voters.iter().any(|seat| env.is_full(seat.node))
            && shape.voters.iter().any(|seat| is_silent(seat.node))
            && !shape.is_quorum(|node| !env.is_full(node) && !is_silent(node))
    }

    /// Whether it knows of no other voter that has all it has applied. The range then commits nothing.
    pub fn is_sole_holder(&self, env: &Env) -> bool {
        let holds = |seat: &Seat| env.hears(seat.node) && self.raft.follower_holds(seat.node, self.applied());
        self.raft.following(env).is_none() && !self.latest().voters.iter().any(holds)
    }

    /// The other voters that seem to work.
    pub fn healthy_voters(&self, env: &Env) -> usize {
        let nodes = self.latest().voters.iter().map(|seat| seat.node);
        nodes.filter(|&node| node != env.me && env.hears(node) && !env.is_dead(node)).count()
    }

    /// An upper bound, since overwrites count as growth.
    pub fn estimated_bytes(&self) -> u64 {
        self.summary.surveyed_bytes.saturating_add(self.summary.written_bytes)
    }

    pub fn report(&self, kind: Kind, culprit: impl Into<Option<ProcessId>>, detail: String) -> Report {
        Report {
            culprit: culprit.into(),
            ..Report::observed(kind, self.raft.me().node, Some(self.range()), detail)
        }
    }

    /// `None` stands for an entry that has been altered.
    pub fn payloads_after(&self, index: Index) -> impl Iterator<Item = Option<Payload>> {
        (index + 1..)
            .zip(self.raft.log().entries_after(index))
            .map(|(index, entry)| entry.is_intact(index).then(|| Payload::of(entry.payload))?)
    }

    /// Appends an entry that changes no members, and returns its index and its size.
    pub fn propose(&mut self, action: &Action<&Written>, out: &mut Actions) -> (Index, usize) {
        assert!(!matches!(action, Action::Change(_)), "a membership entry needs its verified step");
        self.propose_encoded(action, out)
    }

    /// The same, for what is encoded as such an action is.
    #[inline]
    pub fn propose_encoded(&mut self, action: &impl Serialize, out: &mut Actions) -> (Index, usize) {
        codec::encode_into(action, &mut out.scratch);
        out.need(Duty::Flush);
        let proposed = (self.raft.propose(&out.scratch), out.scratch.len());
        out.scratch.clear();
        out.scratch.shrink_to(BATCH_BYTES);
        proposed
    }

    /// For the entry that it has just proposed.
    #[inline]
    pub fn note_worked_out(&mut self, outcome: Outcome) {
        self.ahead.push(self.raft.term(), outcome);
        assert_eq!(
            self.ahead.through,
            self.raft.log().last(),
            "a leader builds on all the entries in its log"
        );
    }

    /// The same, for an entry that holds a job, and so states this release's meaning.
    #[inline]
    pub fn note_job(&mut self, outcome: Outcome) {
        self.note_worked_out(outcome);
        self.ahead.push_meaning(countersign_kv::MEANING);
    }

    /// Whether a restore has closed any key of the range, as of the next entry to be worked out. A split before that
    /// entry may give the closed keys away, and copies must agree whether or not they have applied it.
    pub fn has_closed_keys(&self) -> bool {
        let bounds = &self.raft.members().as_of(self.ahead.through.index + 1).span;
        self.summary.closed.iter().any(|closed| closed.span.overlaps(bounds))
    }
}

/// The node stops at this. When it starts again, it takes the entry from its disk or from another copy.
pub fn altered(range: RangeId, index: Index) -> DiskError {
    DiskError::Damaged(format!("entry {index} of range {range} has been altered in memory"))
}
