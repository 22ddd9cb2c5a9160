//! What a range's copies have said to one read, and whether that is enough to answer it.
//!
//! The leader's claim and each opinion were all given after the read was submitted. So opinions of the leader's
//! term from a quorum show both that no other leader had taken over, and that the reply is not one copy's fault.
//!
//! A lying leader could still claim a reply from before a write that the third copy has confirmed. So each copy names the last
//! write to the read's keys that it *owes*: one that another copy may have backed. The reply must be at least that new.
//! What a copy first said it owed holds for the whole read, so that later writes to a hot key cannot starve it.

use countersign_types::command::Mark;
use countersign_types::encoded::EncodedReply;
use countersign_types::wire::client::{Basis, Crew, Fingerprint, Opinion};
use countersign_types::wire::raft::{Index, Term};
use countersign_types::{Millis, ProcessId, RangeId};
use smallvec::SmallVec;

use crate::limits::MAX_VERSIONS;

#[derive(Default)]
pub struct Tally {
    claim: Option<(ProcessId, EncodedReply, Basis)>,
    asked: SmallVec<[(ProcessId, Option<Opinion>); 1]>,
    /// How many times the copies have all spoken without agreeing.
    misses: u8,
    /// Those who spoke too soon for the claim have been asked again.
    has_waited: bool,
    /// When the read first left the router.
    pub begun_ms: Option<Millis>,
    /// The last voter for whose lease it has waited.
    pub awaited_lease: Option<ProcessId>,
    /// What copies owed when they first spoke, once any is asked again.
    debts: Vec<Debt>,
}

#[derive(Clone, Copy)]
struct Debt {
    /// An index means nothing in another range or term.
    whose: (ProcessId, RangeId, Term),
    index: Index,
}

#[derive(Clone, Copy)]
pub struct Agreement {
    /// Who has agreed on the reply.
    pub nodes: Crew,
    /// The voters that any of them has named.
    pub named: Crew,
    /// The earliest that any has named. A liar could name one ahead, and the writes up to there would go unnoticed.
    pub point: Mark,
    /// Whether any has said so.
    pub has_changed: bool,
}

impl Agreement {
    #[inline]
    fn with(self, node: ProcessId, &Basis { crew, point, has_changed, .. }: &Basis) -> Option<Self> {
        let named = if crew == self.named { crew } else { crew.nodes().try_fold(self.named, Crew::with)? };
        let point = Mark { index: self.point.index.min(point), ..self.point };
        Some(Self {
            nodes: self.nodes.with(node)?,
            named,
            point,
            has_changed: self.has_changed || has_changed,
        })
    }
}

pub enum Count {
    Agreed(Agreement),
    Open,
    /// All have spoken, and it is not enough.
    Failed,
}

impl Tally {
    /// Returns false if the node has answered already.
    pub fn ask(&mut self, node: ProcessId) -> bool {
        if self.asked.iter().all(|(asked, _)| *asked != node) {
            self.asked.push((node, None));
        }
        self.asked.iter().any(|(asked, said)| *asked == node && said.is_none())
    }

    /// For a new attempt, which must not wait for those whom only an earlier one asked.
    #[inline]
    pub fn forget_silent(&mut self) {
        self.asked.retain(|(_, said)| said.is_some());
    }

    pub fn has_asked(&self, node: ProcessId) -> bool {
        self.asked.iter().any(|(asked, _)| *asked == node)
    }

    /// Forgets what was said, apart from what was owed, and returns how many times it has now done so.
    pub fn start_over(&mut self) -> u8 {
        self.keep_debts();
        self.asked.clear();
        (self.claim, self.has_waited, self.misses) = (None, false, self.misses.saturating_add(1));
        self.misses
    }

    /// Whether any copy owed a write in an earlier attempt.
    pub fn was_owed(&self) -> bool {
        self.debts.iter().any(|debt| debt.index > 0)
    }

    fn keep_debts(&mut self) {
        let opinions = self.asked.iter().filter_map(|(node, said)| Some((*node, said.as_ref()?.first()?.1)));
        for (node, basis) in opinions.chain(self.claim.as_ref().map(|(node, _, basis)| (*node, *basis))) {
            let whose = (node, basis.range, basis.term);
            if self.debts.iter().all(|debt| debt.whose != whose) {
                // Each copy has one place, which it cannot multiply by naming new terms.
                self.debts.retain(|debt| debt.whose.0 != node);
                self.debts.push(Debt { whose, index: basis.owes });
            }
        }
    }

    /// The entry that copies should wait for before they answer: one that is owed, or that the leader's claim rests on.
    #[inline]
    pub fn awaited_index(&self, range: RangeId) -> Index {
        if self.claim.is_none() && self.debts.is_empty() {
            return 0;
        }
        let claimed = self.claim.as_ref().map(|(.., basis)| (basis.range, basis.index));
        let owed = self.debts.iter().map(|debt| (debt.whose.1, debt.index));
        owed.chain(claimed).filter(|(of, _)| *of == range).map(|(_, index)| index).max().unwrap_or(0)
    }

    /// Whether a version is as new as the write that its copy owed.
    #[inline]
    fn is_paid(&self, node: ProcessId, basis: &Basis) -> bool {
        let whose = (node, basis.range, basis.term);
        basis.index >= basis.owes
            || self.debts.iter().any(|debt| debt.whose == whose && basis.index >= debt.index)
    }

    /// Whether the claim lacks a write that is owed, so that the leader must answer again whatever else is wrong.
    fn is_claim_old(&self) -> bool {
        let Some((leader, _, claim)) = &self.claim else { return false };
        let at_claim = |(_, basis): &(_, Basis)| Basis { index: claim.index, ..*basis };
        let mut owed = self.others().filter_map(|(node, said)| Some((node, at_claim(said?.first()?))));
        !self.is_paid(*leader, claim)
            || owed.any(|(node, basis)| is_in_step(&basis, claim) && !self.is_paid(node, &basis))
    }

    pub fn note_claim(&mut self, from: ProcessId, reply: EncodedReply, basis: Basis) {
        self.claim = Some((from, reply, basis));
    }

    pub fn note_opinion(&mut self, from: ProcessId, opinion: Opinion) {
        if let Some((_, said)) = self.asked.iter_mut().find(|(asked, _)| *asked == from) {
            *said = Some(if opinion.len() > MAX_VERSIONS { Opinion::new() } else { opinion });
        }
    }

    pub fn claimed(&self) -> Option<&EncodedReply> {
        self.claim.as_ref().map(|(_, reply, _)| reply)
    }

    pub fn take_claimed(&mut self) -> Option<EncodedReply> {
        self.claim.take().map(|(_, reply, _)| reply)
    }

    pub fn claimant(&self) -> Option<ProcessId> {
        self.claim.as_ref().map(|(from, ..)| *from)
    }

    /// Those who were asked for an opinion, and have not answered.
    pub fn silent(&self) -> impl Iterator<Item = ProcessId> {
        self.others().filter(|(_, said)| said.is_none()).map(|(node, _)| node)
    }

    /// Forgets the opinions that were given before their copies had the claim's entry, once, and returns whose they were.
    pub fn take_early(&mut self) -> SmallVec<[ProcessId; 2]> {
        if self.has_waited || self.is_claim_old() {
            return SmallVec::new();
        }
        self.keep_debts();
        let Some((_, _, claim)) = &self.claim else { return SmallVec::new() };
        let is_early = |opinion: &mut Opinion| {
            !opinion.is_empty()
                && opinion.iter().all(|(_, it)| is_in_step(it, claim) && it.index < claim.index)
        };
        self.has_waited = true;
        self.asked.iter_mut().filter_map(|(node, said)| said.take_if(is_early).map(|_| *node)).collect()
    }

    /// One who has answered, but was in no position to judge the claim.
    pub fn unfit(&self) -> Option<ProcessId> {
        let (_, _, claim) = self.claim.as_ref().filter(|_| !self.is_claim_old())?;
        let is_fit = |(_, basis): &(_, Basis)| is_in_step(basis, claim) && basis.index >= claim.index;
        self.others().find(|(_, said)| said.is_some_and(|it| !it.iter().any(is_fit))).map(|(node, _)| node)
    }

    /// The map gives the range this many `voters`. `expected` is a follower's fingerprint of a reply.
    #[inline]
    pub fn count(
        &self,
        voters: usize,
        mut expected: impl FnMut(ProcessId, &EncodedReply) -> Option<Fingerprint>,
    ) -> Count {
        let Some((leader, reply, claim)) = &self.claim else { return Count::Open };
        let (mut votes, mut followers) = (0_u8, 0);
        let (point, has_changed) = (Mark { range: claim.range, index: claim.point }, claim.has_changed);
        let mut agreement = Agreement { nodes: Crew::of(*leader), named: claim.crew, point, has_changed };
        for (node, said) in self.others() {
            if let Some((fingerprint, basis)) = said.and_then(|it| it.iter().find(|it| covers(&it.1, claim)))
                && self.is_paid(node, basis)
                && Some(*fingerprint) == expected(node, reply)
                && let Some(joined) = agreement.with(node, basis)
            {
                (votes, followers, agreement) = (votes.saturating_add(basis.votes), followers + 1, joined);
            }
        }
        // Any of them may lie about its votes.
        let is_enough = votes >= claim.votes.max(1) && followers >= least_followers(voters);
        if is_enough && claim.crew.leader() == *leader && self.is_paid(*leader, claim) {
            Count::Agreed(agreement)
        } else if self.silent().next().is_some() {
            Count::Open
        } else {
            Count::Failed
        }
    }

    fn others(&self) -> impl Iterator<Item = (ProcessId, Option<&Opinion>)> {
        let others = self.asked.iter().filter(|(node, _)| Some(*node) != self.claimant());
        others.map(|(node, said)| (*node, said.as_ref()))
    }
}

/// How many followers must vouch for an answer. The range may be one step ahead of the map that has these voters.
pub fn least_followers(voters: usize) -> usize {
    (voters.max(3) - 1) / 2
}

/// Whether the opinion is of the same leader and members, and neither process has lost its place to another.
fn is_in_step(opinion: &Basis, claim: &Basis) -> bool {
    (opinion.range, opinion.term, opinion.version) == (claim.range, claim.term, claim.version)
        && opinion.crew.leader() == claim.crew.leader()
        && claim.pairs.includes(opinion.pairs)
}

/// Whether this version allows for all that the claim does. It must not rest on a later write, which may never be
/// committed, and could by chance give a wrong claim's value.
fn covers(opinion: &Basis, claim: &Basis) -> bool {
    is_in_step(opinion, claim) && (opinion.rests_on..=opinion.index).contains(&claim.index)
}
