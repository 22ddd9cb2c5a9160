//! Who may stand, when, and who may vote for them.
//!
//! An election begins when a voter no longer hears its leader's node, or the leader resigns.
//!
//! 1. The voters wait their turn in the range's order of succession, so that they seldom compete.
//! 2. The first asks for *pre-votes*. A voter that still hears the leader refuses, and has its node check that
//!    leader at once. So one copy's bad link starts no new term, and a real failure is soon seen by all.
//! 3. With a majority of pre-votes, it starts the next term and asks for votes. A voter gives one a term.
//! 4. With a majority of votes it leads. It serves once the entry that opens its term has committed,
//!    since only then does it know all that earlier leaders committed.

use countersign_types::order::{Seat, Shape};
use countersign_types::wire::history::Affidavit;
use countersign_types::wire::raft::Position;
use countersign_types::{Millis, ProcessId, Signed};
use smallvec::SmallVec;

use crate::environment::Environment;
use crate::limits::Timer;
use crate::members::Change;
use crate::state::State;

/// One round of pre-votes or votes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ballot {
    pub pre_vote: bool,
    votes: SmallVec<[ProcessId; 4]>,
    pub affidavits: Vec<Signed<Affidavit>>,
}

impl Ballot {
    pub fn new(candidate: ProcessId, pre_vote: bool) -> Self {
        Self { pre_vote, votes: SmallVec::from_slice(&[candidate]), affidavits: Vec::new() }
    }

    /// Keeps one affidavit of each voter. Whoever comes to need one checks it.
    pub fn note(&mut self, from: Seat, affidavit: Signed<Affidavit>, shape: &Shape) {
        let is_new = self.affidavits.iter().all(|it| it.signer != from.node);
        if affidavit.signer == from.node && shape.voters.contains(&from) && is_new {
            self.affidavits.push(affidavit);
        }
    }

    /// Counts a vote, and returns whether a majority of the voters have given one.
    pub fn add(&mut self, voter: ProcessId, shape: &Shape) -> bool {
        if !self.votes.contains(&voter) {
            self.votes.push(voter);
        }
        shape.is_quorum(|node| self.votes.contains(&node))
    }
}

/// Whether the copy is among those that may lead. One that an uncommitted entry removes still is: it may hold
/// the best log, and then only it can be elected. After a restart it may not even know that it was ever added.
pub(crate) fn is_eligible<C: Change>(state: &State<C>) -> bool {
    state.members.current().any(|shape| shape.has_voter(state.me.node))
}

/// How long the copy waits for those before it in the order of succession. One on a slow node also lets the others go first.
pub(crate) fn delay_ms<C: Change>(state: &State<C>, env: &dyn Environment) -> Millis {
    let ahead = state.members.latest().succession().take_while(|&node| node != state.me.node);
    let places = match env.lag_ms(state.me.node) > 0 {
        true => state.members.latest().voters.len(),
        false => ahead.filter(|&node| env.hears(node)).count(),
    };
    places as Millis * env.timeout(Timer::Stagger) + 2 * env.slowness_ms(state.me.node)
}

/// Whether a rival, whose log ends at `last`, has the better claim: by its log, and then by the order of succession.
pub(crate) fn yields_to<C: Change>(state: &State<C>, rival: ProcessId, last: Position) -> bool {
    let mut ahead = state.members.latest().succession().take_while(|&node| node != state.me.node);
    last > state.log.last() || ahead.any(|node| node == rival)
}

/// Whether a candidate's log, which ends at `last`, is good enough for this copy's vote.
pub(crate) fn is_up_to_date<C: Change>(state: &State<C>, last: Position) -> bool {
    // A learner is asked only if it has been promoted and does not know it. It cannot stand, so holding its log
    // against every candidate could leave none. It need not: what was committed before its promotion is on a
    // majority of the others, one of whom must vote too.
    last >= state.log.last() || state.members.is_only_learner(state.me)
}
